//! The messages by which a party learns the registry state.
//!
//! They pass through untrusted coordinators, so each carries its own proofs. The `vfq-verify`
//! crate checks them.

#[cfg(feature = "builders")]
mod builders;

use std::borrow::Borrow;

use serde::{Deserialize, Serialize};

#[cfg(feature = "builders")]
pub use self::builders::NonceBatch;
use crate::checkpoint::SignedCheckpoint;
use crate::entry::Seal;
use crate::hash::Hash;
use crate::ids::OwnerId;
pub use crate::nonce::Nonce;
use crate::state::{RegistryState, StateDelta};

/// The part of the state that a party follows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub enum SyncScope {
    /// The whole state.
    Full,
    /// The catalog and this owner's record.
    Owner(OwnerId),
    /// The whole state, with the summary and the digest of each owner's root instead of the root.
    Summary,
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
        let delta = scope.build_delta(self.state.borrow(), known_size)?;
        Some(StateUpdate { checkpoint: self.checkpoint.clone(), prefix_proof, delta, nonce_proof })
    }
}

impl SyncScope {
    /// Returns the changes of `state` from `known_size` on, or `None` for an owner that it lacks.
    pub fn build_delta(self, state: &RegistryState, known_size: u64) -> Option<StateDelta> {
        match self {
            Self::Full => Some(state.delta_since(known_size)),
            Self::Summary => Some(state.summary_delta_since(known_size)),
            Self::Owner(owner) => state.owner_delta_since(owner, known_size),
        }
    }
}

impl SealedCheckpoint {
    /// Returns the number of leaves.
    pub fn size(&self) -> u64 {
        self.signed.body.size
    }
}
