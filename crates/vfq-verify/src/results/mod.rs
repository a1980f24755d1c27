//! Verification of rounds and of owners' results. `docs/rounds.md` is the specification.
//!
//! A [`BlockResult`] that an answer accepts shows that an owner has given these cells to this
//! analyst, for this scan and at its root of the round's checkpoint, and that the log commits to
//! them. It does not show that they are true, which takes a row proof. A tag convinces only its
//! recipient, so evidence for others consists of an [`OpenedResult`].

mod block;
mod history;
mod lane;
mod opening;
mod round;

use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::merkle::MerkleError;

pub use self::block::{BlockResult, CheckedBlock, LoggedEntry, ResultStatus};
pub use self::history::EntryHistory;
pub use self::lane::{CheckedBlocks, LaneVerifier};
pub use self::opening::OpenedResult;
pub use self::round::{ScanLocation, VerifiedRound};
use crate::{SyncError, VerifiedCheckpoint};

/// The reason that a round, a block or an opening is not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum RoundError {
    #[error("the checkpoint does not include the entry at log index {0}")]
    MissingEntry(u64),
    #[error("the round does not hold scan {0} at exactly one position")]
    MissingScan(Hash),
    #[error("the round does not list the request for scan {0}")]
    MissingRequest(Hash),
    #[error("the request is exclusive, but another one shares scan {0}")]
    SharedScan(Hash),
    #[error("the entry names an owner that is not assigned to its coordinator")]
    UnassignedOwner,
    #[error("the blocks are not those of the request's positions")]
    WrongPositions,
    #[error("the block at position {0} does not have one result and tag for each asked owner")]
    MalformedBlock(u32),
    #[error("the opening of owner {0} is malformed or has no result")]
    MalformedOpening(OwnerId),
    #[error("the result of owner {0} has an invalid signature")]
    InvalidSignature(OwnerId),
    #[error("the log entry has another lane, manifest, coordinator or set of owners")]
    WrongEntry,
    #[error("the round names another pin than the selected one")]
    WrongPin,
    #[error("the blocks differ from the logged ones: {0}")]
    NotLogged(#[from] MerkleError),
    #[error("the links do not lead from the round's checkpoint to the one of size {0}")]
    InvalidLinks(u64),
    #[error("the checkpoint of size {} does not extend that of the round", .0.size())]
    OtherHistory(VerifiedCheckpoint),
    #[error(transparent)]
    History(#[from] SyncError),
}
