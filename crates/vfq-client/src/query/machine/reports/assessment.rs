//! Decides from the coordinators' reports for one lane whom to ask again, how long to wait, and
//! which owners to exclude.
//!
//! No report is verified. So an owner is excluded only on the reports of two coordinators, or of
//! one whose peers are all down or silent. `docs/rounds.md`, "Failures", is the specification.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use vfq_core::ids::OwnerId;
use vfq_verify::answer::ReportedReason;

use super::vote::TERTIARY_RANK;
use super::{Activity, Coordinator, LaneReports, REDIALING, Report, Target, list_ranks};
use crate::query::machine::timers::*;

/// The reason that a round ends without the result of an owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(in crate::query::machine) enum Failure {
    /// The owner has failed, according to its coordinators or its own tag.
    Owner(ReportedReason),
    /// The coordinators or the leader have failed, so the owner must not be excluded for it.
    Lost,
    /// The owner has not finished the lane, and its work explains that.
    Evaluating,
    /// Only an exclusive request can count another result of the owner.
    Shared,
}

/// The result of [`LaneReports::assess`].
#[derive(Debug, Default, PartialEq, Eq)]
pub(in crate::query::machine) struct Assessment {
    /// The owners to ask, by coordinator.
    pub retries: BTreeMap<usize, Vec<OwnerId>>,
    /// The owners that are not awaited, provided that coverage is met. It is empty while the round
    /// must continue.
    pub failures: Vec<(OwnerId, Failure)>,
    /// Whether any other owner is awaited.
    pub is_waiting: bool,
    /// Until this time, some of `failures` are still awaited if coverage is not met.
    pub uncovered_deadline: Option<Instant>,
}

impl LaneReports {
    /// Returns the retries that are due, which count as sent, and the fate of each missing owner
    /// unless one is awaited. It follows every update, so it must rarely visit all owners.
    pub fn assess(&mut self, now: Instant, timer: &mut NextTimer) -> Assessment {
        let is_missing = |owner: &OwnerId| self.targets[owner.index()].is_some();
        self.unusable_owners.retain(is_missing);
        if self.missing_owners.len() > 8 * self.missing_count {
            self.missing_owners.retain(is_missing);
            // The owners whose retries were next may have results now.
            self.retry_time = now;
        }
        let mut assessment =
            Assessment { retries: self.take_retries(now, timer), ..Default::default() };
        // `Failure::Shared` and the expiry end a round although owners are awaited.
        let is_shared =
            |(owner, target)| self.assess_owner(now, owner, target, timer) == Some(Failure::Shared);
        let is_last = now >= self.expiry || self.list_targets(&self.unusable_owners).any(is_shared);
        let is_awaited = |&(owner, target): &(OwnerId, &Target)| {
            self.assess_owner(now, owner, target, timer).is_none()
        };
        let last_target = self.list_targets(self.awaited_owner.as_slice());
        let awaited = last_target.chain(self.list_targets(&self.missing_owners)).find(is_awaited);
        self.awaited_owner = awaited.map(|(owner, _)| owner);
        assessment.is_waiting = self.awaited_owner.is_some();
        if is_last || !assessment.is_waiting {
            for (owner, target) in self.list_targets(&self.missing_owners) {
                let failure = self.assess_owner(now, owner, target, timer);
                assessment.failures.extend(failure.map(|failure| (owner, failure)));
                if target.reports.iter().any(|report| matches!(report, Report::Late { .. })) {
                    assessment.uncovered_deadline = Some(self.get_progress_deadline());
                }
            }
        }
        assessment
    }

    /// Returns when a coordinator that has not delivered its owners counts as behind.
    pub(super) fn compute_retry_time(&self) -> Instant {
        if let Some(median) = self.median_time {
            return median + (median - self.start).clamp(MIN_RETRY_DELAY, MAX_RETRY_DELAY);
        }
        // While most coordinators work on the lane, a retry of every owner would only double the load.
        let primaries = self.coordinators.iter().filter(|other| other.is_primary);
        let mut contacts = Vec::from_iter(primaries.map(|other| other.last_contact));
        contacts.sort();
        let contact = (contacts.len() >= MIN_CONGESTED_COORDINATORS)
            .then(|| contacts[(contacts.len() - 1) / 2]);
        let time = contact.flatten().map_or(self.start, |time| time + HEARTBEAT_TIMEOUT);
        time.clamp(self.start + MAX_RETRY_DELAY, self.start + CONGESTED_RETRY_DELAY)
    }

    fn take_retries(
        &mut self,
        now: Instant,
        timer: &mut NextTimer,
    ) -> BTreeMap<usize, Vec<OwnerId>> {
        let is_due = |coordinator: &mut Coordinator| {
            coordinator
                .error_end
                .take_if(|end| !timer.wait_until(now, *end, Timer::Retry))
                .is_some()
        };
        let is_repeated = Vec::from_iter(self.coordinators.iter_mut().map(is_due));
        let lane_time = self.compute_retry_time();
        let mut retries = BTreeMap::<_, Vec<_>>::new();
        let (mut owners, mut next_retry) =
            (std::mem::take(&mut self.changed_owners), NextTimer::default());
        if now >= self.retry_time || is_repeated.contains(&true) {
            owners.clone_from(&self.missing_owners);
            self.retry_time = self.expiry;
        }
        for owner in owners {
            for (rank, index) in list_ranks(&self.routes, owner) {
                let Some(Some(target)) = self.targets.get(owner.index()) else { break };
                if target.reports[rank] == REDIALING && is_repeated[index] {
                    retries.entry(index).or_default().push(owner);
                }
                if target.reports[rank] != Report::None || self.coordinators[index].is_down {
                    continue;
                }
                let is_deferred = target.is_deferred[rank];
                let compute_time = |(other_rank, other): (usize, usize)| {
                    let other = &self.coordinators[other];
                    let time = match target.reports[other_rank] {
                        _ if other.is_down => return now,
                        Report::Unusable(_) => return now,
                        Report::Delivered { since } => since + LOG_PROOF_TIMEOUT,
                        Report::None | Report::Late { is_evaluating: true, .. }
                            if is_deferred && !target.is_deferred[other_rank] =>
                        {
                            let end = other.last_contact.unwrap_or(self.start) + SILENCE_TIMEOUT;
                            end.min(match target.is_upload_timely[other_rank] {
                                Some(false) => return now,
                                Some(true) => {
                                    (self.start + MAX_BACKLOG_WAIT).min(self.expiry)
                                        - LAST_RETRY_MARGIN
                                }
                                None => self.start + MAX_TRANSFER_TIME,
                            })
                        }
                        // Of two deferred coordinators, only the second gets the reply while it runs.
                        Report::None | Report::Late { is_evaluating: true, .. }
                            if is_deferred
                                && rank == TERTIARY_RANK
                                && target.is_retried[other_rank] =>
                        {
                            other.last_contact.unwrap_or(self.start) + SILENCE_TIMEOUT
                        }
                        _ if is_deferred => return now,
                        // A coordinator that runs sends its first status before any blocks.
                        Report::Late { .. } | Report::Missing(_)
                            if !self.coordinators[index].has_sent_update =>
                        {
                            self.median_time.unwrap_or(lane_time)
                        }
                        _ => lane_time,
                    };
                    time.max(other.transfer_end.unwrap_or(time))
                };
                let is_peer = |&(other_rank, _): &(usize, usize)| {
                    let is_uploading = is_deferred && target.is_retried[other_rank];
                    other_rank != rank && (other_rank != TERTIARY_RANK || is_uploading)
                };
                let time = if rank == TERTIARY_RANK && !is_deferred {
                    self.compute_tertiary_time(owner, target, lane_time)
                } else {
                    let peers = list_ranks(&self.routes, owner).filter(is_peer);
                    Some(peers.map(compute_time).max().unwrap_or(lane_time))
                };
                if target.is_retried[rank] {
                    if is_repeated[index] {
                        retries.entry(index).or_default().push(owner);
                    }
                } else if time.is_some_and(|time| !next_retry.wait_until(now, time, Timer::Retry)) {
                    let target =
                        self.targets[owner.index()].as_mut().expect("the owner is missing");
                    (target.is_retried[rank], self.last_progress) = (true, now);
                    self.coordinators[index].last_contact = Some(now);
                    retries.entry(index).or_default().push(owner);
                }
            }
        }
        self.retry_time = next_retry.0.map_or(self.retry_time, |next| next.0.min(self.retry_time));
        timer.wait_until(now, self.retry_time, Timer::Retry);
        retries
    }

    /// Returns `None` while the result of `owner` is awaited.
    fn assess_owner(
        &self,
        now: Instant,
        owner: OwnerId,
        target: &Target,
        timer: &mut NextTimer,
    ) -> Option<Failure> {
        let ranks = list_ranks(&self.routes, owner)
            .map(|(rank, index)| (rank, target.reports[rank], &self.coordinators[index]));
        if self.is_shared
            && target.reports.iter().any(|report| matches!(report, Report::Unusable(_)))
        {
            return Some(Failure::Shared);
        }
        if let Some(&Report::Repeated { since }) =
            target.reports.iter().find(|report| matches!(report, Report::Repeated { .. }))
        {
            // The first entry was logged earlier, so an honest coordinator has already sent it.
            let transfer_ends = ranks.filter_map(|(.., coordinator)| coordinator.transfer_end);
            let end = transfer_ends.fold(since + MIN_RETRY_DELAY, Instant::max);
            return (!timer.wait_until(now, end, Timer::FirstEntry)).then_some(Failure::Shared);
        }
        if let Some(reason) = self.find_vote(now, owner, target, timer) {
            return Some(Failure::Owner(reason));
        }
        let rank_count = if self.has_agreement(owner, target) { TERTIARY_RANK } else { usize::MAX };
        let ranks = ranks.take(rank_count);
        let is_reported = target.reports.iter().any(|report| report.find_reason().is_some());
        // One coordinator must not fail a query by claiming that an absent owner is working.
        let is_active = ranks.clone().all(|(rank, report, coordinator)| {
            target.activities[rank] != Activity::None
                || report.find_reason().is_none()
                || coordinator.is_down
        });
        // If the other coordinator reports the owner as absent, it may only have lost its link.
        let explained_end = match is_active {
            true if target.was_backlogged || target.is_deferred.contains(&true) => {
                Some(self.start + MAX_BACKLOG_WAIT)
            }
            _ => target.is_backlogged(false).then(|| self.expiry - EXCLUSION_MARGIN),
        };
        let progress_end = explained_end.unwrap_or(self.start).max(self.start + PROGRESS_TIMEOUT);
        let deadline = self.get_progress_deadline().max(progress_end);
        let mut is_awaited = false;
        for (rank, report, coordinator) in ranks.clone().filter(|(.., other)| !other.is_down) {
            let (time, name) = match report {
                Report::None if is_reported && target.is_retried[rank] => {
                    (self.compute_silence_end(coordinator).unwrap_or(now), Timer::Silence)
                }
                Report::Late { since, is_evaluating } if !target.is_authentic => {
                    // Other results do not extend this wait, so it cannot make the round expire.
                    let end = if is_evaluating { progress_end } else { self.start };
                    (self.compute_grace_end(since).max(end), Timer::Grace)
                }
                Report::None | Report::Late { .. } | Report::Delivered { .. } => {
                    (deadline, Timer::Progress)
                }
                Report::Missing(_) | Report::Unusable(_) | Report::Repeated { .. } => continue,
            };
            let others = ranks.clone().filter(|other| other.0 != rank);
            let limit = others.filter_map(|(_, report, other)| self.limit_wait(report, other));
            is_awaited |= timer.wait_until(now, limit.fold(time.min(deadline), Instant::min), name);
        }
        if is_awaited {
            return None;
        }

        let reasons = ranks.clone().map(|(_, report, _)| report.find_reason());
        let reason = (reasons.clone().map(|reason| reason.unwrap_or(ReportedReason::Unreachable)))
            .reduce(ReportedReason::combine)
            .filter(|_| !target.is_authentic);
        let mut reporters = ranks.clone().filter(|(_, report, _)| report.find_reason().is_some());
        let is_confirmed = reasons.clone().all(|reason| reason.is_some())
            || reporters.any(|(.., coordinator)| !coordinator.is_isolated);
        Some(match reason.filter(|_| is_confirmed) {
            Some(ReportedReason::Stalled)
                if is_active && target.is_backlogged(self.is_underestimated()) =>
            {
                Failure::Evaluating
            }
            Some(reason) => Failure::Owner(reason),
            None if ranks.clone().any(|(.., coordinator)| coordinator.is_down)
                && timer.wait_until(now, self.start + RECONNECT_TIMEOUT, Timer::Reconnect) =>
            {
                return None;
            }
            None if ranks
                .clone()
                .any(|(_, report, other)| report == REDIALING && !other.is_down)
                && timer.wait_until(now, self.start + REDIAL_TIMEOUT, Timer::Reconnect) =>
            {
                return None;
            }
            None => Failure::Lost,
        })
    }

    /// Returns until when an owner is awaited elsewhere, if the `report` of `reporter` is final. The
    /// awaited coordinator cannot postpone that, and `reporter` cannot shorten its time after a retry.
    fn limit_wait(&self, report: Report, reporter: &Coordinator) -> Option<Instant> {
        matches!(report, Report::Missing(_) | Report::Unusable(_)).then_some(())?;
        report.find_reason()?;
        let retry_time = self.compute_retry_time().max(reporter.transfer_end.unwrap_or(self.start));
        let end = retry_time + PROGRESS_TIMEOUT.max(self.grace_period);
        Some(end.max(self.expiry - EXCLUSION_MARGIN))
    }

    /// Returns when `coordinator`, which has been retried, counts as silent.
    pub(super) fn compute_silence_end(&self, coordinator: &Coordinator) -> Option<Instant> {
        let lane_time = self.median_time.filter(|_| !coordinator.has_sent_update);
        let timeout = lane_time.map_or(SILENCE_TIMEOUT, |median| {
            (2 * (median - self.start)).clamp(MIN_SILENCE_TIMEOUT, SILENCE_TIMEOUT)
        });
        let timeout = timeout.max(self.grace_period);
        coordinator.last_contact.map(|time| time + timeout).max(coordinator.transfer_end)
    }

    /// Returns when an owner that is late `since` then is excluded if coverage is met. The wait is
    /// longer if the lane was slow for everyone, or if a noticeable part of the answer is at stake.
    pub(super) fn compute_grace_end(&self, since: Instant) -> Instant {
        let wait_per_owner = WAIT_PER_LATE_FRACTION / self.target_count as u32;
        let compute_wait = |late_count: usize| {
            (wait_per_owner * late_count as u32).min(wait_per_owner.max(MAX_SHARED_LATE_WAIT))
        };
        let wait = compute_wait(self.late_count - self.recovered_count);
        let lane_time = self.median_time.map_or(Duration::ZERO, |median| median - self.start);
        let end = since + self.grace_period.max(lane_time / 4).max(wait);
        // Late results suggest that a shared outage is ending, unless this one began well before it.
        // The remaining owners then get as long again as that outage has lasted.
        let max_wait = compute_wait(self.late_count);
        let margin = max_wait.max(MAX_SHARED_LATE_WAIT) / 2;
        let outage = self.recovered_since.zip(self.last_late_result);
        outage
            .filter(|&(start, _)| start <= since + margin)
            .map_or(end, |(start, time)| end.max(time + (time - start).clamp(wait, max_wait)))
    }

    fn get_progress_deadline(&self) -> Instant {
        let transfer_ends = self.coordinators.iter().filter_map(|other| other.transfer_end);
        transfer_ends
            .fold(self.last_progress + PROGRESS_TIMEOUT.max(self.grace_period), Instant::max)
    }

    /// Iterates over those of `owners` whose results are missing.
    fn list_targets<'a>(
        &'a self,
        owners: &'a [OwnerId],
    ) -> impl Iterator<Item = (OwnerId, &'a Target)> {
        owners.iter().filter_map(|&owner| Some((owner, self.targets[owner.index()].as_ref()?)))
    }
}

impl Report {
    /// Returns what the coordinator holds against the owner.
    pub(super) fn find_reason(self) -> Option<ReportedReason> {
        match self {
            Self::Late { .. } => Some(ReportedReason::Stalled),
            Self::Missing(reason) | Self::Unusable(reason) => {
                Some(reason).filter(|reason| !reason.is_coordinator_failure())
            }
            Self::None | Self::Delivered { .. } | Self::Repeated { .. } => None,
        }
    }
}
