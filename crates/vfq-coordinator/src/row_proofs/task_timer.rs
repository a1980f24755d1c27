//! Runs the timer of one row-proof task, and charges its delay to the owner's account.

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_protocol::row_proofs::Priority;

use super::deadlines::OwnerAccount;

/// Time is counted in ticks, so that a pause of the coordinator counts against no owner.
const TICK: Duration = Duration::from_millis(250);

/// What the tasks of one request share. An owner delays no request that would wait anyway.
#[derive(Default)]
pub struct RequestProgress {
    /// Owners that share a machine or a link finish one after the other, so each proof restarts
    /// the timers.
    proof_count: AtomicU64,
    /// The number of ticks of tasks that were not yet due.
    within_deadline_tick_count: AtomicU64,
}

/// A task in its owner's account. Dropping it removes the task.
pub struct TaskTimer {
    account: Arc<Mutex<OwnerAccount>>,
    analyst: MemberId,
    task_number: u64,
}

/// Returns the time after which a task is due, or `None` if no query waits for it.
pub fn compute_proving_time(priority: Priority, estimated_cost: Duration) -> Option<Duration> {
    match priority {
        // The factor allows for a processor without AVX-512, and for the upload.
        Priority::DefaultRule => Some(Duration::from_secs(2) + estimated_cost * 6),
        // These proofs share the owner's processor with those of the default rule.
        Priority::Save => Some(Duration::from_secs(15) + estimated_cost * 10),
        Priority::Background => None,
    }
}

impl RequestProgress {
    pub fn record_proof(&self) {
        self.proof_count.fetch_add(1, Relaxed);
    }
}

impl TaskTimer {
    /// Returns `None` if `analyst` has too many tasks in `account`.
    pub fn new(account: Arc<Mutex<OwnerAccount>>, analyst: MemberId) -> Option<Self> {
        let task_number = account.lock().add_task(analyst)?;
        Some(Self { account, analyst, task_number })
    }

    pub fn record_proof(&self) {
        self.account.lock().record_proof(Instant::now());
    }

    pub fn excuses_backlog(&self) -> bool {
        self.account.lock().excuses_backlog(self.analyst, self.task_number, Instant::now())
    }

    /// Returns once the analyst must no longer wait for `owner`. Every task gets its `proving_time`,
    /// so an owner that has recovered is not excluded for its earlier delays. Unless the analyst is
    /// refused, it gets the greatest value of `get_shared_time`, which allows for concurrent proofs.
    pub async fn wait_for_refusal(
        &self,
        owner: OwnerId,
        proving_time: Duration,
        get_shared_time: impl Fn() -> Duration,
        progress: &RequestProgress,
    ) {
        let read_progress = || {
            (progress.proof_count.load(Relaxed), progress.within_deadline_tick_count.load(Relaxed))
        };
        let (mut elapsed, mut shared_time) = (Duration::ZERO, proving_time);
        loop {
            let before = read_progress();
            sleep(TICK).await;
            // This locks the account.
            shared_time = shared_time.max(get_shared_time());
            let (after, mut account, now) = (read_progress(), self.account.lock(), Instant::now());
            let is_refused = account.is_refused(self.analyst, now);
            if after.0 != before.0 || !(is_refused || account.is_timed(self.task_number)) {
                elapsed = Duration::ZERO;
            } else if elapsed < if is_refused { proving_time } else { shared_time } {
                elapsed += TICK;
                progress.within_deadline_tick_count.fetch_add(1, Relaxed);
            } else if is_refused {
                return;
            } else if after == before && account.charge_delay(self.analyst, TICK, now) {
                tracing::warn!(%owner, analyst = %self.analyst, "the owner withholds row proofs");
                return;
            }
        }
    }
}

impl Drop for TaskTimer {
    fn drop(&mut self) {
        self.account.lock().remove_task(self.analyst, self.task_number);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The times are each priority's deadline for a cost of 1 s, plus the tolerated delay of 8 s.
    #[tokio::test(start_paused = true)]
    async fn refuses_one_tick_after_the_deadline_of_the_priority_and_the_tolerated_delay() {
        let estimated_cost = Duration::from_secs(1);
        for (priority, expected_s) in [(Priority::DefaultRule, 16), (Priority::Save, 33)] {
            let timer = TaskTimer::new(Arc::default(), MemberId(0)).unwrap();
            let proving_time = compute_proving_time(priority, estimated_cost).unwrap();
            let start_time = Instant::now();
            timer
                .wait_for_refusal(
                    OwnerId(0),
                    proving_time,
                    || proving_time,
                    &RequestProgress::default(),
                )
                .await;
            assert_eq!(
                start_time.elapsed(),
                Duration::from_secs(expected_s) + TICK,
                "{priority:?}"
            );
            // During the refusal, a task at any position in the queue gets only its deadline.
            let next = TaskTimer::new(timer.account.clone(), MemberId(0)).unwrap();
            let start_time = Instant::now();
            next.wait_for_refusal(
                OwnerId(0),
                proving_time,
                || 4 * proving_time,
                &RequestProgress::default(),
            )
            .await;
            assert_eq!(start_time.elapsed(), proving_time + TICK, "{priority:?}");
        }
        assert_eq!(compute_proving_time(Priority::Background, estimated_cost), None);
    }
}
