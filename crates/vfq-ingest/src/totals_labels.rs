//! The words that label a totals row, and the rows that hold one.

use crate::columns::MappedColumn;
use crate::error::Position;

/// A field that is one of these, apart from case, spaces and punctuation, is a label in any row.
pub(crate) const TOTALS_LABELS: [&str; 12] = [
    "total",
    "totals",
    "subtotal",
    "subtotals",
    "grandtotal",
    "grandtotals",
    "totaal",
    "totale",
    "summe",
    "gesamt",
    "gesamtsumme",
    "soustotal",
];

/// A value that is the sum of this many others is not accepted as a coincidence.
pub(crate) const MIN_CONCLUSIVE_TERM_COUNT: u64 = 8;

/// How a field of a row is used.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum FieldRole {
    Unmapped,
    /// Mapped to an integer or a decimal.
    Measure,
    /// Mapped to any other type.
    Dimension,
}

/// The reason that a row may not be a record.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(crate) enum LabelKind {
    /// Its only text is a totals label.
    Totals,
    /// It has a totals label beside other text, or its only text is a word such as `Average`.
    PossibleTotals,
    /// It has an unmapped totals label and a mapped date, code or category, and no field is empty.
    Filled,
    /// It has a totals word in its only text, or a phrase such as `Total for March` and none of its
    /// mapped dates, codes and categories. `lacks_dimensions` is false if none is mapped.
    Phrase { lacks_dimensions: bool },
    /// Any other row with such a phrase, which matters only if it holds a sum.
    PossibleSum,
    /// Its only field is an unmapped phrase, or it has `TRAILER` and none of its mapped dates, codes
    /// and categories. This matters only in the last row.
    PossibleFooter,
    /// It would be skipped for its label, but has an unmapped Parquet timestamp or time, which can be
    /// that of a record or of the export.
    Timestamped,
}

/// A row that may not be a record.
#[derive(Clone)]
pub(crate) struct LabeledRow {
    pub position: Position,
    pub column: String,
    pub label: String,
    pub kind: LabelKind,
    /// The fields that are mapped to numbers.
    pub measures: Vec<String>,
}

impl FieldRole {
    pub fn of_column(column: &MappedColumn) -> Self {
        column.attribute.value_type.numeric_scale().map_or(Self::Dimension, |_| Self::Measure)
    }
}

impl LabelKind {
    /// Whether the row is read as a record, subject to [`TotalsChecker::check_last_row`].
    pub fn is_record(self) -> bool {
        matches!(self, Self::PossibleSum | Self::PossibleFooter)
    }
}

/// Whether the first or the last word of `field` is a totals label.
pub(crate) fn is_totals_phrase(field: &[u8]) -> bool {
    let mut words = field.split(|&byte| byte == b' ');
    [words.next(), words.next_back()].into_iter().flatten().any(is_totals_label)
}

#[inline]
pub(crate) fn is_totals_label(field: &[u8]) -> bool {
    let characters =
        field.iter().filter(|byte| byte.is_ascii_alphanumeric()).map(u8::to_ascii_lowercase);
    // This runs for every field of a file, and two bytes rule out nearly all of them.
    let prefix = field.first_chunk().map(|prefix: &[u8; 2]| prefix.map(|byte| byte | 0x20));
    matches!(prefix.as_ref(), Some(b"to" | b"su" | b"gr" | b"ge" | b"so" | b"**" | b"--" | b"=="))
        && TOTALS_LABELS.iter().any(|label| characters.clone().eq(label.bytes()))
}
