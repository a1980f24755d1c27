//! The bytes that a node's hash covers.
//!
//! An input is the kind, two hashes unless the node is a leaf, the fields of the node's totals as
//! 8 little-endian bytes each, and the node's record. A record determines its own length, so the
//! zero padding of [`crate::batch_hash`] keeps inputs distinct.

use smallvec::{SmallVec, smallvec};

use crate::batch_hash::{HASH_BYTES, HashKey, compute_padded_size};
use crate::hash::Hash;

/// The BLAKE3 key of every node. It names the version of the format.
pub const TREE_HASH_KEY: HashKey = HashKey(*b"vfq/aggregate-tree/v1\0\0\0\0\0\0\0\0\0\0\0");

/// The first byte of a hash input.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NodeKind {
    /// A leaf of an aggregate tree.
    Leaf = 0,
    /// An inner node of an aggregate tree. Its hashes are those of its children.
    Inner = 1,
    /// A leaf of a view map. Its hashes are the view's digest and the root of the view's tree.
    View = 2,
    /// An inner node of a view map. Its hashes are those of its children, and it has no totals.
    Branch = 3,
}

/// The parts of a hash input other than its hashes, which a verifier computes later.
#[derive(Debug, Clone, Copy)]
pub struct HashInput<'a> {
    /// The kind of node.
    pub kind: NodeKind,
    /// The fields of the node's totals that the view uses.
    pub fields: &'a [i64],
    /// The node's record.
    pub record: &'a [u8],
}

impl HashInput<'_> {
    /// The offsets of the two hashes in an input.
    pub const HASH_OFFSETS: [usize; 2] = [1, 1 + HASH_BYTES];

    /// Returns the size of the input before padding.
    #[inline]
    pub fn size_bytes(&self) -> usize {
        self.fields_offset() + size_of_val(self.fields) + self.record.len()
    }

    /// Writes everything except the hashes to `input`, which has at least [`Self::size_bytes`].
    #[inline(always)]
    pub fn write(&self, input: &mut [u8]) {
        let input = &mut input[..self.size_bytes()];
        input[0] = self.kind as u8;
        let (fields, record) = input[self.fields_offset()..].split_at_mut(size_of_val(self.fields));
        for (bytes, field) in fields.as_chunks_mut().0.iter_mut().zip(self.fields) {
            *bytes = field.to_le_bytes();
        }
        record.copy_from_slice(self.record);
    }

    /// Returns the node's hash, given its two `hashes`, or none for a leaf.
    pub fn compute_hash(&self, hashes: &[Hash]) -> Hash {
        let mut input: SmallVec<[u8; 512]> = smallvec![0; compute_padded_size(self.size_bytes())];
        self.write(&mut input[..self.size_bytes()]);
        for (offset, hash) in Self::HASH_OFFSETS.into_iter().zip(hashes) {
            input[offset..][..HASH_BYTES].copy_from_slice(&hash.0);
        }
        Hash(blake3::keyed_hash(&TREE_HASH_KEY.0, &input).into())
    }

    #[inline]
    fn fields_offset(&self) -> usize {
        if self.kind == NodeKind::Leaf { 1 } else { 1 + 2 * HASH_BYTES }
    }
}
