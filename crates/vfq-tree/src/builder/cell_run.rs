//! Sorted cells with packed keys: the state of a view between two segments.

use std::sync::Arc;

use vfq_core::tree_format::KeySpace;

use super::key_column::KeyDictionary;
use super::planes::count_bits_below;
use crate::cells::Cells;

/// The bits of a row's index in its segment.
pub(super) const ROW_INDEX_BITS: u32 = 23;
/// A key of at most this size is one word, which has room for a row index during a sort.
const MAX_PACKED_KEY_BITS: u32 = u64::BITS - ROW_INDEX_BITS;

/// Cells with distinct keys, in ascending order.
pub(super) struct CellRun {
    pub format: KeyFormat,
    pub field_count: usize,
    /// The words of each cell's key.
    pub keys: Vec<u64>,
    /// The fields of each cell.
    pub fields: Vec<i64>,
}

/// Represents a key by its rank in each dimension, such that the words order as the keys do.
pub(super) struct KeyFormat {
    /// One for each dimension.
    pub fields: Vec<RankField>,
    /// The total size of the fields.
    pub bit_count: u32,
    /// One, or in the rare case that the fields do not fit, one for each dimension.
    pub word_count: usize,
}

/// The bits of a key that hold its rank in `dictionary`.
pub(super) struct RankField {
    dictionary: Arc<KeyDictionary>,
    pub word_index: usize,
    pub shift: u32,
    mask: u64,
}

impl KeyFormat {
    pub fn new(dictionaries: Vec<Arc<KeyDictionary>>) -> Self {
        let count_bits = |dictionary: &Arc<KeyDictionary>| count_bits_below(dictionary.key_count());
        let bit_count = dictionaries.iter().map(count_bits).sum();
        let word_count = if bit_count <= MAX_PACKED_KEY_BITS { 1 } else { dictionaries.len() };
        let mut lower_bit_count = bit_count;
        let create_field = |(index, dictionary)| {
            lower_bit_count -= count_bits(&dictionary);
            let (word_index, shift) =
                if word_count == 1 { (0, lower_bit_count) } else { (index, 0) };
            RankField { mask: (1 << count_bits(&dictionary)) - 1, dictionary, word_index, shift }
        };
        let fields = dictionaries.into_iter().enumerate().map(create_field).collect();
        Self { fields, bit_count, word_count }
    }
}

impl RankField {
    #[inline]
    fn get_rank(&self, key: &[u64]) -> usize {
        (key[self.word_index] >> self.shift & self.mask) as usize
    }
}

impl CellRun {
    pub fn cell_count(&self) -> usize {
        self.fields.len() / self.field_count
    }

    pub fn size_bytes(&self) -> usize {
        size_of_val(self.keys.as_slice()) + size_of_val(self.fields.as_slice())
    }

    /// Returns the share of the cells that have a single row.
    pub fn compute_singleton_share(&self) -> f64 {
        let counts = self.fields.iter().step_by(self.field_count);
        counts.filter(|&&count| count == 1).count() as f64 / self.cell_count() as f64
    }

    /// Adds the cells of a `later` segment.
    pub fn merge(mut self, later: Self) -> Self {
        self.translate_keys(&later.format);
        // Constant arguments let the compiler specialize the loop for the most common views.
        let (keys, fields) = match (later.format.word_count, later.field_count) {
            (1, 1) => merge_cells(&self, &later, 1, 1),
            (1, 3) => merge_cells(&self, &later, 1, 3),
            (word_count, field_count) => merge_cells(&self, &later, word_count, field_count),
        };
        Self { keys, fields, ..later }
    }

    /// Replaces the ranks with coordinates in `space`.
    pub fn into_cells(self, space: &KeySpace) -> Cells {
        let (mut cells, keys) =
            (Cells::new(space, self.fields), self.keys.chunks_exact(self.format.word_count));
        let axes = self.format.fields.iter().flat_map(|field| {
            field.dictionary.coordinates.iter().map(move |coordinates| (field, coordinates))
        });
        for (axis, (field, coordinates)) in axes.enumerate() {
            cells.set_coordinates(axis, keys.clone().map(|key| coordinates[field.get_rank(key)]));
        }
        cells
    }

    /// Rewrites `keys` in the `later` format of the same view. Their order does not change.
    fn translate_keys(&mut self, later: &KeyFormat) {
        let field_pairs = self.format.fields.iter().zip(&later.fields);
        if field_pairs.clone().all(|(old, new)| Arc::ptr_eq(&old.dictionary, &new.dictionary)) {
            return;
        }
        let mut keys = vec![0; self.cell_count() * later.word_count];
        for (old, new) in field_pairs {
            let ranks = old.dictionary.translate_ranks(&new.dictionary);
            let old_keys = self.keys.chunks_exact(self.format.word_count);
            for (key, old_key) in keys.chunks_exact_mut(later.word_count).zip(old_keys) {
                key[new.word_index] |= u64::from(ranks[old.get_rank(old_key)]) << new.shift;
            }
        }
        self.keys = keys;
    }
}

/// Returns the keys and the fields of the union of two runs. No branch depends on their order.
#[inline(always)]
fn merge_cells(
    left: &CellRun,
    right: &CellRun,
    word_count: usize,
    field_count: usize,
) -> (Vec<u64>, Vec<i64>) {
    let mut keys = Vec::with_capacity(left.keys.len() + right.keys.len());
    let mut fields = Vec::with_capacity(left.fields.len() + right.fields.len());
    let (mut left_index, mut right_index) = (0, 0);
    let (left_count, right_count) = (left.cell_count(), right.cell_count());
    while left_index < left_count && right_index < right_count {
        let left_key = &left.keys[left_index * word_count..][..word_count];
        let right_key = &right.keys[right_index * word_count..][..word_count];
        let differs = |&index: &usize| left_key[index] != right_key[index];
        let deciding_index = (0..word_count - 1).find(differs).unwrap_or(word_count - 1);
        let (left_word, right_word) = (left_key[deciding_index], right_key[deciding_index]);
        let (uses_left, uses_right) = (left_word <= right_word, right_word <= left_word);
        keys.extend_from_slice(std::hint::select_unpredictable(uses_left, left_key, right_key));
        let left_fields = &left.fields[left_index * field_count..][..field_count];
        let right_fields = &right.fields[right_index * field_count..][..field_count];
        for (left_field, right_field) in left_fields.iter().zip(right_fields) {
            fields.push(left_field * i64::from(uses_left) + right_field * i64::from(uses_right));
        }
        left_index += usize::from(uses_left);
        right_index += usize::from(uses_right);
    }
    for (run, index) in [(left, left_index), (right, right_index)] {
        keys.extend_from_slice(&run.keys[index * word_count..]);
        fields.extend_from_slice(&run.fields[index * field_count..]);
    }
    (keys, fields)
}
