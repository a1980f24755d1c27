//! Replays the log with every check that a registry node makes.

use serde::{Deserialize, Serialize};
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::entry::{Entry, EntryDecoder};
use vfq_core::hash::Hash;
use vfq_core::keys::Signed;
use vfq_core::merkle::{Frontier, LogHasher};
use vfq_replica::{Rejection, ReplayError, Replica, authenticate_blocks, authenticate_write};
use vfq_verify::Trust;

use crate::prefetch::{Bundle, Leaf};

/// This many of the latest seals are all retained. Each doubling of the age halves the density.
const DENSE_SEAL_COUNT: u64 = 1_024;

/// A replayed seal, which any log that reaches its index must hold.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct RetainedSeal {
    /// The number of seals up to this one.
    seal_number: u64,
    pub log_index: u64,
    pub leaf_hash: Hash,
}

/// The result of replaying a prefix of the log. Its size is logarithmic in that of the log.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Replay {
    pub frontier: Frontier<LogHasher>,
    pub state: Option<Replica>,
    pub seal_count: u64,
    /// The tree size after the latest seal.
    pub sealed_size: u64,
    /// No replayed seal has a later timestamp. [`Progress`](crate::Progress) stores it.
    #[serde(skip)]
    pub max_timestamp_ms: u64,
    /// In log order. [`Progress`](crate::Progress) stores them.
    #[serde(skip)]
    pub retained_seals: Vec<RetainedSeal>,
    /// The first invalid leaf. Later leaves are only hashed, to learn whether it was signed.
    #[serde(skip)]
    pub violation: Option<(u64, ReplayError)>,
    /// Each key set with the log index of the entry that installed it.
    key_sets: Vec<(u64, Signed<RegistryKeySet>)>,
    #[serde(skip)]
    decoder: EntryDecoder,
}

impl Replay {
    pub fn push_bundle(&mut self, trust: &Trust, bundle: &Bundle) {
        for leaf in &bundle.leaves {
            let index = self.frontier.size();
            self.frontier.push(leaf.hash);
            if self.violation.is_none() {
                let result = self.apply_leaf(trust, index, leaf, bundle);
                self.violation = result.err().map(|error| (index, error));
            }
        }
    }

    /// Returns the latest known key set that was installed within the first `tree_size` leaves.
    pub fn get_key_set(&self, tree_size: u64) -> Option<&Signed<RegistryKeySet>> {
        self.key_sets.iter().rfind(|(index, _)| *index < tree_size).map(|(_, key_set)| key_set)
    }

    fn apply_leaf(
        &mut self,
        trust: &Trust,
        index: u64,
        leaf: &Leaf,
        bundle: &Bundle,
    ) -> Result<(), ReplayError> {
        let Some(entry) = self.decoder.push_leaf(&leaf.bytes)? else { return Ok(()) };
        let state = match (&mut self.state, &entry) {
            (Some(state), _) => {
                match &entry {
                    _ if bundle.has_authenticated(leaf, &entry, state) => {}
                    Entry::Write(write) => authenticate_write(state, write)?,
                    Entry::ResultBlocks(logged) => authenticate_blocks(state, &logged.entry)?,
                    _ => {}
                }
                state.replay_entry(&entry)?;
                state
            }
            (state @ None, Entry::Genesis(genesis))
                if genesis.body.network() == trust.network() =>
            {
                state.insert(Replica::from_genesis(genesis)?)
            }
            (None, _) => {
                return Err(Rejection::Malformed(
                    "the first entry is not this network's genesis".into(),
                )
                .into());
            }
        };
        let key_set = state.catalog().key_set();
        if self.key_sets.last().is_none_or(|(_, latest)| latest != key_set) {
            self.key_sets.push((index, key_set.clone()));
        }
        if let Entry::Seal(seal) = entry {
            self.max_timestamp_ms = self.max_timestamp_ms.max(seal.timestamp_ms);
            self.seal_count += 1;
            self.sealed_size = index + 1;
            self.retain_seal(index, leaf.hash);
        }
        Ok(())
    }

    fn retain_seal(&mut self, log_index: u64, leaf_hash: Hash) {
        let seal_number = self.seal_count;
        self.retained_seals.push(RetainedSeal { seal_number, log_index, leaf_hash });
        if seal_number.is_multiple_of(DENSE_SEAL_COUNT) {
            self.retained_seals.retain(|seal| {
                ((seal_number - seal.seal_number) >> seal.seal_number.trailing_zeros())
                    < DENSE_SEAL_COUNT
            });
        }
    }
}
