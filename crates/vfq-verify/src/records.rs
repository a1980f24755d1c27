//! Verification of the records in a state update.
//!
//! The registry quorum is trusted for which records are current, but not for the records: the
//! steward's signature on each enrollment and the owner's signature on each root are checked here.

use vfq_core::hash::Hash;
use vfq_core::ids::NetworkId;
use vfq_core::keys::{DecompressedKey, PublicKey, Signable, SignatureBatch, Signed};
use vfq_core::state::{OwnerRecord, StateDelta};

use crate::{SyncError, Trust};

/// Collects the new signatures of one update, and verifies them as one batch.
pub(crate) struct RecordVerifier {
    batch: SignatureBatch,
    network: NetworkId,
    steward_key: PublicKey,
}

impl RecordVerifier {
    /// Starts with the enrollments of the members in `delta`.
    pub fn new(trust: &Trust, delta: &StateDelta) -> Self {
        let (network, steward_key) = (trust.network(), trust.steward_key);
        let mut verifier = Self { batch: SignatureBatch::new(), network, steward_key };
        let coordinators = delta.catalog.coordinators.iter().map(|row| &row.value);
        let members = delta.records.members().iter().map(|row| &row.value.enrollment);
        coordinators.chain(members).for_each(|enrollment| verifier.add_enrollment(enrollment));
        verifier
    }

    /// Adds what `record` has that `known` lacks. `root_digest` is the digest of `record.root`.
    pub fn add_owner(
        &mut self,
        record: &OwnerRecord,
        root_digest: Option<Hash>,
        known: Option<&OwnerRecord>,
        decompress_key: impl FnOnce(PublicKey) -> DecompressedKey,
    ) -> Result<(), SyncError> {
        let get_version = |record: &OwnerRecord| record.root.as_ref().map(|root| root.body.version);
        let is_root_new = known.is_none_or(|known| known.root != record.root);
        if known.is_some_and(|known| {
            record.enrollment.body.sequence < known.enrollment.body.sequence
                || (is_root_new && get_version(record) <= get_version(known))
        }) {
            return Err(SyncError::RolledBack(record.id()));
        }
        if known.is_none_or(|known| known.enrollment != record.enrollment) {
            self.add_enrollment(&record.enrollment);
        }
        let Some(root) = record.root.as_ref().filter(|_| is_root_new) else { return Ok(()) };
        let replaced =
            record.root_enrollment.as_deref().inspect(|replaced| self.add_enrollment(replaced));
        let enrollment = &replaced.unwrap_or(&record.enrollment).body;
        let (row_count, max_rows) = (root.body.row_count, enrollment.max_rows);
        if row_count > max_rows {
            return Err(SyncError::TooManyRows { owner: record.id(), row_count, max_rows });
        }
        let digest = root_digest.expect("the state has the digest of every root");
        self.batch.add_digest(&digest, &root.signature, &decompress_key(enrollment.public_key));
        Ok(())
    }

    pub fn verify_signatures(self) -> Result<(), SyncError> {
        self.batch.verify().map_err(|_| SyncError::InvalidRecordSignature)
    }

    fn add_enrollment<T: Signable>(&mut self, enrollment: &Signed<T>) {
        self.batch.add(enrollment, self.network, &self.steward_key);
    }
}
