//! Translates comparisons of a date with a patient's index date.

use std::cmp::Ordering;

use sqlparser::ast::{BinaryOperator, Expr};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::predicate::Predicate;
use vfq_plan::query::{
    DatePart, DerivedColumn, GroupExpression, QueryColumn, Scalar, ScalarFunction,
};
use vfq_plan::table::CellType;

use super::{Column, Filter};
use crate::parser::call::Call;
use crate::parser::date::Interval;
use crate::parser::description::find_placeholder;
use crate::parser::error::{Diagnostic, Translation};
use crate::parser::literal::{Literal, Position};
use crate::parser::scalar::{Scope, strip_parentheses};
use crate::parser::value_test::select_orderings;

/// Dates with their signs, plus a number of days.
#[derive(Default)]
struct DateSum {
    dates: Vec<(i64, QueryColumn)>,
    day_count: i64,
    has_months: bool,
    /// The numbers of days that a description does not know yet.
    placeholders: Vec<Expr>,
    /// The sum is NULL unless these hold, as with the right table of a `LEFT JOIN`.
    conditions: Vec<Filter>,
}

impl Scope<'_> {
    /// Returns where the comparison of `left` and `right` has the value `truth`, or `None` unless
    /// their difference is that of two dates.
    pub(super) fn translate_window(
        &self,
        left: &Expr,
        orderings: &[Ordering],
        right: &Expr,
        truth: bool,
    ) -> Translation<Option<Filter>> {
        let mut sum = DateSum::default();
        let is_sum = self.add_days(right, -1, &mut sum)? && self.add_days(left, 1, &mut sum)?;
        let (true, &[first, second]) = (is_sum, &sum.dates[..]) else { return Ok(None) };
        if sum.has_months {
            return Err(Diagnostic::at(
                right,
                "an INTERVAL of months or years after a column is not supported: write days",
            ));
        }
        let context = self.get_context();
        let rank_date = |&(_, column): &(i64, QueryColumn)| {
            let DerivedColumn::Extreme(index, _) = column.as_derived()? else { return None };
            let (rows, is_maximum) = &context.extremes.borrow()[index];
            let has_window = rows.columns().contains(&DerivedColumn::DaysSinceIndex.into());
            (!is_maximum && !has_window).then_some((context.index_date.get() == Some(index), index))
        };
        // Of two minimums, the statement's index date is preferred, and then the subtrahend.
        let (index_date, (sign, date)) = match [first, second]
            .map(|date| rank_date(&date).map(|rank| (rank.0, -date.0, rank.1)))
        {
            _ if first.0 == second.0 => return Ok(None),
            [left, right] if left > right => (left, second),
            [_, right] => (right, first),
        };
        let expected = "a comparison of two dates of which one is the patient's MIN(service_date)";
        self.set_index_date(index_date.ok_or_else(|| Diagnostic::unsupported(right, expected))?.2)?;
        if let (Some(types), [_, ..]) = (self.parameter_types, &sum.placeholders[..]) {
            for placeholder in &sum.placeholders {
                types.record_type(placeholder, CellType::Integer);
            }
            return Ok(Some(Predicate::TRUE));
        }
        let orderings = Vec::from_iter(
            orderings.iter().map(|&ordering| if sign > 0 { ordering } else { ordering.reverse() }),
        );
        let day = -sign * sum.day_count;
        let days = select_orderings(
            Position { start: day.into(), end: (day + 1).into() },
            &orderings,
            truth,
        );
        let column = DerivedColumn::DaysSinceIndex.into();
        let window = match date.as_derived() {
            Some(DerivedColumn::Extreme(index, _)) => self.select_extremes(index, column, &days)?,
            _ => Predicate::in_set(column, days),
        };
        Ok(Some(Predicate::and(sum.conditions.into_iter().chain([window]))))
    }

    /// Makes the minimum of `service_date` with `index` the statement's index date.
    pub(super) fn set_index_date(&self, index: usize) -> Translation<()> {
        let context = self.get_context();
        if context.index_date.get().is_some_and(|other| other != index) {
            return Err(Diagnostic::new(
                "a second index date is not supported: compare all dates with one MIN(service_date)",
            ));
        }
        context.index_date.set(Some(index));
        Ok(())
    }

    /// Adds `sign` times `syntax` to `sum`. Returns false unless it has only dates and days.
    fn add_days(&self, syntax: &Expr, sign: i64, sum: &mut DateSum) -> Translation<bool> {
        Ok(match strip_parentheses(syntax) {
            Expr::BinaryOp {
                left,
                op: op @ (BinaryOperator::Plus | BinaryOperator::Minus),
                right,
            } => {
                self.add_days(right, if *op == BinaryOperator::Plus { sign } else { -sign }, sum)?
                    && self.add_days(left, sign, sum)?
            }
            Expr::Function(function)
                if let Ok(Call { name, arguments, filter: None }) = Call::parse(function)
                    && let ("date_diff" | "datediff", &[Some(unit), Some(start), Some(end)]) =
                        (&*name, &arguments[..]) =>
            {
                self.parse_date_part(unit)? == Some(DatePart::Day)
                    && self.add_days(start, -sign, sum)?
                    && self.add_days(end, sign, sum)?
            }
            other if find_placeholder(other).is_some() => {
                sum.placeholders.push(other.clone());
                self.parameter_types.is_some()
            }
            other
                if matches!(other, Expr::Interval(_))
                    || matches!(Literal::parse_operand(other), Ok(Some(Literal::Number(_)))) =>
            {
                let Ok(Interval { months, days }) = Interval::parse(other) else {
                    return Ok(false);
                };
                (sum.day_count, sum.has_months) =
                    (sum.day_count + sign * days, sum.has_months || months != 0);
                true
            }
            date => {
                let value = match self.resolve_patient_column(date)? {
                    Some(Column::Value(GroupExpression::Case(ref branches, _)))
                        if let [(condition, value)] = &branches[..]
                            && self.find_column(date)?.is_some() =>
                    {
                        sum.conditions.push(condition.clone());
                        value.as_scalar()
                    }
                    Some(Column::Value(value)) => value.as_scalar(),
                    Some(_) => None,
                    // Anything but a cast or a truncation of a date is no part of a window.
                    None => self.try_translation(|| self.resolve_scalar(date)).ok(),
                };
                let Some(Scalar { column, function: ScalarFunction::IDENTITY }) = value else {
                    return Ok(false);
                };
                let is_date = column == SERVICE_DATE.into()
                    || matches!(column.as_derived(), Some(DerivedColumn::Extreme(_, SERVICE_DATE)));
                sum.dates.extend(is_date.then_some((sign, column)));
                is_date
            }
        })
    }
}
