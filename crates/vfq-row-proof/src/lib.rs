//! Row commitments, and zero-knowledge proofs that cells are a scan's result on committed rows.
//!
//! `docs/row-proofs.md` is the specification. The owner is the adversary: it builds every
//! commitment and every proof.
//!
//! The prover and the verifier run the same protocol code, in which each secret is an `Option`
//! that the verifier leaves empty. Only secrets reach the `prover` module, so verification uses
//! library arithmetic alone and no `unsafe` code of this crate.

/// Lets a test change a secret of the prover. It expands to nothing in other builds.
macro_rules! expose_to_tests {
    ($secret:ident $fields:tt) => {
        #[cfg(test)]
        $crate::tests::tamper_with($crate::tests::Secret::$secret $fields);
    };
}

mod argument;
mod chunk_tree;
mod column;
mod cost;
mod error;
mod field;
mod generators;
mod layout;
mod marks;
mod prover;
mod rewrite;
mod scan_plan;
mod scan_proof;
mod summary_list;
#[cfg(test)]
mod tests;
mod transition;
mod transition_v1;

pub use self::cost::{
    RootSize, bound_proof_bytes, bound_proving_cost_us, bound_root_proof_bytes,
    estimate_proving_cost_us, is_compaction_pending,
};
pub use self::error::{ProveError, VerifyError};
pub use self::generators::prepare_generators;
pub use self::layout::{
    Layout, ListKind, Lists, MAX_SEGMENT_ROW_COUNT, MIN_SORTED_ROW_COUNT, RootContext,
    SegmentSummary,
};
pub use self::prover::{
    BlindingKey, CommittedRows, InstructionSet, ProvedMerge, RewritePlan, SealedSegment,
    SegmentLocation, SegmentSource, Transition, build_transition, encode_transition,
    prepare_prover, prove_merge, prove_rewrite_part, prove_scans, seal_segment,
};
pub use self::rewrite::{ProvedPart, Rewrite};
pub use self::scan_proof::{
    MAX_SCAN_PROOF_BYTES, ProvedCells, ScanClaim, verify_scan_batch, verify_scans,
};
pub use self::transition::{Change, MAX_TRANSITION_PROOF_BYTES, is_clearing, verify_transition};
