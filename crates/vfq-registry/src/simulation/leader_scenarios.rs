//! Scenarios in which a fault must, or must not, move the leadership.

use raft::eraftpb::{Message, MessageType};
use tokio::sync::oneshot;
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::keys::PublicKey;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Asker, Lane, RoundId};
use vfq_replica::testing::derive_key;

use super::checker::Violation;
use super::cluster::Cluster;
use super::host::Effects;
use crate::log_copy::CopyRequest;
use crate::node::message::{PeerMessage, RaftMessage};
use crate::node::sequencer::AuthenticatedWrite;
use crate::rounds::{AuthenticatedRequest, ClassifiedScan};
use crate::{NodeRole, WriteFault};

/// Starts five nodes. Node 0 leads, and has the shortest election timeout.
fn start_cluster() -> Result<Cluster, Violation> {
    let mut cluster = Cluster::start(21, 5)?;
    while let Some(leader @ 1..) = cluster.find_leader() {
        cluster.kill_node(leader);
        cluster.wait_for_service()?;
        cluster.check_after_faults()?;
    }
    Ok(cluster)
}

fn get_term(cluster: &Cluster) -> u64 {
    cluster
        .hosts
        .iter()
        .flat_map(|host| &host.node)
        .map(|node| node.get_status().term)
        .max()
        .unwrap()
}

#[test]
fn leader_whose_disk_has_failed_leaves_the_next_term_to_another_node() -> Result<(), Violation> {
    let mut cluster = start_cluster()?;
    cluster.workload = None;
    cluster.run_for(500)?;
    // Without its last append, no other node has a longer log.
    cluster.isolate_nodes(&[0]);
    cluster.kill_node(0);
    *cluster.hosts[0].write_fault.0.lock() = Some((0, WriteFault::NotPersisted));
    cluster.start_node(0);
    assert_eq!(cluster.hosts[0].get_role(), Some(NodeRole::StorageFailed));
    cluster.network.blocked_links = (0..25).map(|link| (link / 5, link % 5)).collect();
    cluster.run_for(490)?;
    *cluster.hosts[0].write_fault.0.lock() = None;
    cluster
        .wait_until("reload", |cluster| cluster.hosts[0].get_role() == Some(NodeRole::Follower))?;
    cluster.end_faults();
    cluster.run_for(3_000)?;
    assert!(matches!(cluster.find_leader(), Some(1..)));
    Ok(())
}

#[test]
fn leadership_moves_to_a_node_that_clients_reach() -> Result<(), Violation> {
    for first_reachable in 0..3 {
        let mut cluster = start_cluster()?;
        let first_term = get_term(&cluster);
        for _ in 0..80 {
            for index in first_reachable..5 {
                cluster.step_node(index, |node, _| {
                    let _ = node.submit_nonce_root(PublicKey([1; 32]), Hash::ZERO);
                })?;
            }
            cluster.run_for(100)?;
        }
        assert!(cluster.find_leader() >= Some(first_reachable));
        assert!(get_term(&cluster) <= first_term + first_reachable as u64);
    }
    Ok(())
}

#[test]
fn slow_leader_steps_down_once() -> Result<(), Violation> {
    let mut cluster = start_cluster()?;
    let term = get_term(&cluster);
    // The delay rises too slowly for an election timeout.
    for delay_ms in [150, 350] {
        cluster.network.slow_sender = Some((0, delay_ms));
        cluster.run_for(2_000)?;
        assert_eq!(get_term(&cluster), term);
    }
    cluster.run_for(3_000)?;
    assert!(matches!(cluster.find_leader(), Some(1..)));
    cluster.run_for(90_000)?;
    assert_eq!(get_term(&cluster), term + 1);
    Ok(())
}

/// For `duration_ms`, the first `complaint_count` of two coordinators find the leader slow. Their
/// reports reach only its followers.
fn complain_about_leader(
    cluster: &mut Cluster,
    complaint_count: u32,
    duration_ms: u64,
) -> Result<(), Violation> {
    for _ in 0..duration_ms / 200 {
        let leader = cluster.find_leader();
        for (coordinator, index) in (0..10).map(|pair| (pair / 5, pair as usize % 5)) {
            let slow_node_indexes =
                Vec::from_iter(leader.filter(|_| coordinator < complaint_count));
            if !slow_node_indexes.contains(&index) {
                let report = CopyRequest::Report {
                    copy_end: (0, 0),
                    checkpoint: None,
                    is_copy_stated: false,
                    is_copy_complete: false,
                    slow_node_indexes,
                };
                cluster.send_copy_request(
                    index,
                    &derive_key("coordinator", coordinator),
                    report,
                )?;
            }
        }
        cluster.run_for(200)?;
    }
    Ok(())
}

#[test]
fn leader_behind_slow_links_steps_down_for_most_coordinators_only() -> Result<(), Violation> {
    let mut cluster = start_cluster()?;
    let term = get_term(&cluster);
    complain_about_leader(&mut cluster, 0, 1_000)?;
    complain_about_leader(&mut cluster, 1, 10_000)?;
    assert_eq!(get_term(&cluster), term);
    for step_down_count in 1..=2 {
        complain_about_leader(&mut cluster, 2, 200)?;
        complain_about_leader(&mut cluster, 0, 25_000)?;
        assert_eq!(get_term(&cluster), term + step_down_count);
    }
    Ok(())
}

#[test]
fn load_that_slows_every_leader_moves_the_role_once_in_two_minutes() -> Result<(), Violation> {
    let mut cluster = start_cluster()?;
    let term = get_term(&cluster);
    cluster.workload = None;
    complain_about_leader(&mut cluster, 2, 200_000)?;
    assert_eq!(get_term(&cluster), term + 2);
    Ok(())
}

#[test]
fn keeps_one_leader_if_round_trips_exceed_the_base_timeout() -> Result<(), Violation> {
    for delay_ms in [300, 600] {
        let mut cluster = start_cluster()?;
        (cluster.workload, cluster.network.min_delay_ms) = (None, delay_ms);
        cluster.kill_node(0);
        cluster.run_for(10_000)?;
        let (term, size) = (get_term(&cluster), cluster.checker.get_latest_size());
        cluster.run_for(60_000)?;
        assert_eq!(get_term(&cluster), term);
        assert!(cluster.checker.get_latest_size() > size + 50);
    }
    Ok(())
}

#[test]
fn keeps_a_leader_whose_heartbeats_wait_behind_a_long_message() -> Result<(), Violation> {
    let mut cluster = start_cluster()?;
    let (term, leader_key) = (get_term(&cluster), cluster.hosts[0].key.public_key());
    cluster.network.blocked_links = (1..5).map(|follower| (0, follower)).collect();
    for _ in 0..30 {
        for follower in 1..5 {
            cluster.step_node(follower, |node, effects| {
                node.handle_message(leader_key, PeerMessage::PartialMessage, effects)
            })?;
        }
        cluster.run_for(100)?;
    }
    cluster.check_after_faults()?;
    assert_eq!((cluster.find_leader(), get_term(&cluster)), (Some(0), term));
    Ok(())
}

#[test]
fn new_leader_puts_no_logged_request_in_another_round() {
    let mut cluster = start_cluster().unwrap();
    let submit_request = |cluster: &mut Cluster| {
        let (owners, lane) = (OwnerSet::all(), Lane::Fast);
        let scans =
            vec![ClassifiedScan { scan: "scan".into(), owners, lane, cost_us: 1, mean_cost_us: 1 }];
        let asker =
            Asker { analyst: MemberId(0), subscription: Default::default(), request: Hash::ZERO };
        let request = AuthenticatedRequest {
            signed: None,
            certificate_load: None,
            asker,
            is_exclusive: false,
            pin: None,
            scans,
        };
        let leader = cluster.find_leader().unwrap();
        cluster
            .step_node(leader, |node, effects| {
                node.submit_round_request(request, effects).unwrap();
            })
            .unwrap();
        cluster.run_for(500).unwrap();
    };
    submit_request(&mut cluster);
    cluster.kill_node(0);
    cluster.wait_for_service().unwrap();
    submit_request(&mut cluster);
    let rounds = &cluster.hosts[1].latest_log.as_ref().unwrap().rounds;
    let round_count = rounds.list_from(RoundId(0)).count();
    assert_eq!(round_count, 1);
}

/// Restarts a follower that has missed `write_count` writes of 512 KiB, and stops the other one.
/// Returns whether the leader has sent a snapshot.
fn restart_lagging_follower(write_count: usize) -> Result<bool, Violation> {
    let mut cluster = Cluster::start(22, 3)?;
    cluster.compaction_size_bytes = Some(1 << 30);
    for index in 0..3 {
        cluster.kill_node(index);
        cluster.check_after_faults()?;
    }
    let leader = cluster.find_leader().unwrap();
    cluster.kill_node((leader + 1) % 3);
    for _ in 0..write_count {
        let encoded_write = vec![u8::MAX; 512 << 10].into();
        let write = AuthenticatedWrite { encoded_write, reply: oneshot::channel().0 };
        cluster.step_node(leader, |node, _| node.submit_write(write))?;
        cluster.run_for(200)?;
    }
    cluster.run_for(2_000)?;
    cluster.event_counts.clear();
    cluster.start_node((leader + 1) % 3);
    cluster.kill_node((leader + 2) % 3);
    cluster.wait_for_service()?;
    let has_sent_snapshot = cluster.event_counts.contains_key("snapshot");
    cluster.check_after_faults()?;
    Ok(has_sent_snapshot)
}

#[test]
fn follower_that_has_missed_many_writes_gets_a_snapshot() {
    assert_eq!([2, 6].map(restart_lagging_follower), [Ok(false), Ok(true)]);
}

#[test]
fn follower_catches_up_if_writes_exceed_the_retained_size_during_a_transfer()
-> Result<(), Violation> {
    let mut cluster = Cluster::start(22, 3)?;
    cluster.compaction_size_bytes = Some(1 << 30);
    for index in 0..3 {
        cluster.kill_node(index);
        cluster.check_after_faults()?;
    }
    cluster.workload = None;
    // Slow round trips lengthen the election timeout first.
    for delay_ms in [200, 400, 800] {
        cluster.network.min_delay_ms = delay_ms;
        cluster.run_for(10_000)?;
    }
    let leader = cluster.find_leader().unwrap();
    let follower = (leader + 1) % 3;
    let submit_writes = |cluster: &mut Cluster, write_count| {
        (0..write_count).try_for_each(|_| {
            let encoded_write = vec![u8::MAX; 1 << 20].into();
            let write = AuthenticatedWrite { encoded_write, reply: oneshot::channel().0 };
            cluster.step_node(leader, |node, _| node.submit_write(write))?;
            cluster.run_for(300)
        })
    };
    cluster.kill_node(follower);
    submit_writes(&mut cluster, 30)?;
    cluster.event_counts.clear();
    cluster.start_node(follower);
    submit_writes(&mut cluster, 70)?;
    assert_eq!(cluster.find_leader(), Some(leader));
    assert_eq!(cluster.event_counts.get("snapshot"), Some(&1));
    assert!(cluster.hosts[follower].get_checkpoint_size().is_some());
    Ok(())
}

fn submit_large_write(cluster: &mut Cluster) {
    let encoded_write = vec![u8::MAX; 512 << 10].into();
    let write = AuthenticatedWrite { encoded_write, reply: oneshot::channel().0 };
    cluster.step_node(0, |node, _| node.submit_write(write)).unwrap();
}

/// Returns what node 0 sends after it has received `messages` from node 1.
fn deliver_messages(cluster: &mut Cluster, messages: Vec<Message>) -> Vec<PeerMessage> {
    let (term, key) = (get_term(cluster), cluster.hosts[1].key.public_key());
    let (node, mut effects) = (cluster.hosts[0].node.as_mut().unwrap(), Effects::default());
    for message in messages {
        let message = RaftMessage::from_library(Message { term, ..message }).unwrap();
        node.handle_message(key, PeerMessage::Raft(message), &mut effects);
        node.flush(&mut effects);
    }
    Vec::from_iter(effects.messages.into_iter().map(|(_, sent)| sent))
}

/// Returns the number of large writes that node 0 sends for `first` and 10 heartbeat responses.
fn count_sent_writes(cluster: &mut Cluster, first: Message) -> usize {
    let mut messages = vec![first];
    messages
        .resize(11, Message { msg_type: MessageType::MsgHeartbeatResponse, ..Message::default() });
    deliver_messages(cluster, messages).iter().map(count_encoded_bytes).sum::<usize>() / (512 << 10)
}

#[test]
fn leader_sends_entries_once_after_a_snapshot() {
    let mut cluster = start_cluster().unwrap();
    cluster.workload = None;
    cluster.run_for(500).unwrap();
    cluster.kill_node(1);
    for _ in 0..6 {
        submit_large_write(&mut cluster);
        cluster.run_for(500).unwrap();
    }
    cluster.run_for(2_000).unwrap();

    let response = Message { msg_type: MessageType::MsgAppendResponse, ..Message::default() };
    let index = cluster.hosts[0].latest_log.as_ref().unwrap().last_id.index;
    let rejection = Message { index, reject: true, ..response.clone() };
    let sent = deliver_messages(&mut cluster, vec![rejection]);
    let snapshot_index = sent.iter().find_map(|message| match message {
        PeerMessage::Snapshot { snapshot, .. } => Some(snapshot.last_id.index),
        _ => None,
    });
    submit_large_write(&mut cluster);
    cluster.run_for(200).unwrap();

    let acknowledgment = Message { index: snapshot_index.unwrap(), ..response };
    assert_eq!(count_sent_writes(&mut cluster, acknowledgment), 1);
}

#[test]
fn leader_repeats_the_entries_of_a_probe_only_if_it_was_lost() {
    let mut cluster = start_cluster().unwrap();
    cluster.workload = None;
    cluster.run_for(500).unwrap();
    cluster.kill_node(1);
    let build_response = |cluster: &Cluster, reject| {
        let index = cluster.hosts[0].latest_log.as_ref().unwrap().last_id.index;
        Message { msg_type: MessageType::MsgAppendResponse, index, reject, ..Message::default() }
    };
    let acknowledgment = build_response(&cluster, false);
    assert_eq!(count_sent_writes(&mut cluster, acknowledgment.clone()), 0);
    submit_large_write(&mut cluster);
    cluster.run_for(500).unwrap();

    // After a rejection, the leader probes the follower.
    let rejection = build_response(&cluster, true);
    assert_eq!(count_sent_writes(&mut cluster, rejection), 1);
    // This answers a repeated probe, so the first did not arrive.
    assert_eq!(count_sent_writes(&mut cluster, acknowledgment), 1);
}
