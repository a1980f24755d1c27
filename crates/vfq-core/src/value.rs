//! Attribute values, and the conversions between stored integers and dates or decimals.

use chrono::{Datelike, NaiveDate};
use compact_str::CompactString;
use serde::{Deserialize, Serialize};

/// The longest text value, in UTF-8 bytes.
pub const MAX_TEXT_BYTES: usize = 64;
/// 1900-01-01, in days since 1970-01-01.
pub const MIN_DATE: i64 = -25_567;
/// 2099-12-31, in days since 1970-01-01.
pub const MAX_DATE: i64 = 47_481;

const EPOCH_DAYS_FROM_CE: i64 = 719_163;

/// A raw value of an attribute, or its key at some level.
///
/// `Null` orders before every other value, and text orders by bytes.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Value {
    /// SQL NULL.
    Null,
    /// An integer, a scaled decimal, days since 1970-01-01, or a boolean as 0 or 1.
    Integer(i64),
    /// A category or a code.
    Text(CompactString),
}

impl Value {
    /// A bound above `Null` and at or below every other value of any type.
    pub const MIN_NON_NULL: Self = Self::Integer(i64::MIN);

    /// Returns the least value of the same type above `self`, or `None` for `i64::MAX`.
    pub fn successor(&self) -> Option<Self> {
        match self {
            Self::Null => Some(Self::MIN_NON_NULL),
            Self::Integer(integer) => integer.checked_add(1).map(Self::Integer),
            Self::Text(text) => Some(Self::Text(text.clone() + "\0")),
        }
    }

    /// Returns whether the value is NULL.
    pub fn is_null(&self) -> bool {
        matches!(self, Self::Null)
    }

    /// Returns the integer, if the value is one.
    pub fn as_integer(&self) -> Option<i64> {
        match self {
            Self::Integer(integer) => Some(*integer),
            _ => None,
        }
    }

    /// Returns the text, if the value is text.
    pub fn as_text(&self) -> Option<&str> {
        match self {
            Self::Text(text) => Some(text),
            _ => None,
        }
    }
}

impl From<i64> for Value {
    fn from(integer: i64) -> Self {
        Self::Integer(integer)
    }
}

impl From<&str> for Value {
    fn from(text: &str) -> Self {
        Self::Text(text.into())
    }
}

/// Converts `date` to days since 1970-01-01.
pub fn encode_date(date: NaiveDate) -> i64 {
    i64::from(date.num_days_from_ce()) - EPOCH_DAYS_FROM_CE
}

/// Converts `days` since 1970-01-01 to a date, saturating at the calendar's limits.
pub fn decode_date(days: i64) -> NaiveDate {
    i32::try_from(days.saturating_add(EPOCH_DAYS_FROM_CE))
        .ok()
        .and_then(NaiveDate::from_num_days_from_ce_opt)
        .unwrap_or(if days < 0 { NaiveDate::MIN } else { NaiveDate::MAX })
}

/// Formats `unscaled / 10^scale` with exactly `scale` fractional digits.
pub fn format_decimal(unscaled: i128, scale: u8) -> String {
    let scale = usize::from(scale);
    let mut text = format!("{:0width$}", unscaled.unsigned_abs(), width = scale + 1);
    if scale > 0 {
        text.insert(text.len() - scale, '.');
    }
    if unscaled < 0 {
        text.insert(0, '-');
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn converts_dates() {
        for (days, text) in [(MIN_DATE, "1900-01-01"), (0, "1970-01-01"), (MAX_DATE, "2099-12-31")]
        {
            assert_eq!(decode_date(days).to_string(), text);
            assert_eq!(encode_date(text.parse().unwrap()), days);
        }
        assert_eq!(decode_date(i64::MAX), NaiveDate::MAX);
    }

    #[test]
    fn formats_decimals() {
        assert_eq!(format_decimal(-5, 2), "-0.05");
        assert_eq!(format_decimal(1_023_450, 2), "10234.50");
        assert_eq!(format_decimal(0, 0), "0");
    }
}
