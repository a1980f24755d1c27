//! `vfq steward recover` under further faults. `lost_writes.rs` covers the kinds of writes, and
//! `coordinator_state.rs` and `steward_state.rs` the files from which it restores them.

use std::fs;
use std::time::Instant;

use serde_json::json;
use vfq_coordinator::limits::WARM_UP_TIME;
use vfq_core::format_version::FormatVersion;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::{
    SQL, extend_log, list_values, replace_missing_node, restart_coordinators,
    start_with_lagging_node, start_with_restored_nodes,
};
use crate::harness::wait_until;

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
fn reports_unknown_losses_if_a_coordinator_is_silent() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("c1");
    list_values(&deployment, "owners", "status");
    deployment.replace_lost_majority();
    let report = deployment.recover_network();
    assert!(report.contains("which a coordinator holds"), "{report}");
    assert!(report.contains("Unknown: later lost writes"), "{report}");
}
