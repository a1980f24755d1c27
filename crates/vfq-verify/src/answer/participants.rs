//! Which owners an answer can include, and why it excludes the others.

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::state::{OwnerRecord, OwnerStatus, RootState};
use vfq_plan::BoundPlan;

use super::pinned::keeps_overdue_owners;
use super::{Coverage, CoverageReport, CoverageScope, Exclusion, ExclusionReason};
use crate::{OwnerSummary, VerifiedState};

/// The owners that have not been revoked, indexed by owner id.
#[derive(Debug, Clone)]
pub struct Participants(Vec<Option<Participant>>);

/// What an answer knows about one owner.
#[derive(Debug, Clone, Copy)]
pub struct Participant {
    /// The live rows of the last logged root, even if a reset has discarded it.
    pub row_count: u64,
    /// Whether the owner counts against coverage.
    pub is_in_scope: bool,
    pub(super) exclusion: Option<ExclusionReason>,
}

impl Participants {
    /// Excludes the owners that cannot contribute to `plans`, whatever they send.
    pub fn new(state: &VerifiedState, scope: CoverageScope, plans: &[&BoundPlan]) -> Self {
        let summaries = state.owner_summaries().iter().zip(0..u32::MAX);
        let assess_owner = |(summary, id)| assess_status(summary, OwnerId(id), state);
        let mut participants = Self(summaries.map(assess_owner).collect());
        for plan in plans {
            let attributes = plan.required_attributes.iter();
            for &attribute in attributes.filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT) {
                for record in plan.selected_owners.iter().filter_map(|&id| state.get_owner(id)) {
                    if let Some(participant) = participants.get_mut(record.id())
                        && !record.has_attribute(attribute)
                    {
                        participant.is_in_scope &=
                            scope == CoverageScope::All || is_holder(record, attribute);
                        participants.exclude_owner(record.id(), ExclusionReason::MissingAttribute);
                    }
                }
            }
        }
        for (owner, reason) in super::list_pin_events(state) {
            participants.get_mut(owner).into_iter().for_each(|it| it.exclusion = Some(reason));
        }
        participants
    }

    /// Returns `owner`, unless it is revoked or not enrolled.
    pub fn get_mut(&mut self, owner: OwnerId) -> Option<&mut Participant> {
        self.0.get_mut(owner.index())?.as_mut()
    }

    /// Returns why `owner` is excluded, if it is.
    pub fn get_exclusion(&self, owner: OwnerId) -> Option<ExclusionReason> {
        self.0.get(owner.index())?.as_ref()?.exclusion
    }

    /// Of several reasons, the least is kept. So a verified reason prevails over a reported one.
    pub fn exclude_owner(&mut self, owner: OwnerId, reason: ExclusionReason) {
        if let Some(Participant { exclusion, .. }) = self.get_mut(owner) {
            *exclusion = Some(exclusion.map_or(reason, |earlier| earlier.min(reason)));
        }
    }

    /// Divides the ascending `selected_owners` into included and excluded ones.
    pub fn build_report(&self, selected_owners: &[OwnerId]) -> CoverageReport {
        let selected =
            selected_owners.iter().filter_map(|&owner| Some((owner, self.0[owner.index()]?)));
        let (mut included, mut excluded) = (Vec::with_capacity(selected_owners.len()), Vec::new());
        for (owner, Participant { row_count, exclusion, is_in_scope }) in selected.clone() {
            match exclusion {
                None => included.push(owner),
                Some(reason) => excluded.push(Exclusion { owner, reason, row_count, is_in_scope }),
            }
        }
        let in_scope = selected.map(|(_, other)| other).filter(|other| other.is_in_scope);
        let mut coverage =
            Coverage::compute(in_scope.map(|other| (other.row_count, other.exclusion.is_none())));
        // With no holder of the attributes the scope is empty, yet every owner was left out.
        if included.is_empty() && !excluded.is_empty() {
            (coverage.owners, coverage.rows) = (0.0, 0.0);
        }
        CoverageReport { included, excluded, coverage }
    }

    /// Iterates over the excluded owners in ascending order.
    pub(super) fn list_excluded(&self) -> impl Iterator<Item = OwnerId> {
        (0..self.0.len() as u32).map(OwnerId).filter(|&owner| self.get_exclusion(owner).is_some())
    }

    /// Puts in scope each owner that holds the attributes of `plan`.
    pub(super) fn add_holders_to_scope(&mut self, state: &VerifiedState, plan: &BoundPlan) {
        for record in state.owners() {
            if let Some(participant) = self.get_mut(record.id()) {
                participant.is_in_scope |=
                    plan.required_attributes.iter().all(|&id| is_holder(record, id));
            }
        }
    }
}

pub(super) fn assess_status(
    summary: &OwnerSummary,
    owner: OwnerId,
    state: &VerifiedState,
) -> Option<Participant> {
    let status = match summary.status {
        OwnerStatus::CertificateOverdue
            if state.get_pin().is_some() && keeps_overdue_owners(state.catalog()) =>
        {
            state.get_owner(owner)?.get_pinned_status()
        }
        status => status,
    };
    let exclusion = match status {
        OwnerStatus::Active if summary.is_compaction_pending => {
            Some(ExclusionReason::CompactionPending)
        }
        OwnerStatus::Active => None,
        OwnerStatus::NoRowCommitment => Some(ExclusionReason::NoRowCommitment),
        OwnerStatus::NoRoot => Some(ExclusionReason::NoRoot),
        OwnerStatus::ChallengeOverdue => Some(ExclusionReason::ChallengeOverdue),
        OwnerStatus::CertificateOverdue => Some(ExclusionReason::CertificateOverdue),
        OwnerStatus::Suspended => Some(ExclusionReason::Suspended),
        OwnerStatus::Revoked => return None,
    };
    // The rows of a reset owner still exist, and the answer lacks them.
    let row_count = match summary.row_count {
        _ if status != OwnerStatus::Active
            && let RootState::Restoring { row_count, .. } = state.get_owner(owner)?.root_state =>
        {
            row_count
        }
        0 => state.get_owner(owner)?.latest_summary().map_or(0, |root| root.row_count),
        row_count => row_count,
    };
    Some(Participant { row_count, exclusion, is_in_scope: true })
}

/// Returns whether the last logged root holds `attribute`, even if a reset has discarded that root.
/// An owner that is restoring its attributes holds all of them.
fn is_holder(record: &OwnerRecord, attribute: AttributeId) -> bool {
    let attribute_count = match record.root_state {
        RootState::Restoring { .. } => record.attributes.len(),
        _ => record.latest_summary().map_or(0, |root| root.attribute_count as usize),
    };
    let mut committed = record.attributes.iter().take(attribute_count);
    record.has_attribute(attribute) || committed.any(|announced| announced.attribute == attribute)
}
