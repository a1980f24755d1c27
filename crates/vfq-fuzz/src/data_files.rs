//! The files that owners load.

use std::fs;
use std::sync::Once;

use vfq_core::ids::AttributeId;
use vfq_files::fixtures::get_fixture_path;
use vfq_ingest::repeats::ReloadChecker;
use vfq_ingest::{FingerprintKey, IngestOptions, RowReader};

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
    "service_date,diagnosis_code,age,sex,note\n2026-01-31,E11.9,45,F,\"a, \"\"b\"\"\"\n,I10,,M,\n",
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
    ["duckdb", "pyarrow-none", "pyarrow-delta", "pyarrow-zstd", "pyarrow-lz4"].map(read_file).into()
}

/// The rows of an accepted file satisfy the schema, and each has a fingerprint.
fn check_file(input: &[u8]) -> Option<()> {
    // libFuzzer's panic hook would abort before the reader can return its error.
    static PANIC_HANDLER: Once = Once::new();
    PANIC_HANDLER.call_once(|| vfq_ingest::set_decoder_panic_handler(drop));
    let schema = FIXTURE.state.catalog().attributes();
    let attributes = Vec::from_iter((0..).map(AttributeId).zip(schema.iter().cloned()));
    let reader = RowReader::from_stream(
        input,
        &attributes,
        &IngestOptions::default(),
        FingerprintKey([0; _]),
    );
    let batches: Result<Vec<_>, _> =
        reader.and_then(|reader| reader.take(MAX_BATCH_COUNT).collect());
    for batch in batches.map_err(|error| error.to_string()).ok()? {
        batch.rows.validate(schema).unwrap();
        assert_eq!(batch.fingerprints.len(), batch.rows.row_count);
        ReloadChecker::default().add_batch(&batch);
    }
    Some(())
}
