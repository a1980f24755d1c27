//! Options that override what the reader would detect.

use std::str::FromStr;

use serde::{Deserialize, Serialize};

/// How to read one data file. The default detects everything.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct IngestOptions {
    /// The columns to read. If empty, every column that is named like an attribute.
    pub mappings: Vec<ColumnMapping>,
    /// The field delimiter.
    pub delimiter: Option<Delimiter>,
    /// The strftime format of every date column.
    pub date_format: Option<String>,
    /// The decimal separator of every numeric column.
    pub decimal_separator: Option<DecimalSeparator>,
}

/// Reads `attribute` from the file's `column`. Parses from `ATTRIBUTE=COLUMN`.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct ColumnMapping {
    /// The attribute's name.
    pub attribute: String,
    /// The column's name in the header row.
    pub column: String,
}

/// A field delimiter. Parses from one ASCII character, `\t` or `tab`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub struct Delimiter(pub u8);

/// The character between the integer and the fraction. Parses from `point` or `comma`.
#[derive(Clone, Copy, Debug, Serialize, Deserialize)]
pub enum DecimalSeparator {
    /// `1,234.5`
    Point,
    /// `1.234,5`
    Comma,
}

/// An option's text does not have the expected form.
#[derive(Debug, thiserror::Error)]
#[error("expected {expected}")]
pub struct OptionError {
    expected: &'static str,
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

impl FromStr for DecimalSeparator {
    type Err = OptionError;

    fn from_str(text: &str) -> Result<Self, OptionError> {
        match text {
            "point" | "." => Ok(Self::Point),
            "comma" | "," => Ok(Self::Comma),
            _ => Err(OptionError { expected: "point or comma" }),
        }
    }
}
