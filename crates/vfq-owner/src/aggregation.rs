//! Feeds stored rows to build passes. Publishing, replay and audit share this code, which is what
//! makes a replayed version equal to the published one.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio_util::sync::CancellationToken;
use vfq_core::view::View;
use vfq_rows::RowBatch;
use vfq_store::StoredRows;
use vfq_tree::{BuildError, BuildPass, BuildTask, ViewMap, ViewTree};

use crate::error::OwnerError;
use crate::workers::yield_if_background;

/// The number of rows between two checks of cancellation and of the columns that a pass needs.
const SCAN_ROWS: u64 = 1 << 20;

/// The memory for the cells of one pass. The views beyond it wait for a later pass.
const MAX_PASS_BYTES: usize = 288 << 20;

/// Builds and extends trees from stored rows.
pub struct Aggregator<'a> {
    /// The source of the rows.
    pub rows: &'a StoredRows,
    /// Alters the rows in tests.
    #[cfg(feature = "simulation")]
    pub interceptor: Option<&'a dyn crate::Interceptor>,
    /// Ends a pass early, with [`OwnerError::Stopped`].
    pub cancellation: &'a CancellationToken,
}

type TaskResults = Vec<Result<ViewTree, BuildError>>;

impl Aggregator<'_> {
    /// Builds each view over its given number of rows, in one pass if their cells fit in memory
    /// together. The trees are in the order of `views`.
    pub fn build_trees(
        &self,
        views: impl IntoIterator<Item = (Arc<View>, u64)>,
    ) -> Result<Vec<ViewTree>, OwnerError> {
        let tasks = views
            .into_iter()
            .map(|(view, row_count)| BuildTask::new(ViewTree::empty(view), 0..row_count));
        self.run_tasks(tasks.collect())
    }

    /// Returns the trees of `tasks`.
    pub fn extend_trees(
        &self,
        tasks: impl Iterator<Item = BuildTask>,
    ) -> Result<ViewMap, OwnerError> {
        let (complete_tasks, tasks): (Vec<_>, _) = tasks.partition(|task| task.rows.is_empty());
        let complete_trees = complete_tasks.into_iter().map(|task| task.base);
        Ok(complete_trees.chain(self.run_tasks(tasks)?).collect())
    }

    /// Returns the trees of `tasks`, in order.
    fn run_tasks(&self, tasks: Vec<BuildTask>) -> Result<Vec<ViewTree>, OwnerError> {
        let mut pending_tasks: BTreeMap<_, _> = tasks.into_iter().enumerate().collect();
        let mut trees = BTreeMap::new();
        while !pending_tasks.is_empty() {
            let results = self.run_pass(pending_tasks.values().cloned().collect())?;
            for ((index, task), result) in
                std::mem::take(&mut pending_tasks).into_iter().zip(results)
            {
                match result {
                    Ok(tree) => _ = trees.insert(index, tree),
                    Err(BuildError::Deferred) => _ = pending_tasks.insert(index, task),
                }
            }
            if !pending_tasks.is_empty() {
                let (built_view_count, pending_view_count) = (trees.len(), pending_tasks.len());
                tracing::info!(built_view_count, pending_view_count, "reading the rows again");
            }
        }
        Ok(trees.into_values().collect())
    }

    #[cfg(not(feature = "simulation"))]
    fn run_pass(&self, tasks: Vec<BuildTask>) -> Result<TaskResults, OwnerError> {
        self.scan_rows(tasks, |_, _| None)
    }

    /// A view whose rows the interceptor alters is built again, in a pass of its own.
    #[cfg(feature = "simulation")]
    fn run_pass(&self, tasks: Vec<BuildTask>) -> Result<TaskResults, OwnerError> {
        let Some(interceptor) = self.interceptor else { return self.scan_rows(tasks, |_, _| None) };
        let alter_rows = |index: usize, first_row, batch: &RowBatch| {
            let BuildTask { base, rows, .. } = &tasks[index];
            rows.contains(&first_row)
                .then(|| interceptor.alter_view_rows(base.view(), first_row, batch))?
        };
        let mut altered_indexes = std::collections::BTreeSet::new();
        let mut results = self.scan_rows(tasks.clone(), |first_row, batch| {
            let is_altered = |&index: &usize| alter_rows(index, first_row, batch).is_some();
            altered_indexes.extend((0..tasks.len()).filter(is_altered));
            None
        })?;
        for index in altered_indexes {
            let replace_batch = |first_row, batch: &RowBatch| alter_rows(index, first_row, batch);
            results[index] = self.scan_rows(vec![tasks[index].clone()], replace_batch)?.remove(0);
        }
        Ok(results)
    }

    /// Runs one pass, reading only the columns that it needs. `replace_batch` gets each batch with
    /// the index of its first row.
    fn scan_rows(
        &self,
        tasks: Vec<BuildTask>,
        mut replace_batch: impl FnMut(u64, &RowBatch) -> Option<RowBatch>,
    ) -> Result<TaskResults, OwnerError> {
        let mut pass = BuildPass::new(tasks, MAX_PASS_BYTES);
        while let rows = pass.remaining_rows()
            && !rows.is_empty()
        {
            if self.cancellation.is_cancelled() {
                return Err(OwnerError::Stopped);
            }
            let (end, attributes) = (rows.end.min(rows.start + SCAN_ROWS), pass.list_attributes());
            self.rows.read_rows(rows.start..end, Some(&attributes), &mut |batch| {
                let replacement = replace_batch(pass.next_row(), batch);
                pass.add_rows(replacement.as_ref().unwrap_or(batch));
                yield_if_background();
            })?;
        }
        Ok(pass.finish())
    }
}
