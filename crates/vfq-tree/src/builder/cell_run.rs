//! Sorted cells whose keys are ranks in the dictionaries of a segment.

use std::ops::Range;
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
#[derive(Clone)]
pub(super) struct KeyFormat {
    /// One for each dimension.
    pub fields: Arc<[RankField]>,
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

    /// Returns, for each dimension, the table from this format's ranks to those of a `later` format
    /// of the same view. Returns `None` if the formats are equal.
    pub fn translate_ranks(&self, later: &Self) -> Option<Vec<Vec<u32>>> {
        let pairs = self
            .fields
            .iter()
            .zip(&*later.fields)
            .map(|(old, new)| (&old.dictionary, &new.dictionary));
        let has_new_keys = pairs.clone().any(|(old, new)| !Arc::ptr_eq(old, new));
        has_new_keys.then(|| pairs.map(|(old, new)| old.translate_ranks(new)).collect())
    }
}

impl RankField {
    #[inline]
    fn get_rank(&self, key: &[u64]) -> usize {
        (key[self.word_index] >> self.shift & self.mask) as usize
    }
}

impl CellRun {
    pub fn empty(format: KeyFormat, field_count: usize) -> Self {
        Self { format, field_count, keys: Vec::new(), fields: Vec::new() }
    }

    pub fn cell_count(&self) -> usize {
        self.fields.len() / self.field_count
    }

    pub fn cell_size_bytes(&self) -> usize {
        (self.format.word_count + self.field_count) * size_of::<u64>()
    }

    pub fn size_bytes(&self) -> usize {
        self.cell_count() * self.cell_size_bytes()
    }

    pub fn get_key(&self, index: usize) -> &[u64] {
        &self.keys[index * self.format.word_count..][..self.format.word_count]
    }

    /// Appends the `range` of `other`, which has the same format and higher keys.
    pub fn append_cells(&mut self, other: &Self, Range { start, end }: Range<usize>) {
        let (word_count, field_count) = (self.format.word_count, self.field_count);
        self.keys.extend_from_slice(&other.keys[start * word_count..end * word_count]);
        self.fields.extend_from_slice(&other.fields[start * field_count..end * field_count]);
    }

    /// Like [`Self::append_cells`], for the union of `left` and the `range` of `right`.
    pub fn append_union(&mut self, left: &Self, right: &Self, range: Range<usize>) {
        // Constant arguments let the compiler specialize the loop for the most common views.
        match (self.format.word_count, self.field_count) {
            (1, 1) => self.merge_cells(left, right, range, 1, 1),
            (1, 3) => self.merge_cells(left, right, range, 1, 3),
            (word_count, field_count) => {
                self.merge_cells(left, right, range, word_count, field_count)
            }
        }
    }

    /// Replaces the ranks with coordinates in `space`.
    pub fn into_cells(self, space: &KeySpace) -> Cells {
        let (mut cells, keys) =
            (Cells::new(space, self.fields), self.keys.chunks_exact(self.format.word_count));
        let axes = self.format.fields.iter().flat_map(|field| {
            field.dictionary.coordinates.iter().map(move |coordinates| (field, coordinates))
        });
        for (axis, (field, coordinates)) in axes.enumerate() {
            cells.set_coordinates(
                0,
                axis,
                keys.clone().map(|key| coordinates[field.get_rank(key)]),
            );
        }
        cells
    }

    /// Rewrites the keys in a `later` format, given the result of [`KeyFormat::translate_ranks`].
    /// Their order does not change.
    pub fn translate_keys(&mut self, later: &KeyFormat, rank_tables: Option<&[Vec<u32>]>) {
        let Some(rank_tables) = rank_tables else { return };
        let mut keys = vec![0; self.cell_count() * later.word_count];
        for ((old, new), ranks) in self.format.fields.iter().zip(&*later.fields).zip(rank_tables) {
            let old_keys = self.keys.chunks_exact(self.format.word_count);
            for (key, old_key) in keys.chunks_exact_mut(later.word_count).zip(old_keys) {
                key[new.word_index] |= u64::from(ranks[old.get_rank(old_key)]) << new.shift;
            }
        }
        (self.keys, self.format) = (keys, later.clone());
    }

    /// No branch depends on the order of the keys.
    #[inline(always)]
    fn merge_cells(
        &mut self,
        left: &Self,
        right: &Self,
        range: Range<usize>,
        word_count: usize,
        field_count: usize,
    ) {
        // The compiler keeps the lengths of local vectors in registers.
        let (mut keys, mut fields) =
            (std::mem::take(&mut self.keys), std::mem::take(&mut self.fields));
        let (mut left_index, mut right_index, left_count) = (0, range.start, left.cell_count());
        while left_index < left_count && right_index < range.end {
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
                fields
                    .push(left_field * i64::from(uses_left) + right_field * i64::from(uses_right));
            }
            left_index += usize::from(uses_left);
            right_index += usize::from(uses_right);
        }
        (self.keys, self.fields) = (keys, fields);
        self.append_cells(left, left_index..left_count);
        self.append_cells(right, right_index..range.end);
    }
}
