//! Downloads and authenticates bundles on all cores, ahead of the sequential replay.
//!
//! The result only lets the replay skip checks that would pass. It makes all others itself, so it
//! finds the same first violation as without prefetching.

use std::collections::VecDeque;
use std::thread::{Scope, ScopedJoinHandle, available_parallelism};

use vfq_core::entry::{Entry, EntryDecoder, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::{PublicKey, SignatureBatch};
use vfq_core::merkle::{LogHasher, TreeHasher};
use vfq_core::state::RegistryState;
use vfq_replica::verify_evidence;

use crate::replay::Replay;
use crate::source::{SourceError, TILE_WIDTH, Tiles};

/// Half of the connections that a node serves.
pub(crate) const MAX_PREFETCHED_BUNDLES: usize = 64;

/// Has a thread for each prefetched bundle.
pub(crate) struct Prefetcher<'scope, 'env> {
    scope: &'scope Scope<'scope, 'env>,
    tiles: &'env Tiles<'env>,
    next_index: u64,
    max_thread_count: usize,
    threads: VecDeque<ScopedJoinHandle<'scope, Result<Bundle, SourceError>>>,
}

pub(crate) struct Bundle {
    pub leaves: Vec<Leaf>,
    /// The earlier state in which all signatures of the leaves' entries are valid, if they are.
    state: Option<RegistryState>,
}

pub(crate) struct Leaf {
    pub bytes: Vec<u8>,
    pub hash: Hash,
    /// A root update with valid evidence, or a coordinator's entry. The replay may decode another
    /// entry, because a bundle can start within one.
    entry: Option<Entry>,
}

impl<'scope, 'env> Prefetcher<'scope, 'env> {
    pub fn new(scope: &'scope Scope<'scope, 'env>, tiles: &'env Tiles, next_index: u64) -> Self {
        // The bundles of merges take much longer than others, and some threads wait for the source.
        let core_count = available_parallelism().map_or(1, usize::from);
        let max_thread_count = MAX_PREFETCHED_BUNDLES.min(4 * core_count);
        Self { scope, tiles, next_index, max_thread_count, threads: VecDeque::new() }
    }

    /// Returns the leaves that follow `replay`, or `None` at the end of the tiles.
    pub fn take_bundle(&mut self, replay: &Replay) -> Option<Result<Bundle, SourceError>> {
        let thread_count = if replay.state.is_some() { self.max_thread_count } else { 1 };
        while self.threads.len() < thread_count && self.next_index < self.tiles.tree_size {
            let state = replay.state.as_deref().filter(|_| replay.violation.is_none()).cloned();
            let (tiles, first_index) = (self.tiles, self.next_index);
            let read_bundle = move || Ok(Bundle::new(tiles.read_leaves(first_index)?, state));
            self.threads.push_back(self.scope.spawn(read_bundle));
            self.next_index = (first_index / TILE_WIDTH + 1).saturating_mul(TILE_WIDTH);
        }
        Some(self.threads.pop_front()?.join().expect("reading a bundle does not panic"))
    }
}

impl Bundle {
    fn new(leaves: Vec<Vec<u8>>, state: Option<RegistryState>) -> Self {
        let (mut decoder, mut signatures) = (EntryDecoder::default(), SignatureBatch::new());
        let mut check_entry = |bytes: &[u8]| {
            let (state, entry) = (state.as_ref()?, decoder.push_leaf(bytes).ok()??);
            match &entry {
                // These checks hold in every later state, because no owner's version falls.
                Entry::Write(write @ Write::UpdateRoot(_)) => {
                    verify_evidence(state, write).ok()?;
                    let steward_key = state.catalog().steward_key();
                    write.queue_signature(&mut signatures, state.network(), steward_key);
                }
                Entry::ResultBlocks(logged) => {
                    let key = find_member_key(state, logged.entry.body.coordinator)?;
                    signatures.add(&logged.entry, state.network(), key);
                }
                _ => return None,
            }
            Some(entry)
        };
        let build_leaf = |bytes: Vec<u8>| Leaf {
            hash: LogHasher::hash_leaf(&bytes),
            entry: check_entry(&bytes),
            bytes,
        };
        let leaves = leaves.into_iter().map(build_leaf).collect();
        Self { leaves, state: state.filter(|_| signatures.verify().is_ok()) }
    }

    /// Returns whether `entry`, which ends at `leaf`, is known to be authentic in `state`.
    pub fn has_authenticated(&self, leaf: &Leaf, entry: &Entry, state: &RegistryState) -> bool {
        let Some(earlier_state) = &self.state else { return false };
        let has_same_key = |id| find_member_key(earlier_state, id) == find_member_key(state, id);
        leaf.entry.as_ref() == Some(entry)
            && match entry {
                Entry::ResultBlocks(logged) => has_same_key(logged.entry.body.coordinator),
                _ => true,
            }
    }
}

fn find_member_key(state: &RegistryState, id: MemberId) -> Option<&PublicKey> {
    Some(&state.get_member(id)?.enrollment.body.public_key)
}
