//! Errors that name the line, the column and the cause.

use std::fmt;

use vfq_core::schema::ValueType;

/// The 1-based position of a row in its file.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Position {
    /// The line of a text file on which the row starts.
    Line(u64),
    /// The number of a row in a Parquet file.
    Row(u64),
}

impl fmt::Display for Position {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::Line(line) => write!(formatter, "line {line}"),
            Self::Row(number) => write!(formatter, "row {number}"),
        }
    }
}

/// A reason why a data file cannot be loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum IngestError {
    #[error("cannot read the data file")]
    Io(#[from] std::io::Error),
    #[error("the file is {description}; {remedy}")]
    UnsupportedFormat { description: &'static str, remedy: &'static str },
    #[error("this owner has no attribute {attribute:?}; its attributes are {}. vfq owner announce adds one", known.join(", "))]
    UnknownAttribute { attribute: String, known: Vec<String> },
    #[error("attribute {attribute:?} is mapped more than once")]
    DuplicateMapping { attribute: String },
    #[error("the data file has no header row")]
    EmptyFile,
    #[error("line {line}: {cause}")]
    InvalidHeader { line: u64, cause: ColumnError },
    #[error(transparent)]
    InvalidColumns(#[from] ColumnError),
    #[error(
        "line {line}, column {}: the row has {actual} fields, expected {expected}",
        actual.min(expected) + 1
    )]
    FieldCount { line: u64, expected: usize, actual: usize },
    #[error("line {line}, column {column_number}: the quoted field has no closing quote")]
    UnterminatedQuote { line: u64, column_number: usize },
    #[error("line {line}: the row exceeds {max_size_bytes} bytes; a closing quote may be missing")]
    RowTooLarge { line: u64, max_size_bytes: usize },
    #[error("line {line}, byte {offset}: {reason}; expected one JSON object on each line")]
    InvalidJson { line: u64, offset: usize, reason: String },
    #[error("the Parquet file is incomplete, damaged or unsupported: {0}")]
    InvalidParquet(String),
    #[error("column {column:?} has the Parquet type {type_name}, which no attribute can hold")]
    UnsupportedType { column: String, type_name: String },
    #[error("there is no time zone {0:?}; expected a name such as UTC or America/Chicago")]
    UnknownTimeZone(String),
    #[error(
        "{position}, column {column:?}: {label:?} may label a totals row; pass --totals-rows skip \
         to omit such rows, or --totals-rows keep if they are data"
    )]
    AmbiguousTotalsRow { position: Position, column: String, label: String },
    #[error(
        "{position}, column {column:?}: the last row may be a totals row or a footer, since \
         {value:?} is {reason}; remove the row, or pass --totals-rows keep if it is data"
    )]
    AmbiguousLastRow { position: Position, column: String, value: String, reason: &'static str },
    #[error(transparent)]
    InvalidValue(Box<FieldError>),
}

/// A reason why the columns of a file cannot be assigned to attributes.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum ColumnError {
    #[error(
        "no column is named like an attribute ({}); the columns are {names:?}. Pass --map \
         ATTRIBUTE=COLUMN, or --delimiter if a header is split incorrectly",
        known.join(", ")
    )]
    NoMatch { names: Vec<String>, known: Vec<String> },
    #[error("there is no column {column:?}; the columns are {names:?}")]
    Missing { column: String, names: Vec<String> },
    #[error("more than one column is named {column:?}")]
    Duplicate { column: String },
}

/// A field that cannot be converted to its attribute's type.
#[derive(Debug, thiserror::Error)]
#[error("{position}, column {column:?}: {value:?} is invalid for {attribute}: {cause}")]
#[allow(missing_docs, reason = "the message documents each field")]
pub struct FieldError {
    pub position: Position,
    pub column: String,
    pub attribute: String,
    pub value: String,
    pub cause: ValueError,
}

/// A reason why one field cannot be converted to its attribute's type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum ValueError {
    #[error("the bytes are not UTF-8; save the file as UTF-8")]
    InvalidUtf8,
    #[error(
        "expected a valid date with a four-digit year, such as 2024-12-31; for other spellings \
         pass --date-format"
    )]
    InvalidDate,
    #[error("the date is ambiguous; pass --date-format, such as %m/%d/%Y, %d/%m/%Y or %Y%m")]
    AmbiguousDate,
    #[error("it does not match --date-format {format}: {cause}")]
    DateFormatMismatch { format: String, cause: chrono::ParseError },
    #[error(
        "the timestamp is in UTC, so its date depends on the site's time zone; pass --time-zone, \
         such as UTC or America/Chicago"
    )]
    AmbiguousInstant,
    #[error("a 32-bit float of this size cannot hold {scale} decimal places; export a decimal")]
    ImpreciseFloat { scale: u8 },
    #[error("the code was written as a float; export the column as text or as integers")]
    CodeAsFloat,
    #[error("expected one valid string, number or boolean, not an array or an object")]
    NotScalar,
    #[error("expected a number such as -1234.5")]
    InvalidNumber,
    #[error("the number is ambiguous; pass --decimal-separator point or comma")]
    AmbiguousNumber,
    #[error("it has more than {scale} decimal places, and values are never rounded")]
    TooManyDecimalPlaces { scale: u32 },
    #[error(
        "the rest of the column uses another decimal separator or order of day and month; correct \
         the value, or pass --decimal-separator or --date-format"
    )]
    MixedNotation,
    #[error("expected true, false, yes, no, 1 or 0")]
    InvalidBoolean,
    #[error("the field exceeds {max_size_bytes} bytes")]
    TooLong { max_size_bytes: usize },
    #[error("text must not contain control characters, such as line breaks and tabs")]
    ControlCharacter,
    #[error("expected {0}")]
    OutsideDomain(ValueType),
}
