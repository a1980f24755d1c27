//! A row of the owner table: the record, and the cached digests for a change of its root.
//!
//! The table hashes a record's digests instead of the record. So a new root is hashed once, and
//! that digest serves the state root, the signature check and the next root's `previous_root`.

use serde::Serialize;

use super::OwnerRecord;
use super::root_patch::{ChangeIndexes, RootPatch};
use crate::hash::{Hash, hash_value};
use crate::ids::NetworkId;
use crate::keys::{Signable, Signature};

/// Serializes, and therefore hashes, as its [`RecordDigests`].
#[derive(Debug, Clone, Serialize)]
pub(super) struct OwnerEntry {
    digests: RecordDigests,
    #[serde(skip)]
    record: OwnerRecord,
    #[serde(skip)]
    change_indexes: ChangeIndexes,
}

/// Binds every field of an [`OwnerRecord`].
#[derive(Debug, Clone, Copy, Serialize)]
pub(super) struct RecordDigests {
    /// The hash of the record without `root` and `root_index`.
    profile: Hash,
    root: Option<(Hash, Signature)>,
    root_index: u64,
}

impl RecordDigests {
    pub fn new(record: &OwnerRecord, network: NetworkId) -> Self {
        let profile = OwnerRecord { root: None, root_index: 0, ..record.clone() };
        Self::with_profile(hash_value("vfq/owner-profile/v1", &profile), record, network)
    }

    fn with_profile(profile: Hash, record: &OwnerRecord, network: NetworkId) -> Self {
        let root = record.root.as_ref();
        let root = root.map(|root| (root.body.compute_digest(network), root.signature));
        Self { profile, root, root_index: record.root_index }
    }
}

impl OwnerEntry {
    /// Returns the entry of `record`, with which the log entry at `log_index` replaced `previous`.
    pub fn new(
        record: OwnerRecord,
        previous: Option<&Self>,
        log_index: u64,
        network: NetworkId,
    ) -> Self {
        Self::with_digests(RecordDigests::new(&record, network), record, previous, log_index)
    }

    pub fn record(&self) -> &OwnerRecord {
        &self.record
    }

    pub fn root_digest(&self) -> Option<Hash> {
        self.digests.root.map(|(digest, _)| digest)
    }

    /// Returns the patch for a party at `tree_size`, unless that party needs the whole record.
    pub fn build_patch(&self, tree_size: u64) -> Option<RootPatch> {
        self.change_indexes.build_patch(self.record.root.as_ref()?, tree_size)
    }

    /// Returns the entry whose root, at `root_index` in the log, is the result of `patch`.
    pub fn apply_patch(
        &self,
        patch: &RootPatch,
        root_index: u64,
        network: NetworkId,
    ) -> Option<Self> {
        let root = Some(patch.apply(&self.record.root.as_ref()?.body, self.root_digest()?)?);
        let record = OwnerRecord { root, root_index, ..self.record.clone() };
        let digests = RecordDigests::with_profile(self.digests.profile, &record, network);
        Some(Self::with_digests(digests, record, Some(self), root_index))
    }

    fn with_digests(
        digests: RecordDigests,
        record: OwnerRecord,
        previous: Option<&Self>,
        log_index: u64,
    ) -> Self {
        let change_indexes = if let Some(previous) = previous
            && let (Some(old), Some(new)) = (&previous.record.root, &record.root)
            && previous.digests.profile == digests.profile
            && record.root_index == log_index
        {
            let old = (&old.body, previous.record.root_index);
            previous.change_indexes.add_root(old, (&new.body, log_index))
        } else {
            ChangeIndexes::new(log_index)
        };
        Self { digests, record, change_indexes }
    }
}
