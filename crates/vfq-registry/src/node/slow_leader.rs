//! Notices that the leader answers much more slowly than the other nodes, so that it steps down.
//!
//! Followers and coordinators time their round trips to every node. Only a comparison counts, so
//! that slowness which all nodes share moves nothing.

use std::collections::BTreeMap;
use std::time::Duration;

use vfq_core::keys::PublicKey;

use super::count_ticks;

/// A round trip is slow if it takes this long,
const MIN_SLOW_ROUND_TRIP: Duration = Duration::from_millis(250);
/// and this many times as long as those of a majority.
const SLOWNESS_FACTOR: u32 = 3;
/// An observer complains once this many of its last 16 samples, which span 3.2 s, are slow.
const MIN_SLOW_SAMPLE_COUNT: u32 = 12;

const COMPLAINT_LIFETIME_TICKS: u64 = count_ticks(1_000);
const COORDINATOR_LIFETIME_TICKS: u64 = count_ticks(3_000);

/// If a leader is slow this soon after another has stepped down, the load is the likely cause,
const RELAPSE_PERIOD_TICKS: u64 = count_ticks(20_000);
/// and it keeps its role until this long after that step-down.
const HOLD_PERIOD_TICKS: u64 = count_ticks(120_000);

/// Whether each of an observer's last 16 round trips to one node was slow.
#[derive(Clone, Copy, Default)]
pub(crate) struct SlownessHistory(u16);

#[derive(Default)]
pub(super) struct SlowLeader {
    /// The tick of each follower's latest complaint about this node.
    follower_complaints: BTreeMap<usize, u64>,
    /// The ticks of each coordinator's latest report, and of its latest complaint about this node.
    coordinators: BTreeMap<PublicKey, (u64, Option<u64>)>,
    /// When a leader last stepped down for slowness, and whether its successor was slow too.
    last_step_down: Option<(u64, bool)>,
}

/// Returns whether a majority of `node_count` nodes is in `round_trips` with much less than `delay`.
pub(crate) fn is_slower_than_majority(
    delay: Duration,
    round_trips: &[Duration],
    node_count: usize,
) -> bool {
    let fast_count = round_trips.iter().filter(|&&other| other * SLOWNESS_FACTOR <= delay).count();
    delay >= MIN_SLOW_ROUND_TRIP && fast_count > node_count / 2
}

impl SlownessHistory {
    pub fn add_sample(&mut self, is_slow: bool) {
        self.0 = self.0 << 1 | u16::from(is_slow);
    }

    pub fn is_sustained(self) -> bool {
        self.0.count_ones() >= MIN_SLOW_SAMPLE_COUNT
    }
}

impl SlowLeader {
    pub fn record_follower_complaint(&mut self, peer: usize, tick: u64) {
        self.follower_complaints.insert(peer, tick);
    }

    pub fn record_coordinator(&mut self, key: PublicKey, is_complaint: bool, tick: u64) {
        let (report_tick, complaint_tick) = self.coordinators.entry(key).or_default();
        *report_tick = tick;
        *complaint_tick = is_complaint.then_some(tick).or(*complaint_tick);
    }

    pub fn record_step_down(&mut self, tick: u64) {
        self.last_step_down = Some((tick, false));
    }

    /// Returns whether most followers or most coordinators complain, and no hold applies.
    pub fn check_step_down(&mut self, node_count: usize, tick: u64) -> bool {
        let is_recent = |complaint_tick: &u64| complaint_tick + COMPLAINT_LIFETIME_TICKS > tick;
        self.coordinators.retain(|_, (latest, _)| *latest + COORDINATOR_LIFETIME_TICKS > tick);
        let follower_count = self.follower_complaints.values().copied().filter(is_recent).count();
        let coordinator_count =
            self.coordinators.values().filter_map(|ticks| ticks.1).filter(is_recent).count();
        if 2 * follower_count < node_count && 2 * coordinator_count <= self.coordinators.len() {
            return false;
        }
        self.last_step_down.as_mut().is_none_or(|(step_down_tick, has_relapsed)| {
            *has_relapsed |= tick < *step_down_tick + RELAPSE_PERIOD_TICKS;
            !*has_relapsed || tick >= *step_down_tick + HOLD_PERIOD_TICKS
        })
    }
}
