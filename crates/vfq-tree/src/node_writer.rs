//! Stores the records of a new tree as pages and inner nodes.
//!
//! Records arrive children first. A page grows in a buffer and is allocated once it is complete,
//! and nothing is hashed until the tree is, so that many pages share the SIMD lanes.

use std::ops::Range;
use std::sync::Arc;

use vfq_core::hash::Hash;
use vfq_core::tree_format::{KeySpace, Totals};

use crate::layout::SizeBudget;
use crate::node::{HashedNode, InnerRecord, NodeRef};
use crate::page::{hash_pages, write_inner_header, write_leaf_page};
use crate::view_tree::ViewTree;

/// Writes the nodes of one tree.
pub(crate) struct NodeWriter<'a> {
    space: &'a KeySpace,
    budget: SizeBudget,
    /// A stack of the pages that their parents may still join.
    buffer: Vec<u8>,
    /// The complete pages.
    pages: Vec<Arc<[u8]>>,
}

/// A subtree that has been written but not hashed.
pub(crate) struct UnhashedSubtree {
    node: DraftNode,
    totals: Totals,
}

enum DraftNode {
    /// A page in [`NodeWriter::buffer`].
    Buffered(Range<usize>),
    /// An index into [`NodeWriter::pages`].
    Page(usize),
    Inner(Box<(InnerRecord, [UnhashedSubtree; 2])>),
    /// A subtree that needs no allocation.
    Shared(HashedNode),
}

impl<'a> NodeWriter<'a> {
    /// Creates the writer of a tree with `view_row_count` rows.
    pub fn new(space: &'a KeySpace, view_row_count: u64) -> Self {
        let budget = SizeBudget::new(space, view_row_count);
        Self { space, budget, buffer: Vec::new(), pages: Vec::new() }
    }

    /// Writes a subtree without rows.
    pub fn write_empty(&mut self) -> UnhashedSubtree {
        self.write_existing(NodeRef::Paged(&[]), Totals::default())
    }

    /// Writes a subtree of an earlier tree.
    pub fn write_existing(&mut self, node: NodeRef, totals: Totals) -> UnhashedSubtree {
        let node = match node {
            NodeRef::Hashed(node) => DraftNode::Shared(node.clone()),
            NodeRef::Paged(page) => self.push_page(|buffer| buffer.extend_from_slice(page)),
        };
        UnhashedSubtree { node, totals }
    }

    pub fn write_leaf(&mut self, record: &[u8], totals: Totals) -> UnhashedSubtree {
        let fields = &totals.0[..self.space.field_count()];
        UnhashedSubtree {
            node: self.push_page(|buffer| write_leaf_page(buffer, fields, record)),
            totals,
        }
    }

    /// Writes the parent of `children`, which must be the last two subtrees without one.
    pub fn write_inner(
        &mut self,
        record: InnerRecord,
        children: [UnhashedSubtree; 2],
    ) -> UnhashedSubtree {
        let totals = children[0].totals + children[1].totals;
        let child_bytes = children.iter().map(|child| match &child.node {
            DraftNode::Buffered(range) => range.len(),
            _ => 0,
        });
        let child_range = self.buffer.len() - child_bytes.sum::<usize>()..self.buffer.len();
        let max_page_bytes = self.budget.get_page_bytes(totals.count() as u64);
        let node = match self.join_pages(&record, &children, max_page_bytes) {
            true => DraftNode::Buffered(child_range.start..self.buffer.len() - child_range.len()),
            false => DraftNode::Inner(Box::new((
                record,
                children.map(|child| self.complete_page(child)),
            ))),
        };
        self.buffer.drain(child_range);
        UnhashedSubtree { node, totals }
    }

    /// Hashes the tree with `root`.
    pub fn finish(mut self, root: UnhashedSubtree) -> ViewTree {
        let (totals, root, mut new_size_bytes) = (root.totals, self.complete_page(root), 0);
        let page_hashes = hash_pages(self.space.field_count(), &self.pages);
        let root = self.create_node(root, &page_hashes, &mut new_size_bytes);
        ViewTree::new(self.space.clone(), root, totals, new_size_bytes)
    }

    fn push_page(&mut self, write: impl FnOnce(&mut Vec<u8>)) -> DraftNode {
        let start = self.buffer.len();
        write(&mut self.buffer);
        DraftNode::Buffered(start..self.buffer.len())
    }

    /// Appends the page of an inner node to the buffer. Returns false if it cannot be a page.
    fn join_pages(
        &mut self,
        record: &[u8],
        children: &[UnhashedSubtree; 2],
        max_page_bytes: u16,
    ) -> bool {
        // A page is either a range of the buffer or a slice, and the other one is empty.
        let pages = children.each_ref().map(|child| match &child.node {
            DraftNode::Buffered(range) => Some((range.clone(), &[][..])),
            DraftNode::Shared(node) => Some((0..0, node.as_page()?)),
            DraftNode::Page(_) | DraftNode::Inner(_) => None,
        });
        let [Some(left), Some(right)] = pages else { return false };
        let sizes = [&left, &right].map(|(range, slice)| range.len() + slice.len());
        if !write_inner_header(&mut self.buffer, record, sizes, max_page_bytes) {
            return false;
        }
        for (range, slice) in [left, right] {
            self.buffer.extend_from_within(range);
            self.buffer.extend_from_slice(slice);
        }
        true
    }

    fn complete_page(
        &mut self,
        UnhashedSubtree { node, totals }: UnhashedSubtree,
    ) -> UnhashedSubtree {
        let node = match node {
            DraftNode::Buffered(range) if range.is_empty() => {
                DraftNode::Shared(HashedNode::empty())
            }
            DraftNode::Buffered(range) => {
                self.pages.push(self.buffer[range].into());
                DraftNode::Page(self.pages.len() - 1)
            }
            node => node,
        };
        UnhashedSubtree { node, totals }
    }

    fn create_node(
        &self,
        draft: UnhashedSubtree,
        page_hashes: &[Hash],
        new_size_bytes: &mut usize,
    ) -> HashedNode {
        let node = match draft.node {
            DraftNode::Shared(node) => return node,
            DraftNode::Page(index) => {
                HashedNode::new_page(self.pages[index].clone(), page_hashes[index])
            }
            DraftNode::Inner(inner) => {
                let (record, children) = *inner;
                let children =
                    children.map(|child| self.create_node(child, page_hashes, new_size_bytes));
                HashedNode::new_inner(self.space, &draft.totals, record, children)
            }
            DraftNode::Buffered(_) => unreachable!("the root and all children are complete"),
        };
        *new_size_bytes += node.root_size_bytes();
        node
    }
}

impl UnhashedSubtree {
    pub fn totals(&self) -> &Totals {
        &self.totals
    }
}
