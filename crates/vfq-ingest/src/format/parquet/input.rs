//! Random access to a Parquet file from several threads. The library's own reader for `File` shares
//! one file offset between all columns.

use std::fs::File;
use std::io::{self, BufReader, Read};
use std::os::unix::fs::FileExt;
use std::sync::Arc;

use bytes::Bytes;
use memchr::memmem;
use parquet::errors::{ParquetError, Result};
use parquet::file::reader::{ChunkReader, Length};

use crate::error::IngestError;

/// The largest Parquet file that is read from a pipe, and therefore held in memory.
const MAX_STREAM_SIZE_BYTES: u64 = 1 << 30;
/// The end of one file's footer size, both files' magic numbers, and the first Thrift field header.
const FILE_BOUNDARY: &[u8] = b"\0PAR1PAR1\x15";
const SEARCH_STEP_BYTES: usize = 1 << 20;

#[derive(Clone)]
pub enum ParquetInput {
    File { file: Arc<File>, size_bytes: u64 },
    Memory(Bytes),
}

/// Reads a [`ParquetInput`] sequentially.
pub struct InputCursor {
    input: ParquetInput,
    offset: u64,
}

impl ParquetInput {
    pub fn from_file(file: File) -> io::Result<Self> {
        Ok(Self::File { size_bytes: file.metadata()?.len(), file: file.into() })
    }

    pub fn from_stream(input: impl Read) -> Result<Self, IngestError> {
        let mut bytes = Vec::new();
        input.take(MAX_STREAM_SIZE_BYTES + 1).read_to_end(&mut bytes)?;
        if bytes.len() as u64 > MAX_STREAM_SIZE_BYTES {
            return Err(IngestError::UnsupportedFormat {
                description: "Parquet of more than 1 GiB in a pipe",
                hint: "pass its path instead",
            });
        }
        Ok(Self::Memory(bytes.into()))
    }

    /// Rejects concatenated files, since the offsets in the last one can be valid in the first.
    pub fn check_single_file(&self) -> Result<()> {
        for offset in (0..self.len()).step_by(SEARCH_STEP_BYTES) {
            let size = (self.len() - offset).min((SEARCH_STEP_BYTES + FILE_BOUNDARY.len()) as u64);
            if memmem::find(&self.get_bytes(offset, size as usize)?, FILE_BOUNDARY).is_some() {
                let reason = "it consists of several Parquet files; load each one separately";
                return Err(ParquetError::General(reason.into()));
            }
        }
        Ok(())
    }
}

impl Length for ParquetInput {
    fn len(&self) -> u64 {
        match self {
            Self::File { size_bytes, .. } => *size_bytes,
            Self::Memory(bytes) => bytes.len() as u64,
        }
    }
}

impl ChunkReader for ParquetInput {
    type T = BufReader<InputCursor>;

    fn get_read(&self, offset: u64) -> Result<Self::T> {
        Ok(BufReader::new(InputCursor { input: self.clone(), offset }))
    }

    fn get_bytes(&self, offset: u64, length: usize) -> Result<Bytes> {
        if length as u64 > self.len().saturating_sub(offset) {
            return Err(ParquetError::EOF(format!("no {length} bytes at offset {offset}")));
        }
        let mut bytes = vec![0; length];
        InputCursor { input: self.clone(), offset }.read_exact(&mut bytes)?;
        Ok(bytes.into())
    }
}

impl Read for InputCursor {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let size = match &self.input {
            ParquetInput::File { file, .. } => file.read_at(buffer, self.offset)?,
            ParquetInput::Memory(bytes) => {
                bytes.get(self.offset as usize..).unwrap_or_default().read(buffer)?
            }
        };
        self.offset += size as u64;
        Ok(size)
    }
}
