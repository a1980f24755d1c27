//! The totals of the result groups across owners.

use std::ops::Range;

use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::scan::{GroupKey, GroupTotals, Grouping};
use vfq_core::tree_format::{KeySpace, Selector};

use super::ProofError;
use super::contributions::{Contributions, TupleLayout};
use super::group_index::GroupIndex;

/// The totals of the accepted proofs.
pub(super) struct GroupTable {
    space: KeySpace,
    groupings: Vec<Grouping>,
    layout: TupleLayout,
    groups: GroupIndex,
    /// The key of each group in `groups`.
    keys: Vec<GroupKey>,
    /// For each field of the totals, its value in each group.
    columns: Vec<Vec<i128>>,
    /// The group of each contribution of the current proof.
    group_indexes: Vec<usize>,
}

impl GroupTable {
    pub fn new(space: KeySpace, selector: &Selector, groupings: Vec<Grouping>) -> Self {
        let layout = TupleLayout::new(&space, selector);
        Self {
            groups: GroupIndex::new(layout.width),
            keys: Vec::new(),
            columns: vec![Vec::new(); space.field_count()],
            group_indexes: Vec::new(),
            space,
            groupings,
            layout,
        }
    }

    pub fn keys(&self) -> &[GroupKey] {
        &self.keys
    }

    /// Removes all groups, and frees their memory.
    pub fn clear(&mut self) {
        (self.groups, self.keys) = (GroupIndex::new(self.layout.width), Vec::new());
        self.columns.fill_with(Vec::new);
    }

    /// Adds the whole `range` of `contributions`, or nothing if one has an invalid group.
    pub fn add_contributions(
        &mut self,
        contributions: &Contributions,
        range: Range<usize>,
    ) -> Result<(), ProofError> {
        self.groups.intern_all(contributions.get_groups(range.clone()), &mut self.group_indexes);
        if self.groups.tuples().tuple_count() > self.keys.len() {
            self.admit_new_groups()?;
        }
        for (totals, column) in
            self.columns.iter_mut().map(Vec::as_mut_slice).zip(contributions.list_columns(range))
        {
            for (&index, field) in self.group_indexes.iter().zip(column) {
                // An overflow would take 2^64 contributions.
                totals[index] = totals[index].strict_add(field.cast_signed().into());
            }
        }
        Ok(())
    }

    /// Returns and resets the totals of each group, by its index, that the last
    /// `contribution_count` contributions added to.
    pub fn take_last_totals(&mut self, contribution_count: usize) -> Vec<(usize, Aggregate)> {
        let mut totals = Vec::with_capacity(contribution_count.min(self.keys.len()));
        for &index in &self.group_indexes[..contribution_count] {
            if self.columns[0][index] > 0 {
                totals.push((index, build_aggregate(&self.columns, index)));
                self.columns.iter_mut().for_each(|column| column[index] = 0);
            }
        }
        totals
    }

    pub fn finish(self) -> GroupTotals {
        let aggregates = (0..).map(|index| build_aggregate(&self.columns, index));
        self.keys.into_iter().zip(aggregates).collect()
    }

    /// Decodes the groups that have no key yet, or removes them all if one is invalid.
    #[cold]
    fn admit_new_groups(&mut self) -> Result<(), ProofError> {
        let new_groups = self.keys.len()..self.groups.tuples().tuple_count();
        let keys: Result<Vec<_>, _> = new_groups.map(|index| self.decode_group(index)).collect();
        let keys = keys.inspect_err(|_| self.groups.truncate(self.keys.len()))?;
        self.keys.extend(keys);
        self.columns.iter_mut().for_each(|column| column.resize(self.keys.len(), 0));
        self.groups.grow_cache();
        Ok(())
    }

    fn decode_group(&self, index: usize) -> Result<GroupKey, ProofError> {
        let tuple = self.groups.tuples().get_tuple(index);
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

fn build_aggregate(columns: &[Vec<i128>], index: usize) -> Aggregate {
    let convert_count = |count| u64::try_from(count).expect("there are fewer than 2^34 owners");
    let measures = columns[1..].as_chunks().0.iter().map(|[non_null_counts, sums]| MeasureTotal {
        non_null_count: convert_count(non_null_counts[index]),
        sum: sums[index],
    });
    Aggregate { count: convert_count(columns[0][index]), measures: measures.collect() }
}
