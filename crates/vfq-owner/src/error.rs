//! The errors of an owner. They are serializable so that they cross the control socket intact.
#![allow(missing_docs, reason = "the messages describe the variants and their fields")]

use std::ops::Range;
use std::path::PathBuf;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vfq_files::FileError;
use vfq_panic::Panic;
use vfq_replica::Rejection;
use vfq_store::{Refusal, RowLoss, StoreError};

/// The reason that an operation of an owner failed.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum OwnerError {
    /// The operating system reported an error.
    #[error("{0}")]
    Io(String),
    /// A file is damaged or has the wrong format.
    #[error("{0}")]
    InvalidFile(String),
    #[error("another owner process is using {}", .0.display())]
    DirectoryInUse(PathBuf),
    #[error(
        "the rows in {} were salted for another owner, network or key; after a key rotation, set \
         row_secret_file to the original key file",
        .0.display()
    )]
    WrongSecret(PathBuf),
    /// The rows or the attribute definition are invalid.
    #[error("{0}")]
    InvalidInput(String),
    #[error("the load would raise row_count above the enrolled max_rows {max_rows}")]
    TooManyRows { max_rows: u64 },
    #[error(transparent)]
    RowsLost(RowLoss),
    #[error(
        "the load has more rows than the missing range {missing_rows:?} that it must restore, so it \
         and any earlier replacement were discarded; repeat the missing loads from the first"
    )]
    ReloadTooLong { missing_rows: Range<u64> },
    #[error(
        "the stored rows differ from the committed ones, so this load and other uncommitted \
         replacements were discarded; repeat the missing loads and undos, in their original order \
         and with their original files and options. An uncommitted load from a backup is kept unless \
         its file was among them, without --load-id; if vfq owner loads lists a wrong one, remove it \
         with vfq owner discard"
    )]
    LoadDiscarded,
    #[error("the load was interrupted and stored nothing; repeat it")]
    LoadInterrupted,
    #[error(transparent)]
    Rejected(Box<Rejection>),
    #[error(
        "no checkpoint arrived within {timeout:?}: {}",
        cause.as_deref().unwrap_or("the registry or the coordinators are unavailable")
    )]
    Timeout { timeout: Duration, cause: Option<String> },
    #[error("the registry holds no root of this owner")]
    NoRoot,
    #[error("the owner has stopped or does not respond")]
    Stopped,
    #[error(
        "the stored rows and the row secret do not reproduce the signed row commitment; restore \
         the latest backup of rows, or ask the steward to reset this owner"
    )]
    RowCommitmentMismatch,
    #[error("the registry has lost the announcement of attribute {name}; {hint}")]
    LostAttribute { name: String, hint: String },
    #[error(
        "{0}, so the load may or may not be stored; repeat it once the disk works, which adds no \
         row twice"
    )]
    LoadOutcomeUnknown(String),
    #[error(
        "the next root would exceed the limit on its segments, and no \
         merge makes room; ask the steward to reset this owner, which then publishes all stored \
         rows in few segments"
    )]
    RootTooLarge,
    #[error(transparent)]
    Refused(Refusal),
    /// A job has panicked.
    #[error("{0}")]
    Internal(String),
    #[error(
        "the registry has lost this owner's later roots, and the logged one holds rows that have \
         since been erased; the stored rows are intact, so restore no backup, and ask the steward \
         to run vfq owner reset"
    )]
    ErasedRoot,
}

impl From<Panic> for OwnerError {
    fn from(panic: Panic) -> Self {
        Self::Internal(panic.to_string())
    }
}

impl From<StoreError> for OwnerError {
    fn from(error: StoreError) -> Self {
        match error {
            StoreError::File(error) => error.into(),
            StoreError::WrongSecret(path) => Self::WrongSecret(path),
            StoreError::InvalidInput(reason) => Self::InvalidInput(reason),
            StoreError::RowsLost(loss) => Self::RowsLost(loss),
            StoreError::ReloadTooLong { missing_rows } => Self::ReloadTooLong { missing_rows },
            StoreError::NoSpace(reason) => Self::Io(reason),
            StoreError::TooManyRows { max_rows } => Self::TooManyRows { max_rows },
            StoreError::Refused(refusal) => Self::Refused(refusal),
            StoreError::LoadInterrupted => Self::LoadInterrupted,
            StoreError::LoadOutcomeUnknown(reason) => Self::LoadOutcomeUnknown(reason),
        }
    }
}

impl From<FileError> for OwnerError {
    fn from(error: FileError) -> Self {
        match error {
            FileError::Io { .. } => Self::Io(error.to_string()),
            FileError::Invalid { .. } => Self::InvalidFile(error.to_string()),
        }
    }
}

impl From<Rejection> for OwnerError {
    fn from(rejection: Rejection) -> Self {
        Self::Rejected(Box::new(rejection))
    }
}
