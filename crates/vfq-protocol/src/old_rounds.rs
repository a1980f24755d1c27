//! The messages of rounds without tags and blocks.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vfq_core::encoding::serialize_bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, Signature};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::LaneId;
use vfq_core::round::old::RoundProof;
use vfq_core::sync::StateUpdate;

use crate::mac::MacTag;
use crate::proofs::ProofChunk;
pub use crate::rounds::{
    CheckpointLink, MAX_CELL_BYTES, MAX_LANE_SCANS, MAX_LEAF_OVERHEAD_BYTES, compress_scan,
    expand_scan,
};

/// A round's checkpoint with the state changes that lead to it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RoundUpdate {
    /// The update to the round's checkpoint.
    pub update: StateUpdate,
    /// The round's manifest and its position in the log.
    pub proof: RoundProof,
    /// For an auditor, each encoded scan with the owners that were asked. Otherwise empty.
    pub scans: Vec<(Bytes, OwnerSet)>,
}

/// An analyst's request for the results of some owners.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultsRequest {
    /// The round and the lane.
    pub lane: LaneId,
    /// The positions of the scans to open, strictly ascending.
    pub positions: Vec<u32>,
    /// The owners.
    pub owners: OwnerSet,
    /// Those of them that are requested from their other coordinator too. A failure of any other
    /// owner is reported ahead of the results, so that its retry overlaps their transfer.
    pub retried_owners: OwnerSet,
    /// The size above which the coordinator drops an opening, so that one owner cannot saturate
    /// the analyst's link.
    pub max_opening_bytes: u32,
}

/// Outcomes of owners that share an assignment. Each proof is an encoded
/// [`Opening`](vfq_core::round::Opening), which is final only once a log proof covers it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultChunk {
    /// The digest of the owners' assignment.
    pub assignment: Hash,
    /// The outcomes.
    pub outcomes: ProofChunk,
}

/// The parts of a signed [`ResultRoot`](vfq_core::round::ResultRoot) that the round does not fix.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct SubmittedRoot {
    /// The owner.
    pub owner: OwnerId,
    /// The root of its result tree.
    pub tree_root: Hash,
    /// Its signature.
    pub signature: Signature,
    /// The tag of its digest for the leader, which checks `signature` only if this is invalid.
    pub tag: MacTag,
}

/// One item of a coordinator's batch for one lane. The owner answers each lane's items in order.
///
/// The reply is the [`SubmittedRoot::tag`], the list of analysts that exceed the owner's rate limit,
/// and the [`Opening`](vfq_core::round::Opening) of all leaves.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneRequest<'a> {
    /// The version of the owner's root at the round's checkpoint.
    pub version: u64,
    /// What to evaluate. Many owners receive the same bytes.
    #[serde(borrow)]
    pub task: LaneTask<'a>,
}

/// The scans of a lane that one owner is to evaluate.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneTask<'a> {
    /// The round and the lane.
    pub lane: LaneId,
    /// The key of the registry's leader, according to the coordinator.
    pub leader_key: PublicKey,
    /// The number of scans in the lane, at most [`MAX_LANE_SCANS`].
    pub scan_count: u32,
    /// The scans, by strictly ascending position.
    #[serde(borrow)]
    pub scans: Vec<AssignedScan<'a>>,
}

/// One scan of a [`LaneTask`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct AssignedScan<'a> {
    /// The index of its leaf.
    pub position: u32,
    /// An encoded [`RowScan`](vfq_core::row_scan::RowScan) after [`compress_scan`], not yet validated.
    #[serde(serialize_with = "serialize_bytes")]
    pub scan: &'a [u8],
    /// The members that receive the result, according to the coordinator. Without any, the owner
    /// sends only the leaf's hash.
    pub analysts: SmallVec<[MemberId; 4]>,
}
