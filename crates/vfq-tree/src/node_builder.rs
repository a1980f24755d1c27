//! Adds cells to a tree by copying the nodes that they change.
//!
//! An append keeps the shape of a subtree unless its row count passes a threshold, or it is a leaf
//! that overflows. It then rebuilds the subtree from its cells alone, and a leaf's record depends
//! only on its cells as well. So any number of appends take one traversal, which encodes and
//! hashes only the final nodes, and which gives the same tree as one traversal for each.
//! `journal/restart.md` has the measurements.

use std::mem::replace;
use std::ops::Range;

use smallvec::SmallVec;
use vfq_core::tree_format::{
    BitReader, BitWriter, KeyBox, KeySpace, Leaf, Split, Totals, TreeRecord, count_bits,
};

use crate::appends::{AddedCells, AppendSplit, Appends};
use crate::cells::Cells;
use crate::layout::Layout;
use crate::node::{NodeRef, map_children};
use crate::node_writer::{NodeWriter, UnhashedSubtree};
use crate::packing::{add_to_cell, has_capacity, pack_leaf, sum_totals, unpack_leaf};
use crate::view_tree::{ViewNode, ViewTree};

/// A subtree is rebuilt each time its row count doubles. That costs constant amortized time for each
/// row and level, and the rows added since can never outweigh those that chose its split.
const SUBTREE_THRESHOLD_BITS: u32 = 1;
/// A leaf is rebuilt, and so split if it has grown too large, four times as often.
const LEAF_THRESHOLD_BITS: u32 = 3;

/// A subtree to which cells are added.
enum Subtree<'a> {
    /// A part of the earlier tree.
    Stored(NodeRef<'a>, Totals),
    /// A part of a rebuilt subtree, which exists only as a range of cells.
    PlannedQuery(&'a Layout<'a>, Range<usize>),
}

/// Creates the nodes of one tree, and holds the buffers for doing so.
struct NodeBuilder<'a> {
    space: &'a KeySpace,
    nodes: NodeWriter<'a>,
    bits: BitWriter,
    leaf: Leaf,
    old_cells: Cells,
    merged_cells: Cells,
}

/// Returns `tree` with the cells of `appends`, oldest first. None of them is empty.
pub(crate) fn apply_appends(tree: &ViewTree, mut appends: Vec<Cells>) -> ViewTree {
    if appends.is_empty() {
        return tree.clone();
    }
    let ViewNode { space, root, totals, .. } = &*tree.0;
    // The cells of a first build can take hundreds of megabytes, so they are not copied.
    let first_cells = (tree.row_count() == 0).then(|| appends.remove(0));
    let row_count =
        first_cells.as_ref().map_or(tree.row_count(), |cells| cells.count_rows(cells.indexes()));
    let appends = Appends::new(space, row_count, appends);
    let (added, key_box) = (appends.sort_cells(), &mut space.build_root_box());
    let mut builder = NodeBuilder {
        space,
        nodes: NodeWriter::new(space, row_count + added.count_rows()),
        bits: BitWriter::default(),
        leaf: Leaf::new(space),
        old_cells: Cells::empty(space),
        merged_cells: Cells::empty(space),
    };
    let root = match first_cells {
        Some(cells) => builder.rebuild_subtree(cells, row_count, key_box, added),
        None => builder.write_subtree(Subtree::Stored(root.as_ref(), *totals), key_box, added),
    };
    builder.nodes.finish(root)
}

/// Reads each leaf under `node` into `leaf` and calls `visit`, in ascending order.
pub(crate) fn visit_leaves(
    space: &KeySpace,
    (node, totals): (NodeRef, Totals),
    key_box: &mut KeyBox,
    leaf: &mut Leaf,
    visit: &mut impl FnMut(&Leaf),
) {
    if totals.count() == 0 {
        return;
    }
    let Some((split, children)) = read_node(space, node, &totals, key_box, leaf) else {
        return visit(leaf);
    };
    map_children(split, key_box, children, |child, key_box| {
        visit_leaves(space, child, key_box, leaf, visit)
    });
}

/// Returns the split and the children of an inner node, or else reads the node into `leaf`.
fn read_node<'a>(
    space: &KeySpace,
    node: NodeRef<'a>,
    totals: &Totals,
    key_box: &KeyBox,
    leaf: &mut Leaf,
) -> Option<(Split, [(NodeRef<'a>, Totals); 2])> {
    let record = TreeRecord::read(&mut BitReader::new(node.record()), space, key_box, totals, leaf);
    match record.expect("a tree of valid rows has valid records") {
        TreeRecord::Inner(split, parts) => Some((split, zip_sides(node.children()?, parts))),
        TreeRecord::Leaf => None,
    }
}

fn zip_sides<A, B>([a0, a1]: [A; 2], [b0, b1]: [B; 2]) -> [(A, B); 2] {
    [(a0, b0), (a1, b1)]
}

impl NodeBuilder<'_> {
    /// Writes the subtree that holds the cells of `old` and the `added` ones.
    fn write_subtree(
        &mut self,
        old: Subtree,
        key_box: &mut KeyBox,
        added: AddedCells,
    ) -> UnhashedSubtree {
        let old_count = match &old {
            Subtree::Stored(node, totals) if added.is_empty() => {
                return self.nodes.write_existing(*node, *totals);
            }
            Subtree::Stored(_, totals) => totals.count() as u64,
            Subtree::PlannedQuery(layout, range) => layout.count_rows(range),
        };
        let new_count = old_count + added.count_rows();
        if new_count == 0 {
            return self.nodes.write_empty();
        }
        if self.passes_threshold(old_count, new_count, SUBTREE_THRESHOLD_BITS) {
            // Only the last rebuild affects the result.
            let AppendSplit { earlier, view_row_count, later } =
                added.split_by_append(|_, row_count| {
                    !self.passes_threshold(old_count + row_count, new_count, SUBTREE_THRESHOLD_BITS)
                });
            let cells = self.collect_cells(old, key_box, &earlier);
            return self.rebuild_subtree(cells, view_row_count, key_box, later);
        }
        let Some((split, old_children)) = self.open_subtree(old, key_box) else {
            return self.update_leaf(old_count, key_box, added);
        };
        let sides = zip_sides(old_children, added.split_by_key(split));
        let children = map_children(split, key_box, sides, |(old, added), key_box| {
            self.write_subtree(old, key_box, added)
        });
        let [&left, &right] = children.each_ref().map(UnhashedSubtree::totals);
        TreeRecord::write_inner(&mut self.bits, self.space, key_box, &(left + right), split, &left);
        self.nodes.write_inner(self.bits.take_record(), children)
    }

    /// Writes the balanced subtree of `cells` in a view of `view_row_count` rows, with the cells of
    /// `later` appends added.
    fn rebuild_subtree(
        &mut self,
        cells: Cells,
        view_row_count: u64,
        key_box: &mut KeyBox,
        later: AddedCells,
    ) -> UnhashedSubtree {
        let layout = Layout::new(self.space, &cells, view_row_count);
        self.write_subtree(Subtree::PlannedQuery(&layout, cells.indexes()), key_box, later)
    }

    /// Writes the subtree that holds `self.leaf`, which has `row_count` rows, and the `added` cells.
    #[inline(never)]
    fn update_leaf(
        &mut self,
        mut row_count: u64,
        key_box: &mut KeyBox,
        mut added: AddedCells,
    ) -> UnhashedSubtree {
        while !added.is_empty() {
            let is_rebuilt = |added_row_count| {
                self.passes_threshold(row_count, row_count + added_row_count, LEAF_THRESHOLD_BITS)
            };
            // No append of `earlier` other than the last can change the shape.
            let AppendSplit { earlier, view_row_count, later } =
                added.split_by_append(|cell_count, row_count| {
                    is_rebuilt(row_count) || !has_capacity(&self.leaf, key_box, cell_count)
                });
            let (cells, added_row_count) = (earlier.cells(), earlier.count_rows());
            let is_rebuilt = is_rebuilt(added_row_count);
            let mut indexes = earlier.list_indexes().peekable();
            while indexes.next_if(|&index| add_to_cell(&mut self.leaf, cells, index)).is_some() {}
            if is_rebuilt || indexes.peek().is_some() {
                let Self { space, leaf, old_cells, merged_cells, .. } = self;
                old_cells.clear();
                unpack_leaf(leaf, old_cells);
                merged_cells.set_to_union(old_cells, old_cells.indexes(), cells, indexes);
                if is_rebuilt || !pack_leaf(space, merged_cells, merged_cells.indexes(), leaf) {
                    let cells = replace(merged_cells, Cells::empty(space));
                    return self.rebuild_subtree(cells, view_row_count, key_box, later);
                }
            }
            (row_count, added) = (row_count + added_row_count, later);
        }
        let totals = sum_totals(&self.leaf);
        TreeRecord::write_leaf(&mut self.bits, self.space, key_box, &totals, &self.leaf);
        self.nodes.write_leaf(&self.bits.take_record::<SmallVec<[u8; 512]>>(), totals)
    }

    /// Returns whether the row count changes in its leading `bit_count` bits.
    ///
    /// Each view scales counts differently, so an owner's views do not all rebuild in one append.
    fn passes_threshold(&self, old_count: u64, new_count: u64, bit_count: u32) -> bool {
        let scale = 256 + u64::from(self.space.view().digest.0[0]);
        let [old, new] = [old_count, new_count].map(|count| count * scale);
        count_bits(old ^ new) + bit_count > count_bits(new)
    }

    /// Returns the split and the children of a non-empty `subtree`, or else stores it in `self.leaf`.
    fn open_subtree<'a>(
        &mut self,
        subtree: Subtree<'a>,
        key_box: &KeyBox,
    ) -> Option<(Split, [Subtree<'a>; 2])> {
        match subtree {
            Subtree::Stored(node, totals) => {
                let (split, children) =
                    read_node(self.space, node, &totals, key_box, &mut self.leaf)?;
                Some((split, children.map(|(node, totals)| Subtree::Stored(node, totals))))
            }
            Subtree::PlannedQuery(layout, range) => {
                if layout.prefers_leaf(&range)
                    && pack_leaf(self.space, layout.cells(), range.clone(), &mut self.leaf)
                {
                    return None;
                }
                let (split, middle) = layout.choose_split(&range, key_box);
                let ranges = [range.start..middle, middle..range.end];
                Some((split, ranges.map(|range| Subtree::PlannedQuery(layout, range))))
            }
        }
    }

    /// Returns the cells of `subtree` together with the `added` ones.
    fn collect_cells(
        &mut self,
        subtree: Subtree,
        key_box: &mut KeyBox,
        added: &AddedCells,
    ) -> Cells {
        let Self { space, leaf, old_cells, .. } = self;
        let (old_cells, range) = match subtree {
            Subtree::Stored(node, totals) => {
                old_cells.clear();
                visit_leaves(space, (node, totals), key_box, leaf, &mut |leaf| {
                    unpack_leaf(leaf, old_cells)
                });
                (&*old_cells, old_cells.indexes())
            }
            Subtree::PlannedQuery(layout, range) => (layout.cells(), range),
        };
        let mut cells = Cells::empty(space);
        cells.set_to_union(old_cells, range, added.cells(), added.list_indexes());
        cells
    }
}
