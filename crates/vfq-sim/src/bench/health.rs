//! Tells the owners that the simulator has taken down from those that an answer should include.

use std::collections::BTreeMap;
use std::ops::Range;

use vfq_core::ids::OwnerId;

use crate::cluster::ClusterDirectory;
use crate::owner_host::schedule_outages;

/// The scheduled outages of each owner, in milliseconds since 1970.
pub(super) struct OutageIndex(BTreeMap<OwnerId, Vec<Range<u64>>>);

impl OutageIndex {
    /// Collects the outages of `cluster` that overlap `period_ms`.
    pub fn new(cluster: &ClusterDirectory, period_ms: Range<u64>) -> Self {
        let (load, load_start_ms) = cluster.get_load();
        let mut periods = BTreeMap::<_, Vec<_>>::new();
        for group in schedule_outages(cluster.settings(), &load, load_start_ms) {
            let started = group.take_while(|outage| outage.period_ms.start < period_ms.end);
            for outage in started.filter(|outage| outage.period_ms.end > period_ms.start) {
                periods.entry(outage.owner).or_default().push(outage.period_ms);
            }
        }
        Self(periods)
    }

    /// Returns whether `owner` has no outage that overlaps `period_ms`.
    pub fn is_healthy(&self, owner: OwnerId, period_ms: &Range<u64>) -> bool {
        let mut outages = self.0.get(&owner).into_iter().flatten();
        outages.all(|outage| outage.end <= period_ms.start || period_ms.end <= outage.start)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn owner_is_healthy_only_between_its_outages() {
        let index = OutageIndex([(OwnerId(1), vec![10..20, 40..50])].into());
        for (period_ms, expected) in
            [(20..40, true), (19..21, false), (39..41, false), (0..99, false)]
        {
            assert_eq!(index.is_healthy(OwnerId(1), &period_ms), expected, "{period_ms:?}");
            assert!(index.is_healthy(OwnerId(2), &period_ms));
        }
    }
}
