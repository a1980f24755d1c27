//! `vfq steward recover` under further faults. `lost_writes.rs` covers the kinds of writes.

use std::fs;
use std::path::PathBuf;
use std::process::Command;
use std::time::Instant;

use serde_json::{Value, json};
use vfq_coordinator::CoordinatorConfig;
use vfq_coordinator::limits::WARM_UP_TIME;
use vfq_core::format_version::FormatVersion;
use vfq_core::state::RegistryState;
use vfq_core::sync::StateUpdate;
use vfq_files::FileFormat;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::harness::wait_until;

const SQL: &str = "SELECT COUNT(*) FROM records";

/// Returns a network with two rows, the second of which only r1 and r2 have confirmed.
fn start_with_lagging_node() -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.wait_until_all_nodes_are_current();
    deployment.kill_server("r0");
    deployment.ingest_text("clinic", "age\n2\n");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
    deployment
}

/// Adds more than 1,000 leaves to the log.
fn extend_log(deployment: &Deployment) {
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
fn start_with_restored_nodes(write_lost: impl FnOnce(&mut Deployment)) -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    fs::copy(deployment.get_path("steward/network.vfq"), deployment.get_path("backup.vfq"))
        .unwrap();
    lose_node_writes(&mut deployment, write_lost);
    deployment
}

/// Stops r2, and restores r0 and r1 from backups that precede `write_lost`.
fn lose_node_writes(deployment: &mut Deployment, write_lost: impl FnOnce(&mut Deployment)) {
    deployment.wait_until_all_nodes_are_current();
    for name in ["r0", "r1"] {
        deployment.kill_server(name);
        let paths = ["/data", ".backup"].map(|end| deployment.get_path(&format!("{name}{end}")));
        assert!(Command::new("cp").arg("-a").args(paths).status().unwrap().success());
        deployment.start_server(name);
        deployment.wait_until_ready(name);
    }
    write_lost(deployment);
    NODES.iter().for_each(|name| deployment.kill_server(name));
    for name in ["r0", "r1"] {
        restore_node_data(deployment, &format!("{name}.backup"), name);
        deployment.start_server(name);
    }
    deployment.repeat_command("registry recover --config r0/registry.toml --missing 2");
    deployment.wait_until_ready("r0");
}

/// Replaces r2 after [`start_with_restored_nodes`].
fn replace_missing_node(deployment: &mut Deployment) {
    // The steward's file lacks the lost enrollments, so that it accepts the shortened log.
    fs::rename(deployment.get_path("backup.vfq"), deployment.get_path("steward/network.vfq"))
        .unwrap();
    fs::remove_dir_all(deployment.get_path("r2")).unwrap();
    deployment.initialize_party("registry", "r2");
    deployment.repeat_command(&format!("steward rotate {STEWARD} r2.csv"));
}

/// Returns the `member` of each item that the listing `command` prints.
fn list_values(deployment: &Deployment, command: &str, member: &str) -> Vec<Value> {
    let command = format!("{command} --config alice/analyst.toml --format json");
    let listing = deployment.repeat_with(&command, &[]).parse_json();
    listing.as_array().unwrap().iter().map(|item| item.get(member).unwrap().clone()).collect()
}

fn get_state_path(deployment: &Deployment, coordinator: &str) -> PathBuf {
    let config_file = deployment.get_path(&format!("{coordinator}/coordinator.toml"));
    CoordinatorConfig::load(&config_file).unwrap().secret_key_file.with_extension("state")
}

/// Kills the coordinators, and removes their state files.
fn erase_coordinators(deployment: &mut Deployment) {
    for name in COORDINATORS {
        deployment.kill_server(name);
        let path = get_state_path(deployment, name);
        if path.exists() {
            fs::remove_file(path).unwrap();
        }
    }
}

/// Restarts the coordinators without their state files.
fn restart_coordinators(deployment: &mut Deployment) {
    erase_coordinators(deployment);
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
}

/// Kills each coordinator once it has stored a root of the clinic with `row_count` rows, after a
/// reset if `is_reset`.
fn kill_coordinators_after_store(deployment: &mut Deployment, row_count: u64, is_reset: bool) {
    let format = FileFormat { magic: b"vfq-coordinator-state\n", version: 1 };
    for name in COORDINATORS {
        wait_until("the coordinator has stored the root", || {
            format.read::<StateUpdate>(&get_state_path(deployment, name)).is_ok_and(|update| {
                let state = RegistryState::apply_delta(None, &update.delta).unwrap();
                state.owners().any(|record| {
                    record.row_count() == row_count && (record.reset_count > 0) == is_reset
                })
            })
        });
        deployment.kill_server(name);
    }
}

/// Starts the coordinators, and waits until they listen. They can lack a checkpoint.
fn start_coordinators(deployment: &mut Deployment) {
    for name in COORDINATORS {
        let log_path = deployment.get_path(&format!("{name}.log"));
        fs::remove_file(&log_path).unwrap();
        deployment.start_server(name);
        wait_until("the coordinator listens", || {
            fs::read_to_string(&log_path).unwrap().contains("coordinator is listening")
        });
    }
}

#[test]
fn excludes_an_owner_until_it_has_published_its_lost_rows() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("clinic");
    deployment.replace_lost_majority();
    deployment.recover_network();
    let command = "query --config alice/analyst.toml --format json --min-coverage 0";
    let answer = deployment.repeat_with(command, &[SQL]).parse_json();
    let exclusion = &answer["excluded"][0];
    assert_eq!([&exclusion["reason"], &exclusion["row_count"]], [&json!("no_root"), &json!(2)]);
    deployment.start_server("clinic");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
}

#[test]
fn excludes_no_owner_before_it_could_restart_for_a_new_epoch() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    // The owner's connections close after the epoch has begun, and it never returns.
    deployment.pause_server("clinic");
    let start_time = Instant::now();
    deployment.recover_network();
    deployment.kill_server("clinic");
    let command = "query --config alice/analyst.toml --format json --min-coverage 0";
    let answer = deployment.repeat_with(command, &[SQL]).parse_json();
    assert_eq!(answer["excluded"][0]["reason"], json!("offline"));
    assert!(start_time.elapsed() >= WARM_UP_TIME, "{:?}", start_time.elapsed());
}

#[test]
fn verifies_an_answer_at_a_lost_checkpoint_that_no_coordinator_remembers() {
    let mut deployment = start_with_lagging_node();
    // The lost history must be longer than the log at the replacement of its key set.
    extend_log(&deployment);
    deployment.query_rows("--save answer", SQL);
    deployment.replace_lost_majority();
    restart_coordinators(&mut deployment);
    deployment.recover_network();
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
}

#[test]
fn coordinators_follow_an_epoch_although_no_configured_node_key_is_left() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.rotate_node_key("r0");
    deployment.wait_until_all_nodes_are_current();
    deployment.kill_server("r0");
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.replace_lost_majority();
    deployment.recover_network();
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
}

#[test]
fn keeps_the_end_index_of_a_key_set_that_was_replaced_before_the_epoch() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.query_rows("--save answer", SQL);
    deployment.rotate_node_key("r0");
    let end_index = deployment.read_network().build_trust().key_set_end_indexes[0];
    deployment.recover_network();
    let mut trust = deployment.read_network().build_trust();
    assert_eq!(trust.key_set_end_indexes[0], end_index);
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
    trust.key_set_end_indexes[0] = 1;
    vfq_files::write_toml(&deployment.get_path("short.toml"), &trust).unwrap();
    let output = deployment.run_command("verify --trust short.toml answer");
    output.assert_failure(4, "key set 0 is not valid");
}

#[test]
fn restores_lost_writes_after_the_replacement_of_a_node() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        extend_log(deployment);
        deployment.ingest_text("clinic", "age\n1\n");
        deployment.query_rows("--save answer", SQL);
    });
    replace_missing_node(&mut deployment);
    let report = deployment.recover_network();
    assert!(report.contains("The log has lost checkpoint"), "{report}");
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
}

#[test]
fn verifies_a_lost_checkpoint_after_the_offline_replacement_of_a_node() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        extend_log(deployment);
        deployment.ingest_text("clinic", "age\n1\n");
        deployment.query_rows("--save answer", SQL);
    });
    fs::rename(deployment.get_path("backup.vfq"), deployment.get_path("steward/network.vfq"))
        .unwrap();
    fs::remove_dir_all(deployment.get_path("r2")).unwrap();
    deployment.initialize_party("registry", "r2");
    deployment.run_command(&format!("steward rotate {STEWARD} --offline r2.csv")).assert_success();
    deployment.join_and_start(&["r2"]);
    deployment.recover_network();
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
}

/// Returns a network whose log has the result of `write_logged`, and whose steward's file has that
/// of `write_lost` instead, as if only one node had received the former.
fn start_with_conflicting_log(
    write_lost: impl FnOnce(&mut Deployment),
    write_logged: impl FnOnce(&mut Deployment),
) -> Deployment {
    let mut deployment = start_with_restored_nodes(write_lost);
    let path = deployment.get_path("steward/network.vfq");
    let latest = fs::read(&path).unwrap();
    fs::rename(deployment.get_path("backup.vfq"), &path).unwrap();
    write_logged(&mut deployment);
    // The log must outgrow the checkpoint in the steward's file.
    extend_log(&deployment);
    fs::write(&path, latest).unwrap();
    deployment
}

#[test]
fn restores_an_owner_whose_identifier_the_log_has_given_to_another() {
    let deployment = start_with_conflicting_log(
        |deployment| {
            deployment.enroll_party("owner", "north");
            deployment.join_and_start(&["north"]);
            deployment.ingest_text("north", "age\n1\n");
            deployment.query_rows("", SQL);
        },
        |deployment| deployment.enroll_party("owner", "south"),
    );
    let report = deployment.recover_network();
    assert!(report.contains("Restored: the enrollment of owner \"north\"."), "{report}");
    assert!(report.contains("Lost: the enrollment of owner \"south\""), "{report}");
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
    deployment.repeat_command(&format!("steward enroll {STEWARD} south.csv"));
}

#[test]
fn confirmed_rotation_replaces_an_unconfirmed_revocation() {
    let deployment = start_with_conflicting_log(
        |deployment| {
            deployment.ingest_text("clinic", "age\n1\n");
            deployment.write_roster("clinic", "party rotate-key --dir clinic");
            deployment.repeat_command(&format!("steward rotate {STEWARD} clinic.csv"));
            deployment.kill_server("clinic");
            deployment.join_and_start(&["clinic"]);
        },
        |deployment| drop(deployment.repeat_command(&format!("steward revoke {STEWARD} clinic"))),
    );
    let report = deployment.recover_network();
    assert!(report.contains("Replaced: a revocation of owner \"clinic\""), "{report}");
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
}

#[test]
fn reports_an_update_that_a_revocation_of_the_same_key_replaces() {
    let deployment = start_with_conflicting_log(
        |deployment| {
            deployment.kill_server("c1");
            deployment.forget_ports("c1");
            deployment.enroll_party("coordinator", "c1");
        },
        |deployment| drop(deployment.repeat_command(&format!("steward revoke {STEWARD} c1"))),
    );
    let report = deployment.repeat_command(&format!("steward recover {STEWARD}"));
    assert!(report.contains("Lost: the latest enrollment of coordinator \"c1\""), "{report}");
}

#[test]
fn repeated_revocation_fails_while_the_log_has_another_statement() {
    let revocation = format!("steward revoke {STEWARD} alice");
    let deployment = start_with_conflicting_log(
        |deployment| drop(deployment.repeat_command(&revocation)),
        |deployment| {
            deployment.write_roster("alice", "party rotate-key --dir alice");
            deployment.repeat_command(&format!("steward rotate {STEWARD} alice.csv"));
        },
    );
    wait_until("the steward refuses", || {
        let output = deployment.run_command(&revocation);
        assert_ne!(output.exit_code, Some(0));
        output.stderr.contains("lacks the latest enrollment of \"alice\"")
    });
}

#[test]
fn recovers_after_the_loss_of_a_rotation() {
    let deployment = start_with_restored_nodes(|deployment| {
        deployment.rotate_node_key("r2");
        deployment.repeat_command(&format!("steward revoke {STEWARD} clinic"));
    });
    // The backup has no end index, so it can extend the log beyond that of the lost rotation.
    let path = deployment.get_path("steward/network.vfq");
    let latest = fs::read(&path).unwrap();
    fs::rename(deployment.get_path("backup.vfq"), &path).unwrap();
    extend_log(&deployment);
    fs::write(&path, latest).unwrap();
    let report = deployment.recover_network();
    assert!(report.contains("Restored: the revocation of owner \"clinic\"."), "{report}");
}

#[test]
#[should_panic(expected = "known issue: the last key set of an abandoned history has no end")]
fn known_issue_ends_the_last_key_set_of_an_abandoned_history() {
    let deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.recover_network();
    assert!(
        deployment.read_network().build_trust().key_set_end_indexes[0] < u64::from(u32::MAX),
        "known issue: the last key set of an abandoned history has no end"
    );
}

#[test]
#[should_panic(expected = "known issue: an early replacement ends the lost history")]
fn known_issue_accepts_lost_checkpoints_after_an_early_node_replacement() {
    let mut deployment = start_with_restored_nodes(|_| {});
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    replace_missing_node(&mut deployment);
    deployment.recover_network();
    assert!(
        deployment.read_network().build_trust().key_set_end_indexes[0] > u64::from(u32::MAX),
        "known issue: an early replacement ends the lost history"
    );
}

#[test]
fn saved_reset_does_not_void_a_surviving_root() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("clinic");
    deployment.repeat_command(&format!("owner reset {STEWARD} 0"));
    deployment.start_server("clinic");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
    deployment.kill_server("clinic");
    deployment.replace_lost_majority();
    restart_coordinators(&mut deployment);
    let report = deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "row_count"), [json!(1)]);
    assert!(report.contains("Lost: the reset of owner \"clinic\""), "{report}");
    deployment.start_server("clinic");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
}

/// Starts the clinic, and returns the exit code of a load of one row.
fn load_row_after_start(deployment: &mut Deployment) -> Option<i32> {
    deployment.start_server("clinic");
    fs::write(deployment.get_path("late.csv"), "age\n9\n").unwrap();
    deployment
        .run_command("owner ingest --config clinic/owner.toml --timeout 15 late.csv")
        .exit_code
}

/// Returns a network whose node r0 lacks a reset, after which the stopped clinic has one other row.
fn start_with_unreplicated_reset() -> Deployment {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("clinic");
    fs::remove_dir_all(deployment.get_path("clinic/data")).unwrap();
    deployment.repeat_command(&format!("owner reset {STEWARD} 0"));
    deployment.start_server("clinic");
    deployment.ingest_text("clinic", "age\n3\n");
    deployment.kill_server("clinic");
    deployment
}

#[test]
fn restarted_coordinators_restore_a_reset_that_removed_rows() {
    let mut deployment = start_with_unreplicated_reset();
    kill_coordinators_after_store(&mut deployment, 1, true);
    deployment.replace_lost_majority();
    start_coordinators(&mut deployment);
    let report = deployment.recover_network();
    assert!(report.contains("Restored: the reset and the confirmed row count"), "{report}");
    assert!(!report.contains("different histories"), "{report}");
    deployment.start_server("clinic");
    deployment.ingest_text("clinic", "age\n9\n");
    assert_eq!(deployment.query_rows("", &format!("{SQL} WHERE age > 2")), json!([[2]]));
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
}

#[test]
#[should_panic(expected = "known issue: a lost reset stops its owner")]
fn known_issue_owner_loads_rows_after_the_loss_of_a_reset_that_removed_some() {
    let mut deployment = start_with_unreplicated_reset();
    deployment.replace_lost_majority();
    restart_coordinators(&mut deployment);
    deployment.recover_network();
    let exit_code = load_row_after_start(&mut deployment);
    assert_eq!(exit_code, Some(0), "known issue: a lost reset stops its owner");
}

#[test]
fn restores_a_reset_that_no_coordinator_remembers() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.wait_until_all_nodes_are_current();
    deployment.kill_server("r0");
    deployment.kill_server("clinic");
    deployment.repeat_command(&format!("owner reset {STEWARD} 0"));
    let expected = list_values(&deployment, "owners", "reset_count");
    deployment.replace_lost_majority();
    restart_coordinators(&mut deployment);
    let report = deployment.recover_network();
    assert!(report.contains("Unknown: later lost writes"), "{report}");
    assert_eq!(list_values(&deployment, "owners", "reset_count"), expected);
}

#[test]
fn restores_upgrades_and_retirements_that_no_coordinator_remembers() {
    let mut deployment = Deployment::start(FormatVersion::V2);
    deployment.repeat_command("owner announce --config clinic/owner.toml flag --type boolean");
    for (command, argument, expected) in [
        ("steward upgrade", "", "Restored: the upgrade to format version 3."),
        ("view retire", "0", "Restored: the retirement of standing view 0."),
        ("steward retire", "flag", "Restored: the retirement of attribute flag."),
    ] {
        deployment.wait_until_all_nodes_are_current();
        deployment.kill_server("r0");
        deployment.repeat_command(&format!("{command} {STEWARD} {argument}"));
        deployment.replace_lost_majority();
        COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
        let report = deployment.recover_network();
        assert!(report.contains(expected), "{report}");
        deployment.join_and_start(&COORDINATORS);
    }
}

#[test]
fn second_disaster_keeps_the_exclusion_of_an_epoch_that_no_coordinator_has_seen() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("clinic");
    deployment.replace_lost_majority();
    // The coordinators know the key of no other node.
    deployment.kill_server("r0");
    deployment.recover_network();
    deployment.replace_lost_majority();
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "status"), [json!("no_root")]);
}

/// Returns a network in which no node has an intact block with its first root and the writes of `prepare`.
fn recover_with_damaged_block(prepare: impl FnOnce(&mut Deployment)) -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    prepare(&mut deployment);
    extend_log(&deployment);
    deployment.wait_until_all_nodes_are_current();
    // A restart compacts raft.wal, from which the blocks would be rebuilt.
    deployment.kill_server("r0");
    deployment.start_server("r0");
    deployment.wait_until_ready("r0");
    NODES[1..].iter().for_each(|name| deployment.pause_server(name));
    deployment.kill_server("r0");
    for entry in fs::read_dir(deployment.get_path("r0/data")).unwrap() {
        let path = entry.unwrap().path();
        if path.extension().is_some_and(|extension| extension == "blocks") {
            let mut bytes = fs::read(&path).unwrap();
            bytes.iter_mut().take(512).for_each(|byte| *byte = 0);
            fs::write(path, bytes).unwrap();
        }
    }
    deployment.replace_lost_majority();
    deployment.recover_network();
    deployment
}

#[test]
fn recovers_although_the_block_of_the_saved_checkpoint_is_damaged() {
    let deployment = recover_with_damaged_block(|deployment| {
        deployment.repeat_command(&format!("steward upgrade {STEWARD}"));
        deployment.ingest_text("clinic", "age\n2\n");
    });
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
}

#[test]
fn owner_loads_rows_although_the_block_of_its_root_is_damaged() {
    let mut deployment = recover_with_damaged_block(|deployment| deployment.kill_server("clinic"));
    deployment.start_server("clinic");
    deployment.ingest_text("clinic", "age\n9\n");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
}

#[test]
fn views_and_resets_on_a_shortened_log_keep_the_saved_retirement() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.repeat_command("owner announce --config clinic/owner.toml flag --type boolean");
        deployment.kill_server("clinic");
        deployment.repeat_command(&format!("steward retire {STEWARD} flag"));
    });
    restart_coordinators(&mut deployment);
    extend_log(&deployment);
    for command in ["view retire", "owner reset"] {
        let output = deployment.run_until_available(&format!("{command} {STEWARD} 0"));
        output.assert_failure(4, "the log lacks checkpoint");
    }
    let report = deployment.recover_network();
    assert!(report.contains("Restored: the retirement of attribute flag."), "{report}");
}

#[test]
fn steward_that_reaches_only_coordinators_keeps_a_saved_root_that_the_log_has_lost() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.ingest_text("clinic", "age\n1\n");
        wait_until("the state is saved", || {
            deployment.repeat_command(&format!("steward upgrade {STEWARD}"));
            deployment.get_path("steward/state.vfq").exists()
        });
        deployment.kill_server("clinic");
        fs::remove_dir_all(deployment.get_path("clinic/data")).unwrap();
    });
    restart_coordinators(&mut deployment);
    deployment.start_server("clinic");
    deployment.ingest_text("clinic", "age\n2\n3\n");
    // The nodes do not restart, so they do not listen on the addresses in the steward's file.
    for name in NODES {
        deployment.forget_ports(name);
        deployment.initialize_party("registry", name);
    }
    deployment.repeat_command(&format!("steward rotate {STEWARD} --offline r0.csv r1.csv r2.csv"));
    let read_state_file = || fs::read(deployment.get_path("steward/state.vfq")).unwrap();
    let expected = read_state_file();
    let output = deployment.run_until_available(&format!("view retire {STEWARD} 0"));
    assert!(read_state_file() == expected, "state.vfq was replaced");
    output.assert_failure(4, "the log lacks checkpoint");
}

#[test]
fn restores_the_histories_of_two_disasters() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.ingest_text("clinic", "age\n1\n");
        deployment.repeat_command("owner announce --config clinic/owner.toml flag --type boolean");
        deployment.kill_server("clinic");
        deployment.repeat_command(&format!("steward retire {STEWARD} flag"));
    });
    restart_coordinators(&mut deployment);
    replace_missing_node(&mut deployment);
    deployment.join_and_start(&["r2"]);
    extend_log(&deployment);
    deployment.wait_until_all_nodes_are_current();
    deployment.kill_server("r0");
    // The coordinators seal this command's nonce in a checkpoint that r0 lacks.
    list_values(&deployment, "owners", "status");
    deployment.replace_lost_majority();
    let report = deployment.recover_network();
    assert!(report.contains("Restored: the retirement of attribute flag."), "{report}");
    assert!(report.contains("different histories"), "{report}");
    assert_eq!(list_values(&deployment, "owners", "status"), [json!("no_root")]);
}

#[test]
fn reports_unknown_losses_if_a_coordinator_is_silent() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("c1");
    list_values(&deployment, "owners", "status");
    deployment.replace_lost_majority();
    let report = deployment.recover_network();
    assert!(report.contains("which a coordinator holds"), "{report}");
    assert!(report.contains("Unknown: later lost writes"), "{report}");
}

#[test]
fn retirement_on_a_shortened_log_keeps_the_saved_reset() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.kill_server("clinic");
        deployment.repeat_command(&format!("owner reset {STEWARD} 0"));
    });
    restart_coordinators(&mut deployment);
    deployment.start_server("clinic");
    deployment.repeat_command("owner announce --config clinic/owner.toml flag --type boolean");
    let output = deployment.run_until_available(&format!("steward retire {STEWARD} flag"));
    output.assert_failure(4, "the log lacks checkpoint");
    deployment.recover_network();
    assert_ne!(list_values(&deployment, "owners", "reset_count"), [json!(0)]);
}

/// Waits until each coordinator reports that it is not ready before `steward recover`.
fn wait_until_recovery_is_required(deployment: &Deployment) {
    for name in COORDINATORS {
        wait_until("the readiness probe names `steward recover`", || {
            let command = format!("ready --timeout 0 --config {name}/coordinator.toml");
            let output = deployment.run_command(&command);
            output.exit_code == Some(5) && output.stderr.contains("vfq steward recover")
        });
    }
}

#[test]
fn restarted_coordinators_relay_no_announcement_or_steward_action_before_the_restoration() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.enroll_party("owner", "other");
    deployment.ingest_text("clinic", "age\n1\n2\n");
    deployment.pause_server("clinic");
    lose_node_writes(&mut deployment, |deployment| {
        deployment.join_and_start(&["other"]);
        deployment.ingest_text("other", "age\n1\n");
        deployment.kill_server("other");
        kill_coordinators_after_store(deployment, 1, false);
    });
    start_coordinators(&mut deployment);
    deployment.resume_server("clinic");
    let list_catalog = || {
        [("view list", "view_id"), ("attributes", "name")]
            .map(|(command, member)| list_values(&deployment, command, member))
    };
    let expected = list_catalog();
    let commands = [
        "owner announce --config clinic/owner.toml flag --type boolean --timeout 5".to_owned(),
        format!("view retire {STEWARD} 0"),
    ];
    for (command, refusal) in commands.iter().zip(["cannot announce flag", "no receipt"]) {
        wait_until("the refusal names `steward recover`", || {
            let output = deployment.run_command(command);
            assert!(list_catalog() == expected, "`{command}` has changed the catalog");
            output.stderr.contains(refusal) && output.stderr.contains("vfq steward recover")
        });
    }
    deployment.repeat_command(&format!("steward revoke {STEWARD} c1"));
    deployment.kill_server("c1");
    deployment.recover_network();
    commands.iter().for_each(|command| drop(deployment.repeat_command(command)));
}

/// Returns a network whose log has lost the revocation of bob, and whose coordinators were
/// stopped before it.
fn start_with_stale_state_files() -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.enroll_party("analyst", "bob");
    deployment.ingest_text("clinic", "age\n1\n");
    kill_coordinators_after_store(&mut deployment, 1, false);
    lose_node_writes(&mut deployment, |deployment| {
        deployment.repeat_command(&format!("steward revoke {STEWARD} bob"));
    });
    deployment
}

#[test]
fn coordinators_that_await_an_epoch_serve_no_revoked_analyst() {
    let mut deployment = start_with_stale_state_files();
    COORDINATORS.iter().for_each(|name| deployment.start_server_with(name, &["--await-epoch"]));
    wait_until_recovery_is_required(&deployment);
    let command = "query --config bob/analyst.toml --min-coverage 0 --timeout 5";
    assert_eq!(deployment.run_with(command, &[SQL]).exit_code, Some(5));
    deployment.recover_network();
    COORDINATORS.iter().for_each(|name| deployment.wait_until_ready(name));
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));

    erase_coordinators(&mut deployment);
    let output =
        deployment.run_command("coordinator run --config c0/coordinator.toml --await-epoch");
    output.assert_failure(2, "needs a valid state file");
}

#[test]
#[should_panic(expected = "known issue: a stale coordinator serves a revoked analyst")]
fn known_issue_stale_coordinator_serves_no_analyst_whose_revocation_is_lost() {
    let mut deployment = start_with_stale_state_files();
    start_coordinators(&mut deployment);
    let mut exit_code = None;
    wait_until("the coordinators answer", || {
        exit_code = deployment
            .run_with("query --config bob/analyst.toml --min-coverage 0", &[SQL])
            .exit_code;
        matches!(exit_code, Some(0 | 1))
    });
    assert!(exit_code != Some(0), "known issue: a stale coordinator serves a revoked analyst");
}

#[test]
fn restarted_coordinators_confirm_no_load_before_the_restoration() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.ingest_text("clinic", "age\n1\n");
        deployment.kill_server("clinic");
        fs::remove_dir_all(deployment.get_path("clinic/data")).unwrap();
        kill_coordinators_after_store(deployment, 1, false);
    });
    start_coordinators(&mut deployment);
    wait_until_recovery_is_required(&deployment);
    assert_ne!(load_row_after_start(&mut deployment), Some(0));
    let command = "query --config alice/analyst.toml --min-coverage 0 --timeout 5";
    assert_ne!(deployment.run_with(command, &[SQL]).exit_code, Some(0));
    deployment.recover_network();
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.ingest_text("clinic", "age\n9\n");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
}

#[test]
fn coordinators_keep_a_lost_root_through_restarts_on_a_shortened_log() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.ingest_text("clinic", "age\n1\n");
        deployment.kill_server("clinic");
        kill_coordinators_after_store(deployment, 1, false);
    });
    // The shortened log outgrows the stored checkpoint, so only a proof shows the loss.
    extend_log(&deployment);
    start_coordinators(&mut deployment);
    wait_until("c0 reports the loss", || {
        fs::read_to_string(deployment.get_path("c0.log")).unwrap().contains("has lost checkpoint")
    });
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    start_coordinators(&mut deployment);
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "status"), [json!("no_root")]);
    deployment.start_server("clinic");
    deployment.ingest_text("clinic", "age\n2\n");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
    kill_coordinators_after_store(&mut deployment, 2, false);
}

#[test]
#[should_panic(expected = "known issue: a root is lost if every coordinator is erased")]
fn known_issue_excludes_an_owner_whose_lost_root_no_coordinator_remembers() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("clinic");
    deployment.replace_lost_majority();
    restart_coordinators(&mut deployment);
    deployment.recover_network();
    assert!(
        list_values(&deployment, "owners", "status") == [json!("no_root")],
        "known issue: a root is lost if every coordinator is erased"
    );
}
