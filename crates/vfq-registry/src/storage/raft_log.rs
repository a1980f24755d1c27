//! The Raft state of a node, in memory and in the form in which it is stored and sent.

use std::collections::VecDeque;

use bytes::Bytes;
use raft::{GetEntriesContext, RaftState, StorageError, eraftpb};
use serde::{Deserialize, Serialize};

/// Identifies a Raft entry and, by log matching, all entries before it. The greater of two logs'
/// last ids belongs to the more up-to-date log.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogId {
    pub term: u64,
    pub index: u64,
}

impl LogId {
    pub const MAX: Self = Self { term: u64::MAX, index: u64::MAX };
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RaftEntry {
    pub id: LogId,
    /// An encoded batch, or nothing in the first entry of a term.
    pub data: Bytes,
}

#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct HardState {
    pub term: u64,
    /// The Raft id that received this node's vote in `term`, or 0.
    pub vote: u64,
    pub commit_index: u64,
}

/// The encoded state machine after the entry `last_id`.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Snapshot {
    pub last_id: LogId,
    pub data: Bytes,
}

/// All of a node's Raft state.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct LogImage {
    pub hard_state: HardState,
    pub snapshot: Snapshot,
    /// The entries after `snapshot`.
    pub entries: Vec<RaftEntry>,
}

/// The hard state and the entries that are not yet compacted.
#[derive(Clone, Debug, Default, PartialEq, Eq)]
pub(crate) struct RaftLog {
    pub hard_state: HardState,
    /// The id of the entry before `entries`.
    base_id: LogId,
    entries: VecDeque<RaftEntry>,
}

impl RaftLog {
    /// Creates a log whose entries up to `base_id` are compacted.
    pub fn new(hard_state: HardState, base_id: LogId) -> Self {
        Self { hard_state, base_id, entries: VecDeque::new() }
    }

    /// Returns `None` unless the entries of `image` follow its snapshot without a gap and reach
    /// its commit index.
    pub fn from_image(image: &LogImage) -> Option<Self> {
        let mut log = Self::new(image.hard_state, image.snapshot.last_id);
        log.update(image.hard_state, &image.entries).then_some(log)
    }

    pub fn get_last_id(&self) -> LogId {
        self.entries.back().map_or(self.base_id, |entry| entry.id)
    }

    /// Iterates over the retained entries whose index exceeds `index`.
    pub fn iter_after(&self, index: u64) -> impl DoubleEndedIterator<Item = &RaftEntry> {
        self.entries.range(self.count_entries_through(index)..)
    }

    /// Sets the hard state and replaces the log from the first of `entries` on. Returns `false`
    /// and changes nothing if that would leave a gap, or the commit index outside the log.
    #[must_use]
    pub fn update(&mut self, hard_state: HardState, entries: &[RaftEntry]) -> bool {
        let kept_count = entries.first().map_or(self.entries.len(), |first| {
            self.count_entries_through(first.id.index.saturating_sub(1))
        });
        let mut last_index = self.base_id.index + kept_count as u64;
        for entry in entries {
            if last_index.checked_add(1) != Some(entry.id.index) {
                return false;
            }
            last_index = entry.id.index;
        }
        if !(self.base_id.index..=last_index).contains(&hard_state.commit_index) {
            return false;
        }
        self.hard_state = hard_state;
        self.entries.truncate(kept_count);
        self.entries.extend(entries.iter().cloned());
        true
    }

    /// Discards the entries after `index`, which must be committed.
    pub fn truncate_after(&mut self, index: u64) {
        self.entries.truncate(self.count_entries_through(index));
    }

    /// Returns whether `id` is that of a retained entry, or of the entry before them.
    pub fn contains_id(&self, id: LogId) -> bool {
        let entry = self.iter_after(id.index.saturating_sub(1)).next();
        id == self.base_id || entry.is_some_and(|entry| entry.id == id)
    }

    /// Discards the entries up to and including `index`.
    pub fn compact(&mut self, index: u64) {
        let count = self.count_entries_through(index);
        if let Some(entry) = self.entries.drain(..count).next_back() {
            self.base_id = entry.id;
        }
    }

    fn count_entries_through(&self, index: u64) -> usize {
        index.saturating_sub(self.base_id.index).min(self.entries.len() as u64) as usize
    }
}

/// Presents a [`RaftLog`] to the Raft library.
pub(crate) struct RaftStorage {
    pub log: RaftLog,
    /// The voters and the learners of the applied state.
    pub conf_state: eraftpb::ConfState,
}

impl Snapshot {
    /// Converts the snapshot, whose state has the nodes `conf_state`, to the library's type.
    pub fn into_library(self, conf_state: eraftpb::ConfState) -> eraftpb::Snapshot {
        let mut converted = eraftpb::Snapshot { data: self.data, ..Default::default() };
        let metadata = converted.mut_metadata();
        metadata.index = self.last_id.index;
        metadata.term = self.last_id.term;
        metadata.set_conf_state(conf_state);
        converted
    }
}

impl raft::Storage for RaftStorage {
    fn initial_state(&self) -> raft::Result<RaftState> {
        let HardState { term, vote, commit_index } = self.log.hard_state;
        let hard_state =
            eraftpb::HardState { term, vote, commit: commit_index, ..Default::default() };
        Ok(RaftState::new(hard_state, self.conf_state.clone()))
    }

    fn entries(
        &self,
        low: u64,
        high: u64,
        max_size: impl Into<Option<u64>>,
        _: GetEntriesContext,
    ) -> raft::Result<Vec<eraftpb::Entry>> {
        if low <= self.log.base_id.index {
            return Err(StorageError::Compacted.into());
        }
        let range = self.log.iter_after(low - 1).take((high - low) as usize);
        let mut entries = range.cloned().map(eraftpb::Entry::from).collect();
        raft::util::limit_size(&mut entries, max_size.into());
        Ok(entries)
    }

    fn term(&self, index: u64) -> raft::Result<u64> {
        match index.checked_sub(self.log.base_id.index) {
            None => Err(StorageError::Compacted.into()),
            Some(0) => Ok(self.log.base_id.term),
            Some(_) => {
                Ok(self.log.iter_after(index - 1).next().ok_or(StorageError::Unavailable)?.id.term)
            }
        }
    }

    fn first_index(&self) -> raft::Result<u64> {
        Ok(self.log.base_id.index + 1)
    }

    fn last_index(&self) -> raft::Result<u64> {
        Ok(self.log.get_last_id().index)
    }

    /// Returns a placeholder. The replica substitutes a snapshot of its state machine, which is
    /// at least as recent, when it sends the message.
    fn snapshot(&self, _request_index: u64, _to: u64) -> raft::Result<eraftpb::Snapshot> {
        let placeholder = Snapshot { last_id: self.log.base_id, data: Bytes::new() };
        Ok(placeholder.into_library(self.conf_state.clone()))
    }
}

impl From<RaftEntry> for eraftpb::Entry {
    fn from(entry: RaftEntry) -> Self {
        Self { term: entry.id.term, index: entry.id.index, data: entry.data, ..Default::default() }
    }
}

impl From<eraftpb::Entry> for RaftEntry {
    fn from(entry: eraftpb::Entry) -> Self {
        Self { id: LogId { term: entry.term, index: entry.index }, data: entry.data }
    }
}

impl From<eraftpb::HardState> for HardState {
    fn from(state: eraftpb::HardState) -> Self {
        Self { term: state.term, vote: state.vote, commit_index: state.commit }
    }
}

impl From<&eraftpb::Snapshot> for Snapshot {
    fn from(snapshot: &eraftpb::Snapshot) -> Self {
        let eraftpb::SnapshotMetadata { term, index, .. } = *snapshot.get_metadata();
        Self { last_id: LogId { term, index }, data: snapshot.data.clone() }
    }
}
