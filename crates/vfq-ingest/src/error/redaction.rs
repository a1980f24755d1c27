//! Errors without the text of the data file, for logs.

use super::{ColumnError, IngestError, ValueError};

/// Replaces the text of a data file in a redacted error.
pub(crate) const REDACTED_TEXT: &str = "<not logged>";

impl IngestError {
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
