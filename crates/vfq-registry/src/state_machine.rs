//! The replicated state machine: turns committed batches into log entries.
//!
//! Every batch ends in a seal, so the state between two batches is always a sealed state. The
//! leader does not send state roots. Each node computes its own, and signs only what it computed.

use std::collections::BTreeMap;
use std::io;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::{Checkpoint, SignedCheckpoint};
use vfq_core::encoding::{DecodeError, decode, encode};
use vfq_core::entry::{Genesis, MAX_NONCE_ROOTS};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::round::RoundId;
use vfq_core::sync::{Nonce, SealedCheckpoint};
use vfq_protocol::Response;
use vfq_replica::{Applied, Rejection, Replica, SealedReplica};

use crate::archive::blocks::BlockStore;
use crate::archive::{Archive, ArchiveError, ArchiveHead, split_bundle};
pub(crate) use crate::batch::Batch;
use crate::batch::apply_writes;
use crate::rounds::RecentRounds;
use crate::storage::raft_log::{LogId, RaftEntry, RaftLog, Snapshot};

/// A decoded [`Snapshot`]. Its own encoding is the snapshot's `data`.
#[derive(Serialize)]
pub(crate) struct SnapshotContent {
    #[serde(skip)]
    pub last_id: LogId,
    pub state: Replica,
    pub head: ArchiveHead,
    /// Shows a peer that a quorum has signed `state` and `head`. The genesis has none, and nor has
    /// a snapshot of an earlier release.
    pub checkpoint: Option<SealedCheckpoint>,
}

impl SnapshotContent {
    pub fn decode(snapshot: &Snapshot) -> Result<Self, DecodeError> {
        let ((state, head), remainder) = postcard::take_from_bytes(&snapshot.data)?;
        let checkpoint = if remainder.is_empty() { None } else { decode(remainder)? };
        Ok(Self { last_id: snapshot.last_id, state, head, checkpoint })
    }

    pub fn build_snapshot(&self) -> Snapshot {
        Snapshot { last_id: self.last_id, data: encode(self).into() }
    }
}

impl From<&SealedLog> for SnapshotContent {
    fn from(log: &SealedLog) -> Self {
        let SealedReplica { checkpoint, state } = log.sealed.clone();
        let head = log.archive.head.clone();
        Self { last_id: log.last_id, state, head, checkpoint: Some(checkpoint) }
    }
}

/// Returns the last nonce root of the seal of `state`, from format version 3 on. By it, a checkpoint
/// covers the parts of a snapshot that are outside the state root.
pub fn compute_sealed_digest(state: &Replica) -> Option<Hash> {
    (state.catalog().format_version() >= FormatVersion::V3)
        .then(|| state.compute_admission_digest())
}

/// The effects of one batch.
pub(crate) struct AppliedBatch {
    /// One for each write, without its leaves.
    pub results: Vec<Result<Applied, Rejection>>,
    pub recovery_nonces: Vec<(usize, Nonce)>,
    /// Its checkpoint has no signatures yet.
    pub sealed_log: SealedLog,
}

/// The state and the log at one checkpoint.
pub(crate) struct SealedLog {
    /// The Raft entry of the batch that the checkpoint's seal ends.
    pub last_id: LogId,
    pub sealed: SealedReplica,
    pub rounds: RecentRounds,
    pub archive: Archive,
}

impl SealedLog {
    pub fn get_checkpoint(&self) -> &SignedCheckpoint {
        &self.sealed.checkpoint.signed
    }

    pub fn get_size(&self) -> u64 {
        self.sealed.checkpoint.size()
    }

    /// Returns the responses of a feed that has reached `known_size`, which is below this size.
    pub fn read_feed(
        &self,
        known_size: u64,
        needs_rounds: bool,
    ) -> Result<Vec<Response>, ArchiveError> {
        let bundle = self.archive.read_bundle(known_size..self.get_size())?;
        let rounds = self.rounds.list_from(RoundId(known_size)).filter(|_| needs_rounds);
        let entries = Response::Entries {
            leaves: split_bundle(&bundle).map(<[u8]>::to_vec).collect(),
            checkpoint: Box::new(self.get_checkpoint().clone()),
        };
        Ok(rounds
            .map(|(_, round)| Response::RoundContent(round.clone()))
            .chain([entries])
            .collect())
    }
}

/// The end of a log or of a copy. The greater one is the later.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct LogPosition {
    pub epoch_number: u32,
    pub tree_size: u64,
}

impl From<&SignedCheckpoint> for LogPosition {
    fn from(checkpoint: &SignedCheckpoint) -> Self {
        Self { epoch_number: checkpoint.epoch_number(), tree_size: checkpoint.body.size }
    }
}

/// What a log has after its last entry, which may not be known to have committed.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub(crate) struct LogEnd {
    pub position: LogPosition,
    /// The keys of each coordinator in the applied state and at the end. It holds either one.
    pub coordinators: Vec<[PublicKey; 2]>,
}

pub(crate) struct StateMachine {
    pub applied_id: LogId,
    pub state: Replica,
    pub rounds: RecentRounds,
    pub archive: Archive,
}

impl StateMachine {
    pub fn from_genesis(genesis: &Signed<Genesis>, store: Arc<BlockStore>) -> io::Result<Self> {
        let state = Replica::from_genesis(genesis).map_err(io::Error::other)?;
        let mut archive = Archive { store, head: ArchiveHead::default() };
        archive.append_entries(&genesis.to_leaves())?;
        Ok(Self { applied_id: LogId::default(), state, rounds: RecentRounds::default(), archive })
    }

    /// The blocks that `snapshot` refers to need not be in `store` yet.
    pub fn from_snapshot(snapshot: &Snapshot, store: Arc<BlockStore>) -> io::Result<Self> {
        Ok(Self::from_content(&SnapshotContent::decode(snapshot).map_err(io::Error::other)?, store))
    }

    pub fn from_content(content: &SnapshotContent, store: Arc<BlockStore>) -> Self {
        Self {
            applied_id: content.last_id,
            state: content.state.clone(),
            rounds: RecentRounds::default(),
            archive: Archive { store, head: content.head.clone() },
        }
    }

    /// Returns the end of the log once the later entries of `log` are applied.
    pub fn compute_log_end(&self, log: &RaftLog) -> LogEnd {
        let store = Arc::new(BlockStore::new_discarding());
        let mut machine = Self::from_content(&self.get_snapshot_content(), store);
        let mut entries = log.iter_after(self.applied_id.index);
        // Every stored batch has been decoded before.
        let _ = entries.try_for_each(|entry| machine.apply_entry(entry).map(drop));
        let (applied_keys, last_keys) =
            (self.get_coordinator_keys(), machine.get_coordinator_keys());
        let get_keys = |(id, key): (&MemberId, &PublicKey)| Some([*key, *last_keys.get(id)?]);
        let epoch_number = machine.state.catalog().key_set().body.epoch.number;
        LogEnd {
            position: LogPosition { epoch_number, tree_size: machine.state.tree_size() },
            coordinators: applied_keys.iter().filter_map(get_keys).collect(),
        }
    }

    pub fn get_coordinator_keys(&self) -> BTreeMap<MemberId, PublicKey> {
        let members = self.state.members().map(|member| &member.enrollment.body);
        let coordinators =
            members.filter(|member| !member.is_revoked && member.address().is_some());
        coordinators.map(|member| (member.member, member.public_key)).collect()
    }

    /// The result has no checkpoint.
    pub fn get_snapshot_content(&self) -> SnapshotContent {
        let (state, head) = (self.state.clone(), self.archive.head.clone());
        SnapshotContent { last_id: self.applied_id, state, head, checkpoint: None }
    }

    /// Applies the next committed entry. Returns `None` for the empty entry that starts a term.
    /// After an error the state machine must be discarded.
    pub fn apply_entry(&mut self, entry: &RaftEntry) -> io::Result<Option<AppliedBatch>> {
        assert_eq!(entry.id.index, self.applied_id.index + 1, "entries are applied in order");
        self.applied_id = entry.id;
        if entry.data.is_empty() {
            return Ok(None);
        }
        let batch = Batch::decode(&entry.data).map_err(io::Error::other)?;
        let mut leaves = Vec::new();
        let results = apply_writes(&batch.writes, &mut self.state, &mut leaves);
        if let Some((id, round)) = batch.rounds.admit_entries(&mut self.state, &mut leaves) {
            self.rounds.push_round(id, round);
        }
        self.archive.append_entries(&leaves)?;
        let sealed_log = self.append_seal(batch.nonce_roots, batch.timestamp_ms)?;
        Ok(Some(AppliedBatch { results, recovery_nonces: batch.recovery_nonces, sealed_log }))
    }

    fn append_seal(&mut self, nonce_roots: Vec<Hash>, timestamp_ms: u64) -> io::Result<SealedLog> {
        // The siblings of a last leaf are the frontier before it, so no tile has to be read.
        let seal_proof = self.archive.head.frontier.hashes().iter().rev().copied().collect();
        let mut seal = self.state.seal(nonce_roots, timestamp_ms);
        if let Some(digest) = compute_sealed_digest(&self.state) {
            // A client submits a root again until a seal has it.
            seal.nonce_roots.truncate(MAX_NONCE_ROOTS - 1);
            seal.nonce_roots.push(digest);
        }
        self.rounds.expire_rounds(&self.state);
        self.archive.append_entries(&seal.to_leaves())?;

        let (catalog, frontier) = (self.state.catalog(), &self.archive.head.frontier);
        assert_eq!(frontier.size(), self.state.tree_size(), "the state counts every leaf");
        let body = Checkpoint {
            origin: catalog.key_set().body.epoch.build_origin(catalog.origin()),
            size: frontier.size(),
            root: frontier.root(),
        };
        let signed =
            SignedCheckpoint { body, key_set: catalog.key_set().clone(), signatures: Vec::new() };
        let checkpoint = SealedCheckpoint { signed, seal, seal_proof };
        Ok(SealedLog {
            last_id: self.applied_id,
            sealed: SealedReplica { checkpoint, state: self.state.clone() },
            rounds: self.rounds.clone(),
            archive: self.archive.clone(),
        })
    }
}
