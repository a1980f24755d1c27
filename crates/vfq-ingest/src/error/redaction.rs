//! Errors without the text of the data file, for logs, or without its patient identifiers.

use std::path::Path;

use super::{ColumnError, IngestError, ValueError};
use crate::columns::is_similar_name;
use crate::totals_labels::is_totals_phrase;

/// Replaces the text of a data file in a redacted error.
pub(crate) const REDACTED_TEXT: &str = "<not logged>";

/// The last words of the names of partition columns whose values are periods.
const PERIOD_WORDS: [&str; 10] =
    ["year", "quarter", "month", "week", "day", "date", "dt", "ds", "hour", "time"];
/// A period whose name contains one of these describes a person.
const PERSONAL_WORDS: [&str; 5] = ["birth", "born", "dob", "death", "dod"];
/// Any other text after a point can be a part of the value.
const KEPT_EXTENSIONS: [&str; 9] =
    ["csv", "tsv", "txt", "json", "jsonl", "ndjson", "parquet", "gz", "zst"];

/// Replaces each value of a component `NAME=VALUE` of `path` that may be a patient identifier. Any
/// column can be mapped to the key, so that is every value except that of an impersonal period.
pub(crate) fn redact_path(path: &str) -> String {
    let components = path.split('/').map(|component| {
        let Some((name, value)) = component.split_once('=') else { return component.to_owned() };
        let last_word = name.rsplit(['_', '-', ' ']).next().unwrap_or(name);
        if PERIOD_WORDS.iter().any(|word| last_word.eq_ignore_ascii_case(word))
            && !PERSONAL_WORDS.iter().any(|word| name.to_lowercase().contains(word))
        {
            return component.to_owned();
        }
        let extension = Path::new(value).extension().and_then(|extension| extension.to_str());
        match extension.filter(|extension| KEPT_EXTENSIONS.contains(extension)) {
            Some(extension) => format!("{name}={REDACTED_TEXT}.{extension}"),
            None => format!("{name}={REDACTED_TEXT}"),
        }
    });
    Vec::from_iter(components).join("/")
}

impl IngestError {
    /// Removes what may be a patient identifier from the error of a file whose identifiers are in
    /// `patient_column`. A subtotal's label can have one in any column, and a header that lacks
    /// `patient_column` can be a record.
    pub(crate) fn redact_patients(&mut self, patient_column: &str) {
        let redact_numbers = |text: &mut String| {
            let words = text.split(' ');
            let words = words
                .map(|word| if word.contains(char::is_numeric) { REDACTED_TEXT } else { word });
            *text = Vec::from_iter(words).join(" ");
        };
        match self {
            Self::InvalidHeader { cause, .. } | Self::InvalidColumns(cause) => {
                if let ColumnError::NoMatch { names, .. }
                | ColumnError::Missing { names, .. }
                | ColumnError::MissingRequired { names, .. } = cause
                    && !names.iter().any(|name| is_similar_name(name, patient_column))
                {
                    names.iter_mut().for_each(redact_numbers);
                }
            }
            Self::AmbiguousTotalsRow { column, label, .. }
            | Self::TimestampedTotalsRow { column, label, .. }
            | Self::AmbiguousSubtotal { column, label, .. }
            | Self::AmbiguousLastRow { column, value: label, .. } => {
                match is_similar_name(column, patient_column) {
                    true => *label = REDACTED_TEXT.into(),
                    false => redact_numbers(label),
                }
            }
            Self::InvalidValue(error) if is_totals_phrase(error.value.as_bytes()) => {
                redact_numbers(&mut error.value);
            }
            Self::InvalidJson { reason, .. } => redact_numbers(reason),
            _ => {}
        }
    }

    /// Removes the text that comes from the data file, for a log. A header can be a record too.
    pub fn redact_values(&mut self) {
        let mut redact = |text: &mut String| *text = REDACTED_TEXT.into();
        match self {
            Self::InvalidHeader { cause, .. } | Self::InvalidColumns(cause) => match cause {
                ColumnError::NoMatch { names, .. }
                | ColumnError::Missing { names, .. }
                | ColumnError::MissingRequired { names, .. } => *names = vec![REDACTED_TEXT.into()],
                ColumnError::PossibleAttribute { column, .. } => redact(column),
                ColumnError::Duplicate { .. } => {}
            },
            Self::RenamedColumn { column, .. } => redact(column),
            Self::InvalidJson { reason, .. } | Self::InvalidParquet(reason) => redact(reason),
            Self::AmbiguousTotalsRow { column, label, .. }
            | Self::TimestampedTotalsRow { column, label, .. }
            | Self::AmbiguousSubtotal { column, label, .. }
            | Self::AmbiguousLastRow { column, value: label, .. } => {
                [column, label].into_iter().for_each(&mut redact);
            }
            Self::InvalidValue(error) => {
                redact(&mut error.value);
                match &mut error.cause {
                    ValueError::UnknownZone(zone) => redact(zone),
                    cause @ ValueError::AmbiguousCentury { .. } => *cause = ValueError::InvalidDate,
                    _ => {}
                }
            }
            // There is no wildcard, so that a new variant is not logged by accident.
            Self::Io(_)
            | Self::UnsupportedFormat { .. }
            | Self::UnknownAttribute { .. }
            | Self::DuplicateMapping { .. }
            | Self::EmptyFile
            | Self::FieldCount { .. }
            | Self::UnnamedValue { .. }
            | Self::UnterminatedQuote { .. }
            | Self::StrayQuote { .. }
            | Self::RowTooLarge { .. }
            | Self::ZeroedSector { .. }
            | Self::ZeroedEnd { .. }
            | Self::UnsupportedType { .. }
            | Self::UnknownTimeZone(_)
            | Self::PossibleFooter { .. }
            | Self::RecordAsFooter { .. }
            | Self::UnlikeRecords { .. }
            | Self::InvalidKey { .. }
            | Self::UnsupportedKeyType { .. }
            | Self::UnnamedKeyColumn
            | Self::MissingOption { .. }
            | Self::TooManyVersionColumns { .. }
            | Self::InvalidShare { .. }
            | Self::InvalidFooterPattern(_)
            | Self::AsOfMismatch { .. }
            | Self::RowCount { .. }
            | Self::InvalidCompression(_)
            | Self::ZeroedGzipEnd
            | Self::TruncatedPart
            | Self::ConflictingPartition { .. }
            | Self::ChangedFile
            | Self::UnterminatedLine { .. }
            | Self::EmptyDirectory
            | Self::RepeatedFile { .. }
            | Self::InvalidPartition { .. }
            | Self::RecordAboveHeader { .. }
            | Self::PossibleRowNames { .. }
            | Self::UnlabeledSubtotal { .. }
            | Self::PathMismatch { .. }
            | Self::AmbiguousInt96 { .. } => {}
        }
    }
}
