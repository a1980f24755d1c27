//! Scenarios in which one node sends writes or a state that it has not authenticated.

use raft::eraftpb::{Message, MessageType};
use tokio::sync::oneshot;
use vfq_core::encoding::encode;
use vfq_core::entry::{Action, FraudReport, MAX_NONCE_ROOTS, Write};
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_replica::Replica;
use vfq_replica::testing::{TestRegistry, derive_key};

use super::checker::Violation;
use super::cluster::Cluster;
use super::host::Effects;
use crate::NodeRole;
use crate::node::message::{PeerMessage, RaftMessage};
use crate::node::recovery::{RecoveryReport, RecoveryTarget, ReportedPhase};
use crate::node::sequencer::AuthenticatedWrite;
use crate::state_machine::{Batch, SealedLog};
use crate::storage::raft_log::{HardState, LogId, LogImage, RaftEntry, Snapshot};

const OWNER: OwnerId = OwnerId(0);

/// Returns a cluster without a workload, and its leader.
fn start_idle_cluster(node_count: usize) -> Result<(Cluster, usize), Violation> {
    let mut cluster = Cluster::start(20, node_count)?;
    cluster.workload = None;
    cluster.run_for(1_000)?;
    let leader = cluster.find_leader().unwrap();
    Ok((cluster, leader))
}

fn get_log(cluster: &Cluster, index: usize) -> &SealedLog {
    cluster.hosts[index].latest_log.as_ref().unwrap()
}

/// Builds a request that names the steward as its author, and has the signature of `role`.
fn build_reset(state: &Replica, role: &str) -> Write {
    let write =
        Write::sign_request(Action::ResetOwner(OWNER), state.catalog(), &derive_key("steward", 0));
    let Write::Request(request) = write else { unreachable!() };
    Write::Request(Signed::sign(request.body, state.network(), &derive_key(role, 0)))
}

/// Builds a root with the owner's signature, and a row commitment that no transition proves.
fn build_unproved_root(state: &Replica) -> Write {
    let registry = TestRegistry::new(1);
    let (mut root, _) = registry.build_root(OWNER, 1);
    let next = state.get_owner(OWNER).unwrap().get_next_root(state.network());
    (root.version, root.previous_root) = (next.version, next.previous_root);
    registry.sign_usable_root(root, Vec::new(), &derive_key("owner", 0))
}

/// Builds an analyst's fraud report, which the first `signer_count` nodes have signed.
fn build_report(state: &Replica, signer_count: usize) -> Write {
    let report = FraudReport::new(TestRegistry::new(1).build_subject(OWNER), &vec![7; 100].into());
    let keys = (0..signer_count as u32).map(|index| derive_key("registry", index));
    let signatures = keys.map(|key| report.sign(state.catalog(), &key).unwrap()).collect();
    let action = Action::ReportVerifiedFraud(report, signatures);
    Write::sign_request(action, state.catalog(), &derive_key("analyst", 0))
}

/// Like [`propose_any_write`], for a write that the admission rules accept.
fn propose_write(node_count: usize, build_write: fn(&Replica) -> Write) -> Result<bool, Violation> {
    propose_any_write(node_count, |state| {
        let write = build_write(state);
        assert!(!state.clone().apply_write(&write).unwrap().leaves.is_empty());
        write
    })
}

/// Makes the leader propose a write without checking it. Returns whether a later checkpoint has it.
fn propose_any_write(
    node_count: usize,
    build_write: impl Fn(&Replica) -> Write,
) -> Result<bool, Violation> {
    let (mut cluster, leader) = start_idle_cluster(node_count)?;
    let state = get_log(&cluster, leader).sealed.state.clone();
    let write = build_write(&state);
    let write =
        AuthenticatedWrite { encoded_write: encode(&write).into(), reply: oneshot::channel().0 };
    cluster.step_node(leader, |node, _| node.submit_write(write))?;
    cluster.run_for(1_000)?;
    let size = cluster.checker.get_latest_size();
    cluster.wait_until("new checkpoints", |cluster| {
        cluster.hosts.iter().all(|host| host.get_checkpoint_size() > Some(size))
    })?;
    Ok(get_log(&cluster, leader).sealed.state.get_owner(OWNER) != state.get_owner(OWNER))
}

#[test]
fn majority_signs_no_write_that_only_the_leader_has_admitted() -> Result<(), Violation> {
    for node_count in [3, 5] {
        assert!(propose_write(node_count, |state| build_reset(state, "steward"))?);
        let forgeries: [fn(&Replica) -> Write; _] =
            [|state| build_reset(state, "registry"), build_unproved_root];
        let is_logged = forgeries.map(|build_write| propose_write(node_count, build_write));
        assert_eq!(is_logged, [Ok(false), Ok(false)]);
    }
    Ok(())
}

#[test]
fn leader_and_analyst_suspend_no_owner_without_a_quorum() -> Result<(), Violation> {
    for node_count in [3, 5] {
        assert!(propose_any_write(node_count, |state| build_report(state, node_count / 2 + 1))?);
        assert!(!propose_any_write(node_count, |state| build_report(state, node_count / 2))?);
        assert!(!propose_any_write(node_count, |state| {
            let action = Action::ReportDetachedFraud(TestRegistry::new(1).build_subject(OWNER));
            Write::sign_request(action, state.catalog(), &derive_key("analyst", 0))
        })?);
    }
    Ok(())
}

#[test]
fn leader_keeps_its_term_after_a_retry_without_a_proof() -> Result<(), Violation> {
    let (mut cluster, leader) = start_idle_cluster(3)?;
    let mut write = build_unproved_root(&get_log(&cluster, leader).sealed.state);
    let Write::UpdateRoot(update) = &mut write else { unreachable!() };
    update.root.body.version -= 1;
    let (reply, mut outcome) = oneshot::channel();
    let write = AuthenticatedWrite { encoded_write: encode(&write).into(), reply };
    cluster.step_node(leader, |node, _| node.submit_write(write))?;
    cluster.run_for(3_000)?;
    assert!(outcome.try_recv().unwrap().is_err());
    assert_eq!(cluster.find_leader(), Some(leader));
    Ok(())
}

/// Returns the snapshots of `log` with a forged reset, without and with the checkpoint of `log`.
fn forge_snapshots(log: &SealedLog, last_id: LogId) -> [Snapshot; 2] {
    let (mut state, mut archive) = (log.sealed.state.clone(), log.archive.clone());
    let applied = state.apply_write(&build_reset(&state, "registry")).unwrap();
    archive.append_entries(&applied.leaves).unwrap();
    let content = (state, archive.head);
    [encode(&content), encode(&(&content, Some(&log.sealed.checkpoint)))]
        .map(|data| Snapshot { last_id, data: data.into() })
}

/// Delivers `message` from node `sender` to node `index`, and returns what that node sends.
fn deliver_message(
    cluster: &mut Cluster,
    (sender, index): (usize, usize),
    message: PeerMessage,
) -> Vec<PeerMessage> {
    let (key, mut effects) = (cluster.hosts[sender].key.public_key(), Effects::default());
    let node = cluster.hosts[index].node.as_mut().unwrap();
    node.handle_message(key, message, &mut effects);
    node.flush(&mut effects);
    effects.messages.into_iter().map(|(_, message)| message).collect()
}

#[test]
fn follower_signs_no_successor_of_a_forged_snapshot() -> Result<(), Violation> {
    for variant in 0..2 {
        let (mut cluster, leader) = start_idle_cluster(3)?;
        let link = (leader, (leader + 1) % 3);
        let term = cluster.hosts[leader].node.as_ref().unwrap().get_status().term;
        let last_id = LogId { term, index: 1_000 };
        let snapshot = forge_snapshots(get_log(&cluster, leader), last_id)[variant].clone();
        deliver_message(&mut cluster, link, PeerMessage::Snapshot { term, snapshot });
        let (id, data) = (LogId { term, index: 1_001 }, Batch::default().encode().into());
        let append = Message {
            msg_type: MessageType::MsgAppend,
            term,
            log_term: term,
            index: last_id.index,
            commit: id.index,
            entries: vec![RaftEntry { id, data }.into()].into(),
            ..Message::default()
        };
        let append = PeerMessage::Raft(RaftMessage::from_library(append).unwrap());
        let responses = deliver_message(&mut cluster, link, append);
        assert!(!responses.iter().any(|message| matches!(message, PeerMessage::Signature { .. })));
    }
    Ok(())
}

/// Builds an append of `message_term` that adds and commits an entry with `data` after `last_id`.
fn build_append(message_term: u64, last_id: LogId, data: Vec<u8>) -> PeerMessage {
    let id = LogId { index: last_id.index + 1, ..last_id };
    let append = Message {
        msg_type: MessageType::MsgAppend,
        term: message_term,
        log_term: last_id.term,
        index: last_id.index,
        commit: id.index,
        entries: vec![RaftEntry { id, data: data.into() }.into()].into(),
        ..Message::default()
    };
    PeerMessage::Raft(RaftMessage::from_library(append).unwrap())
}

/// Delivers the messages that `build_messages` derives from the leader's log to a follower, which
/// must remain one. Returns whether it signs a checkpoint.
fn deliver_to_follower(build_messages: impl FnOnce(&SealedLog) -> Vec<PeerMessage>) -> bool {
    let (mut cluster, leader) = start_idle_cluster(3).unwrap();
    let link = (leader, (leader + 1) % 3);
    let mut responses = Vec::new();
    for message in build_messages(get_log(&cluster, leader)) {
        responses.extend(deliver_message(&mut cluster, link, message));
    }
    assert_eq!(cluster.hosts[link.1].get_role(), Some(NodeRole::Follower));
    responses.iter().any(|message| matches!(message, PeerMessage::Signature { .. }))
}

#[test]
fn follower_signs_no_forged_append_of_term_zero() {
    let deliver_reset = |role, message_term: Option<u64>| {
        deliver_to_follower(|log| {
            let writes = vec![encode(&build_reset(&log.sealed.state, role)).into()];
            let data = Batch { writes, ..Batch::default() }.encode();
            vec![build_append(message_term.unwrap_or(log.last_id.term), log.last_id, data)]
        })
    };
    assert!(deliver_reset("steward", None));
    assert!(!deliver_reset("registry", Some(0)));
}

#[test]
fn follower_installs_no_forged_snapshot_of_term_zero() {
    assert!(!deliver_to_follower(|log| {
        let last_id = LogId { index: 1_000, ..log.last_id };
        let [snapshot, _] = forge_snapshots(log, last_id);
        let append = build_append(last_id.term, last_id, Batch::default().encode());
        vec![PeerMessage::Snapshot { term: 0, snapshot }, append]
    }));
}

#[test]
fn follower_ignores_an_id_of_term_zero_beyond_its_log() {
    assert!(!deliver_to_follower(|log| {
        let (term, last_id) = (log.last_id.term, LogId { term: 0, index: 1_000 });
        let [snapshot, _] = forge_snapshots(log, last_id);
        let append = build_append(term, last_id, Batch::default().encode());
        vec![PeerMessage::Snapshot { term, snapshot }, append]
    }));
}

#[test]
fn follower_stores_no_invalid_batch_without_writes() {
    let encode_roots =
        |count| Batch { nonce_roots: vec![Hash::ZERO; count], ..Batch::default() }.encode();
    let is_signed = [encode_roots(MAX_NONCE_ROOTS), vec![0], encode_roots(MAX_NONCE_ROOTS + 1)]
        .map(|data| {
            deliver_to_follower(|log| vec![build_append(log.last_id.term, log.last_id, data)])
        });
    assert_eq!(is_signed, [true, false, false]);
}

/// Starts node `link.1`, which hears from `honest_peers`, and then from `link.0` that its log ends
/// at `last_id`. Returns the target with which it asks for that log.
fn start_recovery_from(
    cluster: &mut Cluster,
    link: (usize, usize),
    last_id: LogId,
    honest_peers: &[usize],
) -> RecoveryTarget {
    cluster.start_node(link.1);
    let mut effects = Effects::default();
    cluster.hosts[link.1].node.as_mut().unwrap().tick(&mut effects);
    let Some((_, PeerMessage::RecoveryRequest(request))) = effects.messages.pop() else {
        panic!("the node does not poll its peers")
    };
    for &peer in honest_peers {
        let request = PeerMessage::RecoveryRequest(request.clone());
        let responses = deliver_message(cluster, (link.1, peer), request);
        let report = responses
            .into_iter()
            .find(|message| matches!(message, PeerMessage::RecoveryReport { .. }));
        deliver_message(cluster, (peer, link.1), report.unwrap());
    }
    let phase = ReportedPhase::Active { has_applied_nonce: true, has_latest_voters: true };
    let report = RecoveryReport {
        key_set_sequence: 0,
        incarnation: request.nonce,
        term: last_id.term,
        last_id,
        phase,
        log_end: Default::default(),
        copied_position: Default::default(),
        needs_copies: false,
    };
    let report = PeerMessage::RecoveryReport { nonce: request.nonce, round: request.round, report };
    let Some(PeerMessage::LogRequest { target, .. }) = deliver_message(cluster, link, report).pop()
    else {
        panic!("the node does not ask for the log")
    };
    target
}

#[test]
fn recovering_node_adopts_no_forged_log() -> Result<(), Violation> {
    let (mut cluster, source) = start_idle_cluster(3)?;
    let (link, last_id) = ((source, (source + 1) % 3), LogId { term: 9, index: 1_000 });
    let log = get_log(&cluster, source);
    let content = (&log.sealed.state, &log.archive.head, Some(&log.sealed.checkpoint));
    let signed = Snapshot { last_id, data: encode(&content).into() };
    let build_entries = |role| {
        let writes = vec![encode(&build_reset(&log.sealed.state, role)).into()];
        let data = Batch { writes, ..Batch::default() }.encode().into();
        vec![RaftEntry { id: LogId { index: 1_001, ..last_id }, data }]
    };
    let [unsigned, mismatched] = forge_snapshots(log, last_id);
    let cases = [
        (unsigned, Vec::new(), NodeRole::Recovering),
        (mismatched, Vec::new(), NodeRole::Recovering),
        (signed.clone(), build_entries("registry"), NodeRole::Recovering),
        (signed, build_entries("steward"), NodeRole::Follower),
    ];

    cluster.cut_power(link.1);
    let target = start_recovery_from(&mut cluster, link, last_id, &[]);
    for (snapshot, entries, expected) in cases {
        let hard_state = HardState { term: 9, vote: 0, commit_index: last_id.index };
        let image = Some(LogImage { hard_state, snapshot, entries });
        deliver_message(&mut cluster, link, PeerMessage::LogResponse { target, image });
        assert_eq!(cluster.hosts[link.1].get_role(), Some(expected));
    }
    Ok(())
}

/// Returns whether an empty node of a network that began in format version 2 adopts a forged state.
fn offer_unsigned_snapshot(is_upgraded: bool, honest_peers: &[usize]) -> Result<bool, Violation> {
    let mut cluster = Cluster::start_with_format_version(20, 3, FormatVersion::V2)?;
    cluster.workload = None;
    let leader = cluster.find_leader().unwrap();
    if is_upgraded {
        let catalog = get_log(&cluster, leader).sealed.state.catalog();
        let write = Write::sign_request(
            Action::Upgrade(FormatVersion::V3),
            catalog,
            &derive_key("steward", 0),
        );
        let write = AuthenticatedWrite {
            encoded_write: encode(&write).into(),
            reply: oneshot::channel().0,
        };
        cluster.step_node(leader, |node, _| node.submit_write(write))?;
    }
    cluster.run_for(1_000)?;
    let (link, last_id) = ((0, 1), LogId { term: 9, index: 1_000 });
    let [snapshot, _] = forge_snapshots(get_log(&cluster, link.0), last_id);
    cluster.cut_power(link.1);
    cluster.hosts[link.1].disk = Default::default();
    let target = start_recovery_from(&mut cluster, link, last_id, honest_peers);
    let hard_state = HardState { term: 9, vote: 0, commit_index: last_id.index };
    let image = Some(LogImage { hard_state, snapshot, entries: Vec::new() });
    deliver_message(&mut cluster, link, PeerMessage::LogResponse { target, image });
    Ok(cluster.hosts[link.1].get_role() != Some(NodeRole::Recovering))
}

#[test]
fn empty_node_of_an_upgraded_network_rejects_an_unsigned_snapshot() {
    for honest_peers in [&[][..], &[2]] {
        assert_eq!(offer_unsigned_snapshot(true, honest_peers), Ok(false));
    }
}

#[test]
fn node_rejects_an_unsigned_snapshot_before_the_upgrade() {
    assert_eq!(offer_unsigned_snapshot(false, &[2]), Ok(false));
}
