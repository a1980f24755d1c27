//! The commands that add, remove and replace registry nodes, and recover from their loss.

use serde_json::json;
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

#[test]
fn running_parties_follow_the_replacement_of_every_node() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.query_rows("--save old.vfq", SQL);
    for (source, target) in
        [("alice/trust.toml", "old.toml"), ("steward/network.vfq", "old-network.vfq")]
    {
        std::fs::copy(deployment.get_path(source), deployment.get_path(target)).unwrap();
    }
    let run_steward = |deployment: &Deployment, verb: &str, names: &str| {
        deployment.run_until_available(&format!("steward {verb} {STEWARD} {names}"))
    };
    run_steward(&deployment, "revoke", "r0 r1 r2").assert_failure(2, "needs a voter");
    run_steward(&deployment, "promote", "c0").assert_failure(2, "no enrolled registry node");
    for name in ["r3", "r4"] {
        deployment.enroll_party("registry", name);
        assert!(run_steward(&deployment, "list", "").stdout.contains("learner"));
        deployment.join_and_start(&[name]);
        run_steward(&deployment, "promote", name).assert_success();
    }

    // A network file from a backup lacks the new nodes, which the log supplies.
    std::fs::copy(
        deployment.get_path("old-network.vfq"),
        deployment.get_path("steward/network.vfq"),
    )
    .unwrap();
    deployment.kill_server("r2");
    run_steward(&deployment, "revoke", "r2 r0 r1").assert_success();
    deployment.ingest_text("clinic", "age\n2\n");
    assert_eq!(deployment.query_rows("--save new.vfq", SQL), json!([[2]]));

    // The coordinators' configurations list only removed nodes.
    for name in ["r0", "r1", "c0", "c1", "r3"] {
        deployment.kill_server(name);
    }
    ["c0", "c1", "r3"].iter().for_each(|name| deployment.start_server(name));
    deployment.ingest_text("clinic", "age\n3\n");
    deployment.recover_network();
    assert_eq!(deployment.query_rows("", SQL), json!([[3]]));
    for trust in ["old.toml", "alice/trust.toml"] {
        for answer in ["old.vfq", "new.vfq"] {
            deployment.run_command(&format!("verify --trust {trust} {answer}")).assert_success();
        }
    }
    let urls = ["r3", "r4"].map(|name| deployment.get_log_url(name)).join(" ");
    deployment.repeat_command(&format!("monitor --trust alice/trust.toml {urls}"));
}

#[test]
fn single_node_hands_the_registry_over_to_an_added_one() {
    let cluster = TestCluster::start("--owners 4 --registry-nodes 1");
    let expected = cluster.query_rows(SQL);
    let remove_node = |name| cluster.run_cluster_command(&format!("remove-registry-node {name}"));
    remove_node("registry-0").assert_failure(2, "needs a voter");
    remove_node("coordinator-0").assert_failure(2, "not a registry node");
    cluster.run_cluster_command("add-registry-node").assert_success();
    remove_node("registry-0").assert_success();
    assert_eq!(cluster.query_rows(SQL), expected);
    let nodes = cluster.get_status().processes.into_iter().filter(|it| it.role == "registry");
    assert_eq!(Vec::from_iter(nodes.map(|it| (it.name, it.leader))), [("registry-1".into(), true)]);

    // Without their copies of the log, the coordinators know only the configured nodes.
    cluster.run_cluster_command("down").assert_success();
    for name in ["coordinator-0", "coordinator-1"] {
        std::fs::remove_dir_all(cluster.get_path(&format!("keys/{name}.log-copy"))).unwrap();
        let _ = std::fs::remove_file(cluster.get_path(&format!("keys/{name}.state")));
    }
    cluster.run_cluster_command("up").assert_success();
    assert_eq!(cluster.query_rows(SQL), expected);
}
