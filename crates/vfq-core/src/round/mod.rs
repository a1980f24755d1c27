//! Rounds: the row scans that owners evaluate together at one checkpoint, and commit in the log.
//!
//! `docs/rounds.md` is the specification. Nothing here is verified; `vfq_verify::round` does that.

mod logged;
mod result;

use std::fmt;

use bytes::Bytes;
use serde::{Deserialize, Serialize};

pub use self::logged::{EntryProof, LeafIndexes, LogOrder, LogProof, ResultRoots};
pub use self::result::{
    Assignment, Opening, Refusal, ResultEvidence, ResultLeaf, ResultRoot, Salt,
};
use crate::encoding::encode;
use crate::hash::{Hash, hash_value};
use crate::ids::{MemberId, OwnerId};
use crate::keys::Signable;
use crate::owner_set::OwnerSet;
use crate::sync::Nonce;

/// The time on the registry clock for which a round admits result roots.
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

/// An analyst's request that one round hold all of these scans.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundRequest {
    /// The analyst, whose key signs the request.
    pub analyst: MemberId,
    /// Makes the request's digest unpredictable, so a round that lists the digest is fresh.
    pub nonce: Nonce,
    /// The registry clock in the latest state that the analyst has seen.
    pub issued_at_ms: u64,
    /// Each encoded [`RowScan`](crate::row_scan::RowScan) with the owners that are to evaluate it.
    pub scans: Vec<(Bytes, OwnerSet)>,
}

/// The scans of a round. Registry nodes and coordinators hold it briefly; the log does not.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// The digest of each [`RoundRequest`].
    pub requests: Vec<Hash>,
    /// The distinct scans of each lane, by position.
    pub lanes: [Vec<RoundScan>; Lane::ALL.len()],
}

/// One scan of a [`Round`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundScan {
    /// An encoded [`RowScan`](crate::row_scan::RowScan).
    pub scan: Bytes,
    /// Each analyst that asked, with the owners that it asked.
    pub askers: Vec<(MemberId, OwnerSet)>,
}

/// What an analyst learns of a [`Round`]. The round's log entry is the digest of this.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The digest of each [`RoundRequest`]. They also salt the log entry.
    pub requests: Vec<Hash>,
    /// The digest of each lane's scans, by position.
    pub lanes: [Vec<Hash>; Lane::ALL.len()],
    /// The digest of every scan's askers.
    pub askers: Hash,
}

/// Proves that the last leaf but one of a checkpoint is the entry of a round.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundProof {
    /// The round's manifest.
    pub manifest: Manifest,
    /// The inclusion proof of the entry.
    pub entry_proof: Vec<Hash>,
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

impl Round {
    /// Hashes the scans and the askers.
    pub fn to_manifest(&self) -> Manifest {
        let hash_scan = |scan: &RoundScan| hash_encoded_scan(&scan.scan);
        let askers = Vec::from_iter(self.lanes.iter().flatten().map(|scan| &scan.askers));
        Manifest {
            requests: self.requests.clone(),
            lanes: self.lanes.each_ref().map(|scans| scans.iter().map(hash_scan).collect()),
            askers: hash_value("vfq/round-askers/v1", &askers),
        }
    }

    /// Iterates over the positions of the scans of `lane` that `owner` is to evaluate.
    pub fn list_positions(&self, lane: Lane, owner: OwnerId) -> impl Iterator<Item = u32> {
        let is_asked = move |scan: &RoundScan| scan.askers.iter().any(|ask| ask.1.contains(owner));
        let scans = (0..).zip(&self.lanes[lane.index()]);
        scans.filter_map(move |(position, scan)| is_asked(scan).then_some(position))
    }
}

impl RoundScan {
    /// Returns the owners that any analyst has asked.
    pub fn list_owners(&self) -> OwnerSet {
        self.askers.iter().fold(OwnerSet::default(), |all, (_, owners)| all.union(owners))
    }
}

impl Manifest {
    /// Returns the content of the round's log entry.
    pub fn compute_digest(&self) -> Hash {
        hash_value("vfq/round-manifest/v1", self)
    }

    /// Returns the first position of the scan with `digest`. Every analyst therefore reads a scan
    /// from the same leaf, even if a dishonest registry has listed it twice.
    pub fn find_scan(&self, digest: &Hash) -> Option<(Lane, u32)> {
        Lane::ALL.into_iter().zip(&self.lanes).find_map(|(lane, digests)| {
            Some((lane, digests.iter().position(|other| other == digest)? as u32))
        })
    }

    /// Returns the assignment of an owner that evaluates these `positions` of `lane`.
    pub fn build_assignment(&self, lane: Lane, positions: &[u32]) -> Assignment {
        let digests = &self.lanes[lane.index()];
        let scans = positions.iter().map(|&position| (position, digests[position as usize]));
        Assignment { scan_count: digests.len() as u32, scans: scans.collect() }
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
