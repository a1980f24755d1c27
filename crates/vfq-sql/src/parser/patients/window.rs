//! Translates comparisons of a date with a patient's index date.

use std::cmp::Ordering;

use sqlparser::ast::{BinaryOperator, Expr};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::predicate::Predicate;
use vfq_plan::query::{
    DatePart, DerivedColumn, GroupExpression, QueryColumn, Scalar, ScalarFunction,
};

use super::{Column, Filter};
use crate::parser::call::Call;
use crate::parser::date::Interval;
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
        let is_sum =
            self.add_days(right, -1, &mut sum).and_then(|()| self.add_days(left, 1, &mut sum));
        let (Some(()), &[first, second]) = (is_sum, &sum.dates[..]) else { return Ok(None) };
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
        if context.index_date.replace(Some(index)).is_some_and(|other| other != index) {
            return Err(Diagnostic::new(
                "a second index date is not supported: compare all dates with one MIN(service_date)",
            ));
        }
        context.patients.borrow_mut().index_filter = context.extremes.borrow()[index].0.clone();
        Ok(())
    }

    /// Adds `sign` times `syntax` to `sum`. Returns `None` unless it has only dates and days.
    fn add_days(&self, syntax: &Expr, sign: i64, sum: &mut DateSum) -> Option<()> {
        match strip_parentheses(syntax) {
            Expr::BinaryOp {
                left,
                op: op @ (BinaryOperator::Plus | BinaryOperator::Minus),
                right,
            } => {
                self.add_days(right, if *op == BinaryOperator::Plus { sign } else { -sign }, sum)?;
                self.add_days(left, sign, sum)
            }
            Expr::Function(function)
                if let Ok(Call { name, arguments, filter: None }) = Call::parse(function)
                    && let ("date_diff" | "datediff", &[Some(unit), Some(start), Some(end)]) =
                        (&*name, &arguments[..]) =>
            {
                self.parse_date_part(unit).ok()?.filter(|&part| part == DatePart::Day)?;
                self.add_days(start, -sign, sum)?;
                self.add_days(end, sign, sum)
            }
            other
                if matches!(other, Expr::Interval(_))
                    || matches!(Literal::parse(other), Ok(Some(Literal::Number(_)))) =>
            {
                let Interval { months, days } = Interval::parse(other).ok()?;
                (sum.day_count, sum.has_months) =
                    (sum.day_count + sign * days, sum.has_months || months != 0);
                Some(())
            }
            Expr::Value(_) | Expr::TypedString(_) => None,
            date => {
                let scalar = match self.find_column(date).ok()?.map(|named| &named.column) {
                    Some(Column::Value(GroupExpression::Case(branches, _)))
                        if let [(condition, value)] = &branches[..] =>
                    {
                        sum.conditions.push(condition.clone());
                        value.as_scalar()?
                    }
                    _ => self.resolve_scalar(date).ok()?,
                };
                let Scalar { column, function: ScalarFunction::IDENTITY } = scalar else {
                    return None;
                };
                let is_date = column == SERVICE_DATE.into()
                    || matches!(column.as_derived(), Some(DerivedColumn::Extreme(_, SERVICE_DATE)));
                is_date.then(|| sum.dates.push((sign, column)))
            }
        }
    }
}
