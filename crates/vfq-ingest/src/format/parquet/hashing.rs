//! Reads a column for the rows' fingerprints.

use std::borrow::Cow;

use chrono::{DateTime, NaiveDateTime};
use parquet::basic::{ConvertedType, LogicalType};
use parquet::schema::types::ColumnDescriptor;

use super::column_type::ColumnType;
use crate::field::MAX_FIELD_SIZE_BYTES;
use crate::fingerprint::{ColumnUse, FieldHasher, FieldSums};
use crate::format::json_lines::{canonicalize_json, trim_content};
use crate::key_text::format_binary_key;

/// The meaning of the bytes of a column that is read as [`ColumnType::Text`].
#[derive(Clone, Copy)]
pub enum RawEncoding {
    Text,
    Binary,
    Timestamp { units_per_second: i64 },
    TimeOfDay { units_per_second: i64 },
}

impl RawEncoding {
    pub fn new(column: &ColumnDescriptor) -> Self {
        match (ColumnType::of_elements(column, None), column.converted_type()) {
            (Ok(ColumnType::Timestamp { units_per_second, .. }), _) => {
                Self::Timestamp { units_per_second }
            }
            (_, ConvertedType::UTF8 | ConvertedType::ENUM) => Self::Text,
            (_, ConvertedType::TIME_MILLIS) => Self::TimeOfDay { units_per_second: 1_000 },
            (_, ConvertedType::TIME_MICROS) => Self::TimeOfDay { units_per_second: 1_000_000 },
            // Only nanoseconds have no converted type.
            _ if matches!(column.logical_type_ref(), Some(LogicalType::Time(_))) => {
                Self::TimeOfDay { units_per_second: 1_000_000_000 }
            }
            _ => Self::Binary,
        }
    }

    /// Returns `bytes` in a form that does not depend on the unit of a time or on JSON spacing.
    pub fn decode_content(self, bytes: &[u8]) -> Cow<'_, [u8]> {
        match self {
            Self::Timestamp { units_per_second }
                if let Some(nanoseconds) = decode_nanoseconds(bytes, units_per_second) =>
            {
                match i64::try_from(nanoseconds / 1_000) {
                    Ok(microseconds) if nanoseconds % 1_000 == 0 => {
                        microseconds.to_le_bytes().to_vec().into()
                    }
                    _ => nanoseconds.to_le_bytes().to_vec().into(),
                }
            }
            Self::TimeOfDay { units_per_second }
                if let Some(time) = decode_timestamp(bytes, units_per_second) =>
            {
                // A value outside of one day, such as 24:00:00, keeps its date.
                time.to_string().trim_start_matches("1970-01-01 ").as_bytes().to_vec().into()
            }
            Self::Timestamp { .. } | Self::TimeOfDay { .. } => bytes.into(),
            Self::Text | Self::Binary => canonicalize_json(bytes),
        }
    }

    /// Whether `bytes` are a text. Some writers do not annotate texts.
    fn is_text(self, bytes: &[u8]) -> bool {
        let is_plain = |text: &str| !text.contains(char::is_control);
        matches!(self, Self::Text)
            || matches!(self, Self::Binary) && str::from_utf8(bytes).is_ok_and(is_plain)
    }

    /// Returns a key's `bytes` as the text that other formats have for them.
    fn decode_key(self, bytes: &[u8]) -> Cow<'_, [u8]> {
        match self {
            Self::Text | Self::TimeOfDay { .. } => self.decode_content(bytes),
            Self::Timestamp { units_per_second }
                if let Some(time) = decode_timestamp(bytes, units_per_second) =>
            {
                format!("{time}Z").into_bytes().into()
            }
            _ => format_binary_key(bytes),
        }
    }
}

/// Decodes a number of units. For INT96, a number of further nanoseconds can follow it.
fn decode_nanoseconds(bytes: &[u8], units_per_second: i64) -> Option<i128> {
    let (units, remainder) = bytes.split_first_chunk()?;
    let remainder = remainder.try_into().map_or(0, i64::from_le_bytes);
    Some(
        i128::from(i64::from_le_bytes(*units)) * i128::from(1_000_000_000 / units_per_second)
            + i128::from(remainder),
    )
}

fn decode_timestamp(bytes: &[u8], units_per_second: i64) -> Option<NaiveDateTime> {
    let nanoseconds = decode_nanoseconds(bytes, units_per_second)?;
    let seconds = nanoseconds.div_euclid(1_000_000_000).try_into().ok()?;
    Some(
        DateTime::from_timestamp(seconds, nanoseconds.rem_euclid(1_000_000_000) as u32)?
            .naive_utc(),
    )
}

/// Returns the hasher for `column` and the type in which to read it, unless it adds nothing or is
/// a list.
///
/// Numbers and dates hash as their text, as in other formats. Any other value is read as its bytes,
/// so a timestamp keeps its time of day.
pub fn plan_hashing(
    column: &ColumnDescriptor,
    mut hasher: FieldHasher,
) -> Option<(FieldHasher, ColumnType)> {
    let column_type = match (ColumnType::new(column, None), hasher.column_use) {
        _ if column.max_rep_level() > 0 => return None,
        (Ok(ColumnType::Date), ColumnUse::Date) if !hasher.is_key => return None,
        (Ok(ColumnType::Timestamp { .. }), ColumnUse::Date) => {
            hasher.column_use = ColumnUse::Unmapped;
            ColumnType::Text
        }
        (Ok(ColumnType::Timestamp { .. } | ColumnType::Text) | Err(_), _) => ColumnType::Text,
        (_, ColumnUse::Date) if !hasher.is_key && !hasher.has_time_format => return None,
        (Ok(column_type), _) => column_type,
    };
    hasher.has_binary_values = matches!(RawEncoding::new(column), RawEncoding::Timestamp { .. });
    Some((hasher, column_type))
}

/// Adds a field of `column_type` to the `sums` of its row.
pub fn hash_field(
    bytes: &[u8],
    column_type: &ColumnType,
    encoding: RawEncoding,
    hasher: &FieldHasher,
    sums: &mut FieldSums,
) {
    let is_typed = !bytes.is_empty() && !matches!(column_type, ColumnType::Text);
    match is_typed.then(|| column_type.decode_field(bytes)) {
        Some(Ok(field)) => {
            let text = field.to_string();
            let text = text.as_bytes();
            hasher.add_field(sums, text, text, text, || text);
            sums.has_rounded_key |= hasher.key_column.is_some() && field.is_rounded_integer();
        }
        _ => {
            let size_bytes_v1 = match encoding {
                RawEncoding::Timestamp { .. } => size_of::<i64>(),
                _ => MAX_FIELD_SIZE_BYTES + 1,
            };
            let truncated = &bytes[..bytes.len().min(size_bytes_v1)];
            let content = encoding.decode_content(bytes);
            let respelled = match encoding {
                RawEncoding::TimeOfDay { .. } => truncated,
                _ => &content[..content.len().min(MAX_FIELD_SIZE_BYTES + 1)],
            };
            hasher.add_field(sums, truncated, respelled, &content, || encoding.decode_key(bytes));
            if let Some(variant) = trim_content(&content).filter(|_| encoding.is_text(bytes)) {
                hasher.add_whitespace_variant(sums, &content, &variant);
            }
            sums.has_rounded_key |=
                hasher.key_column.is_some() && bytes.len() > MAX_FIELD_SIZE_BYTES;
        }
    }
}
