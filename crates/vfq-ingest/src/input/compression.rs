//! Decompresses gzip and Zstandard, which are recognized by their first bytes.

use std::io::{self, BufReader, Cursor, Read};

use flate2::bufread::MultiGzDecoder;

use crate::error::IngestError;

const MAGIC_SIZE_BYTES: u64 = 4;
const BUFFER_SIZE_BYTES: usize = 128 << 10;

/// Reports the errors of `decoder` as damage, unless the operating system has caused them.
struct CheckedDecoder<R>(R);

/// Whether a file with `first_bytes` is compressed, so that its own trailer shows it to be complete.
pub fn is_compressed(first_bytes: &[u8]) -> bool {
    is_gzip(first_bytes) || is_zstandard(first_bytes)
}

/// Returns the content of `input`, which may have several concatenated members or frames.
pub fn decompress<'a>(mut input: impl Read + Send + 'a) -> io::Result<Box<dyn Read + Send + 'a>> {
    let mut magic = Vec::new();
    input.by_ref().take(MAGIC_SIZE_BYTES).read_to_end(&mut magic)?;
    let input = Cursor::new(magic.clone()).chain(input);
    if !is_compressed(&magic) {
        return Ok(Box::new(input));
    }
    let input = BufReader::with_capacity(BUFFER_SIZE_BYTES, input);
    Ok(match is_gzip(&magic) {
        true => Box::new(CheckedDecoder(MultiGzDecoder::new(input))),
        false => Box::new(CheckedDecoder(zstd::Decoder::with_buffer(input)?)),
    })
}

fn is_gzip(first_bytes: &[u8]) -> bool {
    first_bytes.starts_with(&[0x1f, 0x8b])
}

/// Parallel compressors start with a skippable frame.
fn is_zstandard(first_bytes: &[u8]) -> bool {
    matches!(first_bytes, [0x28, 0xb5, 0x2f, 0xfd, ..] | [0x50..=0x5f, 0x2a, 0x4d, 0x18, ..])
}

impl<R: Read> Read for CheckedDecoder<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.0.read(buffer).map_err(|error| match error.raw_os_error() {
            Some(_) => error,
            None => io::Error::other(IngestError::InvalidCompression(error)),
        })
    }
}
