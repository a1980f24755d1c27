//! The names of date fields, and intervals.

use chrono::{Months, NaiveDate, TimeDelta};
use sqlparser::ast::{self, Expr};
use vfq_plan::query::DatePart;

use super::error::{Diagnostic, Translation};
use super::literal::Literal;
use super::scalar::strip_parentheses;

pub(super) const DATE_PART_NAMES: &str =
    "year, quarter, month, week, day, dow, doy, isoyear or isodow";

/// Months and days, which are added in that order.
#[derive(Default)]
pub(super) struct Interval {
    pub months: i64,
    pub days: i64,
}

/// Returns the field that `EXTRACT` calls `name`.
pub(super) fn find_date_part(name: &str) -> Option<DatePart> {
    Some(match name.to_ascii_lowercase().as_str() {
        "year" => DatePart::Year,
        "quarter" => DatePart::Quarter,
        "month" => DatePart::Month,
        "week" => DatePart::IsoWeek,
        "day" => DatePart::Day,
        "dow" | "dayofweek" => DatePart::DayOfWeek,
        "doy" | "dayofyear" => DatePart::DayOfYear,
        "isoyear" => DatePart::IsoYear,
        "isodow" => DatePart::IsoDayOfWeek,
        _ => return None,
    })
}

/// Returns whether `syntax` is the number 1 or an interval of one day.
pub(super) fn is_one_day(syntax: &Expr) -> bool {
    matches!(Interval::parse(syntax), Ok(Interval { months: 0, days: 1 }))
}

impl Interval {
    /// Parses `INTERVAL 3 MONTH`, `INTERVAL '1 year 2 days'` or a number of days.
    pub fn parse(syntax: &Expr) -> Translation<Self> {
        let (value, unit) = match strip_parentheses(syntax) {
            Expr::Interval(ast::Interval {
                value,
                leading_field,
                leading_precision: None,
                last_field: None,
                fractional_seconds_precision: None,
            }) => (&**value, leading_field.as_ref().map(ToString::to_string).unwrap_or_default()),
            other => (other, "day".to_owned()),
        };
        let interval = match Literal::parse_operand(value)? {
            Some(Literal::Number(count)) => Self::parse_text(&format!("{count} {unit}")),
            Some(Literal::Text(text)) => Self::parse_text(&format!("{text} {unit}")),
            _ => None,
        };
        interval.ok_or_else(|| {
            Diagnostic::unsupported(
                syntax,
                "an INTERVAL of whole years, quarters, months, weeks or days",
            )
        })
    }

    /// Returns `date` plus `sign` times the interval. A day past a month's end becomes its last.
    pub fn shift_date(&self, date: NaiveDate, sign: i64) -> Option<NaiveDate> {
        let months = Months::new(self.months.unsigned_abs().try_into().ok()?);
        let shifted = if self.months * sign < 0 {
            date.checked_sub_months(months)
        } else {
            date.checked_add_months(months)
        };
        shifted?.checked_add_signed(TimeDelta::try_days(self.days * sign)?)
    }

    fn parse_text(text: &str) -> Option<Self> {
        let (mut interval, mut words) = (Self::default(), text.split_whitespace().peekable());
        words.peek()?;
        while let Some(count) = words.next() {
            let count = i64::from(count.parse::<i32>().ok()?);
            let unit = words.next()?;
            match find_date_part(unit.strip_suffix(['s', 'S']).unwrap_or(unit))? {
                DatePart::Year => interval.months += count * 12,
                DatePart::Quarter => interval.months += count * 3,
                DatePart::Month => interval.months += count,
                DatePart::IsoWeek => interval.days += count * 7,
                DatePart::Day => interval.days += count,
                _ => return None,
            }
        }
        Some(interval)
    }
}
