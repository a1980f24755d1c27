//! Separates records from deletions, and from the blank rows and totals rows that a conversion from
//! a spreadsheet leaves in a file.

use std::ops::Range;

use rayon::prelude::*;

use super::column_type::ColumnType;
use crate::column_samples::ColumnSamples;
use crate::field::{EncodedFields, FieldColumn, MAX_FIELD_SIZE_BYTES};
use crate::field_class::{FieldClass, LabelFilter};
use crate::format::FieldChunk;
use crate::format::text::get_span;
use crate::notice::Notice;
use crate::record_key::{KeyReader, RowKey};
use crate::row_shape::RowShape;
use crate::totals::find_label;
use crate::totals_labels::{FieldRole, LabelKind, LabeledRow};
use crate::{IngestOptions, TotalsRows};

/// The columns of a chunk: the mapped ones, then the unmapped ones.
pub struct RecordFilter {
    names: Vec<String>,
    roles: Vec<FieldRole>,
    types: Vec<ColumnType>,
    column_bits: Vec<u64>,
    /// The indexes of the columns of [`Self::add_time_column`].
    time_indexes: Vec<usize>,
    keeps_totals_rows: bool,
    /// Whether the unmapped columns are searched for attributes.
    samples_columns: bool,
}

impl RecordFilter {
    pub fn new(options: &IngestOptions, samples_columns: bool) -> Self {
        Self {
            samples_columns,
            names: Vec::new(),
            roles: Vec::new(),
            types: Vec::new(),
            column_bits: Vec::new(),
            time_indexes: Vec::new(),
            keeps_totals_rows: options.totals_rows == Some(TotalsRows::Keep),
        }
    }

    pub fn add_column(&mut self, name: &str, role: FieldRole, column_type: &ColumnType) {
        let is_mapped = |role: FieldRole| role != FieldRole::Unmapped;
        let index = self.roles.iter().filter(|&&other| is_mapped(other) == is_mapped(role)).count();
        self.column_bits.push(RowShape::get_column_bit(role, index));
        self.names.push(name.to_owned());
        self.roles.push(role);
        self.types.push(column_type.clone());
    }

    /// Adds an unmapped timestamp or time. An export can put its own time in a summary row too, so
    /// the value is neither a text nor an identifier. It can also be a record's time, so a row that has
    /// one is never skipped: see [`LabelKind::Timestamped`].
    pub fn add_time_column(&mut self, name: &str, column_type: &ColumnType) {
        self.time_indexes.push(self.names.len());
        self.add_column(name, FieldRole::Unmapped, column_type);
    }

    /// Leaves only records in `chunk`. A row of NULLs is one, unless it has unmapped columns too.
    /// `keys` has the key of each row, or is empty if `key_reader` has no column.
    pub fn filter_rows(
        &self,
        chunk: &mut FieldChunk,
        unmapped_columns: &[FieldColumn],
        keys: &[RowKey],
        key_reader: &KeyReader,
    ) {
        let mut mapped_columns = std::mem::take(&mut chunk.columns);
        let record_count = chunk.positions.len();
        let columns = Vec::from_iter(mapped_columns.iter().chain(unmapped_columns));
        let get_text =
            |index: usize, row_index| self.get_text(index, columns[index].get_field(row_index));
        let classes = columns
            .par_iter()
            .enumerate()
            .map(|(index, column)| self.classify_column(index, column));
        let classes = Vec::from_par_iter(classes);
        let time_bits = self.time_indexes.iter().map(|&index| self.column_bits[index]).sum();
        let describe_row = |row_index: usize| {
            let (mut shape, mut filter) = (RowShape::default(), LabelFilter::default());
            for (classes, &bit) in classes.iter().zip(&self.column_bits) {
                shape.add_field(bit, classes[row_index]);
                filter.add_field(classes[row_index]);
            }
            (shape.ignore_digits(time_bits), filter.may_have_label())
        };
        let mut is_doubtful = Vec::new();
        (0..record_count)
            .into_par_iter()
            .map(describe_row)
            .unzip_into_vecs(&mut chunk.shapes, &mut is_doubtful);
        let roles = if self.keeps_totals_rows { &[] } else { &self.roles[..] };
        let special_rows = (0..record_count)
            .into_par_iter()
            .filter(|&index| is_doubtful[index])
            .filter_map(|row_index| {
                let is_blank = !unmapped_columns.is_empty()
                    && (0..columns.len()).all(|index| get_text(index, row_index).is_empty());
                let label = find_label(roles, |index| get_text(index, row_index));
                let is_deletion = keys.get(row_index).is_some_and(RowKey::is_deletion);
                (is_blank || label.is_some() && !is_deletion).then_some((row_index, label))
            });
        let mut is_removed = vec![false; record_count];
        for (row_index, label) in special_rows.collect::<Vec<_>>() {
            is_removed[row_index] = label.is_none_or(|(_, kind)| !kind.is_record());
            let notice = label.map_or(Notice::BlankRow, |_| Notice::TotalsRow);
            chunk.notices.add_rows(notice, is_removed[row_index].into());
            chunk.labeled_rows.extend(label.map(|(index, kind)| {
                let has_time =
                    self.time_indexes.iter().any(|&index| !get_text(index, row_index).is_empty());
                let kind =
                    if has_time && !kind.is_record() { LabelKind::Timestamped } else { kind };
                LabeledRow {
                    position: chunk.positions[row_index],
                    column: self.names[index].clone(),
                    label: String::from_utf8_lossy(get_text(index, row_index)).into_owned(),
                    kind,
                    measures: (0..roles.len())
                        .filter(|&index| roles[index] == FieldRole::Measure)
                        .filter_map(|index| {
                            let field = Some(columns[index].get_field(row_index))
                                .filter(|field| !field.is_empty())?;
                            Some(self.types[index].decode_field(field).ok()?.to_string())
                        })
                        .collect(),
                }
            }));
        }
        for (row_index, key) in keys.iter().enumerate() {
            let position = chunk.positions[row_index];
            is_removed[row_index] = is_removed[row_index] || chunk.push_deletion(position, key);
            if !is_removed[row_index] {
                chunk.push_key(position, key, key_reader);
            }
        }
        for (row_index, &position) in chunk.positions.iter().enumerate() {
            if self.samples_columns
                && ColumnSamples::includes_row(position)
                && !is_removed[row_index]
            {
                for (index, column) in (mapped_columns.len()..).zip(unmapped_columns) {
                    let text = match (column.get_field(row_index), &self.types[index]) {
                        (field, ColumnType::Text) | (field @ [], _) => field.trim_ascii().into(),
                        (field, column_type) => (column_type.decode_field(field))
                            .map_or(Vec::new(), |field| field.to_string().into_bytes()),
                    };
                    chunk.samples.add_field(&self.names[index], position, &text);
                }
            }
        }
        if is_removed.contains(&true) {
            remove_items(&mut chunk.positions, &is_removed);
            remove_items(&mut chunk.shapes, &is_removed);
            mapped_columns.iter_mut().for_each(|column| match column {
                FieldColumn::Plain(fields) => remove_items(&mut fields.spans, &is_removed),
                FieldColumn::Dictionary { indexes, .. } => remove_items(indexes, &is_removed),
            });
        }
        chunk.columns = mapped_columns;
    }

    /// Returns a text for the `field` of the column with `index`. Of a typed value, it only matters
    /// whether it is a number or a date.
    #[inline]
    fn get_text<'a>(&self, index: usize, field: &'a [u8]) -> &'a [u8] {
        match (field, &self.types[index]) {
            (_, ColumnType::Text) | ([], _) => {
                field[..field.len().min(MAX_FIELD_SIZE_BYTES + 1)].trim_ascii()
            }
            (_, ColumnType::Date | ColumnType::Timestamp { .. })
                if !self.time_indexes.contains(&index) =>
            {
                b"1970-01-01"
            }
            _ => b"0",
        }
    }

    /// Returns the class of each field of `column`, which has `index`.
    fn classify_column(&self, index: usize, column: &FieldColumn) -> Vec<FieldClass> {
        let classify_field =
            |field| FieldClass::new(self.get_text(index, field), self.roles[index]);
        let typed_class =
            (!matches!(self.types[index], ColumnType::Text)).then(|| classify_field(b"0"));
        let classify_span = |fields: &EncodedFields, span: &Range<u32>| match typed_class {
            Some(class) if !span.is_empty() => class,
            _ => FieldClass::new(
                self.get_text(index, get_span(&fields.bytes, span)),
                self.roles[index],
            ),
        };
        match column {
            FieldColumn::Plain(fields) => {
                fields.spans.iter().map(|span| classify_span(fields, span)).collect()
            }
            FieldColumn::Dictionary { entries, indexes } => {
                let mut classes = vec![None; entries.spans.len()];
                let classify_entry = |&index: &u32| {
                    *classes[index as usize].get_or_insert_with(|| {
                        classify_span(entries, &entries.spans[index as usize])
                    })
                };
                indexes.iter().map(classify_entry).collect()
            }
        }
    }
}

/// Removes the `items` at whose index `is_removed` is true.
fn remove_items<T>(items: &mut Vec<T>, is_removed: &[bool]) {
    let mut is_removed = is_removed.iter();
    items.retain(|_| is_removed.next() != Some(&true));
}
