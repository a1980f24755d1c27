//! Tree nodes in memory. They hold their records in wire encoding, so proving mostly copies bytes.
//!
//! The upper levels of a tree are [`InnerNode`]s, and the lower levels are [pages](crate::page).
//! [`NodeRef`] hides the difference.

use std::sync::Arc;

use smallvec::SmallVec;
use vfq_core::hash::Hash;
use vfq_core::tree_format::{HashInput, KeyBox, KeySpace, NodeKind, Split, Totals};

use crate::page::{PageRoot, compute_page_hash};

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
    /// The sum of the children's [`HashedNode::size_bytes`].
    child_size_bytes: usize,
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
        Self::new_page(Arc::default(), Hash::ZERO)
    }

    pub fn new_page(page: Arc<[u8]>, hash: Hash) -> Self {
        Self { node: Node::Page(page), hash }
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
        let child_size_bytes = children[0].size_bytes() + children[1].size_bytes();
        Self { node: Node::Inner(Arc::new(InnerNode { record, children, child_size_bytes })), hash }
    }

    #[inline]
    pub fn as_ref(&self) -> NodeRef<'_> {
        NodeRef::Hashed(self)
    }

    pub fn as_page(&self) -> Option<&[u8]> {
        match &self.node {
            Node::Page(page) => Some(page),
            Node::Inner(_) => None,
        }
    }

    /// Returns the size of the subtree's allocations.
    pub fn size_bytes(&self) -> usize {
        match &self.node {
            Node::Page(_) => self.root_size_bytes(),
            Node::Inner(inner) => self.root_size_bytes() + inner.child_size_bytes,
        }
    }

    /// Returns the size of the allocation that holds the subtree's root.
    pub fn root_size_bytes(&self) -> usize {
        let size = match self.as_page() {
            Some([]) => return 0,
            page => ARC_HEADER_BYTES + page.map_or(size_of::<InnerNode>(), <[u8]>::len),
        };
        size.next_multiple_of((1 << size.ilog2()) / SIZE_CLASS_COUNT)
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

/// Calls `visit` with the left of `children` and its box, then with the right and its box.
#[inline]
pub(crate) fn map_children<C, T>(
    split: Split,
    key_box: &mut KeyBox,
    [left, right]: [C; 2],
    mut visit: impl FnMut(C, &mut KeyBox) -> T,
) -> [T; 2] {
    let interval = key_box[split.axis];
    let [left_interval, right_interval] = split.divide_interval(interval);
    key_box[split.axis] = left_interval;
    let left = visit(left, key_box);
    key_box[split.axis] = right_interval;
    let right = visit(right, key_box);
    key_box[split.axis] = interval;
    [left, right]
}
