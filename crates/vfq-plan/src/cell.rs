//! One value of a result table, and its type.

use std::cmp::Ordering;
use std::fmt;

use chrono::NaiveDate;
use compact_str::{CompactString, ToCompactString};
use serde::{Serialize, Serializer};
use vfq_core::schema::ValueType;
use vfq_core::value::{Value, decode_date, encode_date, format_decimal};

/// The type of a result column.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[allow(missing_docs, reason = "each variant is the type of the `Cell` variant of the same name")]
pub enum CellType {
    Integer,
    Decimal { scale: u8 },
    Float,
    Text,
    Date,
    Boolean,
}

/// One value of a result. Decimals, dates, infinities and NaN serialize as strings.
#[derive(Debug, Clone, PartialEq)]
pub enum Cell {
    /// SQL NULL.
    Null,
    /// A count, an integer key or a sum of integers.
    Integer(i128),
    /// The exact number `unscaled / 10^scale`.
    Decimal {
        /// The digits without the point.
        unscaled: i128,
        /// The number of fractional digits.
        scale: u8,
    },
    /// An average, a quotient or another floating-point number.
    Float(f64),
    /// A category, a code or a prefix.
    Text(CompactString),
    /// A day, or the first day of a period.
    Date(NaiveDate),
    /// A truth value.
    Boolean(bool),
}

impl CellType {
    /// Returns the name by which interfaces call the type.
    pub fn name(self) -> &'static str {
        match self {
            Self::Integer => "integer",
            Self::Decimal { .. } => "decimal",
            Self::Float => "float",
            Self::Text => "text",
            Self::Date => "date",
            Self::Boolean => "boolean",
        }
    }

    /// Returns the number of fractional digits, if the type is an integer or a decimal.
    pub fn exact_scale(self) -> Option<u8> {
        match self {
            Self::Integer => Some(0),
            Self::Decimal { scale } => Some(scale),
            _ => None,
        }
    }

    /// Returns whether the values are numbers.
    pub fn is_number(self) -> bool {
        matches!(self, Self::Integer | Self::Decimal { .. } | Self::Float)
    }

    /// Returns the type to which SQL converts both this type and `other`, if there is one.
    pub fn find_common(self, other: Self) -> Option<Self> {
        match (self.exact_scale(), other.exact_scale()) {
            _ if self == other => Some(self),
            (Some(left), Some(right)) => Some(Self::Decimal { scale: left.max(right) }),
            _ => (self.is_number() && other.is_number()).then_some(Self::Float),
        }
    }

    /// Converts a stored `value` to a cell of this type.
    pub(crate) fn convert_value(self, value: &Value) -> Cell {
        match value {
            Value::Null => Cell::Null,
            Value::Text(text) => Cell::Text(text.clone()),
            Value::Integer(stored) => self.build_cell((*stored).into()),
        }
    }

    /// Converts a `stored` integer, or a sum of them, to a cell of this type.
    pub(crate) fn build_cell(self, stored: i128) -> Cell {
        match self {
            Self::Decimal { scale } => Cell::Decimal { unscaled: stored, scale },
            Self::Date => Cell::Date(decode_date(stored as i64)),
            Self::Boolean => Cell::Boolean(stored != 0),
            Self::Integer | Self::Float | Self::Text => Cell::Integer(stored),
        }
    }
}

impl From<&ValueType> for CellType {
    fn from(value_type: &ValueType) -> Self {
        match *value_type {
            ValueType::Category { .. } | ValueType::Code { .. } => Self::Text,
            ValueType::Integer { .. } | ValueType::PatientKey => Self::Integer,
            ValueType::Decimal { scale, .. } => Self::Decimal { scale },
            ValueType::Date => Self::Date,
            ValueType::Boolean => Self::Boolean,
        }
    }
}

impl Cell {
    /// Creates a text cell that shows `value`.
    pub fn text(value: impl fmt::Display) -> Self {
        Self::Text(value.to_compact_string())
    }

    /// Compares as SQL does. Returns `None` if either cell is NULL or the types are unrelated.
    pub fn compare(&self, other: &Self) -> Option<Ordering> {
        match (self, other) {
            (Self::Integer(left), Self::Integer(right)) => Some(left.cmp(right)),
            (Self::Text(left), Self::Text(right)) => Some(left.cmp(right)),
            (Self::Date(left), Self::Date(right)) => Some(left.cmp(right)),
            (Self::Boolean(left), Self::Boolean(right)) => Some(left.cmp(right)),
            _ => self.compare_exactly(other).or_else(|| {
                // NaN equals itself, and is above every other number.
                let (left, right) = (self.to_float()?, other.to_float()?);
                left.partial_cmp(&right).or(Some(left.is_nan().cmp(&right.is_nan())))
            }),
        }
    }

    /// Returns the nearest floating-point number, if the cell is a number.
    pub fn to_float(&self) -> Option<f64> {
        match *self {
            Self::Float(number) => Some(number),
            _ => self
                .to_decimal()
                .map(|(unscaled, scale)| unscaled as f64 / 10f64.powi(scale.into())),
        }
    }

    /// Returns `None` unless both are exact numbers that fit an `i128` at a common scale.
    fn compare_exactly(&self, other: &Self) -> Option<Ordering> {
        let (left, right) = (self.to_decimal()?, other.to_decimal()?);
        let rescale = |(unscaled, scale): (i128, u8)| {
            unscaled.checked_mul(10i128.checked_pow((left.1.max(right.1) - scale).into())?)
        };
        Some(rescale(left)?.cmp(&rescale(right)?))
    }

    /// Returns the stored value, or `None` for a number that has none.
    pub(crate) fn to_value(&self) -> Option<Value> {
        Some(match self {
            Self::Null => Value::Null,
            Self::Text(text) => Value::Text(text.clone()),
            Self::Date(date) => encode_date(*date).into(),
            Self::Boolean(flag) => i64::from(*flag).into(),
            _ => Value::Integer(self.to_decimal()?.0.try_into().ok()?),
        })
    }

    /// Returns the digits and the scale of an integer or a decimal.
    pub(crate) fn to_decimal(&self) -> Option<(i128, u8)> {
        match *self {
            Self::Integer(integer) => Some((integer, 0)),
            Self::Decimal { unscaled, scale } => Some((unscaled, scale)),
            _ => None,
        }
    }
}

impl fmt::Display for Cell {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Null => formatter.pad("NULL"),
            Self::Integer(integer) => integer.fmt(formatter),
            Self::Decimal { unscaled, scale } => formatter.pad(&format_decimal(*unscaled, *scale)),
            Self::Float(f64::INFINITY) => formatter.pad("Infinity"),
            Self::Float(f64::NEG_INFINITY) => formatter.pad("-Infinity"),
            Self::Float(number) => number.fmt(formatter),
            Self::Text(text) => formatter.pad(text),
            Self::Date(date) => date.fmt(formatter),
            Self::Boolean(flag) => flag.fmt(formatter),
        }
    }
}

impl Serialize for Cell {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match *self {
            Self::Null => serializer.serialize_none(),
            Self::Integer(integer) => serializer.serialize_i128(integer),
            Self::Float(number) if number.is_finite() => serializer.serialize_f64(number),
            Self::Boolean(flag) => serializer.serialize_bool(flag),
            Self::Decimal { .. } | Self::Float(_) | Self::Text(_) | Self::Date(_) => {
                serializer.collect_str(self)
            }
        }
    }
}
