//! Tells subtotals from records by arithmetic, where their words cannot: `Total for March` and
//! `Total knee replacement` differ only in whether they hold the sum of the rows above.

use std::collections::{HashSet, VecDeque};
use std::ops::Range;

use vfq_core::ids::AttributeId;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

use crate::columns::MappedColumn;
use crate::error::{IngestError, Position};
use crate::notation::Notation;
use crate::number::parse_number;
use crate::totals_labels::{LabelKind, LabeledRow};

/// Compares the labeled rows of one file with the sums of its records.
pub(crate) struct SubtotalChecker {
    /// The labeled rows whose preceding records have not all been added.
    pub pending_rows: VecDeque<LabeledRow>,
    sums: Vec<RunningSum>,
    /// The number of records since the latest subtotal.
    group_row_count: usize,
    /// Whether that subtotal only repeated one record, and so was read as another.
    follows_repetition: bool,
}

/// The sum of one numeric column.
struct RunningSum {
    attribute_id: AttributeId,
    scale: u32,
    sum: i64,
    /// `sum` at the latest subtotal.
    group_start: i64,
    /// `sum` at the start and at each subtotal.
    group_starts: HashSet<i64>,
}

impl SubtotalChecker {
    pub fn new(columns: &[MappedColumn]) -> Self {
        let sums = columns.iter().filter_map(|column| {
            let scale = column.attribute.value_type.numeric_scale()?.into();
            let (attribute_id, group_starts) = (column.attribute_id, [0].into());
            Some(RunningSum { attribute_id, scale, sum: 0, group_start: 0, group_starts })
        });
        Self {
            pending_rows: VecDeque::new(),
            sums: sums.collect(),
            group_row_count: 0,
            follows_repetition: false,
        }
    }

    /// Adds the records of `batch`, which have `positions`, and checks the labeled rows among them.
    pub fn add_batch(
        &mut self,
        batch: &RowBatch,
        positions: &[Position],
    ) -> Result<(), IngestError> {
        let mut start = 0;
        while let Some(row) =
            self.pending_rows.pop_front_if(|row| Some(&row.position) <= positions.last())
        {
            let index = positions.partition_point(|&position| position < row.position);
            self.add_records(batch, start..index);
            start = index + usize::from(row.kind.is_record());
            match row.kind.is_record() {
                true => self.check_record(row, batch, index)?,
                false => self.check_skipped_row(row, false)?,
            }
        }
        self.add_records(batch, start..batch.row_count);
        Ok(())
    }

    /// Checks the labeled rows after the last record.
    pub fn check_last_rows(&mut self) -> Result<(), IngestError> {
        let mut rows = std::mem::take(&mut self.pending_rows).into_iter();
        rows.try_for_each(|row| self.check_skipped_row(row, true))
    }

    /// Adds the record with `index`, unless it holds the sum of its group or of all records.
    fn check_record(
        &mut self,
        row: LabeledRow,
        batch: &RowBatch,
        index: usize,
    ) -> Result<(), IngestError> {
        let holds_sum_from = |get_start: fn(&RunningSum) -> i64| {
            self.sums.iter().any(|column| {
                let sum = column.sum.wrapping_sub(get_start(column));
                sum != 0 && batch.get_value(column.attribute_id, index).as_integer() == Some(sum)
            })
        };
        let holds_sum = holds_sum_from(|column| column.group_start) || holds_sum_from(|_| 0);
        if holds_sum && (self.group_row_count != 1 || self.follows_repetition) {
            return Err(report_row(row, "holds the sum of the rows above"));
        }
        self.add_records(batch, index..index + 1);
        if holds_sum {
            self.start_group();
            self.follows_repetition = true;
        }
        Ok(())
    }

    fn check_skipped_row(&mut self, row: LabeledRow, is_at_end: bool) -> Result<(), IngestError> {
        let is_sum = |text: &String| {
            self.sums.iter().any(|column| {
                let values = [Notation::American, Notation::European]
                    .map(|notation| parse_number(text, column.scale, Some(notation), None));
                values
                    .into_iter()
                    .flatten()
                    .any(|(value, _)| column.group_starts.contains(&column.sum.wrapping_sub(value)))
            })
        };
        let mut numbers =
            row.measures.iter().filter(|text| text.contains(char::is_numeric)).peekable();
        let has_number = numbers.peek().is_some();
        let is_totals_row = match row.kind {
            LabelKind::Phrase { lacks_dimensions: true } => {
                is_at_end || !has_number || numbers.any(is_sum)
            }
            // A record often repeats numbers of the previous one, such as a supply of 30 days.
            LabelKind::Phrase { lacks_dimensions: false } => {
                has_number && self.group_row_count != 1 && numbers.all(is_sum)
            }
            LabelKind::Filled => numbers.any(is_sum),
            _ => true,
        };
        self.start_group();
        if is_totals_row {
            Ok(())
        } else {
            Err(report_row(row, "is not clearly the sum of the rows above"))
        }
    }

    fn add_records(&mut self, batch: &RowBatch, rows: Range<usize>) {
        self.group_row_count += rows.len();
        for column in &mut self.sums {
            if let Column::Integers(values) = &batch.columns[&column.attribute_id] {
                let values =
                    values[rows.clone()].iter().copied().filter(|&value| value != NULL_INTEGER);
                column.sum = values.fold(column.sum, i64::wrapping_add);
            }
        }
    }

    fn start_group(&mut self) {
        (self.group_row_count, self.follows_repetition) = (0, false);
        for column in &mut self.sums {
            column.group_start = column.sum;
            column.group_starts.insert(column.sum);
        }
    }
}

fn report_row(
    LabeledRow { position, column, label, .. }: LabeledRow,
    reason: &'static str,
) -> IngestError {
    IngestError::AmbiguousSubtotal { position, column, label, reason }
}
