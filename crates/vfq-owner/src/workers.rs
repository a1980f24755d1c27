//! Bounded thread pools that keep hashing, tree building and disk waits off the proof path.

use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::{Semaphore, oneshot};
use tokio::time::Instant;

/// Number of jobs that may wait for the disk at once.
const DISK_THREAD_COUNT: usize = 16;

/// After an idle job has timed out, the idle queue is bypassed for this long.
const STARVATION_PERIOD: Duration = Duration::from_secs(30);

/// Niceness of the background threads. It halves their share of a saturated CPU; a higher value
/// would starve builds that queries wait for.
#[cfg(target_os = "linux")]
const BACKGROUND_NICENESS: i32 = 3;

/// The threads that the owners of one process share.
pub struct WorkerPool {
    foreground: JobQueue,
    background: JobQueue,
    idle: JobQueue,
    disk: JobQueue,
    /// One for each idle thread, so that a job's timeout does not include its time in the queue.
    idle_turns: Semaphore,
    starvation_end: Mutex<Instant>,
}

/// Selects the threads that run a job.
#[derive(Clone, Copy)]
pub(crate) enum Queue {
    /// Computation that an append or a start waits for.
    Foreground,
    /// Short builds of new views, and snapshots, at a low scheduling priority.
    Background,
    /// Long builds of new views. Any other thread preempts them at once.
    Idle,
    /// Writes and `fsync` calls.
    Disk,
}

impl WorkerPool {
    /// Creates a pool with `thread_count` threads at each priority, or one per core if it is 0.
    pub fn new(thread_count: usize) -> Arc<Self> {
        let idle = JobQueue::new("owner-idle", thread_count, set_idle_policy);
        Arc::new(Self {
            idle_turns: Semaphore::new(idle.threads.current_num_threads()),
            starvation_end: Mutex::new(Instant::now()),
            idle,
            foreground: JobQueue::new("owner-work", thread_count, || {}),
            background: JobQueue::new("owner-backfill", thread_count, lower_thread_priority),
            disk: JobQueue::new("owner-disk", DISK_THREAD_COUNT, || {}),
        })
    }

    /// Runs `job` and returns its result. A job that has started finishes even if the returned
    /// future is dropped.
    pub(crate) async fn run_job<T: Send + 'static>(
        &self,
        queue: Queue,
        job: impl FnOnce() -> T + Send + 'static,
    ) -> T {
        let JobQueue { threads, permits } = match queue {
            Queue::Foreground => &self.foreground,
            Queue::Background => &self.background,
            Queue::Idle => &self.idle,
            Queue::Disk => &self.disk,
        };
        let permit = permits.clone().acquire_owned().await.expect("the semaphore stays open");
        let (sender, receiver) = oneshot::channel();
        threads.spawn(move || {
            let result = job();
            drop(permit);
            sender.send(result).ok();
        });
        receiver.await.expect("a panic in a job aborts the process")
    }

    /// Awaits a `job` of the idle queue, which gets no time on a saturated CPU. Returns `None` if it
    /// runs for longer than `timeout`, or if another such job recently did.
    pub(crate) async fn try_idle_job<F: Future>(
        &self,
        timeout: Duration,
        job: F,
    ) -> Option<F::Output> {
        let _turn = self.idle_turns.acquire().await.expect("the semaphore stays open");
        if Instant::now() < *self.starvation_end.lock() {
            return None;
        }
        let result = tokio::time::timeout(timeout, job).await;
        if result.is_err() {
            tracing::warn!(
                ?timeout,
                "a build did not finish in idle time; raising the priority of builds"
            );
            *self.starvation_end.lock() = Instant::now() + STARVATION_PERIOD;
        }
        result.ok()
    }
}

/// A first-in, first-out queue of jobs. Parallel iterators inside a job use the same threads.
struct JobQueue {
    threads: ThreadPool,
    /// A thread that waits inside a parallel iterator starts other queued jobs. Without this limit
    /// the number of started jobs, and their memory, would be unbounded.
    permits: Arc<Semaphore>,
}

impl JobQueue {
    fn new(name: &'static str, thread_count: usize, initialize_thread: fn()) -> Self {
        let threads = ThreadPoolBuilder::new()
            .num_threads(thread_count)
            .thread_name(move |_| name.to_owned())
            .start_handler(move |_| initialize_thread())
            .build()
            .expect("the operating system refused to start a worker thread");
        let permits = Arc::new(Semaphore::new(threads.current_num_threads()));
        Self { threads, permits }
    }
}

/// Only Linux has a niceness per thread. Elsewhere the call would slow the whole process.
fn lower_thread_priority() {
    #[cfg(target_os = "linux")]
    if let Err(error) = rustix::process::nice(BACKGROUND_NICENESS) {
        tracing::warn!(%error, "cannot lower the priority of a background thread");
    }
}

/// Even at the highest niceness, a build keeps a waking thread waiting for milliseconds.
#[allow(unsafe_code, reason = "neither the standard library nor rustix sets a scheduling policy")]
fn set_idle_policy() {
    #[cfg(target_os = "linux")]
    // SAFETY: zero is valid for every field of `sched_param`, and the call only reads it.
    if unsafe { libc::sched_setscheduler(0, libc::SCHED_IDLE, &std::mem::zeroed()) } != 0 {
        let error = std::io::Error::last_os_error();
        tracing::warn!(%error, "cannot give a thread the idle scheduling policy");
    }
}

#[cfg(test)]
mod tests {
    use std::future::{pending, ready};

    use super::*;

    #[tokio::test]
    async fn one_timeout_diverts_the_jobs_behind_it_until_the_period_ends() {
        let (pool, timeout) = (WorkerPool::new(1), Duration::from_millis(1));
        let results = tokio::join!(biased; pool.try_idle_job(timeout, pending::<()>()), pool.try_idle_job(timeout, ready(())));
        assert_eq!(results, (None, None));
        *pool.starvation_end.lock() -= STARVATION_PERIOD;
        assert_eq!(pool.try_idle_job(timeout, ready(())).await, Some(()));
    }
}
