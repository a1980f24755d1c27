//! Replays the registry log and compares checkpoints, to detect a registry that misbehaves.
//!
//! Clients trust a quorum's signatures for the admission rules and for a single history. A monitor
//! checks both. It needs only the trust file and read access to the log, and it blames the registry
//! only for what a quorum has signed.

mod replay;
mod source;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::sync::PrefixProof;
use vfq_replica::{ReplayError, Replica};
use vfq_verify::{CheckpointError, ForkEvidence, Trust, VerifiedCheckpoint};

use crate::replay::Replay;

pub use crate::source::{HttpSource, LogSource, SourceError, Tiles};

/// Follows one history of the log.
#[derive(Debug)]
pub struct Monitor {
    trust: Trust,
    /// The checkpoint of the leaves in `replay`.
    checkpoint: Option<VerifiedCheckpoint>,
    replay: Replay,
}

/// What a monitor stores to continue later without replaying the log again.
#[derive(Debug, Serialize, Deserialize)]
pub struct Progress {
    checkpoint: SignedCheckpoint,
    replay: Replay,
}

/// Misbehaviour that a quorum of the registry has signed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Violation {
    #[error("the registry has forked: {0}")]
    Fork(Box<ForkEvidence>),
    #[error("the registry signed an invalid leaf at log index {index}: {error}")]
    InvalidLeaf { index: u64, error: ReplayError },
    #[error("the registry signed a checkpoint of size {size} that does not end on a seal")]
    UnsealedCheckpoint { size: u64 },
}

/// The reason that a check did not pass.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum MonitorError {
    /// The registry has misbehaved.
    #[error(transparent)]
    Violation(#[from] Violation),
    /// The check could not be made, which says nothing about the registry.
    #[error(transparent)]
    Source(#[from] SourceError),
}

impl Monitor {
    /// Creates a monitor that starts at the genesis.
    pub fn new(trust: Trust) -> Self {
        Self { trust, checkpoint: None, replay: Replay::default() }
    }

    /// Creates a monitor that continues from the result of [`Self::get_progress`], or starts at the
    /// genesis if `trust` accepts a later epoch.
    pub fn resume(trust: Trust, progress: Progress) -> Result<Self, CheckpointError> {
        if progress.checkpoint.epoch_number() < trust.epoch {
            return Ok(Self::new(trust));
        }
        let checkpoint = Some(VerifiedCheckpoint::verify(&trust, &progress.checkpoint)?);
        Ok(Self { trust, checkpoint, replay: progress.replay })
    }

    /// Returns what [`Self::resume`] needs, or `None` before the first replay.
    pub fn get_progress(&self) -> Option<Progress> {
        Some(Progress {
            checkpoint: self.checkpoint()?.signed().clone(),
            replay: self.replay.clone(),
        })
    }

    /// Returns the checkpoint up to which the log has been replayed.
    pub fn checkpoint(&self) -> Option<&VerifiedCheckpoint> {
        self.checkpoint.as_ref()
    }

    /// Returns the state at that checkpoint.
    pub fn state(&self) -> Option<&Replica> {
        self.replay.state.as_ref()
    }

    /// Returns the number of seals whose state root has been recomputed.
    pub fn seal_count(&self) -> u64 {
        self.replay.seal_count
    }

    /// Checks the latest checkpoint of `source`, replays any new leaves, and returns its size.
    ///
    /// If `source` lags, one of `all_sources` must serve the tiles of the replayed log.
    pub fn check_source<S: LogSource>(
        &mut self,
        source: &S,
        all_sources: &[S],
    ) -> Result<u64, MonitorError> {
        let note =
            String::from_utf8(source.read_file("checkpoint")?).map_err(build_source_error)?;
        let tree_size = Checkpoint::parse_note(&note).map_err(build_source_error)?.size;
        if tree_size > self.replay.frontier.size() {
            self.replay_leaves(&note, &Tiles { source, tree_size })?;
        } else {
            self.check_checkpoint(&self.verify_note(&note, tree_size, &self.replay)?, all_sources)?;
        }
        Ok(tree_size)
    }

    /// Checks that `checkpoint`, such as a saved answer's, is a prefix of the replayed log.
    pub fn check_checkpoint(
        &self,
        checkpoint: &VerifiedCheckpoint,
        sources: &[impl LogSource],
    ) -> Result<(), MonitorError> {
        let (size, tree_size) = (checkpoint.size(), self.replay.frontier.size());
        let replayed = self.checkpoint().filter(|_| size <= tree_size).ok_or_else(|| {
            SourceError(format!(
                "checkpoint size {size} exceeds the {tree_size} leaves that the sources serve"
            ))
        })?;
        let mut result = Err(build_source_error("no source was given").into());
        for source in sources {
            result = compare_checkpoints(checkpoint, replayed, source);
            if !matches!(result, Err(MonitorError::Source(_))) {
                break;
            }
        }
        result
    }

    /// Replays the leaves up to the checkpoint in `note`. An error leaves the monitor unchanged.
    fn replay_leaves(&mut self, note: &str, tiles: &Tiles) -> Result<(), MonitorError> {
        let mut replay = self.replay.clone();
        while replay.frontier.size() < tiles.tree_size {
            let was_valid = replay.violation.is_none();
            for leaf in tiles.read_leaves(replay.frontier.size())? {
                replay.push_leaf(&self.trust, &leaf);
            }
            if was_valid && replay.violation.is_some() {
                // No later key set will be learned, so an unsigned size is not worth downloading.
                self.verify_note(note, tiles.tree_size, &replay)?;
            }
        }
        // The signatures come last, because the new leaves may install their key set.
        let checkpoint = self.verify_note(note, tiles.tree_size, &replay)?;
        if replay.frontier.root() != checkpoint.root() {
            if let Some(known) = &self.checkpoint {
                compare_checkpoints(known, &checkpoint, tiles.source)?;
            }
            return Err(build_source_error("the entry bundles do not match the checkpoint").into());
        }
        if let Some((index, error)) = replay.violation {
            return Err(Violation::InvalidLeaf { index, error }.into());
        }
        if replay.sealed_size != checkpoint.size() {
            return Err(Violation::UnsealedCheckpoint { size: checkpoint.size() }.into());
        }
        (self.checkpoint, self.replay) = (Some(checkpoint), replay);
        Ok(())
    }

    fn verify_note(
        &self,
        note: &str,
        tree_size: u64,
        replay: &Replay,
    ) -> Result<VerifiedCheckpoint, SourceError> {
        let key_set = (replay.get_key_set(tree_size)).ok_or_else(|| {
            build_source_error("the log has no genesis of the network in the trust file")
        })?;
        let checkpoint =
            SignedCheckpoint::parse_note(note, key_set.clone()).map_err(build_source_error)?;
        VerifiedCheckpoint::verify(&self.trust, &checkpoint).map_err(build_source_error)
    }
}

/// Compares two checkpoints, with the tiles of `longer` from `source`.
fn compare_checkpoints(
    shorter: &VerifiedCheckpoint,
    longer: &VerifiedCheckpoint,
    source: &dyn LogSource,
) -> Result<(), MonitorError> {
    let tree_size = longer.size();
    let prefix_proof = PrefixProof::build(&Tiles { source, tree_size }, shorter.size(), tree_size)?;
    match ForkEvidence::detect(shorter, longer, &prefix_proof).map_err(build_source_error)? {
        Some(evidence) => Err(Violation::Fork(Box::new(evidence)).into()),
        None => Ok(()),
    }
}

fn build_source_error(reason: impl ToString) -> SourceError {
    SourceError(reason.to_string())
}
