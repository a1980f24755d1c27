//! What a coordinator concludes about its own links to owners, by the rules of the real one.

use std::collections::BTreeMap;
use std::ops::Range;
use std::time::Duration;

use vfq_coordinator::lanes::Reachability;
use vfq_core::ids::OwnerId;

const WARM_UP_TIME: Duration = Duration::from_secs(4);
const REDIAL_TIME: Duration = Duration::from_secs(5);
/// The silence of the registry that is an outage, and that of all owners that is an isolation.
const SILENCE_TIMEOUT: Duration = Duration::from_secs(3);

#[derive(Default)]
pub struct ReachabilityTracker {
    start_time: Duration,
    pub checkpoint_time: Duration,
    outage: Option<Range<Duration>>,
    pub activity_time: Option<Duration>,
    isolation_time: Option<Duration>,
    pub connect_times: BTreeMap<usize, Duration>,
    /// Only for the owners that are not connected.
    pub failure_times: BTreeMap<usize, Duration>,
}

impl ReachabilityTracker {
    pub fn new(now: Duration) -> Self {
        Self { start_time: now, checkpoint_time: now, ..Self::default() }
    }

    pub fn compute_reachability(&mut self, owner_count: usize, now: Duration) -> Reachability {
        if now >= self.checkpoint_time + SILENCE_TIMEOUT {
            let adjacent =
                self.outage.take().filter(|it| self.checkpoint_time < it.end + REDIAL_TIME);
            self.outage = Some(adjacent.map_or(self.checkpoint_time, |it| it.start)..now);
        }
        let has_no_owner = self.connect_times.len() == self.failure_times.len();
        if self.activity_time.is_some_and(|time| has_no_owner || time + SILENCE_TIMEOUT < now) {
            self.isolation_time = Some(now);
        }
        let outage = self.outage.as_ref().filter(|outage| now < outage.end + REDIAL_TIME);
        let is_warming_up = now < self.start_time + WARM_UP_TIME;
        let is_redialing = |owner: &usize| {
            let connect_time = self.connect_times.get(owner);
            (is_warming_up && connect_time.is_none())
                || outage.is_some_and(|outage| {
                    connect_time.is_none_or(|&time| time < outage.end)
                        && self.failure_times.get(owner).is_none_or(|&time| time >= outage.start)
                })
        };
        let owners = 0..if is_warming_up || outage.is_some() { owner_count } else { 0 };
        Reachability {
            is_isolated: has_no_owner
                || self.isolation_time.is_some_and(|time| now < time + REDIAL_TIME),
            redialing_owners: owners
                .filter(is_redialing)
                .map(|index| OwnerId(index as u32))
                .collect(),
        }
    }
}
