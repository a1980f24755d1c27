//! The commands that replace registry nodes and recover from their loss.

use vfq_core::format_version::FormatVersion;
use vfq_files::write_toml;
use vfq_registry::{RegistryConfig, read_genesis_file};

use crate::deployment::{Deployment, STEWARD};
use crate::harness::{TestCluster, wait_until};

const SQL: &str = "SELECT COUNT(*) FROM records";

#[test]
fn answers_queries_while_a_replacement_node_leads() {
    let cluster = TestCluster::start("--owners 4 --registry-nodes 3");
    let (directory, expected) = (cluster.open_directory(), cluster.query_rows(SQL));
    directory.kill_processes(&["registry-0"]).unwrap();
    let config_file = directory.get_config_file("registry-0");
    let mut config = RegistryConfig::load(&config_file).unwrap();
    std::fs::remove_dir_all(&config.data_directory).unwrap();

    let peer_address = &config.peer_listen_address;
    let init =
        format!("party init registry registry-0 --dir DIR/new --address {}", config.listen_address);
    let roster = cluster.run_command(&format!("{init} --peer-address {peer_address}"));
    std::fs::write(cluster.get_path("new.csv"), &roster.assert_success().stdout).unwrap();
    // The new node presents the key set, which the others then log.
    cluster
        .run_command("steward rotate --config DIR/steward.toml --offline DIR/new.csv")
        .assert_success();
    let network_id = read_genesis_file(&config.genesis_file).unwrap().body.network().0;
    let join = format!("party join --dir DIR/new --network-id {network_id} DIR/network.vfq");
    cluster.run_command(&join).assert_success();
    config.secret_key_file = cluster.get_path("new/secret.key").into();
    config.key_set_file = Some(cluster.get_path("new/key-set.toml").into());
    write_toml(&config_file, &config).unwrap();
    cluster.run_cluster_command("start registry-0").assert_success();

    // Restarts each other leader until the replacement is elected.
    wait_until("the replacement leads", || {
        let leader = cluster.get_status().processes.into_iter().find(|process| process.leader);
        let Some(name) = leader.map(|leader| leader.name) else { return false };
        assert_eq!(cluster.query_rows(SQL), expected);
        if name != "registry-0" {
            directory.kill_processes(&[&name]).unwrap();
            cluster.run_cluster_command(&format!("start {name}")).assert_success();
        }
        name == "registry-0"
    });
}

#[test]
fn recovers_on_command_without_a_node_that_is_missing_after_power_loss() {
    let cluster = TestCluster::start("--owners 4 --registry-nodes 3");
    let (directory, expected) = (cluster.open_directory(), cluster.query_rows(SQL));
    let names = ["registry-0", "registry-1", "registry-2"];
    directory.kill_processes(&names).unwrap();
    for name in &names[..2] {
        let config = RegistryConfig::load(&directory.get_config_file(name)).unwrap();
        std::fs::remove_dir_all(config.mark_directory.unwrap()).unwrap();
        cluster.run_cluster_command(&format!("start {name}")).assert_success();
    }
    let output = cluster.run_command("steward recover --config DIR/steward.toml");
    assert!(output.assert_success().stdout.contains("from the log of the nodes"));
    wait_until("a query succeeds", || cluster.run_query(&[], SQL).exit_code == Some(0));
    assert_eq!(cluster.query_rows(SQL), expected);
}

#[test]
fn rotates_no_node_key_while_the_other_nodes_are_no_majority() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.kill_server("r2");
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.write_roster("r0", "party rotate-key --dir r0");
    let membership = deployment.read_network().membership;
    wait_until("the steward refuses", || {
        let output = deployment.run_command(&format!("steward rotate {STEWARD} r0.csv"));
        assert_eq!(deployment.read_network().membership, membership);
        output.assert_exit_code(5).stderr.contains("only 1 of the nodes")
    });
    deployment.ingest_text("clinic", "age\n2\n");
    deployment.join_and_start(&["r2"]);
    deployment.rotate_node_key("r0");
}
