//! What a coordinator sends to an analyst about one entry. Nothing in it is verified.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Block, LoggedBlocks, Refusal};
use crate::assignment::OwnerIndexes;
use crate::checkpoint::SignedCheckpoint;
use crate::hash::Hash;
use crate::ids::OwnerId;
use crate::keys::Signed;
use crate::root::OwnerRoot;
use crate::sync::PrefixProof;

/// The blocks of one entry that one request has asked for.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryBlocks {
    /// The entry's owners.
    pub owners: OwnerIndexes,
    /// The blocks, by ascending position.
    pub blocks: Vec<TaggedBlock>,
    /// The positions without a block, because an owner withholds a shared result from this asker.
    pub withheld_positions: Vec<u32>,
    /// The multiproof of the positions of `blocks` in the entry's tree.
    pub siblings: Vec<Hash>,
}

/// A block for one recipient.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct TaggedBlock {
    /// The position of the scan.
    pub position: u32,
    /// The block.
    pub block: Block,
    /// The recipient's [`ResultTag`](super::ResultTag) for each result of the body that is not withheld.
    pub tags: Bytes,
    /// The owner's reason for each result of the body that is withheld.
    pub withheld_reasons: Vec<Refusal>,
}

/// Proves that a checkpoint includes an entry and extends the round's checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryInclusion {
    /// The entry.
    pub logged: LoggedBlocks,
    /// Its log index.
    pub index: u64,
    /// A checkpoint that includes it.
    pub checkpoint: SignedCheckpoint,
    /// Its inclusion proof.
    pub inclusion_proof: Vec<Hash>,
    /// The links between the checkpoints with entries of the round, from the round's to `checkpoint`.
    pub links: Vec<CheckpointLink>,
}

/// Links two successive checkpoints that prove entries of one round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct CheckpointLink {
    /// The size of the later checkpoint.
    pub size: u64,
    /// Its root.
    pub root: Hash,
    /// The proof that it extends the earlier one.
    pub prefix: PrefixProof,
}

/// The evidence of one owner's result for one scan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OwnerOpening {
    /// The owner.
    pub owner: OwnerId,
    /// The digest of its [`Assignment`](super::Assignment).
    pub assignment: Hash,
    /// The encoded [`Opening`](super::Opening) of the scan's leaf.
    pub opening: Bytes,
    /// The owner's root at the round's checkpoint, which an analyst's state omits.
    pub root: Box<Signed<OwnerRoot>>,
}
