//! Errors that name the line, the column and the cause.

pub(crate) mod redaction;

use std::fmt;

use vfq_core::schema::ValueType;
use vfq_core::schema::spelling::SpellingError;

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
    #[error("cannot read the data file: {0}")]
    Io(std::io::Error),
    #[error("the file is {description}; {hint}")]
    UnsupportedFormat { description: &'static str, hint: &'static str },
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
        "line {line}, column {}: the row has {actual} fields, expected {expected}; correct the \
         row or, if it belongs to a footer, pass --footer-pattern REGEX or --footer-lines COUNT",
        actual.min(expected) + 1
    )]
    FieldCount { line: u64, expected: usize, actual: usize },
    #[error(
        "line {line}, column {column_number}: the column has no name, so an unquoted delimiter may \
         have shifted a value into it; correct the row, or name the column in the header"
    )]
    UnnamedValue { line: u64, column_number: usize },
    #[error(
        "line {line}, column {column_number}: the quoted field has no closing quote; if the file \
         does not quote its fields, pass --quotes literal"
    )]
    UnterminatedQuote { line: u64, column_number: usize },
    #[error(
        "line {line}: a quoted field continues to line {last_line}, and encloses what looks like \
         other rows; remove the stray quote, pass --quotes literal if the file does not quote its \
         fields, or pass --quotes multiline if this is one field"
    )]
    StrayQuote { line: u64, last_line: u64 },
    #[error("line {line}: the row exceeds {max_size_bytes} bytes; a closing quote may be missing")]
    RowTooLarge { line: u64, max_size_bytes: usize },
    #[error(
        "line {line} has at least {min_size_bytes} consecutive zero bytes, which may have replaced \
         rows in a crash; export the file again, or remove them if they are padding"
    )]
    ZeroedSector { line: u64, min_size_bytes: usize },
    #[error(
        "line {line} ends the file with zero bytes, which may have replaced rows in a crash; export \
         the file again, or remove them if they are padding"
    )]
    ZeroedEnd { line: u64 },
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
        "{position}, column {column:?}: {label:?} may label a totals row, but the row has an \
         unmapped timestamp or time, as a record does; pass --totals-rows keep if it is data, \
         and otherwise remove it or omit the last rows with --footer-lines COUNT"
    )]
    TimestampedTotalsRow { position: Position, column: String, label: String },
    #[error(
        "{position}, column {column:?}: the last row may be a totals row or a footer, since \
         {value:?} is {reason}; remove the row, or pass --totals-rows keep if it is data"
    )]
    AmbiguousLastRow { position: Position, column: String, value: String, reason: &'static str },
    #[error(
        "{position}: the rows from here on may be a footer, since they lack values that every row \
         above has, or start like a trailer; pass --footer-pattern REGEX or --footer-lines COUNT to \
         omit them, or --footer-lines 0 if they are records"
    )]
    PossibleFooter { position: Position },
    #[error(
        "{position}: the mapping's footer_lines would omit this row, but it looks like a record; \
         check that the file is complete, and then pass --footer-lines COUNT. In the mapping, \
         replace footer_lines with footer_pattern, or set allow_record_as_footer = true"
    )]
    RecordAsFooter { position: Position },
    #[error(
        "{position}: the row may be a header, a trailer or a subtotal, since it is unlike the \
         other rows; remove all such rows, and then pass --totals-rows keep if this one is a record"
    )]
    UnlikeRecords { position: Position },
    #[error("{position}, column {column:?}: {cause}")]
    InvalidKey { position: Position, column: String, cause: KeyError },
    #[error(
        "the Parquet column {column:?} is {type_name}, so it cannot be a key, a version or a \
         deletion flag; export it as an integer or a text"
    )]
    UnsupportedKeyType { column: String, type_name: &'static str },
    #[error("a column without a name cannot be a key or a version; name it in the header")]
    UnnamedKeyColumn,
    #[error("{option} requires {required}")]
    MissingOption { option: &'static str, required: &'static str },
    #[error("there can be at most {max_count} version columns")]
    TooManyVersionColumns { max_count: usize },
    #[error("max_lost_share and max_equal_share must be from 0 to 1, and not {share}")]
    InvalidShare { share: f64 },
    #[error("--footer-pattern is not a valid regular expression: {0}")]
    InvalidFooterPattern(regex_lite::Error),
    #[error("the name {name:?} has no time that matches as_of_pattern {pattern:?}; pass --as-of")]
    AsOfMismatch { name: String, pattern: String },
    #[error(
        "it has {actual} rows, but --expect-rows is {expected}; the export may be incomplete, or \
         have an undeclared footer"
    )]
    RowCount { expected: u64, actual: u64 },
    #[error("the compressed stream is incomplete or damaged ({0}); export or copy the file again")]
    InvalidCompression(std::io::Error),
    #[error(
        "zero bytes follow a complete gzip member, and may have replaced later members in a crash; \
         export the file again, or decompress it with gzip -d if they are padding"
    )]
    ZeroedGzipEnd,
    #[error(
        "it has 0 bytes, which no compressed or Parquet file has, so its rows may be lost; export or \
         copy it again, or remove it if it had none"
    )]
    TruncatedPart,
    #[error(
        "its path and the target of a link in that path give the partition {column:?} different \
         values; remove the link, or copy the file"
    )]
    ConflictingPartition { column: String },
    #[error("the file changed while it was being read")]
    ChangedFile,
    #[error(
        "it ends inside a line, so its writer may have failed in the middle of a value; {hint}"
    )]
    UnterminatedLine { hint: &'static str },
    #[error("the directory has no data file")]
    EmptyDirectory,
    #[error(
        "it has the same bytes as {other_name}, so its rows would count twice; omit one of them"
    )]
    RepeatedFile { other_name: String },
    #[error(
        "{file} has no column for {attribute}, but has the column {column:?}, which the files with \
         {attribute} lack. Rename it if it holds that attribute, or load the files separately"
    )]
    RenamedColumn { file: String, attribute: String, column: String },
    #[error("the directory {directory:?} gives {attribute} an invalid value: {cause}")]
    InvalidPartition { directory: String, attribute: String, cause: ValueError },
    #[error(
        "line {line}: the row looks like a record, but is above the header on line {header_line}; \
         load each part with its own header as a separate file, or remove the row if it is a title"
    )]
    RecordAboveHeader { line: u64, header_line: u64 },
    #[error(
        "line {line}: the row has one more field than the header; add a delimiter at the start of \
         the header if the first fields are row names, and otherwise at its end"
    )]
    PossibleRowNames { line: u64 },
    #[error(
        "{position}, column {column:?}: {label:?} may label a subtotal or a record, and its row \
         {reason}; remove the totals rows and pass --totals-rows keep"
    )]
    AmbiguousSubtotal { position: Position, column: String, label: String, reason: &'static str },
    #[error(
        "{position}, column {column:?}: the row may be a subtotal, since the rows with its empty \
         columns hold the sum of the others; remove all totals rows. If this one is a record, then \
         pass a single --id-column, or --totals-rows keep"
    )]
    UnlabeledSubtotal { position: Position, column: String },
    #[error(
        "line {line}: the path {path:?} does not fit the JSON type of {parent:?}; write {parent:?} \
         with one type on all lines"
    )]
    PathMismatch { line: u64, path: String, parent: String },
    #[error(
        "column {column:?} has INT96 timestamps, which do not state their zone; pass --int96-zone \
         utc, as Hive writes them, or --int96-zone local"
    )]
    AmbiguousInt96 { column: String },
    #[error(transparent)]
    InvalidValue(Box<FieldError>),
}

/// A reason why a row has no valid key or version.
#[derive(Clone, Copy, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum KeyError {
    #[error("the key is empty; give the record a key, or pass another --id-column")]
    EmptyKey,
    #[error("the key is a float that has lost digits; export it as an integer or a text")]
    RoundedKey,
    #[error("the key is a JSON array or object; pass the path of a value in it as --id-column")]
    NotScalar,
    #[error("the version is empty; pass a second --version-column that every row has")]
    EmptyVersion,
    #[error("the version is neither an integer nor an ISO timestamp such as 2025-03-31T08:30:00Z")]
    InvalidVersion,
    #[error(
        "the value ends in .000, which can be a fraction or a group of thousands; pass \
         --decimal-separator point if 2.000 is 2, or comma if it is 2000"
    )]
    AmbiguousZeros,
}

/// A reader can only return an I/O error, so it wraps any other in one.
impl From<std::io::Error> for IngestError {
    fn from(error: std::io::Error) -> Self {
        error.downcast().unwrap_or_else(Self::Io)
    }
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
    #[error(
        "there is no column {attribute:?}, which the saved mapping lists in required_attributes; \
         the columns are {names:?}. Restore the column, or edit the mapping"
    )]
    MissingRequired { attribute: String, names: Vec<String> },
    #[error(
        "column {column:?} may hold {attribute}, which has no column of its name. Pass --map \
         ATTRIBUTE=COLUMN for every column to store, including {mapped_names:?}"
    )]
    PossibleAttribute { column: String, attribute: String, mapped_names: Vec<String> },
    #[error("more than one column is named {column:?}")]
    Duplicate { column: String },
}

/// A field that cannot be converted to its attribute's type.
#[derive(Debug, thiserror::Error)]
#[error("{position}, column {column:?}: {value:?} is invalid for {attribute}: {cause}{}", self.format_remedy())]
#[allow(missing_docs, reason = "the message documents each field")]
pub struct FieldError {
    pub position: Position,
    pub column: String,
    pub attribute: String,
    pub value: String,
    pub cause: ValueError,
}

impl FieldError {
    /// Names the options that declare the field's meaning, unless `cause` names a hint itself.
    fn format_remedy(&self) -> String {
        let Self { attribute, value, cause, .. } = self;
        let text = value.trim().escape_debug();
        let declaration = format!(
            "pass --null '{attribute}={text}' if it means a missing value, or --value \
             '{attribute}={text}=VALUE' to give its value"
        );
        match cause {
            ValueError::TooManyDecimalPlaces { .. } => {
                format!("; to round it, pass --round {attribute}=half-up, half-even or down")
            }
            ValueError::InvalidCode(_) => format!(
                "; {declaration}. A column with codes of another system, such as ICD-9 or RxNorm, \
                 needs its own attribute: vfq owner announce NAME --type code"
            ),
            ValueError::InvalidDate => format!(". Otherwise, {declaration}"),
            ValueError::InvalidNumber
            | ValueError::InvalidBoolean
            | ValueError::PossibleNullMarker
            | ValueError::DeclaredWithZeros
            | ValueError::PossibleSentinelDate
            | ValueError::AmbiguousCentury { .. }
            | ValueError::OutsideDomain(_) => format!("; {declaration}"),
            _ => String::new(),
        }
    }
}

/// A reason why one field cannot be converted to its attribute's type.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "each message documents its variant")]
pub enum ValueError {
    #[error("the bytes are not UTF-8; save the file as UTF-8")]
    InvalidUtf8,
    #[error(
        "expected a valid date with a four-digit year, such as 2024-12-31; for other spellings \
         pass --date-format, and for day numbers --date-epoch"
    )]
    InvalidDate,
    #[error("as a number of days since --date-epoch, it is too large or too small")]
    InvalidDayNumber,
    #[error("the date is ambiguous; pass --date-format, such as %m/%d/%Y, %d/%m/%Y or %Y%m")]
    AmbiguousDate,
    #[error("it does not match --date-format {format}: {cause}")]
    DateFormatMismatch { format: String, cause: chrono::ParseError },
    #[error(
        "the timestamp is in UTC, so its date depends on the site's time zone; pass --time-zone, \
         such as UTC or America/Chicago"
    )]
    AmbiguousInstant,
    #[error(
        "its end may be a UTC offset or the end of a range of times, which give different dates; \
         omit --time-zone for ranges, or pass a --date-format such as '%F %R%:z' for offsets"
    )]
    AmbiguousOffset,
    #[error(
        "its zone {0:?} is unknown or ambiguous; export timestamps in UTC or with an offset, or omit \
         --time-zone to store their written dates"
    )]
    UnknownZone(String),
    #[error(
        "programs write this date for a missing one; pass --sentinel-dates null to store NULL, or \
         --sentinel-dates keep if it is real"
    )]
    SentinelDate,
    #[error("programs write this date for a missing one, but it can also be real")]
    PossibleSentinelDate,
    #[error("a field of --date-format {format} lacks digits; restore the leading zeros")]
    MissingDateDigits { format: String },
    #[error("its two-digit year would mean {year}; export years with four digits")]
    AmbiguousCentury { year: i32 },
    #[error("it is an ATC code, and not an ICD-10 code")]
    DrugAsDiagnosis,
    #[error(
        "it is an ICD-9 code that ICD-10 lacks, and all codes of the column are spelled like ICD-9. \
         Load them into their own attribute: vfq owner announce NAME --type code"
    )]
    Icd9Code,
    #[error("--null or --value declares this number, but with leading zeros")]
    DeclaredWithZeros,
    #[error("programs write this text for a missing value")]
    PossibleNullMarker,
    #[error(transparent)]
    InvalidCode(SpellingError),
    #[error("a 32-bit float of this size cannot hold {scale} decimal places; export a decimal")]
    ImpreciseFloat { scale: u8 },
    #[error(
        "the code was written as a float or a decimal; export the column as text or as integers"
    )]
    CodeAsFloat,
    #[error("a float has rounded the identifier; export the column as text or as integers")]
    RoundedIdentifier,
    #[error(
        "an earlier identifier differs from it only in case, leading zeros or digit groups, which \
         patient keys ignore; export one spelling for each person, or add a distinguishing prefix. \
         If a difference of case is one person, pass --ignore-patient-case"
    )]
    SimilarIdentifiers,
    #[error(
        "programs write such a text for a missing identifier, so it would join unrelated records; pass \
         --null patient_id=TEXT with that text, or --value patient_id=TEXT=TEXT if it is one person"
    )]
    PlaceholderIdentifier,
    #[error("expected one valid string, number or boolean, not an array or an object")]
    NotScalar,
    #[error("expected a number such as -1234.5")]
    InvalidNumber,
    #[error("the number is ambiguous; pass --decimal-separator point or comma")]
    AmbiguousNumber,
    #[error(
        "its dash can mean whole units or a negative sign; write 40 or -40 instead of 40,- or 40.-"
    )]
    AmbiguousDash,
    #[error("it has more than {scale} decimal places")]
    TooManyDecimalPlaces { scale: u32 },
    #[error(
        "the options or the rest of the column use another decimal separator or order of day and \
         month; correct the value, or pass --decimal-separator or --date-order"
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
