//! Opens and upgrades whole networks that earlier releases wrote, and that were killed under load.

mod format_4;
mod load_modes;

use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};
use vfq_admin::{NETWORK_FILE, Network};
use vfq_core::encoding::{decode, encode};
use vfq_files::fixtures::get_fixture_path;
use vfq_files::read_secret_key;
use vfq_sim::cluster::PortAllocator;
use walkdir::WalkDir;

use crate::harness::{TestCluster, run_vfq, wait_until};

/// Those of three registry nodes, two coordinators and up to three certifiers.
const FIXTURE_PORT_COUNT: u16 = 14;
const REGISTRY_PORT_COUNT: usize = 9;
const CLINIC_SQL: &str = "SELECT diagnosis_code, COUNT(*), SUM(weight) FROM records \
    WHERE owner_id = 2 GROUP BY 1 ORDER BY 1";

/// Replaces the port of each loopback address in `bytes`. All ports have five digits.
fn replace_ports(mut bytes: Vec<u8>, replacements: &[[u16; 2]]) -> Vec<u8> {
    let addresses = Vec::from_iter(
        replacements.iter().map(|ports| ports.map(|port| format!("127.0.0.1:{port}"))),
    );
    for start in 0..bytes.len() {
        if let Some([_, new]) =
            addresses.iter().find(|[old, _]| bytes[start..].starts_with(old.as_bytes()))
        {
            bytes[start..][..new.len()].copy_from_slice(new.as_bytes());
        }
    }
    bytes
}

fn start_released_network(
    fixture: &str,
    first_port: u16,
    ports: &mut PortAllocator,
) -> TestCluster {
    let cluster = start_released_registry(fixture, first_port, ports);
    cluster.run_cluster_command("up --attribute-interval 0").assert_success();
    cluster
}

/// Starts the registry of a copy of `fixture`, whose servers the steward moves to free ports.
fn start_released_registry(
    fixture: &str,
    first_port: u16,
    ports: &mut PortAllocator,
) -> TestCluster {
    let (source, cluster) = (get_fixture_path(fixture).join("cluster"), TestCluster::new());
    let replacements = Vec::from_iter(
        (first_port..first_port + FIXTURE_PORT_COUNT)
            .map(|port| [port, ports.allocate_port().unwrap()]),
    );
    for entry in WalkDir::new(&source).min_depth(1).into_iter().map(Result::unwrap) {
        let name = entry.path().strip_prefix(&source).unwrap().to_str().unwrap();
        let target = cluster.get_path(name);
        if entry.file_type().is_dir() {
            fs::create_dir(target).unwrap();
        } else if name.ends_with(".toml") || name == "roster.csv" {
            fs::write(target, replace_ports(fs::read(entry.path()).unwrap(), &replacements))
                .unwrap();
        } else {
            fs::copy(entry.path(), target).unwrap();
        }
    }
    // The registry's addresses are only in the network file, and the coordinators' also in the log.
    let [network_file, key_file] =
        [NETWORK_FILE, "keys/steward.key"].map(|name| PathBuf::from(cluster.get_path(name)));
    let network = replace_ports(
        encode(&Network::read(&network_file).unwrap()),
        &replacements[..REGISTRY_PORT_COUNT],
    );
    decode::<Network>(&network)
        .unwrap()
        .write(&network_file, &read_secret_key(&key_file).unwrap())
        .unwrap();
    let directory = cluster.open_directory();
    // From format 4 on, nodes after a power loss wait for the coordinators' copies of the log.
    let servers = ["registry-0", "registry-1", "registry-2", "coordinator-0", "coordinator-1"]
        .map(|name| directory.find_process(name).unwrap());
    let started = if fixture == format_4::FIXTURE { &servers[..] } else { &servers[..3] };
    directory.start_processes(env!("CARGO_BIN_EXE_vfq").as_ref(), started).unwrap();
    directory.wait_until_ready(&servers[..3], |_| {}).unwrap();
    let roster = fs::read_to_string(cluster.get_path("roster.csv")).unwrap();
    let header = roster.lines().next().unwrap();
    let has_address = |row: &&str| row.starts_with("coordinator,") || row.starts_with("certifier,");
    for row in roster.lines().filter(has_address) {
        fs::write(cluster.get_path("row.csv"), format!("{header}\n{row}\n")).unwrap();
        cluster
            .run_command("steward rotate --config DIR/steward.toml DIR/row.csv")
            .assert_success();
    }
    cluster
}

fn audit_clinic(cluster: &TestCluster) -> Value {
    let output = cluster.run_command("owner audit --config DIR/clinic.toml --format json");
    output.assert_success().parse_json()["root"].take()
}

/// Replays the log from its start and from the monitor's saved progress, and finds `answers` in it.
fn assert_one_history(cluster: &TestCluster, answers: &[&str]) {
    let urls = cluster.get_status().processes.into_iter().filter_map(|process| process.log_url);
    let answers = answers.iter().map(|name| format!("--answer DIR/{name}.vfq"));
    let arguments = Vec::from_iter(answers.chain(urls)).join(" ");
    for state in ["", "--state DIR/monitor.progress"] {
        cluster
            .run_command(&format!("monitor --trust DIR/trust.toml {state} {arguments}"))
            .assert_success();
    }
}

#[test]
fn released_network_opens_whole_and_keeps_one_history_through_the_upgrade() {
    let mut ports = PortAllocator::default();
    let cluster = start_released_network("network-v1", 13_951, &mut ports);
    let count_rows = || cluster.query_rows("SELECT COUNT(*) FROM records")[0][0].as_u64().unwrap();
    cluster.run_query(&[], "SELECT COUNT(*) FROM records").assert_failure(1, "vfq steward upgrade");
    let root = audit_clinic(&cluster);
    assert_eq!((&root["row_count"], &root["row_commitment"]), (&json!(4), &Value::Null));

    for expected in ["from format version 1 to 5", "already has format version 5"] {
        let output = cluster.run_command("steward upgrade --config DIR/steward.toml");
        assert!(output.assert_success().stdout.contains(expected), "{output:?}");
    }
    wait_until("every owner has committed to its rows", || {
        cluster.run_query(&["--min-coverage", "1"], "SELECT COUNT(*) FROM records").exit_code
            == Some(0)
    });
    assert_eq!(audit_clinic(&cluster)["row_commitment"]["segment_row_counts"], json!([4]));
    let initial_row_count = count_rows();
    assert!(initial_row_count >= 37_227, "{initial_row_count}");
    wait_until("the owners append rows", || count_rows() > initial_row_count);

    // Both files stay known, even the one with a code that a new load would refuse.
    for name in ["first.csv", "second.csv"] {
        cluster
            .run_command(&format!("owner ingest --config DIR/clinic.toml DIR/{name}"))
            .assert_success();
    }
    let output = cluster.run_query(&["--save", &cluster.get_path("new.vfq")], CLINIC_SQL);
    let expected = json!([["250.00", 1, null], ["E11.9", 1, null], [null, 2, "133.5"]]);
    assert_eq!(output.assert_success().parse_json()["rows"], expected);

    for (name, expected) in
        [("standing", json!(["F", 19_253])), ("on-demand", json!(["commercial", 1_361]))]
    {
        let output = cluster
            .run_command(&format!("verify --format json --trust DIR/trust.toml DIR/{name}.vfq"));
        let report = output.assert_success().parse_json();
        assert_eq!(report["rows"][0], expected);
        // The statement of either kind of view is still answered, over at least its earlier rows.
        let output = cluster.run_query(&["--min-coverage", "1"], report["sql"].as_str().unwrap());
        let row = &output.assert_success().parse_json()["rows"][0];
        assert!(row[0] == expected[0] && row[1].as_u64() >= expected[1].as_u64(), "{row}");
    }
    assert_one_history(&cluster, &["standing", "on-demand", "new"]);
}

#[test]
fn network_of_format_2_opens_whole_and_keeps_one_history() {
    assert_network_opens_whole("network-v2", 14_001, 55_526, Some("owner-3-version-2.fraud"));
}

#[test]
fn network_of_format_3_opens_whole_and_keeps_one_history() {
    assert_network_opens_whole("network-v3", 14_701, 56_107, Some("owner-3-version-2.fraud"));
    assert_network_opens_whole("network-abfe360", 10_801, 56_761, None);
}

fn assert_network_opens_whole(
    fixture: &str,
    first_port: u16,
    min_row_count: u64,
    fraud_file: Option<&str>,
) {
    let mut ports = PortAllocator::default();
    let cluster = start_released_network(fixture, first_port, &mut ports);
    cluster.run_command("steward upgrade --config DIR/steward.toml").assert_success();
    wait_until("the owners serve", || {
        let output = cluster.run_query(&["--min-coverage", "0.7"], "SELECT COUNT(*) FROM records");
        output.exit_code == Some(0)
    });
    let output = cluster.run_query(
        &["--min-coverage", "0.7", "--save", &cluster.get_path("new.vfq")],
        "SELECT COUNT(*) FROM records",
    );
    let answer = output.assert_success().parse_json();
    assert!(answer["rows"][0][0].as_u64() >= Some(min_row_count), "{answer}");
    assert_eq!(answer["included"].as_array().unwrap().len(), 4, "{answer}");
    assert_eq!(answer["excluded"][0]["reason"], "suspended");

    // The stored rows have no key until a replace adopts them. Only the last record is new.
    let overlap = "id,service_date,sex,age,diagnosis_code\n\
        2,2026-01-06,M,67,I10\n1,2026-01-05,F,41,E11.9\n5,2026-01-07,M,8,I10\n";
    fs::write(cluster.get_path("overlap.csv"), overlap).unwrap();
    let command = "owner ingest --config DIR/clinic.toml --id-column id DIR/overlap.csv";
    cluster.run_command(command).assert_failure(2, "--mode replace");
    for arguments in [
        "--id-column id DIR/first.csv",
        "--source pharmacy DIR/third.jsonl",
        "--id-column id --mode replace --to 2026-01-31 --as-of 2026-04-01 DIR/overlap.csv",
    ] {
        cluster
            .run_command(&format!("owner ingest --config DIR/clinic.toml {arguments}"))
            .assert_success();
    }
    assert_eq!(audit_clinic(&cluster)["row_count"], 6);
    assert_eq!(
        cluster.query_rows(&CLINIC_SQL.replace("owner_id = 2", "owner_id = 4")),
        json!([["E11.9", 1, null], ["I10", 2, null], [null, 3, "133.5"]])
    );
    if let Some(name) = fraud_file {
        let command = format!("evidence --trust DIR/trust.toml DIR/data/auditor/{name}");
        cluster.run_command(&command).assert_success();
    }
    assert_one_history(&cluster, &["answers/round", "answers/last", "new"]);
}

#[test]
fn answers_of_format_2_keep_their_values() {
    assert_answers_keep_their_values("network-v2", 11);
}

#[test]
fn answers_of_format_3_keep_their_values() {
    assert_answers_keep_their_values("network-v3", 8);
    assert_answers_keep_their_values("network-abfe360", 8);
}

fn assert_answers_keep_their_values(fixture: &str, answer_count: usize) {
    let directory = get_fixture_path(fixture).join("cluster");
    let paths = fs::read_dir(directory.join("answers")).unwrap().map(|entry| entry.unwrap().path());
    let paths = Vec::from_iter(paths.filter(|path| path.extension().unwrap() == "vfq"));
    assert_eq!(paths.len(), answer_count);
    let select_members = |reports: Value| {
        let reports = reports.as_array().cloned().unwrap_or_else(|| vec![reports]);
        let members = [
            "sql",
            "columns",
            "rows",
            "basis",
            "assurance",
            "checkpoint",
            "coverage",
            "included",
            "excluded",
        ];
        Vec::from_iter(reports.iter().map(|report| members.map(|name| report[name].clone())))
    };
    for path in paths {
        let arguments = ["verify", "--format", "json", "--trust"].map(PathBuf::from).into_iter();
        let output = run_vfq(arguments.chain([directory.join("trust.toml"), path.clone()]));
        let expected = serde_json::from_slice(&fs::read(path.with_extension("json")).unwrap());
        assert_eq!(
            select_members(output.assert_success().parse_json()),
            select_members(expected.unwrap()),
            "{}",
            path.display()
        );
    }
}
