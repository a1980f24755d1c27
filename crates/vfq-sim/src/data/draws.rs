//! Random draws for whole columns, in loops that the compiler vectorizes.

use std::ops::Range;

use multiversion::multiversion;

/// SplitMix64 adds this to its state for each output.
const SPLITMIX_INCREMENT: u64 = 0x9e37_79b9_7f4a_7c15;
/// Each row has this many outputs of its owner's stream to itself.
const WORDS_PER_ROW: u64 = 16;

/// 64 random bits.
#[derive(Clone, Copy, Default)]
pub(super) struct Draw(u64);

/// Walker alias tables for several ranges of one list of weights.
///
/// Unlike `rand_distr`'s, they take 32 bits, one memory access and no branch for each sample.
#[derive(Default)]
pub(super) struct AliasTables {
    slots: Vec<AliasSlot>,
}

/// Identifies one of the [`AliasTables`].
#[derive(Clone, Copy, Default)]
pub(super) struct AliasTable {
    first_slot: u32,
    slot_count: u32,
}

/// Yields `indexes[0]` for a 32-bit fraction below `threshold`, and otherwise `indexes[1]`.
#[derive(Clone, Copy)]
struct AliasSlot {
    threshold: u32,
    indexes: [u32; 2],
}

impl Draw {
    /// Returns word `word_index` of item `index`, from the SplitMix64 stream with `seed`.
    #[inline]
    pub fn generate(seed: u64, index: u64, word_index: u64) -> Self {
        Self::mix_state(compute_state(seed, index, word_index))
    }

    #[inline]
    fn mix_state(state: u64) -> Self {
        let word = (state ^ state >> 30).wrapping_mul(0xbf58_476d_1ce4_e5b9);
        let word = (word ^ word >> 27).wrapping_mul(0x94d0_49bb_1331_11eb);
        Self(word ^ word >> 31)
    }

    /// Takes bytes 5 to 7 from `other`.
    #[inline]
    pub fn replace_high_bytes(self, other: Self) -> Self {
        Self(self.0 << 24 >> 24 | other.0 >> 40 << 40)
    }

    /// Returns the numbers below `limit` that the two halves select.
    #[inline]
    pub fn select_pair_below(self, limit: u32) -> [u32; 2] {
        [self.0 & 0xffff_ffff, self.0 >> 32].map(|half| ((half * u64::from(limit)) >> 32) as u32)
    }

    #[inline]
    pub fn get_byte(self, index: u32) -> u64 {
        self.0 >> (8 * index) & 0xff
    }

    /// Returns the number below `limit` that bytes `index` and `index + 1` select.
    #[inline]
    pub fn select_below(self, index: u32, limit: u16) -> u32 {
        (u32::from((self.0 >> (8 * index)) as u16) * u32::from(limit)) >> 16
    }
}

impl AliasTable {
    /// Returns the position in the table that bytes 0 to 3 of `draw` select: a slot in the high
    /// half and a fraction in the low half.
    #[inline]
    pub fn select_position(self, draw: Draw) -> u64 {
        (u64::from(self.first_slot) << 32) + u64::from(draw.0 as u32) * u64::from(self.slot_count)
    }
}

impl AliasTables {
    /// Adds the table that draws the indexes in `range` in proportion to their `weights`.
    pub fn add_table(&mut self, weights: &[f64], range: Range<usize>) -> AliasTable {
        let first_slot = self.slots.len();
        let create_full_slot = |index| AliasSlot { threshold: 0, indexes: [index as u32; 2] };
        self.slots.extend(range.clone().map(create_full_slot));
        let (slots, weights) = (&mut self.slots[first_slot..], &weights[range]);
        let mean = weights.iter().sum::<f64>() / weights.len() as f64;
        let mut shares: Vec<_> = weights.iter().map(|weight| weight / mean).collect();
        let (mut underfull, mut overfull): (Vec<_>, Vec<_>) =
            (0..slots.len()).partition(|&index| shares[index] < 1.0);
        while let (Some(recipient), Some(donor)) = (underfull.pop(), overfull.pop()) {
            slots[recipient].threshold = (shares[recipient] * 2f64.powi(32)).round() as u32;
            slots[recipient].indexes[1] = slots[donor].indexes[0];
            shares[donor] -= 1.0 - shares[recipient];
            if shares[donor] < 1.0 { &mut underfull } else { &mut overfull }.push(donor);
        }
        AliasTable { first_slot: first_slot as u32, slot_count: slots.len() as u32 }
    }

    /// Returns the index at each of `positions`.
    pub fn look_up_indexes(&self, positions: &[u64]) -> Vec<u32> {
        let look_up_index = |&position: &u64| {
            let slot = &self.slots[(position >> 32) as usize];
            slot.indexes[usize::from(position as u32 >= slot.threshold)]
        };
        positions.iter().map(look_up_index).collect()
    }
}

/// Returns word `word_index` of each of `rows`, from the SplitMix64 stream with `seed`.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub(super) fn generate_draws(seed: u64, rows: Range<u64>, word_index: u64) -> Vec<Draw> {
    let mut state = compute_state(seed, rows.start, word_index);
    let mut draws = vec![Draw(0); (rows.end - rows.start) as usize];
    for draw in &mut draws {
        *draw = Draw::mix_state(state);
        state = state.wrapping_add(WORDS_PER_ROW.wrapping_mul(SPLITMIX_INCREMENT));
    }
    draws
}

#[inline]
fn compute_state(seed: u64, index: u64, word_index: u64) -> u64 {
    seed.wrapping_add((index * WORDS_PER_ROW + word_index + 1).wrapping_mul(SPLITMIX_INCREMENT))
}

/// Applies `combine`, which should have no branch, to the pairs of two columns.
#[multiversion(targets("x86_64+avx512f+avx512bw+avx512dq+avx512vl", "x86_64+avx2"))]
pub(super) fn combine_columns<L: Copy, R: Copy, T: Copy + Default>(
    left: &[L],
    right: &[R],
    combine: impl Fn(L, R) -> T,
) -> Vec<T> {
    // With `collect`, rows take 3 to 4 times as long to generate.
    let mut results = vec![T::default(); left.len()];
    for ((result, &left), &right) in results.iter_mut().zip(left).zip(right) {
        *result = combine(left, right);
    }
    results
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn draws_are_outputs_of_splitmix64() {
        let words = [0, 1].map(|word_index| generate_draws(0, 0..1, word_index)[0].0);
        assert_eq!(words, [0xe220_a839_7b1d_cdaf, 0x6e78_9e6a_a1b9_65f4]);
    }

    #[test]
    fn evenly_spaced_draws_select_indexes_in_proportion_to_their_weights() {
        let (weights, mut tables) = ([9.0, 1.0, 40.0, 3.0, 20.0], AliasTables::default());
        tables.add_table(&weights, 0..5);
        let table = tables.add_table(&weights, 1..5);
        let positions: Vec<_> =
            (0..64).map(|step| table.select_position(Draw(step << 26))).collect();
        let mut counts = [0; 5];
        tables.look_up_indexes(&positions).iter().for_each(|&index| counts[index as usize] += 1);
        assert_eq!(counts, [0, 1, 40, 3, 20]);
    }
}
