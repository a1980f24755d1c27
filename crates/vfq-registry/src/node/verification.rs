//! Checks what a peer sends before this node stores it, so that one node cannot forge a write.
//!
//! Every entry in a node's Raft log has passed these checks, or the node has proposed it. Applying
//! and replaying an entry therefore verifies nothing.

use vfq_core::encoding::{DecodeError, decode};
use vfq_core::entry::{MAX_NONCE_ROOTS, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::SignatureBatch;
use vfq_replica::{Rejection, Replica, verify_evidence};
use vfq_verify::{SyncError, Trust, verify_sealed_state};

use crate::state_machine::{Batch, SnapshotContent};
use crate::storage::raft_log::{RaftEntry, Snapshot};

/// Why a node refuses a peer's entries or snapshot.
#[derive(Debug, thiserror::Error)]
pub(super) enum VerificationError {
    #[error(transparent)]
    Malformed(#[from] DecodeError),
    #[error("a batch has {0} nonce roots, the limit is {MAX_NONCE_ROOTS}")]
    TooManyNonceRoots(usize),
    #[error("the indexes of the entries are not consecutive")]
    NonConsecutiveEntries,
    #[error("a write is not authentic: {0}")]
    ForgedWrite(#[from] Rejection),
    #[error("the snapshot has no signed checkpoint")]
    UnsignedSnapshot,
    #[error("the snapshot's checkpoint is invalid: {0}")]
    InvalidCheckpoint(#[from] SyncError),
    #[error("the snapshot's log does not match its checkpoint")]
    LogMismatch,
    #[error("the snapshot's checkpoint has the replaced key set {0}")]
    ReplacedKeySet(u32),
}

/// Verifies the signature and the evidence of each write in `new_entries` that enters the log, in
/// the state that precedes it. `stored_entries` lie between `state` and `new_entries`.
pub(super) fn verify_entries(
    mut state: Replica,
    stored_entries: &[RaftEntry],
    new_entries: &[RaftEntry],
) -> Result<(), VerificationError> {
    let mut signatures = SignatureBatch::new();
    let entries = stored_entries.iter().chain(new_entries).enumerate();
    for (position, entry) in entries.filter(|(_, entry)| !entry.data.is_empty()) {
        let batch = Batch::decode(&entry.data)?;
        if batch.nonce_roots.len() > MAX_NONCE_ROOTS {
            return Err(VerificationError::TooManyNonceRoots(batch.nonce_roots.len()));
        }
        for write in batch.writes.iter().filter_map(|bytes| decode::<Write>(bytes).ok()) {
            let previous = (position >= stored_entries.len()).then(|| state.clone());
            // The leader does not verify the evidence of a retry, which never enters the log.
            let is_logged = state.apply_write(&write).is_ok_and(|write| !write.leaves.is_empty());
            if let Some(previous) = previous.filter(|_| is_logged) {
                let steward_key = previous.catalog().steward_key();
                write.queue_signature(&mut signatures, previous.network(), steward_key);
                verify_evidence(&previous, &write)?;
            }
        }
        if position + 1 < stored_entries.len() + new_entries.len() {
            batch.rounds.admit_entries(&mut state, &mut Vec::new());
            state.seal(Vec::new(), batch.timestamp_ms);
        }
    }
    Ok(signatures.verify().map_err(|_| Rejection::InvalidSignature)?)
}

/// Verifies that a quorum has signed the state and the log of `snapshot`, and returns that state.
pub(super) fn verify_snapshot(
    own_state: &Replica,
    snapshot: &Snapshot,
) -> Result<Replica, VerificationError> {
    let (catalog, content) = (own_state.catalog(), SnapshotContent::decode(snapshot)?);
    let Some(checkpoint) = content.checkpoint else {
        // Earlier releases stored no checkpoint, and their nodes must be able to form a majority.
        let is_upgraded = catalog.format_version() >= FormatVersion::V3;
        return if is_upgraded {
            Err(VerificationError::UnsignedSnapshot)
        } else {
            Ok(content.state)
        };
    };
    let sequence = checkpoint.signed.key_set.body.sequence;
    if sequence < catalog.key_set().body.sequence {
        return Err(VerificationError::ReplacedKeySet(sequence));
    }
    let sealed = vfq_replica::SealedReplica { checkpoint, state: content.state };
    let verified = verify_sealed_state(&Trust::from_catalog(catalog), &sealed)?;
    let frontier = &content.head.frontier;
    if (verified.size(), verified.root()) != (frontier.size(), frontier.root()) {
        return Err(VerificationError::LogMismatch);
    }
    Ok(sealed.state)
}
