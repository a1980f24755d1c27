//! An append-only file of checksummed records.
//!
//! A record is a 3-byte marker, a format version byte, the payload length and a CRC-32 (both
//! little-endian `u32`), then the payload. A scan resumes at the next valid record after damaged
//! bytes, so a flipped bit costs one record and not the rest of the file. The checksum also covers
//! the record's offset, so bytes that were written to the wrong position are damage too.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Read};
use std::ops::Range;
use std::os::unix::fs::FileExt;
use std::path::{Path, PathBuf};
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_files::FileError;

use super::disk::Disk;

const MARKER: [u8; 3] = [0xf5, b'V', b'Q'];
const FORMAT_VERSION: u8 = 4;
/// The size of a record without its payload.
pub const HEADER_BYTES: usize = 12;
/// The longest payload. It bounds the allocation that a damaged length field can cause.
const MAX_PAYLOAD_BYTES: usize = 256 << 20;
const SCAN_BUFFER_BYTES: usize = 256 << 10;

/// The position of one record in its file.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Extent {
    offset: u64,
    payload_length: u32,
}

impl Extent {
    /// Returns the offsets of the record's bytes, header included.
    pub fn byte_range(self) -> Range<u64> {
        self.offset..self.offset + HEADER_BYTES as u64 + u64::from(self.payload_length)
    }
}

/// Appends records. After any error, the records since the last [`RecordWriter::sync`] are gone.
pub struct RecordWriter {
    disk: Arc<dyn Disk>,
    path: PathBuf,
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
        let file_length = read_file_length(&path)?;
        let mut writer = Self {
            disk,
            path,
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

    /// Syncs the file and moves it to `target`, in the same directory, replacing it atomically.
    pub fn rename(mut self, target: &Path) -> Result<(), FileError> {
        let mut replace_target = || {
            self.truncate_if_needed()?;
            self.disk.sync(&self.path)?;
            self.disk.rename(&self.path, target)?;
            self.sync_directory()
        };
        replace_target().map_err(FileError::with_path(target))
    }

    fn write_record(&mut self, payload: &[u8]) -> io::Result<Extent> {
        self.truncate_if_needed()?;
        let extent = write_record_at(&*self.disk, &self.path, self.length, payload)?;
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
    if payload.len() > MAX_PAYLOAD_BYTES {
        let message = format!("record of {} bytes exceeds {MAX_PAYLOAD_BYTES}", payload.len());
        return Err(io::Error::other(message));
    }
    let header = build_header(FORMAT_VERSION, offset, payload);
    disk.write_at(path, offset, &[&header, payload].concat())?;
    Ok(Extent { offset, payload_length: payload.len() as u32 })
}

/// Returns the length of the file, or 0 if it does not exist.
pub fn read_file_length(path: &Path) -> Result<u64, FileError> {
    match path.metadata() {
        Err(error) if error.kind() == io::ErrorKind::NotFound => Ok(0),
        result => Ok(result.map_err(FileError::with_path(path))?.len()),
    }
}

/// Reads records at known positions.
pub struct RecordReader<'a> {
    path: &'a Path,
    file: File,
}

impl<'a> RecordReader<'a> {
    /// Opens the file at `path`.
    pub fn open(path: &'a Path) -> Result<Self, FileError> {
        Ok(Self { path, file: File::open(path).map_err(FileError::with_path(path))? })
    }

    /// Returns the position that the start of the file states for its first record.
    pub fn locate_first_record(&self) -> Option<Extent> {
        let mut length = [0; 4];
        self.file.read_exact_at(&mut length, MARKER.len() as u64 + 1).ok()?;
        let payload_length = u32::from_le_bytes(length);
        (payload_length as usize <= MAX_PAYLOAD_BYTES)
            .then_some(Extent { offset: 0, payload_length })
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
                let is_intact = header == build_header(FORMAT_VERSION, extent.offset, payload);
                is_intact.then_some(payload).and_then(decode_payload)
            }
            Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => None,
            Err(error) => return Err(FileError::with_path(self.path)(error)),
        };
        value.ok_or_else(|| {
            FileError::invalid(self.path, format!("damaged record at offset {}", extent.offset))
        })
    }
}

/// Passes every intact record of the file to `visit`, in order. Damage appears as a gap between
/// consecutive extents. A file that does not exist has no records.
pub fn scan_records(
    path: &Path,
    mut visit: impl FnMut(Extent, &[u8]) -> Result<(), FileError>,
) -> Result<(), FileError> {
    let mut scanner = match Scanner::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.map_err(FileError::with_path(path))?,
    };
    while let Some((version, extent)) = scanner.find_record().map_err(FileError::with_path(path))? {
        if version != FORMAT_VERSION {
            let reason = format!("format version is {version}, expected {FORMAT_VERSION}");
            return Err(FileError::invalid(path, reason));
        }
        visit(extent, &scanner.payload)?;
    }
    Ok(())
}

struct Scanner {
    reader: BufReader<File>,
    offset: u64,
    file_length: u64,
    payload: Vec<u8>,
}

impl Scanner {
    fn open(path: &Path) -> io::Result<Self> {
        let file = File::open(path)?;
        let file_length = file.metadata()?.len();
        let reader = BufReader::with_capacity(SCAN_BUFFER_BYTES, file);
        Ok(Self { reader, offset: 0, file_length, payload: Vec::new() })
    }

    /// Advances past the next intact record, and returns its format version and extent.
    fn find_record(&mut self) -> io::Result<Option<(u8, Extent)>> {
        while self.offset + HEADER_BYTES as u64 <= self.file_length {
            match self.read_or_skip() {
                Ok(None) => {}
                // The writer, in another process, has rolled back an unfinished append.
                Err(error) if error.kind() == io::ErrorKind::UnexpectedEof => break,
                result => return result,
            }
        }
        Ok(None)
    }

    /// Reads the record at `offset`, or else skips to the next byte that could start one.
    fn read_or_skip(&mut self) -> io::Result<Option<(u8, Extent)>> {
        let mut header = [0; HEADER_BYTES];
        self.reader.read_exact(&mut header)?;
        let mut consumed_bytes = HEADER_BYTES;
        let version = header[3];
        let payload_length = u32::from_le_bytes([header[4], header[5], header[6], header[7]]);
        let extent = Extent { offset: self.offset, payload_length };
        if header.starts_with(&MARKER)
            && payload_length as usize <= MAX_PAYLOAD_BYTES
            && extent.byte_range().end <= self.file_length
        {
            self.payload.resize(payload_length as usize, 0);
            self.reader.read_exact(&mut self.payload)?;
            if header == build_header(version, self.offset, &self.payload) {
                self.offset = extent.byte_range().end;
                return Ok(Some((version, extent)));
            }
            consumed_bytes += self.payload.len();
        }
        self.reader.seek_relative(1 - consumed_bytes as i64)?;
        self.offset += self.reader.skip_until(MARKER[0])? as u64;
        self.reader.seek_relative(-1)?;
        Ok(None)
    }
}

fn build_header(version: u8, offset: u64, payload: &[u8]) -> [u8; HEADER_BYTES] {
    let mut header = [0; HEADER_BYTES];
    header[..3].copy_from_slice(&MARKER);
    header[3] = version;
    header[4..8].copy_from_slice(&(payload.len() as u32).to_le_bytes());
    let mut hasher = crc32fast::Hasher::new();
    for part in [&offset.to_le_bytes(), &header[..8], payload] {
        hasher.update(part);
    }
    header[8..].copy_from_slice(&hasher.finalize().to_le_bytes());
    header
}

#[cfg(test)]
mod tests {
    use std::fs;

    use super::*;
    use crate::storage::disk::LocalDisk;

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
        fs::write(&path, build_header(200, 0, &[])).unwrap();
        assert!(read_payloads(&path).unwrap_err().to_string().contains("format version is 200"));
    }
}
