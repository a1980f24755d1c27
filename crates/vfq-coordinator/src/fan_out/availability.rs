//! Which owners can answer now. Shards write it when an owner's condition changes, and each query
//! reads it once, so that unavailable owners are reported before the query waits for a batch.

use std::time::Instant;

use parking_lot::RwLock;
use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::{MissingReason, ProofTarget};

type Availability = Result<(), MissingReason>;

const OFFLINE: Availability = Err(MissingReason::Offline);

/// The availability of each owner, indexed by its identifier, or `None` if it has never connected.
#[derive(Default)]
pub struct AvailabilityTable(RwLock<Vec<Option<OwnerStatus>>>);

#[derive(Clone, Copy)]
pub struct OwnerStatus {
    availability: Availability,
    /// When a connection of the owner last became available.
    pub connect_time: Option<Instant>,
    /// Since when the owner has been unavailable.
    pub failure_time: Option<Instant>,
}

impl AvailabilityTable {
    pub fn set_availability(&self, owner: OwnerId, availability: Availability) {
        let mut table = self.0.write();
        if table.len() <= owner.index() {
            table.resize(owner.index() + 1, None);
        }
        let (previous, now) = (table[owner.index()], Some(Instant::now()));
        let (connect_time, failure_time) = match (availability, previous) {
            (Ok(()), _) => (now, None),
            (Err(_), Some(previous)) => (previous.connect_time, previous.failure_time.or(now)),
            (Err(_), None) => (None, now),
        };
        table[owner.index()] = Some(OwnerStatus { availability, connect_time, failure_time });
    }

    pub fn get_status(&self, owner: OwnerId) -> Option<OwnerStatus> {
        self.0.read().get(owner.index()).copied().flatten()
    }

    /// Removes the owners that cannot answer from `targets`, and returns them with the reasons.
    pub fn remove_unavailable(
        &self,
        targets: &mut Vec<ProofTarget>,
    ) -> Vec<(OwnerId, MissingReason)> {
        let (table, mut unavailable) = (self.0.read(), Vec::new());
        targets.retain(|&ProofTarget { owner, .. }| {
            let status = table.get(owner.index()).copied().flatten();
            let availability = status.map_or(OFFLINE, |status| status.availability);
            availability.inspect_err(|&reason| unavailable.push((owner, reason))).is_ok()
        });
        unavailable
    }

    pub fn has_serving_owner(&self) -> bool {
        self.0.read().iter().flatten().any(|status| status.availability.is_ok())
    }

    pub fn count_serving_owners(&self) -> usize {
        self.0.read().iter().flatten().filter(|status| status.availability.is_ok()).count()
    }
}
