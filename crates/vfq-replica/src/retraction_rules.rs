//! The admission rules for retractions. `verify_transition` has checked that a root's counters
//! follow from the transition's base and match its segments.

use vfq_core::entry::RootUpdate;
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::OwnerId;
use vfq_core::state::{Catalog, OwnerRecord, RetractionLimits};

use crate::{Rejection, Replica};

/// Returns the limits of `record` after `update`.
pub(crate) fn admit_retractions(
    record: &OwnerRecord,
    update: &RootUpdate,
    catalog: &Catalog,
) -> Result<RetractionLimits, Rejection> {
    let root = &update.root.body;
    let reject = |violation: &str| Err(Rejection::Malformed(violation.into()));
    let logged = record.current_root().map(|logged| logged.counters).unwrap_or_default();
    let logged_version = record.root.as_ref().map(|logged| logged.body.format_version());
    // An earlier format has no counters, so its transition would ignore pending retractions.
    if root.legacy_views.is_some() && logged_version > Some(FormatVersion::V3) {
        return reject("the root has an earlier format version than the logged root");
    }
    // Without a base, `verify_transition` accepts only counters in which all retractions are purged.
    if update.row_transition.base.is_some() && update.row_transition.base_counters != logged {
        return reject("the row transition does not start from the logged counters");
    }
    if !(logged.purged_count..=root.counters.retracted_count).contains(&root.counters.purged_count)
    {
        return reject("purged_count is below the logged one or above retracted_count");
    }
    if root.counters.retracted_count < logged.retracted_count {
        return reject("retracted_count is below the logged one");
    }
    // A first root retracts no logged row. Its counters only keep the row indexes.
    let charged_count =
        record.current_root().map_or(u64::MAX, |logged| record.count_charged_retractions(logged));
    let mut limits = match root.counters.retracted_count.saturating_sub(charged_count) {
        0 => record.retraction_limits.clone(),
        row_count => {
            check_retraction_quota(record, row_count, catalog)?;
            match record.get_retraction_delay_ms(catalog) {
                0 => record.charge_retractions(row_count, catalog),
                retry_after_ms => return Err(Rejection::RetractionTooEarly { retry_after_ms }),
            }
        }
    };
    if root.attribute_count as usize == record.attributes.len() {
        limits.finish_restoration();
    }
    Ok(limits)
}

/// Fails unless the next root of `record` may retract `row_count` rows.
pub fn check_retraction_quota(
    record: &OwnerRecord,
    row_count: u64,
    catalog: &Catalog,
) -> Result<(), Rejection> {
    let available_count = record.count_retractable_rows(catalog);
    if row_count > available_count {
        let owner = record.id();
        return Err(Rejection::RetractionQuotaExceeded { owner, row_count, available_count });
    }
    Ok(())
}

impl Replica {
    pub(crate) fn set_retraction_quota(
        &mut self,
        owner: OwnerId,
        row_count: Option<u64>,
    ) -> Result<(), Rejection> {
        let mut record = self.require_owner(owner)?.clone();
        record.retraction_limits.set_quota(row_count);
        self.state.set_owner(record);
        Ok(())
    }
}
