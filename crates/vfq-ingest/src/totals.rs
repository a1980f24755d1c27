//! Recognizes totals rows and footers, which would otherwise be counted and summed as records.
//!
//! A label can be in any column, mapped or not. Data has such words too ("Total knee replacement"),
//! so only an unmistakable totals row is skipped, and every doubtful one is an error.

use rayon::prelude::*;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

use crate::columns::MappedColumn;
use crate::error::{IngestError, Position};
use crate::options::TotalsRows;
use crate::row_shape::RowShape;
use crate::subtotals::SubtotalChecker;
use crate::totals_labels::{
    FieldRole, LabelKind, LabeledRow, MIN_CONCLUSIVE_TERM_COUNT, TOTALS_LABELS, is_totals_label,
    is_totals_phrase,
};
use crate::unlabeled_subtotals::UnlabeledSubtotalChecker;
use crate::value::is_null_marker;

/// These words, like [`TOTALS_LABELS`], mark a row whose only text contains them.
const SUMMARY_WORDS: [&str; 8] =
    ["sum", "all", "overall", "average", "mean", "count", "rows", "records"];

/// Decides about the labeled rows of one file, and about its last row.
pub(crate) struct TotalsChecker {
    action: Option<TotalsRows>,
    /// The latest labeled row, whose meaning depends on whether another row follows.
    undecided_row: Option<LabeledRow>,
    last_record_position: Option<Position>,
    /// One entry for each mapped column.
    sums: Vec<ColumnSum>,
    subtotals: SubtotalChecker,
    unlabeled_subtotals: UnlabeledSubtotalChecker,
}

/// The values of one column: the last one, and a summary of those before it.
#[derive(Clone, Default)]
struct ColumnSum {
    is_last_value_null: bool,
    last_value: i64,
    sum: i64,
    max_magnitude: i64,
    term_count: u64,
}

/// Returns the index and the kind of a row's label. `get_field` takes an index into `roles`.
#[inline]
pub(crate) fn find_label<'a>(
    roles: &[FieldRole],
    get_field: impl Fn(usize) -> &'a [u8],
) -> Option<(usize, LabelKind)> {
    let mut text_indexes = (0..roles.len()).filter(|&index| match get_field(index) {
        [] => false,
        field if is_null_marker(field) => false,
        field => roles[index] == FieldRole::Dimension || is_text_or_date(field),
    });
    let index = text_indexes.next()?;
    let list_indexes = |role| (0..roles.len()).filter(move |&index| roles[index] == role);
    let lacks_dimensions = || {
        let fields = list_indexes(FieldRole::Dimension).map(&get_field);
        fields.map(|field| field.is_empty() || is_null_marker(field)).min() == Some(true)
    };
    if text_indexes.next().is_some() {
        if let Some(index) = (index..roles.len()).find(|&index| is_totals_label(get_field(index))) {
            let is_filled = roles[index] == FieldRole::Unmapped
                && roles.contains(&FieldRole::Dimension)
                && !lacks_dimensions()
                && (0..roles.len()).all(|index| !get_field(index).is_empty());
            let kind = if is_filled { LabelKind::Filled } else { LabelKind::PossibleTotals };
            return Some((index, kind));
        }
        let index =
            list_indexes(FieldRole::Unmapped).find(|&index| is_totals_phrase(get_field(index)))?;
        return Some((
            index,
            if lacks_dimensions() {
                LabelKind::Phrase { lacks_dimensions: true }
            } else {
                LabelKind::PossibleSum
            },
        ));
    }
    let (text, is_mapped) = (get_field(index), roles[index] != FieldRole::Unmapped);
    let contains_any = |words: &[&str]| {
        (text.split(|byte| !byte.is_ascii_alphanumeric()))
            .any(|part| words.iter().any(|word| part.eq_ignore_ascii_case(word.as_bytes())))
    };
    let is_only_phrase = || {
        text.contains(&b' ')
            && roles.len() > 2
            && (0..roles.len()).all(|other| other == index || get_field(other).is_empty())
    };
    if is_totals_label(text) {
        Some((index, LabelKind::Totals))
    } else if !is_mapped
        && SUMMARY_WORDS.iter().any(|word| text.eq_ignore_ascii_case(word.as_bytes()))
    {
        Some((index, LabelKind::PossibleTotals))
    } else if contains_any(&TOTALS_LABELS) || !is_mapped && contains_any(&SUMMARY_WORDS) {
        Some((index, LabelKind::Phrase { lacks_dimensions: lacks_dimensions() }))
    } else {
        let is_trailer = || text.eq_ignore_ascii_case(b"trailer") && lacks_dimensions();
        (!is_mapped && (is_only_phrase() || is_trailer()))
            .then_some((index, LabelKind::PossibleFooter))
    }
}

impl TotalsChecker {
    pub fn new(action: Option<TotalsRows>, columns: &[MappedColumn], has_key: bool) -> Self {
        let sums = vec![ColumnSum::default(); columns.len()];
        Self {
            action,
            undecided_row: None,
            last_record_position: None,
            sums,
            subtotals: SubtotalChecker::new(columns),
            unlabeled_subtotals: UnlabeledSubtotalChecker::new(
                if action == Some(TotalsRows::Keep) { &[] } else { columns },
                has_key,
            ),
        }
    }

    /// Takes the next `labeled_rows`, and the position of the last record among and after them.
    pub fn check_labels(
        &mut self,
        labeled_rows: Vec<LabeledRow>,
        last_record_position: Option<Position>,
    ) -> Result<(), IngestError> {
        self.last_record_position = last_record_position.or(self.last_record_position);
        let last_position =
            self.last_record_position.max(labeled_rows.last().map(|row| row.position));
        for row in self.undecided_row.take().into_iter().chain(labeled_rows) {
            let is_last = Some(row.position) >= last_position;
            self.subtotals.pending_rows.push_back(row.clone());
            match row.kind {
                LabelKind::Timestamped => {
                    let LabeledRow { position, column, label, .. } = row;
                    return Err(IngestError::TimestampedTotalsRow { position, column, label });
                }
                LabelKind::Totals | LabelKind::PossibleSum | LabelKind::PossibleFooter
                    if is_last =>
                {
                    self.undecided_row = Some(row);
                }
                LabelKind::Totals
                | LabelKind::PossibleTotals
                | LabelKind::Filled
                | LabelKind::Phrase { .. }
                    if self.action.is_none() =>
                {
                    let LabeledRow { position, column, label, .. } = row;
                    return Err(IngestError::AmbiguousTotalsRow { position, column, label });
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Adds the values of a non-empty `batch`, which holds `columns` of the rows at `positions`.
    pub fn add_batch(
        &mut self,
        columns: &[MappedColumn],
        batch: &RowBatch,
        positions: &[Position],
        shapes: &[RowShape],
    ) -> Result<(), IngestError> {
        let add_column = |(column, sum): (&MappedColumn, &mut ColumnSum)| {
            let values = &batch.columns[&column.attribute_id];
            sum.is_last_value_null = values.get_value(batch.row_count - 1).is_null();
            if let (Column::Integers(values), FieldRole::Measure) =
                (values, FieldRole::of_column(column))
            {
                // Adjacent sums share cache lines, so each thread updates a copy.
                let mut local_sum = sum.clone();
                values.iter().for_each(|&value| local_sum.add_value(value));
                *sum = local_sum;
            }
        };
        rayon::scope(|scope| {
            scope.spawn(|_| self.unlabeled_subtotals.add_batch(batch, positions, shapes));
            scope.spawn(|_| columns.par_iter().zip(&mut self.sums).for_each(add_column));
            self.subtotals.add_batch(batch, positions)
        })
    }

    /// Rejects a last row that is a footer, or that holds a column's sum under any label.
    pub fn check_last_row(&mut self, columns: &[MappedColumn]) -> Result<(), IngestError> {
        self.subtotals.check_last_rows()?;
        let has_phrase =
            self.undecided_row.as_ref().is_some_and(|row| row.kind == LabelKind::PossibleSum);
        if let Some(LabeledRow {
            position, column, label, kind: LabelKind::PossibleFooter, ..
        }) = self.undecided_row.take()
        {
            let reason = "its only text";
            return Err(IngestError::AmbiguousLastRow { position, column, value: label, reason });
        }
        let mut sums = columns.iter().zip(&self.sums);
        let mut dimensions =
            sums.clone().filter(|(column, _)| FieldRole::of_column(column) == FieldRole::Dimension);
        let lacks_dimensions =
            dimensions.clone().count() > 0 && dimensions.all(|(_, sum)| sum.is_last_value_null);
        let total = sums.find(|(_, sum)| {
            sum.last_value == sum.sum
                && sum.last_value.abs() > sum.max_magnitude
                && (has_phrase || lacks_dimensions || sum.term_count >= MIN_CONCLUSIVE_TERM_COUNT)
        });
        match total.zip(self.last_record_position) {
            Some(((column, sum), position)) if self.action != Some(TotalsRows::Keep) => {
                Err(IngestError::AmbiguousLastRow {
                    position,
                    column: column.name.clone(),
                    value: column.attribute.value_type.format_value(&sum.sum.into()),
                    reason: "the sum of the rows above",
                })
            }
            _ => self.unlabeled_subtotals.check_file(),
        }
    }
}

impl ColumnSum {
    fn add_value(&mut self, value: i64) {
        let value = if value == NULL_INTEGER { 0 } else { value };
        let term = std::mem::replace(&mut self.last_value, value);
        self.sum = self.sum.wrapping_add(term);
        self.max_magnitude = self.max_magnitude.max(term.abs());
        self.term_count += u64::from(term != 0);
    }
}

fn is_text_or_date(field: &[u8]) -> bool {
    field.iter().any(u8::is_ascii_alphabetic)
        || field.iter().filter(|byte| b"-/:".contains(byte)).count() >= 2
}
