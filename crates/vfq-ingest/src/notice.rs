//! Counts the input that was skipped or converted, so that none of it happens silently.

use std::collections::BTreeMap;
use std::fmt;

/// A way in which a field is accepted but not stored literally.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Conversion {
    NullMarker,
    TimestampToDate,
    MonthToFirstDay,
    CurrencySymbol(char),
}

/// A kind of input that the user is told about.
#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Notice {
    TitleRow,
    BlankRow,
    RepeatedHeader,
    Converted { column: String, conversion: Conversion },
}

/// All that was skipped or converted in one file.
#[derive(Debug)]
pub(crate) struct Notices {
    skipped_columns: Vec<String>,
    /// The number of rows to which each notice applies.
    row_counts: BTreeMap<Notice, u64>,
}

impl Notices {
    pub fn new(skipped_columns: Vec<String>) -> Self {
        Self { skipped_columns, row_counts: BTreeMap::new() }
    }

    pub fn add_rows(&mut self, notice: Notice, row_count: u64) {
        if row_count > 0 {
            *self.row_counts.entry(notice).or_default() += row_count;
        }
    }

    pub fn format_messages(&self) -> Vec<String> {
        let Self { skipped_columns, row_counts } = self;
        let skipped = (!skipped_columns.is_empty()).then(|| {
            format!("columns not mapped to an attribute, and not stored: {skipped_columns:?}")
        });
        let counted = row_counts.iter().map(|(notice, row_count)| format!("{notice}: {row_count}"));
        skipped.into_iter().chain(counted).collect()
    }
}

impl fmt::Display for Notice {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match self {
            Self::TitleRow => write!(formatter, "rows skipped above the header"),
            Self::BlankRow => write!(formatter, "blank rows skipped"),
            Self::RepeatedHeader => write!(formatter, "repeated header rows skipped"),
            Self::Converted { column, conversion } => {
                let description = match conversion {
                    Conversion::NullMarker => "markers such as N/A stored as NULL",
                    Conversion::TimestampToDate => "timestamps stored as their written date",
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
