//! The faults and queries that the tests of `vfq steward recover` share.

use std::fs;
use std::path::PathBuf;
use std::process::Command;

use serde_json::{Value, json};
use vfq_coordinator::CoordinatorConfig;
use vfq_core::format_version::FormatVersion;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};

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

/// Replaces the data directory of the stopped node `target` with `source`.
fn restore_node_data(deployment: &Deployment, source: &str, target: &str) {
    let data_directory = deployment.get_path(&format!("{target}/data"));
    fs::remove_dir_all(&data_directory).unwrap();
    fs::remove_dir_all(deployment.get_path(&format!("{target}/mark"))).unwrap();
    fs::rename(deployment.get_path(source), data_directory).unwrap();
}

/// Returns a network in which r2 is down, and whose log has lost the writes of `write_lost`.
/// `backup.vfq` is the network file from before those writes.
pub fn start_with_restored_nodes(write_lost: impl FnOnce(&mut Deployment)) -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    fs::copy(deployment.get_path("steward/network.vfq"), deployment.get_path("backup.vfq"))
        .unwrap();
    lose_node_writes(&mut deployment, write_lost);
    deployment
}

/// Stops r2, and restores r0 and r1 from backups that precede `write_lost`.
pub fn lose_node_writes(deployment: &mut Deployment, write_lost: impl FnOnce(&mut Deployment)) {
    restore_two_nodes(deployment, |deployment| {
        write_lost(deployment);
        deployment.kill_server("r2");
    });
}

/// Restores r0 and r1 from backups that precede `write_lost`, which must stop or pause r2.
pub fn restore_two_nodes(deployment: &mut Deployment, write_lost: impl FnOnce(&mut Deployment)) {
    deployment.wait_until_all_nodes_are_current();
    for name in ["r0", "r1"] {
        deployment.kill_server(name);
        let paths = ["/data", ".backup"].map(|end| deployment.get_path(&format!("{name}{end}")));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        deployment.start_server(name);
        deployment.wait_until_ready(name);
    }
    write_lost(deployment);
    NODES[..2].iter().for_each(|name| deployment.kill_server(name));
    for name in ["r0", "r1"] {
        restore_node_data(deployment, &format!("{name}.backup"), name);
        deployment.start_server(name);
    }
    deployment.repeat_command("registry recover --config r0/registry.toml --missing 2");
    deployment.wait_until_ready("r0");
}

/// Replaces r2 after [`start_with_restored_nodes`].
pub fn replace_missing_node(deployment: &mut Deployment) {
    // The steward's file lacks the lost enrollments, so that it accepts the shortened log.
    fs::rename(deployment.get_path("backup.vfq"), deployment.get_path("steward/network.vfq"))
        .unwrap();
    fs::remove_dir_all(deployment.get_path("r2")).unwrap();
    deployment.initialize_party("registry", "r2");
    deployment.repeat_command(&format!("steward rotate {STEWARD} r2.csv"));
}

/// Returns the `member` of each item that the listing `command` prints.
pub fn list_values(deployment: &Deployment, command: &str, member: &str) -> Vec<Value> {
    let command = format!("{command} --config alice/analyst.toml --format json");
    let listing = deployment.repeat_with(&command, &[]).parse_json();
    listing.as_array().unwrap().iter().map(|item| item.get(member).unwrap().clone()).collect()
}

pub fn get_state_path(deployment: &Deployment, coordinator: &str) -> PathBuf {
    let config_file = deployment.get_path(&format!("{coordinator}/coordinator.toml"));
    CoordinatorConfig::load(&config_file).unwrap().secret_key_file.with_extension("state")
}

/// Kills the coordinators, and removes their state files.
pub fn erase_coordinators(deployment: &mut Deployment) {
    for name in COORDINATORS {
        deployment.kill_server(name);
        let path = get_state_path(deployment, name);
        if path.exists() {
            fs::remove_file(path).unwrap();
        }
    }
}

/// Restarts the coordinators without their state files.
pub fn restart_coordinators(deployment: &mut Deployment) {
    erase_coordinators(deployment);
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
}

/// Starts the clinic, and returns the exit code of a load of one row.
pub fn load_row_after_start(deployment: &mut Deployment) -> Option<i32> {
    deployment.start_server("clinic");
    fs::write(deployment.get_path("late.csv"), "age\n9\n").unwrap();
    deployment
        .run_command("owner ingest --config clinic/owner.toml --timeout 15 late.csv")
        .exit_code
}
