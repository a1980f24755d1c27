//! The stored rows that a file may repeat, as a multiset from which each match removes one.

use rayon::prelude::*;
use rustc_hash::{FxHashMap, FxHashSet};

use crate::fingerprint::SPELLING_MASK;

/// Replaces the `row_index` of a row that has been matched.
const MATCHED: u32 = u32::MAX;
/// Each step reduces the error of an estimated index to about its square root.
const INTERPOLATION_STEP_COUNT: usize = 4;
/// The number of items on each side of an estimated index that are searched first.
const SEARCH_RADIUS: usize = 16;

/// What a comparison needs of one stored row.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct StoredRow {
    /// The hash by which a row of the file finds this one.
    pub lookup_hash: u64,
    /// The hash that tells whether the two rows are the same in every compared respect.
    pub detail_hash: u64,
    /// The hash of the values as they are stored, if the comparison needs it.
    pub stored_values_hash: u64,
    pub date: i32,
    pub row_index: u32,
}

/// Rows in ascending order. Among equal ones, those that have been matched come first.
pub struct StoredRows(Vec<StoredRow>);

impl StoredRows {
    pub fn new(mut rows: Vec<StoredRow>) -> Self {
        rows.par_sort_unstable();
        Self(rows)
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Returns the index from which [`Self::take_row`] can search for each of `lookup_hashes`.
    pub fn find_start_indexes(&self, lookup_hashes: &[u64]) -> Vec<usize> {
        let find_start = |&hash: &u64| count_lower_hashes(&self.0, hash, |row| row.lookup_hash);
        lookup_hashes.par_iter().with_min_len(1024).map(find_start).collect()
    }

    /// Matches a row that has `lookup_hash`, and `detail_hash` if that is given. Between calls with
    /// and without `detail_hash`, [`Self::remove_matched_rows`] must run.
    pub fn take_row(
        &mut self,
        start_index: usize,
        lookup_hash: u64,
        detail_hash: Option<u64>,
    ) -> Option<StoredRow> {
        let compare = |row: &StoredRow| {
            (row.lookup_hash, detail_hash.and(Some(row.detail_hash)), row.row_index != MATCHED)
                .cmp(&(lookup_hash, detail_hash, true))
        };
        let rows = &mut self.0[start_index..];
        let index = match compare(rows.first()?).is_lt() {
            true => rows.partition_point(|row| compare(row).is_lt()),
            false => 0,
        };
        rows.get_mut(index).filter(|row| compare(row).is_eq()).map(mark_matched)
    }

    /// Whether any row, even a matched one, has the hashes that [`Self::take_respelled_row`] needs.
    pub fn has_respelled_row(
        &self,
        start_index: usize,
        lookup_hash: u64,
        detail_hash: u64,
    ) -> bool {
        let rows = &self.0[start_index..];
        let get_hashes = |row: &StoredRow| (row.lookup_hash, row.detail_hash | SPELLING_MASK);
        let hashes = (lookup_hash, detail_hash | SPELLING_MASK);
        rows.first().is_some_and(|row| row.lookup_hash == lookup_hash)
            && rows.binary_search_by_key(&hashes, get_hashes).is_ok()
    }

    /// Like [`Self::take_row`], but ignores the bits of `detail_hash` under [`SPELLING_MASK`].
    pub fn take_respelled_row(
        &mut self,
        start_index: usize,
        lookup_hash: u64,
        detail_hash: u64,
    ) -> Option<StoredRow> {
        self.0.get(start_index).filter(|row| row.lookup_hash == lookup_hash)?;
        let get_hashes = |row: &StoredRow| (row.lookup_hash, row.detail_hash);
        let mut min_detail = detail_hash & !SPELLING_MASK;
        loop {
            let rows = &self.0[start_index..];
            let index = rows.partition_point(|row| get_hashes(row) < (lookup_hash, min_detail));
            let (_, detail) = (rows.get(index).map(get_hashes))
                .filter(|&hashes| hashes <= (lookup_hash, detail_hash | SPELLING_MASK))?;
            if let Some(row) = self.take_row(start_index + index, lookup_hash, Some(detail)) {
                return Some(row);
            }
            min_detail = detail.checked_add(1)?;
        }
    }

    /// Removes the rows that share their lookup hash with another one.
    pub fn retain_unique_rows(&mut self) {
        let groups = self.0.chunk_by_mut(|left, right| left.lookup_hash == right.lookup_hash);
        groups.filter(|group| group.len() > 1).flatten().for_each(|row| _ = mark_matched(row));
        self.remove_matched_rows();
    }

    pub fn remove_matched_rows(&mut self) {
        self.0.retain(|row| row.row_index != MATCHED);
    }

    pub fn remove_rows(&mut self, row_indexes: &FxHashSet<u32>) {
        self.0.retain(|row| !row_indexes.contains(&row.row_index));
    }

    pub fn get_all_rows(&mut self) -> &mut [StoredRow] {
        &mut self.0
    }

    /// Sorts the rows for [`Self::get_rows_of_date`], after which [`Self::take_row`] is invalid.
    pub fn sort_by_date(&mut self) {
        self.0.par_sort_by_key(|row| row.date);
    }

    pub fn get_rows_of_date(&mut self, date: i32) -> &mut [StoredRow] {
        let start = self.0.partition_point(|row| row.date < date);
        let end = self.0.partition_point(|row| row.date <= date);
        &mut self.0[start..end]
    }

    /// Returns the index of an unmatched row for each date that has one.
    pub fn list_unmatched_dates(&self) -> FxHashMap<i32, u32> {
        let rows = self.0.iter().filter(|row| row.row_index != MATCHED);
        rows.map(|row| (row.date, row.row_index)).collect()
    }
}

/// Matches the first unmatched one of `rows` that satisfies `predicate`.
pub fn take_first_row(
    rows: &mut [StoredRow],
    predicate: impl Fn(&StoredRow) -> bool + Sync,
) -> Option<StoredRow> {
    let rows = rows.par_iter_mut().with_min_len(1024);
    rows.find_first(|row| row.row_index != MATCHED && predicate(row)).map(mark_matched)
}

/// Returns the number of sorted `items` whose hash is below `hash`. Hashes are uniform, so
/// interpolation finds it with a few cache misses, where a binary search takes about 20.
pub fn count_lower_hashes<T>(items: &[T], hash: u64, get_hash: impl Fn(&T) -> u64) -> usize {
    let Some(last_index) = items.len().checked_sub(1) else { return 0 };
    let index = (0..INTERPOLATION_STEP_COUNT).fold(0_usize, |index, _| {
        let difference = i128::from(hash) - i128::from(get_hash(&items[index]));
        let distance = (difference * items.len() as i128) >> u64::BITS;
        index.saturating_add_signed(distance as isize).min(last_index)
    });
    let is_lower = |item: &T| get_hash(item) < hash;
    let start = index.saturating_sub(SEARCH_RADIUS);
    let window = &items[start..items.len().min(index + SEARCH_RADIUS)];
    match window.partition_point(is_lower) {
        count if count > 0 && count < window.len() => start + count,
        _ => items.partition_point(is_lower),
    }
}

fn mark_matched(row: &mut StoredRow) -> StoredRow {
    StoredRow { row_index: std::mem::replace(&mut row.row_index, MATCHED), ..*row }
}
