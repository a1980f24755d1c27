//! Bounds the memory of the proof parts and patient witnesses that one owner computes at once.

use tokio::runtime::Handle;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio_util::sync::CancellationToken;
use vfq_row_proof::Allocation;

/// Two parts of the maximum size.
const MAX_RESERVED_BYTES: usize = 1 << 30;
/// A part of this size needs no reservation, so small proofs do not queue behind large ones. The
/// 16 proving slots bound the total of such parts.
const MAX_UNRESERVED_BYTES: usize = 16 << 20;
/// A part or a witness of this size can instead use [`SMALL_BUDGET_BYTES`] of its kind, so that a
/// typical proof of a code list does not wait for the proof of a whole table.
const MAX_SMALL_BYTES: usize = 128 << 20;
const SMALL_BUDGET_BYTES: usize = 2 * MAX_SMALL_BYTES;

/// Two first-in, first-out queues for [`MAX_RESERVED_BYTES`] each. With one, the holders of witnesses
/// could wait for each other's bytes to prove their parts.
pub struct MemoryBudget {
    part_bytes: Semaphore,
    witness_bytes: Semaphore,
    small_part_bytes: Semaphore,
    small_witness_bytes: Semaphore,
    runtime: Handle,
}

impl MemoryBudget {
    /// Must be called within a runtime.
    pub fn new() -> Self {
        let [part_bytes, witness_bytes] = [MAX_RESERVED_BYTES; 2].map(Semaphore::new);
        let [small_part_bytes, small_witness_bytes] = [SMALL_BUDGET_BYTES; 2].map(Semaphore::new);
        Self {
            part_bytes,
            witness_bytes,
            small_part_bytes,
            small_witness_bytes,
            runtime: Handle::current(),
        }
    }

    /// Blocks until `allocation` fits. Returns `None` for a small one, or on `cancellation`.
    pub fn reserve_bytes(
        &self,
        allocation: Allocation,
        cancellation: &CancellationToken,
    ) -> Option<SemaphorePermit<'_>> {
        let (free_bytes, small_bytes, size_bytes) = match allocation {
            Allocation::Part(size_bytes) => (&self.part_bytes, &self.small_part_bytes, size_bytes),
            Allocation::Witness(size_bytes) => {
                (&self.witness_bytes, &self.small_witness_bytes, size_bytes)
            }
        };
        if size_bytes <= MAX_UNRESERVED_BYTES {
            return None;
        }
        let is_small = size_bytes <= MAX_SMALL_BYTES;
        let permit_count = size_bytes.min(MAX_RESERVED_BYTES) as u32;
        let permit = async {
            tokio::select! {
                biased;
                permit = free_bytes.acquire_many(permit_count) => permit,
                permit = small_bytes.acquire_many(permit_count), if is_small => permit,
            }
        };
        self.runtime.block_on(cancellation.run_until_cancelled(permit))?.ok()
    }
}

#[cfg(test)]
mod tests {
    use vfq_row_proof::Allocation::{Part, Witness};

    use super::*;

    #[test]
    fn reservation_beyond_the_budget_blocks_until_cancellation() {
        let runtime = tokio::runtime::Builder::new_current_thread().build().unwrap();
        let budget = runtime.block_on(async { MemoryBudget::new() });
        let cancellation = CancellationToken::new();
        let first = budget.reserve_bytes(Part(MAX_RESERVED_BYTES - 1), &cancellation).unwrap();
        std::thread::scope(|scope| {
            let second = scope
                .spawn(|| budget.reserve_bytes(Part(MAX_SMALL_BYTES + 1), &cancellation).is_some());
            while budget.part_bytes.available_permits() > 0 && !second.is_finished() {
                std::thread::yield_now();
            }
            budget.reserve_bytes(Part(MAX_UNRESERVED_BYTES), &cancellation);
            assert!(budget.reserve_bytes(Part(MAX_SMALL_BYTES), &cancellation).is_some());
            let _witness = budget.reserve_bytes(Witness(usize::MAX), &cancellation).unwrap();
            assert!(budget.reserve_bytes(Witness(MAX_SMALL_BYTES), &cancellation).is_some());
            cancellation.cancel();
            assert!(!second.join().unwrap());
        });
        drop(first);
        assert!(budget.reserve_bytes(Part(usize::MAX), &CancellationToken::new()).is_some());
    }
}
