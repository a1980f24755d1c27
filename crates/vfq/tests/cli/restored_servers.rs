//! Servers and stewards whose files are restored, damaged or missing lose no write silently.

use std::fs;
use std::io::Write;
use std::path::PathBuf;
use std::process::Stdio;
use std::time::Duration;

use serde_json::json;
use vfq_core::format_version::FormatVersion;
use vfq_files::fixtures::copy_directory;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::{
    back_up_nodes, cut_power, erase_nodes, extend_log, get_copy_directory, list_values,
    restore_nodes, start_fork, wait_until_recovery_is_required,
};
use crate::harness::{Output, wait_until};

fn remove_usage_marker(deployment: &Deployment, directory: &str) {
    let entries = fs::read_dir(deployment.get_path(directory)).unwrap();
    let is_marker = |path: &PathBuf| path.extension().is_some_and(|extension| extension == "used");
    let paths = Vec::from_iter(entries.map(|entry| entry.unwrap().path()).filter(is_marker));
    assert!(!paths.is_empty());
    paths.iter().for_each(|path| fs::remove_file(path).unwrap());
}

/// Returns a network without running coordinators. Only the nodes and the steward, and no backup
/// of a node, hold the revocation of `clinic`.
fn start_with_uncopied_revocation() -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    back_up_nodes(&mut deployment, &NODES);
    deployment.repeat_command(&format!("steward revoke {STEWARD} clinic"));
    deployment
}

/// Starts the coordinators, whose copies cannot show the loss of the revocation.
fn assert_only_recovery_continues(mut deployment: Deployment) {
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    wait_until("r0 reports the loss", || {
        let output = deployment.run_command("ready --timeout 0 --config r0/registry.toml");
        output.assert_exit_code(5).stderr.contains("has lost entries")
    });
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "status"), [json!("revoked")]);
}

#[test]
fn nodes_that_are_restored_without_usage_markers_sign_nothing() {
    let mut deployment = start_with_uncopied_revocation();
    NODES.iter().for_each(|name| remove_usage_marker(&deployment, &format!("{name}.backup")));
    restore_nodes(&mut deployment, &NODES);
    assert_only_recovery_continues(deployment);
}

#[test]
fn nodes_that_are_restored_from_copied_files_with_usage_markers_sign_nothing() {
    let mut deployment = start_with_uncopied_revocation();
    for name in NODES {
        let path = deployment.get_path(&format!("{name}.backup/data/raft.wal"));
        vfq_files::write_atomically(&path, &fs::read(&path).unwrap()).unwrap();
    }
    restore_nodes(&mut deployment, &NODES);
    assert_only_recovery_continues(deployment);
}

#[test]
fn nodes_that_have_kept_only_their_keys_start_no_second_log() {
    assert_keys_start_no_second_log("steward/network.vfq");
}

#[test]
fn empty_nodes_with_the_first_network_file_sign_no_fork() {
    assert_keys_start_no_second_log("first.vfq");
}

fn assert_keys_start_no_second_log(network_file: &str) {
    let mut deployment = start_with_uncopied_revocation();
    cut_power(&mut deployment, &NODES);
    for name in NODES {
        let path = deployment.get_path(&format!("{name}/secret.key"));
        let key = vfq_files::read_secret_key(&path).unwrap();
        fs::remove_dir_all(deployment.get_path(name)).unwrap();
        fs::create_dir(deployment.get_path(name)).unwrap();
        vfq_files::write_secret_key(&path, &key).unwrap();
        let output = deployment.join_with_file(name, network_file);
        let has_warning = output.assert_success().stderr.contains("origin-*.used");
        assert_eq!(has_warning, network_file == "first.vfq");
        deployment.start_server(name);
    }
    wait_until_recovery_is_required(&deployment, "r0");
    assert_only_recovery_continues(deployment);
}

#[test]
fn nodes_on_old_disk_images_take_no_empty_copy_as_evidence() {
    let mut deployment = start_with_uncopied_revocation();
    restore_nodes(&mut deployment, &NODES);
    for name in COORDINATORS {
        fs::remove_dir_all(get_copy_directory(&deployment, name)).unwrap();
        deployment.start_server(name);
    }
    // This takes the reports of both coordinators.
    let command = format!("steward recover {STEWARD}");
    wait_until("the steward refuses", || {
        deployment.run_command(&command).assert_exit_code(5).stderr.contains("have sent no copy")
    });
    NODES.iter().for_each(|name| wait_until_recovery_is_required(&deployment, name));
    let report = deployment.repeat_command(&format!("{command} --accept-loss"));
    assert!(report.contains(r#"only coordinators ["c0", "c1"] held"#), "{report}");
    deployment.join_network("alice").assert_success();
    assert_eq!(list_values(&deployment, "owners", "status"), [json!("revoked")]);
}

#[test]
fn node_without_a_quorum_completes_no_empty_or_restored_copy() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    let [empty, restored] = COORDINATORS.map(|name| get_copy_directory(&deployment, name));
    fs::remove_dir_all(empty).unwrap();
    let path = restored.join("copy.wal");
    vfq_files::write_atomically(&path, &fs::read(&path).unwrap()).unwrap();
    // r0 keeps serving its log, and nothing shows that r1 and r2 had no later one.
    cut_power(&mut deployment, &NODES[1..]);
    fs::remove_dir_all(deployment.get_path("r1/data")).unwrap();
    ["r1", "c0", "c1"].iter().for_each(|name| deployment.start_server(name));
    wait_until_recovery_is_required(&deployment, "r1");
    let command = format!("steward recover {STEWARD}");
    deployment.run_command(&command).assert_failure(5, r#"["c0", "c1"] have sent no copy"#);

    deployment.repeat_command(&format!("{command} --accept-loss"));
    COORDINATORS.iter().for_each(|name| deployment.wait_until_ready(name));
    let report = deployment.recover_network();
    assert!(report.starts_with("Started"), "{report}");
}

#[test]
fn recovery_refuses_a_restored_copy_and_names_the_pins_among_its_losses() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    let (directory, backup) = (get_copy_directory(&deployment, "c0"), deployment.get_path("old"));
    copy_directory(&directory, &backup);
    deployment.start_server("c0");
    deployment.repeat_command(&format!("pin create {STEWARD} study"));
    deployment.kill_server("c0");
    copy_directory(&backup, &directory);
    erase_nodes(&mut deployment);
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    let command = format!("steward recover {STEWARD}");
    wait_until("the steward refuses", || {
        let output = deployment.run_command(&command);
        output.assert_exit_code(5).stderr.contains(r#"coordinators ["c0"] have sent no copy"#)
    });
    let report = deployment.repeat_command(&format!("{command} --accept-loss"));
    assert!(report.contains("Possibly lost") && report.contains("dropped pins"), "{report}");
}

#[test]
fn recovery_refuses_if_the_only_copy_of_an_action_is_damaged_old_or_missing() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let path = deployment.get_path("steward/log-copy.vfq");
    let old = fs::read(&path).unwrap();
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    deployment.repeat_command(&format!("steward set-retraction-quota {STEWARD} 0 7"));
    erase_nodes(&mut deployment);
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    let (command, intact) = (format!("steward recover {STEWARD}"), fs::read(&path).unwrap());
    let mut damaged = intact.clone();
    damaged[intact.len() / 2] ^= 1;
    for (bytes, expected) in [(damaged, "is unreadable"), (old, "the steward has seen size")] {
        fs::write(&path, bytes).unwrap();
        deployment.run_until_available(&command).assert_failure(4, expected);
    }
    fs::remove_file(&path).unwrap();
    deployment.run_until_available(&command).assert_failure(4, "the steward has seen size");
    fs::write(&path, intact).unwrap();
    let report = deployment.recover_network();
    assert!(report.starts_with("Started") && report.contains("of the steward"), "{report}");
}

#[test]
fn recovery_refuses_if_no_copy_has_the_latest_epoch() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    deployment.repeat_command(&format!("steward recover {STEWARD} --accept-loss"));
    deployment.repeat_command(&format!("steward set-retraction-quota {STEWARD} 0 7"));
    fs::remove_file(deployment.get_path("steward/log-copy.vfq")).unwrap();
    erase_nodes(&mut deployment);
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    let output = deployment.run_until_available(&format!("steward recover {STEWARD}"));
    output.assert_failure(4, "the steward has seen size");
}

/// Restarts all servers after a power loss that only the data of r0 survives, changed by `damage`.
fn lose_all_but_one_disk(deployment: &mut Deployment, damage: impl FnOnce(&Deployment)) {
    deployment.wait_until_all_nodes_are_current();
    cut_power(deployment, &NODES);
    for name in &NODES[1..] {
        fs::remove_dir_all(deployment.get_path(&format!("{name}/data"))).unwrap();
    }
    for name in COORDINATORS {
        deployment.kill_server(name);
        fs::remove_dir_all(get_copy_directory(deployment, name)).unwrap();
    }
    damage(deployment);
    NODES[1..].iter().chain(&COORDINATORS).for_each(|name| deployment.start_server(name));
}

#[test]
fn accepted_loss_waits_for_the_only_node_with_data() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.kill_server("clinic");
    lose_all_but_one_disk(&mut deployment, |_| {});
    wait_until_recovery_is_required(&deployment, "r1");
    let mut command = deployment.build_command(&format!("steward recover {STEWARD} --accept-loss"));
    let recovery = command.stdout(Stdio::piped()).spawn().unwrap();
    // The delay is the fault: the other nodes, which are a majority, answer at once.
    std::thread::sleep(Duration::from_secs(3));
    deployment.start_server("r0");
    let output = Output::from(recovery.wait_with_output().unwrap());
    assert!(output.assert_success().stdout.contains("from the log of the nodes"), "{output:?}");
    deployment.join_network("alice").assert_success();
    assert_eq!(list_values(&deployment, "owners", "row_count"), [json!(1)]);
}

#[test]
fn accepted_loss_keeps_a_longer_log_that_lacks_the_tile_of_the_copy() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let steward_files = ["network.vfq", "log-copy.vfq"].map(|name| {
        let path = deployment.get_path("steward").join(name);
        (fs::read(&path).unwrap(), path)
    });
    extend_log(&deployment);
    steward_files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.kill_server("clinic");
    // A restart compacts raft.wal, from which the blocks would be rebuilt.
    deployment.wait_until_all_nodes_are_current();
    deployment.kill_server("r0");
    deployment.start_server("r0");
    deployment.wait_until_ready("r0");
    lose_all_but_one_disk(&mut deployment, |deployment| {
        for stream in ["entries", "tiles-0"] {
            let path = deployment.get_path(&format!("r0/data/{stream}-000000.blocks"));
            fs::File::options().write(true).open(path).unwrap().write_all(&[0; 512]).unwrap();
        }
    });
    deployment.start_server("r0");
    let report = deployment.repeat_command(&format!("steward recover {STEWARD} --accept-loss"));
    assert!(report.contains("lacks the tiles") && report.contains("log of the nodes"), "{report}");
    assert_eq!(deployment.read_network().membership.iter().count(), 1_007);
}

#[test]
fn accepted_loss_repeats_enrollments_under_their_identifiers_and_names_an_absent_node() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let path = deployment.get_path("steward/log-copy.vfq");
    let old = fs::read(&path).unwrap();
    ["west", "east"].iter().for_each(|name| deployment.enroll_party("owner", name));
    deployment.repeat_command(&format!("steward revoke {STEWARD} clinic"));
    let expected = deployment.read_network().membership;
    lose_all_but_one_disk(&mut deployment, |_| fs::write(&path, old).unwrap());
    let report = deployment.repeat_command(&format!("steward recover {STEWARD} --accept-loss"));
    assert_eq!(report.matches("The new epoch repeats it").count(), 3, "{report}");
    assert!(report.contains("only node \"r0\" held"), "{report}");
    deployment.repeat_command(&format!("steward enroll {STEWARD} east.csv west.csv"));
    assert_eq!(deployment.read_network().membership, expected);
}

#[test]
fn accepted_loss_repeats_a_revocation_that_a_longer_fork_lacks() {
    let mut deployment = start_with_uncopied_revocation();
    let published = fs::read(deployment.get_path("steward/network.vfq")).unwrap();
    start_fork(&mut deployment);
    // Another steward's directory lengthens the fork.
    fs::remove_file(deployment.get_path("steward/log-copy.vfq")).unwrap();
    let [old, path] =
        ["alice", "steward"].map(|name| deployment.get_path(name).join("network.vfq"));
    fs::copy(old, &path).unwrap();
    extend_log(&deployment);
    fs::remove_file(deployment.get_path("steward/log-copy.vfq")).unwrap();
    fs::write(path, published).unwrap();
    let report = deployment.repeat_command(&format!("steward recover {STEWARD} --accept-loss"));
    assert!(report.contains("revocation of owner \"clinic\". The new epoch repeats"), "{report}");
}

#[test]
fn restarted_nodes_ignore_the_key_set_of_an_abandoned_history() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.kill_server("c0");
    back_up_nodes(&mut deployment, &NODES);
    let (directory, backup) = (deployment.get_path("steward"), deployment.get_path("old"));
    copy_directory(&directory, &backup);
    // Two changes exceed the sequence of the next epoch, and the load puts them in the copy of c1.
    (0..2).for_each(|_| deployment.rotate_node_key("r2"));
    deployment.ingest_text("clinic", "age\n1\n");
    ["clinic", "c1"].iter().for_each(|name| deployment.kill_server(name));
    copy_directory(&backup, &directory);
    restore_nodes(&mut deployment, &NODES);
    deployment.start_server("c0");
    deployment.repeat_command(&format!("steward recover {STEWARD} --accept-loss"));
    deployment.wait_until_all_nodes_are_current();

    cut_power(&mut deployment, &NODES);
    NODES.iter().chain(&["c1"]).for_each(|name| deployment.start_server(name));
    NODES.iter().for_each(|name| deployment.wait_until_ready(name));
    deployment.repeat_command(&format!("steward set-retraction-quota {STEWARD} 0 7"));
}
