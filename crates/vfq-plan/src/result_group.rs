//! Evaluates terms and conditions in one result group.

use std::cell::OnceCell;
use std::collections::BTreeMap;

use super::arithmetic::{apply_operator, cast_cell, round_as_decimal, round_cell};
use super::differences::Differences;
use super::histogram::ValueRange;
use super::{BoundPlan, Quantity, Source};
use crate::query::{Formula, HavingColumn, Operation, Rank, Term};
use crate::table::Cell;
use vfq_core::aggregate::MeasureTotal;
use vfq_core::predicate::Predicate;
use vfq_core::value::Value;

/// The totals of one result group.
#[derive(Default)]
pub(super) struct Totals<'a> {
    /// A list, because a million groups cannot each afford the nodes of a map.
    measures: Vec<(Source, QuantityTotal)>,
    /// For each [`Quantity::Histogram`], the count of each key of its attribute.
    pub histograms: BTreeMap<Source, BTreeMap<&'a Value, u64>>,
}

/// The total of one quantity other than a histogram.
#[derive(Clone, Copy, Default)]
pub(super) struct QuantityTotal {
    /// The sum of [`Quantity::Rows`] is that of `owner_id` if the query aggregates it. Any other
    /// quantity that only counts has a sum of 0.
    pub total: MeasureTotal,
    /// For a [`Quantity::Measure`], the total of the absolute values of the owners' sums.
    pub absolute_sum: i128,
}

impl Totals<'_> {
    pub fn get_measure(&self, source: Source) -> QuantityTotal {
        let entry = self.measures.iter().find(|entry| entry.0 == source);
        entry.map(|entry| entry.1).unwrap_or_default()
    }

    pub fn get_measure_mut(&mut self, source: Source) -> &mut QuantityTotal {
        let index = self.measures.iter().position(|entry| entry.0 == source);
        match index {
            Some(index) => &mut self.measures[index].1,
            None => {
                self.measures.reserve_exact(1);
                &mut self.measures.push_mut((source, QuantityTotal::default())).1
            }
        }
    }
}

/// The reason that a term has no value in a group.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum TermError {
    /// A number is outside the range of its type.
    Overflow,
    /// An order statistic lies in one of [`ResultGroup::coarse_ranges`].
    CoarseHistogram,
}

/// One result group, with the value of each formula.
pub(super) struct ResultGroup<'a> {
    pub plan: &'a BoundPlan,
    pub keys: &'a [Value],
    pub totals: Totals<'a>,
    /// An error counts only once the value is used, because `CASE` may guard the formula.
    formulas: Vec<Result<Cell, TermError>>,
    /// The ranges with several values that hold an order statistic, each with its histogram's index.
    pub coarse_ranges: Vec<(usize, ValueRange)>,
    /// The same for the values next to those statistics.
    pub nearby_ranges: Vec<(usize, ValueRange)>,
}

impl<'a> ResultGroup<'a> {
    pub fn new(plan: &'a BoundPlan, keys: &'a [Value], totals: Totals<'a>) -> Self {
        let mut group = Self {
            plan,
            keys,
            totals,
            formulas: Vec::new(),
            coarse_ranges: Vec::new(),
            nearby_ranges: Vec::new(),
        };
        for formula in &plan.query.formulas {
            let cell = group.evaluate_formula(formula);
            group.formulas.push(cell);
        }
        group
    }

    pub fn evaluate_term(&self, term: Term) -> Result<Cell, TermError> {
        self.evaluate_filtered_term(term, None)
    }

    pub fn evaluate_condition(
        &self,
        condition: &Predicate<HavingColumn>,
    ) -> Result<bool, TermError> {
        let evaluate_column = |column| match column {
            HavingColumn::Value(term) => {
                self.evaluate_term(term)?.to_value().ok_or(TermError::Overflow)
            }
            HavingColumn::Difference(left, right) => {
                let ordering = self.evaluate_term(left)?.compare(&self.evaluate_term(right)?);
                Ok(ordering.map_or(Value::Null, |sign| Value::Integer(sign as i64)))
            }
        };
        let first_error = OnceCell::new();
        let evaluate_assuming = |default| {
            condition.evaluate(&|column, set| {
                let value = evaluate_column(column).map_err(|error| first_error.set(error));
                value.map_or(default, |value| set.contains(&value))
            })
        };
        // A predicate has no negation, so an error is irrelevant if both defaults give one result.
        let holds = evaluate_assuming(false);
        match first_error.get() {
            Some(&error) if evaluate_assuming(true) != holds => Err(error),
            _ => Ok(holds),
        }
    }

    /// Returns, for each of `terms`, the number of records that decides whether it is masked.
    pub fn count_records(&self, terms: impl Iterator<Item = Term>) -> Vec<u64> {
        let (mut differences, mut formula_counts) = (Differences::new(self), Vec::<u64>::new());
        for Formula { operation, .. } in &self.plan.query.formulas {
            let counts = self.list_record_counts(operation, &formula_counts).into_iter();
            let counts = counts.chain(differences.add_formula(operation));
            formula_counts.push(counts.filter(|&count| count > 0).min().unwrap_or(0));
        }
        terms.map(|term| self.get_record_count(term, &formula_counts)).collect()
    }

    /// Returns the histogram and the key of `formula`, if it is a minimum (false) or a maximum (true).
    pub fn find_extreme(&self, formula: &Formula) -> Option<(Source, &'a Value, bool)> {
        match formula.operation {
            Operation::OrderStatistic {
                attribute,
                rank: rank @ (Rank::MIN | Rank::MAX),
                filter_index,
            } => {
                let (source, is_maximum) =
                    ((filter_index, Quantity::Histogram(attribute)), rank == Rank::MAX);
                let mut keys = self.totals.histograms.get(&source)?.keys();
                let key = if is_maximum { keys.next_back() } else { keys.next() };
                Some((source, *key?, is_maximum))
            }
            _ => None,
        }
    }

    pub fn evaluate_filtered_term(
        &self,
        term: Term,
        filter_index: Option<usize>,
    ) -> Result<Cell, TermError> {
        let schema = &self.plan.schema;
        let MeasureTotal { non_null_count, sum } = self.get_total(term, filter_index);
        let cell_type = self.plan.query.get_cell_type(term, schema);
        Ok(match term {
            Term::Formula(index) => self.formulas[index].clone()?,
            Term::Key(index) => cell_type.convert_value(&self.keys[index]),
            Term::Constant { unscaled, .. } => cell_type.build_cell(unscaled),
            Term::CountRows | Term::Count(_) => Cell::Integer(non_null_count.into()),
            _ if non_null_count == 0 => Cell::Null,
            Term::Sum(_) | Term::OwnerIdSum => cell_type.build_cell(sum),
            Term::OwnerIdAverage => Cell::Float(sum as f64 / non_null_count as f64),
            Term::Average(id) => {
                let scale = schema[id.index()].value_type.numeric_scale().unwrap_or(0);
                Cell::Float(sum as f64 / (non_null_count as f64 * 10f64.powi(scale.into())))
            }
        })
    }

    fn evaluate_formula(&mut self, formula: &Formula) -> Result<Cell, TermError> {
        let cell_type = formula.cell_type;
        let cell = match formula.operation {
            Operation::Literal(ref value) => Some(cell_type.convert_value(value)),
            Operation::Filter { aggregate, filter_index } => {
                Some(self.evaluate_filtered_term(aggregate, Some(filter_index))?)
            }
            Operation::OrderStatistic { attribute, rank, filter_index } => {
                let source = (filter_index, Quantity::Histogram(attribute));
                let Some(counts) = self.totals.histograms.get(&source) else {
                    return Ok(Cell::Null);
                };
                let index =
                    self.plan.keys.find_histogram(source).expect("the counts have a histogram");
                let histogram = &self.plan.keys.histograms[index];
                let value = histogram.find_value(counts, rank).map_err(|range| {
                    self.coarse_ranges.push((index, range));
                    let nearby = histogram.list_nearby_ranges(counts, rank);
                    self.nearby_ranges.extend(nearby.map(|range| (index, range)));
                    TermError::CoarseHistogram
                })?;
                Some(cell_type.convert_value(&value))
            }
            Operation::Arithmetic(operator, left, right) => {
                let (left, right) = (self.evaluate_term(left)?, self.evaluate_term(right)?);
                apply_operator(operator, &left, &right, cell_type)
            }
            Operation::Cast(operand, ref range) => {
                cast_cell(&self.evaluate_term(operand)?, cell_type).filter(|cell| {
                    cell.to_decimal().is_none_or(|(stored, _)| range.contains(&stored))
                })
            }
            Operation::Round(operand, digits) => {
                round_cell(&self.evaluate_term(operand)?, digits.into(), cell_type)
            }
            Operation::RoundAsDecimal(operand, digits) => {
                round_as_decimal(&self.evaluate_term(operand)?, digits.into(), cell_type)
            }
            Operation::Case(ref branches) => match self.select_branch(branches)? {
                Some(result) => cast_cell(&self.evaluate_term(result)?, cell_type),
                None => Some(Cell::Null),
            },
        };
        cell.ok_or(TermError::Overflow)
    }

    pub fn select_branch(
        &self,
        branches: &[(Predicate<HavingColumn>, Term)],
    ) -> Result<Option<Term>, TermError> {
        for (condition, result) in branches {
            if self.evaluate_condition(condition)? {
                return Ok(Some(*result));
            }
        }
        Ok(None)
    }

    /// Returns the record count of each aggregated value that `operation` reads.
    fn list_record_counts(&self, operation: &Operation, formula_counts: &[u64]) -> Vec<u64> {
        match *operation {
            Operation::Filter { aggregate, filter_index } => {
                vec![self.get_total(aggregate, Some(filter_index)).non_null_count]
            }
            Operation::OrderStatistic { attribute, filter_index, .. } => {
                let counts =
                    self.totals.histograms.get(&(filter_index, Quantity::Histogram(attribute)));
                Vec::from_iter(counts.map(|counts| counts.values().sum()))
            }
            _ => (operation.list_operands().into_iter())
                .filter(|term| !matches!(term, Term::Key(_) | Term::Constant { .. }))
                .map(|term| self.get_record_count(term, formula_counts))
                .collect(),
        }
    }

    fn get_record_count(&self, term: Term, formula_counts: &[u64]) -> u64 {
        match term {
            Term::Formula(index) => formula_counts[index],
            _ => self.get_total(term, None).non_null_count,
        }
    }

    pub fn get_total(&self, term: Term, filter_index: Option<usize>) -> MeasureTotal {
        let quantity = Quantity::for_term(term, &self.plan.schema);
        self.totals.get_measure((filter_index, quantity)).total
    }
}
