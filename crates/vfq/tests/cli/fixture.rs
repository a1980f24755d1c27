//! The committed saved answer.

use std::fs;

use serde_json::json;
use vfq_files::fixtures::{get_fixture_path, should_regenerate_fixtures};

use crate::harness::run_vfq;
use crate::owner::Clinic;

const SQL: &str = "SELECT sex, COUNT(*), SUM(dispense_amount) FROM records \
    WHERE owner_id = 1 AND service_date < '2026-02-02' GROUP BY sex ORDER BY sex";

#[test]
fn answer_fixture_verifies() {
    let [trust, answer, rows] =
        ["answer-trust.toml", "answer.vfq", "data-files/pyarrow-zstd.parquet"]
            .map(|name| get_fixture_path(name).display().to_string());
    if should_regenerate_fixtures() {
        let clinic = Clinic::start();
        clinic.run_command(&format!("ingest {rows}")).assert_success();
        clinic.0.run_query(&["--save", &answer], SQL).assert_success();
        fs::copy(clinic.0.get_path("trust.toml"), &trust).unwrap();
    }
    let output = run_vfq(["verify", "--format", "json", "--trust", &trust, &answer]);
    let report = output.assert_success().parse_json();
    assert_eq!(report["sql"], SQL);
    assert_eq!(report["rows"], json!([["F", 8, "9876.00"], ["M", 8, "-0.40"]]));
    assert_eq!(
        (&report["included"][0]["row_count"], &report["excluded"]),
        (&json!(24), &json!([]))
    );
}

#[test]
fn released_answer_keeps_the_meaning_of_its_literals() {
    let [trust, answer] = ["verbatim-literals-trust.toml", "verbatim-literals.vfq"]
        .map(|name| get_fixture_path("answers-v1").join(name).display().to_string());
    let output = run_vfq(["verify", "--format", "json", "--trust", &trust, &answer]);
    let reports = output.assert_success().parse_json();
    for (index, literal, expected_rows) in [
        (0, "'Medicare'", json!([[34]])),
        (1, "'E11*'", json!([[3]])),
        (2, "'West'", json!([["F", 267], ["M", 216], ["U", 5]])),
    ] {
        assert!(reports[index]["sql"].as_str().unwrap().contains(literal));
        assert_eq!(reports[index]["rows"], expected_rows);
    }
}
