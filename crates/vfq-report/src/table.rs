//! A statement's result as an analyst sees it: masked, and as text.

use std::collections::BTreeSet;

use serde::{Serialize, Serializer};
use vfq_core::ids::OwnerId;
use vfq_plan::query::Term;
use vfq_plan::table::{Cell, ResultColumn, ResultRow, ResultTable};
use vfq_verify::answer::{Assurance, StatementSummary};

use crate::{Field, Grid};

/// The text beside each of [`ReportTable::claimed_rows`].
pub const CLAIM_LABEL: &str = "own claim";
/// The width of the longest histogram bar, in characters.
const BAR_WIDTH: f64 = 30.0;
/// Blocks of 0 to 7 eighths of a character.
const PARTIAL_BLOCKS: [&str; 8] = ["", "▏", "▎", "▍", "▌", "▋", "▊", "▉"];

/// A result in which masked cells are NULL.
#[derive(Debug, Clone, Serialize)]
pub struct ReportTable {
    /// The columns. They serialize as their names.
    #[serde(serialize_with = "serialize_names")]
    pub columns: Vec<ResultColumn>,
    /// The rows.
    pub rows: Vec<Vec<Cell>>,
    /// The masked cells, if masking was requested.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub masking: Option<Masking>,
    /// With `GROUP BY owner_id`, the indexes of the rows that depend on one of `claimants`. No bound
    /// applies to such a row.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub claimed_rows: Vec<usize>,
    /// With `GROUP BY owner_id`, the owners without a row proof on which the result depends.
    #[serde(skip)]
    pub claimants: BTreeSet<OwnerId>,
    /// The [`ResultRow::group_count`] of each row.
    #[serde(skip)]
    pub(crate) group_counts: Vec<u64>,
}

/// The cells that were replaced by NULL because they summarize too few records.
#[derive(Debug, Clone, Serialize)]
pub struct Masking {
    /// The fewest records that a visible cell summarizes, unless it summarizes none.
    pub min_cell_count: u64,
    /// The row index and the column index of each masked cell.
    pub cells: Vec<(usize, usize)>,
    /// Whether `min_cell_count` counts patients instead of records.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub counts_patients: bool,
}

impl Masking {
    /// Returns what `min_cell_count` counts, in the plural.
    pub fn get_unit(&self) -> &'static str {
        if self.counts_patients { "patients" } else { "records" }
    }
}

impl ReportTable {
    pub(super) fn new(
        table: &ResultTable,
        statement: &StatementSummary,
        min_cell_count: Option<u64>,
        has_patient_key: bool,
    ) -> Self {
        let is_shown = |row: &&ResultRow| !is_masked(row.selection_count, min_cell_count);
        let shown_rows = Vec::from_iter(table.rows.iter().filter(is_shown));
        let mut rows: Vec<_> = shown_rows.iter().map(|row| row.cells.clone()).collect();
        let masking = min_cell_count.map(|count| Masking {
            min_cell_count: count,
            cells: find_small_cells(&shown_rows, count),
            counts_patients: has_patient_key,
        });
        for &(row, column) in masking.iter().flat_map(|masking| &masking.cells) {
            rows[row][column] = Cell::Null;
        }
        let is_unproved = |owner: &OwnerId| {
            statement.assurance() == Assurance::Committed
                && statement.proved.binary_search(owner).is_err()
        };
        let (claimed_rows, claimants) = if statement.query.is_derived_from_owner_rows() {
            // Any owner's row can change, add or displace any row of an outer `SELECT`.
            let claimants =
                BTreeSet::from_iter(statement.owners.included.iter().copied().filter(is_unproved));
            ((0..rows.len()).filter(|_| !claimants.is_empty()).collect(), claimants)
        } else {
            let rows = shown_rows.iter().enumerate();
            rows.filter_map(|(index, row)| Some((index, row.owner.filter(is_unproved)?))).unzip()
        };
        let group_counts = shown_rows.iter().map(|row| row.group_count).collect();
        Self {
            columns: table.columns.clone(),
            rows,
            masking,
            claimed_rows,
            claimants,
            group_counts,
        }
    }

    /// Returns the row index and the column index of each masked cell.
    pub fn masked_cells(&self) -> &[(usize, usize)] {
        self.masking.as_ref().map_or(&[], |masking| &masking.cells)
    }

    /// Returns the rows as CSV, in which a masked cell is `NA` and NULL is empty. pandas and R
    /// read both as missing values, so a column of numbers keeps its type.
    pub fn format_csv(&self) -> String {
        self.build_grid("NA").format_csv()
    }

    /// Returns the rows as an aligned table with histogram bars, in which a masked cell is `*`.
    /// Each of `claimed_rows` has [`CLAIM_LABEL`].
    pub fn format_table(&self) -> String {
        let mut grid = self.build_grid("*");
        if !self.claimed_rows.is_empty() {
            grid.column_names.push(String::new());
            grid.rows.iter_mut().for_each(|row| row.push(Field::Text(String::new())));
            for &index in &self.claimed_rows {
                grid.rows[index][self.columns.len()] = Field::Text(CLAIM_LABEL.into());
            }
        }
        if let Some(bars) = self.draw_bars() {
            grid.column_names.push(String::new());
            grid.rows.iter_mut().zip(bars).for_each(|(row, bar)| row.push(Field::Text(bar)));
        }
        grid.format_table()
    }

    fn build_grid(&self, mask_text: &str) -> Grid {
        let names = self.columns.iter().map(|column| column.name.as_str());
        let mut grid = Grid::from_cells(names, &self.rows);
        for &(row, column) in self.masked_cells() {
            grid.rows[row][column] = Field::number(mask_text);
        }
        grid
    }

    /// Draws the first count or sum, if there are several rows and none is negative.
    fn draw_bars(&self) -> Option<impl Iterator<Item = String>> {
        let is_additive = |term| {
            matches!(term, Term::CountRows | Term::CountPatients | Term::Count(_) | Term::Sum(_))
        };
        let index = self.columns.iter().position(|column| is_additive(column.term))?;
        let values = self.rows.iter().map(move |row| row[index].to_float().unwrap_or(0.0));
        let max_value = values.clone().fold(0.0, f64::max);
        if values.len() < 2 || max_value == 0.0 || values.clone().any(|value| value < 0.0) {
            return None;
        }
        Some(values.map(move |value| {
            let eighths = (value / max_value * BAR_WIDTH * 8.0).round() as usize;
            "█".repeat(eighths / 8) + PARTIAL_BLOCKS[eighths % 8]
        }))
    }
}

/// Returns whether the scans of `statement` count its patients.
pub(super) fn counts_patients(statement: &StatementSummary) -> bool {
    statement.query.patients.is_some() || statement.statement.plan.is_masked()
}

fn serialize_names<S: Serializer>(
    columns: &[ResultColumn],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_seq(columns.iter().map(|column| &column.name))
}

/// Returns whether `min_cell_count` hides what rests on `count` patients.
pub(crate) fn is_masked(count: u64, min_cell_count: Option<u64>) -> bool {
    (1..min_cell_count.unwrap_or(0)).contains(&count)
}

fn find_small_cells(rows: &[&ResultRow], min_cell_count: u64) -> Vec<(usize, usize)> {
    let mut cells = Vec::new();
    for (row_index, row) in rows.iter().enumerate() {
        for (column_index, &count) in row.record_counts.iter().enumerate() {
            if is_masked(count, Some(min_cell_count)) {
                cells.push((row_index, column_index));
            }
        }
    }
    cells
}
