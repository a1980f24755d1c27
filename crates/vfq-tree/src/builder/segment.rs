//! Consecutive rows, encoded once for all the views of a pass.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use vfq_core::ids::AttributeId;
use vfq_core::rows::{Column, NULL_INTEGER, RowBatch};
use vfq_core::view::{Dimension, View};

use super::cell_run::{CellRun, KeyFormat};
use super::grouping::{KeyPlane, ViewRows};
use super::key_column::KeyColumn;
use super::row_filter::{Filter, TermTable};
use super::selection::Selection;

pub(super) struct Segment {
    terms: TermTable,
    key_columns: BTreeMap<Dimension, KeyColumn>,
    measure_columns: BTreeMap<AttributeId, Vec<i64>>,
    /// Without such a view, the segment omits most rows that pass no filter.
    has_unfiltered_view: bool,
    row_count: usize,
}

impl Segment {
    /// Creates a segment for `views`, and returns it with the filter of each.
    pub fn new(views: &[&View]) -> (Self, Vec<Option<Filter>>) {
        let (terms, filters) = TermTable::new(views.iter().map(|view| &view.definition.filter));
        let (key_columns, measure_columns) = Default::default();
        let mut segment =
            Self { terms, key_columns, measure_columns, has_unfiltered_view: false, row_count: 0 };
        segment.restart(views);
        (segment, filters)
    }

    /// Removes the rows, and keeps only the columns of `views`, which are among the original ones.
    pub fn restart(&mut self, views: &[&View]) {
        let mut old_keys = std::mem::take(&mut self.key_columns);
        let mut old_measures = std::mem::take(&mut self.measure_columns);
        for view in views {
            for (&dimension, domain) in view.definition.dimensions.iter().zip(&view.domains) {
                let create_column = || KeyColumn::new(dimension.level, domain.clone());
                let entry = self.key_columns.entry(dimension);
                entry.or_insert_with(|| old_keys.remove(&dimension).unwrap_or_else(create_column));
            }
            for &attribute in &view.definition.measures {
                let entry = self.measure_columns.entry(attribute);
                entry.or_insert_with(|| old_measures.remove(&attribute).unwrap_or_default());
            }
        }
        self.terms.clear();
        self.key_columns.values_mut().for_each(KeyColumn::clear);
        self.measure_columns.values_mut().for_each(Vec::clear);
        self.has_unfiltered_view = views.iter().any(|view| view.definition.filter.is_true());
        self.row_count = 0;
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns the memory that one more row takes.
    pub fn get_row_size_bytes(&self) -> usize {
        self.key_columns.values().map(|column| column.planes().len()).sum::<usize>()
            + self.measure_columns.len() * size_of::<i64>()
            + self.terms.term_count().div_ceil(8)
    }

    /// Returns the attributes that [`Self::add_rows`] reads.
    pub fn list_attributes(&self) -> BTreeSet<AttributeId> {
        let keys = self.key_columns.keys().map(|dimension| dimension.attribute);
        keys.chain(self.measure_columns.keys().copied())
            .chain(self.terms.list_attributes())
            .collect()
    }

    /// Iterates over the number of distinct keys that each dimension of `view` has had.
    pub fn list_key_counts(&self, view: &View) -> impl Iterator<Item = usize> {
        view.definition.dimensions.iter().map(|dimension| self.key_columns[dimension].key_count())
    }

    /// Appends the `rows` of `batch`.
    pub fn add_rows(&mut self, batch: &RowBatch, rows: Range<usize>) {
        let rows = self.terms.add_rows(batch, rows, !self.has_unfiltered_view);
        self.row_count += rows.row_count();
        for (dimension, column) in &mut self.key_columns {
            column.add_rows(batch.columns.get(&dimension.attribute), &rows);
        }
        for (attribute, column) in &mut self.measure_columns {
            match batch.columns.get(attribute) {
                Some(Column::Integers(values)) => column.extend(&*rows.select_values(values)),
                _ => column.resize(self.row_count, NULL_INTEGER),
            }
        }
    }

    /// Ends the segment. No row may be added until [`Self::restart`].
    pub fn complete(&mut self) {
        self.terms.complete_bitmaps();
        self.key_columns.values_mut().for_each(KeyColumn::rank_keys);
    }

    /// Returns the cells of `view` over those `rows` of a complete segment that pass `filter`, if any.
    pub fn group_rows(
        &self,
        view: &View,
        filter: Option<&Filter>,
        rows: Range<usize>,
    ) -> Option<CellRun> {
        let rows = match filter {
            Some(filter) => self.terms.select_rows(filter, rows),
            None => Selection::Range(rows),
        };
        if rows.row_count() == 0 {
            return None;
        }
        let columns =
            view.definition.dimensions.iter().map(|dimension| &self.key_columns[dimension]);
        let format =
            KeyFormat::new(columns.clone().map(|column| column.dictionary().clone()).collect());
        let mut planes = Vec::new();
        for (column, field) in columns.zip(&format.fields) {
            planes.extend(column.planes().iter().zip(0..).map(|(plane, index)| KeyPlane {
                bytes: rows.select_values(plane),
                word_index: field.word_index,
                shift: field.shift + index * u8::BITS,
            }));
        }
        let measures = view.definition.measures.iter();
        let measures = measures.map(|id| rows.select_values(&self.measure_columns[id])).collect();
        Some(ViewRows { row_count: rows.row_count(), planes, measures }.group_by_key(format))
    }
}
