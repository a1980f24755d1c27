//! Contributions to result groups, and their totals across owners.
//!
//! A group is identified by a tuple of words: the partition, then the group word of each axis of
//! each grouping. A contribution is such a tuple followed by the fields of its totals.

use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::interner::TupleInterner;
use vfq_core::scan::{GroupKey, GroupTotals, Grouping};
use vfq_core::tree_format::{KeyBox, KeySpace, Selector};

use super::ProofError;

/// Contributions of proofs whose hashes have not been compared yet.
pub(super) struct Contributions {
    pub words: Vec<u64>,
    /// The group of the next contribution.
    group: Vec<u64>,
    /// For each grouped axis, its index in `group`.
    word_indexes: Vec<Option<usize>>,
}

/// The totals of the accepted proofs.
pub(super) struct GroupTable {
    space: KeySpace,
    groupings: Vec<Grouping>,
    grouped_axes: Vec<usize>,
    groups: TupleInterner,
    /// The key of each group in `groups`.
    keys: Vec<GroupKey>,
    /// The fields of each group in `groups`. Overflow would take 2^64 contributions.
    fields: Vec<i128>,
    /// The group of each contribution of the current proof.
    group_indexes: Vec<usize>,
}

impl Contributions {
    pub fn set_partition(&mut self, partition: u32) {
        self.group[0] = partition.into();
    }

    /// Moves to the group of the least key in `key_box`.
    pub fn set_group(&mut self, selector: &Selector, key_box: &KeyBox) {
        for (axis, interval) in key_box.iter().enumerate() {
            self.set_group_word(selector, axis, interval.min);
        }
    }

    /// Moves to the group that has `key` on `axis`, and is unchanged on the other axes.
    #[inline]
    pub fn set_group_word(&mut self, selector: &Selector, axis: usize, key: u64) {
        if let Some(index) = self.word_indexes[axis] {
            self.group[index] = selector.find_group_word(axis, key);
        }
    }

    /// Contributes `fields` to the current group.
    #[inline]
    pub fn push(&mut self, fields: impl Iterator<Item = i64>) {
        self.words.extend_from_slice(&self.group);
        self.words.extend(fields.map(i64::cast_unsigned));
    }
}

impl GroupTable {
    pub fn new(space: KeySpace, groupings: Vec<Grouping>) -> Self {
        let find_axes = |grouping: &Grouping| space.find_axes(grouping.dimension.into());
        let grouped_axes: Vec<_> = groupings.iter().flat_map(find_axes).collect();
        Self {
            groups: TupleInterner::new(1 + grouped_axes.len()),
            space,
            groupings,
            grouped_axes,
            keys: Vec::new(),
            fields: Vec::new(),
            group_indexes: Vec::new(),
        }
    }

    pub fn group_count(&self) -> usize {
        self.keys.len()
    }

    /// Returns an empty list of contributions in the layout that this table reads.
    pub fn create_contributions(&self) -> Contributions {
        let mut word_indexes = vec![None; self.space.axes().len()];
        for (index, &axis) in self.grouped_axes.iter().enumerate() {
            word_indexes[axis] = Some(1 + index);
        }
        let group = vec![0; 1 + self.grouped_axes.len()];
        Contributions { words: Vec::new(), group, word_indexes }
    }

    /// Adds all contributions in `words`, or none if one of them has an invalid group.
    pub fn add_contributions(&mut self, words: &[u64]) -> Result<(), ProofError> {
        let (group_width, field_count) = (1 + self.grouped_axes.len(), self.space.field_count());
        let contributions = words.chunks_exact(group_width + field_count);
        self.group_indexes.clear();
        let find_group = |contribution: &[u64]| self.groups.intern(&contribution[..group_width]);
        self.group_indexes.extend(contributions.clone().map(find_group));
        if self.groups.tuple_count() > self.keys.len() {
            self.admit_new_groups()?;
        }
        for (contribution, index) in contributions.zip(&self.group_indexes) {
            let totals = self.fields[index * field_count..].iter_mut();
            for (total, field) in totals.zip(&contribution[group_width..]) {
                *total = total.strict_add(field.cast_signed().into());
            }
        }
        Ok(())
    }

    pub fn finish(self) -> GroupTotals {
        let convert_count = |count| u64::try_from(count).expect("there are fewer than 2^34 owners");
        let aggregates = self.fields.chunks(self.space.field_count()).map(|fields| {
            let measures = fields[1..].as_chunks().0.iter().map(|&[non_null_count, sum]| {
                MeasureTotal { non_null_count: convert_count(non_null_count), sum }
            });
            Aggregate { count: convert_count(fields[0]), measures: measures.collect() }
        });
        self.keys.into_iter().zip(aggregates).collect()
    }

    /// Decodes the groups that have no key yet, or removes them all if one is invalid.
    fn admit_new_groups(&mut self) -> Result<(), ProofError> {
        let new_groups = self.keys.len()..self.groups.tuple_count();
        let keys: Result<Vec<_>, _> = new_groups.map(|index| self.decode_group(index)).collect();
        let keys = keys.inspect_err(|_| self.groups.truncate(self.keys.len()))?;
        self.keys.extend(keys);
        self.fields.resize(self.keys.len() * self.space.field_count(), 0);
        Ok(())
    }

    fn decode_group(&self, index: usize) -> Result<GroupKey, ProofError> {
        let tuple = self.groups.get_tuple(index);
        let mut end = 1;
        let values = self.groupings.iter().map(|&grouping| {
            let start = end;
            end += self.space.find_axes(grouping.dimension.into()).len();
            Selector::decode_group(&self.space, grouping, &tuple[start..end])
                .ok_or(ProofError::InvalidGroupKey(grouping.dimension))
        });
        Ok(GroupKey { partition: tuple[0] as u32, values: values.collect::<Result<_, _>>()? })
    }
}
