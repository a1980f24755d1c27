//! The `versions` file: the write that publishes each recent version.
//!
//! A restarted owner sends the newest write again, which yields its receipt, so that a restart
//! needs no new version.

use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode;
use vfq_core::entry::RootUpdate;
use vfq_core::root::OwnerRoot;
use vfq_files::FileError;
use vfq_files::disk::Disk;
use vfq_files::record_log::{RecordWriter, scan_records};
use vfq_protocol::proofs::decode_items;

use super::commitment_history::add_missing_commitments;
use crate::clock::read_wall_clock_ms;

const FILE_NAME: &str = "versions";
const TEMPORARY_FILE_NAME: &str = "versions.tmp";
/// At most one version is unconfirmed, so the logged one is among this many last records.
const NEWEST_VERSION_COUNT: usize = 2;
/// The age limit of a fresh checkpoint.
const FRESH_PERIOD: Duration = Duration::from_secs(10);
/// The file is trimmed once it exceeds twice its last trimmed length by this much.
const MAX_GROWTH_BYTES: u64 = 64 << 10;

/// One version. In the records of earlier releases, changes of views follow these fields.
#[derive(Serialize, Deserialize)]
pub struct VersionRecord {
    /// The write that publishes the version. A retry must send the same bytes.
    pub update: RootUpdate,
    /// The owner's number of resets when the version was created.
    pub reset_count: u32,
    /// The wall clock at creation. It only decides how many old versions a restart restores.
    pub created_at_ms: u64,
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
        let record = decode_items(payload).next().and_then(Result::ok);
        records.push(record.ok_or_else(|| FileError::invalid(&path, "a record is malformed"))?);
        length = extent.byte_range().end;
        Ok(())
    })?;
    Ok((records, length))
}

/// Returns the last of `records`, from the oldest that a fresh checkpoint may still name.
///
/// A version was superseded before the version after its successor was created. A wrong wall clock
/// can only exclude the owner from queries at checkpoints that precede its restart.
pub fn select_recent_records(records: &[VersionRecord]) -> &[VersionRecord] {
    let now_ms = read_wall_clock_ms();
    let ages = records.iter().rev().map(|record| record.created_at_ms.abs_diff(now_ms));
    let recent_count =
        ages.take_while(|&age_ms| Duration::from_millis(age_ms) < FRESH_PERIOD).count();
    &records[records.len().saturating_sub(recent_count + NEWEST_VERSION_COUNT)..]
}

/// The writer of the journal.
pub struct Journal {
    disk: Arc<dyn Disk>,
    directory: PathBuf,
    /// `None` after a trim, which may or may not have replaced the file if it failed.
    writer: Option<RecordWriter>,
    length: u64,
    trimmed_length: u64,
}

impl Journal {
    /// Opens the journal in `directory`, and makes the records that it holds durable.
    pub fn open(disk: Arc<dyn Disk>, directory: PathBuf) -> Result<Self, FileError> {
        let mut journal = Self { disk, directory, writer: None, length: 0, trimmed_length: 0 };
        journal.get_or_open_writer()?;
        Ok(journal)
    }

    /// Durably appends `record`.
    pub fn append(&mut self, record: &VersionRecord) -> Result<(), FileError> {
        let writer = self.get_or_open_writer()?;
        let extent = writer.append(&encode(record))?;
        writer.sync()?;
        self.length = extent.byte_range().end;
        Ok(())
    }

    /// Replaces all records with `record`, which does not follow the last of them.
    pub fn restart(&mut self, record: &VersionRecord) -> Result<(), FileError> {
        // The disk may have no space until the records are gone.
        let (disk, directory) = (&*self.disk, &self.directory);
        if let Err(error) = read_journal(directory)
            .and_then(|(records, _)| add_missing_commitments(disk, directory, &records, None))
        {
            tracing::warn!(%error, "cannot keep the commitments of the replaced versions");
        }
        (self.writer, self.trimmed_length) = (Some(self.open_writer(FILE_NAME, 0)?), 0);
        self.append(record)
    }

    /// Deletes the records that no restart needs, if the file has grown enough.
    pub fn trim_if_due(&mut self) -> Result<(), FileError> {
        if self.length <= 2 * self.trimmed_length + MAX_GROWTH_BYTES {
            return Ok(());
        }
        let (records, _) = read_journal(&self.directory)?;
        add_missing_commitments(&*self.disk, &self.directory, &records, None)?;
        let mut writer = self.open_writer(TEMPORARY_FILE_NAME, 0)?;
        for record in select_recent_records(&records) {
            self.trimmed_length = writer.append(&encode(record))?.byte_range().end;
        }
        (self.writer, self.length) = (None, self.trimmed_length);
        writer.rename(&self.directory.join(FILE_NAME))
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
