//! Compares each owner's totals in an on-demand view with its totals in a standing view.
//!
//! An owner commits to an on-demand view after the question is known. Its standing views bound
//! each result group from both sides, and determine it where the two bounds coincide.

use serde::{Deserialize, Serialize};
use vfq_core::aggregate::Aggregate;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::level::Level;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::scan::{Grouping, Scan};
use vfq_core::state::{Catalog, ViewKind};
use vfq_core::value::Value;
use vfq_core::view::View;
use vfq_verify::VerifiedState;

use super::scan::{CollectedScan, Source};
use super::statement::BoundStatement;
use crate::bounds::{Bound, bound_filter, is_valid_subset};

/// Selects a standing view against which one scan of a plan is checked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct CrossCheck {
    /// The index into the bound plan's scans.
    pub scan_index: usize,
    /// The standing view.
    pub view: ViewId,
}

/// The scans of a standing view that bound one scan of another view.
pub(super) struct BoundCrossCheck {
    /// The index of the checked scan.
    pub scan_index: usize,
    /// The cells that may hold matching rows, then, if that is another non-empty set, the cells
    /// that hold only matching rows.
    pub scans: Vec<CollectedScan>,
    /// Whether the standing view determines every total that the query uses.
    pub is_exact: bool,
    /// The index into `scans` of the lower bound, unless that bound is zero.
    lower_index: Option<usize>,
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
    /// Returns `None` unless `check` names a scan of `statement` and an unfiltered standing view.
    pub fn new(check: CrossCheck, statement: &BoundStatement, catalog: &Catalog) -> Option<Self> {
        let checked = statement.scans.get(check.scan_index)?;
        let Source::View(checked_view, checked_scan) = &checked.source else { return None };
        let RowScan { filter: row_filter, measures, .. } =
            &statement.plan.row_scans[check.scan_index].scan;
        let standing = catalog.get_view(check.view)?;
        let (view, definition) = (&standing.view, &standing.view.definition);
        if standing.kind != ViewKind::Standing || !definition.filter.is_true() {
            return None;
        }
        let share_group = |(key_index, grouping): (usize, &Grouping)| {
            let dimension = checked_view.definition.dimensions[usize::from(grouping.dimension)];
            let index = definition.find_dimension(dimension.attribute)?;
            let level = grouping.level.find_common(definition.dimensions[index].level)?;
            let standing = Grouping { dimension: index as u8, level };
            let group = SharedGroup { key_index, key_level: grouping.level, standing };
            level.is_valid_for(&view.dimension_types[index]).then_some(group)
        };
        let groups = &checked_scan.groups;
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
        let build_scan = |filter| {
            let scan = Scan { view: view.id, filter, groups: groups.clone() };
            CollectedScan::new(Source::View(view.clone(), scan), checked.targets.clone())
        };
        Some(Self {
            scans: filters.into_iter().map(build_scan).collect(),
            scan_index: check.scan_index,
            is_exact,
            lower_index,
            shared_groups,
        })
    }

    /// Returns whether the totals of `owner` in `checked` can be a subset of the upper bound and a
    /// superset of the lower bound, or `None` if it lacks one of the proofs.
    pub fn run(
        &self,
        checked: &CollectedScan,
        owner: OwnerId,
        state: &VerifiedState,
    ) -> Option<bool> {
        let mut merged = Cells::new();
        for (key, cell) in checked.read_cells(owner, state)? {
            let total = merged
                .entry(self.coarsen_key(&key))
                .or_insert(Aggregate::zero(cell.measures.len()));
            *total = total.checked_add(&cell).expect("one owner's totals are bounded");
        }
        let bounds = self.scans.iter().map(|scan| scan.read_cells(owner, state));
        let bounds = bounds.collect::<Option<Vec<_>>>()?;
        let (checked, standing_view) = ((&merged, &**checked.view()?), &**self.scans[0].view()?);
        let get_bound = |index: usize| (&bounds[index], standing_view);
        Some(
            is_subset(checked, get_bound(0))
                && self.lower_index.is_none_or(|index| is_subset(get_bound(index), checked)),
        )
    }

    /// Converts a group key of the checked scan to one of [`Self::scans`].
    fn coarsen_key(&self, values: &[Value]) -> Vec<Value> {
        let coarsen_value = |group: &SharedGroup| {
            group.key_level.coarsen(&values[group.key_index], group.standing.level)
        };
        self.shared_groups.iter().map(coarsen_value).collect()
    }
}

/// Returns whether the rows of each group in the first cells can be among the second's.
fn is_subset(
    (subsets, subset_view): (&Cells, &View),
    (supersets, superset_view): (&Cells, &View),
) -> bool {
    let empty = Aggregate::zero(superset_view.definition.measures.len());
    subsets.iter().all(|(key, subset)| {
        is_valid_subset(subset, subset_view, supersets.get(key).unwrap_or(&empty), superset_view)
    })
}
