//! The rules for answers at a pin: results of several rounds add up, and only a logged event or the
//! analyst's own choice excludes an owner.

use std::collections::BTreeSet;

use vfq_core::format_version::FormatVersion;
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;
use vfq_core::state::{Catalog, OwnerStatus};

use super::participants::assess_status;
use super::{AnswerVerifier, CommittedAnswer, ExclusionReason, PROVE_NONE, ReportedReason};
use crate::VerifiedState;

/// Returns the owners that an event between the pin of `state` and its checkpoint excludes.
pub fn list_pin_events(state: &VerifiedState) -> Vec<(OwnerId, ExclusionReason)> {
    use ExclusionReason::*;
    let Some((_, pin)) = state.get_pin() else { return Vec::new() };
    let current = state.to_current();
    let events = state.owners().filter_map(|pinned| {
        let (owner, record) = (pinned.id(), current.get_owner(pinned.id())?);
        let reason = match assess_status(&current.owner_summaries()[owner.index()], owner, &current)
        {
            _ if record.find_suspension(pinned.reset_count).is_some() => Suspended,
            None => Revoked,
            _ if record.reset_count != pinned.reset_count => Reset,
            _ if pin.dropped_owners.contains(&owner) => PinDropped,
            Some(participant) => participant.exclusion.filter(|reason| match reason {
                // These concern only the current root.
                NoRoot | NoRowCommitment | CompactionPending => false,
                CertificateOverdue => !keeps_overdue_owners(state.current_catalog()),
                _ => true,
            })?,
        };
        Some((owner, reason))
    });
    events.collect()
}

/// Returns the owners that are overdue at the checkpoint of `state`. At a pin, their row
/// proofs replace their attestations.
pub fn list_overdue_owners(state: &VerifiedState) -> BTreeSet<OwnerId> {
    let current = state.to_current();
    let owners = current.owner_summaries().iter().zip(0..u32::MAX);
    let overdue = owners.filter(|(summary, _)| summary.status == OwnerStatus::CertificateOverdue);
    overdue.map(|(_, id)| OwnerId(id)).collect()
}

/// Returns whether a pin includes the owners that are overdue in the state of `catalog`. Format 4
/// excluded them, and an upgrade must change neither its answers nor the owners of its pins.
pub(super) fn keeps_overdue_owners(catalog: &Catalog) -> bool {
    catalog.format_version() > FormatVersion::V4
}

impl ReportedReason {
    /// Returns whether an answer at a pin may exclude an owner for this reason.
    fn is_allowed_at_pin(self) -> bool {
        matches!(self, Self::NotRequested | Self::OtherStatement)
    }
}

impl AnswerVerifier {
    /// Excludes the owners that do not satisfy `is_requested`. No result may have been added.
    pub fn restrict_owners(&mut self, is_requested: impl Fn(OwnerId) -> bool) {
        let owners = self.statements.iter().flat_map(|(_, plan)| &plan.selected_owners);
        for &owner in owners.filter(|&&owner| !is_requested(owner)) {
            let reason = ExclusionReason::Reported(ReportedReason::NotRequested);
            self.participants.exclude_owner(owner, reason);
        }
        self.round_scans.iter_mut().for_each(|scan| scan.retain_targets(&is_requested));
    }

    /// Expects results only of the owners that `get_owners` returns for the index of each of
    /// [`Self::round_scans`]. No result may have been added.
    pub fn restrict_targets<'a>(&mut self, get_owners: impl Fn(usize) -> &'a OwnerSet) {
        for (index, scan) in self.round_scans.iter_mut().enumerate() {
            let owners = get_owners(index);
            scan.retain_targets(|owner| owners.contains(owner));
        }
    }

    /// Expects no result if even all of them would not reach the threshold. The refusal then lists
    /// only the exclusions that cause it.
    pub fn skip_results_if_refused(&mut self) {
        if !self.is_coverage_met(|_| true) {
            self.round_scans.iter_mut().for_each(|scan| scan.retain_targets(|_| false));
        }
    }

    /// Iterates over the selected owners that are excluded whatever they send.
    pub fn list_exclusions(&self) -> impl Iterator<Item = (OwnerId, ExclusionReason)> {
        let owners = self.statements.iter().flat_map(|(_, plan)| &plan.selected_owners);
        owners.filter_map(|&owner| Some((owner, self.participants.get_exclusion(owner)?)))
    }

    /// Adds the results of another round at the same pin, for the same statements.
    pub fn merge_results(&mut self, other: Self) {
        let scans = self.round_scans.iter_mut().zip(other.round_scans);
        scans.for_each(|(scan, other)| scan.merge_results(other));
    }
}

impl CommittedAnswer {
    /// Returns an exclusion that would change the numbers of a pin, and that the log does not show.
    pub fn find_unlogged_exclusion(&self) -> Option<(OwnerId, ExclusionReason)> {
        self.state.get_pin()?;
        self.participants.list_excluded().find_map(|owner| {
            let reason = self.get_exclusion(owner)?;
            let is_unlogged = match reason {
                ExclusionReason::Reported(reported) => !reported.is_allowed_at_pin(),
                _ => reason == ExclusionReason::CrossCheckFailed,
            };
            is_unlogged.then_some((owner, reason))
        })
    }

    /// Moves an answer at a pin to the checkpoint of `state`. Returns `false`, and changes nothing,
    /// if that has another pin, other events, or a further owner that must prove because it is overdue.
    pub fn advance_checkpoint(&mut self, state: &VerifiedState) -> bool {
        let is_same = self.state.has_same_roots(state)
            && list_pin_events(&self.state) == list_pin_events(state)
            && (self.max_unproved_share == PROVE_NONE
                || list_overdue_owners(state).is_subset(&list_overdue_owners(&self.state)));
        if is_same {
            self.state = state.clone();
        }
        is_same
    }
}
