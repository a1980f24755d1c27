//! Builds subtrees from cells, and adds cells to existing subtrees by copying.

use std::ops::Range;

use vfq_core::tree_format::{
    BitReader, BitWriter, KeyBox, KeySpace, Leaf, MAX_LEAF_CELLS, Split, Totals, TreeRecord,
    count_bits,
};

use crate::cells::{Cells, find_partition_point};
use crate::layout::{Layout, SizeBudget};
use crate::node::{HashedNode, NodeRef, map_children};
use crate::packing::{pack_leaf, unpack_leaf, update_leaf};

/// A subtree is rebuilt each time its row count doubles. That costs constant amortized time for each
/// row and level, and the rows added since can never outweigh those that chose its split.
const SUBTREE_THRESHOLD_BITS: u32 = 1;
/// A leaf is repacked, and split if necessary, four times as often.
const LEAF_THRESHOLD_BITS: u32 = 3;

/// Creates the nodes of one tree, and holds the buffers for doing so.
pub(crate) struct NodeBuilder<'a> {
    space: &'a KeySpace,
    budget: SizeBudget,
    writer: BitWriter,
    leaf: Leaf,
}

impl<'a> NodeBuilder<'a> {
    /// Creates the builder of a tree that will have `view_row_count` rows.
    pub fn new(space: &'a KeySpace, view_row_count: u64) -> Self {
        let budget = SizeBudget::new(space, view_row_count);
        Self { space, budget, writer: BitWriter::default(), leaf: Leaf::new(space) }
    }

    /// Returns the subtree that holds the cells of `old` and the `range` of `added`.
    pub fn add_cells(
        &mut self,
        old: NodeRef,
        old_totals: &Totals,
        key_box: &mut KeyBox,
        added: &Cells,
        range: Range<usize>,
    ) -> HashedNode {
        if range.is_empty() {
            return old.to_hashed_node();
        }
        let totals = *old_totals + added.sum_totals(range.clone());
        if let Some(old_children) = old.children()
            && !self.passes_threshold(old_totals, &totals, SUBTREE_THRESHOLD_BITS)
            && let TreeRecord::Inner(split, old_parts) =
                self.read_record(old.record(), old_totals, key_box)
        {
            let is_left = |index| added.get_coordinate(index, split.axis) < split.boundary;
            let middle = find_partition_point(range.clone(), is_left);
            let ranges = [range.start..middle, middle..range.end];
            let children = map_children(split, key_box, |side, key_box| {
                let child = old_children[side];
                self.add_cells(child, &old_parts[side], key_box, added, ranges[side].clone())
            });
            let left = old_parts[0] + added.sum_totals(range.start..middle);
            return self.create_inner(key_box, &totals, split, &left, children);
        }
        if old.children().is_none()
            && !self.passes_threshold(old_totals, &totals, LEAF_THRESHOLD_BITS)
            && let TreeRecord::Leaf = self.read_record(old.record(), old_totals, key_box)
            && update_leaf(&mut self.leaf, added, range.clone()).is_some()
        {
            return self.create_leaf(key_box, &totals);
        }
        let mut cells = Cells::with_capacity(self.space, MAX_LEAF_CELLS);
        self.visit_leaves(old, old_totals, key_box, &mut |leaf| unpack_leaf(leaf, &mut cells));
        self.build_subtree(&cells.merge(self.space, added, range), key_box)
    }

    /// Returns a balanced subtree of `cells`.
    pub fn build_subtree(&mut self, cells: &Cells, key_box: &mut KeyBox) -> HashedNode {
        let layout = Layout::new(self.space, cells, self.budget);
        self.build_range(&layout, cells.indexes(), key_box).0
    }

    /// Calls `visit` for each leaf under `node`, in ascending order.
    pub fn visit_leaves(
        &mut self,
        node: NodeRef,
        totals: &Totals,
        key_box: &mut KeyBox,
        visit: &mut impl FnMut(&Leaf),
    ) {
        if totals.count() == 0 {
            return;
        }
        match (node.children(), self.read_record(node.record(), totals, key_box)) {
            (Some(children), TreeRecord::Inner(split, parts)) => {
                map_children(split, key_box, |side, key_box| {
                    self.visit_leaves(children[side], &parts[side], key_box, visit);
                });
            }
            _ => visit(&self.leaf),
        }
    }

    /// Returns whether the row count changes in its leading `bit_count` bits.
    ///
    /// Each view scales counts differently, so an owner's views do not all rebuild in one append.
    fn passes_threshold(&self, old: &Totals, new: &Totals, bit_count: u32) -> bool {
        let scale = 256 + u64::from(self.space.view().digest.0[0]);
        let [old, new] = [old, new].map(|totals| totals.count() as u64 * scale);
        count_bits(old ^ new) + bit_count > count_bits(new)
    }

    fn build_range(
        &mut self,
        layout: &Layout,
        range: Range<usize>,
        key_box: &mut KeyBox,
    ) -> (HashedNode, Totals) {
        if range.is_empty() {
            return (HashedNode::empty(), Totals::default());
        }
        if layout.prefers_leaf(&range)
            && pack_leaf(self.space, layout.cells(), range.clone(), &mut self.leaf)
        {
            let totals = layout.cells().sum_totals(range);
            return (self.create_leaf(key_box, &totals), totals);
        }
        let (split, middle) = layout.choose_split(&range, key_box);
        let ranges = [range.start..middle, middle..range.end];
        let [(left, left_totals), (right, right_totals)] =
            map_children(split, key_box, |side, key_box| {
                self.build_range(layout, ranges[side].clone(), key_box)
            });
        let totals = left_totals + right_totals;
        (self.create_inner(key_box, &totals, split, &left_totals, [left, right]), totals)
    }

    fn create_leaf(&mut self, key_box: &KeyBox, totals: &Totals) -> HashedNode {
        TreeRecord::write_leaf(&mut self.writer, self.space, key_box, totals, &self.leaf);
        HashedNode::new_leaf(self.space, totals, self.writer.take_record())
    }

    fn create_inner(
        &mut self,
        key_box: &KeyBox,
        totals: &Totals,
        split: Split,
        left: &Totals,
        children: [HashedNode; 2],
    ) -> HashedNode {
        TreeRecord::write_inner(&mut self.writer, self.space, key_box, totals, split, left);
        HashedNode::new_inner(self.space, totals, self.writer.take_record(), children)
            .into_page(self.budget.get_page_bytes(totals.count() as u64))
    }

    fn read_record(&mut self, record: &[u8], totals: &Totals, key_box: &KeyBox) -> TreeRecord {
        TreeRecord::read(&mut BitReader::new(record), self.space, key_box, totals, &mut self.leaf)
            .expect("a tree of valid rows has valid records")
    }
}
