//! Chooses the shape of a tree. Verifiers accept any shape, so all of this is tuning.
//!
//! Analysts ask about keys about as often as rows have them. So splits halve the number of rows,
//! which puts frequent keys near the root, and rare keys share large leaves, which saves memory.
//! `journal/tree-layout.md` has the measurements behind the constants.

use std::cmp::Ordering;
use std::ops::Range;

use vfq_catalog::default_views::SHARED_SLOT;
use vfq_core::tree_format::{KeyBox, KeySpace, MAX_LEAF_CELLS, NULL_KEY, Split, count_bits};

use crate::cells::{Cells, find_partition_point};

/// Nearly the smallest proofs: a split adds a hash and a record, and saves about half a leaf.
const SMALL_LEAVES: SizeRule = SizeRule { base_bytes: 56, rarity_per_byte: 100, max_bytes: 512 };
/// Less memory, for the views that serve few queries and that scans open in bulk.
const LARGE_LEAVES: SizeRule = SizeRule { base_bytes: 96, rarity_per_byte: 100, max_bytes: 512 };
/// The proofs of frequent keys recompute almost no hash.
const SMALL_PAGES: SizeRule = SizeRule { base_bytes: 128, rarity_per_byte: 8, max_bytes: 1024 };
/// Larger pages would save little memory, and an append copies each page that it changes.
const LARGE_PAGES: SizeRule = SizeRule { base_bytes: 2032, rarity_per_byte: 1, max_bytes: 2032 };
/// NULL has no weight on this many leading axes. Each such axis can double the depth of a tree.
const NULL_DISCOUNT_AXIS_COUNT: usize = 2;

/// Answers layout questions about any range of a list of cells.
pub(crate) struct Layout<'a> {
    cells: &'a Cells,
    budget: SizeBudget,
    /// The sums over the cells before each index.
    prefix_sums: Vec<PrefixSum>,
}

/// The sizes that the leaves and the pages of one tree may have.
#[derive(Clone, Copy)]
pub(crate) struct SizeBudget {
    view_row_count: u64,
    leaves: SizeRule,
    pages: SizeRule,
}

/// A subtree with one in `n` of the view's rows may have `base_bytes + n / rarity_per_byte` bytes,
/// up to `max_bytes`.
#[derive(Clone, Copy)]
struct SizeRule {
    base_bytes: u64,
    rarity_per_byte: u64,
    max_bytes: u16,
}

#[derive(Clone, Copy, Default)]
struct PrefixSum {
    row_count: u32,
    /// This sum can wrap. Its differences are exact for as many cells as a leaf can hold.
    estimated_bits: u32,
}

impl SizeBudget {
    pub fn new(space: &KeySpace, view_row_count: u64) -> Self {
        let (leaves, pages) = match space.view().slot {
            SHARED_SLOT => (LARGE_LEAVES, LARGE_PAGES),
            _ => (SMALL_LEAVES, SMALL_PAGES),
        };
        Self { view_row_count, leaves, pages }
    }

    /// Returns the most bytes of a page with a positive `row_count`.
    pub fn get_page_bytes(&self, row_count: u64) -> u16 {
        self.apply_rule(self.pages, row_count)
    }

    fn apply_rule(&self, rule: SizeRule, row_count: u64) -> u16 {
        let extra_bytes = self.view_row_count / (row_count * rule.rarity_per_byte);
        (rule.base_bytes + extra_bytes).min(rule.max_bytes.into()) as u16
    }
}

impl<'a> Layout<'a> {
    pub fn new(space: &KeySpace, cells: &'a Cells, view_row_count: u64) -> Self {
        let mut sum = PrefixSum::default();
        let mut prefix_sums = Vec::with_capacity(cells.indexes().len() + 1);
        prefix_sums.push(sum);
        prefix_sums.extend(cells.indexes().map(|index| {
            sum.row_count += cells.get_fields(index)[0] as u32;
            sum.estimated_bits =
                sum.estimated_bits.wrapping_add(estimate_cell_bits(space, cells, index));
            sum
        }));
        Self { cells, budget: SizeBudget::new(space, view_row_count), prefix_sums }
    }

    pub fn cells(&self) -> &'a Cells {
        self.cells
    }

    pub fn count_rows(&self, range: &Range<usize>) -> u64 {
        (self.prefix_sums[range.end].row_count - self.prefix_sums[range.start].row_count).into()
    }

    /// Returns whether the non-empty `range` should be one leaf.
    pub fn prefers_leaf(&self, range: &Range<usize>) -> bool {
        let (start, end) = (self.prefix_sums[range.start], self.prefix_sums[range.end]);
        let max_bytes = self.budget.apply_rule(self.budget.leaves, self.count_rows(range));
        let bit_count = end.estimated_bits.wrapping_sub(start.estimated_bits);
        range.len() == 1 || range.len() <= MAX_LEAF_CELLS && bit_count <= 8 * u32::from(max_bytes)
    }

    /// Divides a `range` of two or more cells. Returns the split and the right child's first cell.
    ///
    /// An axis is split only once the box is a single key on every earlier axis. A filter on those
    /// axes then holds throughout the box, so subtrees can be pruned. It also keeps the leaves in
    /// lexicographic order, which appends rely on.
    pub fn choose_split(&self, range: &Range<usize>, key_box: &KeyBox) -> (Split, usize) {
        let axis = self.cells.find_differing_axis(range.start, range.end - 1);
        let axis = axis.expect("the keys of cells are distinct");
        for (axis, key) in self.cells.list_coordinates(range.start).take(axis).enumerate() {
            if key_box[axis].min < key {
                return (Split { axis, boundary: key }, range.start);
            } else if key < key_box[axis].max {
                return (Split { axis, boundary: key + 1 }, range.end);
            }
        }
        let middle = self.find_middle(range, axis);
        (Split { axis, boundary: self.cells.get_coordinate(middle, axis) }, middle)
    }

    /// Returns an index at which the key on `axis` changes, with about half the weight before it.
    fn find_middle(&self, range: &Range<usize>, axis: usize) -> usize {
        let count_rows_before = |index: usize| u64::from(self.prefix_sums[index].row_count);
        let find_run = |key| {
            let compare = |index| self.cells.get_coordinate(index, axis).cmp(&key);
            [Ordering::is_lt, Ordering::is_le].map(|is_before| {
                find_partition_point(range.clone(), |index| is_before(compare(index)))
            })
        };
        let start =
            if axis < NULL_DISCOUNT_AXIS_COUNT { find_run(NULL_KEY)[1] } else { range.start };
        let median_row = count_rows_before(start).midpoint(count_rows_before(range.end));
        let median =
            find_partition_point(range.clone(), |index| count_rows_before(index + 1) <= median_row);
        (find_run(self.cells.get_coordinate(median, axis)).into_iter())
            .filter(|&index| range.start < index && index < range.end)
            .min_by_key(|&index| count_rows_before(index).abs_diff(median_row))
            .expect("the range has two keys on the axis")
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
