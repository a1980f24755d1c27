//! Decompresses gzip and Zstandard, which are recognized by their first bytes.

use std::io::{self, BufRead, BufReader, Cursor, Read};

use flate2::bufread::GzDecoder;

use crate::error::IngestError;

const MAGIC_SIZE_BYTES: u64 = 4;
const BUFFER_SIZE_BYTES: usize = 128 << 10;
/// The largest window that `zstd --long` writes. Only the part that a file fills takes memory.
const MAX_WINDOW_LOG: u32 = 31;

/// Decodes the concatenated members of a gzip file. It holds `None` after the last one.
struct GzipMembers<R>(Option<GzDecoder<R>>);

/// Reports the errors of `decoder` as damage, unless the operating system has caused them.
struct CheckedDecoder<R>(R);

/// Whether a file with `first_bytes` is compressed.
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
    if is_gzip(&magic) {
        return Ok(Box::new(CheckedDecoder(GzipMembers(Some(GzDecoder::new(input))))));
    }
    let mut decoder = zstd::Decoder::with_buffer(input)?;
    decoder.window_log_max(MAX_WINDOW_LOG)?;
    Ok(Box::new(CheckedDecoder(decoder)))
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
        self.0.read(buffer).map_err(|error| match IngestError::from(error) {
            IngestError::Io(error) if error.raw_os_error().is_some() => error,
            IngestError::Io(error) => io::Error::other(IngestError::InvalidCompression(error)),
            error => io::Error::other(error),
        })
    }
}

impl<R: BufRead> Read for GzipMembers<R> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        while let Some(member) = &mut self.0 {
            let size = member.read(buffer)?;
            if size > 0 || buffer.is_empty() {
                return Ok(size);
            }
            self.0 = match member.get_mut().fill_buf()?.first() {
                None => None,
                Some(0) => return Err(io::Error::other(IngestError::ZeroedGzipEnd)),
                Some(_) => self.0.take().map(|member| GzDecoder::new(member.into_inner())),
            };
        }
        Ok(0)
    }
}
