//! Appends records to the query log, and rotates its files.

use std::collections::{BTreeSet, VecDeque};
use std::io::{self, Seek, SeekFrom};
use std::os::unix::fs::FileExt;

use vfq_core::encoding::{count_encoded_bytes, encode_into};
use vfq_core::ids::AttributeId;
use vfq_files::disk::{Disk, LocalDisk};
use vfq_files::record_log::{Framing, HEADER_BYTES};
use vfq_files::{FileError, open_private_file};

use super::{FILE_NAME, LogRecord, NewAttributes, PREVIOUS_FILE_NAME, decode_entries};
use crate::context::Context;

#[derive(Default)]
pub struct PendingEntries {
    /// The announced attributes that the row scans in `entries` read.
    pub attributes: BTreeSet<AttributeId>,
    pub entries: Vec<u8>,
    pub dropped_count: u64,
}

#[derive(Default)]
pub struct LogWriter {
    /// The attributes that this process has defined in the current file.
    defined_attributes: BTreeSet<AttributeId>,
    /// The attributes that the entries in progress read.
    used_attributes: BTreeSet<AttributeId>,
    dropped_count: u64,
}

impl LogWriter {
    /// A failure must not stop the owner from answering, so it is reported and counted.
    pub fn write_entries(&mut self, context: &Context, pending: &PendingEntries) {
        let PendingEntries { attributes, entries, dropped_count } = pending;
        self.dropped_count += dropped_count;
        self.used_attributes.clone_from(attributes);
        let max_file_bytes = context.config.limits.get_query_log_bytes() / 2;
        let mut parts = VecDeque::from_iter(split_entries(entries, max_file_bytes as usize / 4));
        while let Some(entries) = parts.pop_front() {
            let Err(error) = self.append_record(context, entries, max_file_bytes) else {
                self.dropped_count = 0;
                continue;
            };
            self.defined_attributes.clear();
            match (error, decode_entries(entries).count()) {
                // The entries do not fit one file together.
                (FileError::Invalid { .. }, 2..) => {
                    parts = split_entries(entries, 1).chain(parts).collect()
                }
                (error, entry_count) => {
                    context.report_error(format_args!("cannot log queries: {error}"));
                    self.dropped_count += entry_count as u64;
                }
            }
        }
    }

    fn append_record(
        &mut self,
        context: &Context,
        entries: &[u8],
        max_file_bytes: u64,
    ) -> Result<(), FileError> {
        let path = context.config.data_directory.join(FILE_NAME);
        // The file stays closed between writes, so that an operator can move it away.
        let open_file = || open_private_file(&path).map_err(FileError::with_path(&path));
        let mut file = open_file()?;
        let mut length = file.seek(SeekFrom::End(0)).map_err(FileError::with_path(&path))?;
        let mut record = self.encode_record(context, entries);
        if length + record.len() as u64 > max_file_bytes {
            self.defined_attributes.clear();
            record = self.encode_record(context, entries);
            if record.len() as u64 > max_file_bytes {
                let reason =
                    format!("a record of {} bytes exceeds half of the limit", record.len());
                return Err(FileError::invalid(&path, reason));
            }
            let previous_path = path.with_file_name(PREVIOUS_FILE_NAME);
            // ext4 starts to write a file to the disk when it replaces another.
            LocalDisk.remove(&previous_path).ok();
            LocalDisk.rename(&path, &previous_path).map_err(FileError::with_path(&path))?;
            (file, length) = (open_file()?, 0);
        }
        let (header, payload) = record.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&Framing::default().build_header(length, payload));
        file.write_all_at(&record, length).map_err(FileError::with_path(&path))
    }

    /// Returns the record, with zeros for its header.
    fn encode_record(&mut self, context: &Context, entries: &[u8]) -> Vec<u8> {
        let record =
            LogRecord { new_views: Vec::new(), entries, dropped_count: self.dropped_count };
        let mut bytes = Vec::with_capacity(HEADER_BYTES + count_encoded_bytes(&record));
        bytes.resize(HEADER_BYTES, 0);
        bytes = encode_into(bytes, &record);
        if self.used_attributes.is_subset(&self.defined_attributes) {
            return bytes;
        }
        let state = context.coordinators.watch_state().borrow().clone();
        let schema = state.as_ref().map_or(&[][..], |state| state.catalog().attributes());
        let new_ids = self.used_attributes.difference(&self.defined_attributes);
        let new_attributes: NewAttributes =
            new_ids.filter_map(|&id| Some((id, schema.get(id.index())?.clone()))).collect();
        self.defined_attributes.extend(new_attributes.iter().map(|(id, _)| id));
        if new_attributes.is_empty() { bytes } else { encode_into(bytes, &new_attributes) }
    }
}

/// Splits `entries` after each entry that brings a part to `part_bytes`.
fn split_entries(mut entries: &[u8], part_bytes: usize) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let mut ends = decode_entries(entries).scan(0, |end, entry| {
            *end += count_encoded_bytes(&entry);
            Some(*end)
        });
        let end = (entries.len() > part_bytes).then(|| ends.find(|&end| end >= part_bytes));
        entries.split_off(..end.flatten().unwrap_or(entries.len())).filter(|part| !part.is_empty())
    })
}

/// Makes the written records of `context` durable.
pub fn sync_files(context: &Context) -> Result<(), FileError> {
    let directory = &context.config.data_directory;
    // In this order a concurrent rotation leaves no earlier record unsynced.
    for path in [directory.join(FILE_NAME), directory.join(PREVIOUS_FILE_NAME), directory.clone()] {
        match context.options.disk.sync(&path) {
            Err(error) if error.kind() == io::ErrorKind::NotFound => {}
            result => result.map_err(FileError::with_path(&path))?,
        }
    }
    Ok(())
}
