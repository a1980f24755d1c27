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
    /// For each cell, the number of records that it summarizes, or of patients if the statement reads
    /// their key or its plan is [`Plan::Masked`](crate::Plan::Masked). For a cell that is computed from
    /// several aggregates, this is the least positive one of their numbers, and of the numbers of
    /// records that remain of its differences.
    #[serde(skip)]
    pub record_counts: Vec<u64>,
    /// The same without regard to patients, if an outer `SELECT` reads the row.
    #[serde(skip)]
    pub(crate) row_counts: Vec<u64>,
    /// The only owner that contributes to the row, if the statement groups by `owner_id` and has no
    /// outer `SELECT`.
    #[serde(skip)]
    pub owner: Option<OwnerId>,
}
