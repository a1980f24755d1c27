//! Estimates the size of one owner's proof.
//!
//! The model follows the builder, which splits on each dimension in turn. A proof descends to
//! every selected key of a dimension while a later dimension is filtered or grouped, and otherwise
//! only to the ends of ranges and groups. It never costs more than opening every cell below.
//!
//! Sizes are derived from definitions, so a declarer's own estimate cannot attract queries.

use vfq_catalog::cardinality::{estimate_cell_count, estimate_key_count};
use vfq_catalog::scan_cost::estimate_scan_cost;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::row_scan::RowScan;
use vfq_core::scan::Scan;
use vfq_core::schema::{Attribute, Domain};
use vfq_core::state::RegistryState;
use vfq_core::view::{Dimension, View};

use super::selectivity::{estimate_filter_share, estimate_key_share, estimate_row_share};

/// The salt, the path and the signature of an on-demand result.
const RESULT_OVERHEAD_BYTES: u64 = 200;
/// A sibling hash with its split and count.
const NODE_BYTES: f64 = 36.0;
const NODE_BYTES_PER_MEASURE: f64 = 8.0;
const CELL_BYTES: f64 = 0.2;
const CELL_BYTES_PER_MEASURE: f64 = 1.7;
/// What a count, a sum or the gap between two keys adds to a cell each time it doubles.
const CELL_BYTES_PER_DOUBLING: f64 = 0.1;
/// Skewed rows leave most keys unused, so cells lie this many times closer than uniform ones would.
const CELL_CLUSTERING: f64 = 16.0;
const TEXT_KEY_BYTES: f64 = 0.8;
const LEAF_BYTES: f64 = 80.0;
/// The codes of a long list are mostly neighbors, which share their paths.
const RANGE_CLUSTERING_EXPONENT: f64 = 0.7;
/// The number of owners whose row counts stand for all.
const SAMPLED_OWNER_COUNT: usize = 32;

/// The inputs of the estimate that depend on the registry state.
pub(super) struct CostModel<'a> {
    schema: &'a [Attribute],
    slot_view_counts: [u32; VIEW_SLOT_COUNT],
    mean_row_count: f64,
}

/// What a scan needs of one dimension.
struct Axis {
    key_count: f64,
    /// The size of a key in a leaf. Consecutive numbers take none.
    key_bytes: f64,
    selected_key_count: f64,
    selected_row_share: f64,
    /// The number of separate selected ranges, or 0 if the dimension is not filtered.
    range_count: f64,
    /// The number of selected groups, or 0 if the dimension is not grouped.
    group_count: f64,
}

struct TreeModel<'a> {
    schema: &'a [Attribute],
    dimensions: &'a [Dimension],
    /// One for each dimension up to the last that the scan filters or groups by.
    axes: Vec<Axis>,
    node_bytes: f64,
    measure_count: f64,
}

/// Estimates the bytes of one owner's proof of `scan` on `view`.
pub fn estimate_proof_bytes(view: &View, scan: &Scan, state: &RegistryState) -> u64 {
    CostModel::new(state).estimate_proof_bytes(view, scan)
}

/// Estimates the bytes of one owner's on-demand result of `scan`.
pub fn estimate_result_bytes(scan: &RowScan, state: &RegistryState) -> u64 {
    CostModel::new(state).estimate_result_bytes(scan)
}

impl<'a> CostModel<'a> {
    pub fn new(state: &'a RegistryState) -> Self {
        let sample = state.owners().take(SAMPLED_OWNER_COUNT);
        let row_count: u64 = sample.clone().map(|owner| owner.row_count()).sum();
        let mean_row_count = (row_count as f64 / sample.len().max(1) as f64).max(1.0);
        let mut slot_view_counts = [0; VIEW_SLOT_COUNT];
        for record in state.catalog().views() {
            slot_view_counts[usize::from(record.view.slot)] += 1;
        }
        Self { schema: state.catalog().attributes(), slot_view_counts, mean_row_count }
    }

    pub fn estimate_result_bytes(&self, scan: &RowScan) -> u64 {
        RESULT_OVERHEAD_BYTES
            + estimate_scan_cost(scan, self.schema, self.mean_row_count as u64).result_bytes
    }

    pub fn estimate_proof_bytes(&self, view: &View, scan: &Scan) -> u64 {
        let mut axes: Vec<_> =
            (0..view.domains.len()).map(|index| self.describe_axis(view, scan, index)).collect();
        while axes.pop_if(|axis| axis.range_count + axis.group_count == 0.0).is_some() {}
        let measure_count = view.definition.measures.len() as f64;
        let tree = TreeModel {
            schema: self.schema,
            dimensions: &view.definition.dimensions,
            axes,
            node_bytes: NODE_BYTES + NODE_BYTES_PER_MEASURE * measure_count,
            measure_count,
        };
        let slot_depth = f64::from(self.slot_view_counts[usize::from(view.slot)].max(1)).log2();
        let row_count =
            self.mean_row_count * estimate_filter_share(&view.definition.filter, self.schema);
        (NODE_BYTES * slot_depth + tree.estimate_subtree_bytes(0, row_count).max(tree.node_bytes))
            as u64
    }

    fn describe_axis(&self, view: &View, scan: &Scan, index: usize) -> Axis {
        let dimension = view.definition.dimensions[index];
        let keys = scan.filter.project(index as u8);
        let key_share = estimate_key_share(&keys, dimension, self.schema);
        let count_selected = |level| {
            (key_share * estimate_key_count(Dimension { level, ..dimension }, self.schema)).max(1.0)
        };
        let grouping = scan.groups.iter().find(|grouping| usize::from(grouping.dimension) == index);
        // A condition inside an OR excludes no key by itself, but still has to be decided.
        let mut range_count = 0;
        scan.filter.visit_sets(&mut |column, set| {
            range_count += if usize::from(column) == index { set.ranges().len() } else { 0 };
        });
        Axis {
            key_count: estimate_key_count(dimension, self.schema),
            key_bytes: if matches!(view.domains[index], Domain::Texts { .. }) {
                TEXT_KEY_BYTES
            } else {
                0.0
            },
            selected_key_count: count_selected(dimension.level),
            selected_row_share: estimate_row_share(key_share, &view.dimension_types[index]),
            range_count: (range_count as f64).powf(RANGE_CLUSTERING_EXPONENT),
            group_count: grouping.map_or(0.0, |grouping| count_selected(grouping.level)),
        }
    }
}

impl TreeModel<'_> {
    /// Estimates the proof of `row_count` rows that share their keys on the axes before `index`.
    fn estimate_subtree_bytes(&self, index: usize, row_count: f64) -> f64 {
        // The size of a cell is undefined without rows, as under a filter that is always false.
        if row_count == 0.0 {
            return 0.0;
        }
        let (count_bytes, measure_bytes) = self.estimate_opened_bytes(index, row_count);
        let opened_bytes = count_bytes + measure_bytes;
        let Some(axis) = self.axes.get(index) else { return opened_bytes.min(self.node_bytes) };
        let key_bytes = axis.key_bytes * axis.key_count.min(row_count);
        let opened_bytes = opened_bytes + key_bytes;
        // The number of subtrees that the splits on this axis separate.
        let branch_count = axis.key_count.min(opened_bytes / LEAF_BYTES);
        // A path that ends among the keys of one leaf opens that leaf. Measures do not count here,
        // so that they never make a view appear cheaper.
        let shares_leaves = count_bytes + key_bytes < LEAF_BYTES * axis.key_count;
        let end_bytes = if shares_leaves { LEAF_BYTES } else { 0.0 };
        let estimate_paths = |path_count: f64, branch_count: f64| {
            let depth = (branch_count / path_count.max(1.0)).max(2.0).log2();
            path_count * (depth * self.node_bytes + end_bytes)
        };
        let key_row_count = row_count * axis.selected_row_share / axis.selected_key_count;
        let mut selected_bytes = axis.selected_key_count
            * (axis.key_bytes + self.estimate_subtree_bytes(index + 1, key_row_count));
        if index + 1 == self.axes.len() {
            let selected_branch_count = branch_count * axis.selected_row_share;
            selected_bytes = selected_bytes
                .min(estimate_paths(axis.group_count.max(axis.range_count), selected_branch_count));
        }
        // Splits halve the rows, so a range with many rows is near the root.
        let range_bytes = estimate_paths(
            axis.range_count,
            branch_count.min(axis.range_count / axis.selected_row_share),
        );
        opened_bytes.min(range_bytes + selected_bytes)
    }

    /// Estimates the bytes of all cells of a subtree: their positions and counts, and their measures.
    fn estimate_opened_bytes(&self, index: usize, row_count: f64) -> (f64, f64) {
        let dimensions = &self.dimensions[index..];
        let cell_count = estimate_cell_count(dimensions, self.schema, row_count);
        let key_counts =
            dimensions.iter().map(|&dimension| estimate_key_count(dimension, self.schema));
        let [magnitude_bytes, gap_bytes] =
            [row_count, key_counts.product::<f64>() / CELL_CLUSTERING]
                .map(|total| CELL_BYTES_PER_DOUBLING * (total / cell_count).max(1.0).log2());
        (
            cell_count * (CELL_BYTES + gap_bytes + magnitude_bytes),
            cell_count * self.measure_count * (CELL_BYTES_PER_MEASURE + magnitude_bytes),
        )
    }
}
