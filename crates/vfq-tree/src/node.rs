//! Tree nodes in memory. They hold their records in wire encoding, so proving mostly copies bytes.
//!
//! The upper levels of a tree are [`InnerNode`]s, and the lower levels are [pages](crate::page).
//! [`NodeRef`] hides the difference.

use std::sync::Arc;

use smallvec::SmallVec;
use vfq_core::hash::Hash;
use vfq_core::tree_format::{HashInput, KeyBox, KeySpace, NodeKind, Split, Totals};

use crate::page::{PageRoot, compute_page_hash, encode_leaf_page, join_pages};

/// The reference counts of an `Arc`.
const ARC_HEADER_BYTES: usize = 2 * size_of::<usize>();
/// The allocator has this many size classes between two powers of two.
const SIZE_CLASS_COUNT: usize = 4;

/// A subtree. Its box and totals follow from its ancestors, and its parent holds its hash.
#[derive(Clone)]
enum Node {
    Page(Arc<[u8]>),
    Inner(Arc<InnerNode>),
}

struct InnerNode {
    record: InnerRecord,
    /// The children's hashes are here so that pruning a child does not touch its memory.
    children: [HashedNode; 2],
}

pub(crate) type InnerRecord = SmallVec<[u8; 16]>;

/// A subtree with its hash.
#[derive(Clone)]
pub(crate) struct HashedNode {
    node: Node,
    pub hash: Hash,
}

/// Any node of a tree.
#[derive(Clone, Copy)]
pub(crate) enum NodeRef<'a> {
    /// A node whose hash is stored.
    Hashed(&'a HashedNode),
    /// A node below the root of a page.
    Paged(&'a [u8]),
}

impl HashedNode {
    pub fn empty() -> Self {
        Self { node: Node::Page(Arc::default()), hash: Hash::ZERO }
    }

    pub fn new_leaf(space: &KeySpace, totals: &Totals, record: Vec<u8>) -> Self {
        let fields = &totals.0[..space.field_count()];
        let hash = HashInput { kind: NodeKind::Leaf, fields, record: &record }.compute_hash(&[]);
        Self { node: Node::Page(encode_leaf_page(fields, &record)), hash }
    }

    pub fn new_inner(
        space: &KeySpace,
        totals: &Totals,
        record: InnerRecord,
        children: [Self; 2],
    ) -> Self {
        let fields = &totals.0[..space.field_count()];
        let input = HashInput { kind: NodeKind::Inner, fields, record: &record };
        let hash = input.compute_hash(&[children[0].hash, children[1].hash]);
        Self { node: Node::Inner(Arc::new(InnerNode { record, children })), hash }
    }

    /// Joins an inner node and its children in one page, if they fit `max_page_bytes`.
    pub fn into_page(self, max_page_bytes: u16) -> Self {
        if let Node::Inner(inner) = &self.node
            && let [Node::Page(left), Node::Page(right)] =
                inner.children.each_ref().map(|child| &child.node)
            && let Some(page) = join_pages(&inner.record, [left, right], max_page_bytes)
        {
            return Self { node: Node::Page(page), hash: self.hash };
        }
        self
    }

    #[inline]
    pub fn as_ref(&self) -> NodeRef<'_> {
        NodeRef::Hashed(self)
    }

    /// Returns the size of the subtree's allocations, in time proportional to their number.
    ///
    /// Those that another tree also holds count only if `includes_shared`.
    pub fn measure_size_bytes(&self, includes_shared: bool) -> usize {
        let (size, reference_count, children) = match &self.node {
            Node::Page(page) => (page.len(), Arc::strong_count(page), &[][..]),
            Node::Inner(inner) => {
                (size_of::<InnerNode>(), Arc::strong_count(inner), &inner.children[..])
            }
        };
        if size == 0 || (reference_count > 1 && !includes_shared) {
            return 0;
        }
        let size = size + ARC_HEADER_BYTES;
        let child_sizes = children.iter().map(|child| child.measure_size_bytes(includes_shared));
        size.next_multiple_of((1 << size.ilog2()) / SIZE_CLASS_COUNT) + child_sizes.sum::<usize>()
    }
}

impl<'a> NodeRef<'a> {
    /// Returns whether the node has no rows, and therefore no record.
    #[inline]
    pub fn is_empty(self) -> bool {
        match self {
            Self::Hashed(node) => node.hash == Hash::ZERO,
            Self::Paged(page) => page.is_empty(),
        }
    }

    /// Returns the node's record, which has no bytes if the node is empty.
    #[inline]
    pub fn record(self) -> &'a [u8] {
        self.open().0
    }

    /// Returns the children of an inner node.
    #[inline]
    pub fn children(self) -> Option<[Self; 2]> {
        self.open().1
    }

    /// Returns the node's hash. Within a page, that hashes every node below.
    #[inline]
    pub fn hash(self) -> Hash {
        match self {
            Self::Hashed(node) => node.hash,
            Self::Paged(page) => compute_page_hash(page),
        }
    }

    /// Returns the subtree, for use in another tree.
    pub fn to_hashed_node(self) -> HashedNode {
        match self {
            Self::Hashed(node) => node.clone(),
            Self::Paged(page) => HashedNode { node: Node::Page(page.into()), hash: self.hash() },
        }
    }

    #[inline(always)]
    fn open(self) -> (&'a [u8], Option<[Self; 2]>) {
        let page = match self {
            Self::Hashed(HashedNode { node: Node::Inner(inner), .. }) => {
                return (&inner.record, Some(inner.children.each_ref().map(Self::Hashed)));
            }
            Self::Hashed(HashedNode { node: Node::Page(page), .. }) => page,
            Self::Paged(page) => page,
        };
        match PageRoot::new(page) {
            PageRoot::Empty => (&[], None),
            PageRoot::Leaf { record, .. } => (record, None),
            PageRoot::Inner { record, children } => (record, Some(children.map(Self::Paged))),
        }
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
