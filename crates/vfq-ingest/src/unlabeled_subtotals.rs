//! Finds subtotals that have no label, or one in an unknown language. They leave the same columns
//! empty, and together hold the sum of the far more numerous other rows.

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::ids::AttributeId;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

use crate::columns::MappedColumn;
use crate::error::{IngestError, Position};
use crate::row_shape::RowShape;
use crate::totals_labels::{FieldRole, MIN_CONCLUSIVE_TERM_COUNT};

/// The most sets of filled columns that are summed separately.
const MAX_SHAPE_COUNT: usize = 4_096;

/// Checks each numeric column of one file.
pub(crate) struct UnlabeledSubtotalChecker(Vec<SummedColumn>);

/// Each thread writes to one of these for every row, so they must not share a cache line.
#[repr(align(128))]
struct SummedColumn {
    attribute_id: AttributeId,
    name: String,
    /// Whether each row has a unique field, which in a subtotal can only be its label.
    has_key: bool,
    total: Terms,
    /// The key is [`RowShape::filled`].
    shapes: FxHashMap<u64, ShapeSum>,
}

/// The rows that fill the same columns.
struct ShapeSum {
    first_position: Position,
    terms: Terms,
    /// All rows up to the last of these. The last group may have no subtotal.
    preceding: Terms,
}

/// Values other than 0 and NULL.
#[derive(Clone, Copy, Default)]
struct Terms {
    sum: i128,
    /// The sum of their absolute values.
    magnitude: i128,
    count: i128,
}

impl UnlabeledSubtotalChecker {
    pub fn new(columns: &[MappedColumn], has_key: bool) -> Self {
        let measures =
            columns.iter().filter(|column| FieldRole::of_column(column) == FieldRole::Measure);
        Self(Vec::from_iter(measures.map(|column| SummedColumn {
            attribute_id: column.attribute_id,
            name: column.name.clone(),
            has_key,
            total: Terms::default(),
            shapes: FxHashMap::default(),
        })))
    }

    /// Adds the rows of `batch`, which have `positions` and `shapes`.
    pub fn add_batch(&mut self, batch: &RowBatch, positions: &[Position], shapes: &[RowShape]) {
        self.0.par_iter_mut().for_each(|column| {
            let Column::Integers(values) = &batch.columns[&column.attribute_id] else { return };
            for ((&value, &position), shape) in values.iter().zip(positions).zip(shapes) {
                if value != 0 && value != NULL_INTEGER {
                    column.add_row(position, shape.filled, value);
                }
            }
        });
    }

    /// Checks the complete file.
    pub fn check_file(&self) -> Result<(), IngestError> {
        self.0.iter().try_for_each(|column| match column.find_subtotal() {
            Some(position) => {
                Err(IngestError::UnlabeledSubtotal { position, column: column.name.clone() })
            }
            None => Ok(()),
        })
    }
}

impl SummedColumn {
    fn add_row(&mut self, first_position: Position, filled: u64, value: i64) {
        self.total.add_value(value);
        if self.shapes.len() < MAX_SHAPE_COUNT || self.shapes.contains_key(&filled) {
            let (terms, preceding) = Default::default();
            let shape =
                self.shapes.entry(filled).or_insert(ShapeSum { first_position, terms, preceding });
            shape.terms.add_value(value);
            shape.preceding = self.total;
        }
    }

    fn find_subtotal(&self) -> Option<Position> {
        let used_columns = self.shapes.keys().fold(0, |union, filled| union | filled);
        let sparse_shapes = self.shapes.iter().filter(|&(&filled, shape)| {
            filled != used_columns && 2 * shape.terms.count < self.total.count
        });
        let subtotals = sparse_shapes.clone().filter(|&(filled, shape)| {
            // One record with a NULL can equal the sum of a few others.
            let is_record_shape =
                filled.count_ones() > 2 || (used_columns & !filled).count_ones() == 1;
            let min_ratio = match shape.terms.count {
                _ if is_record_shape && self.has_key => return false,
                1 if is_record_shape => MIN_CONCLUSIVE_TERM_COUNT,
                1 => 3,
                _ => 2,
            };
            // Each level of subtotals has the same sum.
            let levels =
                sparse_shapes.clone().filter(|(_, other)| other.terms.sum == shape.terms.sum);
            let records =
                levels.fold(self.total, |rest, (_, level)| rest.subtract_terms(level.terms));
            [records, shape.preceding.subtract_terms(shape.terms)]
                .into_iter()
                .any(|records| shape.terms.holds_sum_of(records, min_ratio))
        });
        subtotals.map(|(_, shape)| shape.first_position).min()
    }
}

impl Terms {
    fn add_value(&mut self, value: i64) {
        self.sum += i128::from(value);
        self.magnitude += i128::from(value).abs();
        self.count += 1;
    }

    fn subtract_terms(self, other: Self) -> Self {
        Self {
            sum: self.sum - other.sum,
            magnitude: self.magnitude - other.magnitude,
            count: self.count - other.count,
        }
    }

    /// Whether these have the sum of `records`, and on average `min_ratio` times their magnitude.
    /// With reversals, one ordinary value can be the sum of many.
    fn holds_sum_of(self, records: Self, min_ratio: u64) -> bool {
        self.sum != 0
            && self.sum == records.sum
            && self.magnitude * records.count
                >= i128::from(min_ratio) * records.magnitude * self.count
    }
}
