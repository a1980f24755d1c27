//! The versions in memory, from which the owner answers rounds.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};
use std::time::Duration;

use tokio::time::Instant;
use vfq_core::hash::Hash;
use vfq_core::keys::Signable;
use vfq_core::root::OwnerRoot;
use vfq_index::RowIndex;
use vfq_protocol::proofs::MissingReason;
use vfq_verify::Trust;

/// The time for which an owner answers at a version after a newer one is logged.
const RETENTION: Duration = Duration::from_secs(60);

/// A root with the index of its live rows.
pub struct Version {
    pub root: OwnerRoot,
    /// The owner's number of resets when the version was created.
    pub reset_count: u32,
    /// Versions share the segments that did not change.
    pub index: RowIndex,
}

/// The versions that an owner answers at.
#[derive(Default)]
pub struct ServedVersions {
    /// Ascending by version, each with its expiry time once a later version is logged, and the digest
    /// of its root once a lane has needed it.
    versions: VecDeque<(Arc<Version>, Option<Instant>, OnceLock<Hash>)>,
    /// Refuses every request.
    pub has_lost_rows: bool,
}

impl Version {
    pub fn root(&self) -> &OwnerRoot {
        &self.root
    }
}

impl ServedVersions {
    /// Adds `version`. It replaces any with the same or a higher number, which were never logged.
    pub fn insert(&mut self, version: Arc<Version>) {
        self.remove_from(version.root.version);
        self.versions.push_back((version, None, OnceLock::new()));
    }

    /// Removes the versions numbered `first_version` and higher.
    pub fn remove_from(&mut self, first_version: u64) {
        self.versions.retain(|(version, ..)| version.root.version < first_version);
    }

    /// Starts the retention period of the versions before `logged_version`. Removes and returns
    /// those whose period has ended.
    pub fn expire_versions(&mut self, logged_version: u64, now: Instant) -> Vec<Arc<Version>> {
        for (version, expiry, _) in &mut self.versions {
            if version.root.version < logged_version {
                expiry.get_or_insert(now + RETENTION);
            }
        }
        let count =
            self.versions.partition_point(|(_, expiry, _)| expiry.is_some_and(|time| time <= now));
        self.versions.drain(..count).map(|(version, ..)| version).collect()
    }

    /// Returns the time at which the next retention period ends.
    pub fn get_next_expiry(&self) -> Option<Instant> {
        self.versions.front()?.1
    }

    /// Iterates over the versions, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Version>> + ExactSizeIterator {
        self.versions.iter().map(|(version, ..)| version)
    }

    /// Returns the version numbered `number`.
    pub fn get_version(&self, number: u64) -> Option<&Arc<Version>> {
        self.iter().rfind(|version| version.root.version == number)
    }

    /// Returns the version numbered `number` and the digest of its root, or the reason that the owner
    /// cannot answer at it.
    pub fn require_version(
        &self,
        number: u64,
        trust: &Trust,
    ) -> Result<(Arc<Version>, Hash), MissingReason> {
        if self.has_lost_rows {
            return Err(MissingReason::DataLost);
        }
        let found = self.versions.iter().rfind(|(version, ..)| version.root.version == number);
        let (version, _, digest) = found.ok_or(MissingReason::UnknownVersion)?;
        Ok((version.clone(), *digest.get_or_init(|| version.root.compute_digest(trust.network()))))
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::ids::OwnerId;
    use vfq_replica::testing::TestRegistry;

    use super::*;

    #[test]
    fn retention_starts_when_a_successor_is_logged() {
        let (root, _) = TestRegistry::new(1).build_root(OwnerId(0), 0);
        let mut served = ServedVersions::default();
        for version in 1..=3 {
            let root = OwnerRoot { version, ..root.clone() };
            served.insert(Arc::new(Version { root, reset_count: 0, index: RowIndex::default() }));
        }
        let start = Instant::now();
        let mut list_versions = |logged_version, seconds| {
            served.expire_versions(logged_version, start + Duration::from_secs(seconds));
            served.iter().map(|version| version.root.version).collect::<Vec<_>>()
        };
        assert_eq!(list_versions(2, 0), [1, 2, 3]);
        assert_eq!(list_versions(2, 59), [1, 2, 3]);
        assert_eq!(list_versions(2, 1_000), [2, 3]);
        assert_eq!(list_versions(3, 2_000), [2, 3]);
        assert_eq!(list_versions(3, 2_060), [3]);
    }
}
