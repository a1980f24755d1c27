//! `vfq steward rotate-key`, with the steward's key and with recovery keys.

use std::fs;
use std::sync::atomic::{AtomicBool, Ordering};

use serde_json::json;
use vfq_core::format_version::FormatVersion;
use vfq_files::fixtures::copy_directory;
use vfq_replica::testing::derive_key;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::SQL;
use crate::harness::{TestCluster, wait_until};

const RECOVERY_FLAGS: &str = "--recovery-key offline/0.key --recovery-key offline/2.key";

/// Returns a network that was upgraded, and then got recovery keys. `thief` is a copy of the steward's
/// directory, and `answer` is from before the first rotation.
fn start_with_stolen_key() -> Deployment {
    let deployment = Deployment::start(FormatVersion::V3);
    let keys = [0, 1, 2].map(|index| {
        deployment.repeat_command(&format!("steward create-recovery-key offline/{index}.key"))
    });
    let keys = keys.each_ref().map(|key| key.trim()).join(",");
    let command = format!("steward rotate-key {STEWARD} --set-recovery-keys {keys} --threshold");
    deployment.run_until_available(&format!("{command} 2")).assert_failure(2, "steward upgrade");
    deployment.repeat_command(&format!("steward upgrade {STEWARD}"));
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.query_rows("--save answer", SQL);
    fs::copy(deployment.get_path("alice/trust.toml"), deployment.get_path("first.toml")).unwrap();
    deployment.run_until_available(&format!("{command} 4")).assert_failure(2, "threshold from 1");
    assert!(deployment.repeat_command(&format!("{command} 2")).contains("Any 2 of 3"));
    deployment.run_command(&format!("{command} 1")).assert_failure(2, "but 2 must sign");
    copy_directory(&deployment.get_path("steward"), &deployment.get_path("thief"));
    deployment
}

fn assert_history_verifies(deployment: &Deployment, row_count: u64) {
    assert_eq!(deployment.query_rows("--save later", SQL), json!([[row_count]]));
    for trust in ["first.toml", "steward/trust.toml"] {
        for answer in ["answer", "later"] {
            deployment.run_command(&format!("verify --trust {trust} {answer}")).assert_success();
        }
        let urls = deployment.format_log_urls();
        deployment.repeat_command(&format!("monitor --trust {trust} {urls}"));
    }
}

#[test]
fn recovery_keys_replace_a_lost_key_that_a_thief_has_rotated() {
    let mut deployment = start_with_stolen_key();
    let thief = "--config thief/steward.toml";
    deployment.repeat_command(&format!("steward rotate-key {thief}"));
    deployment.initialize_party("analyst", "mallory");
    deployment.repeat_command(&format!("steward enroll {thief} mallory.csv"));

    // Only the published network file is left.
    fs::rename(deployment.get_path("steward"), deployment.get_path("lost")).unwrap();
    fs::create_dir(deployment.get_path("steward")).unwrap();
    fs::copy(deployment.get_path("lost/network.vfq"), deployment.get_path("steward/network.vfq"))
        .unwrap();
    let command = format!("steward rotate-key {STEWARD}");
    let output = deployment.run_command(&format!(
        "{command} --recovery-key offline/0.key --recovery-key offline/0.key"
    ));
    output.assert_failure(2, "1 of the current recovery keys");
    deployment.repeat_command(&format!("{command} {RECOVERY_FLAGS}"));
    deployment.repeat_command(&format!("steward revoke {STEWARD} mallory"));
    deployment.enroll_party("analyst", "bob");
    deployment.join_network("alice").assert_success();
    let output = deployment.run_command("party join --dir alice thief/network.vfq");
    output.assert_failure(2, "has been replaced");

    // After a restart, the servers know the key from their data alone.
    deployment.wait_until_all_nodes_are_current();
    for name in NODES.iter().chain(&COORDINATORS) {
        deployment.kill_server(name);
        deployment.start_server(name);
    }
    deployment.ingest_text("clinic", "age\n2\n");
    std::thread::scope(|scope| {
        for command in [
            "steward revoke alice",
            "steward recover --accept-loss",
            "steward rotate-key",
            "pin create a",
        ] {
            let deployment = &deployment;
            scope.spawn(move || {
                let output = deployment.run_command(&format!("{command} {thief}"));
                assert!(matches!(output.exit_code, Some(1 | 5)), "{command}: {output:?}");
            });
        }
    });
    assert!(deployment.recover_network().contains("Started epoch 1 "));
    assert_history_verifies(&deployment, 2);
    deployment.repeat_with("query --config bob/analyst.toml", &[SQL]).assert_success();
    let log = deployment.repeat_command("owner queries --config clinic/owner.toml");
    assert!(log.contains("alice") && log.contains("bob"), "{log}");
}

#[test]
fn recovery_keys_regain_a_registry_that_a_thief_has_stopped() {
    let mut deployment = start_with_stolen_key();
    let thief = "--config thief/steward.toml";
    deployment.repeat_command(&format!("steward rotate-key {thief}"));
    deployment.repeat_command(&format!("steward recover {thief}"));
    deployment.repeat_command(&format!("steward revoke {thief} r2"));
    deployment.ingest_text("clinic", "age\n2\n");
    // The thief gives r1 its own key, and r0 accepts that file.
    let node = deployment.read_network().membership.iter().nth(1).unwrap().party.clone();
    let row = fs::read_to_string(deployment.get_path("r1.csv")).unwrap();
    let row =
        row.replace(&node.public_key.to_string(), &derive_key("thief", 0).public_key().to_string());
    fs::write(deployment.get_path("thief.csv"), row).unwrap();
    deployment.repeat_command(&format!("steward rotate {thief} --offline thief.csv"));
    deployment.run_command("party join --dir r0 thief/network.vfq").assert_success();
    deployment.kill_server("r0");
    deployment.start_server("r0");

    deployment.repeat_command(&format!("steward rotate-key {STEWARD} --offline {RECOVERY_FLAGS}"));
    for name in NODES.iter().chain(&COORDINATORS) {
        deployment.kill_server(name);
        deployment.join_network(name).assert_success();
        deployment.start_server(name);
    }
    assert!(deployment.recover_network().contains("Started epoch 2 "));
    deployment.enroll_party("analyst", "bob");
    assert_history_verifies(&deployment, 2);
    deployment.run_command("party join --dir r0 thief/network.vfq").assert_failure(2, "replaced");
}

#[test]
fn rotations_fail_no_query_and_an_interrupted_one_completes() {
    let cluster = TestCluster::start("--owners 6 --registry-nodes 3 --update-rate 20 --period 1");
    let run_steward =
        |command: &str| cluster.run_command(&format!("{command} --config DIR/steward.toml"));
    let read_files = |names: &[&str]| {
        Vec::from_iter(
            names
                .iter()
                .map(|name| (cluster.get_path(name), fs::read(cluster.get_path(name)).unwrap())),
        )
    };
    run_steward("pin create before").assert_success();
    let is_finished = AtomicBool::new(false);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            wait_until("the rotations have ended", || {
                cluster.run_query(&["--min-coverage", "0"], SQL).assert_success();
                is_finished.load(Ordering::Relaxed)
            })
        });
        // These are the files after a crash that follows the logging, or the network file.
        let first = read_files(&[
            "steward.toml",
            "keys/steward.key",
            "network.vfq",
            "joined.vfq",
            "trust.toml",
        ]);
        let expected = run_steward("steward rotate-key").assert_success().stdout.clone();
        assert!(!fs::exists(cluster.get_path("keys/steward.key")).unwrap());
        for file_count in [first.len(), 2] {
            for (path, bytes) in &first[..file_count] {
                vfq_files::write_atomically(path.as_ref(), bytes).unwrap();
            }
            if file_count == 2 {
                run_steward("steward list").assert_failure(2, "repeat an interrupted");
            }
            assert_eq!(run_steward("steward rotate-key").assert_success().stdout, expected);
        }
        cluster.run_cluster_command("add-owner clinic").assert_success();
        assert!(
            run_steward("steward rotate-key").assert_success().stdout.contains("steward.3.key")
        );
        is_finished.store(true, Ordering::Relaxed);
    });
    cluster.run_cluster_command("down").assert_success();
    cluster.run_cluster_command("up").assert_success();
    run_steward("pin create after").assert_success();
    cluster.run_query(&["--pin", "before"], SQL).assert_success();
    let pending = cluster.get_path("pending");
    cluster.run_query(&["--save-pending", &pending], SQL).assert_success();
    cluster
        .run_command("finalize --config DIR/analyst.toml --timeout 120 DIR/pending")
        .assert_success();
    cluster.run_command("verify --trust DIR/trust.toml DIR/pending").assert_success();
}
