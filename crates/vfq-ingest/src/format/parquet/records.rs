//! Removes the blank rows and totals rows that a conversion from a spreadsheet leaves in a file.

use rayon::prelude::*;

use super::column_type::ColumnType;
use crate::field::{FieldColumn, MAX_FIELD_SIZE_BYTES};
use crate::footer::RowShape;
use crate::format::FieldChunk;
use crate::notice::Notice;
use crate::selection::remove_items;
use crate::totals::{FieldRole, LabelKind, LabeledRow, find_label};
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
}

impl RecordFilter {
    pub fn new(options: &IngestOptions) -> Self {
        Self {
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
    pub fn add_time_column(&mut self, name: &str) {
        self.time_indexes.push(self.names.len());
        self.add_column(name, FieldRole::Unmapped, &ColumnType::Date);
    }

    /// Leaves only records in `chunk`. A row of NULLs is one, unless it has unmapped columns too.
    /// Those are the first of `hashed_columns`.
    pub fn filter_rows(&self, chunk: &mut FieldChunk, hashed_columns: &[FieldColumn]) {
        let unmapped_columns = &hashed_columns[..self.names.len() - chunk.columns.len()];
        let record_count = chunk.positions.len();
        let columns = Vec::from_iter(chunk.columns.iter().chain(unmapped_columns));
        // Of a typed value, it only matters whether it is a number or a date.
        let get_text = |index: usize, row_index| match (
            columns[index].get_field(row_index),
            &self.types[index],
        ) {
            (field, ColumnType::Text) | (field @ [], _) => {
                field[..field.len().min(MAX_FIELD_SIZE_BYTES + 1)].trim_ascii()
            }
            (_, ColumnType::Date | ColumnType::Timestamp { .. })
                if !self.time_indexes.contains(&index) =>
            {
                b"1970-01-01"
            }
            _ => b"0",
        };
        let roles = if self.keeps_totals_rows { &[] } else { &self.roles[..] };
        let special_rows = (0..record_count).into_par_iter().filter_map(|row_index| {
            let is_blank = !unmapped_columns.is_empty()
                && (0..columns.len()).all(|index| get_text(index, row_index).is_empty());
            let label = find_label(roles, |index| get_text(index, row_index));
            (is_blank || label.is_some()).then_some((row_index, label))
        });
        let time_bits = self.time_indexes.iter().map(|&index| self.column_bits[index]).sum();
        let build_shape = |row_index| {
            RowShape::new(&self.column_bits, |index| get_text(index, row_index))
                .ignore_digits(time_bits)
        };
        chunk.shapes = (0..record_count).into_par_iter().map(build_shape).collect();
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
        for row_index in (0..record_count).filter(|&row_index| !is_removed[row_index]) {
            let unmapped_fields = (chunk.columns.len()..columns.len())
                .map(|index| (self.names[index].as_str(), get_text(index, row_index)));
            chunk.samples.add_row(chunk.positions[row_index], unmapped_fields);
        }
        if is_removed.contains(&true) {
            remove_items(&mut chunk.positions, &is_removed);
            remove_items(&mut chunk.shapes, &is_removed);
            remove_items(&mut chunk.sums, &is_removed);
            chunk.columns.iter_mut().for_each(|column| match column {
                FieldColumn::Plain(fields) => remove_items(&mut fields.spans, &is_removed),
                FieldColumn::Dictionary { indexes, .. } => remove_items(indexes, &is_removed),
            });
        }
    }
}
