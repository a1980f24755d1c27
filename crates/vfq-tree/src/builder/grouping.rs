//! Groups the rows of one view in one segment by key.
//!
//! While the grid of all possible keys is not much larger than the rows, each row increments its
//! slot. Otherwise the rows are sorted. Either way the cells come out in ascending order.

use std::borrow::Cow;
use std::hint::select_unpredictable;

use vfq_rows::NULL_INTEGER;

use super::CHUNK_ROWS;
use super::cell_run::{CellRun, KeyFormat, ROW_INDEX_BITS};
use super::planes::{Planes, Word};
use super::radix_sort::sort_words;
use super::selection::{Selection, list_nonzero_indexes};

/// Clearing and scanning this much of a grid takes about as long as sorting one row.
const MAX_GRID_BYTES_PER_ROW: usize = 32;
const MAX_GRID_BYTES: usize = 32 << 20;

/// The columns of the rows that a view aggregates. There is at least one row.
pub(super) struct ViewRows<'a> {
    pub row_count: usize,
    pub format: KeyFormat,
    /// For each dimension, the rank of each row's key.
    pub ranks: Vec<Cow<'a, Planes>>,
    pub measures: Vec<Cow<'a, [i64]>>,
}

/// The totals of one measure over some rows of a segment.
#[derive(Clone, Copy, Default, PartialEq)]
struct MeasureTotals {
    /// The number of rows in the low half, and of non-null values in the high half.
    counts: u64,
    sum: i64,
}

/// The words of each cell's key, and the fields of each cell.
type Groups = (Vec<u64>, Vec<i64>);

impl ViewRows<'_> {
    /// Returns the cells.
    pub fn group_by_key(self) -> CellRun {
        let KeyFormat { bit_count, word_count, .. } = self.format;
        let slot_bytes =
            if self.measures.is_empty() { size_of::<u32>() } else { size_of::<MeasureTotals>() };
        let max_grid_bytes = MAX_GRID_BYTES.min(self.row_count * MAX_GRID_BYTES_PER_ROW);
        let (keys, fields) = if word_count > 1 {
            self.group_long_keys(word_count)
        } else if bit_count <= (max_grid_bytes / slot_bytes).ilog2() {
            self.group_in_grid(1 << bit_count)
        } else if bit_count <= u32::BITS && self.measures.is_empty() {
            self.group_by_sorting(vec![0u32; self.row_count], 0, bit_count)
        } else {
            self.group_by_sorting((0..self.row_count as u64).collect(), ROW_INDEX_BITS, bit_count)
        };
        CellRun { field_count: self.field_count(), format: self.format, keys, fields }
    }

    fn field_count(&self) -> usize {
        1 + 2 * self.measures.len()
    }

    fn group_in_grid(&self, slot_count: usize) -> Groups {
        if self.measures.is_empty() {
            let (keys, counts) =
                self.fill_grid(slot_count, &vec![(); self.row_count], |count: &mut u32, ()| {
                    *count += 1
                });
            return (keys, counts.into_iter().map(i64::from).collect());
        }
        let (mut keys, mut fields, field_count) = (Vec::new(), Vec::new(), self.field_count());
        for (index, values) in self.measures.iter().enumerate() {
            let totals;
            (keys, totals) = self.fill_grid(slot_count, values, MeasureTotals::add_value);
            fields.resize(keys.len() * field_count, 0);
            for (cell, totals) in fields.chunks_exact_mut(field_count).zip(totals) {
                totals.write_fields(cell, index);
            }
        }
        (keys, fields)
    }

    /// Applies `add` to each row's slot and value. Returns the keys and contents of the used slots.
    #[inline(never)]
    fn fill_grid<S: Copy + Default + PartialEq, V: Copy>(
        &self,
        slot_count: usize,
        values: &[V],
        add: impl Fn(&mut S, V),
    ) -> (Vec<u64>, Vec<S>) {
        /// Reading several keys before the first store lets their cache misses overlap.
        const STEP: usize = 8;
        let mut slots = vec![S::default(); slot_count];
        for (index, values) in values.chunks(CHUNK_ROWS).enumerate() {
            let mut keys = vec![0u32; values.len()];
            self.insert_keys(&mut keys, index * CHUNK_ROWS, 0);
            let mut add_values = |keys: &[u32], values: &[V]| {
                keys.iter()
                    .zip(values)
                    .for_each(|(&key, &value)| add(&mut slots[key as usize], value))
            };
            let ((key_steps, last_keys), (value_steps, last_values)) =
                (keys.as_chunks::<STEP>(), values.as_chunks::<STEP>());
            key_steps
                .iter()
                .copied()
                .zip(value_steps)
                .for_each(|(keys, values)| add_values(&keys, values));
            add_values(last_keys, last_values);
        }
        let used_keys = list_nonzero_indexes(&slots).into_iter();
        used_keys.map(|key| (u64::from(key), slots[key as usize])).unzip()
    }

    /// Adds to `words` the keys of the rows from `start` on, moved left by `shift`.
    fn insert_keys<W: Word>(&self, words: &mut [W], start: usize, shift: u32) {
        for (ranks, field) in self.ranks.iter().zip(&*self.format.fields) {
            ranks.insert_numbers(words, start, shift + field.shift);
        }
    }

    /// Groups the rows, given one word for each. If there are measures, the `index_bits` low bits
    /// of a word hold the index of its row.
    fn group_by_sorting<W: Word>(
        &self,
        mut words: Vec<W>,
        index_bits: u32,
        key_bits: u32,
    ) -> Groups {
        for (index, chunk) in words.chunks_mut(CHUNK_ROWS).enumerate() {
            self.insert_keys(chunk, index * CHUNK_ROWS, index_bits);
        }
        sort_words(&mut words, index_bits, key_bits);
        let get_key = |word: W| word.into() >> index_bits;
        let changes = words.windows(2).map(|pair| get_key(pair[0]) != get_key(pair[1]));
        let last_positions = find_last_positions(changes);
        let keys = last_positions.iter().map(|&position| get_key(words[position as usize]));
        let row_indexes = words.iter().map(|&word| (word.into() % (1 << index_bits)) as usize);
        (keys.collect(), self.sum_sorted_rows(row_indexes, &last_positions))
    }

    fn group_long_keys(&self, word_count: usize) -> Groups {
        let mut words = vec![0u32; self.row_count * word_count];
        for (word_index, ranks) in self.ranks.iter().enumerate() {
            let ranks = ranks.select_numbers(&Selection::Range(0..self.row_count));
            words
                .chunks_exact_mut(word_count)
                .zip(ranks)
                .for_each(|(key, rank)| key[word_index] = rank);
        }
        let get_key = |row_index: usize| &words[row_index * word_count..][..word_count];
        let mut order: Vec<_> = (0..self.row_count).collect();
        order.sort_unstable_by_key(|&row_index| get_key(row_index));
        let last_positions =
            find_last_positions(order.windows(2).map(|pair| get_key(pair[0]) != get_key(pair[1])));
        let keys = last_positions.iter().flat_map(|&position| get_key(order[position as usize]));
        let fields = self.sum_sorted_rows(order.iter().copied(), &last_positions);
        (keys.map(|&rank| rank.into()).collect(), fields)
    }

    /// Returns the fields of the cells that end at `last_positions` among the sorted `row_indexes`.
    fn sum_sorted_rows(
        &self,
        row_indexes: impl Iterator<Item = usize> + Clone,
        last_positions: &[u32],
    ) -> Vec<i64> {
        let field_count = self.field_count();
        // Each cell first gets the running totals at its last row, which needs no branch.
        let mut fields = vec![0; last_positions.len() * field_count];
        for (cell, &position) in fields.chunks_exact_mut(field_count).zip(last_positions) {
            cell[0] = i64::from(position) + 1;
        }
        for (index, values) in self.measures.iter().enumerate() {
            let values: Vec<_> = row_indexes.clone().map(|row_index| values[row_index]).collect();
            let mut cells = fields.chunks_exact_mut(field_count).zip(last_positions).peekable();
            let mut totals = MeasureTotals::default();
            for (chunk_index, chunk) in values.chunks(CHUNK_ROWS).enumerate() {
                let running: Vec<_> = chunk
                    .iter()
                    .map(|&value| {
                        totals.add_value(value);
                        totals
                    })
                    .collect();
                while let Some((cell, &position)) =
                    cells.next_if(|(_, position)| **position as usize / CHUNK_ROWS == chunk_index)
                {
                    running[position as usize % CHUNK_ROWS].write_fields(cell, index);
                }
            }
        }
        (field_count..fields.len())
            .rev()
            .for_each(|index| fields[index] -= fields[index - field_count]);
        fields
    }
}

impl MeasureTotals {
    #[inline]
    fn add_value(&mut self, value: i64) {
        self.counts += select_unpredictable(value != NULL_INTEGER, 1 << 32 | 1, 1);
        self.sum += select_unpredictable(value != NULL_INTEGER, value, 0);
    }

    /// Writes the count of a `cell`, and the fields of its measure with `index`.
    #[inline]
    fn write_fields(self, cell: &mut [i64], index: usize) {
        cell[0] = i64::from(self.counts as u32);
        cell[1 + 2 * index..][..2].copy_from_slice(&[(self.counts >> 32) as i64, self.sum]);
    }
}

/// Returns the position of each cell's last row, given whether each row differs from the next.
fn find_last_positions(changes: impl Iterator<Item = bool>) -> Vec<u32> {
    list_nonzero_indexes(&changes.chain([true]).collect::<Vec<_>>())
}
