//! Bounds the memory of the proof parts that one owner computes at once.

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;

/// Two parts of the maximum size.
const MAX_RESERVED_BYTES: usize = 1 << 30;
/// A part of this size needs no reservation, so small proofs do not queue behind large ones. The
/// 16 proving slots bound the total of such parts.
const MAX_UNRESERVED_BYTES: usize = 16 << 20;

/// A first-in, first-out queue for [`MAX_RESERVED_BYTES`].
pub struct MemoryBudget {
    free_bytes: Semaphore,
    runtime: Handle,
}

impl MemoryBudget {
    /// Must be called within a runtime.
    pub fn new() -> Self {
        Self { free_bytes: Semaphore::new(MAX_RESERVED_BYTES), runtime: Handle::current() }
    }

    /// Blocks until `size_bytes` are free. Returns `None` for a small part, or on `cancellation`.
    pub fn reserve_bytes(
        &self,
        size_bytes: usize,
        cancellation: &CancellationToken,
    ) -> Option<SemaphorePermit<'_>> {
        if size_bytes <= MAX_UNRESERVED_BYTES {
            return None;
        }
        let permit = self.free_bytes.acquire_many(size_bytes.min(MAX_RESERVED_BYTES) as u32);
        self.runtime.block_on(cancellation.run_until_cancelled(permit))?.ok()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn reservation_beyond_the_budget_blocks_until_cancellation() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let budget = runtime.block_on(async { MemoryBudget::new() });
        let cancellation = CancellationToken::new();
        let first = budget.reserve_bytes(MAX_RESERVED_BYTES - 1, &cancellation).unwrap();
        std::thread::scope(|scope| {
            let second = scope
                .spawn(|| budget.reserve_bytes(MAX_UNRESERVED_BYTES + 1, &cancellation).is_some());
            while budget.free_bytes.available_permits() > 0 && !second.is_finished() {
                std::thread::yield_now();
            }
            budget.reserve_bytes(MAX_UNRESERVED_BYTES, &cancellation);
            cancellation.cancel();
            assert!(!second.join().unwrap());
        });
        drop(first);
        assert!(budget.reserve_bytes(usize::MAX, &CancellationToken::new()).is_some());
    }
}
