//! Evaluates an outer `SELECT` on the rows of the inner one.

mod row;
mod statistics;

use vfq_core::predicate::Predicate;

use self::row::{Row, TracedRow};
use self::statistics::compute_aggregate;
use crate::differences::Differences;
use crate::evaluation::{compare_rows, convert_row_range};
use crate::query::{HavingColumn, OuterColumn, OuterSelect, SortKey, Term};
use crate::record_counts::{TermTraces, find_least_count};
use crate::term_values::{TermError, TermValues};

impl OuterSelect {
    /// `test_count` is the least [`TermTraces::count_test`] of the rows that any clause has tested so far.
    pub(crate) fn evaluate(
        &self,
        inputs: Vec<TracedRow>,
        test_count: &mut u64,
        differences: &mut Differences,
    ) -> Result<Vec<TracedRow>, TermError> {
        let mut rows = Vec::new();
        differences.set_row_count(inputs.len());
        for input in inputs {
            let mut row = Row::new(self, Some(&input), differences);
            if select_row(&mut row, &self.filter, test_count)? {
                rows.push(row);
            }
        }
        if let Some(keys) = &self.groups {
            rows = self.group_rows(&rows, keys, test_count, differences)?;
        }
        self.fill_windows(&mut rows, *test_count, differences)?;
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
        test_count: &mut u64,
        differences: &mut Differences,
    ) -> Result<Vec<Row<'a>>, TermError> {
        let mut groups = partition_rows(rows, keys)?;
        if keys.is_empty() && groups.is_empty() {
            groups.push(Vec::new());
        }
        let (mut results, input_test_count) = (Vec::new(), *test_count);
        differences.set_row_count(groups.len());
        for indexes in groups {
            let members = || indexes.iter().map(|&index| &rows[index]);
            let mut result =
                members().next().cloned().unwrap_or_else(|| Row::new(self, None, differences));
            // Without keys, the row always exists, and only its aggregates describe the members.
            (result.selection_count, result.group_count) = match keys {
                [] => (0, 0),
                _ => (
                    differences.unite_counts(members().map(|row| (row.selection_count, false))),
                    differences.unite_counts(members().map(|row| (row.group_count, false))),
                ),
            };
            for (cell, column) in result.columns.iter_mut().zip(&self.columns) {
                if let OuterColumn::Aggregate(aggregate) = column {
                    let key_count;
                    (*cell, key_count) =
                        compute_aggregate(aggregate, members(), input_test_count, differences)?;
                    result.group_count = find_least_count([result.group_count, key_count]);
                }
            }
            result.evaluate_formulas(differences);
            if select_row(&mut result, &self.having, test_count)? {
                results.push(result);
            }
        }
        Ok(results)
    }

    /// No window reads another, so the formulas are evaluated once all have their values.
    fn fill_windows(
        &self,
        rows: &mut [Row],
        test_count: u64,
        differences: &mut Differences,
    ) -> Result<(), TermError> {
        let mut has_window = false;
        differences.set_row_count(rows.len());
        for (column_index, column) in self.columns.iter().enumerate() {
            let OuterColumn::Window(aggregate, keys) = column else { continue };
            has_window = true;
            for indexes in partition_rows(rows, keys)? {
                let (mut cell, key_count) = compute_aggregate(
                    aggregate,
                    indexes.iter().map(|&index| &rows[index]),
                    test_count,
                    differences,
                )?;
                cell.trace.reads_window = true;
                for index in indexes {
                    let row = &mut rows[index];
                    row.columns[column_index] = cell.clone();
                    row.group_count = find_least_count([row.group_count, key_count]);
                }
            }
        }
        if has_window {
            rows.iter_mut().for_each(|row| row.evaluate_formulas(differences));
        }
        Ok(())
    }
}

/// Returns whether `row` satisfies `condition`, and records what that reveals.
fn select_row(
    row: &mut Row,
    condition: &Predicate<HavingColumn>,
    test_count: &mut u64,
) -> Result<bool, TermError> {
    let is_selected = row.evaluate_condition(condition)?;
    if is_selected {
        row.selection_count =
            find_least_count([row.selection_count, row.count_selection(condition)]);
    }
    *test_count = find_least_count([*test_count, row.count_test(condition)]);
    Ok(is_selected)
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
