//! The cost that a lane may have in flight, adapted to what the network serves.
//!
//! Costs are estimates in microseconds of an average owner. Each finished lane proves a throughput:
//! the cost in flight at its start, divided by the time in which the network has served that. The
//! window is the highest such throughput times the latency that a lane may have.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use vfq_core::ids::MemberId;
use vfq_core::round::{ROUND_LIFETIME_MS, RoundId};

use super::round_duration::{BaseLatency, MAX_ROUND_DURATION, RoundDuration};
use super::stragglers::Stragglers;

/// Less than any request costs. A window without a lane admits one request of any cost.
const MIN_SIZE_US: f64 = 10.0;
/// A lane's latency ends with this share of its owners. One coordinator of two has about half of them.
const LATENCY_SHARE: f64 = 0.4;
/// It stays in the window until it has this share of the reachable ones. Answers need most owners, so
/// a window that followed only the faster half would let the backlog of the others grow without bound.
const COMPLETION_SHARE: f64 = 0.9;
/// That time adds to the latency only beyond this, so slow owners that keep up cause no refusal.
const COMPLETION_TOLERANCE: Duration = Duration::from_millis(500);
/// The owners that a lane lacks are unreachable after this time without its entry or any completion.
const ENTRY_TIMEOUT: Duration = Duration::from_millis(500);
/// The same after a late completion, since owners that lag can take longer for one lane.
const LAGGING_ENTRY_TIMEOUT: Duration = Duration::from_secs(2);
/// A lane for a minority of the owners leaves the window after this time. They may all be offline.
/// So does one at a pin that has no entry.
const NARROW_LANE_TIMEOUT: Duration = Duration::from_secs(2);
/// A backlog keeps three lanes in flight. If their fixed cost alone exceeded the queueing time, the
/// window would shrink without effect. So that time is at least twice the base latency, up to this.
const MAX_QUEUEING_TIME: Duration = Duration::from_millis(600);
/// Latency can rise for a cause that no refusal removes, such as a slow machine. So while every request
/// is served, the latency that a lane may have follows the actual one, by at most this.
const MAX_ALLOWANCE: Duration = Duration::from_millis(500);
/// A late lane shrinks the window from at most this multiple of its cost in flight. A window that is far
/// larger than its load would otherwise let the queue grow for seconds.
const MAX_HEADROOM: f64 = 2.0;
/// The longest sudden delay that the window covers.
const MAX_SUDDEN_DELAY: Duration = Duration::from_secs(2);
/// The allowance falls at this fraction of the elapsed time, so a lasting backlog has none.
const ALLOWANCE_DECAY_DIVISOR: u32 = 6;

pub(super) struct WindowLimits {
    pub initial_size_us: f64,
    pub max_size_us: f64,
    /// The time by which a full window lengthens a lane.
    pub queueing_time: Duration,
}

pub(super) struct Window {
    limits: &'static WindowLimits,
    size_us: f64,
    lanes: VecDeque<UnfinishedLane>,
    base_latency: BaseLatency,
    /// A queue grows lane by lane, so a jump from a normal latency adds to `base_latency` until a lane is
    /// faster. It decays while requests wait, since its cause may be a lower capacity.
    sudden_delay: Duration,
    /// When the allowance will have fallen to zero.
    allowance_end: Duration,
    latest_latency: Duration,
    latest_start: Duration,
    latest_end: Duration,
    /// The number of owners that the latest broad lane asks, and the share of them that is reachable.
    asked_count: usize,
    reachable_share: f64,
    /// Until this time, a completion has shown those to be reachable.
    reachable_until: Duration,
    round_duration: RoundDuration,
    stragglers: Stragglers,
}

/// What one round adds to a window.
#[derive(Default)]
pub(super) struct LaneLoad {
    pub costs_us: BTreeMap<MemberId, u64>,
    pub request_count: usize,
    /// The active owners that any scan asks.
    pub asked_count: usize,
    /// Whether those are most of the active owners. The latency of a few says nothing of the rest.
    pub is_broad: bool,
    /// Whether the round has a pin. Owners that are loading it answer nothing, however idle they are.
    pub is_pinned: bool,
    /// Whether other requests had to wait, or were being refused.
    pub has_backlog: bool,
}

struct UnfinishedLane {
    round: RoundId,
    load: LaneLoad,
    start_time: Duration,
    latest_entry_time: Option<Duration>,
    logged_share: f64,
    /// When that reached [`LATENCY_SHARE`].
    end_time: Option<Duration>,
    /// The size of the window at `start_time`, and its cost in flight with this lane.
    window_us: f64,
    total_cost_us: u64,
    /// When the network began to serve that cost.
    service_start: Duration,
    /// Whether one request was then the whole load.
    is_alone: bool,
}

impl UnfinishedLane {
    /// Returns whether further entries must be expected, so that their absence shows a backlog.
    fn is_awaited(&self) -> bool {
        self.load.is_broad && !(self.load.is_pinned && self.latest_entry_time.is_none())
    }
}

impl Window {
    pub fn new(limits: &'static WindowLimits) -> Self {
        Self {
            limits,
            size_us: limits.initial_size_us,
            lanes: VecDeque::new(),
            base_latency: BaseLatency::default(),
            sudden_delay: Duration::ZERO,
            allowance_end: Duration::ZERO,
            latest_latency: Duration::ZERO,
            latest_start: Duration::ZERO,
            latest_end: Duration::ZERO,
            asked_count: 1,
            reachable_share: 1.0,
            reachable_until: Duration::ZERO,
            round_duration: RoundDuration::default(),
            stragglers: Stragglers::default(),
        }
    }

    pub fn get_size_us(&self) -> u64 {
        self.size_us as u64
    }

    pub fn get_round_duration(&self) -> Duration {
        self.round_duration.compute_duration(self.asked_count)
    }

    pub fn is_empty(&self) -> bool {
        self.lanes.is_empty()
    }

    pub fn sum_analyst_costs(&self, analyst: MemberId) -> u64 {
        self.lanes.iter().filter_map(|lane| lane.load.costs_us.get(&analyst)).sum()
    }

    /// Returns the cost that the next round may add, or `None` if it must wait. It may always add
    /// one request. `queued_us` is the cost of the waiting requests.
    pub fn get_round_capacity(&self, queued_us: u64, now: Duration) -> Option<u64> {
        let (size_us, free_us) =
            (self.get_size_us(), self.get_size_us().saturating_sub(self.sum_costs()));
        // Each round has a fixed cost, so a backlog is served in few large ones. A round of the
        // whole window would leave each stage idle while it is in another.
        if free_us >= queued_us.min(size_us / 3).max(1) && !self.has_queued_lane(now) {
            return Some(free_us.min(size_us / 2));
        }
        self.is_probe_due(now).then_some(0)
    }

    /// Returns whether one request may exceed the limits, since the lanes in flight may be lost.
    pub fn is_probe_due(&self, now: Duration) -> bool {
        now >= self.latest_start + 2 * self.latest_latency.max(self.limits.queueing_time)
    }

    pub fn start_lane(&mut self, round: RoundId, load: LaneLoad, now: Duration) {
        self.latest_start = now;
        if load.is_broad {
            self.asked_count = load.asked_count;
        }
        self.lanes.push_back(UnfinishedLane {
            round,
            start_time: now,
            latest_entry_time: None,
            logged_share: 0.0,
            end_time: None,
            window_us: self.size_us,
            total_cost_us: self.sum_costs() + load.costs_us.values().sum::<u64>(),
            service_start: self
                .lanes
                .front()
                .map_or(now, |lane| lane.start_time.max(self.latest_end)),
            is_alone: self.lanes.is_empty() && load.request_count == 1,
            load,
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
        self.stragglers.record_entry(round, coordinator, logged_count, now);
        let Some(index) = self.lanes.iter().position(|lane| lane.round == round) else {
            let share = (logged_count as f64 / self.asked_count as f64).min(1.0);
            if COMPLETION_SHARE * share > self.reachable_share {
                (self.reachable_share, self.reachable_until) = (share, now + LAGGING_ENTRY_TIMEOUT);
            }
            return;
        };
        let lane = &mut self.lanes[index];
        let share = logged_count as f64 / lane.load.asked_count as f64;
        (lane.latest_entry_time, lane.logged_share) = (Some(now), share);
        lane.end_time = lane.end_time.or((share >= LATENCY_SHARE).then_some(now));
        let completion_time = now - lane.end_time.unwrap_or(now);
        if lane.load.is_broad && share >= COMPLETION_SHARE * self.reachable_share {
            let is_late = completion_time > COMPLETION_TOLERANCE / 2;
            let timeout = if is_late { LAGGING_ENTRY_TIMEOUT } else { ENTRY_TIMEOUT };
            self.reachable_until = self.reachable_until.max(now + timeout);
            self.reachable_share = self.reachable_share.max(share);
        } else if lane.load.is_broad || share < LATENCY_SHARE {
            return;
        }
        let idle_time = completion_time.min(COMPLETION_TOLERANCE);
        self.finish_lane(index, now - idle_time, idle_time);
    }

    pub fn tick(&mut self, now: Duration) {
        if self.lanes.is_empty() {
            self.round_duration.record_idle_tick();
        }
        self.lanes.retain(|lane| {
            let lifetime = Duration::from_millis(ROUND_LIFETIME_MS);
            now < lane.start_time + if lane.is_awaited() { lifetime } else { NARROW_LANE_TIMEOUT }
        });
        while let Some((index, time)) = self.lanes.iter().enumerate().find_map(|(index, lane)| {
            let time = lane.latest_entry_time?;
            let is_awaited = lane.load.is_broad && now < self.reachable_until;
            (time + ENTRY_TIMEOUT <= now && !is_awaited)
                .then(|| (index, lane.end_time.unwrap_or(time)))
        }) {
            if self.lanes[index].load.is_broad {
                self.reachable_share = self.lanes[index].logged_share;
            }
            self.finish_lane(index, time, now - time);
        }
    }

    /// Returns whether a late lane has another behind it, so that a further one would only wait.
    fn has_queued_lane(&self, now: Duration) -> bool {
        let mut lanes =
            self.lanes.iter().filter(|lane| lane.is_awaited() && lane.latest_entry_time.is_none());
        let is_late = |(lane, base): (&UnfinishedLane, _)| {
            now > lane.start_time + base + self.sudden_delay + MAX_ROUND_DURATION
        };
        lanes.next().zip(self.base_latency.0).is_some_and(is_late) && lanes.next().is_some()
    }

    fn compute_max_latency(&self, base_latency: Duration) -> Duration {
        base_latency + (2 * base_latency).clamp(self.limits.queueing_time, MAX_QUEUEING_TIME)
    }

    fn update_sudden_delay(
        &mut self,
        lane: &UnfinishedLane,
        end_time: Duration,
        latency: Duration,
        base_latency: Duration,
    ) {
        let max_latency = self.compute_max_latency(base_latency);
        let increase = latency.saturating_sub(self.latest_latency);
        if lane.load.has_backlog {
            let decay = end_time.saturating_sub(self.latest_end) / ALLOWANCE_DECAY_DIVISOR;
            self.sudden_delay = self.sudden_delay.saturating_sub(decay);
        } else if self.latest_latency <= max_latency && increase > max_latency {
            self.sudden_delay = increase.min(MAX_SUDDEN_DELAY);
            // Late lanes keep further ones from starting, so the cost in flight shows no throughput.
            let new_latency = self.compute_max_latency(base_latency + self.sudden_delay);
            self.size_us =
                self.size_us.max(new_latency.div_duration_f64(max_latency) * lane.window_us);
        }
        self.sudden_delay = self.sudden_delay.min(latency - base_latency);
    }

    fn sum_costs(&self) -> u64 {
        self.lanes.iter().flat_map(|lane| lane.load.costs_us.values()).sum()
    }

    /// The lane has stayed in the window for `idle_time` after `end_time`.
    fn finish_lane(&mut self, index: usize, end_time: Duration, idle_time: Duration) {
        let lane = self.lanes.remove(index).expect("index is in range");
        if !lane.load.is_broad {
            return;
        }
        let logged_count = (lane.logged_share * lane.load.asked_count as f64).round() as usize;
        self.stragglers.add_lane(
            lane.round,
            lane.total_cost_us,
            logged_count,
            end_time + idle_time,
        );
        // Owners answer in order, so the earlier lanes are no longer a load.
        self.lanes.drain(..index);
        let latency = (end_time - lane.start_time).max(Duration::from_millis(1));
        self.round_duration.record_lane(latency + idle_time, lane.is_alone);
        let base_latency = self.base_latency.add_sample(latency, lane.is_alone);
        self.update_sudden_delay(&lane, end_time, latency, base_latency);
        let base_latency = base_latency + self.sudden_delay;
        self.latest_latency = latency;
        self.latest_end = end_time;
        let max_latency = self.compute_max_latency(base_latency);
        if !lane.load.has_backlog && 2 * latency > max_latency {
            let allowance = (2 * latency - max_latency).min(MAX_ALLOWANCE);
            self.allowance_end =
                self.allowance_end.max(end_time + allowance * ALLOWANCE_DECAY_DIVISOR);
            // The cost in flight grows with the latency.
            let factor = (max_latency + allowance).div_duration_f64(latency);
            self.size_us = self.size_us.max(factor * self.sum_costs() as f64);
        }
        let max_latency =
            max_latency + self.allowance_end.saturating_sub(end_time) / ALLOWANCE_DECAY_DIVISOR;
        let service_time = latency + (lane.start_time - lane.service_start);
        // Lanes that one fault has delayed scale the same size, so their effects do not multiply.
        let used_us = lane.window_us.min(MAX_HEADROOM * lane.total_cost_us as f64);
        let size_us = match latency > max_latency {
            true => self.size_us.min(max_latency.div_duration_f64(latency) * used_us),
            false => self.size_us.max(
                (max_latency + idle_time).div_duration_f64(service_time)
                    * lane.total_cost_us as f64,
            ),
        };
        let limit_us = self.stragglers.find_limit_us(end_time + idle_time).unwrap_or(size_us);
        self.size_us = size_us.min(limit_us).clamp(MIN_SIZE_US, self.limits.max_size_us);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    static LIMITS: WindowLimits = WindowLimits {
        initial_size_us: 32_000.0,
        max_size_us: 300_000.0,
        queueing_time: Duration::from_millis(500),
    };

    #[test]
    fn lanes_at_pins_that_get_no_entry_hold_up_no_other() {
        for is_pinned in [false, true] {
            let (mut window, to_time) = (Window::new(&LIMITS), Duration::from_millis);
            for round in 0..4 {
                let load = LaneLoad {
                    costs_us: [(MemberId(0), 100)].into(),
                    request_count: 1,
                    asked_count: 4,
                    is_broad: true,
                    is_pinned,
                    has_backlog: false,
                };
                window.start_lane(RoundId(round), load, to_time(300 * round));
                if round == 0 {
                    window.record_entry(RoundId(0), MemberId(0), 4, to_time(20));
                }
            }
            assert_eq!(window.get_round_capacity(100, to_time(1_000)).is_some(), is_pinned);
            window.tick(to_time(3_000));
            assert_eq!(window.is_empty(), is_pinned);
        }
    }
}
