//! A row of the owner table: the record, and the cached digests for a change of its root.
//!
//! The table hashes a record's digests instead of the record. So a new root is hashed once, and
//! that digest serves the state root, the signature check and the next root's `previous_root`.

use serde::Serialize;

use super::OwnerRecord;
use crate::hash::{Hash, hash_value};
use crate::ids::NetworkId;
use crate::keys::{Signable, Signature, Signed};
use crate::root::OwnerRoot;

/// Serializes, and therefore hashes, as its [`RecordDigests`].
#[derive(Debug, Clone, Serialize)]
pub(super) struct OwnerEntry {
    digests: RecordDigests,
    #[serde(skip)]
    record: OwnerRecord,
    /// The log index of the latest change to anything but the root.
    #[serde(skip)]
    profile_index: u64,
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

    /// Returns the root, unless a party at `tree_size` needs the whole record.
    pub fn get_changed_root(&self, tree_size: u64) -> Option<&Signed<OwnerRoot>> {
        self.record.root.as_ref().filter(|_| self.profile_index < tree_size)
    }

    /// Returns the entry with `root`, which is at `root_index` in the log.
    pub fn with_root(&self, root: Signed<OwnerRoot>, root_index: u64, network: NetworkId) -> Self {
        let record = OwnerRecord { root: Some(root), root_index, ..self.record.clone() };
        let digests = RecordDigests::with_profile(self.digests.profile, &record, network);
        Self::with_digests(digests, record, Some(self), root_index)
    }

    fn with_digests(
        digests: RecordDigests,
        record: OwnerRecord,
        previous: Option<&Self>,
        log_index: u64,
    ) -> Self {
        let profile_index = previous
            .filter(|previous| previous.digests.profile == digests.profile)
            .filter(|_| record.root_index == log_index)
            .map_or(log_index, |previous| previous.profile_index);
        Self { digests, record, profile_index }
    }
}
