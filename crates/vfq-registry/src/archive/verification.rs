//! Checks blocks against the Merkle tree. A checksum shows that a block is intact, but not that it
//! belongs to the history that the nodes have signed.

use std::ops::Range;

use super::block_id::{BLOCK_SIZE_BYTES, BlockId, Stream};
use super::rebuild::{OFFSETS_PER_BLOCK, hash_bundle};
use super::{Archive, ArchiveError, TILE_WIDTH, hash_tile};

const BLOCK_SIZE: u64 = BLOCK_SIZE_BYTES as u64;

impl Archive {
    /// [`Self::read_hashes`], with each tile checked against those above it, up to the partial
    /// tiles of the head. A tile that differs becomes missing.
    pub fn read_verified_hashes(
        &self,
        level: u8,
        range: Range<u64>,
    ) -> Result<Vec<u8>, ArchiveError> {
        let (hashes, stream) = (self.read_hashes(level, range.clone())?, Stream::Hashes(level));
        let end_index = range.end.div_ceil(TILE_WIDTH).min(self.head.get_block_count(stream));
        for index in range.start / TILE_WIDTH..end_index {
            let id = BlockId { stream, index };
            let expected = self.read_verified_hashes(level + 1, index..index + 1)?;
            if expected != hash_tile(&self.store.read_block(id)?).0 {
                tracing::error!(?id, "the tile contradicts the tree; fetching it again");
                self.store.mark_missing(stream, index..index + 1);
                return Err(ArchiveError::DamagedBlock(id));
            }
        }
        Ok(hashes)
    }

    /// [`Self::read_bundle`], with each entry checked against its leaf hash. After a mismatch, the
    /// local blocks of the entries and of their offsets become missing.
    pub fn read_verified_bundle(&self, range: Range<u64>) -> Result<Vec<u8>, ArchiveError> {
        let result = self.verify_bundle(range.clone());
        if let Err(error @ ArchiveError::ForeignEntries(_)) = &result {
            tracing::error!("{error}");
            let blocks = self.locate_entries(range.clone())?;
            let first_index = range.start.saturating_sub(1) / OFFSETS_PER_BLOCK;
            let offset_blocks = first_index..range.end.div_ceil(OFFSETS_PER_BLOCK);
            for (stream, indexes) in [(Stream::Entries, blocks), (Stream::Offsets, offset_blocks)] {
                let end_index = indexes.end.min(self.head.get_block_count(stream));
                self.store.mark_missing(stream, indexes.start..end_index);
            }
        }
        result
    }

    /// Returns the indexes of the blocks that hold the entries in `range`.
    pub fn locate_entries(&self, range: Range<u64>) -> Result<Range<u64>, ArchiveError> {
        let (start, end) =
            (self.read_entry_offset(range.start)?, self.read_entry_offset(range.end)?);
        Ok(start / BLOCK_SIZE..end.div_ceil(BLOCK_SIZE))
    }

    /// Checks the complete file that starts with `first`.
    pub(super) fn verify_file(&self, first: BlockId) -> Result<(), ArchiveError> {
        let Range { start, end } = first.list_file_indexes();
        let items = match first.stream {
            Stream::Entries => {
                self.find_entry(start * BLOCK_SIZE)?..self.find_entry(end * BLOCK_SIZE - 1)? + 1
            }
            // The entries are checked by their offsets, so the last ones only identify the history.
            Stream::Offsets => end * OFFSETS_PER_BLOCK - TILE_WIDTH..end * OFFSETS_PER_BLOCK,
            Stream::Hashes(_) => start * TILE_WIDTH..end * TILE_WIDTH,
        };
        for start in items.clone().step_by(TILE_WIDTH as usize) {
            let range = start..items.end.min(start + TILE_WIDTH);
            match first.stream {
                Stream::Hashes(level) => self.read_verified_hashes(level, range)?,
                Stream::Entries | Stream::Offsets => self.verify_bundle(range)?,
            };
        }
        Ok(())
    }

    fn verify_bundle(&self, range: Range<u64>) -> Result<Vec<u8>, ArchiveError> {
        let expected = self.read_verified_hashes(0, range.clone())?;
        let offsets = self.read_entry_offset(range.start)?..self.read_entry_offset(range.end)?;
        match self.read_items::<1>(Stream::Entries, offsets) {
            Ok(bundle) if hash_bundle(&bundle) == expected => Ok(bundle),
            Ok(_) | Err(ArchiveError::OutOfRange) => Err(ArchiveError::ForeignEntries(range)),
            Err(error) => Err(error),
        }
    }
}
