//! Admits analysts' requests, and forms rounds of them.
//!
//! This is the network's admission control. Each lane has a budget for each tick, and a window of
//! cost that owners have not answered yet. When owners or coordinators fall behind, the window
//! fills and shrinks, requests queue, and those that would wait too long are refused at once.
//! Rounds also become longer, since each costs every owner a message and a signature.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::ops::RangeInclusive;

use vfq_core::hash::Hash;
use vfq_core::round::old::{Round, RoundScan};
use vfq_core::round::{Lane, ROUND_REQUEST_LIFETIME_MS};
use vfq_core::state::RegistryState;
use vfq_protocol::RequestError;

use super::fair_queue::FairQueue;
use super::window::Window;
use crate::node::{TICK_INTERVAL, count_ticks};
use crate::rounds::{AuthenticatedRequest, ClassifiedScan, count_owners};

/// The limits of each lane, in microseconds of an average owner's processor and link.
const LANE_LIMITS: [LaneLimits; Lane::ALL.len()] = [
    LaneLimits { window_us: 16_000.0..=64_000.0, burst_capacity_us: 120_000 },
    // This lane's latency depends on its scans, and so does not indicate a queue.
    LaneLimits { window_us: 300_000.0..=300_000.0, burst_capacity_us: 2_000_000 },
];
/// Each lane may take half of an owner's time.
const TICK_BUDGET_US: i64 = TICK_INTERVAL.as_micros() as i64 / 2;
/// The most that one request counts against a budget, which bounds the wait of the next.
const MAX_CHARGE_US: u64 = 250_000;
/// The most lanes in a window.
const MAX_UNANSWERED_LANES: f64 = 4.0;
/// The interval at which a queue is judged to hold either a burst or excess load.
const OVERLOAD_INTERVAL_TICKS: u64 = count_ticks(500);
/// One request counts as at most this fraction of a queue's capacity.
const MAX_REQUEST_SHARE_DIVISOR: u64 = 32;
/// Costs are capped estimates, so a request that has waited this long behind others is refused too.
const SHARED_WAIT_TIMEOUT_TICKS: u64 = count_ticks(4_000);
/// Any other request is refused just before its client stops waiting.
const WAIT_TIMEOUT_TICKS: u64 = count_ticks(9_500);
/// A lane leaves the window after this time, even if most of its owners have not answered.
const WINDOW_TIMEOUT_TICKS: u64 = count_ticks(2_000);
/// No lane is answered later than this.
const ANSWER_TIMEOUT_TICKS: u64 = count_ticks(10_000);
/// A round that is not full lasts this multiple of the time for which recent fast lanes have queued,
const ROUND_QUEUEING_FACTOR: f64 = 2.0;
/// but at most this long.
const MAX_ROUND_TICKS: f64 = count_ticks(300) as f64;
/// The weight of one lane in the mean queueing time, which also decays by this share every ten ticks.
const QUEUEING_SAMPLE_WEIGHT: f64 = 0.25;

struct LaneLimits {
    window_us: RangeInclusive<f64>,
    /// The most that a request waits for. It exceeds what accumulates during an election.
    burst_capacity_us: u64,
}

pub(super) struct RoundQueue {
    lanes: [LaneQueue; Lane::ALL.len()],
    tick_count: u64,
    last_round_tick: Option<u64>,
    /// The mean time by which recent fast lanes have exceeded the shortest latency.
    queueing_ticks: f64,
    /// The admitted requests that have not expired, each with the reply to a coordinator that
    /// repeats it. That adds no load.
    known_requests: BTreeMap<Hash, Result<(), RequestError>>,
    request_expiries: VecDeque<(u64, Hash)>,
}

struct LaneQueue {
    /// A request waits in the slowest lane that it uses, at most until the given tick.
    requests: FairQueue<(AuthenticatedRequest, u64)>,
    window: Window,
    /// Whether requests remained after the latest round, or were refused before it.
    has_backlog: bool,
    /// Whether requests may wait for only one round.
    is_overloaded: bool,
    /// The least length of `requests` in the previous interval and in this one.
    min_lengths: [usize; 2],
    has_refused_in_interval: bool,
    /// The charges that the budgets of past ticks have not covered.
    budget_deficit_us: i64,
    unanswered: Vec<UnansweredLane>,
}

struct UnansweredLane {
    /// Identifies the round, whose log index is not known yet.
    first_request: Hash,
    cost_us: u64,
    /// The size of the window at `start_tick`.
    window_us: f64,
    /// The weight in the window, so that requests to a few offline owners cannot fill it.
    owner_share: f64,
    /// The result roots that are still needed for half of the lane's owners.
    missing_count: usize,
    start_tick: u64,
}

impl Default for RoundQueue {
    fn default() -> Self {
        let lanes = LANE_LIMITS.map(|limits| LaneQueue {
            requests: FairQueue::default(),
            window: Window::new(limits.window_us),
            has_backlog: false,
            is_overloaded: false,
            min_lengths: [0; 2],
            has_refused_in_interval: false,
            budget_deficit_us: 0,
            unanswered: Vec::new(),
        });
        Self {
            lanes,
            tick_count: 0,
            last_round_tick: None,
            queueing_ticks: 0.0,
            known_requests: BTreeMap::new(),
            request_expiries: VecDeque::new(),
        }
    }
}

impl RoundQueue {
    pub fn tick(&mut self) {
        self.tick_count += 1;
        self.queueing_ticks *= 1.0 - QUEUEING_SAMPLE_WEIGHT / 10.0;
        let now = self.tick_count;
        for lane in &mut self.lanes {
            lane.budget_deficit_us = (lane.budget_deficit_us - TICK_BUDGET_US).max(0);
            lane.unanswered.retain(|unanswered| unanswered.start_tick + ANSWER_TIMEOUT_TICKS > now);
            for (request, _) in lane.requests.remove_items(|&(_, deadline)| deadline <= now) {
                let reason = "the owners are too far behind with earlier rounds";
                let refusal = Err(RequestError::Overloaded(reason.into()));
                self.known_requests.insert(request.digest, refusal);
            }
            if now.is_multiple_of(OVERLOAD_INTERVAL_TICKS) {
                // The backlog of a burst or of an election shrinks, and that of excess load grows.
                let [previous, latest] = lane.min_lengths;
                let has_refused = std::mem::take(&mut lane.has_refused_in_interval);
                lane.is_overloaded = has_refused || (previous > 0 && latest >= previous);
                lane.min_lengths = [latest, lane.requests.len()];
            }
        }
        while let Some((_, digest)) = self.request_expiries.pop_front_if(|(tick, _)| *tick <= now) {
            self.known_requests.remove(&digest);
        }
    }

    pub fn add_request(&mut self, request: AuthenticatedRequest) -> Result<(), RequestError> {
        if let Some(reply) = self.known_requests.get(&request.digest) {
            return reply.clone();
        }
        let index = request.scans.iter().map(|scan| scan.lane.index()).max().unwrap_or(0);
        let (lane, limits) = (&mut self.lanes[index], &LANE_LIMITS[index]);
        let cost_us = request.scans.iter().map(|scan| scan.cost_us).sum::<u64>();
        let cost_us = cost_us.min(limits.burst_capacity_us / MAX_REQUEST_SHARE_DIVISOR);
        // An analyst's own batch may always wait behind itself, since that delays nobody else.
        let (own_wait_us, other_wait_us) = lane.requests.compute_waits(request.analyst, cost_us);
        if own_wait_us + other_wait_us >= limits.burst_capacity_us
            || (lane.is_overloaded && other_wait_us >= lane.window.get_max_round_cost_us())
        {
            lane.has_refused_in_interval |= other_wait_us > own_wait_us;
            let reason = "the analyst's share of the next rounds is full";
            return Err(RequestError::Overloaded(reason.into()));
        }
        let digest = request.digest;
        let timeout_ticks =
            if other_wait_us > 0 { SHARED_WAIT_TIMEOUT_TICKS } else { WAIT_TIMEOUT_TICKS };
        lane.requests.push(request.analyst, cost_us, (request, self.tick_count + timeout_ticks));
        self.record_request(digest);
        Ok(())
    }

    /// Keeps the requests with `digests`, which earlier leaders have logged, out of later rounds.
    pub fn record_logged_requests(&mut self, digests: BTreeSet<Hash>) {
        for lane in &mut self.lanes {
            lane.requests.remove_items(|(request, _)| digests.contains(&request.digest));
        }
        digests.into_iter().for_each(|digest| self.record_request(digest));
    }

    /// Returns whether [`Self::take_round`] would return a round.
    pub fn is_round_due(&self) -> bool {
        let age_ticks = self.last_round_tick.map_or(u64::MAX, |tick| self.tick_count - tick);
        let round_ticks = MAX_ROUND_TICKS.min(self.queueing_ticks * ROUND_QUEUEING_FACTOR);
        let is_complete = age_ticks >= round_ticks.round() as u64;
        let is_full = |LaneQueue { requests, window, .. }: &LaneQueue| {
            requests.sum_costs() >= window.get_max_round_cost_us()
        };
        let is_due =
            |lane: Lane| self.is_ready(lane) && (is_complete || is_full(&self.lanes[lane.index()]));
        age_ticks > 0 && Lane::ALL.into_iter().any(is_due)
    }

    /// Closes a round of the requests that fit the budgets. `state` is any recent state.
    pub fn take_round(&mut self, state: &RegistryState) -> Option<Round> {
        if !self.is_round_due() {
            return None;
        }
        self.last_round_tick = Some(self.tick_count);
        let (mut round, mut costs_us) = (Round::default(), [0; Lane::ALL.len()]);
        let mut positions = BTreeMap::new();
        for queue in Lane::ALL {
            let max_cost_us = self.lanes[queue.index()].window.get_max_round_cost_us();
            while self.is_ready(queue)
                && costs_us[queue.index()] < max_cost_us
                && let Some((request, _)) = self.lanes[queue.index()].requests.pop()
            {
                round.requests.push(request.digest);
                let mut charge_us = 0;
                for ClassifiedScan { scan, owners, lane, cost_us } in request.scans {
                    let (lane, position) = *positions.entry(scan.clone()).or_insert_with(|| {
                        let scans = &mut round.lanes[lane.index()];
                        scans.push(RoundScan { scan, askers: Vec::new() });
                        (lane.index(), scans.len() - 1)
                    });
                    round.lanes[lane][position].askers.push((request.analyst, owners));
                    costs_us[lane] += cost_us;
                    charge_us += cost_us;
                }
                self.lanes[queue.index()].budget_deficit_us += charge_us.min(MAX_CHARGE_US) as i64;
            }
            let LaneQueue { requests, min_lengths, has_backlog, is_overloaded, .. } =
                &mut self.lanes[queue.index()];
            min_lengths[1] = min_lengths[1].min(requests.len());
            *has_backlog = *is_overloaded || !requests.is_empty();
        }
        for (index, scans) in round.lanes.iter().enumerate().filter(|(_, scans)| !scans.is_empty())
        {
            let (asked_count, active_count) = count_owners(scans, state);
            let LaneQueue { unanswered, window, .. } = &mut self.lanes[index];
            unanswered.push(UnansweredLane {
                window_us: window.size_us,
                first_request: round.requests[0],
                cost_us: costs_us[index],
                owner_share: asked_count as f64 / active_count.max(1) as f64,
                missing_count: asked_count.div_ceil(2),
                start_tick: self.tick_count,
            });
        }
        Some(round)
    }

    /// Records that `owner_count` more owners have answered `lane` of `round`.
    pub fn record_answers(&mut self, round: &Round, lane: Lane, owner_count: usize) {
        let LaneQueue { unanswered, window, has_backlog, .. } = &mut self.lanes[lane.index()];
        unanswered.retain_mut(|unanswered| {
            if round.requests.first() == Some(&unanswered.first_request) {
                unanswered.missing_count = unanswered.missing_count.saturating_sub(owner_count);
            }
            // The latency of a few owners says nothing about the network.
            if unanswered.missing_count == 0 && unanswered.owner_share > 0.5 {
                let latency_ticks = self.tick_count - unanswered.start_tick;
                let load_us = unanswered.window_us.max(unanswered.cost_us as f64);
                let sample = window.record_latency(load_us, latency_ticks, *has_backlog);
                if lane == Lane::Fast {
                    self.queueing_ticks += QUEUEING_SAMPLE_WEIGHT
                        * (sample.min(MAX_ROUND_TICKS) - self.queueing_ticks);
                }
            }
            unanswered.missing_count > 0
        });
    }

    fn record_request(&mut self, digest: Hash) {
        self.known_requests.insert(digest, Ok(()));
        let expiry_tick = self.tick_count + count_ticks(ROUND_REQUEST_LIFETIME_MS);
        self.request_expiries.push_back((expiry_tick, digest));
    }

    fn is_ready(&self, lane: Lane) -> bool {
        let LaneQueue { requests, budget_deficit_us, unanswered, window, .. } =
            &self.lanes[lane.index()];
        let in_window = (unanswered.iter())
            .filter(|lane| lane.start_tick + WINDOW_TIMEOUT_TICKS > self.tick_count);
        let costs_us = in_window.clone().map(|lane| lane.cost_us as f64 * lane.owner_share);
        !requests.is_empty()
            && *budget_deficit_us < TICK_BUDGET_US
            && costs_us.sum::<f64>() < window.size_us
            && in_window.map(|lane| lane.owner_share).sum::<f64>() < MAX_UNANSWERED_LANES
    }
}
