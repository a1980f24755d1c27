//! Proofs of several leaves of one tree, which share the hashes that their paths have in common.
//!
//! The tree has the shape of RFC 6962, so the multiproof of one leaf is its inclusion proof.

use super::{Blake3Hasher, MerkleError};
use crate::batch_hash::{BLOCK_BYTES, HashKey};
use crate::hash::Hash;

/// The hash computations that lead from some leaves and their siblings to the root.
///
/// It follows from the positions alone, so a verifier knows the exact length of a proof, and one
/// layout serves any number of trees. Its *slots* are the leaves, then the siblings, then the
/// computed nodes, of which the last is the root.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MultiproofLayout {
    tree_size: u32,
    leaf_count: usize,
    /// The number of each slot's node: the leaves of the tree first, then each level in turn.
    nodes: Vec<u32>,
    /// The slots of the children of each computed node.
    children: Vec<[usize; 2]>,
}

/// The known nodes of a BLAKE3 tree. It proves any subset of the leaves that it was built from.
#[derive(Debug, Clone)]
pub struct PrunedTree {
    tree_size: u32,
    /// Ascending by node number, so the root is last.
    nodes: Vec<(u32, Hash)>,
}

#[derive(Clone, Copy)]
enum Slot {
    Input(usize),
    Computed(usize),
}

impl MultiproofLayout {
    /// Returns `None` unless `leaf_indexes` is not empty, strictly ascending and below `tree_size`.
    pub fn new(tree_size: u32, leaf_indexes: &[u32]) -> Option<Self> {
        let is_ascending = leaf_indexes.is_sorted_by(|left, right| left < right);
        if !is_ascending || *leaf_indexes.last()? >= tree_size || tree_size > u32::MAX / 2 {
            return None;
        }
        let (mut nodes, mut computed) = (leaf_indexes.to_vec(), Vec::new());
        let mut known = Vec::from_iter(leaf_indexes.iter().copied().zip((0..).map(Slot::Input)));
        // A last node without a sibling moves up a level and keeps its number.
        let (mut width, mut first_node, mut last_node) = (tree_size, 0, tree_size - 1);
        let mut first_parent = tree_size;
        while width > 1 {
            let mut level = std::mem::take(&mut known).into_iter().peekable();
            while let Some((index, slot)) = level.next() {
                let sibling_index = index ^ 1;
                if sibling_index == width {
                    known.push((index / 2, slot));
                    continue;
                }
                let sibling = match level.next_if(|(next, _)| *next == sibling_index) {
                    Some((_, sibling)) => sibling,
                    None => {
                        let is_last = sibling_index == width - 1;
                        nodes.push(if is_last { last_node } else { first_node + sibling_index });
                        Slot::Input(nodes.len() - 1)
                    }
                };
                let children = if index % 2 == 0 { [slot, sibling] } else { [sibling, slot] };
                known.push((index / 2, Slot::Computed(computed.len())));
                computed.push((first_parent + index / 2, children));
            }
            (first_node, first_parent) = (first_parent, first_parent + width / 2);
            if width % 2 == 0 {
                last_node = first_parent - 1;
            }
            width = width.div_ceil(2);
        }
        let input_count = nodes.len();
        let resolve_slot = |slot| match slot {
            Slot::Input(index) => index,
            Slot::Computed(index) => input_count + index,
        };
        nodes.extend(computed.iter().map(|(node, _)| node));
        let children = computed.iter().map(|(_, slots)| slots.map(resolve_slot)).collect();
        Some(Self { tree_size, leaf_count: leaf_indexes.len(), nodes, children })
    }

    /// Returns the layout of all leaves, which needs no sibling, or `None` for an empty tree.
    pub fn complete(tree_size: u32) -> Option<Self> {
        Self::new(tree_size, &Vec::from_iter(0..tree_size))
    }

    /// Returns the number of leaves of the whole tree.
    pub fn tree_size(&self) -> u32 {
        self.tree_size
    }

    /// Returns the indexes of the proved leaves.
    pub fn leaf_indexes(&self) -> &[u32] {
        &self.nodes[..self.leaf_count]
    }

    /// Returns the number of hashes in a proof.
    pub fn sibling_count(&self) -> usize {
        self.nodes.len() - self.children.len() - self.leaf_count
    }

    /// Appends the computed nodes to `slots`, which holds the leaves and then the siblings, and
    /// returns the root.
    pub fn compute_root(&self, slots: &mut Vec<Hash>) -> Result<Hash, MerkleError> {
        Ok(self.compute_roots(slots, 1)?[0])
    }

    /// Like [`Self::compute_root`], for `tree_count` trees at once. Each slot has that many
    /// consecutive hashes.
    pub fn compute_roots<'a>(
        &self,
        slots: &'a mut Vec<Hash>,
        tree_count: usize,
    ) -> Result<&'a [Hash], MerkleError> {
        let input_count = self.leaf_count + self.sibling_count();
        super::proof::check_length(input_count * tree_count, slots)?;
        slots.reserve(self.children.len() * tree_count);
        let (mut known_count, mut pairs) =
            (input_count, Vec::with_capacity(self.leaf_count * tree_count));
        while known_count < self.nodes.len() {
            // The nodes whose children are all known are hashed together.
            let remaining = &self.children[known_count - input_count..];
            let first_unknown = known_count;
            for pair in remaining.iter().take_while(|pair| pair[0].max(pair[1]) < first_unknown) {
                let [left, right] = pair.map(|slot| &slots[slot * tree_count..][..tree_count]);
                pairs.extend(left.iter().zip(right).map(|(left, right)| [left.0, right.0]));
                known_count += 1;
            }
            let inputs = pairs.as_flattened().as_flattened();
            HashKey(Blake3Hasher::NODE_KEY).hash_many(inputs, BLOCK_BYTES, slots);
            pairs.clear();
        }
        Ok(&slots[slots.len() - tree_count..])
    }

    /// Like [`Self::compute_root`], and keeps every node.
    pub fn build_tree(&self, mut slots: Vec<Hash>) -> Result<PrunedTree, MerkleError> {
        self.compute_root(&mut slots)?;
        let mut nodes = Vec::from_iter(self.nodes.iter().copied().zip(slots));
        nodes.sort_by_key(|(node, _)| *node);
        Ok(PrunedTree { tree_size: self.tree_size, nodes })
    }
}

impl PrunedTree {
    /// Builds the whole tree of `leaves`, or returns `None` if there is none.
    pub fn from_leaves(leaves: Vec<Hash>) -> Option<Self> {
        MultiproofLayout::complete(leaves.len().try_into().ok()?)?.build_tree(leaves).ok()
    }

    /// Returns the root.
    pub fn root(&self) -> Hash {
        self.nodes[self.nodes.len() - 1].1
    }

    /// Returns the leaves of `layout` and then their siblings, or `None` if one is not known.
    pub fn prove(&self, layout: &MultiproofLayout) -> Option<Vec<Hash>> {
        let get_hash = |node: &u32| {
            // In a complete tree, each node is at the index of its number.
            let index = match self.nodes.get(*node as usize) {
                Some((other, _)) if other == node => *node as usize,
                _ => self.nodes.binary_search_by_key(node, |(other, _)| *other).ok()?,
            };
            Some(self.nodes[index].1)
        };
        let inputs = &layout.nodes[..layout.leaf_count + layout.sibling_count()];
        (layout.tree_size == self.tree_size).then(|| inputs.iter().map(get_hash).collect())?
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::merkle::{MerkleWindow, TreeHasher};

    fn list_subsets(tree_size: u32) -> impl Iterator<Item = Vec<u32>> {
        (1..1 << tree_size).map(move |mask| (0..tree_size).filter(|n| mask >> n & 1 == 1).collect())
    }

    #[test]
    fn proves_every_subset_of_small_trees_and_rejects_every_altered_proof() {
        for tree_size in 1..=11u32 {
            let leaves = (0..tree_size).map(|index| Blake3Hasher::hash_leaf(&index.to_le_bytes()));
            let reference: MerkleWindow<Blake3Hasher> = leaves.clone().collect();
            let tree = PrunedTree::from_leaves(leaves.collect()).unwrap();
            for subset in list_subsets(tree_size) {
                let layout = MultiproofLayout::new(tree_size, &subset).unwrap();
                let proof = tree.prove(&layout).unwrap();
                let pruned = layout.build_tree(proof.clone()).unwrap();
                assert_eq!(pruned.root(), reference.root());
                for &index in &subset {
                    let single = MultiproofLayout::new(tree_size, &[index]).unwrap();
                    let expected = reference.prove_inclusion(index.into(), tree_size.into());
                    assert_eq!(pruned.prove(&single).unwrap()[1..], expected.unwrap());
                }
                for index in 0..proof.len() {
                    let mut altered = proof.clone();
                    altered[index].0[0] ^= 1;
                    assert_ne!(layout.compute_root(&mut altered), Ok(tree.root()));
                }
                assert!(layout.compute_root(&mut proof[1..].to_vec()).is_err());
                assert!(layout.compute_root(&mut [&proof[..], &[Hash::ZERO]].concat()).is_err());
            }
        }
    }

    #[test]
    fn computes_the_roots_of_several_trees_at_once() {
        let layout = MultiproofLayout::new(11, &[2, 3, 10]).unwrap();
        for tree_count in [0, 1, 5, 37] {
            let trees = Vec::from_iter((0..tree_count).map(|tree| {
                let leaves = (0..11).map(|index| Blake3Hasher::hash_leaf(&[tree, index]));
                PrunedTree::from_leaves(leaves.collect()).unwrap()
            }));
            let proofs = Vec::from_iter(trees.iter().map(|tree| tree.prove(&layout).unwrap()));
            let slots = 0..3 + layout.sibling_count();
            let mut slots =
                slots.flat_map(|slot| proofs.iter().map(move |proof| proof[slot])).collect();
            let expected = Vec::from_iter(trees.iter().map(PrunedTree::root));
            assert_eq!(layout.compute_roots(&mut slots, trees.len()).unwrap(), expected);
        }
    }

    #[test]
    fn rejects_empty_unordered_and_out_of_range_indexes() {
        for indexes in [&[][..], &[1, 1], &[2, 1], &[3]] {
            assert_eq!(MultiproofLayout::new(3, indexes), None, "{indexes:?}");
        }
    }
}
