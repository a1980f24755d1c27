//! The cells that consecutive appends add to one tree.

use std::borrow::Cow;

use vfq_core::tree_format::{KeySpace, Split};

use crate::cells::Cells;

/// Consecutive appends, oldest first.
pub(crate) struct Appends {
    /// The cells of one append after those of another, so keys ascend only within an append.
    cells: Cells,
    ends: Vec<AppendEnd>,
}

struct AppendEnd {
    /// The index after the append's last cell.
    cell_index: u32,
    /// The number of the view's rows after the append.
    view_row_count: u64,
}

/// Some cells of [`Appends`], in ascending order of their keys. Each append can repeat a key.
pub(crate) struct AddedCells<'a> {
    appends: &'a Appends,
    indexes: Cow<'a, [u32]>,
}

/// The result of [`AddedCells::split_by_append`].
pub(crate) struct AppendSplit<'a> {
    pub earlier: AddedCells<'a>,
    /// The number of the view's rows after the last append of `earlier`.
    pub view_row_count: u64,
    pub later: AddedCells<'a>,
}

impl Appends {
    /// Joins the `appends` to a view that has `view_row_count` rows before them.
    pub fn new(space: &KeySpace, mut view_row_count: u64, appends: Vec<Cells>) -> Self {
        let mut cell_index = 0;
        let ends = appends.iter().map(|cells| {
            cell_index += cells.indexes().len() as u32;
            view_row_count += cells.count_rows(cells.indexes());
            AppendEnd { cell_index, view_row_count }
        });
        let (ends, cells) = (ends.collect(), appends.into_iter().reduce(Cells::concatenate));
        Self { cells: cells.unwrap_or_else(|| Cells::empty(space)), ends }
    }

    /// Returns all cells.
    pub fn sort_cells(&self) -> AddedCells<'_> {
        let mut indexes = Vec::from_iter(0..self.cells.indexes().end as u32);
        indexes.sort_by_key(|&index| self.cells.get_key(index as usize));
        AddedCells { appends: self, indexes: indexes.into() }
    }
}

impl<'a> AddedCells<'a> {
    /// Returns the cells to which [`Self::list_indexes`] refers.
    pub fn cells(&self) -> &'a Cells {
        &self.appends.cells
    }

    pub fn list_indexes(&self) -> impl ExactSizeIterator<Item = usize> {
        self.indexes.iter().map(|&index| index as usize)
    }

    pub fn is_empty(&self) -> bool {
        self.indexes.is_empty()
    }

    pub fn count_rows(&self) -> u64 {
        self.cells().count_rows(self.list_indexes())
    }

    /// Returns the cells of the left and the right child of a node that holds them all.
    pub fn split_by_key(&self, Split { axis, boundary }: Split) -> [AddedCells<'_>; 2] {
        let is_left = |&index: &u32| self.cells().get_coordinate(index as usize, axis) < boundary;
        let sides: [_; 2] = self.indexes.split_at(self.indexes.partition_point(is_left)).into();
        sides.map(|indexes| AddedCells { appends: self.appends, indexes: indexes.into() })
    }

    /// Splits one or more cells after the first append with which they satisfy `condition`, or else
    /// after the last. `condition` receives the number of cells and of rows so far, and must also
    /// hold for all greater numbers.
    pub fn split_by_append(self, condition: impl Fn(usize, u64) -> bool) -> AppendSplit<'a> {
        let appends @ Appends { cells, ends } = self.appends;
        let find_end = |index: Option<&u32>| {
            let index = *index.expect("there is such a cell");
            &ends[ends.partition_point(|end| end.cell_index <= index)]
        };
        let select_cells = |indexes: Vec<u32>| Self { appends, indexes: indexes.into() };
        if ends.len() == 1 || !condition(self.indexes.len(), self.count_rows()) {
            let view_row_count = find_end(self.indexes.iter().max()).view_row_count;
            return AppendSplit { earlier: self, view_row_count, later: select_cells(Vec::new()) };
        }
        let (mut oldest_first, mut cell_count, mut row_count) = (self.indexes.to_vec(), 0, 0);
        oldest_first.sort_unstable();
        let &AppendEnd { cell_index, view_row_count } =
            find_end(oldest_first.iter().find(|&&index| {
                cell_count += 1;
                row_count += cells.count_rows([index as usize]);
                condition(cell_count, row_count)
            }));
        let (earlier, later) = self.indexes.iter().partition(|&&index| index < cell_index);
        AppendSplit { earlier: select_cells(earlier), view_row_count, later: select_cells(later) }
    }
}
