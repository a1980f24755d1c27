//! Selects the history from which a new epoch continues, and hands it to the nodes.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use vfq_core::checkpoint::{Checkpoint, RegistryKeySet, SignedCheckpoint};
use vfq_core::encoding::encode;
use vfq_core::entry::{Genesis, Write};
use vfq_core::keys::Signed;
use vfq_core::merkle::{LogHasher, verify_consistency};
use vfq_core::sync::PrefixProof;
use vfq_replica::{Rejection, Replica};

use super::messages::{CopyRequest, NodeLog};
use super::snapshot::SignedSnapshot;
use crate::archive::blocks::BlockStore;
use crate::node::recovery::get_first_term;
use crate::node::verification::{VerificationError, verify_entries, verify_snapshot};
use crate::state_machine::{Batch, SnapshotContent, StateMachine};
use crate::storage::raft_log::{HardState, LogId, LogImage, RaftEntry, RaftLog};

const PART_SIZE_BYTES: usize = 512 << 10;

/// A verified log from which an epoch can continue.
pub struct History {
    start: SnapshotContent,
    /// The batches after `start`. A node stores no signatures of them, so some may never have
    /// committed, but all their writes are authentic.
    batches: Vec<Bytes>,
    state: Replica,
    /// The tree sizes and roots that the history is proved to include.
    prefixes: Vec<(u64, vfq_core::hash::Hash)>,
    /// Whether `start` is a snapshot without a checkpoint, as releases 0.1.0 and `d04b6dd` stored.
    is_unsigned: bool,
    /// The last Raft entry of a node's log.
    last_id: LogId,
}

impl History {
    /// Returns the history of a verified copy.
    pub fn from_copy(snapshot: SignedSnapshot) -> Self {
        let SignedSnapshot { sealed, head } = snapshot;
        let (state, checkpoint) = (sealed.state, Some(sealed.checkpoint));
        Self::from_content(SnapshotContent { last_id: LogId::default(), state, head, checkpoint })
    }

    /// Verifies each write of `log`, and its snapshot unless that is unsigned. The caller must check
    /// [`Self::is_authentic`].
    pub fn from_node_log(
        genesis: &Signed<Genesis>,
        NodeLog { image, prefix_proof }: NodeLog,
    ) -> Result<Self, VerificationError> {
        let log = RaftLog::from_image(&image).ok_or(VerificationError::NonConsecutiveEntries)?;
        let blocks = Arc::new(BlockStore::new_discarding());
        let machine = StateMachine::from_genesis(genesis, blocks.clone());
        let mut start = machine.expect("the genesis is valid").get_snapshot_content();
        let content = SnapshotContent::decode(&image.snapshot)?;
        let is_genesis = content.state.tree_size() == start.state.tree_size();
        let is_unsigned = !is_genesis && content.checkpoint.is_none();
        if is_genesis {
            start.last_id = content.last_id;
        } else if is_unsigned && content.head.frontier.size() != content.state.tree_size() {
            return Err(VerificationError::LogMismatch);
        } else {
            if !is_unsigned {
                verify_snapshot(&start.state, &image.snapshot)?;
            }
            start = content;
        }
        verify_entries(start.state.clone(), &[], &image.entries)?;
        let mut machine = StateMachine::from_content(&start, blocks);
        let mut history = Self::from_content(start);
        let (size, root) = history.prefixes[0];
        let is_valid = |prefix: &PrefixProof| {
            verify_consistency::<LogHasher>(prefix.size, &prefix.root, size, &root, &prefix.proof)
                .is_ok()
        };
        history
            .prefixes
            .extend(prefix_proof.filter(is_valid).map(|proof| (proof.size, proof.root)));
        for entry in image.entries {
            if machine
                .apply_entry(&entry)
                .expect("the batch is decoded, and no disk is used")
                .is_some()
            {
                let frontier = &machine.archive.head.frontier;
                history.prefixes.push((frontier.size(), frontier.root()));
                history.batches.push(entry.data);
            }
        }
        Ok(Self { state: machine.state, is_unsigned, last_id: log.get_last_id(), ..history })
    }

    /// Returns whether the snapshot is signed, or else whether `quorum_size` of `node_logs`, which
    /// include this one, have one of its later seals. A seal covers the state and the earlier log.
    pub fn is_authentic(&self, node_logs: &[Self], quorum_size: usize) -> bool {
        if !self.is_unsigned {
            return true;
        }
        let mut holder_counts = BTreeMap::<_, usize>::new();
        for prefix in node_logs.iter().flat_map(|log| BTreeSet::from_iter(&log.prefixes)) {
            *holder_counts.entry(prefix).or_default() += 1;
        }
        let mut seals =
            self.prefixes.iter().filter(|(size, _)| *size > self.start.state.tree_size());
        seals.any(|seal| holder_counts.get(seal).is_some_and(|&count| count >= quorum_size))
    }

    /// Returns the most up-to-date of `node_logs` that includes `checkpoint`, the end of the longest
    /// copy. A later epoch than that of `checkpoint` has already decided what continues.
    pub fn select_node_log(
        node_logs: Vec<Self>,
        checkpoint: Option<&SignedCheckpoint>,
    ) -> Option<Self> {
        let includes_checkpoint = |log: &Self| {
            let Some(checkpoint) = checkpoint else { return true };
            let key_set = &log.state.catalog().key_set().body;
            // A replaced key of the steward can append an epoch to a log that precedes its rotation.
            key_set.epoch.number > checkpoint.epoch_number()
                && key_set.continues_steward(&checkpoint.key_set.body)
                || log.has_checkpoint(&checkpoint.body) == Some(true)
        };
        node_logs.into_iter().filter(includes_checkpoint).max_by_key(|log| log.last_id)
    }

    /// Returns whether the history includes `checkpoint`, or `None` if that is not proved either way.
    pub fn has_checkpoint(&self, &Checkpoint { size, root, .. }: &Checkpoint) -> Option<bool> {
        let is_known = size >= self.start.state.tree_size()
            || self.prefixes.iter().any(|&(prefix_size, _)| prefix_size == size);
        is_known.then(|| self.prefixes.contains(&(size, root)))
    }

    /// Returns the state that a quorum has signed, or that of the genesis.
    pub fn get_signed_state(&self) -> &Replica {
        &self.start.state
    }

    /// Returns the checkpoint of [`Self::get_signed_state`].
    pub fn get_checkpoint(&self) -> Option<&SignedCheckpoint> {
        self.start.checkpoint.as_ref().map(|checkpoint| &checkpoint.signed)
    }

    /// Returns the state at the end.
    pub fn get_state(&self) -> &Replica {
        &self.state
    }

    /// Returns the requests that make a node, which is stopped for the epoch of `key_set`, continue
    /// this history with that key set and then `writes`.
    pub fn build_requests(
        &self,
        key_set: &Signed<RegistryKeySet>,
        writes: &[Write],
    ) -> Result<Vec<CopyRequest>, Rejection> {
        let bytes = Bytes::from(encode(&self.build_image(key_set, writes)?));
        let build_request = |offset: usize| {
            let end = bytes.len().min(offset + PART_SIZE_BYTES);
            let is_last = end == bytes.len();
            CopyRequest::Restore { offset, bytes: bytes.slice(offset..end), is_last }
        };
        Ok((0..bytes.len()).step_by(PART_SIZE_BYTES).map(build_request).collect())
    }

    pub(crate) fn build_image(
        &self,
        key_set: &Signed<RegistryKeySet>,
        writes: &[Write],
    ) -> Result<LogImage, Rejection> {
        let write = Write::InstallKeySet(key_set.clone());
        self.state.clone().apply_write(&write)?;
        let timestamp_ms = self.state.catalog().clone().counters_mut().timestamp_ms;
        let writes = [&write].into_iter().chain(writes).map(|write| encode(write).into()).collect();
        let batch = Batch { writes, timestamp_ms, ..Batch::default() };
        let term = get_first_term(key_set.body.epoch.number);
        let batches = self.batches.iter().cloned().chain([batch.encode().into()]);
        let entries = Vec::from_iter(
            (2..).zip(batches).map(|(index, data)| RaftEntry { id: LogId { term, index }, data }),
        );
        let mut snapshot = self.start.build_snapshot();
        snapshot.last_id = LogId { term, index: 1 };
        let hard_state = HardState { term, vote: 0, commit_index: 1 + entries.len() as u64 };
        Ok(LogImage { hard_state, snapshot, entries })
    }

    fn from_content(start: SnapshotContent) -> Self {
        Self {
            batches: Vec::new(),
            state: start.state.clone(),
            prefixes: vec![(start.head.frontier.size(), start.head.frontier.root())],
            is_unsigned: false,
            last_id: start.last_id,
            start,
        }
    }
}
