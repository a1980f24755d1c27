//! The records of patient spellings. They belong to no load, and only feed a guard, so the spellings
//! of a damaged record count as unknown.

use std::sync::Arc;

use rayon::prelude::*;
use vfq_core::encoding::decode;
use vfq_files::FileError;
use vfq_files::record_log::{Extent, RecordReader};

use super::RowStore;
use super::rewrite::RewrittenFile;
use crate::format::RowRecord;
use crate::format::patient_spelling::PatientSpelling;

/// A record has about 1 MB.
const RECORD_SPELLING_COUNT: usize = 1 << 16;

/// The records that the `rows` file had at one moment.
pub struct StoredSpellings {
    reader: Arc<RecordReader>,
    extents: Vec<Extent>,
}

impl StoredSpellings {
    /// Returns the spellings that `is_needed`, sorted. Those of a key come from its last record.
    pub fn read_spellings(
        &self,
        is_needed: impl Fn(&PatientSpelling) -> bool + Sync,
    ) -> Result<Vec<PatientSpelling>, FileError> {
        let read_needed = |(index, &extent): (usize, &Extent)| {
            let spellings = self.read_record(extent)?.into_iter().filter(&is_needed);
            Ok(Vec::from_iter(spellings.map(|spelling| (spelling, index))))
        };
        let records: Result<Vec<_>, FileError> =
            self.extents.par_iter().enumerate().map(read_needed).collect();
        let mut spellings = records?.concat();
        spellings.par_sort_unstable_by_key(|&(spelling, index)| (spelling.key, index, spelling));
        let keys = spellings.chunk_by(|left, right| left.0.key == right.0.key);
        let latest =
            keys.filter_map(|key| key.chunk_by(|left, right| left.1 == right.1).next_back());
        Ok(latest.flatten().map(|&(spelling, _)| spelling).collect())
    }

    fn read_record(&self, extent: Extent) -> Result<Vec<PatientSpelling>, FileError> {
        let result = self.reader.read_record(extent, |payload| match decode(payload) {
            Ok(RowRecord::PatientSpellings(spellings)) => Some(spellings),
            _ => None,
        });
        if let Err(FileError::Invalid { .. }) = result { Ok(Vec::new()) } else { result }
    }
}

impl RowStore {
    /// Returns `None` if the file has no spellings.
    pub(crate) fn open_spellings(&self) -> Result<Option<StoredSpellings>, FileError> {
        let extents = self.index.spelling_extents.clone();
        if extents.is_empty() {
            return Ok(None);
        }
        Ok(Some(StoredSpellings { reader: self.file.open()?, extents }))
    }

    /// Replaces the spellings of each key in the sorted `spellings`. The load in progress must not
    /// have written a column yet.
    pub(crate) fn write_spellings(
        &mut self,
        mut spellings: &[PatientSpelling],
    ) -> Result<(), FileError> {
        while let Some(last) = spellings[..spellings.len().min(RECORD_SPELLING_COUNT)].last() {
            let record;
            (record, spellings) =
                spellings.split_at(spellings.partition_point(|other| other.key <= last.key));
            self.write_durably(&RowRecord::PatientSpellings(record.into()))?;
        }
        Ok(())
    }

    pub(super) fn copy_spellings(&self, file: &mut RewrittenFile) -> Result<(), FileError> {
        let Some(stored) = self.open_spellings()? else { return Ok(()) };
        stored.extents.iter().try_for_each(|&extent| {
            file.write_record(&RowRecord::PatientSpellings(stored.read_record(extent)?))
        })
    }
}
