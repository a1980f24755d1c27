//! Fetches the owner's root at each pin.

use std::collections::BTreeMap;
use std::collections::btree_map::Entry;
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tokio::sync::Mutex;
use tokio::time::timeout;
use vfq_core::hash::Hash;
use vfq_core::ids::PinId;
use vfq_core::keys::Signable;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{OwnerRecord, OwnerState};
use vfq_core::sync::SyncScope;
use vfq_protocol::{Request, Response};
use vfq_verify::verify_pinned_record;

use crate::context::Context;
use crate::version::{ServedVersions, Version};

/// The time in which one coordinator must return a pinned record, with the catalog of that time.
const FETCH_TIMEOUT: Duration = Duration::from_secs(20);

/// The owner's root at a pin.
pub struct PinnedRoot {
    pub name: String,
    pub root: OwnerRoot,
    pub digest: Hash,
    pub reset_count: u32,
    /// See [`PinStatus::retained_row_count`](crate::PinStatus). The erasure task updates it.
    pub retained_row_count: AtomicU64,
}

/// The verified root at each pin, or `None` if answers at that pin exclude the owner.
#[derive(Default)]
pub struct PinnedRoots(Mutex<BTreeMap<PinId, Option<Arc<PinnedRoot>>>>);

impl PinnedRoot {
    /// Returns the same version, if the owner still serves it for current queries.
    pub fn find_served(&self, served: &ServedVersions) -> Option<Arc<Version>> {
        served.get_version(self.root.version).filter(|version| version.root == self.root).cloned()
    }
}

impl PinnedRoots {
    /// Returns the roots that the owner must keep according to `state`, or `None` if no coordinator
    /// supplies one of them.
    pub async fn fetch_roots(
        &self,
        context: &Context,
        state: &OwnerState,
    ) -> Option<BTreeMap<PinId, Arc<PinnedRoot>>> {
        let (owner, mut roots) = (state.record().id(), BTreeMap::new());
        let mut known = self.0.lock().await;
        for (id, pin) in state.catalog().list_pins() {
            if pin.get_active_seal().is_none_or(|seal| owner.0 >= seal.owner_count)
                || pin.dropped_owners.contains(&owner)
            {
                known.remove(&id);
                continue;
            }
            if let Entry::Vacant(entry) = known.entry(id) {
                let record = fetch_record(context, state, id).await?;
                let root = record.select_active_root(true).map(|root| PinnedRoot {
                    name: pin.name.clone(),
                    root: root.clone(),
                    digest: root.compute_digest(state.catalog().network()),
                    reset_count: record.reset_count,
                    retained_row_count: AtomicU64::new(0),
                });
                entry.insert(root.map(Arc::new));
            }
            let root =
                known[&id].clone().filter(|root| root.reset_count == state.record().reset_count);
            roots.extend(root.map(|root| (id, root)));
        }
        Some(roots)
    }
}

async fn fetch_record(context: &Context, state: &OwnerState, id: PinId) -> Option<OwnerRecord> {
    let owner = state.record().id();
    for link in context.coordinators.get_links() {
        let call = link.call(Request::GetPinnedState(id, SyncScope::Owner(owner)));
        if let Ok(Ok(Response::PinnedState(delta))) = timeout(FETCH_TIMEOUT, call).await
            && let Ok(pinned) = verify_pinned_record(state.catalog(), id, &delta)
            && pinned.record().id() == owner
        {
            return Some(pinned.record().clone());
        }
    }
    None
}
