//! Merges of row commitments, through a real registry and past the monitor.

use std::fs;

use serde_json::json;

use crate::owner::Clinic;

#[test]
fn registry_admits_a_merge_and_the_monitor_verifies_it() {
    let clinic = Clinic::start();
    // Each command then runs the owner itself, which makes it wait for a merge that is due.
    clinic.kill_process();
    for month in 1..=3 {
        let rows = (0..9_000).map(|index| format!("2026-0{month}-01,{index}\n"));
        let path = clinic.0.get_path(&format!("{month}.csv"));
        fs::write(&path, format!("service_date,dispense_amount\n{}", String::from_iter(rows)))
            .unwrap();
        clinic.run_command(&format!("ingest {path}")).assert_success();
    }
    let report = clinic.run_command("audit --format json").assert_success().parse_json();
    assert_eq!(report["root"]["row_commitment"]["segment_row_counts"], json!([18_000, 9_000]));
    let url = clinic.0.get_status().processes.into_iter().find_map(|process| process.log_url);
    clinic
        .0
        .run_command(&format!("monitor --trust DIR/trust.toml {}", url.unwrap()))
        .assert_success();
}
