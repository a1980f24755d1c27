//! Subtracts stored rows from a file as a multiset: a row that is stored twice is removed twice.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use rayon::prelude::*;
use vfq_core::ids::AttributeId;
use vfq_core::rows::{Column, RowBatch};

use super::row_hash::hash_rows;

/// The bit of a stored hash that tells that a row of the file has matched it.
const MATCHED: u64 = 1;

/// Collects the stored rows of the files that a new file repeats, in 8 bytes each.
#[derive(Default)]
pub struct KnownRowsBuilder(BTreeMap<BTreeSet<AttributeId>, Vec<u64>>);

/// Stored rows, of which each can match one row of a file.
pub struct KnownRows {
    /// Ascending row hashes for each set of compared attributes, the largest set first.
    groups: Vec<(BTreeSet<AttributeId>, Vec<u64>)>,
    /// The number of stored rows that a row of the file has matched.
    pub matched_row_count: u64,
    /// The number of the other stored rows.
    pub unmatched_row_count: u64,
}

impl KnownRowsBuilder {
    /// Adds stored rows from a file that had values for `attributes`.
    pub fn add_batch(&mut self, batch: &RowBatch, attributes: &BTreeSet<AttributeId>) {
        let hashes = hash_rows(batch, attributes).into_iter().map(|hash| hash & !MATCHED);
        self.0.entry(attributes.clone()).or_default().extend(hashes);
    }

    /// Sorts the rows.
    pub fn finish(self) -> KnownRows {
        let mut groups = Vec::from_iter(self.0);
        groups.sort_by_key(|(attributes, _)| Reverse(attributes.len()));
        groups.iter_mut().for_each(|(_, hashes)| hashes.par_sort_unstable());
        let unmatched_row_count = groups.iter().map(|(_, hashes)| hashes.len() as u64).sum();
        KnownRows { groups, matched_row_count: 0, unmatched_row_count }
    }
}

impl KnownRows {
    /// Returns the rows of `batch` that match no stored row, in their order.
    pub fn select_new_rows(&mut self, mut batch: RowBatch) -> RowBatch {
        let mut new_indexes = Vec::from_iter(0..batch.row_count);
        for (attributes, stored_hashes) in &mut self.groups {
            let hashes = hash_rows(&batch, attributes);
            // The searches miss the cache, so they run in parallel, before anything is marked.
            let find_start =
                |&hash: &u64| stored_hashes.partition_point(|&other| other < hash & !MATCHED);
            let starts: Vec<usize> = hashes.par_iter().map(find_start).collect();
            new_indexes.retain(|&index| {
                !mark_match(&mut stored_hashes[starts[index]..], hashes[index] & !MATCHED)
            });
        }
        let matched_count = (batch.row_count - new_indexes.len()) as u64;
        self.matched_row_count += matched_count;
        self.unmatched_row_count -= matched_count;
        batch.row_count = new_indexes.len();
        for column in batch.columns.values_mut() {
            match column {
                Column::Integers(values) => *values = select_items(values, &new_indexes),
                Column::Texts { indexes, .. } => *indexes = select_items(indexes, &new_indexes),
            }
        }
        batch
    }
}

/// Marks the last of the leading `stored_hashes` that equal `hash`, which keeps them ascending.
/// Returns whether there is one.
fn mark_match(stored_hashes: &mut [u64], hash: u64) -> bool {
    let mut end = 1;
    while stored_hashes.get(end) == Some(&hash) {
        end *= 2;
    }
    let count =
        stored_hashes[..end.min(stored_hashes.len())].partition_point(|&other| other == hash);
    stored_hashes[..count].last_mut().map(|last| *last |= MATCHED).is_some()
}

fn select_items<T: Copy>(items: &[T], indexes: &[usize]) -> Vec<T> {
    indexes.iter().map(|&index| items[index]).collect()
}
