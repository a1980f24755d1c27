//! The committed saved answers, benchmark record and history.

use serde_json::json;
use vfq_files::fixtures::get_fixture_path;

use crate::harness::run_vfq;

const SQL: &str = "SELECT sex, COUNT(*), SUM(dispense_amount) FROM records \
    WHERE owner_id = 1 AND service_date < '2026-02-02' GROUP BY sex ORDER BY sex";

#[test]
fn answer_fixture_verifies() {
    let [trust, answer] = ["answer-trust.toml", "answer.vfq"]
        .map(|name| get_fixture_path(name).display().to_string());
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
