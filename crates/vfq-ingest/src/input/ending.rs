//! Finds whether an input ends after a whole row, or its writer may have stopped inside a value.

use std::fs::File;
use std::io::{self, Read, Seek};
use std::path::Path;

use super::compression::is_compressed;
use crate::format::PARQUET_MAGIC;

/// The last bytes of a complete text: a line break in UTF-8 or UTF-16, or Ctrl-Z.
const COMPLETE_ENDINGS: [&[u8]; 4] = [b"\n", b"\r", b"\n\0", b"\x1a"];
/// The number of bytes at the start of a file that show its format.
const START_SIZE_BYTES: usize = 256;
const ENDING_SIZE_BYTES: usize = 4;

/// Keeps the first and the last bytes that pass through it.
pub struct EndingRecorder<R> {
    content: R,
    first_bytes: Vec<u8>,
    last_bytes: Vec<u8>,
}

impl<R> EndingRecorder<R> {
    pub fn new(content: R) -> Self {
        Self { content, first_bytes: Vec::new(), last_bytes: Vec::new() }
    }

    /// Whether the bytes so far end after a whole row.
    pub fn ends_after_row(&self) -> bool {
        let Self { first_bytes, last_bytes, .. } = self;
        let is_json = first_bytes.iter().find(|byte| byte.is_ascii_graphic()) == Some(&b'{');
        COMPLETE_ENDINGS.iter().any(|ending| last_bytes.ends_with(ending))
            || is_json && last_bytes.ends_with(b"}")
            || first_bytes.starts_with(&PARQUET_MAGIC) && last_bytes.ends_with(&PARQUET_MAGIC)
    }
}

impl<R: Read> Read for EndingRecorder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = self.content.read(buffer)?;
        self.first_bytes.extend(&buffer[..size.min(START_SIZE_BYTES - self.first_bytes.len())]);
        self.last_bytes.extend(&buffer[size.saturating_sub(ENDING_SIZE_BYTES)..size]);
        self.last_bytes.drain(..self.last_bytes.len().saturating_sub(ENDING_SIZE_BYTES));
        Ok(size)
    }
}

/// Whether the regular file at `path` ends after a whole row, or is compressed. Only the load reads
/// the end of a compressed file's content.
pub fn has_complete_ending(path: &Path) -> io::Result<bool> {
    let (start, mut ending) = (File::open(path)?.take(START_SIZE_BYTES as u64), File::open(path)?);
    let offset = ending.metadata()?.len().saturating_sub(ENDING_SIZE_BYTES as u64);
    ending.seek(io::SeekFrom::Start(offset))?;
    let mut recorder = EndingRecorder::new(start.chain(ending.take(ENDING_SIZE_BYTES as u64)));
    io::copy(&mut recorder, &mut io::sink())?;
    Ok(is_compressed(&recorder.first_bytes) || recorder.ends_after_row())
}
