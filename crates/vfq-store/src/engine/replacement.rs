//! The comparison of a `replace` without a key, which must hash every row on both sides. It hashes
//! them while the input arrives, so that the commit only joins them.

use std::path::Path;
use std::sync::{Arc, OnceLock};

use vfq_files::FileError;

use super::bitmap::Bitmap;
use super::history::History;
use super::scan::{SelectableRows, index_hashes, join_values};
use super::source_state::SourceState;
use super::spill::Spill;
use crate::declaration::{Declaration, LoadMode};
use crate::error::StoreError;
use crate::load_list::LoadList;
use crate::row_log::RowHasher;
use crate::stored_rows::StoredRows;

pub struct ReplacementHashes {
    /// The records that are not deletions.
    pub records: Spill<u128>,
    /// The rows of the range, and the loads that the store had when they were read.
    rows: OnceLock<(Spill<u128>, Arc<LoadList>)>,
}

impl ReplacementHashes {
    /// Returns `None` for any other load.
    pub fn new(declaration: &Declaration, directory: &Path) -> Option<Self> {
        (declaration.mode == Some(LoadMode::Replace) && !declaration.has_key())
            .then(|| Self { records: Spill::new(directory), rows: OnceLock::new() })
    }

    pub fn hash_rows(
        &self,
        stored: StoredRows,
        declaration: &Declaration,
        hasher: &RowHasher,
        directory: &Path,
    ) -> Result<(), StoreError> {
        let (history, values) = (History::new(stored), Spill::new(directory));
        let loads = history.list_source_loads(Some(&declaration.source));
        let rows =
            SourceState::read(&history, &declaration.source, loads)?.select_range(declaration)?;
        history.stored.visit_selection(&rows, None, &|indexes, batch| {
            values.add_values(&index_hashes(&hasher.hash_values(batch), indexes.iter().copied()))
        })?;
        self.rows.get_or_init(|| (values, history.stored.loads));
        Ok(())
    }

    /// Returns the rows to retract and the records to add, unless `source` has changed since
    /// [`Self::hash_rows`], or has no row in the range.
    pub fn find_difference(
        &self,
        source: &SourceState,
        records: &Bitmap,
    ) -> Result<Option<(Bitmap, Bitmap)>, FileError> {
        let Some((rows, _)) = self.rows.get().filter(|(rows, loads)| {
            Arc::ptr_eq(loads, &source.history.stored.loads) && rows.count_values() > 0
        }) else {
            return Ok(None);
        };
        let (retracted_rows, added_records) = (source.rows.create_empty(), records.create_empty());
        join_values(rows, &self.records, records, |join| {
            join.unpaired_rows.into_iter().for_each(|row| retracted_rows.insert(row));
            join.unpaired_records.into_iter().for_each(|record| added_records.insert(record));
        })?;
        Ok(Some((retracted_rows, added_records)))
    }
}
