//! The schedule of owners' outages: a function of the seed and the time, so every owner host and
//! the history checker compute the same one.
//!
//! The owners are divided into as many groups as there are to be offline. In each group, one
//! owner's outage begins when the previous one ends.

use std::ops::Range;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::hash::hash_value;
use vfq_core::ids::OwnerId;
use vfq_owner::Availability;

use crate::cluster::{ClusterSettings, LoadSettings};

/// The mean is 60 s.
const DURATION_MS: Range<u64> = 20_000..100_000;
/// One in this many groups stalls with open sockets.
const STALL_PERIOD: u32 = 3;

/// A period in which an owner answers nothing.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Outage {
    /// The owner.
    pub owner: OwnerId,
    /// Whether it is offline or stalled.
    pub availability: Availability,
    /// The period, in milliseconds since 1970.
    pub period_ms: Range<u64>,
}

/// Returns each group's endless sequence of outages from `start_ms` on.
pub fn schedule_outages(
    settings: &ClusterSettings,
    load: &LoadSettings,
    start_ms: u64,
) -> Vec<impl Iterator<Item = Outage> + Send + use<>> {
    let owner_count = settings.owner_count;
    let group_count = load.count_offline_owners(owner_count);
    let schedule_group = |group: u32| {
        let mut rng =
            ChaCha8Rng::from_seed(hash_value("vfq-sim/outages", &(settings.dataset.seed, group)).0);
        let member_count = (owner_count - group).div_ceil(group_count);
        let is_stalled = group % STALL_PERIOD == 1;
        let availability = if is_stalled { Availability::Stalled } else { Availability::Offline };
        let mut next_start_ms = start_ms;
        std::iter::repeat_with(move || {
            let owner = OwnerId(group + group_count * rng.random_range(0..member_count));
            let period_ms = next_start_ms..next_start_ms + rng.random_range(DURATION_MS);
            next_start_ms = period_ms.end;
            Outage { owner, availability, period_ms }
        })
    };
    (0..group_count).map(schedule_group).collect()
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn keeps_the_rounded_fraction_offline_and_a_third_of_those_stalled() {
        let settings = ClusterSettings { owner_count: 3_990, ..Default::default() };
        let load = LoadSettings { offline_fraction: 0.015, ..Default::default() };
        let mut affected_owners = BTreeSet::new();
        for time_ms in (500..3_600_000).step_by(19_997) {
            let outages: Vec<Outage> = schedule_outages(&settings, &load, 500)
                .into_iter()
                .filter_map(|mut group| group.find(|outage| outage.period_ms.contains(&time_ms)))
                .collect();
            let owners: BTreeSet<OwnerId> = outages.iter().map(|outage| outage.owner).collect();
            let stalled =
                outages.iter().filter(|outage| outage.availability == Availability::Stalled);
            assert_eq!((owners.len(), stalled.count()), (60, 20));
            affected_owners.extend(owners);
        }
        assert!(affected_owners.len() > 2_000);
        assert!(affected_owners.last() < Some(&OwnerId(3_990)));
    }
}
