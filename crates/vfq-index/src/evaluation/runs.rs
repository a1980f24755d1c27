//! Lists the runs of rows that a plan must read, from the directory and the period offsets.

use std::ops::Range;

use super::axis::Piece;
use super::cube_counts::add_cube_counts;
use super::plan::Plan;
use super::totals::Totals;
use crate::segment::DATE_COLUMN;
use crate::segment::projection::{StoredColumn, select_entries};
use crate::simd::prefetch_slice;

/// The rows of a frequent value are divided by period if each run gets this many on average.
const MIN_RUN_ROWS: usize = 24;
/// A run of a single row costs about as much as this many rows within a run.
const ROWS_PER_SEEK: usize = 200;

/// Ascending runs of rows. In all of them the conjunct on the leading column holds, and the
/// `cell_offset` includes that column's axis.
#[derive(Default)]
pub struct RunLists {
    /// The runs for which the same is true of the date.
    pub dated: Vec<Piece>,
    /// The runs whose dates must be read.
    pub undated: Vec<Piece>,
}

/// Consecutive periods, with their cell offset if all of their dates match and share it.
type PeriodRun = (Range<u32>, Option<u32>);

impl RunLists {
    /// Lists the runs of `plan`. Rows that the cube counts are added to `totals` instead.
    pub fn list_runs(&mut self, plan: &Plan, totals: &mut Totals) {
        self.dated.clear();
        self.undated.clear();
        let projection = plan.projection;
        let mut pieces = plan.list_pieces(projection.leading_column);
        let reads_dates = if projection.leading_column == DATE_COLUMN {
            add_cube_counts(plan, &mut pieces, totals);
            false
        } else {
            plan.find_conjunct(DATE_COLUMN).is_some() || plan.find_axis(DATE_COLUMN).is_some()
        };
        if reads_dates && projection.has_frequent_values() {
            return self.list_code_runs(plan, &pieces);
        }
        let runs = if reads_dates { &mut self.undated } else { &mut self.dated };
        for Piece { range, cell_offset } in pieces {
            push_run(runs, projection.find_rows(&range), cell_offset);
        }
    }

    /// If a conjunct requires a value in a very sparse column, keeps only the rows that have one.
    pub fn skip_null_rows(&mut self, plan: &Plan) {
        for conjunct in &plan.conjuncts {
            if let Some(column) = conjunct.get_non_null_column()
                && let StoredColumn::Sparse(entries) = &plan.projection.columns[column]
                && entries.len() * ROWS_PER_SEEK < plan.segment.row_count
            {
                for runs in [&mut self.dated, &mut self.undated] {
                    for Piece { range, cell_offset } in std::mem::take(runs) {
                        for (row, _) in select_entries(entries, range) {
                            push_run(runs, row..row + 1, cell_offset);
                        }
                    }
                }
            }
        }
    }

    pub fn count_rows(&self) -> usize {
        self.dated.iter().chain(&self.undated).map(|run| run.range.len()).sum()
    }

    /// Lists all rows of the rare codes in `pieces`, and the matching periods of the frequent ones.
    fn list_code_runs(&mut self, plan: &Plan, pieces: &[Piece]) {
        let (projection, period_starts) = (plan.projection, &plan.segment.period_starts);
        let dates = plan.get_intervals(DATE_COLUMN);
        let periods = plan.find_periods();
        let bounding_periods = [0, periods.start, periods.end, period_starts.len() - 1];
        let locate_piece = |Piece { range, .. }: &Piece| {
            let [first, end] =
                [range.start, range.end].map(|rank| projection.directory[rank as usize]);
            (first.first_row..end.first_row, first.frequent_index..end.frequent_index)
        };
        let get_offsets = |indexes: &Range<u32>| {
            bounding_periods.map(|period| projection.get_period_offsets(period as u32, indexes))
        };
        for (_, indexes) in
            pieces.iter().map(locate_piece).filter(|(_, indexes)| !indexes.is_empty())
        {
            get_offsets(&indexes).into_iter().for_each(prefetch_slice);
        }
        let position_count = plan.find_axis(DATE_COLUMN).map_or(1, |axis| axis.position_count);
        let min_divided_rows = MIN_RUN_ROWS * (position_count as usize + 2 * dates.len());
        let mut period_runs = None;
        for piece in pieces {
            let ((mut rows, indexes), cell_offset) = (locate_piece(piece), piece.cell_offset);
            for index in indexes {
                let value = index..index + 1;
                let [first_row, start, end, end_row] =
                    get_offsets(&value).map(|offsets| offsets[0]);
                push_run(&mut self.undated, rows.start..first_row, cell_offset);
                rows.start = end_row;
                if (start..end).len() < min_divided_rows {
                    push_run(&mut self.undated, start..end, cell_offset);
                    continue;
                }
                for (periods, date_offset) in
                    &*period_runs.get_or_insert_with(|| list_period_runs(plan))
                {
                    let get_row = |period| projection.get_period_offsets(period, &value)[0];
                    let rows = get_row(periods.start)..get_row(periods.end);
                    match date_offset {
                        Some(offset) => push_run(&mut self.dated, rows, cell_offset + offset),
                        None => push_run(&mut self.undated, rows, cell_offset),
                    }
                }
            }
            push_run(&mut self.undated, rows, cell_offset);
        }
    }
}

/// Appends `range` to `runs`, or extends the last run with it.
#[inline(always)]
pub fn push_run(runs: &mut Vec<Piece>, range: Range<u32>, cell_offset: u32) {
    match runs.last_mut() {
        _ if range.is_empty() => {}
        Some(last) if (last.range.end, last.cell_offset) == (range.start, cell_offset) => {
            last.range.end = range.end;
        }
        _ => runs.push(Piece { range, cell_offset }),
    }
}

/// Divides the ascending `pieces` of dates at the `period_starts`. `visit` gets each part, its
/// period, and whether it is the whole period.
#[inline(always)]
pub fn visit_periods(
    period_starts: &[u32],
    pieces: &[Piece],
    mut visit: impl FnMut(Piece, u32, bool),
) {
    let mut period = period_starts.partition_point(|&start| start <= pieces[0].range.start) - 1;
    for &Piece { range: Range { mut start, end }, cell_offset } in pieces {
        while start < end {
            while period_starts[period + 1] <= start {
                period += 1;
            }
            let range = start..end.min(period_starts[period + 1]);
            let is_whole = range == (period_starts[period]..period_starts[period + 1]);
            start = range.end;
            visit(Piece { range, cell_offset }, period as u32, is_whole);
        }
    }
}

/// Lists the periods that have a matching date.
fn list_period_runs(plan: &Plan) -> Vec<PeriodRun> {
    let pieces = plan.list_pieces(DATE_COLUMN);
    let mut runs: Vec<PeriodRun> = Vec::with_capacity(pieces.len() + 2);
    visit_periods(&plan.segment.period_starts, &pieces, |piece, period, is_whole| {
        let cell_offset = is_whole.then_some(piece.cell_offset);
        match runs.last_mut() {
            Some((periods, offset)) if periods.end >= period && *offset == cell_offset => {
                periods.end = period + 1;
            }
            _ => runs.push((period..period + 1, cell_offset)),
        }
    });
    runs
}
