//! Rounds: the row scans that owners evaluate together at one checkpoint, and commit in the log.
//!
//! `docs/rounds.md` is the specification. Nothing here is verified; `vfq_verify::results` does that.

mod block;
mod delivery;
mod entry;
mod manifest;
mod result;
mod tag;

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::block::{Block, BlockBody, ScanResult, compute_context};
pub use self::delivery::{CheckpointLink, EntryBlocks, EntryInclusion, OwnerOpening, TaggedBlock};
pub use self::entry::{LoggedBlocks, ResultBlocks, ResultRoots};
pub use self::manifest::{
    Asker, ListedRequest, Manifest, ManifestScan, Round, RoundProof, RoundScan,
};
pub use self::result::{
    Assignment, Opening, Refusal, ResultEvidence, ResultLeaf, ResultRoot, Salt,
};
pub use self::tag::{PairKey, ResultTag, TagSubject};
use crate::encoding::encode;
use crate::hash::Hash;
use crate::ids::{MemberId, PinId};
use crate::keys::Signable;
use crate::nonce::Nonce;
use crate::owner_set::OwnerSet;

/// The time on the registry clock for which a round admits entries.
pub const ROUND_LIFETIME_MS: u64 = 10_000;
/// The time on the registry clock for which a [`RoundRequest`] is valid.
pub const ROUND_REQUEST_LIFETIME_MS: u64 = 30_000;
/// The most scans in one [`RoundRequest`].
pub const MAX_REQUEST_SCANS: usize = 1_024;
/// The greatest total size of the encoded scans of one [`RoundRequest`].
pub const MAX_REQUEST_BYTES: usize = 2 << 20;

/// A round, named by the log index of its entry. The seal that closes it is the next leaf.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct RoundId(pub u64);

impl RoundId {
    /// Greater than the identifier of every round, and so the end of an unbounded range.
    pub const MAX: Self = Self(u64::MAX);
}

/// A part of a round that each owner evaluates, signs and sends by itself.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub enum Lane {
    /// Scans that take microseconds and have small results.
    Fast,
    /// All other scans.
    Slow,
}

/// One lane of one round.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct LaneId {
    /// The round.
    pub round: RoundId,
    /// The lane.
    pub lane: Lane,
}

/// A session's random name for its subscriptions, since sessions can share an analyst's key.
#[derive(
    Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize,
)]
pub struct SubscriptionId(pub [u8; 16]);

/// An analyst's request that one round hold all of these scans.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundRequest {
    /// The analyst, whose key signs the request.
    pub analyst: MemberId,
    /// Makes the request's digest unpredictable, so a round that lists the digest is fresh.
    pub nonce: Nonce,
    /// The registry clock in the latest state that the analyst has seen.
    pub issued_at_ms: u64,
    /// The subscription to which coordinators send the results.
    pub subscription: SubscriptionId,
    /// Whether no other request of the round may share one of the scans.
    pub is_exclusive: bool,
    /// The pin at whose roots the owners evaluate the scans, instead of their current ones.
    pub pin: Option<PinId>,
    /// Each encoded [`RowScan`](crate::row_scan::RowScan) with the owners that are to evaluate it.
    pub scans: Vec<(Bytes, OwnerSet)>,
}

/// Returns the digest of the row scan whose canonical encoding is `bytes`, without decoding it.
/// Any other bytes yield the digest of no scan.
pub fn hash_encoded_scan(bytes: &[u8]) -> Hash {
    Hash(blake3::Hasher::new().update(&encode("vfq/row-scan/v1")).update(bytes).finalize().into())
}

impl RoundId {
    /// Returns the only round that the checkpoint of `size` leaves can close.
    pub fn from_checkpoint_size(size: u64) -> Self {
        Self(size.saturating_sub(2))
    }

    /// Returns the size of the checkpoint that closes the round.
    pub fn checkpoint_size(self) -> u64 {
        self.0.saturating_add(2)
    }
}

impl Lane {
    /// Every lane, by index.
    pub const ALL: [Self; 2] = [Self::Fast, Self::Slow];

    /// Returns the index in [`Self::ALL`].
    pub const fn index(self) -> usize {
        self as usize
    }
}

impl Signable for RoundRequest {
    const DOMAIN: &'static str = "vfq/round-request/v1";
}

impl fmt::Display for RoundId {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        self.0.fmt(formatter)
    }
}
