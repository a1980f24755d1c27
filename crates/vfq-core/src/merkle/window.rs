//! The recent part of a tree, in memory.

use std::collections::VecDeque;
use std::marker::PhantomData;

use super::{Frontier, MerkleError, NodeReader, TreeHasher, proof};
use crate::hash::Hash;

/// A frontier and every node after it.
///
/// It proves the inclusion of any leaf from [`first_index`](Self::first_index) on, and the
/// consistency of any two sizes from there on.
#[derive(Clone, Debug, Default)]
pub struct MerkleWindow<H: TreeHasher> {
    first_index: u64,
    size: u64,
    /// `levels[level]` holds the nodes from `get_first_node_index(first_index, level)` on.
    levels: Vec<VecDeque<Hash>>,
    hasher: PhantomData<H>,
}

impl<H: TreeHasher> MerkleWindow<H> {
    /// Returns a window that starts at the end of `frontier`.
    pub fn new(frontier: &Frontier<H>) -> Self {
        let size = frontier.size();
        let mut hashes = frontier.hashes().iter().copied().rev();
        let levels = (0..u64::BITS - size.leading_zeros())
            .map(|level| hashes.by_ref().take((size >> level & 1) as usize).collect())
            .collect();
        Self { first_index: size, size, levels, hasher: PhantomData }
    }

    /// Returns the index of the first leaf that the window can prove.
    pub fn first_index(&self) -> u64 {
        self.first_index
    }

    /// Returns the number of leaves in the whole tree.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Returns the root of the whole tree.
    pub fn root(&self) -> Hash {
        self.frontier().root()
    }

    /// Returns the frontier of the whole tree.
    pub fn frontier(&self) -> Frontier<H> {
        Frontier::read(self, self.size).expect("a window holds its own frontier")
    }

    /// Appends one leaf.
    pub fn push(&mut self, leaf_hash: Hash) {
        let top_level = self.size.trailing_ones() as usize;
        if self.levels.len() <= top_level {
            self.levels.resize_with(top_level + 1, VecDeque::new);
        }
        let mut node = leaf_hash;
        for nodes in &mut self.levels[..top_level] {
            let left = *nodes.back().expect("a right child has a stored left sibling");
            nodes.push_back(node);
            node = H::hash_children(&left, &node);
        }
        self.levels[top_level].push_back(node);
        self.size += 1;
    }

    /// Moves the start of the window forward to `first_index`, or to the size if that is lower.
    pub fn prune_before(&mut self, first_index: u64) {
        let first_index = first_index.clamp(self.first_index, self.size);
        for (level, nodes) in (0..).zip(&mut self.levels) {
            let pruned_count = get_first_node_index(first_index, level)
                - get_first_node_index(self.first_index, level);
            nodes.drain(..pruned_count as usize);
        }
        self.first_index = first_index;
    }

    /// See [`prove_inclusion`](super::prove_inclusion).
    pub fn prove_inclusion(
        &self,
        leaf_index: u64,
        tree_size: u64,
    ) -> Result<Vec<Hash>, MerkleError> {
        proof::prove_inclusion(self, leaf_index, tree_size)
    }

    /// See [`prove_consistency`](super::prove_consistency).
    pub fn prove_consistency(
        &self,
        old_size: u64,
        new_size: u64,
    ) -> Result<Vec<Hash>, MerkleError> {
        proof::prove_consistency(self, old_size, new_size)
    }
}

impl<H: TreeHasher> NodeReader for MerkleWindow<H> {
    type Hasher = H;
    type Error = MerkleError;

    fn read_node(&self, level: u8, index: u64) -> Result<Hash, MerkleError> {
        let node = self.levels.get(usize::from(level)).and_then(|nodes| {
            let offset = index.checked_sub(get_first_node_index(self.first_index, level))?;
            nodes.get(usize::try_from(offset).ok()?)
        });
        node.copied().ok_or(MerkleError::NodeUnavailable { level, index })
    }
}

/// Builds a whole tree from its leaf hashes.
impl<H: TreeHasher> FromIterator<Hash> for MerkleWindow<H> {
    fn from_iter<I: IntoIterator<Item = Hash>>(leaf_hashes: I) -> Self {
        let mut window = Self::default();
        leaf_hashes.into_iter().for_each(|leaf_hash| window.push(leaf_hash));
        window
    }
}

/// Returns the index of the left node in the sibling pair above leaf `first_index` at `level`.
fn get_first_node_index(first_index: u64, level: u8) -> u64 {
    (first_index >> level) & !1
}
