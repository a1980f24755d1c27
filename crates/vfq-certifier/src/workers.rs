//! The threads that rebuild and verify. They use idle cores first, so they delay neither the feed nor
//! a server on the same machine.

use std::sync::OnceLock;
use std::time::Duration;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;
use tokio::time::timeout;
use vfq_files::scheduling::enter_idle_scheduling;
use vfq_protocol::certification::MAX_URGENT_PERIOD_MS;

/// Niceness of the threads for [`Priority::Urgent`].
const URGENT_NICENESS: i32 = 5;

#[derive(Debug, Clone, Copy, PartialEq)]
pub enum Priority {
    Idle,
    Urgent,
}

pub struct Workers {
    thread_count: usize,
    /// By priority. The first job starts each, so that an idle certifier has no workers.
    pools: [OnceLock<ThreadPool>; 2],
}

impl Workers {
    /// With a `thread_count` of 0, each priority has a thread for each core.
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, pools: Default::default() }
    }

    /// Runs `job` on a worker thread. Jobs start in order of arrival, and may use `rayon`.
    pub async fn run_job<T: Send + 'static>(
        &self,
        priority: Priority,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let pool = self.pools[priority as usize].get_or_init(|| {
            let builder = ThreadPoolBuilder::new().num_threads(self.thread_count);
            let builder = builder.start_handler(move |_| match priority {
                Priority::Idle => enter_idle_scheduling(),
                Priority::Urgent => _ = rustix::process::nice(URGENT_NICENESS),
            });
            builder.build().expect("the operating system provides the worker threads")
        });
        let (sender, result) = oneshot::channel();
        pool.spawn_fifo(move || {
            if !sender.is_closed() {
                let _ = sender.send(job());
            }
        });
        result.await.expect("a panic in a worker ends the process")
    }
}

/// Gives `task` idle cores for `period_ms / divisor`, and then starts it again as urgent. A job of
/// the first attempt may still be running then.
pub async fn run_in_time<F: Future>(
    (period_ms, divisor): (u64, u64),
    task: impl Fn(Priority) -> F,
) -> F::Output {
    let idle_time = Duration::from_millis(period_ms / divisor);
    if period_ms > MAX_URGENT_PERIOD_MS
        && let Ok(output) = timeout(idle_time, task(Priority::Idle)).await
    {
        return output;
    }
    task(Priority::Urgent).await
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn task_is_urgent_only_after_its_idle_time_or_with_a_short_period() {
        let run_task = async |period_ms, seconds| {
            let task = |priority| async move {
                tokio::time::sleep(Duration::from_secs(seconds)).await;
                priority
            };
            run_in_time((period_ms, 3), task).await
        };
        assert_eq!(run_task(600_000, 199).await, Priority::Idle);
        assert_eq!(run_task(600_000, 201).await, Priority::Urgent);
        assert_eq!(run_task(MAX_URGENT_PERIOD_MS, 1).await, Priority::Urgent);
    }
}
