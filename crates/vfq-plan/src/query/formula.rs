//! Values of a result group other than its keys and its plain aggregates.

use std::ops::RangeInclusive;

use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::value::Value;

use super::{HavingColumn, ScalarFunction, Term};
use crate::cell::{Cell, CellType};

/// One step of a computation. Its operands can be earlier formulas of the query, but no later ones.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Formula {
    /// What is computed.
    pub operation: Operation,
    /// The type of the result.
    pub cell_type: CellType,
}

/// What a [`Formula`] computes. A `filter_index` is an index into `Query::aggregate_filters`.
#[derive(Debug, Clone, PartialEq, Eq)]
#[allow(missing_docs, reason = "the variants' descriptions name their fields")]
pub enum Operation {
    /// A stored value of the formula's type.
    Literal(Value),
    /// A count, sum or average `aggregate` over the rows that satisfy a filter.
    Filter { aggregate: Term, filter_index: usize },
    /// The value with `rank` among the non-NULL values of `attribute`.
    OrderStatistic { attribute: AttributeId, rank: Rank, filter_index: Option<usize> },
    /// The `dispersion` of the non-NULL values of `attribute`.
    Dispersion { attribute: AttributeId, dispersion: Dispersion, filter_index: Option<usize> },
    /// The sum of the non-NULL values of `attribute`, from a histogram of patients.
    HistogramSum { attribute: AttributeId, filter_index: Option<usize> },
    /// The quantile of `parts` among `count` values, which lies between the two `neighbors`.
    Interpolation { neighbors: [Term; 2], count: Term, parts: u64 },
    /// A function of a text or a date.
    Apply(ScalarFunction, Term),
    /// The 32-bit float that is nearest to a number.
    RoundToSingle(Term),
    /// An operator on two numbers.
    Arithmetic(Operator, Term, Term),
    /// A number in the formula's type. The stored integer of an exact type must be in the range.
    Cast(Term, RangeInclusive<i128>),
    /// A number rounded to this many fractional digits, with ties away from zero.
    Round(Term, i8),
    /// Like `Round`, for the first 15 significant digits of a double, as in PostgreSQL.
    RoundAsDecimal(Term, i8),
    /// The result of the first branch whose condition holds, in the formula's type, or NULL.
    Case(Vec<(Predicate<HavingColumn>, Term)>),
}

/// An operator on two numbers. Its result is NULL if either is.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Operator {
    /// `+`.
    Add,
    /// `-`.
    Subtract,
    /// `*`.
    Multiply,
    /// `/`, always in floating point.
    Divide,
    /// Like `Divide`, but a divisor of 0 is an error, as in PostgreSQL.
    CheckedDivide,
    /// Half of the sum. An exact result is rounded toward zero.
    Midpoint,
}

/// A position among sorted values.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Rank {
    /// The first value at or below which this many of [`Rank::PARTS`] parts of the values are.
    Quantile(u64),
    /// The middle value, or the greater of the two middle values.
    UpperMedian,
    /// The value at or below the interpolated quantile of this many parts.
    Below(u64),
    /// The value at or above it.
    Above(u64),
}

/// A variance or a standard deviation.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Dispersion {
    /// Whether the divisor is one less than the number of values.
    pub is_sample: bool,
    /// Whether the result is the square root of the variance.
    pub is_deviation: bool,
}

impl Dispersion {
    /// Each of `values` has the number of its occurrences. Returns `None` on overflow.
    pub(crate) fn compute(self, values: impl Iterator<Item = (f64, u64)> + Clone) -> Option<Cell> {
        let total_count = values.clone().map(|(_, count)| count as f64).sum::<f64>();
        let divisor = total_count - f64::from(u8::from(self.is_sample));
        let Some((origin, _)) = values.clone().next().filter(|_| divisor > 0.0) else {
            return Some(Cell::Null);
        };
        // Offsets from one of the values are exact if all are equal, so their variance is 0.
        let offsets = values.map(|(value, count)| (value - origin, count as f64));
        let mean = offsets.clone().map(|(offset, count)| offset * count).sum::<f64>() / total_count;
        let variance =
            offsets.map(|(offset, count)| count * (offset - mean).powi(2)).sum::<f64>() / divisor;
        let result = if self.is_deviation { variance.sqrt() } else { variance };
        result.is_finite().then_some(Cell::Float(result))
    }
}

impl Operation {
    /// Returns the terms whose values the operation reads.
    pub fn list_operands(&self) -> Vec<Term> {
        match self {
            Self::Literal(_)
            | Self::Filter { .. }
            | Self::OrderStatistic { .. }
            | Self::HistogramSum { .. }
            | Self::Dispersion { .. } => Vec::new(),
            Self::Interpolation { neighbors: [low, high], count, .. } => vec![*low, *high, *count],
            Self::Apply(_, operand) | Self::RoundToSingle(operand) => vec![*operand],
            Self::Arithmetic(_, left, right) => vec![*left, *right],
            Self::Cast(operand, _) | Self::Round(operand, _) | Self::RoundAsDecimal(operand, _) => {
                vec![*operand]
            }
            Self::Case(branches) => {
                let tests = branches.iter().flat_map(|(condition, _)| condition.columns());
                let results = branches.iter().map(|&(_, result)| result);
                tests.flat_map(HavingColumn::terms).chain(results).collect()
            }
        }
    }
}

impl Rank {
    /// The denominator of a quantile.
    pub const PARTS: u64 = 10u64.pow(18);
    /// The least value.
    pub const MIN: Self = Self::Quantile(0);
    /// The middle value, or the smaller of the two middle values.
    pub const LOWER_MEDIAN: Self = Self::Quantile(Self::PARTS / 2);
    /// The greatest value.
    pub const MAX: Self = Self::Quantile(Self::PARTS);

    /// Returns the index of the position among `value_count` ascending values.
    pub fn find_index(self, value_count: u64) -> u64 {
        match self {
            Self::Quantile(parts) => {
                let count =
                    (u128::from(value_count) * u128::from(parts)).div_ceil(Self::PARTS.into());
                (count as u64).saturating_sub(1)
            }
            Self::UpperMedian => value_count / 2,
            Self::Below(parts) => Self::locate_quantile(parts, value_count).floor() as u64,
            Self::Above(parts) => Self::locate_quantile(parts, value_count).ceil() as u64,
        }
    }

    /// Returns the fractional index of the interpolated quantile of `parts`.
    pub(crate) fn locate_quantile(parts: u64, value_count: u64) -> f64 {
        value_count.saturating_sub(1) as f64 * (parts as f64 / Self::PARTS as f64)
    }
}
