//! Chooses the shape of a tree. Verifiers accept any shape, so all of this is tuning.
//!
//! Analysts ask about keys about as often as rows have them. So splits halve the number of rows,
//! which puts frequent keys near the root, and rare keys share large leaves, which saves memory.
//! `journal/tree-layout.md` has the measurements behind the constants.

use std::ops::Range;

use vfq_core::tree_format::{KeyBox, KeySpace, NULL_KEY, Split, count_bits};

use crate::cells::{Cells, find_partition_point};

/// A smaller leaf is never split: a split adds a hash and a record, and saves half the leaf at most.
const MIN_LEAF_BYTES: u64 = 96;
/// A larger leaf is always split.
const MAX_LEAF_BYTES: u64 = 512;
/// A leaf with one in this many of the view's rows may exceed `MIN_LEAF_BYTES` by one byte.
const RARITY_PER_LEAF_BYTE: u64 = 20;
/// NULL has no weight on this many leading axes. Each such axis can double the depth of a tree.
const NULL_DISCOUNT_AXIS_COUNT: usize = 2;

/// Answers layout questions about any range of a list of cells.
pub(crate) struct Layout<'a> {
    space: &'a KeySpace,
    cells: &'a Cells,
    view_row_count: u64,
    /// The sums over the cells before each index.
    prefix_sums: Vec<PrefixSum>,
}

#[derive(Clone, Copy, Default)]
struct PrefixSum {
    row_count: u64,
    estimated_bits: u64,
}

impl<'a> Layout<'a> {
    /// Prepares `cells`, which are part of a view of `view_row_count` rows.
    pub fn new(space: &'a KeySpace, cells: &'a Cells, view_row_count: u64) -> Self {
        let mut sum = PrefixSum::default();
        let mut prefix_sums = Vec::with_capacity(cells.indexes().len() + 1);
        prefix_sums.push(sum);
        prefix_sums.extend(cells.indexes().map(|index| {
            sum.row_count += cells.get_fields(index)[0] as u64;
            sum.estimated_bits += u64::from(estimate_cell_bits(space, cells, index));
            sum
        }));
        Self { space, cells, view_row_count, prefix_sums }
    }

    pub fn cells(&self) -> &'a Cells {
        self.cells
    }

    /// Returns whether the non-empty `range` should be one leaf.
    pub fn prefers_leaf(&self, range: &Range<usize>) -> bool {
        let (start, end) = (self.prefix_sums[range.start], self.prefix_sums[range.end]);
        let rarity = self.view_row_count / (end.row_count - start.row_count);
        let max_bytes = (MIN_LEAF_BYTES + rarity / RARITY_PER_LEAF_BYTE).min(MAX_LEAF_BYTES);
        range.len() == 1 || end.estimated_bits - start.estimated_bits <= 8 * max_bytes
    }

    /// Divides a `range` of two or more cells. Returns the split and the right child's first cell.
    ///
    /// An axis is split only once the box is a single key on every earlier axis. A filter on those
    /// axes then holds throughout the box, so subtrees can be pruned. It also keeps the leaves in
    /// lexicographic order, which appends rely on.
    pub fn choose_split(&self, range: &Range<usize>, key_box: &KeyBox) -> (Split, usize) {
        let axis = self.cells.find_differing_axis(range.start, range.end - 1);
        let axis = axis.expect("the keys of cells are distinct");
        for (axis, &key) in self.cells.get_key(range.start)[..axis].iter().enumerate() {
            if key_box[axis].min < key {
                return (Split { axis, boundary: key }, range.start);
            } else if key < key_box[axis].max {
                return (Split { axis, boundary: key + 1 }, range.end);
            }
        }
        let middle = self.find_middle(range, axis);
        // The boundary fits the more frequent neighbor exactly, which may save that key a split.
        let [left, right] = [middle - 1, middle].map(|index| self.find_run(range, axis, index, 0));
        let boundary = match self.count_rows(&left) > self.count_rows(&right) {
            true => self.cells.get_coordinate(left.start, axis) + 1,
            false => self.cells.get_coordinate(right.start, axis),
        };
        (Split { axis, boundary }, middle)
    }

    /// Returns an index at which the key on `axis` changes, with about half the weight before it.
    fn find_middle(&self, range: &Range<usize>, axis: usize) -> usize {
        let mut weighted = range.clone();
        if axis < NULL_DISCOUNT_AXIS_COUNT
            && self.cells.get_coordinate(range.start, axis) == NULL_KEY
        {
            weighted.start = self.find_run(range, axis, range.start, 0).end;
        }
        let find_quantile = |percent| {
            let row_index = self.prefix_sums[weighted.start].row_count
                + self.count_rows(&weighted) * percent / 100;
            let is_before = |index: usize| self.prefix_sums[index + 1].row_count <= row_index;
            (find_partition_point(weighted.clone(), is_before), row_index)
        };
        // Among nearly balanced splits of text, one between two short prefixes has a short record.
        let [low, high] =
            [45, 55].map(|percent| self.cells.get_coordinate(find_quantile(percent).0, axis));
        let ignored_bit_count = match self.space.axes()[axis].text_length {
            Some(_) => ((low ^ high) | 1).ilog2() / 8 * 8,
            None => 0,
        };
        let (median, row_index) = find_quantile(50);
        let run = self.find_run(range, axis, median, ignored_bit_count);
        let inner_ends =
            [run.start, run.end].into_iter().filter(|&end| range.start < end && end < range.end);
        let middle =
            inner_ends.min_by_key(|&end| self.prefix_sums[end].row_count.abs_diff(row_index));
        middle.expect("the range has two keys that differ above the ignored bits")
    }

    /// Returns the cells of `range` that match cell `index` on `axis`, except in the lowest bits.
    fn find_run(
        &self,
        range: &Range<usize>,
        axis: usize,
        index: usize,
        ignored_bit_count: u32,
    ) -> Range<usize> {
        let get_prefix = |index| self.cells.get_coordinate(index, axis) >> ignored_bit_count;
        let prefix = get_prefix(index);
        find_partition_point(range.start..index, |other| get_prefix(other) < prefix)
            ..find_partition_point(index..range.end, |other| get_prefix(other) == prefix)
    }

    fn count_rows(&self, range: &Range<usize>) -> u64 {
        self.prefix_sums[range.end].row_count - self.prefix_sums[range.start].row_count
    }
}

/// Estimates the bits that the cell at `index` adds to a leaf that holds its predecessor.
#[inline]
fn estimate_cell_bits(space: &KeySpace, cells: &Cells, index: usize) -> u32 {
    const TEXT_KEY_BITS: u32 = 10;
    let fields = cells.get_fields(index);
    let sums = fields[1..].as_chunks().0.iter().map(|[_, sum]| count_bits(sum.unsigned_abs()));
    let key_bits = match cells.find_differing_axis(index.saturating_sub(1), index) {
        None => 0,
        Some(axis) if space.axes()[axis].text_length.is_some() => TEXT_KEY_BITS,
        Some(axis) => {
            2 * count_bits(
                cells.get_coordinate(index, axis) - cells.get_coordinate(index - 1, axis) - 1,
            )
        }
    };
    key_bits + count_bits(fields[0] as u64) + sums.sum::<u32>()
}
