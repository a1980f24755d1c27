//! The content of a round, and the manifest by which the log commits to it.

use bytes::Bytes;
use serde::{Deserialize, Serialize};

use super::{Assignment, Lane, RoundRequest, SubscriptionId, hash_encoded_scan};
use crate::hash::{Hash, hash_value};
use crate::ids::{MemberId, OwnerId, PinId};
use crate::keys::Signed;
use crate::owner_set::OwnerSet;

/// The scans of a round. Registry nodes and coordinators hold it briefly; the log does not.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Round {
    /// The scans of each lane, by position. No scan occurs twice.
    pub lanes: [Vec<RoundScan>; Lane::ALL.len()],
    /// The pin that every request of the round names.
    pub pin: Option<PinId>,
    /// The request of each asker. The manifest omits them, and only coordinators check them.
    pub requests: Vec<ListedRequest>,
}

/// A signed request whose scans are stored in its [`Round`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ListedRequest {
    /// The request, without its scans.
    pub signed: Signed<RoundRequest>,
    /// The lane and the position of each of them.
    pub positions: Vec<(Lane, u32)>,
}

/// One scan of a [`Round`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct RoundScan {
    /// An encoded [`RowScan`](crate::row_scan::RowScan).
    pub scan: Bytes,
    /// The owners that every asker has named.
    pub owners: OwnerSet,
    /// The requests that share the scan.
    pub askers: Vec<Asker>,
}

/// A request that asks for a scan.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Asker {
    /// The analyst that signed the request.
    pub analyst: MemberId,
    /// The subscription that receives the results.
    pub subscription: SubscriptionId,
    /// The digest of the [`RoundRequest`](super::RoundRequest).
    pub request: Hash,
}

/// What an analyst learns of a [`Round`]. The round's log entry is the digest of this.
///
/// It commits to every scan and asker, so an analyst that finds its own asker digest knows what
/// coordinators were told.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Manifest {
    /// The scans of each lane, by position.
    pub lanes: [Vec<ManifestScan>; Lane::ALL.len()],
    /// The pin whose state fixes the owners' roots, instead of that of the round's checkpoint.
    pub pin: Option<PinId>,
}

/// One scan of a [`Manifest`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ManifestScan {
    /// The digest of the scan.
    pub scan: Hash,
    /// The result of [`Asker::compute_digest`] for each asker. They also salt the log entry.
    pub askers: Vec<Hash>,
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
        let hash_scan = |scan: &RoundScan| ManifestScan {
            scan: hash_encoded_scan(&scan.scan),
            askers: scan.askers.iter().map(|asker| asker.compute_digest(&scan.owners)).collect(),
        };
        let lanes = self.lanes.each_ref().map(|scans| scans.iter().map(hash_scan).collect());
        Manifest { lanes, pin: self.pin }
    }

    /// Iterates over the positions of the scans of `lane` that `owner` is to evaluate.
    pub fn list_positions(&self, lane: Lane, owner: OwnerId) -> impl Iterator<Item = u32> {
        let scans = (0..).zip(&self.lanes[lane.index()]);
        scans.filter_map(move |(position, scan)| scan.owners.contains(owner).then_some(position))
    }
}

impl Asker {
    /// Commits to the asker and to the `owners` of its scan. The request's nonce hides both.
    pub fn compute_digest(&self, owners: &OwnerSet) -> Hash {
        hash_value("vfq/round-asker/v1", &(self, owners))
    }
}

impl Manifest {
    /// Returns the content of the round's log entry.
    pub fn compute_digest(&self) -> Hash {
        match self.pin {
            None => hash_value("vfq/round-manifest/v2", &self.lanes),
            Some(pin) => hash_value("vfq/pinned-round-manifest/v1", &(&self.lanes, pin)),
        }
    }

    /// Returns the position of the scan with `digest`, or `None` unless it has exactly one.
    pub fn find_scan(&self, digest: &Hash) -> Option<(Lane, u32)> {
        let mut positions = Lane::ALL.into_iter().flat_map(|lane| {
            let scans = (0..).zip(&self.lanes[lane.index()]);
            scans.filter(|(_, scan)| scan.scan == *digest).map(move |(index, _)| (lane, index))
        });
        positions.next().filter(|_| positions.next().is_none())
    }

    /// Returns the assignment of an owner that evaluates these `positions` of `lane`.
    pub fn build_assignment(&self, lane: Lane, positions: &[u32]) -> Assignment {
        let scans = &self.lanes[lane.index()];
        let digests = positions.iter().map(|&position| (position, scans[position as usize].scan));
        Assignment { scan_count: scans.len() as u32, scans: digests.collect() }
    }
}
