//! A few earlier states, which have the replaced roots whose log entries no node may be able to read.
//!
//! An entry can be in cold storage, or lost in a disaster. A root that an answer of the last day has
//! used is either in one of these states, or was logged after the oldest.

use std::collections::VecDeque;
use std::time::{Duration, Instant};

use vfq_core::keys::Signed;
use vfq_core::root::OwnerRoot;
use vfq_core::state::{RegistryState, RootId};

const INTERVAL: Duration = Duration::from_hours(12);
/// The time for which owners prove a replaced version.
const RETENTION_TIME: Duration = Duration::from_hours(24);

/// Ascending by time.
#[derive(Default)]
pub struct EarlierStates(VecDeque<(Instant, RegistryState)>);

impl EarlierStates {
    /// Keeps `state` if it is the first, the first of an epoch, or due at `now`.
    pub fn record_state(&mut self, now: Instant, state: &RegistryState, is_new_epoch: bool) {
        if is_new_epoch || self.0.back().is_none_or(|(time, _)| now >= *time + INTERVAL) {
            self.0.push_back((now, state.clone()));
        }
        while self.0.get(1).is_some_and(|(time, _)| now >= *time + RETENTION_TIME) {
            self.0.pop_front();
        }
    }

    /// Returns the root that `id` names, if one of the states has it.
    pub fn find_root(&self, id: RootId) -> Option<Signed<OwnerRoot>> {
        let mut records = self.0.iter().filter_map(|(_, state)| state.get_owner(id.owner));
        records.find(|record| record.get_root_id() == id)?.root.clone()
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::ids::OwnerId;
    use vfq_replica::testing::TestRegistry;

    use super::*;

    #[test]
    fn root_of_an_idle_owner_stays_for_a_day_after_its_replacement() {
        let (mut registry, mut states) = (TestRegistry::new(1), EarlierStates::default());
        let (owner, start) = (OwnerId(0), Instant::now());
        registry.publish_root(owner, 1).unwrap();
        let id = registry.state().get_owner(owner).unwrap().get_root_id();
        for hour in 0..200 {
            if hour == 107 {
                registry.publish_root(owner, 2).unwrap();
            }
            states.record_state(start + Duration::from_hours(hour), registry.state(), false);
            assert_eq!(states.find_root(id).is_some(), hour <= 107 + 24, "hour {hour}");
            assert!(states.0.len() <= 3);
        }
    }
}
