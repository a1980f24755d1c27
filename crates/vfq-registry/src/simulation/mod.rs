//! A deterministic simulation of the real [`Node`](crate::node::Node) under seeded faults.
//!
//! `VFQ_SIMULATION_SEEDS=START..END` selects the seeds. A failure prints its seed, and running
//! that seed again reproduces it exactly.

mod checker;
mod cluster;
mod epoch_scenarios;
mod faults;
mod forgery_scenarios;
mod history_scenarios;
mod host;
mod leader_scenarios;
mod membership_scenarios;
mod network;
mod rounds;
mod scenarios;
mod workload;

use std::collections::BTreeMap;
use std::ops::Range;

use rayon::prelude::*;

use self::checker::Violation;
use self::cluster::Cluster;

const DEFAULT_SEEDS: Range<u64> = 0..48;
const FAULT_COUNT: usize = 24;

/// Returns the number of times that each notable event occurred.
fn run_seed(
    seed: u64,
    is_recovery_enabled: bool,
) -> Result<BTreeMap<&'static str, u64>, Violation> {
    let node_count = [5, 3, 5, 3, 5, 3, 5, 1][seed as usize % 8];
    let mut cluster = Cluster::start(seed, node_count)?;
    cluster.is_recovery_enabled = is_recovery_enabled;
    for _ in 0..FAULT_COUNT {
        cluster.inject_random_fault()?;
    }
    cluster.check_after_faults()?;
    Ok(cluster.event_counts)
}

fn read_seeds() -> Range<u64> {
    let Ok(text) = std::env::var("VFQ_SIMULATION_SEEDS") else { return DEFAULT_SEEDS };
    let (start, end) = text.split_once("..").expect("VFQ_SIMULATION_SEEDS is START..END");
    start.parse().unwrap()..end.parse().unwrap()
}

#[test]
fn stays_safe_and_live_under_random_faults() {
    let run_or_catch_panic = |seed| match std::panic::catch_unwind(|| run_seed(seed, true)) {
        Ok(result) => result.map_err(|violation| format!("seed {seed}: {violation}")),
        Err(_) => Err(format!("seed {seed}: panic")),
    };
    let results: Vec<_> = read_seeds().into_par_iter().map(run_or_catch_panic).collect();
    let failures: Vec<_> = results.iter().filter_map(|result| result.as_ref().err()).collect();
    assert!(failures.is_empty(), "{} seeds failed: {failures:#?}", failures.len());

    let mut totals = BTreeMap::<_, u64>::new();
    for (event, count) in results.into_iter().flatten().flatten() {
        *totals.entry(event).or_default() += count;
    }
    println!("{totals:#?}");
    if read_seeds().count() >= DEFAULT_SEEDS.count() {
        for event in [
            "receipt",
            "snapshot",
            "log transfer",
            "block transfer",
            "replacement",
            "disaster recovery",
        ] {
            assert!(totals.contains_key(event), "no seed had a {event}");
        }
    }
}

#[test]
fn stays_safe_and_live_if_verification_is_slow() {
    let run_seed = |seed| {
        let mut cluster = Cluster::start(seed, [5, 3][seed as usize % 2])?;
        cluster.delays_tasks = true;
        (0..FAULT_COUNT).try_for_each(|_| cluster.inject_random_fault())?;
        cluster.check_after_faults()
    };
    read_seeds().into_par_iter().for_each(|seed| {
        run_seed(seed).unwrap_or_else(|violation| panic!("seed {seed}: {violation}"));
    });
}

#[test]
fn finds_lost_writes_when_recovery_is_disabled() {
    // The Raft library panics on some of the resulting contradictions.
    let results: Vec<_> = read_seeds()
        .into_par_iter()
        .map(|seed| std::panic::catch_unwind(|| run_seed(seed, false)))
        .collect();
    let is_unsafe = |result: &&_| {
        matches!(result, Ok(Err(Violation::Fork { .. } | Violation::LostCheckpoint { .. })))
    };
    let violation_count = results.iter().filter(is_unsafe).count();
    println!("{violation_count} of {} seeds fork or lose a checkpoint", results.len());
    assert!(violation_count > 0);
}

#[test]
fn repeats_a_seed_exactly() {
    assert_eq!(run_seed(0, true), run_seed(0, true));
}
