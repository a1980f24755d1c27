//! Limits the queries that a session has in rounds. The rest of a batch waits here, where its
//! checkpoints do not age and it takes nothing of the analyst's share of a round.

use tokio::sync::{Semaphore, SemaphorePermit};

use crate::QueryError;
use crate::backlog::Backlog;

const MAX_QUERY_COUNT: f64 = 64.0;
/// The expected results of the small queries, and again of the large ones. They arrive within
/// their freshness at 7 Mbit/s.
const MAX_RESULT_BYTES: f64 = (8 << 20) as f64;
/// A link that is known to be faster may have as much as it delivers in this time.
const MAX_TRANSFER_SECONDS: f64 = 3.0;
/// The same for one owner, whose time is what a round's budget measures.
const MAX_RESULT_BYTES_PER_OWNER: f64 = (16 << 10) as f64;
/// Queries with a greater share wait in a separate queue, so that they delay no small one.
const MAX_SMALL_SHARE: f64 = 0.25;
const PERMIT_COUNT: u32 = 1 << 12;

/// The free shares and the waiting queries, for small and for large ones.
pub(crate) struct ResultWindow([(Semaphore, Backlog); 2]);

impl Default for ResultWindow {
    fn default() -> Self {
        Self([PERMIT_COUNT as usize; 2].map(|count| (Semaphore::new(count), Backlog::default())))
    }
}

impl ResultWindow {
    /// Waits for the share of results of `size_bytes`, in a network of `owner_count` owners.
    /// The session has recently received `bytes_per_second`, and has `query_count` unfinished queries.
    pub async fn reserve_share(
        &self,
        size_bytes: u64,
        owner_count: usize,
        bytes_per_second: f64,
        query_count: usize,
    ) -> Result<SemaphorePermit<'_>, QueryError> {
        let max_bytes = MAX_RESULT_BYTES
            .max(bytes_per_second * MAX_TRANSFER_SECONDS)
            .min(MAX_RESULT_BYTES_PER_OWNER * owner_count.max(1) as f64);
        let share = (size_bytes as f64 / max_bytes).clamp(MAX_QUERY_COUNT.recip(), 1.0);
        let (shares, backlog) = &self.0[usize::from(share > MAX_SMALL_SHARE)];
        let permit = shares.acquire_many((share * f64::from(PERMIT_COUNT)) as u32);
        Ok(backlog
            .wait_for_admission(query_count, permit)
            .await?
            .expect("the semaphore stays open"))
    }
}
