//! Unpacked cells in ascending order of their keys.

use std::cmp::Ordering;
use std::ops::Range;

use vfq_core::tree_format::{KeySpace, Totals};

/// Cells with distinct keys, in lexicographic order.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Cells {
    axis_count: usize,
    field_count: usize,
    cell_count: usize,
    keys: Vec<u64>,
    fields: Vec<i64>,
}

impl Cells {
    /// Creates the cells that have the concatenated `keys` and `fields`.
    pub fn new(space: &KeySpace, keys: Vec<u64>, fields: Vec<i64>) -> Self {
        let (axis_count, field_count) = (space.axes().len(), space.field_count());
        Self { axis_count, field_count, cell_count: fields.len() / field_count, keys, fields }
    }

    pub fn with_capacity(space: &KeySpace, capacity: usize) -> Self {
        let keys = Vec::with_capacity(capacity * space.axes().len());
        Self::new(space, keys, Vec::with_capacity(capacity * space.field_count()))
    }

    /// Returns the indexes of all cells.
    pub fn indexes(&self) -> Range<usize> {
        0..self.cell_count
    }

    #[inline]
    pub fn get_key(&self, index: usize) -> &[u64] {
        &self.keys[index * self.axis_count..][..self.axis_count]
    }

    #[inline]
    pub fn get_coordinate(&self, index: usize, axis: usize) -> u64 {
        self.keys[index * self.axis_count + axis]
    }

    #[inline]
    pub fn get_fields(&self, index: usize) -> &[i64] {
        &self.fields[index * self.field_count..][..self.field_count]
    }

    /// Appends a cell, whose `key` must be above all others.
    #[inline]
    pub fn push(&mut self, key: impl Iterator<Item = u64>, fields: impl Iterator<Item = i64>) {
        key.for_each(|word| self.keys.push(word));
        fields.for_each(|field| self.fields.push(field));
        self.cell_count += 1;
    }

    /// Returns the first axis on which two cells differ, or `None` if they are the same cell.
    #[inline]
    pub fn find_differing_axis(&self, left: usize, right: usize) -> Option<usize> {
        self.get_key(left).iter().zip(self.get_key(right)).position(|(left, right)| left != right)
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
                merged
                    .push(self.get_key(start).iter().copied(), fields.map(|(old, new)| old + new));
                start += 1;
            } else {
                merged.extend(other, index..index + 1);
            }
        }
        merged.extend(self, start..self.cell_count);
        merged
    }

    fn extend(&mut self, other: &Self, Range { start, end }: Range<usize>) {
        self.keys.extend(&other.keys[start * self.axis_count..end * self.axis_count]);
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
