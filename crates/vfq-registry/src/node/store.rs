//! Keeps the write-ahead log, the archive and the restart mark consistent with each other.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::merkle::compute_root;

use super::recovery::get_generation;
use super::{HaltReason, IncarnationError, NodeSettings, count_ticks};
use crate::archive::blocks::BlockStore;
use crate::archive::tile_reader::TileReader;
use crate::state_machine::{Batch, SnapshotContent, StateMachine};
use crate::storage::mark::RestartMark;
use crate::storage::raft_log::{HardState, LogId, LogImage, RaftEntry, RaftLog, Snapshot};
use crate::storage::usage_marker::{KeyUsage, UsageMarker};
use crate::storage::wal::{ScrubResult, WAL_FILE_NAME, WalContents, WalWriter, load_wal};

/// The pause before the write-ahead log is read back, after it was rewritten or read back.
const SCRUB_INTERVAL_TICKS: u64 = count_ticks(5_000);
const USAGE_MARKER_INTERVAL_TICKS: u64 = count_ticks(1_000);
const TRIM_INTERVAL_TICKS: u64 = count_ticks(1_000);

/// A follower verifies the writes that it has missed before it acknowledges newer entries. It gets
/// a snapshot instead if the signed batches with those writes exceed this size.
const MAX_RETAINED_WRITE_SIZE_BYTES: usize = 2 << 20;

/// What a node knows about its disk when it starts.
pub(super) enum DiskCondition {
    /// The restart mark proves that nothing was lost.
    Current,
    /// The disk may be old. Entries up to `lost_id` are known to have been on it.
    Unproved { lost_id: LogId },
}

/// The end of the history that a node has applied.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub(crate) struct AppliedPosition {
    applied_id: LogId,
    tree_size: u64,
    root: Hash,
}

pub(super) struct Store {
    pub settings: Arc<NodeSettings>,
    pub machine: StateMachine,
    /// The state at the latest signed checkpoint that this incarnation knows. A peer accepts no
    /// other snapshot, so the log keeps every later entry.
    pub signed_content: SnapshotContent,
    /// The applied index of the snapshot at the start of the write-ahead log.
    snapshot_index: u64,
    /// Whether that snapshot is still the one that was loaded, which may lack a checkpoint.
    has_loaded_snapshot: bool,
    wal: WalWriter,
    ticks_until_scrub: u64,
    next_trim_tick: u64,
    tick_count: u64,
}

impl Store {
    /// Loads the disk and applies the committed entries. It leaves the write-ahead log and the
    /// mark unchanged, so a node that crashes in recovery finds the same condition again.
    pub fn open(
        settings: Arc<NodeSettings>,
    ) -> Result<(Self, RaftLog, DiskCondition), IncarnationError> {
        let contents = load_wal(&settings.data_directory)?;
        let usage = settings.usage_marker.as_ref().map(UsageMarker::read_usage).transpose()?;
        let condition = match RestartMark::read(&settings.mark_directory, &settings.mark_name) {
            Some(mark) if mark.matches_wal(&contents) => DiskCondition::Current,
            Some(mark) => DiskCondition::Unproved { lost_id: mark.last_id },
            None => DiskCondition::Unproved { lost_id: compute_lost_id(usage, &contents) },
        };
        let blocks = Arc::new(BlockStore::new(settings.data_directory.clone()));
        blocks.load_cold_blocks()?;
        let signed_content = match &contents.snapshot {
            Some(snapshot) => SnapshotContent::decode(snapshot).map_err(io::Error::other)?,
            None => StateMachine::from_genesis(&settings.genesis, blocks.clone())?
                .get_snapshot_content(),
        };
        let mut machine = StateMachine::from_content(&signed_content, blocks);
        if machine.state.network() != settings.genesis.body.network() {
            return Err(IncarnationError::Halt(HaltReason::WrongNetwork));
        }
        machine.archive.load_block_sets(contents.requires_missing_list)?;
        let log = contents.log;
        let is_committed = |entry: &&RaftEntry| entry.id.index <= log.hard_state.commit_index;
        for entry in log.iter_after(machine.applied_id.index).take_while(is_committed) {
            machine.apply_entry(entry)?;
        }
        let store = Self {
            settings,
            machine,
            snapshot_index: signed_content.last_id.index,
            has_loaded_snapshot: true,
            signed_content,
            wal: WalWriter::default(),
            ticks_until_scrub: SCRUB_INTERVAL_TICKS,
            next_trim_tick: 0,
            tick_count: 0,
        };
        Ok((store, log, condition))
    }

    /// Makes durable the hard state of `log` and `entries`, which are its last entries.
    pub fn append_entries(&mut self, log: &RaftLog, entries: &[RaftEntry]) -> io::Result<()> {
        self.wal.append_update(log.hard_state, entries)?;
        self.write_mark(log)
    }

    /// Replaces the write-ahead log with `signed_content` and the later entries of `log`.
    pub fn rewrite_wal(&mut self, log: &RaftLog) -> io::Result<()> {
        // The entries that could recreate the blocks are about to be deleted.
        self.machine.archive.store.sync()?;
        let (content, applied_id) = (&self.signed_content, self.signed_content.last_id);
        self.wal.replace_file(&self.settings.data_directory, content, applied_id, log)?;
        // A key can be on a read-only mount, which must not stop the node.
        if let Some(marker) = &self.settings.usage_marker
            && let Err(error) = marker.record_first_use(applied_id)
        {
            tracing::warn!(%error, "after a reboot, this node cannot prove that its data_directory is current");
        }
        self.has_loaded_snapshot &= self.snapshot_index == applied_id.index;
        self.snapshot_index = applied_id.index;
        self.ticks_until_scrub = SCRUB_INTERVAL_TICKS;
        self.write_mark(log)
    }

    /// Continues from a peer's `snapshot`, without the blocks that it refers to. The caller then
    /// discards `log` and calls [`Self::rewrite_wal`].
    pub fn install_snapshot(&mut self, snapshot: &Snapshot, log: &RaftLog) -> io::Result<()> {
        let held = self.machine.archive.clone();
        // These entries may have committed with this node's acknowledgment. They stay on the disk
        // as unconfirmed blocks, so that a snapshot never reduces the number of copies of a block.
        let is_same_history = self.has_generation_of(snapshot.last_id);
        let skipped_entries = log.iter_after(self.machine.applied_id.index);
        for entry in skipped_entries
            .take_while(|entry| is_same_history && entry.id.index <= snapshot.last_id.index)
        {
            self.machine.apply_entry(entry)?;
        }
        self.signed_content = SnapshotContent::decode(snapshot).map_err(io::Error::other)?;
        self.machine = StateMachine::from_content(&self.signed_content, held.store.clone());
        match is_same_history {
            true => self.machine.archive.mark_missing_after(&held.head),
            false => self.machine.archive.mark_missing_unless_shared(&held),
        }
        // The indexes of two generations are unrelated.
        self.snapshot_index = self.snapshot_index.min(snapshot.last_id.index);
        self.machine.archive.store.load_cold_blocks()
    }

    /// Compacts the write-ahead log at the first checkpoint, and if it has outgrown its limit. `log`
    /// keeps the entries since the previous snapshot, so that a follower that lags a little needs
    /// no snapshot.
    pub fn compact_if_due(&mut self, log: &mut RaftLog) -> io::Result<()> {
        let has_first_checkpoint =
            self.has_loaded_snapshot && self.signed_content.last_id.index > self.snapshot_index;
        if !has_first_checkpoint && !self.wal.has_grown_by(self.settings.compaction_size_bytes) {
            return Ok(());
        }
        log.compact(self.snapshot_index);
        self.rewrite_wal(log)
    }

    /// At intervals, discards the entries of `log` that `signed_content` covers, apart from those
    /// within the latest [`MAX_RETAINED_WRITE_SIZE_BYTES`] of writes. The disk is unchanged.
    ///
    /// Entries after `max_index` stay too. Returns the index that applies without that limit.
    pub fn trim_log_if_due(&mut self, log: &mut RaftLog, max_index: u64) -> Option<u64> {
        if self.tick_count < self.next_trim_tick {
            return None;
        }
        self.next_trim_tick = self.tick_count + TRIM_INTERVAL_TICKS;
        let mut size_bytes = 0;
        let last_discarded = (log.iter_after(0).rev())
            .filter(|entry| entry.id.index <= self.signed_content.last_id.index)
            .filter(|entry| Batch::has_writes(&entry.data))
            .find(|entry| {
                size_bytes += entry.data.len();
                size_bytes > MAX_RETAINED_WRITE_SIZE_BYTES
            });
        let index = last_discarded.map_or(0, |entry| entry.id.index);
        log.compact(index.min(max_index));
        Some(index)
    }

    /// Reads the write-ahead log back at intervals, and rewrites it from memory if it is damaged.
    /// Also updates the usage marker.
    pub fn tick(&mut self, log: &RaftLog) -> io::Result<()> {
        self.tick_count += 1;
        if let Some(marker) = &self.settings.usage_marker
            && self.tick_count.is_multiple_of(USAGE_MARKER_INTERVAL_TICKS)
        {
            // `rewrite_wal` warns of a key directory that is not writable.
            let _ = marker.write_committed_id(self.machine.applied_id);
        }
        if self.ticks_until_scrub > 1 {
            self.ticks_until_scrub -= 1;
            return Ok(());
        }
        match self.wal.scrub_next_part(&self.settings.data_directory) {
            ScrubResult::Unfinished => {}
            ScrubResult::Intact => self.ticks_until_scrub = SCRUB_INTERVAL_TICKS,
            ScrubResult::Damaged => {
                tracing::warn!("{WAL_FILE_NAME} is damaged; rewriting it from memory");
                self.rewrite_wal(log)?;
            }
        }
        Ok(())
    }

    /// Returns the log for a node at `position`. The snapshot has no data if that node has applied
    /// at least `signed_content`.
    pub fn build_image(&self, log: &RaftLog, position: &AppliedPosition) -> LogImage {
        let last_id = position.applied_id;
        let snapshot = match last_id >= self.signed_content.last_id && log.contains_id(last_id) {
            true => Snapshot { last_id, ..Snapshot::default() },
            false => self.signed_content.build_snapshot(),
        };
        let commit_index = log.hard_state.commit_index.max(snapshot.last_id.index);
        let entries = log.iter_after(snapshot.last_id.index).cloned().collect();
        LogImage { hard_state: HardState { commit_index, ..log.hard_state }, snapshot, entries }
    }

    /// Returns what this node has applied of the history that ends at `last_id`. Of a later
    /// generation's, that may be nothing.
    pub fn get_position(&self, last_id: LogId) -> AppliedPosition {
        if !self.has_generation_of(last_id) {
            return AppliedPosition {
                applied_id: LogId::default(),
                tree_size: 0,
                root: Hash::ZERO,
            };
        }
        let frontier = &self.machine.archive.head.frontier;
        AppliedPosition {
            applied_id: self.machine.applied_id,
            tree_size: frontier.size(),
            root: frontier.root(),
        }
    }

    /// Returns whether this node's history contains another node's `position`. That is false only
    /// if a majority has lost entries without noticing.
    pub fn contains_position(&self, log: &RaftLog, position: &AppliedPosition) -> bool {
        let archive = &self.machine.archive;
        // Every history starts with the genesis, so an empty node depends on no tile.
        if position.applied_id == LogId::default() {
            return true;
        }
        if position.tree_size <= archive.head.frontier.size() {
            // If a tile is lost, Raft has still replaced no committed entry.
            let root = compute_root(&TileReader::new(archive), position.tree_size);
            return root.ok().is_none_or(|root| root == position.root);
        }
        log.iter_after(self.machine.applied_id.index).any(|entry| entry.id == position.applied_id)
    }

    fn has_generation_of(&self, id: LogId) -> bool {
        get_generation(self.machine.applied_id.term) == get_generation(id.term)
    }

    fn write_mark(&self, log: &RaftLog) -> io::Result<()> {
        RestartMark::from(log).write(&self.settings.mark_directory, &self.settings.mark_name)
    }
}

/// Returns the last entry that may have been on a disk without a restart mark. `usage` is `None` only
/// in a simulation.
fn compute_lost_id(usage: Option<KeyUsage>, contents: &WalContents) -> LogId {
    match usage {
        _ if contents.is_damaged || contents.is_copied => LogId::MAX,
        Some(KeyUsage::Used(id)) if contents.snapshot.is_some() => id,
        Some(KeyUsage::Unused) if contents.log.get_last_id() == LogId::default() => {
            LogId::default()
        }
        Some(_) if !contents.predates_usage_marker => LogId::MAX,
        _ => LogId::default(),
    }
}

#[cfg(test)]
mod tests {
    use vfq_replica::testing::{build_genesis, derive_key};

    use super::*;
    use crate::archive::block_id::BlockId;
    use crate::state_machine::Batch;
    use crate::storage::memory_disk::MemoryDisk;

    fn open_empty_store() -> Store {
        let genesis = build_genesis(0);
        let settings = NodeSettings {
            node_index: 0,
            secret_key: derive_key("registry", 0),
            key_set: genesis.key_set.clone(),
            genesis: Arc::new(genesis.sign(&derive_key("steward", 0))),
            min_signature_count: 3,
            compaction_size_bytes: usize::MAX,
            data_directory: Arc::new(MemoryDisk::default()).to_directory(),
            mark_directory: Arc::new(MemoryDisk::default()).to_directory(),
            usage_marker: None,
            mark_name: "mark".to_owned(),
        };
        Store::open(Arc::new(settings)).ok().unwrap().0
    }

    #[test]
    fn snapshot_keeps_the_blocks_of_acknowledged_entries_only_if_they_committed() {
        let build_entry = |index, root_byte| {
            let batch = Batch { nonce_roots: vec![Hash([root_byte; 32])], ..Batch::default() };
            RaftEntry { id: LogId { term: 1, index }, data: batch.encode().into() }
        };
        let mut leader = open_empty_store();
        for index in 1..=1_100 {
            leader.machine.apply_entry(&build_entry(index, 0)).unwrap();
        }
        for root_byte in [0, 1] {
            let (mut follower, mut log) = (open_empty_store(), RaftLog::default());
            let entries = Vec::from_iter((1..=1_100).map(|index| build_entry(index, root_byte)));
            assert!(log.update(log.hard_state, &entries));
            let snapshot = leader.machine.get_snapshot_content().build_snapshot();
            follower.install_snapshot(&snapshot, &log).unwrap();
            let (archive, mut rebuilt_count) = (&follower.machine.archive, 0);
            // The offsets follow from the entries that the first pass confirms.
            let missing_blocks = archive.get_missing_blocks();
            for (stream, indexes) in missing_blocks.iter().chain(missing_blocks.iter()) {
                for id in indexes.map(|index| BlockId { stream, index }) {
                    let Some(block) = archive.rebuild_block(id) else { continue };
                    assert_eq!(block, leader.machine.archive.store.read_block(id).unwrap());
                    archive.store.write_blocks(id, block.as_chunks().0).unwrap();
                    rebuilt_count += 1;
                }
            }
            assert_eq!(rebuilt_count > 0, root_byte == 0);
            assert_eq!(archive.get_missing_blocks().iter().count() == 0, root_byte == 0);
        }
    }
}
