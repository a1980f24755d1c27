//! Finds the signed roots that accompany row proofs. An analyst's state holds only their digests.

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use vfq_core::encoding::{decode, encode};
use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{RegistryState, RootId};
use vfq_net::RegistryClient;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::RowProofOutcome;
use vfq_protocol::{Request, Response};
use vfq_registry::log_copy::{CopyRequest, CopyResponse};

use crate::mirror::EarlierStates;

/// The most log entries that one request reads from the registry at once.
const MAX_CONCURRENT_READ_COUNT: usize = 8;

/// The roots of one request: the latest and the pinned ones from the state, and others from
/// earlier states or the log.
pub struct RootSource<'a> {
    pub(super) state: &'a RegistryState,
    earlier_states: &'a Mutex<EarlierStates>,
    registry: &'a RegistryClient,
    read_permits: Semaphore,
}

impl<'a> RootSource<'a> {
    pub fn new(
        state: &'a RegistryState,
        earlier_states: &'a Mutex<EarlierStates>,
        registry: &'a RegistryClient,
    ) -> Self {
        Self {
            state,
            earlier_states,
            registry,
            read_permits: Semaphore::new(MAX_CONCURRENT_READ_COUNT),
        }
    }

    /// Returns the root that `id` names, or the final outcome of its target.
    pub(super) async fn find_root(
        &self,
        id: RootId,
    ) -> Result<Box<Signed<OwnerRoot>>, RowProofOutcome> {
        let record = self.state.get_owner(id.owner);
        let record = record.ok_or(RowProofOutcome::Missing(MissingReason::Offline))?;
        let pinned = self.state.list_pinned_states().filter_map(|state| state.get_owner(id.owner));
        let mut records = [record].into_iter().chain(pinned);
        let record = records.find(|record| record.get_root_id().version == id.version);
        let find_earlier_root = || self.earlier_states.lock().find_root(id);
        let root = if let Some(record) = record {
            record.root.clone().map(Box::new)
        } else if let Some(root) = find_earlier_root() {
            Some(Box::new(root))
        } else {
            // A failure of the registry must not count against the owner.
            self.read_root(id.log_index).await.ok_or(RowProofOutcome::Busy)?
        };
        root.filter(|root| (root.body.owner, root.body.version) == (id.owner, id.version))
            .ok_or(RowProofOutcome::Missing(MissingReason::UnknownVersion))
    }

    /// Returns the registry's [`CopyResponse::Root`], if it answers.
    async fn read_root(&self, log_index: u64) -> Option<Option<Box<Signed<OwnerRoot>>>> {
        let _permit = self.read_permits.acquire().await.expect("the semaphore stays open");
        let request = Request::LogCopy(encode(&CopyRequest::ReadRoot(log_index)).into());
        let Ok(Response::LogCopy(bytes)) = self.registry.call(request).await else { return None };
        let Ok(CopyResponse::Root(root)) = decode(&bytes) else { return None };
        Some(root)
    }
}
