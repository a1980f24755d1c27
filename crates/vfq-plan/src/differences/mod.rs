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

use std::collections::{BTreeMap, BTreeSet};

use super::Quantity;
use super::result_group::ResultGroup;
use crate::query::{Operation, Operator, Term};
use crate::term_values::TermValues;

/// A count or a sum, and the index of its filter.
type Aggregate = (Term, Option<usize>);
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
struct Product {
    constant: f64,
    /// No exponent is 0.
    exponents: BTreeMap<Factor, i32>,
}

impl Product {
    fn from_constant(constant: f64) -> Self {
        Self { constant, exponents: BTreeMap::new() }
    }

    fn from_factor(factor: Factor) -> Self {
        Self { constant: 1.0, exponents: [(factor, 1)].into() }
    }

    fn from_aggregate(term: Term, filter_index: Option<usize>) -> Self {
        let build_factor = |term| Self::from_factor(Factor::Aggregate((term, filter_index)));
        let (sum, count) = match term {
            Term::Average(id) => (Term::Sum(id), Term::Count(id)),
            Term::OwnerIdAverage => (Term::OwnerIdSum, Term::CountRows),
            _ => return build_factor(term),
        };
        build_factor(sum).divide_by(&build_factor(count))
    }

    fn multiply_by(self, other: &Self) -> Self {
        Self { constant: self.constant * other.constant, ..self }.add_exponents(other, 1)
    }

    fn divide_by(self, other: &Self) -> Self {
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

/// The formulas of one result group as products.
pub(super) struct Differences<'a> {
    group: &'a ResultGroup<'a>,
    counts_patients: bool,
    /// Indexed like the formulas.
    products: Vec<Product>,
    sums: Vec<Sum>,
}

impl<'a> Differences<'a> {
    pub fn new(group: &'a ResultGroup<'a>, counts_patients: bool) -> Self {
        Self { group, counts_patients, products: Vec::new(), sums: Vec::new() }
    }

    /// Adds the next formula. If it is a sum, returns the numbers of records that remain of it.
    pub fn add_formula(&mut self, operation: &Operation) -> Vec<u64> {
        let sum_index = self.sums.len();
        let product = self.reduce_operation(operation);
        let product = (product.filter(|product| !product.exponents.is_empty()))
            .unwrap_or_else(|| self.evaluate_constant(Term::Formula(self.products.len())));
        self.products.push(product);
        let Some(sum) = self.sums.get(sum_index) else { return Vec::new() };
        let mut record_counts = Vec::from_iter(sum.record_counts.values().copied());
        // A plain `a / n - b / m` repeats no aggregate.
        if sum.has_nonlinear_difference && sum.occurrence_counts.values().any(|&count| count > 1) {
            record_counts.extend(self.list_count_differences(sum));
            for factor in self.list_linear_factors(sum_index) {
                record_counts.extend(self.count_remaining_records(&factor).into_values());
            }
        }
        record_counts
    }

    /// Returns `None` if the value is not computed from counts or sums.
    fn reduce_operation(&mut self, operation: &Operation) -> Option<Product> {
        Some(match *operation {
            Operation::Literal(_)
            | Operation::OrderStatistic { .. }
            | Operation::HistogramSum { .. }
            | Operation::Interpolation { .. }
            | Operation::Apply(..)
            | Operation::Dispersion { .. } => return None,
            Operation::Filter { aggregate, filter_index } => {
                Product::from_aggregate(aggregate, Some(filter_index))
            }
            Operation::Cast(operand, _)
            | Operation::RoundToSingle(operand)
            | Operation::Round(operand, _)
            | Operation::RoundAsDecimal(operand, _) => self.get_product(operand),
            Operation::Case(ref branches) => {
                self.get_product(self.group.select_branch(branches).ok()??)
            }
            Operation::Arithmetic(operator, left, right) => {
                let [left_value, right_value] =
                    [left, right].map(|term| self.evaluate_constant(term).constant);
                let sign = if operator == Operator::Subtract { -1.0 } else { 1.0 };
                let is_difference = sign * left_value * right_value < 0.0;
                let (left, right) = (self.get_product(left), self.get_product(right));
                match operator {
                    Operator::Multiply => left.multiply_by(&right),
                    Operator::Divide => left.divide_by(&right),
                    Operator::Add => self.add_products([left, right], is_difference),
                    Operator::Subtract => self.add_products(
                        [left, Product { constant: -right.constant, ..right }],
                        is_difference,
                    ),
                    Operator::Midpoint => self
                        .add_products([left, right], is_difference)
                        .divide_by(&Product::from_constant(2.0)),
                }
            }
        })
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
            let mut add_aggregate = |(&aggregate, coefficient): (&Aggregate, &f64)| {
                *sum.coefficients.entry(aggregate).or_default() += addend.constant * coefficient;
            };
            match addend.exponents.keys().next() {
                Some(Factor::Aggregate(aggregate)) => add_aggregate((aggregate, &1.0)),
                Some(&Factor::Sum(index)) => {
                    sum.offset += addend.constant * self.sums[index].offset;
                    self.sums[index].coefficients.iter().for_each(add_aggregate)
                }
                None => sum.offset += addend.constant,
            }
        }
        sum.record_counts = self.count_remaining_records(&sum.coefficients);
        self.sums.push(Sum { addends: addends.into(), ..sum });
        common.multiply_by(&Product::from_factor(Factor::Sum(self.sums.len() - 1)))
    }

    /// Returns the differences between consecutive record counts of one kind within `sum`.
    fn list_count_differences(&self, sum: &Sum) -> Vec<u64> {
        let counts = sum.occurrence_counts.keys().flat_map(|&factor| match factor {
            Factor::Aggregate(aggregate) => {
                self.count_remaining_records(&[(aggregate, 1.0)].into())
            }
            Factor::Sum(index) => self.sums[index].record_counts.clone(),
        });
        let counts = BTreeSet::from_iter(counts);
        let pairs = counts.iter().zip(counts.iter().skip(1));
        pairs.filter(|(low, high)| low.0 == high.0).map(|(low, high)| high.1 - low.1).collect()
    }

    /// Counts cancel each other, and so do the sums of one attribute. Returns a number for each of
    /// these kinds, in units of its greatest coefficient.
    fn count_remaining_records(&self, sum: &Coefficients) -> BTreeMap<Term, u64> {
        // The total, the greatest coefficient and the number of aggregates of each kind.
        let mut kinds = BTreeMap::<Term, (f64, f64, usize)>::new();
        for (&(term, filter_index), coefficient) in sum {
            let kind = if matches!(term, Term::Count(_)) { Term::CountRows } else { term };
            let record_count = self.group.get_total(term, filter_index).non_null_count;
            // Many remaining records can belong to few remaining patients.
            let source = (filter_index, Quantity::for_term(term, &self.group.plan.schema));
            let patients = (self.counts_patients && kind != Term::CountPatients)
                .then(|| (Term::CountPatients, self.group.count_patients(source, record_count)));
            for (kind, record_count) in [(kind, record_count)].into_iter().chain(patients) {
                if record_count == 0 {
                    continue;
                }
                let (total, max_coefficient, aggregate_count) = kinds.entry(kind).or_default();
                *total += coefficient * record_count as f64;
                *max_coefficient = max_coefficient.max(coefficient.abs());
                *aggregate_count += 1;
            }
        }
        let count_records = |(total, unit, _): (f64, f64, _)| (total / unit).abs().round() as u64;
        // Nothing cancels in the difference of two attributes' sums.
        let reads_patients = sum.keys().any(|&(term, _)| term == Term::CountPatients);
        let has_records = self.counts_patients
            && kinds.values().any(|&it| count_records(it) > 0 && (reads_patients || it.2 > 1));
        let counts = kinds.into_iter().map(|(kind, totals)| {
            // Records that remain when the patients cancel can all belong to one patient.
            let min_count = u64::from(kind == Term::CountPatients && has_records);
            (kind, count_records(totals).max(min_count))
        });
        counts.collect()
    }

    fn get_product(&self, term: Term) -> Product {
        match term {
            Term::Formula(index) => self.products[index].clone(),
            Term::Key(_) | Term::Constant { .. } => self.evaluate_constant(term),
            _ => Product::from_aggregate(term, None),
        }
    }

    fn evaluate_constant(&self, term: Term) -> Product {
        let value = self.group.evaluate_term(term).ok().and_then(|cell| cell.to_float());
        Product::from_constant(value.unwrap_or(0.0))
    }
}
