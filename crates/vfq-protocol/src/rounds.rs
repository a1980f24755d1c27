//! The messages of rounds. `docs/rounds.md` gives their sequence.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;
use vfq_core::encoding::serialize_bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId, PinId};
use vfq_core::keys::{PublicKey, Signature};
use vfq_core::owner_set::OwnerSet;
pub use vfq_core::round::{CheckpointLink, EntryBlocks, EntryInclusion, OwnerOpening, TaggedBlock};
use vfq_core::round::{LaneId, ResultLeaf, ResultTag, Round, RoundId, RoundProof};
use vfq_core::sync::StateUpdate;

use crate::RequestError;
use crate::limits::MAX_PROOF_BYTES;
use crate::proofs::MissingReason;
pub use crate::scan_compression::{compress_scan, expand_scan};

/// Returns whether servers log the steps of `lane` under the target `timing`. All select the same
/// 16th of the rounds, so that their logs can be joined.
pub fn is_timed_lane(lane: LaneId) -> bool {
    lane.round.0.is_multiple_of(16)
}

/// The most scans in one lane of a round. Each has a tag for each asker, and counts once for each.
pub const MAX_LANE_SCANS: u32 = 4_096;
/// The most bytes that one scan adds to a reply or an opening, besides its cells.
pub const MAX_LEAF_OVERHEAD_BYTES: usize = 64;
/// The most bytes of cells in an owner's reply to a lane. The remainder of [`MAX_PROOF_BYTES`]
/// suffices for the other parts of any reply. Beyond it, the owner withholds the largest cells.
pub const MAX_CELL_BYTES: usize =
    MAX_PROOF_BYTES - MAX_LEAF_OVERHEAD_BYTES * MAX_LANE_SCANS as usize;

/// The most bytes of replies in one entry, unless it has only one. Further replies go into further
/// entries, so this also bounds the blocks of one [`LaneUpdate`].
pub const MAX_ENTRY_BYTES: usize = 4 << 20;
/// A coordinator announces an update with blocks of at least this size before it sends it.
pub const LARGE_BLOCKS_BYTES: usize = 64 << 10;
/// The most bytes of openings in one response.
pub const MAX_OPENINGS_BYTES: usize = 32 << 20;

/// The longest time that a request waits at the leader. It ends just before the client's timeout.
pub const MAX_QUEUE_TIMEOUT: Duration = Duration::from_millis(9_500);

/// The leader's answer to a request, unless it refuses only that request or its analyst.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Admission {
    /// Within this time, a round lists the request, or the leader refuses it if it is repeated.
    /// That does not promise that the round commits.
    Queued(Duration),
    /// The request is refused, and so would be that of any other analyst.
    QueueFull,
}

impl Admission {
    /// Returns the error with which a coordinator reports [`Self::QueueFull`].
    pub fn build_full_queue_error() -> RequestError {
        RequestError::Overloaded("the next rounds are full".into())
    }
}

/// A round that the leader has proposed. It may never commit.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct RoundProposal {
    /// The log index that the round's entry has if it commits.
    pub id: RoundId,
    /// The scans.
    pub content: Arc<Round>,
    /// The size of a committed checkpoint that every recipient is expected to hold.
    pub base_size: u64,
    /// Each owner whose root changes after `base_size`, with its version at the round's seal.
    pub versions: Vec<(OwnerId, u64)>,
}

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

/// One item of a coordinator's batch for one lane. The owner answers each lane's items in order.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneRequest<'a> {
    /// The version of the owner's root at the round's checkpoint, or at its pin.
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
    /// The digest of the round's manifest.
    pub manifest: Hash,
    /// The pin of the round.
    pub pin: Option<PinId>,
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
    /// The analysts that receive the result and their keys, according to the coordinator.
    pub askers: SmallVec<[(MemberId, PublicKey); 2]>,
}

/// An owner's reply to a [`LaneRequest`], as the bytes of [`Outcome::Proof`](crate::proofs::Outcome):
/// this header, and then one [`ScanReply`] for each scan of the task.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct ReplyHeader {
    /// The signature of the [`ResultRoot`](vfq_core::round::ResultRoot).
    pub signature: Signature,
}

/// An owner's result for one scan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScanReply<'a> {
    /// The leaf of the result tree.
    #[serde(borrow)]
    pub leaf: ResultLeaf<'a>,
    /// For each asker its tag, or `None` if the owner withholds the result from it.
    pub tags: SmallVec<[Option<ResultTag>; 2]>,
}

/// What a coordinator sends to a subscription about one lane of one request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneUpdate {
    /// The digest of the request.
    pub request: Hash,
    /// The round and the lane.
    pub lane: LaneId,
    /// The content.
    pub event: LaneEvent,
}

/// The size of some blocks of one request.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct BlocksSize {
    /// The bytes of their updates.
    pub size_bytes: u64,
    /// The number of owners in their entries.
    pub owner_count: u32,
}

impl BlocksSize {
    /// Describes `blocks`, whose update has `size_bytes`.
    pub fn new(blocks: &EntryBlocks, size_bytes: usize) -> Self {
        Self { size_bytes: size_bytes as u64, owner_count: blocks.owners.iter().count() as u32 }
    }
}

/// The content of a [`LaneUpdate`]. Nothing in it is verified.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub enum LaneEvent {
    /// The request's blocks of one entry, which is not yet logged.
    Blocks(EntryBlocks),
    /// The proof that an entry is logged. It follows the entry's blocks.
    Logged(Box<EntryInclusion>),
    /// Replaces the coordinator's earlier status. One precedes the coordinator's first blocks, or
    /// comes alone if it has none.
    Status(LaneStatus),
}

/// The asked owners, primary and secondary, of which a coordinator expects no timely result.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LaneStatus {
    /// The owners and their states.
    pub unavailable_owners: Vec<(OwnerId, OwnerDelay)>,
    /// Whether the coordinator reaches no owner, so that the cause may be its own links.
    pub is_isolated: bool,
}

/// The reported reason that a coordinator has no result of an owner.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum OwnerDelay {
    /// There will be no result through this coordinator, unless the analyst asks again.
    Missing(MissingReason),
    /// The owner is connected, and its oldest unanswered request has been overdue for this time.
    Overdue {
        /// The time in milliseconds.
        overdue_ms: u32,
    },
    /// The owner is late, and its result is still expected.
    Evaluating {
        /// Whether the work in the owner's queue explains the delay: its estimated cost, or the bytes
        /// that are arriving. Otherwise the owner makes progress, and its delay budget pays.
        is_costly: bool,
    },
    /// The owner has abandoned the lane after a delay that the work in its queue explains.
    Backlogged,
    /// Like a costly [`Self::Evaluating`], while the rate of the arriving reply predicts its end.
    Uploading {
        /// Whether it ends while clients wait. If not, another coordinator's link may be faster.
        is_timely: bool,
    },
}

/// Names the results of some owners for one request.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RetryRequest {
    /// The digest of the request.
    pub request: Hash,
    /// The round and the lane.
    pub lane: LaneId,
    /// The owners.
    pub owners: OwnerSet,
    /// Whether to ask also those that are listed as [`MissingReason::SentElsewhere`]. A retry that
    /// crosses that status must not cause a second upload.
    pub includes_deferred: bool,
}

/// Names the openings of one scan.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct OpeningsRequest {
    /// The round and the lane.
    pub lane: LaneId,
    /// The position of the scan.
    pub position: u32,
    /// The owners.
    pub owners: OwnerSet,
}
