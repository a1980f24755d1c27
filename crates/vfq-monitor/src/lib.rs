//! Replays the registry log and compares checkpoints, to detect a registry that misbehaves.
//!
//! Clients trust a quorum's signatures for the admission rules and for a single history. A monitor
//! checks both. It needs only the trust file and read access to the log, and it blames the registry
//! only for what a quorum has signed.

mod prefetch;
mod replay;
mod source;
#[cfg(test)]
mod tests;

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::encoding::decode;
use vfq_core::entry::{Entry, EntryDecoder};
use vfq_core::merkle::{LogHasher, TreeHasher, prove_inclusion, verify_inclusion};
use vfq_core::sync::PrefixProof;
use vfq_replica::{ReplayError, Replica};
use vfq_verify::{CheckpointError, ForkEvidence, Trust, VerifiedCheckpoint};

use crate::prefetch::Prefetcher;
use crate::replay::{Replay, RetainedSeal};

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
    max_timestamp_ms: u64,
    retained_seals: Vec<RetainedSeal>,
}

/// The [`Progress`] of earlier programs.
#[derive(Debug, Deserialize)]
pub struct ProgressV1(SignedCheckpoint, Replay);

impl From<ProgressV1> for Progress {
    fn from(ProgressV1(checkpoint, replay): ProgressV1) -> Self {
        let catalog = replay.state.as_ref().map(|state| state.catalog().clone());
        let max_timestamp_ms = catalog.map_or(0, |mut catalog| catalog.counters_mut().timestamp_ms);
        Self { checkpoint, replay, max_timestamp_ms, retained_seals: Vec::new() }
    }
}

/// Misbehaviour that a quorum of the registry has signed.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Violation {
    #[error("the registry has forked: {0}")]
    Fork(Box<ForkEvidence>),
    #[error(
        "the registry has rewritten its log: the checkpoint of size {size} is no prefix of the \
         {replayed_size} replayed leaves"
    )]
    Rewrite { size: u64, replayed_size: u64 },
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
        let mut replay = progress.replay;
        replay.max_timestamp_ms = progress.max_timestamp_ms;
        replay.retained_seals = progress.retained_seals;
        Ok(Self { trust, checkpoint, replay })
    }

    /// Returns what [`Self::resume`] needs, or `None` before the first replay.
    pub fn get_progress(&self) -> Option<Progress> {
        Some(Progress {
            checkpoint: self.checkpoint()?.signed().clone(),
            replay: self.replay.clone(),
            max_timestamp_ms: self.replay.max_timestamp_ms,
            retained_seals: self.replay.retained_seals.clone(),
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
        let tiles = Tiles { source, tree_size };
        let result = if tree_size > self.replay.frontier.size() {
            self.replay_leaves(&note, &tiles)
        } else {
            (self.verify_note(&note, tree_size, &self.replay).map_err(MonitorError::from))
                .and_then(|checkpoint| self.check_checkpoint(&checkpoint, all_sources))
        };
        if let Err(MonitorError::Source(_)) = result
            && let Err(violation @ MonitorError::Violation(_)) = self.detect_rewrite(&note, &tiles)
        {
            return Err(violation);
        }
        result.map(|()| tree_size)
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
        std::thread::scope(|scope| {
            let mut prefetcher = Prefetcher::new(scope, tiles, replay.frontier.size());
            while let Some(bundle) = prefetcher.take_bundle(&replay) {
                let was_valid = replay.violation.is_none();
                replay.push_bundle(&self.trust, &bundle?);
                if was_valid && replay.violation.is_some() {
                    // No later key set will be learned, so an unsigned size is not worth downloading.
                    self.verify_note(note, tiles.tree_size, &replay)?;
                }
            }
            Ok::<_, SourceError>(())
        })?;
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

    /// Compares the checkpoint in `note` with the replayed one, although no source may serve the
    /// replayed log any more, and although that log may lack the key set of `note`.
    fn detect_rewrite(&self, note: &str, tiles: &Tiles) -> Result<(), MonitorError> {
        let (size, replayed_size) = (tiles.tree_size, self.replay.frontier.size());
        let (Some(replayed), Some(key_set)) = (&self.checkpoint, self.replay.get_key_set(size))
        else {
            return Ok(());
        };
        let checkpoint = self.verify_note(note, size, &self.replay).or_else(|_| {
            let served = decode(&tiles.source.read_file("key-set")?).map_err(build_source_error)?;
            let signed = SignedCheckpoint::parse_note(note, served).map_err(build_source_error)?;
            VerifiedCheckpoint::verify(&self.trust, &signed).map_err(build_source_error)
        })?;
        // Replaced keys and abandoned epochs say nothing about the registry.
        if checkpoint.signed().key_set.body.is_replaced_by(&key_set.body)
            || checkpoint.signed().epoch_number() < self.trust.epoch
        {
            return Ok(());
        }
        if size >= replayed_size {
            return compare_checkpoints(replayed, &checkpoint, tiles.source);
        }
        let read_signed_leaf = |index| {
            let leaf = tiles.read_leaves(index)?.remove(0);
            let (leaf_hash, proof) =
                (LogHasher::hash_leaf(&leaf), prove_inclusion(tiles, index, size)?);
            verify_inclusion::<LogHasher>(&leaf_hash, index, size, &proof, &checkpoint.root())
                .map_err(build_source_error)?;
            Ok::<_, SourceError>(leaf)
        };
        if let Some(seal) = self.replay.retained_seals.iter().rfind(|seal| seal.log_index < size)
            && read_signed_leaf(seal.log_index)
                .is_ok_and(|leaf| LogHasher::hash_leaf(&leaf) != seal.leaf_hash)
        {
            return Err(Violation::Rewrite { size, replayed_size }.into());
        }
        // The log may have diverged after that seal. A verified checkpoint has at least one leaf.
        match EntryDecoder::default().push_leaf(&read_signed_leaf(size - 1)?) {
            Ok(Some(Entry::Seal(seal))) if seal.timestamp_ms > self.replay.max_timestamp_ms => {
                Err(Violation::Rewrite { size, replayed_size }.into())
            }
            _ => Ok(()),
        }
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
