//! Limits the queries that a session has in rounds. The rest of a batch waits here, where its
//! checkpoints do not age and it takes nothing of the analyst's share of a round.

use tokio::sync::{Semaphore, SemaphorePermit};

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

/// The free shares of small and of large queries.
pub(crate) struct ResultWindow([Semaphore; 2]);

impl Default for ResultWindow {
    fn default() -> Self {
        Self([PERMIT_COUNT as usize; 2].map(Semaphore::new))
    }
}

impl ResultWindow {
    /// Waits for the share of results of `size_bytes`, in a network of `owner_count` owners.
    /// The session has recently received `bytes_per_second`.
    pub async fn reserve_share(
        &self,
        size_bytes: u64,
        owner_count: usize,
        bytes_per_second: f64,
    ) -> SemaphorePermit<'_> {
        let max_bytes = MAX_RESULT_BYTES
            .max(bytes_per_second * MAX_TRANSFER_SECONDS)
            .min(MAX_RESULT_BYTES_PER_OWNER * owner_count.max(1) as f64);
        let share = (size_bytes as f64 / max_bytes).clamp(MAX_QUERY_COUNT.recip(), 1.0);
        let permit = self.0[usize::from(share > MAX_SMALL_SHARE)]
            .acquire_many((share * f64::from(PERMIT_COUNT)) as u32)
            .await;
        permit.expect("the semaphore stays open")
    }
}
