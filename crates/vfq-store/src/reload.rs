//! Decides when an owner whose directory was empty at a reset has its earlier contents again.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::root::OwnerRoot;

use crate::declaration::{DateRange, LoadMode};
use crate::format::Source;
use crate::load_history::{LoadDigest, LoadHistory};
use crate::position::Position;
use crate::row_log::RowHasher;
use crate::stored_rows::StoredRows;

/// The contents that an owner has to load again.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct Reload {
    /// The end of the loads that were confirmed before the reset.
    pub end: Position,
    /// A hash of their [`LoadDigest`].
    changes_digest: u64,
    /// `None` for a root of format 4, and for loads without a declared input.
    inputs: Option<InputSummary>,
}

/// Identifies the inputs of the loads in effect: those that are neither undone nor superseded by a
/// complete export of their source. It covers their order except among consecutive appends.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InputSummary(u64);

impl Reload {
    /// Returns the confirmed loads of the `voided` root, unless they leave no live row.
    pub(crate) fn from_voided_root(voided: &OwnerRoot) -> Option<Self> {
        let loads = LoadDigest::from_root(voided);
        let (end, inputs) = (loads.position, LoadHistory::get_input_summary(voided));
        let changes_digest = hash_changes(loads);
        (end.count_live_rows() > 0).then_some(Self { end, changes_digest, inputs })
    }

    /// Returns whether one of `summaries` has the awaited inputs.
    pub(crate) fn matches_inputs(self, summaries: &[InputSummary]) -> bool {
        self.inputs.is_some_and(|earlier| summaries.contains(&earlier))
    }

    /// Returns whether `loads` make the awaited changes. A root of format 4 has no `retraction_digest`.
    pub(crate) fn matches_changes(self, loads: LoadDigest) -> bool {
        let spellings = [loads, LoadDigest { retraction_digest: None, ..loads }];
        spellings.map(hash_changes).contains(&self.changes_digest)
    }
}

impl StoredRows {
    /// Returns the summary of each prefix of the loads that are in effect at `end`, or `None` if one
    /// of those has no declared input.
    pub(crate) fn summarize_inputs(
        &self,
        hasher: &RowHasher,
        end: Position,
    ) -> Option<Vec<InputSummary>> {
        let chain = self.loads.get_chain();
        let (mut replaced_sources, mut inputs) = (BTreeSet::new(), Vec::new());
        for (load, undo) in chain.iter().zip(self.loads.list_undos()).rev() {
            let is_undone = undo.is_some_and(|index| end.covers(chain[index].end));
            if load.is_empty() || !load.has_input() || !end.covers(load.end) || is_undone {
                continue;
            }
            let declared = load.get_declaration()?;
            if let Source::Named(source) = &load.header.source {
                // Deletions and versions outlast a complete export.
                let has_only_records =
                    matches!(declared.mode, LoadMode::Append | LoadMode::Replace)
                        && !declared.is_versioned;
                if has_only_records && replaced_sources.contains(source) {
                    continue;
                } else if (declared.mode, declared.range)
                    == (LoadMode::Replace, DateRange::default())
                {
                    replaced_sources.insert(source);
                }
            }
            let input = (&load.header.source, declared.mode, declared.range, declared.input);
            let hash = truncate_hash(hasher.hash_secretly("vfq/reload-input/v1", &input));
            inputs.push((hash, declared.mode));
        }
        inputs.reverse();
        let mut digest = 0u64;
        let summaries = inputs.iter().map(|(hash, mode)| {
            digest = match mode {
                LoadMode::Append => digest.wrapping_add(*hash),
                _ => truncate_hash(hash_value("vfq/reload-pair/v1", &(digest, hash))),
            };
            InputSummary(digest)
        });
        Some(summaries.collect())
    }
}

fn hash_changes(loads: LoadDigest) -> u64 {
    truncate_hash(hash_value("vfq/reload-changes/v1", &loads))
}

fn truncate_hash(hash: Hash) -> u64 {
    u64::from_le_bytes(*hash.0.first_chunk().expect("a hash has 32 bytes"))
}

#[cfg(test)]
impl Reload {
    /// Returns the value with the longest encoding.
    pub(crate) fn create_largest(end: Position) -> Self {
        Self { end, changes_digest: u64::MAX, inputs: Some(InputSummary(u64::MAX)) }
    }
}
