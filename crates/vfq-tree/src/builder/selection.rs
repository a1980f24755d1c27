//! Subsets of the rows of a batch or a segment.

use std::borrow::Cow;
use std::ops::Range;

use multiversion::multiversion;

/// The number of rows in one word of a bitmap.
pub(super) const WORD_BITS: usize = u64::BITS as usize;

/// Ascending row indexes.
pub(super) enum Selection {
    Range(Range<usize>),
    Indexes(Vec<u32>),
}

impl Selection {
    /// Selects those of `rows` whose bit in `bitmap` is set.
    pub fn from_bitmap(bitmap: &[u64], rows: Range<usize>) -> Self {
        let mut indexes = list_set_bits(bitmap);
        let [start, end] =
            [rows.start, rows.end].map(|row| indexes.partition_point(|&index| index < row as u32));
        indexes.truncate(end);
        indexes.drain(..start);
        Self::Indexes(indexes)
    }

    pub fn row_count(&self) -> usize {
        match self {
            Self::Range(rows) => rows.len(),
            Self::Indexes(indexes) => indexes.len(),
        }
    }

    /// Returns the selected values of `column`.
    pub fn select_values<'a, T: Copy>(&self, column: &'a [T]) -> Cow<'a, [T]> {
        match self {
            Self::Range(rows) => Cow::Borrowed(&column[rows.clone()]),
            Self::Indexes(indexes) => indexes.iter().map(|&index| column[index as usize]).collect(),
        }
    }
}

/// Returns the indexes of the `values` that differ from zero or false.
pub(super) fn list_nonzero_indexes<T: Copy + Default + PartialEq>(values: &[T]) -> Vec<u32> {
    let mut bitmap = vec![0; values.len().div_ceil(WORD_BITS)];
    mark_nonzero_values(values, &mut bitmap);
    list_set_bits(&bitmap)
}

/// Sets the bit of each of the `values` that differ from zero or false.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
pub(super) fn mark_nonzero_values<T: Copy + Default + PartialEq>(values: &[T], bitmap: &mut [u64]) {
    for (word, values) in bitmap.iter_mut().zip(values.chunks(WORD_BITS)) {
        for (index, &value) in values.iter().enumerate() {
            *word |= u64::from(value != T::default()) << index;
        }
    }
}

#[multiversion(targets("x86_64+bmi1+popcnt"))]
fn list_set_bits(bitmap: &[u64]) -> Vec<u32> {
    /// Writing a few indexes too many costs less than mispredicting the number of bits in a word.
    const STEP: usize = 4;
    let bit_count = bitmap.iter().map(|word| word.count_ones() as usize).sum();
    let (mut indexes, mut start) = (vec![0; bit_count + STEP], 0);
    // Sparse bitmaps are the most common, so empty words are skipped first, without branches.
    let (mut word_indexes, mut word_count) = (vec![0; bitmap.len()], 0);
    for (word_index, &word) in bitmap.iter().enumerate() {
        word_indexes[word_count] = word_index as u32;
        word_count += usize::from(word != 0);
    }
    for &word_index in &word_indexes[..word_count] {
        let (mut word, mut position) = (bitmap[word_index as usize], start);
        start += word.count_ones() as usize;
        loop {
            for index in &mut indexes[position..][..STEP] {
                *index = word_index * u64::BITS + word.trailing_zeros();
                word &= word.wrapping_sub(1);
            }
            position += STEP;
            if word == 0 {
                break;
            }
        }
    }
    indexes.truncate(bit_count);
    indexes
}
