//! Tests whether two views have the same marginal totals, without building either.
//!
//! A fingerprint is the sum over all cells of the cell's totals times a pseudorandom weight of its
//! group. The weights are secret and new for each comparison, and are drawn after the owner has
//! committed. A fingerprint only selects the pairs to compare exactly, so it accuses nobody.

use std::collections::{BTreeMap, BTreeSet};
use std::hash::BuildHasher;

use foldhash::quality::RandomState;
use vfq_core::scan::Scan;
use vfq_core::view::{Dimension, MAX_MEASURES, View};
use vfq_tree::{CellBatch, PartialTree};

/// The weighted count, then the weighted non-null count and sum of each measure, modulo 2^128.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Fingerprint([i128; 1 + 2 * MAX_MEASURES]);

impl Fingerprint {
    /// Returns whether the counts agree, and the totals of every measure that both views have.
    pub fn matches(&self, view: &View, other: &Self, other_view: &View) -> bool {
        self.0[0] == other.0[0]
            && view.definition.measures.iter().enumerate().all(|(index, attribute)| {
                let other_index = other_view.definition.measures.binary_search(attribute).ok();
                other_index.is_none_or(|other_index| {
                    self.get_measure(index) == other.get_measure(other_index)
                })
            })
    }

    fn get_measure(&self, index: usize) -> &[i128] {
        &self.0[1 + 2 * index..][..2]
    }

    fn add_cells(&mut self, batch: &CellBatch, weights: &[u64]) {
        for (total, field) in self.0.iter_mut().zip(&batch.fields) {
            let multiply = |(&weight, &value)| i128::from(weight as i64) * i128::from(value);
            *total = weights.iter().zip(field).map(multiply).fold(*total, i128::wrapping_add);
        }
    }
}

/// Returns the fingerprint of the known cells of `scan` under each of `groupings`.
pub(super) fn compute_fingerprints(
    tree: &PartialTree,
    scan: &Scan,
    groupings: &[&[Dimension]],
    hasher: &RandomState,
) -> Vec<Fingerprint> {
    let groups: BTreeSet<_> = groupings.iter().copied().flatten().collect();
    let mut fingerprints = vec![Fingerprint::default(); groupings.len()];
    // Missing cells only make a fingerprint differ, and the exact comparison then finds the gaps.
    let _ = tree.visit_batches(scan, |batch| {
        let hash_group = |&group| (group, hash_keys(batch, tree.view(), group, hasher));
        let key_hashes: BTreeMap<_, _> = groups.iter().map(hash_group).collect();
        let mut weights = vec![0; batch.cell_count()];
        for (fingerprint, &grouping) in fingerprints.iter_mut().zip(groupings) {
            weights.fill(0);
            for group in grouping {
                weights
                    .iter_mut()
                    .zip(&key_hashes[group])
                    .for_each(|(weight, hash)| *weight ^= hash);
            }
            weights.iter_mut().for_each(|weight| *weight = hasher.hash_one(*weight));
            fingerprint.add_cells(batch, &weights);
        }
    });
    fingerprints
}

/// Returns the hash of each cell's key at the level of `group`.
fn hash_keys(batch: &CellBatch, view: &View, group: &Dimension, hasher: &RandomState) -> Vec<u64> {
    let index = view.definition.find_dimension(group.attribute).expect("the view has each group");
    let (keys, level) = (&batch.dimensions[index], view.definition.dimensions[index].level);
    let hash_key = |key| hasher.hash_one((group.attribute, level.coarsen(key, group.level)));
    let hashes: Vec<_> = keys.values.iter().map(hash_key).collect();
    keys.indexes.iter().map(|&index| hashes[index as usize]).collect()
}
