//! Inclusion and consistency proofs.
//!
//! Prover and verifier derive the same list of leaf ranges from the sizes alone. A proof is the
//! hashes of those ranges, so the verifier knows its exact length and each hash's side.

use std::ops::Range;

use super::{MerkleError, TreeHasher};
use crate::hash::Hash;

/// Read access to the complete subtrees of a tree.
pub trait NodeReader {
    /// The hash function of the tree.
    type Hasher: TreeHasher;
    /// A storage failure, or invalid proof parameters.
    type Error: From<MerkleError>;

    /// Returns the root of the leaves `index * 2^level..(index + 1) * 2^level`.
    fn read_node(&self, level: u8, index: u64) -> Result<Hash, Self::Error>;
}

/// Returns the root of the first `tree_size` leaves.
pub fn compute_root<R: NodeReader>(reader: &R, tree_size: u64) -> Result<Hash, R::Error> {
    hash_range(reader, 0..tree_size)
}

/// Proves that the leaf at `leaf_index` is in the tree of the first `tree_size` leaves.
pub fn prove_inclusion<R: NodeReader>(
    reader: &R,
    leaf_index: u64,
    tree_size: u64,
) -> Result<Vec<Hash>, R::Error> {
    let ranges = list_inclusion_ranges(leaf_index, tree_size)?;
    ranges.into_iter().map(|range| hash_range(reader, range)).collect()
}

/// Proves that the tree of `old_size` leaves is a prefix of the tree of `new_size` leaves.
/// The proof is empty if `old_size` is 0 or equals `new_size`.
pub fn prove_consistency<R: NodeReader>(
    reader: &R,
    old_size: u64,
    new_size: u64,
) -> Result<Vec<Hash>, R::Error> {
    let ranges = list_consistency_ranges(old_size, new_size)?;
    ranges.into_iter().map(|range| hash_range(reader, range)).collect()
}

/// Returns the root that the inclusion proof `proof` implies for `leaf_hash`.
pub fn compute_root_from_inclusion<H: TreeHasher>(
    leaf_hash: &Hash,
    leaf_index: u64,
    tree_size: u64,
    proof: &[Hash],
) -> Result<Hash, MerkleError> {
    let ranges = list_inclusion_ranges(leaf_index, tree_size)?;
    check_length(ranges.len(), proof)?;
    Ok(ranges.iter().zip(proof).fold(*leaf_hash, |node, (range, sibling)| {
        if range.start < leaf_index {
            H::hash_children(sibling, &node)
        } else {
            H::hash_children(&node, sibling)
        }
    }))
}

/// Verifies that `leaf_hash` is at `leaf_index` in the tree with `tree_size` and `root`.
pub fn verify_inclusion<H: TreeHasher>(
    leaf_hash: &Hash,
    leaf_index: u64,
    tree_size: u64,
    proof: &[Hash],
    root: &Hash,
) -> Result<(), MerkleError> {
    check_root(root, &compute_root_from_inclusion::<H>(leaf_hash, leaf_index, tree_size, proof)?)
}

/// Verifies that the tree (`old_size`, `old_root`) is a prefix of (`new_size`, `new_root`).
pub fn verify_consistency<H: TreeHasher>(
    old_size: u64,
    old_root: &Hash,
    new_size: u64,
    new_root: &Hash,
    proof: &[Hash],
) -> Result<(), MerkleError> {
    check_root(old_root, &compute_prefix_root::<H>(old_size, old_root, new_size, new_root, proof)?)
}

/// Returns the root of the first `old_size` leaves of the tree (`new_size`, `new_root`).
///
/// `claimed_root` is only used if `old_size` is a power of two, where `proof` omits that root.
fn compute_prefix_root<H: TreeHasher>(
    old_size: u64,
    claimed_root: &Hash,
    new_size: u64,
    new_root: &Hash,
    proof: &[Hash],
) -> Result<Hash, MerkleError> {
    let ranges = list_consistency_ranges(old_size, new_size)?;
    check_length(ranges.len(), proof)?;
    if old_size == 0 {
        if new_size == 0 {
            check_root(new_root, &H::hash_empty())?;
        }
        return Ok(H::hash_empty());
    }
    if old_size == new_size {
        return Ok(*new_root);
    }
    let (start, skip_count) =
        if old_size.is_power_of_two() { (*claimed_root, 0) } else { (proof[0], 1) };
    let (mut old_node, mut new_node) = (start, start);
    for (range, sibling) in ranges.iter().zip(proof).skip(skip_count) {
        if range.start < old_size {
            old_node = H::hash_children(sibling, &old_node);
            new_node = H::hash_children(sibling, &new_node);
        } else {
            new_node = H::hash_children(&new_node, sibling);
        }
    }
    check_root(new_root, &new_node)?;
    Ok(old_node)
}

/// Reads the maximal complete subtrees of `range`, which is the leaf range of a tree node.
pub(super) fn read_subtrees<R: NodeReader>(
    reader: &R,
    mut range: Range<u64>,
) -> Result<Vec<Hash>, R::Error> {
    let mut hashes = Vec::new();
    while !range.is_empty() {
        let level = (range.end - range.start).ilog2();
        hashes.push(reader.read_node(level as u8, range.start >> level)?);
        range.start += 1 << level;
    }
    Ok(hashes)
}

/// Combines adjacent complete subtrees, largest first, into one root.
pub(super) fn fold_subtrees<H: TreeHasher>(hashes: &[Hash]) -> Hash {
    let root = hashes.iter().copied().rev().reduce(|right, left| H::hash_children(&left, &right));
    root.unwrap_or_else(H::hash_empty)
}

pub(super) fn check_length(expected: usize, proof: &[Hash]) -> Result<(), MerkleError> {
    if proof.len() != expected {
        return Err(MerkleError::ProofLength { expected, actual: proof.len() });
    }
    Ok(())
}

fn check_root(expected: &Hash, actual: &Hash) -> Result<(), MerkleError> {
    if actual != expected {
        return Err(MerkleError::RootMismatch { expected: *expected, actual: *actual });
    }
    Ok(())
}

fn hash_range<R: NodeReader>(reader: &R, range: Range<u64>) -> Result<Hash, R::Error> {
    Ok(fold_subtrees::<R::Hasher>(&read_subtrees(reader, range)?))
}

fn list_inclusion_ranges(leaf_index: u64, tree_size: u64) -> Result<Vec<Range<u64>>, MerkleError> {
    if leaf_index >= tree_size {
        return Err(MerkleError::IndexOutOfRange { leaf_index, tree_size });
    }
    Ok(descend_to_leaf(leaf_index, tree_size, |node| node.end - node.start == 1).1)
}

fn list_consistency_ranges(old_size: u64, new_size: u64) -> Result<Vec<Range<u64>>, MerkleError> {
    if old_size > new_size {
        return Err(MerkleError::SizeDecreased { old_size, new_size });
    }
    if old_size == 0 {
        return Ok(Vec::new());
    }
    let (node, mut ranges) = descend_to_leaf(old_size - 1, new_size, |node| node.end == old_size);
    if node.start > 0 {
        ranges.insert(0, node);
    }
    Ok(ranges)
}

/// Descends from the root toward `leaf_index` until `is_target` accepts a node.
/// Returns that node and the siblings on its path, lowest first.
fn descend_to_leaf(
    leaf_index: u64,
    tree_size: u64,
    is_target: impl Fn(&Range<u64>) -> bool,
) -> (Range<u64>, Vec<Range<u64>>) {
    let mut node = 0..tree_size;
    let mut siblings = Vec::new();
    while !is_target(&node) {
        let split = node.start + (1 << (node.end - node.start - 1).ilog2());
        if leaf_index < split {
            siblings.push(split..node.end);
            node.end = split;
        } else {
            siblings.push(node.start..split);
            node.start = split;
        }
    }
    siblings.reverse();
    (node, siblings)
}
