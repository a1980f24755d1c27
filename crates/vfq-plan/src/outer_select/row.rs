//! One row of an outer `SELECT`, with the patients on which its values rest.

use super::Presence;
use crate::cell::Cell;
use crate::differences::Differences;
use crate::query::{OuterColumn, OuterSelect, Output, Term};
use crate::record_counts::{TermTraces, Trace, find_least_count, mask_error};
use crate::table::ResultRow;
use crate::term_values::{TermError, TermValues};

/// A value with what it rests on.
#[derive(Clone)]
pub struct TracedCell {
    pub cell: Cell,
    pub trace: Trace,
}

/// A result row, with the trace of each cell.
pub struct TracedRow {
    pub row: ResultRow,
    pub traces: Vec<Trace>,
    pub presence: Presence,
}

#[derive(Clone)]
pub struct Row<'a> {
    select: &'a OuterSelect,
    /// Aggregates and windows are NULL until their step of the evaluation.
    pub columns: Vec<TracedCell>,
    /// An error counts only once the value is used, because `CASE` may guard the formula.
    formulas: Vec<Result<Cell, TermError>>,
    formula_traces: Vec<Trace>,
    /// See [`ResultRow::selection_count`].
    pub selection_count: u64,
    /// See [`ResultRow::group_count`].
    pub group_count: u64,
    pub presence: Presence,
}

impl TracedCell {
    /// `cell` must be no function of counts and sums.
    pub fn new(cell: Cell, count: u64) -> Self {
        Self { trace: Trace::from_cell(&cell, count), cell }
    }
}

impl<'a> Row<'a> {
    /// Without `input`, every column is NULL.
    pub fn new(
        select: &'a OuterSelect,
        input: Option<&TracedRow>,
        differences: &mut Differences,
    ) -> Self {
        let columns = select.columns.iter().map(|column| match (column, input) {
            (&OuterColumn::Input(index), Some(TracedRow { row, traces, .. })) => {
                TracedCell { cell: row.cells[index].clone(), trace: traces[index].clone() }
            }
            _ => TracedCell::new(Cell::Null, 0),
        });
        let mut row = Self {
            select,
            columns: columns.collect(),
            formulas: Vec::new(),
            formula_traces: Vec::new(),
            selection_count: input.map_or(0, |input| input.row.selection_count),
            group_count: input.map_or(0, |input| input.row.group_count),
            presence: input.map_or(Presence::CERTAIN, |input| input.presence),
        };
        row.evaluate_formulas(differences);
        row
    }

    /// Brings the formulas up to date with `columns`.
    pub fn evaluate_formulas(&mut self, differences: &mut Differences) {
        self.formulas.clear();
        self.formula_traces.clear();
        for (index, formula) in self.select.formulas.iter().enumerate() {
            self.formulas.push(self.apply_operation(formula));
            let trace = self.trace_formula(index, &formula.operation, differences);
            let result = self.formulas.remove(index);
            self.formulas.push(mask_error(result, trace.count, differences.min_cell_count));
            self.formula_traces.push(trace);
        }
    }

    /// An error in a row that is absent fails no statement.
    pub fn read_cell(&self, term: Term) -> Result<Cell, TermError> {
        if self.presence.is_present { self.evaluate_term(term) } else { Ok(self.get_cell(term)) }
    }

    /// Returns the count of what grouping by `keys` reveals about the row.
    pub fn count_keys(&self, keys: &[Term]) -> u64 {
        find_least_count(
            keys.iter().filter_map(|&key| Some(self.get_trace(key)?.count_comparison())),
        )
    }

    pub fn build_result(&self, outputs: &[Output]) -> Result<TracedRow, TermError> {
        let terms = || outputs.iter().map(|output| output.term);
        let row = ResultRow {
            cells: terms().map(|term| self.read_cell(term)).collect::<Result<_, _>>()?,
            record_counts: terms().map(|term| self.get_count(term)).collect(),
            selection_count: self.selection_count,
            group_count: self.group_count,
            owner: None,
        };
        let traces = terms().map(|term| self.trace_term(term)).collect();
        Ok(TracedRow { row, traces, presence: self.presence })
    }
}

impl TermValues for Row<'_> {
    fn evaluate_term(&self, term: Term) -> Result<Cell, TermError> {
        match term {
            Term::Column { index, .. } => Ok(self.columns[index].cell.clone()),
            Term::Formula(index) => self.formulas[index].clone(),
            Term::Constant { unscaled, scale: 0 } => Ok(Cell::Integer(unscaled)),
            Term::Constant { unscaled, scale } => Ok(Cell::Decimal { unscaled, scale }),
            _ => unreachable!("an outer SELECT has no term of the table `records`"),
        }
    }
}

impl TermTraces for Row<'_> {
    fn get_values(&self) -> &impl TermValues {
        self
    }

    fn get_trace(&self, term: Term) -> Option<&Trace> {
        match term {
            Term::Column { index, .. } => Some(&self.columns[index].trace),
            Term::Formula(index) => Some(&self.formula_traces[index]),
            _ => None,
        }
    }
}
