//! Appends records to the query log, and rotates its files.

use std::collections::BTreeSet;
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

impl PendingEntries {
    /// Adds the `later` entries.
    pub fn append_entries(&mut self, later: Self) {
        self.attributes.extend(later.attributes);
        self.entries.extend(later.entries);
        self.dropped_count += later.dropped_count;
    }
}

#[derive(Default)]
pub struct LogWriter {
    /// The attributes that this process has defined in the current file.
    defined_attributes: BTreeSet<AttributeId>,
}

impl LogWriter {
    /// Writes `pending`, and leaves in it only what a failure has kept from the log.
    pub fn write_entries(
        &mut self,
        context: &Context,
        pending: &mut PendingEntries,
    ) -> Result<(), FileError> {
        let max_file_bytes = context.config.limits.get_query_log_bytes() / 2;
        let PendingEntries { attributes, entries, dropped_count } = pending;
        let mut written_bytes = 0;
        let result = loop {
            let part = take_entries(&entries[written_bytes..], max_file_bytes as usize / 4);
            let record =
                LogRecord { new_views: Vec::new(), entries: part, dropped_count: *dropped_count };
            if let Err(error) = self.append_record(context, &record, attributes, max_file_bytes) {
                self.defined_attributes.clear();
                break Err(error);
            }
            (written_bytes, *dropped_count) = (written_bytes + part.len(), 0);
            if written_bytes == entries.len() {
                attributes.clear();
                break Ok(());
            }
        };
        entries.drain(..written_bytes);
        result
    }

    /// A `record` above `max_file_bytes` gets a file of its own, since its request may be answered.
    fn append_record(
        &mut self,
        context: &Context,
        record: &LogRecord,
        attributes: &BTreeSet<AttributeId>,
        max_file_bytes: u64,
    ) -> Result<(), FileError> {
        let path = context.config.data_directory.join(FILE_NAME);
        // The file stays closed between writes, so that an operator can move it away.
        let open_file = || open_private_file(&path).map_err(FileError::with_path(&path));
        let mut file = open_file()?;
        let mut length = file.seek(SeekFrom::End(0)).map_err(FileError::with_path(&path))?;
        let mut bytes = self.encode_record(context, record, attributes);
        if length > 0 && length + bytes.len() as u64 > max_file_bytes {
            self.defined_attributes.clear();
            bytes = self.encode_record(context, record, attributes);
            let previous_path = path.with_file_name(PREVIOUS_FILE_NAME);
            // ext4 starts to write a file to the disk when it replaces another.
            LocalDisk.remove(&previous_path).ok();
            LocalDisk.rename(&path, &previous_path).map_err(FileError::with_path(&path))?;
            (file, length) = (open_file()?, 0);
        }
        let (header, payload) = bytes.split_at_mut(HEADER_BYTES);
        header.copy_from_slice(&Framing::default().build_header(length, payload));
        // Each retry on a full disk would otherwise leave a further partial record.
        (file.write_all_at(&bytes, length).inspect_err(|_| drop(file.set_len(length))))
            .map_err(FileError::with_path(&path))
    }

    /// Returns `record`, with zeros for its header. Its entries read the announced `attributes`.
    fn encode_record(
        &mut self,
        context: &Context,
        record: &LogRecord,
        attributes: &BTreeSet<AttributeId>,
    ) -> Vec<u8> {
        let mut bytes = Vec::with_capacity(HEADER_BYTES + count_encoded_bytes(record));
        bytes.resize(HEADER_BYTES, 0);
        bytes = encode_into(bytes, record);
        if attributes.is_subset(&self.defined_attributes) {
            return bytes;
        }
        let state = context.coordinators.watch_state().borrow().clone();
        let schema = state.as_ref().map_or(&[][..], |state| state.catalog().attributes());
        let new_ids = attributes.difference(&self.defined_attributes);
        let new_attributes: NewAttributes =
            new_ids.filter_map(|&id| Some((id, schema.get(id.index())?.clone()))).collect();
        self.defined_attributes.extend(new_attributes.iter().map(|(id, _)| id));
        if new_attributes.is_empty() { bytes } else { encode_into(bytes, &new_attributes) }
    }
}

/// Returns the most of the first `entries` that fit `max_bytes`, and at least one.
fn take_entries(entries: &[u8], max_bytes: usize) -> &[u8] {
    if entries.len() <= max_bytes {
        return entries;
    }
    let mut end = 0;
    for entry in decode_entries(entries) {
        let next_end = end + count_encoded_bytes(&entry);
        if end > 0 && next_end > max_bytes {
            return &entries[..end];
        }
        end = next_end;
    }
    entries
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
