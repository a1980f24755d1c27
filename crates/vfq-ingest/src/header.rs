//! Finds the header row and maps its columns to attributes.

use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;

use crate::ColumnMapping;
use crate::error::IngestError;
use crate::records::{Record, RecordReader};

/// The maximum number of non-blank title rows above the header.
const MAX_TITLE_ROW_COUNT: usize = 20;

/// An attribute and the name of the column that supplies it.
struct RequestedColumn<'a> {
    attribute_id: AttributeId,
    attribute: &'a Attribute,
    name: &'a str,
}

/// An attribute and the field that supplies it.
#[derive(Clone)]
pub(crate) struct MappedField {
    pub attribute_id: AttributeId,
    pub attribute: Attribute,
    pub column_name: String,
    pub field_index: usize,
}

/// The header row of a data file.
pub(crate) struct Header {
    pub line: u64,
    pub names: Vec<String>,
    pub mapped_fields: Vec<MappedField>,
}

impl Header {
    /// Finds the first row of `sample` that names the most requested columns.
    pub fn find(
        sample: &[u8],
        delimiter: u8,
        attributes: &[(AttributeId, &Attribute)],
        mappings: &[ColumnMapping],
    ) -> Result<Self, IngestError> {
        let requested = list_requested_columns(attributes, mappings)?;
        let count_missing = |header: &Header| {
            requested.iter().filter(|column| header.find_fields(column.name).is_empty()).count()
        };
        let mut header = read_candidates(sample, delimiter)?
            .into_iter()
            .min_by_key(count_missing)
            .ok_or(IngestError::EmptyFile)?;
        let line = header.line;
        for RequestedColumn { attribute_id, attribute, name } in requested {
            let column = name.to_owned();
            match header.find_fields(name)[..] {
                [field_index] => header.mapped_fields.push(MappedField {
                    attribute_id,
                    attribute: attribute.clone(),
                    column_name: header.names[field_index].clone(),
                    field_index,
                }),
                [] if mappings.is_empty() => {}
                [] => {
                    return Err(IngestError::MissingColumn { line, column, header: header.names });
                }
                _ => return Err(IngestError::DuplicateColumn { line, column }),
            }
        }
        if header.mapped_fields.is_empty() {
            let known = list_attribute_names(attributes);
            return Err(IngestError::NoMatchingColumn { line, header: header.names, known });
        }
        Ok(header)
    }

    /// The number of fields, not counting the empty ones that trailing delimiters produce.
    pub fn named_field_count(&self) -> usize {
        self.names.iter().rposition(|name| !name.is_empty()).map_or(0, |index| index + 1)
    }

    /// Returns the unmapped columns that the user may expect to be stored: all of them without
    /// `mappings`, and otherwise those that are named like an unmapped attribute.
    pub fn list_skipped_columns(
        &self,
        attributes: &[(AttributeId, &Attribute)],
        mappings: &[ColumnMapping],
    ) -> Vec<String> {
        let mut indexes: Vec<usize> = if mappings.is_empty() {
            (0..self.names.len()).filter(|&index| !self.names[index].is_empty()).collect()
        } else {
            attributes
                .iter()
                .filter(|(id, _)| self.mapped_fields.iter().all(|field| field.attribute_id != *id))
                .flat_map(|(_, attribute)| self.find_fields(&attribute.name))
                .collect()
        };
        indexes.retain(|&index| self.mapped_fields.iter().all(|field| field.field_index != index));
        indexes.into_iter().map(|index| self.names[index].clone()).collect()
    }

    /// Whether `record` is a copy of this header, as in concatenated files.
    pub fn is_repeated_by(&self, record: Record<'_>) -> bool {
        record.fields().eq(self.names.iter().map(String::as_bytes))
    }

    /// Returns the fields named exactly `name`, or else those that differ in case or word
    /// separators.
    fn find_fields(&self, name: &str) -> Vec<usize> {
        let mut indexes: Vec<usize> = (0..self.names.len())
            .filter(|&index| normalize_name(&self.names[index]) == normalize_name(name))
            .collect();
        if indexes.iter().any(|&index| self.names[index] == name) {
            indexes.retain(|&index| self.names[index] == name);
        }
        indexes
    }
}

fn list_requested_columns<'a>(
    attributes: &[(AttributeId, &'a Attribute)],
    mappings: &'a [ColumnMapping],
) -> Result<Vec<RequestedColumn<'a>>, IngestError> {
    if mappings.is_empty() {
        return Ok(attributes
            .iter()
            .map(|&(attribute_id, attribute)| RequestedColumn {
                attribute_id,
                attribute,
                name: &attribute.name,
            })
            .collect());
    }
    let mut requested: Vec<RequestedColumn> = Vec::new();
    for mapping in mappings {
        let &(attribute_id, attribute) = attributes
            .iter()
            .find(|(_, attribute)| attribute.name.eq_ignore_ascii_case(&mapping.attribute))
            .ok_or_else(|| IngestError::UnknownAttribute {
                attribute: mapping.attribute.clone(),
                known: list_attribute_names(attributes),
            })?;
        if requested.iter().any(|column| column.attribute_id == attribute_id) {
            return Err(IngestError::DuplicateMapping { attribute: mapping.attribute.clone() });
        }
        requested.push(RequestedColumn { attribute_id, attribute, name: &mapping.column });
    }
    Ok(requested)
}

fn read_candidates(sample: &[u8], delimiter: u8) -> Result<Vec<Header>, IngestError> {
    let mut reader = RecordReader::new(sample, delimiter);
    let mut candidates = Vec::new();
    while candidates.len() <= MAX_TITLE_ROW_COUNT {
        match reader.read_record() {
            Ok(Some(record)) if record.is_blank() => {}
            Ok(Some(record)) => {
                let decode_name = |field| String::from_utf8_lossy(field).trim().to_owned();
                let names = record.fields().map(decode_name).collect();
                candidates.push(Header { line: record.line, names, mapped_fields: Vec::new() });
            }
            Err(error) if candidates.is_empty() => return Err(error),
            // The sample can end inside a quoted field. The full pass reports real errors.
            Ok(None) | Err(_) => break,
        }
    }
    Ok(candidates)
}

fn list_attribute_names(attributes: &[(AttributeId, &Attribute)]) -> Vec<String> {
    attributes.iter().map(|(_, attribute)| attribute.name.to_string()).collect()
}

/// Maps `Service Date`, `service-date` and `ServiceDate` to the same text as `service_date`.
fn normalize_name(name: &str) -> String {
    name.chars()
        .filter(|&character| !character.is_whitespace() && !matches!(character, '_' | '-'))
        .flat_map(char::to_lowercase)
        .collect()
}
