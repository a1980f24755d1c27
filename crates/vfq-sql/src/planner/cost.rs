//! Estimates the size of one owner's proof.
//!
//! The model follows the builder, which splits on each dimension in turn. A proof descends to
//! every selected key of a dimension while a later dimension is filtered or grouped, and otherwise
//! only to the ends of ranges and groups. It never costs more than opening every cell below.

use vfq_core::cardinality::{REFERENCE_ROW_COUNT, estimate_key_count};
use vfq_core::level::Level;
use vfq_core::scan::Scan;
use vfq_core::schema::{Attribute, Domain};
use vfq_core::state::{RegistryState, ViewRecord};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, View};

/// A sibling hash with its split and count.
const NODE_BYTES: f64 = 36.0;
const NODE_BYTES_PER_MEASURE: f64 = 5.0;
const CELL_BYTES: f64 = 1.3;
const CELL_BYTES_PER_MEASURE: f64 = 2.2;
const LEAF_BYTES: f64 = 80.0;
/// Analysts ask about frequent codes, which have this many times the mean number of cells.
const CODE_SKEW: f64 = 6.0;
/// The number of owners whose row counts stand for all.
const SAMPLED_OWNER_COUNT: usize = 16;

/// What a scan needs of one dimension.
struct Axis {
    key_count: f64,
    selected_key_count: f64,
    /// The number of selected ranges, or 0 if the dimension is not filtered.
    range_count: f64,
    /// The number of selected groups, or 0 if the dimension is not grouped.
    group_count: f64,
    skew: f64,
}

/// The inputs of the estimate that depend on the registry state.
pub(super) struct CostModel<'a> {
    schema: &'a [Attribute],
    views: &'a [ViewRecord],
    mean_row_count: f64,
}

/// Estimates the bytes of one owner's proof of `scan` on the view of `record`.
pub fn estimate_proof_bytes(record: &ViewRecord, scan: &Scan, state: &RegistryState) -> u64 {
    CostModel::new(state).estimate_proof_bytes(&record.view, record.estimated_cell_count, scan)
}

impl<'a> CostModel<'a> {
    pub fn new(state: &'a RegistryState) -> Self {
        let sample = state.owners().take(SAMPLED_OWNER_COUNT);
        let row_count: u64 = sample.clone().map(|owner| owner.row_count()).sum();
        let mean_row_count = (row_count as f64 / sample.len().max(1) as f64).max(1.0);
        Self {
            schema: state.catalog().attributes(),
            views: state.catalog().views(),
            mean_row_count,
        }
    }

    /// Returns the row count for which to estimate the size of a new view.
    pub fn mean_row_count(&self) -> f64 {
        self.mean_row_count.min(REFERENCE_ROW_COUNT)
    }

    pub fn estimate_proof_bytes(&self, view: &View, cell_count: u64, scan: &Scan) -> u64 {
        let mut axes: Vec<_> =
            (0..view.domains.len()).map(|index| self.describe_axis(view, scan, index)).collect();
        while axes.pop_if(|axis| axis.range_count + axis.group_count == 0.0).is_some() {}
        let measure_count = view.definition.measures.len() as f64;
        let sizes = Sizes {
            node_bytes: NODE_BYTES + NODE_BYTES_PER_MEASURE * measure_count,
            cell_bytes: CELL_BYTES + CELL_BYTES_PER_MEASURE * measure_count,
        };
        let slot_view_count =
            self.views.iter().filter(|record| record.view.slot == view.slot).count();
        let path_bytes = NODE_BYTES * (slot_view_count.max(1) as f64).log2();
        let tree_bytes = match scan.filter.is_false() {
            true => 0.0,
            false => sizes
                .estimate_subtree_bytes(&axes, (cell_count as f64).clamp(1.0, self.mean_row_count)),
        };
        (path_bytes + sizes.node_bytes + tree_bytes) as u64
    }

    fn describe_axis(&self, view: &View, scan: &Scan, index: usize) -> Axis {
        let dimension = view.definition.dimensions[index];
        let keys = scan.filter.project(index as u8);
        let key_count = estimate_key_count(dimension, self.schema);
        let selectivity = estimate_selectivity(&keys, dimension, self.schema);
        let grouping = scan.groups.iter().find(|grouping| usize::from(grouping.dimension) == index);
        let range_count = match keys.is_all() {
            // A condition inside an OR excludes no key by itself, but still has to be decided.
            true => f64::from(u8::from(scan.filter.columns().contains(&(index as u8)))),
            false => keys.ranges().len() as f64,
        };
        Axis {
            key_count,
            selected_key_count: (key_count * selectivity).max(1.0),
            range_count,
            group_count: grouping.map_or(0.0, |grouping| {
                (selectivity
                    * estimate_key_count(
                        Dimension { level: grouping.level, ..dimension },
                        self.schema,
                    ))
                .max(1.0)
            }),
            skew: if matches!(view.domains[index], Domain::Texts { .. }) { CODE_SKEW } else { 1.0 },
        }
    }
}

struct Sizes {
    node_bytes: f64,
    cell_bytes: f64,
}

impl Sizes {
    fn estimate_subtree_bytes(&self, axes: &[Axis], cell_count: f64) -> f64 {
        let [axis, later_axes @ ..] = axes else { return 0.0 };
        let opened_bytes = cell_count * self.cell_bytes;
        let branch_count = axis.key_count.min(opened_bytes / LEAF_BYTES);
        let estimate_path_bytes = |path_count: f64, branch_count: f64| {
            path_count * self.node_bytes * (branch_count / path_count.max(1.0)).max(2.0).log2()
        };
        let selectivity = axis.selected_key_count / axis.key_count;
        let range_bytes = estimate_path_bytes(axis.range_count, branch_count);
        let inner_bytes = if later_axes.is_empty() {
            let boundary_count = axis.group_count.max(axis.range_count);
            let leaf_bytes = if branch_count < axis.key_count { LEAF_BYTES } else { 0.0 };
            let pruned_bytes = estimate_path_bytes(boundary_count, branch_count * selectivity)
                + boundary_count * leaf_bytes;
            pruned_bytes.min(opened_bytes * selectivity + axis.range_count * LEAF_BYTES)
        } else {
            let key_cell_count =
                cell_count * (axis.skew / axis.key_count).min(axis.selected_key_count.recip());
            axis.selected_key_count * self.estimate_subtree_bytes(later_axes, key_cell_count)
        };
        opened_bytes.min(range_bytes + inner_bytes)
    }
}

/// Estimates the fraction of the keys of `dimension` that are in `keys`.
pub(super) fn estimate_selectivity(
    keys: &ValueSet,
    dimension: Dimension,
    schema: &[Attribute],
) -> f64 {
    let key_count = estimate_key_count(dimension, schema);
    let domain =
        dimension.level.apply_domain(schema[dimension.attribute.index()].value_type.domain());
    let estimate_range = |(start, end): (&Value, Option<&Value>)| match &domain {
        _ if end == start.successor().as_ref() => key_count.recip(),
        Domain::Integers { min, max } => {
            let start = start.as_integer().map_or(*min, |start| start.max(*min));
            let end = end
                .and_then(Value::as_integer)
                .map_or(max + 1, |end| end.clamp(start, start.max(max + 1)));
            (end - start) as f64 / key_count
        }
        Domain::Enumerated(values) => {
            let range = ValueSet::range(start.clone(), end.cloned());
            values.iter().filter(|&value| range.contains(&Value::Text(value.clone()))).count()
                as f64
                / key_count
        }
        // A range of text spans some siblings at the first character where its ends differ.
        Domain::Texts { .. } => {
            let [start, end] =
                [start.as_text().unwrap_or("0"), end.and_then(Value::as_text).unwrap_or("z")]
                    .map(str::as_bytes);
            let index = start.iter().zip(end).take_while(|(left, right)| left == right).count();
            let [first, last] = [start, end].map(|text| text.get(index).copied().unwrap_or(b'0'));
            let level = Level::Prefix(u8::try_from(index + 1).unwrap_or(u8::MAX));
            f64::from(last.saturating_sub(first).max(1))
                / estimate_key_count(Dimension { level, ..dimension }, schema)
        }
    };
    if keys.is_all() { 1.0 } else { keys.ranges().map(estimate_range).sum::<f64>().min(1.0) }
}
