//! The identifier and the size of a block, and its position in the files of its stream.

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode;

/// One block holds exactly one full tile of hashes.
pub(crate) const BLOCK_SIZE_BYTES: usize = 8192;

/// A block followed by its CRC-32.
pub(super) const RECORD_SIZE_BYTES: usize = BLOCK_SIZE_BYTES + 4;

/// Limits a file to about 1 GiB, or to 1 MiB in unit tests.
pub(crate) const BLOCKS_PER_FILE: u64 = if cfg!(test) { 1 << 7 } else { 1 << 17 };

/// An append-only byte stream. Its contents are the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Stream {
    /// The entries, each after its length as a big-endian `u16`, as in a C2SP entry bundle.
    Entries,
    /// For each entry, the offset of its end in `Entries` as a little-endian `u64`.
    Offsets,
    /// The hashes of one tile level.
    Hashes(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct BlockId {
    pub stream: Stream,
    pub index: u64,
}

impl BlockId {
    /// Iterates over this block and those that follow it in its stream.
    pub fn iter_from(self) -> impl Iterator<Item = Self> {
        (self.index..u64::MAX).map(move |index| Self { index, ..self })
    }

    pub fn get_file_name(self) -> String {
        let file_index = self.index / BLOCKS_PER_FILE;
        match self.stream {
            Stream::Entries => format!("entries-{file_index:06}.blocks"),
            Stream::Offsets => format!("offsets-{file_index:06}.blocks"),
            Stream::Hashes(level) => format!("tiles-{level}-{file_index:06}.blocks"),
        }
    }

    pub fn get_file_offset(self) -> u64 {
        self.index % BLOCKS_PER_FILE * RECORD_SIZE_BYTES as u64
    }

    /// Returns the indexes of the blocks in the file that starts with this one.
    pub(super) fn list_file_indexes(self) -> Range<u64> {
        self.index..self.index + BLOCKS_PER_FILE
    }

    /// Returns the block in `record`, if its checksum matches.
    pub(super) fn parse_record(self, record: &[u8]) -> Option<&[u8]> {
        let (block, checksum) = record.split_last_chunk()?;
        (*checksum == self.compute_checksum(block)).then_some(block)
    }

    /// The checksum covers the id, so a block at the wrong offset fails it.
    pub(super) fn compute_checksum(self, block: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&encode(&self));
        hasher.update(block);
        hasher.finalize().to_le_bytes()
    }
}
