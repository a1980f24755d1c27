//! Aggregates rows into the cells of a view, one column at a time.

mod cell_table;
mod key_dictionary;
mod row_filter;
mod sorting;

use std::sync::Arc;

use vfq_core::rows::{Column, NULL_INTEGER, RowBatch};
use vfq_core::tree_format::KeySpace;
use vfq_core::view::View;

use self::cell_table::CellTable;
use self::key_dictionary::KeyDictionary;
use self::row_filter::RowFilter;
use self::sorting::sort_cells;
use crate::cells::Cells;
use crate::node_builder::NodeBuilder;
use crate::view_tree::ViewTree;

/// Collects rows for a new tree, or for [`ViewTree::merge`].
///
/// Its memory grows with the number of distinct cells, not with the number of rows.
pub struct ViewBuilder {
    space: KeySpace,
    filter: Option<RowFilter>,
    /// One for each dimension.
    dictionaries: Vec<KeyDictionary>,
    table: CellTable,
}

impl ViewBuilder {
    /// Creates a builder without rows.
    pub fn new(view: Arc<View>) -> Self {
        Self::with_key_space(KeySpace::new(view))
    }

    pub(crate) fn with_key_space(space: KeySpace) -> Self {
        let definition = &space.view().definition;
        let dimensions = 0..definition.dimensions.len();
        Self {
            filter: (!definition.filter.is_true()).then(|| RowFilter::new(definition)),
            table: CellTable::new(dimensions.len(), space.field_count()),
            dictionaries: dimensions.map(|index| KeyDictionary::new(&space, index)).collect(),
            space,
        }
    }

    /// Adds the `rows` that pass the view's filter. They must have passed `RowBatch::validate`.
    pub fn add_rows(&mut self, rows: &RowBatch) {
        let view = self.space.view();
        let filtered = self.filter.as_mut().map(|filter| filter.filter_rows(rows));
        let rows = filtered.as_ref().unwrap_or(rows);
        if rows.row_count == 0 {
            return;
        }
        let key_ids: Vec<_> =
            self.dictionaries.iter_mut().map(|keys| keys.map_rows(view, rows)).collect();
        let key_counts: Vec<_> = self.dictionaries.iter().map(KeyDictionary::key_count).collect();
        self.table.reserve(&key_counts, rows.row_count);
        let offsets = self.table.locate_cells(&key_ids, rows.row_count);

        let fields = self.table.fields_mut();
        // The first pass over the cells takes the cache misses, so it also counts the rows.
        let mut count_increment = 1;
        for (index, attribute) in view.definition.measures.iter().enumerate() {
            let Some(Column::Integers(values)) = rows.columns.get(attribute) else { continue };
            for (&offset, &value) in offsets.iter().zip(values) {
                if let [count, .., non_null_count, sum] =
                    &mut fields[offset..offset + 3 + 2 * index]
                {
                    let is_present = i64::from(value != NULL_INTEGER);
                    *count += count_increment;
                    *non_null_count += is_present;
                    *sum += std::hint::select_unpredictable(is_present == 1, value, 0);
                }
            }
            count_increment = 0;
        }
        if count_increment == 1 {
            offsets.iter().for_each(|&offset| fields[offset] += 1);
        }
    }

    /// Returns the approximate size of the builder's allocations.
    pub fn size_bytes(&self) -> usize {
        self.table.size_bytes()
            + self.dictionaries.iter().map(KeyDictionary::size_bytes).sum::<usize>()
    }

    /// Builds the tree of the rows.
    pub fn finish(self) -> ViewTree {
        let (space, cells) = self.into_cells();
        let totals = cells.sum_totals(cells.indexes());
        let mut nodes = NodeBuilder::new(&space, totals.count() as u64);
        let root = nodes.build_subtree(&cells, &mut space.build_root_box());
        ViewTree::new(space, root, totals)
    }

    pub(crate) fn into_cells(self) -> (KeySpace, Cells) {
        let cells = sort_cells(&self.space, &self.dictionaries, self.table);
        (self.space, cells)
    }
}
