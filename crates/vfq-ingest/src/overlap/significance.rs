//! Tests whether chance explains the rows that a file has in common with the stored rows.
//!
//! The null hypothesis is that each distinct row occurs a Poisson-distributed number of times on
//! each side, independently and at any two rates. `journal/repeated-rows.md` has the error rates.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;
use std::iter::Sum;

use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::rows::RowBatch;

/// The probability with which one test may take independent rows for repeated ones.
const SIGNIFICANCE_LEVEL: f64 = 1e-7;
/// The number of rows from which the probability of equal rows is estimated.
const ESTIMATE_ROW_COUNT: usize = 256;
/// The share of rows that may match by chance in any data, in addition to the estimated share.
const MIN_CHANCE_MATCH_RATE: f64 = 0.01;
/// With more trials than this, a small error of an estimated match rate would be significant.
const MAX_ESTIMATED_TRIAL_COUNT: f64 = 64.0;

/// How the distinct rows of one date are divided between the file and the stored rows.
#[derive(Default)]
pub struct MatchCounts {
    /// A trial for each distinct row of the file, which succeeds if it is stored equally often.
    /// This finds a repeated date however few values the columns have.
    multiplicities: Trials,
    /// A trial for each row that occurs twice in all, which succeeds if each side has it once.
    /// This finds a few repeated rows among any number of unique ones.
    pairs: Trials,
    stored_row_count: usize,
    /// The number of stored rows that equal exactly one other stored row.
    paired_stored_row_count: usize,
}

/// Independent Bernoulli trials.
#[derive(Clone, Copy, Default)]
struct Trials {
    count: f64,
    success_count: f64,
    /// An upper bound of the expected `success_count` under the null hypothesis.
    expected_count: f64,
}

impl MatchCounts {
    pub fn add_distinct_row(&mut self, file_count: usize, stored_count: usize) {
        let is_equal = file_count == stored_count;
        if file_count > 0 {
            // By Stirling's formula, no Poisson distribution gives `file_count` a higher probability.
            self.multiplicities.add_trial(is_equal, (TAU * file_count as f64).sqrt().recip());
        }
        if file_count + stored_count == 2 {
            // If each occurrence is the file's with probability p, this is the maximum of 2p(1 - p).
            self.pairs.add_trial(is_equal, 0.5);
        }
        self.stored_row_count += stored_count;
        if stored_count == 2 {
            self.paired_stored_row_count += 2;
        }
    }
}

/// Returns whether the matches on one of the `dates`, or on all together, reject the null
/// hypothesis. `collision_probability` is the result of [`estimate_collision_probability`].
pub fn is_significant(dates: &[MatchCounts], collision_probability: f64) -> bool {
    let test_trials = |get_trials: fn(&MatchCounts) -> Trials| {
        let mut trials = dates.iter().map(get_trials);
        trials.clone().sum::<Trials>().bound_p_value() < SIGNIFICANCE_LEVEL
            || trials.any(|trials| trials.bound_p_value() < SIGNIFICANCE_LEVEL / dates.len() as f64)
    };
    test_trials(|date| date.multiplicities)
        || test_trials(|date| date.pairs)
        || estimate_trials(dates, collision_probability).bound_p_value() < SIGNIFICANCE_LEVEL
}

/// Returns the trials of [`MatchCounts::multiplicities`] with an estimated match rate in place of
/// the highest possible one. If rows are rarely equal, as few as eight matches are then significant.
fn estimate_trials(dates: &[MatchCounts], collision_probability: f64) -> Trials {
    let sum_terms = |get_term: fn(&MatchCounts) -> f64| dates.iter().map(get_term).sum::<f64>();
    let Trials { count, success_count, .. } = dates.iter().map(|date| date.multiplicities).sum();
    // This estimate assumes independent columns, although a drug largely determines its price.
    let column_estimate = collision_probability
        * sum_terms(|date| date.multiplicities.count * date.stored_row_count as f64);
    // The Good-Turing estimate assumes instead that both sides have the same distribution.
    // Adding 1 keeps it from being zero merely because few rows are stored.
    let row_estimate = count * (sum_terms(|date| date.paired_stored_row_count as f64) + 1.0)
        / (sum_terms(|date| date.stored_row_count as f64) + 1.0);
    let expected_count = MIN_CHANCE_MATCH_RATE * count + column_estimate.max(row_estimate);
    let weight = MAX_ESTIMATED_TRIAL_COUNT / count.max(MAX_ESTIMATED_TRIAL_COUNT);
    Trials {
        count: weight * count,
        success_count: weight * success_count,
        expected_count: weight * expected_count,
    }
}

/// Estimates the probability that two rows of one date, like those of `batch`, are equal in
/// `attributes`. Few rows give a high one.
pub fn estimate_collision_probability(batch: &RowBatch, attributes: &BTreeSet<AttributeId>) -> f64 {
    let indexes = (0..batch.row_count).step_by(batch.row_count / ESTIMATE_ROW_COUNT + 1);
    let count_pairs = |count: usize| count * count.saturating_sub(1) / 2;
    let column_probabilities = attributes.iter().filter(|&&id| id != SERVICE_DATE).map(|&id| {
        let mut counts = BTreeMap::new();
        indexes
            .clone()
            .for_each(|index| *counts.entry(batch.get_value(id, index)).or_default() += 1);
        let equal_pair_count: usize = counts.into_values().map(count_pairs).sum();
        (equal_pair_count + 1) as f64 / (count_pairs(indexes.len()) + 1) as f64
    });
    column_probabilities.product()
}

impl Trials {
    fn add_trial(&mut self, is_success: bool, max_probability: f64) {
        self.count += 1.0;
        self.success_count += f64::from(is_success);
        self.expected_count += max_probability;
    }

    /// Returns the Chernoff-Hoeffding bound of the probability of at least `success_count` successes.
    fn bound_p_value(self) -> f64 {
        if self.success_count <= self.expected_count {
            return 1.0;
        }
        let compute_term = |actual: f64, expected: f64| {
            if actual > 0.0 { actual * (expected / actual).ln() } else { 0.0 }
        };
        f64::exp(
            compute_term(self.success_count, self.expected_count)
                + compute_term(self.count - self.success_count, self.count - self.expected_count),
        )
    }
}

impl Sum for Trials {
    fn sum<I: Iterator<Item = Self>>(items: I) -> Self {
        items.fold(Self::default(), |sum, item| Self {
            count: sum.count + item.count,
            success_count: sum.success_count + item.success_count,
            expected_count: sum.expected_count + item.expected_count,
        })
    }
}
