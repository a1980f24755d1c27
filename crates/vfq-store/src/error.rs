//! The errors of the row store.
#![allow(missing_docs, reason = "the messages describe the variants and their fields")]

use std::ops::Range;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vfq_files::FileError;

/// The reason that an operation of the row store failed.
#[derive(Debug, thiserror::Error)]
pub enum StoreError {
    #[error(transparent)]
    File(#[from] FileError),
    #[error("the rows in {} were salted with another secret", .0.display())]
    WrongSecret(PathBuf),
    #[error("{0}")]
    InvalidInput(String),
    #[error(transparent)]
    RowsLost(RowLoss),
    #[error("the load has more rows than the missing range {missing_rows:?}")]
    ReloadTooLong { missing_rows: Range<u64> },
    #[error("the load was interrupted")]
    LoadInterrupted,
    #[error("{0}, so the load may or may not be stored")]
    LoadOutcomeUnknown(String),
}

/// How the stored rows fall short of those that the registry has logged. The owner answers no query
/// until this is resolved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RowLoss {
    #[error(
        "committed rows {missing_rows:?} of {logged_row_count} are missing; load their files \
         again in the original order, each with the release of vfq that first loaded it, or ask \
         the steward to reset this owner"
    )]
    Missing { missing_rows: Range<u64>, logged_row_count: u64 },
    #[error(
        "the stored rows differ from the {logged_row_count} committed ones; load the committed \
         files into an empty data directory, or ask the steward to reset this owner"
    )]
    Diverged { logged_row_count: u64 },
}
