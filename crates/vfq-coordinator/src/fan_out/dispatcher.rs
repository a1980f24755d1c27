//! The task that drives the [`Scheduler`] and passes its batches to the shards.

use std::sync::Arc;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep_until};

use super::availability::AvailabilityTable;
use super::scheduler::{Job, Scheduler};
use super::shard::Shards;
use super::timing::QueueingDelay;

/// Sends the targets of each job in `new_jobs` to `shards`.
pub async fn dispatch_jobs(
    mut scheduler: Scheduler,
    mut new_jobs: mpsc::UnboundedReceiver<Job>,
    shards: Shards,
    availability: Arc<AvailabilityTable>,
    queueing_delay: QueueingDelay,
) {
    loop {
        let batch_time = scheduler.get_batch_time();
        tokio::select! {
            job = new_jobs.recv() => {
                let Some(job) = job else { return };
                shards.send_assignments(scheduler.add_job(job, Instant::now()));
            }
            () = sleep_until(batch_time.unwrap_or_else(Instant::now)), if batch_time.is_some() => {}
        }
        let now = Instant::now();
        if scheduler.get_batch_time().is_some_and(|time| time <= now) {
            let owner_count = availability.count_serving_owners();
            shards.send_assignments(scheduler.build_batch(now, queueing_delay.get(), owner_count));
        }
    }
}
