//! Tests whether two views have the same marginal totals, without building either.
//!
//! A fingerprint is the sum over all cells of the cell's totals times a pseudorandom weight of its
//! group. The weights are secret and new for each comparison, and are drawn after the owner has
//! committed. A fingerprint only selects the pairs to compare exactly, so it accuses nobody.

use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use vfq_core::scan::Scan;
use vfq_core::value::Value;
use vfq_core::view::{Dimension, MAX_MEASURES, View};
use vfq_tree::PartialTree;

/// The weighted count, and the weighted non-null count and sum of each measure, modulo 2^128.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Fingerprint {
    count: u128,
    measures: [[u128; 2]; MAX_MEASURES],
}

/// One dimension at one level, with the hash of its key in the current cell.
struct GroupColumn {
    group: Dimension,
    dimension_index: usize,
    key: Option<Value>,
    hash: u64,
}

impl Fingerprint {
    /// Returns whether the counts agree, and the totals of every measure that both views have.
    pub fn matches(&self, view: &View, other: &Self, other_view: &View) -> bool {
        self.count == other.count
            && view.definition.measures.iter().zip(self.measures).all(|(attribute, total)| {
                let index = other_view.definition.measures.binary_search(attribute);
                index.ok().is_none_or(|index| other.measures[index] == total)
            })
    }
}

/// Returns the fingerprint of the known cells of `scan` under each of `groupings`.
pub(super) fn compute_fingerprints(
    tree: &PartialTree,
    scan: &Scan,
    groupings: &[&[Dimension]],
    hasher: &RandomState,
) -> Vec<Fingerprint> {
    let mut columns = Vec::<GroupColumn>::new();
    let mut find_column = |&group: &Dimension| {
        columns.iter().position(|column| column.group == group).unwrap_or_else(|| {
            let dimension_index = tree
                .view()
                .definition
                .find_dimension(group.attribute)
                .expect("the view has each group");
            columns.push(GroupColumn { group, dimension_index, key: None, hash: 0 });
            columns.len() - 1
        })
    };
    let column_indexes: Vec<Vec<_>> =
        groupings.iter().map(|groups| groups.iter().map(&mut find_column).collect()).collect();

    let mut fingerprints = vec![Fingerprint::default(); groupings.len()];
    // Missing cells only make a fingerprint differ, and the exact comparison then finds the gaps.
    let _ = tree.visit_cells(scan, |keys, aggregate| {
        for column in &mut columns {
            let key = &keys[column.dimension_index];
            if column.key.as_ref() != Some(key) {
                let level = tree.view().definition.dimensions[column.dimension_index].level;
                column.hash = hasher
                    .hash_one((column.group.attribute, level.coarsen(key, column.group.level)));
                column.key = Some(key.clone());
            }
        }
        for (fingerprint, indexes) in fingerprints.iter_mut().zip(&column_indexes) {
            let weight = u128::from(
                hasher.hash_one(indexes.iter().fold(0, |hash, &index| hash ^ columns[index].hash)),
            );
            fingerprint.count += weight * u128::from(aggregate.count);
            for ([non_null_count, sum], measure) in
                fingerprint.measures.iter_mut().zip(&aggregate.measures)
            {
                *non_null_count += weight * u128::from(measure.non_null_count);
                *sum = sum.wrapping_add(weight.wrapping_mul(measure.sum as u128));
            }
        }
    });
    fingerprints
}
