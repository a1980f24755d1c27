//! Finds the intact records of a file.

use std::fs::File;
use std::io::{self, BufRead, BufReader, Cursor, Seek};
use std::path::Path;

use super::Extent;
use super::framing::{FORMAT_VERSION, Framing, HEADER_BYTES, MARKER};
use crate::FileError;

const SCAN_BUFFER_BYTES: usize = 256 << 10;

/// Passes every intact record of the file to `visit`, in order. Damage appears as a gap between
/// consecutive extents. A file that does not exist has no records.
pub fn scan_records(
    path: &Path,
    mut visit: impl FnMut(Extent, &[u8]) -> Result<(), FileError>,
) -> Result<(), FileError> {
    let file = match File::open(path) {
        Err(error) if error.kind() == io::ErrorKind::NotFound => return Ok(()),
        result => result.map_err(FileError::with_path(path))?,
    };
    let file_length = file.metadata().map_err(FileError::with_path(path))?.len();
    let reader = BufReader::with_capacity(SCAN_BUFFER_BYTES, file);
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
    Ok(())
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
