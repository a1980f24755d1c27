//! Fetches archive blocks from peers in the background: first those that a read has failed on, then
//! those that a snapshot has skipped. Consensus never waits for a block.

use std::collections::BTreeSet;
use std::io;

use tokio::sync::oneshot;
use tokio::sync::oneshot::error::TryRecvError;

use super::message::PeerMessage;
use super::recovery::get_generation;
use super::store::Store;
use super::{Environment, count_ticks};
use crate::archive::Archive;
use crate::archive::block_id::{BlockId, Stream};
use crate::archive::block_set::BlockSet;
use crate::state_machine::StateMachine;

/// 2 MiB.
const MAX_BLOCKS_PER_REQUEST: usize = 256;
const MIN_BLOCKS_PER_REQUEST: usize = 16;

/// Each further request needs all earlier ones to be fast at [`MAX_BLOCKS_PER_REQUEST`].
const MAX_OUTSTANDING_REQUESTS: usize = 8;

/// Raft's messages queue behind a response, so requests shrink if one takes longer than this.
const TARGET_RESPONSE_TICKS: u64 = count_ticks(200);

/// Bounds the time for which rebuilding delays consensus.
const MAX_REBUILT_BLOCKS: usize = 8;

/// The time after which a request goes to the next peer.
const REQUEST_TIMEOUT_TICKS: u64 = count_ticks(1_000);

/// While other blocks are being fetched, the interval at which unavailable ones are tried again.
const RETRY_INTERVAL_TICKS: u64 = count_ticks(10_000);

/// The time after a response for which a transfer counts as active.
const ACTIVE_TRANSFER_TICKS: u64 = count_ticks(5_000);

/// Answers a [`PeerMessage::BlockRequest`].
pub(super) fn read_requested_blocks(
    machine: &StateMachine,
    first: BlockId,
    block_count: usize,
    generation: u64,
) -> PeerMessage {
    let Archive { store, head } = &machine.archive;
    // A node of an earlier generation may hold a history that disaster recovery has abandoned.
    let is_same_history = get_generation(machine.applied_id.term) >= generation;
    let end_index = if is_same_history { head.get_block_count(first.stream) } else { 0 };
    let max_count = if is_same_history { block_count.min(MAX_BLOCKS_PER_REQUEST) } else { 0 };
    let blocks = machine.archive.read_local_blocks(first, max_count);
    if !blocks.is_empty() {
        return PeerMessage::BlockResponse { first, blocks: blocks.into() };
    }
    let is_cold = is_same_history && store.skip_cold_blocks(first) != first;
    let next = match is_cold {
        true => store.skip_cold_blocks(first),
        false => {
            store.skip_missing_blocks(BlockId { index: first.index.saturating_add(1), ..first })
        }
    };
    let unconfirmed_tile = match first.stream {
        Stream::Hashes(_) => store.open_unconfirmed().read_block(first).ok().map(Into::into),
        Stream::Entries | Stream::Offsets => None,
    };
    let next_index = if next.index < end_index { next.index } else { u64::MAX };
    PeerMessage::BlockUnavailable { first, next_index, is_cold, unconfirmed_tile }
}

#[derive(Default)]
pub(super) struct BlockTransfer {
    pub fetchers: [Fetcher; MAX_OUTSTANDING_REQUESTS],
    /// Whether a response has been written since the last sync.
    needs_sync: bool,
    /// The blocks that no peer had. They must not delay the others.
    unavailable_blocks: BlockSet,
    /// Every block that has ever been unavailable. A coordinator's copy may supply it.
    lost_blocks: BlockSet,
    /// The lost blocks of which every peer has said that it lacks them.
    absent_blocks: BlockSet,
    /// When `absent_blocks` last grew, or a coordinator last supplied blocks.
    absence_tick: u64,
    /// The result of the task that is rebuilding a block from cold storage.
    cold_rebuild: Option<oneshot::Receiver<(BlockId, Vec<u8>)>>,
    /// The lost blocks that have been written since.
    supplied_blocks: BlockSet,
    /// Supplied blocks that the tree has contradicted. Peers may have copied them, so only the
    /// coordinators can supply them until `quarantine_end_tick`.
    quarantined_blocks: BlockSet,
    quarantine_end_tick: u64,
    /// When a peer last supplied blocks.
    response_tick: Option<u64>,
    tick_count: u64,
}

/// Has at most one request outstanding.
#[derive(Default)]
pub(super) struct Fetcher {
    /// The peer that is being asked, or that supplied the last blocks.
    pub peer: Option<usize>,
    search: Option<Search>,
    blocks_per_request: usize,
}

/// Asks one peer after the other for the blocks from `first` on.
struct Search {
    first: BlockId,
    /// The number of requested blocks.
    block_count: usize,
    asked_count: usize,
    /// The peers that have answered that they lack the blocks.
    lacking_peers: BTreeSet<usize>,
    /// The lowest later index that one of the asked peers holds.
    next_index: u64,
    deadline_tick: u64,
    start_tick: u64,
}

impl BlockTransfer {
    pub fn tick(&mut self) {
        self.tick_count += 1;
        let is_idle = self.fetchers.iter().all(|fetcher| fetcher.search.is_none());
        if is_idle || self.tick_count.is_multiple_of(RETRY_INTERVAL_TICKS) {
            self.unavailable_blocks = BlockSet::default();
        }
    }

    /// Sends the requests that are due, and then makes the received blocks durable.
    pub fn flush(&mut self, store: &Store, environment: &mut dyn Environment) -> io::Result<()> {
        let archive = &store.machine.archive;
        self.update_quarantine(archive);
        self.finish_cold_rebuild(archive, environment)?;
        let mut may_start = true;
        for index in 0..MAX_OUTSTANDING_REQUESTS {
            self.request_blocks(index, may_start, store, environment)?;
            let Fetcher { search, blocks_per_request, .. } = &self.fetchers[index];
            may_start &= search.is_some() && *blocks_per_request == MAX_BLOCKS_PER_REQUEST;
        }
        if std::mem::take(&mut self.needs_sync) { archive.store.sync() } else { Ok(()) }
    }

    /// Continues the search of the fetcher at `index`, or starts one if it `may_start`.
    fn request_blocks(
        &mut self,
        index: usize,
        may_start: bool,
        store: &Store,
        environment: &mut dyn Environment,
    ) -> io::Result<()> {
        let (archive, fetcher) = (&store.machine.archive, &mut self.fetchers[index]);
        if let Some(search) = &fetcher.search {
            if self.tick_count < search.deadline_tick {
                return Ok(());
            }
            fetcher.peer = fetcher.peer.map(|peer| peer + 1);
            // The response may still be on a slow link, which repetitions of its size would fill.
            if self.tick_count - search.start_tick >= REQUEST_TIMEOUT_TICKS {
                fetcher.blocks_per_request = MIN_BLOCKS_PER_REQUEST;
            }
        }
        let list_peers =
            || store.settings.list_peers(&store.machine.state.catalog().key_set().body);
        if let Some(Search { first, next_index, lacking_peers, .. }) =
            fetcher.search.take_if(|search| search.asked_count >= list_peers().len())
        {
            // This stops the later fetchers, whose rebuilding would add to the delay of consensus.
            fetcher.blocks_per_request = fetcher.blocks_per_request.min(MAX_BLOCKS_PER_REQUEST / 2);
            if !rebuild_blocks(archive, first)? {
                self.unavailable_blocks.insert(first.stream, first.index..next_index);
                self.lost_blocks.insert(first.stream, first.index..next_index);
                if list_peers().iter().all(|peer| lacking_peers.contains(peer)) {
                    self.record_absence(archive, first, next_index);
                }
                self.start_cold_rebuild(archive, first, environment);
            }
        }
        if may_start && self.fetchers[index].search.is_none() {
            self.fetchers[index].search = self.start_search(archive);
        }
        let Fetcher { peer, search: Some(search), blocks_per_request } = &mut self.fetchers[index]
        else {
            return Ok(());
        };
        search.asked_count += 1;
        let peers = list_peers();
        if peers.is_empty() {
            search.deadline_tick = self.tick_count + 1;
            return Ok(());
        }
        search.deadline_tick = self.tick_count + REQUEST_TIMEOUT_TICKS;
        let min_peer = peer.unwrap_or(peers[index % peers.len()]);
        let peer = *peer.insert(*peers.iter().find(|&&peer| peer >= min_peer).unwrap_or(&peers[0]));
        *blocks_per_request = MIN_BLOCKS_PER_REQUEST.max(*blocks_per_request);
        search.block_count = search.block_count.min(*blocks_per_request);
        let Search { first, block_count, .. } = *search;
        let generation = get_generation(store.machine.applied_id.term);
        environment
            .send_message(peer, PeerMessage::BlockRequest { first, block_count, generation });
        Ok(())
    }

    /// Records that no peer has the blocks from `first` up to `next_index` that are missing now.
    fn record_absence(&mut self, archive: &Archive, first: BlockId, next_index: u64) {
        let mut run = BlockSet::default();
        run.insert(first.stream, first.index..next_index);
        let blocks = run.intersect(&archive.get_missing_blocks());
        if !blocks.is_subset(&self.absent_blocks) {
            blocks.iter().for_each(|(stream, indexes)| self.absent_blocks.insert(stream, indexes));
            self.absence_tick = self.tick_count;
        }
    }

    /// Cold storage can block, so another thread reads it.
    fn start_cold_rebuild(
        &mut self,
        archive: &Archive,
        id: BlockId,
        environment: &mut dyn Environment,
    ) {
        if self.cold_rebuild.is_none() && archive.store.has_cold_blocks() {
            let ((sender, receiver), archive) =
                (oneshot::channel(), archive.include_cold_storage());
            self.cold_rebuild = Some(receiver);
            environment.run_task(Box::new(move || {
                if let Some(block) = archive.rebuild_block(id) {
                    let _ = sender.send((id, block));
                }
            }));
        }
    }

    /// Stores a rebuilt block, and continues with the next if that is missing too.
    fn finish_cold_rebuild(
        &mut self,
        archive: &Archive,
        environment: &mut dyn Environment,
    ) -> io::Result<()> {
        let result = self.cold_rebuild.as_mut().map(oneshot::Receiver::try_recv);
        let Some(result @ (Ok(_) | Err(TryRecvError::Closed))) = result else { return Ok(()) };
        self.cold_rebuild = None;
        let Ok((id, block)) = result else { return Ok(()) };
        archive.store.write_blocks(id, block.as_chunks().0)?;
        (self.needs_sync, self.absence_tick) = (true, self.tick_count);
        let next = BlockId { index: id.index + 1, ..id };
        if archive.get_missing_blocks().contains(next) {
            self.start_cold_rebuild(archive, next, environment);
        }
        Ok(())
    }

    /// Returns whether a peer, its cold storage or a coordinator may hold a missing block. A peer that
    /// does not answer may hold any.
    pub fn lacks_history(&self, archive: &Archive) -> bool {
        let missing_blocks = archive.get_missing_blocks();
        let change_tick = self.absence_tick.max(self.response_tick.unwrap_or(0));
        !missing_blocks.is_empty()
            && (self.tick_count < change_tick + ACTIVE_TRANSFER_TICKS
                || !missing_blocks.is_subset(&self.absent_blocks))
    }

    /// Writes the blocks of a [`PeerMessage::BlockResponse`]. They stay missing on the disk until
    /// [`Self::flush`].
    pub fn store_blocks(
        &mut self,
        archive: &Archive,
        first: BlockId,
        blocks: &[u8],
    ) -> io::Result<()> {
        // A node of release 0.1.0 sends no blocks if it has none. The request then times out.
        let is_answered = |search: &mut Search| search.first == first && !blocks.is_empty();
        for Fetcher { search, blocks_per_request, .. } in &mut self.fetchers {
            let Some(search) = search.take_if(is_answered) else { continue };
            let is_fast = self.tick_count - search.start_tick <= TARGET_RESPONSE_TICKS;
            let (blocks, _) = blocks.as_chunks();
            *blocks_per_request = match is_fast {
                true => (2 * blocks.len()).clamp(*blocks_per_request, MAX_BLOCKS_PER_REQUEST),
                false => *blocks_per_request / 2,
            };
            archive.store.write_blocks(first, blocks)?;
            let ids =
                first.iter_from().take(blocks.len()).filter(|&id| self.lost_blocks.contains(id));
            ids.for_each(|id| self.supplied_blocks.insert(id.stream, id.index..id.index + 1));
            (self.needs_sync, self.response_tick) = (true, Some(self.tick_count));
        }
        Ok(())
    }

    /// Returns whether peers may hold missing blocks. A partition makes all of them count as lost,
    /// so a recent response shows that too.
    pub fn is_fetching_blocks(&self, archive: &Archive) -> bool {
        let missing_blocks = archive.get_missing_blocks();
        let is_recent = |tick| self.tick_count < tick + ACTIVE_TRANSFER_TICKS;
        let is_active = self.response_tick.is_some_and(is_recent);
        (is_active && !missing_blocks.is_empty()) || !missing_blocks.is_subset(&self.lost_blocks)
    }

    /// Returns the missing and damaged blocks that no peer had.
    pub fn list_lost_blocks(&self, archive: &Archive) -> BlockSet {
        let mut needed = archive.get_missing_blocks();
        for BlockId { stream, index } in archive.store.list_damaged_blocks() {
            needed.insert(stream, index..index + 1);
        }
        needed.intersect(&self.lost_blocks)
    }

    /// Durably stores those of a coordinator's `blocks` that are lost. A tile must match the tree.
    /// The scrubber and each HTTP response check the entries and their offsets.
    pub fn store_lost_blocks(
        &mut self,
        archive: &Archive,
        first: BlockId,
        blocks: &[u8],
    ) -> io::Result<()> {
        let lost_blocks = self.list_lost_blocks(archive);
        for (id, block) in first.iter_from().zip(blocks.as_chunks().0) {
            let is_tile = matches!(id.stream, Stream::Hashes(_));
            if lost_blocks.contains(id) && (!is_tile || archive.is_valid_tile(id, block)) {
                archive.store.write_blocks(id, std::slice::from_ref(block))?;
                self.supplied_blocks.insert(id.stream, id.index..id.index + 1);
                self.absence_tick = self.tick_count;
            }
        }
        archive.store.sync()
    }

    /// Handles a [`PeerMessage::BlockUnavailable`].
    pub fn handle_unavailable(
        &mut self,
        archive: &Archive,
        first: BlockId,
        next_index: u64,
        lacking_peer: Option<usize>,
        unconfirmed_tile: Option<&[u8]>,
    ) -> io::Result<()> {
        let mut searches = self.fetchers.iter_mut().flat_map(|fetcher| &mut fetcher.search);
        let Some(search) = searches.find(|search| search.first == first) else { return Ok(()) };
        search.lacking_peers.extend(lacking_peer);
        search.next_index = search.next_index.min(next_index);
        search.deadline_tick = self.tick_count + 1;
        match unconfirmed_tile.filter(|tile| archive.is_valid_tile(first, tile)) {
            Some(tile) => self.store_blocks(archive, first, tile),
            None => Ok(()),
        }
    }

    fn update_quarantine(&mut self, archive: &Archive) {
        if self.tick_count >= self.quarantine_end_tick {
            self.quarantined_blocks = BlockSet::default();
        }
        for (stream, indexes) in
            self.supplied_blocks.intersect(&archive.store.get_missing_blocks()).iter()
        {
            self.supplied_blocks.remove(stream, indexes.clone());
            self.quarantined_blocks.insert(stream, indexes);
            self.quarantine_end_tick = self.tick_count + RETRY_INTERVAL_TICKS;
        }
        for (stream, indexes) in self.quarantined_blocks.iter() {
            self.unavailable_blocks.insert(stream, indexes);
        }
    }

    /// Returns a search for the next run of needed blocks, unless all are requested or unavailable.
    fn start_search(&self, archive: &Archive) -> Option<Search> {
        let mut skipped_blocks = self.unavailable_blocks.clone();
        for Search { first, block_count, .. } in self.fetchers.iter().flat_map(|it| &it.search) {
            skipped_blocks.insert(first.stream, first.index..first.index + *block_count as u64);
        }
        let damaged_blocks = archive.store.list_damaged_blocks();
        let missing_blocks = archive.get_missing_blocks();
        let damaged_runs = damaged_blocks
            .chunk_by(|id, next| (id.stream, id.index + 1) == (next.stream, next.index));
        let damaged_ranges = (damaged_runs.rev())
            .map(|run| (run[0].stream, run[0].index..run[0].index + run.len() as u64));
        damaged_ranges.chain(missing_blocks.iter()).find_map(|(stream, indexes)| {
            let first = skipped_blocks.skip_members(BlockId { stream, index: indexes.start });
            indexes.contains(&first.index).then(|| Search {
                first,
                block_count: (indexes.end - first.index) as usize,
                asked_count: 0,
                lacking_peers: BTreeSet::new(),
                next_index: u64::MAX,
                deadline_tick: 0,
                start_tick: self.tick_count,
            })
        })
    }
}

/// Rebuilds some blocks from `first` on, and returns whether `first` was among them.
fn rebuild_blocks(archive: &Archive, first: BlockId) -> io::Result<bool> {
    let mut is_rebuilt = false;
    for id in first.iter_from().take(MAX_REBUILT_BLOCKS) {
        let Some(block) = archive.rebuild_block(id) else { break };
        archive.store.write_blocks(id, block.as_chunks().0)?;
        is_rebuilt = true;
    }
    if is_rebuilt {
        archive.store.sync()?;
    }
    Ok(is_rebuilt)
}
