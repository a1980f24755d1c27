//! Aggregates rows into the cells of many views at once.
//!
//! A [`BuildPass`] encodes the rows once, into a *segment*: a bitmap for each distinct filter, and a
//! column of small codes for each attribute. Each view then groups only its own rows of the segment
//! into a sorted *run* of cells. `journal/aggregation.md` has the measurements behind this design.

mod cell_run;
mod condition;
mod grouping;
mod key_column;
mod packed_run;
mod pass;
mod planes;
mod radix_sort;
mod row_filter;
mod segment;
mod selection;
mod value_codes;

use std::io;
use std::sync::Arc;

use vfq_core::view::View;
use vfq_rows::{RowBatch, RowSource};

pub use self::pass::{BuildError, BuildPass, BuildTask};
use crate::cells::Cells;
use crate::view_map::ViewMap;
use crate::view_tree::ViewTree;

/// The number of rows whose intermediate values stay in the first-level cache.
const CHUNK_ROWS: usize = 4_096;

/// Collects rows for one new tree, or for [`ViewTree::merge`].
///
/// For several views, [`ViewMap::build`] and [`BuildPass`] are much faster.
pub struct ViewBuilder {
    view: Arc<View>,
    pass: BuildPass,
}

impl ViewBuilder {
    /// Creates a builder without rows.
    pub fn new(view: Arc<View>) -> Self {
        let task = BuildTask::new(ViewTree::empty(view.clone()), 0..u64::MAX);
        Self { view, pass: BuildPass::new(vec![task], usize::MAX) }
    }

    /// Adds the `rows` that pass the view's filter. They must have passed `RowBatch::validate`.
    pub fn add_rows(&mut self, rows: &RowBatch) {
        self.pass.add_rows(rows);
    }

    /// Builds the tree of the rows.
    pub fn finish(self) -> ViewTree {
        ViewTree::empty(self.view.clone()).merge(self)
    }

    pub(crate) fn view(&self) -> &View {
        &self.view
    }

    /// Returns `None` if no row has passed the filter.
    pub(crate) fn into_cells(self) -> Option<Cells> {
        self.pass.into_first_cells()
    }
}

impl ViewMap {
    /// Builds the trees of `views` in one pass over all `rows`, without a memory limit.
    pub fn build(views: &[Arc<View>], rows: &dyn RowSource) -> io::Result<Self> {
        let trees = views.iter().cloned().map(ViewTree::empty);
        let mut pass = start_unlimited_pass(trees, rows.row_count());
        let attributes = pass.list_attributes();
        rows.scan_rows(pass.remaining_rows(), Some(&attributes), &mut |rows| pass.add_rows(rows))?;
        Ok(finish_unlimited_pass(pass))
    }

    /// Returns the map whose trees also cover `rows`, which must match the schema.
    pub fn append_rows(&self, rows: &RowBatch) -> Self {
        let mut pass = start_unlimited_pass(self.iter().cloned(), rows.row_count as u64);
        pass.add_rows(rows);
        finish_unlimited_pass(pass)
    }
}

fn start_unlimited_pass(trees: impl Iterator<Item = ViewTree>, row_count: u64) -> BuildPass {
    BuildPass::new(trees.map(|tree| BuildTask::new(tree, 0..row_count)).collect(), usize::MAX)
}

fn finish_unlimited_pass(pass: BuildPass) -> ViewMap {
    pass.finish().into_iter().collect::<Result<_, _>>().expect("the pass has no memory limit")
}
