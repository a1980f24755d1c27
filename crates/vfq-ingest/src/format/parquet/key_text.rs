//! Writes a field of a key, a version or a deletion flag as the text that other formats have for it.

use std::borrow::Cow;

use chrono::{DateTime, NaiveDateTime};
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type};
use parquet::schema::types::ColumnDescriptor;

use super::column_type::ColumnType;

const NANOSECONDS_PER_SECOND: i64 = 1_000_000_000;

/// The meaning of a column's bytes.
pub enum KeyEncoding {
    Text,
    /// Written in hexadecimal.
    Binary,
    /// A number, a date or a UUID.
    Typed(ColumnType),
    Timestamp {
        units_per_second: i64,
        is_utc: bool,
    },
    TimeOfDay {
        units_per_second: i64,
    },
}

impl KeyEncoding {
    /// Returns the encoding of `column`, or a description of its unsupported type. Outside a key,
    /// floats are accepted, and bytes are text, since some writers do not annotate strings.
    pub fn new(column: &ColumnDescriptor, is_key: bool) -> Result<Self, &'static str> {
        let is_text = matches!(column.converted_type(), ConvertedType::UTF8 | ConvertedType::ENUM)
            || column.physical_type() == Type::BOOLEAN;
        Ok(
            match (
                ColumnType::new(column, None),
                column.logical_type_ref(),
                column.converted_type(),
            ) {
                _ if column.max_rep_level() > 0 => return Err("a list or a map"),
                (Ok(ColumnType::Float | ColumnType::Double), ..) if is_key => {
                    return Err("a float");
                }
                (Ok(ColumnType::Text), ..) if is_text || !is_key => Self::Text,
                (Ok(ColumnType::Text), ..) => Self::Binary,
                (Ok(ColumnType::Timestamp { units_per_second, zone, .. }), ..) => {
                    Self::Timestamp { units_per_second, is_utc: zone.is_none() }
                }
                (Ok(column_type), ..) => Self::Typed(column_type),
                (_, Some(LogicalType::Time(time)), _) if time.unit == TimeUnit::NANOS => {
                    Self::TimeOfDay { units_per_second: NANOSECONDS_PER_SECOND }
                }
                (.., ConvertedType::TIME_MILLIS) => Self::TimeOfDay { units_per_second: 1_000 },
                (.., ConvertedType::TIME_MICROS) => Self::TimeOfDay { units_per_second: 1_000_000 },
                (Err(_), ..) => return Err("neither a text, a number, a date nor a time"),
            },
        )
    }

    /// Returns the type in which to read the column. [`ColumnType::Text`] keeps a value's bytes.
    pub fn get_column_type(&self) -> ColumnType {
        match self {
            Self::Typed(column_type) => column_type.clone(),
            _ => ColumnType::Text,
        }
    }

    /// Returns the text of the field with `bytes`. A value outside its type's range is hexadecimal.
    pub fn format_field<'a>(&self, bytes: &'a [u8]) -> Cow<'a, [u8]> {
        let text = match *self {
            _ if bytes.is_empty() => return bytes.into(),
            Self::Text => return bytes.into(),
            Self::Binary => None,
            Self::Typed(ColumnType::Integer { scale: 0 }) => {
                bytes.try_into().ok().map(|bytes| i64::from_le_bytes(bytes).to_string())
            }
            Self::Typed(ref column_type) => {
                column_type.decode_field(bytes).ok().map(|field| field.to_string())
            }
            Self::Timestamp { units_per_second, is_utc } => decode_time(bytes, units_per_second)
                .map(|time| format!("{time:?}{}", if is_utc { "Z" } else { "" })),
            // A value outside of one day, such as 24:00:00, keeps its date.
            Self::TimeOfDay { units_per_second } => decode_time(bytes, units_per_second)
                .map(|time| time.to_string().trim_start_matches("1970-01-01 ").to_owned()),
        };
        text.unwrap_or_else(|| hex::encode(bytes)).into_bytes().into()
    }
}

/// Decodes a number of units. For INT96, a number of further nanoseconds can follow it.
fn decode_time(bytes: &[u8], units_per_second: i64) -> Option<NaiveDateTime> {
    let (units, remainder) = bytes.split_first_chunk()?;
    let units = i64::from_le_bytes(*units);
    let nanosecond = units.rem_euclid(units_per_second)
        * (NANOSECONDS_PER_SECOND / units_per_second)
        + remainder.try_into().map_or(0, i64::from_le_bytes);
    let time =
        DateTime::from_timestamp(units.div_euclid(units_per_second), nanosecond.try_into().ok()?)?;
    Some(time.naive_utc())
}
