//! Recognizes, by its values, an unmapped column that holds a base attribute.
//!
//! Only codes and categories are distinctive. Any date or number can have another meaning.

use std::collections::{BTreeMap, BTreeSet};

use heck::ToSnakeCase;
use vfq_core::base_schema::{CARE_SETTING, DIAGNOSIS_CODE, DRUG_CODE, PAYER, SEX};
use vfq_core::value::{MAX_TEXT_BYTES, Value};

use crate::IngestOptions;
use crate::error::{IngestError, Position};
use crate::field::Field;
use crate::mapping::{MappedColumn, Mapping};
use crate::value::ValueParser;

/// Every row up to this position is sampled.
const LEADING_ROW_COUNT: u64 = 1_000;
/// The distance between later sampled rows. It is prime, since rows can repeat periodically.
const SAMPLING_INTERVAL: u64 = 101;
const MAX_FIELD_COUNT: usize = 64;
/// JSON objects can have any number of distinct keys.
const MAX_COLUMN_COUNT: usize = 4_096;

/// The sample of each unmapped column, by its name.
#[derive(Default)]
pub(crate) struct ColumnSamples(BTreeMap<String, Sample>);

/// The first distinct fields of a column in the sampled rows.
struct Sample {
    first_position: Position,
    fields: BTreeSet<Vec<u8>>,
}

impl ColumnSamples {
    /// Adds the unmapped `fields` of the record at `position`, each with the name of its column.
    #[inline]
    pub fn add_row<'a, 'b>(
        &mut self,
        position: Position,
        fields: impl Iterator<Item = (&'a str, &'b [u8])>,
    ) {
        let (Position::Line(number) | Position::Row(number)) = position;
        if number <= LEADING_ROW_COUNT || number % SAMPLING_INTERVAL == 0 {
            fields.for_each(|(name, field)| self.add_field(name, position, field));
        }
    }

    /// Adds the samples of later rows.
    pub fn merge(&mut self, other: &Self) {
        for (name, Sample { first_position, fields }) in &other.0 {
            fields.iter().for_each(|field| self.add_field(name, *first_position, field));
        }
    }

    /// Without a mapping, rejects a column that holds an attribute which has none of `names`.
    pub fn check_columns(&self, mapping: &Mapping, names: &[String]) -> Result<(), IngestError> {
        if !mapping.is_detected() {
            return Ok(());
        }
        for column in mapping.list_missing_columns(names) {
            let parser = ValueParser::new(column, &IngestOptions::default(), None, None);
            for (name, Sample { first_position, fields }) in &self.0 {
                if !mapping.is_only_key_column(name)
                    && holds_attribute(name, fields, column, &parser)
                {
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

    fn add_field(&mut self, name: &str, position: Position, field: &[u8]) {
        if field.is_empty() {
            return;
        }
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
            &["icd", "dx", "diag", "diagnosis"],
        ),
        DRUG_CODE => (values.iter().any(|code| code.len() >= "A10BA02".len()), &["atc"]),
        SEX => (values.contains("F") && values.contains("M"), &["gender"]),
        CARE_SETTING | PAYER => (values.len() > 1, &[]),
        _ => return false,
    };
    let name = name.to_snake_case();
    let mut words = name.split(|character: char| !character.is_alphabetic());
    valid_fields.len() > invalid_count
        && (is_distinctive || words.any(|word| synonyms.contains(&word)))
}
