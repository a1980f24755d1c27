//! The restart mark: a summary of the write-ahead log, kept in volatile storage.
//!
//! No backup contains the mark and a reboot erases it. A disk that matches it therefore holds
//! everything that the node ever told a peer, and the node can skip recovery.

use std::io;

use serde::{Deserialize, Serialize};

use super::disk::Disk;
use super::raft_log::{LogId, RaftLog};
use super::wal::{WalContents, encode_record, read_record};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub term: u64,
    pub vote: u64,
    pub last_id: LogId,
}

impl Mark {
    /// Returns `None` if the mark is absent or unreadable.
    pub fn read(disk: &dyn Disk, name: &str) -> Option<Self> {
        read_record(&mut disk.read_file(name).ok()??.as_slice())
    }

    /// Call this after the state is durable, and before any message that depends on it is sent.
    pub fn write(&self, disk: &dyn Disk, name: &str) -> io::Result<()> {
        disk.write_at(name, 0, &encode_record(self))
    }

    /// Returns whether this mark proves `contents` current.
    pub fn matches_wal(&self, contents: &WalContents) -> bool {
        !contents.is_damaged
            && (*self == Self::from(&contents.log) || Some(*self) == contents.previous_mark)
    }
}

impl From<&RaftLog> for Mark {
    fn from(log: &RaftLog) -> Self {
        Self { term: log.hard_state.term, vote: log.hard_state.vote, last_id: log.get_last_id() }
    }
}
