//! Looks for a sample of a file's rows among stored rows.
//!
//! A sketch misses a file that repeats a small part of a large one, many tiny ones, or fewer columns.
//! This finds those, at the cost of reading the stored rows.

use std::collections::BTreeMap;

use rustc_hash::FxHashMap;
use vfq_core::rows::RowBatch;

use super::detector::is_conclusive_sample;
use super::row_hash::hash_rows;
use super::sketch::FileSketch;

/// The number of rows from which the probability of equal rows is estimated.
const ESTIMATE_ROW_COUNT: usize = 256;
/// The share of rows that may match by chance in any data. The estimate assumes independent columns,
/// but a drug, for example, largely determines its price.
const MIN_CHANCE_MATCH_RATE: f64 = 0.01;
const MAX_CHANCE_PROBABILITY: f64 = 1e-6;

/// Counts the stored rows that equal each sampled row of a file, in that file's attributes.
pub struct StoredRowProbe<'a> {
    sketch: &'a FileSketch,
    stored_counts: FxHashMap<u64, u64>,
    stored_row_count: u64,
}

impl<'a> StoredRowProbe<'a> {
    /// Prepares to look for the rows of the file with `sketch`.
    pub fn new(sketch: &'a FileSketch) -> Self {
        let stored_counts = sketch.sample.keys().map(|&hash| (hash, 0)).collect();
        Self { sketch, stored_counts, stored_row_count: 0 }
    }

    /// Adds stored rows.
    pub fn add_batch(&mut self, batch: &RowBatch) {
        self.stored_row_count += batch.row_count as u64;
        for hash in hash_rows(batch, &self.sketch.attributes) {
            self.stored_counts.entry(hash).and_modify(|count| *count += 1);
        }
    }

    /// Returns whether more of the file's rows are stored than chance explains, given the result of
    /// [`estimate_collision_probability`] for the file.
    pub fn is_conclusive(&self, collision_probability: f64) -> bool {
        let sample = &self.sketch.sample;
        let orderings = sample.iter().map(|(hash, count)| self.stored_counts[hash].cmp(count));
        let equal_count = orderings.clone().filter(|ordering| ordering.is_eq()).count();
        // A row that is stored more often than the file has it shows that rows recur by chance.
        let common_count = orderings.filter(|ordering| ordering.is_gt()).count();
        let match_rate =
            MIN_CHANCE_MATCH_RATE + collision_probability * self.stored_row_count as f64;
        let expected_count = match_rate * sample.len() as f64 + common_count as f64;
        // An upper bound of the probability of `equal_count` or more independent matches.
        let probability: f64 =
            (1..=equal_count).map(|count| expected_count / count as f64).product();
        probability < MAX_CHANCE_PROBABILITY || is_conclusive_sample(equal_count, sample.len())
    }
}

/// Estimates the probability that two rows like those of `batch` are equal. Few rows give a high one.
pub fn estimate_collision_probability(batch: &RowBatch) -> f64 {
    let indexes = (0..batch.row_count).step_by(batch.row_count / ESTIMATE_ROW_COUNT + 1);
    let count_pairs = |count: usize| count * count.saturating_sub(1) / 2;
    let column_probabilities = batch.columns.values().map(|column| {
        let mut counts = BTreeMap::new();
        indexes.clone().for_each(|index| *counts.entry(column.get_value(index)).or_default() += 1);
        let equal_pair_count: usize = counts.into_values().map(count_pairs).sum();
        (equal_pair_count + 1) as f64 / (count_pairs(indexes.len()) + 1) as f64
    });
    column_probabilities.product()
}
