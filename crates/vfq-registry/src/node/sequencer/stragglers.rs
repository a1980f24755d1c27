//! Limits the load to what the slowest owners serve.
//!
//! A lane leaves its window without a tenth of its owners. But answers wait for those too, so their
//! backlog would grow until queries fail. Their late entries show it.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vfq_core::ids::MemberId;
use vfq_core::round::{ROUND_LIFETIME_MS, RoundId};

const ROUND_LIFETIME: Duration = Duration::from_millis(ROUND_LIFETIME_MS);
/// An entry is late if it trails the end of its lane by more than this.
const MIN_LAG: Duration = Duration::from_millis(750);
/// A distant owner is always late, and no refusal changes that. So only growth beyond this is a backlog.
const MAX_LAG_GROWTH: Duration = Duration::from_millis(750);
/// The time for which such an entry limits the load.
const REPORT_LIFETIME: Duration = Duration::from_secs(1);
/// Owners can delay their replies, or have a link that is too slow for any load. So a limit needs one in
/// this many of a lane's owners to be late, and at least [`MIN_LATE_OWNERS`].
const LATE_OWNER_DIVISOR: usize = 100;
const MIN_LATE_OWNERS: usize = 3;
/// A coordinator can delay its entries. So a limit needs one in this many of them, and at least two.
const QUORUM_DIVISOR: usize = 8;

#[derive(Default)]
pub(super) struct Stragglers {
    /// The lanes that have left the window, in that order.
    lanes: VecDeque<FinishedLane>,
    /// Each coordinator that has had an entry.
    coordinators: BTreeMap<MemberId, LateEntries>,
    /// Until this time, enough owners count as late for a limit.
    late_owners_expiry: Duration,
}

#[derive(Default)]
struct LateEntries {
    /// Their least lag, which is forgotten at `expiry` unless another one follows.
    min_lag: Duration,
    expiry: Duration,
    /// The cost in flight that they permit, and the time until which that holds.
    limit: (f64, Duration),
}

struct FinishedLane {
    round: RoundId,
    end_time: Duration,
    total_cost_us: u64,
    logged_count: usize,
    /// The owners that late entries have added.
    late_count: usize,
}

impl Stragglers {
    /// Records that the lane of `round`, which started with `total_cost_us` in flight, has left the
    /// window with `logged_count` owners.
    pub fn add_lane(
        &mut self,
        round: RoundId,
        total_cost_us: u64,
        logged_count: usize,
        now: Duration,
    ) {
        while self.lanes.pop_front_if(|lane| lane.end_time + ROUND_LIFETIME < now).is_some() {}
        self.lanes.push_back(FinishedLane {
            round,
            end_time: now,
            total_cost_us,
            logged_count,
            late_count: 0,
        });
    }

    /// Records an entry of `coordinator`, after which the lane of `round` has `logged_count` owners.
    pub fn record_entry(
        &mut self,
        round: RoundId,
        coordinator: MemberId,
        logged_count: usize,
        now: Duration,
    ) {
        let entries = self.coordinators.entry(coordinator).or_default();
        let Some(lane) = self.lanes.iter_mut().rfind(|lane| lane.round == round) else { return };
        let lag = now - lane.end_time;
        let added_count =
            logged_count.saturating_sub(std::mem::replace(&mut lane.logged_count, logged_count));
        if added_count > 0 && lag > MIN_LAG {
            lane.late_count += added_count;
            if lane.late_count >= (logged_count / LATE_OWNER_DIVISOR).max(MIN_LATE_OWNERS) {
                self.late_owners_expiry = now + REPORT_LIFETIME;
            }
            entries.min_lag = if now < entries.expiry { entries.min_lag.min(lag) } else { lag };
            entries.expiry = now + ROUND_LIFETIME;
            let factor = (entries.min_lag + MAX_LAG_GROWTH).div_duration_f64(lag);
            if factor < 1.0 {
                entries.limit = (factor * lane.total_cost_us as f64, now + REPORT_LIFETIME);
            }
        }
    }

    /// Returns the least cost in flight that a quorum of the coordinators does not exceed.
    pub fn find_limit_us(&self, now: Duration) -> Option<f64> {
        if now >= self.late_owners_expiry {
            return None;
        }
        let limits = self.coordinators.values().map(|it| it.limit).filter(|&(_, end)| now < end);
        let mut costs_us = Vec::from_iter(limits.map(|(cost_us, _)| cost_us));
        costs_us.sort_by(f64::total_cmp);
        costs_us.get(self.coordinators.len().div_ceil(QUORUM_DIVISOR).max(2) - 1).copied()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the limit after entries with these coordinators, logged counts and lags in ms.
    fn compute_limit_us(entries: &[(u32, usize, u64)]) -> Option<f64> {
        let (mut stragglers, mut now) = (Stragglers::default(), Duration::ZERO);
        stragglers.add_lane(RoundId(0), 1_000, 89, now);
        for &(coordinator, logged_count, lag_ms) in entries {
            now = Duration::from_millis(lag_ms);
            stragglers.record_entry(RoundId(0), MemberId(coordinator), logged_count, now);
        }
        assert_eq!(stragglers.find_limit_us(now + REPORT_LIFETIME), None);
        stragglers.find_limit_us(now)
    }

    #[test]
    fn only_a_growing_lag_of_new_results_at_two_coordinators_limits_the_load() {
        let entries = [(0, 90, 1_250), (1, 91, 1_250), (0, 92, 4_000), (1, 93, 4_000)];
        assert_eq!(compute_limit_us(&entries), Some(500.0));
        assert_eq!(compute_limit_us(&entries[..3]), None);
        assert_eq!(compute_limit_us(&entries[2..]), None);
        assert_eq!(compute_limit_us(&[&entries[..3], &[(1, 92, 4_000)]].concat()), None);
    }

    #[test]
    fn two_owners_or_less_than_a_hundredth_do_not_limit_the_load() {
        for (timely_count, late_count, is_limited) in
            [(38, 2, false), (3_900, 30, false), (3_900, 40, true)]
        {
            let mut stragglers = Stragglers::default();
            for (round, lag) in (0..).map(RoundId).zip([2 * MIN_LAG, 4 * MIN_LAG]) {
                stragglers.add_lane(round, 1_000, timely_count, Duration::ZERO);
                for coordinator in 0..2 {
                    let logged_count = timely_count + late_count - 1 + coordinator as usize;
                    stragglers.record_entry(round, MemberId(coordinator), logged_count, lag);
                }
            }
            assert_eq!(stragglers.find_limit_us(4 * MIN_LAG).is_some(), is_limited, "{late_count}");
        }
    }
}
