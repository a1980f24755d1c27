//! One row of an outer `SELECT`, with the numbers of records on which its values rest.

use crate::query::{Operation, Operator, OuterColumn, OuterSelect, Output, Term};
use crate::table::{Cell, ResultRow};
use crate::term_values::{TermError, TermValues};

/// A value with its entry in [`ResultRow::record_counts`].
#[derive(Debug, Clone)]
pub struct TracedCell {
    pub cell: Cell,
    pub record_count: u64,
}

#[derive(Clone)]
pub struct Row<'a> {
    select: &'a OuterSelect,
    /// Aggregates and windows are NULL until their step of the evaluation.
    pub columns: Vec<TracedCell>,
    /// An error counts only once the value is used, because `CASE` may guard the formula.
    formulas: Vec<(Result<Cell, TermError>, Support)>,
}

/// The records behind a value. In both fields, 0 stands for none.
#[derive(Clone, Copy, Default)]
struct Support {
    /// The least record count of what the value reads.
    record_count: u64,
    /// The least difference between the record counts of the operands of an operator. It counts
    /// once something is subtracted, as in `total - part` and `1 - part / total`.
    difference: u64,
}

impl TracedCell {
    pub const NULL: Self = Self { cell: Cell::Null, record_count: 0 };
}

impl<'a> Row<'a> {
    /// Without `input`, every column is NULL.
    pub fn new(select: &'a OuterSelect, input: Option<&ResultRow>) -> Self {
        let columns = select.columns.iter().map(|column| match (column, input) {
            (&OuterColumn::Input(index), Some(input)) => TracedCell {
                cell: input.cells[index].clone(),
                record_count: input.record_counts[index],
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
        let record_count = self.get_support(term).record_count;
        Ok(TracedCell { cell: self.evaluate_term(term)?, record_count })
    }

    pub fn build_result(&self, outputs: &[Output]) -> Result<ResultRow, TermError> {
        let terms = || outputs.iter().map(|output| output.term);
        Ok(ResultRow {
            cells: terms().map(|term| self.evaluate_term(term)).collect::<Result<_, _>>()?,
            record_counts: terms().map(|term| self.get_support(term).record_count).collect(),
            owner: None,
        })
    }

    fn get_support(&self, term: Term) -> Support {
        match term {
            Term::Column { index, .. } => {
                Support { record_count: self.columns[index].record_count, difference: 0 }
            }
            Term::Formula(index) => self.formulas[index].1,
            _ => Support::default(),
        }
    }

    fn find_support(&self, operation: &Operation) -> Support {
        let operands = operation.list_operands().into_iter().map(|term| self.get_support(term));
        let mut support = operands.fold(Support::default(), |all, operand| Support {
            record_count: select_least_count(all.record_count, operand.record_count),
            difference: select_least_count(all.difference, operand.difference),
        });
        if let Operation::Arithmetic(operator, left, right) = *operation {
            let counts = [left, right].map(|term| self.get_support(term).record_count);
            if !counts.contains(&0) {
                support.difference =
                    select_least_count(support.difference, counts[0].abs_diff(counts[1]));
            }
            let signs =
                [left, right].map(|term| Some(self.evaluate_term(term).ok()?.to_float()? < 0.0));
            let is_subtraction = match operator {
                Operator::Subtract => signs[0] == signs[1],
                Operator::Add => signs[0] != signs[1],
                _ => false,
            };
            if is_subtraction {
                support.record_count = select_least_count(support.record_count, support.difference);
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

/// Returns the lesser of the counts that are positive, or 0.
pub fn select_least_count(left: u64, right: u64) -> u64 {
    if left == 0 || right == 0 { left.max(right) } else { left.min(right) }
}
