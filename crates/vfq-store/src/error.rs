//! The errors of the row store.
#![allow(missing_docs, reason = "the messages describe the variants and their fields")]

use std::ops::Range;
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use vfq_files::FileError;

use crate::refusal::Refusal;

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
    #[error("{0}")]
    NoSpace(String),
    #[error("the load would raise row_count above the enrolled max_rows {max_rows}")]
    TooManyRows { max_rows: u64 },
    #[error(transparent)]
    Refused(#[from] Refusal),
}

/// How the stored rows fall short of those that the registry has logged. The owner answers no query
/// until this is resolved.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[serde(rename_all = "snake_case")]
pub enum RowLoss {
    #[error(
        "committed rows {missing_rows:?} of {logged_row_count} are missing; load their files \
         again in the original order and with the original options, or give them up by asking \
         the steward to reset this owner"
    )]
    Missing { missing_rows: Range<u64>, logged_row_count: u64 },
    #[error(
        "the stored rows differ from the {logged_row_count} committed ones; load the committed \
         files into an empty data directory, or ask the steward to reset this owner"
    )]
    Diverged { logged_row_count: u64 },
    #[error(
        "committed retractions {missing_retractions:?} are missing; repeat their loads and undos in \
         the original order and with the original options"
    )]
    MissingRetractions { missing_retractions: Range<u64> },
    #[error(
        "{load_count} committed loads, undos or assignments that changed no row are missing, and with them any \
         change of keys; repeat them in the original order and with the original options, or ask \
         the steward to reset this owner"
    )]
    MissingLoads { load_count: u64 },
    #[error(
        "the stored rows predate a reset, or lack committed retractions, changes of keys or a list \
         of patients, so removed rows may return. Restore a later copy, load the later files again \
         in order, or load a complete export into an empty data directory after a reset. To publish \
         the rows as they are, run vfq owner accept-backup after a reset, and repeat every deletion"
    )]
    Outdated,
}
