//! Judges from the logged roots whether enough owners have built a view.

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::state::{RegistryState, ViewRecord};

/// An owner that has not built a view this long after its declaration is presumed to be offline.
const BUILD_TIMEOUT_MS: u64 = 30_000;
/// A low coverage threshold is a floor, not a request to leave most owners out.
const MIN_TARGET_SHARE: f64 = 0.9;

/// How far owners are with a view, from best to worst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(super) enum Readiness {
    /// Using the view excludes no owner that could otherwise answer.
    Complete,
    /// Enough owners have the view to meet the coverage threshold with a margin.
    Sufficient,
    /// Too few owners have the view.
    Incomplete,
}

/// Judges the view of `record` among the `targets` that could contribute with `attributes`.
pub(super) fn assess_view(
    record: &ViewRecord,
    targets: &[(OwnerId, u32)],
    attributes: &[AttributeId],
    state: &RegistryState,
    min_coverage: f64,
) -> Readiness {
    // Every root has the views of the genesis entry, which saves most queries a pass over owners.
    if record.declared_at_ms == 0
        && record.view.definition.attributes().iter().all(|id| id.index() < BASE_ATTRIBUTE_COUNT)
    {
        return Readiness::Complete;
    }
    // The owner count and the row count, without the view and with it.
    let mut totals = [[0u64; 2]; 2];
    for owner in targets.iter().filter_map(|&(owner, _)| state.get_owner(owner)) {
        if let Some(root) = owner.active_root()
            && attributes.iter().all(|&attribute| owner.has_attribute(attribute))
        {
            let has_view = usize::from(owner.has_view(&record.view));
            totals[0][has_view] += 1;
            totals[1][has_view] += root.row_count;
        }
    }
    let has_share = |share: f64| {
        totals.iter().all(|&[without, with]| with as f64 >= share * (with + without) as f64)
    };
    let is_overdue =
        state.catalog().clock_ms().saturating_sub(record.declared_at_ms) >= BUILD_TIMEOUT_MS;
    let target_share = min_coverage.max(MIN_TARGET_SHARE);
    if has_share(1.0) || (is_overdue && has_share(target_share)) {
        Readiness::Complete
    } else if has_share(target_share.midpoint(1.0)) || (is_overdue && has_share(min_coverage)) {
        Readiness::Sufficient
    } else {
        Readiness::Incomplete
    }
}
