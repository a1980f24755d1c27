//! Tells owners of changes to their part of the registry's state, a few at a time.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use vfq_core::ids::OwnerId;
use vfq_core::state::RegistryState;

/// The owners that have not been told of a change.
#[derive(Default)]
pub struct NoticeQueue {
    /// The size of the log whose changes have been queued.
    tree_size: u64,
    queue: VecDeque<OwnerId>,
    queued_owners: FxHashSet<OwnerId>,
}

impl NoticeQueue {
    /// Queues the owners that changes in `state` affect and that `is_connected` accepts. Returns
    /// the first `limit` of the queue, each with the size of a checkpoint that has its change.
    pub fn take_notices(
        &mut self,
        state: &RegistryState,
        is_connected: impl Fn(&OwnerId) -> bool,
        limit: usize,
    ) -> Vec<(OwnerId, u64)> {
        let catalog_index = state.catalog().changed_at();
        let affected_owners: Vec<OwnerId> = if catalog_index >= self.tree_size {
            (0..state.owners().len() as u32).map(OwnerId).collect()
        } else {
            state.list_changed_owners(self.tree_size).map(|record| record.id()).collect()
        };
        self.tree_size = state.tree_size();
        let affected_owners = affected_owners.into_iter().filter(is_connected);
        self.queue.extend(affected_owners.filter(|&owner| self.queued_owners.insert(owner)));
        let take_notice = |owner| {
            self.queued_owners.remove(&owner);
            (owner, catalog_index.max(state.get_owner_changed_at(owner).unwrap_or(0)) + 1)
        };
        self.queue.drain(..limit.min(self.queue.len())).map(take_notice).collect()
    }
}
