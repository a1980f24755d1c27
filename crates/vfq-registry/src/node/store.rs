//! Keeps the write-ahead log, the archive and the restart mark consistent with each other.

use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::merkle::compute_root;

use super::{HaltReason, NodeSettings, Stop, count_ticks};
use crate::archive::ArchiveError;
use crate::archive::blocks::BlockStore;
use crate::archive::tile_reader::TileReader;
use crate::state_machine::StateMachine;
use crate::storage::mark::Mark;
use crate::storage::raft_log::{LogId, LogImage, RaftEntry, RaftLog};
use crate::storage::wal::{ScrubResult, WAL_FILE_NAME, WalWriter, load_wal};

/// The pause before the write-ahead log is read back, after it was rewritten or read back.
const SCRUB_INTERVAL_TICKS: u64 = count_ticks(5_000);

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
    /// The applied index of the snapshot at the start of the write-ahead log.
    snapshot_index: u64,
    wal: WalWriter,
    ticks_until_scrub: u64,
}

impl Store {
    /// Loads the disk and applies the committed entries. It leaves the write-ahead log and the
    /// mark unchanged, so a node that crashes in recovery finds the same condition again.
    pub fn open(settings: Arc<NodeSettings>) -> Result<(Self, RaftLog, DiskCondition), Stop> {
        let contents = load_wal(&*settings.disk)?;
        let condition = match Mark::read(&*settings.mark_disk, &settings.mark_name) {
            Some(mark) if mark.matches_wal(&contents) => DiskCondition::Current,
            Some(mark) => DiskCondition::Unproved { lost_id: mark.last_id },
            None if contents.is_damaged => DiskCondition::Unproved { lost_id: LogId::MAX },
            None => DiskCondition::Unproved { lost_id: LogId::default() },
        };
        let blocks = Arc::new(BlockStore::new(settings.disk.clone()));
        let mut machine = match &contents.snapshot {
            Some(snapshot) => StateMachine::from_snapshot(snapshot, blocks)?,
            None => StateMachine::from_genesis(&settings.genesis, blocks)?,
        };
        if machine.state.network() != settings.genesis.body.network() {
            return Err(Stop::Halt(HaltReason::WrongNetwork));
        }
        let log = contents.log;
        let is_committed = |entry: &&RaftEntry| entry.id.index <= log.hard_state.commit_index;
        for entry in log.iter_after(machine.applied_id.index).take_while(is_committed) {
            machine.apply_entry(entry)?;
        }
        let store = Self {
            settings,
            machine,
            snapshot_index: 0,
            wal: WalWriter::default(),
            ticks_until_scrub: SCRUB_INTERVAL_TICKS,
        };
        Ok((store, log, condition))
    }

    /// Makes durable the hard state of `log` and `entries`, which are its last entries.
    pub fn append_entries(&mut self, log: &RaftLog, entries: &[RaftEntry]) -> io::Result<()> {
        self.wal.append_update(&*self.settings.disk, log.hard_state, entries)?;
        self.write_mark(log)
    }

    /// Replaces the write-ahead log with a snapshot and the unapplied entries of `log`.
    pub fn rewrite_wal(&mut self, log: &RaftLog) -> io::Result<()> {
        // The entries that could recreate the blocks are about to be deleted.
        self.machine.archive.store.sync()?;
        let (state, applied_id) = (self.machine.get_snapshot_content(), self.machine.applied_id);
        self.wal.replace_file(&*self.settings.disk, &state, applied_id, log)?;
        self.snapshot_index = applied_id.index;
        self.ticks_until_scrub = SCRUB_INTERVAL_TICKS;
        self.write_mark(log)
    }

    /// Compacts the write-ahead log if it has outgrown its limit. `log` keeps the entries since
    /// the previous snapshot, so that a follower that lags a little needs no snapshot.
    pub fn compact_if_due(&mut self, log: &mut RaftLog) -> io::Result<()> {
        if !self.wal.has_grown_by(self.settings.compaction_size_bytes) {
            return Ok(());
        }
        log.compact(self.snapshot_index);
        self.rewrite_wal(log)
    }

    /// Reads the write-ahead log back at intervals, and rewrites it from memory if it is damaged.
    pub fn tick(&mut self, log: &RaftLog) -> io::Result<()> {
        if self.ticks_until_scrub > 1 {
            self.ticks_until_scrub -= 1;
            return Ok(());
        }
        match self.wal.scrub_next_part(&*self.settings.disk) {
            ScrubResult::Unfinished => {}
            ScrubResult::Intact => self.ticks_until_scrub = SCRUB_INTERVAL_TICKS,
            ScrubResult::Damaged => {
                tracing::warn!("{WAL_FILE_NAME} is damaged; rewriting it from memory");
                self.rewrite_wal(log)?;
            }
        }
        Ok(())
    }

    pub fn build_image(&self, log: &RaftLog) -> LogImage {
        LogImage {
            hard_state: log.hard_state,
            snapshot: self.machine.build_snapshot(),
            entries: log.iter_after(self.machine.applied_id.index).cloned().collect(),
        }
    }

    pub fn get_position(&self) -> AppliedPosition {
        let frontier = &self.machine.archive.head.frontier;
        AppliedPosition {
            applied_id: self.machine.applied_id,
            tree_size: frontier.size(),
            root: frontier.root(),
        }
    }

    /// Returns whether this node's history contains another node's `position`. That is false only
    /// after a disaster recovery that lost committed entries.
    pub fn contains_position(
        &self,
        log: &RaftLog,
        position: &AppliedPosition,
    ) -> Result<bool, ArchiveError> {
        let archive = &self.machine.archive;
        if position.tree_size <= archive.head.frontier.size() {
            return Ok(
                compute_root(&TileReader::new(archive), position.tree_size)? == position.root
            );
        }
        Ok(log
            .iter_after(self.machine.applied_id.index)
            .any(|entry| entry.id == position.applied_id))
    }

    fn write_mark(&self, log: &RaftLog) -> io::Result<()> {
        Mark::from(log).write(&*self.settings.mark_disk, &self.settings.mark_name)
    }
}
