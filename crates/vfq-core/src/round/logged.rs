//! The log entry that admits many owners' result roots, and the proofs that lead to it.

use std::sync::Arc;

use serde::{Deserialize, Serialize};

use super::LaneId;
use crate::assignment::select_coordinators;
use crate::checkpoint::SignedCheckpoint;
use crate::hash::Hash;
use crate::ids::OwnerId;
use crate::keys::PublicKey;
use crate::merkle::{MultiproofLayout, PrunedTree};
use crate::owner_set::OwnerSet;
use crate::state::RegistryState;
use crate::sync::PrefixProof;

/// A log entry: the only result root of each of `owners` in `lane`.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct ResultRoots {
    /// The round and the lane.
    pub lane: LaneId,
    /// The owners. None of them is in another entry of the lane.
    pub owners: OwnerSet,
    /// The root of the tree of their result roots' digests, in [`LogOrder`].
    pub root: Hash,
}

/// Proves that a checkpoint includes a [`ResultRoots`] entry and extends the round's checkpoint.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct EntryProof {
    /// The entry.
    pub entry: ResultRoots,
    /// Its log index.
    pub index: u64,
    /// A checkpoint that includes it.
    pub checkpoint: SignedCheckpoint,
    /// Its inclusion proof.
    pub inclusion_proof: Vec<Hash>,
    /// The link from the round's checkpoint to `checkpoint`.
    pub prefix_proof: PrefixProof,
}

/// Proves that the result roots of some owners are in the log.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct LogProof {
    /// The entry that admits them.
    pub entry: Arc<EntryProof>,
    /// A subset of the entry's owners.
    pub owners: OwnerSet,
    /// The siblings of their leaves.
    pub siblings: Vec<Hash>,
}

/// The order of owners in the tree of an entry: by primary coordinator, by secondary coordinator
/// and by identifier, at the round's checkpoint. Clones share their content.
///
/// A leaf's index follows from the entry's owners alone, so no tree can hold two leaves for one
/// owner. And a coordinator's owners are adjacent, so their multiproof has few siblings.
#[derive(Debug, Clone, Default)]
pub struct LogOrder {
    coordinator_keys: Arc<[PublicKey]>,
    /// Indexed by owner id.
    ranks: Arc<[u32]>,
    /// Indexed by owner id: the result of [`select_coordinators`].
    routes: Arc<[Option<[usize; 2]>]>,
}

/// The index of each owner's leaf in the tree of one entry.
#[derive(Debug, Clone)]
pub struct LeafIndexes {
    order: LogOrder,
    /// The ranks of the entry's owners, ascending.
    ranks: Vec<u32>,
}

impl EntryProof {}

impl LogOrder {
    /// Returns the order at `state`. That costs nothing if it equals this one.
    pub fn update(&self, state: &RegistryState) -> Self {
        let keys = state.catalog().coordinators().map(|coordinator| coordinator.public_key);
        let (coordinator_keys, owner_count) = (Arc::<[_]>::from_iter(keys), state.owners().len());
        if coordinator_keys == self.coordinator_keys && owner_count == self.ranks.len() {
            return self.clone();
        }
        let mut owners = Vec::from_iter((0..owner_count as u32).map(OwnerId));
        let routes: Arc<[_]> =
            owners.iter().map(|&owner| select_coordinators(owner, &*coordinator_keys)).collect();
        owners.sort_by_key(|owner| routes[owner.index()]);
        let mut ranks = vec![0; owner_count];
        (0..).zip(owners).for_each(|(rank, owner)| ranks[owner.index()] = rank);
        Self { coordinator_keys, ranks: ranks.into(), routes }
    }

    /// Returns the owners whose primary (`rank` 0) or secondary (1) coordinator has `key`.
    pub fn list_assigned_owners(&self, key: &PublicKey, rank: usize) -> Vec<OwnerId> {
        let is_assigned = |route: &[usize; 2]| self.coordinator_keys[route[rank]] == *key;
        let routes = (0..).map(OwnerId).zip(&*self.routes);
        routes.filter_map(|(owner, route)| route.filter(is_assigned).map(|_| owner)).collect()
    }

    /// Returns the indexes in an entry of `owners`, or `None` if one of them is not enrolled.
    pub fn index_leaves(&self, owners: &OwnerSet) -> Option<LeafIndexes> {
        let mut is_member = vec![false; self.ranks.len()];
        for owner in owners.iter() {
            is_member[*self.ranks.get(owner.index())? as usize] = true;
        }
        let ranks = (0..).zip(is_member).filter_map(|(rank, is_member)| is_member.then_some(rank));
        Some(LeafIndexes { order: self.clone(), ranks: ranks.collect() })
    }

    /// Builds the entry of `lane` from distinct enrolled owners and their result roots' digests.
    /// Returns `None` if there is no owner.
    pub fn build_entry(
        &self,
        lane: LaneId,
        mut digests: Vec<(OwnerId, Hash)>,
    ) -> Option<(ResultRoots, PrunedTree)> {
        let owners = digests.iter().map(|(owner, _)| *owner).collect();
        digests.sort_unstable_by_key(|(owner, _)| self.ranks[owner.index()]);
        let tree = PrunedTree::from_leaves(digests.into_iter().map(|(_, hash)| hash).collect())?;
        Some((ResultRoots { lane, owners, root: tree.root() }, tree))
    }
}

impl LeafIndexes {
    /// Returns `owners` in the order of their leaves, and the layout of their multiproof. Returns
    /// `None` unless they are a non-empty subset of the entry's owners.
    pub fn build_layout(&self, owners: &OwnerSet) -> Option<(Vec<OwnerId>, MultiproofLayout)> {
        let find_leaf = |owner: OwnerId| {
            let index = self.ranks.binary_search(self.order.ranks.get(owner.index())?).ok()?;
            Some((index as u32, owner))
        };
        let mut leaves = owners.iter().map(find_leaf).collect::<Option<Vec<_>>>()?;
        leaves.sort_unstable();
        let (indexes, owners): (Vec<_>, _) = leaves.into_iter().unzip();
        Some((owners, MultiproofLayout::new(self.ranks.len() as u32, &indexes)?))
    }
}
