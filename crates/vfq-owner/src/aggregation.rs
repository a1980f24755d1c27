//! Feeds stored rows to view builders. Publishing, replay and audit share this code, which is what
//! makes a replayed version equal to the published one.

use std::collections::BTreeSet;
use std::ops::Range;
use std::sync::Arc;

use rayon::prelude::*;
use tokio_util::sync::CancellationToken;
use vfq_core::ids::ViewId;
use vfq_core::rows::RowBatch;
use vfq_core::view::View;
use vfq_tree::{ViewBuilder, ViewTree};

use crate::config::Interceptor;
use crate::error::OwnerError;
use crate::storage::stored_rows::StoredRows;

/// The number of rows between two checks of the memory limit and of cancellation.
const SEGMENT_ROWS: u64 = 1 << 20;

/// Below this many rows, waking other threads costs more than it saves.
const MIN_PARALLEL_ROWS: u64 = 4096;

/// Builds and extends trees from stored rows.
pub struct Aggregator<'a> {
    /// The source of the rows.
    pub rows: &'a StoredRows,
    /// Alters the rows in tests.
    pub interceptor: Option<&'a dyn Interceptor>,
    /// Ends a pass early, with [`OwnerError::Stopped`].
    pub cancellation: &'a CancellationToken,
}

/// Bounds the memory of a build.
pub struct BuilderLimit<'a> {
    /// The views that count toward the limit and may be abandoned.
    pub views: &'a BTreeSet<ViewId>,
    /// While their builders together use more than this, the largest is abandoned.
    pub max_bytes: usize,
}

/// The aggregation of `rows` for one view.
struct Task {
    view: Arc<View>,
    rows: Range<u64>,
    builder: ViewBuilder,
    /// The tree of the rows before `rows`.
    base: Option<ViewTree>,
}

impl Aggregator<'_> {
    /// Builds each view over its given number of rows, in one pass. Without a `limit`, the
    /// result has every tree, in the order of `views`.
    pub fn build_trees(
        &self,
        views: impl IntoIterator<Item = (Arc<View>, u64)>,
        limit: Option<BuilderLimit>,
    ) -> Result<Vec<ViewTree>, OwnerError> {
        let tasks = views.into_iter().map(|(view, row_count)| Task::new(view, 0..row_count, None));
        self.run_tasks(tasks.collect(), limit)
    }

    /// Extends each tree, given with the number of rows that it covers, to `row_count` rows.
    pub fn extend_trees(
        &self,
        trees: impl IntoIterator<Item = (ViewTree, u64)>,
        row_count: u64,
    ) -> Result<Vec<ViewTree>, OwnerError> {
        let (mut complete_trees, mut tasks) = (Vec::new(), Vec::new());
        for (tree, covered_row_count) in trees {
            if covered_row_count == row_count {
                complete_trees.push(tree);
            } else {
                tasks.push(Task::new(
                    tree.view().clone(),
                    covered_row_count..row_count,
                    Some(tree),
                ));
            }
        }
        complete_trees.extend(self.run_tasks(tasks, None)?);
        Ok(complete_trees)
    }

    fn run_tasks(
        &self,
        mut tasks: Vec<Task>,
        limit: Option<BuilderLimit>,
    ) -> Result<Vec<ViewTree>, OwnerError> {
        let first_row = tasks.iter().map(|task| task.rows.start).min().unwrap_or(0);
        let mut start = first_row;
        while let Some(boundary) = find_next_boundary(&tasks, start) {
            if self.cancellation.is_cancelled() {
                return Err(OwnerError::Stopped);
            }
            let end = boundary.min(start + SEGMENT_ROWS);
            self.add_segment(&mut tasks, start..end)?;
            if let Some(limit) = &limit {
                limit.abandon_largest_tasks(&mut tasks);
            }
            start = end;
        }
        let tasks = tasks.into_par_iter().with_min_len(choose_min_task_count(start - first_row));
        Ok(tasks.map(Task::finish).collect())
    }

    /// Adds `rows`, which contain no task's boundary, reading only the columns that are needed.
    fn add_segment(&self, tasks: &mut [Task], rows: Range<u64>) -> Result<(), OwnerError> {
        let mut tasks: Vec<_> =
            tasks.iter_mut().filter(|task| task.rows.contains(&rows.start)).collect();
        let attributes: BTreeSet<_> =
            tasks.iter().flat_map(|task| task.view.definition.attributes()).collect();
        let mut first_row = rows.start;
        let mut add_batch = |batch: &RowBatch| {
            let row_count = batch.row_count as u64;
            tasks.par_iter_mut().with_min_len(choose_min_task_count(row_count)).for_each(|task| {
                let altered = (self.interceptor).and_then(|interceptor| {
                    interceptor.alter_view_rows(&task.view, first_row, batch)
                });
                task.builder.add_rows(altered.as_ref().unwrap_or(batch));
            });
            first_row += row_count;
        };
        Ok(self.rows.read_rows(rows, Some(&attributes), &mut add_batch)?)
    }
}

impl BuilderLimit<'_> {
    fn abandon_largest_tasks(&self, tasks: &mut Vec<Task>) {
        let count_bytes = |task: &Task| {
            if self.views.contains(&task.view.id) { task.builder.size_bytes() } else { 0 }
        };
        tasks.sort_by_cached_key(count_bytes);
        let mut total_bytes = 0;
        tasks.retain(|task| {
            total_bytes += count_bytes(task);
            total_bytes <= self.max_bytes
        });
    }
}

impl Task {
    fn new(view: Arc<View>, rows: Range<u64>, base: Option<ViewTree>) -> Self {
        Self { builder: ViewBuilder::new(view.clone()), view, rows, base }
    }

    fn finish(self) -> ViewTree {
        match self.base {
            Some(base) => base.merge(self.builder),
            None => self.builder.finish(),
        }
    }
}

fn find_next_boundary(tasks: &[Task], row_index: u64) -> Option<u64> {
    let boundaries = tasks.iter().flat_map(|task| [task.rows.start, task.rows.end]);
    boundaries.filter(|&boundary| boundary > row_index).min()
}

/// Returns the least number of tasks that one thread takes.
fn choose_min_task_count(row_count: u64) -> usize {
    if row_count < MIN_PARALLEL_ROWS { usize::MAX } else { 1 }
}
