//! Verification of the records in a state update.
//!
//! The registry quorum is trusted for which records are current, but not for the records: the
//! steward's signature on each enrollment and the owner's signature on each root are checked here.
//! An owner confirms the digest of an omitted root in each of its results.

use vfq_core::entry::MemberEnrollment;
use vfq_core::hash::Hash;
use vfq_core::ids::NetworkId;
use vfq_core::keys::{DecompressedKey, PublicKey, Signable, Signature, SignatureBatch, Signed};
use vfq_core::state::{Catalog, OwnerRecord, RegistryState, StateDelta};

use crate::{SyncError, Trust};

/// Collects the new signatures of one update, and verifies them as one batch.
pub(crate) struct RecordVerifier {
    batch: SignatureBatch,
    network: NetworkId,
    /// The steward's keys that can have signed a new enrollment, each with its `first_index`.
    steward_keys: Vec<(u64, PublicKey)>,
    /// The digest, the signature and the log index of each enrollment.
    enrollments: Vec<(Hash, Signature, u64)>,
}

impl Trust {
    /// Verifies the part of a received `state` that its root does not cover: the signatures of the
    /// owners' roots, pinned ones included, from format version 4 on.
    pub fn verify_root_signatures(&self, state: &RegistryState) -> Result<(), SyncError> {
        let mut verifier = RecordVerifier::new(self, state.catalog(), None);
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
    /// A key of the steward that `known` has replaced can sign no new enrollment of `catalog`.
    pub fn new(trust: &Trust, catalog: &Catalog, known: Option<&Catalog>) -> Self {
        let keys = catalog.rotations().iter().map(|rotation| (rotation.first_index, rotation.key));
        let replaced_count = known.map_or(0, |known| known.rotations().len());
        Self {
            batch: SignatureBatch::new(),
            network: trust.network(),
            steward_keys: [(0, trust.steward_key)]
                .into_iter()
                .chain(keys)
                .skip(replaced_count)
                .collect(),
            enrollments: Vec::new(),
        }
    }

    /// Adds the enrollments of the members in `delta` for which `is_known` is false.
    pub fn add_members(
        &mut self,
        delta: &StateDelta,
        is_known: impl Fn(&Signed<MemberEnrollment>) -> bool,
    ) {
        let coordinators =
            delta.catalog.coordinators.iter().map(|row| (&row.value, row.changed_at));
        let members =
            delta.records.members().iter().map(|row| (&row.value.enrollment, row.changed_at));
        for (enrollment, log_index) in coordinators.chain(members).filter(|row| !is_known(row.0)) {
            self.add_enrollment(enrollment, log_index);
        }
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
            self.add_enrollment(&record.enrollment, record.enrollment_index);
        }
        if let Some(replaced) = &record.root_enrollment
            && known.is_none_or(|known| {
                known.root_enrollment != record.root_enrollment && known.enrollment != **replaced
            })
        {
            // The record lacks its log index.
            let (digest, signature) =
                (replaced.body.compute_digest(self.network), replaced.signature);
            self.verify_enrollment(&digest, &signature)?;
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
        // The log index selects the signer, unless the enrollment was logged during a rotation.
        let mut batch = SignatureBatch::new();
        for (digest, signature, log_index) in &self.enrollments {
            let key = self.steward_keys.iter().rfind(|(first_index, _)| first_index <= log_index);
            let (_, key) =
                key.or(self.steward_keys.first()).ok_or(SyncError::InvalidRecordSignature)?;
            batch.add_bytes(&digest.0, signature, key);
        }
        if batch.verify().is_err() {
            for (digest, signature, _) in &self.enrollments {
                self.verify_enrollment(digest, signature)?;
            }
        }
        self.batch.verify().map_err(|_| SyncError::InvalidRecordSignature)
    }

    fn add_enrollment<T: Signable>(&mut self, enrollment: &Signed<T>, log_index: u64) {
        self.enrollments.push((
            enrollment.body.compute_digest(self.network),
            enrollment.signature,
            log_index,
        ));
    }

    fn verify_enrollment(&self, digest: &Hash, signature: &Signature) -> Result<(), SyncError> {
        let mut keys = self.steward_keys.iter();
        let is_signed = keys.any(|(_, key)| key.verify_bytes(&digest.0, signature).is_ok());
        is_signed.then_some(()).ok_or(SyncError::InvalidRecordSignature)
    }
}
