//! The rounds of formats 2 and 3.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Assignment, Lane, hash_encoded_scan};
use crate::hash::{Hash, hash_value};
use crate::ids::{MemberId, OwnerId};
use crate::owner_set::OwnerSet;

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
