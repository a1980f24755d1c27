//! What parsed proofs would add to the result groups.
//!
//! A group is identified by a packed tuple, usually of one word: the partition, and the group word
//! of each grouped axis.

use std::ops::Range;

use vfq_core::interner::BitField;
use vfq_core::tree_format::{KeyBox, KeySpace, Selector};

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

/// Where the parts of a group are in its tuple of `width` words.
pub(super) struct TupleLayout {
    pub width: usize,
    pub partition: BitField,
    /// The field of each axis that is grouped.
    pub axes: Vec<Option<BitField>>,
}

impl TupleLayout {
    pub fn new(space: &KeySpace, selector: &Selector) -> Self {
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

    /// Returns the concatenated tuples of the contributions in `range`.
    pub fn get_groups(&self, range: Range<usize>) -> &[u64] {
        &self.groups[range.start * self.layout.width..range.end * self.layout.width]
    }

    /// Iterates over the fields of the totals, and yields the values of each in `range`.
    pub fn list_columns(&self, range: Range<usize>) -> impl Iterator<Item = &[u64]> {
        self.columns.iter().map(move |column| &column[range.clone()])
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
