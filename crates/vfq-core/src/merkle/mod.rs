//! Append-only Merkle trees as specified in RFC 6962, section 2.1, generic over the hash function.
//!
//! The registry log uses [`LogHasher`]. Row logs and nonce batches use [`Blake3Hasher`].
//! Verification trusts nothing in a proof, and rejects missing and surplus hashes.

#[cfg(feature = "builders")]
mod frontier;
mod multiproof;
mod proof;
#[cfg(test)]
mod tests;
#[cfg(any(test, feature = "testing"))]
mod uniform;
#[cfg(feature = "builders")]
mod window;

use sha2::{Digest, Sha256};

use crate::hash::Hash;
#[cfg(feature = "builders")]
pub use frontier::Frontier;
pub use multiproof::{MultiproofLayout, PrunedTree};
pub use proof::{
    NodeReader, compute_root, compute_root_from_inclusion, prove_consistency, prove_inclusion,
    verify_consistency, verify_inclusion,
};
#[cfg(any(test, feature = "testing"))]
pub use uniform::UniformTree;
#[cfg(feature = "builders")]
pub use window::MerkleWindow;

/// The hash function of a tree. Leaves and inner nodes must have separate domains.
pub trait TreeHasher: Clone + Default + std::fmt::Debug + Eq {
    /// Returns the root of the tree without leaves.
    fn hash_empty() -> Hash;
    /// Returns the hash of a leaf that holds `data`.
    fn hash_leaf(data: &[u8]) -> Hash;
    /// Returns the hash of the parent of `left` and `right`.
    fn hash_children(left: &Hash, right: &Hash) -> Hash;
}

/// SHA-256 with the prefixes of RFC 6962.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LogHasher;

impl TreeHasher for LogHasher {
    fn hash_empty() -> Hash {
        Hash(Sha256::digest([]).into())
    }

    fn hash_leaf(data: &[u8]) -> Hash {
        Hash(Sha256::new_with_prefix([0]).chain_update(data).finalize().into())
    }

    fn hash_children(left: &Hash, right: &Hash) -> Hash {
        let hasher = Sha256::new_with_prefix([1]).chain_update(left.0).chain_update(right.0);
        Hash(hasher.finalize().into())
    }
}

/// Keyed BLAKE3, with one key for leaves and another for inner nodes.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Blake3Hasher;

impl Blake3Hasher {
    /// The key for a leaf, whose input is the leaf's data.
    pub const LEAF_KEY: [u8; 32] = *b"vfq/v1 append-only tree leaf    ";
    /// The key for an inner node, whose input is the left hash followed by the right hash.
    pub const NODE_KEY: [u8; 32] = *b"vfq/v1 append-only tree node    ";
}

impl TreeHasher for Blake3Hasher {
    fn hash_empty() -> Hash {
        Hash(blake3::keyed_hash(&Self::NODE_KEY, &[]).into())
    }

    fn hash_leaf(data: &[u8]) -> Hash {
        Hash(blake3::keyed_hash(&Self::LEAF_KEY, data).into())
    }

    fn hash_children(left: &Hash, right: &Hash) -> Hash {
        Hash(blake3::keyed_hash(&Self::NODE_KEY, [left.0, right.0].as_flattened()).into())
    }
}

/// A proof is invalid, or cannot be built.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum MerkleError {
    #[error("leaf_index {leaf_index} is not below tree_size {tree_size}")]
    IndexOutOfRange { leaf_index: u64, tree_size: u64 },
    #[error("old_size {old_size} exceeds new_size {new_size}")]
    SizeDecreased { old_size: u64, new_size: u64 },
    #[error("proof has {actual} hashes, expected {expected}")]
    ProofLength { expected: usize, actual: usize },
    #[error("proof yields root {actual}, expected {expected}")]
    RootMismatch { expected: Hash, actual: Hash },
    #[error("node {index} of level {level} is not stored")]
    NodeUnavailable { level: u8, index: u64 },
}
