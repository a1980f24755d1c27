//! Proves how the weights eq(point, position) divide among the intervals of each column.
//!
//! Every position has a tag: 0 for padding, and otherwise the number of its chunk's key range.
//! The argument shows that each (tag, key) is in a public interval with that tag. So it also
//! shows that the keys are within the column's domain and within their chunks' bounds.

use std::ops::Range;

use ark_ff::batch_inversion;

use super::fractions::{Numerator, Series, sum_fractions};
use super::session::{Linear, Session};
use super::table::{RowFunction, Table};
use crate::chunk_tree::ChunkHeader;
use crate::column::{ColumnFormat, Key, count_thresholds};
use crate::error::{Result, require};
use crate::field::{ONE, Scalar, ZERO, iterate_powers};
use crate::generators::PAGE_SLOT_COUNT;
use crate::prover::{IndexedColumn, LookupWitness};

/// The width of the digits in which a key's distances to its interval's ends are committed.
pub const LIMB_BITS: usize = 10;
/// A column whose keys are at most this has one interval for each key, and no key table.
const MAX_LISTED_KEY: u64 = 511;

/// A column of a table, divided into pieces on each of which every scan is constant.
pub struct Column {
    pub format: ColumnFormat,
    /// The table slot of the most significant word.
    pub first_slot: usize,
    /// The least key of each piece, strictly ascending from 0.
    pub piece_starts: Vec<Key>,
}

/// The keys `first..=last` at positions with `tag`.
pub struct Interval {
    pub tag: u32,
    pub first: Key,
    pub last: Key,
}

/// The intervals of one column in some chunks.
pub struct Lookup<'a> {
    pub column: &'a Column,
    /// The tag of the rows of each chunk.
    pub tags: Vec<u32>,
    /// The padding's interval, followed by the others by piece and then by tag.
    pub intervals: Vec<Interval>,
    /// The index of each piece's first interval, and last the number of intervals.
    piece_offsets: Vec<usize>,
}

/// The slots of a key table, which lists the distinct (tag, key) pairs of a column.
///
/// Slot 0 holds the tag and the next hold the key. The others hold limbs: for the distance to each
/// end of the interval, the digits of every word, followed by the carries between words.
#[derive(Clone, Copy)]
pub struct KeyTableFormat {
    pub word_count: usize,
    digit_count: usize,
}

/// The committed running totals of the weights of a lookup's intervals.
pub struct IntervalWeights {
    first_variable: usize,
}

/// A committed key table, with the first variables of its keys' weights and of the intervals'
/// numbers of keys.
struct KeyTable {
    format: KeyTableFormat,
    table: Table,
    first_weight: usize,
    first_count: usize,
}

impl Column {
    /// Creates a column of one piece, whose pages are those of the table's group `group_index`.
    pub fn new(group_index: usize, format: ColumnFormat) -> Self {
        let first_slot = group_index * PAGE_SLOT_COUNT + format.first_slot;
        Self { first_slot, piece_starts: vec![format.null_key()], format }
    }

    /// Returns the pieces that have a key in `first..=last`.
    pub fn find_pieces(&self, first: &[u64], last: &[u64]) -> Range<usize> {
        count_thresholds(&self.piece_starts, first) - 1..count_thresholds(&self.piece_starts, last)
    }

    /// Returns `None` if the column has so few keys that each is an interval.
    pub fn get_key_table_format(&self) -> Option<KeyTableFormat> {
        let (max_word, word_count) = (self.format.max_word(), self.format.word_count);
        let digit_count = max_word.ilog2() as usize / LIMB_BITS + 1;
        (max_word > MAX_LISTED_KEY).then_some(KeyTableFormat { word_count, digit_count })
    }

    /// Returns the distinct key ranges of `headers`, ascending.
    pub fn list_key_ranges(&self, headers: &[ChunkHeader]) -> Vec<[Key; 2]> {
        let mut ranges: Vec<_> = headers.iter().map(|header| self.get_word_range(header)).collect();
        ranges.dedup();
        ranges.sort_unstable();
        ranges.dedup();
        let repeat_word = |word| Key::from_elem(word, self.format.word_count);
        ranges.into_iter().map(|range| range.map(repeat_word)).collect()
    }

    /// Returns the value of every word in the least and in the greatest key of `header`.
    fn get_word_range(&self, header: &ChunkHeader) -> [u64; 2] {
        header.get_key_range(self.format.attribute).unwrap_or([0, self.format.max_word()])
    }
}

impl<'a> Lookup<'a> {
    pub fn new(column: &'a Column, headers: &[ChunkHeader]) -> Self {
        let Column { format, piece_starts, .. } = column;
        let ranges = column.list_key_ranges(headers);
        let mut intervals = Vec::new();
        for (tag, [first, last]) in (1..).zip(&ranges) {
            for piece in column.find_pieces(first, last) {
                let first = first.max(&piece_starts[piece]).clone();
                let end = piece_starts.get(piece + 1).filter(|&end| end <= last);
                let last = end.map_or_else(|| last.clone(), |end| format.find_predecessor(end));
                if column.get_key_table_format().is_some() {
                    intervals.push((piece, Interval { tag, first, last }));
                } else {
                    let create = |key| Interval { tag, first: [key].into(), last: [key].into() };
                    intervals.extend((first[0]..=last[0]).map(|key| (piece, create(key))));
                }
            }
        }
        intervals.sort_by_key(|&(piece, _)| piece);
        let find_offset = |piece| 1 + intervals.partition_point(|&(other, _)| other < piece);
        let piece_offsets = (0..=piece_starts.len()).map(find_offset).collect();
        let padding = Interval { tag: 0, first: format.null_key(), last: format.null_key() };
        let find_tag = |header| {
            let range = column.get_word_range(header);
            ranges.partition_point(|[first, last]| [first[0], last[0]] <= range) as u32
        };
        Self {
            column,
            tags: headers.iter().map(find_tag).collect(),
            intervals: [padding]
                .into_iter()
                .chain(intervals.into_iter().map(|pair| pair.1))
                .collect(),
            piece_offsets,
        }
    }

    /// Returns the indexes of the intervals of `pieces`.
    pub fn find_intervals(&self, pieces: &Range<usize>) -> Range<usize> {
        self.piece_offsets[pieces.start]..self.piece_offsets[pieces.end]
    }
}

impl KeyTableFormat {
    pub fn slot_count(self) -> usize {
        self.list_limb_slots().end
    }

    pub fn list_limb_slots(self) -> Range<usize> {
        self.list_digit_slots(0, 0).start..self.list_digit_slots(2, 0).start
    }

    /// Returns the slots of one `word` of the distance to the first (`side` 0) or last key.
    pub fn list_digit_slots(self, side: usize, word: usize) -> Range<usize> {
        let side_slot_count = self.word_count * (self.digit_count + 1) - 1;
        let start = 1 + self.word_count + side * side_slot_count + word * self.digit_count;
        start..start + self.digit_count
    }

    /// Returns the slot of the carry from `word`, which must not be 0, into `word - 1`.
    pub fn get_carry_slot(self, side: usize, word: usize) -> usize {
        self.list_digit_slots(side, self.word_count).start + word - 1
    }
}

impl IntervalWeights {
    /// Adds `factor` times the weight of the positions in `intervals` to `sum`.
    pub fn add_weight(&self, sum: &mut Linear, intervals: Range<usize>, factor: Scalar) {
        for (end, factor) in [(intervals.end, factor), (intervals.start, -factor)] {
            sum.terms.extend(end.checked_sub(1).map(|last| (self.first_variable + last, factor)));
        }
    }
}

/// Returns the weights of the intervals of each of `lookups`, where a position of `table` weighs
/// eq(`point`, position). `point` must be random, so that the weights of a key cannot cancel.
///
/// `other_sum` is further series and their claimed sum, which share the lookups' tree of fractions.
/// That sum is committed before the poles are drawn, so it cannot absorb an error of the lookups.
pub fn run_lookups(
    session: &mut Session,
    table: &Table,
    lookups: &[Lookup],
    indexed_columns: Option<&[IndexedColumn]>,
    point: &[Scalar],
    other_sum: Option<(Vec<Series>, Linear)>,
) -> Result<Vec<IntervalWeights>> {
    let mut witness = indexed_columns
        .map(|columns| LookupWitness::new(session.version, table, lookups, columns, point));
    let (mut all_weights, mut key_tables) = (Vec::new(), Vec::new());
    for (index, lookup) in lookups.iter().enumerate() {
        let mut column = witness.as_mut().map(|witness| &mut witness.columns[index]);
        let pages = column.as_mut().map(|column| std::mem::take(&mut column.key_pages));
        let (column, interval_count) = (column.as_deref(), lookup.intervals.len());
        let totals = column.map(|column| column.running_totals.as_slice());
        let first_variable = session.allocate_variables(interval_count, totals).start;
        all_weights.push(IntervalWeights { first_variable });
        let Some(format) = lookup.column.get_key_table_format() else {
            key_tables.push(None);
            continue;
        };
        let chunk_bits = pages.as_ref().map(|pages| [pages[0].len().ilog2() as u8]);
        let [chunk_bits] = session.transcript.exchange_bytes(chunk_bits)?;
        require(usize::from(chunk_bits) <= table.chunk_bits(), "a key table exceeds its column")?;
        let table = Table::exchange_pages(session, format.slot_count(), 1 << chunk_bits, pages)?;
        let weights = column.map(|column| column.key_weights.as_slice());
        let first_weight = session.allocate_variables(table.row_counts.iter().sum(), weights).start;
        let counts = column.map(|column| column.key_counts.as_slice());
        let first_count = session.allocate_variables(interval_count, counts).start;
        key_tables.push(Some(KeyTable { format, table, first_weight, first_count }));
    }
    let limb_value_count = if key_tables.iter().any(Option::is_some) { 1 << LIMB_BITS } else { 0 };
    let limb_counts = witness.as_ref().map(|witness| &witness.limb_counts[..limb_value_count]);
    let first_limb_count = session.allocate_variables(limb_value_count, limb_counts).start;

    // Each identity between fractions has its own pole, so their sum holds only if each does.
    let (base, count_weight) = (session.draw_challenge()?, session.draw_challenge()?);
    let limb_pole = session.draw_challenge()?;
    let limb_denominators = std::iter::successors(Some(limb_pole), |value| Some(*value + ONE));
    let limb_inverses = invert_all(limb_denominators.take(limb_value_count));
    let mut expected = Linear::from_weights(first_limb_count, limb_inverses);
    let (mut row_series, mut key_series) = (Vec::new(), Vec::new());
    for (index, lookup) in lookups.iter().enumerate() {
        let Column { format, first_slot, .. } = lookup.column;
        let powers: Vec<_> = iterate_powers(base).skip(1).take(2 * format.word_count).collect();
        let (key_powers, key_pole) = (&powers[..format.word_count], session.draw_challenge()?);
        let denominator = RowFunction {
            constant: key_pole,
            slot_weights: (*first_slot..).zip(key_powers.iter().copied()).collect(),
            row_terms: lookup.tags.iter().map(|&tag| tag.into()).collect(),
        };
        row_series.push(Series { table, numerator: Numerator::Eq(point), denominator });
        let (pole, powers) = match key_tables[index] {
            Some(_) => (session.draw_challenge()?, powers.as_slice()),
            None => (key_pole, key_powers),
        };
        let inverses = invert_all(lookup.intervals.iter().map(|interval| {
            let words = interval.first.iter().chain(&interval.last).zip(powers);
            let sum: Scalar = words.map(|(&word, power)| Scalar::from(word) * power).sum();
            pole + Scalar::from(interval.tag) + sum
        }));
        for (interval, &inverse) in inverses.iter().enumerate() {
            all_weights[index].add_weight(&mut expected, interval..interval + 1, inverse);
        }
        if let Some(keys) = &key_tables[index] {
            let weights = inverses.into_iter().map(|inverse| inverse * count_weight);
            expected.terms.extend((keys.first_count..).zip(weights));
            let values =
                witness.as_ref().map(|witness| witness.columns[index].key_weights.as_slice());
            let create_series = |offset, denominator| {
                let numerator = Numerator::Variables { start: keys.first_weight, values, offset };
                Series { table: &keys.table, numerator, denominator }
            };
            key_series.push(create_series(ZERO, keys.negate_key_fingerprint(key_pole, key_powers)));
            // With `count_weight`, a key must be in an interval even if weights cancel.
            let radix = Scalar::from(format.max_word()) + ONE;
            let fingerprint = keys.create_interval_fingerprint(pole, powers, radix);
            key_series.push(create_series(count_weight, fingerprint));
            key_series.extend(keys.list_limb_series(limb_pole));
        }
    }
    if let Some((series, sum)) = other_sum {
        row_series.extend(series);
        expected = expected.add_scaled(ONE, &sum);
    }
    row_series.append(&mut key_series);
    let sum = sum_fractions(session, row_series)?;
    session.constrain_zero(expected.add_scaled(-ONE, &sum), Vec::new());
    Ok(all_weights)
}

impl KeyTable {
    /// Returns the negated denominator of the positions that have an entry's tag and key.
    fn negate_key_fingerprint(&self, pole: Scalar, powers: &[Scalar]) -> RowFunction {
        let slot_weights = [ONE].iter().chain(powers).map(|&power| -power).enumerate().collect();
        RowFunction { constant: -pole, slot_weights, row_terms: Vec::new() }
    }

    /// Returns the denominator of the interval whose ends are an entry's key minus its first
    /// distance and plus its second.
    fn create_interval_fingerprint(
        &self,
        pole: Scalar,
        powers: &[Scalar],
        radix: Scalar,
    ) -> RowFunction {
        let mut slot_weights = vec![(0, ONE)];
        for (side, (powers, sign)) in
            powers.chunks(self.format.word_count).zip([-ONE, ONE]).enumerate()
        {
            for (word, &power) in powers.iter().enumerate() {
                slot_weights.push((1 + word, power));
                let weights =
                    iterate_powers((1 << LIMB_BITS).into()).map(|unit| sign * power * unit);
                slot_weights.extend(self.format.list_digit_slots(side, word).zip(weights));
                if word > 0 {
                    let weight = sign * (powers[word - 1] - radix * power);
                    slot_weights.push((self.format.get_carry_slot(side, word), weight));
                }
            }
        }
        RowFunction { constant: pole, slot_weights, row_terms: Vec::new() }
    }

    fn list_limb_series(&self, pole: Scalar) -> impl Iterator<Item = Series<'_>> {
        self.format.list_limb_slots().map(move |slot| Series {
            table: &self.table,
            numerator: Numerator::Affine(RowFunction { constant: ONE, ..RowFunction::default() }),
            denominator: RowFunction {
                constant: pole,
                slot_weights: vec![(slot, ONE)],
                row_terms: Vec::new(),
            },
        })
    }
}

fn invert_all(values: impl Iterator<Item = Scalar>) -> Vec<Scalar> {
    let mut values: Vec<_> = values.collect();
    batch_inversion(&mut values);
    values
}
