//! Reads every local block in turn, so that damage is found while peers still hold intact copies.
//! A second pass checks the entries and tiles against the Merkle tree.

use std::io;

use super::count_ticks;
use crate::archive::block_id::{BLOCK_SIZE_BYTES, BLOCKS_PER_FILE, BlockId, Stream};
use crate::archive::{Archive, TILE_WIDTH};

/// 5 MiB a second.
const BLOCKS_PER_TICK: usize = 32;
const PAUSE_TICKS: u64 = count_ticks(3_000);
const COLD_STORAGE_POLL_TICKS: u64 = count_ticks(5_000);

#[derive(Default)]
pub(super) struct Scrubber {
    /// `None` between passes.
    next_block: Option<BlockId>,
    /// The stream and the index of the file that this pass last dropped from the page cache.
    evicted_file: Option<(Stream, u64)>,
    tick_count: u64,
    next_pass_tick: u64,
    next_entry_index: u64,
    next_verification_tick: u64,
}

impl Scrubber {
    pub fn tick(&mut self, archive: &Archive) -> io::Result<()> {
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(COLD_STORAGE_POLL_TICKS) {
            archive.store.load_cold_blocks()?;
        }
        if self.tick_count >= self.next_verification_tick {
            self.verify_next_bundle(archive);
        }
        if self.tick_count <= self.next_pass_tick {
            return Ok(());
        }
        let start = self.next_block.unwrap_or(BlockId { stream: Stream::Entries, index: 0 });
        let streams = archive.head.list_streams().filter(|&stream| stream >= start.stream);
        let mut ids = streams.flat_map(|stream| {
            let find_block = move |index| archive.store.find_local_block(BlockId { stream, index });
            let first = find_block(if stream == start.stream { start.index } else { 0 });
            std::iter::successors(Some(first), move |id| Some(find_block(id.index + 1)))
                .take_while(|id| id.index < archive.head.get_block_count(id.stream))
        });
        for id in ids.by_ref().take(BLOCKS_PER_TICK) {
            let file = (id.stream, id.index / BLOCKS_PER_FILE);
            if self.evicted_file.replace(file) != Some(file) {
                archive.store.evict_file(id);
            }
            // A failed read queues the block for repair.
            let _ = archive.store.read_block(id);
        }
        self.next_block = ids.next();
        if self.next_block.is_none() {
            self.evicted_file = None;
            self.next_pass_tick = self.tick_count + PAUSE_TICKS;
        }
        Ok(())
    }

    /// A mismatch queues the blocks for repair.
    fn verify_next_bundle(&mut self, archive: &Archive) {
        let size = archive.head.frontier.size();
        // Cold storage may block this thread. An offset stays local for longer than its tile.
        let tile = BlockId { stream: Stream::Hashes(0), index: self.next_entry_index / TILE_WIDTH };
        let start = archive.store.skip_cold_blocks(tile).index * TILE_WIDTH;
        let range = start.min(size)..size.min(start + TILE_WIDTH);
        let blocks = archive.locate_entries(range.clone()).unwrap_or_default();
        let is_cold = |index| {
            archive.store.skip_cold_blocks(BlockId { stream: Stream::Entries, index }).index > index
        };
        let result = if is_cold(blocks.start) || is_cold(blocks.end.saturating_sub(1)) {
            archive.read_verified_hashes(0, range.clone())
        } else {
            archive.read_verified_bundle(range.clone())
        };
        let size_bytes = result.map_or(0, |bytes| bytes.len());
        let mut delay_ticks = (size_bytes / (BLOCKS_PER_TICK * BLOCK_SIZE_BYTES)) as u64;
        self.next_entry_index = range.end;
        if range.end == size {
            (self.next_entry_index, delay_ticks) = (0, delay_ticks + PAUSE_TICKS);
        }
        self.next_verification_tick = self.tick_count + 1 + delay_ticks;
    }
}
