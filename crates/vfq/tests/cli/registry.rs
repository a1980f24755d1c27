//! The `vfq registry` commands, following the procedures in `docs/registry.md`.

use vfq_files::write_toml;
use vfq_registry::RegistryConfig;

use crate::harness::{Output, TestCluster, run_vfq, wait_until};

const SQL: &str = "SELECT COUNT(*) FROM records";

/// Runs `vfq registry` with the space-separated `arguments`, in which `DIR/` is the cluster.
fn run_registry_command(cluster: &TestCluster, arguments: &str) -> Output {
    let arguments = ["registry"].into_iter().chain(arguments.split_whitespace());
    run_vfq(arguments.map(|argument| argument.replace("DIR/", &cluster.get_path(""))))
}

#[test]
fn answers_queries_while_a_replacement_node_leads() {
    let cluster = TestCluster::start("--owners 4 --registry-nodes 3");
    let (directory, expected) = (cluster.open_directory(), cluster.query_rows(SQL));
    directory.kill_processes(&["registry-0"]).unwrap();
    let config_file = directory.get_config_file("registry-0");
    let mut config = RegistryConfig::load(&config_file).unwrap();
    std::fs::remove_dir_all(&config.data_directory).unwrap();

    let generate_key = || run_registry_command(&cluster, "generate-key --output DIR/new.key");
    let public_key = generate_key().assert_success().stdout.clone();
    generate_key().assert_failure(2, "already exists");
    let genesis_name = config.genesis_file.file_name().unwrap().display();
    let replace_node = |index: usize| {
        let files = format!("--genesis DIR/{genesis_name} --steward-key DIR/keys/steward.key");
        run_registry_command(
            &cluster,
            &format!("replace-node {files} --output DIR/set.toml --node {index}={public_key}"),
        )
    };
    replace_node(3).assert_failure(2, "node index 3");
    replace_node(0).assert_success();
    config.secret_key_file = cluster.get_path("new.key").into();
    config.key_set_file = Some(cluster.get_path("set.toml").into());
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
    let run_recover =
        || run_registry_command(&cluster, "recover --config DIR/registry-0.toml --missing 2");
    run_recover().assert_failure(1, "not waiting for an operator");

    let names = ["registry-0", "registry-1", "registry-2"];
    directory.kill_processes(&names).unwrap();
    for name in &names[..2] {
        let config = RegistryConfig::load(&directory.get_config_file(name)).unwrap();
        std::fs::remove_dir_all(config.mark_directory.unwrap()).unwrap();
        cluster.run_cluster_command(&format!("start {name}")).assert_success();
    }
    wait_until("the node accepts the command", || run_recover().exit_code == Some(0));
    wait_until("a query succeeds", || cluster.run_query(&[], SQL).exit_code == Some(0));
    assert_eq!(cluster.query_rows(SQL), expected);
}
