//! Maps the raw values of one dimension to small identifiers of their keys.

use std::sync::Arc;

use vfq_core::interner::TupleInterner;
use vfq_core::level::Level;
use vfq_core::rows::{Column, NULL_INTEGER, RowBatch};
use vfq_core::tree_format::{KeySpace, encode_key};
use vfq_core::value::Value;
use vfq_core::view::{Dimension, View};

/// Ten years of days fit the integer cache without collisions.
const MAX_CACHE_ENTRIES: usize = 4096;
/// A dimension with buckets of at least this width is expected to have many raw values.
const MIN_WIDE_BUCKET: i64 = 100;
/// Marks an unused cache entry. It is neither NULL nor within the range of any attribute.
const UNUSED_INTEGER: i64 = i64::MAX;

/// Numbers the distinct keys of one dimension in order of appearance.
pub(super) struct KeyDictionary {
    dimension: usize,
    keys: TupleInterner,
    /// A direct-mapped cache from raw integers to identifiers.
    integer_cache: Vec<(i64, u32)>,
    text_cache: DictionaryCache,
}

/// Remembers the result of a function for each used entry of the latest text dictionary.
#[derive(Default)]
pub(super) struct DictionaryCache {
    dictionary: Arc<[Value]>,
    /// One more than each result, or 0 if it has not been computed.
    entries: Vec<u32>,
}

impl KeyDictionary {
    pub fn new(space: &KeySpace, dimension: usize) -> Self {
        let keys = TupleInterner::new(space.find_axes(dimension).len());
        Self { dimension, keys, integer_cache: Vec::new(), text_cache: DictionaryCache::default() }
    }

    pub fn key_count(&self) -> usize {
        self.keys.tuple_count()
    }

    pub fn size_bytes(&self) -> usize {
        self.keys.size_bytes()
    }

    /// Returns the words of the key with identifier `id`.
    #[inline]
    pub fn get_key(&self, id: u32) -> &[u64] {
        self.keys.get_tuple(id as usize)
    }

    /// Returns the identifier of each row's key.
    pub fn map_rows(&mut self, view: &View, rows: &RowBatch) -> Vec<u32> {
        let Dimension { attribute, level } = view.definition.dimensions[self.dimension];
        let mut words = Vec::new();
        let mut intern_value = |raw: &Value| {
            words.clear();
            let is_valid = encode_key(&view.domains[self.dimension], &level.apply(raw), &mut words);
            assert!(is_valid, "{raw:?} is outside the range of attribute {attribute}");
            self.keys.intern(&words) as u32
        };
        match rows.columns.get(&attribute) {
            None => vec![intern_value(&Value::Null); rows.row_count],
            Some(Column::Texts { dictionary, indexes }) => {
                self.text_cache.map_indexes(dictionary, indexes.iter().copied(), intern_value)
            }
            Some(Column::Integers(values)) => {
                let (cache, values) = (&mut self.integer_cache, values.iter().copied());
                match level {
                    // The cache cannot hold all raw values, so it holds one for each bucket.
                    Level::Bucket(width @ MIN_WIDE_BUCKET..) => {
                        let round_down = |raw: i64| {
                            std::hint::select_unpredictable(
                                raw == NULL_INTEGER,
                                raw,
                                raw.wrapping_sub(raw.rem_euclid(width)),
                            )
                        };
                        map_integers(cache, values.map(round_down), intern_value)
                    }
                    _ => map_integers(cache, values, intern_value),
                }
            }
        }
    }

    /// Returns the identifiers in ascending order of their keys.
    pub fn sort_ids(&self) -> Vec<u32> {
        let mut ids: Vec<_> = (0..self.key_count() as u32).collect();
        ids.sort_unstable_by_key(|&id| self.get_key(id));
        ids
    }
}

impl DictionaryCache {
    /// Returns `compute(&dictionary[index])` for each of `indexes`.
    pub fn map_indexes(
        &mut self,
        dictionary: &Arc<[Value]>,
        indexes: impl Iterator<Item = u32>,
        mut compute: impl FnMut(&Value) -> u32,
    ) -> Vec<u32> {
        if !Arc::ptr_eq(&self.dictionary, dictionary) {
            *self = Self { dictionary: dictionary.clone(), entries: vec![0; dictionary.len()] };
        }
        let entries = self.entries.as_mut_slice();
        let map_index = |index: u32| {
            let entry = &mut entries[index as usize];
            if *entry == 0 {
                std::hint::cold_path();
                *entry = compute(&dictionary[index as usize]) + 1;
            }
            *entry - 1
        };
        indexes.map(map_index).collect()
    }
}

/// Returns `compute` of each of `values`, through a `cache` that is sized to the batch.
fn map_integers(
    cache: &mut Vec<(i64, u32)>,
    values: impl ExactSizeIterator<Item = i64>,
    mut compute: impl FnMut(&Value) -> u32,
) -> Vec<u32> {
    let entry_count = values.len().next_power_of_two().clamp(cache.len(), MAX_CACHE_ENTRIES);
    cache.resize(entry_count, (UNUSED_INTEGER, 0));
    let cache = cache.as_mut_slice();
    let map_value = |raw: i64| {
        // Negative values move down by one entry, so that NULL does not evict 0.
        let entry = &mut cache[raw.wrapping_add(raw >> 63) as usize & (entry_count - 1)];
        if entry.0 != raw {
            std::hint::cold_path();
            *entry = (raw, compute(&if raw == NULL_INTEGER { Value::Null } else { raw.into() }));
        }
        entry.1
    };
    values.map(map_value).collect()
}
