//! Traces the values of one result group to the totals of its scans.

use std::collections::BTreeMap;

use vfq_core::ids::AttributeId;
use vfq_core::schema::ValueType;

use super::{Form, Signature, Sources, TermTraces, Trace};
use crate::Source;
use crate::cell::Cell;
use crate::differences::{Contributors, Differences, Product};
use crate::query::{DerivedColumn, Operation, Term};
use crate::result_group::ResultGroup;
use crate::subquery::Quantity;
use crate::table::ResultRow;
use crate::term_values::TermValues;

/// The traces of the terms of one result group.
pub struct GroupTraces<'a> {
    group: &'a ResultGroup<'a>,
    group_index: usize,
    /// Each count, sum and average, with the index of its filter.
    aggregates: Vec<((Term, Option<usize>), Trace)>,
    formulas: Vec<Trace>,
}

impl<'a> GroupTraces<'a> {
    /// `group_index` distinguishes `group` from the others in `differences`.
    pub fn new(group: &'a ResultGroup, group_index: usize, differences: &mut Differences) -> Self {
        let mut traces = Self { group, group_index, aggregates: Vec::new(), formulas: Vec::new() };
        let query = &group.plan.query;
        for (index, formula) in query.formulas.iter().enumerate() {
            let cell = || traces.get_cell(Term::Formula(index));
            let trace = match formula.operation {
                Operation::Filter { aggregate, filter_index } => {
                    traces.trace_aggregate(aggregate, Some(filter_index), differences)
                }
                Operation::HistogramSum { attribute, filter_index } => {
                    let trace =
                        traces.trace_histogram_sum(&cell(), attribute, filter_index, differences);
                    traces.add_origin(trace, Signature::new(Form::Total, index))
                }
                Operation::OrderStatistic { attribute, filter_index, .. }
                | Operation::Dispersion { attribute, filter_index, .. } => {
                    let cell = cell();
                    // An order statistic of records is one record's value, whatever the others are.
                    let is_dispersion = matches!(formula.operation, Operation::Dispersion { .. });
                    let omits_zeros = cell.to_float() != Some(0.0)
                        && (is_derived(attribute) || is_dispersion && !query.has_earlier_mask);
                    let (_, [count, _]) =
                        group.count_histogram(attribute, filter_index, omits_zeros);
                    let signature = Signature::new(Form::Ratio, index);
                    traces.add_origin(Trace::from_cell(&cell, count), signature)
                }
                ref operation => {
                    traces.add_aggregates(operation.list_operands(), differences);
                    traces.trace_formula(index, operation, differences)
                }
            };
            traces.formulas.push(trace);
        }
        let tested = query.having.columns().into_iter().flat_map(|column| column.terms());
        traces.add_aggregates(query.outputs.iter().map(|it| it.term).chain(tested), differences);
        traces
    }

    /// Sets the counts of `row`, which has the outputs of the group.
    pub fn set_counts(&self, row: &mut ResultRow) {
        let query = &self.group.plan.query;
        row.record_counts =
            query.outputs.iter().map(|output| self.get_count(output.term)).collect();
        row.selection_count = self.count_selection(&query.having);
        if !query.groups.is_empty() {
            let counts = [Term::CountRows, Term::CountPatients].map(|term| {
                let (_, [count, _]) = self.group.count_aggregate(term, None);
                count
            });
            let filtered = self.aggregates.iter().map(|entry| &entry.1).chain(&self.formulas);
            row.group_count = filtered.map(|trace| trace.count).chain(counts).max().unwrap_or(0);
        }
    }

    fn add_origin(&self, trace: Trace, signature: Signature) -> Trace {
        Trace { signature, sources: Sources::from_group(self.group_index), ..trace }
    }

    fn add_aggregates(
        &mut self,
        terms: impl IntoIterator<Item = Term>,
        differences: &mut Differences,
    ) {
        for term in terms.into_iter().filter(|term| term.is_aggregate()) {
            self.trace_aggregate(term, None, differences);
        }
    }

    fn find_aggregate(&self, term: Term, filter_index: Option<usize>) -> Option<&Trace> {
        self.aggregates.iter().find(|entry| entry.0 == (term, filter_index)).map(|entry| &entry.1)
    }

    fn trace_aggregate(
        &mut self,
        term: Term,
        filter_index: Option<usize>,
        differences: &mut Differences,
    ) -> Trace {
        if let Some(trace) = self.find_aggregate(term, filter_index) {
            return trace.clone();
        }
        let all = self.group.count_aggregate(term, filter_index);
        let counts = self.group.count_nonzero_values(term, filter_index).unwrap_or(all);
        let cell = self.group.evaluate_filtered_term(term, filter_index).unwrap_or(Cell::Null);
        let mut divide_sum = |terms: [Term; 2]| {
            let [sum, count] = terms.map(|it| self.trace_aggregate(it, filter_index, differences));
            sum.product.divide_by(&count.product)
        };
        let product = match term {
            Term::Average(id) => divide_sum([Term::Sum(id), Term::Count(id)]),
            Term::OwnerIdAverage => divide_sum([Term::OwnerIdSum, Term::CountRows]),
            Term::Sum(_) | Term::OwnerIdSum => self.add_factor(term, &cell, counts, differences),
            _ => self.add_factor(Term::CountRows, &cell, counts, differences),
        };
        // A sum of zeros reveals the value of each of its records.
        let (_, [count, _]) = if counts.0 > 0 { counts } else { all };
        let is_count = matches!(term, Term::CountRows | Term::CountPatients | Term::Count(_));
        let is_mean = matches!(term, Term::Average(_) | Term::OwnerIdAverage);
        let form = if is_mean { Form::Ratio } else { Form::Total };
        let trace = self.add_origin(
            Trace { product, is_count, ..Trace::from_cell(&cell, count) },
            // Every group has the same aggregates in the same order.
            Signature::new(form, ("aggregate", self.aggregates.len())),
        );
        self.aggregates.push(((term, filter_index), trace.clone()));
        trace
    }

    fn trace_histogram_sum(
        &self,
        cell: &Cell,
        attribute: AttributeId,
        filter_index: Option<usize>,
        differences: &mut Differences,
    ) -> Trace {
        let count_values =
            |omits_zeros| self.group.count_histogram(attribute, filter_index, omits_zeros);
        let nonzero = count_values(true);
        if nonzero.0 == 0 {
            return Trace::from_cell(cell, count_values(false).1[0]);
        }
        let (kind, counts) = match *cell {
            // The sum of each patient's count is a count of records.
            Cell::Integer(sum) if is_derived(attribute) => {
                (Term::CountRows, (sum as u64, nonzero.1))
            }
            // The records of a plain sum can include those with 0, and must cancel against these.
            _ if self.group.totals.has_sum(attribute) && !self.group.counts_nonzero() => {
                (Term::Sum(attribute), count_values(false))
            }
            _ => (Term::Sum(attribute), nonzero),
        };
        let product = self.add_factor(kind, cell, counts, differences);
        Trace { product, ..Trace::from_cell(cell, nonzero.1[0]) }
    }

    fn add_factor(
        &self,
        kind: Term,
        cell: &Cell,
        (record_count, patient_counts): (u64, [u64; 2]),
        differences: &mut Differences,
    ) -> Product {
        let (group_index, parts) = (Some(self.group_index), BTreeMap::new());
        differences.add_aggregate(Contributors {
            kind,
            group_index,
            value: cell.to_float().unwrap_or(0.0),
            record_count,
            patient_counts,
            parts,
        })
    }
}

impl TermTraces for GroupTraces<'_> {
    fn get_values(&self) -> &impl TermValues {
        self.group
    }

    fn get_trace(&self, term: Term) -> Option<&Trace> {
        match term {
            Term::Formula(index) => Some(&self.formulas[index]),
            _ => self.find_aggregate(term, None),
        }
    }
}

fn is_derived(attribute: AttributeId) -> bool {
    DerivedColumn::from_id(attribute).is_some()
}

impl ResultGroup<'_> {
    /// Returns the number of records that `term` aggregates, and bounds on their patients.
    fn count_aggregate(&self, term: Term, filter_index: Option<usize>) -> (u64, [u64; 2]) {
        let record_count = self.get_total(term, filter_index).non_null_count;
        let source = (filter_index, Quantity::for_term(term, &self.plan.schema));
        (record_count, self.bound_patients(source, record_count))
    }

    fn counts_nonzero(&self) -> bool {
        self.plan.masking_scans.is_some_and(|scans| scans.counts_nonzero)
    }

    /// The same for the values other than 0, if `term` sums them.
    fn count_nonzero_values(
        &self,
        term: Term,
        filter_index: Option<usize>,
    ) -> Option<(u64, [u64; 2])> {
        if let Term::OwnerIdSum | Term::OwnerIdAverage = term {
            let source = (filter_index, Quantity::RowsOfNonzeroOwners);
            let count = self.totals.get_measure(source).total.non_null_count;
            return Some((count, self.bound_patients(source, count)));
        }
        let (Term::Sum(id) | Term::Average(id)) = term else { return None };
        if !self.counts_nonzero() {
            let (record_count, [min, max]) = self.count_aggregate(term, filter_index);
            let zero_count = self.bound_zero_count(id, filter_index);
            return Some((record_count, [min.saturating_sub(zero_count).max(min.min(1)), max]));
        }
        let nonzero = self.totals.get_measure((filter_index, Quantity::NonzeroValues(id))).total;
        let count = nonzero.non_null_count.min(self.get_total(term, filter_index).non_null_count);
        Some((count, self.bound_patients((filter_index, Quantity::PatientsWithNonzero(id)), count)))
    }

    /// Returns the most zeros that can hide the other values in the sum of `id`, which no scan has counted.
    fn bound_zero_count(&self, id: AttributeId, filter_index: Option<usize>) -> u64 {
        let query = &self.plan.query;
        let filters = filter_index.map(|index| &query.aggregate_filters[index]).into_iter();
        let admits_zero = filters
            .chain([&query.filter])
            .all(|filter| filter.project(id.into()).contains(&0.into()));
        let total = self.get_total(Term::Sum(id), filter_index);
        match self.plan.schema[id.index()].value_type {
            ValueType::Integer { min, max } | ValueType::Decimal { min, max, .. }
                if admits_zero && total.sum != 0 && !query.has_earlier_mask =>
            {
                let max_magnitude = min.unsigned_abs().max(max.unsigned_abs()).max(1);
                let nonzero_count = total.sum.unsigned_abs().div_ceil(max_magnitude.into());
                u128::from(total.non_null_count).saturating_sub(nonzero_count) as u64
            }
            _ => 0,
        }
    }

    /// The same for the values of a histogram, which must count each value if it `omits_zeros`.
    fn count_histogram(
        &self,
        attribute: AttributeId,
        filter_index: Option<usize>,
        omits_zeros: bool,
    ) -> (u64, [u64; 2]) {
        let source = (filter_index, Quantity::Histogram(attribute));
        let Some(counts) = self.totals.histograms.get(&source) else { return (0, [0; 2]) };
        let total_count = counts.values().sum();
        let [min, max] = self.bound_patients(source, total_count);
        let zero_count = counts.get(&&0.into()).copied().filter(|_| omits_zeros).unwrap_or(0);
        let count = total_count - zero_count;
        // Each patient who has only zeros has at least one of them.
        let mut min =
            min.saturating_sub(zero_count).max(self.totals.get_measure(source).max_cell_count);
        let nonzero = (filter_index, Quantity::PatientsWithNonzero(attribute));
        if omits_zeros && self.plan.sources.iter().any(|sources| sources.contains(&nonzero)) {
            min = min.max(self.bound_patients(nonzero, count)[0]);
        }
        (count, [min.max(1).min(count), max.min(count)])
    }

    /// Returns the least and the greatest number of patients that the `record_count` records of
    /// `source` can have. Each record without a patient key is one patient.
    fn bound_patients(&self, (filter_index, quantity): Source, record_count: u64) -> [u64; 2] {
        let plan = self.plan;
        if !plan.counts_patients() {
            return [record_count; 2];
        }
        let source = (filter_index, quantity.to_patients());
        let patients = self.totals.get_measure(source);
        // Only with these sources does the scan of the patients select every record with a key.
        let counts_keyed_rows = plan.query.patients.is_none()
            || !plan.query.is_per_patient()
                && !plan.aggregates_owner_id
                && quantity != Quantity::Patients
                && plan.sources.iter().any(|sources| sources.contains(&source));
        let unkeyed_count = match counts_keyed_rows {
            true => record_count.saturating_sub(patients.total.sum as u64),
            false => 0,
        };
        // Several groups of a scan can have the same patients.
        let merges_keys = plan.masking_scans.is_some_and(|scans| scans.merges_keys)
            || plan.query.patients.as_ref().is_some_and(|it| !it.distinct_keys.is_empty());
        let total_count = patients.total.non_null_count;
        let min_count = if merges_keys { patients.max_cell_count } else { total_count };
        [min_count, total_count].map(|count| (count + unkeyed_count).max(1).min(record_count))
    }
}
