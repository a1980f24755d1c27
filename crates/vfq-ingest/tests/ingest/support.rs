//! Reads a file to its end and formats the stored rows.

use clap::{Args, Command, FromArgMatches};
use vfq_core::base_schema::build_base_schema;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, CodeSystem, ValueType};
use vfq_ingest::{IngestError, IngestOptions, KeySecret, ReadSettings, RowReader};

/// Parses space-separated command-line `flags`.
pub fn parse_options(flags: &str) -> IngestOptions {
    let command = IngestOptions::augment_args(Command::new("ingest").no_binary_name(true));
    IngestOptions::from_arg_matches(&command.get_matches_from(flags.split_whitespace())).unwrap()
}

/// Returns the base attributes and three announced ones.
pub fn list_attributes() -> Vec<(AttributeId, Attribute)> {
    let announced = [
        Attribute::new("ndc", ValueType::Code { system: CodeSystem::Plain, max_length: 16 }),
        Attribute::new("smoker", ValueType::Boolean),
        Attribute::new("ward", ValueType::Category { values: None }),
    ];
    (0..).map(AttributeId).zip(build_base_schema().into_iter().chain(announced)).collect()
}

/// Returns a file of the space-separated `rows`, each of which is `CLAIM,DAY_OF_MONTH,AMOUNT`.
pub fn format_claims(rows: &str) -> String {
    let rows = rows.split_whitespace().map(|row| row.replacen(',', ",2026-03-", 1) + "\n");
    format!("claim_id,service_date,dispense_amount\n{}", String::from_iter(rows))
}

pub fn open_reader<'a>(
    input: &'a [u8],
    options: &IngestOptions,
) -> Result<RowReader<'a>, IngestError> {
    RowReader::from_stream(input, &create_settings(options))
}

pub fn create_settings(options: &IngestOptions) -> ReadSettings {
    let mut attributes = list_attributes();
    if options.mappings.iter().any(|mapping| mapping.attribute == "patient_id") {
        let key = Attribute::new("patient_id", ValueType::PatientKey);
        attributes.push((AttributeId(attributes.len() as u32), key));
    }
    ReadSettings {
        attributes,
        options: options.clone(),
        key_secret: KeySecret([7; _]),
        is_released_source: false,
        has_legacy_rules: false,
    }
}

/// Returns the values other than NULL of each row, or the error message.
pub fn load_values(input: impl AsRef<[u8]>, flags: &str) -> Result<Vec<String>, String> {
    let (rows, _) =
        load(input.as_ref(), &parse_options(flags)).map_err(|error| error.to_string())?;
    let remove_nulls =
        |row: &String| Vec::from_iter(row.split('|').filter(|value| !value.is_empty())).join("|");
    Ok(rows.iter().map(remove_nulls).collect())
}

/// Returns each stored row as text, in attribute order, and the notices.
pub fn load(
    input: &[u8],
    options: &IngestOptions,
) -> Result<(Vec<String>, Vec<String>), IngestError> {
    let schema = Vec::from_iter(
        create_settings(options).attributes.into_iter().map(|(_, attribute)| attribute),
    );
    let mut reader = open_reader(input, options)?;
    let mut rows = Vec::new();
    for batch in &mut reader {
        let batch = batch?.records.rows;
        batch.validate(&schema).unwrap();
        rows.extend((0..batch.row_count).map(|row_index| {
            let fields = batch.columns.iter().map(|(id, column)| {
                schema[id.index()].value_type.format_value(&column.get_value(row_index))
            });
            fields.collect::<Vec<_>>().join("|")
        }));
    }
    Ok((rows, reader.format_notices()))
}

#[track_caller]
pub fn assert_rows(input: impl AsRef<[u8]>, expected: &[&str]) {
    let rows = load(input.as_ref(), &IngestOptions::default()).map(|(rows, _)| rows);
    let input = String::from_utf8_lossy(input.as_ref());
    assert_eq!(rows.unwrap_or_else(|error| panic!("{error}\n{input}")), expected, "{input}");
}

#[track_caller]
pub fn assert_error(input: impl AsRef<[u8]>, expected_parts: &[&str]) {
    let message = load(input.as_ref(), &IngestOptions::default()).unwrap_err().to_string();
    assert!(expected_parts.iter().all(|part| message.contains(part)), "{message}");
}
