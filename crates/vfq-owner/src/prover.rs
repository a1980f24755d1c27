//! Answers proof requests from the retained versions. It runs on the connections' tasks, so it
//! never waits for the disk or for a worker.

use std::collections::{BTreeSet, VecDeque};
use std::sync::Arc;

use parking_lot::RwLock;
use tokio::time::Instant;
use vfq_core::encoding::decode;
use vfq_core::ids::ViewId;
use vfq_core::scan::Scan;
use vfq_net::Prover;
use vfq_protocol::proofs::{MissingReason, ProofRequest};
use vfq_tree::ProveError;

use crate::query_log::QueryBuffer;
use crate::version::{RETENTION, Version};

/// The versions that an owner answers at.
#[derive(Default)]
pub struct ServedVersions {
    /// Ascending by version, each with its expiry time once a later version is logged.
    versions: VecDeque<(Arc<Version>, Option<Instant>)>,
    /// The views that are refused, even if a version holds them.
    pub declined_views: BTreeSet<ViewId>,
    /// Refuses every request.
    pub has_lost_rows: bool,
}

impl ServedVersions {
    /// Adds `version`. It replaces any with the same or a higher number, which were never logged.
    pub fn insert(&mut self, version: Arc<Version>) {
        self.remove_from(version.root().version);
        self.versions.push_back((version, None));
    }

    /// Adds the ascending `versions` that precede all served ones. They expire with the oldest.
    pub fn prepend(&mut self, versions: Vec<Arc<Version>>) {
        for version in versions.into_iter().rev() {
            if let Some(&(ref oldest, expiry)) = self.versions.front()
                && version.root().version < oldest.root().version
            {
                self.versions.push_front((version, expiry));
            }
        }
    }

    /// Removes the versions numbered `first_version` and higher.
    pub fn remove_from(&mut self, first_version: u64) {
        self.versions.retain(|(version, _)| version.root().version < first_version);
    }

    /// Starts the retention period of the versions before `logged_version`. Removes and returns
    /// those whose period has ended.
    pub fn expire_versions(&mut self, logged_version: u64, now: Instant) -> Vec<Arc<Version>> {
        for (version, expiry) in &mut self.versions {
            if version.root().version < logged_version {
                expiry.get_or_insert(now + RETENTION);
            }
        }
        let count =
            self.versions.partition_point(|(_, expiry)| expiry.is_some_and(|time| time <= now));
        self.versions.drain(..count).map(|(version, _)| version).collect()
    }

    /// Returns the time at which the next retention period ends.
    pub fn get_next_expiry(&self) -> Option<Instant> {
        self.versions.front()?.1
    }

    /// Iterates over the versions, oldest first.
    pub fn iter(&self) -> impl DoubleEndedIterator<Item = &Arc<Version>> + ExactSizeIterator {
        self.versions.iter().map(|(version, _)| version)
    }

    /// Returns the version numbered `number`.
    pub fn get_version(&self, number: u64) -> Option<&Arc<Version>> {
        self.iter().rfind(|version| version.root().version == number)
    }

    /// Like [`Self::get_version`], with the reason that the owner cannot answer at `number`.
    pub fn require_version(&self, number: u64) -> Result<&Arc<Version>, MissingReason> {
        if self.has_lost_rows {
            return Err(MissingReason::DataLost);
        }
        self.get_version(number).ok_or(MissingReason::UnknownVersion)
    }
}

impl Prover for ServedVersions {
    fn prove(&self, request: ProofRequest<'_>, proof: &mut Vec<u8>) -> Result<(), MissingReason> {
        if self.has_lost_rows {
            return Err(MissingReason::DataLost);
        }
        let scan: Scan = decode(request.scan).map_err(|_| MissingReason::InvalidScan)?;
        if self.declined_views.contains(&scan.view) {
            return Err(MissingReason::Declined);
        }
        let version = self.get_version(request.version).ok_or(MissingReason::UnknownVersion)?;
        version.views.prove(&scan, proof).map_err(|error| match error {
            ProveError::UnknownView(_) => MissingReason::MissingView,
            ProveError::InvalidScan(_) => MissingReason::InvalidScan,
            ProveError::TooLarge => MissingReason::TooLarge,
        })
    }
}

/// The prover of an owner's connections.
pub struct RequestHandler {
    /// The versions to answer from.
    pub served: RwLock<ServedVersions>,
    /// Receives every request, unless the query log is disabled.
    pub query_buffer: Option<QueryBuffer>,
    /// Alters the answers in tests.
    #[cfg(feature = "simulation")]
    pub interceptor: Option<Arc<dyn crate::Interceptor>>,
}

impl RequestHandler {
    /// Answers and logs `request`. `admit_proof` receives the size of the proof, and can refuse it.
    pub fn answer_request(
        &self,
        request: ProofRequest<'_>,
        proof: &mut Vec<u8>,
        admit_proof: impl FnOnce(usize) -> Result<(), MissingReason>,
    ) -> Result<(), MissingReason> {
        let result = self.write_proof(request, proof).and_then(|()| admit_proof(proof.len()));
        if let Some(query_buffer) = &self.query_buffer {
            query_buffer.record_request(request, result.err());
        }
        result
    }

    fn write_proof(
        &self,
        request: ProofRequest<'_>,
        proof: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        #[cfg(feature = "simulation")]
        if let Some(interceptor) = &self.interceptor {
            return interceptor.prove(&*self.served.read(), request, proof);
        }
        self.served.read().prove(request, proof)
    }

    /// Must precede each reply to a logged request. See [`QueryBuffer::wait_for_write`].
    pub async fn wait_for_query_log(&self) {
        if let Some(query_buffer) = &self.query_buffer {
            query_buffer.wait_for_write().await;
        }
    }
}

impl Prover for RequestHandler {
    fn prove(&self, request: ProofRequest<'_>, proof: &mut Vec<u8>) -> Result<(), MissingReason> {
        self.answer_request(request, proof, |_| Ok(()))
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::entry::RootUpdate;
    use vfq_core::ids::OwnerId;
    use vfq_core::keys::Signed;
    use vfq_core::root::OwnerRoot;
    use vfq_replica::testing::{TestRegistry, derive_key};
    use vfq_tree::ViewMap;

    use super::*;

    #[test]
    fn retention_starts_when_a_successor_is_logged() {
        let (registry, key) = (TestRegistry::new(1), derive_key("owner", 0));
        let (root, _) = registry.build_root(OwnerId(0), 0, Default::default());
        let mut served = ServedVersions::default();
        for version in 1..=3 {
            let root = Signed::sign(
                OwnerRoot { version, ..root.clone() },
                registry.state().network(),
                &key,
            );
            let update = RootUpdate {
                root,
                public_key: key.public_key(),
                row_log_proof: Vec::new(),
                row_transition: Default::default(),
            };
            let (views, index) = (ViewMap::default(), Default::default());
            served.insert(Arc::new(Version { update, reset_count: 0, views, index }));
        }
        let start = Instant::now();
        let mut list_versions = |logged_version, seconds| {
            served.expire_versions(logged_version, start + std::time::Duration::from_secs(seconds));
            served.iter().map(|version| version.root().version).collect::<Vec<_>>()
        };
        assert_eq!(list_versions(2, 0), [1, 2, 3]);
        assert_eq!(list_versions(2, 59), [1, 2, 3]);
        assert_eq!(list_versions(2, 1_000), [2, 3]);
        assert_eq!(list_versions(3, 2_000), [2, 3]);
        assert_eq!(list_versions(3, 2_060), [3]);
    }
}
