//! The meaning of a Parquet column's values, and their encoding as fields.
//!
//! A field holds a value's bytes, little-endian for numbers. A timestamp is first reduced to its
//! date and whether it has a time of day, so that a column has few distinct fields.

use jiff::Timestamp;
use jiff::tz::TimeZone;
use num_bigint::BigInt;
use parquet::basic::{ConvertedType, LogicalType, TimeUnit, Type};
use parquet::schema::types::ColumnDescriptor;
use vfq_core::value::{decode_date, format_decimal};

use crate::date::{ParsedDate, Precision, is_sentinel_date};
use crate::error::ValueError;
use crate::field::Field;

const SECONDS_PER_DAY: i64 = 86_400;

#[derive(Clone)]
pub enum ColumnType {
    /// Strings, and booleans as `true` or `false`.
    Text,
    /// 16 bytes that stand for their hyphenated text.
    Uuid,
    /// An `i64` that is multiplied by `10^scale`.
    Integer {
        scale: u8,
    },
    Unsigned,
    /// A big-endian integer of any length that is multiplied by `10^scale`.
    WideDecimal {
        scale: u8,
    },
    Float,
    Double,
    Date,
    /// `zone` converts the values to local time. It is `None` if that is unknown.
    Timestamp {
        units_per_second: i64,
        zone: Option<TimeZone>,
        /// Whether sentinel dates are declared to be real, so that `zone` applies to them too.
        converts_sentinels: bool,
    },
}

impl ColumnType {
    /// Returns the type of `column`, or its name if it is unsupported. `zone` is the site's.
    pub fn new(column: &ColumnDescriptor, zone: Option<&TimeZone>) -> Result<Self, String> {
        if column.max_rep_level() > 0 {
            return Err(ConvertedType::LIST.to_string());
        }
        use ConvertedType::*;
        let build_timestamp = |units_per_second, is_utc| Self::Timestamp {
            units_per_second,
            zone: if is_utc { zone.cloned() } else { Some(TimeZone::UTC) },
            converts_sentinels: false,
        };
        let scale = u8::try_from(column.type_scale()).map_err(|_| DECIMAL.to_string());
        Ok(match (column.logical_type_ref(), column.converted_type(), column.physical_type()) {
            (Some(LogicalType::Timestamp(timestamp)), ..) => {
                let units_per_second = match timestamp.unit {
                    TimeUnit::MILLIS => 1_000,
                    TimeUnit::MICROS => 1_000_000,
                    TimeUnit::NANOS => 1_000_000_000,
                };
                build_timestamp(units_per_second, timestamp.is_adjusted_to_u_t_c)
            }
            (_, TIMESTAMP_MILLIS, _) | (_, _, Type::INT96) => build_timestamp(1_000, true),
            (_, TIMESTAMP_MICROS, _) => build_timestamp(1_000_000, true),
            (_, DATE, _) => Self::Date,
            (_, DECIMAL, Type::INT32 | Type::INT64) => Self::Integer { scale: scale? },
            (_, DECIMAL, _) => Self::WideDecimal { scale: scale? },
            (_, UINT_8 | UINT_16 | UINT_32 | UINT_64, _) => Self::Unsigned,
            (_, INT_8 | INT_16 | INT_32 | INT_64, _) => Self::Integer { scale: 0 },
            (_, UTF8 | ENUM, _) => Self::Text,
            (Some(LogicalType::Uuid), ..) => Self::Uuid,
            (None | Some(LogicalType::Unknown), NONE, physical_type) => match physical_type {
                Type::INT32 | Type::INT64 => Self::Integer { scale: 0 },
                Type::FLOAT => Self::Float,
                Type::DOUBLE => Self::Double,
                _ => Self::Text,
            },
            (Some(logical_type), NONE, _) => return Err(format!("{logical_type:?}")),
            (_, converted_type, _) => return Err(converted_type.to_string()),
        })
    }

    /// Returns the field of a 32-bit `value`.
    #[inline]
    pub fn encode_int32(&self, value: i32) -> [u8; 8] {
        match self {
            Self::Unsigned => u64::from(value.cast_unsigned()).to_le_bytes(),
            _ => self.encode_int64(value.into()),
        }
    }

    /// Returns the field of a 64-bit `value`.
    #[inline]
    pub fn encode_int64(&self, value: i64) -> [u8; 8] {
        let Self::Timestamp { units_per_second, zone, converts_sentinels } = self else {
            return value.to_le_bytes();
        };
        let mut second = value.div_euclid(*units_per_second);
        if let (Some(zone), Ok(timestamp)) = (zone, Timestamp::from_second(second))
            && (*converts_sentinels
                || !is_sentinel_date(decode_date(second.div_euclid(SECONDS_PER_DAY)), true))
        {
            second += i64::from(zone.to_offset(timestamp).seconds());
        }
        let has_time = second % SECONDS_PER_DAY != 0 || value % units_per_second != 0;
        (second.div_euclid(SECONDS_PER_DAY) << 1 | i64::from(has_time)).to_le_bytes()
    }

    pub fn decode_field<'a>(&self, bytes: &'a [u8]) -> Result<Field<'a>, ValueError> {
        let read_integer = || read_array(bytes).map(i64::from_le_bytes);
        let build_date =
            |days, precision| Field::Date(ParsedDate { date: decode_date(days), precision });
        Ok(match self {
            Self::Text => Field::decode_text(bytes)?,
            Self::Uuid => {
                let bytes: [u8; 16] = read_array(bytes)?;
                let parts = [0..4, 4..6, 6..8, 8..10, 10..16].map(|part| hex::encode(&bytes[part]));
                Field::Text(parts.join("-").into())
            }
            Self::Integer { scale } => build_decimal(read_integer()?.into(), *scale),
            Self::Unsigned => build_decimal(read_integer()?.cast_unsigned().into(), 0),
            Self::WideDecimal { scale } => {
                let (mut unscaled, mut scale) = (BigInt::from_signed_bytes_be(bytes), *scale);
                // The 39th digit is far below the noise of a float.
                while scale > 0 && i128::try_from(&unscaled).is_err() {
                    (unscaled, scale) = (unscaled / 10, scale - 1);
                }
                build_decimal(unscaled.try_into().map_err(|_| ValueError::InvalidNumber)?, scale)
            }
            Self::Float => match f32::from_le_bytes(read_array(bytes)?) {
                number if number.is_nan() => Field::NotANumber,
                number => Field::Float(number),
            },
            Self::Double => match f64::from_le_bytes(read_array(bytes)?) {
                number if number.is_nan() => Field::NotANumber,
                number => Field::Double(number),
            },
            Self::Date => build_date(read_integer()?, Precision::Day),
            Self::Timestamp { zone, .. } => match read_integer()? {
                field if field & 1 == 0 && zone.is_none() => {
                    Field::UtcMidnight(decode_date(field >> 1))
                }
                field if field & 1 == 0 => build_date(field >> 1, Precision::Day),
                field if zone.is_some() => build_date(field >> 1, Precision::Time),
                field => Field::Instant(decode_date(field >> 1)),
            },
        })
    }
}

/// Omits trailing zeros, of which a `DECIMAL(38, 30)` has more than the number parser accepts.
fn build_decimal(mut unscaled: i128, mut scale: u8) -> Field<'static> {
    while scale > 0 && unscaled % 10 == 0 {
        (unscaled, scale) = (unscaled / 10, scale - 1);
    }
    Field::Decimal(format_decimal(unscaled, scale))
}

fn read_array<const SIZE: usize>(bytes: &[u8]) -> Result<[u8; SIZE], ValueError> {
    bytes.try_into().map_err(|_| ValueError::InvalidNumber)
}
