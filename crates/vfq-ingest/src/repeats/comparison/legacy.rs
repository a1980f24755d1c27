//! Compares the fingerprints of release 0.1.0. They cover the values as that release spelled them,
//! and if its file had identifiers, only 16 bits cover the other unmapped fields.

use rustc_hash::{FxHashMap, FxHashSet};

use super::{Comparison, Method};
use crate::SourceBatch;
use crate::fingerprint::IDENTIFIER_MASK;
use crate::repeats::profile::StoredHash;
use crate::repeats::stored_rows::{StoredRow, StoredRows};
use crate::row_hash::hash_rows;

/// The most distinct stored rows that 16 bits tell apart. A new row matches one of them by chance
/// with a probability of at most 1 in 4,096.
pub(super) const MAX_CANDIDATE_COUNT: usize = 16;

impl Comparison<'_> {
    /// Returns the bits of a stored fingerprint that can be computed from the file.
    pub(super) fn get_fingerprint_mask(&self) -> u64 {
        match self.layout.stored_hash {
            StoredHash::LegacyIdentifiers { names_hash }
                if names_hash != self.file.columns.identifier_names_hash =>
            {
                !IDENTIFIER_MASK
            }
            _ => u64::MAX,
        }
    }

    /// Records the unnormalized values of the stored `rows`, and excludes those rows from exact
    /// matches whose fingerprints cannot decide one. `masked_bits` has, by row index, the bits of
    /// each fingerprint that [`Self::get_fingerprint_mask`] omits, if there are any.
    pub(super) fn prepare_legacy_rows(
        &mut self,
        rows: &mut [StoredRow],
        masked_bits: &FxHashMap<u32, u64>,
    ) {
        if self.method != Method::Values || !self.layout.is_legacy() {
            return;
        }
        // Otherwise `lookup_hash` covers fewer attributes than `stored_values_hash`.
        if self.shared_attributes == self.layout.attributes {
            for row in rows.iter().filter(|row| row.stored_values_hash != row.lookup_hash) {
                let hashes = self.unnormalized_hashes.entry(row.lookup_hash).or_default();
                if !hashes.contains(&row.stored_values_hash) {
                    hashes.push(row.stored_values_hash);
                }
            }
        }
        if matches!(self.layout.stored_hash, StoredHash::LegacyIdentifiers { .. }) {
            let mut ambiguous_rows = select_ambiguous_rows(rows.iter_mut().collect());
            for row in &mut ambiguous_rows {
                self.ambiguous_details.insert(row.row_index, row.detail_hash);
                // The identifiers of a row can be equal although the files have other columns.
                row.detail_hash ^= masked_bits.get(&row.row_index).unwrap_or(&0);
            }
            select_ambiguous_rows(ambiguous_rows).into_iter().for_each(|row| row.detail_hash = 0);
        }
    }

    /// Whether the stored row at `row_index` may be identical to a row without an exact match.
    pub fn is_ambiguous_row(&self, row_index: u32) -> bool {
        self.ambiguous_details.contains_key(&row_index)
    }

    /// Prepares another exact pass, whose matches can be due to chance, with the unmatched ambiguous
    /// rows. Returns whether there are any.
    pub fn prepare_ambiguous_pass(&mut self) -> bool {
        let rows = self.stored_rows.get_all_rows().iter().filter_map(|row| {
            Some(StoredRow { detail_hash: *self.ambiguous_details.get(&row.row_index)?, ..*row })
        });
        self.stored_rows = StoredRows::new(rows.collect());
        !self.stored_rows.is_empty()
    }

    /// Returns the detail hashes of `batch` for each way in which release 0.1.0 may have stored it.
    pub(super) fn list_legacy_details(
        &self,
        batch: &SourceBatch,
        lookup_hashes: &[u64],
    ) -> Vec<Vec<u64>> {
        let values_hashes = hash_rows(&batch.rows, &self.layout.attributes);
        let unnormalized = Vec::from_iter(
            (lookup_hashes.iter())
                .map(|hash| self.unnormalized_hashes.get(hash).map_or(&[][..], Vec::as_slice)),
        );
        let spelling_count = unnormalized.iter().map(|hashes| hashes.len()).max().unwrap_or(0);
        let (mask, mut details) = (self.get_fingerprint_mask(), Vec::new());
        for sums in &batch.legacy_sums {
            // The last index selects the normalized values of every row.
            for spelling_index in 0..=spelling_count {
                let fingerprints = sums.iter().enumerate().map(|(index, sums)| {
                    let hash = unnormalized[index].get(spelling_index);
                    sums.compute_fingerprint(self.file.key, *hash.unwrap_or(&values_hashes[index]))
                });
                let fingerprints = Vec::from_iter(fingerprints);
                let masked_details = self.compute_detail_hashes(&batch.rows, &fingerprints);
                if mask != u64::MAX {
                    let pairs = masked_details.iter().zip(fingerprints);
                    details.push(pairs.map(|(detail, hash)| detail ^ hash & !mask).collect());
                }
                details.push(masked_details);
            }
        }
        details
    }
}

/// Returns those of `rows` that share the bits under [`IDENTIFIER_MASK`] of their detail hash with
/// more than [`MAX_CANDIDATE_COUNT`] distinct rows.
fn select_ambiguous_rows(mut rows: Vec<&mut StoredRow>) -> Vec<&mut StoredRow> {
    let mut candidate_counts = FxHashMap::<u64, usize>::default();
    for hash in FxHashSet::from_iter(rows.iter().map(|row| row.detail_hash)) {
        *candidate_counts.entry(hash & IDENTIFIER_MASK).or_default() += 1;
    }
    rows.retain(|row| candidate_counts[&(row.detail_hash & IDENTIFIER_MASK)] > MAX_CANDIDATE_COUNT);
    rows
}
