//! Sequences of integers whose length the reader knows.
//!
//! A column holds a base, and each value's difference from it in blocks of four. Each block has a
//! width of its own. Neighboring cells are of similar magnitude, so this is as compact as a
//! variable-length code for each value, and a whole block decodes from one load.

use std::array;
use std::hint::select_unpredictable;

use multiversion::multiversion;

use super::bits::{BitReader, PEEK_BITS, keep_low_bits};

pub(super) const BLOCK_LENGTH: usize = 4;
pub(super) const BASE_ORDER: u32 = 0;
pub(super) const WIDTH_ORDER: u32 = 1;
/// The most bits in a block's *excess*: its width minus the column's least width.
pub(super) const MAX_EXCESS_BITS: u64 = 7;
/// Enough bits for any count or gap, and few enough that no sum of a leaf's values overflows.
const NARROW_BITS: u32 = 48;
pub(super) const MAX_BASE: u64 = (1 << NARROW_BITS) - 1;

/// The layout of each width whose blocks one load covers.
static BLOCK_LAYOUTS: [BlockLayout;
    (PEEK_BITS as usize - MAX_EXCESS_BITS as usize) / BLOCK_LENGTH + 1] = {
    let (mut layouts, mut width) = ([BlockLayout { shifts: [0; _], mask: 0 }; _], 0);
    while width < layouts.len() as u64 {
        layouts[width as usize] =
            BlockLayout { shifts: [0, width, 2 * width, 3 * width], mask: (1 << width) - 1 };
        width += 1;
    }
    layouts
};

/// The operands that extract all values of a block in one vector register.
#[derive(Clone, Copy)]
struct BlockLayout {
    shifts: [u64; BLOCK_LENGTH],
    mask: u64,
}

/// Replaces `values` with a column of `length` values, each plus `offset`. Returns as
/// [`read_column`] does.
#[multiversion(targets("x86_64+avx2+bmi1+bmi2+lzcnt+popcnt"))]
pub(super) fn read_values(
    reader: &mut BitReader,
    length: usize,
    offset: u64,
    values: &mut Vec<u64>,
) -> Option<u64> {
    values.clear();
    read_column(reader, length, offset, values, |value| value)
}

/// Reads a column of `length` values, and appends `convert(value + offset)` for each to `output`.
///
/// Returns the sum of the results, or `None` unless the base and every width fit [`NARROW_BITS`].
/// Arithmetic wraps, and `convert` receives up to three arbitrary values after the last.
#[inline(always)]
pub(super) fn read_column(
    source: &mut BitReader,
    length: usize,
    offset: u64,
    output: &mut Vec<u64>,
    mut convert: impl FnMut(u64) -> u64,
) -> Option<u64> {
    if length == 0 {
        return Some(0);
    }
    // A local copy keeps the bit index in a register.
    let mut reader = source.clone();
    let base = reader.read_gamma(BASE_ORDER);
    let min_width = reader.read_gamma(WIDTH_ORDER).min(u64::BITS.into()) as u32;
    let excess_bits = reader.read_bounded(MAX_EXCESS_BITS) as u32;
    let (mut is_narrow, mut width, end) = (base <= MAX_BASE, 0, output.len() + length);
    let (mut block, mut sums) = ([0; BLOCK_LENGTH], [0_u64; BLOCK_LENGTH]);
    while output.len() < end {
        let word = reader.peek();
        width = min_width + keep_low_bits(word, excess_bits) as u32;
        reader.skip_bits(excess_bits);
        let mut append_block = |values: [u64; BLOCK_LENGTH]| {
            for lane in 0..BLOCK_LENGTH {
                block[lane] = convert(values[lane].wrapping_add(base + offset));
                sums[lane] = sums[lane].wrapping_add(block[lane]);
            }
            output.extend_from_slice(&block);
        };
        if let Some(&BlockLayout { mut shifts, mask }) = BLOCK_LAYOUTS.get(width as usize) {
            shifts.iter_mut().for_each(|lane| *lane = word >> excess_bits >> *lane & mask);
            append_block(shifts);
        } else {
            (is_narrow, width) = (is_narrow && width <= NARROW_BITS, width.min(u64::BITS));
            append_block(read_wide_block(reader.clone(), width));
        }
        reader.skip_bits(width * BLOCK_LENGTH as u32);
    }
    // The last block was read in full, but may have fewer values.
    let surplus_count = output.len() - end;
    reader.unread_bits(width * surplus_count as u32);
    *source = reader;
    output.truncate(end);
    let mut sum = 0_u64;
    for lane in 0..BLOCK_LENGTH {
        let surplus = select_unpredictable(lane + surplus_count < BLOCK_LENGTH, 0, block[lane]);
        sum = sum.wrapping_add(sums[lane].wrapping_sub(surplus));
    }
    is_narrow.then_some(sum)
}

/// Reads a block that one load does not cover. Inlining it would take registers from the caller.
#[inline(never)]
fn read_wide_block(mut reader: BitReader, width: u32) -> [u64; BLOCK_LENGTH] {
    array::from_fn(|_| reader.read_bits(width))
}

#[cfg(test)]
mod tests {
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use crate::tree_format::count_bits;
    use crate::tree_format::writer::{BitWriter, write_column};

    fn encode_column(values: &[u64]) -> Vec<u8> {
        let mut writer = BitWriter::default();
        write_column(&mut writer, values.iter().copied());
        writer.take_record()
    }

    #[test]
    fn round_trips_values_of_every_magnitude() {
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for _ in 0..5_000 {
            let shifts = [rng.random_range(0..=64), rng.random_range(0..=64)];
            let expected: Vec<_> = (0..rng.random_range(0..100))
                .map(|_| {
                    rng.random::<u64>().unbounded_shr(shifts[usize::from(rng.random_bool(0.1))])
                })
                .collect();
            let record = encode_column(&expected);
            let (mut reader, mut values) = (BitReader::new(&record), Vec::new());
            let sum = read_column(&mut reader, expected.len(), 0, &mut values, |value| value);
            assert_eq!(values, expected);
            let max_width = values.iter().copied().map(count_bits).max().unwrap_or(0);
            let exact_sum: u128 = values.iter().copied().map(u128::from).sum();
            assert!(sum.map_or(max_width > NARROW_BITS, |sum| u128::from(sum) == exact_sum));
            assert_eq!(reader.finish(), Ok((&record[..], &[][..])));
        }
    }

    #[test]
    fn size_depends_on_typical_values_not_on_outliers() {
        let mut values = [0; 800];
        assert_eq!(encode_column(&values).len(), 1);
        values[7] = 1 << 40;
        assert_eq!(encode_column(&values).len(), 172);
    }
}
