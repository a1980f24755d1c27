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
