//! Tells owners of changes to their part of the registry's state, a few at a time.

use std::collections::VecDeque;

use rustc_hash::FxHashSet;
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::OwnerId;
use vfq_core::state::RegistryState;

/// The owners that have not been told of a change.
#[derive(Default)]
pub struct NoticeQueue {
    /// The size of the log whose changes have been queued.
    tree_size: u64,
    /// The format version, and the number of coordinators for each owner.
    counters: Option<(FormatVersion, usize)>,
    /// The last index of the first state with `counters`, or 0. No table records their change.
    upgrade_index: u64,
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
        let counters =
            (state.catalog().format_version(), state.catalog().get_coordinators_per_owner());
        if self.counters.replace(counters).is_some_and(|known| known != counters) {
            self.upgrade_index = state.tree_size() - 1;
        }
        let catalog_index = state.catalog().changed_at().max(self.upgrade_index);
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

#[cfg(test)]
mod tests {
    use vfq_core::entry::Action;
    use vfq_replica::testing::{TestRegistry, derive_key};

    use super::*;

    #[test]
    fn notifies_every_owner_once_of_an_upgrade_that_changes_no_record() {
        let mut registry = TestRegistry::with_format_version(2, FormatVersion::V4);
        let mut queue = NoticeQueue::default();
        queue.take_notices(registry.state(), |_| true, 2);
        let upgrade = Action::Upgrade(FormatVersion::CURRENT);
        registry.submit_action(upgrade, &derive_key("steward", 0)).unwrap();
        let size = registry.state().tree_size();
        assert_eq!(queue.take_notices(registry.state(), |_| true, 1), [(OwnerId(0), size)]);
        registry.seal(Vec::new());
        assert_eq!(queue.take_notices(registry.state(), |_| true, 2), [(OwnerId(1), size)]);
    }
}
