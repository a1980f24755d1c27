//! Checks what a peer sends before this node stores it, so that one node cannot forge a write.
//!
//! Every entry in a node's Raft log has passed these checks, or the node has proposed it. Applying
//! and replaying an entry therefore verifies nothing.

use vfq_core::encoding::{DecodeError, decode};
use vfq_core::entry::{MAX_NONCE_ROOTS, Write};
use vfq_core::keys::SignatureBatch;
use vfq_replica::{Rejection, Replica, SealedReplica, verify_evidence};
use vfq_verify::{SyncError, Trust};

use crate::log_copy::SignedSnapshot;
use crate::state_machine::{Batch, SnapshotContent};
use crate::storage::raft_log::{RaftEntry, Snapshot};

/// Why entries or a snapshot are refused.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum VerificationError {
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
    #[error("the snapshot's recent requests, open rounds or replaced keys do not match its seal")]
    AdmissionStateMismatch,
    #[error("the snapshot's checkpoint has the replaced key set {0}")]
    ReplacedKeySet(u32),
}

/// Decodes the `data` of a Raft entry, and checks the limits that applying it relies on.
pub(super) fn decode_batch(data: &[u8]) -> Result<Batch, VerificationError> {
    let batch = Batch::decode(data)?;
    if batch.nonce_roots.len() > MAX_NONCE_ROOTS {
        return Err(VerificationError::TooManyNonceRoots(batch.nonce_roots.len()));
    }
    Ok(batch)
}

/// Verifies the signature and the evidence of each write in `new_entries` that enters the log, in
/// the state that precedes it. `stored_entries` lie between `state` and `new_entries`.
pub(crate) fn verify_entries(
    mut state: Replica,
    stored_entries: &[RaftEntry],
    new_entries: &[RaftEntry],
) -> Result<(), VerificationError> {
    let mut signatures = SignatureBatch::new();
    let entries = stored_entries.iter().chain(new_entries).enumerate();
    for (position, entry) in entries.filter(|(_, entry)| !entry.data.is_empty()) {
        let batch = decode_batch(&entry.data)?;
        for write in batch.writes.iter().filter_map(|bytes| decode::<Write>(bytes).ok()) {
            let is_new = position >= stored_entries.len();
            // While a clone exists, each of these writes would copy a whole index of the state.
            let lacks_evidence = matches!(
                write,
                Write::EnrollOwner(_) | Write::EnrollMember(_) | Write::AnnounceAttribute(_)
            );
            let previous = (is_new && !lacks_evidence).then(|| state.clone());
            // The leader does not verify the evidence of a retry, which never enters the log.
            let is_logged = state.apply_write(&write).is_ok_and(|write| !write.leaves.is_empty());
            if is_new && is_logged {
                let steward_key = state.catalog().steward_key();
                write.queue_signature(&mut signatures, state.network(), steward_key);
                #[cfg(feature = "simulation")]
                let previous = previous.filter(|_| !crate::virtual_node::SKIPS_EVIDENCE.get());
                previous.map_or(Ok(()), |previous| verify_evidence(&previous, &write))?;
            }
        }
        if position + 1 < stored_entries.len() + new_entries.len() {
            batch.rounds.admit_entries(&mut state, &mut Vec::new());
            state.apply_seal(batch.timestamp_ms);
        }
    }
    Ok(signatures.verify().map_err(|_| Rejection::InvalidSignature)?)
}

/// Verifies that a quorum has signed the state and the log of `snapshot`, and returns that state.
pub(crate) fn verify_snapshot(
    own_state: &Replica,
    snapshot: &Snapshot,
) -> Result<Replica, VerificationError> {
    let SnapshotContent { state, head, checkpoint, .. } = SnapshotContent::decode(snapshot)?;
    let checkpoint = checkpoint.ok_or(VerificationError::UnsignedSnapshot)?;
    let key_set = &checkpoint.signed.key_set.body;
    if key_set.is_replaced_by(&own_state.catalog().key_set().body) {
        return Err(VerificationError::ReplacedKeySet(key_set.sequence));
    }
    let snapshot = SignedSnapshot { sealed: SealedReplica { checkpoint, state }, head };
    snapshot.verify(&Trust::from_catalog(own_state.catalog()))?;
    Ok(snapshot.sealed.state)
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use rustix::time::{ClockId, clock_gettime};
    use vfq_core::encoding::encode;
    use vfq_core::entry::{Action, OwnerEnrollment};
    use vfq_core::hash::hash_value;
    use vfq_core::ids::OwnerId;
    use vfq_core::keys::{PublicKey, Signed};
    use vfq_replica::testing::{TestRegistry, derive_key};

    use super::*;
    use crate::archive::blocks::BlockStore;
    use crate::archive::{Archive, ArchiveHead};
    use crate::state_machine::compute_sealed_digest;
    use crate::storage::raft_log::LogId;

    /// Returns a snapshot of `state`, with the log and the checkpoint of `registry`.
    fn build_content(registry: &TestRegistry, state: Replica) -> SnapshotContent {
        let store = BlockStore::new_discarding().into();
        let mut archive = Archive { store, head: ArchiveHead::default() };
        archive.append_entries(registry.leaves()).unwrap();
        let head = archive.head;
        let checkpoint = Some(registry.sealed().checkpoint.clone());
        SnapshotContent { last_id: LogId::default(), state, head, checkpoint }
    }

    /// Appends a seal as a node does. It must expire no request.
    fn append_seal(registry: &mut TestRegistry) {
        registry.seal(Vec::from_iter(compute_sealed_digest(registry.state())));
    }

    #[test]
    fn rejects_a_signed_state_with_another_log() {
        let mut registry = TestRegistry::new(1);
        append_seal(&mut registry);
        let mut content = build_content(&registry, registry.state().clone());
        assert!(verify_snapshot(registry.state(), &content.build_snapshot()).is_ok());
        content.head = ArchiveHead::default();
        let result = verify_snapshot(registry.state(), &content.build_snapshot());
        assert!(matches!(result, Err(VerificationError::LogMismatch)));
    }

    #[test]
    fn node_rejects_an_unsigned_snapshot_before_the_first_checkpoint() {
        let registry = TestRegistry::new(1);
        let forged_state = TestRegistry::new(2).state().clone();
        let content =
            SnapshotContent { checkpoint: None, ..build_content(&registry, forged_state) };
        let result = verify_snapshot(registry.state(), &content.build_snapshot());
        assert!(matches!(result, Err(VerificationError::UnsignedSnapshot)));
    }

    #[test]
    fn cost_of_verifying_an_enrollment_does_not_grow_with_the_owner_count() {
        let key = derive_key("steward", 0);
        let read_time = || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap();
        let [small, large] = [0, 60_000].map(|owner_count| {
            let mut state = TestRegistry::new(0).state().clone();
            let network = state.network();
            let build_enrollment = |id: u32| {
                let public_key = PublicKey(hash_value("key", &id).0);
                OwnerEnrollment::new(OwnerId(id), public_key, "clinic", "west", 1)
            };
            let signature = Signed::sign(build_enrollment(0), network, &key).signature;
            for body in (0..owner_count).map(build_enrollment) {
                state.apply_write(&Write::EnrollOwner(Signed { body, signature })).unwrap();
            }
            let writes = (owner_count..owner_count + 1_000).map(|id| {
                encode(&Write::EnrollOwner(Signed::sign(build_enrollment(id), network, &key)))
                    .into()
            });
            let data = Batch { writes: writes.collect(), ..Batch::default() }.encode().into();
            let start_time = read_time();
            verify_entries(state.clone(), &[], &[RaftEntry { id: LogId::default(), data }])
                .unwrap();
            read_time() - start_time
        });
        assert!(large < 8 * small, "{large:?} with many owners, and {small:?} without");
    }

    #[test]
    fn snapshot_lets_no_request_repeat() {
        let (mut registry, key) = (TestRegistry::new(1), derive_key("steward", 0));
        let initial = registry.state().clone();
        let reset = Write::sign_request(Action::ResetOwner(OwnerId(0)), initial.catalog(), &key);
        registry.submit(&reset).unwrap();
        append_seal(&mut registry);
        let verify_state =
            |state| verify_snapshot(&initial, &build_content(&registry, state).build_snapshot());
        let mut state = verify_state(registry.state().clone()).unwrap();
        assert!(state.apply_write(&reset).unwrap().leaves.is_empty());
        let result = verify_state(Replica::from((**registry.state()).clone()));
        assert!(matches!(result, Err(VerificationError::AdmissionStateMismatch)));
    }
}
