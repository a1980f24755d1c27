//! Checksummed fixed-size blocks of the archive's byte streams.

use std::collections::BTreeSet;
use std::io;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode;

use super::ArchiveError;
use crate::storage::disk::Disk;

/// One block holds exactly one full tile of hashes.
pub(crate) const BLOCK_SIZE_BYTES: usize = 8192;

/// A block followed by its CRC-32.
const RECORD_SIZE_BYTES: usize = BLOCK_SIZE_BYTES + 4;

/// Limits a file to about 1 GiB.
const BLOCKS_PER_FILE: u64 = 1 << 17;

/// Further damaged blocks are found again by the next scrub.
const MAX_DAMAGED_BLOCK_COUNT: usize = 4096;

/// An append-only byte stream. Its contents are the same on every node.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Stream {
    /// The entries, each after its length as a big-endian `u16`, as in a C2SP entry bundle.
    Entries,
    /// For each entry, the offset of its end in `Entries` as a little-endian `u64`.
    Offsets,
    /// The hashes of one tile level.
    Hashes(u8),
}

#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct BlockId {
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

    /// The checksum covers the id, so a block at the wrong offset fails it.
    fn compute_checksum(self, block: &[u8]) -> [u8; 4] {
        let mut hasher = crc32fast::Hasher::new();
        hasher.update(&encode(&self));
        hasher.update(block);
        hasher.finalize().to_le_bytes()
    }
}

/// Reads and writes blocks, and records which of them need repair.
pub(crate) struct BlockStore {
    disk: Arc<dyn Disk>,
    unsynced_files: Mutex<BTreeSet<String>>,
    damaged_blocks: Mutex<BTreeSet<BlockId>>,
}

impl BlockStore {
    pub fn new(disk: Arc<dyn Disk>) -> Self {
        Self { disk, unsynced_files: Mutex::default(), damaged_blocks: Mutex::default() }
    }

    /// Reads a block that must exist. One that is missing or fails its checksum is queued for
    /// repair.
    pub fn read_block(&self, id: BlockId) -> Result<Vec<u8>, ArchiveError> {
        if let Ok(mut block) =
            self.disk.read_at(&id.get_file_name(), id.get_file_offset(), RECORD_SIZE_BYTES)
            && block.split_off(BLOCK_SIZE_BYTES) == id.compute_checksum(&block)
        {
            return Ok(block);
        }
        let error = ArchiveError::DamagedBlock(id);
        let mut damaged_blocks = self.damaged_blocks.lock();
        if damaged_blocks.len() < MAX_DAMAGED_BLOCK_COUNT && damaged_blocks.insert(id) {
            tracing::warn!("{error}");
        }
        Err(error)
    }

    /// Writes consecutive blocks from `first` on. They are not durable before [`Self::sync`].
    pub fn write_blocks(
        &self,
        first: BlockId,
        blocks: &[[u8; BLOCK_SIZE_BYTES]],
    ) -> io::Result<()> {
        let blocks: Vec<_> = first.iter_from().zip(blocks).collect();
        for file_blocks in blocks.chunk_by(|_, (next, _)| next.get_file_offset() != 0) {
            let mut records = Vec::with_capacity(file_blocks.len() * RECORD_SIZE_BYTES);
            for &(id, block) in file_blocks {
                records.extend(block);
                records.extend(id.compute_checksum(block));
            }
            let (id, _) = file_blocks[0];
            self.disk.write_at(&id.get_file_name(), id.get_file_offset(), &records)?;
            self.unsynced_files.lock().insert(id.get_file_name());
        }
        let mut damaged_blocks = self.damaged_blocks.lock();
        for (id, _) in blocks {
            damaged_blocks.remove(&id);
        }
        Ok(())
    }

    /// Makes every written block durable.
    pub fn sync(&self) -> io::Result<()> {
        let names = std::mem::take(&mut *self.unsynced_files.lock());
        names.iter().try_for_each(|name| self.disk.sync_file(name))
    }

    pub fn list_damaged_blocks(&self) -> Vec<BlockId> {
        self.damaged_blocks.lock().iter().copied().collect()
    }
}
