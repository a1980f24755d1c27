//! A tree for tests of sizes that do not fit in memory.

use super::{Blake3Hasher, MerkleError, NodeReader, TreeHasher};
use crate::hash::Hash;

/// A tree of any size whose leaf hashes are all [`Hash::ZERO`].
pub struct UniformTree;

impl NodeReader for UniformTree {
    type Hasher = Blake3Hasher;
    type Error = MerkleError;

    fn read_node(&self, level: u8, _index: u64) -> Result<Hash, MerkleError> {
        Ok((0..level).fold(Hash::ZERO, |node, _| Blake3Hasher::hash_children(&node, &node)))
    }
}
