//! Contributions to result groups, and their totals across owners.
//!
//! A group is identified by a packed tuple, usually of one word: the partition, and the group word
//! of each grouped axis.

use std::ops::Range;

use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::interner::{BitField, TupleInterner};
use vfq_core::scan::{GroupKey, GroupTotals, Grouping};
use vfq_core::tree_format::{KeyBox, KeySpace, Leaf, Selector};

use super::ProofError;

/// The group of a grid position that the filter excludes. It absorbs every other word under OR.
const UNSELECTED: u64 = u64::MAX;
/// The most grid positions for each cell at which tabulating the whole grid pays off.
const MAX_GRID_SPARSITY: u64 = 8;

/// Contributions of proofs whose hashes have not been compared yet.
pub(super) struct Contributions {
    layout: TupleLayout,
    /// The group of the next contribution.
    group: Vec<u64>,
    /// The group of each contribution.
    groups: Vec<u64>,
    /// For each field of the totals, its value in each contribution, in two's complement.
    columns: Vec<Vec<u64>>,
    /// The group of each grid position of the current leaf.
    grid: Vec<u64>,
}

/// The totals of the accepted proofs.
pub(super) struct GroupTable {
    space: KeySpace,
    groupings: Vec<Grouping>,
    layout: TupleLayout,
    groups: TupleInterner,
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
        let grouped = axes.clone().filter(|&axis| selector.is_grouped(axis));
        let max_words = grouped.map(|axis| space.axes()[axis].max_key);
        let (fields, width) = BitField::allocate([u32::MAX.into()].into_iter().chain(max_words));
        let mut axis_fields = fields[1..].iter().copied();
        let axes = axes.map(|axis| selector.is_grouped(axis).then(|| axis_fields.next())?);
        Self { width, partition: fields[0], axes: axes.collect() }
    }
}

impl Contributions {
    pub fn new(space: &KeySpace, selector: &Selector) -> Self {
        let layout = TupleLayout::new(space, selector);
        let columns = vec![Vec::new(); space.field_count()];
        Self { group: vec![0; layout.width], layout, groups: Vec::new(), columns, grid: Vec::new() }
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
        for (axis, interval) in key_box.iter().enumerate() {
            self.set_key(selector, axis, interval.min);
        }
    }

    /// Moves to the group that has `key` on `axis`, and is unchanged on the other axes.
    #[inline]
    pub fn set_key(&mut self, selector: &Selector, axis: usize, key: u64) {
        if let Some(field) = &self.layout.axes[axis] {
            field.set(&mut self.group, selector.find_group_word(axis, key));
        }
    }

    /// Adds one contribution to the current group. `get_field` returns each field by its index.
    #[inline]
    pub fn push(&mut self, get_field: impl Fn(usize) -> i64) {
        self.group.iter().for_each(|&word| self.groups.push(word));
        for (index, column) in self.columns.iter_mut().enumerate() {
            column.push(get_field(index).cast_unsigned());
        }
    }

    /// Adds one contribution for each of the `cells` of `columns`, which have `keys` on `axis`.
    #[inline]
    pub fn push_cells(
        &mut self,
        selector: &Selector,
        axis: usize,
        keys: impl Iterator<Item = u64>,
        columns: &[Vec<u64>],
        cells: Range<usize>,
    ) {
        if let (&[group], Some(field)) = (self.group.as_slice(), self.layout.axes[axis]) {
            let words = keys.map(|key| selector.find_group_word(axis, key));
            self.groups.extend(words.map(|word| field.replace_value(group, word)));
        } else {
            for key in keys {
                self.set_key(selector, axis, key);
                self.groups.extend_from_slice(&self.group);
            }
        }
        self.push_fields(columns, cells);
    }

    /// Adds one contribution for each cell of `leaf` that the filters on single axes select.
    ///
    /// Returns false and adds nothing if the grid is sparse or a group does not fit one word.
    pub fn push_leaf(&mut self, selector: &Selector, leaf: &Leaf) -> bool {
        let max_grid_size = leaf.positions.len() as u64 * MAX_GRID_SPARSITY;
        let partition = self.layout.partition.get(&self.group);
        // The greatest partition could make a real group equal to `UNSELECTED`.
        let fits_word = self.layout.width == 1 && partition < u32::MAX.into();
        let Some(grid_size) =
            leaf.compute_grid_size(0).filter(|&size| fits_word && size <= max_grid_size)
        else {
            return false;
        };
        self.grid.resize(grid_size as usize, 0);
        self.grid[0] = self.layout.partition.replace_value(0, partition);
        let mut stride = 1;
        for (axis, keys) in leaf.dictionaries.iter().enumerate().rev() {
            let field = self.layout.axes[axis];
            let find_word = |key| match selector.find_run(axis, key) {
                (true, _) => field
                    .map_or(0, |field| field.replace_value(0, selector.find_group_word(axis, key))),
                (false, _) => UNSELECTED,
            };
            let (first_block, other_blocks) = self.grid.split_at_mut(stride);
            for (block, &key) in other_blocks.chunks_exact_mut(stride).zip(&keys[1..]) {
                let word = find_word(key);
                block
                    .iter_mut()
                    .zip(&*first_block)
                    .for_each(|(group, inner)| *group = inner | word);
            }
            let word = find_word(keys[0]);
            first_block.iter_mut().for_each(|group| *group |= word);
            stride *= keys.len();
        }

        let mut start = 0;
        while start < leaf.positions.len() {
            let groups =
                leaf.positions[start..].iter().map(|&position| self.grid[position as usize]);
            let selected_count = groups.clone().take_while(|&group| group != UNSELECTED).count();
            if selected_count > 0 {
                self.groups.extend(groups.take(selected_count));
                self.push_fields(&leaf.columns, start..start + selected_count);
            }
            start += selected_count + 1;
        }
        true
    }

    #[inline]
    fn push_fields(&mut self, columns: &[Vec<u64>], cells: Range<usize>) {
        for (column, source) in self.columns.iter_mut().zip(columns) {
            column.extend_from_slice(&source[cells.clone()]);
        }
    }
}

impl GroupTable {
    pub fn new(space: KeySpace, selector: &Selector, groupings: Vec<Grouping>) -> Self {
        let layout = TupleLayout::new(&space, selector);
        Self {
            groups: TupleInterner::new(layout.width),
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
        self.groups.intern_all(&contributions.groups[words], &mut self.group_indexes);
        if self.groups.tuple_count() > self.keys.len() {
            self.admit_new_groups()?;
        }
        for (totals, column) in self.columns.iter_mut().zip(&contributions.columns) {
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

    /// Decodes the groups that have no key yet, or removes them all if one is invalid.
    fn admit_new_groups(&mut self) -> Result<(), ProofError> {
        let new_groups = self.keys.len()..self.groups.tuple_count();
        let keys: Result<Vec<_>, _> = new_groups.map(|index| self.decode_group(index)).collect();
        let keys = keys.inspect_err(|_| self.groups.truncate(self.keys.len()))?;
        self.keys.extend(keys);
        self.columns.iter_mut().for_each(|column| column.resize(self.keys.len(), 0));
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
