//! Fault sequences that must have one particular outcome.

use raft::eraftpb::{Message, MessageType};
use vfq_core::keys::Signed;
use vfq_replica::testing::derive_key;

use super::checker::Violation;
use super::cluster::Cluster;
use super::faults::WRITE_FAULTS;
use super::host::{Effects, Host};
use crate::NodeRole;
use crate::node::message::{PeerMessage, RaftMessage};
use crate::storage::memory_disk::Files;
use crate::storage::wal::WAL_FILE_NAME;

pub(super) fn wait_for_problem(
    cluster: &mut Cluster,
    index: usize,
    expected: &'static str,
) -> Result<(), Violation> {
    cluster.wait_until(expected, |cluster| {
        let status = cluster.hosts[index].node.as_ref().unwrap().get_status();
        status.role == NodeRole::NeedsOperator && status.problem.unwrap().contains(expected)
    })
}

#[test]
fn old_backup_waits_for_the_nodes_with_the_newest_entries() -> Result<(), Violation> {
    let mut cluster = Cluster::start(1, 5)?;
    cluster.hide_newest_entries()?;
    cluster.run_for(500)?;
    let size = cluster.checker.get_latest_size();
    cluster.run_for(20_000)?;
    assert_eq!(cluster.checker.get_latest_size(), size);
    cluster.check_after_faults()
}

#[test]
fn minority_neither_serves_nor_accepts_disaster_recovery() -> Result<(), Violation> {
    let mut cluster = Cluster::start(3, 5)?;
    cluster.restart_after_power_loss(&[2, 3, 4].into());
    assert!(matches!(cluster.wait_for_service(), Err(Violation::NoProgress { .. })));
    assert!(!cluster.start_epoch(&[0, 1], None)?);
    cluster.check_after_faults()
}

#[test]
fn marks_reveal_that_every_disk_is_empty() -> Result<(), Violation> {
    let mut cluster = Cluster::start(4, 3)?;
    let originals: Vec<_> = cluster.hosts.iter().map(|host| host.disk.copy_files()).collect();
    let restart_on_disks = |cluster: &mut Cluster, disks: Vec<Files>| {
        for (index, files) in disks.into_iter().enumerate() {
            cluster.kill_node(index);
            cluster.hosts[index].disk.restore_files(files);
            cluster.start_node(index);
        }
    };
    restart_on_disks(&mut cluster, vec![Files::new(); 3]);
    wait_for_problem(&mut cluster, 0, "has lost entries")?;
    restart_on_disks(&mut cluster, originals);
    cluster.check_after_faults()
}

#[test]
fn survives_power_loss_on_all_nodes_at_each_disk_write() -> Result<(), Violation> {
    for node_count in [1, 3] {
        let mut cluster = Cluster::start(5, node_count)?;
        for schedule in
            (0..96).flat_map(|write_count| WRITE_FAULTS.map(|fault| (write_count, fault)))
        {
            cluster.hosts.iter().for_each(|host| *host.write_fault.0.lock() = Some(schedule));
            cluster.wait_until("failed write", |cluster| {
                cluster.hosts.iter().any(|host| host.get_role() == Some(NodeRole::StorageFailed))
            })?;
            (0..node_count).for_each(|index| cluster.cut_power(index));
            cluster.end_faults();
        }
        cluster.check_after_faults()?;
    }
    Ok(())
}

#[test]
fn follower_catches_up_from_the_archive_after_compaction() -> Result<(), Violation> {
    let mut cluster = Cluster::start(6, 3)?;
    let leader = cluster.find_leader().unwrap();
    let follower = (leader + 1) % 3;
    cluster.isolate_nodes(&[follower]);
    cluster.run_for(60_000)?;
    let files = cluster.hosts[leader].disk.copy_files();
    assert!(files[WAL_FILE_NAME].len() * 5 < files["entries-000000.blocks"].len());
    cluster.event_counts.clear();
    cluster.end_faults();

    // The first snapshot is lost in transit.
    while !cluster.event_counts.contains_key("snapshot") {
        cluster.run_for(1)?;
        assert!(cluster.network.now_ms < 70_000, "the leader sends no snapshot");
    }
    cluster.kill_node(follower);
    cluster.run_for(100)?;
    cluster.check_after_faults()?;
    assert!(cluster.event_counts["snapshot"] > 1 && cluster.event_counts["block transfer"] > 0);
    Ok(())
}

#[test]
fn elects_a_leader_within_a_second_of_silence() -> Result<(), Violation> {
    let mut cluster = Cluster::start(7, 5)?;
    let leader = cluster.find_leader().unwrap();
    cluster.hosts[leader].node = None;
    cluster.run_for(1_000)?;
    assert!(cluster.find_leader().is_some());
    Ok(())
}

#[test]
fn only_the_steward_can_replace_the_key_of_a_running_leader() -> Result<(), Violation> {
    let mut cluster = Cluster::start(8, 3)?;
    let leader = cluster.find_leader().unwrap();
    let new_key = derive_key("replacement", 0).public_key();
    let mut key_set = cluster.genesis.body.key_set.body.clone();
    (key_set.sequence, key_set.keys[leader].public_key) = (1, new_key);
    for (role, is_replaced) in [("replacement", false), ("steward", true)] {
        let signed =
            Signed::sign(key_set.clone(), cluster.genesis.body.network(), &derive_key(role, 0));
        let follower = (leader + 1) % 3;
        cluster.step_node(follower, |node, effects| {
            node.handle_message(new_key, PeerMessage::KeySet(signed), effects)
        })?;
        cluster.run_for(5_000)?;
        let checkpoint = cluster.hosts[follower].latest_log.as_ref().unwrap().get_checkpoint();
        assert_eq!(checkpoint.key_set.body == key_set, is_replaced);
        assert_eq!(cluster.find_leader() != Some(leader), is_replaced);
    }
    Ok(())
}

#[test]
fn recovered_node_refuses_to_vote_in_the_term_that_it_adopted() -> Result<(), Violation> {
    let mut cluster = Cluster::start(9, 3)?;
    cluster.restart_after_power_loss(&[].into());
    // Only node 0 reaches all others, so only it leaves recovery, and it knows no leader.
    cluster.network.blocked_links = [(1, 2), (2, 1)].into();
    cluster.wait_until("recovery", |cluster| {
        cluster.hosts[0].get_role() == Some(NodeRole::Follower)
    })?;

    let [Host { node: Some(node), .. }, candidate, _] = &mut cluster.hosts[..] else {
        unreachable!()
    };
    let term = node.get_status().term;
    let request = Message {
        msg_type: MessageType::MsgRequestVote,
        term,
        log_term: term,
        index: 1_000,
        ..Message::default()
    };
    let mut effects = Effects::default();
    node.handle_message(
        candidate.key.public_key(),
        PeerMessage::Raft(RaftMessage::from_library(request).unwrap()),
        &mut effects,
    );
    node.flush(&mut effects);
    let Some((1, PeerMessage::Raft(response))) = effects.messages.pop() else {
        panic!("node 0 does not answer")
    };
    assert!(response.into_library().unwrap().reject);
    Ok(())
}

#[test]
fn followers_acknowledge_each_batch_once() -> Result<(), Violation> {
    let mut cluster = Cluster::start(1, 5)?;
    cluster.workload = None;
    cluster.run_for(2_000)?;
    let get_counts = |cluster: &Cluster| {
        (cluster.checker.get_latest_size(), cluster.network.append_response_count)
    };
    let (start_size, start_count) = get_counts(&cluster);
    cluster.run_for(20_000)?;
    let (size, count) = get_counts(&cluster);
    // Each batch is one seal. A heartbeat that overtakes a response causes another one.
    let (batch_count, response_count) = (size - start_size, count - start_count);
    assert!(response_count < 6 * batch_count, "{response_count} for {batch_count} batches");
    Ok(())
}
