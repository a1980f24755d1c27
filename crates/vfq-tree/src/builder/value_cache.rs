//! Memoizes a function of one attribute's raw values.

use std::sync::Arc;

use vfq_core::rows::{Column, NULL_INTEGER};
use vfq_core::schema::MAX_MAGNITUDE;
use vfq_core::value::Value;

use super::selection::Selection;

const MIN_INTEGER_ENTRIES: usize = 1 << 8;
/// Amounts of up to 1,300.00 fit without collisions, in a table that fits the second-level cache.
const MAX_INTEGER_ENTRIES: usize = 1 << 17;

/// Remembers the results of a function that is always the same.
#[derive(Default)]
pub(super) struct ValueCache<T> {
    /// The dictionary of the latest text column.
    dictionary: Arc<[Value]>,
    /// The result for each entry of `dictionary` that a row has used.
    text_results: Vec<Option<T>>,
    /// A direct-mapped cache of tags and results. No value has the tag 0.
    integer_entries: Vec<(u32, T)>,
    /// The number of evictions from `integer_entries` since it last grew.
    eviction_count: usize,
}

impl<T: Copy + Default> ValueCache<T> {
    /// Calls `store` with each of `outputs` and the result of `compute` for the matching one of the
    /// selected `rows`. A missing `column` is NULL in every row.
    #[inline]
    pub fn map_column(
        &mut self,
        column: Option<&Column>,
        rows: &Selection,
        outputs: &mut [T],
        mut compute: impl FnMut(&Value) -> T,
        store: impl Fn(&mut T, T),
    ) {
        match column {
            None => {
                let result = compute(&Value::Null);
                outputs.iter_mut().for_each(|output| store(output, result));
            }
            Some(Column::Texts { dictionary, indexes }) => self.map_texts(
                dictionary,
                &rows.select_values(indexes),
                outputs,
                &mut compute,
                store,
            ),
            Some(Column::Integers(values)) => {
                self.map_integers(&rows.select_values(values), outputs, &mut compute, store)
            }
        }
    }

    #[inline(never)]
    fn map_texts(
        &mut self,
        dictionary: &Arc<[Value]>,
        indexes: &[u32],
        outputs: &mut [T],
        compute: &mut dyn FnMut(&Value) -> T,
        store: impl Fn(&mut T, T),
    ) {
        if !Arc::ptr_eq(&self.dictionary, dictionary) {
            (self.dictionary, self.text_results) =
                (dictionary.clone(), vec![None; dictionary.len()]);
        }
        let results = self.text_results.as_mut_slice();
        for (output, &index) in outputs.iter_mut().zip(indexes) {
            let result = results[index as usize].get_or_insert_with(|| {
                std::hint::cold_path();
                compute(&dictionary[index as usize])
            });
            store(output, *result);
        }
    }

    #[inline(never)]
    fn map_integers(
        &mut self,
        values: &[i64],
        outputs: &mut [T],
        compute: &mut dyn FnMut(&Value) -> T,
        store: impl Fn(&mut T, T),
    ) {
        let entry_count = self.integer_entries.len();
        if self.eviction_count >= entry_count && entry_count < MAX_INTEGER_ENTRIES {
            let entry_count = (4 * entry_count).clamp(MIN_INTEGER_ENTRIES, MAX_INTEGER_ENTRIES);
            (self.integer_entries, self.eviction_count) =
                (vec![Default::default(); entry_count], 0);
        }
        let entries = self.integer_entries.as_mut_slice();
        let index_mask = entries.len().checked_sub(1).expect("the cache has grown at least once");
        for (output, &raw) in outputs.iter_mut().zip(values) {
            // NULL becomes the value just below every attribute's range.
            let key = (raw.max(-MAX_MAGNITUDE - 1) + 2 * MAX_MAGNITUDE) as u64;
            let tag = (key / MIN_INTEGER_ENTRIES as u64) as u32;
            let entry = &mut entries[key as usize & index_mask];
            if entry.0 != tag {
                std::hint::cold_path();
                self.eviction_count += usize::from(entry.0 != 0);
                *entry =
                    (tag, compute(&if raw == NULL_INTEGER { Value::Null } else { raw.into() }));
            }
            store(output, entry.1);
        }
    }
}
