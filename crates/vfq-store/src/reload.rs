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
/// complete export of their source.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct InputSummary {
    /// Covers every input, and their order except among consecutive appends.
    digest: u64,
    /// Covers the first and the last input if all are appends, and otherwise is part of `digest`.
    boundary_digest: u32,
    /// The rows that the last load has appended.
    last_row_count: u64,
}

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
        self.inputs.is_some_and(|earlier| summaries.iter().any(|it| it.repeats_inputs(earlier)))
    }

    /// Returns whether `loads` make the awaited changes. A root of format 4 has no `retraction_digest`.
    pub(crate) fn matches_changes(self, loads: LoadDigest) -> bool {
        let spellings = [loads, LoadDigest { retraction_digest: None, ..loads }];
        spellings.map(hash_changes).contains(&self.changes_digest)
    }
}

impl InputSummary {
    /// Returns whether these loads repeat those of `earlier`. An input between the first and the
    /// last may be absent only if the last one now supplies records that it had skipped as repeats.
    fn repeats_inputs(self, earlier: Self) -> bool {
        self.digest == earlier.digest
            || self.boundary_digest == earlier.boundary_digest
                && self.last_row_count > earlier.last_row_count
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
            inputs.push((hash, declared.mode, load.get_rows()));
        }
        inputs.reverse();
        let (mut digest, mut has_only_appends) = (0u64, true);
        let summaries = inputs.iter().map(|(hash, mode, rows)| {
            let hash_pair =
                |first: u64| truncate_hash(hash_value("vfq/reload-pair/v1", &(first, hash)));
            digest = match mode {
                LoadMode::Append => digest.wrapping_add(*hash),
                _ => hash_pair(digest),
            };
            // An export also appends more rows without its predecessor, and any load without a list.
            has_only_appends &= *mode == LoadMode::Append;
            let boundary_digest =
                if has_only_appends { hash_pair(inputs[0].0) } else { digest } as u32;
            InputSummary { digest, boundary_digest, last_row_count: rows.end - rows.start }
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
        let (digest, last_row_count) = (u64::MAX, end.appended_count);
        let inputs = Some(InputSummary { digest, boundary_digest: u32::MAX, last_row_count });
        Self { end, changes_digest: digest, inputs }
    }
}
