//! Converts leaves to columns of cells. A batch decodes each of its distinct keys only once.

use std::ops::Range;

use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use vfq_core::aggregate::{Aggregate, MeasureTotal};
use vfq_core::schema::Domain;
use vfq_core::tree_format::{KeySpace, Leaf, decode_key};
use vfq_core::value::Value;

/// Some cells of one view.
#[derive(Debug)]
pub struct CellBatch {
    /// One column for each dimension.
    pub dimensions: Vec<CellKeys>,
    /// The count of each cell, then the non-null count and the sum of each measure.
    pub fields: Vec<Vec<i64>>,
}

/// The keys of a [`CellBatch`] on one dimension.
#[derive(Debug, Default)]
pub struct CellKeys {
    /// Distinct keys.
    pub values: Vec<Value>,
    /// For each cell, the index of its key in `values`.
    pub indexes: Vec<u32>,
    /// The index in `values` for the words of a key, or `None` if they are no value.
    indexes_by_words: FxHashMap<SmallVec<[u64; 2]>, Option<u32>>,
}

/// Fills a [`CellBatch`].
pub(super) struct CellDecoder<'a> {
    pub batch: CellBatch,
    /// The domain and the axes of each of the batch's dimensions.
    dimensions: Vec<(&'a Domain, Range<usize>)>,
    /// For each axis and each cell of the current leaf, the index into the axis's dictionary.
    coordinates: Vec<Vec<usize>>,
}

impl CellBatch {
    /// Returns the number of cells.
    pub fn cell_count(&self) -> usize {
        self.fields[0].len()
    }

    /// Calls `visit_cell` with the key and the totals of each cell.
    pub(super) fn visit_cells(&self, mut visit_cell: impl FnMut(&[Value], &Aggregate)) {
        let mut key = vec![Value::Null; self.dimensions.len()];
        let mut aggregate = Aggregate::zero(self.fields.len() / 2);
        for index in 0..self.cell_count() {
            for (value, keys) in key.iter_mut().zip(&self.dimensions) {
                value.clone_from(&keys.values[keys.indexes[index] as usize]);
            }
            aggregate.count = self.fields[0][index] as u64;
            for (measure, fields) in aggregate.measures.iter_mut().zip(self.fields[1..].chunks(2)) {
                let (non_null_count, sum) = (fields[0][index] as u64, fields[1][index].into());
                *measure = MeasureTotal { non_null_count, sum };
            }
            visit_cell(&key, &aggregate);
        }
    }

    pub(super) fn clear(&mut self) {
        self.fields.iter_mut().for_each(Vec::clear);
        for CellKeys { values, indexes, indexes_by_words } in &mut self.dimensions {
            values.clear();
            indexes.clear();
            indexes_by_words.clear();
        }
    }

    /// Removes the cell at `index`, whose position the last cell takes.
    fn remove_cell(&mut self, index: usize) {
        self.fields.iter_mut().for_each(|field| _ = field.swap_remove(index));
        self.dimensions.iter_mut().for_each(|keys| _ = keys.indexes.swap_remove(index));
    }
}

impl CellKeys {
    fn intern_key(&mut self, domain: &Domain, words: SmallVec<[u64; 2]>) -> Option<u32> {
        *self.indexes_by_words.entry(words).or_insert_with_key(|words| {
            self.values.push(decode_key(domain, words)?);
            Some(self.values.len() as u32 - 1)
        })
    }
}

impl<'a> CellDecoder<'a> {
    /// Creates a decoder whose batch has only the dimensions that satisfy `is_decoded`.
    pub fn new(space: &'a KeySpace, is_decoded: fn(&Domain) -> bool) -> Self {
        let domains = space.view().domains.iter().enumerate();
        let dimensions: Vec<_> = (domains.filter(|(_, domain)| is_decoded(domain)))
            .map(|(index, domain)| (domain, space.find_axes(index)))
            .collect();
        let batch = CellBatch {
            dimensions: dimensions.iter().map(|_| CellKeys::default()).collect(),
            fields: vec![Vec::new(); space.field_count()],
        };
        Self { batch, dimensions, coordinates: vec![Vec::new(); space.axes().len()] }
    }

    /// Adds the cells of `leaf` to the batch. Returns the indexes of those that it leaves out
    /// because their key is no value, in ascending order.
    pub fn add_leaf(&mut self, leaf: &Leaf) -> Vec<usize> {
        self.locate_cells(leaf);
        let (first_index, mut invalid_cells) = (self.batch.cell_count(), Vec::new());
        for (keys, (domain, axes)) in self.batch.dimensions.iter_mut().zip(&self.dimensions) {
            // Only long texts have several axes. Otherwise the dictionary already lists the keys.
            let dictionary = leaf.dictionaries[axes.start].iter().filter(|_| axes.len() == 1);
            let key_indexes: SmallVec<[_; 64]> =
                dictionary.map(|&word| keys.intern_key(domain, [word][..].into())).collect();
            for (cell, &coordinate) in self.coordinates[axes.start].iter().enumerate() {
                let key_index = key_indexes.get(coordinate).copied().unwrap_or_else(|| {
                    let get_word =
                        |axis: usize| leaf.dictionaries[axis][self.coordinates[axis][cell]];
                    keys.intern_key(domain, axes.clone().map(get_word).collect())
                });
                keys.indexes.push(key_index.unwrap_or_default());
                if key_index.is_none() {
                    invalid_cells.push(cell);
                }
            }
        }
        for (field, column) in self.batch.fields.iter_mut().zip(&leaf.columns) {
            field.extend(column.iter().map(|&value| value as i64));
        }
        invalid_cells.sort();
        invalid_cells.dedup();
        invalid_cells.iter().rev().for_each(|cell| self.batch.remove_cell(first_index + cell));
        invalid_cells
    }

    fn locate_cells(&mut self, leaf: &Leaf) {
        let mut positions = leaf.positions.clone();
        for (coordinates, keys) in self.coordinates.iter_mut().zip(&leaf.dictionaries).rev() {
            coordinates.clear();
            coordinates.resize(positions.len(), 0);
            if let key_count @ 2.. = keys.len() as u64 {
                for (coordinate, position) in coordinates.iter_mut().zip(&mut positions) {
                    (*coordinate, *position) =
                        ((*position % key_count) as usize, *position / key_count);
                }
            }
        }
    }
}
