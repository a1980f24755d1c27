//! Measures the fan-out alone: real coordinators, links and TLS on loopback, with owners that
//! return constant proofs and analysts that only count them.
//!
//! Run `cargo bench -p vfq-coordinator --bench fan_out -- --help` for the parameters.

#[allow(dead_code, reason = "the tests use the rest")]
#[path = "../tests/coordinator/fixture.rs"]
mod fixture;

use std::collections::BTreeMap;
use std::num::NonZeroU8;
use std::sync::Arc;
use std::time::{Duration, Instant};

use clap::Parser;
use futures::StreamExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::runtime::Runtime;
use vfq_core::assignment::select_coordinators;
use vfq_core::entry::{MemberEnrollment, Role, Write};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_net::{Link, LinkError, LinkOptions, LinkShape};
use vfq_protocol::proofs::{Outcome, ProveRequest};
use vfq_replica::testing::derive_key;

use crate::fixture::{Host, LabelProver, Network, build_request, wait_until};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SESSION_COUNT: u32 = 200;
const SCAN: [u8; 40] = [1; 40];

#[derive(Parser)]
struct Arguments {
    #[arg(long, default_value_t = 4000)]
    owners: u32,
    /// Queries a second, with Poisson arrivals
    #[arg(long, default_value_t = 300.0)]
    rate: f64,
    #[arg(long, default_value_t = 10.0)]
    seconds: f64,
    #[arg(long, default_value_t = 450)]
    proof_bytes: u32,
    /// The proof size of one query in 100, which is left out of the latencies
    #[arg(long)]
    heavy_proof_bytes: Option<u32>,
    #[arg(long)]
    shards: Option<NonZeroU8>,
    #[arg(long)]
    batch_interval_ms: Option<NonZeroU8>,
    #[arg(long, default_value_t = 16)]
    owner_runtimes: usize,
    #[arg(long, default_value_t = 1)]
    threads_per_owner_runtime: usize,
    /// Add 40 ms to each round trip, with 20 Mbit/s from an owner and 100 Mbit/s to an analyst
    #[arg(long)]
    wan: bool,
    /// Passed by `cargo bench`
    #[arg(long, hide = true)]
    bench: bool,
}

#[derive(Default)]
struct Sample {
    latency: Duration,
    chunk_count: usize,
    late_count: usize,
    missing_count: usize,
}

fn main() {
    let arguments = Arguments::parse();
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let servers = build_runtime("coordinator", 4);
    let network = servers.block_on(async { Network::start(arguments.owners) });
    enroll_analysts(&network);
    let mut hosts = [0, 1].map(|index| network.prepare_host(index));
    let coordinators = hosts.each_mut().map(|host| {
        host.config.shard_count = arguments.shards;
        host.config.batch_interval_ms = arguments.batch_interval_ms;
        let coordinator = servers.block_on(host.start_coordinator());
        servers.block_on(coordinator.wait_until_serving());
        coordinator
    });
    let build_shape = |uplink_rate, downlink_rate| {
        arguments.wan.then(|| LinkShape::new(Duration::from_millis(40), uplink_rate, downlink_rate))
    };

    let owner_runtimes: Vec<_> = (0..arguments.owner_runtimes)
        .map(|_| build_runtime("owner", arguments.threads_per_owner_runtime))
        .collect();
    let (start_time, initial_memory_kib) = (Instant::now(), read_memory_kib());
    let connect_owner = |owner: u32| {
        let _context = owner_runtimes
            [owner as usize * owner_runtimes.len() / arguments.owners as usize]
            .enter();
        let shape = build_shape(Some(20_000_000), None);
        connect_party(
            &hosts,
            "owner",
            owner,
            LinkOptions { shape, prover: Some(Arc::new(LabelProver(owner))) },
        )
    };
    let owners: Vec<_> = (0..arguments.owners).flat_map(connect_owner).collect();
    owners.iter().for_each(|link| link.set_serving(true));
    servers.block_on(wait_until(|| {
        let statuses = coordinators.iter().map(|coordinator| coordinator.get_status());
        statuses.map(|status| status.serving_owner_count).sum::<usize>() == owners.len()
    }));
    println!(
        "{} connections in {:.2?}, {} KiB each with both ends",
        owners.len(),
        start_time.elapsed(),
        read_memory_kib().saturating_sub(initial_memory_kib) / owners.len()
    );

    let analysts = build_runtime("analyst", 4);
    let _context = analysts.enter();
    let connect_session = |index| {
        let shape = build_shape(Some(100_000_000), Some(100_000_000));
        connect_party(&hosts, "analyst", index, LinkOptions { shape, prover: None })
    };
    let sessions: Vec<_> = (0..SESSION_COUNT).map(connect_session).collect();
    sessions.iter().flatten().for_each(|link| analysts.block_on(link.wait_until_connected()));
    run_load(&arguments, &analysts, &sessions);
}

fn build_runtime(thread_name: &str, thread_count: usize) -> Runtime {
    let mut builder = tokio::runtime::Builder::new_multi_thread();
    builder.thread_name(thread_name).worker_threads(thread_count).enable_all().build().unwrap()
}

/// Adds analysts to the two of the genesis, until there is one for each session.
fn enroll_analysts(network: &Network) {
    let log = &mut network.registry.lock().log;
    for index in 2..SESSION_COUNT {
        let (member, key) =
            (MemberId(log.state().members().len() as u32), derive_key("analyst", index));
        let enrollment = MemberEnrollment::new(member, key.public_key(), "analyst", Role::Analyst);
        let signed = Signed::sign(enrollment, log.state().network(), &derive_key("steward", 0));
        log.submit(&Write::EnrollMember(signed)).unwrap();
    }
}

fn connect_party(hosts: &[Host; 2], role: &str, index: u32, options: LinkOptions) -> [Link; 2] {
    hosts
        .each_ref()
        .map(|host| Link::new(host.endpoint.clone(), derive_key(role, index), options.clone()))
}

fn run_load(arguments: &Arguments, runtime: &Runtime, sessions: &[[Link; 2]]) {
    let keys = sessions[0].each_ref().map(|link| link.endpoint().public_key);
    let build_requests = |proof_bytes| {
        [0, 1].map(|index| {
            let is_primary =
                |&owner: &u32| select_coordinators(OwnerId(owner), &keys).unwrap()[0] == index;
            build_request(&SCAN, (0..arguments.owners).filter(is_primary), proof_bytes)
        })
    };
    let (light, heavy) =
        (build_requests(arguments.proof_bytes), arguments.heavy_proof_bytes.map(build_requests));

    let (mut random, mut tasks) = (StdRng::seed_from_u64(1), Vec::new());
    let (start_time, initial_cpu_seconds) = (Instant::now(), read_cpu_seconds());
    let mut send_time = start_time;
    while (send_time - start_time).as_secs_f64() < arguments.seconds {
        std::thread::sleep(send_time.saturating_duration_since(Instant::now()));
        let session = sessions[tasks.len() % sessions.len()].clone();
        match &heavy {
            Some(heavy) if random.random_ratio(1, 100) => {
                drop(runtime.spawn(run_query(session, heavy.clone(), send_time)))
            }
            _ => tasks.push(runtime.spawn(run_query(session, light.clone(), send_time))),
        }
        send_time += Duration::from_secs_f64(-(1.0 - random.random::<f64>()).ln() / arguments.rate);
    }
    let query_count = tasks.len();
    let mut samples: Vec<Sample> =
        tasks.into_iter().flat_map(|task| runtime.block_on(task).unwrap()).collect();
    samples.sort_by_key(|sample| sample.latency);

    let get_percentile = |percent: usize| samples[(samples.len() - 1) * percent / 100].latency;
    let sum = |count: fn(&Sample) -> usize| samples.iter().map(count).sum::<usize>();
    print!(
        "{query_count} queries, {} refused: p50 {:.1?}, p99 {:.1?}, max {:.1?}; {} chunks a query, {} late, {} missing; cores:",
        query_count - samples.len(),
        get_percentile(50),
        get_percentile(99),
        get_percentile(100),
        sum(|sample| sample.chunk_count) / samples.len(),
        sum(|sample| sample.late_count),
        sum(|sample| sample.missing_count),
    );
    let cpu_seconds = read_cpu_seconds();
    for role in ["shard", "coordinator", "owner", "analyst"] {
        print!(
            " {role} {:.2}",
            (cpu_seconds[role] - initial_cpu_seconds[role]) / arguments.seconds
        );
    }
    println!("; {} MiB", read_memory_kib() >> 10);
}

async fn run_query(
    links: [Link; 2],
    requests: [ProveRequest; 2],
    send_time: Instant,
) -> Result<Sample, LinkError> {
    let streams = links.iter().zip(requests).map(|(link, request)| link.prove(request));
    let (mut chunks, mut sample) = (futures::stream::select_all(streams), Sample::default());
    while let Some(chunk) = chunks.next().await {
        sample.chunk_count += 1;
        for (_, outcome) in chunk?.iter().map(Result::unwrap) {
            sample.late_count += usize::from(outcome == Outcome::Late);
            sample.missing_count += usize::from(matches!(outcome, Outcome::Missing(_)));
        }
    }
    Ok(Sample { latency: send_time.elapsed(), ..sample })
}

/// Returns the CPU time of this process's threads, by the first word of their names.
fn read_cpu_seconds() -> BTreeMap<String, f64> {
    let mut totals = BTreeMap::new();
    for thread in std::fs::read_dir("/proc/self/task").unwrap().flatten() {
        let read_first_word = |file| {
            let text = std::fs::read_to_string(thread.path().join(file)).ok()?;
            text.split([' ', '-', '\n']).next().map(str::to_owned)
        };
        if let (Some(name), Some(nanoseconds)) =
            (read_first_word("comm"), read_first_word("schedstat"))
        {
            *totals.entry(name).or_default() += nanoseconds.parse::<f64>().unwrap() / 1e9;
        }
    }
    totals
}

fn read_memory_kib() -> usize {
    let status = std::fs::read_to_string("/proc/self/status").unwrap();
    status.split_once("VmRSS:").unwrap().1.split_whitespace().next().unwrap().parse().unwrap()
}
