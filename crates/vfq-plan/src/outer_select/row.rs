//! One row of an outer `SELECT`, with the numbers of records on which its values rest.

use crate::cell::Cell;
use crate::query::{Operation, Operator, OuterColumn, OuterSelect, Output, Term};
use crate::table::ResultRow;
use crate::term_values::{TermError, TermValues};

/// A value's entries in [`ResultRow::record_counts`] and [`ResultRow::row_counts`]. 0 stands for none.
pub type Counts = [u64; 2];

/// A value with the records on which it rests.
#[derive(Debug, Clone)]
pub struct TracedCell {
    pub cell: Cell,
    pub counts: Counts,
}

#[derive(Clone)]
pub struct Row<'a> {
    select: &'a OuterSelect,
    /// Aggregates and windows are NULL until their step of the evaluation.
    pub columns: Vec<TracedCell>,
    /// An error counts only once the value is used, because `CASE` may guard the formula.
    formulas: Vec<(Result<Cell, TermError>, Support)>,
}

/// The records behind a value.
#[derive(Clone, Copy, Default)]
struct Support {
    /// The least record count of what the value reads.
    counts: Counts,
    /// The least difference between the record counts of the operands of an operator. It counts
    /// once something is subtracted, as in `total - part` and `1 - part / total`.
    difference: Counts,
}

impl TracedCell {
    pub const NULL: Self = Self { cell: Cell::Null, counts: [0; 2] };
}

impl<'a> Row<'a> {
    /// Without `input`, every column is NULL.
    pub fn new(select: &'a OuterSelect, input: Option<&ResultRow>) -> Self {
        let columns = select.columns.iter().map(|column| match (column, input) {
            (&OuterColumn::Input(index), Some(input)) => TracedCell {
                cell: input.cells[index].clone(),
                counts: [input.record_counts[index], input.row_counts[index]],
            },
            _ => TracedCell::NULL,
        });
        let mut row = Self { select, columns: columns.collect(), formulas: Vec::new() };
        row.evaluate_formulas();
        row
    }

    /// Brings the formulas up to date with `columns`.
    pub fn evaluate_formulas(&mut self) {
        self.formulas.clear();
        for formula in &self.select.formulas {
            let value = (self.apply_operation(formula), self.find_support(&formula.operation));
            self.formulas.push(value);
        }
    }

    pub fn trace_term(&self, term: Term) -> Result<TracedCell, TermError> {
        Ok(TracedCell { cell: self.evaluate_term(term)?, counts: self.get_support(term).counts })
    }

    pub fn build_result(&self, outputs: &[Output]) -> Result<ResultRow, TermError> {
        let terms = || outputs.iter().map(|output| output.term);
        Ok(ResultRow {
            cells: terms().map(|term| self.evaluate_term(term)).collect::<Result<_, _>>()?,
            record_counts: terms().map(|term| self.get_support(term).counts[0]).collect(),
            row_counts: terms().map(|term| self.get_support(term).counts[1]).collect(),
            owner: None,
        })
    }

    fn get_support(&self, term: Term) -> Support {
        match term {
            Term::Column { index, .. } => {
                Support { counts: self.columns[index].counts, difference: [0; 2] }
            }
            Term::Formula(index) => self.formulas[index].1,
            _ => Support::default(),
        }
    }

    fn find_support(&self, operation: &Operation) -> Support {
        let operands = operation.list_operands().into_iter().map(|term| self.get_support(term));
        let mut support = operands.fold(Support::default(), |all, operand| Support {
            counts: select_least_counts(all.counts, operand.counts),
            difference: select_least_counts(all.difference, operand.difference),
        });
        if let Operation::Arithmetic(operator, left, right) = *operation {
            let counts = [left, right].map(|term| self.get_support(term).counts);
            if counts.iter().all(|counts| counts[0] > 0) {
                let [patients, rows] = [0, 1].map(|kind| counts[0][kind].abs_diff(counts[1][kind]));
                // Records that remain when the patients cancel can all belong to one patient.
                let difference = [patients.max(rows.min(1)), rows];
                support.difference = select_least_counts(support.difference, difference);
            }
            let signs =
                [left, right].map(|term| Some(self.evaluate_term(term).ok()?.to_float()? < 0.0));
            let is_subtraction = match operator {
                Operator::Subtract => signs[0] == signs[1],
                Operator::Add => signs[0] != signs[1],
                _ => false,
            };
            if is_subtraction {
                support.counts = select_least_counts(support.counts, support.difference);
            }
        }
        support
    }
}

impl TermValues for Row<'_> {
    fn evaluate_term(&self, term: Term) -> Result<Cell, TermError> {
        match term {
            Term::Column { index, .. } => Ok(self.columns[index].cell.clone()),
            Term::Formula(index) => self.formulas[index].0.clone(),
            Term::Constant { unscaled, scale: 0 } => Ok(Cell::Integer(unscaled)),
            Term::Constant { unscaled, scale } => Ok(Cell::Decimal { unscaled, scale }),
            _ => unreachable!("an outer SELECT has no term of the table `records`"),
        }
    }
}

/// Returns for each kind the lesser of the counts that are positive, or 0.
pub fn select_least_counts(left: Counts, right: Counts) -> Counts {
    [0, 1].map(|kind| [left[kind], right[kind]].into_iter().filter(|&it| it > 0).min().unwrap_or(0))
}
