//! Admits analysts' requests, and forms rounds of them.
//!
//! This is the network's only admission control. Each lane has a [`Window`] of cost that owners
//! have not answered yet. When owners or coordinators fall behind, rounds first become longer,
//! since each costs every owner a message and a signature. Then the window fills and requests
//! queue. Once the queue has proved to be excess load, those that would wait are refused at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, LaneId, ROUND_REQUEST_LIFETIME_MS, Round, RoundId};
use vfq_core::state::RegistryState;
use vfq_protocol::RequestError;

use super::fair_queue::FairQueue;
use super::round_builder::RoundBuilder;
use super::round_duration::MAX_ROUND_DURATION;
use super::window::{Window, WindowLimits};
use crate::rounds::AuthenticatedRequest;

/// The limits of each lane, in microseconds of an average owner's processor and link.
static LANE_LIMITS: [LaneLimits; Lane::ALL.len()] = [
    LaneLimits {
        window: WindowLimits {
            initial_size_us: 8_000.0,
            max_size_us: 128_000.0,
            queueing_time: Duration::from_millis(200),
        },
        burst_capacity_us: 120_000,
    },
    LaneLimits {
        window: WindowLimits {
            initial_size_us: 32_000.0,
            max_size_us: 300_000.0,
            queueing_time: Duration::from_millis(500),
        },
        burst_capacity_us: 2_000_000,
    },
];
/// Each lane may take this fraction of an asked owner's time.
const BUDGET_DIVISOR: u64 = 2;
/// The most that one request counts against a budget, which bounds the wait of the next.
const MAX_CHARGE_US: u64 = 250_000;
/// While other analysts use a lane, one analyst starts no request beyond this fraction of its window.
const ANALYST_SHARE_DIVISOR: u64 = 4;
/// The time after its latest request for which an analyst counts as a user of a lane.
const CONTENTION_TIMEOUT: Duration = Duration::from_secs(2);
/// The interval at which a queue is judged to hold either a burst or excess load.
const OVERLOAD_INTERVAL: Duration = Duration::from_millis(500);
/// One request counts as at most this fraction of a queue's capacity.
const MAX_REQUEST_SHARE_DIVISOR: u64 = 32;
/// Costs are capped estimates, so a request that has waited this long behind others is refused too.
const SHARED_WAIT_TIMEOUT: Duration = Duration::from_secs(4);
/// Any other request is refused just before its client stops waiting.
const WAIT_TIMEOUT: Duration = Duration::from_millis(9_500);

struct LaneLimits {
    window: WindowLimits,
    /// The most that a request waits for. It exceeds what accumulates during an election.
    burst_capacity_us: u64,
}

pub(super) struct RoundQueue {
    lanes: [LaneQueue; Lane::ALL.len()],
    /// The start of the current round, or `None` if it may close at once.
    round_start: Option<Duration>,
    round_count: usize,
    interval_end: Duration,
    /// The admitted requests that have not expired, each with the reply to a coordinator that
    /// repeats it. That adds no load.
    known_requests: BTreeMap<Hash, Result<(), RequestError>>,
    request_expiries: VecDeque<(Duration, Hash)>,
}

/// A closed round, with the active owners that each lane asks.
pub(super) struct ClosedRound {
    pub content: Round,
    pub asked_owners: [Vec<OwnerId>; Lane::ALL.len()],
}

struct LaneQueue {
    /// A request waits in the slowest lane that it uses, at most until the given time.
    requests: FairQueue<(AuthenticatedRequest, Duration)>,
    window: Window,
    /// Whether requests may wait for only half a window, which is the largest round.
    is_overloaded: bool,
    /// Whether the previous interval has refused a request for the load of other analysts.
    is_refusing: bool,
    /// The least length of `requests` in the previous interval and in this one.
    min_lengths: [usize; 2],
    has_refused_in_interval: bool,
    /// The time at which the budget covers every earlier request.
    budget_time: Duration,
    latest_analyst: Option<MemberId>,
    /// The lane has several users until this time.
    contention_end: Duration,
}

impl Default for RoundQueue {
    fn default() -> Self {
        let lanes = LANE_LIMITS.each_ref().map(|limits| LaneQueue {
            requests: FairQueue::default(),
            window: Window::new(&limits.window),
            is_overloaded: false,
            is_refusing: false,
            min_lengths: [0; 2],
            has_refused_in_interval: false,
            budget_time: Duration::ZERO,
            latest_analyst: None,
            contention_end: Duration::ZERO,
        });
        Self {
            lanes,
            round_start: None,
            round_count: 0,
            interval_end: Duration::ZERO,
            known_requests: BTreeMap::new(),
            request_expiries: VecDeque::new(),
        }
    }
}

impl RoundQueue {
    /// Applies the timeouts that need no precise time.
    pub fn tick(&mut self, now: Duration) {
        let is_interval_over = now >= self.interval_end;
        if is_interval_over {
            self.interval_end = now + OVERLOAD_INTERVAL;
        }
        for lane in &mut self.lanes {
            lane.window.tick(now);
            for (request, _) in lane.requests.remove_items(|&(_, deadline)| deadline <= now) {
                let reason = "the owners are too far behind with earlier rounds";
                let refusal = Err(RequestError::Overloaded(reason.into()));
                self.known_requests.insert(request.asker.request, refusal);
            }
            if is_interval_over {
                // The backlog of a burst or of an election shrinks, and that of excess load grows.
                let [previous, latest] = lane.min_lengths;
                lane.is_refusing = std::mem::take(&mut lane.has_refused_in_interval);
                lane.is_overloaded = lane.is_refusing || (previous > 0 && latest >= previous);
                lane.min_lengths = [latest, lane.requests.len()];
            }
        }
        while let Some((_, digest)) = self.request_expiries.pop_front_if(|(time, _)| *time <= now) {
            self.known_requests.remove(&digest);
        }
    }

    /// `charge_request` can refuse a request for which the queue has room.
    pub fn add_request(
        &mut self,
        request: AuthenticatedRequest,
        now: Duration,
        charge_request: impl FnOnce(&AuthenticatedRequest) -> Result<(), RequestError>,
    ) -> Result<(), RequestError> {
        let (analyst, digest) = (request.asker.analyst, request.asker.request);
        if let Some(reply) = self.known_requests.get(&digest) {
            return reply.clone();
        }
        if self.lanes.iter().all(|lane| lane.requests.is_empty() && lane.window.is_empty()) {
            self.round_start = None;
        }
        let index = request.scans.iter().map(|scan| scan.lane.index()).max().unwrap_or(0);
        let (lane, limits) = (&mut self.lanes[index], &LANE_LIMITS[index]);
        let cost_us =
            request.sum_mean_costs().min(limits.burst_capacity_us / MAX_REQUEST_SHARE_DIVISOR);
        // An analyst's own batch delays nobody else, so it may wait until others are refused too.
        let (own_wait_us, other_wait_us) = lane.requests.compute_waits(analyst, cost_us);
        if own_wait_us + other_wait_us >= limits.burst_capacity_us
            || (lane.is_overloaded && other_wait_us >= lane.window.get_size_us() / 2)
            || (lane.is_refusing && own_wait_us >= lane.window.get_size_us())
        {
            lane.has_refused_in_interval |= other_wait_us > own_wait_us;
            let reason = "the analyst's share of the next rounds is full";
            return Err(RequestError::Overloaded(reason.into()));
        }
        charge_request(&request)?;
        if lane.latest_analyst.replace(analyst).is_some_and(|other| other != analyst) {
            lane.contention_end = now + CONTENTION_TIMEOUT;
        }
        let timeout = if other_wait_us > 0 { SHARED_WAIT_TIMEOUT } else { WAIT_TIMEOUT };
        lane.requests.push(analyst, cost_us, (request, now + timeout));
        self.record_request(digest, now);
        Ok(())
    }

    /// Keeps the requests with `digests`, which earlier leaders have logged, out of later rounds.
    pub fn record_logged_requests(&mut self, digests: BTreeSet<Hash>, now: Duration) {
        for lane in &mut self.lanes {
            lane.requests.remove_items(|(request, _)| digests.contains(&request.asker.request));
        }
        digests.into_iter().for_each(|digest| self.record_request(digest, now));
    }

    /// Returns the earliest time at which a round can close, if any request waits.
    pub fn get_deadline(&self) -> Option<Duration> {
        let duration = self.lanes[Lane::Fast.index()].window.get_round_duration();
        let end = self.round_start.map(|start| start + duration);
        let lanes = self.lanes.iter().filter(|lane| !lane.requests.is_empty());
        lanes.map(|lane| lane.budget_time.max(end.unwrap_or_default())).min()
    }

    /// Returns whether [`Self::take_round`] would return a round.
    pub fn is_round_due(&self, now: Duration) -> bool {
        let can_start = |lane: &LaneQueue| {
            lane.get_round_capacity(now).is_some()
                && lane.requests.iter().any(|(request, _)| lane.has_share(request, 0, now))
        };
        self.get_deadline().is_some_and(|time| time <= now) && self.lanes.iter().any(can_start)
    }

    /// Closes a round, if one is due. Its entry is the next leaf after `state`.
    pub fn take_round(&mut self, state: &RegistryState, now: Duration) -> Option<ClosedRound> {
        if !self.is_round_due(now) {
            return None;
        }
        let mut builder = RoundBuilder::default();
        // A request that cannot share a scan keeps its position in its queue. The queues take turns
        // to be first, so that neither can keep a scan from the other.
        self.round_count += 1;
        for offset in 0..Lane::ALL.len() {
            let index = (self.round_count + offset) % Lane::ALL.len();
            self.lanes[index].fill_round(&mut builder, index, now);
        }
        self.round_start = Some(now);
        let RoundBuilder { round: content, loads, .. } = builder;
        let root_state = state.select_root_state(content.pin).unwrap_or(state);
        let is_pinned = content.pin.is_some();
        let active = root_state.owners().filter(|it| it.select_active_root(is_pinned).is_some());
        let active_owners = Vec::from_iter(active.map(|record| record.id()));
        let asked_owners = content.lanes.each_ref().map(|scans| {
            let asked = scans.iter().fold(OwnerSet::default(), |all, scan| all.union(&scan.owners));
            Vec::from_iter(active_owners.iter().copied().filter(|&owner| asked.contains(owner)))
        });
        for ((lane, mut load), asked) in self.lanes.iter_mut().zip(loads).zip(&asked_owners) {
            if !asked.is_empty() {
                (load.asked_count, load.is_broad) =
                    (asked.len(), 2 * asked.len() > active_owners.len());
                load.has_backlog = lane.is_overloaded || !lane.requests.is_empty();
                lane.window.start_lane(RoundId(state.tree_size()), load, now);
            }
        }
        Some(ClosedRound { content, asked_owners })
    }

    /// Records an entry of `lane`, after which it has `logged_count` owners.
    pub fn record_entry(&mut self, lane: LaneId, logged_count: usize, now: Duration) {
        self.lanes[lane.lane.index()].window.record_entry(lane.round, logged_count, now);
    }

    fn record_request(&mut self, digest: Hash, now: Duration) {
        self.known_requests.insert(digest, Ok(()));
        let expiry_time = now + Duration::from_millis(ROUND_REQUEST_LIFETIME_MS);
        self.request_expiries.push_back((expiry_time, digest));
    }
}

impl LaneQueue {
    fn get_round_capacity(&self, now: Duration) -> Option<u64> {
        let is_ready = !self.requests.is_empty() && self.budget_time <= now;
        is_ready.then(|| self.window.get_round_capacity(self.requests.sum_costs(), now))?
    }

    /// Returns whether the analyst of `request` may start it, after `added_us` in this round.
    fn has_share(&self, request: &AuthenticatedRequest, added_us: u64, now: Duration) -> bool {
        now >= self.contention_end
            || self.window.sum_analyst_costs(request.asker.analyst) + added_us
                <= self.window.get_size_us() / ANALYST_SHARE_DIVISOR
            || (added_us == 0 && self.window.is_probe_due(now))
    }

    fn fill_round(&mut self, builder: &mut RoundBuilder, lane_index: usize, now: Duration) {
        if let Some(capacity_us) = self.get_round_capacity(now) {
            // The budget of the time before the longest round is lost.
            let mut budget_time = self.budget_time.max(now.saturating_sub(MAX_ROUND_DURATION));
            let (mut taken_us, mut keys) = (0, Vec::new());
            for (key, (request, _)) in self.requests.iter_with_keys() {
                let added_us = builder.loads[lane_index].costs_us.get(&request.asker.analyst);
                if !self.has_share(request, added_us.copied().unwrap_or(0), now)
                    || !builder.can_add(request)
                {
                    continue;
                }
                taken_us += request.sum_mean_costs();
                if !keys.is_empty() && (taken_us > capacity_us || budget_time > now) {
                    break;
                }
                let cost_us = request.scans.iter().map(|scan| scan.cost_us).sum::<u64>();
                budget_time += Duration::from_micros(BUDGET_DIVISOR * cost_us.min(MAX_CHARGE_US));
                builder.add_request(request);
                keys.push(key);
            }
            self.budget_time = budget_time;
            keys.into_iter().for_each(|key| self.requests.serve_item(key));
        }
        self.min_lengths[1] = self.min_lengths[1].min(self.requests.len());
    }
}
