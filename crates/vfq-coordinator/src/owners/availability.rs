//! Which owners have a connection that serves. The lanes' driver writes it when that changes.

use std::time::Instant;

use parking_lot::RwLock;
use vfq_core::ids::OwnerId;

/// The availability of each owner, indexed by its identifier, or `None` if it has never connected.
#[derive(Default)]
pub struct AvailabilityTable(RwLock<Vec<Option<OwnerStatus>>>);

#[derive(Clone, Copy)]
pub struct OwnerStatus {
    /// When a connection of the owner last became available.
    pub connect_time: Option<Instant>,
    /// Since when the owner has been unavailable.
    pub failure_time: Option<Instant>,
}

impl AvailabilityTable {
    pub fn set_availability(&self, owner: OwnerId, is_available: bool) {
        let mut table = self.0.write();
        if table.len() <= owner.index() {
            table.resize(owner.index() + 1, None);
        }
        let (previous, now) = (table[owner.index()], Some(Instant::now()));
        let (connect_time, failure_time) = match (is_available, previous) {
            (true, _) => (now, None),
            (false, Some(previous)) => (previous.connect_time, previous.failure_time.or(now)),
            (false, None) => (None, now),
        };
        table[owner.index()] = Some(OwnerStatus { connect_time, failure_time });
    }

    pub fn get_status(&self, owner: OwnerId) -> Option<OwnerStatus> {
        self.0.read().get(owner.index()).copied().flatten()
    }

    pub fn has_serving_owner(&self) -> bool {
        self.0.read().iter().flatten().any(|status| status.failure_time.is_none())
    }

    pub fn count_serving_owners(&self) -> usize {
        self.0.read().iter().flatten().filter(|status| status.failure_time.is_none()).count()
    }
}
