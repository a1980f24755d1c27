//! Evaluates terms and conditions in one result group.

use std::collections::BTreeMap;

use vfq_core::aggregate::MeasureTotal;
use vfq_core::ids::AttributeId;
use vfq_core::value::Value;

use super::differences::Differences;
use super::histogram::Histogram;
use super::record_counts::{GroupTraces, TermTraces, mask_error};
use super::term_values::{TermError, TermValues};
use super::{BoundPlan, Quantity, Source};
use crate::cell::{Cell, CellType};
use crate::query::{Formula, Operation, Query, QueryColumn, Rank, Term};
use crate::resolution::ValueRange;

/// The totals of one result group.
pub(super) struct Totals<'a> {
    /// A list, because a million groups cannot each afford the nodes of a map.
    measures: Vec<(Source, QuantityTotal)>,
    /// For each [`Quantity::Histogram`], the count of each key of its attribute.
    pub histograms: BTreeMap<Source, BTreeMap<&'a Value, u64>>,
}

/// The total of one quantity other than a histogram.
#[derive(Clone, Copy, Default)]
pub(super) struct QuantityTotal {
    /// The sum of [`Quantity::Rows`] is that of `owner_id` if the query aggregates it, and that of a
    /// count of patients is its number of rows. Any other quantity that only counts has a sum of 0.
    pub total: MeasureTotal,
    /// For a [`Quantity::Measure`], the total of the absolute values of the owners' sums.
    pub absolute_sum: i128,
    /// The total of the subqueries that are subtracted from the count.
    pub subtracted_count: u64,
    /// For a count of patients, the most that one group of a scan has. For a histogram of a patient
    /// scan, the same among the groups of values other than 0.
    pub max_cell_count: u64,
}

impl Totals<'_> {
    pub fn with_capacity(source_count: usize) -> Self {
        Self { measures: Vec::with_capacity(source_count), histograms: BTreeMap::new() }
    }

    pub fn get_measure(&self, source: Source) -> QuantityTotal {
        let entry = self.measures.iter().find(|entry| entry.0 == source);
        entry.map(|entry| entry.1).unwrap_or_default()
    }

    /// Returns whether a scan has summed values of `attribute` other than 0.
    pub fn has_sum(&self, attribute: AttributeId) -> bool {
        let is_sum = |source: Source| source.1 == Quantity::Measure(attribute);
        self.measures.iter().any(|&(source, total)| is_sum(source) && total.total.sum != 0)
    }

    pub fn get_measure_mut(&mut self, source: Source) -> &mut QuantityTotal {
        let index = self.measures.iter().position(|entry| entry.0 == source);
        match index {
            Some(index) => &mut self.measures[index].1,
            None => &mut self.measures.push_mut((source, QuantityTotal::default())).1,
        }
    }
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
            formulas: Vec::with_capacity(plan.query.formulas.len()),
            coarse_ranges: Vec::new(),
            nearby_ranges: Vec::new(),
        };
        for formula in &plan.query.formulas {
            let cell = group.evaluate_formula(formula);
            group.formulas.push(cell);
        }
        let Query { formulas, min_cell_count, .. } = &*plan.query;
        if *min_cell_count > 1 && group.formulas.contains(&Err(TermError::DivisionByZero)) {
            let traces = GroupTraces::new(&group, 0, &mut Differences::new(plan));
            let counts =
                Vec::from_iter((0..formulas.len()).map(|it| traces.get_count(Term::Formula(it))));
            for (index, count) in counts.into_iter().enumerate() {
                if group.formulas[index] == Err(TermError::DivisionByZero) {
                    let result = group.apply_operation(&formulas[index]);
                    group.formulas[index] = mask_error(result, count, *min_cell_count);
                }
            }
        }
        group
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
            Term::Column { .. } => unreachable!("binding rejects a column of an outer SELECT"),
            Term::CountRows | Term::CountPatients | Term::Count(_) => {
                Cell::Integer(non_null_count.into())
            }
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
        match formula.operation {
            Operation::Filter { aggregate, filter_index } => {
                self.evaluate_filtered_term(aggregate, Some(filter_index))
            }
            Operation::OrderStatistic { attribute, rank, filter_index } => {
                let source = (filter_index, Quantity::Histogram(attribute));
                let Some((histogram, counts)) = self.find_histogram(source) else {
                    return Ok(Cell::Null);
                };
                let value = histogram.find_value(counts, rank).map_err(|range| {
                    (range, Vec::from_iter(histogram.list_nearby_ranges(counts, rank)))
                });
                let value = value.map_err(|(range, nearby_ranges)| {
                    let index = self.plan.keys.find_histogram(source).expect("it was found above");
                    self.coarse_ranges.push((index, range));
                    self.nearby_ranges
                        .extend(nearby_ranges.into_iter().map(|range| (index, range)));
                    TermError::CoarseHistogram
                })?;
                Ok(formula.cell_type.convert_value(&value))
            }
            Operation::HistogramSum { attribute, filter_index } => {
                let source = (filter_index, Quantity::Histogram(attribute));
                let Some((_, counts)) = self.find_histogram(source) else { return Ok(Cell::Null) };
                let products = counts.iter().filter_map(|(value, &count)| {
                    Some(i128::from(value.as_integer()?) * i128::from(count))
                });
                Ok(formula.cell_type.build_cell(products.sum()))
            }
            Operation::Dispersion { attribute, dispersion, filter_index } => {
                let source = (filter_index, Quantity::Histogram(attribute));
                let Some((histogram, counts)) = self.find_histogram(source) else {
                    return Ok(Cell::Null);
                };
                let column = QueryColumn::Attribute(attribute);
                let value_type = CellType::from(column.get_type(&self.plan.schema));
                let grouping = &histogram.groupings[&column];
                let values = counts.iter().filter_map(|(key, &count)| {
                    Some((value_type.convert_value(&grouping.find_start(key)).to_float()?, count))
                });
                dispersion.compute(values).ok_or(TermError::Overflow)
            }
            _ => self.apply_operation(formula),
        }
    }

    /// Returns the histogram of `source` and the count of each key, unless the group has no value.
    fn find_histogram(&self, source: Source) -> Option<(&Histogram, &BTreeMap<&'a Value, u64>)> {
        let histogram = &self.plan.keys.histograms[self.plan.keys.find_histogram(source)?];
        Some((histogram, self.totals.histograms.get(&source)?))
    }

    pub fn get_total(&self, term: Term, filter_index: Option<usize>) -> MeasureTotal {
        let quantity = Quantity::for_term(term, &self.plan.schema);
        let QuantityTotal { total, subtracted_count, .. } =
            self.totals.get_measure((filter_index, quantity));
        // Only false contributions can make the difference negative.
        MeasureTotal {
            non_null_count: total.non_null_count.saturating_sub(subtracted_count),
            ..total
        }
    }
}

impl TermValues for ResultGroup<'_> {
    fn evaluate_term(&self, term: Term) -> Result<Cell, TermError> {
        self.evaluate_filtered_term(term, None)
    }
}
