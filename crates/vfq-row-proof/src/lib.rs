//! Row commitments, and zero-knowledge proofs that cells are a scan's result on committed rows.
//!
//! `docs/row-proofs.md` is the specification. The owner is the adversary: it builds every
//! commitment and every proof.
//!
//! The prover and the verifier run the same protocol code, in which each secret is an `Option`
//! that the verifier leaves empty. Only secrets reach the `prover` module, which needs the feature
//! of that name. Without it, this crate uses library arithmetic alone and has no `unsafe` code.
//!
//! To follow a verification, read `layout`, `chunk_tree`, `column`, `scan_proof`, `scan_plan`,
//! `marks`, `argument` and `patients`, and for the registry `transition` and `rewrite`.

#![cfg_attr(not(feature = "prover"), forbid(unsafe_code))]
#![cfg_attr(not(feature = "prover"), allow(dead_code, reason = "some items serve the prover"))]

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
mod patients;
#[cfg_attr(not(feature = "prover"), path = "prover_stub.rs")]
mod prover;
mod rewrite;
pub mod row_sum;
mod scan_plan;
mod scan_proof;
mod summary_list;
#[cfg(test)]
mod tests;
mod transition;
mod transition_v1;

pub use self::argument::equation::{Equation, map_slices, verify_equations};
pub use self::cost::{
    RootSize, bound_proof_bytes, bound_proving_cost_us, estimate_proving_cost_us,
    is_compaction_pending, validate_scans,
};
pub use self::error::{ProveError, VerifyError};
pub use self::generators::prepare_generators;
pub use self::layout::{
    Layout, ListKind, Lists, MAX_SEGMENT_ROW_COUNT, MIN_SORTED_ROW_COUNT, RootContext,
    SegmentSummary,
};
#[cfg(feature = "prover")]
pub use self::prover::{
    Allocation, BlindingKey, CommittedRows, EncodedSegment, InstructionSet, Objective, OnPrefix,
    RewritePlan, SegmentLocation, SegmentSource, Transition, build_transition, encode_segment,
    prepare_prover, prove_rewrite_part, prove_scans,
};
pub use self::rewrite::{ProvedPart, Rewrite};
pub use self::scan_proof::{ProvedCells, ScanClaim, read_proof, verify_scan_batch, verify_scans};
pub use self::transition::{
    Change, MAX_TRANSITION_PROOF_BYTES, list_appended_segments, verify_transition,
};
