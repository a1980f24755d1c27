//! The rules for an owner with three coordinators: when the third is asked, and when the reports of
//! two override the remaining one.

use std::time::Instant;

use vfq_core::assignment::MIN_COORDINATORS_PER_OWNER;
use vfq_core::ids::OwnerId;
use vfq_verify::answer::ReportedReason;

use super::{Activity, LaneReports, Report, Target, list_ranks};
use crate::query::machine::timers::*;

/// The rank of the coordinator that asks an owner only for a retry.
pub(super) const TERTIARY_RANK: usize = MIN_COORDINATORS_PER_OWNER;

impl LaneReports {
    /// Returns whether the first two coordinators both hold something against `owner`, so that the
    /// third need not be heard before an exclusion.
    pub(super) fn has_agreement(&self, owner: OwnerId, target: &Target) -> bool {
        list_ranks(&self.routes, owner).take(TERTIARY_RANK).all(|(rank, index)| {
            target.reports[rank].find_reason().is_some() && !self.coordinators[index].is_isolated
        })
    }

    /// Returns when the third coordinator is asked for `owner`, unless the others' reports give no cause.
    pub(super) fn compute_tertiary_time(
        &self,
        owner: OwnerId,
        target: &Target,
        lane_time: Instant,
    ) -> Option<Instant> {
        let route = self.routes.get_route(owner)?;
        // When the coordinator is no longer expected to supply the result.
        let compute_failure_time = |rank: usize| {
            let coordinator = &self.coordinators[route[rank]];
            match target.reports[rank] {
                _ if coordinator.is_down => Some(self.start),
                Report::Missing(_) | Report::Unusable(_) => Some(self.start),
                Report::Late { since, is_evaluating: false } => Some(since + OVERDUE_VOTE_DELAY),
                Report::Late { .. }
                    if !self.has_agreement(owner, target)
                        && !target.is_deferred.contains(&true) =>
                {
                    Some(self.start + EVALUATION_RETRY_DELAY)
                }
                Report::None if target.is_retried[rank] => self.compute_silence_end(coordinator),
                _ => None,
            }
        };
        let compute_time = |(rank, other_rank): (usize, usize)| {
            let (time, other) = (compute_failure_time(rank), &self.coordinators[route[other_rank]]);
            if self.has_agreement(owner, target) {
                // The third can only shorten a wait that the other one prolongs.
                let is_prolonged = self.compute_vote_time(target, other_rank, route[other_rank]);
                let is_prolonged = is_prolonged.is_none_or(|time| time > lane_time);
                return time.filter(|_| is_prolonged).map(|time| time.max(lane_time));
            }
            let other_time = match target.reports[other_rank] {
                Report::Late { is_evaluating: false, .. } => Some(self.start),
                _ => compute_failure_time(other_rank),
            };
            let time = match target.reports[rank] {
                // A coordinator that runs sends its first status before any blocks.
                Report::Late { .. } | Report::Missing(_) if !other.has_sent_update => {
                    return Some(self.median_time.unwrap_or(lane_time));
                }
                _ => time?,
            };
            Some(time.max(other_time.map_or(lane_time, |time| time.min(lane_time))))
        };
        [(0, 1), (1, 0)].into_iter().filter_map(compute_time).min()
    }

    /// Returns the reason for which the third coordinator and another have given up `owner`.
    pub(super) fn find_vote(
        &self,
        now: Instant,
        owner: OwnerId,
        target: &Target,
        timer: &mut NextTimer,
    ) -> Option<ReportedReason> {
        let tertiary_reason = target.reports[TERTIARY_RANK].find_reason()?;
        let mut time = self.compute_tertiary_time(owner, target, self.compute_retry_time())?;
        // A correct coordinator is retried by then, and gets the time to refute two false reports.
        let mut ranks = list_ranks(&self.routes, owner).take(TERTIARY_RANK);
        if ranks.all(|(_, index)| self.coordinators[index].has_sent_update) {
            time += (time - self.start).clamp(MIN_SILENCE_TIMEOUT, SILENCE_TIMEOUT);
        }
        if timer.wait_until(now, time, Timer::Grace) {
            return None;
        }
        let mut votes = list_ranks(&self.routes, owner).filter(|&(rank, index)| {
            self.compute_vote_time(target, rank, index)
                .is_some_and(|time| !timer.wait_until(now, time, Timer::Grace))
        });
        let (rank, _) = votes.next()?;
        votes.any(|(rank, _)| rank == TERTIARY_RANK).then_some(())?;
        Some(target.reports[rank].find_reason()?.combine(tertiary_reason))
    }

    /// Returns from when the report of the coordinator with `rank` and `index` counts against the
    /// claim of another that the result is coming.
    fn compute_vote_time(&self, target: &Target, rank: usize, index: usize) -> Option<Instant> {
        target.reports[rank].find_reason()?;
        match target.reports[rank] {
            _ if self.coordinators[index].is_isolated => None,
            _ if target.activities[rank] != Activity::None => None,
            Report::Late { since, .. } => {
                Some(self.compute_grace_end(since).max(since + OVERDUE_VOTE_DELAY))
            }
            _ => Some(self.start),
        }
    }
}
