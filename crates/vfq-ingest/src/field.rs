//! Fields: what each file format delivers, and what the conversion to values consumes.

use std::borrow::Cow;
use std::fmt;
use std::ops::Range;
use std::sync::Arc;

use bytes::Bytes;
use chrono::NaiveDate;

use crate::date::ParsedDate;
use crate::error::ValueError;

/// No value is this long, even with JSON escapes. A longer field is truncated, then rejected.
pub(crate) const MAX_FIELD_SIZE_BYTES: usize = 400;

/// The fields of one column in consecutive rows.
pub(crate) enum FieldColumn {
    /// One field for each row.
    Plain(EncodedFields),
    /// For each row, an index into `entries`, which consecutive chunks can share.
    Dictionary { entries: Arc<EncodedFields>, indexes: Vec<u32> },
}

/// Fields that are not decoded yet. An empty field is NULL.
pub(crate) struct EncodedFields {
    pub bytes: Bytes,
    /// The range of each field in `bytes`.
    pub spans: Vec<Range<u32>>,
}

/// Decodes a non-empty field of one column. It runs once for each distinct field.
pub(crate) type FieldDecoder = Box<dyn Fn(&[u8]) -> Result<Field<'_>, ValueError> + Send + Sync>;

/// A decoded field.
pub(crate) enum Field<'a> {
    /// Text in any notation.
    Text(Cow<'a, str>),
    /// A typed number, with a decimal point and without digit groups.
    Number(Cow<'a, str>),
    /// A typed integer or decimal, without trailing zeros after its point.
    Decimal(String),
    /// A 32-bit float.
    Float(f32),
    /// A 64-bit float.
    Double(f64),
    /// The NaN of a float type.
    NotANumber,
    /// A typed date, or the local date of a typed timestamp.
    Date(ParsedDate),
    /// The UTC date of a timestamp whose local date is unknown.
    Instant(NaiveDate),
    /// Such a timestamp at midnight, which is how writers without a date type store a date.
    UtcMidnight(NaiveDate),
}

impl FieldColumn {
    /// Returns the field of the row with `row_index`.
    #[inline]
    pub fn get_field(&self, row_index: usize) -> &[u8] {
        let (EncodedFields { bytes, spans }, index) = match self {
            Self::Plain(fields) => (fields, row_index),
            Self::Dictionary { entries, indexes } => (&**entries, indexes[row_index] as usize),
        };
        &bytes[spans[index].start as usize..spans[index].end as usize]
    }
}

impl<'a> Field<'a> {
    /// Whether the field is a float that several integers round to.
    pub fn is_rounded_integer(&self) -> bool {
        match *self {
            Self::Float(number) => number.abs() >= (1_u32 << f32::MANTISSA_DIGITS) as f32,
            Self::Double(number) => number.abs() >= (1_u64 << f64::MANTISSA_DIGITS) as f64,
            _ => false,
        }
    }

    /// Decodes UTF-8 text.
    pub fn decode_text(bytes: &'a [u8]) -> Result<Self, ValueError> {
        let text = str::from_utf8(bytes).map_err(|_| ValueError::InvalidUtf8)?;
        Ok(Self::Text(text.into()))
    }
}

/// Floats appear as the shortest decimal that converts back to the same float.
impl fmt::Display for Field<'_> {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Text(text) | Self::Number(text) => text.fmt(formatter),
            Self::Decimal(text) => text.fmt(formatter),
            Self::Float(number) => number.fmt(formatter),
            Self::Double(number) => number.fmt(formatter),
            Self::NotANumber => f64::NAN.fmt(formatter),
            Self::Date(ParsedDate { date, .. }) | Self::Instant(date) | Self::UtcMidnight(date) => {
                date.fmt(formatter)
            }
        }
    }
}
