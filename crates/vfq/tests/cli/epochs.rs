//! `vfq steward recover` under further faults. `lost_writes.rs` covers the kinds of writes.

use serde_json::json;
use vfq_core::format_version::FormatVersion;

use crate::deployment::{COORDINATORS, Deployment, STEWARD};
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

fn restart_coordinators(deployment: &mut Deployment) {
    for name in COORDINATORS {
        deployment.kill_server(name);
        deployment.start_server(name);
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
fn verifies_an_answer_at_a_lost_checkpoint_that_no_coordinator_remembers() {
    let mut deployment = start_with_lagging_node();
    // The lost history must be longer than the log at the replacement of its key set.
    let mut roster = "role,name,public_key\n".to_owned();
    for index in 0..1_000 {
        let key = vfq_replica::testing::derive_key("new", index).public_key();
        roster += &format!("analyst,party {index},{key}\n");
    }
    std::fs::write(deployment.get_path("many.csv"), roster).unwrap();
    deployment.repeat_command(&format!("steward enroll {STEWARD} many.csv"));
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
#[should_panic(expected = "known issue: a reset is lost if every coordinator restarts")]
fn known_issue_restores_a_reset_that_no_coordinator_remembers() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("clinic");
    deployment.repeat_command(&format!("owner reset {STEWARD} 0"));
    deployment.replace_lost_majority();
    restart_coordinators(&mut deployment);
    deployment.recover_network();
    let mut reset_count = None;
    wait_until("the owners are listed", || {
        let output = deployment.run_command("owners --config alice/analyst.toml --format json");
        reset_count =
            (output.exit_code == Some(0)).then(|| output.parse_json()[0]["reset_count"].take());
        reset_count.is_some()
    });
    assert!(
        reset_count == Some(json!(1)),
        "known issue: a reset is lost if every coordinator restarts"
    );
}
