//! Measures, through a real coordinator and registry, the latency of one owner's appends while it
//! merges, and of its row proofs while another analyst floods it with requests.
//!
//! Usage: `cargo run --release -p vfq-sim --example commitment_benchmark`

use std::time::{Duration, Instant};

use anyhow::{Result, ensure};
use futures::future::try_join_all;
use vfq_core::base_schema::{DIAGNOSIS_CODE, DISPENSE_AMOUNT};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::state::RootId;
use vfq_core::value_set::ValueSet;
use vfq_files::read_secret_key;
use vfq_net::{Link, LinkOptions};
use vfq_protocol::row_proofs::{Priority, RowProofOutcome, RowProofRequest};
use vfq_protocol::{Request, Response};
use vfq_sim::cluster::{ClusterSettings, InProcessCluster};

#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const OWNER: OwnerId = OwnerId(0);
const ROW_COUNT: u64 = 3_000_000;
const APPEND_COUNT: usize = 400;
const APPEND_INTERVAL: Duration = Duration::from_millis(400);
const PROOF_COUNT: usize = 40;
const FLOOD_CONCURRENCY: usize = 120;

#[tokio::main]
async fn main() -> Result<()> {
    let mut settings = ClusterSettings::for_tests(1);
    (settings.dataset.min_rows, settings.dataset.max_rows) = (ROW_COUNT, ROW_COUNT);
    let cluster = InProcessCluster::start(settings).await?;
    let version = measure_appends(&cluster).await?;
    let connect = |index| {
        let config = cluster.directory.get_analyst_config(index);
        let key = read_secret_key(&config.key_file)?;
        anyhow::Ok(Link::new(config.coordinators[0].clone(), key, LinkOptions::default()))
    };
    let (analyst, flooder) = (connect(0)?, connect(1)?);
    measure_proofs("proofs", &analyst, version).await?;
    let priorities =
        [Priority::DefaultRule, Priority::Save, Priority::Background].into_iter().cycle();
    let flood = priorities
        .take(FLOOD_CONCURRENCY)
        .map(|priority| request_all_rows(&flooder, version, priority));
    tokio::select! {
        result = try_join_all(flood) => drop(result?),
        result = measure_proofs("proofs during a flood", &analyst, version) => result?,
    }
    Ok(cluster.shutdown().await?)
}

/// Returns the last version.
async fn measure_appends(cluster: &InProcessCluster) -> Result<u64> {
    let (mut latencies, mut sizes, mut version, mut max_segment_count) =
        (Vec::new(), Vec::new(), 0, 0);
    for _ in 0..APPEND_COUNT {
        let start_time = Instant::now();
        let update = cluster.owners.append_rows(OWNER).await?.update;
        latencies.push(start_time.elapsed());
        sizes.push(update.row_transition.proof.len());
        let segment_count = update
            .root
            .body
            .row_commitment
            .map_or(0, |commitment| commitment.segment_row_counts.len());
        (version, max_segment_count) =
            (update.root.body.version, max_segment_count.max(segment_count));
        tokio::time::sleep(APPEND_INTERVAL).await;
    }
    print_latencies("appends", latencies);
    sizes.sort();
    let (median, mean) = (sizes[APPEND_COUNT / 2], sizes.iter().sum::<usize>() / APPEND_COUNT);
    println!("transition bytes: p50 {median}, mean {mean}, max {}", sizes[APPEND_COUNT - 1]);
    println!("segments: at most {max_segment_count}");
    Ok(version)
}

async fn measure_proofs(name: &str, link: &Link, version: u64) -> Result<()> {
    let mut latencies = Vec::new();
    for _ in 0..PROOF_COUNT {
        let (start_time, filter) =
            (Instant::now(), Predicate::In(DIAGNOSIS_CODE, ValueSet::with_prefix("E1")));
        let outcome = request_proof(link, version, Priority::DefaultRule, filter).await?;
        ensure!(matches!(outcome, RowProofOutcome::Proof(..)), "the outcome is {outcome:?}");
        latencies.push(start_time.elapsed());
    }
    print_latencies(name, latencies);
    Ok(())
}

/// Keeps asking for proofs that read every row.
async fn request_all_rows(link: &Link, version: u64, priority: Priority) -> Result<()> {
    loop {
        request_proof(link, version, priority, Predicate::TRUE).await?;
        tokio::time::sleep(Duration::from_millis(100)).await;
    }
}

/// Asks for a count within `filter` and a random range of amounts, so that no cache holds it.
async fn request_proof(
    link: &Link,
    version: u64,
    priority: Priority,
    filter: Predicate<AttributeId>,
) -> Result<RowProofOutcome> {
    let amounts = ValueSet::range(rand::random_range(-1_000_000..0).into(), None);
    let filter = Predicate::and([filter, Predicate::In(DISPENSE_AMOUNT, amounts)]);
    let scans = [RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None }];
    let mut responses = link.send_request(Request::ProveRows(RowProofRequest::new(
        &scans,
        vec![RootId { owner: OWNER, version, log_index: 0 }],
        priority,
    )));
    loop {
        match responses.receive_response().await? {
            Response::RowProof(_, outcome)
                if !matches!(outcome, RowProofOutcome::Accepted | RowProofOutcome::Backlogged) =>
            {
                return Ok(outcome);
            }
            _ => {}
        }
    }
}

fn print_latencies(name: &str, mut latencies: Vec<Duration>) {
    latencies.sort();
    let [p50, p99, max] =
        [50, 99, 100].map(|percent| latencies[(latencies.len() - 1) * percent / 100]);
    println!("{name}: p50 {p50:.1?}, p99 {p99:.1?}, max {max:.1?}");
}
