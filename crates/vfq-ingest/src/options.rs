//! Options that override what the reader would detect: the command-line flags, and the content of a
//! saved mapping.

use std::collections::BTreeMap;
use std::str::FromStr;

use jiff::tz::TimeZone;
use serde::{Deserialize, Deserializer, Serialize, Serializer};

use crate::error::IngestError;

/// How to read one data file. The default detects everything.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize, clap::Args)]
#[serde(default, deny_unknown_fields)]
pub struct IngestOptions {
    /// Read an attribute from a column. Without this, reads the columns named like attributes
    #[arg(long = "map", value_name = "ATTRIBUTE=COLUMN")]
    #[serde(rename = "columns", serialize_with = "serialize_mappings")]
    #[serde(deserialize_with = "deserialize_mappings")]
    pub mappings: Vec<ColumnMapping>,
    /// A column that identifies a record, with any others given. By default, those named like claim_id
    #[arg(long = "id-column", value_name = "COLUMN")]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub id_columns: Vec<String>,
    /// The field separator of a CSV file; by default it is detected
    #[arg(long, value_name = "CHAR")]
    pub delimiter: Option<Delimiter>,
    /// The spelling of dates, such as %d/%m/%Y; by default any unambiguous one
    #[arg(long, value_name = "STRFTIME")]
    pub date_format: Option<String>,
    /// The decimal separator, for numbers in which it is ambiguous
    #[arg(long, value_name = "SEPARATOR")]
    pub decimal_separator: Option<DecimalSeparator>,
    /// The zone that decides the date of timestamps in UTC or with an offset, such as America/Chicago
    #[arg(long, value_name = "NAME")]
    pub time_zone: Option<String>,
    /// What to do with rows that may be totals; by default they are an error
    #[arg(long, value_name = "ACTION")]
    pub totals_rows: Option<TotalsRows>,
    /// What to do with rows that may repeat earlier files; by default they are an error
    #[arg(long, value_name = "ACTION")]
    pub repeated_rows: Option<RepeatedRows>,
}

/// Reads `attribute` from the file's `column`. Parses from `ATTRIBUTE=COLUMN`.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct ColumnMapping {
    /// The attribute's name.
    pub attribute: String,
    /// The column's name in the file. Dots separate the names of nested JSON or Parquet fields.
    pub column: String,
}

/// A field delimiter. Parses from one ASCII character, `\t` or `tab`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "String", into = "String")]
pub struct Delimiter(pub u8);

/// The character between the integer and the fraction.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum DecimalSeparator {
    /// 1,234.5
    #[value(alias = ".")]
    Point,
    /// 1.234,5
    #[value(alias = ",")]
    Comma,
}

/// The treatment of rows that may be totals.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum TotalsRows {
    /// Omit every row that has a label such as Total or Subtotal
    Skip,
    /// Load every row as data
    Keep,
}

/// The treatment of rows that equal those of an earlier file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, clap::ValueEnum)]
#[serde(rename_all = "lowercase")]
pub enum RepeatedRows {
    /// They are the same records: add only the other rows
    Skip,
    /// They are other records with equal values: add every row
    Keep,
}

/// An option's text does not have the expected form.
#[derive(Debug, thiserror::Error)]
#[error("expected {expected}")]
pub struct OptionError {
    expected: &'static str,
}

impl IngestOptions {
    pub(crate) fn find_time_zone(&self) -> Result<Option<TimeZone>, IngestError> {
        let find_zone = |name: &String| {
            TimeZone::get(name).map_err(|_| IngestError::UnknownTimeZone(name.clone()))
        };
        self.time_zone.as_ref().map(find_zone).transpose()
    }

    /// Takes each option and each attribute's column that `self` does not set from `defaults`.
    pub fn with_defaults(self, mut defaults: Self) -> Self {
        defaults.mappings.retain(|default| {
            !self.mappings.iter().any(|own| own.attribute.eq_ignore_ascii_case(&default.attribute))
        });
        Self {
            mappings: [defaults.mappings, self.mappings].concat(),
            id_columns: if self.id_columns.is_empty() {
                defaults.id_columns
            } else {
                self.id_columns
            },
            delimiter: self.delimiter.or(defaults.delimiter),
            date_format: self.date_format.or(defaults.date_format),
            decimal_separator: self.decimal_separator.or(defaults.decimal_separator),
            time_zone: self.time_zone.or(defaults.time_zone),
            totals_rows: self.totals_rows.or(defaults.totals_rows),
            repeated_rows: self.repeated_rows.or(defaults.repeated_rows),
        }
    }
}

impl FromStr for ColumnMapping {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        text.split_once('=')
            .map(|(attribute, column)| (attribute.trim(), column.trim()))
            .filter(|(attribute, column)| !attribute.is_empty() && !column.is_empty())
            .map(|(attribute, column)| Self { attribute: attribute.into(), column: column.into() })
            .ok_or(OptionError { expected: "ATTRIBUTE=COLUMN" })
    }
}

impl FromStr for Delimiter {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        match text.as_bytes() {
            b"\\t" | b"tab" => Ok(Self(b'\t')),
            &[byte] if !b"\"\r\n".contains(&byte) => Ok(Self(byte)),
            _ => Err(OptionError { expected: "tab or one ASCII character other than a quote" }),
        }
    }
}

impl TryFrom<String> for Delimiter {
    type Error = OptionError;

    fn try_from(text: String) -> Result<Self, OptionError> {
        text.parse()
    }
}

impl From<Delimiter> for String {
    fn from(delimiter: Delimiter) -> Self {
        char::from(delimiter.0).into()
    }
}

fn serialize_mappings<S: Serializer>(
    mappings: &[ColumnMapping],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(mappings.iter().map(|mapping| (&mapping.attribute, &mapping.column)))
}

fn deserialize_mappings<'de, D: Deserializer<'de>>(
    deserializer: D,
) -> Result<Vec<ColumnMapping>, D::Error> {
    let columns = BTreeMap::<String, String>::deserialize(deserializer)?;
    Ok(columns.into_iter().map(|(attribute, column)| ColumnMapping { attribute, column }).collect())
}
