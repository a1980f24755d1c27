//! Key tables: the distinct (tag, key) pairs of a column with many possible keys. Each entry shows
//! that its key is in an interval, because its distances to both ends consist of small limbs.

use anyhow::{Result, ensure};
use curve25519_dalek::Scalar;

use super::affine::{Affine, list_powers};
use super::argument::{Argument, Table};
use super::columns::Column;
use super::fractions::Series;
use crate::bits::count_bits;

pub const LIMB_BITS: u32 = 10;

pub struct KeyTable {
    table: Table,
    /// The weight Y of each entry.
    weights: Vec<Affine>,
}

impl KeyTable {
    /// Reads the key table of `column` in a part of `chunk_count` chunks.
    pub fn read(argument: &mut Argument, column: &Column, chunk_count: usize) -> Result<Self> {
        let [exponent] = argument.read_bytes()?;
        let max_exponent = chunk_count.next_power_of_two().ilog2();
        ensure!(u32::from(exponent) <= max_exponent, "a key table has 2^{exponent} chunks");
        let mut table = Table {
            chunk_count: 1 << exponent,
            group_slots: argument.slot_count,
            groups: Vec::new(),
        };
        for group in 0..count_slots(column).div_ceil(table.group_slots) {
            let pages = (0..table.chunk_count).map(|_| argument.read_point());
            table.groups.push((group, pages.collect::<Result<_>>()?));
        }
        Ok(Self { weights: argument.allocate_list(table.count_positions()), table })
    }

    /// Returns the two series of the entries, and then one for each limb slot.
    pub fn list_series(
        &self,
        column: &Column,
        alphas: &[Scalar],
        [gamma, t, z, z_prime]: [Scalar; 4],
    ) -> Vec<Series<'_>> {
        let mut series = Vec::new();
        let mut add_series = |get_numerator: &dyn Fn(Affine) -> Affine, offset, slot_weights| {
            let fractions = self.weights.iter().map(|y| (get_numerator(y.clone()), offset));
            series.push(Series {
                table: &self.table,
                fractions: fractions.collect(),
                numerator_slot: None,
                slot_weights,
            });
        };
        let key_weights = (0..=column.word_count).map(|slot| (slot, -alphas[slot]));
        add_series(&|y| y, -z, key_weights.collect());
        add_series(&|y| y + gamma.into(), z_prime, list_interval_weights(column, alphas));
        for slot in 1 + column.word_count..count_slots(column) {
            add_series(&|_| Scalar::ONE.into(), t, vec![(slot, Scalar::ONE)]);
        }
        series
    }
}

/// Counts the tag, the key's words, and the digits and carries of two distances.
pub fn count_slots(column: &Column) -> usize {
    let distance_slots = column.word_count * count_word_digits(column) + column.word_count - 1;
    1 + column.word_count + 2 * distance_slots
}

fn count_word_digits(column: &Column) -> usize {
    count_bits(column.max_word).div_ceil(LIMB_BITS) as usize
}

/// Expresses `[tag, first, last]` as weights of slots. `first` is the key minus the first distance,
/// and `last` is the key plus the second.
fn list_interval_weights(column: &Column, alphas: &[Scalar]) -> Vec<(usize, Scalar)> {
    let (word_count, radix) = (column.word_count, Scalar::from(column.max_word) + Scalar::ONE);
    let digit_values = list_powers(Scalar::from(1u64 << LIMB_BITS), count_word_digits(column));
    let (mut key_weights, mut limb_weights) = (vec![(0, Scalar::ONE)], Vec::new());
    for (sign, powers) in [-Scalar::ONE, Scalar::ONE].iter().zip(alphas[1..].chunks(word_count)) {
        for (word, &power) in powers.iter().enumerate() {
            key_weights.push((1 + word, power));
            limb_weights.extend(digit_values.iter().map(|value| sign * power * value));
        }
        // A carry adds 1 to the word before, and takes the radix from its own.
        limb_weights.extend(powers.windows(2).map(|pair| sign * (pair[0] - radix * pair[1])));
    }
    key_weights.into_iter().chain((1 + word_count..).zip(limb_weights)).collect()
}
