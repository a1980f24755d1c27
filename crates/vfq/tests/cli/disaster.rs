//! The faults and queries that the tests of `vfq steward recover` share.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::{Value, json};
use vfq_coordinator::CoordinatorConfig;
use vfq_core::format_version::FormatVersion;
use vfq_files::read_secret_key;
use vfq_net::RegistryClient;
use vfq_registry::log_copy::report_to_nodes;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::harness::wait_until;

pub const SQL: &str = "SELECT COUNT(*) FROM records";

/// Returns a network with two rows, the second of which only r1 and r2 have confirmed.
pub fn start_with_lagging_node() -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.wait_until_all_nodes_are_current();
    deployment.kill_server("r0");
    deployment.ingest_text("clinic", "age\n2\n");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
    deployment
}

/// Adds more than 1,000 leaves to the log.
pub fn extend_log(deployment: &Deployment) {
    let mut roster = "role,name,public_key\n".to_owned();
    for index in 0..1_000 {
        let key = vfq_replica::testing::derive_key("new", index).public_key();
        roster += &format!("analyst,party {index},{key}\n");
    }
    fs::write(deployment.get_path("many.csv"), roster).unwrap();
    deployment.repeat_command(&format!("steward enroll {STEWARD} many.csv"));
}

/// Copies the whole directory of each of the nodes `names`, with its key and its `*.used` file. As
/// in a disk image, `raft.wal` keeps its inode, which the restarted node no longer writes to.
pub fn back_up_nodes(deployment: &mut Deployment, names: &[&str]) {
    deployment.wait_until_all_nodes_are_current();
    for name in names {
        deployment.kill_server(name);
        let paths = ["", ".backup"].map(|end| deployment.get_path(&format!("{name}{end}")));
        assert!(Command::new("cp").arg("-a").args(&paths).status().unwrap().success());
        let [original, backup] = paths.map(|path| path.join("data/raft.wal"));
        fs::remove_file(&backup).and_then(|()| fs::hard_link(original, backup)).unwrap();
        deployment.start_server(name);
        deployment.wait_until_ready(name);
    }
}

/// Reboots the nodes `names` on the directories of [`back_up_nodes`]. They cannot notice that.
pub fn restore_nodes(deployment: &mut Deployment, names: &[&str]) {
    names.iter().for_each(|name| deployment.kill_server(name));
    for name in names {
        fs::remove_dir_all(deployment.get_path(name)).unwrap();
        fs::rename(deployment.get_path(&format!("{name}.backup")), deployment.get_path(name))
            .unwrap();
        fs::remove_dir_all(deployment.get_path(&format!("{name}/mark"))).unwrap();
        deployment.start_server(name);
    }
}

/// Returns a network in which r2 is down, and r0 and r1 lack the writes of `write_lost`.
pub fn start_with_restored_nodes(write_lost: impl FnOnce(&mut Deployment)) -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    back_up_nodes(&mut deployment, &NODES[..2]);
    write_lost(&mut deployment);
    deployment.kill_server("r2");
    restore_nodes(&mut deployment, &NODES[..2]);
    deployment
}

/// Restarts every node without its data directory.
pub fn erase_nodes(deployment: &mut Deployment) {
    NODES.iter().for_each(|name| deployment.kill_server(name));
    for name in NODES {
        fs::remove_dir_all(deployment.get_path(&format!("{name}/data"))).unwrap();
        deployment.start_server(name);
    }
}

/// Kills the nodes `names`, and removes their restart marks as a reboot does.
pub fn cut_power(deployment: &mut Deployment, names: &[&str]) {
    names.iter().for_each(|name| deployment.kill_server(name));
    for name in names {
        fs::remove_dir_all(deployment.get_path(&format!("{name}/mark"))).unwrap();
    }
}

/// Waits until the readiness probe of node `name` asks for `steward recover`.
pub fn wait_until_recovery_is_required(deployment: &Deployment, name: &str) {
    wait_until("the readiness probe names `steward recover`", || {
        let output =
            deployment.run_command(&format!("ready --timeout 0 --config {name}/registry.toml"));
        output.assert_exit_code(5).stderr.contains("vfq steward recover")
    });
}

/// Returns the `member` of each item that the listing `command` prints.
pub fn list_values(deployment: &Deployment, command: &str, member: &str) -> Vec<Value> {
    let command = format!("{command} --config alice/analyst.toml --format json");
    let listing = deployment.repeat_with(&command, &[]).parse_json();
    listing.as_array().unwrap().iter().map(|item| item.get(member).unwrap().clone()).collect()
}

pub fn get_copy_directory(deployment: &Deployment, coordinator: &str) -> PathBuf {
    let config_file = deployment.get_path(&format!("{coordinator}/coordinator.toml"));
    CoordinatorConfig::load(&config_file).unwrap().get_log_copy_directory()
}

/// Kills and starts the coordinators, so that only their disks know the log.
pub fn restart_coordinators(deployment: &mut Deployment) {
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
}

/// Like [`restore_nodes`] for all nodes, which then sign a fork: complete copies without entries are
/// reported under the keys of the coordinators, which must not be running.
pub fn start_fork(deployment: &mut Deployment) {
    restore_nodes(deployment, &NODES);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    for name in COORDINATORS {
        let config_file = deployment.get_path(&format!("{name}/coordinator.toml"));
        let config = CoordinatorConfig::load(&config_file).unwrap();
        let key = read_secret_key(&config.secret_key_file).unwrap();
        let client = RegistryClient::new(&config.registry_nodes, &key);
        let (_, empty_copy) = tokio::sync::watch::channel(None);
        runtime.spawn(async move { report_to_nodes(&client.links(), None, empty_copy).await });
    }
    NODES.iter().for_each(|name| deployment.wait_until_ready(name));
}

/// Returns the exit code of the first query of `analyst` that is not refused as unavailable.
pub fn get_query_exit_code(deployment: &Deployment, analyst: &str) -> Option<i32> {
    let (command, mut exit_code) = (format!("query --config {analyst}/analyst.toml"), None);
    wait_until("the coordinators answer", || {
        exit_code = deployment.run_with(&command, &["--min-coverage", "0", SQL]).exit_code;
        exit_code != Some(5)
    });
    exit_code
}
