//! Rebuilds a block that no peer can supply, from the rest of the disk.
//!
//! Tiles and offsets follow from the entries, and the Merkle tree tells whether an unconfirmed
//! block belongs to the log.

use std::sync::Arc;

use vfq_core::merkle::{LogHasher, TreeHasher};

use super::block_id::{BLOCK_SIZE_BYTES, BlockId, Stream};
use super::{Archive, ArchiveError, TILE_WIDTH, hash_tile, split_bundle};

pub(super) const OFFSETS_PER_BLOCK: u64 = (BLOCK_SIZE_BYTES / size_of::<u64>()) as u64;

impl Archive {
    /// Returns the content of block `id`, if the disk determines it.
    pub fn rebuild_block(&self, id: BlockId) -> Option<Vec<u8>> {
        let unconfirmed =
            Self { store: Arc::new(self.store.open_unconfirmed()), head: self.head.clone() };
        let stored_block = unconfirmed.store.read_block(id).ok();
        match id.stream {
            Stream::Entries => {
                stored_block.filter(|_| self.verify_entries(&unconfirmed, id.index).is_some())
            }
            Stream::Offsets => self.compute_offsets(id.index).or_else(|| {
                // Unconfirmed entries can be checked only with offsets, which stay unconfirmed too.
                if stored_block.is_none() && self.store.get_missing_blocks().contains(id) {
                    let block = unconfirmed.compute_offsets(id.index)?;
                    if let Err(error) = unconfirmed.store.write_blocks(id, block.as_chunks().0) {
                        tracing::warn!(%error, "cannot store unconfirmed offsets");
                    }
                }
                None
            }),
            Stream::Hashes(level) => {
                let is_valid = |tile: &Vec<u8>| self.is_valid_tile(id, tile);
                let compute_tile = || unconfirmed.compute_tile(level, id.index).filter(is_valid);
                stored_block.filter(is_valid).or_else(compute_tile)
            }
        }
    }

    /// Returns whether the tile above block `id` has the hash of `tile`.
    pub fn is_valid_tile(&self, id: BlockId, tile: &[u8]) -> bool {
        let Stream::Hashes(level) = id.stream else { return false };
        let expected = self.read_hashes(level + 1, id.index..id.index + 1);
        tile.len() == BLOCK_SIZE_BYTES && expected.is_ok_and(|hash| hash == hash_tile(tile).0)
    }

    fn compute_tile(&self, level: u8, tile_index: u64) -> Option<Vec<u8>> {
        let indexes = tile_index * TILE_WIDTH..(tile_index + 1) * TILE_WIDTH;
        let Some(stream) = level.checked_sub(1).map(Stream::Hashes) else {
            return Some(hash_bundle(&self.read_bundle(indexes).ok()?));
        };
        let tiles = indexes.map(|index| self.store.read_block(BlockId { stream, index }).ok());
        let hashes: Option<Vec<_>> = tiles.map(|tile| Some(hash_tile(&tile?).0)).collect();
        Some(hashes?.into_flattened())
    }

    fn compute_offsets(&self, block_index: u64) -> Option<Vec<u8>> {
        let mut offset = self.read_entry_offset(block_index * OFFSETS_PER_BLOCK).ok()?;
        let mut block = Vec::with_capacity(BLOCK_SIZE_BYTES);
        for _ in 0..OFFSETS_PER_BLOCK {
            let length = self.read_items::<1>(Stream::Entries, offset..offset + 2).ok()?;
            offset += 2 + u64::from(u16::from_be_bytes(length.try_into().ok()?));
            block.extend(offset.to_le_bytes());
        }
        Some(block)
    }

    /// Checks each entry of `unconfirmed` that overlaps a block against its leaf hash.
    fn verify_entries(&self, unconfirmed: &Self, block_index: u64) -> Option<()> {
        let block_size = BLOCK_SIZE_BYTES as u64;
        let first_index = unconfirmed.find_entry(block_index * block_size).ok()?;
        let indexes =
            first_index..unconfirmed.find_entry((block_index + 1) * block_size - 1).ok()? + 1;
        let hashes = hash_bundle(&unconfirmed.read_bundle(indexes.clone()).ok()?);
        (!hashes.is_empty() && hashes == self.read_hashes(0, indexes).ok()?).then_some(())
    }

    /// Returns the index of the entry that has the byte at `offset`.
    pub(super) fn find_entry(&self, offset: u64) -> Result<u64, ArchiveError> {
        let (mut start, mut end) = (0, self.head.frontier.size());
        while end - start > 1 {
            let middle = start.midpoint(end);
            if self.read_entry_offset(middle)? <= offset {
                start = middle;
            } else {
                end = middle;
            }
        }
        Ok(start)
    }
}

pub(super) fn hash_bundle(bundle: &[u8]) -> Vec<u8> {
    split_bundle(bundle).flat_map(|entry| LogHasher::hash_leaf(entry).0).collect()
}
