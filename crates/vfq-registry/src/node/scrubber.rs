//! Reads every local block in turn, so that damage is found while peers still hold intact copies.

use std::io;

use super::count_ticks;
use crate::archive::Archive;
use crate::archive::blocks::{BlockId, Stream};

/// 5 MiB a second.
const BLOCKS_PER_TICK: usize = 32;
const PAUSE_TICKS: u64 = count_ticks(3_000);
const COLD_STORAGE_POLL_TICKS: u64 = count_ticks(5_000);

#[derive(Default)]
pub(super) struct Scrubber {
    /// `None` between passes.
    next_block: Option<BlockId>,
    tick_count: u64,
    next_pass_tick: u64,
}

impl Scrubber {
    pub fn tick(&mut self, archive: &Archive) -> io::Result<()> {
        self.tick_count += 1;
        if self.tick_count.is_multiple_of(COLD_STORAGE_POLL_TICKS) {
            archive.store.load_cold_blocks()?;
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
            // A failed read queues the block for repair.
            let _ = archive.store.read_block(id);
        }
        self.next_block = ids.next();
        if self.next_block.is_none() {
            self.next_pass_tick = self.tick_count + PAUSE_TICKS;
        }
        Ok(())
    }
}
