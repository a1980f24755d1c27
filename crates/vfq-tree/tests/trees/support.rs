//! An in-memory owner, and the row scan that its proofs are compared with.

use std::sync::Arc;

use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::build_base_schema;
use vfq_core::hash::Hash;
use vfq_core::ids::{AttributeId, OwnerId, ViewId};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::{OwnerRoot, VIEW_SLOT_COUNT};
use vfq_core::scan::{GroupKey, GroupTotals, Grouping, Scan};
use vfq_core::view::{Dimension, View, ViewDefinition};
use vfq_rows::RowBatch;
use vfq_tree::{ViewBuilder, ViewMap, ViewTree};
use vfq_verify::proof::{ProofError, ProofInput, ScanVerifier};

#[derive(Clone)]
pub struct TestOwner {
    pub batches: Vec<RowBatch>,
    pub views: ViewMap,
    pub root: OwnerRoot,
}

impl TestOwner {
    pub fn new(views: &[Arc<View>], rows: RowBatch) -> Self {
        let batches = vec![rows];
        let views: ViewMap = views.iter().map(|view| build_tree(view, &batches)).collect();
        Self { root: build_root(batches[0].row_count as u64, views.slot_hashes()), batches, views }
    }

    pub fn append_rows(&mut self, rows: RowBatch) {
        self.views = self.views.append_rows(&rows);
        self.root =
            build_root(self.root.row_count + rows.row_count as u64, self.views.slot_hashes());
        self.batches.push(rows);
    }

    pub fn prove_scan(&self, scan: &Scan) -> Vec<u8> {
        let mut proof = Vec::new();
        self.views.prove(scan, &mut proof).unwrap();
        proof
    }
}

pub fn build_tree(view: &Arc<View>, batches: &[RowBatch]) -> ViewTree {
    let mut builder = ViewBuilder::new(view.clone());
    batches.iter().for_each(|rows| builder.add_rows(rows));
    builder.finish()
}

pub fn build_root(row_count: u64, view_slots: [Hash; VIEW_SLOT_COUNT]) -> OwnerRoot {
    OwnerRoot {
        row_commitment: None,
        owner: OwnerId(0),
        version: 1,
        previous_root: Hash::ZERO,
        row_count,
        row_log_root: Hash::ZERO,
        counters: Default::default(),
        retraction_segment_row_counts: [].into(),
        attribute_count: 0,
        legacy_views: Some(Box::new(vfq_core::root::LegacyViews {
            view_count: u32::MAX,
            slots: view_slots,
        })),
    }
}

/// Verifies one proof, and asserts that a rejected proof contributes nothing.
pub fn verify_proof(
    view: &Arc<View>,
    scan: &Scan,
    root: &OwnerRoot,
    proof: &[u8],
) -> Result<GroupTotals, ProofError> {
    let mut verifier = ScanVerifier::new(view, scan).unwrap();
    let result = verifier.verify_batch(&[ProofInput { root, partition: 0, proof }]).remove(0);
    let totals = verifier.finish();
    assert!(result.is_ok() || totals.is_empty());
    result.map(|()| totals)
}

/// Adds to `totals` the result of `scan`, computed row by row without any tree code.
pub fn scan_rows(
    view: &View,
    scan: &Scan,
    batches: &[RowBatch],
    partition: u32,
    totals: &mut GroupTotals,
) {
    let definition = &view.definition;
    for (rows, row_index) in
        batches.iter().flat_map(|rows| (0..rows.row_count).map(move |i| (rows, i)))
    {
        let get_value = |attribute| rows.get_value(attribute, row_index);
        let get_dimension = |index: u8| definition.dimensions[usize::from(index)];
        let is_selected = definition.filter.evaluate(&|id, set| set.contains(&get_value(id)))
            && scan.filter.evaluate(&|index, set| {
                let dimension = get_dimension(index);
                set.contains(&dimension.level.apply(&get_value(dimension.attribute)))
            });
        if !is_selected {
            continue;
        }
        let values = scan
            .groups
            .iter()
            .map(|group| group.level.apply(&get_value(get_dimension(group.dimension).attribute)));
        let key = GroupKey { partition, values: values.collect() };
        let aggregate = totals.entry(key).or_insert(Aggregate::zero(definition.measures.len()));
        aggregate.count += 1;
        for (total, &attribute) in aggregate.measures.iter_mut().zip(&definition.measures) {
            if let Some(value) = get_value(attribute).as_integer() {
                total.non_null_count += 1;
                total.sum += i128::from(value);
            }
        }
    }
}

/// Builds view 5, in slot 0, over the base schema.
pub fn build_view(
    dimensions: &[(AttributeId, Level)],
    measures: &[AttributeId],
    filter: Predicate<AttributeId>,
) -> Arc<View> {
    let dimensions = dimensions.iter().map(|&(id, level)| Dimension::new(id, level)).collect();
    let definition = ViewDefinition { dimensions, measures: measures.into(), filter };
    Arc::new(View::new(ViewId(5), 0, definition, &build_base_schema()).unwrap())
}

/// Builds the scan that has each cell of `view` as a group.
pub fn build_full_scan(view: &View) -> Scan {
    let dimensions = (0..).zip(&view.definition.dimensions);
    let groups = dimensions.map(|(dimension, keys)| Grouping { dimension, level: keys.level });
    Scan { view: view.id, filter: Predicate::TRUE, groups: groups.collect() }
}
