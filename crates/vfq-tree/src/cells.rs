//! Cells outside a tree, in ascending order of their keys.

use std::ops::Range;

use vfq_core::interner::BitField;
use vfq_core::tree_format::KeySpace;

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

    pub fn empty(space: &KeySpace) -> Self {
        Self::new(space, Vec::new())
    }

    /// Removes all cells, and keeps the allocations.
    pub fn clear(&mut self) {
        self.keys.clear();
        self.fields.clear();
        self.cell_count = 0;
    }

    /// Appends cells, given one column for each field, and returns the index of the first. Every
    /// coordinate is 0 until [`Self::set_coordinates`] replaces it.
    pub fn append_columns(&mut self, columns: &[Vec<u64>]) -> usize {
        let start = self.cell_count;
        self.cell_count += columns[0].len();
        self.keys.resize(self.cell_count * self.word_count, 0);
        self.fields.resize(self.cell_count * self.field_count, 0);
        for (field, column) in columns.iter().enumerate() {
            let cells = self.fields[start * self.field_count..].chunks_exact_mut(self.field_count);
            cells.zip(column).for_each(|(cell, &value)| cell[field] = value as i64);
        }
        start
    }

    /// Replaces the coordinate on `axis` of each cell from the index `start` on.
    #[inline(always)]
    pub fn set_coordinates(
        &mut self,
        start: usize,
        axis: usize,
        coordinates: impl Iterator<Item = u64>,
    ) {
        let (field, keys) = (self.axes[axis], &mut self.keys[start * self.word_count..]);
        for (key, coordinate) in keys.chunks_exact_mut(self.word_count).zip(coordinates) {
            field.set(key, coordinate);
        }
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

    /// Returns the first axis on which two cells differ, or `None` if they are the same cell.
    #[inline]
    pub fn find_differing_axis(&self, left: usize, right: usize) -> Option<usize> {
        self.list_coordinates(left)
            .zip(self.list_coordinates(right))
            .position(|(left, right)| left != right)
    }

    /// Returns the number of rows in the cells at `indexes`.
    #[inline]
    pub fn count_rows(&self, indexes: impl IntoIterator<Item = usize>) -> u64 {
        indexes.into_iter().map(|index| self.fields[index * self.field_count] as u64).sum()
    }

    /// Returns these cells followed by those of `other`, whatever the order of their keys.
    pub fn concatenate(mut self, other: Self) -> Self {
        self.extend(&other, other.indexes());
        self
    }

    /// Replaces the cells with the `range` of `old` and the cells of `added` at `indexes`, whose
    /// keys do not descend. Cells with equal keys are summed.
    pub fn set_to_union(
        &mut self,
        old: &Self,
        mut range: Range<usize>,
        added: &Self,
        indexes: impl ExactSizeIterator<Item = usize>,
    ) {
        self.clear();
        self.keys.reserve((range.len() + indexes.len()) * self.word_count);
        self.fields.reserve((range.len() + indexes.len()) * self.field_count);
        for index in indexes {
            let key = added.get_key(index);
            let end = find_partition_point(range.clone(), |index| old.get_key(index) <= key);
            self.extend(old, std::mem::replace(&mut range.start, end)..end);
            match self.indexes().next_back() {
                Some(last) if self.get_key(last).iter().eq(key) => {
                    let sums = self.fields[last * self.field_count..].iter_mut();
                    sums.zip(added.get_fields(index)).for_each(|(sum, field)| *sum += field);
                }
                _ => self.extend(added, index..index + 1),
            }
        }
        self.extend(old, range);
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

    /// Returns words that order as the key of the cell at `index` does.
    #[inline]
    pub fn get_key(&self, index: usize) -> &[u64] {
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
