//! Numbers the raw values of one attribute, so that any function of them is a table lookup.

use std::hint::select_unpredictable;
use std::sync::Arc;

use multiversion::multiversion;
use rustc_hash::FxHashMap;
use vfq_core::schema::MAX_MAGNITUDE;
use vfq_core::value::Value;
use vfq_rows::{Column, NULL_INTEGER};

use super::selection::Selection;

const MIN_INTEGER_ENTRIES: usize = 1 << 8;
/// Amounts of up to 1,300.00 fit without collisions, in a table that fits the second-level cache.
const MAX_INTEGER_ENTRIES: usize = 1 << 17;
/// Windows are opened only while they keep the number of codes within this limit.
const MAX_WINDOW_CODES: usize = 1 << 15;
const NO_CODE: u32 = u32::MAX;

/// Gives values consecutive codes. An integer can get several, and a code can be unused.
#[derive(Default)]
pub(super) struct ValueCodes {
    table: CodeTable,
    /// The dictionary of the latest text column.
    dictionary: Arc<[Value]>,
    /// The code of each entry of `dictionary`, or `NO_CODE` if no row has used it.
    entry_codes: Vec<u32>,
    window: Option<Window>,
    /// For the integers of wide ranges, a direct-mapped cache of tags and codes.
    /// No value has the tag 0.
    integer_entries: Vec<[u32; 2]>,
    /// The number of evictions from `integer_entries` since it last grew.
    eviction_count: usize,
}

#[derive(Default)]
struct CodeTable {
    values: Vec<Value>,
    /// The codes of NULL and of the texts that fit a word, which compare much faster.
    short_text_codes: FxHashMap<u64, u32>,
    long_text_codes: FxHashMap<Value, u32>,
}

/// A range of integers whose codes are consecutive, and follow a code of NULL.
#[derive(Clone, Copy)]
struct Window {
    min: i64,
    max: i64,
    null_code: u32,
}

impl ValueCodes {
    /// Returns the value of each code.
    pub fn values(&self) -> &[Value] {
        &self.table.values
    }

    /// Returns the codes of the `rows` of `column`, which are counted from `first_row`. A missing
    /// `column` is NULL in every row.
    pub fn encode_rows(
        &mut self,
        column: Option<&Column>,
        first_row: usize,
        rows: &Selection,
    ) -> Vec<u32> {
        match column {
            None => vec![self.table.intern_text(&Value::Null); rows.row_count()],
            Some(Column::Texts { dictionary, indexes }) => {
                if !Arc::ptr_eq(&self.dictionary, dictionary) {
                    let is_dense =
                        matches!(rows, Selection::Range(_)) && dictionary.len() <= indexes.len();
                    self.replace_dictionary(dictionary, is_dense);
                }
                self.encode_texts(&rows.select_values(&indexes[first_row..]))
            }
            Some(Column::Integers(values)) => {
                self.encode_integers(&rows.select_values(&values[first_row..]))
            }
        }
    }

    /// If `is_dense`, the rows will use most entries, and one loop over them all is much faster
    /// than a mispredicted branch and a cache miss for each.
    fn replace_dictionary(&mut self, dictionary: &Arc<[Value]>, is_dense: bool) {
        self.dictionary = dictionary.clone();
        self.entry_codes = match is_dense {
            true => dictionary.iter().map(|value| self.table.intern_text(value)).collect(),
            false => vec![NO_CODE; dictionary.len()],
        };
    }

    fn encode_texts(&mut self, indexes: &[u32]) -> Vec<u32> {
        if self.entry_codes.len() <= 8 && self.entry_codes.iter().all(|&code| code < 16) {
            return select_nibbles(
                self.entry_codes.iter().rfold(0, |word, code| word << 4 | code),
                indexes,
            );
        }
        let (entry_codes, mut codes) = (self.entry_codes.as_mut_slice(), vec![0; indexes.len()]);
        for (code, &index) in codes.iter_mut().zip(indexes) {
            let entry_code = &mut entry_codes[index as usize];
            if *entry_code == NO_CODE {
                std::hint::cold_path();
                *entry_code = self.table.intern_text(&self.dictionary[index as usize]);
            }
            *code = *entry_code;
        }
        codes
    }

    /// Returns a window that holds `values`, unless it would be wider than they are many.
    fn open_window(&mut self, values: &[i64]) -> Option<Window> {
        let (mut min, mut max) = find_range(values)?;
        if let Some(window) = self.window {
            if window.min <= min && max <= window.max {
                return Some(window);
            }
            (min, max) = (min.min(window.min), max.max(window.max));
        }
        let free_code_count = MAX_WINDOW_CODES.saturating_sub(self.table.values.len());
        if max - min >= values.len().min(free_code_count) as i64 {
            return None;
        }
        let null_code = self.table.add_integer(NULL_INTEGER);
        self.table.values.extend((min..=max).map(Value::Integer));
        Some(*self.window.insert(Window { min, max, null_code }))
    }

    fn encode_integers(&mut self, values: &[i64]) -> Vec<u32> {
        if let Some(window) = self.open_window(values) {
            return encode_in_window(window, values);
        }
        let entry_count = self.integer_entries.len();
        if self.eviction_count >= entry_count && entry_count < MAX_INTEGER_ENTRIES {
            let entry_count = (4 * entry_count).clamp(MIN_INTEGER_ENTRIES, MAX_INTEGER_ENTRIES);
            (self.integer_entries, self.eviction_count) = (vec![[0; 2]; entry_count], 0);
        }
        let (entries, mut codes) = (self.integer_entries.as_mut_slice(), vec![0; values.len()]);
        let index_mask = entries.len().checked_sub(1).expect("the cache has grown at least once");
        for (code, &raw) in codes.iter_mut().zip(values) {
            // NULL becomes the value just below every attribute's range.
            let key = (raw.max(-MAX_MAGNITUDE - 1) + 2 * MAX_MAGNITUDE) as u64;
            let tag = (key / MIN_INTEGER_ENTRIES as u64) as u32;
            let [entry_tag, entry_code] = &mut entries[key as usize & index_mask];
            if *entry_tag != tag {
                self.eviction_count += usize::from(*entry_tag != 0);
                (*entry_tag, *entry_code) = (tag, self.table.add_integer(raw));
            }
            *code = *entry_code;
        }
        codes
    }
}

impl CodeTable {
    fn intern_text(&mut self, value: &Value) -> u32 {
        let add_value = || {
            self.values.push(value.clone());
            self.values.len() as u32 - 1
        };
        match pack_short_text(value.as_text().unwrap_or_default().as_bytes()) {
            Some(word) => *self.short_text_codes.entry(word).or_insert_with(add_value),
            None => *self.long_text_codes.entry(value.clone()).or_insert_with(add_value),
        }
    }

    #[cold]
    fn add_integer(&mut self, raw: i64) -> u32 {
        self.values.push(if raw == NULL_INTEGER { Value::Null } else { raw.into() });
        self.values.len() as u32 - 1
    }
}

/// Returns `text` as a little-endian word, if it fits. A valid text is not empty and has no zero
/// byte, so each word stands for one value.
fn pack_short_text(text: &[u8]) -> Option<u64> {
    let (Some(&head), Some(&tail)) = (text.first_chunk(), text.last_chunk()) else {
        return Some(text.iter().rfold(0, |word, &byte| word << 8 | u64::from(byte)));
    };
    // Two overlapping loads need no branch on the length of a typical code.
    let [head, tail] = [head, tail].map(|bytes| u64::from(u32::from_le_bytes(bytes)));
    (text.len() <= size_of::<u64>()).then(|| head | tail << (8 * (text.len() - size_of::<u32>())))
}

/// Returns the least and the greatest of the `values` that are not NULL.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn find_range(values: &[i64]) -> Option<(i64, i64)> {
    let (mut below_min, mut max) = (i64::MAX, NULL_INTEGER);
    for &value in values {
        // NULL wraps to the greatest integer.
        (below_min, max) = (below_min.min(value.wrapping_sub(1)), max.max(value));
    }
    Some((below_min.checked_add(1)?, max))
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn encode_in_window(window: Window, values: &[i64]) -> Vec<u32> {
    let mut codes = vec![0; values.len()];
    for (code, &value) in codes.iter_mut().zip(values) {
        let offset = value.wrapping_sub(window.min - 1) as u32;
        *code = window.null_code + select_unpredictable(value == NULL_INTEGER, 0, offset);
    }
    codes
}

/// Returns the 4-bit field of `word` at each of `indexes`.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn select_nibbles(word: u32, indexes: &[u32]) -> Vec<u32> {
    let mut nibbles = vec![0; indexes.len()];
    for (nibble, &index) in nibbles.iter_mut().zip(indexes) {
        *nibble = word >> (index % 8 * 4) & 0xf;
    }
    nibbles
}
