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
use vfq_protocol::rounds::{Admission, MAX_QUEUE_TIMEOUT};

use super::fair_queue::FairQueue;
use super::round_builder::RoundBuilder;
use super::round_duration::MAX_ROUND_DURATION;
use super::window::{Window, WindowLimits};
use crate::node::TICK_INTERVAL;
use crate::rounds::AuthenticatedRequest;

/// The limits of each lane, in microseconds of an average owner's processor and link.
static LANE_LIMITS: [LaneLimits; Lane::ALL.len()] = [
    LaneLimits {
        window: WindowLimits {
            initial_size_us: 8_000.0,
            max_size_us: 128_000.0,
            queueing_time: Duration::from_millis(200),
        },
        burst_capacity_us: 500_000,
        max_request_cost_us: 3_750,
    },
    LaneLimits {
        window: WindowLimits {
            initial_size_us: 32_000.0,
            max_size_us: 300_000.0,
            queueing_time: Duration::from_millis(500),
        },
        burst_capacity_us: 2_000_000,
        max_request_cost_us: 62_500,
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
/// A queue holds excess load once this many analysts, not counting one, have had a backlog for an
/// interval, summed over consecutive intervals. So two batches may share a lane for 2 s.
const OVERLOAD_BACKLOG_COUNT: usize = 4;
/// While others are refused, an analyst may queue this much of the window. It is served at a fraction
/// of the rate, so a whole window would take over a second.
const OWN_BACKLOG_PERCENT: u64 = 83;
/// The most waiting requests of one analyst in a lane. A session has a quarter of that.
const MAX_ANALYST_REQUESTS: usize = 256;
/// The most requests of others that one waits for, however cheap: 2.5 s of an election at peak load.
const MAX_EARLIER_REQUESTS: usize = 768;
/// Costs are capped estimates, so a request that has waited this long behind others is refused too.
const SHARED_WAIT_TIMEOUT: Duration = Duration::from_secs(4);

struct LaneLimits {
    window: WindowLimits,
    /// The most of others' costs that a request waits for. It exceeds what an election accumulates.
    burst_capacity_us: u64,
    /// The most that one request counts as in the queue.
    max_request_cost_us: u64,
}

pub(super) struct RoundQueue {
    lanes: [LaneQueue; Lane::ALL.len()],
    /// The start of the current round, or `None` if it may close at once.
    round_start: Option<Duration>,
    round_count: usize,
    interval_end: Duration,
    /// The admitted requests that have not expired, each with the time by which it leaves its queue,
    /// or `None` if it has timed out there. A repeat adds no load.
    known_requests: BTreeMap<Hash, Option<Duration>>,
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
    /// The least number of analysts in `requests` in this interval, and in the previous one.
    min_analyst_count: usize,
    previous_analyst_count: usize,
    /// The sum that is compared with [`OVERLOAD_BACKLOG_COUNT`].
    backlog_count: usize,
    /// The most analysts that have had a backlog for two whole intervals, since refusals began.
    standing_analyst_count: u64,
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
            min_analyst_count: 0,
            previous_analyst_count: 0,
            backlog_count: 0,
            standing_analyst_count: 0,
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
                self.known_requests.insert(request.asker.request, None);
            }
            if is_interval_over {
                lane.finish_interval();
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
    ) -> Result<Admission, RequestError> {
        let (analyst, digest) = (request.asker.analyst, request.asker.request);
        if let Some(deadline) = self.known_requests.get(&digest) {
            let reason = "the owners are too far behind with earlier rounds";
            let deadline = deadline.ok_or_else(|| RequestError::Overloaded(reason.into()))?;
            return Ok(Admission::Queued(deadline.saturating_sub(now)));
        }
        if self.lanes.iter().all(|lane| lane.requests.is_empty() && lane.window.is_empty()) {
            self.round_start = None;
        }
        let index = request.scans.iter().map(|scan| scan.lane.index()).max().unwrap_or(0);
        let (lane, limits) = (&mut self.lanes[index], &LANE_LIMITS[index]);
        let cost_us = request.sum_mean_costs().min(limits.max_request_cost_us);
        // An analyst's own batch delays nobody else, so it may wait until others are refused too.
        let [own, others] = lane.requests.compute_waits(analyst, cost_us);
        // The batches of a few analysts hardly delay a single fast request, and do not get it refused.
        let is_single = index == Lane::Fast.index() && own.item_count == 0;
        let standing_us = match is_single {
            true => others.cost_us.min(lane.standing_analyst_count * cost_us),
            false => others.cost_us,
        };
        if others.cost_us >= limits.burst_capacity_us
            || (lane.is_overloaded && standing_us >= lane.window.get_size_us() / 2)
            || (lane.is_refusing
                && 100 * own.cost_us >= OWN_BACKLOG_PERCENT * lane.window.get_size_us())
            || others.item_count >= MAX_EARLIER_REQUESTS
            || own.item_count >= MAX_ANALYST_REQUESTS
        {
            lane.has_refused_in_interval |= others.cost_us > own.cost_us;
            // Coordinators then refuse every request, so the cause must not be this one's kind.
            if is_single {
                return Ok(Admission::QueueFull);
            }
            let reason = "the analyst's share of the next rounds is full";
            return Err(RequestError::Overloaded(reason.into()));
        }
        charge_request(&request)?;
        if lane.latest_analyst.replace(analyst).is_some_and(|other| other != analyst) {
            lane.contention_end = now + CONTENTION_TIMEOUT;
        }
        let timeout =
            if others.cost_us > own.cost_us { SHARED_WAIT_TIMEOUT } else { MAX_QUEUE_TIMEOUT };
        // The next tick removes it.
        lane.requests.push(analyst, cost_us, (request, now + timeout - TICK_INTERVAL));
        self.record_request(digest, now, timeout);
        Ok(Admission::Queued(timeout))
    }

    /// Keeps the requests with `digests`, which earlier leaders have logged, out of later rounds.
    pub fn record_logged_requests(&mut self, digests: BTreeSet<Hash>, now: Duration) {
        for lane in &mut self.lanes {
            lane.requests.remove_items(|(request, _)| digests.contains(&request.asker.request));
        }
        digests.into_iter().for_each(|digest| self.record_request(digest, now, Duration::ZERO));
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
                load.is_pinned = is_pinned;
                load.has_backlog = lane.is_overloaded || !lane.requests.is_empty();
                lane.window.start_lane(RoundId(state.tree_size()), load, now);
            }
        }
        Some(ClosedRound { content, asked_owners })
    }

    /// Records an entry of `coordinator` for `lane`, after which it has `logged_count` owners.
    pub fn record_entry(
        &mut self,
        lane: LaneId,
        coordinator: MemberId,
        logged_count: usize,
        now: Duration,
    ) {
        self.lanes[lane.lane.index()].window.record_entry(
            lane.round,
            coordinator,
            logged_count,
            now,
        );
    }

    fn record_request(&mut self, digest: Hash, now: Duration, timeout: Duration) {
        self.known_requests.insert(digest, Some(now + timeout));
        let expiry_time = now + Duration::from_millis(ROUND_REQUEST_LIFETIME_MS);
        self.request_expiries.push_back((expiry_time, digest));
    }
}

impl LaneQueue {
    /// Judges the queue. The backlog of a burst or of an election shrinks, and that of excess load
    /// grows. That of one analyst is never a reason to refuse another.
    fn finish_interval(&mut self) {
        let ([previous, latest], other_count) =
            (self.min_lengths, self.min_analyst_count.saturating_sub(1));
        let is_growing = self.backlog_count > 0 && latest >= previous;
        self.backlog_count = if other_count == 0 { 0 } else { self.backlog_count + other_count };
        self.is_refusing = std::mem::take(&mut self.has_refused_in_interval);
        let earlier_count = if self.is_refusing { self.standing_analyst_count } else { 0 };
        self.standing_analyst_count =
            earlier_count.max(self.min_analyst_count.min(self.previous_analyst_count) as u64);
        self.previous_analyst_count = self.min_analyst_count;
        self.is_overloaded =
            self.is_refusing || (is_growing && self.backlog_count >= OVERLOAD_BACKLOG_COUNT);
        self.min_lengths = [latest, self.requests.len()];
        self.min_analyst_count = self.requests.count_analysts();
    }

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
        self.min_analyst_count = self.min_analyst_count.min(self.requests.count_analysts());
    }
}
