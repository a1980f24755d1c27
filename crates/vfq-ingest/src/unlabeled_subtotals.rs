//! Finds subtotals that have no label, or one in an unknown language. Such a row holds the sum of
//! the rows since the previous one, and is NULL in a column that all of them fill.

use vfq_core::ids::AttributeId;
use vfq_rows::RowBatch;

use crate::error::{IngestError, Position};
use crate::mapping::MappedColumn;
use crate::totals::{FieldRole, MIN_CONCLUSIVE_TERM_COUNT};

/// Checks each numeric column of one file.
pub(crate) struct UnlabeledSubtotalChecker(Vec<GroupedColumn>);

/// A numeric column, divided into groups at its possible subtotals.
struct GroupedColumn {
    attribute_id: AttributeId,
    name: String,
    group: Group,
    first_subtotal: Option<Position>,
    /// The number of values other than 0 and NULL in the groups that a subtotal has ended.
    ended_term_count: u64,
    /// Whether any subtotal exceeds the values of its group. A record often repeats one value.
    has_sum: bool,
}

/// The rows since the latest subtotal.
#[derive(Default)]
struct Group {
    sum: i64,
    max_magnitude: i64,
    term_count: u64,
    /// One bit for each mapped column that is NULL in any row.
    null_columns: u64,
}

impl UnlabeledSubtotalChecker {
    pub fn new(columns: &[MappedColumn]) -> Self {
        let measures =
            columns.iter().filter(|column| FieldRole::of_column(column) == FieldRole::Measure);
        Self(Vec::from_iter(measures.map(|column| GroupedColumn {
            attribute_id: column.attribute_id,
            name: column.name.clone(),
            group: Group::default(),
            first_subtotal: None,
            ended_term_count: 0,
            has_sum: false,
        })))
    }

    /// Adds the rows of `batch`, which have `positions`.
    pub fn add_batch(&mut self, batch: &RowBatch, positions: &[Position]) {
        let mut null_columns = vec![0; batch.row_count];
        for (values, bit_index) in batch.columns.values().zip(0..u64::BITS) {
            for (index, bits) in null_columns.iter_mut().enumerate() {
                *bits |= u64::from(values.is_null(index)) << bit_index;
            }
        }
        for column in &mut self.0 {
            let values = &batch.columns[&column.attribute_id];
            for (index, (&position, &bits)) in positions.iter().zip(&null_columns).enumerate() {
                column.add_row(position, values.get_value(index).as_integer().unwrap_or(0), bits);
            }
        }
    }

    /// Rejects the complete file if subtotals sum many of its values, or over two and at least half.
    pub fn check_file(&self) -> Result<(), IngestError> {
        for column in &self.0 {
            let term_count = column.ended_term_count + column.group.term_count;
            if let Some(position) = column.first_subtotal
                && column.has_sum
                && column.ended_term_count
                    >= term_count.div_ceil(2).clamp(3, MIN_CONCLUSIVE_TERM_COUNT)
            {
                return Err(IngestError::UnlabeledSubtotal {
                    position,
                    column: column.name.clone(),
                });
            }
        }
        Ok(())
    }
}

impl GroupedColumn {
    fn add_row(&mut self, position: Position, value: i64, null_columns: u64) {
        let group = &mut self.group;
        if value != 0 && value == group.sum && null_columns & !group.null_columns != 0 {
            self.first_subtotal.get_or_insert(position);
            self.ended_term_count += group.term_count;
            self.has_sum |= value.abs() > group.max_magnitude;
            *group = Group::default();
        } else {
            group.sum = group.sum.wrapping_add(value);
            group.max_magnitude = group.max_magnitude.max(value.abs());
            group.term_count += u64::from(value != 0);
            group.null_columns |= null_columns;
        }
    }
}
