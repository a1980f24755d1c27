//! Opens and upgrades a whole network that release 0.1.0 wrote, and that was killed under load.

use std::fs;
use std::path::PathBuf;

use serde_json::{Value, json};
use vfq_admin::{NETWORK_FILE, Network};
use vfq_core::encoding::{decode, encode};
use vfq_files::fixtures::get_fixture_path;
use vfq_files::read_secret_key;
use vfq_sim::cluster::PortAllocator;
use walkdir::WalkDir;

use crate::harness::{TestCluster, wait_until};

const FIXTURE_PORTS: std::ops::RangeInclusive<u16> = 13_951..=13_961;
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

/// Starts a copy of the fixture, whose servers the steward first moves to free ports.
fn start_released_network(ports: &mut PortAllocator) -> TestCluster {
    let (source, cluster) = (get_fixture_path("network-v1/cluster"), TestCluster::new());
    let replacements =
        Vec::from_iter(FIXTURE_PORTS.map(|port| [port, ports.allocate_port().unwrap()]));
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
    let nodes =
        [0, 1, 2].map(|index| directory.find_process(&format!("registry-{index}")).unwrap());
    directory.start_processes(env!("CARGO_BIN_EXE_vfq").as_ref(), &nodes).unwrap();
    directory.wait_until_ready(&nodes, |_| {}).unwrap();
    let roster = fs::read_to_string(cluster.get_path("roster.csv")).unwrap();
    let header = roster.lines().next().unwrap();
    for row in roster.lines().filter(|row| row.starts_with("coordinator,")) {
        fs::write(cluster.get_path("row.csv"), format!("{header}\n{row}\n")).unwrap();
        cluster
            .run_command("steward rotate --config DIR/steward.toml DIR/row.csv")
            .assert_success();
    }
    cluster.run_cluster_command("up --attribute-interval 0").assert_success();
    cluster
}

fn audit_clinic(cluster: &TestCluster) -> Value {
    let output = cluster.run_command("owner audit --config DIR/clinic.toml --format json");
    output.assert_success().parse_json()["root"].take()
}

#[test]
fn released_network_opens_whole_and_keeps_one_history_through_the_upgrade() {
    let mut ports = PortAllocator::default();
    let cluster = start_released_network(&mut ports);
    let count_rows = || cluster.query_rows("SELECT COUNT(*) FROM records")[0][0].as_u64().unwrap();
    let output = cluster
        .run_query(&["--min-coverage", "1", "--no-cross-check"], "SELECT COUNT(*) FROM records");
    let initial_row_count = output.assert_success().parse_json()["rows"][0][0].as_u64().unwrap();
    assert!(initial_row_count >= 37_227, "{initial_row_count}");
    let root = audit_clinic(&cluster);
    assert_eq!((&root["row_count"], &root["row_commitment"]), (&json!(4), &Value::Null));

    for expected in ["from format version 1 to 2", "already has format version 2"] {
        let output = cluster.run_command("steward upgrade --config DIR/steward.toml");
        assert!(output.assert_success().stdout.contains(expected), "{output:?}");
    }
    wait_until("every owner has committed to its rows", || {
        cluster.run_query(&["--min-coverage", "1"], "SELECT COUNT(*) FROM records").exit_code
            == Some(0)
    });
    assert_eq!(audit_clinic(&cluster)["row_commitment"]["segment_row_counts"], json!([4]));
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
        assert_eq!(output.assert_success().parse_json()["rows"][0], expected);
    }
    let urls = Vec::from_iter(
        cluster.get_status().processes.into_iter().filter_map(|process| process.log_url),
    );
    for state in ["", "--state DIR/monitor.progress"] {
        let answers = "--answer DIR/standing.vfq --answer DIR/on-demand.vfq --answer DIR/new.vfq";
        cluster
            .run_command(&format!(
                "monitor --trust DIR/trust.toml {state} {answers} {}",
                urls.join(" ")
            ))
            .assert_success();
    }
}
