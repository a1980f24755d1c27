//! Finds subtotals that have no label, or one in an unknown language. They leave the same columns
//! empty, and together hold the sum of the far more numerous other rows.

use rustc_hash::FxHashMap;
use vfq_core::ids::AttributeId;
use vfq_rows::RowBatch;

use crate::error::{IngestError, Position};
use crate::footer::RowShape;
use crate::mapping::MappedColumn;
use crate::totals::{FieldRole, MIN_CONCLUSIVE_TERM_COUNT};

/// The most sets of filled columns that are summed separately.
const MAX_SHAPE_COUNT: usize = 4_096;

/// Checks each numeric column of one file.
pub(crate) struct UnlabeledSubtotalChecker(Vec<SummedColumn>);

struct SummedColumn {
    attribute_id: AttributeId,
    name: String,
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
    count: u64,
}

impl UnlabeledSubtotalChecker {
    pub fn new(columns: &[MappedColumn]) -> Self {
        let measures =
            columns.iter().filter(|column| FieldRole::of_column(column) == FieldRole::Measure);
        Self(Vec::from_iter(measures.map(|column| SummedColumn {
            attribute_id: column.attribute_id,
            name: column.name.clone(),
            total: Terms::default(),
            shapes: FxHashMap::default(),
        })))
    }

    /// Adds the rows of `batch`, which have `positions` and `shapes`.
    pub fn add_batch(&mut self, batch: &RowBatch, positions: &[Position], shapes: &[RowShape]) {
        for column in &mut self.0 {
            let values = &batch.columns[&column.attribute_id];
            for (index, (&position, shape)) in positions.iter().zip(shapes).enumerate() {
                if let Some(value) =
                    values.get_value(index).as_integer().filter(|&value| value != 0)
                {
                    column.add_row(position, shape.filled, value);
                }
            }
        }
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
        let subtotals =
            sparse_shapes.clone().filter(|&(filled, ShapeSum { terms, preceding, .. })| {
                // One record with one NULL can equal the sum of a few others.
                let is_weak = terms.count == 1 && (used_columns & !filled).count_ones() == 1;
                let min_term_count = if is_weak { MIN_CONCLUSIVE_TERM_COUNT } else { 3 };
                let holds_sum_of = |all: &Terms, level_count: u64| {
                    all.sum == i128::from(level_count + 1) * terms.sum
                        && all.count - terms.count
                            >= min_term_count.max(2 * level_count * terms.count)
                };
                // Each level of subtotals has the same sum.
                let levels =
                    sparse_shapes.clone().filter(|(_, other)| other.terms.sum == terms.sum);
                terms.sum != 0
                    && (holds_sum_of(preceding, 1)
                        || holds_sum_of(&self.total, levels.count() as u64))
            });
        subtotals.map(|(_, shape)| shape.first_position).min()
    }
}

impl Terms {
    fn add_value(&mut self, value: i64) {
        *self = Self { sum: self.sum + i128::from(value), count: self.count + 1 };
    }
}
