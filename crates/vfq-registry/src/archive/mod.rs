//! The archive: every entry and tile of the C2SP log, on disk.
//!
//! It is a few append-only byte streams, cut into checksummed blocks. The incomplete last block
//! of each stream stays in memory and in snapshots, so a block on disk never changes, and any node
//! can supply any block to another. Memory use does not depend on the size of the log.
//!
//! The streams are the files `entries-N.blocks`, `offsets-N.blocks` and `tiles-L-N.blocks`.
//! `missing.ranges` lists the blocks that the node has yet to fetch.

pub(crate) mod block_id;
pub(crate) mod block_set;
pub(crate) mod blocks;
mod cold_reads;
pub(crate) mod cold_storage;
mod rebuild;
#[cfg(test)]
mod tests;
pub(crate) mod tile_reader;
mod verification;

use std::collections::BTreeMap;
use std::io;
use std::ops::Range;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::Checkpoint;
use vfq_core::hash::Hash;
use vfq_core::merkle::{Frontier, LogHasher, MerkleError, NodeReader, TreeHasher, compute_root};
use vfq_protocol::RequestError;

use blocks::BlockStore;
use tile_reader::TileReader;

use self::block_id::{BLOCK_SIZE_BYTES, BlockId, Stream};

/// A tile spans this many levels of the tree.
pub(crate) const TILE_HEIGHT: u8 = 8;

/// The number of hashes in a full tile, and of entries in a full bundle.
pub(crate) const TILE_WIDTH: u64 = 1 << TILE_HEIGHT;

#[derive(Debug, thiserror::Error)]
pub(crate) enum ArchiveError {
    #[error("the block at offset {} of {} is missing or damaged, and awaits repair from a peer", .0.get_file_offset(), .0.get_file_name())]
    DamagedBlock(BlockId),
    #[error("{} is in cold storage, which is offline or damaged at offset {}", .0.get_file_name(), .0.get_file_offset())]
    ColdBlock(BlockId),
    #[error("the stored entries {0:?} belong to another history than the signed tree")]
    ForeignEntries(Range<u64>),
    #[error("the requested range is beyond the end of the log")]
    OutOfRange,
    #[error(transparent)]
    Merkle(#[from] MerkleError),
}

/// Another node may hold the block, or a longer log.
impl From<ArchiveError> for RequestError {
    fn from(error: ArchiveError) -> Self {
        Self::Unavailable(error.to_string())
    }
}

/// The part of an archive that is not in its block files.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct ArchiveHead {
    pub frontier: Frontier<LogHasher>,
    tails: BTreeMap<Stream, StreamTail>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
struct StreamTail {
    block_count: u64,
    /// The bytes after the last complete block.
    bytes: Vec<u8>,
}

impl ArchiveHead {
    /// Returns the number of complete blocks in `stream`.
    pub fn get_block_count(&self, stream: Stream) -> u64 {
        self.tails.get(&stream).map_or(0, |tail| tail.block_count)
    }

    pub fn list_streams(&self) -> impl Iterator<Item = Stream> {
        self.tails.keys().copied()
    }

    /// Returns whether the frontier, the partial tiles and the streams' lengths are those of
    /// `checkpoint`. The scrubber checks the last entries once their block is complete.
    pub fn matches_checkpoint(&self, &Checkpoint { size, root, .. }: &Checkpoint) -> bool {
        let archive = Archive { store: Arc::new(BlockStore::new_discarding()), head: self.clone() };
        let has_expected_length = |stream| {
            let expected = match stream {
                // The last offset is in a block if it completes one.
                Stream::Entries => archive.read_entry_offset(size).ok(),
                Stream::Offsets => Some(size * 8),
                Stream::Hashes(level) => {
                    Some(size.unbounded_shr(u32::from(level) * u32::from(TILE_HEIGHT)) * 32)
                }
            };
            expected.is_none_or(|length| length == archive.get_length(stream))
        };
        let is_bounded =
            |tail: &StreamTail| tail.bytes.len() < BLOCK_SIZE_BYTES && tail.block_count < 1 << 48;
        let tile_streams = (0..u64::BITS as u8 / TILE_HEIGHT).map(Stream::Hashes);
        let mut streams = [Stream::Offsets, Stream::Entries].into_iter().chain(tile_streams);
        (self.frontier.size(), self.frontier.root()) == (size, root)
            && size < 1 << 48
            && self.tails.values().all(is_bounded)
            && streams.all(has_expected_length)
            && self.list_streams().all(has_expected_length)
            && compute_root(&TileReader::new(&archive), size).is_ok_and(|actual| actual == root)
    }
}

/// The log at one size. A clone can be read on another thread while the original grows.
#[derive(Clone)]
pub(crate) struct Archive {
    pub store: Arc<BlockStore>,
    pub head: ArchiveHead,
}

impl Archive {
    /// Loads the sets of missing and of cold blocks.
    pub fn load_block_sets(&self, is_required: bool) -> io::Result<()> {
        self.load_missing_blocks(is_required)?;
        self.store.load_cold_blocks()
    }

    /// Loads the set of missing blocks. If it is lost, no block is confirmed. Earlier releases wrote
    /// it only after a block was missing, so it may not be `is_required`.
    fn load_missing_blocks(&self, is_required: bool) -> io::Result<()> {
        if !self.store.load_missing_blocks(is_required)? {
            self.mark_missing_after(&ArchiveHead::default());
        }
        Ok(())
    }

    /// Returns the same log with its blocks in cold storage. Only a thread that may block can read it.
    pub fn include_cold_storage(&self) -> Self {
        Self { store: Arc::new(self.store.include_cold_storage()), head: self.head.clone() }
    }

    /// Returns the index of the block of `stream` in which the first `size` entries end. It is 0 for
    /// the entries if their offset is unreadable.
    pub fn find_end_block(&self, stream: Stream, size: u64) -> u64 {
        let length = match stream {
            Stream::Entries => self.read_entry_offset(size).unwrap_or(0),
            Stream::Offsets => size * 8,
            Stream::Hashes(level) => {
                size.unbounded_shr(u32::from(level) * u32::from(TILE_HEIGHT)) * 32
            }
        };
        length / BLOCK_SIZE_BYTES as u64
    }

    /// Records that the store holds none of the blocks that follow `held`.
    pub fn mark_missing_after(&self, held: &ArchiveHead) {
        for stream in self.head.list_streams() {
            let indexes = held.get_block_count(stream)..self.head.get_block_count(stream);
            self.store.mark_missing(stream, indexes);
        }
    }

    /// Marks each block as missing unless the Merkle trees show that `held`, which is of any
    /// history and has the same store, shares it.
    pub fn mark_missing_unless_shared(&self, held: &Self) {
        // Only the partial tiles of the head are known to be of this history.
        let head = Self { store: Arc::new(BlockStore::new_discarding()), head: self.head.clone() };
        let readers = [TileReader::new(&head), TileReader::new(held)];
        let mut shared_size = 0;
        for level in (0..u64::BITS as u8).rev() {
            let nodes =
                readers.each_ref().map(|reader| reader.read_node(level, shared_size >> level));
            if matches!(nodes, [Ok(own), Ok(held)] if own == held) {
                shared_size += 1 << level;
            }
        }
        for stream in self.head.list_streams() {
            let first_index = held.find_end_block(stream, shared_size);
            self.store.mark_missing(stream, first_index..self.head.get_block_count(stream));
        }
    }

    /// Returns the leading blocks from `first` on that are intact, and neither missing nor cold.
    pub fn read_local_blocks(&self, first: BlockId, max_count: usize) -> Vec<u8> {
        let end_index = self.head.get_block_count(first.stream);
        let ids = (first.iter_from().take(max_count))
            .take_while(|&id| id.index < end_index && self.store.find_local_block(id) == id);
        ids.map_while(|id| self.store.read_block(id).ok()).collect::<Vec<_>>().concat()
    }

    /// Returns the missing blocks within the log. A crash can leave others beyond its end.
    pub fn get_missing_blocks(&self) -> block_set::BlockSet {
        let mut blocks = block_set::BlockSet::default();
        for (stream, indexes) in self.store.get_missing_blocks().iter() {
            blocks
                .insert(stream, indexes.start..indexes.end.min(self.head.get_block_count(stream)));
        }
        blocks
    }

    /// Appends encoded entries. After an error the archive must be discarded.
    ///
    /// # Panics
    /// Panics if an entry is longer than 65,535 bytes.
    pub fn append_entries(&mut self, entries: &[impl AsRef<[u8]>]) -> io::Result<()> {
        let start_offset = self.get_length(Stream::Entries);
        let entries = entries.iter().map(AsRef::as_ref);
        let mut bundle =
            Vec::with_capacity(entries.clone().map(|entry| size_of::<u16>() + entry.len()).sum());
        let (mut offsets, mut leaf_hashes) = (Vec::new(), Vec::new());
        for entry in entries {
            let length = u16::try_from(entry.len()).expect("the state rules limit an entry's size");
            bundle.extend(length.to_be_bytes());
            bundle.extend(entry);
            offsets.extend((start_offset + bundle.len() as u64).to_le_bytes());
            let leaf_hash = LogHasher::hash_leaf(entry);
            leaf_hashes.extend(leaf_hash.0);
            self.head.frontier.push(leaf_hash);
        }
        self.append_bytes(Stream::Entries, &bundle)?;
        self.append_bytes(Stream::Offsets, &offsets)?;

        let (mut level, mut hashes) = (0, leaf_hashes);
        while !hashes.is_empty() {
            let full_tiles = self.append_bytes(Stream::Hashes(level), &hashes)?;
            hashes =
                full_tiles.chunks(BLOCK_SIZE_BYTES).flat_map(|tile| hash_tile(tile).0).collect();
            level += 1;
        }
        Ok(())
    }

    /// Returns the hashes of tile level `level` whose indexes are in `range`.
    pub fn read_hashes(&self, level: u8, range: Range<u64>) -> Result<Vec<u8>, ArchiveError> {
        self.read_items::<32>(Stream::Hashes(level), range)
    }

    /// Returns the entries in `range`, in the format of a C2SP entry bundle.
    pub fn read_bundle(&self, range: Range<u64>) -> Result<Vec<u8>, ArchiveError> {
        self.read_items::<1>(
            Stream::Entries,
            self.read_entry_offset(range.start)?..self.read_entry_offset(range.end)?,
        )
    }

    /// Returns the size of the entries that follow the first `entry_count`.
    pub fn count_bytes_after(&self, entry_count: u64) -> Result<u64, ArchiveError> {
        let offset = self.read_entry_offset(entry_count.min(self.head.frontier.size()))?;
        Ok(self.get_length(Stream::Entries) - offset)
    }

    fn read_entry_offset(&self, entry_index: u64) -> Result<u64, ArchiveError> {
        if entry_index == 0 {
            return Ok(0);
        }
        let bytes = self.read_items::<8>(Stream::Offsets, entry_index - 1..entry_index)?;
        Ok(u64::from_le_bytes(bytes.try_into().expect("one item has 8 bytes")))
    }

    /// Reads the items in `range` from a stream whose items have `ITEM_SIZE` bytes.
    fn read_items<const ITEM_SIZE: u64>(
        &self,
        stream: Stream,
        range: Range<u64>,
    ) -> Result<Vec<u8>, ArchiveError> {
        let tail = self.head.tails.get(&stream).ok_or(ArchiveError::OutOfRange)?;
        if range.start > range.end || range.end > self.get_length(stream) / ITEM_SIZE {
            return Err(ArchiveError::OutOfRange);
        }
        let (start, end) = (range.start * ITEM_SIZE, range.end * ITEM_SIZE);
        let block_size = BLOCK_SIZE_BYTES as u64;
        let mut bytes = Vec::new();
        for index in start / block_size..=(end.max(start + 1) - 1) / block_size {
            if index < tail.block_count {
                bytes.extend(self.store.read_block(BlockId { stream, index })?);
            } else {
                bytes.extend(&tail.bytes);
            }
        }
        bytes.drain(..(start % block_size) as usize);
        bytes.truncate((end - start) as usize);
        Ok(bytes)
    }

    fn get_length(&self, stream: Stream) -> u64 {
        let tail_length = self.head.tails.get(&stream).map_or(0, |tail| tail.bytes.len());
        self.head.get_block_count(stream) * BLOCK_SIZE_BYTES as u64 + tail_length as u64
    }

    /// Appends `bytes` to `stream`, and returns the blocks that this completed and wrote.
    fn append_bytes(&mut self, stream: Stream, bytes: &[u8]) -> io::Result<Vec<u8>> {
        let tail = self.head.tails.entry(stream).or_default();
        tail.bytes.extend(bytes);
        let (blocks, _) = tail.bytes.as_chunks();
        self.store.write_blocks(BlockId { stream, index: tail.block_count }, blocks)?;
        tail.block_count += blocks.len() as u64;
        let remainder = tail.bytes.split_off(blocks.len() * BLOCK_SIZE_BYTES);
        Ok(std::mem::replace(&mut tail.bytes, remainder))
    }
}

/// Splits the output of [`Archive::read_bundle`] into entries.
pub(crate) fn split_bundle(mut bundle: &[u8]) -> impl Iterator<Item = &[u8]> {
    std::iter::from_fn(move || {
        let (length, rest) = bundle.split_first_chunk()?;
        let (entry, rest) = rest.split_at_checked(u16::from_be_bytes(*length).into())?;
        bundle = rest;
        Some(entry)
    })
}

fn hash_tile(tile: &[u8]) -> Hash {
    let mut frontier = Frontier::<LogHasher>::new();
    tile.as_chunks().0.iter().for_each(|&hash| frontier.push(Hash(hash)));
    frontier.root()
}
