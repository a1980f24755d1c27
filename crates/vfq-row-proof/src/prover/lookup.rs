//! The secrets of the lookup argument: the distinct keys of each column, and their weights.

use rayon::prelude::*;
use rustc_hash::FxHashMap;

use super::commit::{Page, commit_pages};
use super::packed::{CHUNK_PACKED_COUNT, Packed, SplitEqTable, join_halfwords};
use super::vector::{LANE_COUNT, Vector, Words, dispatch};
use crate::argument::lookup::{Interval, KeyTableFormat, LIMB_BITS, Lookup};
use crate::argument::table::{Pages, Table};
use crate::column::Key;
use crate::field::{Scalar, ZERO, sample_scalar};
use crate::generators::{CHUNK_ROW_COUNT, PAGE_SLOT_COUNT};

/// The distinct (tag, key) pairs of a column, and the pair and the interval of each position.
pub struct IndexedColumn {
    /// The intervals that have a position, ascending.
    pub used_intervals: Vec<u32>,
    /// Indexes into `used_intervals`.
    pub position_intervals: Vec<u32>,
    pub position_entries: Vec<u32>,
    pub entries: Vec<Entry>,
}

#[derive(Clone)]
pub struct Entry {
    pub tag: u32,
    pub key: Key,
    pub interval: u32,
}

pub struct LookupWitness {
    pub columns: Vec<ColumnWitness>,
    /// The number of limbs with each value, in all key tables.
    pub limb_counts: Vec<Scalar>,
}

#[derive(Default)]
pub struct ColumnWitness {
    /// The weight of each interval and of all before it.
    pub running_totals: Vec<Scalar>,
    pub key_pages: Pages,
    /// The weight of each entry of the key table.
    pub key_weights: Vec<Scalar>,
    /// The number of entries in each interval.
    pub key_counts: Vec<Scalar>,
}

/// Numbers sequences of words in order of first appearance, one word at a time.
#[derive(Clone, Default)]
pub struct Interner(FxHashMap<(u32, u64), u32>);

impl Interner {
    /// Replaces each of `ids` with the number of the pair of it and its word.
    pub fn extend_ids(&mut self, ids: &mut [u32], words: impl Iterator<Item = u64>) {
        for (id, word) in ids.iter_mut().zip(words) {
            let next_id = self.0.len() as u32;
            *id = *self.0.entry((*id, word ^ word >> 32)).or_insert(next_id);
        }
    }
}

impl IndexedColumn {
    pub fn new(table: &Table, lookup: &Lookup) -> Self {
        let slots =
            lookup.column.first_slot..lookup.column.first_slot + lookup.column.format.word_count;
        let mut interners = vec![Interner::default(); slots.len()];
        let mut position_entries = vec![0; table.chunk_count() * CHUNK_ROW_COUNT];
        let mut entries = Vec::new();
        for (chunk, ids) in position_entries.chunks_mut(CHUNK_ROW_COUNT).enumerate() {
            let (row_count, tag) = (table.row_counts[chunk], lookup.tags[chunk]);
            ids[..row_count].fill(tag);
            for (interner, slot) in interners.iter_mut().zip(slots.clone()) {
                interner.extend_ids(ids, table.get_slot(chunk, slot).iter().copied());
            }
            for (row, &id) in ids.iter().enumerate() {
                if id as usize == entries.len() {
                    let key: Key =
                        slots.clone().map(|slot| table.get_slot(chunk, slot)[row]).collect();
                    let tag = if row < row_count { tag } else { 0 };
                    entries.push(Entry { tag, interval: find_interval(lookup, tag, &key), key });
                }
            }
        }
        expose_to_tests!(Positions(&mut position_entries, &mut entries));
        let mut used_intervals: Vec<_> = entries.iter().map(|entry| entry.interval).collect();
        used_intervals.sort_unstable();
        used_intervals.dedup();
        let find_index =
            |entry: &Entry| used_intervals.partition_point(|&used| used < entry.interval) as u32;
        let intervals: Vec<_> = entries.iter().map(find_index).collect();
        let position_intervals =
            position_entries.iter().map(|&id| intervals[id as usize]).collect();
        Self { used_intervals, position_intervals, position_entries, entries }
    }
}

/// Returns the index of the interval of `tag` that has `key`, or that of the padding.
fn find_interval(lookup: &Lookup, tag: u32, key: &Key) -> u32 {
    let range = lookup.find_intervals(&lookup.column.find_pieces(key, key));
    let index = lookup.intervals[range.clone()].binary_search_by_key(&tag, |interval| interval.tag);
    index.map_or(0, |index| {
        let has_key_table = lookup.column.get_key_table_format().is_some();
        let offset = key[0].saturating_sub(lookup.intervals[range.start].first[0]) as usize;
        (range.start + if has_key_table { index } else { offset.min(range.len() - 1) }) as u32
    })
}

impl LookupWitness {
    pub fn new(
        table: &Table,
        lookups: &[Lookup],
        columns: &[IndexedColumn],
        point: &[Scalar],
    ) -> Self {
        let create_column = |((lookup, column), sums): ((_, &IndexedColumn), Vec<_>)| {
            let (weights, mut limb_counts) =
                (sums.iter().map(join_halfwords).collect(), vec![0; 1 << LIMB_BITS]);
            (
                ColumnWitness::new(lookup, column.entries.clone(), weights, &mut limb_counts),
                limb_counts,
            )
        };
        let sums = sum_entry_weights(table, columns, point);
        let (columns, counts): (_, Vec<_>) =
            lookups.par_iter().zip(columns).zip(sums).map(create_column).unzip();
        let count_limbs = |limb| counts.iter().map(|counts| counts[limb]).sum::<u64>().into();
        Self { columns, limb_counts: (0..1 << LIMB_BITS).map(count_limbs).collect() }
    }
}

/// Returns, for each entry of each of `columns`, the sum of eq(`point`, position) in halfwords.
fn sum_entry_weights(
    table: &Table,
    columns: &[IndexedColumn],
    point: &[Scalar],
) -> Vec<Vec<Words>> {
    let eq_table = SplitEqTable::for_chunks(point);
    // Each task has its own sums, so it needs several positions for each entry.
    let entry_count: usize = columns.iter().map(|column| column.entries.len()).sum();
    let task_size = (table.chunk_count().div_ceil(rayon::current_num_threads()))
        .max(8 * entry_count / (CHUNK_ROW_COUNT * columns.len().max(1)));
    let sum_chunks = |start: usize| {
        let mut sums: Vec<_> =
            columns.iter().map(|column| vec![Words::default(); column.entries.len()]).collect();
        let mut weights = [Packed::default(); CHUNK_PACKED_COUNT];
        for chunk in start..table.chunk_count().min(start + task_size) {
            eq_table.evaluate_chunk(chunk, &mut weights);
            dispatch!(add_weights(&weights, chunk * CHUNK_ROW_COUNT, columns, &mut sums));
        }
        sums
    };
    let add_sums = |mut sums: Vec<Vec<Words>>, terms: Vec<Vec<Words>>| {
        let pairs = sums.iter_mut().flatten().zip(terms.iter().flatten());
        pairs.for_each(|(sum, term)| *sum = sum.add(*term));
        sums
    };
    let starts = (0..table.chunk_count()).into_par_iter().step_by(task_size);
    starts.map(sum_chunks).reduce_with(add_sums).expect("a table has a chunk")
}

/// Adds `weights`, which start at `position`, to the sums of their entries in each column.
#[inline(always)]
fn add_weights<V: Vector>(
    weights: &[Packed],
    position: usize,
    columns: &[IndexedColumn],
    sums: &mut [Vec<Words>],
) {
    for (position, weights) in (position..).step_by(LANE_COUNT).zip(weights) {
        let weights = weights.load::<V>().split_halfwords();
        for (column, sums) in columns.iter().zip(&mut *sums) {
            for (&id, weight) in
                column.position_entries[position..][..LANE_COUNT].iter().zip(&weights)
            {
                sums[id as usize] = V::load(&sums[id as usize]).add(*weight).store();
            }
        }
    }
}

impl ColumnWitness {
    fn new(
        lookup: &Lookup,
        mut entries: Vec<Entry>,
        mut key_weights: Vec<Scalar>,
        limb_counts: &mut [u64],
    ) -> Self {
        expose_to_tests!(KeyWeights(&mut entries, &mut key_weights));
        let mut running_totals = vec![ZERO; lookup.intervals.len()];
        for (entry, weight) in entries.iter().zip(&key_weights) {
            running_totals[entry.interval as usize] += weight;
        }
        for index in 1..running_totals.len() {
            running_totals[index] = running_totals[index] + running_totals[index - 1];
        }
        let Some(format) = lookup.column.get_key_table_format() else {
            return Self { running_totals, ..Self::default() };
        };
        // The size is public, so it reveals only the magnitude of the number of distinct keys.
        let entry_count = entries.len().next_power_of_two().max(CHUNK_ROW_COUNT);
        entries.resize(
            entry_count,
            Entry { tag: 0, key: lookup.column.format.null_key(), interval: 0 },
        );
        key_weights.resize(entry_count, ZERO);
        let mut key_pages = vec![Vec::new(); format.slot_count().div_ceil(PAGE_SLOT_COUNT)];
        let (mut key_counts, mut slots) =
            (vec![0_u64; lookup.intervals.len()], vec![0; format.slot_count()]);
        let max_word = lookup.column.format.max_word();
        for (chunk, entries) in entries.chunks(CHUNK_ROW_COUNT).enumerate() {
            for pages in &mut key_pages {
                pages.push(Page { blinding: sample_scalar(), ..Page::default() });
            }
            for (row, entry) in entries.iter().enumerate() {
                key_counts[entry.interval as usize] += 1;
                entry.write_slots(
                    format,
                    &lookup.intervals[entry.interval as usize],
                    max_word,
                    &mut slots,
                );
                expose_to_tests!(KeySlots(row, &mut slots));
                for &limb in &slots[format.list_limb_slots()] {
                    limb_counts[limb as usize % limb_counts.len()] += 1;
                }
                for (pages, values) in key_pages.iter_mut().zip(slots.chunks(PAGE_SLOT_COUNT)) {
                    for (slot, &value) in values.iter().enumerate() {
                        pages[chunk].get_slot_mut(slot)[row] = value;
                    }
                }
            }
        }
        key_pages.par_iter_mut().for_each(|pages| commit_pages(pages));
        let key_counts = key_counts.into_iter().map(Scalar::from).collect();
        Self { running_totals, key_pages, key_weights, key_counts }
    }
}

impl Entry {
    fn write_slots(
        &self,
        format: KeyTableFormat,
        interval: &Interval,
        max_word: u64,
        slots: &mut [u64],
    ) {
        slots[0] = self.tag.into();
        slots[1..=format.word_count].copy_from_slice(&self.key);
        for (side, [low, high]) in
            [[&interval.first, &self.key], [&self.key, &interval.last]].into_iter().enumerate()
        {
            let mut has_borrow = false;
            for word in (0..format.word_count).rev() {
                let mut distance;
                (distance, has_borrow) = high[word].borrowing_sub(low[word], has_borrow);
                if has_borrow {
                    distance = distance.wrapping_add(max_word).wrapping_add(1);
                }
                for slot in format.list_digit_slots(side, word) {
                    (slots[slot], distance) = (distance % (1 << LIMB_BITS), distance >> LIMB_BITS);
                }
                if word > 0 {
                    slots[format.get_carry_slot(side, word)] = has_borrow.into();
                }
            }
        }
    }
}
