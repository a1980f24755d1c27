//! A steward that continues from an old backup of its directory.

use std::fs;

use serde_json::json;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::encoding::decode;
use vfq_core::format_version::FormatVersion;
use vfq_core::keys::Signed;
use vfq_monitor::{HttpSource, LogSource};

use crate::deployment::{COORDINATORS, Deployment, NODES, STEWARD};
use crate::harness::{Output, wait_until};

const SQL: &str = "SELECT COUNT(*) FROM records";

/// Returns a function that restores the steward's current files.
fn back_up_steward(deployment: &Deployment) -> impl Fn() + use<> {
    let files =
        ["network.vfq", "joined.vfq", "trust.toml", "steward.toml", "log-copy.vfq"].map(|name| {
            let path = deployment.get_path("steward").join(name);
            (fs::read(&path).unwrap(), path)
        });
    move || files.iter().for_each(|(bytes, path)| fs::write(path, bytes).unwrap())
}

fn replace_all_coordinators(deployment: &mut Deployment) {
    deployment.enroll_party("coordinator", "c2");
    deployment.join_and_start(&["c2"]);
    for name in COORDINATORS {
        deployment.repeat_command(&format!("steward revoke {STEWARD} {name}"));
        deployment.kill_server(name);
    }
}

/// Rotates the key of each of `names` twice, upgrades the network, and repeats its first rotation from an earlier backup.
fn repeat_old_rotations(deployment: &mut Deployment, names: &[&str]) -> Vec<Output> {
    let restore_backup = back_up_steward(deployment);
    for name in names {
        for roster in [format!("{name}-replaced"), format!("{name}-current")] {
            deployment.write_roster(&roster, &format!("party rotate-key --dir {name}"));
            deployment.repeat_command(&format!("steward rotate {STEWARD} {roster}.csv"));
            deployment.join_network(name).assert_success();
            if NODES.contains(name) {
                deployment.kill_server(name);
                deployment.join_and_start(&[name]);
            }
        }
    }
    deployment.repeat_command(&format!("steward upgrade {STEWARD}"));
    restore_backup();
    let commands = names.iter().map(|name| format!("steward rotate {STEWARD} {name}-replaced.csv"));
    commands.map(|command| deployment.run_until_available(&command)).collect()
}

/// Returns a network in epoch 1, whose steward has restored a backup from the abandoned history.
fn start_with_backup_before_epoch() -> Deployment {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    deployment.wait_until_all_nodes_are_current();
    deployment.kill_server("r0");
    deployment.ingest_text("clinic", "age\n1\n");
    deployment.enroll_party("analyst", "bob");
    let restore_backup = back_up_steward(&deployment);
    deployment.query_rows("--save answer", SQL);
    deployment.replace_lost_majority();
    deployment.recover_network();
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
    restore_backup();
    deployment
}

#[test]
fn keeps_an_epoch_and_its_saved_answers_while_a_new_node_leads() {
    let mut deployment = start_with_backup_before_epoch();
    deployment.kill_server("r0");
    deployment.ingest_text("clinic", "age\n2\n");
    deployment.start_server("r0");
    deployment.repeat_command(&format!("steward revoke {STEWARD} bob"));
    assert_eq!(deployment.read_network().build_trust().epoch, 1);
    deployment.join_network("alice").assert_success();
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
}

#[test]
fn recovers_from_a_second_disaster() {
    let mut deployment = start_with_backup_before_epoch();
    deployment.wait_until_all_nodes_are_current();
    deployment.replace_lost_majority();
    assert!(deployment.recover_network().contains("Started epoch 2 "));
    assert_eq!(deployment.query_rows("", SQL), json!([[1]]));
    deployment.run_command("verify --trust alice/trust.toml answer").assert_success();
}

#[test]
fn party_refuses_a_file_that_undoes_an_epoch() {
    let mut deployment = start_with_backup_before_epoch();
    for name in ["c0", "c1", "r2"] {
        deployment.kill_server(name);
    }
    fs::remove_dir_all(deployment.get_path("r2")).unwrap();
    deployment.initialize_party("registry", "r2");
    deployment.run_command(&format!("steward rotate {STEWARD} --offline r2.csv")).assert_success();
    deployment.join_network("alice").assert_failure(2, "would undo registry key set 2");
}

#[test]
fn does_not_revert_the_address_of_a_node() {
    for (command, has_new_key) in [("rotate", true), ("enroll", false)] {
        let mut deployment = Deployment::start(FormatVersion::CURRENT);
        let restore_backup = back_up_steward(&deployment);
        deployment.kill_server("r2");
        if has_new_key {
            fs::remove_dir_all(deployment.get_path("r2")).unwrap();
        }
        deployment.forget_ports("r2");
        deployment.initialize_party("registry", "r2");
        deployment.repeat_command(&format!("steward {command} {STEWARD} r2.csv"));
        let list_nodes = || {
            let membership = deployment.read_network().membership;
            Vec::from_iter(membership.iter().take(NODES.len()).map(|node| node.party.clone()))
        };
        let expected = list_nodes();

        restore_backup();
        wait_until("the steward refuses", || {
            let output = deployment.run_command(&format!("steward revoke {STEWARD} alice"));
            assert_ne!(output.exit_code, Some(0));
            output.stderr.contains("registry node \"r2\" has moved")
        });
        deployment.repeat_command(&format!("steward rotate {STEWARD} r2.csv"));
        deployment.repeat_command(&format!("steward revoke {STEWARD} alice"));
        assert_eq!(list_nodes(), expected);
    }
}

#[test]
fn recovers_with_a_backup_that_lacks_every_coordinator() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let restore_backup = back_up_steward(&deployment);
    replace_all_coordinators(&mut deployment);
    deployment.enroll_party("analyst", "bob");
    deployment.wait_until_all_nodes_are_current();
    deployment.kill_server("r0");
    deployment.repeat_command(&format!("steward revoke {STEWARD} alice"));
    // This waits for a checkpoint that c2 has, and that follows the revocation.
    deployment.repeat_command("owners --config bob/analyst.toml");
    restore_backup();
    deployment.replace_lost_majority();
    deployment.repeat_command(&format!("steward recover {STEWARD}"));
    let membership = deployment.read_network().membership;
    assert!(membership.iter().any(|known| known.party.name == "alice" && known.is_revoked));
}

#[test]
fn latest_network_file_updates_the_coordinators_and_the_epoch_of_a_backup() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let restore_backup = back_up_steward(&deployment);
    replace_all_coordinators(&mut deployment);
    deployment.repeat_command(&format!("steward recover {STEWARD}"));
    let network_file = deployment.get_path("steward/network.vfq");
    let published = fs::read(&network_file).unwrap();

    // The backup of an earlier program has no `joined.vfq`.
    for (command, argument, has_joined_file) in
        [("owner reset", "0", true), ("owner reset", "0", false), ("steward revoke", "alice", true)]
    {
        restore_backup();
        fs::write(&network_file, &published).unwrap();
        if !has_joined_file {
            fs::remove_file(deployment.get_path("steward/joined.vfq")).unwrap();
        }
        deployment.repeat_with(&format!("{command} {STEWARD}"), &[argument]).assert_success();
        deployment.repeat_command(&format!("owners {STEWARD}"));
    }
}

#[test]
fn servers_refuse_a_file_that_undoes_an_offline_move() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let restore_backup = back_up_steward(&deployment);
    deployment.kill_server("r2");
    deployment.forget_ports("r2");
    deployment.initialize_party("registry", "r2");
    deployment.run_command(&format!("steward rotate {STEWARD} --offline r2.csv")).assert_success();
    let servers = ["r0", "r2", "c0"];
    for name in servers {
        deployment.join_network(name).assert_success();
    }
    restore_backup();
    deployment.repeat_command(&format!("steward revoke {STEWARD} alice"));
    for name in servers {
        deployment.join_network(name).assert_failure(2, "would undo registry key set 1");
    }
    deployment.join_network("clinic").assert_success();
    deployment.repeat_command(&format!("steward rotate {STEWARD} r2.csv"));
    for name in servers {
        deployment.join_network(name).assert_success();
    }
}

#[test]
fn servers_accept_an_offline_move_after_a_backup_that_lacks_rotations() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let restore_backup = back_up_steward(&deployment);
    (0..2).for_each(|_| deployment.rotate_node_key("r2"));
    restore_backup();
    deployment.repeat_command(&format!("steward revoke {STEWARD} alice"));
    deployment.kill_server("r2");
    deployment.forget_ports("r2");
    deployment.initialize_party("registry", "r2");
    deployment.run_command(&format!("steward rotate {STEWARD} --offline r2.csv")).assert_success();
    deployment.join_network("r2").assert_success();
}

#[test]
fn does_not_revert_an_offline_move_of_a_node() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let restore_backup = back_up_steward(&deployment);
    deployment.kill_server("r2");
    deployment.forget_ports("r2");
    deployment.initialize_party("registry", "r2");
    deployment.run_command(&format!("steward rotate {STEWARD} --offline r2.csv")).assert_success();
    // No machine knows of the move until the node has started.
    deployment.join_network("r2").assert_success();
    deployment.start_server("r2");
    restore_backup();
    let source = HttpSource::new(&deployment.get_log_url("r0"));
    wait_until("the nodes have logged the move", || {
        let key_set =
            source.read_file("key-set").map(|bytes| decode::<Signed<RegistryKeySet>>(&bytes));
        key_set.is_ok_and(|key_set| key_set.unwrap().body.sequence == 1)
    });
    let output = deployment.run_until_available(&format!("steward revoke {STEWARD} alice"));
    output.assert_failure(2, "registry node \"r2\" has moved");
}

#[test]
fn old_backup_does_not_admit_a_replaced_key_again() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    for output in repeat_old_rotations(&mut deployment, &["alice", "clinic", "c1", "r2"]) {
        output.assert_failure(2, "the public key belongs or belonged to");
    }
}

#[test]
fn old_backup_admits_no_key_that_was_replaced_before_the_upgrade() {
    let outputs = repeat_old_rotations(&mut Deployment::start(FormatVersion::V2), &["alice"]);
    outputs[0].assert_failure(2, "the public key belongs or belonged to");
}

#[test]
fn resets_and_sets_quotas_although_its_files_cannot_be_written() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    // Permissions do not bind root, but no file can replace a directory.
    for path in ["joined.vfq", "log-copy.vfq"].map(|name| deployment.get_path("steward").join(name))
    {
        fs::remove_file(&path).and_then(|()| fs::create_dir(&path)).unwrap();
    }
    let quota_command = format!("steward set-retraction-quota {STEWARD} 0 --default");
    for command in [&format!("owner reset {STEWARD} 0"), &quota_command] {
        deployment.run_until_available(command).assert_success();
    }
    COORDINATORS.iter().for_each(|name| deployment.kill_server(name));
    deployment.run_command(&quota_command).assert_failure(5, "no copy of the log has it");
}

#[test]
fn logs_the_last_of_several_offline_moves() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    for name in NODES {
        deployment.kill_server(name);
        deployment.forget_ports(name);
        deployment.initialize_party("registry", name);
        let command = format!("steward rotate {STEWARD} --offline {name}.csv");
        deployment.run_command(&command).assert_success();
    }
    deployment.join_and_start(&NODES);
    deployment.repeat_command(&format!("steward revoke {STEWARD} alice"));
    assert_eq!(deployment.read_network().build_trust().key_set_end_indexes.len(), NODES.len());
}

#[test]
fn repeated_retirement_keeps_an_attribute_that_was_announced_again() {
    let deployment = Deployment::start(FormatVersion::CURRENT);
    let wait_for_attribute = |kind: &str| {
        wait_until("the attribute is listed", || {
            let output = deployment.run_command("attributes --config alice/analyst.toml");
            output.stdout.lines().any(|line| line.contains("flag") && line.contains(kind))
        })
    };
    let announce_attribute = |kind: &str, flags: &str| {
        deployment.repeat_command(&format!(
            "owner announce --config clinic/owner.toml flag --type {kind} {flags}"
        ));
        wait_for_attribute(kind);
    };
    let build_command = |name: &str| format!("steward retire {STEWARD} {name}");
    announce_attribute("integer", "--min 0 --max 9");
    deployment.repeat_command(&build_command("flag"));
    announce_attribute("boolean", "");

    let selector = format!("flag:{}", BASE_ATTRIBUTE_COUNT + 1);
    wait_until("the steward refuses", || {
        let output = deployment.run_command(&build_command("flag"));
        assert_ne!(output.exit_code, Some(0));
        output.exit_code == Some(2) && output.stderr.contains(&selector)
    });
    wait_for_attribute("boolean");
    deployment.repeat_command(&build_command(&selector));
    assert!(deployment.repeat_command(&build_command("flag")).contains("Retired 0"));
    announce_attribute("integer", "--min 0 --max 99");
    assert!(deployment.repeat_command(&build_command(&selector)).contains("Retired 0"));
}

#[test]
fn rotation_trusts_the_key_of_a_node_that_the_backup_has_never_seen() {
    let mut deployment = Deployment::start(FormatVersion::CURRENT);
    let restore_backup = back_up_steward(&deployment);
    deployment.enroll_party("registry", "r3");
    let key = deployment.read_network().key_set().body.get_node(3).unwrap().key.public_key;
    deployment.repeat_command(&format!("steward revoke {STEWARD} r3"));
    restore_backup();
    deployment.repeat_command(&format!("steward rotate-key {STEWARD}"));
    assert!(deployment.read_network().build_trust().registry_keys.contains(&key));
}
