//! Tree nodes in memory. They hold their records in wire encoding, so proving only copies bytes.

use std::sync::Arc;

use smallvec::SmallVec;
use vfq_core::hash::Hash;
use vfq_core::tree_format::{HashInput, KeyBox, KeySpace, NodeKind, Split, Totals};

/// The reference counts of an `Arc`, and the allocator's typical rounding.
const ALLOCATION_OVERHEAD_BYTES: usize = 32;

/// A subtree. Its box and totals follow from its ancestors, and its parent holds its hash.
#[derive(Clone)]
pub(crate) enum Node {
    /// The record of a leaf, or no bytes for a subtree without rows.
    Leaf(Arc<[u8]>),
    Inner(Arc<InnerNode>),
}

pub(crate) struct InnerNode {
    pub record: InnerRecord,
    pub children: [Node; 2],
    /// The children's hashes are here so that pruning a child does not touch its memory.
    pub child_hashes: [Hash; 2],
    size_bytes: usize,
}

pub(crate) type InnerRecord = SmallVec<[u8; 16]>;

/// A subtree with its hash.
#[derive(Clone)]
pub(crate) struct HashedNode {
    pub node: Node,
    pub hash: Hash,
}

impl Node {
    pub fn record(&self) -> &[u8] {
        match self {
            Self::Leaf(record) => record,
            Self::Inner(inner) => &inner.record,
        }
    }

    /// Returns the approximate size of the subtree's allocations.
    pub fn size_bytes(&self) -> usize {
        match self {
            Self::Leaf(record) if record.is_empty() => 0,
            Self::Leaf(record) => record.len() + ALLOCATION_OVERHEAD_BYTES,
            Self::Inner(inner) => inner.size_bytes,
        }
    }
}

impl InnerNode {
    pub fn get_child(&self, side: usize) -> HashedNode {
        HashedNode { node: self.children[side].clone(), hash: self.child_hashes[side] }
    }
}

impl HashedNode {
    pub fn empty() -> Self {
        Self { node: Node::Leaf(Arc::default()), hash: Hash::ZERO }
    }

    pub fn new_leaf(space: &KeySpace, totals: &Totals, record: Arc<[u8]>) -> Self {
        let fields = &totals.0[..space.field_count()];
        let hash = HashInput { kind: NodeKind::Leaf, fields, record: &record }.compute_hash(&[]);
        Self { node: Node::Leaf(record), hash }
    }

    pub fn new_inner(
        space: &KeySpace,
        totals: &Totals,
        record: InnerRecord,
        [left, right]: [Self; 2],
    ) -> Self {
        let (fields, child_hashes) = (&totals.0[..space.field_count()], [left.hash, right.hash]);
        let input = HashInput { kind: NodeKind::Inner, fields, record: &record };
        let hash = input.compute_hash(&child_hashes);
        let own_size = size_of::<InnerNode>() + ALLOCATION_OVERHEAD_BYTES;
        let size_bytes = own_size + left.node.size_bytes() + right.node.size_bytes();
        let inner =
            InnerNode { record, children: [left.node, right.node], child_hashes, size_bytes };
        Self { node: Node::Inner(Arc::new(inner)), hash }
    }
}

/// Calls `visit` with side 0 and the left child's box, then with side 1 and the right child's.
#[inline]
pub(crate) fn map_children<T>(
    split: Split,
    key_box: &mut KeyBox,
    mut visit: impl FnMut(usize, &mut KeyBox) -> T,
) -> [T; 2] {
    let interval = key_box[split.axis];
    let results = std::array::from_fn(|side| {
        key_box[split.axis] = split.divide_interval(interval)[side];
        visit(side, key_box)
    });
    key_box[split.axis] = interval;
    results
}
