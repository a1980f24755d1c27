//! Verification of checkpoints, registry state, results, answers and fraud proofs.
//!
//! There is no I/O, no clock and no `unsafe`. Types named `Verified*` have private fields and no
//! `Deserialize`, so only a successful verification constructs them.
//!
//! # Trust assumptions
//!
//! - The steward's key in [`Trust`] decides who is a member and which keys are the registry's.
//! - A quorum of those keys signs one history, and applies the admission rules. So it decides the
//!   catalog and which root of each owner is current. It cannot forge a root or an enrollment.
//! - An owner records true rows. Its results and proofs are not trusted, and neither is anything
//!   that a coordinator sends or a saved answer holds.
//! - BLAKE3 and SHA-256 are collision resistant, and Ed25519 is unforgeable.
//!
//! The caller has three duties. It parses each statement into its `Query`, with `vfq-sql`. It
//! passes its latest state to [`VerifiedState::advance`], so that checkpoints never go backwards.
//! And it accepts a live answer only while the nonce that it gave to
//! [`VerifiedState::verify_nonce`] is recent.
//!
//! # Reading order
//!
//! Each step uses the results of the earlier ones. The last column names the code of other crates
//! that the step is the first to rely on. `scripts/count-lines` prints the size of each step.
//!
//! | Step | Modules | Establishes | Relies on |
//! | --- | --- | --- | --- |
//! | 1 | `trust`, `checkpoint`, `fork` | A quorum signed the log, and it extends the known one | In [`vfq_core`]: `encoding`, `hash`, `batch_hash`, `ids`, `keys`, `merkle`, `checkpoint`, `entry`, `sync`, `nonce`, `format_version` |
//! | 2 | `state`, `records`, `owner_summary`, `pin` | The last leaf seals this catalog and these signed owner roots | `state`, `root`, `value`, `schema`, `base_schema`, `level`, `value_set`, `predicate` |
//! | 3 | [`results`] | Owners have tagged these cells for one row scan, and the log commits to them | `round`, `row_scan`, `scan`, `aggregate`, `interner`, `owner_set`, `assignment` |
//! | 4 | [`answer`] | The scans compute the query, over exactly the listed owners | `attestation`, and [`vfq_plan`] |
//! | 5 | [`row_proof`], `root_context` | An owner's committed rows yield its cells | [`vfq_row_proof`], without its prover |
//!
//! No answer depends on [`fraud`], which shows that an owner has contradicted or proved a claim.
//! Files of earlier formats are verified by `vfq-legacy`.
#![forbid(unsafe_code)]

pub mod answer;
mod checkpoint;
mod fork;
pub mod fraud;
mod owner_summary;
mod pin;
mod records;
pub mod results;
mod root_context;
pub mod row_proof;
mod state;
mod trust;

pub use checkpoint::{
    CheckpointError, ReceiptError, VerifiedCheckpoint, VerifiedReceipt, verify_receipt,
};
pub use fork::{ForkError, ForkEvidence};
pub use owner_summary::OwnerSummary;
pub use pin::{PinnedState, verify_pinned_record};
pub use root_context::build_root_context;
pub use state::{
    SyncError, VerifiedOwnerState, VerifiedState, verify_key_set_order, verify_sealed_state,
};
pub use trust::Trust;

/// The most groups in the totals of one scan.
pub const MAX_SCAN_GROUPS: usize = 1 << 20;
