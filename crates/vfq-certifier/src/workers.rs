//! The threads that rebuild and verify. They have a low priority, so the feed precedes them.

use std::sync::OnceLock;

use rayon::{ThreadPool, ThreadPoolBuilder};
use tokio::sync::oneshot;

/// A worker gets a tenth of a core that it shares with a thread of normal priority.
const WORKER_NICENESS: i32 = 10;

pub struct Workers {
    thread_count: usize,
    /// The first job starts it, so that an idle certifier has no workers.
    pool: OnceLock<ThreadPool>,
}

impl Workers {
    /// With a `thread_count` of 0, there is a thread for each core.
    pub fn new(thread_count: usize) -> Self {
        Self { thread_count, pool: OnceLock::new() }
    }

    /// Runs `job` on a worker thread. Jobs start in order of arrival, and may use `rayon`. They must
    /// not call the [`FeedStore`](crate::feed::FeedStore), whose lock a preempted worker would keep.
    pub async fn run_job<T: Send + 'static>(&self, job: impl FnOnce() -> T + Send + 'static) -> T {
        let pool = self.pool.get_or_init(|| {
            let builder = ThreadPoolBuilder::new().num_threads(self.thread_count);
            let builder = builder.start_handler(|_| _ = rustix::process::nice(WORKER_NICENESS));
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
