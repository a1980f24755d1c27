//! The steward's `state.vfq` in a disaster: what it restores, and which commands must keep it.

use std::fs;

use serde_json::json;
use vfq_core::format_version::FormatVersion;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::{
    SQL, extend_log, list_values, replace_missing_node, restart_coordinators,
    start_with_lagging_node, start_with_restored_nodes,
};
use crate::harness::wait_until;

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
