//! Counts the input that was skipped or converted, so that none of it happens silently.

use std::collections::BTreeMap;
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
    TimestampToDate,
    TimestampToLocalDate,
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
    Converted { column: String, conversion: Conversion },
}

/// The number of rows to which each notice applies.
#[derive(Debug, Default)]
pub(crate) struct Notices(BTreeMap<Notice, u64>);

impl Notices {
    pub fn add_rows(&mut self, notice: Notice, row_count: u64) {
        if row_count > 0 {
            *self.0.entry(notice).or_default() += row_count;
        }
    }

    pub fn merge(&mut self, other: Self) {
        other.0.into_iter().for_each(|(notice, row_count)| self.add_rows(notice, row_count));
    }

    /// Whether any field was stored as NULL or as a declared value instead of its own.
    pub fn has_replaced_fields(&self) -> bool {
        use Conversion::{NullMarker, Replacement, SentinelDate};
        self.0.keys().any(|notice| {
            matches!(
                notice,
                Notice::Converted { conversion: NullMarker | Replacement | SentinelDate, .. }
            )
        })
    }

    pub fn format_messages(&self) -> impl Iterator<Item = String> {
        self.0.iter().map(|(notice, row_count)| format!("{notice}: {row_count}"))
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
            Self::Converted { column, conversion } => {
                let description = match conversion {
                    Conversion::NullMarker => "markers such as N/A stored as NULL",
                    Conversion::SentinelDate => "dates such as 1900-01-01 stored as NULL",
                    Conversion::Replacement => "texts replaced as declared",
                    Conversion::FloatNoise => "numbers stored without their floating-point error",
                    Conversion::Rounding => "numbers rounded",
                    Conversion::MarkerAsText => "texts such as N/A stored as text; see --null",
                    Conversion::TimestampToLocalDate => "timestamps stored as their local date",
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
