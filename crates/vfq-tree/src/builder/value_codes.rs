//! Numbers the raw values of one attribute, so that any function of them is a table lookup.

use std::sync::Arc;

use rustc_hash::FxHashMap;
use vfq_core::rows::{Column, NULL_INTEGER};
use vfq_core::schema::MAX_MAGNITUDE;
use vfq_core::value::Value;

use super::selection::Selection;

const MIN_INTEGER_ENTRIES: usize = 1 << 8;
/// Amounts of up to 1,300.00 fit without collisions, in a table that fits the second-level cache.
const MAX_INTEGER_ENTRIES: usize = 1 << 17;
const NO_CODE: u32 = u32::MAX;

/// Gives values consecutive codes, in order of appearance. A rare integer can get several.
#[derive(Default)]
pub(super) struct ValueCodes {
    table: CodeTable,
    /// The dictionary of the latest text column.
    dictionary: Arc<[Value]>,
    /// The code of each entry of `dictionary`, or `NO_CODE` if no row has used it.
    entry_codes: Vec<u32>,
    /// A direct-mapped cache of tags and codes. No value has the tag 0.
    integer_entries: Vec<[u32; 2]>,
    /// The number of evictions from `integer_entries` since it last grew.
    eviction_count: usize,
}

#[derive(Default)]
struct CodeTable {
    values: Vec<Value>,
    text_codes: FxHashMap<Value, u32>,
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

    fn encode_integers(&mut self, values: &[i64]) -> Vec<u32> {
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
        self.text_codes.get(value).copied().unwrap_or_else(|| {
            let code = self.values.len() as u32;
            self.values.push(value.clone());
            self.text_codes.insert(value.clone(), code);
            code
        })
    }

    #[cold]
    fn add_integer(&mut self, raw: i64) -> u32 {
        self.values.push(if raw == NULL_INTEGER { Value::Null } else { raw.into() });
        self.values.len() as u32 - 1
    }
}
