//! The restart mark: a summary of the write-ahead log, kept in volatile storage.
//!
//! No backup contains the mark and a reboot erases it. A disk that matches it therefore holds
//! everything that the node ever told a peer, and the node can skip recovery.

use std::io;

use serde::{Deserialize, Serialize};
use vfq_core::encoding::encode;

use super::directory::{Directory, decode_record, frame_record};
use super::raft_log::{LogId, RaftLog};

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct RestartMark {
    pub term: u64,
    pub vote: u64,
    pub last_id: LogId,
}

impl RestartMark {
    /// Returns `None` if the mark is absent or unreadable.
    pub fn read(directory: &Directory, name: &str) -> Option<Self> {
        decode_record(&directory.read_file(name).ok()??)
    }

    /// Call this after the state is durable, and before any message that depends on it is sent.
    pub fn write(&self, directory: &Directory, name: &str) -> io::Result<()> {
        directory.write_at(name, 0, &frame_record(&encode(self)))
    }
}

impl From<&RaftLog> for RestartMark {
    fn from(log: &RaftLog) -> Self {
        Self { term: log.hard_state.term, vote: log.hard_state.vote, last_id: log.get_last_id() }
    }
}
