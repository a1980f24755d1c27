//! A dishonest builder. Its trees are malformed, but their hashes are right, so a verifier can
//! reject their proofs only by what the records say.
//!
//! A forged tree can be proved from. Appending to it or reading its cells may panic.

use std::sync::Arc;

use vfq_core::schema::MAX_ROW_COUNT;
use vfq_core::tree_format::{
    BitWriter, KeyBox, KeySpace, Leaf, NULL_KEY, Split, Totals, TreeRecord,
};
use vfq_core::view::View;

use crate::node::{HashedNode, map_children};
use crate::page::{compute_page_hash, write_leaf_page};
use crate::{ViewMap, ViewTree};

/// A subtree that is committed exactly as given.
#[derive(Debug, Clone)]
pub enum ForgedNode {
    /// A subtree without a record.
    Empty,
    /// A leaf. Readers derive the fields of its last cell from its totals.
    Leaf(Leaf),
    /// An inner node, with the totals of its left child.
    Inner(Split, Totals, Box<[ForgedNode; 2]>),
}

/// A defect that can be given to any view. Each is in the root, so any scan that opens it fails.
#[derive(Debug, Clone, Copy, PartialEq, Eq, serde::Serialize, serde::Deserialize)]
pub enum Forgery {
    /// One cell has a negative count, which lets another exceed the owner's row count.
    NegativeCount,
    /// The counts of the cells add up to the owner's row count only modulo 2^64.
    OverflowingCount,
    /// The root's split is not inside its box.
    SplitOutsideBox,
    /// One key has several cells.
    DuplicateCell,
    /// The view has more rows than the owner. This fails even if the root is pruned.
    InflatedTotal,
}

impl ForgedNode {
    /// Returns the tree of `view` that has this root and claims `totals`.
    pub fn commit_tree(&self, view: Arc<View>, totals: Totals) -> ViewTree {
        let space = KeySpace::new(view);
        let root = self.commit_node(&space, &totals, &mut space.build_root_box());
        let size_bytes = root.size_bytes();
        ViewTree::new(space, root, totals, size_bytes)
    }

    fn commit_node(&self, space: &KeySpace, totals: &Totals, key_box: &mut KeyBox) -> HashedNode {
        let writer = &mut BitWriter::default();
        match self {
            Self::Empty => HashedNode::empty(),
            Self::Leaf(leaf) => {
                TreeRecord::write_leaf(writer, space, key_box, totals, leaf);
                let (record, mut page): (Vec<u8>, _) = (writer.take_record(), Vec::new());
                write_leaf_page(&mut page, &totals.0[..space.field_count()], &record);
                HashedNode::new_page(page.as_slice().into(), compute_page_hash(&page))
            }
            Self::Inner(split, left, children) => {
                TreeRecord::write_inner(writer, space, key_box, totals, *split, left);
                let (parts, interval) = ([*left, *totals - *left], key_box[split.axis]);
                let children = if interval.min < split.boundary && split.boundary <= interval.max {
                    map_children(*split, key_box, [0, 1], |side, key_box| {
                        children[side].commit_node(space, &parts[side], key_box)
                    })
                } else {
                    [HashedNode::empty(), HashedNode::empty()]
                };
                HashedNode::new_inner(space, totals, writer.take_record(), children)
            }
        }
    }
}

impl Forgery {
    /// Every forgery.
    pub const ALL: [Self; 5] = [
        Self::NegativeCount,
        Self::OverflowingCount,
        Self::SplitOutsideBox,
        Self::DuplicateCell,
        Self::InflatedTotal,
    ];

    /// Returns `views` with the defect in every view that has rows and a dimension.
    pub fn forge_views(self, views: &ViewMap) -> ViewMap {
        views.iter().map(|tree| self.forge_tree(tree)).collect()
    }

    fn forge_tree(self, tree: &ViewTree) -> ViewTree {
        let (space, mut totals) = (&tree.0.space, tree.0.totals);
        if space.axes().is_empty() || totals.count() == 0 {
            return tree.clone();
        }
        let build_leaf = |keys: [u64; 2], first_count: i64| {
            let mut dictionaries = vec![vec![NULL_KEY]; space.axes().len()];
            let mut columns = vec![vec![0; 2]; space.field_count()];
            (dictionaries[0], columns[0][0]) = (keys.into(), first_count as u64);
            ForgedNode::Leaf(Leaf { dictionaries, positions: vec![0, 1], columns })
        };
        let root = match self {
            Self::NegativeCount => build_leaf([0, 1], -1_000_000),
            Self::OverflowingCount => build_leaf([0, 1], i64::MAX),
            Self::DuplicateCell => build_leaf([1, 1], 1),
            Self::SplitOutsideBox => {
                let children = Box::new([ForgedNode::Empty, ForgedNode::Empty]);
                ForgedNode::Inner(Split { axis: 0, boundary: NULL_KEY }, totals, children)
            }
            Self::InflatedTotal => {
                totals.0[0] = MAX_ROW_COUNT as i64;
                build_leaf([0, 1], 1)
            }
        };
        root.commit_tree(space.view().clone(), totals)
    }
}
