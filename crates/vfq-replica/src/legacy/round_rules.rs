//! The admission of at most one result root for each owner, round and lane, in versions 2 and 3.

use std::collections::VecDeque;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use vfq_core::entry::Entry;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, LaneId, ROUND_LIFETIME_MS, ResultRoots, RoundId};
use vfq_core::state::RegistryState;

use crate::{Rejection, Replica};

/// The rounds of the last [`ROUND_LIFETIME_MS`], ascending. Version 4 ignores them.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct OpenRoundsV2(Arc<VecDeque<OpenRound>>);

#[derive(Debug, Clone, Serialize, Deserialize)]
struct OpenRound {
    id: RoundId,
    opened_at_ms: u64,
    owner_count: u32,
    admitted_owners: [OwnerSet; Lane::ALL.len()],
}

impl OpenRoundsV2 {
    pub fn push_round(&mut self, state: &RegistryState) {
        Arc::make_mut(&mut self.0).push_back(OpenRound {
            id: RoundId(state.tree_size()),
            opened_at_ms: state.catalog().clock_ms(),
            owner_count: state.owners().len() as u32,
            admitted_owners: Default::default(),
        });
    }

    pub fn expire_rounds(&mut self, clock_ms: u64) {
        let is_expired = |round: &OpenRound| round.opened_at_ms + ROUND_LIFETIME_MS <= clock_ms;
        if let expired_count @ 1.. = self.0.partition_point(is_expired) {
            Arc::make_mut(&mut self.0).drain(..expired_count);
        }
    }
}

impl Replica {
    /// Admits `entry`, and returns the leaves to append. A rejection leaves the state unchanged.
    pub fn admit_result_roots(&mut self, entry: &ResultRoots) -> Result<Vec<Vec<u8>>, Rejection> {
        if self.has_result_blocks() {
            return Err(Rejection::Malformed("format version 4 has no result roots".into()));
        }
        let ResultRoots { lane: LaneId { round, lane }, owners, .. } = entry;
        let rounds = &mut self.open_rounds_v2.0;
        let index = rounds.binary_search_by_key(round, |round| round.id);
        let index = index.map_err(|_| Rejection::RoundNotOpen(*round))?;
        let OpenRound { owner_count, admitted_owners, .. } = &rounds[index];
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
        Arc::make_mut(rounds)[index].admitted_owners[lane.index()] = admitted;
        Ok(self.count_leaves(&Entry::ResultRoots(entry.clone())))
    }
}
