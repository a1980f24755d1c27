//! Recognizes, by its values, an unmapped column that holds a base attribute.
//!
//! Codes and categories are distinctive. Any date counts if `service_date` has no column, and a
//! number can have any meaning.

use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;
use vfq_core::base_schema::{CARE_SETTING, DIAGNOSIS_CODE, DRUG_CODE, PAYER, SERVICE_DATE, SEX};
use vfq_core::value::{MAX_TEXT_BYTES, Value};

use crate::IngestOptions;
use crate::columns::MappedColumn;
use crate::date::resembles_date;
use crate::error::{IngestError, Position};
use crate::field::Field;
use crate::mapping::Mapping;
use crate::value::{ValueParser, is_null_marker};

/// Every row up to this position is sampled.
const LEADING_ROW_COUNT: u64 = 1_000;
/// The distance between later sampled rows. It is prime, since rows can repeat periodically.
const SAMPLING_INTERVAL: u64 = 101;
const MAX_FIELD_COUNT: usize = 64;
/// JSON objects can have any number of distinct keys.
const MAX_COLUMN_COUNT: usize = 4_096;
/// A word in the name of a date column, whose values can be day numbers.
const DATE_WORDS: [&str; 6] = ["date", "dos", "dt", "datum", "datetime", "timestamp"];
/// The whole name of such a column.
const DATE_PART_NAMES: [&str; 3] = ["year", "month", "day"];

/// The sample of each unmapped column, by its name.
#[derive(Default)]
pub(crate) struct ColumnSamples(BTreeMap<String, Sample>);

/// The first distinct fields of a column in the sampled rows.
struct Sample {
    first_position: Position,
    fields: BTreeSet<Vec<u8>>,
}

impl ColumnSamples {
    /// Whether the record at `position` belongs to the sample.
    #[inline]
    pub fn includes_row(position: Position) -> bool {
        let (Position::Line(number) | Position::Row(number)) = position;
        number <= LEADING_ROW_COUNT || number % SAMPLING_INTERVAL == 0
    }

    /// Adds the samples of later rows.
    pub fn merge(&mut self, other: &Self) {
        for (name, Sample { first_position, fields }) in &other.0 {
            fields.iter().for_each(|field| self.add_scalar(name, *first_position, field));
        }
    }

    /// Without a mapping, rejects a column that holds an attribute which has none of `names`.
    pub fn check_columns(&self, mapping: &Mapping, names: &[String]) -> Result<(), IngestError> {
        if !mapping.is_detected() {
            return Ok(());
        }
        let names = &mapping.partition.extend_names(names);
        for column in mapping.list_missing_columns(names) {
            let parser = ValueParser::new(column, &IngestOptions::default(), None, None);
            for (name, Sample { first_position, fields }) in &self.0 {
                let holds_attribute = match column.attribute_id {
                    SERVICE_DATE => mapping.is_strict && holds_dates(name, fields),
                    _ => holds_attribute(name, fields, column, &parser),
                };
                if holds_attribute && !mapping.is_explained_column(name) {
                    let cause = mapping.report_possible_attribute(name, column, names);
                    return Err(match *first_position {
                        Position::Line(line) => IngestError::InvalidHeader { line, cause },
                        Position::Row(_) => cause.into(),
                    });
                }
            }
        }
        Ok(())
    }

    /// Adds an unmapped `field` of the column `name`. A JSON object or array adds each of its values.
    pub fn add_field(&mut self, name: &str, position: Position, field: &[u8]) {
        match field {
            [] => {}
            [b'{' | b'[', ..] if let Ok(value) = serde_json::from_slice(field) => {
                self.add_json_value(name, position, &value);
            }
            _ => self.add_scalar(name, position, field),
        }
    }

    /// Adds the column `name`, whose values are not read, so that only its name is evidence.
    pub fn add_unread_column(&mut self, name: &str, first_position: Position) {
        self.0.insert(name.into(), Sample { first_position, fields: BTreeSet::new() });
    }

    fn add_json_value(&mut self, path: &str, position: Position, value: &serde_json::Value) {
        match value {
            serde_json::Value::Object(members) => members.iter().for_each(|(key, member)| {
                self.add_json_value(&format!("{path}.{key}"), position, member);
            }),
            serde_json::Value::Array(elements) => elements.iter().take(1).for_each(|element| {
                self.add_json_value(&format!("{path}[0]"), position, element);
            }),
            serde_json::Value::String(text) if !text.is_empty() => {
                self.add_scalar(path, position, text.as_bytes());
            }
            _ => {}
        }
    }

    fn add_scalar(&mut self, name: &str, position: Position, field: &[u8]) {
        if self.0.len() < MAX_COLUMN_COUNT && !self.0.contains_key(name) {
            self.0
                .insert(name.into(), Sample { first_position: position, fields: BTreeSet::new() });
        }
        if let Some(Sample { fields, .. }) = self.0.get_mut(name)
            && fields.len() < MAX_FIELD_COUNT
        {
            fields.insert(field[..field.len().min(MAX_TEXT_BYTES)].into());
        }
    }
}

/// Whether the column `name` is named like a date, or most of its `fields` are dates.
fn holds_dates(name: &str, fields: &BTreeSet<Vec<u8>>) -> bool {
    let name = name.to_snake_case();
    let is_date = |field: &&Vec<u8>| str::from_utf8(field).is_ok_and(resembles_date);
    let values = fields.iter().filter(|field| !is_null_marker(field));
    let has_date_name = name.ends_with("date")
        || DATE_PART_NAMES.contains(&name.as_str())
        || name.split('_').any(|word| DATE_WORDS.contains(&word));
    has_date_name && values.clone().any(|field| field.iter().any(u8::is_ascii_digit))
        || 2 * values.clone().filter(is_date).count() > values.count()
}

/// Whether most `fields` of the column `name` are valid for the attribute of `column`, and either
/// their spelling or `name` rules out an identifier such as `P001` or a flag such as `M`.
fn holds_attribute(
    name: &str,
    fields: &BTreeSet<Vec<u8>>,
    column: &MappedColumn,
    parser: &ValueParser,
) -> bool {
    let (mut valid_fields, mut values, mut invalid_count) = (Vec::new(), BTreeSet::new(), 0);
    for field in fields {
        match Field::decode_text(field).and_then(|field| parser.parse_field(&field)) {
            Ok((Value::Text(text), _)) => {
                valid_fields.push(field);
                values.insert(text);
            }
            Ok(_) => {}
            Err(_) => invalid_count += 1,
        }
    }
    let (is_distinctive, synonyms): (_, &[&str]) = match column.attribute_id {
        DIAGNOSIS_CODE => (
            valid_fields.iter().any(|field| field.contains(&b'.')),
            &["icd", "dx", "diag", "diagnosis", "condition", "problem"],
        ),
        DRUG_CODE => (values.iter().any(|code| code.len() >= "A10BA02".len()), &["atc"]),
        SEX => (values.contains("F") && values.contains("M"), &["gender"]),
        CARE_SETTING | PAYER => (values.len() > 1, &[]),
        _ => return false,
    };
    let name = name.to_snake_case();
    let mut words = name.split(|character: char| !character.is_alphabetic());
    let has_synonym = words.any(|word| synonyms.contains(&word))
        || name == "code" && matches!(column.attribute_id, DIAGNOSIS_CODE | DRUG_CODE);
    // Sex is often coded as 1 and 2, or as a concept's number.
    has_synonym && (column.attribute_id == SEX || fields.is_empty())
        || valid_fields.len() > invalid_count && (is_distinctive || has_synonym)
}
