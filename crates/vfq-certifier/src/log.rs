//! The replay of the log, and its copy on disk.
//!
//! The copy is divided into segments. Each starts with a snapshot, whose size names the file.

use std::path::Path;

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::SignedCheckpoint;
use vfq_core::encoding::decode;
use vfq_core::entry::Entry;
use vfq_core::merkle::{Frontier, LogHasher, TreeHasher};
use vfq_core::sync::SealedCheckpoint;
use vfq_files::FileError;
use vfq_files::record_log::scan_records;
use vfq_replica::{ReplayError, Replica, SealedReplica};
use vfq_verify::{SyncError, Trust, verify_sealed_state};

/// A record of a segment. Nothing in it is verified.
#[derive(Serialize, Deserialize)]
pub enum LogRecord {
    Snapshot(Box<(SealedCheckpoint, Replica, Frontier<LogHasher>)>),
    /// The leaves up to a checkpoint.
    Entries(Vec<Vec<u8>>, Box<SignedCheckpoint>),
}

/// The state at the end of a part of the log.
#[derive(Clone)]
pub struct Replay {
    pub sealed: SealedReplica,
    pub frontier: Frontier<LogHasher>,
}

#[derive(Debug, thiserror::Error)]
pub enum LogError {
    #[error(transparent)]
    Replay(#[from] ReplayError),
    #[error(transparent)]
    Verification(#[from] SyncError),
    #[error("the log does not match the checkpoint of size {0}")]
    Mismatch(u64),
}

impl Replay {
    /// Verifies a snapshot, including the parts that are outside the state root.
    pub fn from_snapshot(
        trust: &Trust,
        (checkpoint, state, frontier): (SealedCheckpoint, Replica, Frontier<LogHasher>),
    ) -> Result<Self, LogError> {
        let replay = Self { sealed: SealedReplica { checkpoint, state }, frontier };
        replay.verify_checkpoint(trust)?;
        let SealedReplica { checkpoint, state } = &replay.sealed;
        trust.verify_root_signatures(state)?;
        if checkpoint.seal.nonce_roots.last() != Some(&state.compute_admission_digest()) {
            return Err(LogError::Mismatch(checkpoint.size()));
        }
        Ok(replay)
    }

    pub fn to_snapshot(&self) -> LogRecord {
        let SealedReplica { checkpoint, state } = self.sealed.clone();
        LogRecord::Snapshot((checkpoint, state, self.frontier.clone()).into())
    }

    /// Returns the replay after `leaves`, and passes `visit` each entry with the state and the log
    /// after it. Neither is verified until [`Self::verify_checkpoint`] succeeds.
    pub fn apply_leaves(
        &self,
        leaves: &[Vec<u8>],
        signed: SignedCheckpoint,
        mut visit: impl FnMut(&Entry, &Replica, &Frontier<LogHasher>),
    ) -> Result<Self, LogError> {
        let (mut state, mut frontier) = (self.sealed.state.clone(), self.frontier.clone());
        let (mut last_entry, mut seal_proof) = (None, Vec::new());
        for leaf in leaves {
            // The siblings of a last leaf are the frontier before it.
            seal_proof.splice(.., frontier.hashes().iter().rev().copied());
            frontier.push(LogHasher::hash_leaf(leaf));
            last_entry = state.replay_leaf(leaf)?.inspect(|entry| visit(entry, &state, &frontier));
        }
        let Some(Entry::Seal(seal)) = last_entry else {
            return Err(LogError::Mismatch(signed.body.size));
        };
        let checkpoint = SealedCheckpoint { signed, seal, seal_proof };
        Ok(Self { sealed: SealedReplica { checkpoint, state }, frontier })
    }

    /// Checks that the registry has signed this state, and every leaf that led to it.
    pub fn verify_checkpoint(&self, trust: &Trust) -> Result<(), LogError> {
        let verified = verify_sealed_state(trust, &self.sealed)?;
        if (verified.size(), verified.root()) != (self.frontier.size(), self.frontier.root()) {
            return Err(LogError::Mismatch(verified.size()));
        }
        Ok(())
    }
}

/// Passes each record of a segment to `visit` until that returns `None`, or a record is unreadable.
pub fn read_segment(directory: &Path, size: u64, mut visit: impl FnMut(LogRecord) -> Option<()>) {
    let path = directory.join(size.to_string());
    // The caller sees from the visited records how much of the log it has.
    let _ = scan_records(&path, |_, payload| {
        let result = decode(payload).ok().and_then(&mut visit);
        result.ok_or_else(|| FileError::invalid(&path, "the reader has stopped"))
    });
}
