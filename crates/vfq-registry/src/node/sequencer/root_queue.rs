//! Merges the result roots that coordinators submit into one entry for each lane and seal.

use std::collections::BTreeMap;
use std::sync::Arc;

use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::round::{LaneId, ResultRoots};
use vfq_replica::Replica;

use crate::rounds::{AuthenticatedRoots, RecentRound};

/// Once this percentage of a lane's owners have answered, its roots do not wait for more.
const EARLY_SEAL_PERCENT: usize = 96;

/// The state rejects a whole entry for one repeated owner, so repeats are removed here.
#[derive(Default)]
pub(super) struct RootQueue {
    queued: BTreeMap<LaneId, (Arc<RecentRound>, BTreeMap<OwnerId, Hash>)>,
    needs_early_seal: bool,
    /// The entries that the latest checkpoint lacks, by Raft index.
    proposed: BTreeMap<u64, ProposedEntries>,
}

struct ProposedEntries {
    entries: Vec<ResultRoots>,
    /// The size of the log after their batch, once it is applied.
    tree_size: Option<u64>,
}

impl RootQueue {
    pub fn is_empty(&self) -> bool {
        self.queued.is_empty()
    }

    /// Returns whether a queued lane is nearly complete, so that only a seal delays its answers.
    pub fn needs_early_seal(&self) -> bool {
        self.needs_early_seal
    }

    /// Queues the first root of each owner, and returns their number. `state` is that of the
    /// latest checkpoint.
    pub fn add_roots(&mut self, roots: AuthenticatedRoots, state: &Replica) -> usize {
        let AuthenticatedRoots { round, lane, mut digests } = roots;
        let lane = LaneId { round: round.id, lane };
        let Some(admitted) = state.get_admitted_owners(lane) else { return 0 };
        let entries = self.proposed.values().flat_map(|proposed| &proposed.entries);
        let proposed = entries.filter(|entry| entry.lane == lane).map(|entry| &entry.owners);
        let mut known_count = 0;
        for owners in proposed.chain([admitted]) {
            known_count += owners.len();
            digests.retain(|(owner, _)| !owners.contains(*owner));
        }
        if digests.is_empty() {
            return 0;
        }
        let (round, queued) = self.queued.entry(lane).or_insert_with(|| (round, BTreeMap::new()));
        let earlier_count = queued.len();
        for (owner, digest) in digests {
            queued.entry(owner).or_insert(digest);
        }
        self.needs_early_seal |= 100 * (known_count + queued.len())
            >= EARLY_SEAL_PERCENT * round.count_asked_owners(lane.lane);
        queued.len() - earlier_count
    }

    /// Returns the entries of the batch at `raft_index`.
    pub fn take_entries(&mut self, raft_index: u64) -> Vec<ResultRoots> {
        self.needs_early_seal = false;
        let entries = std::mem::take(&mut self.queued).into_iter();
        let entries = Vec::from_iter(entries.filter_map(|(id, (round, digests))| {
            round.build_entry(id.lane, digests.into_iter().collect())
        }));
        let proposed = ProposedEntries { entries: entries.clone(), tree_size: None };
        self.proposed.insert(raft_index, proposed);
        entries
    }

    /// Records that the batch at `raft_index` is applied, and ends at `tree_size`.
    pub fn record_batch(&mut self, raft_index: u64, tree_size: u64) {
        if let Some(proposed) = self.proposed.get_mut(&raft_index) {
            proposed.tree_size = Some(tree_size);
        }
    }

    /// Forgets the batches that the checkpoint of `size` includes, and returns whether there was one.
    pub fn record_checkpoint(&mut self, size: u64) -> bool {
        let earlier_count = self.proposed.len();
        self.proposed.retain(|_, proposed| proposed.tree_size.is_none_or(|end| end > size));
        self.proposed.len() < earlier_count
    }
}
