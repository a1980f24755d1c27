//! Feeds stored rows to view builders. Publishing, replay and audit share this code, which is what
//! makes a replayed version equal to the published one.

use std::collections::{BTreeMap, BTreeSet};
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
const SEGMENT_ROWS: u64 = 1 << 18;

/// The memory of the builders of one pass. Beyond it, the largest start again in a later pass.
const MAX_BUILDER_BYTES: usize = 256 << 20;

/// Finishing a builder takes several times its memory, so larger ones are finished one at a time.
const MAX_PARALLEL_FINISH_BYTES: usize = 16 << 20;

/// Below this product of rows and views, waking other threads costs more than it saves.
const MIN_PARALLEL_WORK: u64 = 4096;

/// Builds and extends trees from stored rows.
pub struct Aggregator<'a> {
    /// The source of the rows.
    pub rows: &'a StoredRows,
    /// Alters the rows in tests.
    pub interceptor: Option<&'a dyn Interceptor>,
    /// Ends a pass early, with [`OwnerError::Stopped`].
    pub cancellation: &'a CancellationToken,
}

/// The views that a build may omit. The default has none.
#[derive(Default)]
pub struct ViewBudget {
    /// The optional views. One whose builder alone exceeds `MAX_BUILDER_BYTES` is omitted.
    pub optional_views: BTreeSet<ViewId>,
    /// The memory for the trees of the optional views. One that does not fit is omitted.
    pub free_bytes: usize,
}

/// The aggregation of `rows` for one view.
struct Task {
    /// The position of the tree in the result.
    index: usize,
    view: Arc<View>,
    rows: Range<u64>,
    builder: ViewBuilder,
    /// The tree of the rows before `rows`.
    base: Option<ViewTree>,
}

impl Aggregator<'_> {
    /// Builds each view over its given number of rows, in one pass if their builders fit in memory
    /// together. The trees are in the order of `views`.
    pub fn build_trees(
        &self,
        views: impl IntoIterator<Item = (Arc<View>, u64)>,
        budget: ViewBudget,
    ) -> Result<Vec<ViewTree>, OwnerError> {
        let tasks = (views.into_iter().enumerate())
            .map(|(index, (view, row_count))| Task::new(index, view, 0..row_count, None));
        self.run_tasks(tasks.collect(), budget)
    }

    /// Extends each tree, given with the number of rows that it covers, to `row_count` rows.
    pub fn extend_trees(
        &self,
        trees: impl IntoIterator<Item = (ViewTree, u64)>,
        row_count: u64,
    ) -> Result<Vec<ViewTree>, OwnerError> {
        let (mut complete_trees, mut tasks) = (Vec::new(), Vec::new());
        for (tree, covered_row_count) in trees {
            let (view, rows) = (tree.view().clone(), covered_row_count..row_count);
            if rows.is_empty() {
                complete_trees.push(tree);
            } else {
                tasks.push(Task::new(tasks.len(), view, rows, Some(tree)));
            }
        }
        complete_trees.extend(self.run_tasks(tasks, ViewBudget::default())?);
        Ok(complete_trees)
    }

    fn run_tasks(
        &self,
        mut tasks: Vec<Task>,
        mut budget: ViewBudget,
    ) -> Result<Vec<ViewTree>, OwnerError> {
        let mut trees = BTreeMap::new();
        while !tasks.is_empty() {
            let deferred_tasks = self.run_pass(&mut tasks, &budget)?;
            let finished = finish_tasks(tasks);
            trees.extend(finished.into_iter().filter(|(_, tree)| budget.reserve_memory(tree)));
            tasks = deferred_tasks;
        }
        Ok(trees.into_values().collect())
    }

    /// Adds the rows to the builders. Removes and returns the tasks that must wait for memory.
    fn run_pass(
        &self,
        tasks: &mut Vec<Task>,
        budget: &ViewBudget,
    ) -> Result<Vec<Task>, OwnerError> {
        let mut deferred_tasks = Vec::new();
        let mut start = tasks.iter().map(|task| task.rows.start).min().unwrap_or(0);
        while let Some(boundary) = find_next_boundary(tasks, start) {
            if self.cancellation.is_cancelled() {
                return Err(OwnerError::Stopped);
            }
            let end = boundary.min(start + SEGMENT_ROWS);
            self.add_segment(tasks, start..end)?;
            start = end;

            deferred_tasks.extend(evict_largest_tasks(tasks, budget));
        }
        Ok(deferred_tasks)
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
            let min_task_count = choose_min_task_count(row_count * tasks.len() as u64);
            tasks.par_iter_mut().with_min_len(min_task_count).for_each(|task| {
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

impl ViewBudget {
    /// Returns whether `tree` is kept.
    fn reserve_memory(&mut self, tree: &ViewTree) -> bool {
        if self.optional_views.contains(&tree.view().id) {
            let Some(free_bytes) = self.free_bytes.checked_sub(tree.size_bytes()) else {
                return false;
            };
            self.free_bytes = free_bytes;
        }
        true
    }
}

impl Task {
    fn new(index: usize, view: Arc<View>, rows: Range<u64>, base: Option<ViewTree>) -> Self {
        Self { index, builder: ViewBuilder::new(view.clone()), view, rows, base }
    }

    fn finish(self) -> ViewTree {
        match self.base {
            Some(base) => base.merge(self.builder),
            None => self.builder.finish(),
        }
    }
}

fn finish_tasks(tasks: Vec<Task>) -> BTreeMap<usize, ViewTree> {
    let work = tasks.iter().map(|task| task.rows.end - task.rows.start).sum();
    let (small_tasks, large_tasks): (Vec<_>, Vec<_>) =
        tasks.into_iter().partition(|task| task.builder.size_bytes() <= MAX_PARALLEL_FINISH_BYTES);
    let finish_task = |task: Task| (task.index, task.finish());
    let small_tasks = small_tasks.into_par_iter().with_min_len(choose_min_task_count(work));
    let mut trees: BTreeMap<_, _> = small_tasks.map(finish_task).collect();
    trees.extend(large_tasks.into_iter().map(finish_task));
    trees
}

fn find_next_boundary(tasks: &[Task], row_index: u64) -> Option<u64> {
    let boundaries = tasks.iter().flat_map(|task| [task.rows.start, task.rows.end]);
    boundaries.filter(|&boundary| boundary > row_index).min()
}

/// Removes tasks until their builders fit `MAX_BUILDER_BYTES`, and returns those to start again.
/// A last task stays unless it is optional, so every pass reduces the number of unfinished tasks.
fn evict_largest_tasks(tasks: &mut Vec<Task>, budget: &ViewBudget) -> Vec<Task> {
    let mut deferred_tasks = Vec::new();
    while tasks.iter().map(|task| task.builder.size_bytes()).sum::<usize>() > MAX_BUILDER_BYTES {
        if tasks.len() == 1 {
            tasks.retain(|task| !budget.optional_views.contains(&task.view.id));
            break;
        }
        let largest = (0..tasks.len()).max_by_key(|&index| tasks[index].builder.size_bytes());
        let Task { index, view, rows, base, .. } =
            tasks.remove(largest.expect("the sum is positive"));
        deferred_tasks.push(Task::new(index, view, rows, base));
    }
    deferred_tasks
}

/// Returns the least number of tasks that one thread takes.
fn choose_min_task_count(work: u64) -> usize {
    if work < MIN_PARALLEL_WORK { usize::MAX } else { 1 }
}
