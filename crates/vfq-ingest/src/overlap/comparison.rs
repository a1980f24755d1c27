//! Matches the rows of a file with stored rows as multisets, in 12 bytes for each row.

use std::collections::BTreeSet;

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::rows::{NULL_INTEGER, RowBatch};

use super::profile::FileProfile;
use super::significance::{
    Evidence, MatchCounts, estimate_collision_probability, evaluate_matches,
};
use crate::fingerprint::IDENTIFIER_MASK;
use crate::row_hash::{hash_rows, list_dates};
use crate::{Identifiers, SourceBatch};

/// The number of consecutive rows in a run.
const RUN_ROW_COUNT: usize = 16;
/// A run with this many distinct rows does not recur by chance.
const MIN_DISTINCT_RUN_ROW_COUNT: usize = 12;
/// One in this many runs of the file is looked up in the stored rows, besides its last one.
const RUN_SAMPLING_INTERVAL: usize = 256;
const RUN_HASH_MULTIPLIER: u64 = 0x9e37_79b9_7f4a_7c15;

/// What two rows must have in common to match.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum MatchKey {
    /// Every field of the source row.
    SourceRow,
    /// The identifiers and the mapped values.
    Identifiers,
    /// The values of the compared attributes.
    Values,
}

/// Takes rows of a file, then stored rows in ascending order, and pairs those with equal keys.
pub struct RowComparison<'a> {
    profile: &'a FileProfile,
    identifiers: Option<&'a Identifiers>,
    key: MatchKey,
    attributes: &'a BTreeSet<AttributeId>,
    rows_by_date: FxHashMap<i64, DateRows>,
    file_runs: FxHashSet<u64>,
    has_stored_run: bool,
    /// The size of the largest batch, and the probability that two of its rows have equal values.
    collision_estimate: (usize, f64),
}

/// The rows of one date.
#[derive(Default)]
struct DateRows {
    file: Vec<KeyedRow>,
    stored: Vec<KeyedRow>,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
#[repr(C, packed(4))]
struct KeyedRow {
    key: u64,
    index: u32,
}

impl<'a> RowComparison<'a> {
    /// Prepares to compare the file that has `profile`. Dates are ignored unless they are among
    /// the `attributes`.
    pub fn new(
        profile: &'a FileProfile,
        identifiers: Option<&'a Identifiers>,
        key: MatchKey,
        attributes: &'a BTreeSet<AttributeId>,
    ) -> Self {
        Self {
            profile,
            identifiers,
            key,
            attributes,
            rows_by_date: FxHashMap::default(),
            file_runs: FxHashSet::default(),
            has_stored_run: false,
            collision_estimate: (0, 0.0),
        }
    }

    /// Adds the rows of `batch` for which `indexes` yields an index in the file.
    pub fn add_file_rows(
        &mut self,
        batch: &SourceBatch,
        indexes: impl Iterator<Item = Option<usize>>,
    ) {
        let keys = self.add_rows(batch, indexes, |rows| &mut rows.file);
        let runs = keys.windows(RUN_ROW_COUNT);
        for run in runs.clone().step_by(RUN_SAMPLING_INTERVAL).chain(runs.rev().take(1)) {
            if FxHashSet::from_iter(run).len() >= MIN_DISTINCT_RUN_ROW_COUNT {
                self.file_runs.extend(hash_runs(run));
            }
        }
    }

    /// Adds the rows of `batch` for which `indexes` yields an index among the stored rows.
    pub fn add_stored_rows(
        &mut self,
        batch: &SourceBatch,
        indexes: impl Iterator<Item = Option<usize>>,
    ) {
        let keys = self.add_rows(batch, indexes, |rows| &mut rows.stored);
        self.has_stored_run =
            self.has_stored_run || hash_runs(&keys).any(|hash| self.file_runs.contains(&hash));
    }

    /// Sorts the rows, and tests whether chance explains the matches. `find_file` returns the index
    /// of the earlier file that added the stored row with a given index.
    pub fn evaluate_matches(&mut self, find_file: impl Fn(usize) -> usize + Sync) -> Evidence {
        // Omitting the dates that one side lacks, between those that both have, would make any two
        // sparse files look alike.
        let shared_dates = (self.rows_by_date.iter())
            .filter(|&(&date, rows)| date != NULL_INTEGER && rows.is_shared())
            .map(|(&date, _)| date);
        let shared_range = shared_dates.clone().min()..=shared_dates.max();
        let counts: Vec<_> = (self.rows_by_date.par_iter_mut())
            .filter(|(date, rows)| rows.is_shared() || shared_range.contains(&Some(**date)))
            .map(|(_, rows)| rows.count_matches(&find_file))
            .collect();
        if self.has_stored_run {
            return Evidence::Conclusive;
        }
        evaluate_matches(&counts, self.collision_estimate.1)
    }

    /// After [`Self::evaluate_matches`], returns the indexes of each row of the file and the stored
    /// row that it matches. No row occurs twice.
    pub fn list_matches(&self) -> impl Iterator<Item = (usize, usize)> {
        (self.rows_by_date.values().filter(|rows| rows.is_shared()))
            .flat_map(DateRows::group_by_key)
            .flat_map(|[file_rows, stored_rows]| file_rows.iter().zip(stored_rows))
            .map(|(file_row, stored_row)| (file_row.index as usize, stored_row.index as usize))
    }

    /// Returns the indexes of the compared stored rows.
    pub fn list_stored_rows(&self) -> impl Iterator<Item = usize> {
        self.rows_by_date.values().flat_map(|rows| &rows.stored).map(|row| row.index as usize)
    }

    /// Returns the keys of the added rows, in order.
    fn add_rows(
        &mut self,
        batch: &SourceBatch,
        indexes: impl Iterator<Item = Option<usize>>,
        select_side: fn(&mut DateRows) -> &mut Vec<KeyedRow>,
    ) -> Vec<u64> {
        let mut keys = match self.key {
            MatchKey::SourceRow => batch.fingerprints.clone(),
            // The stored rows may have had fewer attributes than the file's own fingerprints cover.
            MatchKey::Identifiers
                if let Some(Identifiers { key, .. }) = self.identifiers
                    && !batch.identifier_hashes.is_empty() =>
            {
                let hashes = hash_rows(&batch.rows, self.attributes)
                    .into_iter()
                    .zip(&batch.identifier_hashes);
                hashes
                    .map(|(values, &identifiers)| key.compute_identifier_bits(values, identifiers))
                    .collect()
            }
            MatchKey::Identifiers => {
                batch.fingerprints.iter().map(|fingerprint| fingerprint & IDENTIFIER_MASK).collect()
            }
            MatchKey::Values => {
                self.update_collision_estimate(&batch.rows);
                hash_rows(&batch.rows, self.attributes)
            }
        };
        let ignores_dates = !self.attributes.contains(&SERVICE_DATE);
        let mut rows = list_dates(&batch.rows, self.attributes).zip(indexes);
        keys.retain(|&key| match rows.next() {
            Some((date, Some(index)))
                if key != 0 && (ignores_dates || self.profile.covers_date(date)) =>
            {
                let row = KeyedRow { key, index: index as u32 };
                select_side(self.rows_by_date.entry(date).or_default()).push(row);
                true
            }
            _ => false,
        });
        keys
    }

    fn update_collision_estimate(&mut self, rows: &RowBatch) {
        if rows.row_count > self.collision_estimate.0 {
            let probability = estimate_collision_probability(rows, self.attributes);
            self.collision_estimate = (rows.row_count, probability);
        }
    }
}

impl DateRows {
    fn is_shared(&self) -> bool {
        !self.file.is_empty() && !self.stored.is_empty()
    }

    fn count_matches(&mut self, find_file: impl Fn(usize) -> usize) -> MatchCounts {
        self.file.par_sort_unstable();
        self.stored.par_sort_unstable();
        let mut counts = MatchCounts::default();
        let find_file = |row: &KeyedRow| find_file(row.index as usize);
        for [file_rows, stored_rows] in self.group_by_key() {
            let groups = stored_rows.chunk_by(|left, right| find_file(left) == find_file(right));
            let stored_counts = groups.map(|rows| (find_file(&rows[0]), rows.len()));
            counts.add_distinct_row(file_rows.len(), stored_counts);
        }
        counts
    }

    /// Returns the rows of the file and the stored rows for each key. Both must be sorted.
    fn group_by_key(&self) -> impl Iterator<Item = [&[KeyedRow]; 2]> {
        let mut remainders = [&self.file[..], &self.stored[..]];
        std::iter::from_fn(move || {
            let key = remainders.iter().filter_map(|rows| Some(rows.first()?.key)).min()?;
            Some(remainders.each_mut().map(|rows| {
                let count = rows.iter().take_while(|row| row.key == key).count();
                let (group, remainder) = rows.split_at(count);
                *rows = remainder;
                group
            }))
        })
    }
}

/// Returns a rolling hash of every [`RUN_ROW_COUNT`] consecutive `keys`.
fn hash_runs(keys: &[u64]) -> impl Iterator<Item = u64> {
    const OLDEST_WEIGHT: u64 = RUN_HASH_MULTIPLIER.wrapping_pow(RUN_ROW_COUNT as u32);
    let oldest_keys = [0; RUN_ROW_COUNT].iter().chain(keys);
    let hashes = keys.iter().zip(oldest_keys).scan(0_u64, |hash, (key, oldest_key)| {
        let change = key.wrapping_sub(oldest_key.wrapping_mul(OLDEST_WEIGHT));
        *hash = hash.wrapping_mul(RUN_HASH_MULTIPLIER).wrapping_add(change);
        Some(*hash)
    });
    hashes.skip(RUN_ROW_COUNT - 1)
}
