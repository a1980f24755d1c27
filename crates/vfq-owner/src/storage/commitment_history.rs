//! The `commitments` files: the row commitment of each recent version, for row proofs at versions
//! that the journal no longer holds.
//!
//! An append is not synced. A start adds the records that are missing and syncs the files, and so
//! does the journal before it drops a version.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::{DecodeError, decode, encode};
use vfq_core::root::RowCommitment;
use vfq_core::state::OwnerRecord;
use vfq_files::FileError;
use vfq_files::disk::Disk;
use vfq_files::record_log::{RecordReader, read_file_length, scan_records, write_record_at};

use super::journal::{VersionRecord, read_journal};
use crate::commitment::Commitment;

/// The least time for which a superseded version stays in the history.
const RETENTION: Duration = Duration::from_hours(24);
const UNKNOWN_TIME: u64 = u64::MAX;

/// The row commitment of one version.
#[derive(Debug, PartialEq, Serialize, Deserialize)]
pub struct HistoryRecord {
    version: u64,
    reset_count: u32,
    /// The registry's clock, which cannot jump. A time in its future is unknown: earlier programs
    /// stored the wall clock.
    created_at_ms: u64,
    commitment: Commitment,
}

impl HistoryRecord {
    /// Returns `None` if the root of `record` has no row commitment.
    pub fn new(record: &VersionRecord, clock_ms: Option<u64>) -> Option<Self> {
        let (root, reset_count) = (record.root(), record.reset_count);
        let created_at_ms = clock_ms.unwrap_or(UNKNOWN_TIME);
        let commitment = Commitment::from_root(root)?;
        Some(Self { version: root.version, reset_count, created_at_ms, commitment })
    }

    /// The records of earlier releases end before the fields for retractions.
    fn decode(payload: &[u8]) -> Result<Self, DecodeError> {
        decode(payload).or_else(|_| {
            let (version, reset_count, created_at_ms, rows): (_, _, _, RowCommitment) =
                decode(payload)?;
            let commitment =
                Commitment { rows, purged_count: 0, retraction_segment_row_counts: [].into() };
            Ok(Self { version, reset_count, created_at_ms, commitment })
        })
    }
}

/// Adds `record`, and drops the older file once its last version has been superseded for
/// [`RETENTION`].
pub fn append_commitment(
    disk: &dyn Disk,
    directory: &Path,
    record: &HistoryRecord,
) -> Result<(), FileError> {
    let [old_path, path] = list_paths(directory);
    let mut length = read_file_length(&path)?;
    if record.created_at_ms != UNKNOWN_TIME
        && read_file_age(&path, record.created_at_ms)?.is_some_and(|age| age > RETENTION)
    {
        disk.rename(&path, &old_path).map_err(FileError::with_path(&old_path))?;
        length = 0;
    }
    write_record_at(disk, &path, length, &encode(record))
        .map(drop)
        .map_err(FileError::with_path(&path))
}

/// Returns the age at `clock_ms` of the first record whose time is known.
fn read_file_age(path: &Path, clock_ms: u64) -> Result<Option<Duration>, FileError> {
    let decode_age =
        |payload: &[u8]| clock_ms.checked_sub(HistoryRecord::decode(payload).ok()?.created_at_ms);
    let mut age_ms = (RecordReader::open(path).ok())
        .and_then(|reader| reader.read_record(reader.locate_first_record()?, decode_age).ok());
    if age_ms.is_none() {
        // A failed read or a damaged record says nothing about the age of the file.
        scan_records(path, |_, payload| {
            age_ms = age_ms.or_else(|| decode_age(payload));
            Ok(())
        })?;
    }
    Ok(age_ms.map(Duration::from_millis))
}

/// Adds the versions of `journal` and the root of `owner` that a failure or a restore has cost the
/// history, and makes the history durable.
pub fn add_missing_commitments(
    disk: &dyn Disk,
    directory: &Path,
    journal: &[VersionRecord],
    owner: Option<&OwnerRecord>,
) -> Result<(), FileError> {
    let logged = owner.and_then(|owner| {
        let root = owner.current_root()?;
        Some(HistoryRecord {
            version: root.version,
            reset_count: owner.reset_count,
            created_at_ms: UNKNOWN_TIME,
            commitment: Commitment::from_root(root)?,
        })
    });
    let records =
        journal.iter().filter_map(|record| HistoryRecord::new(record, None)).chain(logged);
    let mut expected = BTreeMap::from_iter(records.map(|record| (record.version, (record, false))));
    for path in list_paths(directory) {
        scan_records(&path, |_, payload| {
            let stored =
                HistoryRecord::decode(payload).map_err(|error| FileError::invalid(&path, error))?;
            if let Some((record, is_stored)) = expected.get_mut(&stored.version) {
                *is_stored = record.reset_count == stored.reset_count
                    && record.commitment == stored.commitment;
            }
            Ok(())
        })?;
    }
    let mut missing = expected.values().filter(|(_, is_stored)| !is_stored);
    missing.try_for_each(|(record, _)| append_commitment(disk, directory, record))?;
    for path in list_paths(directory) {
        if read_file_length(&path)? > 0 {
            disk.sync(&path).map_err(FileError::with_path(&path))?;
        }
    }
    disk.sync(directory).map_err(FileError::with_path(directory))
}

/// Returns the commitment of `version`, if it was created after `reset_count` resets.
pub fn find_commitment(
    directory: &Path,
    version: u64,
    reset_count: u32,
) -> Result<Option<Commitment>, FileError> {
    let journal = read_journal(directory)?.0;
    let mut found = journal
        .iter()
        .rfind(|record| record.root().version == version)
        .and_then(|record| HistoryRecord::new(record, None));
    // A version that was never logged is replaced by a later record with its number.
    for path in list_paths(directory).iter().rev() {
        if found.is_none() {
            scan_records(path, |_, payload| {
                let record = HistoryRecord::decode(payload)
                    .map_err(|error| FileError::invalid(path, error))?;
                if record.version == version {
                    found = Some(record);
                }
                Ok(())
            })?;
        }
    }
    Ok(found.filter(|record| record.reset_count == reset_count).map(|record| record.commitment))
}

fn list_paths(directory: &Path) -> [PathBuf; 2] {
    ["commitments.old", "commitments"].map(|name| directory.join(name))
}

#[cfg(test)]
mod tests {
    use vfq_core::hash::hash_value;

    use super::*;
    use crate::LocalDisk;

    fn build_commitment(version: u64) -> Commitment {
        let rows =
            RowCommitment { hash: hash_value("test", &version), segment_row_counts: [2].into() };
        Commitment { rows, purged_count: version, retraction_segment_row_counts: [1].into() }
    }

    #[test]
    fn keeps_each_version_for_a_day_after_it_is_superseded() {
        let directory = tempfile::tempdir().unwrap();
        let find =
            |version, reset_count| find_commitment(directory.path(), version, reset_count).unwrap();
        for version in 0..100 {
            let (created_at_ms, commitment) = (version * 3_600_000, build_commitment(version));
            let record = HistoryRecord { version, reset_count: 0, created_at_ms, commitment };
            append_commitment(&LocalDisk, directory.path(), &record).unwrap();
            let oldest = version.saturating_sub(25);
            assert_eq!(find(oldest, 0), Some(build_commitment(oldest)), "at version {version}");
        }
        assert_eq!([find(48, 0), find(99, 1)], [None, None]);
    }

    #[test]
    fn time_in_the_future_does_not_drop_the_older_file() {
        let directory = tempfile::tempdir().unwrap();
        for (version, hour) in [(1, 500_000), (2, 500_025), (3, 1), (4, 25)] {
            let commitment = build_commitment(version);
            let created_at_ms = hour * 3_600_000;
            let record = HistoryRecord { version, reset_count: 0, created_at_ms, commitment };
            append_commitment(&LocalDisk, directory.path(), &record).unwrap();
        }
        assert!(find_commitment(directory.path(), 1, 0).unwrap().is_some());
    }

    #[test]
    fn damaged_first_record_does_not_drop_the_older_file() {
        let directory = tempfile::tempdir().unwrap();
        let append_version = |version: u64, hour: u64| {
            let commitment = build_commitment(version);
            let created_at_ms = hour * 3_600_000;
            let record = HistoryRecord { version, reset_count: 0, created_at_ms, commitment };
            append_commitment(&LocalDisk, directory.path(), &record).unwrap();
        };
        append_version(1, 0);
        append_version(2, 25);
        LocalDisk.write_at(&directory.path().join("commitments"), 0, &[0]).unwrap();
        append_version(3, 26);
        assert!(find_commitment(directory.path(), 1, 0).unwrap().is_some());
    }
}
