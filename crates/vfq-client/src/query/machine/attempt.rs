//! One round of a query: its lanes, and the decision whether it yields the answer.

use std::collections::VecDeque;
use std::time::Instant;

use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::PublicKey;
use vfq_core::round::LaneId;
use vfq_protocol::rounds::{LaneEvent, LaneUpdate, OpeningsRequest, OwnerOpening, RetryRequest};
use vfq_verify::SyncError;
use vfq_verify::answer::{AnswerVerifier, ReportedReason};
use vfq_verify::results::{EntryHistory, LaneVerifier, RoundError, ScanLocation, VerifiedRound};

use super::lane::LaneResults;
use super::reports::Failure;
use super::timers::{MAX_CHECKPOINT_AGE, NextTimer, REPEAT_DELAYS, Timer};
use super::{Action, PairKeys, QueryPlan};
use crate::QueryError;
use crate::query::size_limits::{check_group_limit, find_size_failure};

/// How a round has ended.
pub(super) enum Outcome {
    Final(Result<Box<AnswerVerifier>, QueryError>),
    /// A new round may do better. `result` holds if the request has been repeated often enough.
    Transient {
        result: Result<Box<AnswerVerifier>, QueryError>,
        max_repeat_count: usize,
    },
    /// The request must be repeated as exclusive.
    Shared,
    /// The plan does not fit the round's state.
    StalePlan,
}

/// The owners without a result, each with the index of its lane.
pub(super) type Failures = Vec<(usize, OwnerId, Failure)>;

pub(super) struct Attempt {
    round: VerifiedRound,
    request: Hash,
    expiry: Instant,
    min_coverage: f64,
    pub verifier: AnswerVerifier,
    lanes: Vec<LaneResults>,
    history: EntryHistory,
    /// Has a value once a checkpoint is known not to extend the round's.
    fork: Option<RoundError>,
}

impl Attempt {
    /// Starts to collect the results at `locations` for the digest `request`, which was signed at `signed_at`.
    pub fn new(
        now: Instant,
        plan: &QueryPlan,
        round: VerifiedRound,
        locations: &[ScanLocation],
        (request, signed_at): (Hash, Instant),
        pair_keys: PairKeys,
    ) -> Result<Self, Outcome> {
        let verifier = plan.bind(round.state()).ok_or(Outcome::StalePlan)?;
        let grace_period = plan.options.grace_period;
        let build_lane = |lane| {
            LaneResults::new(
                (now, now - signed_at),
                round.routes(),
                lane,
                &verifier,
                pair_keys.clone(),
                grace_period,
                plan.get_pin().is_some(),
            )
        };
        let lanes =
            LaneVerifier::for_scans(&round, locations).into_iter().map(build_lane).collect();
        Ok(Self {
            request,
            history: EntryHistory::new(&round),
            round,
            expiry: signed_at + MAX_CHECKPOINT_AGE,
            min_coverage: plan.options.min_coverage,
            verifier,
            lanes,
            fork: None,
        })
    }

    pub fn handle_update(
        &mut self,
        now: Instant,
        coordinator: &PublicKey,
        update: LaneUpdate,
        actions: &mut VecDeque<Action>,
    ) {
        let Some((index, lane_index)) = self.find_lane(coordinator, update.lane) else { return };
        if update.request != self.request {
            return;
        }
        let lane = &mut self.lanes[lane_index];
        lane.reports.record_update(now, index);
        match update.event {
            LaneEvent::Status(status) => lane.reports.record_status(now, index, &status),
            LaneEvent::Blocks(blocks) => {
                let requests = lane.add_blocks(now, index, blocks, &mut self.verifier).into_iter();
                let coordinator = *coordinator;
                actions
                    .extend(requests.map(|request| Action::GetOpenings { coordinator, request }));
            }
            LaneEvent::Logged(inclusion) => {
                let added = lane.add_inclusion(
                    now,
                    index,
                    &inclusion,
                    &mut self.history,
                    &mut self.verifier,
                );
                if let Err(
                    error @ (RoundError::History(SyncError::Fork(_)) | RoundError::OtherHistory(_)),
                ) = added
                {
                    self.fork = Some(error);
                }
            }
        }
    }

    pub fn handle_openings(
        &mut self,
        now: Instant,
        coordinator: &PublicKey,
        request: &OpeningsRequest,
        openings: &[OwnerOpening],
    ) {
        if let Some((index, lane_index)) = self.find_lane(coordinator, request.lane) {
            self.lanes[lane_index].add_openings(now, index, request, openings, &mut self.verifier);
        }
    }

    pub fn handle_retry_error(&mut self, now: Instant, coordinator: &PublicKey, lane: LaneId) {
        if let Some((index, lane_index)) = self.find_lane(coordinator, lane) {
            self.lanes[lane_index].reports.record_retry_error(now, index);
        }
    }

    pub fn handle_transfer(&mut self, time: Instant, coordinator: &PublicKey) {
        if let Some(index) = self.find_coordinator(coordinator) {
            self.lanes.iter_mut().for_each(|lane| lane.reports.record_transfer(time, index));
        }
    }

    pub fn set_down(&mut self, coordinator: &PublicKey, is_down: bool) {
        if let Some(index) = self.find_coordinator(coordinator) {
            self.lanes.iter_mut().for_each(|lane| lane.reports.set_down(index, is_down));
        }
    }

    /// Sends the retries that are due. Returns the failures once no further result is awaited.
    pub fn poll_failures(
        &mut self,
        now: Instant,
        timer: &mut NextTimer,
        actions: &mut VecDeque<Action>,
    ) -> Option<Failures> {
        let (mut failures, mut retries, mut is_waiting) = (Failures::new(), Vec::new(), false);
        let mut uncovered_deadline = None;
        for (lane_index, lane) in self.lanes.iter_mut().enumerate() {
            lane.expire_openings(now, timer, &mut self.verifier);
            let assessment = lane.reports.assess(now, timer);
            is_waiting |= assessment.is_waiting;
            uncovered_deadline = uncovered_deadline.max(assessment.uncovered_deadline);
            failures.extend(
                assessment.failures.iter().map(|&(owner, failure)| (lane_index, owner, failure)),
            );
            retries.extend(assessment.retries.into_iter().map(|(index, owners)| Action::Retry {
                coordinator: self.round.routes().get_coordinators()[index].public_key,
                request: RetryRequest {
                    request: self.request,
                    lane: lane.id(),
                    includes_deferred: lane.reports.has_deferral(index, &owners),
                    owners: owners.into_iter().collect(),
                },
            }));
        }
        let is_waiting = self.fork.is_none()
            && failures.iter().all(|failure| failure.2 != Failure::Shared)
            && timer.wait_until(now, self.expiry, Timer::Expiry)
            && (is_waiting
                || uncovered_deadline.is_some_and(|deadline| {
                    (self.is_pinned() || !self.verifier.is_coverage_met(|_| false))
                        && timer.wait_until(now, deadline, Timer::Progress)
                }));
        actions.extend(retries.into_iter().filter(|_| is_waiting));
        (!is_waiting).then_some(failures)
    }

    /// Ends the round without the results of `failures`.
    pub fn conclude(
        mut self,
        now: Instant,
        failures: Failures,
        actions: &mut VecDeque<Action>,
    ) -> Outcome {
        match self.fork {
            Some(RoundError::History(SyncError::Fork(evidence))) => {
                return Outcome::Final(Err(QueryError::Fork { evidence, path: None }));
            }
            // The check fetches the evidence, and thereby stops the session.
            Some(RoundError::OtherHistory(other)) => {
                actions.push_back(Action::CheckHistory(vec![
                    other,
                    self.round.state().checkpoint().clone(),
                ]));
                return Outcome::repeat("a checkpoint does not extend the round's".into(), 0);
            }
            _ => {}
        }
        let tips = Vec::from_iter(self.history.list_tips().into_iter().cloned());
        actions.extend((!tips.is_empty()).then_some(Action::CheckHistory(tips)));
        let find_owner =
            |kind| failures.iter().find(|failure| failure.2 == kind).map(|failure| failure.1);
        if find_owner(Failure::Shared).is_some() {
            return Outcome::Shared;
        }
        // The cause may be another analyst's scans, or the owner may have paused meanwhile.
        if self.is_pinned() {
            // The caller asks the missing owners again.
        } else if let Some(owner) = find_owner(Failure::Evaluating) {
            let message = format!(
                "owner {owner} did not evaluate or send its results in time; retry, use fewer \
                 groups or FILTER clauses, or add the condition owner_id <> {owner}"
            );
            return Outcome::repeat(message, 1);
        } else if now >= self.expiry {
            let message = format!(
                "the results did not arrive within {MAX_CHECKPOINT_AGE:?} of their round: a \
                 coordinator, an owner or this link is slow; retry"
            );
            return Outcome::repeat(message, 1);
        }
        for &(lane_index, owner, failure) in &failures {
            let reason = if let Failure::Owner(reason) = failure {
                reason
            } else {
                ReportedReason::Unreachable
            };
            self.lanes[lane_index].report_failure(&mut self.verifier, owner, reason);
        }
        self.check_missing_results(find_owner(Failure::Lost))
    }

    fn check_missing_results(self, lost_owner: Option<OwnerId>) -> Outcome {
        let is_pinned = self.is_pinned();
        let (verifier, max_repeat_count) = (self.verifier, REPEAT_DELAYS.len());
        // A threshold of 0 asks for an answer over any owners that fit the limit.
        if self.min_coverage > 0.0
            && let Err(error) = check_group_limit(&verifier)
        {
            return Outcome::Final(Err(error));
        }
        match find_size_failure(&verifier, &self.round) {
            Some(failure) if failure.is_transient && is_pinned => {}
            Some(failure) if failure.is_transient => {
                return Outcome::Transient { result: Err(failure.error), max_repeat_count };
            }
            Some(failure) => return Outcome::Final(Err(failure.error)),
            None => {}
        }
        if is_pinned {
            return Outcome::Final(Ok(verifier.into()));
        }
        if let Some(owner) = lost_owner
            && verifier.is_coverage_met(ReportedReason::is_coordinator_failure)
        {
            let message = format!(
                "too few coordinators served the query: no logged result of owner {owner} arrived"
            );
            return Outcome::repeat(message, max_repeat_count);
        }
        let is_transient =
            |reason| matches!(reason, ReportedReason::Stalled | ReportedReason::Unreachable);
        if !verifier.is_coverage_met(|_| false) && verifier.is_coverage_met(is_transient) {
            return Outcome::Transient { result: Ok(verifier.into()), max_repeat_count };
        }
        Outcome::Final(Ok(verifier.into()))
    }

    fn is_pinned(&self) -> bool {
        self.round.root_state().get_pin().is_some()
    }

    fn find_coordinator(&self, key: &PublicKey) -> Option<usize> {
        self.round.routes().get_coordinators().iter().position(|other| other.public_key == *key)
    }

    /// Returns the indexes of `coordinator` and of `lane`.
    fn find_lane(&self, coordinator: &PublicKey, lane: LaneId) -> Option<(usize, usize)> {
        self.find_coordinator(coordinator)
            .zip(self.lanes.iter().position(|other| other.id() == lane))
    }
}

impl Outcome {
    /// Returns an outcome that ends in exit code 5 with `message` after `max_repeat_count` repeats.
    pub fn repeat(message: String, max_repeat_count: usize) -> Self {
        Self::Transient { result: Err(QueryError::Unavailable(message)), max_repeat_count }
    }
}
