//! The views of one version of an owner.
//!
//! The registry assigns each view to a slot of the owner root. The views of a slot form a Merkle
//! binary search tree on their identifiers, so a view that has a slot to itself needs no path.

use std::collections::BTreeMap;
use std::sync::Arc;

use vfq_core::hash::Hash;
use vfq_core::ids::ViewId;
use vfq_core::root::VIEW_SLOT_COUNT;
use vfq_core::scan::Scan;
use vfq_core::tree_format::{BitWriter, HashInput, MAX_PROOF_BYTES, MapRecord, NodeKind};

use crate::node::InnerRecord;
use crate::prover::ProveError;
use crate::view_tree::ViewTree;

/// A set of trees with distinct view identifiers. Clones share the trees.
#[derive(Debug, Clone, Default)]
pub struct ViewMap {
    trees: BTreeMap<ViewId, ViewTree>,
    slots: [MapNode; VIEW_SLOT_COUNT],
}

/// A subtree of a slot: nothing, one view, or a branch.
#[derive(Debug, Clone, Default)]
struct MapNode {
    hash: Hash,
    branch: Option<Arc<Branch>>,
}

#[derive(Debug)]
struct Branch {
    /// The least identifier in the right child.
    boundary: ViewId,
    record: InnerRecord,
    children: [MapNode; 2],
}

impl ViewMap {
    /// Returns the tree of the view `id`.
    pub fn get(&self, id: ViewId) -> Option<&ViewTree> {
        self.trees.get(&id)
    }

    /// Iterates over the trees in ascending order of their identifiers.
    pub fn iter(&self) -> impl ExactSizeIterator<Item = &ViewTree> {
        self.trees.values()
    }

    /// Adds `tree`, in place of any tree of the same view.
    pub fn insert(&mut self, tree: ViewTree) {
        let slot = tree.view().slot;
        self.trees.insert(tree.view().id, tree);
        self.rebuild_slot(slot.into());
    }

    /// Returns the value of `OwnerRoot::view_slots`.
    pub fn slot_hashes(&self) -> [Hash; VIEW_SLOT_COUNT] {
        self.slots.each_ref().map(|slot| slot.hash)
    }

    /// Appends the proof of the untrusted `scan` to `output`. An error leaves `output` unchanged.
    pub fn prove(&self, scan: &Scan, output: &mut Vec<u8>) -> Result<(), ProveError> {
        let tree = self.get(scan.view).ok_or(ProveError::UnknownView(scan.view))?;
        let start = output.len();
        let mut node = &self.slots[usize::from(tree.view().slot)];
        while let Some(branch) = &node.branch {
            let side = usize::from(scan.view >= branch.boundary);
            output.extend_from_slice(&branch.record);
            output.extend_from_slice(&branch.children[1 - side].hash.0);
            node = &branch.children[side];
        }
        tree.write_proof(scan, output, start + MAX_PROOF_BYTES)
            .inspect_err(|_| output.truncate(start))
    }

    fn rebuild_slot(&mut self, slot: usize) {
        let trees: Vec<_> =
            self.iter().filter(|tree| usize::from(tree.view().slot) == slot).collect();
        self.slots[slot] = MapNode::new(&trees);
    }
}

/// Of several trees of one view, the last is kept.
impl FromIterator<ViewTree> for ViewMap {
    fn from_iter<I: IntoIterator<Item = ViewTree>>(trees: I) -> Self {
        let trees = trees.into_iter().map(|tree| (tree.view().id, tree)).collect();
        let mut map = Self { trees, slots: Default::default() };
        (0..VIEW_SLOT_COUNT).for_each(|slot| map.rebuild_slot(slot));
        map
    }
}

impl MapNode {
    /// Builds a balanced subtree. Where depths differ, the older views get the shorter paths.
    fn new(trees: &[&ViewTree]) -> Self {
        let (left, right) = match trees {
            [] => return Self::default(),
            [tree] => return Self { hash: tree.hash(), branch: None },
            _ => trees.split_at(trees.len() / 2),
        };
        let (boundary, children) = (right[0].view().id, [left, right].map(Self::new));
        let mut writer = BitWriter::default();
        MapRecord::write_branch(&mut writer, boundary.0.into());
        let record: InnerRecord = writer.take_record();
        let input = HashInput { kind: NodeKind::Branch, fields: &[], record: &record };
        let hash = input.compute_hash(&[children[0].hash, children[1].hash]);
        Self { hash, branch: Some(Arc::new(Branch { boundary, record, children })) }
    }
}
