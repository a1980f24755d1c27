//! Builds the Merkle proofs of seals, prefixes, writes, entries and nonces.

use super::{NonceProof, PrefixProof, Receipt, SealedCheckpoint};
use crate::checkpoint::SignedCheckpoint;
use crate::entry::Seal;
use crate::hash::Hash;
use crate::merkle::{
    Blake3Hasher, LogHasher, MerkleWindow, NodeReader, compute_root, prove_consistency,
    prove_inclusion,
};
use crate::nonce::Nonce;

/// The nonces that one coordinator submits to one seal, as a Merkle tree.
#[derive(Debug, Clone)]
pub struct NonceBatch {
    tree: MerkleWindow<Blake3Hasher>,
}

impl SealedCheckpoint {
    /// Adds the inclusion proof of `seal`, which must be the last leaf of `signed`.
    pub fn build<R: NodeReader<Hasher = LogHasher>>(
        log: &R,
        signed: SignedCheckpoint,
        seal: Seal,
    ) -> Result<Self, R::Error> {
        let seal_proof =
            prove_inclusion(log, signed.body.size.saturating_sub(1), signed.body.size)?;
        Ok(Self { signed, seal, seal_proof })
    }
}

impl PrefixProof {
    /// Proves the first `known_size` leaves of the log of `tree_size` leaves.
    pub fn build<R: NodeReader<Hasher = LogHasher>>(
        log: &R,
        known_size: u64,
        tree_size: u64,
    ) -> Result<Self, R::Error> {
        let proof = prove_consistency(log, known_size, tree_size)?;
        Ok(Self { size: known_size, root: compute_root(log, known_size)?, proof })
    }
}

impl Receipt {
    /// Proves the `leaf_count` leaves from `index` on against `checkpoint`.
    pub fn build<R: NodeReader<Hasher = LogHasher>>(
        log: &R,
        checkpoint: SignedCheckpoint,
        index: u64,
        leaf_count: u64,
    ) -> Result<Self, R::Error> {
        let proofs = (index..index.saturating_add(leaf_count))
            .map(|leaf_index| prove_inclusion(log, leaf_index, checkpoint.body.size))
            .collect::<Result<_, _>>()?;
        Ok(Self { checkpoint, index, proofs })
    }
}

impl NonceBatch {
    /// Builds the tree of `nonces`.
    pub fn new(nonces: &[Nonce]) -> Self {
        Self { tree: nonces.iter().map(Nonce::hash_leaf).collect() }
    }

    /// Returns the root to submit to the registry.
    pub fn root(&self) -> Hash {
        self.tree.root()
    }

    /// Proves the nonce at `index`, or returns `None` if `index` is out of range.
    pub fn prove_nonce(&self, index: usize) -> Option<NonceProof> {
        let (index, nonce_count) = (index as u64, self.tree.size());
        Some(NonceProof {
            index,
            nonce_count,
            proof: self.tree.prove_inclusion(index, nonce_count).ok()?,
        })
    }
}
