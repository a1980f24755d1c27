//! Contributions to result groups, and their totals across owners.
//!
//! A group is identified by a packed tuple, usually of one word: the partition, and the group word
//! of each grouped axis.

use std::ops::Range;

use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::interner::{BitField, TupleInterner};
use vfq_core::scan::{GroupKey, GroupTotals, Grouping};
use vfq_core::tree_format::{KeyBox, KeySpace, Selector};

use super::ProofError;

/// The cache of group indexes has this many entries for each group, so that few groups collide.
const CACHE_ENTRIES_PER_GROUP: usize = 16;
/// The most entries of that cache: 1 MiB.
const MAX_CACHE_ENTRIES: usize = 1 << 16;

/// Contributions of proofs whose hashes have not been compared yet.
pub(super) struct Contributions {
    layout: TupleLayout,
    /// The group of the next contribution.
    group: Vec<u64>,
    /// The group of each contribution.
    groups: Vec<u64>,
    /// For each field of the totals, its value in each contribution, in two's complement.
    columns: Vec<Vec<u64>>,
}

/// The totals of the accepted proofs.
pub(super) struct GroupTable {
    space: KeySpace,
    groupings: Vec<Grouping>,
    layout: TupleLayout,
    groups: TupleInterner,
    /// A direct-mapped cache of `groups`, for tuples of one word: the word and its index. Its
    /// length is a power of two, or 0.
    cache: Vec<(u64, usize)>,
    /// The key of each group in `groups`.
    keys: Vec<GroupKey>,
    /// For each field of the totals, its value in each group.
    columns: Vec<Vec<i128>>,
    /// The group of each contribution of the current proof.
    group_indexes: Vec<usize>,
}

struct TupleLayout {
    width: usize,
    partition: BitField,
    /// The field of each axis that is grouped.
    axes: Vec<Option<BitField>>,
}

impl TupleLayout {
    fn new(space: &KeySpace, selector: &Selector) -> Self {
        let axes = 0..space.axes().len();
        let grouped = axes.clone().filter(|&axis| selector.rules()[axis].is_grouped());
        let max_words = grouped.map(|axis| space.axes()[axis].max_key);
        let (fields, width) = BitField::allocate([u32::MAX.into()].into_iter().chain(max_words));
        let mut axis_fields = fields[1..].iter().copied();
        let axes =
            axes.map(|axis| selector.rules()[axis].is_grouped().then(|| axis_fields.next())?);
        Self { width, partition: fields[0], axes: axes.collect() }
    }
}

impl Contributions {
    pub fn new(space: &KeySpace, selector: &Selector) -> Self {
        let layout = TupleLayout::new(space, selector);
        let columns = vec![Vec::new(); space.field_count()];
        Self { group: vec![0; layout.width], layout, groups: Vec::new(), columns }
    }

    /// Returns the number of contributions.
    pub fn len(&self) -> usize {
        self.columns[0].len()
    }

    /// Returns the number of words in all contributions.
    pub fn word_count(&self) -> usize {
        self.groups.len() + self.len() * self.columns.len()
    }

    pub fn clear(&mut self) {
        self.groups.clear();
        self.columns.iter_mut().for_each(Vec::clear);
    }

    pub fn set_partition(&mut self, partition: u32) {
        self.layout.partition.set(&mut self.group, partition.into());
    }

    /// Moves to the group of the least key in `key_box`.
    pub fn set_group(&mut self, selector: &Selector, key_box: &KeyBox) {
        for (axis, (interval, rule)) in key_box.iter().zip(selector.rules()).enumerate() {
            self.set_group_word(axis, rule.find_group_word(interval.min));
        }
    }

    /// Moves to the group that has `word` on `axis`, and is unchanged on the other axes.
    #[inline(always)]
    pub fn set_group_word(&mut self, axis: usize, word: u64) {
        if let Some(field) = &self.layout.axes[axis] {
            field.set(&mut self.group, word);
        }
    }

    /// Adds one contribution to the current group. `get_field` returns each field by its index.
    #[inline(always)]
    pub fn push(&mut self, get_field: impl Fn(usize) -> i64) {
        self.group.iter().for_each(|&word| self.groups.push(word));
        for (index, column) in self.columns.iter_mut().enumerate() {
            column.push(get_field(index).cast_unsigned());
        }
    }

    /// Adds one contribution to the current group for each of the `cells` of `columns`.
    #[inline(always)]
    pub fn push_cells(&mut self, columns: &[Vec<u64>], cells: Range<usize>) {
        match self.group[..] {
            [word] => {
                // Whole blocks spare the loop over a remainder, whose end would be mispredicted.
                let end = self.groups.len() + cells.len();
                cells.clone().step_by(32).for_each(|_| self.groups.extend_from_slice(&[word; 32]));
                self.groups.truncate(end);
            }
            _ => cells.clone().for_each(|_| self.groups.extend_from_slice(&self.group)),
        }
        for (column, source) in self.columns.iter_mut().zip(columns) {
            column.extend_from_slice(&source[cells.clone()]);
        }
    }

    /// Gives the last contributions one each of the group `words` on `axis`.
    #[inline(always)]
    pub fn regroup_last(&mut self, axis: usize, words: impl ExactSizeIterator<Item = u64>) {
        let (Some(field), width) = (self.layout.axes[axis], self.layout.width) else { return };
        let groups = &mut self.groups[..];
        let mut index = groups.len() - words.len() * width + field.word_index;
        for word in words {
            groups[index] = field.replace_value(groups[index], word);
            index += width;
        }
    }
}

impl GroupTable {
    pub fn new(space: KeySpace, selector: &Selector, groupings: Vec<Grouping>) -> Self {
        let layout = TupleLayout::new(&space, selector);
        Self {
            groups: TupleInterner::new(layout.width),
            cache: Vec::new(),
            keys: Vec::new(),
            columns: vec![Vec::new(); space.field_count()],
            group_indexes: Vec::new(),
            space,
            groupings,
            layout,
        }
    }

    pub fn group_count(&self) -> usize {
        self.keys.len()
    }

    /// Adds the whole `range` of `contributions`, or nothing if one has an invalid group.
    pub fn add_contributions(
        &mut self,
        contributions: &Contributions,
        range: Range<usize>,
    ) -> Result<(), ProofError> {
        let words = range.start * self.layout.width..range.end * self.layout.width;
        self.intern_groups(&contributions.groups[words]);
        if self.groups.tuple_count() > self.keys.len() {
            self.admit_new_groups()?;
        }
        for (totals, column) in
            self.columns.iter_mut().map(Vec::as_mut_slice).zip(&contributions.columns)
        {
            for (&index, field) in self.group_indexes.iter().zip(&column[range.clone()]) {
                // An overflow would take 2^64 contributions.
                totals[index] = totals[index].strict_add(field.cast_signed().into());
            }
        }
        Ok(())
    }

    pub fn finish(self) -> GroupTotals {
        let convert_count = |count| u64::try_from(count).expect("there are fewer than 2^34 owners");
        let aggregates = (0..self.keys.len()).map(|index| {
            let measures = self.columns[1..].as_chunks().0.iter().map(|[non_null_counts, sums]| {
                MeasureTotal {
                    non_null_count: convert_count(non_null_counts[index]),
                    sum: sums[index],
                }
            });
            Aggregate { count: convert_count(self.columns[0][index]), measures: measures.collect() }
        });
        self.keys.into_iter().zip(aggregates).collect()
    }

    /// Starts `group_indexes` with the index of each tuple in `words`, which is added if it is new.
    #[inline(always)]
    fn intern_groups(&mut self, words: &[u64]) {
        if self.cache.is_empty() {
            return self.groups.intern_all(words, &mut self.group_indexes);
        } else if self.group_indexes.len() < words.len() {
            self.group_indexes.resize(words.len(), 0);
        }
        let cache = &mut self.cache[..];
        let shift = u64::BITS - cache.len().ilog2();
        for (index, &word) in self.group_indexes.iter_mut().zip(words) {
            // Fibonacci hashing. Owners can make it collide, which only costs the full lookup.
            let entry = &mut cache[(word.wrapping_mul(0x9e37_79b9_7f4a_7c15) >> shift) as usize];
            if entry.0 != word {
                std::hint::cold_path();
                *entry = (word, self.groups.intern(&[word]));
            }
            *index = entry.1;
        }
    }

    /// Resizes the cache for the groups that have keys, and fills it with the first of them.
    fn reset_cache(&mut self) {
        self.cache.clear();
        if self.layout.width == 1 && !self.keys.is_empty() {
            self.cache.resize(self.count_cache_entries(), (self.groups.get_tuple(0)[0], 0));
        }
    }

    fn count_cache_entries(&self) -> usize {
        (self.keys.len() * CACHE_ENTRIES_PER_GROUP).next_power_of_two().min(MAX_CACHE_ENTRIES)
    }

    /// Decodes the groups that have no key yet, or removes them all if one is invalid.
    #[cold]
    fn admit_new_groups(&mut self) -> Result<(), ProofError> {
        let new_groups = self.keys.len()..self.groups.tuple_count();
        let keys: Result<Vec<_>, _> = new_groups.map(|index| self.decode_group(index)).collect();
        let keys = keys.inspect_err(|_| {
            self.groups.truncate(self.keys.len());
            self.reset_cache();
        })?;
        self.keys.extend(keys);
        self.columns.iter_mut().for_each(|column| column.resize(self.keys.len(), 0));
        if self.cache.len() < self.count_cache_entries() {
            self.reset_cache();
        }
        Ok(())
    }

    fn decode_group(&self, index: usize) -> Result<GroupKey, ProofError> {
        let tuple = self.groups.get_tuple(index);
        let values = self.groupings.iter().map(|&grouping| {
            let fields = &self.layout.axes[self.space.find_axes(grouping.dimension.into())];
            let words: Vec<_> = fields.iter().flatten().map(|field| field.get(tuple)).collect();
            Selector::decode_group(&self.space, grouping, &words)
                .ok_or(ProofError::InvalidGroupKey(grouping.dimension))
        });
        let partition = self.layout.partition.get(tuple) as u32;
        Ok(GroupKey { partition, values: values.collect::<Result<_, _>>()? })
    }
}
