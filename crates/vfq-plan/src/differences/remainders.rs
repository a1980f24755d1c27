//! Counts the records and the patients that remain of a linear combination of aggregates.

use std::collections::BTreeMap;

use super::{Coefficients, Differences, Factor, Product};
use crate::query::Term;

/// The most parts of totals that the formulas of all rows together read for one aggregate.
const MAX_PART_COUNT: usize = 1 << 18;
/// The rounding error of a sum, relative to its greatest addend.
const TOLERANCE: f64 = 1e-13;

/// The records that a count or a sum aggregates.
pub struct Contributors {
    /// Aggregates of one kind can cancel: all counts, or the sums of one attribute.
    pub kind: Term,
    /// The result group, unless the aggregate is a total over several.
    pub group_index: Option<usize>,
    /// The count or the sum, in the unit in which formulas read it.
    pub value: f64,
    pub record_count: u64,
    /// The least and the greatest number of patients that those records can have.
    pub patient_counts: [u64; 2],
    /// The aggregates of which this one is the total, if any.
    pub parts: Coefficients,
}

/// What remains of aggregates of one kind.
struct Remainder {
    record_count: u64,
    min_patient_count: u64,
}

impl Differences {
    /// Limits the work for each of the next `row_count` rows, which can all read one total. A total
    /// of more parts counts as a whole, which can only mask more.
    pub fn set_row_count(&mut self, row_count: usize) {
        self.max_part_count = MAX_PART_COUNT / row_count.max(1);
    }

    /// Returns a lower bound on the patients of several rows' values. Each has its count, and
    /// whether other rows share its patients even if the groups do not.
    pub fn unite_counts(&self, counts: impl Iterator<Item = (u64, bool)>) -> u64 {
        let (mut disjoint_count, mut max_count) = (0u64, 0);
        for (count, is_shared) in counts {
            max_count = count.max(max_count);
            if self.are_groups_disjoint && !is_shared {
                disjoint_count = disjoint_count.saturating_add(count);
            }
        }
        disjoint_count.max(max_count)
    }

    /// Returns `weight` times the sum of `addends`, and the number of patients that remain of it.
    /// Returns `None` unless the sum is a multiple of a linear combination of one kind.
    pub fn add_total(&mut self, addends: &[&Product], weight: f64) -> Option<(Product, u64)> {
        let common = find_factor_of_linear_sum(addends.iter().copied())?;
        if addends.iter().all(|addend| addend.exponents == common.exponents) {
            let constant = weight * addends.iter().map(|addend| addend.constant).sum::<f64>();
            return Some((Product { constant, ..common }, 0));
        }
        let mut sum = Coefficients::new();
        for &addend in addends {
            let quotient = Some(addend.clone().divide_by(&common)).filter(Product::is_linear)?;
            self.add_coefficients(&quotient, &mut sum);
        }
        let mut parts = self.expand_totals(&sum);
        let (kind, remainder) =
            <[_; 1]>::try_from(self.list_remainders(&parts)).ok().map(|[remainder]| remainder)?;
        let total = self.sum_record_counts(parts.iter().map(|(&part, &factor)| (part, factor)));
        let unit = find_max_magnitude(parts.values().copied()).copysign(total);
        parts.values_mut().for_each(|coefficient| *coefficient /= unit);
        let max_count = parts.keys().map(|&part| self.aggregates[part].patient_counts[1]).sum();
        let aggregate = self.add_aggregate(Contributors {
            kind,
            group_index: None,
            value: parts.iter().map(|(&part, factor)| factor * self.aggregates[part].value).sum(),
            record_count: (total / unit).round() as u64,
            patient_counts: [remainder.min_patient_count, max_count],
            parts,
        });
        let product = Product { constant: weight * unit, ..common }.multiply_by(&aggregate);
        Some((product, remainder.min_patient_count))
    }

    /// Adds the aggregates of the linear `addend` to `sum`, and returns its constant part.
    pub(super) fn add_coefficients(&self, addend: &Product, sum: &mut Coefficients) -> f64 {
        let mut add_aggregate = |(&aggregate, coefficient): (&usize, &f64)| {
            *sum.entry(aggregate).or_default() += addend.constant * coefficient;
        };
        match addend.exponents.keys().next() {
            Some(Factor::Aggregate(aggregate)) => {
                add_aggregate((aggregate, &1.0));
                0.0
            }
            Some(&Factor::Sum(index)) => {
                self.sums[index].coefficients.iter().for_each(add_aggregate);
                addend.constant * self.sums[index].offset
            }
            None => addend.constant,
        }
    }

    /// Returns the records that remain of each kind in `sum`, in units of its greatest coefficient.
    /// The fewest patients that remain of any kind are under [`Term::CountPatients`].
    pub(super) fn count_remaining_records(&self, sum: &Coefficients) -> BTreeMap<Term, u64> {
        let remainders = self.list_remainders(&self.expand_totals(sum));
        let patient_counts = remainders.iter().map(|entry| entry.1.min_patient_count);
        let patient_count = patient_counts.filter(|&count| count > 0).min();
        let record_counts = remainders.iter().map(|entry| (entry.0, entry.1.record_count));
        record_counts.chain(patient_count.map(|count| (Term::CountPatients, count))).collect()
    }

    /// Replaces each total in `sum` by its parts, and omits the aggregates that add nothing.
    fn expand_totals(&self, sum: &Coefficients) -> Coefficients {
        let mut expanded = Coefficients::new();
        for (&aggregate, coefficient) in sum {
            let parts = &self.aggregates[aggregate].parts;
            if (1..=self.max_part_count).contains(&parts.len()) {
                for (&part, factor) in parts {
                    *expanded.entry(part).or_default() += coefficient * factor;
                }
            } else {
                *expanded.entry(aggregate).or_default() += coefficient;
            }
        }
        expanded.retain(|&aggregate, _| self.aggregates[aggregate].patient_counts[1] > 0);
        let min_magnitude = TOLERANCE * find_max_magnitude(expanded.values().copied());
        expanded.retain(|_, coefficient| coefficient.abs() > min_magnitude);
        expanded
    }

    /// Aggregates of different groups have no record in common, so only those of one group cancel.
    fn list_remainders(&self, sum: &Coefficients) -> Vec<(Term, Remainder)> {
        let has_total = sum.keys().any(|&it| self.aggregates[it].group_index.is_none());
        let get_key = |&(aggregate, _): &(usize, f64)| {
            let Contributors { kind, group_index, .. } = self.aggregates[aggregate];
            (kind, group_index.filter(|_| !has_total))
        };
        let mut addends =
            Vec::from_iter(sum.iter().map(|(&aggregate, &factor)| (aggregate, factor)));
        addends.sort_by_key(get_key);
        let kinds = addends.chunk_by(|left, right| get_key(left).0 == get_key(right).0);
        let remainders = kinds.map(|addends| {
            let groups = addends.chunk_by(|left, right| get_key(left) == get_key(right));
            let groups = Vec::from_iter(groups.map(|addends| self.compute_remainder(addends)));
            let remainder = Remainder {
                record_count: groups.iter().map(|group| group.record_count).sum(),
                min_patient_count: self
                    .unite_counts(groups.iter().map(|group| (group.min_patient_count, false))),
            };
            (get_key(&addends[0]).0, remainder)
        });
        remainders.collect()
    }

    /// `addends` are aggregates of one kind that can have any records in common.
    fn compute_remainder(&self, addends: &[(usize, f64)]) -> Remainder {
        let addends_with_sign = |sign: f64| {
            let side = addends.iter().filter(move |addend| addend.1 * sign > 0.0);
            side.map(|addend| (&self.aggregates[addend.0], addend.1.abs()))
        };
        let total = self.sum_record_counts(addends.iter().copied());
        let unit = find_max_magnitude(addends.iter().map(|addend| addend.1));
        // A record or a patient remains that is in an aggregate of one sign, and in none of the other.
        let (mut weighted_count, mut min_patient_count) = (total.abs(), 1);
        for sign in [1.0, -1.0] {
            let opposite = || addends_with_sign(-sign).map(|addend| addend.0);
            let record_count = opposite().map(|it| it.record_count).sum();
            let patient_count = opposite().map(|it| it.patient_counts[1]).sum();
            for (aggregate, factor) in addends_with_sign(sign) {
                let count = aggregate.record_count.saturating_sub(record_count);
                weighted_count = weighted_count.max(factor * count as f64);
                let count = aggregate.patient_counts[0].saturating_sub(patient_count);
                min_patient_count = min_patient_count.max(count);
            }
        }
        let mut aggregates = addends.iter().map(|addend| &self.aggregates[addend.0]);
        if aggregates.all(|it| it.patient_counts == [it.record_count; 2]) {
            // With one record each, no patient adds more than the coefficients of one sign.
            let max_addend: f64 = addends_with_sign(total).map(|addend| addend.1).sum();
            min_patient_count = min_patient_count.max((total.abs() / max_addend).round() as u64);
        }
        // Two sums of equally many records can differ in just one of them.
        let values = addends.iter().map(|&(index, factor)| factor * self.aggregates[index].value);
        let has_value = self.aggregates[addends[0].0].kind != Term::CountRows
            && values.clone().sum::<f64>().abs() > TOLERANCE * find_max_magnitude(values);
        let record_count = ((weighted_count / unit).round() as u64).max(has_value.into());
        Remainder { record_count, min_patient_count: min_patient_count.min(record_count) }
    }

    fn sum_record_counts(&self, addends: impl Iterator<Item = (usize, f64)>) -> f64 {
        addends.map(|(index, factor)| factor * self.aggregates[index].record_count as f64).sum()
    }
}

/// Returns the common factor of `addends`, or `None` as soon as their quotients cannot be linear.
fn find_factor_of_linear_sum<'a>(
    mut addends: impl Iterator<Item = &'a Product>,
) -> Option<Product> {
    let first = Product { constant: 1.0, ..addends.next()?.clone() };
    // Divisors only accumulate, and with more of them the first quotient has two factors.
    let max_factor_count = 2 * first.exponents.len() + 1;
    addends.try_fold(first, |common, addend| {
        Some(common.find_common_factor(addend)).filter(|it| it.exponents.len() <= max_factor_count)
    })
}

fn find_max_magnitude(coefficients: impl Iterator<Item = f64>) -> f64 {
    coefficients.map(f64::abs).fold(0.0, f64::max)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn sum_of_rates_with_different_divisors_is_abandoned_after_a_few() {
        let create_aggregate = |index| Product::from_factor(Factor::Aggregate(index));
        let rates =
            (0..100).map(|it| create_aggregate(2 * it).divide_by(&create_aggregate(2 * it + 1)));
        let rates = Vec::from_iter(rates);
        let mut addends = rates.iter();
        assert!(find_factor_of_linear_sum(&mut addends).is_none());
        assert!(addends.len() > 90);
    }
}
