//! Evaluates an outer `SELECT` on the rows of the inner one.

mod row;
mod statistics;

use self::row::Row;
use self::statistics::compute_aggregate;
use crate::evaluation::{compare_rows, convert_row_range};
use crate::query::{OuterColumn, OuterSelect, SortKey, Term};
use crate::table::ResultRow;
use crate::term_values::{TermError, TermValues};

impl OuterSelect {
    /// `are_disjoint` says whether the record counts of `inputs` add up.
    pub(crate) fn evaluate(
        &self,
        inputs: &[ResultRow],
        are_disjoint: bool,
    ) -> Result<Vec<ResultRow>, TermError> {
        let mut rows = Vec::new();
        for input in inputs {
            let row = Row::new(self, Some(input));
            if row.evaluate_condition(&self.filter)? {
                rows.push(row);
            }
        }
        if let Some(keys) = &self.groups {
            rows = self.group_rows(&rows, keys, are_disjoint)?;
        }
        self.fill_windows(&mut rows, are_disjoint)?;
        let [offset, limit] = convert_row_range(self.offset, self.limit);
        let indexes = sort_rows(&rows, &self.order)?.concat().into_iter().skip(offset).take(limit);
        indexes.map(|index| rows[index].build_result(&self.outputs)).collect()
    }

    /// Returns a row for each group that satisfies `HAVING`. It has the inputs of the group's first
    /// row, of which later clauses read only what `keys` determine.
    fn group_rows<'a>(
        &'a self,
        rows: &[Row<'a>],
        keys: &[Term],
        are_disjoint: bool,
    ) -> Result<Vec<Row<'a>>, TermError> {
        let mut groups = partition_rows(rows, keys)?;
        if keys.is_empty() && groups.is_empty() {
            groups.push(Vec::new());
        }
        let mut results = Vec::new();
        for indexes in groups {
            let members = || indexes.iter().map(|&index| &rows[index]);
            let mut result = members().next().cloned().unwrap_or_else(|| Row::new(self, None));
            for (cell, column) in result.columns.iter_mut().zip(&self.columns) {
                if let OuterColumn::Aggregate(aggregate) = column {
                    *cell = compute_aggregate(aggregate, members(), are_disjoint)?;
                }
            }
            result.evaluate_formulas();
            if result.evaluate_condition(&self.having)? {
                results.push(result);
            }
        }
        Ok(results)
    }

    /// No window reads another, so the formulas are evaluated once all have their values.
    fn fill_windows(&self, rows: &mut [Row], are_disjoint: bool) -> Result<(), TermError> {
        let mut has_window = false;
        for (column_index, column) in self.columns.iter().enumerate() {
            let OuterColumn::Window(aggregate, keys) = column else { continue };
            has_window = true;
            for indexes in partition_rows(rows, keys)? {
                let cell = compute_aggregate(
                    aggregate,
                    indexes.iter().map(|&index| &rows[index]),
                    are_disjoint,
                )?;
                indexes.iter().for_each(|&index| rows[index].columns[column_index] = cell.clone());
            }
        }
        if has_window {
            rows.iter_mut().for_each(Row::evaluate_formulas);
        }
        Ok(())
    }
}

/// Returns the indexes of the rows with each value of `keys`, by ascending value.
fn partition_rows(rows: &[Row], keys: &[Term]) -> Result<Vec<Vec<usize>>, TermError> {
    let build_key = |&term| SortKey { term, is_descending: false, has_nulls_first: false };
    sort_rows(rows, &Vec::from_iter(keys.iter().map(build_key)))
}

/// Returns the indexes of `rows` in the order of `keys`, with each run of ties in one list.
fn sort_rows(rows: &[Row], keys: &[SortKey]) -> Result<Vec<Vec<usize>>, TermError> {
    let list_cells = |row: &Row| keys.iter().map(|key| row.evaluate_term(key.term)).collect();
    let cells = rows.iter().map(list_cells).collect::<Result<Vec<Vec<_>>, _>>()?;
    let compare = |left: &usize, right: &usize| compare_rows(keys, &cells[*left], &cells[*right]);
    let mut indexes = Vec::from_iter(0..rows.len());
    indexes.sort_by(compare);
    Ok(indexes.chunk_by(|left, right| compare(left, right).is_eq()).map(Vec::from).collect())
}
