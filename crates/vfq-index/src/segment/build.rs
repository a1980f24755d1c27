//! Builds a segment. Each column is moved to date order, and from there to the order of each code.
//!
//! A step of these counting sorts writes to a few thousand cache lines at a time. Moving a column
//! to its final order at once would miss the cache for every row.

use rayon::prelude::*;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::value::MIN_DATE;

use super::cube::{CUBE_COLUMNS, Cube, MAX_PERIOD_ROWS};
use super::projection::{Projection, StoredColumn};
use super::staging::{StagedColumn, StagedRows};
use super::{CODE_ATTRIBUTES, DATE_COLUMN, Segment, SegmentColumn};
use crate::calendar::find_month;
use crate::simd::{PADDING, Simd, prefetch_item};

/// A smaller segment is built on the calling thread.
const MIN_PARALLEL_ROWS: usize = 100_000;
/// With fewer rows a day, the directory of a date projection would outweigh its rows.
const MIN_ROWS_PER_DAY: usize = 2;
/// Months with less than one in this many rows share a period.
const MAX_MONTH_PERIODS: usize = 400;
/// The number of leading columns that determine the order of rows: the date and the codes.
const SORT_COLUMN_COUNT: usize = 3;
/// The distance at which a counting sort requests the cache line of a later row.
const SCATTER_PREFETCH_ROWS: usize = 64;
/// The number of rows that are added to the cube at once.
const CUBE_BATCH_ROWS: usize = 4_096;

/// A column with the rank of each row.
struct RankedColumn {
    column: SegmentColumn,
    ranks: Vec<u32>,
    non_null_count: usize,
}

/// A projection under construction, and the result of [`Projection::sort_rows`].
type SortedRows = (Projection, Vec<u32>);

/// A column's copy for each projection, and whether that has every non-NULL value.
type ColumnCopies = Vec<(StoredColumn, bool)>;

/// The orders of a segment's rows.
struct RowOrders {
    /// Sorts the rows from their arrival order.
    by_date: SortedRows,
    /// Each sorts the rows from their date order.
    by_code: Vec<SortedRows>,
    period_starts: Vec<u32>,
}

impl Segment {
    /// Indexes `rows`, which must not be empty.
    pub fn build(rows: StagedRows) -> Self {
        let StagedRows { row_count, columns } = rows;
        let mut staged_columns = Vec::from_iter(columns);
        let other_columns = staged_columns.split_off(SORT_COLUMN_COUNT);
        let rank_column = |(attribute, staged)| RankedColumn::new(attribute, staged, row_count);
        let sort_columns = map_items(staged_columns, row_count, rank_column);
        let orders = RowOrders::new(&sort_columns);

        let mut stored = map_items(sort_columns, row_count, |column| column.store(&orders));
        stored.extend(map_items(other_columns, row_count, |staged| {
            rank_column(staged).store(&orders)
        }));
        let RowOrders { by_date, by_code, period_starts } = orders;
        let sorted = by_code.into_iter().chain([by_date]);
        let mut projections = Vec::from_iter(sorted.map(|(projection, _)| projection));
        let mut columns = Vec::with_capacity(stored.len());
        for (column, copies) in stored {
            columns.push(column);
            for (projection, (copy, has_all_values)) in projections.iter_mut().zip(copies) {
                projection.columns.push(copy);
                projection.omitted_nulls.iter_mut().for_each(|flags| flags.push(has_all_values));
            }
        }
        let mut projections = projections.into_iter();
        let mut segment = Self {
            row_count,
            columns,
            code_projections: CODE_ATTRIBUTES
                .map(|_| projections.next().expect("codes come first")),
            date_projection: (projections.next())
                .filter(|by_date| row_count >= MIN_ROWS_PER_DAY * by_date.directory.len()),
            period_starts: period_starts.into(),
            cube: None,
        };
        segment.cube = segment.build_cube();
        segment
    }

    fn build_cube(&self) -> Option<Cube> {
        let (projection, periods) = (self.date_projection.as_ref()?, &self.period_starts);
        let cube_ranks = CUBE_COLUMNS.map(|column| self.columns[column].ranks.clone());
        let mut cube = Cube::new(cube_ranks, periods.len() - 1, self.row_count)?;
        let mut ranks = vec![0; CUBE_BATCH_ROWS + 2 * PADDING];
        for (period, &[first_date, end_date]) in (0..).zip(periods.array_windows()) {
            let rows = projection.find_rows(&(first_date..end_date));
            cube.inexact_periods.extend((rows.len() > MAX_PERIOD_ROWS).then_some(period));
            for start in (rows.start as usize..rows.end as usize).step_by(CUBE_BATCH_ROWS) {
                let end = (start + CUBE_BATCH_ROWS).min(rows.end as usize);
                let mut indexes: Vec<u32> = vec![period; end - start];
                for (column, stride) in CUBE_COLUMNS.into_iter().zip(cube.strides) {
                    let span = start / 8 * 8..end.next_multiple_of(8);
                    projection.read_words(Simd::default(), column, &[span], &mut ranks);
                    let first_rank = self.columns[column].ranks.start;
                    for (index, rank) in indexes.iter_mut().zip(&ranks[start % 8..]) {
                        *index += (rank - first_rank) * stride as u32;
                    }
                }
                for index in indexes {
                    cube.counts[index as usize] = cube.counts[index as usize].wrapping_add(1);
                }
            }
        }
        cube.accumulate_prefixes();
        Some(cube)
    }
}

impl RankedColumn {
    fn new(attribute: AttributeId, staged: StagedColumn, row_count: usize) -> Self {
        let (dictionary, ranks) = staged.compute_ranks(row_count);
        let non_null_count = ranks.iter().filter(|&&rank| rank != 0).count();
        let present_ranks = u32::from(non_null_count == row_count)..dictionary.rank_count();
        let column = SegmentColumn { attribute, dictionary, ranks: present_ranks };
        Self { column, ranks, non_null_count }
    }

    fn store(self, orders: &RowOrders) -> (SegmentColumn, ColumnCopies) {
        let Self { column, ranks, non_null_count } = self;
        let copies = if column.ranks.end <= 256 {
            let bytes = Vec::from_iter(ranks.into_iter().map(|rank| rank as u8));
            orders.copy_column(&column, bytes, non_null_count)
        } else {
            orders.copy_column(&column, ranks, non_null_count)
        };
        (column, copies)
    }
}

impl RowOrders {
    fn new(columns: &[RankedColumn]) -> Self {
        let RankedColumn { column, ranks: dates, .. } = &columns[DATE_COLUMN];
        let mut by_date = Projection::new(DATE_COLUMN, dates, column.ranks.end, false);
        let date_targets = by_date.sort_rows(dates, None);
        let period_starts = list_period_starts(column, &by_date);
        let period_ends = period_starts[1..].iter().map(|&end| by_date.find_rows(&(0..end)).end);
        let period_ends = Vec::from_iter(period_ends);
        let code_columns = CODE_ATTRIBUTES.map(AttributeId::index);
        let complete_column =
            code_columns.into_iter().max_by_key(|&index| columns[index].non_null_count);
        let by_code = map_items(code_columns.into(), dates.len(), |index| {
            let RankedColumn { column, ranks, .. } = &columns[index];
            let omits_nulls = Some(index) != complete_column;
            let mut projection = Projection::new(index, ranks, column.ranks.end, omits_nulls);
            let mut ranks_by_date = vec![0; ranks.len()];
            scatter_ranks(ranks, &date_targets, &mut ranks_by_date);
            let targets = projection.sort_rows(&ranks_by_date, Some(&period_ends));
            (projection, targets)
        });
        Self { by_date: (by_date, date_targets), by_code, period_starts }
    }

    /// Returns the copies of `ranks`, which are in arrival order: those by code, then that by date.
    fn copy_column<T: Copy + Default + Into<u32>>(
        &self,
        column: &SegmentColumn,
        mut ranks: Vec<T>,
        non_null_count: usize,
    ) -> ColumnCopies {
        let (index, mut ranks_by_date) =
            (column.attribute.index(), vec![T::default(); ranks.len()]);
        scatter_ranks(&ranks, &self.by_date.1, &mut ranks_by_date);
        let store_ranks = |ranks: &[T]| {
            let count = ranks.iter().map(|&rank| u32::from(rank.into() != 0)).sum::<u32>() as usize;
            (StoredColumn::new(ranks, column.ranks.end, count), count == non_null_count)
        };
        let code_copies = self.by_code.iter().map(|(projection, targets)| {
            if projection.leading_column == index {
                return (StoredColumn::Leading, true);
            }
            scatter_ranks(&ranks_by_date, targets, &mut ranks);
            store_ranks(&ranks[ranks.len() - projection.row_count()..])
        });
        let date_copy = match index {
            DATE_COLUMN => (StoredColumn::Leading, true),
            _ if index >= BASE_ATTRIBUTE_COUNT || CUBE_COLUMNS.contains(&index) => {
                store_ranks(&ranks_by_date)
            }
            _ => (StoredColumn::Absent, false),
        };
        code_copies.chain([date_copy]).collect()
    }
}

fn scatter_ranks<T: Copy>(ranks: &[T], targets: &[u32], output: &mut [T]) {
    for (index, (&rank, &target)) in ranks.iter().zip(targets).enumerate() {
        if let Some(&later_target) = targets.get(index + SCATTER_PREFETCH_ROWS) {
            prefetch_item(&output[later_target as usize]);
        }
        output[target as usize] = rank;
    }
}

/// Starts a period at each month, except that very small months share one. Also starts one before
/// the day at which a period would exceed [`MAX_PERIOD_ROWS`], and that one ends with its month.
fn list_period_starts(column: &SegmentColumn, by_date: &Projection) -> Vec<u32> {
    let count_rows = |ranks| by_date.find_rows(&ranks).len();
    let min_row_count = count_rows(0..column.ranks.end) / MAX_MONTH_PERIODS + 1;
    let first_day = column.dictionary.get_value(1).as_integer().map_or(0, |date| date - MIN_DATE);
    let (mut starts, mut start, mut previous_month) = (vec![0], 0, None);
    let mut is_partial_month = false;
    for rank in 1..column.ranks.end {
        let month = find_month(first_day as u32 + rank - 1);
        let starts_month = previous_month.replace(month) != Some(month);
        let row_count = count_rows(start..rank);
        if starts_month && (is_partial_month || row_count >= min_row_count)
            || row_count > 0 && count_rows(start..rank + 1) > MAX_PERIOD_ROWS
        {
            (start, is_partial_month) = (rank, !starts_month);
            starts.push(start);
        }
    }
    starts[0] = column.ranks.start;
    starts.push(column.ranks.end);
    starts
}

/// Applies `function` to `items`, in parallel if a segment of `row_count` rows gains by that.
fn map_items<T: Send, U: Send>(
    items: Vec<T>,
    row_count: usize,
    function: impl Fn(T) -> U + Send + Sync,
) -> Vec<U> {
    match row_count {
        ..MIN_PARALLEL_ROWS => items.into_iter().map(function).collect(),
        _ => items.into_par_iter().with_max_len(1).map(function).collect(),
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::base_schema::SERVICE_DATE;
    use vfq_core::rows::{Column, RowBatch};

    use super::*;

    #[test]
    fn the_remainder_of_a_full_month_ends_with_the_month() {
        // Days 0 to 30 are January 1970, and day 31 is in February.
        let dates = Vec::from_iter(std::iter::repeat_n(0, MAX_PERIOD_ROWS).chain([30, 31]));
        let mut rows = StagedRows::new();
        rows.add_rows(&RowBatch {
            row_count: dates.len(),
            columns: [(SERVICE_DATE, Column::Integers(dates))].into(),
        });
        assert_eq!(*Segment::build(rows).period_starts, [1, 31, 32, 33]);
    }
}
