//! Counts the input that was skipped or converted, so that none of it happens silently.

use std::collections::{BTreeMap, HashSet};
use std::fmt;

/// A way in which a field is accepted but not stored literally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Conversion {
    NullMarker,
    SentinelDate,
    Replacement,
    FloatNoise,
    Rounding,
    MarkerAsText,
    PossiblePlaceholder,
    TimestampToDate,
    TimestampToLocalDate,
    UtcMidnightToDate,
    MonthToFirstDay,
    CurrencySymbol(char),
}

/// A kind of input that the user is told about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Notice {
    TitleRow,
    BlankRow,
    RepeatedHeader,
    TotalsRow,
    FooterLine,
    DeletedRow,
    MissingFooter,
    EmptyFile,
    TruncatedPart,
    UnterminatedFile,
    AbsentKey { column: String },
    MissingColumn { attribute: String },
    Converted { column: String, conversion: Conversion },
}

/// The number of rows to which each notice applies.
#[derive(Clone, Debug, Default)]
pub(crate) struct Notices {
    row_counts: BTreeMap<Notice, u64>,
    /// The columns that are not stored, in the order of their first file.
    pub unmapped_names: Vec<String>,
}

impl Notices {
    pub fn add_rows(&mut self, notice: Notice, row_count: u64) {
        if row_count > 0 {
            *self.row_counts.entry(notice).or_default() += row_count;
        }
    }

    pub fn add_unmapped_names(&mut self, names: impl IntoIterator<Item = String>) {
        let known_names = HashSet::<String>::from_iter(self.unmapped_names.iter().cloned());
        self.unmapped_names.extend(names.into_iter().filter(|name| !known_names.contains(name)));
    }

    pub fn merge(&mut self, other: Self) {
        other
            .row_counts
            .into_iter()
            .for_each(|(notice, row_count)| self.add_rows(notice, row_count));
        if !other.unmapped_names.is_empty() {
            self.add_unmapped_names(other.unmapped_names);
        }
    }

    /// With `is_redacted`, counts the unmapped columns, whose names can be values.
    pub fn format_messages(&self, is_redacted: bool) -> Vec<String> {
        let names = &self.unmapped_names;
        let unmapped = (!names.is_empty()).then(|| {
            let list = if is_redacted { names.len().to_string() } else { format!("{names:?}") };
            format!("columns not mapped to an attribute, and not stored: {list}")
        });
        let others = self.row_counts.iter().map(|(notice, count)| format!("{notice}: {count}"));
        unmapped.into_iter().chain(others).collect()
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TitleRow => write!(formatter, "rows skipped above the header"),
            Self::BlankRow => write!(formatter, "blank rows skipped"),
            Self::RepeatedHeader => write!(formatter, "repeated header rows skipped"),
            Self::TotalsRow => write!(formatter, "totals rows skipped"),
            Self::FooterLine => write!(formatter, "footer lines skipped"),
            Self::DeletedRow => {
                write!(formatter, "rows that match --delete-if, and are not stored")
            }
            Self::MissingFooter => {
                write!(formatter, "files whose end does not match --footer-pattern")
            }
            Self::MissingColumn { attribute } => {
                write!(formatter, "files without a column for {attribute}, which is NULL there")
            }
            Self::AbsentKey { column } => {
                write!(formatter, "files in which no object has the declared key {column:?}")
            }
            Self::EmptyFile => write!(formatter, "empty files skipped"),
            Self::TruncatedPart => write!(
                formatter,
                "compressed or Parquet files of 0 bytes skipped, whose copy may have failed"
            ),
            Self::UnterminatedFile => write!(
                formatter,
                "files without a final line break, whose last value is truncated if their writer failed"
            ),
            Self::Converted { column, conversion } => {
                let description = match conversion {
                    Conversion::NullMarker => "markers such as N/A stored as NULL",
                    Conversion::SentinelDate => "dates such as 1900-01-01 stored as NULL",
                    Conversion::Replacement => "texts replaced as declared",
                    Conversion::FloatNoise => "numbers stored without their floating-point error",
                    Conversion::Rounding => "numbers rounded",
                    Conversion::MarkerAsText => "texts such as N/A stored as text; see --null",
                    Conversion::PossiblePlaceholder => {
                        "possible placeholders, such as a run of nines, stored as patients; see --null"
                    }
                    Conversion::TimestampToLocalDate => "timestamps stored as their local date",
                    Conversion::TimestampToDate => "timestamps stored as their written date",
                    Conversion::UtcMidnightToDate => {
                        "timestamps at midnight in UTC stored as that date"
                    }
                    Conversion::MonthToFirstDay => "months stored as their first day",
                    Conversion::CurrencySymbol(symbol) => {
                        &format!("amounts stored without their {symbol}")
                    }
                };
                write!(formatter, "column {column:?}: {description}")
            }
        }
    }
}
