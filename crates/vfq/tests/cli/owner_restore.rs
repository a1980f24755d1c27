//! What `owner ingest` and `owner loads` report stays true after damage, resets and failed writes.

use std::fs;

use crate::harness::run_vfq;
use crate::owner::Clinic;

fn ingest_claims(clinic: &Clinic, claim_ids: impl Iterator<Item = u32>) -> String {
    let rows = String::from_iter(claim_ids.map(|id| format!("K{id},{}\n", id % 90)));
    let output = clinic.ingest_text("--id-column claim_id", &format!("claim_id,age\n{rows}"));
    output.assert_success().stdout.clone()
}

#[test]
fn cumulative_export_restores_the_rows_that_a_reset_gave_up() {
    for row_count in [110, 120] {
        let clinic = Clinic::start();
        ingest_claims(&clinic, 0..100);
        ingest_claims(&clinic, 0..110);
        let path = clinic.0.get_path("data/clinic/rows");
        let mut bytes = fs::read(&path).unwrap();
        bytes[20] ^= 1;
        fs::write(&path, bytes).unwrap();
        run_vfq(["owner", "reset", "1", "--config", &clinic.0.get_path("steward.toml")])
            .assert_success();
        for _ in 0..2 {
            let output = ingest_claims(&clinic, 0..row_count);
            assert!(output.ends_with(&format!("with {row_count} rows\n")), "{output}");
        }
    }
}

#[test]
fn loads_lists_a_file_that_added_no_row_once() {
    let clinic = Clinic::start();
    for claim_ids in [0..10, 3..8, 3..8, 10..12] {
        ingest_claims(&clinic, claim_ids);
    }
    clinic.start_process();
    let loads = clinic.run_command("loads").stdout;
    let ranges = Vec::from_iter(loads.lines().skip(1).map(|line| line.rsplit_once(',').unwrap().0));
    assert_eq!(ranges, ["0,10", "10,0", "10,2"]);
}

#[test]
fn failed_write_after_the_commit_reports_the_stored_rows() {
    let clinic = Clinic::start();
    let flags = format!("--save-mapping {}", clinic.0.get_path("missing/mapping.toml"));
    clinic.ingest_text(&flags, "age\n40\n").assert_failure(5, "loaded 1 rows");
}
