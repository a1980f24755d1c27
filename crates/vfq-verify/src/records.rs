//! Verification of the records in a state update.
//!
//! The registry quorum is trusted for which records are current, but not for the records: the
//! steward's signature on each enrollment and the owner's signature on each root are checked here.
//! An owner confirms the digest of an omitted root in each of its results.

use vfq_core::hash::Hash;
use vfq_core::ids::NetworkId;
use vfq_core::keys::{DecompressedKey, PublicKey, Signable, SignatureBatch, Signed};
use vfq_core::state::{OwnerRecord, RegistryState, StateDelta};

use crate::{SyncError, Trust};

/// Collects the new signatures of one update, and verifies them as one batch.
pub(crate) struct RecordVerifier {
    batch: SignatureBatch,
    network: NetworkId,
    steward_key: PublicKey,
}

impl Trust {
    /// Verifies the part of a received `state` that its root does not cover: the signatures of the
    /// owners' roots, pinned ones included, from format version 4 on.
    pub fn verify_root_signatures(&self, state: &RegistryState) -> Result<(), SyncError> {
        let mut verifier = RecordVerifier::new(self);
        let mut previous: Option<&RegistryState> = None;
        for state in state.list_pinned_states().chain([state]) {
            for record in state.owners().filter(|record| record.commits_to_summary) {
                let known = previous.and_then(|known| known.get_owner(record.id()));
                if known.is_none_or(|known| known.root != record.root) {
                    verifier.add_root(record, state.get_root_digest(record.id()));
                }
            }
            previous = Some(state);
        }
        verifier.verify_signatures()
    }
}

impl RecordVerifier {
    pub fn new(trust: &Trust) -> Self {
        Self {
            batch: SignatureBatch::new(),
            network: trust.network(),
            steward_key: trust.steward_key,
        }
    }

    /// Adds the enrollments of the members in `delta`.
    pub fn add_members(&mut self, delta: &StateDelta) {
        let coordinators = delta.catalog.coordinators.iter().map(|row| &row.value);
        let members = delta.records.members().iter().map(|row| &row.value.enrollment);
        coordinators.chain(members).for_each(|enrollment| self.add_enrollment(enrollment));
    }

    /// Adds what `record` has that `known` lacks. Each comes with the digest of its root.
    pub fn add_owner(
        &mut self,
        (record, root_digest): (&OwnerRecord, Option<Hash>),
        known: Option<(&OwnerRecord, Option<Hash>)>,
    ) -> Result<(), SyncError> {
        let get_version = |record: &OwnerRecord| record.get_root_id().version;
        let is_root_new = known.is_none_or(|(known, known_digest)| {
            (known.latest_summary(), known_digest) != (record.latest_summary(), root_digest)
        });
        let known = known.map(|(known, _)| known);
        if known.is_some_and(|known| {
            record.enrollment.body.sequence < known.enrollment.body.sequence
                || (is_root_new && get_version(record) <= get_version(known))
        }) {
            return Err(SyncError::RolledBack(record.id()));
        }
        if known.is_none_or(|known| known.enrollment != record.enrollment) {
            self.add_enrollment(&record.enrollment);
        }
        if let Some(replaced) = &record.root_enrollment
            && known.is_none_or(|known| known.root_enrollment != record.root_enrollment)
        {
            self.add_enrollment(replaced);
        }
        let row_count = record.latest_summary().map_or(0, |summary| summary.row_count);
        let max_rows = record.get_root_enrollment().body.max_rows;
        if is_root_new && row_count > max_rows {
            return Err(SyncError::TooManyRows { owner: record.id(), row_count, max_rows });
        }
        if known.is_none_or(|known| known.root != record.root) {
            self.add_root(record, root_digest);
        }
        Ok(())
    }

    /// Adds the signature of the root in `record`, if it holds one.
    fn add_root(&mut self, record: &OwnerRecord, root_digest: Option<Hash>) {
        if let Some((root, digest)) = record.root.as_ref().zip(root_digest) {
            let key = DecompressedKey::new(record.get_root_enrollment().body.public_key);
            self.batch.add_digest(&digest, &root.signature, &key);
        }
    }

    pub fn verify_signatures(self) -> Result<(), SyncError> {
        self.batch.verify().map_err(|_| SyncError::InvalidRecordSignature)
    }

    fn add_enrollment<T: Signable>(&mut self, enrollment: &Signed<T>) {
        self.batch.add(enrollment, self.network, &self.steward_key);
    }
}
