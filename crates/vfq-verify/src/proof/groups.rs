//! The totals of the result groups across owners.

use std::ops::Range;

use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::interner::TupleInterner;
use vfq_core::row_scan::{GroupSummary, MeasureMagnitude};
use vfq_core::scan::{GroupKey, Grouping};
use vfq_core::tree_format::{KeySpace, Selector};

use super::ProofError;
use super::contributions::{Contributions, TupleLayout};

/// The totals of the accepted proofs.
pub(super) struct GroupTable {
    space: KeySpace,
    groupings: Vec<Grouping>,
    layout: TupleLayout,
    groups: TupleInterner,
    /// The key of each group in `groups`.
    keys: Vec<GroupKey>,
    /// For each field of the totals, its value in each group.
    columns: Vec<Vec<Field>>,
    /// The group of each contribution of the current proof.
    group_indexes: Vec<usize>,
    /// The greatest total count of any one proof.
    pub max_owner_count: u64,
}

/// One count or sum of one group.
#[derive(Clone, Copy, Default)]
struct Field {
    total: i128,
    /// The sum over proofs of the absolute value of each one's share of `total`.
    absolute_total: u128,
    /// The greatest of those absolute values.
    max_absolute_share: u64,
    /// The share of the current proof, which can have several contributions to the group.
    share: i64,
}

impl GroupTable {
    pub fn new(space: KeySpace, selector: &Selector, groupings: Vec<Grouping>) -> Self {
        let layout = TupleLayout::new(&space, selector);
        Self {
            groups: TupleInterner::new(layout.width),
            keys: Vec::new(),
            columns: vec![Vec::new(); space.field_count()],
            group_indexes: Vec::new(),
            max_owner_count: 0,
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
        (self.groups, self.keys) = (TupleInterner::new(self.layout.width), Vec::new());
        self.columns.fill_with(Vec::new);
    }

    /// Adds the whole `range` of `contributions`, or nothing if one has an invalid group.
    pub fn add_contributions(
        &mut self,
        contributions: &Contributions,
        range: Range<usize>,
    ) -> Result<(), ProofError> {
        self.groups.intern_all(contributions.get_groups(range.clone()), &mut self.group_indexes);
        if self.groups.tuple_count() > self.keys.len() {
            self.admit_new_groups()?;
        }
        let counts = contributions.list_columns(range.clone()).next().unwrap_or_default();
        self.max_owner_count = self.max_owner_count.max(counts.iter().sum());
        for (fields, column) in
            self.columns.iter_mut().map(Vec::as_mut_slice).zip(contributions.list_columns(range))
        {
            for (&index, value) in self.group_indexes.iter().zip(column) {
                // The parser has checked that the totals of any of one owner's rows fit 64 bits.
                fields[index].share = fields[index].share.strict_add(value.cast_signed());
            }
            for &index in &self.group_indexes {
                let field = &mut fields[index];
                let share = std::mem::take(&mut field.share);
                field.total += i128::from(share);
                field.absolute_total += u128::from(share.unsigned_abs());
                field.max_absolute_share = field.max_absolute_share.max(share.unsigned_abs());
            }
        }
        Ok(())
    }

    /// Returns and resets the totals of each group, by its index, that the last
    /// `contribution_count` contributions added to.
    pub fn take_last_totals(&mut self, contribution_count: usize) -> Vec<(usize, Aggregate)> {
        let mut totals = Vec::with_capacity(contribution_count.min(self.keys.len()));
        for &index in &self.group_indexes[..contribution_count] {
            if self.columns[0][index].total > 0 {
                totals.push((index, build_aggregate(&self.columns, index)));
                self.columns.iter_mut().for_each(|column| column[index] = Field::default());
            }
        }
        totals
    }

    pub fn into_groups(self) -> impl Iterator<Item = (GroupKey, GroupSummary)> {
        let columns = self.columns;
        self.keys.into_iter().enumerate().map(move |(index, key)| {
            let magnitudes = columns[1..].as_chunks().0.iter().map(|[_, sums]| MeasureMagnitude {
                max_absolute_sum: sums[index].max_absolute_share,
                total_absolute_sum: sums[index].absolute_total,
            });
            let (total, max_count) =
                (build_aggregate(&columns, index), columns[0][index].max_absolute_share);
            (key, GroupSummary { total, max_count, magnitudes: magnitudes.collect() })
        })
    }

    /// Decodes the groups that have no key yet, or removes them all if one is invalid.
    #[cold]
    fn admit_new_groups(&mut self) -> Result<(), ProofError> {
        let new_groups = self.keys.len()..self.groups.tuple_count();
        let keys: Result<Vec<_>, _> = new_groups.map(|index| self.decode_group(index)).collect();
        let keys = keys.inspect_err(|_| self.groups.truncate(self.keys.len()))?;
        self.keys.extend(keys);
        self.columns.iter_mut().for_each(|column| column.resize(self.keys.len(), Field::default()));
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

fn build_aggregate(columns: &[Vec<Field>], index: usize) -> Aggregate {
    let convert_count = |count| u64::try_from(count).expect("there are fewer than 2^34 owners");
    let measures = columns[1..].as_chunks().0.iter().map(|[non_null_counts, sums]| MeasureTotal {
        non_null_count: convert_count(non_null_counts[index].total),
        sum: sums[index].total,
    });
    Aggregate { count: convert_count(columns[0][index].total), measures: measures.collect() }
}
