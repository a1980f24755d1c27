//! Builds a segment: three counting sorts, and then one pass for each column and projection.

use rayon::prelude::*;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::AttributeId;
use vfq_core::value::MIN_DATE;

use super::cube::{CUBE_COLUMNS, Cube, MAX_PERIOD_ROWS};
use super::projection::{Projection, StoredColumn};
use super::staging::{StagedColumn, StagedRows};
use super::{CODE_ATTRIBUTES, DATE_COLUMN, Segment, SegmentColumn};
use crate::calendar::find_month;
use crate::simd::{PADDING, Simd};

/// A smaller segment is built on the calling thread.
const MIN_PARALLEL_ROWS: usize = 100_000;
/// With fewer rows a day, the directory of a date projection would outweigh its rows.
const MIN_ROWS_PER_DAY: usize = 2;
/// Months with less than one in this many rows share a period.
const MAX_MONTH_PERIODS: usize = 400;
/// The number of leading columns that determine the order of rows: the date and the codes.
const SORT_COLUMN_COUNT: usize = 3;
/// The number of rows that are added to the cube at once.
const CUBE_BATCH_ROWS: usize = 4_096;

/// A column with the rank of each row, in arrival order.
struct RankedColumn {
    column: SegmentColumn,
    ranks: Vec<u32>,
    non_null_count: usize,
}

/// A projection under construction, and the arrival index of each of its rows.
type SortedRows = (Projection, Vec<u32>);

impl Segment {
    /// Indexes `rows`, which must not be empty.
    pub fn build(rows: StagedRows) -> Self {
        let StagedRows { row_count, columns } = rows;
        let mut staged_columns = Vec::from_iter(columns);
        let other_columns = staged_columns.split_off(SORT_COLUMN_COUNT);
        let rank_column = |(attribute, staged)| RankedColumn::new(attribute, staged, row_count);
        let sort_columns = map_items(staged_columns, row_count, rank_column);
        let (sorted, period_starts) = sort_rows(&sort_columns);

        let mut stored = map_items(sort_columns, row_count, |column| column.store(&sorted));
        stored.extend(map_items(other_columns, row_count, |staged| {
            rank_column(staged).store(&sorted)
        }));
        let mut projections = Vec::from_iter(sorted.into_iter().map(|(projection, _)| projection));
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
            date_projection: projections.next(),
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

    /// Returns the column's copy for each projection, and whether it has every non-NULL value.
    fn store(self, projections: &[SortedRows]) -> (SegmentColumn, Vec<(StoredColumn, bool)>) {
        let Self { column, mut ranks, non_null_count } = self;
        let (index, rank_count) = (column.attribute.index(), column.ranks.end);
        // The random reads of bytes miss the cache less often.
        let bytes = (rank_count <= 256)
            .then(|| Vec::from_iter(std::mem::take(&mut ranks).iter().map(|&rank| rank as u8)));
        let copies = projections.iter().map(|(projection, rows)| {
            let is_absent = projection.leading_column == DATE_COLUMN
                && index < BASE_ATTRIBUTE_COUNT
                && !CUBE_COLUMNS.contains(&index);
            match &bytes {
                _ if projection.leading_column == index => (StoredColumn::Leading, true),
                _ if is_absent => (StoredColumn::Absent, false),
                Some(bytes) => StoredColumn::new(bytes, rows, rank_count, non_null_count),
                None => StoredColumn::new(&ranks, rows, rank_count, non_null_count),
            }
        });
        (column, copies.collect())
    }
}

/// Returns the projections by code and possibly by date, and the first date rank of each period.
fn sort_rows(columns: &[RankedColumn]) -> (Vec<SortedRows>, Vec<u32>) {
    let RankedColumn { column: date_column, ranks: dates, .. } = &columns[DATE_COLUMN];
    let (row_count, day_count) = (dates.len(), date_column.ranks.end);
    let by_date = Projection::sort_rows(DATE_COLUMN, dates, day_count, 0..row_count as u32, false);
    let period_starts = list_period_starts(date_column, &by_date.0);
    let code_columns = CODE_ATTRIBUTES.map(AttributeId::index);
    let complete_column =
        code_columns.into_iter().max_by_key(|&index| columns[index].non_null_count);
    let mut sorted = map_items(code_columns.into(), row_count, |index| {
        let (RankedColumn { column, ranks, .. }, rows) =
            (&columns[index], by_date.1.iter().copied());
        let omits_nulls = Some(index) != complete_column;
        let (mut projection, rows) =
            Projection::sort_rows(index, ranks, column.ranks.end, rows, omits_nulls);
        projection.index_periods(&rows, dates, &period_starts);
        (projection, rows)
    });
    sorted.extend((row_count >= MIN_ROWS_PER_DAY * day_count as usize).then_some(by_date));
    (sorted, period_starts)
}

/// Starts a period at each month, unless the last one is very small, and before the day at which
/// one would exceed [`MAX_PERIOD_ROWS`].
fn list_period_starts(column: &SegmentColumn, by_date: &Projection) -> Vec<u32> {
    let count_rows = |ranks| by_date.find_rows(&ranks).len();
    let min_row_count = count_rows(0..column.ranks.end) / MAX_MONTH_PERIODS + 1;
    let first_day = column.dictionary.get_value(1).as_integer().map_or(0, |date| date - MIN_DATE);
    let (mut starts, mut start, mut previous_month) = (vec![0], 0, None);
    for rank in 1..column.ranks.end {
        let month = find_month(first_day as u32 + rank - 1);
        let starts_month = previous_month.replace(month) != Some(month);
        let row_count = count_rows(start..rank);
        if starts_month && row_count >= min_row_count
            || row_count > 0 && count_rows(start..rank + 1) > MAX_PERIOD_ROWS
        {
            start = rank;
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
