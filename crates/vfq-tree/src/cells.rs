//! Cells outside a tree, in ascending order of their keys.

use std::cmp::Ordering;
use std::ops::Range;

use vfq_core::interner::BitField;
use vfq_core::tree_format::{KeySpace, Totals};

/// Cells with distinct keys, in lexicographic order.
pub(crate) struct Cells {
    /// The position of each coordinate in the words of a key. A large view has millions of cells,
    /// and their keys mostly fit one word.
    axes: Vec<BitField>,
    word_count: usize,
    field_count: usize,
    cell_count: usize,
    keys: Vec<u64>,
    fields: Vec<i64>,
}

impl Cells {
    /// Creates the cells that have the concatenated `fields`. Every coordinate is 0 until
    /// [`Self::set_coordinates`] replaces it.
    pub fn new(space: &KeySpace, fields: Vec<i64>) -> Self {
        let (axes, word_count) = BitField::allocate(space.axes().iter().map(|axis| axis.max_key));
        let (field_count, cell_count) = (space.field_count(), fields.len() / space.field_count());
        Self {
            axes,
            word_count,
            field_count,
            cell_count,
            keys: vec![0; cell_count * word_count],
            fields,
        }
    }

    pub fn with_capacity(space: &KeySpace, capacity: usize) -> Self {
        let mut cells = Self::new(space, Vec::with_capacity(capacity * space.field_count()));
        cells.keys.reserve(capacity * cells.word_count);
        cells
    }

    /// Replaces each cell's coordinate on `axis`.
    pub fn set_coordinates(&mut self, axis: usize, coordinates: impl Iterator<Item = u64>) {
        let (field, keys) = (self.axes[axis], self.keys.chunks_exact_mut(self.word_count));
        keys.zip(coordinates).for_each(|(key, coordinate)| field.set(key, coordinate));
    }

    /// Returns the indexes of all cells.
    pub fn indexes(&self) -> Range<usize> {
        0..self.cell_count
    }

    /// Iterates over the coordinates of the cell at `index`.
    #[inline]
    pub fn list_coordinates(&self, index: usize) -> impl Iterator<Item = u64> {
        let key = self.get_key(index);
        self.axes.iter().map(move |field| field.get(key))
    }

    /// Iterates over the coordinates on `axis` of the cells in `range`.
    #[inline]
    pub fn project_range(
        &self,
        range: Range<usize>,
        axis: usize,
    ) -> impl ExactSizeIterator<Item = u64> + Clone {
        let (field, keys, word_count) = (self.axes[axis], self.keys.as_slice(), self.word_count);
        range.map(move |index| field.extract_value(keys[index * word_count + field.word_index]))
    }

    #[inline]
    pub fn get_coordinate(&self, index: usize, axis: usize) -> u64 {
        self.axes[axis].get(self.get_key(index))
    }

    #[inline]
    pub fn get_fields(&self, index: usize) -> &[i64] {
        &self.fields[index * self.field_count..][..self.field_count]
    }

    /// Appends a cell, whose `key` must be above all others.
    #[inline]
    pub fn push(&mut self, key: impl Iterator<Item = u64>, fields: impl Iterator<Item = i64>) {
        let start = self.keys.len();
        (0..self.word_count).for_each(|_| self.keys.push(0));
        let words = &mut self.keys[start..];
        self.axes.iter().zip(key).for_each(|(field, coordinate)| field.set(words, coordinate));
        fields.for_each(|field| self.fields.push(field));
        self.cell_count += 1;
    }

    /// Returns the first axis on which two cells differ, or `None` if they are the same cell.
    #[inline]
    pub fn find_differing_axis(&self, left: usize, right: usize) -> Option<usize> {
        self.list_coordinates(left)
            .zip(self.list_coordinates(right))
            .position(|(left, right)| left != right)
    }

    pub fn sum_totals(&self, range: Range<usize>) -> Totals {
        let mut totals = Totals::default();
        for (field, total) in totals.0[..self.field_count].iter_mut().enumerate() {
            *total = range.clone().map(|index| self.fields[index * self.field_count + field]).sum();
        }
        totals
    }

    /// Returns these cells together with the `range` of `other`. Cells with equal keys are added.
    pub fn merge(&self, space: &KeySpace, other: &Self, range: Range<usize>) -> Self {
        let mut merged = Self::with_capacity(space, self.cell_count + range.len());
        let mut start = 0;
        for index in range {
            let compare = |own| self.get_key(own).cmp(other.get_key(index));
            let end = find_partition_point(start..self.cell_count, |own| compare(own).is_lt());
            merged.extend(self, start..end);
            start = end;
            if start < self.cell_count && compare(start) == Ordering::Equal {
                let fields = self.get_fields(start).iter().zip(other.get_fields(index));
                merged.push(self.list_coordinates(start), fields.map(|(old, new)| old + new));
                start += 1;
            } else {
                merged.extend(other, index..index + 1);
            }
        }
        merged.extend(self, start..self.cell_count);
        merged
    }

    /// Adds each cell's key and fields to `hasher`.
    pub fn hash_cells(&self, hasher: &mut blake3::Hasher) {
        let mut words = Vec::with_capacity(self.keys.len() + self.fields.len());
        for index in self.indexes() {
            words.extend(self.get_key(index).iter().map(|word| word.to_le_bytes()));
            words.extend(self.get_fields(index).iter().map(|field| field.to_le_bytes()));
        }
        hasher.update(words.as_flattened());
    }

    #[inline]
    fn get_key(&self, index: usize) -> &[u64] {
        &self.keys[index * self.word_count..][..self.word_count]
    }

    fn extend(&mut self, other: &Self, Range { start, end }: Range<usize>) {
        self.keys.extend(&other.keys[start * self.word_count..end * self.word_count]);
        self.fields.extend(&other.fields[start * self.field_count..end * self.field_count]);
        self.cell_count += end - start;
    }
}

/// Returns the first index in `range` for which `is_before` is false, by binary search.
pub(crate) fn find_partition_point(
    Range { mut start, mut end }: Range<usize>,
    is_before: impl Fn(usize) -> bool,
) -> usize {
    while start < end {
        let middle = start.midpoint(end);
        if is_before(middle) { start = middle + 1 } else { end = middle }
    }
    start
}
