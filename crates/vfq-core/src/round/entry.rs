//! The log entry that commits to a coordinator's blocks.

use serde::{Deserialize, Serialize};

use super::LaneId;
use crate::assignment::OwnerIndexes;
use crate::hash::Hash;
use crate::ids::MemberId;
use crate::keys::{Signable, Signed};
use crate::owner_set::OwnerSet;

/// What a coordinator signs for the replies of some of its owners to one lane.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultBlocks {
    /// The round and the lane.
    pub lane: LaneId,
    /// The digest of the round's manifest.
    pub manifest: Hash,
    /// The coordinator.
    pub coordinator: MemberId,
    /// The owners, by the [`Routes`](crate::assignment::Routes) at the round's checkpoint.
    pub owners: OwnerIndexes,
    /// The root of the tree that has the digest of one block for each position of the lane.
    pub root: Hash,
}

/// An admitted [`ResultBlocks`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LoggedBlocks {
    /// The coordinator's entry.
    pub entry: Signed<ResultBlocks>,
    /// Those of its owners that an earlier entry of the lane has. Registry nodes compute them. The
    /// askers of a shared scan count no result of these, so they all count the same value.
    pub repeated_owners: OwnerSet,
}

/// The entry of network formats 2 and 3: the only result root of each of `owners` in `lane`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRoots {
    /// The round and the lane.
    pub lane: LaneId,
    /// The owners. None of them is in another entry of the lane.
    pub owners: OwnerSet,
    /// The root of the tree of their result roots' digests, which `vfq-legacy` verifies.
    pub root: Hash,
}

impl Signable for ResultBlocks {
    const DOMAIN: &'static str = "vfq/result-blocks/v1";
}
