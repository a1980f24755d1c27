//! Limits the fetches of all sessions in a process, which share its processor.
//!
//! Without a limit, a saturated process verifies so many answers at once that each outlasts its
//! checkpoint, and it reads the network's refusals too late.

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::task::TaskTracker;

use crate::QueryError;
use crate::backlog::Backlog;

/// A quarter of a core verifies this many answers of 4,000 owners within half of their freshness.
const MAX_FETCHES_PER_CORE: usize = 8;
/// One session's full window of rounds.
const MIN_FETCH_COUNT: usize = 64;

/// The window, and the process that created it. A forked child needs its own, since it has none of
/// the tasks that would return the permits.
static PROCESS_WINDOW: Mutex<Option<(u32, &ProcessWindow)>> = Mutex::new(None);

pub(super) struct ProcessWindow {
    permits: Semaphore,
    backlog: Backlog,
    pub unfinished_queries: TaskTracker,
}

pub(super) fn get_process_window() -> &'static ProcessWindow {
    let process_id = std::process::id();
    let is_current = |&(creator_id, _): &(u32, _)| creator_id == process_id;
    if let Some((_, window)) = PROCESS_WINDOW.lock().filter(is_current) {
        return window;
    }
    // A fork during these system calls must not copy a held lock.
    let window = Box::new(ProcessWindow::new());
    let mut entry = PROCESS_WINDOW.lock();
    *entry = entry.filter(is_current);
    entry.get_or_insert_with(|| (process_id, Box::leak(window))).1
}

impl ProcessWindow {
    fn new() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, usize::from);
        Self {
            permits: Semaphore::new(MIN_FETCH_COUNT.max(MAX_FETCHES_PER_CORE * core_count)),
            backlog: Backlog::default(),
            unfinished_queries: TaskTracker::new(),
        }
    }

    /// Waits until the process may fetch for one more query. To rule out a deadlock, the holder of
    /// the permit must not wait in a window of its session.
    pub async fn acquire_permit(&self) -> Result<SemaphorePermit<'_>, QueryError> {
        let (query_count, permit) = (self.unfinished_queries.len(), self.permits.acquire());
        let permit = self.backlog.wait_for_admission(query_count, permit).await?;
        Ok(permit.expect("the semaphore stays open"))
    }
}
