//! The `versions` file: each signed root, with the steps that derive its trees from its
//! predecessor's. Trees are deterministic, so these steps and the rows reproduce every hash.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::RootUpdate;
use vfq_core::ids::ViewId;
use vfq_core::root::OwnerRoot;
use vfq_files::FileError;
use vfq_files::disk::Disk;
use vfq_files::record_log::{RecordWriter, scan_records};

use super::commitment_history::add_missing_commitments;
use super::snapshot::{StoredView, get_snapshot_path, list_snapshots};

const FILE_NAME: &str = "versions";
const TEMPORARY_FILE_NAME: &str = "versions.tmp";

/// One version. Its trees are its predecessor's without `removed_views` and with `added_views`,
/// each then extended to the root's `row_count` in one merge.
#[derive(Serialize, Deserialize)]
pub struct VersionRecord {
    /// The write that publishes the version. A retry must send the same bytes.
    pub update: RootUpdate,
    /// The owner's number of resets when the version was created.
    pub reset_count: u32,
    /// The wall clock at creation. It only decides how many old versions a restart restores.
    pub created_at_ms: u64,
    /// The views that the version drops.
    pub removed_views: BTreeSet<ViewId>,
    /// The new views, each with the number of rows that it was first built from.
    pub added_views: Vec<(StoredView, u64)>,
}

impl VersionRecord {
    /// Returns the version's root.
    pub fn root(&self) -> &OwnerRoot {
        &self.update.root.body
    }
}

/// Returns the intact records in `directory`, oldest first, and the offset after the last one.
pub fn read_journal(directory: &Path) -> Result<(Vec<VersionRecord>, u64), FileError> {
    let path = directory.join(FILE_NAME);
    let (mut records, mut length) = (Vec::new(), 0);
    scan_records(&path, |extent, payload| {
        records.push(decode(payload).map_err(|error| FileError::invalid(&path, error))?);
        length = extent.byte_range().end;
        Ok(())
    })?;
    Ok((records, length))
}

/// The writer of the journal. It also deletes the snapshots that the journal no longer needs.
pub struct Journal {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    /// `None` after a compaction, which may or may not have replaced the file if it failed.
    writer: Option<RecordWriter>,
}

impl Journal {
    /// Opens the journal in `directory`, and makes the records that it holds durable.
    pub fn open(disk: Arc<dyn Disk>, directory: PathBuf) -> Result<Self, FileError> {
        let mut journal = Self { disk, directory, writer: None };
        journal.get_or_open_writer()?;
        Ok(journal)
    }

    /// Durably appends `record`.
    pub fn append(&mut self, record: &VersionRecord) -> Result<(), FileError> {
        let writer = self.get_or_open_writer()?;
        writer.append(&encode(record))?;
        writer.sync()
    }

    /// Replaces all records with `record`, which has no predecessor.
    pub fn restart(&mut self, record: &VersionRecord) -> Result<(), FileError> {
        self.remove_snapshots(u64::MAX)?;
        // The disk may have no space until the records are gone.
        let (disk, directory) = (&*self.disk, &self.directory);
        if let Err(error) = read_journal(directory)
            .and_then(|(records, _)| add_missing_commitments(disk, directory, &records, None))
        {
            tracing::warn!(%error, "cannot keep the commitments of the replaced versions");
        }
        self.writer = Some(self.open_writer(FILE_NAME, 0)?);
        self.append(record)
    }

    /// Deletes the records and snapshots before `snapshot_version`, which has a snapshot.
    pub fn compact(&mut self, snapshot_version: u64) -> Result<(), FileError> {
        let (records, _) = read_journal(&self.directory)?;
        if let Some(index @ 1..) =
            records.iter().position(|record| record.root().version == snapshot_version)
        {
            add_missing_commitments(&*self.disk, &self.directory, &records, None)?;
            let mut writer = self.open_writer(TEMPORARY_FILE_NAME, 0)?;
            for record in &records[index..] {
                writer.append(&encode(record))?;
            }
            self.writer = None;
            writer.rename(&self.directory.join(FILE_NAME))?;
        }
        self.remove_snapshots(snapshot_version)
    }

    fn remove_snapshots(&self, end_version: u64) -> Result<(), FileError> {
        list_snapshots(&self.directory)?.range(..end_version).try_for_each(|&version| {
            let path = get_snapshot_path(&self.directory, version);
            self.disk.remove(&path).map_err(FileError::with_path(&path))
        })
    }

    fn get_or_open_writer(&mut self) -> Result<&mut RecordWriter, FileError> {
        let writer = match self.writer.take() {
            Some(writer) => writer,
            None => self.open_writer(FILE_NAME, read_journal(&self.directory)?.1)?,
        };
        Ok(self.writer.insert(writer))
    }

    fn open_writer(&self, file_name: &str, length: u64) -> Result<RecordWriter, FileError> {
        RecordWriter::open(self.disk.clone(), self.directory.join(file_name), length)
    }
}
