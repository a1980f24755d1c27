//! The coordinators' `secret.state` in a disaster: what it restores, and what they refuse until then.

use std::fs;

use serde_json::json;
use vfq_core::format_version::FormatVersion;
use vfq_core::state::RegistryState;
use vfq_core::sync::StateUpdate;
use vfq_files::FileFormat;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::{
    SQL, erase_coordinators, extend_log, get_state_path, list_values, load_row_after_start,
    lose_node_writes, restart_coordinators, restore_two_nodes, start_with_lagging_node,
    start_with_restored_nodes,
};
use crate::harness::wait_until;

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
/// stopped before it and before `write_kept`.
fn start_with_stale_state_files(write_kept: impl FnOnce(&mut Deployment)) -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.enroll_party("analyst", "bob");
    deployment.ingest_text("clinic", "age\n1\n");
    kill_coordinators_after_store(&mut deployment, 1, false);
    write_kept(&mut deployment);
    lose_node_writes(&mut deployment, |deployment| {
        deployment.repeat_command(&format!("steward revoke {STEWARD} bob"));
    });
    deployment
}

/// Repeats the query `sql` of bob until its error names `--await-epoch`. None may get an answer.
fn wait_until_query_names_the_option(deployment: &Deployment, sql: &str) {
    wait_until("the query's error names --await-epoch", || {
        let output =
            deployment.run_with("query --config bob/analyst.toml --min-coverage 0", &[sql]);
        output.assert_exit_code(5).stderr.contains("--await-epoch")
    });
}

#[test]
fn coordinators_that_await_an_epoch_serve_no_revoked_analyst() {
    let mut deployment = start_with_stale_state_files(|_| {});
    COORDINATORS.iter().for_each(|name| deployment.start_server_with(name, &["--await-epoch"]));
    wait_until_recovery_is_required(&deployment);
    // A view answers the first statement, and a round the second.
    for sql in [SQL, "SELECT SUM(age) FROM records WHERE dispense_amount > 3"] {
        wait_until_query_names_the_option(&deployment, sql);
    }
    deployment.recover_network();
    COORDINATORS.iter().for_each(|name| deployment.wait_until_ready(name));
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));

    erase_coordinators(&mut deployment);
    fs::write(get_state_path(&deployment, "c1"), "damaged").unwrap();
    for name in COORDINATORS {
        let command = format!("coordinator run --config {name}/coordinator.toml --await-epoch");
        deployment.run_command(&command).assert_failure(2, "needs a valid state file");
    }
}

#[test]
fn coordinators_take_no_earlier_recovery_for_the_awaited_epoch() {
    let mut deployment = start_with_stale_state_files(|deployment| {
        deployment.recover_network();
        deployment.join_network("bob").assert_success();
    });
    COORDINATORS.iter().for_each(|name| deployment.start_server_with(name, &["--await-epoch"]));
    wait_until_query_names_the_option(&deployment, SQL);
    wait_until_recovery_is_required(&deployment);

    // c1 misses the recovery, so it cannot tell the new epoch from an earlier one.
    deployment.kill_server("c1");
    deployment.recover_network();
    deployment.wait_until_ready("c0");
    deployment.start_server_with("c1", &["--await-epoch"]);
    wait_until("the readiness probe names the restart", || {
        let output = deployment.run_command("ready --timeout 0 --config c1/coordinator.toml");
        output.assert_exit_code(5).stderr.contains("restart the coordinator without the option")
    });
    deployment.kill_server("c1");
    deployment.start_server("c1");
    deployment.wait_until_ready("c1");
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
    let output = deployment.run_with("query --config bob/analyst.toml --min-coverage 0", &[SQL]);
    output.assert_failure(1, "not enrolled");
}

#[test]
fn coordinator_awaits_an_epoch_after_it_has_followed_an_abandoned_history() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.enroll_party("analyst", "bob");
    deployment.ingest_text("clinic", "age\n1\n");
    kill_coordinators_after_store(&mut deployment, 1, false);
    restore_two_nodes(&mut deployment, |deployment| {
        deployment.enroll_party("analyst", "carol");
        deployment.wait_until_all_nodes_are_current();
        deployment.pause_server("r2");
    });
    deployment.recover_network();
    deployment.join_network("bob").assert_success();
    // Only r2 is reachable at first, and it has the history that the epoch has abandoned.
    NODES[..2].iter().for_each(|name| deployment.pause_server(name));
    deployment.resume_server("r2");
    deployment.start_server_with("c0", &["--await-epoch"]);
    wait_until("c0 follows r2", || {
        let output = deployment.run_command("ready --timeout 0 --config c0/coordinator.toml");
        ["has yet to compare", "checkpoint arrived"].iter().any(|text| output.stderr.contains(text))
    });
    deployment.kill_server("r2");
    NODES[..2].iter().for_each(|name| deployment.resume_server(name));
    wait_until_query_names_the_option(&deployment, SQL);
}

#[test]
#[should_panic(expected = "known issue: a stale coordinator serves a revoked analyst")]
fn known_issue_stale_coordinator_serves_no_analyst_whose_revocation_is_lost() {
    let mut deployment = start_with_stale_state_files(|_| {});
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
