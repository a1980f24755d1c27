//! Builds one column of a batch. Fields are interned, so each distinct text is parsed once a batch.

use rustc_hash::FxHashMap;
use vfq_core::ids::AttributeId;
use vfq_core::rows::{Column, NULL_INTEGER};
use vfq_core::value::Value;

use crate::error::{FieldError, ValueError};
use crate::header::MappedField;
use crate::notice::{Notice, Notices};
use crate::records::Record;
use crate::value::ValueParser;

/// No value of any type is this long. Longer fields are truncated to bound memory, then rejected.
const MAX_FIELD_SIZE_BYTES: usize = 128;

/// A distinct field of the current batch.
#[derive(Default)]
struct DistinctField {
    bytes: Box<[u8]>,
    first_line: u64,
    row_count: u64,
}

/// Accumulates the fields of one mapped column.
pub(crate) struct ColumnReader {
    mapping: MappedField,
    parser: ValueParser,
    index_by_field: FxHashMap<Box<[u8]>, u32>,
    /// Kept out of the map: AVX-512 `memcmp` takes a microcode assist on an empty box's pointer,
    /// which halved the throughput.
    empty_field_index: Option<u32>,
    /// In order of first appearance, so that the first error found is the first in the file.
    distinct_fields: Vec<DistinctField>,
    /// For each row, an index into `distinct_fields`.
    indexes: Vec<u32>,
}

impl ColumnReader {
    pub fn new(mapping: MappedField, parser: ValueParser) -> Self {
        let (index_by_field, distinct_fields, indexes) = Default::default();
        Self { mapping, parser, index_by_field, empty_field_index: None, distinct_fields, indexes }
    }

    /// Appends this column's field of `record`.
    pub fn push_field(&mut self, record: Record<'_>) {
        let field = record.get_field(self.mapping.field_index);
        let field = &field[..field.len().min(MAX_FIELD_SIZE_BYTES + 1)];
        let known_index = match field {
            [] => self.empty_field_index,
            _ => self.index_by_field.get(field).copied(),
        };
        let index = known_index.unwrap_or_else(|| self.add_distinct_field(field, record.line));
        self.distinct_fields[index as usize].row_count += 1;
        self.indexes.push(index);
    }

    /// Converts the fields pushed since the previous call.
    pub fn take_column(
        &mut self,
        notices: &mut Notices,
    ) -> Result<(AttributeId, Column), Box<FieldError>> {
        let mut fields = std::mem::take(&mut self.distinct_fields);
        self.empty_field_index = None;
        for (bytes, index) in self.index_by_field.drain() {
            fields[index as usize].bytes = bytes;
        }
        self.parser
            .infer_notation(fields.iter().filter_map(|field| decode_text(&field.bytes).ok()));
        let dictionary: Vec<Value> = fields
            .iter()
            .map(|field| self.parse_field(field, notices))
            .collect::<Result<_, _>>()?;
        let indexes = std::mem::take(&mut self.indexes);
        let column = if self.parser.value_type().is_text() {
            Column::Texts { dictionary: dictionary.into(), indexes }
        } else {
            let get_integer =
                |index| dictionary[index as usize].as_integer().unwrap_or(NULL_INTEGER);
            Column::Integers(indexes.into_iter().map(get_integer).collect())
        };
        Ok((self.mapping.attribute_id, column))
    }

    fn add_distinct_field(&mut self, field: &[u8], first_line: u64) -> u32 {
        let index = self.distinct_fields.len() as u32;
        self.distinct_fields.push(DistinctField { first_line, ..Default::default() });
        if field.is_empty() {
            self.empty_field_index = Some(index);
        } else {
            self.index_by_field.insert(field.into(), index);
        }
        index
    }

    fn parse_field(
        &self,
        field: &DistinctField,
        notices: &mut Notices,
    ) -> Result<Value, Box<FieldError>> {
        let column = &self.mapping.column_name;
        let outcome = decode_text(&field.bytes).and_then(|text| self.parser.parse_value(text));
        let (value, conversion) = outcome.map_err(|cause| FieldError {
            line: field.first_line,
            column: column.clone(),
            attribute: self.mapping.attribute.name.clone(),
            value: String::from_utf8_lossy(&field.bytes).into_owned(),
            cause,
        })?;
        if let Some(conversion) = conversion {
            notices.add_rows(
                Notice::Converted { column: column.clone(), conversion },
                field.row_count,
            );
        }
        Ok(value)
    }
}

fn decode_text(bytes: &[u8]) -> Result<&str, ValueError> {
    if bytes.len() > MAX_FIELD_SIZE_BYTES {
        return Err(ValueError::TooLong { max_size_bytes: MAX_FIELD_SIZE_BYTES });
    }
    str::from_utf8(bytes).map(str::trim).map_err(|_| ValueError::InvalidUtf8)
}
