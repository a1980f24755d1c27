//! Decides which coordinator to ask for each contribution, and when to stop waiting.
//!
//! [`Scatter`] performs no I/O and reads no clock: every `now` is the time since the fetch began.
//! Coordinators are untrusted, so an owner is given up only after both of its coordinators were
//! asked, and nothing that one of them sends or withholds can prevent asking the other.

mod evaluations;
mod target;
#[cfg(test)]
mod tests;
mod timeouts;

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use vfq_core::ids::OwnerId;
use vfq_verify::answer::ReportedReason;

use self::evaluations::Evaluations;
use self::target::{Attempt, Phase, Target};
pub(super) use self::timeouts::Step;
use self::timeouts::{Latencies, REFUSAL_PAUSE};
use crate::coordinators::Route;

/// 2^32 divided by the golden ratio. Sorting ids by their product with it separates neighbors.
const FIBONACCI_MULTIPLIER: u32 = 0x9e37_79b9;

/// Identifies a request within one fetch.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Hash)]
pub(super) struct RequestId(u32);

impl RequestId {
    /// Returns the number of earlier requests.
    pub fn index(self) -> usize {
        self.0 as usize
    }
}

/// The `owners` whose proofs of one scan are to come through one coordinator.
#[derive(Debug)]
pub(super) struct Share {
    pub scan_index: usize,
    pub coordinator: u16,
    pub owners: Vec<OwnerId>,
}

struct Request {
    share: Share,
    sent_at: Duration,
    /// The time until which arriving bytes postpone the request's timeouts.
    transfer_end: Duration,
    is_retry: bool,
    /// Whether 90% of the proofs are verified.
    is_served: bool,
    /// When the owners without a result were asked through their other coordinators.
    hedge_time: Option<Duration>,
    has_extended_wait: bool,
    /// Missing contributions about which the coordinator has sent nothing.
    pending_count: usize,
    /// Contributions that the other coordinator delivered while this one was silent.
    superseded_count: usize,
    verified_count: usize,
}

/// The progress of one fetch.
pub(super) struct Scatter<'a> {
    routes: &'a [Route],
    grace_period: Duration,
    /// Indexed by scan, then by owner id.
    targets: Vec<Vec<Target>>,
    /// How many targets are in each [`Phase`].
    phase_counts: [usize; 4],
    /// The parts of the first attempts that have not been requested, in rotation.
    shares: VecDeque<Share>,
    /// The owners whose second attempts have not been requested, by scan index and coordinator.
    retries: BTreeMap<(usize, u16), Vec<OwnerId>>,
    requests: Vec<Request>,
    /// The requests that are not wholly hedged and had pending contributions at the last poll.
    in_flight: Vec<RequestId>,
    /// Indexed by scan.
    latencies: Vec<Latencies>,
    /// Indexed by scan.
    evaluations: Vec<Evaluations>,
    /// The coordinators that have reported overload. They are not asked again.
    overloaded_coordinators: BTreeSet<u16>,
    paused_until: Option<Duration>,
    /// When a request was last sent or a proof last verified.
    last_progress: Duration,
    /// When the session last received proofs for any fetch.
    last_link_activity: Duration,
    /// The first report of each late contribution, oldest first: its time, scan index and owner.
    late_reports: Vec<(Duration, usize, OwnerId)>,
    /// When an owner last became late, or a late owner last delivered.
    last_late_event: Duration,
    /// The owners for which a coordinator has relayed a failure or an invalid proof.
    failed_owners: Vec<OwnerId>,
}

impl<'a> Scatter<'a> {
    /// Plans a first attempt for the owners of each scan. `routes` is indexed by owner id.
    ///
    /// Both attempts are planned for `unavailable_owners`, whose first is expected to fail. That
    /// saves a retry, and so two messages, for each of them.
    pub fn new(
        routes: &'a [Route],
        owners_by_scan: impl IntoIterator<Item = impl IntoIterator<Item = OwnerId>>,
        unavailable_owners: &[OwnerId],
        grace_period: Duration,
    ) -> Self {
        let mut scatter = Self {
            routes,
            grace_period,
            targets: Vec::new(),
            phase_counts: [0; 4],
            shares: VecDeque::new(),
            retries: BTreeMap::new(),
            requests: Vec::new(),
            in_flight: Vec::new(),
            latencies: Vec::new(),
            evaluations: Vec::new(),
            overloaded_coordinators: BTreeSet::new(),
            paused_until: None,
            last_progress: Duration::ZERO,
            last_link_activity: Duration::ZERO,
            late_reports: Vec::new(),
            last_late_event: Duration::ZERO,
            failed_owners: Vec::new(),
        };
        owners_by_scan.into_iter().for_each(|owners| scatter.add_scan(owners, unavailable_owners));
        scatter
    }

    /// Reorders each share so that a slice is a sample of it. Owners with adjacent ids may share a
    /// machine, which would otherwise compute all of its large proofs at once.
    pub fn interleave_owners(&mut self) {
        for share in &mut self.shares {
            share.owners.sort_unstable_by_key(|owner| owner.0.wrapping_mul(FIBONACCI_MULTIPLIER));
        }
    }

    /// Returns a request for at most `max_owner_count` owners of the next share in rotation.
    pub fn pop_slice(&mut self, max_owner_count: usize, now: Duration) -> Option<RequestId> {
        let mut share = self.shares.pop_front_if(|_| self.paused_until.is_none())?;
        // Equal slices leave no small remainder.
        let slice_count = share.owners.len().div_ceil(max_owner_count.max(1));
        let remaining_count = share.owners.len() - share.owners.len() / slice_count;
        let slice = Share { owners: share.owners.split_off(remaining_count), ..share };
        if remaining_count > 0 {
            self.shares.push_back(share);
        }
        Some(self.start_request(slice, false, now))
    }

    /// Returns a request for all queued retries of one scan and coordinator.
    pub fn pop_retry(&mut self, now: Duration) -> Option<RequestId> {
        let ((scan_index, coordinator), owners) =
            self.retries.first_entry().filter(|_| self.paused_until.is_none())?.remove_entry();
        Some(self.start_request(Share { scan_index, coordinator, owners }, true, now))
    }

    /// Returns what request `id` asks for. Its owners are in ascending order.
    pub fn get_request(&self, id: RequestId) -> &Share {
        &self.requests[id.index()].share
    }

    /// Returns the owners of request `id` that have an attempt at both of their coordinators.
    pub fn list_retried_owners(&self, id: RequestId) -> impl Iterator<Item = OwnerId> {
        let Share { scan_index, owners, .. } = self.get_request(id);
        let targets = &self.targets[*scan_index];
        owners.iter().copied().filter(|owner| targets[owner.index()].attempts[1] != Attempt::Unused)
    }

    /// Returns the number of contributions that wait for [`Self::pop_slice`].
    pub fn count_planned(&self) -> usize {
        self.phase_counts[Phase::PlannedQuery as usize]
    }

    /// Returns the number of contributions about which some coordinator has yet to say anything.
    pub fn count_pending(&self) -> usize {
        self.phase_counts[Phase::Pending as usize]
    }

    /// Returns the number of requested proofs that are neither late nor owed by a hedged request.
    pub fn count_in_flight(&self) -> usize {
        self.in_flight.iter().map(|id| self.requests[id.index()].pending_count).sum()
    }

    /// Returns whether request `id` asked for `owner`, has given no final reply for it, and the
    /// contribution is still missing. Any other reply is dropped before verification.
    pub fn is_awaited(&self, id: RequestId, owner: OwnerId) -> bool {
        self.find_awaited_target(id, owner).is_some()
    }

    /// Records that request `id` delivered a valid proof from `owner`. Returns the latency of a
    /// slice, once, when 90% of its proofs are verified.
    pub fn record_verified(
        &mut self,
        id: RequestId,
        owner: OwnerId,
        now: Duration,
    ) -> Option<Duration> {
        let previous = self.replace_attempt(id, owner, Attempt::Succeeded)?;
        self.last_progress = now;
        if previous.is_reported_late() {
            self.last_late_event = now;
        }
        for attempt in previous.attempts {
            if let Attempt::Sent(other) = attempt
                && other != id
            {
                self.requests[other.index()].pending_count -= 1;
                self.requests[other.index()].superseded_count += 1;
            }
        }
        let request = &mut self.requests[id.index()];
        request.verified_count += 1;
        if request.is_retry
            || request.is_served
            || request.verified_count < 9 * request.pending_count
        {
            return None;
        }
        request.is_served = true;
        let latency = now - request.sent_at;
        self.latencies[request.share.scan_index].add_sample(request.share.coordinator, latency);
        Some(latency)
    }

    /// Records that `owner` is overdue. Its proof may still arrive through request `id`.
    pub fn record_late(&mut self, id: RequestId, owner: OwnerId, now: Duration) {
        let previous = self.retry_after(id, owner, Attempt::Late(id));
        if previous.is_some_and(|previous| !previous.is_reported_late()) {
            self.late_reports.push((now, self.get_request(id).scan_index, owner));
            self.last_late_event = now;
        }
    }

    /// Like [`Self::record_late`], for a coordinator that reaches no owner.
    pub fn record_unconfirmed_late(&mut self, id: RequestId, owner: OwnerId, now: Duration) {
        if self.is_awaited(id, owner) {
            let Share { scan_index, coordinator, .. } = *self.get_request(id);
            let position = self.find_route_position(owner, coordinator);
            self.targets[scan_index][owner.index()].has_unconfirmed_notice[position] = true;
            self.record_late(id, owner, now);
        }
    }

    /// Records that request `id` has delivered a result of `owner` that is not logged yet. If the
    /// owner was late, only the coordinator is awaited from now on.
    pub fn record_unlogged(&mut self, id: RequestId, owner: OwnerId, now: Duration) {
        let Some(&Target { attempts, .. }) = self.find_awaited_target(id, owner) else { return };
        let scan_index = self.get_request(id).scan_index;
        self.targets[scan_index][owner.index()].is_delivered = true;
        if attempts.contains(&Attempt::Late(id)) {
            self.replace_attempt(id, owner, Attempt::Sent(id));
            let request = &mut self.requests[id.index()];
            request.pending_count += 1;
            // The result is not verified, so a coordinator can extend the wait only once.
            if !std::mem::replace(&mut request.has_extended_wait, true) {
                self.last_progress = now;
            }
        }
    }

    /// Records that request `id` will deliver no valid proof from `owner`.
    pub fn record_failure(&mut self, id: RequestId, owner: OwnerId, reason: ReportedReason) {
        if self.retry_after(id, owner, Attempt::Failed(reason)).is_some() {
            self.failed_owners.push(owner);
        }
    }

    /// Like [`Self::record_failure`], for a coordinator that reaches no owner.
    pub fn record_unconfirmed(&mut self, id: RequestId, owner: OwnerId, reason: ReportedReason) {
        self.retry_after(id, owner, Attempt::Unconfirmed(reason));
    }

    /// Records that the coordinator of request `id` has lost the contribution of `owner`.
    pub fn record_loss(&mut self, id: RequestId, owner: OwnerId) {
        self.retry_after(id, owner, Attempt::Failed(ReportedReason::Unreachable));
    }

    /// Records the end of request `id`. Owners that it still owes fail with `reason`.
    pub fn close_request(&mut self, id: RequestId, reason: ReportedReason, now: Duration) {
        for index in 0..self.get_request(id).owners.len() {
            self.retry_after(id, self.get_request(id).owners[index], Attempt::Failed(reason));
        }
        let coordinator = self.get_request(id).coordinator;
        if reason == ReportedReason::Overloaded && self.overloaded_coordinators.insert(coordinator)
        {
            self.paused_until.get_or_insert(now + REFUSAL_PAUSE);
            self.fail_unsent_attempts(coordinator);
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

    /// Returns the owners that a coordinator has reported as overdue or failed at any time. An
    /// owner can cause such a report itself, but not the end of a whole request.
    pub fn list_late_owners(&self) -> impl Iterator<Item = OwnerId> {
        self.late_reports
            .iter()
            .filter(|(_, scan_index, owner)| {
                let target = &self.targets[*scan_index][owner.index()];
                !target.is_unconfirmed() && !target.has_unconfirmed_notice.contains(&true)
            })
            .map(|&(_, _, owner)| owner)
            .chain(self.failed_owners.iter().copied())
    }

    /// Returns the coordinators that stayed silent about most of a hedged slice.
    pub fn list_slow_coordinators(&self) -> impl Iterator<Item = u16> {
        let slices = self.requests.iter().filter(|request| !request.is_retry);
        let hedged = slices.filter(|request| request.hedge_time.is_some());
        hedged.filter_map(|Request { share, pending_count, superseded_count, .. }| {
            ((pending_count + superseded_count) * 2 > share.owners.len())
                .then_some(share.coordinator)
        })
    }

    fn add_scan(&mut self, owners: impl IntoIterator<Item = OwnerId>, unavailable: &[OwnerId]) {
        let scan_index = self.targets.len();
        let mut targets = vec![Target::default(); self.routes.len()];
        let mut owners_by_coordinator: Vec<Vec<OwnerId>> = Vec::new();
        let mut plan_attempt = |target: &mut Target, owner: OwnerId, position: usize| {
            let index = usize::from(self.routes[owner.index()][position]);
            if owners_by_coordinator.len() <= index {
                owners_by_coordinator.resize(index + 1, Vec::new());
            }
            owners_by_coordinator[index].push(owner);
            target.attempts[position] = Attempt::PlannedQuery;
        };
        let mut planned_count = 0;
        for owner in owners {
            plan_attempt(&mut targets[owner.index()], owner, 0);
            planned_count += 1;
        }
        for &owner in unavailable.iter().filter(|owner| owner.index() < self.routes.len()) {
            let (target, route) = (&mut targets[owner.index()], self.routes[owner.index()]);
            if target.attempts[0] == Attempt::PlannedQuery && route[0] != route[1] {
                plan_attempt(target, owner, 1);
            }
        }
        self.targets.push(targets);
        self.evaluations.push(Evaluations::new(planned_count));
        self.phase_counts[Phase::PlannedQuery as usize] += planned_count;
        self.phase_counts[Phase::Resolved as usize] += self.routes.len() - planned_count;

        let earlier_share_count = self.shares.len();
        let shares = (0..).zip(owners_by_coordinator).filter(|(_, owners)| !owners.is_empty());
        self.shares.extend(shares.map(|(coordinator, owners)| Share {
            scan_index,
            coordinator,
            owners,
        }));
        self.latencies.push(Latencies::new(self.shares.len() - earlier_share_count));
    }

    fn start_request(&mut self, mut share: Share, is_retry: bool, now: Duration) -> RequestId {
        let id = RequestId(self.requests.len() as u32);
        share.owners.retain(|owner| !self.targets[share.scan_index][owner.index()].is_verified());
        share.owners.sort_unstable();
        for &owner in &share.owners {
            self.set_attempt(share.scan_index, owner, share.coordinator, Attempt::Sent(id));
        }
        self.requests.push(Request {
            pending_count: share.owners.len(),
            share,
            sent_at: now,
            transfer_end: Duration::ZERO,
            is_retry,
            is_served: false,
            hedge_time: None,
            has_extended_wait: false,
            superseded_count: 0,
            verified_count: 0,
        });
        self.in_flight.push(id);
        self.last_progress = now;
        id
    }

    fn fail_unsent_attempts(&mut self, coordinator: u16) {
        let retries = self.retries.extract_if(.., |key, _| key.1 == coordinator);
        let mut unsent: Vec<_> = retries.map(|(key, owners)| (key.0, owners)).collect();
        self.shares.retain_mut(|share| {
            if share.coordinator == coordinator {
                unsent.push((share.scan_index, std::mem::take(&mut share.owners)));
            }
            share.coordinator != coordinator
        });
        for (scan_index, owners) in unsent {
            for owner in owners {
                let refusal = Attempt::Failed(ReportedReason::Overloaded);
                self.set_attempt(scan_index, owner, coordinator, refusal);
                self.queue_second_attempt(scan_index, owner);
            }
        }
    }

    fn find_awaited_target(&self, id: RequestId, owner: OwnerId) -> Option<&Target> {
        let target = self.targets[self.get_request(id).scan_index].get(owner.index());
        target.filter(|target| target.is_awaited_from(id))
    }

    /// [`Self::replace_attempt`], followed by the attempt through the other coordinator.
    fn retry_after(&mut self, id: RequestId, owner: OwnerId, outcome: Attempt) -> Option<Target> {
        let previous = self.replace_attempt(id, owner, outcome)?;
        self.queue_second_attempt(self.get_request(id).scan_index, owner);
        Some(previous)
    }

    /// Returns the target as it was. Returns `None`, and changes nothing, unless `owner` is awaited
    /// from request `id`.
    fn replace_attempt(
        &mut self,
        id: RequestId,
        owner: OwnerId,
        outcome: Attempt,
    ) -> Option<Target> {
        let previous = *self.find_awaited_target(id, owner)?;
        let Share { scan_index, coordinator, .. } = *self.get_request(id);
        self.set_attempt(scan_index, owner, coordinator, outcome);
        if previous.attempts.contains(&Attempt::Sent(id)) {
            self.requests[id.index()].pending_count -= 1;
        }
        Some(previous)
    }

    fn queue_second_attempt(&mut self, scan_index: usize, owner: OwnerId) {
        let [first, second] = self.routes[owner.index()];
        if first == second || self.targets[scan_index][owner.index()].attempts[1] != Attempt::Unused
        {
            return;
        }
        let attempt = if self.overloaded_coordinators.contains(&second) {
            Attempt::Failed(ReportedReason::Overloaded)
        } else {
            self.retries.entry((scan_index, second)).or_default().push(owner);
            Attempt::Queued
        };
        self.set_attempt(scan_index, owner, second, attempt);
    }

    fn find_route_position(&self, owner: OwnerId, coordinator: u16) -> usize {
        usize::from(self.routes[owner.index()][0] != coordinator)
    }

    fn set_attempt(&mut self, scan_index: usize, owner: OwnerId, coordinator: u16, new: Attempt) {
        let position = self.find_route_position(owner, coordinator);
        let target = &mut self.targets[scan_index][owner.index()];
        self.phase_counts[target.get_phase() as usize] -= 1;
        target.attempts[position] = new;
        self.phase_counts[target.get_phase() as usize] += 1;
    }
}
