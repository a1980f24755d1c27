//! One version of one view.

use std::fmt;
use std::sync::Arc;

use vfq_core::hash::Hash;
use vfq_core::tree_format::{BitWriter, HashInput, KeySpace, Leaf, MapRecord, NodeKind, Totals};
use vfq_core::view::View;
use vfq_rows::RowBatch;

use crate::builder::ViewBuilder;
use crate::cells::Cells;
use crate::node::{HashedNode, InnerRecord};
use crate::node_builder::{apply_appends, visit_leaves};
use crate::packing::unpack_leaf;

/// The immutable aggregate tree of a view. Clones and later versions share its nodes.
#[derive(Clone)]
pub struct ViewTree(pub(crate) Arc<ViewNode>);

/// The node above the root of an aggregate tree, which binds the view's definition.
pub(crate) struct ViewNode {
    pub space: KeySpace,
    pub record: InnerRecord,
    pub root: HashedNode,
    pub totals: Totals,
    hash: Hash,
    /// The size of the nodes under `root` that no earlier version of the tree holds.
    new_size_bytes: usize,
}

impl ViewTree {
    pub(crate) fn new(
        space: KeySpace,
        root: HashedNode,
        totals: Totals,
        new_size_bytes: usize,
    ) -> Self {
        let mut writer = BitWriter::default();
        MapRecord::write_view(&mut writer, space.view(), &totals);
        let record: InnerRecord = writer.take_record();
        let fields = &totals.0[..space.field_count()];
        let input = HashInput { kind: NodeKind::View, fields, record: &record };
        let hash = input.compute_hash(&[space.view().digest, root.hash]);
        Self(Arc::new(ViewNode { space, record, root, totals, hash, new_size_bytes }))
    }

    /// Creates the tree of `view` without rows.
    pub fn empty(view: Arc<View>) -> Self {
        Self::new(KeySpace::new(view), HashedNode::empty(), Totals::default(), 0)
    }

    /// Returns the view.
    pub fn view(&self) -> &Arc<View> {
        self.0.space.view()
    }

    /// Returns the hash that commits to the view's definition and to every cell.
    pub fn hash(&self) -> Hash {
        self.0.hash
    }

    /// Returns the number of rows that passed the view's filter.
    pub fn row_count(&self) -> u64 {
        self.0.totals.count() as u64
    }

    /// Returns the approximate memory of the tree, including nodes that it shares.
    pub fn size_bytes(&self) -> usize {
        size_of::<ViewNode>() + self.0.root.size_bytes()
    }

    /// Returns the part of [`Self::size_bytes`] that no earlier version of the tree shares.
    pub fn new_size_bytes(&self) -> usize {
        size_of::<ViewNode>() + self.0.new_size_bytes
    }

    /// Returns the tree that also covers `rows`, which must match the schema.
    pub fn append_rows(&self, rows: &RowBatch) -> Self {
        let mut builder = ViewBuilder::new(self.view().clone());
        builder.add_rows(rows);
        self.merge(builder)
    }

    /// Returns the tree that also covers the rows in `builder`.
    ///
    /// The amortized time is proportional to the number of those rows and to the tree's depth.
    ///
    /// # Panics
    /// If `builder` is for another view.
    pub fn merge(&self, builder: ViewBuilder) -> Self {
        assert_eq!(builder.view().digest, self.view().digest, "the views must be equal");
        apply_appends(self, Vec::from_iter(builder.into_cells()))
    }

    /// Returns the number of cells, in time proportional to it.
    pub fn count_cells(&self) -> usize {
        let mut cell_count = 0;
        self.visit_leaves(|leaf| cell_count += leaf.positions.len());
        cell_count
    }

    /// Returns a hash of the cells that does not depend on the shape of the tree.
    pub fn hash_cells(&self) -> Hash {
        let (mut hasher, mut cells) = (blake3::Hasher::new(), Cells::empty(&self.0.space));
        self.visit_leaves(|leaf| {
            cells.clear();
            unpack_leaf(leaf, &mut cells);
            cells.hash_cells(&mut hasher);
        });
        Hash(hasher.finalize().into())
    }

    fn visit_leaves(&self, mut visit: impl FnMut(&Leaf)) {
        let ViewNode { space, root, totals, .. } = &*self.0;
        let (key_box, leaf) = (&mut space.build_root_box(), &mut Leaf::new(space));
        visit_leaves(space, (root.as_ref(), *totals), key_box, leaf, &mut visit);
    }
}

impl fmt::Debug for ViewTree {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut fields = formatter.debug_struct("ViewTree");
        fields.field("view", &self.view().id).field("hash", &self.hash()).finish_non_exhaustive()
    }
}
