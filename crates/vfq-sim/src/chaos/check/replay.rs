//! Replays the registry's final log, to learn the root and the state at earlier sizes.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, bail};
use vfq_core::attestation::Attestation;
use vfq_core::entry::{Action, Entry, EntryDecoder, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::merkle::{Frontier, LogHasher, TreeHasher};
use vfq_replica::Replica;

pub(super) struct ReplayedLog {
    leaf_hashes: Vec<Hash>,
    /// The root at each size at which the log ends with a seal.
    sealed_roots: HashMap<u64, Hash>,
    states: HashMap<u64, Replica>,
    /// The roots of each owner, in log order.
    owner_roots: HashMap<OwnerId, Vec<LoggedRoot>>,
    pub attestations: Vec<Attestation>,
    /// The owners of the steward's waivers.
    pub waived_owners: HashSet<OwnerId>,
    pub final_state: Replica,
}

struct LoggedRoot {
    /// The least size of the log that holds the root.
    log_size: u64,
    reset_count: u32,
    /// The appended and the retracted rows.
    change_count: u64,
}

impl ReplayedLog {
    /// Applies the admission rules to `leaves`, and keeps the states at `state_sizes`.
    pub fn new(leaves: &[Vec<u8>], state_sizes: &HashSet<u64>) -> anyhow::Result<Self> {
        let mut state = read_genesis(leaves)?;
        let genesis_size = state.tree_size();
        let leaf_hashes: Vec<Hash> = leaves.iter().map(|leaf| LogHasher::hash_leaf(leaf)).collect();
        let (mut sealed_roots, mut states) = (HashMap::new(), HashMap::new());
        let mut owner_roots = HashMap::<_, Vec<_>>::new();
        let (mut attestations, mut waived_owners) = (Vec::new(), HashSet::new());
        let mut frontier = Frontier::<LogHasher>::new();
        for (size, (leaf, &leaf_hash)) in (1..).zip(leaves.iter().zip(&leaf_hashes)) {
            frontier.push(leaf_hash);
            if size <= genesis_size {
                continue;
            }
            let entry = state.replay_leaf(leaf).with_context(|| format!("leaf {}", size - 1))?;
            if let Some(Entry::Write(Write::UpdateRoot(update))) = &entry
                && let Some(record) = state.get_owner(update.root.body.owner)
            {
                let (reset_count, root) = (record.reset_count, &update.root.body);
                let change_count = root.count_appended_rows() + root.counters.retracted_count;
                let root = LoggedRoot { log_size: size, reset_count, change_count };
                owner_roots.entry(record.id()).or_default().push(root);
            }
            match &entry {
                Some(Entry::Write(Write::Attest(signed))) => attestations.push(signed.body.clone()),
                Some(Entry::Write(Write::Request(request)))
                    if let Action::WaivePeriod { owners, .. } = &request.body.action =>
                {
                    waived_owners.extend(owners.iter());
                }
                _ => {}
            }
            if let Some(Entry::Seal(_)) = entry {
                sealed_roots.insert(size, frontier.root());
                states.extend(state_sizes.contains(&size).then(|| (size, state.clone())));
            }
        }
        Ok(Self {
            leaf_hashes,
            sealed_roots,
            states,
            owner_roots,
            attestations,
            waived_owners,
            final_state: state,
        })
    }

    /// Returns whether the log holds `leaves` from `first_index` on.
    pub fn contains_leaves(&self, first_index: u64, leaves: &[Vec<u8>]) -> bool {
        let stored = self.leaf_hashes.iter().skip(first_index as usize).take(leaves.len());
        stored.copied().eq(leaves.iter().map(|leaf| LogHasher::hash_leaf(leaf)))
    }

    /// Returns the root of the first `size` leaves, if they end with a seal.
    pub fn get_root(&self, size: u64) -> Option<Hash> {
        self.sealed_roots.get(&size).copied()
    }

    /// Returns the number of rows that the last root of `owner` at `new_size` has appended or retracted,
    /// unless the log held that root at `old_size`, or it is the first since a reset.
    pub fn count_changed_rows(&self, owner: OwnerId, old_size: u64, new_size: u64) -> Option<u64> {
        let roots = self.owner_roots.get(&owner)?;
        let end_index = roots.partition_point(|root| root.log_size <= new_size);
        let [previous, last] = roots[..end_index].last_chunk()?;
        let is_append = last.log_size > old_size && last.reset_count == previous.reset_count;
        last.change_count.checked_sub(previous.change_count).filter(|_| is_append)
    }

    pub fn get_state(&self, size: u64) -> anyhow::Result<&Replica> {
        self.states.get(&size).with_context(|| format!("the log has no seal at size {size}"))
    }
}

fn read_genesis(leaves: &[Vec<u8>]) -> anyhow::Result<Replica> {
    let mut decoder = EntryDecoder::default();
    match leaves.iter().find_map(|leaf| decoder.push_leaf(leaf).transpose()).transpose()? {
        Some(Entry::Genesis(genesis)) => Ok(Replica::from_genesis(&genesis)?),
        _ => bail!("its {} leaves do not start with a genesis", leaves.len()),
    }
}
