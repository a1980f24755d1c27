//! Consecutive rows, encoded once for all the views of a pass.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;

use vfq_core::ids::AttributeId;
use vfq_core::view::{Dimension, View, ViewDefinition};
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

use super::cell_run::{CellRun, KeyFormat};
use super::condition::TestedColumn;
use super::grouping::ViewRows;
use super::key_column::KeyColumn;
use super::planes::Planes;
use super::row_filter::{Filter, TermTable};
use super::selection::Selection;
use super::value_codes::ValueCodes;

/// An attribute with more codes ends the segment, and all values are numbered anew.
const MAX_CODE_COUNT: usize = 1 << 19;

pub(super) struct Segment {
    terms: TermTable,
    /// The attributes of the filters and the dimensions.
    attributes: BTreeMap<AttributeId, AttributeColumn>,
    key_columns: BTreeMap<Dimension, KeyColumn>,
    measure_columns: BTreeMap<AttributeId, Vec<i64>>,
    /// Without such a view, the segment omits most rows that pass no filter.
    has_unfiltered_view: bool,
    row_count: usize,
}

#[derive(Default)]
struct AttributeColumn {
    value_codes: ValueCodes,
    /// Whether a filter tests the attribute, and whether one prefers codes to raw integers.
    is_tested: bool,
    prefers_codes: bool,
    /// The codes of the rows that are being added, if the filters have needed them.
    new_codes: Option<Vec<u32>>,
    /// If the attribute is a dimension, the codes of the segment's rows.
    stored_codes: Option<Planes>,
}

impl Segment {
    /// Creates a segment for `views`, and returns it with the filter of each.
    pub fn new(views: &[&View]) -> (Self, Vec<Option<Filter>>) {
        let (terms, filters) = TermTable::new(views.iter().map(|view| &view.definition.filter));
        let mut attributes = BTreeMap::<_, AttributeColumn>::new();
        for condition in terms.list_conditions() {
            let column = attributes.entry(condition.attribute).or_default();
            column.is_tested = true;
            column.prefers_codes |= condition.prefers_codes();
        }
        let (mut key_columns, mut measure_columns) = (BTreeMap::new(), BTreeMap::new());
        for View { definition, domains, .. } in views {
            for (&dimension, domain) in definition.dimensions.iter().zip(domains) {
                attributes
                    .entry(dimension.attribute)
                    .or_default()
                    .stored_codes
                    .get_or_insert_default();
                let create_column = || KeyColumn::new(dimension.level, domain.clone());
                key_columns.entry(dimension).or_insert_with(create_column);
            }
            measure_columns.extend(definition.measures.iter().map(|&id| (id, Vec::new())));
        }
        let has_unfiltered_view = filters.iter().any(Option::is_none);
        (
            Self {
                terms,
                attributes,
                key_columns,
                measure_columns,
                has_unfiltered_view,
                row_count: 0,
            },
            filters,
        )
    }

    /// Removes the rows, and keeps only the columns of `views`, which are among the original ones.
    pub fn restart(&mut self, views: &[&View]) {
        let definitions = views.iter().map(|view| &view.definition);
        let dimensions: BTreeSet<_> =
            definitions.clone().flat_map(|view| &view.dimensions).collect();
        let measures: BTreeSet<_> = definitions.flat_map(|view| &view.measures).collect();
        let keeps_codes = !self.has_too_many_codes();
        self.terms.restart(keeps_codes);
        self.attributes.retain(|&id, column| {
            let is_dimension = dimensions.iter().any(|dimension| dimension.attribute == id);
            column.stored_codes.take_if(|_| !is_dimension);
            column.stored_codes.iter_mut().for_each(Planes::clear);
            if !keeps_codes {
                column.value_codes = ValueCodes::default();
            }
            is_dimension || column.is_tested
        });
        self.key_columns.retain(|dimension, _| dimensions.contains(dimension));
        self.key_columns.values_mut().for_each(|column| column.restart(keeps_codes));
        self.measure_columns.retain(|attribute, _| measures.contains(attribute));
        self.measure_columns.values_mut().for_each(Vec::clear);
        self.row_count = 0;
    }

    pub fn row_count(&self) -> usize {
        self.row_count
    }

    /// Returns whether the segment must end, whatever its length.
    pub fn has_too_many_codes(&self) -> bool {
        self.attributes.values().any(|column| column.value_codes.values().len() > MAX_CODE_COUNT)
    }

    /// Estimates the memory that one more row takes.
    pub fn estimate_row_size_bytes(&self) -> usize {
        let stored_codes = self.attributes.values().flat_map(|column| &column.stored_codes);
        stored_codes.map(Planes::plane_count).sum::<usize>()
            + self.key_columns.len()
            + self.measure_columns.len() * size_of::<i64>()
            + self.terms.term_count().div_ceil(8)
    }

    /// Returns the attributes that [`Self::add_rows`] reads.
    pub fn list_attributes(&self) -> BTreeSet<AttributeId> {
        self.attributes.keys().chain(self.measure_columns.keys()).copied().collect()
    }

    /// Iterates over the sizes of the dictionaries of the dimensions of `view`.
    pub fn list_key_counts(&self, view: &ViewDefinition) -> impl Iterator<Item = usize> {
        let columns = view.dimensions.iter().map(|dimension| &self.key_columns[dimension]);
        columns.map(|column| column.dictionary().key_count())
    }

    /// Appends the `rows` of `batch`.
    pub fn add_rows(&mut self, batch: &RowBatch, rows: Range<usize>) {
        let encode_rows = |id, value_codes: &mut ValueCodes, selection: &Selection| {
            value_codes.encode_rows(batch.columns.get(&id), rows.start, selection)
        };
        let tested_columns = self.attributes.iter_mut().filter(|(_, column)| column.is_tested);
        let tested_columns = tested_columns.map(|(&id, column)| match batch.columns.get(&id) {
            Some(Column::Integers(values)) if !column.prefers_codes => {
                (id, TestedColumn::Integers(&values[rows.clone()]))
            }
            _ => {
                let codes =
                    encode_rows(id, &mut column.value_codes, &Selection::Range(0..rows.len()));
                (
                    id,
                    TestedColumn::Coded(
                        column.value_codes.values(),
                        column.new_codes.insert(codes),
                    ),
                )
            }
        });
        let selection =
            self.terms.add_rows(&tested_columns.collect(), rows.len(), !self.has_unfiltered_view);

        self.row_count += selection.row_count();
        for (&id, AttributeColumn { value_codes, new_codes, stored_codes, .. }) in
            &mut self.attributes
        {
            let (new_codes, Some(stored_codes)) = (new_codes.take(), stored_codes) else {
                continue;
            };
            let codes = match &new_codes {
                Some(codes) => selection.select_values(codes),
                None => encode_rows(id, value_codes, &selection).into(),
            };
            stored_codes.append_numbers(&codes, value_codes.values().len());
        }
        for (attribute, column) in &mut self.measure_columns {
            if let Some(Column::Integers(values)) = batch.columns.get(attribute) {
                column.extend_from_slice(&selection.select_values(&values[rows.start..]));
            }
            column.resize(self.row_count, NULL_INTEGER);
        }
    }

    /// Adds the keys of the latest rows to the dictionaries.
    pub fn update_dictionaries(&mut self) {
        for (dimension, column) in &mut self.key_columns {
            column.add_values(self.attributes[&dimension.attribute].value_codes.values());
        }
    }

    /// Ends the segment. No row may be added until [`Self::restart`].
    pub fn complete(&mut self) {
        self.terms.complete_bitmaps();
        self.update_dictionaries();
    }

    /// Returns the cells of `view` over those `rows` of a complete segment that pass `filter`, if any.
    pub fn group_rows(
        &self,
        view: &ViewDefinition,
        filter: Option<&Filter>,
        rows: Range<usize>,
    ) -> Option<CellRun> {
        let rows = match filter {
            Some(filter) => self.terms.select_rows(filter, rows),
            None => Selection::Range(rows),
        };
        let row_count = Some(rows.row_count()).filter(|&count| count > 0)?;
        let select_keys = |dimension: &Dimension| {
            let (column, attribute) =
                (&self.key_columns[dimension], &self.attributes[&dimension.attribute]);
            let codes = attribute.stored_codes.as_ref().expect("the attribute is a dimension");
            (column.dictionary().clone(), column.select_ranks(codes, &rows))
        };
        let (dictionaries, ranks) = view.dimensions.iter().map(select_keys).unzip();
        let measures = view.measures.iter();
        let measures = measures.map(|id| rows.select_values(&self.measure_columns[id])).collect();
        Some(
            ViewRows { row_count, format: KeyFormat::new(dictionaries), ranks, measures }
                .group_by_key(),
        )
    }
}
