//! The typed result of a query.

use serde::Serialize;

pub use crate::cell::{Cell, CellType};
pub use crate::query::ResultColumn;
use vfq_core::ids::OwnerId;

/// The rows of a result, in their final order.
#[derive(Debug, Clone, PartialEq)]
pub struct ResultTable {
    /// The columns.
    pub columns: Vec<ResultColumn>,
    /// The rows.
    pub rows: Vec<ResultRow>,
    /// The matching rows without a patient key, if the statement counts patients without a cohort.
    pub unkeyed_row_count: Option<u64>,
}

/// One row of a result. It serializes as the list of its cells.
#[derive(Debug, Clone, PartialEq, Serialize)]
#[serde(transparent)]
pub struct ResultRow {
    /// One cell for each column.
    pub cells: Vec<Cell>,
    /// For each cell, a lower bound on the patients on which it rests, or 0 if it rests on none. A
    /// record without a patient key is one patient. If the schema has the key, but the statement
    /// does not read it and the plan is not [masked](crate::Plan::is_masked), no bound exceeds 1.
    #[serde(skip)]
    pub record_counts: Vec<u64>,
    /// The same for the values by which `HAVING` or an outer `WHERE` has selected the row. Its
    /// presence reveals something about them.
    #[serde(skip)]
    pub selection_count: u64,
    /// The same for the group that the keys of the row describe, if it has keys.
    #[serde(skip)]
    pub group_count: u64,
    /// The only owner that contributes to the row, if the statement groups by `owner_id` and has no
    /// outer `SELECT`.
    #[serde(skip)]
    pub owner: Option<OwnerId>,
}

impl ResultTable {
    /// Returns whether `other`, which has the same columns, has the same values. NaN equals itself.
    pub fn has_same_cells(&self, other: &Self) -> bool {
        let is_same = |(left, right): (&Cell, &Cell)| {
            left == right || left.compare(right).is_some_and(|order| order.is_eq())
        };
        let mut rows = self.rows.iter().zip(&other.rows);
        self.rows.len() == other.rows.len()
            && rows.all(|(left, right)| left.cells.iter().zip(&right.cells).all(is_same))
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn nan_is_no_change_of_a_table() {
        let build_table = |values: &[f64]| {
            let rows = values.iter().map(|&value| ResultRow {
                cells: vec![Cell::Null, Cell::Float(value)],
                record_counts: Vec::new(),
                selection_count: 0,
                group_count: 0,
                owner: None,
            });
            ResultTable { columns: Vec::new(), rows: rows.collect(), unkeyed_row_count: None }
        };
        let table = build_table(&[f64::NAN, 1.0]);
        assert!(table.has_same_cells(&build_table(&[f64::NAN, 1.0])));
        for values in [&[0.0, 1.0][..], &[f64::NAN, 2.0], &[f64::NAN]] {
            assert!(!table.has_same_cells(&build_table(values)), "{values:?}");
        }
    }
}
