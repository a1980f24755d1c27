//! Finds rows without a key that may correct rows of release 0.1.0. Those have no field hash, so the
//! unmapped fields of each new row are hashed with the values of each stored row of its date.

use std::mem::replace;

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use super::legacy::MAX_CANDIDATE_COUNT;
use super::{Comparison, Method};
use crate::fingerprint::IDENTIFIER_MASK;
use crate::repeats::index::HistoryIndex;
use crate::repeats::matches::MatchSummary;
use crate::repeats::new_file::NewFile;
use crate::repeats::profile::Layout;
use crate::repeats::stored_rows::{StoredRow, StoredRows};
use crate::repeats::{FileLoad, LoadError};
use crate::row_hash::{NULL_DATE, list_dates};
use crate::{FingerprintKey, SourceBatch};

/// The most pairs of a new row and a stored row that are hashed for one file.
const MAX_PAIR_COUNT: usize = 1 << 28;

/// The stored rows whose fingerprints agree with the unmapped fields of one new row.
#[derive(Default)]
struct Candidates<'a> {
    /// The number of rows that agree in all bits, and the last of them.
    match_count: usize,
    last_match: Option<&'a StoredRow>,
    /// The number of rows that agree only in the bits under [`IDENTIFIER_MASK`].
    mismatch_count: usize,
}

/// Returns the rows of `file`, other than those in `is_omitted`, that have the date and the unmapped
/// fields of exactly one row of a legacy layout, but other values.
pub async fn find_legacy_corrections<L: FileLoad>(
    load: &mut L,
    index: &HistoryIndex,
    layouts: &[&Layout],
    file: &NewFile,
    is_omitted: &[bool],
) -> Result<Option<MatchSummary>, LoadError<L::Error>> {
    if !file.can_correct_by_fields() || !is_omitted.contains(&false) {
        return Ok(None);
    }
    let mut pair_count = 0;
    // A file with a source may be another table, whose rows have the same identifiers and dates.
    for layout in layouts.iter().filter(|layout| layout.is_legacy() && layout.source == file.source)
    {
        let mut comparison = Comparison { method: Method::Fields, ..Comparison::new(file, layout) };
        if comparison.compares_dates() && comparison.get_fingerprint_mask() == u64::MAX {
            comparison.fetch_stored_rows(load, index, |row_index| !is_omitted[row_index]).await?;
            let summary = comparison.match_corrections(load, is_omitted, &mut pair_count).await?;
            if summary.is_some() {
                return Ok(summary);
            }
        }
    }
    Ok(None)
}

impl Comparison<'_> {
    async fn match_corrections<L: FileLoad>(
        &mut self,
        load: &mut L,
        is_omitted: &[bool],
        pair_count: &mut usize,
    ) -> Result<Option<MatchSummary>, L::Error> {
        self.stored_rows.sort_by_date();
        let mut stored_rows = replace(&mut self.stored_rows, StoredRows::new(Vec::new()));
        let groups = stored_rows.get_all_rows().chunk_by(|left, right| left.date == right.date);
        let mut rows_by_date = FxHashMap::from_iter(groups.map(|rows| (rows[0].date, rows)));
        rows_by_date.remove(&NULL_DATE);
        if rows_by_date.is_empty() {
            return Ok(None);
        }
        let (mut corrections, mut repeated_hashes) = (Vec::new(), FxHashSet::default());
        let (mut first_row, mut mismatch_count, key) = (0, 0, self.file.key);
        let scanning = load.scan_file(|batch| {
            let (field_hashes, mut new_rows) = (self.compute_lookup_hashes(batch), Vec::new());
            for (index, date) in list_dates(&batch.rows, &self.shared_attributes).enumerate() {
                let Some(&rows) = rows_by_date.get(&date) else { continue };
                if is_omitted[first_row + index] {
                    repeated_hashes.insert(field_hashes[index]);
                } else if field_hashes[index] != 0 && *pair_count + rows.len() <= MAX_PAIR_COUNT {
                    *pair_count += rows.len();
                    new_rows.push((index, rows));
                }
            }
            first_row += batch.rows.row_count;
            let detail_hashes = self.compute_detail_hashes(&batch.rows, &field_hashes);
            let results = (new_rows.into_par_iter())
                .map(|(index, rows)| (index, find_candidates(key, batch, index, rows)));
            for (index, candidates) in results.collect::<Vec<_>>() {
                mismatch_count += candidates.mismatch_count;
                if let (1, Some(row)) = (candidates.match_count, candidates.last_match)
                    && row.detail_hash != detail_hashes[index]
                {
                    let summary = MatchSummary {
                        row_count: 1,
                        first_position: batch.positions[index],
                        latest_stored_row: row.row_index.into(),
                    };
                    corrections.push((field_hashes[index], summary));
                }
            }
        });
        scanning.await?;
        // A stored row that the file also repeats is not corrected by it.
        corrections.retain(|(field_hash, _)| !repeated_hashes.contains(field_hash));
        // Of the pairs with equal identifiers, one in 65,536 agrees in the other bits by chance.
        let is_significant = mismatch_count <= MAX_CANDIDATE_COUNT * corrections.len();
        let summaries = corrections.into_iter().map(|(_, summary)| summary);
        Ok(summaries.reduce(MatchSummary::merge).filter(|_| is_significant))
    }
}

/// Compares the row of `batch` at `index` with `rows`, whose `lookup_hash` is their fingerprint.
fn find_candidates<'a>(
    key: FingerprintKey,
    batch: &SourceBatch,
    index: usize,
    rows: &'a [StoredRow],
) -> Candidates<'a> {
    let mut candidates = Candidates::default();
    for row in rows {
        let (mut is_match, mut has_same_identifiers) = (false, false);
        for sums in &batch.legacy_sums {
            let fingerprint = sums[index].compute_fingerprint(key, row.stored_values_hash);
            is_match |= fingerprint == row.lookup_hash;
            has_same_identifiers |= (fingerprint ^ row.lookup_hash) & IDENTIFIER_MASK == 0;
        }
        if is_match {
            candidates.match_count += 1;
            candidates.last_match = Some(row);
        } else if has_same_identifiers {
            candidates.mismatch_count += 1;
        }
    }
    candidates
}
