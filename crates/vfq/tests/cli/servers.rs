//! What the servers share: monitoring endpoints, logs, shutdown and safe addresses.

use std::fs;
use std::io::{BufRead, BufReader};
use std::process::{Command, Stdio};

use serde_json::Value;
use vfq_registry::RegistryConfig;

use crate::harness::{TestCluster, run_vfq, wait_until};

/// Returns the status and body of `path` at the metrics address that process `name` logged last.
pub fn fetch_endpoint(cluster: &TestCluster, name: &str, path: &str) -> (u16, String) {
    let log = fs::read_to_string(cluster.get_path(&format!("logs/{name}.log"))).unwrap();
    let address = log.rsplit_once("serving metrics address=").unwrap().1.lines().next().unwrap();
    let request = ureq::get(format!("http://{address}{path}")).config().proxy(None);
    let mut response = request.http_status_as_error(false).build().call().unwrap();
    (response.status().as_u16(), response.body_mut().read_to_string().unwrap())
}

#[test]
fn server_that_cannot_read_its_disk_exits_with_a_code_that_is_retried() {
    for role in ["registry", "coordinator", "certifier", "owner"] {
        // Reading the speed of the loopback device fails with EINVAL.
        for (path, expected) in [("/sys/class/net/lo/speed", 1), ("/missing.toml", 2)] {
            let output = run_vfq([role, "run", "--config", path]);
            assert_eq!(output.exit_code, Some(expected), "{output:?}");
        }
    }
}

#[test]
fn reports_metrics_and_is_not_ready_without_the_tier_that_it_needs() {
    let cluster = TestCluster::start("--owners 2 --registry-nodes 3 --coordinators 1");
    cluster.run_cluster_command("add-owner clinic").assert_success();
    fs::write(cluster.get_path("rows.csv"), "sex,age\nF,1\nM,2\nF,3\n").unwrap();
    cluster.run_command("owner ingest --config DIR/clinic.toml DIR/rows.csv").assert_success();
    cluster.query_rows("SELECT sex, COUNT(*) FROM records GROUP BY sex");
    for (name, expected) in [
        ("registry-0", "\nvfq_ready 1\n"),
        ("registry-0", "\nprocess_resident_memory_bytes "),
        ("coordinator-0", "\nvfq_coordinator_serving_owners 3\n"),
        ("coordinator-0", "\nvfq_coordinator_requests_total{kind=\"submit\",outcome=\"ok\"} "),
        ("coordinator-0", "\nvfq_coordinator_request_duration_seconds_bucket{kind=\"join_round\","),
        ("clinic", "\nvfq_owner_rows 3\n"),
        ("clinic", "\nvfq_owner_refused_files 0\n"),
        ("clinic", "\nvfq_owner_last_load_timestamp_seconds{source=\"\"} 1"),
    ] {
        wait_until(expected, || fetch_endpoint(&cluster, name, "/metrics").1.contains(expected));
        wait_until(name, || fetch_endpoint(&cluster, name, "/readyz").0 == 200);
        assert_eq!(fetch_endpoint(&cluster, name, "/tile/entries/000").0, 404);
    }
    let metrics =
        [0, 1, 2].map(|index| fetch_endpoint(&cluster, &format!("registry-{index}"), "/metrics").1);
    assert!(metrics.concat().contains("\nvfq_registry_writes_total{outcome=\"ok\"} "));

    for (stopped, name, expected) in [
        (&["registry-1", "registry-2"][..], "registry-0", "the latest checkpoint arrived"),
        (&["registry-0"], "coordinator-0", "the latest checkpoint arrived"),
        (&["coordinator-0"], "clinic", "no connection to"),
    ] {
        cluster.open_directory().kill_processes(stopped).unwrap();
        wait_until(
            name,
            || matches!(fetch_endpoint(&cluster, name, "/readyz"), (503, reason) if reason.contains(expected)),
        );
        assert_eq!(fetch_endpoint(&cluster, name, "/healthz").0, 200);
    }
}

#[test]
fn logs_json_and_exits_successfully_on_sigterm() {
    let cluster = TestCluster::start("--owners 1 --registry-nodes 1");
    cluster.run_cluster_command("add-owner clinic").assert_success();
    cluster.run_cluster_command("down").assert_success();
    for (role, name) in [
        ("registry", "registry-0"),
        ("coordinator", "coordinator-0"),
        ("certifier", "certifier-0"),
        ("owner", "clinic"),
    ] {
        let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
        command.args([role, "run", "--config", &cluster.get_path(&format!("{name}.toml"))]);
        let mut server =
            command.env("VFQ_LOG_FORMAT", "json").stderr(Stdio::piped()).spawn().unwrap();
        let lines = BufReader::new(server.stderr.take().unwrap()).lines();
        let mut events = lines.map(|line| serde_json::from_str::<Value>(&line.unwrap()).unwrap());
        let event = events.find(|event| event["message"] == "serving metrics").unwrap();
        let request = ureq::get(format!("http://{}/healthz", event["address"].as_str().unwrap()));
        request.config().proxy(None).build().call().unwrap();

        Command::new("bash").args(["-c", &format!("kill {}", server.id())]).status().unwrap();
        assert_eq!(events.filter(|event| event["message"] == "shutting down").count(), 1);
        assert!(server.wait().unwrap().success(), "{role}");
    }
}

#[test]
fn proxy_refuses_to_listen_beyond_loopback() {
    let output = run_vfq(["proxy", "--config", "absent.toml", "--listen", "0.0.0.0"]);
    output.assert_failure(2, "must be a loopback address");
}

#[test]
fn registry_refuses_to_serve_its_log_beyond_loopback() {
    let cluster = TestCluster::start("--owners 1 --registry-nodes 1");
    cluster.run_cluster_command("down").assert_success();
    let config_file = cluster.open_directory().get_config_file("registry-0");
    let mut config = RegistryConfig::load(&config_file).unwrap();
    config.http_listen_address = Some("0.0.0.0:0".into());
    vfq_files::write_toml(&config_file, &config).unwrap();
    let output = cluster.run_command("registry run --config DIR/registry-0.toml");
    output.assert_failure(2, "must be a loopback address");
}
