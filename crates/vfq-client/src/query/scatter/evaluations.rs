//! Which late owners a [`Scatter`] must not give up, because they are evaluating a lane.
//!
//! Any owner can report progress. So a report counts only if the lane's estimated cost explains the
//! delay, or if most owners of the lane make one. An owner alone controls neither.

use std::collections::BTreeMap;
use std::time::Duration;

use vfq_core::ids::OwnerId;
use vfq_verify::answer::ReportedReason;

use super::target::{Attempt, Phase, Target};
use super::{RequestId, Scatter, Share};

/// The reports of evaluating owners in one scan.
pub(super) struct Evaluations {
    /// The number of owners that the scan asks.
    owner_count: usize,
    reports: BTreeMap<OwnerId, Report>,
}

#[derive(Default)]
struct Report {
    /// Whether each coordinator of the owner's route has made the report.
    is_reported: [bool; 2],
    is_costly: bool,
}

impl Evaluations {
    pub fn new(owner_count: usize) -> Self {
        Self { owner_count, reports: BTreeMap::new() }
    }
}

impl Report {
    /// Returns whether the result is missing, and no coordinator has given another cause. So one
    /// coordinator cannot claim that a dead or paused owner is evaluating.
    fn explains_failure(&self, target: &Target) -> bool {
        target.attempts.iter().zip(self.is_reported).all(|(attempt, is_reported)| match attempt {
            Attempt::Succeeded => false,
            Attempt::Failed(ReportedReason::Stalled) => is_reported,
            Attempt::Failed(reason) => reason.is_coordinator_failure(),
            _ => true,
        })
    }
}

impl Scatter<'_> {
    /// Records that `owner` is overdue and reports progress to the coordinator of request `id`.
    pub fn record_evaluating(
        &mut self,
        id: RequestId,
        owner: OwnerId,
        is_costly: bool,
        now: Duration,
    ) {
        if !self.is_awaited(id, owner) {
            return;
        }
        self.record_late(id, owner, now);
        let Share { scan_index, coordinator, .. } = *self.get_request(id);
        let position = self.find_route_position(owner, coordinator);
        let report = self.evaluations[scan_index].reports.entry(owner).or_default();
        report.is_reported[position] = true;
        report.is_costly |= is_costly;
    }

    /// Returns an owner whose result is missing because its evaluation has not finished in time.
    pub fn find_evaluating_owner(&self) -> Option<OwnerId> {
        self.list_evaluating_targets().next().map(|(owner, _)| owner)
    }

    /// Returns whether the result of an evaluating owner may still arrive.
    pub(super) fn is_evaluation_pending(&self) -> bool {
        self.list_evaluating_targets().any(|(_, target)| target.get_phase() != Phase::Resolved)
    }

    fn list_evaluating_targets(&self) -> impl Iterator<Item = (OwnerId, &Target)> {
        self.evaluations.iter().zip(&self.targets).flat_map(|(evaluations, targets)| {
            let has_majority = 2 * evaluations.reports.len() > evaluations.owner_count;
            evaluations.reports.iter().filter_map(move |(&owner, report)| {
                let target = &targets[owner.index()];
                ((report.is_costly || has_majority) && report.explains_failure(target))
                    .then_some((owner, target))
            })
        })
    }
}
