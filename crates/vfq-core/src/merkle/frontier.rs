//! The smallest state from which a tree can be extended.

use std::marker::PhantomData;

use serde::{Deserialize, Serialize};

use super::proof::{fold_subtrees, read_subtrees};
use super::{MerkleError, NodeReader, TreeHasher};
use crate::hash::Hash;

/// The roots of a tree's maximal complete subtrees, largest first: one per set bit of its size.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(bound = "", try_from = "(u64, Vec<Hash>)", into = "(u64, Vec<Hash>)")]
pub struct Frontier<H: TreeHasher> {
    size: u64,
    hashes: Vec<Hash>,
    hasher: PhantomData<H>,
}

impl<H: TreeHasher> Frontier<H> {
    /// Returns the frontier of the empty tree.
    pub fn new() -> Self {
        Self::default()
    }

    /// Reads the frontier of the first `size` leaves from `reader`.
    pub fn read<R: NodeReader<Hasher = H>>(reader: &R, size: u64) -> Result<Self, R::Error> {
        Ok(Self { size, hashes: read_subtrees(reader, 0..size)?, hasher: PhantomData })
    }

    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.size
    }

    /// Returns the subtree roots, largest subtree first.
    pub fn hashes(&self) -> &[Hash] {
        &self.hashes
    }

    /// Returns the root of the tree.
    pub fn root(&self) -> Hash {
        fold_subtrees::<H>(&self.hashes)
    }

    /// Appends one leaf.
    pub fn push(&mut self, leaf_hash: Hash) {
        self.push_subtree(0, leaf_hash);
    }

    /// Appends the `2^level` leaves of a complete subtree.
    ///
    /// # Panics
    /// Panics if the size is not a multiple of `2^level`.
    pub fn push_subtree(&mut self, level: u8, subtree_root: Hash) {
        assert!(
            self.size.trailing_zeros() >= u32::from(level),
            "size {} is not aligned to level {level}",
            self.size
        );
        let merge_count = (self.size >> level).trailing_ones() as usize;
        let merged = self
            .hashes
            .drain(self.hashes.len() - merge_count..)
            .rfold(subtree_root, |right, left| H::hash_children(&left, &right));
        self.hashes.push(merged);
        self.size += 1 << level;
    }
}

impl<H: TreeHasher> TryFrom<(u64, Vec<Hash>)> for Frontier<H> {
    type Error = MerkleError;

    fn try_from((size, hashes): (u64, Vec<Hash>)) -> Result<Self, MerkleError> {
        super::proof::check_length(size.count_ones() as usize, &hashes)?;
        Ok(Self { size, hashes, hasher: PhantomData })
    }
}

impl<H: TreeHasher> From<Frontier<H>> for (u64, Vec<Hash>) {
    fn from(frontier: Frontier<H>) -> Self {
        (frontier.size, frontier.hashes)
    }
}
