//! The messages by which a party learns the registry state, and the code that builds them.
//!
//! They pass through untrusted coordinators, so each carries its own proofs. The `vfq-verify`
//! crate checks them.

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

use crate::checkpoint::SignedCheckpoint;
use crate::entry::Seal;
use crate::hash::Hash;
use crate::ids::OwnerId;
use crate::merkle::{
    Blake3Hasher, LogHasher, MerkleWindow, NodeReader, TreeHasher, compute_root, prove_consistency,
    prove_inclusion,
};
use crate::state::{RegistryState, StateDelta};

/// The part of the state that a party follows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SyncScope {
    /// The whole state.
    Full,
    /// The catalog and this owner's record.
    Owner(OwnerId),
}

/// Advances a party from the checkpoint that it knows to a later one.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct StateUpdate {
    /// The later checkpoint.
    pub checkpoint: SealedCheckpoint,
    /// The link to the known checkpoint, or `None` if the party knows none.
    pub prefix_proof: Option<PrefixProof>,
    /// The changes since the known checkpoint.
    pub delta: StateDelta,
    /// The position of the party's nonce in the seal.
    pub nonce_proof: Option<NonceProof>,
}

/// A checkpoint with the seal that is its last leaf.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SealedCheckpoint {
    /// The checkpoint.
    pub signed: SignedCheckpoint,
    /// The seal.
    pub seal: Seal,
    /// The inclusion proof of the last leaf.
    pub seal_proof: Vec<Hash>,
}

/// Proves the root of a prefix of a checkpoint's log.
///
/// If a party holds a checkpoint of the same size with another root, this is evidence of a fork.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct PrefixProof {
    /// The number of leaves in the prefix.
    pub size: u64,
    /// The root of the prefix.
    pub root: Hash,
    /// The consistency proof from the prefix to the checkpoint.
    pub proof: Vec<Hash>,
}

/// Proves that a write is in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Receipt {
    /// A checkpoint that includes the write.
    pub checkpoint: SignedCheckpoint,
    /// The log index of the write's first leaf.
    pub index: u64,
    /// The inclusion proof of each of the write's leaves.
    pub proofs: Vec<Vec<Hash>>,
}

/// A client's random value. A seal that includes it was made after it.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub struct Nonce(pub [u8; 32]);

/// The nonces that one coordinator submits to one seal, as a Merkle tree.
#[derive(Debug, Clone)]
pub struct NonceBatch {
    tree: MerkleWindow<Blake3Hasher>,
}

/// The path from a nonce to one of a seal's nonce roots.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct NonceProof {
    /// The index of the nonce in its batch.
    pub index: u64,
    /// The number of nonces in the batch.
    pub nonce_count: u64,
    /// The inclusion proof.
    pub proof: Vec<Hash>,
}

/// A checkpoint and the state that it seals: what a server needs to build updates.
#[derive(Debug, Clone)]
pub struct SealedState<State = RegistryState> {
    /// The checkpoint.
    pub checkpoint: SealedCheckpoint,
    /// The state after the checkpoint's last leaf.
    pub state: State,
}

impl<State: Borrow<RegistryState>> SealedState<State> {
    /// Builds the update for a party that knows the prefix in `prefix_proof`, or nothing.
    ///
    /// Returns `None` if `scope` names an owner that is not enrolled.
    pub fn build_update(
        &self,
        scope: SyncScope,
        prefix_proof: Option<PrefixProof>,
        nonce_proof: Option<NonceProof>,
    ) -> Option<StateUpdate> {
        let known_size = prefix_proof.as_ref().map_or(0, |prefix| prefix.size);
        let delta = match scope {
            SyncScope::Full => self.state.borrow().delta_since(known_size),
            SyncScope::Owner(owner) => self.state.borrow().owner_delta_since(owner, known_size)?,
        };
        Some(StateUpdate { checkpoint: self.checkpoint.clone(), prefix_proof, delta, nonce_proof })
    }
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

    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.signed.body.size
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

impl Nonce {
    /// Returns the nonce's leaf hash in a [`NonceBatch`].
    pub fn hash_leaf(&self) -> Hash {
        Blake3Hasher::hash_leaf(&self.0)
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
