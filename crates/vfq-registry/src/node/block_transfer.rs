//! Copies archive blocks from peers: those that a snapshot refers to, and those found damaged.

use std::collections::BTreeMap;
use std::io;

use super::message::PeerMessage;
use super::recovery::get_generation;
use super::store::Store;
use super::{Environment, count_ticks};
use crate::archive::Archive;
use crate::archive::blocks::{BlockId, Stream};
use crate::state_machine::StateMachine;

/// 2 MiB.
const MAX_BLOCKS_PER_REQUEST: usize = 256;

/// The time after which a request goes to the next peer.
const REQUEST_TIMEOUT_TICKS: u64 = count_ticks(1_000);

/// Scrubbing reads 5 MiB a second, and pauses after each pass.
const SCRUBBED_BLOCKS_PER_TICK: usize = 32;
const SCRUB_PAUSE_TICKS: u64 = count_ticks(3_000);

/// Answers a [`PeerMessage::BlockRequest`].
pub(super) fn read_requested_blocks(
    machine: &StateMachine,
    first: BlockId,
    block_count: usize,
    generation: u64,
) -> PeerMessage {
    // A node of an earlier generation may hold a history that disaster recovery has abandoned.
    let is_same_history = get_generation(machine.applied_id.term) >= generation;
    let end_index =
        if is_same_history { machine.archive.head.get_block_count(first.stream) } else { 0 };
    let ids = first
        .iter_from()
        .take(block_count.min(MAX_BLOCKS_PER_REQUEST))
        .take_while(|id| id.index < end_index);
    let blocks: Vec<_> = ids.map_while(|id| machine.archive.store.read_block(id).ok()).collect();
    PeerMessage::BlockResponse { first, blocks: blocks.concat().into() }
}

/// Has at most one request outstanding.
#[derive(Default)]
pub(super) struct BlockTransfer {
    /// The peer to ask first.
    pub peer: usize,
    /// The requests that have failed since one succeeded.
    pub failure_count: usize,
    request: Option<OutstandingRequest>,
    /// For each stream, the end of the blocks that have been copied ahead of the applied state.
    copied_counts: BTreeMap<Stream, u64>,
}

struct OutstandingRequest {
    first: BlockId,
    remaining_ticks: u64,
}

impl BlockTransfer {
    pub fn tick(&mut self) {
        if let Some(request) = &mut self.request {
            request.remaining_ticks -= 1;
        }
        if self.request.take_if(|request| request.remaining_ticks == 0).is_some() {
            self.peer += 1;
            self.failure_count += 1;
        }
    }

    /// Returns the first block of `target` that `archive` lacks.
    pub fn find_missing_block(&self, archive: &Archive, target: &Archive) -> Option<BlockId> {
        let next_blocks = target
            .head
            .list_streams()
            .map(|stream| BlockId { stream, index: self.count_held_blocks(archive, stream) });
        next_blocks.into_iter().find(|id| id.index < target.head.get_block_count(id.stream))
    }

    /// Unless a request is outstanding, requests missing blocks of `target`, or else damaged ones.
    pub fn request_blocks(
        &mut self,
        store: &Store,
        target: Option<&StateMachine>,
        environment: &mut dyn Environment,
    ) {
        let (archive, node_count) = (&store.machine.archive, store.settings.get_node_count());
        if self.request.is_some() || node_count == 1 {
            return;
        }
        let first = match target {
            Some(target) => self.find_missing_block(archive, &target.archive),
            // A block that no peer can supply must not hold up the others.
            None => {
                let blocks = archive.store.list_damaged_blocks();
                (self.failure_count / (node_count - 1))
                    .checked_rem(blocks.len())
                    .map(|position| blocks[position])
            }
        };
        let Some(first) = first else { return };
        let machine = target.unwrap_or(&store.machine);
        let block_count =
            machine.archive.head.get_block_count(first.stream).saturating_sub(first.index) as usize;
        self.peer %= node_count;
        if self.peer == store.settings.node_index {
            self.peer = (self.peer + 1) % node_count;
        }
        let generation = get_generation(machine.applied_id.term);
        environment
            .send_message(self.peer, PeerMessage::BlockRequest { first, block_count, generation });
        self.request = Some(OutstandingRequest { first, remaining_ticks: REQUEST_TIMEOUT_TICKS });
    }

    /// Stores the blocks of a [`PeerMessage::BlockResponse`] durably.
    pub fn store_blocks(
        &mut self,
        archive: &Archive,
        first: BlockId,
        blocks: &[u8],
    ) -> io::Result<()> {
        let Some(request) = self.request.as_mut().filter(|request| request.first == first) else {
            return Ok(());
        };
        let (blocks, _) = blocks.as_chunks();
        if blocks.is_empty() {
            request.remaining_ticks = 1;
            return Ok(());
        }
        archive.store.write_blocks(first, blocks)?;
        archive.store.sync()?;
        let held_count = self.count_held_blocks(archive, first.stream);
        self.copied_counts.insert(first.stream, held_count.max(first.index + blocks.len() as u64));
        (self.request, self.failure_count) = (None, 0);
        Ok(())
    }

    fn count_held_blocks(&self, archive: &Archive, stream: Stream) -> u64 {
        archive
            .head
            .get_block_count(stream)
            .max(self.copied_counts.get(&stream).copied().unwrap_or(0))
    }
}

/// Reads every block in turn, so that damage is found while peers still hold intact copies.
#[derive(Default)]
pub(super) struct Scrubber {
    /// `None` between passes.
    next_block: Option<BlockId>,
    remaining_pause_ticks: u64,
}

impl Scrubber {
    pub fn tick(&mut self, archive: &Archive) {
        if self.remaining_pause_ticks > 0 {
            self.remaining_pause_ticks -= 1;
            return;
        }
        let start = self.next_block.unwrap_or(BlockId { stream: Stream::Entries, index: 0 });
        let streams = archive.head.list_streams().filter(|&stream| stream >= start.stream);
        let mut ids = streams.flat_map(|stream| {
            let first_index = if stream == start.stream { start.index } else { 0 };
            (first_index..archive.head.get_block_count(stream))
                .map(move |index| BlockId { stream, index })
        });
        for id in ids.by_ref().take(SCRUBBED_BLOCKS_PER_TICK) {
            // A failed read queues the block for repair.
            let _ = archive.store.read_block(id);
        }
        self.next_block = ids.next();
        if self.next_block.is_none() {
            self.remaining_pause_ticks = SCRUB_PAUSE_TICKS;
        }
    }
}
