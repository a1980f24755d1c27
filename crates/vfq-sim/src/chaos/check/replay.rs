//! Replays the registry's final log, to learn the root and the state at earlier sizes.

use std::collections::{HashMap, HashSet};

use anyhow::{Context, bail};
use vfq_core::entry::{Entry, EntryDecoder};
use vfq_core::hash::Hash;
use vfq_core::merkle::{Frontier, LogHasher, TreeHasher};
use vfq_replica::Replica;

pub(super) struct ReplayedLog {
    leaf_hashes: Vec<Hash>,
    /// The root at each size at which the log ends with a seal.
    sealed_roots: HashMap<u64, Hash>,
    states: HashMap<u64, Replica>,
    pub final_state: Replica,
}

impl ReplayedLog {
    /// Applies the admission rules to `leaves`, and keeps the states at `state_sizes`.
    pub fn new(leaves: &[Vec<u8>], state_sizes: &HashSet<u64>) -> anyhow::Result<Self> {
        let mut state = read_genesis(leaves)?;
        let genesis_size = state.tree_size();
        let leaf_hashes: Vec<Hash> = leaves.iter().map(|leaf| LogHasher::hash_leaf(leaf)).collect();
        let (mut sealed_roots, mut states) = (HashMap::new(), HashMap::new());
        let mut frontier = Frontier::<LogHasher>::new();
        for (size, (leaf, &leaf_hash)) in (1..).zip(leaves.iter().zip(&leaf_hashes)) {
            frontier.push(leaf_hash);
            if size <= genesis_size {
                continue;
            }
            let entry = state.replay_leaf(leaf).with_context(|| format!("leaf {}", size - 1))?;
            if let Some(Entry::Seal(_)) = entry {
                sealed_roots.insert(size, frontier.root());
                states.extend(state_sizes.contains(&size).then(|| (size, state.clone())));
            }
        }
        Ok(Self { leaf_hashes, sealed_roots, states, final_state: state })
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
