//! Decides when targets go to the shards.
//!
//! One exchange with an owner costs far more CPU than one more request in it. So all queries that
//! arrive within a batch interval leave together, while a query that finds the coordinator idle
//! leaves at once. The interval grows with the queueing delay, so a saturated system does less work
//! for each query. A heavy query leaves in parts as its window allows, behind the light ones.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};
use vfq_net::proofs::ProofTarget;

use super::query::Query;
use super::router::Assignment;
use super::shard::Shards;
use super::timing::QueueingDelay;

/// A query with at most this many targets, such as a retry, does not wait for the next batch.
const MAX_UNBATCHED_TARGETS: usize = 32;

/// The most targets that leave between two batches, so that a burst of retries is batched too.
const UNBATCHED_TARGET_BUDGET: usize = 128;

/// The batch interval is this multiple of the queueing delay, within its bounds.
const INTERVAL_PER_QUEUEING_DELAY: u32 = 3;

/// The batch interval is at most this multiple of the configured one.
const MAX_INTERVAL_FACTOR: u32 = 4;

/// A query and the targets that have not been sent to a shard.
pub struct Job {
    pub query: Arc<Query>,
    pub targets: VecDeque<ProofTarget>,
}

/// Sends the targets of each job in `new_jobs` to `shards`.
pub async fn dispatch_jobs(
    mut new_jobs: mpsc::UnboundedReceiver<Job>,
    shards: Shards,
    min_interval: Duration,
    queueing_delay: QueueingDelay,
) {
    let mut jobs = Vec::new();
    let mut next_batch_time = Instant::now();
    let mut unbatched_budget = UNBATCHED_TARGET_BUDGET;
    loop {
        tokio::select! {
            job = new_jobs.recv() => {
                let Some(mut job) = job else { return };
                if job.targets.len() <= MAX_UNBATCHED_TARGETS.min(unbatched_budget) {
                    unbatched_budget -= job.targets.len();
                    send_batch(std::slice::from_mut(&mut job), &shards);
                }
                if !job.targets.is_empty() {
                    jobs.push(job);
                }
            }
            () = sleep_until(next_batch_time), if !jobs.is_empty() => {}
        }
        if !jobs.is_empty() && Instant::now() >= next_batch_time {
            let interval = (queueing_delay.get() * INTERVAL_PER_QUEUEING_DELAY)
                .clamp(min_interval, min_interval * MAX_INTERVAL_FACTOR);
            next_batch_time = Instant::now() + interval;
            unbatched_budget = UNBATCHED_TARGET_BUDGET;
            jobs.retain(|job| !job.query.cancellation.is_cancelled());
            // Owners answer in order, so light queries go first.
            jobs.sort_by_cached_key(|job| job.query.estimate_target_bytes());
            send_batch(&mut jobs, &shards);
            jobs.retain(|job| !job.targets.is_empty());
        }
    }
}

fn send_batch(jobs: &mut [Job], shards: &Shards) {
    let mut batches: Vec<Vec<Assignment>> = (0..shards.len()).map(|_| Vec::new()).collect();
    for Job { query, targets } in jobs {
        let mut targets_by_shard = vec![Vec::new(); shards.len()];
        for target in targets.drain(..query.count_dispatchable_targets(targets.len())) {
            targets_by_shard[shards.get_shard_index(target.owner)].push(target);
        }
        for (batch, targets) in batches.iter_mut().zip(targets_by_shard) {
            if !targets.is_empty() {
                batch.push(Assignment { query: query.clone(), targets });
            }
        }
    }
    shards.send_batches(batches);
}
