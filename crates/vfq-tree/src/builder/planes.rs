//! Columns of small numbers, stored as one array for each byte.
//!
//! Most columns need one such *plane*, and the same vectorized loops serve every width.

use std::ops::{BitOrAssign, Shl, Shr};

use multiversion::multiversion;

use super::selection::Selection;

/// A column of numbers.
#[derive(Clone, Default)]
pub(super) struct Planes {
    /// Least significant first.
    planes: Vec<Vec<u8>>,
    row_count: usize,
}

impl Planes {
    /// Stores `words` in as few planes as the largest of them needs.
    pub fn from_words(words: &[u64]) -> Self {
        let mut column = Self::default();
        column.append_words(
            words,
            u64::BITS - words.iter().fold(0, |bits, word| bits | word).leading_zeros(),
        );
        column
    }

    pub fn plane_count(&self) -> usize {
        self.planes.len()
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Appends `numbers`, which are below `limit`. The limit must not decrease between calls.
    pub fn append_numbers(&mut self, numbers: &[u32], limit: usize) {
        self.append_words(numbers, count_bits_below(limit));
    }

    /// Returns the numbers of `rows`.
    pub fn select_numbers(&self, rows: &Selection) -> Vec<u32> {
        let mut numbers = vec![0; rows.row_count()];
        for (plane, index) in self.planes.iter().zip(0..) {
            insert_plane(&mut numbers, &rows.select_values(plane), index * u8::BITS);
        }
        numbers
    }

    /// Sets in `words` the bits of the numbers from `first_row` on, moved left by `shift`.
    pub fn insert_numbers<W: Word>(&self, words: &mut [W], first_row: usize, shift: u32) {
        for (plane, index) in self.planes.iter().zip(0..) {
            insert_plane(words, &plane[first_row..], shift + index * u8::BITS);
        }
    }

    pub fn clear(&mut self) {
        self.planes.iter_mut().for_each(Vec::clear);
        self.row_count = 0;
    }

    fn append_words<W: Word>(&mut self, words: &[W], bit_count: u32) {
        self.planes.resize_with(bit_count.div_ceil(u8::BITS) as usize, Vec::new);
        for (plane, index) in self.planes.iter_mut().zip(0..) {
            plane.resize(self.row_count + words.len(), 0);
            extract_plane(words, &mut plane[self.row_count..], index * u8::BITS);
        }
        self.row_count += words.len();
    }
}

/// An unsigned integer.
pub(super) trait Word:
    Copy + Ord + From<u8> + Into<u64> + Shl<u32, Output = Self> + Shr<u32, Output = Self> + BitOrAssign
{
}
impl Word for u32 {}
impl Word for u64 {}

/// Returns the number of bits that hold any number below `limit`.
pub(super) fn count_bits_below(limit: usize) -> u32 {
    limit.next_power_of_two().ilog2()
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn insert_plane<W: Word>(words: &mut [W], plane: &[u8], shift: u32) {
    for (word, &byte) in words.iter_mut().zip(plane) {
        *word |= W::from(byte) << shift;
    }
}

#[multiversion(targets("x86_64+avx512f+avx512bw+avx512vl", "x86_64+avx2"))]
fn extract_plane<W: Word>(words: &[W], plane: &mut [u8], shift: u32) {
    for (byte, &word) in plane.iter_mut().zip(words) {
        *byte = (word >> shift).into() as u8;
    }
}
