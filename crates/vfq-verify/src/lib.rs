//! Verification of checkpoints, proofs, answers and fraud proofs. No I/O and no clock.
//!
//! Types named `Verified*` have private fields and no `Deserialize`, so only a successful
//! verification constructs them.
#![forbid(unsafe_code)]

mod admission;
pub mod answer;
mod checkpoint;
mod fork;
pub mod fraud;
pub mod proof;
mod records;
mod state;
mod trust;

pub use admission::{authenticate_write, verify_evidence};
pub use checkpoint::{
    CheckpointError, ReceiptError, VerifiedCheckpoint, VerifiedReceipt, verify_receipt,
};
pub use fork::{ForkError, ForkEvidence};
pub use state::{
    SyncError, VerifiedOwnerState, VerifiedState, verify_sealed_checkpoint, verify_sealed_state,
};
pub use trust::Trust;
