//! Compares all rows of a file with the stored rows of the same dates.
//!
//! A sketch misses a file that repeats a small part of an earlier one, many tiny ones, or fewer
//! columns. This finds those, at the cost of reading the stored rows and of 8 bytes for each row.

use std::collections::BTreeSet;

use rayon::prelude::*;
use rustc_hash::FxHashMap;
use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::rows::{NULL_INTEGER, RowBatch};

use super::row_hash::{RunHasher, hash_rows, list_dates};
use super::significance::{MatchCounts, estimate_collision_probability, is_significant};
use super::sketch::FileSketch;

/// Takes all rows of a file, then stored rows, and tests whether the two are independent.
pub struct RowComparison<'a> {
    sketch: &'a FileSketch,
    attributes: &'a BTreeSet<AttributeId>,
    hashes_by_date: FxHashMap<i64, RowHashes>,
    collision_probability: Option<f64>,
    run_hasher: RunHasher,
    has_stored_run: bool,
}

/// The hashes of the rows of one date.
#[derive(Default)]
struct RowHashes {
    file: Vec<u64>,
    stored: Vec<u64>,
}

impl<'a> RowComparison<'a> {
    /// Prepares to compare the values of `attributes` in the file with `sketch`.
    pub fn new(sketch: &'a FileSketch, attributes: &'a BTreeSet<AttributeId>) -> Self {
        Self {
            sketch,
            attributes,
            hashes_by_date: FxHashMap::default(),
            collision_probability: None,
            run_hasher: RunHasher::default(),
            has_stored_run: false,
        }
    }

    /// Adds the next rows of the file.
    pub fn add_file_batch(&mut self, batch: &RowBatch) {
        self.collision_probability
            .get_or_insert_with(|| estimate_collision_probability(batch, self.attributes));
        for (date, hash) in
            list_dates(batch, self.attributes).zip(hash_rows(batch, self.attributes))
        {
            self.hashes_by_date.entry(date).or_default().file.push(hash);
        }
    }

    /// Adds the next stored rows. All rows of the file must have been added.
    pub fn add_stored_batch(&mut self, batch: &RowBatch) {
        for (date, hash) in
            list_dates(batch, self.attributes).zip(hash_rows(batch, self.attributes))
        {
            self.run_hasher.push_row(hash);
            self.has_stored_run |= (self.sketch.runs.iter())
                .any(|run| run.is_distinctive && run.hash == self.run_hasher.hash);
            if self.sketch.covers_date(date) || !self.attributes.contains(&SERVICE_DATE) {
                self.hashes_by_date.entry(date).or_default().stored.push(hash);
            }
        }
    }

    /// Returns whether more of the file's rows are stored than chance explains.
    pub fn detect_repetition(self) -> bool {
        self.has_stored_run
            || self.collision_probability.is_some_and(|probability| {
                is_significant(&count_matches_by_date(self.hashes_by_date), probability)
            })
    }
}

/// Compares every date from the first to the last one that both sides have, and the undated rows.
/// Omitting the dates between them that one side lacks would make any two sparse files look alike.
fn count_matches_by_date(hashes_by_date: FxHashMap<i64, RowHashes>) -> Vec<MatchCounts> {
    let shared_dates = (hashes_by_date.iter())
        .filter(|&(&date, hashes)| date != NULL_INTEGER && hashes.is_shared())
        .map(|(&date, _)| date);
    let shared_range = shared_dates.clone().min()..=shared_dates.max();
    (hashes_by_date.into_par_iter())
        .filter(|(date, hashes)| hashes.is_shared() || shared_range.contains(&Some(*date)))
        .map(|(_, hashes)| hashes.count_matches())
        .collect()
}

impl RowHashes {
    fn is_shared(&self) -> bool {
        !self.file.is_empty() && !self.stored.is_empty()
    }

    fn count_matches(mut self) -> MatchCounts {
        self.file.par_sort_unstable();
        self.stored.par_sort_unstable();
        let mut remainders = [&self.file[..], &self.stored[..]];
        let mut counts = MatchCounts::default();
        while let Some(&hash) = remainders.into_iter().filter_map(<[u64]>::first).min() {
            let [file_count, stored_count] = remainders.each_mut().map(|hashes| {
                let count = hashes.iter().take_while(|&&other| other == hash).count();
                *hashes = &hashes[count..];
                count
            });
            counts.add_distinct_row(file_count, stored_count);
        }
        counts
    }
}
