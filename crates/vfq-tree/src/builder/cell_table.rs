//! Finds the fields of a cell from the identifiers of its keys.
//!
//! While the grid of all key combinations is small, a cell's index is computed from the
//! identifiers. Otherwise it comes from a hash table, which takes several times as long.

use vfq_core::interner::{BitField, TupleInterner};

/// The most fields in a grid: 32 MiB.
const MAX_GRID_FIELDS: usize = 4 << 20;
/// A grid has at most this many fields for each row, so small appends stay cheap.
const MAX_GRID_FIELDS_PER_ROW: usize = 32;

pub(super) struct CellTable {
    dimension_count: usize,
    field_count: usize,
    row_count: usize,
    index: CellIndex,
    /// The fields of every cell. A cell whose count is 0 is unused.
    fields: Vec<i64>,
}

enum CellIndex {
    /// A grid with this many identifiers along each dimension.
    Grid(Vec<usize>),
    /// Tuples of identifiers, with one field for each dimension.
    Hashed(Vec<BitField>, TupleInterner),
}

impl CellTable {
    pub fn new(dimension_count: usize, field_count: usize) -> Self {
        let index = CellIndex::Grid(vec![1; dimension_count]);
        Self { dimension_count, field_count, row_count: 0, index, fields: vec![0; field_count] }
    }

    pub fn size_bytes(&self) -> usize {
        let index_size = match &self.index {
            CellIndex::Grid(_) => 0,
            CellIndex::Hashed(_, tuples) => tuples.size_bytes(),
        };
        index_size + size_of_val(self.fields.as_slice())
    }

    pub fn fields_mut(&mut self) -> &mut [i64] {
        &mut self.fields
    }

    pub fn into_fields(self) -> Vec<i64> {
        self.fields
    }

    fn get_fields(&self, offset: usize) -> &[i64] {
        &self.fields[offset..][..self.field_count]
    }

    /// Prepares for `row_count` more rows, whose identifiers are below `key_counts`.
    pub fn reserve(&mut self, key_counts: &[usize], row_count: usize) {
        self.row_count += row_count;
        if let CellIndex::Grid(sizes) = &self.index
            && key_counts.iter().zip(sizes).all(|(count, size)| count <= size)
        {
            return;
        }
        // Spare identifiers keep the number of reorganizations logarithmic.
        let sizes: Vec<_> = key_counts.iter().map(|count| count + count / 16 * 4).collect();
        let limit = MAX_GRID_FIELDS.min(self.row_count * MAX_GRID_FIELDS_PER_ROW);
        let grid_size = sizes.iter().copied().try_fold(self.field_count, usize::checked_mul);
        let (index, field_count) = match (grid_size, &self.index) {
            (Some(size), _) if size <= limit => (CellIndex::Grid(sizes), size),
            (_, CellIndex::Hashed(fields, _))
                if key_counts
                    .iter()
                    .zip(fields)
                    .all(|(&count, field)| count as u64 <= field.max_value) =>
            {
                return;
            }
            _ => {
                let (fields, width) =
                    BitField::allocate(key_counts.iter().map(|&count| 8 * count as u64));
                (CellIndex::Hashed(fields, TupleInterner::new(width)), 0)
            }
        };

        let old = std::mem::replace(self, Self { index, fields: vec![0; field_count], ..*self });
        let (key_ids, old_offsets) = old.list_cells();
        let offsets = self.locate_cells(&key_ids, old_offsets.len());
        for (offset, old_offset) in offsets.into_iter().zip(old_offsets) {
            self.fields[offset..][..old.field_count].copy_from_slice(old.get_fields(old_offset));
        }
    }

    /// Returns the offsets of the fields of `cell_count` cells, given a column of `key_ids` for
    /// each dimension. Missing cells are created.
    pub fn locate_cells(&mut self, key_ids: &[Vec<u32>], cell_count: usize) -> Vec<usize> {
        match &mut self.index {
            CellIndex::Grid(sizes) => {
                let mut offsets = vec![0; cell_count];
                let mut stride = self.field_count as u32;
                for (ids, &size) in key_ids.iter().zip(&*sizes).rev() {
                    for (offset, &id) in offsets.iter_mut().zip(ids) {
                        *offset += id as usize * stride as usize;
                    }
                    stride *= size as u32;
                }
                offsets
            }
            CellIndex::Hashed(fields, tuples) => {
                let mut words = vec![0; cell_count * tuples.width()];
                for (field, ids) in fields.iter().zip(key_ids) {
                    for (tuple, &id) in words.chunks_exact_mut(tuples.width()).zip(ids) {
                        field.set(tuple, id.into());
                    }
                }
                let mut offsets = Vec::new();
                tuples.intern_all(&words, &mut offsets);
                offsets.iter_mut().for_each(|offset| *offset *= self.field_count);
                self.fields.resize(tuples.tuple_count() * self.field_count, 0);
                offsets
            }
        }
    }

    /// Returns the used cells: a column of identifiers for each dimension, and their offsets.
    pub fn list_cells(&self) -> (Vec<Vec<u32>>, Vec<usize>) {
        let counts = self.fields.iter().step_by(self.field_count).zip(0..);
        let mut cells: Vec<u32> =
            counts.filter(|(count, _)| **count > 0).map(|(_, cell)| cell).collect();
        let offsets = cells.iter().map(|&cell| cell as usize * self.field_count).collect();
        let mut key_ids = vec![Vec::new(); self.dimension_count];
        for (dimension, ids) in key_ids.iter_mut().enumerate().rev() {
            match &self.index {
                CellIndex::Grid(sizes) => {
                    let size = sizes[dimension] as u32;
                    ids.extend(
                        cells.iter_mut().map(|cell| std::mem::replace(cell, *cell / size) % size),
                    );
                }
                CellIndex::Hashed(fields, tuples) => {
                    let tuples = cells.iter().map(|&cell| tuples.get_tuple(cell as usize));
                    ids.extend(tuples.map(|tuple| fields[dimension].get(tuple) as u32));
                }
            }
        }
        (key_ids, offsets)
    }
}
