//! Limits the load to what the slowest owners serve.
//!
//! A lane leaves its window without a tenth of its owners. But answers wait for those too, so their
//! backlog would grow until queries fail. Their late entries show it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vfq_core::ids::MemberId;
use vfq_core::round::{ROUND_LIFETIME_MS, RoundId};

/// The time by which the last owners of a lane may trail the others.
const MAX_LAG: Duration = Duration::from_millis(1_500);
/// The time for which a later entry limits the load.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// A coordinator can delay its entries. So a limit needs one in this many of them, and at least two.
const QUORUM_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct Stragglers {
    /// The lanes that have left the window, in that order.
    lanes: VecDeque<FinishedLane>,
    /// For each coordinator with an entry, the cost in flight that its latest late one permits,
    /// and the time at which that expires.
    limits: BTreeMap<MemberId, (f64, Duration)>,
}

struct FinishedLane {
    round: RoundId,
    end_time: Duration,
    total_cost_us: u64,
    logged_count: usize,
}

impl Stragglers {
    /// Records that the lane of `round`, which started with `total_cost_us` in flight, has left the window.
    pub fn add_lane(&mut self, round: RoundId, total_cost_us: u64, now: Duration) {
        let lifetime = Duration::from_millis(ROUND_LIFETIME_MS);
        while self.lanes.pop_front_if(|lane| lane.end_time + lifetime < now).is_some() {}
        self.lanes.push_back(FinishedLane { round, end_time: now, total_cost_us, logged_count: 0 });
    }

    /// Records an entry of `coordinator`, after which the lane of `round` has `logged_count` owners.
    pub fn record_entry(
        &mut self,
        round: RoundId,
        coordinator: MemberId,
        logged_count: usize,
        now: Duration,
    ) {
        let limit = self.limits.entry(coordinator).or_default();
        let Some(lane) = self.lanes.iter_mut().rfind(|lane| lane.round == round) else { return };
        let lag = now - lane.end_time;
        if std::mem::replace(&mut lane.logged_count, logged_count) < logged_count && lag > MAX_LAG {
            let cost_us = MAX_LAG.div_duration_f64(lag) * lane.total_cost_us as f64;
            *limit = (cost_us, now + REPORT_LIFETIME);
        }
    }

    /// Returns the least cost in flight that a quorum of the coordinators does not exceed.
    pub fn find_limit_us(&self, now: Duration) -> Option<f64> {
        let limits = self.limits.values().filter(|&&(_, expiry)| now < expiry);
        let mut costs_us = Vec::from_iter(limits.map(|&(cost_us, _)| cost_us));
        costs_us.sort_by(f64::total_cmp);
        costs_us.get(self.limits.len().div_ceil(QUORUM_DIVISOR).max(2) - 1).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_new_late_results_of_two_coordinators_limit_the_load() {
        let (mut stragglers, now) = (Stragglers::default(), 2 * MAX_LAG);
        stragglers.add_lane(RoundId(0), 1_000, Duration::ZERO);
        let limits = [(0, 90), (0, 91), (1, 91), (1, 92)].map(|(coordinator, logged_count)| {
            stragglers.record_entry(RoundId(0), MemberId(coordinator), logged_count, now);
            stragglers.find_limit_us(now)
        });
        assert_eq!(limits, [None, None, None, Some(500.0)]);
        assert_eq!(stragglers.find_limit_us(now + REPORT_LIFETIME), None);
    }
}
