//! The admission rules for roots, announcements, resets and upgrades.

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::entry::{Announcement, RootUpdate};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::OwnerId;
use vfq_core::keys::PublicKey;
use vfq_core::merkle::{Blake3Hasher, verify_consistency};
use vfq_core::root::MAX_SEGMENT_COUNT;
use vfq_core::schema::{MAX_ROW_COUNT, find_attribute};
use vfq_core::state::{
    AnnouncedAttribute, Challenges, NextRoot, OwnerRecord, RootState, Suspension,
};

use crate::catalog_rules::adopt_attribute;
use crate::error::check_limit;
use crate::retraction_rules::admit_retractions;
use crate::{Admission, Rejection, Replica, catalog_rules};

/// The most attributes that one owner can define, so that it cannot use up those of the whole
/// network. Adopted and retired attributes do not count.
pub const MAX_ATTRIBUTES_PER_AUTHOR: u64 = 256;

impl Replica {
    pub(crate) fn update_root(&mut self, update: &RootUpdate) -> Result<Admission, Rejection> {
        let root = &update.root.body;
        let record = self.require_owner(root.owner)?;
        if record.root.as_ref() == Some(&update.root) && !record.root_state.is_reset() {
            return Ok(Admission::Repeated(record.root_index));
        }
        authorize_owner(record, &update.public_key)?;
        let next = record.build_next_root(self.get_root_digest(root.owner));
        let is_compared =
            record.compute_comparison_digest(next.previous_root) == Some(root.previous_root);
        if root.version != next.version
            || !(is_compared || root.previous_root == next.previous_root)
        {
            return Err(build_root_conflict(&next));
        }
        check_limit("row_count", root.row_count, record.enrollment.body.max_rows)?;
        check_limit("appended row count", root.count_appended_rows(), MAX_ROW_COUNT)?;
        check_limit("view_count", root.view_count().into(), self.catalog().view_count().into())?;
        check_limit(
            "attribute_count",
            root.attribute_count.into(),
            record.attributes.len() as u64,
        )?;
        if let Some(current) = record.current_root() {
            if root.legacy_views.is_some() {
                check_no_decrease("view_count", current.view_count(), root.view_count())?;
            }
            check_no_decrease("attribute_count", current.attribute_count, root.attribute_count)?;
        }
        let (logged_row_count, row_count) = (next.base_row_count, root.count_appended_rows());
        verify_consistency::<Blake3Hasher>(
            logged_row_count,
            &next.base_row_log_root,
            row_count,
            &root.row_log_root,
            &update.row_log_proof,
        )
        .map_err(|_| Rejection::InconsistentRowLog { logged_row_count, row_count })?;

        let mut root_state = self.check_row_commitment(update, &next)?;
        let is_incomplete = row_count < record.get_confirmed_row_count();
        if let RootState::Incomplete { row_count: row_count @ 1.., row_log_root, .. } =
            record.root_state
            && (is_incomplete || !(is_compared || root.row_log_root == row_log_root))
        {
            root_state = RootState::Incomplete { is_reset: false, row_count, row_log_root };
        }
        let format_version = self.catalog().format_version();
        if let Some(row_count) = find_voided_row_count(record)
            && root_state == RootState::Usable
            && format_version >= FormatVersion::V4
            && ((root.attribute_count as usize) < record.attributes.len()
                || format_version >= FormatVersion::V5 && root.is_reloading())
        {
            root_state = RootState::Restoring { is_reset: false, row_count };
        }
        let mut record = OwnerRecord {
            root: Some(update.root.clone()),
            root_index: self.tree_size(),
            root_enrollment: None,
            discarded_root_reset_count: None,
            root_state,
            retraction_limits: admit_retractions(record, update, self.catalog())?,
            ..record.clone()
        };
        for uncommitted in &mut record.attributes[root.attribute_count as usize..] {
            // A higher first row is that of a lost root.
            if !is_incomplete || uncommitted.first_row_index < row_count {
                uncommitted.first_row_index = row_count;
            }
        }
        record.challenges = self.apply_timeout_v1(record.challenges, 1);
        self.state.set_owner(record);
        Ok(Admission::New)
    }

    /// An owner that has yet to commit to its rows can publish roots, which no answer uses. So a
    /// root that was signed before the upgrade is still admitted after it.
    fn check_row_commitment(
        &self,
        update: &RootUpdate,
        next: &NextRoot,
    ) -> Result<RootState, Rejection> {
        let (root, base) = (&update.root.body, next.get_transition_base());
        let violation = match (self.catalog().format_version(), &root.row_commitment) {
            (version, _) if version < root.format_version() => {
                "the root has a later format version than the network; run `vfq steward upgrade`"
            }
            (FormatVersion::V1, None) => return Ok(RootState::Usable),
            (_, None) if base.is_none() => return Ok(RootState::LacksRowCommitment),
            (_, None) => "the root lacks a row commitment, but the logged root has one",
            (_, Some(_)) if update.row_transition.base != base => {
                "the row transition does not start from the logged row commitment"
            }
            (_, Some(commitment)) => {
                let segment_count = (commitment.segment_row_counts.len()
                    + root.retraction_segment_row_counts.len())
                    as u64;
                check_limit("segment count", segment_count, MAX_SEGMENT_COUNT as u64)?;
                return Ok(RootState::Usable);
            }
        };
        Err(Rejection::Malformed(violation.into()))
    }

    /// Raises the format version. After version 1, every current root lacks its row commitment.
    /// Version 4 rewrites every owner's row, and ends its challenges.
    pub(crate) fn upgrade_format(&mut self, version: FormatVersion) -> Result<(), Rejection> {
        let was_v1 = self.catalog().format_version() == FormatVersion::V1;
        let had_overdue_reports = self.has_overdue_reports();
        catalog_rules::upgrade_format(self.state.catalog_mut(), version)?;
        if self.has_overdue_reports() && !had_overdue_reports {
            self.assume_overdue_reports();
        }
        for record in self.state.clone().owners() {
            if was_v1 && record.current_root().is_some() {
                self.state.set_owner(OwnerRecord {
                    root_state: RootState::LacksRowCommitment,
                    challenges: Challenges::None,
                    ..record.clone()
                });
            } else if version >= FormatVersion::V4 && !record.commits_to_summary {
                self.state
                    .set_owner(OwnerRecord { challenges: Challenges::None, ..record.clone() });
            }
        }
        Ok(())
    }

    pub(crate) fn announce_attribute(
        &mut self,
        announcement: &Announcement,
    ) -> Result<Admission, Rejection> {
        let mut record = self.require_owner(announcement.owner)?.clone();
        authorize_owner(&record, &announcement.public_key)?;
        if find_attribute(self.catalog().attributes(), &announcement.attribute.name).is_none() {
            let defined = record.attributes.iter().filter(|held| {
                self.catalog().get_definition_index(held.attribute) == Some(held.entry_index)
            });
            let defined_count = defined.count() as u64 + 1;
            check_limit(
                "the owner's defined attribute count",
                defined_count,
                MAX_ATTRIBUTES_PER_AUTHOR,
            )?;
        }
        let attribute = adopt_attribute(self.state.catalog_mut(), &announcement.attribute)?;
        if attribute.index() < BASE_ATTRIBUTE_COUNT {
            return Err(Rejection::BaseAttribute(announcement.attribute.name.clone()));
        }
        let (entry_index, first_row_index) = (self.tree_size(), record.get_confirmed_row_count());
        match record.attributes.iter_mut().find(|announced| announced.attribute == attribute) {
            Some(announced) if announced.entry_index > record.enrollment_index => {
                return Ok(Admission::Repeated(announced.entry_index));
            }
            // The original entry may name a replaced key, so it is no receipt for this write.
            Some(announced) => announced.entry_index = entry_index,
            None => record.attributes.push(AnnouncedAttribute {
                attribute,
                first_row_index,
                entry_index,
            }),
        }
        self.state.set_owner(record);
        Ok(Admission::New)
    }

    pub(crate) fn reset_owner(&mut self, owner: OwnerId) -> Result<(), Rejection> {
        let mut record = self.require_owner(owner)?.clone();
        reset_record(&mut record);
        self.state.set_owner(record);
        self.waive_past_results(owner);
        Ok(())
    }

    pub(crate) fn require_owner(&self, owner: OwnerId) -> Result<&OwnerRecord, Rejection> {
        self.get_owner(owner).ok_or(Rejection::UnknownOwner(owner))
    }
}

/// Returns the `row_count` that a reset has voided, until a root has every attribute and load again.
fn find_voided_row_count(record: &OwnerRecord) -> Option<u64> {
    match record.root_state {
        RootState::Reset => Some(record.latest_summary()?.row_count),
        RootState::Restoring { row_count, .. } => Some(row_count),
        _ => None,
    }
}

pub(crate) fn reset_record(record: &mut OwnerRecord) {
    if record.current_root().is_some_and(|root| root.format_version() >= FormatVersion::V4) {
        record.discarded_root_reset_count = Some(record.reset_count);
    }
    let retracted_count = record.current_root().map_or(0, |root| root.counters.retracted_count);
    record.retraction_limits.restart_row_log(retracted_count);
    record.reset_count = record.reset_count.saturating_add(1);
    record.root_state = match record.root_state {
        RootState::Restoring { row_count, .. } => {
            RootState::Restoring { is_reset: true, row_count }
        }
        _ => RootState::Reset,
    };
    record.withdrawn_views.clear();
    record.challenges = Challenges::None;
    record.attributes.iter_mut().for_each(|announced| announced.first_row_index = 0);
}

pub(crate) fn authorize_owner(
    record: &OwnerRecord,
    public_key: &PublicKey,
) -> Result<(), Rejection> {
    let enrollment = &record.enrollment.body;
    if enrollment.is_revoked || enrollment.public_key != *public_key {
        return Err(Rejection::Unauthorized(*public_key));
    }
    check_not_suspended(record)
}

pub(crate) fn build_root_conflict(next: &NextRoot) -> Rejection {
    Rejection::RootConflict { current_version: next.version - 1, current_root: next.previous_root }
}

pub(crate) fn check_not_suspended(record: &OwnerRecord) -> Result<(), Rejection> {
    match record.find_suspension(record.reset_count) {
        Some(&Suspension { entry_index, .. }) => {
            Err(Rejection::OwnerSuspended { owner: record.id(), entry_index })
        }
        None => Ok(()),
    }
}

fn check_no_decrease(name: &str, logged: u32, next: u32) -> Result<(), Rejection> {
    if next < logged {
        return Err(Rejection::Malformed(format!("{name} {next} is below the logged {logged}")));
    }
    Ok(())
}
