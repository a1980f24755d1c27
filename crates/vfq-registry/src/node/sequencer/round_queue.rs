//! Admits analysts' requests, and forms rounds of them.
//!
//! This is the network's admission control. Each lane has a budget for each tick, and a window of
//! cost that owners have not answered yet. When owners or coordinators fall behind, the window
//! fills, requests queue, and those that would wait for too much cost are refused at once.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use vfq_core::hash::Hash;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, ROUND_REQUEST_LIFETIME_MS, Round, RoundScan};
use vfq_core::state::RegistryState;
use vfq_net::protocol::RequestError;

use super::fair_queue::FairQueue;
use crate::node::{TICK_INTERVAL, count_ticks};
use crate::rounds::{AuthenticatedRequest, ClassifiedScan};

/// The limits of each lane, in microseconds of an average owner's processor and link.
const LANE_LIMITS: [LaneLimits; Lane::ALL.len()] = [
    LaneLimits { window_us: 40_000, burst_capacity_us: 200_000, standing_capacity_us: 30_000 },
    LaneLimits {
        window_us: 300_000,
        burst_capacity_us: 2_000_000,
        standing_capacity_us: 1_000_000,
    },
];
/// Each lane may take half of an owner's time.
const TICK_BUDGET_US: i64 = TICK_INTERVAL.as_micros() as i64 / 2;
/// The most that one request counts against a budget, which bounds the wait of the next.
const MAX_CHARGE_US: u64 = 250_000;
/// The most lanes in a window. Whatever its scans, a lane costs each owner a message and a
/// signature, so rounds become fewer and larger when the network is slow.
const MAX_UNANSWERED_LANES: f64 = 4.0;
/// A queue that has not been empty for this long holds excess load, not a burst.
const STANDING_QUEUE_TICKS: u64 = count_ticks(1_000);
/// A lane leaves the window after this time, even if most of its owners have not answered.
const WINDOW_TIMEOUT_TICKS: u64 = count_ticks(2_000);

struct LaneLimits {
    window_us: u64,
    /// The most that a request waits for. It exceeds what accumulates during an election.
    burst_capacity_us: u64,
    /// The same after [`STANDING_QUEUE_TICKS`], which bounds the wait under overload.
    standing_capacity_us: u64,
}

#[derive(Default)]
pub(super) struct RoundQueue {
    lanes: [LaneQueue; Lane::ALL.len()],
    tick_count: u64,
    has_closed_round_this_tick: bool,
    /// The admitted requests that have not expired. A coordinator that repeats one adds no load.
    known_requests: BTreeSet<Hash>,
    request_expiries: VecDeque<(u64, Hash)>,
}

#[derive(Default)]
struct LaneQueue {
    /// A request waits in the slowest lane that it uses.
    requests: FairQueue<AuthenticatedRequest>,
    last_empty_tick: u64,
    /// The charges that the budgets of past ticks have not covered.
    debt_us: i64,
    unanswered: Vec<UnansweredLane>,
}

struct UnansweredLane {
    /// Identifies the round, whose log index is not known yet.
    first_request: Hash,
    cost_us: u64,
    /// The weight in the window, so that requests to a few offline owners cannot fill it.
    owner_share: f64,
    /// The result roots that are still needed for half of the lane's owners.
    missing_count: usize,
    timeout_tick: u64,
}

impl RoundQueue {
    pub fn tick(&mut self) {
        self.tick_count += 1;
        self.has_closed_round_this_tick = false;
        let now = self.tick_count;
        for lane in &mut self.lanes {
            lane.debt_us = (lane.debt_us - TICK_BUDGET_US).max(0);
            lane.unanswered.retain(|unanswered| unanswered.timeout_tick > now);
        }
        while let Some((_, digest)) = self.request_expiries.pop_front_if(|(tick, _)| *tick <= now) {
            self.known_requests.remove(&digest);
        }
    }

    pub fn add_request(&mut self, request: AuthenticatedRequest) -> Result<(), RequestError> {
        if self.known_requests.contains(&request.digest) {
            return Ok(());
        }
        let index = request.scans.iter().map(|scan| scan.lane.index()).max().unwrap_or(0);
        let (lane, limits) = (&mut self.lanes[index], &LANE_LIMITS[index]);
        if lane.requests.is_empty() {
            lane.last_empty_tick = self.tick_count;
        }
        let capacity_us = if self.tick_count - lane.last_empty_tick < STANDING_QUEUE_TICKS {
            limits.burst_capacity_us
        } else {
            limits.standing_capacity_us
        };
        if lane.requests.compute_wait(request.analyst) >= capacity_us {
            let reason = "the analyst's share of the next rounds is full";
            return Err(RequestError::Overloaded(reason.into()));
        }
        self.known_requests.insert(request.digest);
        let expiry_tick = self.tick_count + count_ticks(ROUND_REQUEST_LIFETIME_MS);
        self.request_expiries.push_back((expiry_tick, request.digest));
        // One request must not fill the queue by itself.
        let cost_us = request.scans.iter().map(|scan| scan.cost_us).sum::<u64>();
        lane.requests.push(request.analyst, cost_us.min(limits.standing_capacity_us / 8), request);
        Ok(())
    }

    /// Returns whether [`Self::take_round`] would return a round.
    pub fn is_round_due(&self) -> bool {
        !self.has_closed_round_this_tick && Lane::ALL.into_iter().any(|lane| self.is_ready(lane))
    }

    /// Closes a round of the requests that fit the budgets. `state` is any recent state.
    pub fn take_round(&mut self, state: &RegistryState) -> Option<Round> {
        if !self.is_round_due() {
            return None;
        }
        self.has_closed_round_this_tick = true;
        let (mut round, mut costs_us) = (Round::default(), [0; Lane::ALL.len()]);
        let mut positions = BTreeMap::new();
        for queue in Lane::ALL {
            while self.is_ready(queue)
                && let Some(request) = self.lanes[queue.index()].requests.pop()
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
                self.lanes[queue.index()].debt_us += charge_us.min(MAX_CHARGE_US) as i64;
            }
        }
        for (index, scans) in round.lanes.iter().enumerate().filter(|(_, scans)| !scans.is_empty())
        {
            let (asked_count, active_count) = count_owners(scans, state);
            self.lanes[index].unanswered.push(UnansweredLane {
                first_request: round.requests[0],
                cost_us: costs_us[index],
                owner_share: asked_count as f64 / active_count.max(1) as f64,
                missing_count: asked_count.div_ceil(2),
                timeout_tick: self.tick_count + WINDOW_TIMEOUT_TICKS,
            });
        }
        Some(round)
    }

    /// Records that `owner_count` more owners have answered `lane` of `round`.
    pub fn record_answers(&mut self, round: &Round, lane: Lane, owner_count: usize) {
        self.lanes[lane.index()].unanswered.retain_mut(|unanswered| {
            if round.requests.first() == Some(&unanswered.first_request) {
                unanswered.missing_count = unanswered.missing_count.saturating_sub(owner_count);
            }
            unanswered.missing_count > 0
        });
    }

    fn is_ready(&self, lane: Lane) -> bool {
        let LaneQueue { requests, debt_us, unanswered, .. } = &self.lanes[lane.index()];
        let costs_us = unanswered.iter().map(|other| other.cost_us as f64 * other.owner_share);
        !requests.is_empty()
            && *debt_us < TICK_BUDGET_US
            && costs_us.sum::<f64>() < LANE_LIMITS[lane.index()].window_us as f64
            && unanswered.iter().map(|other| other.owner_share).sum::<f64>() < MAX_UNANSWERED_LANES
    }
}

/// Returns the number of active owners that any of `scans` asks, and of all active owners.
fn count_owners(scans: &[RoundScan], state: &RegistryState) -> (usize, usize) {
    let asked = scans.iter().fold(OwnerSet::default(), |all, scan| all.union(&scan.list_owners()));
    let active = state.owners().filter(|record| record.active_root().is_some());
    active.fold((0, 0), |(asked_count, active_count), record| {
        (asked_count + usize::from(asked.contains(record.id())), active_count + 1)
    })
}
