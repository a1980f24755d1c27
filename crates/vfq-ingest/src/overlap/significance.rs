//! Tests whether chance explains the rows that a file has in common with the stored rows.
//!
//! The null hypothesis is that each distinct row occurs a Poisson-distributed number of times on
//! each side, independently and at any two rates. `journal/repeated-rows.md` has the error rates.

use std::collections::{BTreeMap, BTreeSet};
use std::f64::consts::TAU;
use std::ops::Add;

use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::rows::RowBatch;

/// The probability with which one test may take independent rows for [`Evidence::Conclusive`].
const CONCLUSIVE_LEVEL: f64 = 1e-7;
/// The same for [`Evidence::Probable`].
const PROBABLE_LEVEL: f64 = 0.05;
/// The factor by which the true rate of chance matches may exceed the estimated one.
const ESTIMATE_MARGIN: f64 = 2.0;
/// The number of rows from which the probability of equal rows is estimated.
const ESTIMATE_ROW_COUNT: usize = 256;

/// The strength of the evidence that a file repeats stored rows.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Evidence {
    /// Chance explains the matches, if there are any.
    None,
    /// There are more matches than the estimated rate of equal rows explains.
    Probable,
    /// No rate of equal rows explains the matches.
    Conclusive,
}

/// How the distinct rows of one date are divided between the file and the stored rows.
#[derive(Default)]
pub struct MatchCounts {
    /// A trial for each distinct row of the file, which succeeds if it is stored equally often.
    /// This finds a repeated date however few values the columns have.
    multiplicities: Trials,
    /// The same for the distinct rows of each earlier file, by its index. This finds a repeated
    /// file although others have rows of the same dates.
    multiplicities_by_file: BTreeMap<usize, Trials>,
    /// A trial for each row that occurs twice in all, which succeeds if each side has it once.
    /// This finds some repeated rows among any number of unique ones.
    pairs: Trials,
    /// The number of distinct rows that both sides have.
    shared_row_count: usize,
    file: RowCounts,
    stored: RowCounts,
}

/// The rows of one side.
#[derive(Clone, Copy, Default)]
struct RowCounts {
    total: f64,
    distinct: f64,
    /// The number of rows that equal another one.
    duplicate: f64,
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
    /// Adds a row that the new file has `file_count` times. `stored_counts` yields the index of each
    /// earlier file that has it, and how often.
    pub fn add_distinct_row(
        &mut self,
        file_count: usize,
        stored_counts: impl Iterator<Item = (usize, usize)>,
    ) {
        let mut stored_count = 0;
        for (file_index, count) in stored_counts {
            let trials = self.multiplicities_by_file.entry(file_index).or_default();
            trials.add_multiplicity_trial(count, file_count);
            stored_count += count;
        }
        if file_count > 0 {
            self.multiplicities.add_multiplicity_trial(file_count, stored_count);
            self.shared_row_count += usize::from(stored_count > 0);
        }
        if file_count + stored_count == 2 {
            // If each occurrence is the file's with probability p, this is the maximum of 2p(1 - p).
            self.pairs.add_trial(file_count == 1, 0.5);
        }
        self.file.add_distinct_row(file_count);
        self.stored.add_distinct_row(stored_count);
    }
}

/// Tests the matches on each of the `dates`, and on all together. `collision_probability` is the
/// result of [`estimate_collision_probability`], or 0 if there is none.
pub fn evaluate_matches(dates: &[MatchCounts], collision_probability: f64) -> Evidence {
    let mut trials_by_file = BTreeMap::<usize, Trials>::new();
    for (&file_index, &trials) in dates.iter().flat_map(|date| &date.multiplicities_by_file) {
        let sum = trials_by_file.entry(file_index).or_default();
        *sum = *sum + trials;
    }
    if is_conclusive(dates.iter().map(|date| date.multiplicities))
        || is_conclusive(dates.iter().map(|date| date.pairs))
        || has_conclusive_group(trials_by_file.into_values())
    {
        Evidence::Conclusive
    } else if estimate_trials(dates, collision_probability).bound_p_value() < PROBABLE_LEVEL {
        Evidence::Probable
    } else {
        Evidence::None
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

fn is_conclusive(groups: impl ExactSizeIterator<Item = Trials> + Clone) -> bool {
    groups.clone().fold(Trials::default(), Add::add).bound_p_value() < CONCLUSIVE_LEVEL
        || has_conclusive_group(groups)
}

fn has_conclusive_group(mut groups: impl ExactSizeIterator<Item = Trials>) -> bool {
    let level = CONCLUSIVE_LEVEL / groups.len() as f64;
    groups.any(|trials| trials.bound_p_value() < level)
}

/// Returns a trial for each distinct row of the file, which succeeds if the row is stored.
fn estimate_trials(dates: &[MatchCounts], collision_probability: f64) -> Trials {
    let sum_terms = |get_term: fn(&MatchCounts) -> f64| dates.iter().map(get_term).sum::<f64>();
    let count = sum_terms(|date| date.file.distinct);
    let estimates = [
        // This assumes independent columns, although a drug largely determines its price.
        collision_probability * sum_terms(|date| date.file.distinct * date.stored.total),
        // Good-Turing estimates assume instead that both sides have the same distribution: a row of
        // one side matches as often as the rows of the other side equal each other.
        count * sum_terms(|date| date.stored.duplicate)
            / sum_terms(|date| date.stored.total).max(1.0),
        sum_terms(|date| date.stored.distinct * date.file.duplicate / date.file.total.max(1.0)),
    ];
    Trials {
        count,
        success_count: sum_terms(|date| date.shared_row_count as f64),
        expected_count: ESTIMATE_MARGIN * estimates.into_iter().fold(0.0, f64::max),
    }
}

impl RowCounts {
    fn add_distinct_row(&mut self, count: usize) {
        self.total += count as f64;
        self.distinct += f64::from(count > 0);
        self.duplicate += if count > 1 { count as f64 } else { 0.0 };
    }
}

impl Trials {
    fn add_trial(&mut self, is_success: bool, max_probability: f64) {
        self.count += 1.0;
        self.success_count += f64::from(is_success);
        self.expected_count += max_probability;
    }

    /// By Stirling's formula, no Poisson distribution gives `count` a probability above this bound.
    fn add_multiplicity_trial(&mut self, count: usize, other_count: usize) {
        self.add_trial(count == other_count, (TAU * count as f64).sqrt().recip());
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

impl Add for Trials {
    type Output = Self;

    fn add(self, other: Self) -> Self {
        Self {
            count: self.count + other.count,
            success_count: self.success_count + other.success_count,
            expected_count: self.expected_count + other.expected_count,
        }
    }
}
