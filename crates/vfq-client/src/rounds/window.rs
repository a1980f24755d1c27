//! Limits the queries that a session has in rounds. The rest of a batch waits here, where its
//! checkpoints do not age and it takes nothing of the analyst's share of a round.

use tokio::sync::{Semaphore, SemaphorePermit};

const MAX_QUERY_COUNT: f64 = 64.0;
/// The expected results of those queries. They arrive within their freshness at 10 Mbit/s.
const MAX_RESULT_BYTES: f64 = (8 << 20) as f64;
/// The same for one owner, whose time is what a round's budget measures.
const MAX_RESULT_BYTES_PER_OWNER: f64 = (16 << 10) as f64;
/// The greatest share of one query, which leaves some for small ones.
const MAX_SHARE: f64 = 0.75;
const PERMIT_COUNT: u32 = 1 << 12;

pub(crate) struct ResultWindow(Semaphore);

impl Default for ResultWindow {
    fn default() -> Self {
        Self(Semaphore::new(PERMIT_COUNT as usize))
    }
}

impl ResultWindow {
    /// Waits for the share of results of `size_bytes`, in a network of `owner_count` owners.
    pub async fn reserve_share(&self, size_bytes: u64, owner_count: usize) -> SemaphorePermit<'_> {
        let max_bytes =
            MAX_RESULT_BYTES.min(MAX_RESULT_BYTES_PER_OWNER * owner_count.max(1) as f64);
        let share = (size_bytes as f64 / max_bytes).clamp(MAX_QUERY_COUNT.recip(), MAX_SHARE);
        let permit = self.0.acquire_many((share * f64::from(PERMIT_COUNT)) as u32).await;
        permit.expect("the semaphore stays open")
    }
}
