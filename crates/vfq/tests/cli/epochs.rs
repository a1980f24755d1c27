//! The key sets, origins and sessions of a new epoch. `lost_writes.rs` covers the kinds of writes,
//! and `log_copies.rs` the copies from which an epoch continues.

use std::fs;
use std::time::Instant;

use serde_json::{Value, json};
use vfq_coordinator::limits::WARM_UP_TIME;
use vfq_core::checkpoint::Checkpoint;
use vfq_core::format_version::FormatVersion;
use vfq_monitor::{HttpSource, LogSource};

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::{
    SQL, back_up_nodes, extend_log, list_values, restart_coordinators, start_fork,
    start_with_lagging_node, start_with_restored_nodes,
};
use crate::harness::wait_until;

#[test]
fn gives_each_epoch_its_own_origin_and_ends_the_key_set_before_it() {
    let deployment = Deployment::start(FormatVersion::CURRENT);
    let source = HttpSource::new(&deployment.get_log_url("r0"));
    for (number, origin) in [(1, "vfq.test/log/epoch-1"), (2, "vfq.test/log/epoch-2")] {
        let report = deployment.recover_network();
        let end_index = deployment.read_network().build_trust().key_set_end_indexes[number - 1];
        assert!(report.contains(&format!("epoch {number} at tree size {end_index},")), "{report}");
        wait_until("r0 serves the epoch", || {
            source.read_file("checkpoint").is_ok_and(|note| {
                Checkpoint::parse_note(str::from_utf8(&note).unwrap()).unwrap().origin == origin
            })
        });
    }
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
    // An answer from no owner is refused.
    let mut output = None;
    wait_until("the query ends", || {
        output.insert(deployment.run_with(command, &[SQL])).exit_code != Some(5)
    });
    let refusal: Value = serde_json::from_str(&output.unwrap().assert_exit_code(3).stdout).unwrap();
    assert_eq!(refusal["excluded"][0]["reason"], json!("offline"));
    assert!(start_time.elapsed() >= WARM_UP_TIME, "{:?}", start_time.elapsed());
}

#[test]
fn verifies_an_answer_at_a_checkpoint_that_the_nodes_have_lost() {
    let mut deployment = start_with_lagging_node();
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
fn verifies_a_lost_checkpoint_after_the_offline_replacement_of_a_node() {
    let mut steward_files = Vec::new();
    let mut deployment = start_with_restored_nodes(|deployment| {
        for path in
            ["steward/network.vfq", "steward/log-copy.vfq"].map(|path| deployment.get_path(path))
        {
            steward_files.push((fs::read(&path).unwrap(), path));
        }
        extend_log(deployment);
        deployment.ingest_text("clinic", "age\n1\n");
        deployment.query_rows("--save answer", SQL);
    });
    steward_files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    fs::remove_dir_all(deployment.get_path("r2")).unwrap();
    deployment.initialize_party("registry", "r2");
    deployment.run_command(&format!("steward rotate {STEWARD} --offline r2.csv")).assert_success();
    deployment.join_network("r2").assert_success();
    deployment.start_server("r2");
    deployment.recover_network();
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
}

#[test]
fn accepts_lost_checkpoints_after_an_early_node_replacement() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    back_up_nodes(&mut deployment, &NODES);
    let steward_files = ["network.vfq", "log-copy.vfq"].map(|name| {
        let path = deployment.get_path("steward").join(name);
        (fs::read(&path).unwrap(), path)
    });
    extend_log(&deployment);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.query_rows("--save answer", SQL);
    // Nothing tells the nodes or the steward of the loss, so the key set ends at a small size.
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    steward_files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());
    start_fork(&mut deployment);
    deployment.rotate_node_key("r2");
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    deployment.recover_network();
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
}

#[test]
fn steward_changes_nothing_in_a_log_that_has_lost_its_revocation() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    back_up_nodes(&mut deployment, &NODES);
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    extend_log(&deployment);
    deployment.repeat_command(&format!("steward revoke {STEWARD} clinic"));
    start_fork(&mut deployment);
    for command in ["revoke", "retire"] {
        let output = deployment.run_until_available(&format!("steward {command} {STEWARD} clinic"));
        output.assert_failure(4, "run `vfq steward recover`");
    }
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "status"), [json!("revoked")]);
}

#[test]
fn recovers_after_the_loss_of_a_rotation() {
    let deployment = start_with_restored_nodes(|deployment| {
        deployment.rotate_node_key("r2");
        deployment.repeat_command(&format!("steward revoke {STEWARD} clinic"));
    });
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "status"), [json!("revoked")]);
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
