//! Merges, retractions and compactions, through a real registry and past the monitor.

use std::collections::BTreeMap;
use std::fs;

use serde_json::json;
use vfq_core::ids::OwnerId;

use crate::harness::{TestCluster, wait_until};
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

#[test]
fn export_has_the_live_rows_of_an_answer_while_simulated_owners_retract_and_compact() {
    let cluster = TestCluster::start(
        "--owners 3 --registry-nodes 1 --update-rate 10 --retraction-share 0.2 --period 1",
    );
    let (answer_file, csv_file) = (cluster.get_path("answer"), cluster.get_path("rows.csv"));
    let count_purged = || {
        let directory = cluster.open_directory();
        let config = directory.get_owner_config(OwnerId(0)).unwrap();
        let history = directory.get_history(OwnerId(0));
        let runtime = tokio::runtime::Runtime::new().unwrap();
        let report = runtime.block_on(vfq_owner::audit_owner(config, history)).unwrap();
        assert_eq!(report.findings, []);
        report.root.counters.purged_count
    };
    wait_until("owner 0 has compacted", || count_purged() > 0);
    let first_purged_count = count_purged();
    let sql = "SELECT age, COUNT(*) FROM records GROUP BY age ORDER BY age";
    let answer = cluster.run_query(&["--save", &answer_file], sql).assert_success().parse_json();
    let purged_count = count_purged();
    let retraction_count = answer["included"][0]["recent_retraction_count"].as_u64().unwrap();
    assert!(retraction_count >= first_purged_count, "{retraction_count} rows were retracted");
    let summary = cluster.run_command("verify --trust DIR/trust.toml DIR/answer").stdout;
    let counts = answer["included"].as_array().unwrap().iter();
    let total: u64 = counts.filter_map(|owner| owner["recent_retraction_count"].as_u64()).sum();
    assert!(summary.contains(&format!("\nRetracted   {total} rows in the last day")), "{summary}");
    wait_until("owner 0 has compacted again", || count_purged() > purged_count);

    cluster
        .run_cluster_command(&format!("export --answer {answer_file} --output {csv_file}"))
        .assert_success();
    let csv = fs::read_to_string(&csv_file).unwrap();
    let mut records = csv.lines().map(|line| line.split(',').collect::<Vec<_>>());
    let age_index = records.next().unwrap().iter().position(|name| *name == "age").unwrap();
    let mut counts = BTreeMap::<u64, u64>::new();
    records.for_each(|record| *counts.entry(record[age_index].parse().unwrap()).or_default() += 1);
    assert_eq!(answer["rows"], json!(Vec::from_iter(counts)));
    let url = cluster.get_status().processes.into_iter().find_map(|process| process.log_url);
    cluster
        .run_command(&format!("monitor --trust DIR/trust.toml {}", url.unwrap()))
        .assert_success();
}

#[test]
fn owner_with_hidden_rows_underreports_only_filtered_scans_until_its_rows_are_proved() {
    let cluster = TestCluster::new()
        .start_processes("--owners 30 --rows 1000 --analysts 1 --hidden-rows 1:20 --no-audit");
    let count_rows = |flag, min_coverage, condition| {
        let sql = format!("SELECT COUNT(*) FROM records {condition}");
        let output = cluster.run_query(&[flag, "--min-coverage", min_coverage], &sql);
        output.assert_success().parse_json()["rows"][0][0].as_u64().unwrap()
    };
    let [all, young, old] = ["", "WHERE age < 50", "WHERE age >= 50"]
        .map(|condition| count_rows("--no-cross-check", "1", condition));
    assert_eq!([all, young + old], [30_000, 29_980]);
    count_rows("--cross-check", "0.96", "WHERE age < 80");
    wait_until("the owner is suspended", || count_rows("--no-cross-check", "0.96", "") == 29_000);
}
