//! Functions of one column.

use std::ops::RangeInclusive;

use chrono::Datelike;

use vfq_core::level::Level;
use vfq_core::row_scan::Partition;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value::{Value, decode_date};

use super::QueryColumn;
use crate::cell::CellType;

/// A function of one column, such as `LEFT(diagnosis_code, 3)`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Scalar {
    /// The column.
    pub column: QueryColumn,
    /// The function.
    pub function: ScalarFunction,
}

/// A function of a raw value. NULL maps to NULL.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ScalarFunction {
    /// The least value with the same key at a level that is valid for the column, or a prefix of
    /// any text.
    Truncate(Level),
    /// The Monday on or before a date.
    TruncateToWeek,
    /// The Sunday on or before a date.
    TruncateToSunday,
    /// A field of a date.
    Extract(DatePart),
}

/// A field of a date.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum DatePart {
    /// The calendar year.
    Year,
    /// 1 to 4.
    Quarter,
    /// 1 to 12.
    Month,
    /// The day of the month.
    Day,
    /// The day of the year, from 1.
    DayOfYear,
    /// 0 for Sunday to 6 for Saturday.
    DayOfWeek,
    /// The year of the ISO 8601 week.
    IsoYear,
    /// The ISO 8601 week, 1 to 53.
    IsoWeek,
    /// 1 for Monday to 7 for Sunday.
    IsoDayOfWeek,
}

impl Scalar {
    /// The values of `column` at `level`.
    pub const fn new(column: QueryColumn, level: Level) -> Self {
        Self { column, function: ScalarFunction::Truncate(level) }
    }

    /// Returns whether the function applies to the column, which must be in `schema`.
    pub fn is_valid(self, schema: &[Attribute]) -> bool {
        let value_type = self.column.get_type(schema);
        match self.function {
            ScalarFunction::Truncate(Level::Prefix(_)) => value_type.is_text(),
            ScalarFunction::Truncate(level) => level.is_valid_for(value_type),
            _ => *value_type == ValueType::Date,
        }
    }

    /// Returns the type of the results.
    pub fn get_cell_type(self, schema: &[Attribute]) -> CellType {
        match self.function {
            ScalarFunction::Extract(_) => CellType::Integer,
            _ => self.column.get_type(schema).into(),
        }
    }

    /// Returns the coarsest level, or the weeks, whose keys determine the results.
    pub fn to_partition(self, schema: &[Attribute]) -> Partition {
        use ScalarFunction::{Extract, Truncate, TruncateToSunday, TruncateToWeek};
        Partition::Level(match self.function {
            TruncateToWeek | Extract(DatePart::IsoYear | DatePart::IsoWeek) => {
                return Partition::Week;
            }
            TruncateToSunday => return Partition::SundayWeek,
            Truncate(level) if level.is_valid_for(self.column.get_type(schema)) => level,
            Extract(DatePart::Year) => Level::Year,
            Extract(DatePart::Quarter) => Level::Quarter,
            Extract(DatePart::Month) => Level::Month,
            Truncate(_) | Extract(_) => Level::Exact,
        })
    }
}

impl ScalarFunction {
    /// Returns its argument.
    pub const IDENTITY: Self = Self::Truncate(Level::Exact);

    /// Returns the result for the `raw` value.
    pub fn evaluate(self, raw: &Value) -> Value {
        match (self, raw) {
            (Self::Truncate(Level::Prefix(length)), Value::Text(text)) => {
                Value::Text(text.chars().take(length.into()).collect())
            }
            (Self::Truncate(level), _) => level.find_start(&level.apply(raw)),
            (Self::TruncateToWeek, &Value::Integer(day)) => {
                (day + 1 - DatePart::IsoDayOfWeek.extract(day)).into()
            }
            (Self::TruncateToSunday, &Value::Integer(day)) => {
                (day - DatePart::DayOfWeek.extract(day)).into()
            }
            (Self::Extract(part), &Value::Integer(day)) => part.extract(day).into(),
            _ => Value::Null,
        }
    }

    /// Returns whether a greater argument never has a smaller result.
    pub fn is_monotonic(self) -> bool {
        !matches!(self, Self::Extract(part) if !matches!(part, DatePart::Year | DatePart::IsoYear))
    }
}

impl DatePart {
    /// Returns the field of the date `day` days after 1970-01-01.
    pub fn extract(self, day: i64) -> i64 {
        let date = decode_date(day);
        match self {
            Self::Year => date.year().into(),
            Self::Quarter => date.quarter().into(),
            Self::Month => date.month().into(),
            Self::Day => date.day().into(),
            Self::DayOfYear => date.ordinal().into(),
            Self::DayOfWeek => date.weekday().num_days_from_sunday().into(),
            Self::IsoYear => date.iso_week().year().into(),
            Self::IsoWeek => date.iso_week().week().into(),
            Self::IsoDayOfWeek => date.weekday().number_from_monday().into(),
        }
    }

    /// Returns the values that the field has in valid dates.
    pub fn range(self) -> RangeInclusive<i64> {
        match self {
            Self::Year | Self::IsoYear => 1900..=2099,
            Self::Quarter => 1..=4,
            Self::Month => 1..=12,
            Self::Day => 1..=31,
            Self::DayOfYear => 1..=366,
            Self::DayOfWeek => 0..=6,
            Self::IsoWeek => 1..=53,
            Self::IsoDayOfWeek => 1..=7,
        }
    }
}
