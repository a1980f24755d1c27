//! The files that owners load.

use std::fs;

use vfq_core::ids::AttributeId;
use vfq_files::fixtures::get_fixture_path;
use vfq_ingest::{IngestOptions, KeySecret, ReadSettings, RowReader};

use crate::Target;
use crate::fixture::FIXTURE;

pub const CSV: Target = Target {
    name: "csv",
    build_seeds: || CSV_FILES.map(Vec::from).into(),
    check_input: check_file,
};
pub const JSON_LINES: Target = Target {
    name: "json_lines",
    build_seeds: || vec![JSON_LINES_FILE.into()],
    check_input: check_file,
};
pub const PARQUET: Target =
    Target { name: "parquet", build_seeds: read_parquet_files, check_input: check_file };

/// A small Parquet file can hold billions of equal rows.
const MAX_BATCH_COUNT: usize = 4;

const CSV_FILES: [&str; 4] = [
    "service_date,diagnosis_code,age,sex,note\n2026-01-31,E11.9,45,F,\"a, \"\"b\"\"\"\n2026-02-01,I10,,M,c\n",
    "\u{feff}SERVICE_DATE;drug_code;dispense_amount;smoker\r\n31.01.2026; A10BA02 ;-12,50;true\r\n",
    "service_date|diagnosis_code|days_supply|payer\n31-Jan-2026|E119|030|medicare\n\n",
    "Report\npatient,dispense_amount\nAnn,$1.50\nBob,(2.5e1)\nTotal,-23.50",
];
const JSON_LINES_FILE: &str = r#"{"service_date": "2026-01-31", "age": 45, "sex": "\u0046", "x": [{}]}
{"Diagnosis Code": "e119", "dispense_amount": -1.25e1, "smoker": true, "age": null}
"#;

fn read_parquet_files() -> Vec<Vec<u8>> {
    let read_file =
        |name| fs::read(get_fixture_path(&format!("data-files/{name}.parquet"))).unwrap();
    ["duckdb", "pyarrow-none", "pyarrow-delta", "pyarrow-zstd", "pyarrow-lz4", "pyarrow-zones"]
        .map(read_file)
        .into()
}

/// The rows of an accepted file satisfy the schema, and each has a position.
fn check_file(input: &[u8]) -> Option<()> {
    // libFuzzer's panic hook would abort before the reader can return its error.
    vfq_panic::abort_on_panic_if(|_| false);
    let schema = FIXTURE.state.catalog().attributes();
    let attributes = Vec::from_iter((0..).map(AttributeId).zip(schema.iter().cloned()));
    // Half of the inputs that have the column `note` also declare a key, a version and deletions.
    let options =
        match input.len().is_multiple_of(2) && input.windows(4).any(|bytes| bytes == b"note") {
            true => IngestOptions {
                id_columns: vec!["note".into()],
                version_columns: vec!["service_date".into()],
                delete_if: vec!["sex=M".parse().unwrap()],
                footer_pattern: Some("^TRL".into()),
                ..IngestOptions::default()
            },
            false => IngestOptions::default(),
        };
    let key_count = options.id_columns.len();
    let settings = ReadSettings {
        attributes,
        options,
        key_secret: KeySecret([0; _]),
        is_released_source: false,
        has_legacy_rules: false,
    };
    let batches: Result<Vec<_>, _> = RowReader::from_stream(input, &settings)
        .and_then(|reader| reader.take(MAX_BATCH_COUNT).collect());
    for batch in batches.map_err(|error| error.to_string()).ok()? {
        let records = batch.records;
        records.rows.validate(schema).unwrap();
        assert_eq!(batch.positions.len(), records.rows.row_count);
        assert_eq!(
            [records.keys.len(), records.versions.len()],
            [key_count * records.rows.row_count; 2]
        );
    }
    Some(())
}
