//! How the weights of positions divide among a column's pieces: `docs/row-proofs.md`, "Lookup".

use std::collections::{BTreeMap, BTreeSet};

use anyhow::{Result, ensure};
use curve25519_dalek::Scalar;

use super::commitment::{Chunk, Column, Columns};
use super::fractions::{Numerator, Series, sum_fractions};
use super::relation::*;
use crate::encoding::count_bits;
use crate::model::Key;

const LIMB_RADIX: u64 = 1_024;

/// The keys `first..=last` of `piece`, at the positions with `tag`.
#[derive(Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Interval {
    piece: usize,
    tag: u64,
    first: Key,
    last: Key,
}

struct ColumnLookup {
    chunk_tags: Vec<Scalar>,
    /// The padding's interval comes first.
    intervals: Vec<Interval>,
    /// Z, for each interval.
    weights: Vec<Affine>,
    /// The key table, Y for each of its entries, and N for each interval.
    key_table: Option<(Table, Vec<Affine>, Vec<Affine>)>,
}

/// Returns, for each piece of each column, the total of `weights` over the rows in that piece.
pub fn run_lookup(
    argument: &mut Argument,
    columns: &Columns,
    (table, chunks): (&Table, &[Chunk]),
    weights: &Weights,
) -> Result<BTreeMap<usize, Vec<Affine>>> {
    // Steps 1 and 2.
    let lookups = columns.values().map(|column| read_column(argument, column, chunks));
    let lookups = lookups.collect::<Result<Vec<_>>>()?;
    let has_limbs = lookups.iter().any(|lookup| lookup.key_table.is_some());
    let limb_counts = argument.allocate_variables(if has_limbs { LIMB_RADIX as usize } else { 0 });

    // Step 3, and the two sides of step 4.
    let [alpha, gamma, t] = argument.draw_challenges()?;
    let limb_inverses = (0..LIMB_RADIX).map(|limb| (t + Scalar::from(limb)).invert());
    let mut right_side = sum_weighted(&limb_counts, limb_inverses);
    let (mut series, mut key_series) = (Vec::new(), Vec::new());
    for (column, lookup) in columns.values().zip(&lookups) {
        let invert_denominators = |pole: Scalar, word_count: usize| {
            lookup.intervals.iter().map(move |Interval { tag, first, last, .. }| {
                let words = [tag].into_iter().chain(first).chain(last).take(1 + word_count);
                let terms = words.zip(iterate_powers(alpha));
                terms.fold(pole, |sum, (&word, power)| sum + Scalar::from(word) * power).invert()
            })
        };
        let (z, word_count) = (argument.draw_challenge()?, column.word_count);
        let key_powers = iterate_powers(alpha).skip(1).take(word_count);
        let slots = (column.get_table_slot()..).zip(key_powers).collect();
        let (numerator, chunk_tags) = (Numerator::Eq(weights), &lookup.chunk_tags[..]);
        series.push(Series { table, numerator, constant: z, chunk_tags, slots });
        let Some((table, entry_weights, entry_counts)) = &lookup.key_table else {
            right_side =
                right_side + sum_weighted(&lookup.weights, invert_denominators(z, word_count));
            continue;
        };

        let z_prime = argument.draw_challenge()?;
        let inverses = Vec::from_iter(invert_denominators(z_prime, 2 * word_count));
        right_side = right_side + sum_weighted(&lookup.weights, inverses.clone());
        right_side = right_side + &sum_weighted(entry_counts, inverses) * gamma;
        let mut add_series = |numerator, constant, slots| {
            key_series.push(Series { table, numerator, constant, chunk_tags: &[], slots });
        };
        let negated_slots = (0..=word_count).zip(iterate_powers(alpha).map(|power| -power));
        add_series(Numerator::Variables(entry_weights, Scalar::ZERO), -z, negated_slots.collect());
        let interval_slots = list_interval_slots(column, alpha);
        add_series(Numerator::Variables(entry_weights, gamma), z_prime, interval_slots.clone());
        for slot in 1 + word_count..interval_slots.len() {
            add_series(Numerator::Variables(&[], Scalar::ONE), t, vec![(slot, Scalar::ONE)]);
        }
    }
    series.extend(key_series);
    let left_side = sum_fractions(argument, series)?;
    argument.constraints.push((right_side - left_side, Vec::new()));

    let mut piece_weights = BTreeMap::new();
    for ((&attribute, column), lookup) in columns.iter().zip(lookups) {
        let mut sums = vec![Affine::default(); column.piece_starts.len()];
        for (interval, weight) in lookup.intervals.iter().zip(lookup.weights).skip(1) {
            sums[interval.piece] = std::mem::take(&mut sums[interval.piece]) + weight;
        }
        piece_weights.insert(attribute, sums);
    }
    Ok(piece_weights)
}

/// Returns the number of slots in the key table of `column`, if it has one.
pub fn count_key_table_slots(column: &Column) -> Option<usize> {
    (column.max_word > 511).then(|| list_interval_slots(column, Scalar::ONE).len())
}

/// Returns the tag of each chunk, and the intersections of pieces and key ranges in their order.
pub fn list_intersections(column: &Column, chunks: &[Chunk]) -> (Vec<Scalar>, Vec<Interval>) {
    let all_keys = [0, column.max_word].map(|word| vec![word; column.word_count]);
    let ranges = chunks.iter().map(|chunk| column.get_bounded_range(&chunk.bounds));
    let ranges = Vec::from_iter(ranges.map(|range| range.unwrap_or(all_keys.clone())));
    let tags = BTreeMap::from_iter(BTreeSet::from_iter(&ranges).into_iter().zip(1_u64..));

    let (starts, mut intervals) = (&column.piece_starts, Vec::new());
    for (&[first, last], &tag) in &tags {
        let find_piece = |key| starts.partition_point(|start| start <= key) - 1;
        for piece in find_piece(first)..=find_piece(last) {
            let (first, mut last) = (first.max(&starts[piece]).clone(), last.clone());
            if let Some(end) = starts.get(piece + 1) {
                let index = end.iter().rposition(|&word| word > 0).expect("only piece 0 is at 0");
                let mut predecessor = [&end[..index], &[end[index] - 1]].concat();
                predecessor.resize(column.word_count, column.max_word);
                last = last.min(predecessor);
            }
            intervals.push(Interval { piece, tag, first, last });
        }
    }
    intervals.sort();
    (ranges.iter().map(|range| tags[range].into()).collect(), intervals)
}

/// Step 1 for one column.
fn read_column(argument: &mut Argument, column: &Column, chunks: &[Chunk]) -> Result<ColumnLookup> {
    let (chunk_tags, intersections) = list_intersections(column, chunks);
    let (null, slot_count) = (&column.piece_starts[0], count_key_table_slots(column));
    let mut intervals =
        vec![Interval { piece: 0, tag: 0, first: null.clone(), last: null.clone() }];
    for interval in intersections {
        let select_key = |key| Interval { first: vec![key], last: vec![key], ..interval };
        match slot_count {
            Some(_) => intervals.push(interval),
            None => intervals.extend((interval.first[0]..=interval.last[0]).map(select_key)),
        }
    }
    let totals = [vec![Affine::default()], argument.allocate_variables(intervals.len())].concat();
    let weights = totals.windows(2).map(|pair| pair[1].clone() - pair[0].clone()).collect();
    let mut lookup = ColumnLookup { chunk_tags, intervals, weights, key_table: None };
    let Some(slot_count) = slot_count else { return Ok(lookup) };

    let [size_bits] = argument.read_bytes()?;
    let max_bits = chunks.len().next_power_of_two().ilog2();
    ensure!(u32::from(size_bits) <= max_bits, "a key table has 2^{size_bits} chunks");
    let mut table = Table { row_counts: vec![CHUNK_SIZE; 1 << size_bits], pages: BTreeMap::new() };
    for group in 0..slot_count.div_ceil(GROUP_SIZE) {
        let pages = table.row_counts.iter().map(|_| argument.read_point());
        table.pages.insert(group, pages.collect::<Result<_>>()?);
    }
    let entry_weights = argument.allocate_variables(CHUNK_SIZE << size_bits);
    let entry_counts = argument.allocate_variables(lookup.intervals.len());
    lookup.key_table = Some((table, entry_weights, entry_counts));
    Ok(lookup)
}

/// Returns each slot of a key table with its coefficient in `[tag, first, last]`, where `first` is
/// the key minus the first distance and `last` is the key plus the second.
fn list_interval_slots(column: &Column, alpha: Scalar) -> Vec<(usize, Scalar)> {
    let digit_count = count_bits(column.max_word).div_ceil(10) as usize;
    let radix = Scalar::from(column.max_word) + Scalar::ONE;
    let powers = Vec::from_iter(iterate_powers(alpha).skip(1).take(2 * column.word_count));
    let (first_powers, last_powers) = powers.split_at(column.word_count);
    let mut coefficients = vec![Scalar::ONE];
    coefficients.extend(first_powers.iter().zip(last_powers).map(|(first, last)| first + last));
    for (sign, powers) in [(-Scalar::ONE, first_powers), (Scalar::ONE, last_powers)] {
        for power in powers {
            let units = iterate_powers(LIMB_RADIX.into()).take(digit_count);
            coefficients.extend(units.map(|unit| sign * power * unit));
        }
        coefficients.extend(powers.windows(2).map(|pair| sign * (pair[0] - radix * pair[1])));
    }
    coefficients.into_iter().enumerate().collect()
}
