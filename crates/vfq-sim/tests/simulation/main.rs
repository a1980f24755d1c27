//! A deterministic simulation of the whole query path, in virtual time.
//!
//! It runs the real registry nodes, lane machines, lane evaluation, query machines and proof
//! machines. Their drivers, the transport and row proofs are models.
//!
//! `VFQ_SIMULATION_SEEDS=START..END` selects the seeds. A failure prints its seed, and running
//! that seed again reproduces it exactly. `VFQ_SIMULATION_TRACE_MS=START..END` prints its messages.

mod checker;
mod client;
mod coordinator;
mod excuses;
mod faults;
mod fixture;
mod measurements;
mod mirror;
mod network;
mod noisy_machines;
mod overload;
mod owner;
mod reachability;
mod registry;
mod registry_calls;
mod scenario;
mod trace;
mod vote;
mod world;

use std::ops::Range;
use std::panic::catch_unwind;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Duration;

use strum::VariantArray;

use self::checker::{QueryRecord, Rule};
use self::faults::Fault;
use self::fixture::Fixture;
use self::network::{Event, Party};
use self::scenario::{START_TIME, run_seed, start_world};
use self::world::SeededBug;

const DEFAULT_SEEDS: Range<u64> = 0..256;

fn read_seeds() -> Range<u64> {
    read_range("VFQ_SIMULATION_SEEDS", DEFAULT_SEEDS)
}

fn read_range(variable: &str, default: Range<u64>) -> Range<u64> {
    let Ok(text) = std::env::var(variable) else { return default };
    let (start, end) = text.split_once("..").unwrap_or_else(|| panic!("{variable} is START..END"));
    start.parse().unwrap()..end.parse().unwrap()
}

/// Runs `run` for each seed on all cores. The row scan uses Rayon's pool, so this does not.
fn map_seeds<T: Send>(seeds: Range<u64>, run: impl Fn(u64) -> T + Sync) -> Vec<T> {
    let next_seed = AtomicU64::new(seeds.start);
    let run_thread = || {
        let own_seeds = std::iter::repeat_with(|| next_seed.fetch_add(1, Ordering::Relaxed));
        Vec::from_iter(own_seeds.take_while(|&seed| seed < seeds.end).map(|seed| (seed, run(seed))))
    };
    let mut results = std::thread::scope(|scope| {
        let thread_count = std::thread::available_parallelism().map_or(1, usize::from);
        let threads = Vec::from_iter((0..thread_count).map(|_| scope.spawn(run_thread)));
        Vec::from_iter(threads.into_iter().flat_map(|thread| thread.join().unwrap()))
    });
    results.sort_by_key(|result| result.0);
    results.into_iter().map(|result| result.1).collect()
}

#[test]
fn keeps_every_promise_under_random_faults() {
    let results = map_seeds(read_seeds(), |seed| match catch_unwind(|| run_seed(seed, None)) {
        Ok((world, Ok(()))) => Ok(world.checker.queries),
        Ok((_, Err(violation))) => {
            Err(format!("seed {seed}: {:?}: {}", violation.rule, violation.message))
        }
        Err(_) => Err(format!("seed {seed}: panic")),
    });
    let failures =
        Vec::from_iter(results.iter().filter_map(|result| result.as_ref().err().cloned()));
    assert!(failures.is_empty(), "{} seeds failed:\n{}", failures.len(), failures.join("\n"));

    let queries = Vec::from_iter(results.into_iter().flatten().flatten());
    let count_queries =
        |is_match: fn(&QueryRecord) -> bool| queries.iter().filter(|it| is_match(it)).count();
    let answered_count = count_queries(|query| query.is_answered);
    let retried_count = count_queries(|query| query.retry_count > 0);
    let repeated_count = count_queries(|query| query.round_count > 1);
    println!(
        "{} queries: {answered_count} answered, {retried_count} retried, {repeated_count} repeated",
        queries.len()
    );
    if read_seeds().count() >= DEFAULT_SEEDS.count() {
        assert!(10 * answered_count > 9 * queries.len() && retried_count.min(repeated_count) > 0);
    }
}

#[test]
fn a_crashed_coordinator_soon_adds_no_latency() {
    let fixture = Box::leak(Fixture::new(20, 4).into());
    let mut world = start_world(fixture, 0, Duration::from_millis(20));
    let (interval, crash) = (Duration::from_millis(200), Fault::Crash(Party::Coordinator(0)));
    for index in 0..20 {
        world.network.schedule_event(START_TIME + interval * index, Event::Query(0, 0));
    }
    world.network.schedule_event(START_TIME + interval, Event::Fault(crash, interval * 20));
    world.run_until(START_TIME + interval * 20).unwrap();
    let get_latency = |query: &QueryRecord| query.collection_end.unwrap() - query.start_time;
    let [before, after] = [0, 19].map(|index| get_latency(&world.checker.queries[index]));
    assert!(after < before.mul_f64(1.2), "{before:?} before the crash, and {after:?} after it");
}

#[test]
fn an_offline_owner_fails_no_query_after_all_coordinators_restart() {
    let fixture = Box::leak(Fixture::new(20, 2).into());
    let mut world = start_world(fixture, 0, Duration::from_millis(20));
    world.checker.thresholds = vec![0.5];
    let interval = Duration::from_millis(250);
    for (party, duration) in [
        (Party::Owner(0), interval * 100),
        (Party::Coordinator(0), interval),
        (Party::Coordinator(1), interval),
    ] {
        world.network.schedule_event(START_TIME, Event::Fault(Fault::Crash(party), duration));
    }
    for index in 2..20 {
        world.network.schedule_event(START_TIME + interval * index, Event::Query(0, 0));
    }
    world.run_until(START_TIME + interval * 20).unwrap();
    for query in &world.checker.queries {
        assert!(query.is_answered && query.excluded_healthy_count == 0, "{:?}", query.start_time);
    }
}

#[test]
fn equal_seeds_give_equal_traces() {
    let compute_digests = || map_seeds(0..8, |seed| run_seed(seed, None).0.compute_trace_digest());
    let mut digests = compute_digests();
    assert_eq!(digests, compute_digests());
    digests.dedup();
    assert_eq!(digests.len(), 8);
}

#[test]
fn finds_each_seeded_bug() {
    for &bug in SeededBug::VARIANTS {
        let expected: &[_] = match bug {
            SeededBug::EvaluateLatestRows => &[Rule::RowScan],
            SeededBug::TrustOneStatus => &[Rule::Exclusion],
            SeededBug::ReplayAtRetry => &[Rule::Repetition],
            SeededBug::IgnoreFailover => &[Rule::Availability, Rule::Latency],
            SeededBug::ForgetReconnections => &[Rule::Exclusion, Rule::Repetition],
        };
        let found_count = AtomicU64::new(0);
        map_seeds(DEFAULT_SEEDS, |seed| {
            if found_count.load(Ordering::Relaxed) == 0
                && run_seed(seed, Some(bug)).1.is_err_and(|it| expected.contains(&it.rule))
            {
                println!("seed {seed} finds {bug:?}");
                found_count.fetch_add(1, Ordering::Relaxed);
            }
        });
        assert!(found_count.into_inner() > 0, "no seed finds {bug:?}");
    }
}
