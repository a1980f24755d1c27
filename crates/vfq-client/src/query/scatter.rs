//! Decides which coordinator to ask for each contribution, and when to stop waiting.
//!
//! [`Scatter`] performs no I/O and reads no clock: every `now` is the time since the fetch began.
//! Coordinators are untrusted, so an owner is given up only after both of its coordinators were
//! asked, and nothing that one of them sends or withholds can postpone asking the other.

use std::collections::BTreeMap;
use std::time::Duration;

use vfq_core::ids::OwnerId;
use vfq_verify::answer::ReportedReason;

use crate::coordinators::Route;

/// Shortest time by which a coordinator must trail the others before its owners are hedged.
const MIN_HEDGE_DELAY: Duration = Duration::from_millis(50);
/// Time without any progress after which owners are hedged although no coordinator is ahead.
const IDLE_HEDGE_DELAY: Duration = Duration::from_secs(1);
/// Time without progress after which a silent coordinator is given up, if coverage is met.
const COORDINATOR_TIMEOUT: Duration = Duration::from_secs(1);
/// Time without progress after which the fetch ends although coverage is not met.
const COVERAGE_TIMEOUT: Duration = Duration::from_secs(5);
/// The grace period is at least the duration of the fetch so far divided by this.
const GRACE_DIVISOR: u32 = 4;
/// The grace period is at least this multiplied by the fraction of targets that is late: 15 ms for
/// one owner in 4,000, and 1.5 s for one in 40.
const GRACE_PER_LATE_FRACTION: Duration = Duration::from_secs(60);

/// Identifies a request within one fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) struct RequestId(u32);

/// Asks one coordinator for one scan's proofs from `owners`.
#[derive(Debug)]
pub(super) struct Request {
    pub scan_index: usize,
    pub coordinator: u16,
    pub owners: Vec<OwnerId>,
    /// Owners for which the coordinator has sent nothing yet.
    silent_count: usize,
    verified_count: usize,
}

/// What the caller does after sending the new requests.
#[derive(Debug, PartialEq, Eq)]
pub(super) enum Step {
    /// Wait for a reply, at most until this time.
    WaitUntil(Duration),
    Finish,
}

/// The progress of one fetch.
pub(super) struct Scatter<'a> {
    routes: &'a [Route],
    grace_period: Duration,
    /// Indexed by scan, then by owner id.
    targets: Vec<Vec<Target>>,
    /// How many targets are in each [`Phase`].
    phase_counts: [usize; 3],
    queued: BTreeMap<(usize, u16), Vec<OwnerId>>,
    requests: Vec<Request>,
    initial_request_count: usize,
    /// Initial requests of which at least 90% of the proofs are verified.
    served_request_count: usize,
    hedge: Hedge,
    last_progress: Duration,
}

impl<'a> Scatter<'a> {
    /// Queues a first attempt for the owners of each scan. `routes` is indexed by owner id.
    pub fn new(
        routes: &'a [Route],
        owners_by_scan: impl IntoIterator<Item = impl IntoIterator<Item = OwnerId>>,
        grace_period: Duration,
    ) -> Self {
        let mut scatter = Self {
            routes,
            grace_period,
            targets: Vec::new(),
            phase_counts: [0; 3],
            queued: BTreeMap::new(),
            requests: Vec::new(),
            initial_request_count: 0,
            served_request_count: 0,
            hedge: Hedge::Unscheduled,
            last_progress: Duration::ZERO,
        };
        for (scan_index, owners) in owners_by_scan.into_iter().enumerate() {
            scatter.targets.push(vec![Target::default(); routes.len()]);
            scatter.phase_counts[Phase::Resolved as usize] += routes.len();
            owners.into_iter().for_each(|owner| scatter.queue_next_attempt(scan_index, owner));
        }
        scatter.initial_request_count = scatter.queued.len();
        scatter
    }

    /// Returns the next request to send. Each owner queued so far shares it with the others of
    /// its scan and coordinator.
    pub fn pop_request(&mut self, now: Duration) -> Option<RequestId> {
        let ((scan_index, coordinator), owners) = self.queued.pop_first()?;
        let id = RequestId(self.requests.len() as u32);
        for owner in &owners {
            let position = self.find_position(*owner, coordinator);
            self.targets[scan_index][owner.0 as usize].attempts[position] = Attempt::Sent(id);
        }
        let silent_count = owners.len();
        self.requests.push(Request {
            scan_index,
            coordinator,
            owners,
            silent_count,
            verified_count: 0,
        });
        self.last_progress = now;
        Some(id)
    }

    pub fn get_request(&self, id: RequestId) -> &Request {
        &self.requests[id.0 as usize]
    }

    /// Returns the number of contributions about which some coordinator has yet to say anything.
    pub fn count_pending(&self) -> usize {
        self.phase_counts[Phase::Pending as usize]
    }

    /// Returns whether request `id` asked for `owner`, has given no final reply for it, and the
    /// contribution is still missing. Any other reply is dropped before verification.
    pub fn is_awaited(&self, id: RequestId, owner: OwnerId) -> bool {
        self.targets[self.get_request(id).scan_index].get(owner.0 as usize).is_some_and(|target| {
            !target.is_verified
                && target
                    .attempts
                    .iter()
                    .any(|a| *a == Attempt::Sent(id) || *a == Attempt::Late(id))
        })
    }

    /// Records that request `id` delivered a valid proof from `owner`.
    pub fn record_verified(&mut self, id: RequestId, owner: OwnerId, now: Duration) {
        if !self.replace_attempt(id, owner, Attempt::Succeeded) {
            return;
        }
        self.last_progress = now;
        let request = &mut self.requests[id.0 as usize];
        request.verified_count += 1;
        let is_served = request.verified_count == (request.owners.len() * 9 / 10).max(1);
        if is_served && (id.0 as usize) < self.initial_request_count {
            self.served_request_count += 1;
            // The median request sets the pace, so a slow link or a large answer causes no hedge.
            if self.served_request_count == self.initial_request_count.div_ceil(2)
                && self.hedge == Hedge::Unscheduled
            {
                self.hedge = Hedge::At(now + now.max(MIN_HEDGE_DELAY));
            }
        }
    }

    /// Records that `owner` is overdue. Its proof may still arrive through request `id`.
    pub fn record_late(&mut self, id: RequestId, owner: OwnerId) {
        self.retry_after(id, owner, Attempt::Late(id));
    }

    /// Records that request `id` will deliver no valid proof from `owner`.
    pub fn record_failure(&mut self, id: RequestId, owner: OwnerId, reason: ReportedReason) {
        self.retry_after(id, owner, Attempt::Failed(reason));
    }

    /// Records the end of request `id`. Owners that it still owes fail with `reason`.
    pub fn close_request(&mut self, id: RequestId, reason: ReportedReason) {
        for index in 0..self.get_request(id).owners.len() {
            self.record_failure(id, self.get_request(id).owners[index], reason);
        }
    }

    /// Hedges if that is due, and decides whether to keep waiting. `is_coverage_met` is called
    /// only when a timeout has passed.
    pub fn poll(&mut self, now: Duration, is_coverage_met: impl FnOnce() -> bool) -> Step {
        let is_any_pending = self.phase_counts[Phase::Pending as usize] > 0;
        if !is_any_pending && self.phase_counts[Phase::Late as usize] == 0 {
            return Step::Finish;
        }
        if let Some(hedge_time) = self.get_hedge_time().filter(|_| is_any_pending) {
            if now < hedge_time {
                return Step::WaitUntil(hedge_time);
            }
            self.hedge_pending_targets();
        }
        if !self.queued.is_empty() {
            self.last_progress = now;
        }
        let timeout = if is_any_pending { COORDINATOR_TIMEOUT } else { Duration::ZERO };
        let covered_deadline = self.last_progress + timeout.max(self.compute_grace_period());
        let uncovered_deadline = self.last_progress + COVERAGE_TIMEOUT;
        if now < covered_deadline {
            Step::WaitUntil(covered_deadline)
        } else if now < uncovered_deadline && !is_coverage_met() {
            Step::WaitUntil(uncovered_deadline)
        } else {
            Step::Finish
        }
    }

    /// Returns the scan index, owner and reason of every contribution that is missing.
    pub fn list_failures(&self) -> Vec<(usize, OwnerId, ReportedReason)> {
        let mut failures = Vec::new();
        for (scan_index, targets) in self.targets.iter().enumerate() {
            for (owner, target) in (0..).map(OwnerId).zip(targets) {
                failures.extend(target.get_reason().map(|reason| (scan_index, owner, reason)));
            }
        }
        failures
    }

    /// Returns the coordinators that were still silent about most of a first request when the
    /// other coordinators had delivered it.
    pub fn list_slow_coordinators(&self) -> impl Iterator<Item = u16> {
        let initial_requests = self.requests.iter().take(self.initial_request_count);
        initial_requests
            .filter(|request| request.silent_count * 2 > request.owners.len())
            .map(|request| request.coordinator)
    }

    /// Late owners get longer if the fetch was slow for everyone, or if omitting them would cost a
    /// noticeable part of the answer.
    fn compute_grace_period(&self) -> Duration {
        let target_count: usize = self.phase_counts.iter().sum();
        let late_fraction = self.phase_counts[Phase::Late as usize] as f64 / target_count as f64;
        let for_slow_fetch = (self.last_progress / GRACE_DIVISOR).min(COORDINATOR_TIMEOUT);
        let for_late_fraction =
            GRACE_PER_LATE_FRACTION.mul_f64(late_fraction).min(COVERAGE_TIMEOUT);
        self.grace_period.max(for_slow_fetch).max(for_late_fraction)
    }

    fn get_hedge_time(&self) -> Option<Duration> {
        let idle_time = self.last_progress + IDLE_HEDGE_DELAY;
        match self.hedge {
            // The cap keeps a coordinator that sends proofs one by one from postponing the hedge.
            Hedge::Unscheduled => Some(idle_time.min(COVERAGE_TIMEOUT * 2)),
            Hedge::At(time) => Some(idle_time.min(time)),
            Hedge::Done => None,
        }
    }

    fn hedge_pending_targets(&mut self) {
        self.hedge = Hedge::Done;
        for scan_index in 0..self.targets.len() {
            for owner in (0..self.routes.len() as u32).map(OwnerId) {
                if self.targets[scan_index][owner.0 as usize].get_phase() == Phase::Pending {
                    self.queue_next_attempt(scan_index, owner);
                }
            }
        }
    }

    fn retry_after(&mut self, id: RequestId, owner: OwnerId, outcome: Attempt) {
        if self.replace_attempt(id, owner, outcome) {
            self.queue_next_attempt(self.get_request(id).scan_index, owner);
        }
    }

    /// Returns false, and changes nothing, unless `owner` is awaited from request `id`.
    fn replace_attempt(&mut self, id: RequestId, owner: OwnerId, outcome: Attempt) -> bool {
        if !self.is_awaited(id, owner) {
            return false;
        }
        let Request { scan_index, coordinator, .. } = *self.get_request(id);
        let position = self.find_position(owner, coordinator);
        if self.set_attempt(scan_index, owner, position, outcome) == Attempt::Sent(id) {
            self.requests[id.0 as usize].silent_count -= 1;
        }
        true
    }

    fn queue_next_attempt(&mut self, scan_index: usize, owner: OwnerId) {
        let route = self.routes[owner.0 as usize];
        let attempt_count = if route[0] == route[1] { 1 } else { 2 };
        let attempts = &self.targets[scan_index][owner.0 as usize].attempts[..attempt_count];
        if let Some(position) = attempts.iter().position(|attempt| *attempt == Attempt::Unused) {
            self.set_attempt(scan_index, owner, position, Attempt::Queued);
            self.queued.entry((scan_index, route[position])).or_default().push(owner);
        }
    }

    /// Returns the attempt that was replaced.
    fn set_attempt(
        &mut self,
        scan_index: usize,
        owner: OwnerId,
        position: usize,
        attempt: Attempt,
    ) -> Attempt {
        let target = &mut self.targets[scan_index][owner.0 as usize];
        self.phase_counts[target.get_phase() as usize] -= 1;
        let previous = std::mem::replace(&mut target.attempts[position], attempt);
        target.is_verified |= attempt == Attempt::Succeeded;
        self.phase_counts[target.get_phase() as usize] += 1;
        previous
    }

    fn find_position(&self, owner: OwnerId, coordinator: u16) -> usize {
        usize::from(self.routes[owner.0 as usize][0] != coordinator)
    }
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Hedge {
    Unscheduled,
    At(Duration),
    Done,
}

/// One owner's contribution to one scan. `attempts` follows the owner's [`Route`].
#[derive(Clone, Copy, Default)]
struct Target {
    attempts: [Attempt; 2],
    is_verified: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Attempt {
    #[default]
    Unused,
    Queued,
    Sent(RequestId),
    Late(RequestId),
    Failed(ReportedReason),
    Succeeded,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Phase {
    /// A coordinator has yet to say anything about the owner.
    Pending,
    /// Only the owner itself is awaited.
    Late,
    /// Verified, failed through every coordinator, or never requested.
    Resolved,
}

impl Target {
    fn get_phase(&self) -> Phase {
        use Attempt::{Late, Queued, Sent};
        match self.attempts {
            _ if self.is_verified => Phase::Resolved,
            [Queued | Sent(_), _] | [_, Queued | Sent(_)] => Phase::Pending,
            [Late(_), _] | [_, Late(_)] => Phase::Late,
            _ => Phase::Resolved,
        }
    }

    /// Combines the attempts' outcomes. Returns `None` unless the contribution is missing.
    fn get_reason(&self) -> Option<ReportedReason> {
        if self.is_verified {
            return None;
        }
        let reasons = self.attempts.iter().filter_map(|attempt| match attempt {
            Attempt::Unused | Attempt::Succeeded => None,
            Attempt::Queued | Attempt::Sent(_) => Some(ReportedReason::Timeout),
            Attempt::Late(_) => Some(ReportedReason::Stalled),
            Attempt::Failed(reason) => Some(*reason),
        });
        reasons.min()
    }
}

#[cfg(test)]
mod tests;
