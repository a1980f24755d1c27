//! Evaluates an outer `SELECT` on the rows of the inner one.

mod presence;
mod row;
mod statistics;

use std::cmp::Reverse;

use vfq_core::predicate::Predicate;

pub(crate) use self::presence::Presence;
use self::row::Row;
pub(crate) use self::row::TracedRow;
use self::statistics::compute_aggregate;
use crate::differences::Differences;
use crate::evaluation::{compare_rows, convert_row_range};
use crate::query::{HavingColumn, OuterColumn, OuterSelect, SortKey, Term};
use crate::record_counts::{TermTraces, find_greatest_count, find_least_count};
use crate::term_values::TermError;

/// The rows that have one value of some keys.
struct Partition {
    indexes: Vec<usize>,
    /// The least [`Row::count_keys`] of the rows that other values would have put here.
    test_count: u64,
}

impl OuterSelect {
    pub(crate) fn evaluate(
        &self,
        inputs: Vec<TracedRow>,
        differences: &mut Differences,
    ) -> Result<Vec<TracedRow>, TermError> {
        let mut rows = Vec::new();
        differences.set_row_count(inputs.iter().filter(|it| it.presence.is_present).count());
        for input in inputs {
            rows.extend(select_row(Row::new(self, Some(&input), differences), &self.filter)?);
        }
        if let Some(keys) = &self.groups {
            rows = self.group_rows(&rows, keys, differences)?;
        }
        self.fill_windows(&mut rows, differences)?;
        let indexes = sort_rows(&rows, &self.order)?.concat();
        if self.offset > 0 || self.limit.is_some() {
            let [offset, limit] = convert_row_range(self.offset, self.limit);
            let test_count = find_least_count(rows.iter().map(|row| row.presence.test_count));
            let mut position = 0;
            for &index in &indexes {
                let presence = &mut rows[index].presence;
                let is_in_range = position >= offset && position - offset < limit;
                position += usize::from(presence.is_present);
                *presence = presence.apply_limit(is_in_range, test_count);
            }
        }
        let rows = indexes.into_iter().map(|index| &rows[index]);
        rows.filter(|row| row.presence.is_relevant())
            .map(|row| row.build_result(&self.outputs))
            .collect()
    }

    /// Returns a row for each group. It has the inputs of the member that reveals the least, of
    /// which later clauses read only what `keys` determine.
    fn group_rows<'a>(
        &'a self,
        rows: &[Row<'a>],
        keys: &[Term],
        differences: &mut Differences,
    ) -> Result<Vec<Row<'a>>, TermError> {
        let mut groups = partition_rows(rows, keys)?;
        if keys.is_empty() && groups.is_empty() {
            groups.push(Partition { indexes: Vec::new(), test_count: 0 });
        }
        let mut results = Vec::new();
        let is_present =
            |group: &&Partition| group.indexes.iter().any(|&it| rows[it].presence.is_present);
        differences.set_row_count(groups.iter().filter(is_present).count());
        for Partition { indexes, test_count } in groups {
            let members = || indexes.iter().map(|&index| &rows[index]);
            let mut result = match keys {
                // The row always exists, and only its aggregates describe the members.
                [] => Row::new(self, None, differences),
                _ => merge_members(members(), keys, differences),
            };
            for (cell, column) in result.columns.iter_mut().zip(&self.columns) {
                if let OuterColumn::Aggregate(aggregate) = column {
                    let key_count;
                    (*cell, key_count) =
                        compute_aggregate(aggregate, members(), test_count, differences)?;
                    result.group_count = find_least_count([result.group_count, key_count]);
                }
            }
            // An absent row stands for the groups that other keys of a member would have added.
            let tested = members().find(|row| test_count > 0 && row.count_keys(keys) == test_count);
            let alternative = tested.map(|member| {
                let mut row = member.clone();
                row.presence = Presence { is_present: false, test_count };
                for (index, column) in self.columns.iter().enumerate() {
                    if let OuterColumn::Aggregate(_) = column {
                        row.columns[index] = result.columns[index].clone();
                    }
                }
                row
            });
            for mut row in [result].into_iter().chain(alternative) {
                row.evaluate_formulas(differences);
                results.extend(select_row(row, &self.having)?);
            }
        }
        Ok(results)
    }

    /// No window reads another, so the formulas are evaluated once all have their values.
    fn fill_windows(
        &self,
        rows: &mut [Row],
        differences: &mut Differences,
    ) -> Result<(), TermError> {
        let mut has_window = false;
        differences.set_row_count(rows.iter().filter(|row| row.presence.is_present).count());
        for (column_index, column) in self.columns.iter().enumerate() {
            let OuterColumn::Window(aggregate, keys) = column else { continue };
            has_window = true;
            for Partition { indexes, test_count } in partition_rows(rows, keys)? {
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

/// Returns `row` as `condition` leaves it, unless it has become irrelevant.
fn select_row<'a>(
    mut row: Row<'a>,
    condition: &Predicate<HavingColumn>,
) -> Result<Option<Row<'a>>, TermError> {
    row.presence = row.presence.apply_condition(&row, condition)?;
    if row.presence.is_present {
        row.selection_count =
            find_least_count([row.selection_count, row.count_selection(condition)]);
    }
    Ok(row.presence.is_relevant().then_some(row))
}

/// Returns the row of the group of `members`, without its aggregates. One member that is present
/// explains its presence and its `keys`, but it is absent only because all of them are.
fn merge_members<'a, 'b>(
    members: impl Iterator<Item = &'b Row<'a>> + Clone,
    keys: &[Term],
    differences: &Differences,
) -> Row<'a>
where
    'a: 'b,
{
    let present = members.clone().filter(|row| row.presence.is_present);
    let count_tests = |row: &Row| find_least_count([row.presence.test_count, row.count_keys(keys)]);
    let rank_member = |row: &&Row| {
        let key_count = find_least_count(keys.iter().map(|&key| row.get_count(key)));
        (row.presence.is_present, key_count == 0, key_count)
    };
    // Of equal members, which can differ in the sign of a key that is 0, the first is taken.
    let representative = members.clone().min_by_key(|row| Reverse(rank_member(row)));
    let mut result = representative.expect("a group with keys has a member").clone();
    result.presence.test_count = match result.presence.is_present {
        true => find_greatest_count(present.clone().map(count_tests)),
        false => find_least_count(members.map(count_tests)),
    };
    result.selection_count = find_greatest_count(
        present.clone().map(|row| find_least_count([row.selection_count, row.count_keys(keys)])),
    );
    result.group_count = differences.unite_counts(present.map(|row| (row.group_count, false)));
    result
}

/// Returns the rows with each value of `keys`, by ascending value.
fn partition_rows(rows: &[Row], keys: &[Term]) -> Result<Vec<Partition>, TermError> {
    let sort_by_keys = |keys: &[Term]| {
        let build_key = |&term| SortKey { term, is_descending: false, has_nulls_first: false };
        sort_rows(rows, &Vec::from_iter(keys.iter().map(build_key)))
    };
    let mut untested_keys = keys.to_vec();
    untested_keys.retain(|&key| rows.iter().all(|row| row.count_keys(&[key]) == 0));
    let mut test_counts = vec![0; rows.len()];
    if untested_keys.len() < keys.len() {
        for indexes in sort_by_keys(&untested_keys)? {
            let count = find_least_count(indexes.iter().map(|&index| rows[index].count_keys(keys)));
            indexes.into_iter().for_each(|index| test_counts[index] = count);
        }
    }
    let partitions = sort_by_keys(keys)?.into_iter();
    Ok(partitions
        .map(|indexes| Partition { test_count: test_counts[indexes[0]], indexes })
        .collect())
}

/// Returns the indexes of `rows` in the order of `keys`, with each run of ties in one list.
fn sort_rows(rows: &[Row], keys: &[SortKey]) -> Result<Vec<Vec<usize>>, TermError> {
    let list_cells = |row: &Row| keys.iter().map(|key| row.read_cell(key.term)).collect();
    let cells = rows.iter().map(list_cells).collect::<Result<Vec<Vec<_>>, _>>()?;
    let compare = |left: &usize, right: &usize| compare_rows(keys, &cells[*left], &cells[*right]);
    let mut indexes = Vec::from_iter(0..rows.len());
    indexes.sort_by(compare);
    Ok(indexes.chunk_by(|left, right| compare(left, right).is_eq()).map(Vec::from).collect())
}
