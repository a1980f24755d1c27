//! The sizes and the grace period with which contributions are requested.

use std::time::Duration;

use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_verify::answer::AnswerVerifier;

/// A proof may be this many times larger than the planner's estimate,
const PROOF_SIZE_TOLERANCE: usize = 64;
/// and may always have this size.
const MIN_PROOF_LIMIT_BYTES: usize = 256 << 10;
/// A transfer is awaited for as long as proofs of this multiple of the estimate take.
const TRANSFER_SIZE_TOLERANCE: usize = 4;

#[derive(Clone, Copy)]
pub(super) struct FetchLimits {
    /// The least time to wait for a late owner, once coverage is met.
    pub grace_period: Duration,
    /// The estimated mean size of one proof.
    pub expected_proof_bytes: usize,
    /// The size above which coordinators drop a proof, so that one owner cannot saturate the link.
    pub max_proof_bytes: usize,
}

impl FetchLimits {
    /// Derives the limits from the `estimated_bytes` of all proofs that `verifier` expects.
    pub fn new(verifier: &AnswerVerifier, estimated_bytes: u64, grace_period: Duration) -> Self {
        // An owner's results for all scans of a lane arrive together.
        let result_counts = verifier.round_scans().iter().map(|scan| scan.bound().targets.len());
        let proof_count = result_counts.max().unwrap_or(0);
        let mean_bytes = (estimated_bytes as usize / proof_count.max(1)).min(MAX_PROOF_BYTES);
        let max_proof_bytes =
            (mean_bytes * PROOF_SIZE_TOLERANCE).clamp(MIN_PROOF_LIMIT_BYTES, MAX_PROOF_BYTES);
        Self { grace_period, expected_proof_bytes: mean_bytes, max_proof_bytes }
    }

    /// Returns the bytes of each proof for whose arrival timeouts are postponed.
    pub fn bound_transfer_bytes(&self) -> usize {
        match self.max_proof_bytes {
            MAX_PROOF_BYTES => MAX_PROOF_BYTES,
            _ => self.expected_proof_bytes * TRANSFER_SIZE_TOLERANCE,
        }
    }
}
