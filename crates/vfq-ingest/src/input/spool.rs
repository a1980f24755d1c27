//! The bytes of a pipe, in an unnamed temporary file.
//!
//! They include its unmapped columns, so they are encrypted with a key that only this process has.

use std::fs::File;
use std::io::{self, Read, Write};
use std::os::unix::fs::FileExt;

pub struct Spool {
    file: File,
    /// Positioned at the end of `file`.
    keystream: blake3::OutputReader,
}

/// Reads a [`Spool`] independently of other readers.
pub struct SpoolReader<'a> {
    file: &'a File,
    size_bytes: u64,
    keystream: blake3::OutputReader,
}

impl Spool {
    pub fn create() -> io::Result<Self> {
        let keystream = blake3::Hasher::new_keyed(&rand::random()).finalize_xof();
        Ok(Self { file: tempfile::tempfile()?, keystream })
    }

    pub fn append_bytes(&mut self, bytes: &[u8]) -> io::Result<()> {
        let mut bytes = bytes.to_vec();
        apply_keystream(&mut self.keystream, &mut bytes);
        self.file.write_all(&bytes).map_err(|error| {
            io::Error::other(format!("cannot copy the pipe to a temporary file in TMPDIR: {error}"))
        })
    }

    pub fn size_bytes(&self) -> u64 {
        self.keystream.position()
    }

    pub fn open_reader(&self) -> SpoolReader<'_> {
        let mut keystream = self.keystream.clone();
        keystream.set_position(0);
        SpoolReader { file: &self.file, size_bytes: self.size_bytes(), keystream }
    }
}

impl Read for SpoolReader<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        let offset = self.keystream.position();
        let size = (self.size_bytes - offset).min(buffer.len() as u64) as usize;
        // A file that a failed write has left short is an error, and not the end of the pipe.
        self.file.read_exact_at(&mut buffer[..size], offset)?;
        apply_keystream(&mut self.keystream, &mut buffer[..size]);
        Ok(size)
    }
}

fn apply_keystream(keystream: &mut blake3::OutputReader, bytes: &mut [u8]) {
    let mut mask = vec![0; bytes.len()];
    keystream.fill(&mut mask);
    bytes.iter_mut().zip(mask).for_each(|(byte, mask)| *byte ^= mask);
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn spool_returns_its_bytes_and_encrypts_them_with_its_own_key() {
        let text = "patient,age\nJane Doe,7\n".repeat(20).into_bytes();
        let [first, second] = [7, 100].map(|chunk_size| {
            let (mut spool, mut bytes) = (Spool::create().unwrap(), Vec::new());
            text.chunks(chunk_size).for_each(|chunk| spool.append_bytes(chunk).unwrap());
            spool.open_reader().read_to_end(&mut bytes).unwrap();
            assert_eq!(bytes, text);
            spool.file.read_exact_at(&mut bytes, 0).unwrap();
            bytes
        });
        assert!(!first.windows(8).any(|window| window == b"Jane Doe"));
        assert_ne!(first, second);
    }
}
