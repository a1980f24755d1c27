//! Conditions and operators, which are the same in a result group and in a row of an outer `SELECT`.

use std::cell::OnceCell;

use vfq_core::predicate::Predicate;
use vfq_core::value::Value;

use crate::arithmetic::{
    apply_operator, cast_cell, interpolate_cells, round_as_decimal, round_cell,
};
use crate::cell::Cell;
use crate::query::{Formula, HavingColumn, Operation, Operator, Term};

/// The reason that a term has no value.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum TermError {
    /// A number is outside the range of its type.
    Overflow,
    /// The divisor of [`Operator::CheckedDivide`] is 0.
    DivisionByZero,
    /// An order statistic lies in a range of several values.
    CoarseHistogram,
}

/// Something in which terms have values.
pub(super) trait TermValues {
    fn evaluate_term(&self, term: Term) -> Result<Cell, TermError>;

    fn evaluate_condition(&self, condition: &Predicate<HavingColumn>) -> Result<bool, TermError> {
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

    fn select_branch(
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

    /// Evaluates `formula`, which must read nothing but other terms.
    fn apply_operation(&self, formula: &Formula) -> Result<Cell, TermError> {
        let cell_type = formula.cell_type;
        let cell = match formula.operation {
            Operation::Literal(ref value) => Some(cell_type.convert_value(value)),
            Operation::Arithmetic(operator, left, right) => {
                let (left, right) = (self.evaluate_term(left)?, self.evaluate_term(right)?);
                if operator == Operator::CheckedDivide
                    && left != Cell::Null
                    && right.to_float() == Some(0.0)
                {
                    return Err(TermError::DivisionByZero);
                }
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
            Operation::Interpolation { neighbors: [low, high], count, parts } => {
                let count =
                    self.evaluate_term(count)?.to_decimal().map_or(0, |count| count.0 as u64);
                let (low, high) = (self.evaluate_term(low)?, self.evaluate_term(high)?);
                interpolate_cells([&low, &high], (parts, count), true)
            }
            Operation::Apply(function, operand) => (self.evaluate_term(operand)?.to_value())
                .map(|value| cell_type.convert_value(&function.evaluate(&value))),
            Operation::RoundToSingle(operand) => {
                let number = self.evaluate_term(operand)?.to_float();
                Some(number.map_or(Cell::Null, |number| Cell::Float((number as f32).into())))
            }
            Operation::Filter { .. }
            | Operation::HistogramSum { .. }
            | Operation::OrderStatistic { .. }
            | Operation::Dispersion { .. } => unreachable!("the operation reads a group's totals"),
        };
        cell.ok_or(TermError::Overflow)
    }
}
