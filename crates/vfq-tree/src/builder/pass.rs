//! One pass over rows that builds or extends many trees, in bounded memory.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use parking_lot::Mutex;
use rayon::prelude::*;
use vfq_core::ids::AttributeId;
use vfq_core::view::View;
use vfq_rows::RowBatch;

use super::CHUNK_ROWS;
use super::cell_run::{CellRun, ROW_INDEX_BITS};
use super::packed_run::PackedRun;
use super::row_filter::Filter;
use super::segment::Segment;
use crate::cells::Cells;
use crate::node_builder::apply_appends;
use crate::view_tree::ViewTree;

/// Small views get short segments, whose columns stay in the processor's caches.
const MIN_SEGMENT_ROWS: usize = 1 << 16;
/// Each segment costs one merge of every view's cells, so it has this many rows for each cell.
const SEGMENT_ROWS_PER_CELL: usize = 4;
/// A pass of up to this many rows can be a single segment, and then holds no runs.
const MAX_SEGMENT_ROWS: usize = 5 << 20;
/// A longer pass holds runs as well, so its segments are shorter.
const MAX_PARTIAL_SEGMENT_ROWS: usize = 3 << 20;
/// The greatest growth of a view that is extrapolated from its first rows.
const MAX_PROJECTED_GROWTH: f64 = 8.0;
/// A tree is built from unpacked cells. Trees whose cells take more than this are built one by one.
const MAX_PARALLEL_CELL_BYTES: usize = 48 << 20;
/// After this many views have not fit, the others are deferred without being tried.
const MAX_RESERVATION_FAILURES: usize = 8;
/// Below this product of rows and views, waking other threads costs more than it saves.
const MIN_PARALLEL_WORK: usize = 4_096;

const _: () = assert!(MAX_SEGMENT_ROWS + CHUNK_ROWS <= 1 << ROW_INDEX_BITS);

/// The aggregation of a range of rows for one view.
#[derive(Debug, Clone)]
pub struct BuildTask {
    /// The tree to which the rows are added.
    pub base: ViewTree,
    /// The indexes of the rows.
    pub rows: Range<u64>,
    /// Ascending row indexes within `rows`, at each of which one append ends and the next begins.
    /// The tree equals that of one task for each append, and takes a fraction of the time.
    pub append_boundaries: Vec<u64>,
}

/// The reason that a pass has no tree for a task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum BuildError {
    /// The task needs another pass. No pass defers all of its tasks.
    #[error("the view does not fit in memory together with the others of its pass")]
    Deferred,
}

/// Runs [`BuildTask`]s on the current Rayon pool. The trees do not depend on which tasks share a
/// pass, on the sizes of the batches, or on the memory limit.
pub struct BuildPass {
    tasks: Vec<TaskState>,
    input: Input,
    max_bytes: usize,
    /// The length of the segment at which its planned length is computed again.
    planned_row_count: usize,
}

/// The latest rows.
struct Input {
    segment: Segment,
    /// The index of the next row.
    next_row: u64,
    /// For the start and the end of each append, the number of the segment's rows before it. This
    /// is valid up to `next_row`.
    positions: BTreeMap<u64, usize>,
}

struct TaskState {
    /// The appends that have not been applied yet.
    task: BuildTask,
    filter: Option<Filter>,
    /// The cells of the first append in the earlier segments, if it had any.
    run: Option<PackedRun>,
    error: Option<BuildError>,
}

/// The memory of the tasks that have been admitted so far. The first is always admitted.
struct Reservations {
    max_bytes: usize,
    reserved_bytes: usize,
    failure_count: usize,
}

impl BuildTask {
    /// Creates a task with one append.
    pub fn new(base: ViewTree, rows: Range<u64>) -> Self {
        Self { base, rows, append_boundaries: Vec::new() }
    }
}

impl BuildPass {
    /// Starts a pass that holds about `max_bytes` at most of encoded rows, and as much of cells.
    /// Earlier `tasks` take precedence.
    pub fn new(tasks: Vec<BuildTask>, max_bytes: usize) -> Self {
        let views: Vec<&View> = tasks.iter().map(|task| &**task.base.view()).collect();
        let (segment, filters) = Segment::new(&views);
        let boundaries = tasks.iter().flat_map(|task| {
            [task.rows.start, task.rows.end].into_iter().chain(task.append_boundaries.clone())
        });
        let next_row = boundaries.clone().min().unwrap_or(0);
        let input =
            Input { segment, next_row, positions: boundaries.map(|row| (row, 0)).collect() };
        let tasks = tasks.into_iter().zip(filters);
        let tasks = tasks.map(|(task, filter)| TaskState { task, filter, run: None, error: None });
        Self { tasks: tasks.collect(), input, max_bytes, planned_row_count: 0 }
    }

    /// Returns the index of the next row to add.
    pub fn next_row(&self) -> u64 {
        self.input.next_row
    }

    /// Returns the indexes of the rows that have yet to be added.
    pub fn remaining_rows(&self) -> Range<u64> {
        let ends = self.list_active_tasks().map(|state| state.task.rows.end);
        self.input.next_row..ends.fold(self.input.next_row, u64::max)
    }

    /// Returns the attributes whose columns the remaining rows need.
    pub fn list_attributes(&self) -> BTreeSet<AttributeId> {
        self.input.segment.list_attributes()
    }

    /// Adds the next rows, which must have passed `RowBatch::validate`.
    pub fn add_rows(&mut self, batch: &RowBatch) {
        let mut start = 0;
        while start < batch.row_count {
            start += self.input.add_rows(batch, start..batch.row_count.min(start + CHUNK_ROWS));
            if self.input.segment.row_count() >= self.planned_row_count {
                self.planned_row_count = self.plan_segment();
            }
            if self.input.segment.row_count() >= self.planned_row_count
                || self.input.segment.has_too_many_codes()
            {
                self.end_segment();
            }
        }
    }

    /// Returns the result of each task.
    pub fn finish(mut self) -> Vec<Result<ViewTree, BuildError>> {
        for TaskState { task, .. } in &mut self.tasks {
            task.append_boundaries.push(task.rows.end);
        }
        // The caller keeps every tree, so deferring one now would save no memory.
        self.advance_tasks(u64::MAX, |_, _| 0);
        self.tasks.into_iter().map(|state| state.error.map_or(Ok(state.task.base), Err)).collect()
    }

    pub(super) fn into_first_cells(mut self) -> Option<Cells> {
        self.input.segment.complete();
        let added = self.input.group_rows(&self.tasks[0], self.tasks[0].task.rows.clone());
        self.tasks[0].take_cells(added)
    }

    fn list_active_tasks(&self) -> impl Iterator<Item = &TaskState> {
        self.tasks.iter().filter(|state| state.error.is_none())
    }

    /// Returns the number of rows that the segment should have.
    fn plan_segment(&mut self) -> usize {
        self.input.segment.update_dictionaries();
        let segment = &self.input.segment;
        let estimate_cell_count = |state: &TaskState| {
            let key_counts = segment.list_key_counts(&state.task.base.view().definition);
            match (&state.run, &state.filter) {
                (None, None) => key_counts.fold(1, usize::saturating_mul).min(MAX_SEGMENT_ROWS),
                (run, _) => {
                    key_counts.sum::<usize>() + run.as_ref().map_or(0, PackedRun::cell_count)
                }
            }
        };
        let cell_count: usize = self.list_active_tasks().map(estimate_cell_count).sum();
        let rows = self.remaining_rows();
        let can_be_last =
            rows.end - rows.start <= MAX_SEGMENT_ROWS.saturating_sub(segment.row_count()) as u64;
        let is_first = self.tasks.iter().all(|state| state.run.is_none());
        let max_row_count =
            if is_first && can_be_last { MAX_SEGMENT_ROWS } else { MAX_PARTIAL_SEGMENT_ROWS };
        (cell_count * SEGMENT_ROWS_PER_CELL)
            .clamp(MIN_SEGMENT_ROWS, max_row_count)
            .min(self.max_bytes / segment.estimate_row_size_bytes().max(1))
    }

    /// Moves the segment into the runs, and defers the tasks that are not expected to fit.
    fn end_segment(&mut self) {
        let next_row = self.input.next_row;
        self.advance_tasks(next_row, |TaskState { task, run, .. }, added| {
            if let Some(added) = added {
                *run = Some(PackedRun::merge(run.take(), &added));
            }
            run.as_ref().map_or(0, |run| project_size_bytes(run, &task.rows, next_row))
        });
        let active_tasks = self.tasks.iter().filter(|state| state.error.is_none());
        let views: Vec<&View> = active_tasks.map(|state| &**state.task.base.view()).collect();
        self.input.segment.restart(&views);
        self.input.positions.values_mut().for_each(|position| *position = 0);
        self.planned_row_count = self.plan_segment();
    }

    /// Applies each active task's appends that end by `end_row`, and calls `process` with the task
    /// and its remaining cells in the segment. It returns the memory that the task needs.
    fn advance_tasks(
        &mut self,
        end_row: u64,
        process: impl Fn(&mut TaskState, Option<CellRun>) -> usize + Sync,
    ) {
        self.input.segment.complete();
        let (input, task_count) = (&self.input, self.tasks.len());
        let memory = Mutex::new(Reservations {
            max_bytes: self.max_bytes,
            reserved_bytes: 0,
            failure_count: 0,
        });
        let large_build_lock = Mutex::new(());
        let advance_task = |state: &mut TaskState| {
            let admission = memory.lock().reserve(0);
            let result = admission.and_then(|()| {
                state.apply_appends(input, end_row, &large_build_lock);
                let added = input.group_rows(state, state.task.rows.clone());
                let size_bytes = process(state, added);
                memory.lock().reserve(size_bytes)
            });
            if let Err(error) = result {
                (state.run, state.error) = (None, Some(error));
            }
        };
        let tasks = self.tasks.iter_mut().filter(|state| state.error.is_none());
        match task_count > 1 && task_count * input.segment.row_count() >= MIN_PARALLEL_WORK {
            true => tasks.par_bridge().for_each(advance_task),
            false => tasks.for_each(advance_task),
        }
    }
}

impl TaskState {
    /// Moves the appends that end by `end_row` into the tree.
    fn apply_appends(&mut self, input: &Input, end_row: u64, large_build_lock: &Mutex<()>) {
        let count = self.task.append_boundaries.partition_point(|&row| row <= end_row);
        if count == 0 {
            return;
        }
        let mut runs = Vec::new();
        for end in Vec::from_iter(self.task.append_boundaries.drain(..count)) {
            runs.push(input.group_rows(self, self.task.rows.start..end));
            self.task.rows.start = end;
        }
        let earlier_bytes = self.run.as_ref().map_or(0, PackedRun::unpacked_size_bytes);
        let size_bytes = earlier_bytes.max(runs.iter().flatten().map(CellRun::size_bytes).sum());
        let _guard = (size_bytes > MAX_PARALLEL_CELL_BYTES).then(|| large_build_lock.lock());
        let appends = runs.into_iter().filter_map(|run| self.take_cells(run)).collect();
        self.task.base = apply_appends(&self.task.base, appends);
    }

    /// Removes the cells of the earlier segments, and returns them with the `added` ones.
    fn take_cells(&mut self, added: Option<CellRun>) -> Option<Cells> {
        let run = match (self.run.take(), added) {
            (None, added) => added?,
            (Some(earlier), None) => earlier.unpack(),
            (earlier, Some(added)) => PackedRun::merge(earlier, &added).unpack(),
        };
        Some(run.into_cells(&self.task.base.0.space))
    }
}

impl Input {
    /// Adds the `rows` of `batch` up to the next start or end of an append, and returns their number.
    fn add_rows(&mut self, batch: &RowBatch, rows: Range<usize>) -> usize {
        let end_row = self.next_row + rows.len() as u64;
        let boundary = self.positions.range_mut(self.next_row + 1..=end_row).next();
        let row_count =
            (boundary.as_ref().map_or(end_row, |(row, _)| **row) - self.next_row) as usize;
        self.segment.add_rows(batch, rows.start..rows.start + row_count);
        if let Some((_, position)) = boundary {
            *position = self.segment.row_count();
        }
        self.next_row += row_count as u64;
        row_count
    }

    /// Returns the positions in the segment of the `rows` that it holds.
    fn locate_rows(&self, rows: &Range<u64>) -> Range<usize> {
        let [start, end] = [rows.start, rows.end].map(|row| match row > self.next_row {
            true => self.segment.row_count(),
            false => self.positions[&row],
        });
        start..end
    }

    fn group_rows(&self, state: &TaskState, rows: Range<u64>) -> Option<CellRun> {
        let positions = Some(self.locate_rows(&rows)).filter(|positions| !positions.is_empty())?;
        self.segment.group_rows(
            &state.task.base.view().definition,
            state.filter.as_ref(),
            positions,
        )
    }
}

impl Reservations {
    fn reserve(&mut self, size_bytes: usize) -> Result<(), BuildError> {
        let total_bytes = self.reserved_bytes.saturating_add(size_bytes);
        let fits = self.reserved_bytes == 0 || total_bytes <= self.max_bytes;
        if !fits || self.failure_count >= MAX_RESERVATION_FAILURES {
            self.failure_count += 1;
            return Err(BuildError::Deferred);
        }
        self.reserved_bytes = total_bytes;
        Ok(())
    }
}

/// Estimates the size of `run`, which covers `rows` up to `next_row`, once it covers all of them.
///
/// By the Good-Turing estimate, cells grow as the rows to the power of the share of singletons.
fn project_size_bytes(run: &PackedRun, rows: &Range<u64>, next_row: u64) -> usize {
    let row_growth = (rows.end - rows.start) as f64 / (next_row - rows.start) as f64;
    let growth = row_growth.powf(run.compute_singleton_share()).clamp(1.0, MAX_PROJECTED_GROWTH);
    (run.size_bytes() as f64 * growth) as usize
}
