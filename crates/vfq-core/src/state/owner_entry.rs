//! A row of the owner table: the record, and the cached digests for a change of its root.
//!
//! The table hashes a record's digests instead of the record. So a new root is hashed once, and
//! from format version 4 on, a party can compute the state root without holding any owner root.

use serde::{Deserialize, Serialize, Serializer};

use super::{OwnerRecord, RetractionLimits, RootSummary};
use crate::hash::{Hash, hash_value};
use crate::ids::NetworkId;
use crate::keys::{Signable, Signed};
use crate::root::OwnerRoot;

/// Serializes as the value that the table hashes.
#[derive(Debug, Clone)]
pub(super) struct OwnerEntry {
    record: OwnerRecord,
    /// The hash of the record without the fields that the row lists separately.
    profile_digest: Hash,
    root_digest: Option<Hash>,
    /// The log index of the latest change that a [`RootChange`] cannot express.
    profile_index: u64,
    /// The log index of the latest change to the retraction limits.
    limits_index: u64,
}

/// A record of format version 4, with or without its root.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SummarizedRecord {
    /// The record.
    pub record: OwnerRecord,
    /// The summary and the digest of the root, if `record` omits it.
    pub omitted_root: Option<(RootSummary, Hash)>,
}

/// A new root of an owner whose record has not changed otherwise.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RootChange {
    /// The summary of the root.
    pub summary: RootSummary,
    /// The digest of the root.
    pub digest: Hash,
    /// The retraction limits, if they have changed too.
    pub retraction_limits: Option<Box<RetractionLimits>>,
}

impl OwnerEntry {
    /// Returns the entry of `record`, with which the log entry at `log_index` replaced `previous`.
    pub fn new(
        record: OwnerRecord,
        previous: Option<&Self>,
        log_index: u64,
        network: NetworkId,
    ) -> Self {
        let mut profile = OwnerRecord { root: None, root_index: 0, ..record.clone() };
        if profile.commits_to_summary {
            profile.retraction_limits = RetractionLimits::default();
        }
        let profile_digest = hash_value("vfq/owner-profile/v1", &profile);
        let root_digest = record.root.as_ref().map(|root| root.body.compute_digest(network));
        Self::with_digests(record, (profile_digest, root_digest), previous, log_index)
    }

    /// Returns `None` if the row's hash would not cover the omitted root.
    pub fn from_summarized(
        SummarizedRecord { record, omitted_root }: &SummarizedRecord,
        log_index: u64,
        network: NetworkId,
    ) -> Option<Self> {
        let mut entry = Self::new(record.clone(), None, log_index, network);
        if let Some((summary, digest)) = *omitted_root {
            if record.root.is_some() || !record.commits_to_summary {
                return None;
            }
            (entry.record.omitted_root, entry.root_digest) = (Some(summary), Some(digest));
        }
        Some(entry)
    }

    pub fn record(&self) -> &OwnerRecord {
        &self.record
    }

    pub fn root_digest(&self) -> Option<Hash> {
        self.root_digest
    }

    /// Returns the record, with its root only if the entry holds that and `keeps_root` is set.
    pub fn to_summarized(&self, keeps_root: bool) -> SummarizedRecord {
        let mut record = OwnerRecord { omitted_root: None, ..self.record.clone() };
        record.root.take_if(|_| !keeps_root);
        let omitted_root = self.record.latest_summary().zip(self.root_digest);
        SummarizedRecord { omitted_root: omitted_root.filter(|_| record.root.is_none()), record }
    }

    /// Returns the root, unless a party at `tree_size` needs the whole record.
    pub fn get_changed_root(&self, tree_size: u64) -> Option<&Signed<OwnerRoot>> {
        self.record.root.as_ref().filter(|_| self.profile_index.max(self.limits_index) < tree_size)
    }

    /// Returns what a party at `tree_size` lacks, unless it needs the whole record.
    pub fn build_root_change(&self, tree_size: u64) -> Option<RootChange> {
        let limits = &self.record.retraction_limits;
        Some(RootChange {
            digest: self.root_digest.filter(|_| self.profile_index < tree_size)?,
            summary: self.record.latest_summary()?,
            retraction_limits: (self.limits_index >= tree_size).then(|| limits.clone().into()),
        })
    }

    /// Returns the entry with `root`, which is at `root_index` in the log.
    pub fn with_root(&self, root: Signed<OwnerRoot>, root_index: u64, network: NetworkId) -> Self {
        let digests = (self.profile_digest, Some(root.body.compute_digest(network)));
        let record =
            OwnerRecord { root: Some(root), omitted_root: None, root_index, ..self.record.clone() };
        Self::with_digests(record, digests, Some(self), root_index)
    }

    /// Returns the entry after the `change` at `root_index`, or `None` if the row's hash would not
    /// cover the change.
    pub fn with_change(&self, change: &RootChange, root_index: u64) -> Option<Self> {
        let mut record = self.record.commits_to_summary.then(|| self.record.clone())?;
        (record.root, record.root_index) = (None, root_index);
        record.omitted_root = Some(change.summary);
        if let Some(limits) = &change.retraction_limits {
            record.retraction_limits.clone_from(limits);
        }
        let digests = (self.profile_digest, Some(change.digest));
        Some(Self::with_digests(record, digests, Some(self), root_index))
    }

    /// Returns the entry that holds `root`, or `None` if it has another digest or summary.
    pub fn insert_root(&self, root: &Signed<OwnerRoot>, network: NetworkId) -> Option<Self> {
        let actual = (root.body.compute_digest(network), RootSummary::from(&root.body));
        let is_match = root.body.owner == self.record.id()
            && self.root_digest.zip(self.record.latest_summary()) == Some(actual);
        let mut entry = is_match.then(|| self.clone())?;
        entry.record.root.get_or_insert_with(|| root.clone());
        entry.record.omitted_root = None;
        Some(entry)
    }

    fn with_digests(
        record: OwnerRecord,
        (profile_digest, root_digest): (Hash, Option<Hash>),
        previous: Option<&Self>,
        log_index: u64,
    ) -> Self {
        let profile_index = previous
            .filter(|previous| previous.profile_digest == profile_digest)
            .filter(|_| record.root_index == log_index)
            .map_or(log_index, |previous| previous.profile_index);
        let limits_index = previous
            .filter(|previous| previous.record.retraction_limits == record.retraction_limits)
            .map_or(log_index, |previous| previous.limits_index);
        Self { record, profile_digest, root_digest, profile_index, limits_index }
    }
}

/// The profile holds `commits_to_summary`, so a digest of it admits only one of the two forms.
impl Serialize for OwnerEntry {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        let Self { record, profile_digest, root_digest, .. } = self;
        if record.commits_to_summary {
            let root = record.latest_summary().zip(*root_digest);
            (profile_digest, root, record.root_index, &record.retraction_limits)
                .serialize(serializer)
        } else {
            let root = root_digest.zip(record.root.as_ref().map(|root| root.signature));
            (profile_digest, root, record.root_index).serialize(serializer)
        }
    }
}
