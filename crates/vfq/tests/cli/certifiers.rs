//! Certifiers that join a running network through the steward's commands.

use std::fs;
use std::process::{Child, Command, Stdio};

use vfq_sim::cluster::PortAllocator;

use crate::harness::{TestCluster, wait_until};

const SQL: &str = "SELECT sex, COUNT(*) FROM records GROUP BY sex";

struct Server(Child);

impl Drop for Server {
    fn drop(&mut self) {
        let _ = (self.0.kill(), self.0.wait());
    }
}

#[test]
fn certifiers_that_are_enrolled_later_certify_the_owners_without_a_waiver() {
    let cluster =
        TestCluster::start("--owners 3 --registry-nodes 1 --certifiers 0 --period 2 --no-audit");
    cluster.query_rows(SQL);
    let waive_command = "steward waive-period --config DIR/steward.toml 2 --indefinitely";
    cluster.run_command(waive_command).assert_failure(2, "the network has no certifiers");

    let (mut ports, names) = (PortAllocator::default(), ["a", "b", "c"]);
    let metrics_ports = names.map(|name| {
        let [port, _, metrics_port] = [(); 3].map(|()| ports.allocate_port().unwrap());
        let command =
            format!("party init certifier {name} --dir DIR/{name} --address 127.0.0.1:{port}");
        let roster = cluster.run_command(&command).assert_success().stdout.clone();
        fs::write(cluster.get_path(&format!("{name}.csv")), roster).unwrap();
        metrics_port
    });
    cluster
        .run_command("steward enroll --config DIR/steward.toml DIR/a.csv DIR/b.csv DIR/c.csv")
        .assert_success();
    cluster.run_command(waive_command).assert_success();
    let network_id = cluster.open_directory().read_trust().unwrap().network().0;
    let _servers = names.map(|name| {
        let command =
            format!("party join --dir DIR/{name} --network-id {network_id} DIR/network.vfq");
        cluster.run_command(&command).assert_success();
        let config_file = cluster.get_path(&format!("{name}/certifier.toml"));
        let mut command = Command::new(env!("CARGO_BIN_EXE_vfq"));
        Server(
            command
                .args(["certifier", "run", "--config", &config_file])
                .stderr(Stdio::null())
                .spawn()
                .unwrap(),
        )
    });
    names.iter().for_each(|name| {
        _ = cluster
            .run_command(&format!("ready --config DIR/{name}/certifier.toml"))
            .assert_success()
    });
    cluster.run_command("certifier run --config DIR/a/certifier.toml").assert_exit_code(1);

    let (file, sql) =
        (cluster.get_path("answer.vfq"), SQL.replace("GROUP", "WHERE owner_id < 2 GROUP"));
    let pending =
        cluster.run_query(&["--no-cross-check", "--save-pending", &file], &sql).parse_json();
    let command = "finalize --config DIR/analyst.toml --timeout 240 --format json DIR/answer.vfq";
    let certified = cluster.run_command(command).parse_json();
    assert_eq!(
        (&certified["assurance"], &certified["rows"]),
        (&"certified".into(), &pending["rows"])
    );
    let expected = "\nvfq_certifier_certificates_total{outcome=\"valid\"} 2\n";
    wait_until(expected, || {
        let request = ureq::get(format!("http://127.0.0.1:{}/metrics", metrics_ports[0])).config();
        let mut response = request.proxy(None).build().call().unwrap();
        response.body_mut().read_to_string().unwrap().contains(expected)
    });
}
