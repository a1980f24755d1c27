//! Finds the intact records of a file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Read, Seek, SeekFrom};
use std::path::Path;

use super::framing::{FORMAT_VERSION, Framing, HEADER_BYTES, MARKER};
use super::{Extent, is_unreadable_sector};
use crate::FileError;

const SCAN_BUFFER_BYTES: usize = 256 << 10;
/// The unit in which the page cache fails to read a file.
const PAGE_BYTES: u64 = 4096;

/// Passes every intact record of the file to `visit`, in order. Damage appears as a gap between
/// consecutive extents. A file that does not exist has no records.
pub fn scan_records(
    path: &Path,
    visit: impl FnMut(Extent, &[u8]) -> Result<(), FileError>,
) -> Result<(), FileError> {
    scan_file(path, |file| file, visit).map(drop)
}

/// Like [`scan_records`], but an unreadable sector counts as damage. Returns the offset after the
/// last one, or 0. Its bytes may be readable later, so a writer must not reuse them.
pub fn scan_readable_records(
    path: &Path,
    visit: impl FnMut(Extent, &[u8]) -> Result<(), FileError>,
) -> Result<u64, FileError> {
    let reader = scan_file(path, |file| SectorReader { file, unreadable_end: 0 }, visit)?;
    Ok(reader.map_or(0, |reader| reader.unreadable_end))
}

fn scan_file<R: Read + Seek>(
    path: &Path,
    create_reader: impl FnOnce(File) -> R,
    mut visit: impl FnMut(Extent, &[u8]) -> Result<(), FileError>,
) -> Result<Option<R>, FileError> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(None),
        result => result.map_err(FileError::with_path(path))?,
    };
    let file_length = file.metadata().map_err(FileError::with_path(path))?.len();
    let reader = BufReader::with_capacity(SCAN_BUFFER_BYTES, create_reader(file));
    let mut scanner = Scanner::new(reader, file_length, Framing::default());
    while let Some((framing, extent)) = scanner.find_record().map_err(FileError::with_path(path))? {
        if let Framing::Marked(version) = framing
            && version != FORMAT_VERSION
        {
            let reason = format!("format version is {version}, expected {FORMAT_VERSION}");
            return Err(FileError::invalid(path, reason));
        }
        visit(extent, &scanner.payload)?;
    }
    Ok(Some(scanner.reader.into_inner()))
}

/// Reads each unreadable page of `file` as zeros.
struct SectorReader<R> {
    file: R,
    unreadable_end: u64,
}

impl<R: Read + Seek> Read for SectorReader<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        match self.file.read(buffer) {
            Err(error) if is_unreadable_sector(&error) => {}
            result => return result,
        }
        let offset = self.file.stream_position()?;
        let file_length = self.file.seek(SeekFrom::End(0))?.max(offset);
        let page_end = (offset + 1).next_multiple_of(PAGE_BYTES).min(file_length);
        let length = buffer.len().min((page_end - offset) as usize);
        self.file.seek(SeekFrom::Start(offset))?;
        match self.file.read(&mut buffer[..length]) {
            Err(error) if is_unreadable_sector(&error) => {}
            result => return result,
        }
        tracing::error!(offset, "a sector is unreadable");
        buffer[..length].fill(0);
        let end = self.file.seek(SeekFrom::Start(offset + length as u64))?;
        self.unreadable_end = self.unreadable_end.max(end);
        Ok(length)
    }
}

impl<R: Seek> Seek for SectorReader<R> {
    fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
        self.file.seek(position)
    }
}

/// Iterates over the intact records of a file that is in memory.
pub fn scan_bytes(bytes: &[u8], framing: Framing) -> impl Iterator<Item = (Extent, &[u8])> {
    let mut scanner = Scanner::new(Cursor::new(bytes), bytes.len() as u64, framing);
    let records = std::iter::from_fn(move || scanner.find_record().expect("a cursor cannot fail"));
    records.filter(move |(actual, _)| *actual == framing).map(|(_, extent)| {
        (extent, &bytes[extent.offset as usize + HEADER_BYTES..extent.byte_range().end as usize])
    })
}

struct Scanner<R> {
    reader: R,
    framing: Framing,
    offset: u64,
    file_length: u64,
    payload: Vec<u8>,
}

impl<R: BufRead + Seek> Scanner<R> {
    fn new(reader: R, file_length: u64, framing: Framing) -> Self {
        Self { reader, framing, offset: 0, file_length, payload: Vec::new() }
    }

    /// Advances past the next intact record, and returns its framing and extent.
    fn find_record(&mut self) -> io::Result<Option<(Framing, Extent)>> {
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
    fn read_or_skip(&mut self) -> io::Result<Option<(Framing, Extent)>> {
        let mut header = [0; HEADER_BYTES];
        self.reader.read_exact(&mut header)?;
        let mut consumed_bytes = HEADER_BYTES;
        if let Some((framing, payload_length)) = self.framing.parse_header(&header)
            && let extent = (Extent { offset: self.offset, payload_length })
            && extent.byte_range().end <= self.file_length
        {
            self.payload.resize(payload_length as usize, 0);
            self.reader.read_exact(&mut self.payload)?;
            if header == framing.build_header(self.offset, &self.payload) {
                self.offset = extent.byte_range().end;
                return Ok(Some((framing, extent)));
            }
            consumed_bytes += self.payload.len();
        }
        self.reader.seek_relative(1 - consumed_bytes as i64)?;
        if self.framing == Framing::Plain {
            self.offset += 1;
        } else {
            self.offset += self.reader.skip_until(MARKER[0])? as u64;
            self.reader.seek_relative(-1)?;
        }
        Ok(None)
    }
}

#[cfg(test)]
mod tests {
    use super::super::{EIO, buffer_record};
    use super::*;

    /// Fails each read that overlaps the page at `page_offset`.
    struct FailingFile {
        bytes: Cursor<Vec<u8>>,
        page_offset: u64,
    }

    impl Read for FailingFile {
        fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
            let start = self.bytes.position();
            let end = start + buffer.len() as u64;
            if start < self.page_offset + PAGE_BYTES && self.page_offset < end {
                return Err(io::Error::from_raw_os_error(EIO));
            }
            self.bytes.read(buffer)
        }
    }

    impl Seek for FailingFile {
        fn seek(&mut self, position: SeekFrom) -> io::Result<u64> {
            self.bytes.seek(position)
        }
    }

    #[test]
    fn unreadable_sector_loses_exactly_its_records() {
        let (directory, mut bytes) = (tempfile::tempdir().unwrap(), Vec::new());
        let extents =
            Vec::from_iter((1..=20).map(|byte| buffer_record(&mut bytes, 0, &[byte; 999])));
        let path = directory.path().join("records");
        std::fs::write(&path, &bytes).unwrap();
        for page_offset in (0..bytes.len() as u64).step_by(PAGE_BYTES as usize) {
            let page_end = (page_offset + PAGE_BYTES).min(bytes.len() as u64);
            let file = FailingFile { bytes: Cursor::new(bytes.clone()), page_offset };
            let mut actual = Vec::new();
            let reader = scan_file(
                &path,
                |_| SectorReader { file, unreadable_end: 0 },
                |extent, _| {
                    actual.push(extent);
                    Ok(())
                },
            );
            let mut expected = extents.clone();
            expected.retain(|extent| {
                extent.byte_range().end <= page_offset || page_end <= extent.byte_range().start
            });
            assert_eq!((actual, reader.unwrap().unwrap().unreadable_end), (expected, page_end));
        }
    }
}
