//! Errors that name the line, the column and the cause.

use vfq_core::schema::ValueType;

/// A reason why a data file cannot be loaded.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum IngestError {
    #[error("cannot open {}", path.display())]
    Open { path: std::path::PathBuf, source: std::io::Error },
    #[error("cannot read the data file")]
    Io(#[from] std::io::Error),
    #[error("this owner has no attribute {attribute:?}; its attributes are {}", known.join(", "))]
    UnknownAttribute { attribute: String, known: Vec<String> },
    #[error("attribute {attribute:?} is mapped more than once")]
    DuplicateMapping { attribute: String },
    #[error("the data file has no header row")]
    EmptyFile,
    #[error(
        "line {line}: no column is named like an attribute ({}); the header is {header:?}. \
         Pass --map ATTRIBUTE=COLUMN, or --delimiter if the header is split incorrectly",
        known.join(", ")
    )]
    NoMatchingColumn { line: u64, header: Vec<String>, known: Vec<String> },
    #[error("line {line}: there is no column {column:?}; the header is {header:?}")]
    MissingColumn { line: u64, column: String, header: Vec<String> },
    #[error("line {line}: more than one column is named {column:?}")]
    DuplicateColumn { line: u64, column: String },
    #[error(
        "line {line}, column {}: the row has {actual} fields, expected {expected}",
        actual.min(expected) + 1
    )]
    FieldCount { line: u64, expected: usize, actual: usize },
    #[error("line {line}, column {column_number}: the quoted field has no closing quote")]
    UnterminatedQuote { line: u64, column_number: usize },
    #[error("line {line}: the row exceeds {max_size_bytes} bytes; a closing quote may be missing")]
    RowTooLarge { line: u64, max_size_bytes: usize },
    #[error(transparent)]
    InvalidValue(Box<FieldError>),
}

/// A field that cannot be converted to its attribute's type.
#[derive(Debug, thiserror::Error)]
#[error("line {line}, column {column:?}: {value:?} is invalid for {attribute}: {cause}")]
#[allow(missing_docs, reason = "the message documents each field")]
pub struct FieldError {
    pub line: u64,
    pub column: String,
    pub attribute: String,
    pub value: String,
    pub cause: ValueError,
}

/// A reason why one field cannot be converted to its attribute's type.
#[derive(Debug, PartialEq, Eq, thiserror::Error)]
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
