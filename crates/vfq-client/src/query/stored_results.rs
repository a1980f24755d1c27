//! The results of some statements at a pin, from which a later query of them continues.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::RoundId;
use vfq_verify::answer::AnswerVerifier;
use vfq_verify::answer::logged::{SavedRound, select_scans};

use crate::QueryError;

/// At most one result for each scan and owner.
#[derive(Clone, Default, Serialize, Deserialize)]
pub(crate) struct StoredResults {
    /// Each with a registry clock that does not precede it.
    rounds: Vec<(SavedRound, u64)>,
    /// The owners that each attempt asks again, because their row proof has contradicted a result.
    /// Only a new result has the opening that a fraud report needs.
    #[serde(skip)]
    pub contradicted_owners: BTreeSet<OwnerId>,
}

impl StoredResults {
    /// Adds `rounds`, which do not follow the registry clock `clock_ms`.
    pub fn add_rounds(&mut self, rounds: Vec<SavedRound>, clock_ms: u64) {
        self.rounds.extend(rounds.into_iter().map(|round| (round, clock_ms)));
    }

    /// Adds the results to `verifier`, for which the owners are then not asked.
    pub fn restore_results(&mut self, verifier: &mut AnswerVerifier) -> Result<(), QueryError> {
        let owners = std::mem::take(&mut self.contradicted_owners);
        if !owners.is_empty() {
            self.discard_results(|_, owner| owners.contains(&owner));
        }
        self.contradicted_owners = owners;
        let added = verifier.add_saved_results(self.rounds.iter().map(|(round, _)| round));
        added.map_err(|error| QueryError::InvalidAnswer(error.to_string()))
    }

    /// Discards each result whose entry's log index and owner satisfy `is_discarded`. Returns the
    /// greatest such index.
    pub fn discard_results(&mut self, is_discarded: impl Fn(u64, OwnerId) -> bool) -> Option<u64> {
        let mut last_index = None;
        self.rounds.retain_mut(|((_, entries), _)| {
            entries.retain_mut(|entry| {
                let mut has_result = false;
                for block in &mut entry.blocks {
                    let counted =
                        block.owners.iter().filter(|&it| !block.ignored_owners.contains(it));
                    let (discarded, kept): (Vec<_>, Vec<_>) =
                        counted.partition(|&owner| is_discarded(entry.index, owner));
                    has_result |= !kept.is_empty();
                    if !discarded.is_empty() {
                        last_index = last_index.max(Some(entry.index));
                        block.ignored_owners =
                            block.ignored_owners.union(&OwnerSet::from_iter(discarded));
                    }
                }
                has_result
            });
            !entries.is_empty()
        });
        last_index
    }

    /// Returns the results of the scans with `digests`.
    pub fn select_scans(&self, digests: &BTreeSet<Hash>) -> Vec<SavedRound> {
        select_scans(self.rounds.iter().map(|(round, _)| round), digests)
    }

    /// Returns a registry clock that does not precede it for each round.
    pub fn list_round_clocks(&self) -> BTreeMap<RoundId, u64> {
        let clocks = self.rounds.iter().filter_map(|((_, entries), clock_ms)| {
            Some((entries.first()?.logged.entry.body.lane.round, *clock_ms))
        });
        clocks.collect()
    }
}
