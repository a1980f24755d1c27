//! Finds misreads in which each row is valid, and only the whole file shows the cause.
//!
//! The first row of an ordinary file contradicts each pattern, which then costs nothing.

use vfq_core::schema::{CodeSystem, ValueType};
use vfq_core::value::Value;
use vfq_rows::RowBatch;

use crate::columns::MappedColumn;
use crate::error::{FieldError, IngestError, Position, ValueError};

/// Checks one file.
pub(crate) struct PatternChecker {
    headings: Vec<HeadingColumn>,
    icd9_columns: Vec<Icd9Column>,
}

/// A column by which a report may be grouped: each run of a value starts with a row that has no other.
struct HeadingColumn {
    column: MappedColumn,
    first_position: Option<Position>,
    value: Value,
    is_after_heading: bool,
    /// The headings that a record follows.
    group_count: u64,
}

/// A column of diagnoses that so far has only the E and V codes of ICD-9.
struct Icd9Column {
    column: MappedColumn,
    /// The first code that ICD-10 lacks.
    evidence: Option<(Position, String)>,
}

impl PatternChecker {
    /// With `are_records`, the user has declared that no row is a heading.
    pub fn new(columns: &[MappedColumn], are_records: bool) -> Self {
        let headings = columns.iter().filter(|_| !are_records).map(|column| HeadingColumn {
            column: column.clone(),
            first_position: None,
            value: Value::Null,
            is_after_heading: false,
            group_count: 0,
        });
        let diagnoses = columns.iter().filter(|column| {
            matches!(column.attribute.value_type, ValueType::Code { system: CodeSystem::Icd10, .. })
        });
        let icd9_columns =
            diagnoses.map(|column| Icd9Column { column: column.clone(), evidence: None });
        Self { headings: headings.collect(), icd9_columns: icd9_columns.collect() }
    }

    /// Adds `batch`, which holds the rows at `positions`.
    pub fn add_batch(&mut self, batch: &RowBatch, positions: &[Position]) {
        let rows = || positions.iter().copied().enumerate();
        self.headings.retain_mut(|column| rows().all(|row| column.add_row(batch, row)));
        self.icd9_columns.retain_mut(|column| rows().all(|row| column.add_row(batch, row)));
    }

    /// Rejects the complete file if it has a pattern.
    pub fn check_file(&self) -> Result<(), IngestError> {
        let mut headings = self.headings.iter().filter(|column| column.group_count > 1);
        if let Some(position) = headings.find_map(|column| column.first_position) {
            return Err(IngestError::UnlikeRecords { position });
        }
        for Icd9Column { column, evidence } in &self.icd9_columns {
            let Some((position, value)) = evidence.clone() else { continue };
            let (attribute, column) = (column.attribute.name.clone(), column.name.clone());
            let error =
                FieldError { position, column, attribute, value, cause: ValueError::Icd9Code };
            return Err(IngestError::InvalidValue(error.into()));
        }
        Ok(())
    }
}

impl HeadingColumn {
    /// Returns whether the row fits the pattern.
    fn add_row(&mut self, batch: &RowBatch, (index, position): (usize, Position)) -> bool {
        let value = batch.get_value(self.column.attribute_id, index);
        let values = batch.columns.values().filter(|column| !column.get_value(index).is_null());
        let is_heading = values.count() == 1;
        if value.is_null() || value != self.value && !is_heading {
            return false;
        }
        self.first_position.get_or_insert(position);
        self.group_count += u64::from(self.is_after_heading && !is_heading);
        (self.value, self.is_after_heading) = (value, is_heading);
        true
    }
}

impl Icd9Column {
    /// Returns whether the row fits the pattern.
    fn add_row(&mut self, batch: &RowBatch, (index, position): (usize, Position)) -> bool {
        let value = batch.get_value(self.column.attribute_id, index);
        let Some(code) = value.as_text().map(|text| text.replace('.', "")) else { return true };
        // ICD-10 ends the letter E at E90.
        if self.evidence.is_none() && code.starts_with("E9") && !code.starts_with("E90") {
            self.evidence = Some((position, code.clone()));
        }
        let has_prefix = matches!(
            code.as_bytes(),
            [b'E', b'0' | b'8' | b'9', _, _] | [b'E', b'0' | b'8' | b'9', _, _, _] | [b'V', ..]
        );
        has_prefix && code.len() <= 5 && code.bytes().skip(1).all(|byte| byte.is_ascii_digit())
    }
}
