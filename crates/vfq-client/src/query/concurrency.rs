//! Limits the queries that a session has in rounds, so that their results arrive while they are
//! fresh. The rest of a batch waits here in order. Only the registry's leader refuses queries.

use tokio::sync::{Semaphore, SemaphorePermit};

/// The expected results of the small queries, and again of the large ones. They arrive within
/// their freshness at 7 Mbit/s.
const MAX_RESULT_BYTES: u32 = 8 << 20;
/// Bounds the number of small queries at 64.
const MIN_QUERY_BYTES: u32 = MAX_RESULT_BYTES / 64;
/// Larger queries wait in a separate queue, so that they delay no small one.
const MAX_SMALL_QUERY_BYTES: u32 = MAX_RESULT_BYTES / 4;

/// The free bytes for small and for large queries.
pub(crate) struct ConcurrencyLimit([Semaphore; 2]);

impl Default for ConcurrencyLimit {
    fn default() -> Self {
        Self([MAX_RESULT_BYTES as usize; 2].map(Semaphore::new))
    }
}

impl ConcurrencyLimit {
    /// Waits until results of `size_bytes` fit.
    pub async fn acquire_permit(&self, size_bytes: u64) -> SemaphorePermit<'_> {
        let size_bytes = size_bytes.clamp(MIN_QUERY_BYTES.into(), MAX_RESULT_BYTES.into()) as u32;
        let semaphore = &self.0[usize::from(size_bytes > MAX_SMALL_QUERY_BYTES)];
        semaphore.acquire_many(size_bytes).await.expect("the semaphore stays open")
    }
}
