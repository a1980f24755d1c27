//! "Lookup": proves the weight `Σ eq(point, position)` of the rows in each interval of a column.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use curve25519_dalek::Scalar;
use vfq_sql::model::AttributeId;

use super::affine::{Affine, compute_position_weights, list_powers};
use super::columns::{Column, Key};
use super::commitment::Chunk;
use super::fractions::{Series, sum_fractions};
use super::key_table::{KeyTable, LIMB_BITS};
use super::{CHUNK_ROWS, GROUP_SLOTS, Part};

const PADDING_TAG: u64 = 0;

/// The keys from `first` to `last`, in the chunks whose key range has `tag`.
pub struct Interval {
    tag: u64,
    pub first: Key,
    last: Key,
}

pub struct Lookup {
    /// Each interval with its weight Z.
    pub intervals: Vec<(Interval, Affine)>,
    /// The key table, and the number N of its entries in each interval.
    key_table: Option<(KeyTable, Vec<Affine>)>,
}

impl Part<'_, '_> {
    /// Returns the intervals of each column, with weights that are constrained to be true. Also
    /// constrains `series_sum` to be the sum of the part's `series`.
    pub fn run_lookup(&mut self, series_sum: Affine) -> Result<BTreeMap<AttributeId, Lookup>> {
        let mut lookups = BTreeMap::new();
        for (&attribute, column) in self.columns {
            lookups.insert(attribute, self.read_lookup(column)?);
        }
        let has_limbs = self.columns.values().any(Column::has_key_table);
        let limb_counts = self.argument.allocate_list(if has_limbs { 1 << LIMB_BITS } else { 0 });

        // Steps 3 and 4.
        let alphas = list_powers(self.argument.draw()?, 1 + 2 * GROUP_SLOTS);
        let (gamma, t) = (self.argument.draw()?, self.argument.draw()?);
        let (mut series, mut entry_series, mut right_side) = (Vec::new(), Vec::new(), Vec::new());
        for (column, Lookup { intervals, key_table }) in self.columns.values().zip(lookups.values())
        {
            let z = self.argument.draw()?;
            let slot_weights = (column.find_slot()..).zip(alphas[1..=column.word_count].to_vec());
            let fractions = self.list_position_fractions(column, z);
            series.push(Series {
                table: self.table,
                fractions,
                numerator_slot: None,
                slot_weights: slot_weights.collect(),
            });
            let Some((key_table, entry_counts)) = key_table else {
                for (Interval { tag, first, .. }, weight) in intervals {
                    right_side.push((weight.clone(), z + combine_words(*tag, first, &alphas)));
                }
                continue;
            };
            let z_prime = self.argument.draw()?;
            entry_series.extend(key_table.list_series(column, &alphas, [gamma, t, z, z_prime]));
            for ((Interval { tag, first, last }, weight), count) in
                intervals.iter().zip(entry_counts)
            {
                let ends = combine_words(*tag, &[&first[..], last].concat(), &alphas);
                right_side.push((weight.clone() + count * gamma, z_prime + ends));
            }
        }
        right_side.extend(limb_counts.into_iter().zip((0u64..).map(|limb| t + Scalar::from(limb))));
        series.extend(std::mem::take(&mut self.series) as Vec<Series>);
        series.extend(entry_series);
        let left_side = sum_fractions(&mut self.argument, series)?;
        let quotients = right_side.iter().map(|(numerator, divisor)| numerator * divisor.invert());
        self.argument.constrain(quotients.sum::<Affine>() + series_sum - &left_side, Vec::new());
        Ok(lookups)
    }

    /// Step 1.
    fn read_lookup(&mut self, column: &Column) -> Result<Lookup> {
        let (argument, zero) = (&mut self.argument, vec![0; column.word_count]);
        let mut intervals = vec![Interval { tag: PADDING_TAG, first: zero.clone(), last: zero }];
        if column.has_key_table() {
            intervals.extend(list_intersections(column, self.chunks));
        } else {
            for Interval { tag, first, last } in list_intersections(column, self.chunks) {
                let create_interval = |key| Interval { tag, first: vec![key], last: vec![key] };
                intervals.extend((first[0]..=last[0]).map(create_interval));
            }
        }
        let totals = [vec![Affine::default()], argument.allocate_list(intervals.len())].concat();
        let weights = totals.windows(2).map(|pair| pair[1].clone() - &pair[0]);
        let mut key_table = None;
        if column.has_key_table() {
            let table = KeyTable::read(argument, column, self.chunks.len())?;
            key_table = Some((table, argument.allocate_list(intervals.len())));
        }
        Ok(Lookup { intervals: intervals.into_iter().zip(weights).collect(), key_table })
    }

    /// Returns `eq(point, position)` and `z + tag` for each position.
    fn list_position_fractions(&self, column: &Column, z: Scalar) -> Vec<(Affine, Scalar)> {
        let (ranges, mut fractions) = (list_ranges(column, self.chunks), Vec::new());
        let weights = compute_position_weights(&self.point);
        for (chunk, weights) in self.chunks.iter().zip(weights.chunks(CHUNK_ROWS)) {
            let chunk_tag = ranges.range(..=chunk.find_key_range(column)).count() as u64;
            for (row, &weight) in weights.iter().enumerate() {
                let tag = if row < chunk.row_count { chunk_tag } else { PADDING_TAG };
                fractions.push((weight.into(), z + Scalar::from(tag)));
            }
        }
        fractions
    }
}

/// Iterates over the intersections of pieces with key ranges, by piece and then by tag.
pub fn list_intersections(column: &Column, chunks: &[Chunk]) -> impl Iterator<Item = Interval> {
    let (starts, ranges) = (&column.piece_starts, list_ranges(column, chunks));
    starts.iter().zip(starts.iter().cycle().skip(1)).flat_map(move |(start, next_start)| {
        let end = column.decrement_key(next_start.clone());
        let intervals = (1..).zip(&ranges).map(|(tag, (first, last))| Interval {
            tag,
            first: first.max(start).clone(),
            last: last.min(&end).clone(),
        });
        Vec::from_iter(intervals.filter(|interval| interval.first <= interval.last))
    })
}

/// Returns the distinct key ranges of `chunks`. Their tags start at 1.
fn list_ranges(column: &Column, chunks: &[Chunk]) -> BTreeSet<(Key, Key)> {
    chunks.iter().map(|chunk| chunk.find_key_range(column)).collect()
}

/// Computes `[tag, words]`. `alphas` are the powers of α.
fn combine_words(tag: u64, words: &[u64], alphas: &[Scalar]) -> Scalar {
    let values = [&tag].into_iter().chain(words);
    values.zip(alphas).map(|(&value, power)| Scalar::from(value) * power).sum()
}
