//! Finds the rows of a file that earlier files have already supplied.
//!
//! If the file starts with the rows of an earlier one, those are repeated. Its other rows are
//! compared with the stored rows of their dates: by their fingerprints, then by their identifiers
//! and values, then by their values alone. Different records can be equal in any of these, so each
//! comparison tests whether chance explains its matches. `docs/ingest.md` states the rules.

mod comparison;
mod profile;
mod search;
mod significance;

use std::collections::BTreeSet;
use std::ops::Range;

use vfq_core::ids::AttributeId;
use vfq_core::rows::Column;

pub use self::profile::{FileProfile, ProfileBuilder};
pub use self::search::find_overlap;
use crate::selection::remove_items;
use crate::{Identifiers, SourceBatch};

/// If all rows of a file recur, and they hold this many values, that is no coincidence.
const MIN_DISTINCTIVE_VALUE_COUNT: usize = 16;
/// The same if they recur at the same path, as those of a growing export do.
const MIN_REPLACED_VALUE_COUNT: usize = 6;

/// A file that the owner has loaded.
pub struct EarlierFile {
    /// The name for messages.
    pub name: String,
    /// Whether it is the latest file that was loaded from the path of the new one.
    pub is_replaced: bool,
    /// The indexes of the rows that it added.
    pub stored_rows: Range<u64>,
    /// Covers all its rows, including those that it repeated.
    pub profile: FileProfile,
}

/// Access to the new file and to the stored rows.
#[allow(async_fn_in_trait, reason = "no caller sends the futures to another thread")]
pub trait RowScanner {
    /// The reason that rows cannot be read.
    type Error;

    /// Passes the rows of the new file to `visit`, in order, and returns its identifier columns.
    async fn scan_file(
        &mut self,
        visit: impl FnMut(&SourceBatch),
    ) -> Result<Option<Identifiers>, Self::Error>;

    /// Passes the stored `rows` to `visit`, in order. Only the columns of `attributes` are needed.
    async fn scan_stored_rows(
        &mut self,
        rows: Range<u64>,
        attributes: &BTreeSet<AttributeId>,
        visit: impl FnMut(&SourceBatch),
    ) -> Result<(), Self::Error>;
}

/// The rows of a file that repeat stored rows, or may do so.
#[derive(Debug)]
pub struct Repetition {
    /// The number of those rows.
    pub row_count: usize,
    /// The index of the latest [`EarlierFile`] that has one of them.
    pub latest_file_index: usize,
    /// The reason that the user has to decide whether to omit them.
    pub ambiguity: Option<Ambiguity>,
    /// One entry for each row of the file that [`Self::remove_rows`] has not received yet.
    is_repeated: std::vec::IntoIter<bool>,
}

/// A file can neither be loaded whole nor without its matching rows, unless the user decides.
#[derive(Debug, thiserror::Error)]
#[error(
    "{matched_row_count} of its {row_count} rows equal rows of {file_name} or earlier files, \
     starting with record {first_record_number}. {cause}. Pass --repeated-rows skip to add only \
     the other rows, or --repeated-rows keep if all its rows are new records"
)]
#[allow(missing_docs, reason = "the message documents each field")]
pub struct Ambiguity {
    pub matched_row_count: usize,
    pub row_count: usize,
    pub file_name: String,
    pub first_record_number: usize,
    pub cause: AmbiguityCause,
}

/// The reason for an [`Ambiguity`].
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum AmbiguityCause {
    #[error("No reliable identifier tells whether they are the same records or a coincidence")]
    NoIdentifier,
    #[error(
        "They are equal in {0:?} too, but that may not identify a record, or other columns differ; \
         --id-column names the columns that do"
    )]
    EqualIdentifiers(Vec<String>),
    #[error(
        "They differ in {0:?}, but are too many for a coincidence, so the identifiers may have \
         been reassigned; --id-column names the columns that identify a record"
    )]
    DifferentIdentifiers(Vec<String>),
    #[error(
        "It omits or changes {omitted_row_count} stored rows of its dates, and a corrected row \
         would count twice, since stored rows never change"
    )]
    PartialOverlap { omitted_row_count: usize },
}

/// The result of comparing a file with the earlier ones.
#[derive(Debug, Default)]
pub struct Overlap {
    /// The rows to omit.
    pub repetition: Option<Repetition>,
    /// The number of other rows that equal a stored row in every column that could be compared.
    /// Chance explains them, so they are taken for new records.
    pub coincidence_count: usize,
}

impl EarlierFile {
    fn has_many_values(&self) -> bool {
        let min_count =
            if self.is_replaced { MIN_REPLACED_VALUE_COUNT } else { MIN_DISTINCTIVE_VALUE_COUNT };
        self.profile.count_values() >= min_count
    }

    fn has_repeated_rows(&self) -> bool {
        self.stored_rows.end - self.stored_rows.start < self.profile.row_count as u64
    }
}

impl Repetition {
    /// Removes the repeated rows from the next `batch` of the file.
    pub fn remove_rows(&mut self, batch: &mut SourceBatch) {
        let is_repeated = Vec::from_iter(self.is_repeated.by_ref().take(batch.rows.row_count));
        remove_items(&mut batch.fingerprints, &is_repeated);
        remove_items(&mut batch.identifier_hashes, &is_repeated);
        batch.rows.row_count = batch.fingerprints.len();
        for column in batch.rows.columns.values_mut() {
            match column {
                Column::Integers(values) => remove_items(values, &is_repeated),
                Column::Texts { indexes, .. } => remove_items(indexes, &is_repeated),
            }
        }
    }
}
