//! Derives the scans of a standing view that bound a scan of an on-demand view.
//!
//! An owner commits to an on-demand view after the question is known. Its standing views bound
//! each result group from both sides, and determine it where the two bounds coincide.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::ids::ViewId;
use vfq_core::level::Level;
use vfq_core::row_scan::RowScan;
use vfq_core::scan::{Grouping, Scan};
use vfq_core::state::{Catalog, ViewKind};
use vfq_core::value::Value;
use vfq_core::view::View;
use vfq_plan::BoundPlan;

use crate::bounds::{Bound, bound_filter};

/// Selects a standing view against which one scan of a plan is checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrossCheck {
    /// The index into the bound plan's scans.
    pub scan_index: usize,
    /// The standing view.
    pub view: ViewId,
}

/// The scans of a standing view that bound one scan of another view.
#[derive(Debug, Clone)]
pub(super) struct BoundCrossCheck {
    /// The cells that may hold matching rows, then, if that is another non-empty set, the cells
    /// that hold only matching rows.
    pub scans: Vec<Scan>,
    /// The standing view.
    pub standing_view: Arc<View>,
    /// Whether the standing view determines every total that the query uses.
    pub is_exact: bool,
    /// The index into `scans` of the lower bound, unless that bound is zero.
    pub(super) lower_index: Option<usize>,
    shared_groups: Vec<SharedGroup>,
}

/// A grouping key of the checked scan that the standing view also distinguishes.
#[derive(Debug, Clone, Copy)]
struct SharedGroup {
    key_index: usize,
    key_level: Level,
    standing: Grouping,
}

impl BoundCrossCheck {
    /// Returns `None` unless `check` names a scan of `plan` and an unfiltered standing view.
    pub fn new(check: CrossCheck, plan: &BoundPlan, catalog: &Catalog) -> Option<Self> {
        let checked = plan.view_scans.get(check.scan_index)?;
        let RowScan { filter: row_filter, measures, .. } = &plan.row_scans[check.scan_index].scan;
        let standing = catalog.get_view(check.view)?;
        let (view, definition) = (&standing.view, &standing.view.definition);
        if standing.kind != ViewKind::Standing || !definition.filter.is_true() {
            return None;
        }
        let share_group = |(key_index, grouping): (usize, &Grouping)| {
            let dimension = checked.view.definition.dimensions[usize::from(grouping.dimension)];
            let index = definition.find_dimension(dimension.attribute)?;
            let level = grouping.level.find_common(definition.dimensions[index].level)?;
            let standing = Grouping { dimension: index as u8, level };
            let group = SharedGroup { key_index, key_level: grouping.level, standing };
            level.is_valid_for(&view.dimension_types[index]).then_some(group)
        };
        let groups = &checked.scan.groups;
        let shared_groups: Vec<_> = groups.iter().enumerate().filter_map(share_group).collect();

        let mut filters = vec![bound_filter(row_filter, view, Bound::Upper)];
        let lower = bound_filter(row_filter, view, Bound::Lower);
        if lower != filters[0] && !lower.is_false() {
            filters.push(lower.clone());
        }
        let lower_index = filters.iter().position(|filter| *filter == lower);
        let is_exact = lower_index == Some(0)
            && shared_groups.len() == groups.len()
            && shared_groups.iter().all(|group| group.standing.level == group.key_level)
            && measures.iter().all(|attribute| definition.measures.contains(attribute));

        let groups: Vec<_> = shared_groups.iter().map(|group| group.standing).collect();
        let build_scan = |filter| Scan { view: view.id, filter, groups: groups.clone() };
        Some(Self {
            scans: filters.into_iter().map(build_scan).collect(),
            standing_view: view.clone(),
            is_exact,
            lower_index,
            shared_groups,
        })
    }

    /// Converts a group key of the checked scan to one of [`Self::scans`].
    pub(super) fn coarsen_key(&self, values: &[Value]) -> Vec<Value> {
        let coarsen_value = |group: &SharedGroup| {
            group.key_level.coarsen(&values[group.key_index], group.standing.level)
        };
        self.shared_groups.iter().map(coarsen_value).collect()
    }
}
