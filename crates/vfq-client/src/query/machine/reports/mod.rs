//! Records what the coordinators have reported about the owners of one lane. None of it is verified.

mod assessment;
mod vote;

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use vfq_core::assignment::{MAX_COORDINATORS_PER_OWNER, Routes};
use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{LaneStatus, OwnerDelay};
use vfq_verify::answer::ReportedReason;

pub(super) use self::assessment::Failure;
use super::timers::{
    ERROR_DELAY, LOG_PROOF_TIMEOUT, MAX_CHECKPOINT_AGE, MAX_RETRY_DELAY, MAX_TRANSFER_TIME,
    TRANSFER_TIMEOUT,
};

/// What one coordinator has sent about an owner that has no counted result.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Report {
    #[default]
    None,
    /// The status lists the owner as overdue or evaluating since this time. Unless it
    /// `is_evaluating`, it has only the grace period.
    Late { since: Instant, is_evaluating: bool },
    /// The status lists the owner as missing.
    Missing(ReportedReason),
    /// Blocks that arrived at this time await their log proof.
    Delivered { since: Instant },
    /// An entry has no result with a valid tag or opening.
    Unusable(ReportedReason),
    /// A logged entry has a result for a shared scan, but an earlier entry has the owner too.
    Repeated { since: Instant },
}

/// The coordinator has no link to the owner, and does not blame it. A retry can succeed.
const REDIALING: Report = Report::Missing(ReportedReason::Unreachable);

/// The reports of all coordinators for one lane of one request.
pub(super) struct LaneReports {
    start: Instant,
    /// When the round's checkpoint is too old for an answer.
    expiry: Instant,
    is_shared: bool,
    grace_period: Duration,
    routes: Routes,
    /// Indexed like [`Routes::get_coordinators`].
    coordinators: Vec<Coordinator>,
    /// Indexed by owner id. It has a value while a result is missing.
    targets: Vec<Option<Target>>,
    /// Includes every owner with a value in `targets`, ascending.
    missing_owners: Vec<OwnerId>,
    target_count: usize,
    missing_count: usize,
    /// The missing owners with any [`Activity`].
    working_count: usize,
    /// The owner that the last assessment awaited. While it does, no other needs one.
    awaited_owner: Option<OwnerId>,
    /// No retry is due before this time, except for `changed_owners`.
    retry_time: Instant,
    /// The owners whose reports have changed since the last assessment.
    changed_owners: Vec<OwnerId>,
    /// When half of the coordinators with primary targets had delivered a result.
    median_time: Option<Instant>,
    last_progress: Instant,
    /// When a result of an owner that was listed as late was last counted.
    last_late_result: Option<Instant>,
    /// Since when the earliest of those owners had been late.
    recovered_since: Option<Instant>,
    /// The number of owners that have been listed as late, and of those with a counted result.
    late_count: usize,
    recovered_count: usize,
    /// The owners of which an entry has had an unusable or repeated result.
    unusable_owners: Vec<OwnerId>,
}

#[derive(Clone, Default)]
struct Target {
    /// By rank in the owner's route.
    reports: [Report; MAX_COORDINATORS_PER_OWNER],
    is_retried: [bool; MAX_COORDINATORS_PER_OWNER],
    activities: [Activity; MAX_COORDINATORS_PER_OWNER],
    /// Whether the coordinator has reported [`MissingReason::SentElsewhere`]. Until it is retried
    /// after that, the result is expected of the other one.
    is_deferred: [bool; MAX_COORDINATORS_PER_OWNER],
    /// What [`OwnerDelay::Uploading`] has said when the coordinator last listed the owner.
    is_upload_timely: [Option<bool>; MAX_COORDINATORS_PER_OWNER],
    /// Whether the owner's work has explained its delay at any time.
    was_backlogged: bool,
    /// The earliest time since which any status has listed the owner as late.
    late_since: Option<Instant>,
    /// Whether a result with a valid tag has arrived, so that the owner has done its part.
    is_authentic: bool,
}

/// What a coordinator has last reported about the work of an owner.
#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Activity {
    #[default]
    None,
    /// The owner makes progress, or did until it abandoned the lane.
    Working,
    /// Its work also explains the delay.
    Backlogged,
}

#[derive(Clone, Default)]
struct Coordinator {
    is_primary: bool,
    has_sent_update: bool,
    has_delivered: bool,
    is_down: bool,
    is_isolated: bool,
    /// The owners of its last status.
    listed_owners: Vec<OwnerId>,
    /// When it last sent an update for the lane, or was asked for one.
    last_contact: Option<Instant>,
    /// Until this time, its updates may be queued behind other bytes.
    transfer_end: Option<Instant>,
    /// It gets no retry before this time.
    error_end: Option<Instant>,
}

impl LaneReports {
    /// Expects a result of each of `owners`, which must be ascending and have routes.
    pub fn new(
        (now, join_time): (Instant, Duration),
        routes: &Routes,
        owners: Vec<OwnerId>,
        is_shared: bool,
        grace_period: Duration,
    ) -> Self {
        let mut coordinators = vec![Coordinator::default(); routes.get_coordinators().len()];
        let mut targets = vec![None; owners.last().map_or(0, |owner| owner.index() + 1)];
        for &owner in &owners {
            targets[owner.index()] = Some(Target::default());
            list_ranks(routes, owner).take(1).for_each(|(_, index)| {
                coordinators[index].is_primary = true;
            });
        }
        Self {
            start: now,
            expiry: now - join_time + MAX_CHECKPOINT_AGE,
            is_shared,
            grace_period,
            routes: routes.clone(),
            coordinators,
            targets,
            target_count: owners.len(),
            missing_count: owners.len(),
            missing_owners: owners,
            working_count: 0,
            awaited_owner: None,
            retry_time: now + MAX_RETRY_DELAY,
            changed_owners: Vec::new(),
            median_time: None,
            last_progress: now,
            last_late_result: None,
            recovered_since: None,
            late_count: 0,
            recovered_count: 0,
            unusable_owners: Vec::new(),
        }
    }

    /// Returns whether the lane lacks the result of `owner`.
    pub fn is_missing(&self, owner: OwnerId) -> bool {
        matches!(self.targets.get(owner.index()), Some(Some(_)))
    }

    /// Returns whether the result of `owner` is missing, and in no earlier entry of `coordinator`.
    pub fn expects_entry(&mut self, coordinator: usize, owner: OwnerId) -> bool {
        self.find_target(coordinator, owner).is_some_and(|(target, rank)| {
            matches!(target.reports[rank], Report::None | Report::Late { .. } | Report::Missing(_))
        })
    }

    /// Returns whether `coordinator` has listed any of `owners` as [`MissingReason::SentElsewhere`].
    pub fn has_deferral(&mut self, coordinator: usize, owners: &[OwnerId]) -> bool {
        owners.iter().any(|&owner| {
            self.find_target(coordinator, owner)
                .is_some_and(|(target, rank)| target.is_deferred[rank])
        })
    }

    /// Records that the result of `owner` is final. An entry of `coordinator` has it.
    pub fn record_result(&mut self, now: Instant, coordinator: usize, owner: OwnerId) {
        let Some(target) = self.targets.get_mut(owner.index()).and_then(Option::take) else {
            return;
        };
        self.last_progress = now;
        self.missing_count -= 1;
        self.working_count -= usize::from(target.is_working());
        if let Some(since) = target.late_since {
            self.recovered_since = Some(self.recovered_since.map_or(since, |time| time.min(since)));
            self.last_late_result = Some(now);
            self.recovered_count += 1;
        }
        if !std::mem::replace(&mut self.coordinators[coordinator].has_delivered, true) {
            let primaries = self.coordinators.iter().filter(|other| other.is_primary);
            let delivered_count = primaries.clone().filter(|other| other.has_delivered).count();
            if 2 * delivered_count >= primaries.count() && self.median_time.is_none() {
                self.median_time = Some(now);
                self.retry_time = self.retry_time.min(self.compute_retry_time());
                let listed = self.coordinators.iter().flat_map(|other| &other.listed_owners);
                self.changed_owners.extend(listed);
            }
        }
    }

    /// Records what an entry of `coordinator` has for `owner`.
    pub fn record_report(&mut self, coordinator: usize, owner: OwnerId, report: Report) {
        if let Some((target, rank)) = self.find_target(coordinator, owner) {
            target.reports[rank] = report;
            if let Report::Delivered { since } = report {
                self.retry_time = self.retry_time.min(since + LOG_PROOF_TIMEOUT);
            } else {
                self.changed_owners.push(owner);
                self.unusable_owners.push(owner);
            }
        }
    }

    /// Records that all results of `owner` have arrived with valid tags.
    pub fn record_valid_tags(&mut self, owner: OwnerId) {
        if let Some(Some(target)) = self.targets.get_mut(owner.index()) {
            target.is_authentic = true;
        }
    }

    /// Replaces the earlier status of `coordinator`.
    pub fn record_status(&mut self, now: Instant, coordinator: usize, status: &LaneStatus) {
        let (mut earlier_reports, was_underestimated) = (BTreeMap::new(), self.is_underestimated());
        for owner in std::mem::take(&mut self.coordinators[coordinator].listed_owners) {
            if let Some((target, rank)) = self.find_target(coordinator, owner)
                && let Report::Late { .. } | Report::Missing(_) = target.reports[rank]
            {
                earlier_reports.insert(owner, std::mem::take(&mut target.reports[rank]));
                self.changed_owners.push(owner);
            }
        }
        self.coordinators[coordinator].is_isolated = status.is_isolated;
        for &(owner, delay) in &status.unavailable_owners {
            let Some((target, rank)) = self.find_target(coordinator, owner) else { continue };
            if target.reports[rank] != Report::None {
                continue;
            }
            let was_working = target.is_working();
            target.is_upload_timely[rank] = match delay {
                OwnerDelay::Uploading { is_timely } => Some(is_timely),
                _ => None,
            };
            target.activities[rank] = match delay {
                OwnerDelay::Evaluating { is_costly: true }
                | OwnerDelay::Uploading { .. }
                | OwnerDelay::Backlogged => Activity::Backlogged,
                OwnerDelay::Evaluating { .. } => Activity::Working,
                OwnerDelay::Missing(MissingReason::Stalled)
                    if target.activities[rank] != Activity::None =>
                {
                    Activity::Working
                }
                OwnerDelay::Missing(_) | OwnerDelay::Overdue { .. } => Activity::None,
            };
            target.reports[rank] = match (delay, earlier_reports.get(&owner)) {
                (OwnerDelay::Missing(MissingReason::SentElsewhere), _) => {
                    target.is_retried[rank] &=
                        std::mem::replace(&mut target.is_deferred[rank], true);
                    Report::None
                }
                (OwnerDelay::Missing(reason), _) => Report::Missing(convert_reason(reason)),
                (OwnerDelay::Backlogged, _) => Report::Missing(ReportedReason::Stalled),
                (OwnerDelay::Overdue { overdue_ms }, _) => {
                    let overdue_time = Duration::from_millis(overdue_ms.into());
                    let since = now.checked_sub(overdue_time).unwrap_or(now);
                    Report::Late { since, is_evaluating: false }
                }
                (OwnerDelay::Evaluating { .. } | OwnerDelay::Uploading { .. }, earlier) => {
                    let since =
                        if let Some(&Report::Late { since, .. }) = earlier { since } else { now };
                    Report::Late { since, is_evaluating: true }
                }
            };
            let was_late = target.late_since.is_some();
            if let Report::Late { since, .. } = target.reports[rank] {
                target.late_since = Some(target.late_since.map_or(since, |time| time.min(since)));
            }
            let is_redialing = target.reports[rank] == REDIALING;
            let is_working = target.is_working();
            self.late_count += usize::from(!was_late && target.late_since.is_some());
            self.working_count =
                self.working_count + usize::from(is_working) - usize::from(was_working);
            self.changed_owners.push(owner);
            let Coordinator { listed_owners, error_end, .. } = &mut self.coordinators[coordinator];
            listed_owners.push(owner);
            *error_end = error_end.or(is_redialing.then_some(now + ERROR_DELAY));
        }
        let is_underestimated = self.is_underestimated();
        let owners = match is_underestimated && !was_underestimated {
            true => &self.missing_owners,
            false => &self.coordinators[coordinator].listed_owners,
        };
        for owner in owners {
            if let Some(target) = &mut self.targets[owner.index()] {
                target.was_backlogged |= target.is_backlogged(is_underestimated);
            }
        }
    }

    /// Records that `coordinator` has sent an update for the lane.
    pub fn record_update(&mut self, now: Instant, coordinator: usize) {
        let coordinator = &mut self.coordinators[coordinator];
        (coordinator.has_sent_update, coordinator.last_contact) = (true, Some(now));
    }

    /// Records that bytes of `coordinator` which precede the lane's updates arrived at `time`.
    pub fn record_transfer(&mut self, time: Instant, coordinator: usize) {
        let end = (time + TRANSFER_TIMEOUT).min(self.start + MAX_TRANSFER_TIME);
        let transfer_end = &mut self.coordinators[coordinator].transfer_end;
        *transfer_end = Some(end).max(*transfer_end);
    }

    /// Sets whether nothing more is expected of `coordinator`.
    pub fn set_down(&mut self, coordinator: usize, is_down: bool) {
        if std::mem::replace(&mut self.coordinators[coordinator].is_down, is_down) != is_down {
            let owners = self.routes.get_coordinators()[coordinator].get_owners();
            self.changed_owners.extend(owners);
        }
    }

    /// Records that `coordinator` has failed a retry, which is therefore repeated.
    pub fn record_retry_error(&mut self, now: Instant, coordinator: usize) {
        self.coordinators[coordinator].error_end = Some(now + ERROR_DELAY);
    }

    /// Returns whether most owners are still working, so that the lane is costlier than its estimate.
    fn is_underestimated(&self) -> bool {
        2 * self.working_count > self.target_count
    }

    fn find_target(&mut self, coordinator: usize, owner: OwnerId) -> Option<(&mut Target, usize)> {
        let (rank, _) = list_ranks(&self.routes, owner).find(|&(_, index)| index == coordinator)?;
        Some((self.targets.get_mut(owner.index())?.as_mut()?, rank))
    }
}

impl Target {
    fn is_working(&self) -> bool {
        self.activities.iter().any(|&activity| activity != Activity::None)
    }

    /// Returns whether the owner's work explains its delay, according to any coordinator.
    fn is_backlogged(&self, is_underestimated: bool) -> bool {
        self.activities.contains(&Activity::Backlogged)
            || (is_underestimated && self.activities.contains(&Activity::Working))
    }
}

/// Iterates over the rank and the index of each distinct coordinator of `owner`.
fn list_ranks(
    routes: &Routes,
    owner: OwnerId,
) -> impl Iterator<Item = (usize, usize)> + Clone + use<> {
    routes.get_route(owner).into_iter().flat_map(|route| {
        route.into_iter().enumerate().filter(move |(rank, index)| !route[..*rank].contains(index))
    })
}

pub(super) fn convert_reason(reason: MissingReason) -> ReportedReason {
    match reason {
        MissingReason::Offline => ReportedReason::Offline,
        MissingReason::Stalled => ReportedReason::Stalled,
        MissingReason::Declined => ReportedReason::Declined,
        MissingReason::BandwidthLimit => ReportedReason::BandwidthLimit,
        MissingReason::RateLimit => ReportedReason::RateLimit,
        MissingReason::InvalidResult => ReportedReason::InvalidProof,
        MissingReason::NotInRound => ReportedReason::Unreachable,
        MissingReason::DataLost => ReportedReason::DataLost,
        MissingReason::TooLarge => ReportedReason::ProofTooLarge,
        MissingReason::UnknownVersion
        | MissingReason::MissingView
        | MissingReason::InvalidScan
        | MissingReason::QueryLogUnwritable
        | MissingReason::SentElsewhere => ReportedReason::OwnerError,
    }
}
