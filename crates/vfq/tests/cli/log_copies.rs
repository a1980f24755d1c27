//! The copies of the log: what they keep through a disaster, and what happens without them.

use std::fs;

use serde_json::json;
use vfq_core::checkpoint::Checkpoint;
use vfq_core::entry::Write;
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::Signed;
use vfq_files::read_secret_key;
use vfq_monitor::{HttpSource, LogSource};
use vfq_net::Link;

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::disaster::{
    SQL, back_up_nodes, erase_nodes, extend_log, get_copy_directory, get_query_exit_code,
    list_values, restart_coordinators, restore_nodes, start_fork, start_with_lagging_node,
    start_with_restored_nodes, wait_until_recovery_is_required,
};
use crate::harness::wait_until;

fn replay_log(deployment: &Deployment) {
    for url in deployment.format_log_urls().split(' ') {
        deployment.repeat_command(&format!("monitor --trust alice/trust.toml {url}"));
    }
}

#[test]
fn rebuilds_the_whole_log_after_every_node_has_lost_its_disk() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.query_rows("--save first", SQL);
    extend_log(&deployment);
    deployment.ingest_text("clinic", "age\n2\n");
    deployment.query_rows("--save last", SQL);
    erase_nodes(&mut deployment);
    wait_until_recovery_is_required(&deployment, "r0");
    // The command waits for coordinators that are starting.
    restart_coordinators(&mut deployment);
    let output = deployment.run_command(&format!("steward recover {STEWARD}"));
    let report = &output.assert_success().stdout;
    assert!(report.contains("from the copy of coordinator"), "{report}");

    // The session's checkpoint is in the copy, so it needs no `join`.
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
    deployment.ingest_text("clinic", "age\n3\n");
    deployment.query_rows("--save next", SQL);
    for _ in 0..2 {
        for name in ["first", "last", "next"] {
            deployment
                .run_command(&format!("verify --trust alice/trust.toml {name}"))
                .assert_success();
        }
        deployment.join_network("alice").assert_success();
    }
    replay_log(&deployment);
}

#[test]
fn nodes_that_all_reboot_on_old_disks_sign_no_fork() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    back_up_nodes(&mut deployment, &NODES);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.kill_server("clinic");
    restore_nodes(&mut deployment, &NODES);
    NODES.iter().for_each(|name| wait_until_recovery_is_required(&deployment, name));
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "row_count"), [json!(1)]);
}

#[test]
fn old_disks_wait_for_the_only_coordinator_with_a_later_copy() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.kill_server("c1");
    deployment.ingest_text("clinic", "age\n1\n");
    back_up_nodes(&mut deployment, &NODES);
    deployment.ingest_text("clinic", "age\n2\n");
    ["clinic", "c0"].iter().for_each(|name| deployment.kill_server(name));
    restore_nodes(&mut deployment, &NODES);
    deployment.start_server("c1");
    NODES.iter().for_each(|name| wait_until_recovery_is_required(&deployment, name));
    deployment.start_server("c0");
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "row_count"), [json!(2)]);
}

#[test]
fn refuses_if_the_only_copy_of_a_write_is_damaged_or_deleted() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.kill_server("c1");
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.ingest_text("clinic", "age\n2\n");
    ["clinic", "c0"].iter().for_each(|name| deployment.kill_server(name));
    erase_nodes(&mut deployment);
    deployment.start_server("c1");
    let path = get_copy_directory(&deployment, "c0").join("copy.wal");
    let intact = fs::read(&path).unwrap();
    let flip_bit = |offset: usize| {
        let mut bytes = intact.clone();
        bytes[offset] ^= 1;
        bytes
    };
    let damaged = [100, intact.len() * 2 / 3].map(flip_bit);
    let truncated = [0, intact.len() * 2 / 3].map(|length| intact[..length].to_vec());
    for bytes in damaged.into_iter().chain(truncated) {
        fs::write(&path, bytes).unwrap();
        deployment.start_server("c0");
        let output = deployment.run_command(&format!("steward recover {STEWARD}"));
        output.assert_failure(5, "coordinators [\"c0\"] have sent no copy");
        deployment.kill_server("c0");
    }
    fs::write(&path, intact).unwrap();
    deployment.start_server("c0");
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "row_count"), [json!(2)]);
}

#[test]
fn refuses_a_longer_fork_that_lacks_the_copy_of_the_steward() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    back_up_nodes(&mut deployment, &NODES);
    deployment.repeat_command(&format!("steward revoke {STEWARD} clinic"));
    let source = HttpSource::new(&deployment.get_log_url("r0"));
    let read_size = || {
        let note = source.read_file("checkpoint").ok()?;
        Some(Checkpoint::parse_note(str::from_utf8(&note).unwrap()).unwrap().size)
    };
    deployment.wait_until_all_nodes_are_current();
    let lost_size = read_size().unwrap();
    restore_nodes(&mut deployment, &NODES);
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    wait_until("the fork outgrows the steward's copy", || read_size() > Some(lost_size));
    list_values(&deployment, "owners", "status");
    // A write through a coordinator must not replace the evidence.
    let output = deployment.run_until_available(&format!("pin create {STEWARD} study"));
    assert!(output.stderr.contains("only the servers hold"), "{}", output.stderr);
    let output = deployment.run_until_available(&format!("steward recover {STEWARD}"));
    output.assert_failure(4, "is of a fork that lacks the steward's checkpoint");

    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    deployment.repeat_command(&format!("steward recover {STEWARD} --accept-loss"));
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    deployment.join_network("alice").assert_success();
    assert_eq!(list_values(&deployment, "owners", "status"), [json!("revoked")]);
}

#[test]
fn prefers_a_copy_to_a_longer_log_that_old_disks_have_signed_unnoticed() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    back_up_nodes(&mut deployment, &NODES);
    let steward_files = ["network.vfq", "log-copy.vfq"].map(|name| {
        let path = deployment.get_path("steward").join(name);
        (fs::read(&path).unwrap(), path)
    });
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.query_rows("--save answer", SQL);
    deployment.kill_server("clinic");
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    start_fork(&mut deployment);
    // This lengthens the other history, and the steward's old files hide who has done it.
    extend_log(&deployment);
    steward_files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap());

    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    for name in COORDINATORS {
        wait_until("the coordinator refuses the log", || {
            let log = fs::read_to_string(deployment.get_path(&format!("{name}.log"))).unwrap();
            log.contains("the steward must run `vfq steward recover`")
        });
    }
    let command = "query --config alice/analyst.toml --min-coverage 0 --timeout 2";
    deployment.run_with(command, &[SQL]).assert_exit_code(5);
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "row_count"), [json!(1)]);
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
    replay_log(&deployment);
}

#[test]
fn coordinator_relays_no_receipt_of_a_fork_that_is_shorter_than_its_copy() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    back_up_nodes(&mut deployment, &NODES);
    extend_log(&deployment);
    list_values(&deployment, "owners", "status");
    COORDINATORS.iter().for_each(|name| deployment.pause_server(name));
    start_fork(&mut deployment);
    let runtime = tokio::runtime::Runtime::new().unwrap();
    let _context = runtime.enter();
    COORDINATORS.iter().for_each(|name| deployment.resume_server(name));

    let network = deployment.read_network();
    let key = read_secret_key(&deployment.get_path("steward/secret.key")).unwrap();
    let mut enrollment = network.genesis.body.members[1].body.clone();
    enrollment.sequence += 1;
    let write = Write::EnrollMember(Signed::sign(enrollment, network.id(), &key));
    let link = Link::new(network.membership.list_coordinators().remove(0), key, Default::default());
    wait_until("the coordinator withholds the receipt", || {
        let error = runtime.block_on(link.submit(write.clone())).unwrap_err();
        error.to_string().contains("not in the coordinator's copy")
    });
}

#[test]
fn keeps_a_root_that_no_running_process_remembers() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("clinic");
    deployment.replace_lost_majority();
    restart_coordinators(&mut deployment);
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "row_count"), [json!(2)]);
    deployment.start_server("clinic");
    assert_eq!(deployment.query_rows("", SQL), json!([[2]]));
}

#[test]
fn owner_loads_rows_after_the_loss_of_a_reset_that_removed_some() {
    let mut deployment = start_with_lagging_node();
    deployment.kill_server("clinic");
    fs::remove_dir_all(deployment.get_path("clinic/data")).unwrap();
    deployment.repeat_command(&format!("owner reset {STEWARD} 0"));
    deployment.start_server("clinic");
    deployment.ingest_text("clinic", "age\n3\n");
    deployment.run_command("owner accept-backup --config clinic/owner.toml").assert_success();
    deployment.kill_server("clinic");
    deployment.replace_lost_majority();
    restart_coordinators(&mut deployment);
    deployment.recover_network();
    deployment.start_server("clinic");
    deployment.ingest_text("clinic", "age\n9\n");
    assert_eq!(deployment.query_rows("", "SELECT SUM(age) FROM records"), json!([[12]]));
}

#[test]
fn stale_coordinator_serves_no_analyst_whose_revocation_is_lost() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.enroll_party("analyst", "bob");
        deployment.ingest_text("clinic", "age\n1\n");
        COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
        deployment.repeat_command(&format!("steward revoke {STEWARD} bob"));
    });
    COORDINATORS.iter().for_each(|name| deployment.start_server(name));
    wait_until_recovery_is_required(&deployment, "r0");
    let command = "query --config bob/analyst.toml --min-coverage 0 --timeout 2";
    deployment.run_with(command, &[SQL]).assert_exit_code(5);
    let report = deployment.recover_network();
    assert!(report.contains("from the copy of the steward"), "{report}");
    assert_eq!(get_query_exit_code(&deployment, "bob"), Some(1));
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
}

#[test]
fn load_before_the_recovery_does_not_stop_a_restored_owner() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.kill_server("c1");
        deployment.ingest_text("clinic", "age\n1\n");
        ["clinic", "c0"].iter().for_each(|name| deployment.kill_server(name));
        fs::remove_dir_all(deployment.get_path("clinic/data")).unwrap();
    });
    // Only the coordinator that lacks the root runs.
    ["c1", "clinic"].iter().for_each(|name| deployment.start_server(name));
    fs::write(deployment.get_path("late.csv"), "age\n9\n").unwrap();
    let output =
        deployment.run_command("owner ingest --config clinic/owner.toml --timeout 3 late.csv");
    assert_ne!(output.exit_code, Some(0));
    let output = deployment.run_command(&format!("steward recover {STEWARD}"));
    output.assert_failure(5, "coordinators [\"c0\"] have sent no copy");

    deployment.start_server("c0");
    deployment.recover_network();
    assert_eq!(list_values(&deployment, "owners", "row_count"), [json!(1)]);
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.ingest_text("clinic", "age\n9\n");
    assert_eq!(deployment.query_rows("", "SELECT SUM(age) FROM records"), json!([[10]]));
}

#[test]
fn intact_owner_needs_no_reset_after_two_disasters() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    for age in 1..=2 {
        deployment.ingest_text("clinic", &format!("age\n{age}\n"));
        erase_nodes(&mut deployment);
        restart_coordinators(&mut deployment);
        assert!(deployment.recover_network().contains(&format!("Started epoch {age} ")));
    }
    deployment.ingest_text("clinic", "age\n3\n");
    assert_eq!(deployment.query_rows("", SQL), json!([[3]]));
    assert_eq!(list_values(&deployment, "owners", "reset_count"), [json!(0)]);
    replay_log(&deployment);
}

#[test]
fn new_copy_fetches_the_earlier_log_and_suffices_alone() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    extend_log(&deployment);
    // One copy is deleted under its running coordinator, and the other coordinator is lost.
    let directory = get_copy_directory(&deployment, "c0");
    deployment.kill_server("c1");
    wait_until("the copy is deleted", || fs::remove_dir_all(&directory).is_ok());
    deployment.ingest_text("clinic", "age\n1\n");
    wait_until("the copy has the first blocks", || {
        ["entries", "offsets", "tiles-0"].iter().all(|stream| {
            let [copied, original] = [directory.clone(), deployment.get_path("r0/data")]
                .map(|path| fs::read(path.join(format!("{stream}-000000.blocks"))));
            copied.is_ok_and(|copied| original.is_ok_and(|original| copied == original))
        })
    });
    erase_nodes(&mut deployment);
    deployment.repeat_command(&format!("steward recover {STEWARD} --accept-loss"));
    deployment.join_network("alice").assert_success();
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
    replay_log(&deployment);
}

#[test]
fn coordinator_whose_disk_fails_confirms_no_write() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.kill_server("c1");
    // Permissions do not bind root, but no directory can be created in place of a file.
    let directory = get_copy_directory(&deployment, "c0");
    wait_until("a file replaces the copy", || {
        fs::remove_dir_all(&directory).and_then(|()| fs::write(&directory, "")).is_ok()
    });
    wait_until("the readiness probe names the copy", || {
        let output = deployment.run_command("ready --timeout 0 --config c0/coordinator.toml");
        output.stderr.contains("cannot store the copy of the log")
    });
    fs::write(deployment.get_path("rows.csv"), "age\n1\n").unwrap();
    let output =
        deployment.run_command("owner ingest --config clinic/owner.toml --timeout 3 rows.csv");
    assert_ne!(output.exit_code, Some(0));
    deployment.start_server("c1");
    deployment.ingest_text("clinic", "age\n1\n");
    fs::remove_file(&directory).unwrap();
    deployment.wait_until_ready("c0");
}

#[test]
fn continues_without_any_copy_only_if_the_steward_accepts_the_loss() {
    let mut deployment = start_with_restored_nodes(|deployment| {
        deployment.ingest_text("clinic", "age\n1\n");
        extend_log(deployment);
        deployment.repeat_command(&format!("steward revoke {STEWARD} alice"));
    });
    fs::remove_file(deployment.get_path("steward/log-copy.vfq")).unwrap();
    for name in COORDINATORS {
        deployment.kill_server(name);
        fs::remove_dir_all(get_copy_directory(&deployment, name)).unwrap();
        deployment.start_server(name);
    }
    let command = format!("steward recover {STEWARD}");
    wait_until("the steward refuses", || {
        deployment
            .run_command(&command)
            .assert_exit_code(5)
            .stderr
            .contains(r#"coordinators ["c0", "c1"] have sent no copy"#)
    });
    let report = deployment.repeat_command(&format!("{command} --accept-loss"));
    assert!(report.contains("Lost: the revocation of analyst \"alice\""), "{report}");
    deployment.repeat_command(&format!("steward revoke {STEWARD} alice"));

    // The node that has the abandoned history follows the epoch by itself.
    deployment.start_server("r2");
    deployment.wait_until_ready("r2");
    deployment.enroll_party("analyst", "bob");
    let url = deployment.format_log_urls().split(' ').next_back().unwrap().to_owned();
    deployment.repeat_command(&format!("monitor --trust bob/trust.toml {url}"));
}
