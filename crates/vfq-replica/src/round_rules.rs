//! The admission of rounds, and of at most one result root for each owner, round and lane.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::entry::Entry;
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::Hash;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, LaneId, ROUND_LIFETIME_MS, ResultRoots, RoundId};
use vfq_core::state::RegistryState;

use crate::{Rejection, Replica};

/// The rounds of the last [`ROUND_LIFETIME_MS`], ascending.
///
/// Only admission needs them, so they are outside the state root and clients do not receive them.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct OpenRounds(Arc<VecDeque<OpenRound>>);

#[derive(Debug, Clone, Serialize, Deserialize)]
struct OpenRound {
    id: RoundId,
    /// The registry clock of the seal before the round's entry.
    opened_at_ms: u64,
    owner_count: u32,
    admitted_owners: [OwnerSet; Lane::ALL.len()],
}

impl OpenRounds {
    pub fn expire_rounds(&mut self, clock_ms: u64) {
        let is_expired = |round: &OpenRound| round.opened_at_ms + ROUND_LIFETIME_MS <= clock_ms;
        if let expired_count @ 1.. = self.0.partition_point(is_expired) {
            Arc::make_mut(&mut self.0).drain(..expired_count);
        }
    }

    fn find_index(&self, id: RoundId) -> Option<usize> {
        self.0.binary_search_by_key(&id, |round| round.id).ok()
    }
}

/// Fails unless the network's format version has rounds.
pub fn require_rounds(state: &RegistryState) -> Result<(), Rejection> {
    if state.catalog().format_version() < FormatVersion::V2 {
        return Err(Rejection::RoundsUnsupported);
    }
    Ok(())
}

impl Replica {
    /// Returns the owners that have a logged result root in `lane`, or `None` unless its round is
    /// open. A state that was built from deltas has no open round.
    pub fn get_admitted_owners(&self, lane: LaneId) -> Option<&OwnerSet> {
        let index = self.open_rounds.find_index(lane.round)?;
        Some(&self.open_rounds.0[index].admitted_owners[lane.lane.index()])
    }

    /// Returns whether `round` still admits result roots.
    pub fn is_round_open(&self, round: RoundId) -> bool {
        self.open_rounds.find_index(round).is_some()
    }

    /// Opens the round whose manifest has `manifest_digest`, and returns the leaves to append. The
    /// next entry must be a seal, or no client accepts the round.
    pub fn open_round(&mut self, manifest_digest: Hash) -> Result<Vec<Vec<u8>>, Rejection> {
        require_rounds(self)?;
        let round = OpenRound {
            id: RoundId(self.tree_size()),
            opened_at_ms: self.catalog().clock_ms(),
            owner_count: self.owners().len() as u32,
            admitted_owners: Default::default(),
        };
        Arc::make_mut(&mut self.open_rounds.0).push_back(round);
        Ok(self.count_leaves(&Entry::Round(manifest_digest)))
    }

    /// Admits `entry`, and returns the leaves to append. A rejection leaves the state unchanged.
    pub fn admit_result_roots(&mut self, entry: &ResultRoots) -> Result<Vec<Vec<u8>>, Rejection> {
        let ResultRoots { lane: LaneId { round, lane }, owners, .. } = entry;
        let index = self.open_rounds.find_index(*round).ok_or(Rejection::RoundNotOpen(*round))?;
        let OpenRound { owner_count, admitted_owners, .. } = &self.open_rounds.0[index];
        let admitted = &admitted_owners[lane.index()];
        match owners.iter().next_back() {
            None => return Err(Rejection::Malformed("the entry has no result root".into())),
            Some(owner) if owner.0 >= *owner_count => return Err(Rejection::UnknownOwner(owner)),
            Some(_) => {}
        }
        if let Some(owner) = owners.iter().find(|&owner| admitted.contains(owner)) {
            return Err(Rejection::SecondResultRoot { owner, round: *round });
        }
        let admitted = admitted.union(owners);
        Arc::make_mut(&mut self.open_rounds.0)[index].admitted_owners[lane.index()] = admitted;
        Ok(self.count_leaves(&Entry::ResultRoots(entry.clone())))
    }

    fn count_leaves(&mut self, entry: &Entry) -> Vec<Vec<u8>> {
        let leaves = entry.to_leaves();
        self.state.catalog_mut().counters_mut().tree_size += leaves.len() as u64;
        leaves
    }
}
