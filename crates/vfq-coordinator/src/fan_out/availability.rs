//! Which owners can answer now. Shards write it when an owner's condition changes, and each query
//! reads it once, so that unavailable owners are reported before the query waits for a batch.

use parking_lot::RwLock;
use vfq_core::ids::OwnerId;
use vfq_net::proofs::{MissingReason, ProofTarget};

type Availability = Result<(), MissingReason>;

const OFFLINE: Availability = Err(MissingReason::Offline);

/// The availability of each owner, indexed by its identifier, or `None` if it has never connected.
#[derive(Default)]
pub struct AvailabilityTable(RwLock<Vec<Option<Availability>>>);

impl AvailabilityTable {
    pub fn set_availability(&self, owner: OwnerId, availability: Availability) {
        let mut table = self.0.write();
        if table.len() <= owner.index() {
            table.resize(owner.index() + 1, None);
        }
        table[owner.index()] = Some(availability);
    }

    pub fn has_connected(&self, owner: OwnerId) -> bool {
        self.0.read().get(owner.index()).is_some_and(Option::is_some)
    }

    /// Removes the owners that cannot answer from `targets`, and returns them with the reasons.
    pub fn remove_unavailable(
        &self,
        targets: &mut Vec<ProofTarget>,
    ) -> Vec<(OwnerId, MissingReason)> {
        let (table, mut unavailable) = (self.0.read(), Vec::new());
        targets.retain(|&ProofTarget { owner, .. }| {
            let availability = table.get(owner.index()).copied().flatten().unwrap_or(OFFLINE);
            availability.inspect_err(|&reason| unavailable.push((owner, reason))).is_ok()
        });
        unavailable
    }

    pub fn count_serving_owners(&self) -> usize {
        self.0.read().iter().flatten().flatten().count()
    }
}
