//! Limits the fetches of all sessions in a process, which share its processor.
//!
//! Without a limit, a saturated process verifies so many answers at once that each outlasts its
//! checkpoint, and it reads the network's refusals too late.

use std::sync::LazyLock;

use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::task::TaskTracker;

use crate::QueryError;
use crate::backlog::Backlog;

/// A core verifies this many typical answers within half of their freshness.
const MAX_FETCHES_PER_CORE: usize = 32;
/// One session's full window of rounds.
const MIN_FETCH_COUNT: usize = 64;

pub(super) static PROCESS_WINDOW: LazyLock<ProcessWindow> = LazyLock::new(|| {
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    ProcessWindow {
        permits: Semaphore::new(MIN_FETCH_COUNT.max(MAX_FETCHES_PER_CORE * core_count)),
        backlog: Backlog::default(),
        unfinished_queries: TaskTracker::new(),
    }
});

pub(super) struct ProcessWindow {
    permits: Semaphore,
    backlog: Backlog,
    pub unfinished_queries: TaskTracker,
}

impl ProcessWindow {
    /// Waits until the process may fetch for one more query. To rule out a deadlock, the holder of
    /// the permit must not wait in a window of its session.
    pub async fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, QueryError> {
        let (query_count, permit) = (self.unfinished_queries.len(), self.permits.acquire());
        let permit = self.backlog.wait_for_admission(query_count, permit).await?;
        Ok(permit.expect("the semaphore stays open"))
    }
}
