//! An append-only file of checksummed records.
//!
//! A record is a header and a payload. A scan resumes at the next valid record after damaged bytes,
//! so a flipped bit costs one record and not the rest of the file.

mod framing;
mod scan;

use std::fs::File;
use std::io;
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};

use self::framing::MAX_PAYLOAD_BYTES;
pub use self::framing::{Framing, HEADER_BYTES};
pub use self::scan::{scan_bytes, scan_readable_records, scan_records};
use crate::FileError;
use crate::disk::{Disk, LocalDisk};

/// A longer payload is written apart from its header, which spares a copy.
const MAX_COPIED_BYTES: usize = 1 << 20;
/// The error number of a read that the device has failed.
const EIO: i32 = 5;

/// The position of one record in its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    offset: u64,
    payload_length: u32,
}

impl Extent {
    /// Returns the offsets of the record's bytes, header included.
    pub fn byte_range(self) -> Range<u64> {
        let length = HEADER_BYTES as u64 + u64::from(self.payload_length);
        self.offset..self.offset.saturating_add(length)
    }
}

/// Appends records. After any error, the records since the last [`RecordWriter::sync`] are gone.
pub struct RecordWriter {
    disk: Arc<dyn Disk>,
    path: PathBuf,
    framing: Framing,
    length: u64,
    durable_length: u64,
    /// The file may hold bytes beyond `length`.
    needs_truncation: bool,
    is_directory_synced: bool,
}

impl RecordWriter {
    /// Continues the file after its first `length` bytes, which this call makes durable: a killed
    /// process may have left them in the page cache. Later bytes stay until the first append.
    pub fn open(disk: Arc<dyn Disk>, path: PathBuf, length: u64) -> Result<Self, FileError> {
        let file_length =
            disk.read_length(&path).map_err(FileError::with_path(&path))?.unwrap_or(0);
        let mut writer = Self {
            disk,
            path,
            framing: Framing::default(),
            length,
            durable_length: length,
            needs_truncation: file_length > length,
            is_directory_synced: false,
        };
        if length > 0 {
            writer.sync_file().map_err(FileError::with_path(&writer.path))?;
        }
        Ok(writer)
    }

    /// Replaces the default framing. Only [`scan_bytes`] reads any other.
    pub fn with_framing(self, framing: Framing) -> Self {
        Self { framing, ..self }
    }

    /// Writes a record, which is durable after the next [`RecordWriter::sync`].
    pub fn append(&mut self, payload: &[u8]) -> Result<Extent, FileError> {
        self.write_record(payload).map_err(|error| self.roll_back_after(error))
    }

    /// Makes every appended record durable.
    pub fn sync(&mut self) -> Result<(), FileError> {
        self.sync_file().map_err(|error| self.roll_back_after(error))
    }

    /// Removes the records that were appended after the last [`RecordWriter::sync`].
    pub fn roll_back(&mut self) {
        self.needs_truncation |= self.length > self.durable_length;
        self.length = self.durable_length;
        if let Err(error) = self.truncate_if_needed() {
            tracing::warn!(%error, path = %self.path.display(), "truncation deferred to next write");
        }
    }

    /// Like [`Self::roll_back`], and also removes the durable records from the offset `length` on.
    pub fn roll_back_to(&mut self, length: u64) {
        self.durable_length = self.durable_length.min(length);
        self.roll_back();
    }

    /// Returns whether a restart may find records that were rolled back.
    pub fn is_rollback_pending(&self) -> bool {
        self.needs_truncation
    }

    /// Syncs the file and moves it to `target`, in the same directory, replacing it atomically.
    pub fn rename(&mut self, target: &Path) -> Result<(), FileError> {
        let mut replace_target = || {
            self.truncate_if_needed()?;
            self.disk.sync(&self.path)?;
            self.disk.rename(&self.path, target)?;
            self.sync_directory()
        };
        replace_target().map_err(FileError::with_path(target))?;
        (self.path, self.durable_length) = (target.to_owned(), self.length);
        self.is_directory_synced = true;
        Ok(())
    }

    fn write_record(&mut self, payload: &[u8]) -> io::Result<Extent> {
        self.truncate_if_needed()?;
        let extent =
            write_framed_record(&*self.disk, &self.path, self.framing, self.length, payload)?;
        self.length = extent.byte_range().end;
        Ok(extent)
    }

    fn sync_file(&mut self) -> io::Result<()> {
        self.disk.sync(&self.path)?;
        if !self.is_directory_synced {
            self.sync_directory()?;
            self.is_directory_synced = true;
        }
        self.durable_length = self.length;
        Ok(())
    }

    fn sync_directory(&self) -> io::Result<()> {
        self.disk.sync(self.path.parent().expect("the file is inside the data directory"))
    }

    /// The truncation is synced so that a power loss cannot mix removed records with new ones.
    fn truncate_if_needed(&mut self) -> io::Result<()> {
        if self.needs_truncation {
            self.disk.truncate(&self.path, self.length)?;
            self.disk.sync(&self.path)?;
            self.needs_truncation = false;
        }
        Ok(())
    }

    /// A failed `fsync` may drop dirty pages and succeed when repeated, so it is never repeated:
    /// the unsynced records are removed instead.
    fn roll_back_after(&mut self, error: io::Error) -> FileError {
        self.needs_truncation = true;
        self.roll_back();
        FileError::Io { path: self.path.clone(), error }
    }
}

/// Writes one record at `offset`, without making it durable.
pub fn write_record_at(
    disk: &dyn Disk,
    path: &Path,
    offset: u64,
    payload: &[u8],
) -> io::Result<Extent> {
    write_framed_record(disk, path, Framing::default(), offset, payload)
}

/// Adds a record to `buffer`, whose first byte will be at `buffer_offset` in its file.
pub fn buffer_record(buffer: &mut Vec<u8>, buffer_offset: u64, payload: &[u8]) -> Extent {
    let offset = buffer_offset + buffer.len() as u64;
    buffer.extend(Framing::default().build_header(offset, payload));
    buffer.extend_from_slice(payload);
    Extent { offset, payload_length: payload.len() as u32 }
}

fn write_framed_record(
    disk: &dyn Disk,
    path: &Path,
    framing: Framing,
    offset: u64,
    payload: &[u8],
) -> io::Result<Extent> {
    if payload.len() > MAX_PAYLOAD_BYTES {
        let message = format!("record of {} bytes exceeds {MAX_PAYLOAD_BYTES}", payload.len());
        return Err(io::Error::other(message));
    }
    let header = framing.build_header(offset, payload);
    if payload.len() <= MAX_COPIED_BYTES {
        disk.write_at(path, offset, &[&header, payload].concat())?;
    } else {
        disk.write_at(path, offset, &header)?;
        disk.write_at(path, offset + HEADER_BYTES as u64, payload)?;
    }
    Ok(Extent { offset, payload_length: payload.len() as u32 })
}

fn is_unreadable_sector(error: &io::Error) -> bool {
    error.raw_os_error() == Some(EIO)
}

/// Returns the length of the file, or 0 if it does not exist.
pub fn read_file_length(path: &Path) -> Result<u64, FileError> {
    Ok(LocalDisk.read_length(path).map_err(FileError::with_path(path))?.unwrap_or(0))
}

/// Reads records at known positions.
pub struct RecordReader {
    path: PathBuf,
    file: File,
}

impl RecordReader {
    /// Opens the file at `path`.
    pub fn open(path: &Path) -> Result<Self, FileError> {
        Ok(Self { path: path.into(), file: File::open(path).map_err(FileError::with_path(path))? })
    }

    /// Returns the position that the start of the file states for its first record.
    pub fn locate_first_record(&self) -> Option<Extent> {
        let mut header = [0; HEADER_BYTES];
        self.file.read_exact_at(&mut header, 0).ok()?;
        let (_, payload_length) = Framing::default().parse_header(&header)?;
        Some(Extent { offset: 0, payload_length })
    }

    /// Returns the open file.
    pub fn into_file(self) -> File {
        self.file
    }

    /// Reads the record at `extent` and passes its payload to `decode_payload`.
    ///
    /// Returns [`FileError::Invalid`] if the record is damaged or `decode_payload` returns `None`.
    pub fn read_record<T>(
        &self,
        extent: Extent,
        decode_payload: impl FnOnce(&[u8]) -> Option<T>,
    ) -> Result<T, FileError> {
        let mut bytes = vec![0; HEADER_BYTES + extent.payload_length as usize];
        let value = match self.file.read_exact_at(&mut bytes, extent.offset) {
            Ok(()) => {
                let (header, payload) = bytes.split_at(HEADER_BYTES);
                let is_intact = header == Framing::default().build_header(extent.offset, payload);
                is_intact.then_some(payload).and_then(decode_payload)
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
            Err(error) if is_unreadable_sector(&error) => None,
            Err(error) => return Err(FileError::with_path(&self.path)(error)),
        };
        value.ok_or_else(|| {
            FileError::invalid(&self.path, format!("damaged record at offset {}", extent.offset))
        })
    }
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;

    const PAYLOADS: [&[u8]; 3] = [b"first", &[0xf5; 20], b"third"];

    fn write_payloads(path: &Path) -> Vec<Extent> {
        let mut writer = RecordWriter::open(Arc::new(LocalDisk), path.to_owned(), 0).unwrap();
        let extents = PAYLOADS.map(|payload| writer.append(payload).unwrap());
        writer.sync().unwrap();
        writer.append(b"rolled back").unwrap();
        writer.roll_back();
        extents.into()
    }

    fn read_payloads(path: &Path) -> Result<Vec<Vec<u8>>, FileError> {
        let mut payloads = Vec::new();
        scan_records(path, |_, payload| {
            payloads.push(payload.to_vec());
            Ok(())
        })?;
        Ok(payloads)
    }

    #[test]
    fn flipped_bit_loses_exactly_its_record() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("records");
        let extents = write_payloads(&path);
        let original = fs::read(&path).unwrap();
        for bit_index in 0..original.len() * 8 {
            let offset = bit_index / 8;
            let mut bytes = original.clone();
            bytes[offset] ^= 1 << (bit_index % 8);
            LocalDisk.write_at(&path, 0, &bytes).unwrap();

            let index = extents.partition_point(|extent| extent.byte_range().end <= offset as u64);
            let mut expected = PAYLOADS.to_vec();
            expected.remove(index);
            assert_eq!(read_payloads(&path).unwrap(), expected, "bit_index {bit_index}");
            let result =
                RecordReader::open(&path).unwrap().read_record(extents[index], |_| Some(()));
            assert!(matches!(result, Err(FileError::Invalid { .. })), "bit_index {bit_index}");
        }
    }

    #[test]
    fn truncated_file_keeps_complete_records() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("records");
        let extents = write_payloads(&path);
        for length in (0..=extents[2].byte_range().end).rev() {
            LocalDisk.truncate(&path, length).unwrap();
            let record_count = extents.partition_point(|extent| extent.byte_range().end <= length);
            assert_eq!(read_payloads(&path).unwrap(), PAYLOADS[..record_count]);
        }
    }

    #[test]
    fn unknown_format_version_is_an_error_and_not_damage() {
        let directory = tempfile::tempdir().unwrap();
        let path = directory.path().join("records");
        fs::write(&path, Framing::Marked(200).build_header(0, &[])).unwrap();
        assert!(read_payloads(&path).unwrap_err().to_string().contains("format version is 200"));
    }
}
