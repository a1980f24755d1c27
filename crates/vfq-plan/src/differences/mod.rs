//! Finds the number of records that remain when aggregates are added and subtracted.
//!
//! The difference of two large aggregates can describe a few records, however it is scaled or
//! spelled. So each sum is reduced to a common factor times a linear combination of aggregates:
//! `100 - 100 * part / total` is `100 / total * (total - part)`. The same combination of the
//! aggregates' record counts is the record count of the sum.
//!
//! A difference without that form can still be a multiple of one, as `a * a - b * b` is of `a - b`.
//! If it repeats an aggregate, it is taken to reveal the difference of any two of its counts,
//! and any difference of more counts that is a factor of it.

mod linear_factors;
mod remainders;

use std::collections::{BTreeMap, BTreeSet};

pub(super) use self::remainders::Contributors;
use crate::BoundPlan;
use crate::query::{Operator, Term};

/// An index into [`Differences::aggregates`].
type Aggregate = usize;
/// The coefficient of each aggregate in a sum. Constant and nonlinear addends are omitted.
type Coefficients = BTreeMap<Aggregate, f64>;

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Factor {
    Aggregate(Aggregate),
    /// The sum with this index into [`Differences::sums`].
    Sum(usize),
}

/// The result of an addition or a subtraction, without the addends' common factor.
#[derive(Default)]
struct Sum {
    addends: Vec<Product>,
    /// The total of the constant addends, including those of the sums that are addends.
    offset: f64,
    coefficients: Coefficients,
    /// The number of records that remain of each kind of aggregate.
    record_counts: BTreeMap<Term, u64>,
    /// How often each factor occurs in the addends and in the sums within them.
    occurrence_counts: BTreeMap<Factor, u32>,
    /// Whether this sum or one within it has an addend that is not linear.
    is_nonlinear: bool,
    /// Whether such a sum has addends of opposite signs.
    has_nonlinear_difference: bool,
}

/// A value as a constant times powers of factors, apart from rounding.
#[derive(Clone)]
pub(super) struct Product {
    constant: f64,
    /// No exponent is 0.
    exponents: BTreeMap<Factor, i32>,
}

impl Product {
    pub fn from_constant(constant: f64) -> Self {
        Self { constant, exponents: BTreeMap::new() }
    }

    fn from_factor(factor: Factor) -> Self {
        Self { constant: 1.0, exponents: [(factor, 1)].into() }
    }

    pub fn is_constant(&self) -> bool {
        self.exponents.is_empty()
    }

    fn multiply_by(self, other: &Self) -> Self {
        Self { constant: self.constant * other.constant, ..self }.add_exponents(other, 1)
    }

    pub fn divide_by(self, other: &Self) -> Self {
        Self { constant: self.constant / other.constant, ..self }.add_exponents(other, -1)
    }

    fn add_exponents(mut self, other: &Self, sign: i32) -> Self {
        for (&factor, addend) in &other.exponents {
            let exponent = self.exponents.entry(factor).or_default();
            *exponent = exponent.saturating_add(addend.saturating_mul(sign));
        }
        self.exponents.retain(|_, exponent| *exponent != 0);
        self
    }

    /// Returns the product of each factor to the lesser of its two exponents.
    fn find_common_factor(&self, other: &Self) -> Self {
        let factors = BTreeSet::from_iter(self.exponents.keys().chain(other.exponents.keys()));
        let exponents = factors.into_iter().map(|factor| {
            let get_exponent = |product: &Self| product.exponents.get(factor).copied().unwrap_or(0);
            (*factor, get_exponent(self).min(get_exponent(other)))
        });
        Self {
            constant: 1.0,
            exponents: exponents.filter(|&(_, exponent)| exponent != 0).collect(),
        }
    }

    fn is_linear(&self) -> bool {
        self.exponents.is_empty() || self.exponents.values().eq([&1])
    }
}

/// The factors of the products of one result group, or of all if an outer `SELECT` reads them.
pub(super) struct Differences {
    /// That of the query, with which the formulas of an outer `SELECT` compare their counts.
    pub min_cell_count: u64,
    counts_patients: bool,
    /// Whether no patient is in two result groups.
    are_groups_disjoint: bool,
    /// See [`Self::set_row_count`].
    max_part_count: usize,
    aggregates: Vec<Contributors>,
    sums: Vec<Sum>,
}

impl Differences {
    pub fn new(plan: &BoundPlan) -> Self {
        let counts_patients = plan.counts_patients();
        let are_groups_disjoint =
            !counts_patients || plan.row_scans.iter().all(|bound| bound.scan.groups.is_empty());
        let (aggregates, sums) = (Vec::new(), Vec::new());
        let min_cell_count = plan.query.min_cell_count;
        Self {
            min_cell_count,
            counts_patients,
            are_groups_disjoint,
            max_part_count: 0,
            aggregates,
            sums,
        }
    }

    pub fn add_aggregate(&mut self, contributors: Contributors) -> Product {
        self.aggregates.push(contributors);
        Product::from_factor(Factor::Aggregate(self.aggregates.len() - 1))
    }

    /// Returns the result, and if that is a sum, the numbers of records that remain of it.
    /// `is_difference` says whether its addends have opposite signs.
    pub fn apply_operator(
        &mut self,
        operator: Operator,
        [left, right]: [Product; 2],
        is_difference: bool,
    ) -> (Product, Vec<u64>) {
        let sum_index = self.sums.len();
        let product = match operator {
            Operator::Multiply => left.multiply_by(&right),
            Operator::Divide | Operator::CheckedDivide => left.divide_by(&right),
            Operator::Add => self.add_products([left, right], is_difference),
            Operator::Subtract => self.add_products(
                [left, Product { constant: -right.constant, ..right }],
                is_difference,
            ),
            Operator::Midpoint => self
                .add_products([left, right], is_difference)
                .divide_by(&Product::from_constant(2.0)),
        };
        let Some(sum) = self.sums.get(sum_index) else { return (product, Vec::new()) };
        let mut record_counts = Vec::from_iter(sum.record_counts.values().copied());
        // A plain `a / n - b / m` repeats no aggregate.
        if sum.has_nonlinear_difference && sum.occurrence_counts.values().any(|&count| count > 1) {
            record_counts.extend(self.list_count_differences(sum));
            for factor in self.list_linear_factors(sum_index) {
                record_counts.extend(self.count_remaining_records(&factor).into_values());
            }
        }
        (product, record_counts)
    }

    fn add_products(&mut self, addends: [Product; 2], is_difference: bool) -> Product {
        let [left, right] = &addends;
        let common = left.find_common_factor(right);
        if left.exponents == right.exponents {
            return Product { constant: left.constant + right.constant, ..common };
        }
        let quotients = addends.clone().map(|addend| addend.divide_by(&common));
        let (common, addends) = if quotients.iter().all(Product::is_linear) {
            (common, quotients)
        } else {
            (Product::from_constant(1.0), addends)
        };
        let mut sum =
            Sum { is_nonlinear: !addends.iter().all(Product::is_linear), ..Sum::default() };
        for (&factor, exponent) in addends.iter().flat_map(|addend| &addend.exponents) {
            let mut add_occurrences = |(&factor, count): (&Factor, &u32)| {
                let total = sum.occurrence_counts.entry(factor).or_default();
                *total = total.saturating_add(count.saturating_mul(exponent.unsigned_abs()));
            };
            add_occurrences((&factor, &1));
            if let Factor::Sum(index) = factor {
                let inner = &self.sums[index];
                inner.occurrence_counts.iter().for_each(add_occurrences);
                sum.is_nonlinear |= inner.is_nonlinear;
                sum.has_nonlinear_difference |= inner.has_nonlinear_difference;
            }
        }
        sum.has_nonlinear_difference |= sum.is_nonlinear && is_difference;
        for addend in addends.iter().filter(|addend| addend.is_linear()) {
            sum.offset += self.add_coefficients(addend, &mut sum.coefficients);
        }
        sum.record_counts = self.count_remaining_records(&sum.coefficients);
        self.sums.push(Sum { addends: addends.into(), ..sum });
        common.multiply_by(&Product::from_factor(Factor::Sum(self.sums.len() - 1)))
    }

    /// Returns the differences between consecutive record counts of one kind within `sum`.
    fn list_count_differences(&self, sum: &Sum) -> Vec<u64> {
        let counts = sum.occurrence_counts.keys().flat_map(|&factor| match factor {
            Factor::Aggregate(aggregate) => {
                let Contributors { kind, record_count, patient_counts, .. } =
                    self.aggregates[aggregate];
                let counts = [(kind, record_count), (Term::CountPatients, patient_counts[0])];
                counts.into_iter().filter(|count| count.1 > 0).collect()
            }
            Factor::Sum(index) => self.sums[index].record_counts.clone(),
        });
        let counts = counts.filter(|count| self.counts_patients || count.0 != Term::CountPatients);
        let counts = BTreeSet::from_iter(counts);
        let pairs = counts.iter().zip(counts.iter().skip(1));
        pairs.filter(|(low, high)| low.0 == high.0).map(|(low, high)| high.1 - low.1).collect()
    }
}
