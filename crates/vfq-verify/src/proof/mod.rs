//! Verification of owners' proofs for one scan.

use std::sync::Arc;

use vfq_core::root::OwnerRoot;
use vfq_core::scan::{GroupTotals, Scan, ScanError};
use vfq_core::view::View;

/// One owner's proof, with the root that it must match.
#[derive(Debug, Clone, Copy)]
pub struct ProofInput<'a> {
    /// The owner's root, taken from verified registry state.
    pub root: &'a OwnerRoot,
    /// The caller's group of owners, which becomes `GroupKey::partition`.
    pub partition: u32,
    /// The untrusted bytes.
    pub proof: &'a [u8],
}

/// The reason that a proof is rejected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ProofError {
    /// The proof does not hash to the owner's root.
    #[error("the proof does not hash to the view's slot in the owner root")]
    RootMismatch,
}

/// Verifies proofs of one scan and adds up their contributions.
pub struct ScanVerifier {}

impl ScanVerifier {
    /// Compiles `scan`, which must apply to `view`.
    pub fn new(_view: &Arc<View>, _scan: &Scan) -> Result<Self, ScanError> {
        todo!()
    }

    /// Verifies each input, and adds the contributions of the valid ones to the totals.
    pub fn verify_batch(&mut self, _inputs: &[ProofInput]) -> Vec<Result<(), ProofError>> {
        todo!()
    }

    /// Returns the totals of all valid proofs.
    pub fn finish(self) -> GroupTotals {
        todo!()
    }
}
