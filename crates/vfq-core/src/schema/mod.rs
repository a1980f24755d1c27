//! Attribute definitions. A schema is a `&[Attribute]` indexed by [`AttributeId`].

pub mod spelling;

use std::fmt;
use std::sync::Arc;

use compact_str::CompactString;
use serde::{Deserialize, Serialize};

use crate::ids::AttributeId;
use crate::value::{MAX_DATE, MAX_TEXT_BYTES, MIN_DATE, Value, decode_date, format_decimal};

/// The most rows that one owner can hold.
pub const MAX_ROW_COUNT: u64 = 900_000_000;
/// The largest magnitude of an integer, or of a decimal without its point.
pub const MAX_MAGNITUDE: i64 = 10_000_000_000;
/// The most fractional digits of a decimal.
pub const MAX_SCALE: u8 = 9;
/// The most values that a category can list.
pub const MAX_CATEGORY_VALUES: usize = 256;
/// The longest attribute name or unit, in bytes.
pub const MAX_NAME_BYTES: usize = 63;
/// The name of the attribute of [`ValueType::PatientKey`].
pub const PATIENT_KEY_NAME: &str = "patient_id";
/// The greatest patient key. The least is 1.
pub const MAX_PATIENT_KEY: i64 = (1 << 48) - 1;
/// Column names that come from the registry and cannot name an attribute.
pub const OWNER_COLUMN_NAMES: [&str; 3] = ["owner_id", "owner_kind", "owner_region"];

/// Ends the name of a retired attribute. No valid name has it.
const RETIRED_SUFFIX: &str = " (retired)";

// Any sum within one owner fits an `i64`.
const _: () = assert!(MAX_MAGNITUDE.checked_mul(MAX_ROW_COUNT as i64).is_some());

/// A column of the `records` table. Only retirement changes a definition, and only its name.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Attribute {
    /// The SQL column name: lowercase ASCII letters, digits and underscores.
    pub name: String,
    /// The unit of measurement, or empty.
    pub unit: String,
    /// The type and value range.
    pub value_type: ValueType,
}

/// The type and value range of an attribute. Every type also admits NULL.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum ValueType {
    /// Text without a hierarchy.
    Category {
        /// The permitted values in ascending order, or `None` for any text.
        ///
        /// Clones share them, because every change to a catalog copies its schema.
        values: Option<Arc<[CompactString]>>,
    },
    /// ASCII text whose prefixes form a hierarchy. No code list is consulted.
    Code {
        /// Decides which spellings denote the same code.
        system: CodeSystem,
        /// The longest code, in bytes.
        max_length: u8,
    },
    /// A whole number.
    Integer {
        /// The least value.
        min: i64,
        /// The greatest value.
        max: i64,
    },
    /// A fixed-point number, stored multiplied by `10^scale`.
    Decimal {
        /// The least stored value.
        min: i64,
        /// The greatest stored value.
        max: i64,
        /// The number of fractional digits.
        scale: u8,
    },
    /// A day from 1900 to 2099.
    Date,
    /// False (0) or true (1).
    Boolean,
    /// A pseudonym from 1 to [`MAX_PATIENT_KEY`], which only patient scans read.
    ///
    /// A schema has at most one such attribute. It is called [`PATIENT_KEY_NAME`], and never retires.
    /// An attribute of that name and another type is an ordinary one.
    PatientKey,
}

/// The spelling rules of a code attribute.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum CodeSystem {
    /// Codes are stored as written.
    Plain,
    /// Upper case, with a dot after the third character of a longer code.
    Icd10,
    /// Upper case.
    Atc,
}

/// The non-NULL values that an attribute or a view dimension can hold.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize)]
pub enum Domain {
    /// The integers from `min` to `max`.
    Integers {
        /// The least value.
        min: i64,
        /// The greatest value.
        max: i64,
    },
    /// The listed texts, in ascending order.
    Enumerated(Vec<CompactString>),
    /// Non-empty texts without control characters.
    Texts {
        /// The longest text, in bytes.
        max_length: u8,
    },
}

/// An attribute definition is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
#[error("invalid attribute {name:?}: {reason}")]
pub struct AttributeError {
    /// The attribute's name.
    pub name: String,
    /// The rule that the definition violates.
    pub reason: String,
}

/// Returns the identifier of the attribute called `name`, unless it is retired.
pub fn find_attribute(schema: &[Attribute], name: &str) -> Option<AttributeId> {
    let index =
        schema.iter().position(|attribute| attribute.name == name && !attribute.is_retired())?;
    index.try_into().ok().map(AttributeId)
}

/// Returns the identifier of the attribute of [`ValueType::PatientKey`].
pub fn find_patient_key(schema: &[Attribute]) -> Option<AttributeId> {
    let index = schema.iter().position(|it| it.value_type == ValueType::PatientKey)?;
    index.try_into().ok().map(AttributeId)
}

impl Attribute {
    /// Creates an attribute without a unit.
    pub fn new(name: &str, value_type: ValueType) -> Self {
        Self { name: name.to_owned(), unit: String::new(), value_type }
    }

    /// Returns whether the steward has retired the attribute. It then keeps its identifier and its
    /// type, because committed rows hold it, but no statement can name it.
    pub fn is_retired(&self) -> bool {
        self.name.ends_with(RETIRED_SUFFIX)
    }

    /// Returns the definition as it was announced.
    pub fn to_announced(&self) -> Self {
        Self { name: self.name.trim_end_matches(RETIRED_SUFFIX).into(), ..self.clone() }
    }

    pub(crate) fn to_retired(&self) -> Self {
        Self { name: format!("{}{RETIRED_SUFFIX}", self.name), ..self.clone() }
    }

    /// Checks the name, the unit and the limits of the type.
    pub fn validate(&self) -> Result<(), AttributeError> {
        let is_name_byte = |byte: u8| matches!(byte, b'a'..=b'z' | b'0'..=b'9' | b'_');
        let violation = if self.name.len() > MAX_NAME_BYTES
            || !self.name.starts_with(|first: char| first.is_ascii_lowercase())
            || !self.name.bytes().all(is_name_byte)
        {
            Some(format!(
                "a name starts with a letter and has at most {MAX_NAME_BYTES} lowercase \
                 letters, digits and underscores"
            ))
        } else if OWNER_COLUMN_NAMES.contains(&self.name.as_str()) {
            Some("the name is reserved for a registry column".to_owned())
        } else if self.value_type == ValueType::PatientKey
            && (self.name != PATIENT_KEY_NAME || !self.unit.is_empty())
        {
            Some(format!("a patient key has the name {PATIENT_KEY_NAME} and no unit"))
        } else if !self.unit.is_empty() && !is_valid_text(&self.unit, MAX_NAME_BYTES) {
            Some(format!("a unit has at most {MAX_NAME_BYTES} bytes and no control characters"))
        } else {
            self.value_type.find_violation()
        };
        violation.map_or(Ok(()), |reason| Err(AttributeError { name: self.name.clone(), reason }))
    }
}

impl ValueType {
    /// Returns the set of raw values.
    pub fn domain(&self) -> Domain {
        match *self {
            Self::Category { values: Some(ref values) } => Domain::Enumerated(values.to_vec()),
            Self::Category { values: None } => Domain::Texts { max_length: MAX_TEXT_BYTES as u8 },
            Self::Code { max_length, .. } => Domain::Texts { max_length },
            Self::Integer { min, max } | Self::Decimal { min, max, .. } => {
                Domain::Integers { min, max }
            }
            Self::Date => Domain::Integers { min: MIN_DATE, max: MAX_DATE },
            Self::Boolean => Domain::Integers { min: 0, max: 1 },
            Self::PatientKey => Domain::Integers { min: 1, max: MAX_PATIENT_KEY },
        }
    }

    /// Returns whether values are [`Value::Text`].
    pub fn is_text(&self) -> bool {
        matches!(self, Self::Category { .. } | Self::Code { .. })
    }

    /// Returns the number of fractional digits, or `None` if the type cannot be summed.
    pub fn numeric_scale(&self) -> Option<u8> {
        match self {
            Self::Integer { .. } => Some(0),
            Self::Decimal { scale, .. } => Some(*scale),
            _ => None,
        }
    }

    /// Returns whether a row can hold `value`. A code must be in its normalized spelling.
    pub fn admits(&self, value: &Value) -> bool {
        self.domain().contains(value)
            && match (self, value) {
                (Self::Code { system, .. }, Value::Text(code)) => {
                    code.is_ascii() && system.normalize_code(code) == *code
                }
                _ => true,
            }
    }

    /// Formats the raw `value` as a CSV field holds it. NULL is the empty string.
    pub fn format_value(&self, value: &Value) -> String {
        match (self, value) {
            (_, Value::Null) => String::new(),
            (_, Value::Text(text)) => text.to_string(),
            (Self::Date, Value::Integer(days)) => decode_date(*days).to_string(),
            (Self::Boolean, Value::Integer(flag)) => (*flag != 0).to_string(),
            (_, Value::Integer(unscaled)) => {
                format_decimal((*unscaled).into(), self.numeric_scale().unwrap_or(0))
            }
        }
    }

    fn find_violation(&self) -> Option<String> {
        match *self {
            Self::Category { values: Some(ref values) }
                if !(1..=MAX_CATEGORY_VALUES).contains(&values.len())
                    || !values.is_sorted_by(|left, right| left < right)
                    || !values.iter().all(|value| is_valid_text(value, MAX_TEXT_BYTES)) =>
            {
                Some(format!(
                    "a category lists 1 to {MAX_CATEGORY_VALUES} distinct values in ascending \
                     order, each of 1 to {MAX_TEXT_BYTES} bytes"
                ))
            }
            Self::Code { max_length, .. } if !(1..=MAX_TEXT_BYTES).contains(&max_length.into()) => {
                Some(format!("max_length {max_length} is not between 1 and {MAX_TEXT_BYTES}"))
            }
            Self::Decimal { scale, .. } if scale > MAX_SCALE => {
                Some(format!("scale {scale} exceeds {MAX_SCALE}"))
            }
            Self::Integer { min, max } | Self::Decimal { min, max, .. }
                if min > max || min < -MAX_MAGNITUDE || max > MAX_MAGNITUDE =>
            {
                let [min, max, limit] =
                    [min, max, MAX_MAGNITUDE].map(|bound| self.format_value(&bound.into()));
                Some(format!("min {min} and max {max} must be in order and within ±{limit}"))
            }
            _ => None,
        }
    }
}

impl CodeSystem {
    /// Returns the stored spelling of `code`, or of a prefix of a code.
    pub fn normalize_code(self, code: &str) -> CompactString {
        let mut normalized = CompactString::from(code);
        if self != Self::Plain {
            normalized.make_ascii_uppercase();
        }
        if self == Self::Icd10 && code.len() > 3 && code.is_ascii() && !code.contains('.') {
            normalized.insert(3, '.');
        }
        normalized
    }
}

impl Domain {
    /// Returns the least member above `value`, which must be NULL or a member.
    pub fn find_next_member(&self, value: &Value) -> Option<Value> {
        match self {
            Self::Integers { min, max } => {
                let next = value.as_integer().map_or(Some(*min), |integer| integer.checked_add(1));
                next.filter(|next| next <= max).map(Value::Integer)
            }
            Self::Enumerated(values) => {
                values.iter().cloned().map(Value::Text).find(|member| member > value)
            }
            Self::Texts { .. } => {
                let text = value.as_text().unwrap_or_default();
                let increments = text.char_indices().rev().filter_map(|(index, last)| {
                    let next = (last..=char::MAX).skip(1).find(|next| !next.is_control())?;
                    Some((&text[..index], next))
                });
                (std::iter::once((text, ' ')).chain(increments))
                    .map(|(prefix, last)| Value::Text(prefix.chars().chain([last]).collect()))
                    .find(|candidate| self.contains(candidate))
            }
        }
    }

    /// Returns whether `value` is NULL or a member of the domain.
    pub fn contains(&self, value: &Value) -> bool {
        match (self, value) {
            (_, Value::Null) => true,
            (Self::Integers { min, max }, Value::Integer(integer)) => {
                (min..=max).contains(&integer)
            }
            (Self::Enumerated(values), Value::Text(text)) => values.binary_search(text).is_ok(),
            (Self::Texts { max_length }, Value::Text(text)) => {
                is_valid_text(text, usize::from(*max_length))
            }
            _ => false,
        }
    }
}

/// Shows the whole definition, such as `weight: decimal from 0.0 to 500.0, in kg`.
impl fmt::Display for Attribute {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(formatter, "{}: {}", self.name, self.value_type)?;
        if !self.unit.is_empty() {
            write!(formatter, ", in {}", self.unit)?;
        }
        Ok(())
    }
}

impl fmt::Display for ValueType {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let format_range = |min: i64, max: i64| {
            format!("from {} to {}", self.format_value(&min.into()), self.format_value(&max.into()))
        };
        match *self {
            Self::Category { values: None } => write!(formatter, "category"),
            Self::Category { values: Some(ref values) } => {
                write!(formatter, "category ({})", values.join(", "))
            }
            Self::Code { system, max_length } => {
                let name = match system {
                    CodeSystem::Plain => "code",
                    CodeSystem::Icd10 => "ICD-10 code",
                    CodeSystem::Atc => "ATC code",
                };
                write!(formatter, "{name} of up to {max_length} ASCII characters")
            }
            Self::Integer { min, max } => write!(formatter, "integer {}", format_range(min, max)),
            Self::Decimal { min, max, .. } => {
                write!(formatter, "decimal {}", format_range(min, max))
            }
            Self::Date => write!(formatter, "date {}", format_range(MIN_DATE, MAX_DATE)),
            Self::Boolean => write!(formatter, "boolean"),
            Self::PatientKey => write!(formatter, "patient key"),
        }
    }
}

/// Returns whether `text` has 1 to `max_bytes` bytes and no control characters.
pub fn is_valid_text(text: &str, max_bytes: usize) -> bool {
    (1..=max_bytes).contains(&text.len()) && !text.contains(char::is_control)
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn rejects_invalid_definitions() {
        for name in ["", "Age", "1st", "a b", "owner_id"] {
            assert!(Attribute::new(name, ValueType::Date).validate().is_err(), "{name}");
        }
        for value_type in [
            ValueType::Integer { min: 1, max: 0 },
            ValueType::Integer { min: i64::MIN, max: 0 },
            ValueType::Decimal { min: 0, max: 1, scale: MAX_SCALE + 1 },
            ValueType::Code { system: CodeSystem::Plain, max_length: 0 },
            ValueType::Category { values: Some(["b".into(), "a".into()].into()) },
        ] {
            assert!(Attribute::new("a", value_type.clone()).validate().is_err(), "{value_type}");
        }
    }

    #[test]
    fn admits_only_normalized_icd_codes() {
        let value_type = ValueType::Code { system: CodeSystem::Icd10, max_length: 8 };
        assert_eq!(CodeSystem::Icd10.normalize_code("i4891"), "I48.91");
        for (code, expected) in
            [("I48.91", true), ("I10", true), ("I4891", false), ("", false), ("É11", false)]
        {
            assert_eq!(value_type.admits(&code.into()), expected, "{code}");
        }
    }
}
