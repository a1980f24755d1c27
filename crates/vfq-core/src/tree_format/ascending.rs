//! Strictly ascending integers: the numbered keys of a dictionary, and the positions of cells.
//!
//! A list is consecutive, a bitmap, or a column of gaps. None of these can express a value that is
//! repeated or out of order.

use multiversion::multiversion;

use super::bits::BitReader;
use super::column::read_column;

/// For each byte, the indexes of its set bits, and then zeros.
static SET_BIT_INDEXES: [[u16; 8]; 256] = list_set_bits();

/// Appends `length` consecutive integers from `first` on to `values`.
#[inline(always)]
pub(super) fn extend_consecutive(values: &mut Vec<u64>, first: u64, length: usize) {
    // Whole blocks spare the loop over a remainder, whose end would be mispredicted.
    let end = values.len() + length;
    let mut block = [0, 1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12, 13, 14, 15];
    block.iter_mut().for_each(|value| *value += first);
    while values.len() < end {
        values.extend_from_slice(&block);
        block.iter_mut().for_each(|value| *value += 16);
    }
    values.truncate(end);
}

/// Appends the indexes of the set bits among the next `bit_count` to `values`.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(super) fn read_bitmap(reader: &mut BitReader, bit_count: u64, values: &mut Vec<u64>) {
    const WORD_BITS: u64 = 32;
    let mut start = 0;
    while start < bit_count {
        let word = reader.read_narrow_bits((bit_count - start).min(WORD_BITS) as u32) as u32;
        let length = values.len();
        values.extend_from_slice(&[0; WORD_BITS as usize]);
        let (slots, mut index) = (&mut values[length..][..WORD_BITS as usize], 0);
        // Each byte overwrites the unused part of what the previous one wrote.
        for byte in word.to_le_bytes() {
            for (slot, &bit) in
                slots[index..][..8].iter_mut().zip(&SET_BIT_INDEXES[usize::from(byte)])
            {
                *slot = start + u64::from(bit);
            }
            (start, index) = (start + 8, index + byte.count_ones() as usize);
        }
        values.truncate(length + index);
    }
}

/// Extends `values` by a column of `length` gaps. Returns the last value, or `u64::MAX` if a gap
/// is so wide that a value may have wrapped.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(super) fn read_gaps(reader: &mut BitReader, length: usize, values: &mut Vec<u64>) -> u64 {
    let mut value = values.last().copied().unwrap_or(u64::MAX);
    let sum = read_column(reader, length, 1, values, |step| {
        value = value.wrapping_add(step);
        value
    });
    sum.and(values.last().copied()).unwrap_or(u64::MAX)
}

const fn list_set_bits() -> [[u16; 8]; 256] {
    let (mut table, mut byte) = ([[0; 8]; 256], 1_usize);
    while byte < table.len() {
        let last_bit = byte.ilog2();
        table[byte] = table[byte ^ 1 << last_bit];
        table[byte][byte.count_ones() as usize - 1] = last_bit as u16;
        byte += 1;
    }
    table
}
