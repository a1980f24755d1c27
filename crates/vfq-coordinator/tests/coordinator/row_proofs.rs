//! The relay of row proofs, with owners that the tests drive message by message.

use std::time::Duration;

use bytes::Bytes;
use tokio::task::JoinSet;
use vfq_core::encoding::encode;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::state::RootId;
use vfq_net::{Link, LinkError, LinkOptions, LinkShape, ResponseStream};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::{
    HEARTBEAT_INTERVAL, PART_BYTES, Priority, ProvedCells, RowProofOutcome, RowProofRequest,
    TaskCommand, TaskId, TaskReport,
};
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::testing::derive_key;

use crate::fixture::{Host, run_with_timeout, start_network, wait_until};

const KEEPALIVE_INTERVAL: Duration = Duration::from_millis(200);

struct MockOwner {
    link: Link,
    commands: ResponseStream,
    _keepalive: JoinSet<()>,
}

impl MockOwner {
    async fn connect(host: &Host, owner: u32) -> Self {
        Self::subscribe(host.connect("owner", owner)).await
    }

    async fn subscribe(link: Link) -> Self {
        link.set_serving(true);
        let commands = link.send_request(Request::SubscribeRowProofs);
        // Requests start in order, so the subscription exists once this one ends.
        link.call(Request::ReportRowProofs(Vec::new())).await.unwrap();
        // The pings of an idle link leave only 0.5 s until the coordinator counts as isolated.
        let (mut keepalive, keepalive_link) = (JoinSet::new(), link.clone());
        keepalive.spawn(async move {
            loop {
                tokio::time::sleep(KEEPALIVE_INTERVAL).await;
                keepalive_link.call(Request::ReportRowProofs(Vec::new())).await.ok();
            }
        });
        Self { link, commands, _keepalive: keepalive }
    }

    async fn receive_command(&mut self) -> (TaskId, TaskCommand) {
        match run_with_timeout(self.commands.receive_response()).await.unwrap() {
            Response::RowProofCommand(id, command) => (id, command),
            other => panic!("unexpected response {other:?}"),
        }
    }

    async fn send_report(&self, id: TaskId, report: TaskReport) {
        self.link.call(Request::ReportRowProofs(vec![(id, report)])).await.unwrap();
    }
}

fn build_last_part() -> TaskReport {
    let bytes = encode(&ProvedCells::default()).into();
    TaskReport::Part { bytes, remaining_bytes: 0 }
}

/// A coordinator reads the log index only if the root has been replaced.
fn name_first_root(owner: u32) -> RootId {
    RootId { owner: OwnerId(owner), version: 1, log_index: 0 }
}

fn request_proofs(link: &Link, owners: &[u32]) -> ResponseStream {
    request_with_priority(link, owners, Priority::Save)
}

fn request_with_priority(link: &Link, owners: &[u32], priority: Priority) -> ResponseStream {
    let targets = owners.iter().map(|&owner| name_first_root(owner)).collect();
    link.send_request(Request::ProveRows(RowProofRequest::new(&[], targets, priority)))
}

async fn receive_outcome(outcomes: &mut ResponseStream) -> (u32, RowProofOutcome) {
    match run_with_timeout(outcomes.receive_response()).await.unwrap() {
        Response::RowProof(owner, outcome) => (owner.0, outcome),
        other => panic!("unexpected response {other:?}"),
    }
}

#[tokio::test]
async fn assembles_parts_and_reports_absent_and_silent_owners() {
    let (network, host, coordinator) = start_network(3).await;
    wait_until(|| coordinator.is_warmed_up()).await;
    let (mut owner, silent_owner) =
        (MockOwner::connect(&host, 0).await, MockOwner::connect(&host, 1).await);
    let mut outcomes = request_proofs(&host.connect("analyst", 1), &[0, 1, 2]);
    let (id, TaskCommand::Start(task)) = owner.receive_command().await else { panic!("no task") };
    assert_eq!((task.analyst, task.version, task.priority), (MemberId(1), 1, Priority::Save));
    silent_owner.send_report(id, TaskReport::Missing(MissingReason::Declined)).await;

    let expected = ProvedCells {
        cells: vec!["cells".into()],
        proof: vec![7; 3 * PART_BYTES].into(),
        ..Default::default()
    };
    let mut reply = Bytes::from(encode(&expected));
    while !reply.is_empty() {
        let bytes = reply.split_to(PART_BYTES.min(reply.len()));
        owner
            .send_report(id, TaskReport::Part { bytes, remaining_bytes: reply.len() as u32 })
            .await;
        if !reply.is_empty() {
            assert_eq!(owner.receive_command().await, (id, TaskCommand::SendPart));
        }
    }
    let mut actual = Vec::new();
    for _ in 0..3 {
        actual.push(receive_outcome(&mut outcomes).await);
    }
    actual.sort_by_key(|(owner, _)| *owner);
    let [stalled, offline] =
        [MissingReason::Stalled, MissingReason::Offline].map(RowProofOutcome::Missing);
    let root = network.registry.lock().log.state().get_owner(OwnerId(0)).unwrap().root.clone();
    assert_eq!(
        actual,
        [(0, RowProofOutcome::Proof(expected, root.unwrap().into())), (1, stalled), (2, offline)]
    );
    assert!(matches!(outcomes.receive_response().await, Ok(Response::Done)));
}

#[tokio::test]
async fn reads_a_replaced_root_from_the_log_for_the_analyst_and_the_owner() {
    let (network, host, _coordinator) = start_network(1).await;
    let (target, root, known_size) = {
        let mut registry = network.registry.lock();
        let record = registry.log.state().get_owner(OwnerId(0)).unwrap().clone();
        let (target, root) = (record.get_root_id(), record.root.unwrap());
        registry.replaced_roots.insert(target.log_index, root.clone());
        registry.log.publish_root(OwnerId(0), 2).unwrap();
        (target, root, registry.log.state().tree_size())
    };
    let (mut owner, link) = (MockOwner::connect(&host, 0).await, host.connect("analyst", 0));
    let scope = vfq_core::sync::SyncScope::Summary;
    link.sync(vfq_protocol::SyncRequest { scope, known_size, nonce: None }).await.unwrap();
    let request_proof = |target| {
        link.send_request(Request::ProveRows(RowProofRequest::new(
            &[],
            vec![target],
            Priority::Save,
        )))
    };
    let mut outcomes = request_proof(target);
    let (id, TaskCommand::Start(task)) = owner.receive_command().await else { panic!("no task") };
    let expected = Some((Vec::new(), Some(root.clone())));
    assert_eq!(vfq_protocol::row_proofs::decode_scans(&task.scans), expected);
    owner.send_report(id, build_last_part()).await;
    let outcome = receive_outcome(&mut outcomes).await.1;
    assert!(matches!(outcome, RowProofOutcome::Proof(_, actual) if *actual == root));

    // A failure of the registry does not count against the owner.
    for (target, expected) in [
        (RootId { version: 7, ..target }, RowProofOutcome::Missing(MissingReason::UnknownVersion)),
        (RootId { log_index: 0, ..target }, RowProofOutcome::Busy),
    ] {
        assert_eq!(receive_outcome(&mut request_proof(target)).await.1, expected);
    }
}

#[tokio::test]
#[should_panic(expected = "known issue: the root needs its log entry")]
async fn known_issue_restarted_coordinator_finds_a_replaced_root_without_its_log_entry() {
    let network = crate::fixture::Network::start(1);
    let target = network.registry.lock().log.state().get_owner(OwnerId(0)).unwrap().get_root_id();
    network.registry.lock().log.publish_root(OwnerId(0), 2).unwrap();
    let host = network.prepare_host(0);
    let coordinator = host.start_coordinator().await;
    run_with_timeout(coordinator.wait_until_serving()).await;
    let (mut owner, link) = (MockOwner::connect(&host, 0).await, host.connect("analyst", 0));
    let request = RowProofRequest::new(&[], vec![target], Priority::Save);
    let mut outcomes = link.send_request(Request::ProveRows(request));
    tokio::select! {
        _ = owner.receive_command() => {}
        (_, outcome) = receive_outcome(&mut outcomes) => {
            assert_ne!(outcome, RowProofOutcome::Busy, "known issue: the root needs its log entry");
        }
    }
}

#[tokio::test]
async fn waits_for_a_part_whose_bytes_arrive_slowly() {
    let (_network, host, _coordinator) = start_network(1).await;
    // The part takes 7 s.
    let shape = Some(LinkShape::new(Duration::ZERO, Some(1_000_000), None));
    let proved = ProvedCells { proof: vec![7; 875_000].into(), ..Default::default() };
    let options = LinkOptions { shape, service: None };
    let link = Link::new(host.endpoint.clone(), derive_key("owner", 0), options);
    let mut owner = MockOwner::subscribe(link).await;
    let mut outcomes =
        request_with_priority(&host.connect("analyst", 0), &[0], Priority::Background);
    let (id, _) = owner.receive_command().await;
    let part = TaskReport::Part { bytes: encode(&proved).into(), remaining_bytes: 0 };
    owner.send_report(id, part).await;
    loop {
        match receive_outcome(&mut outcomes).await.1 {
            RowProofOutcome::Accepted => {}
            RowProofOutcome::Proof(..) => return,
            outcome => panic!("unexpected outcome {outcome:?}"),
        }
    }
}

#[tokio::test]
async fn forwards_the_heartbeats_of_an_owner_that_proves_after_its_first_part() {
    let (_network, host, _coordinator) = start_network(1).await;
    let mut owner = MockOwner::connect(&host, 0).await;
    let mut outcomes = request_proofs(&host.connect("analyst", 0), &[0]);
    let (id, _) = owner.receive_command().await;
    let expected = ProvedCells { proof_prefix: "trees".into(), ..Default::default() };
    let mut bytes = Bytes::from(encode(&expected));
    owner.send_report(id, TaskReport::Part { bytes: bytes.split_to(6), remaining_bytes: 99 }).await;
    assert_eq!(owner.receive_command().await, (id, TaskCommand::SendPart));
    owner.send_report(id, TaskReport::Accepted).await;
    assert_eq!(receive_outcome(&mut outcomes).await.1, RowProofOutcome::Accepted);
    owner.send_report(id, TaskReport::Part { bytes, remaining_bytes: 0 }).await;
    let (_, outcome) = receive_outcome(&mut outcomes).await;
    assert!(matches!(outcome, RowProofOutcome::Proof(actual, _) if actual == expected));
}

#[tokio::test]
async fn reports_no_owner_as_offline_before_it_could_subscribe() {
    let (_network, host, coordinator) = start_network(1).await;
    let analyst = host.connect("analyst", 0);
    let (_, outcome) = receive_outcome(&mut request_proofs(&analyst, &[0])).await;
    assert!(outcome == RowProofOutcome::Busy || coordinator.is_warmed_up(), "{outcome:?}");
}

#[tokio::test]
async fn forwards_acceptance_cancellation_and_disconnection() {
    let (_network, host, _coordinator) = start_network(2).await;
    let _other_owner = MockOwner::connect(&host, 1).await;
    let (mut owner, analyst) = (MockOwner::connect(&host, 0).await, host.connect("analyst", 0));
    let mut outcomes = request_proofs(&analyst, &[0]);
    let (id, _) = owner.receive_command().await;
    owner.send_report(id, TaskReport::Accepted).await;
    assert_eq!(receive_outcome(&mut outcomes).await, (0, RowProofOutcome::Accepted));
    drop(outcomes);
    assert_eq!(owner.receive_command().await, (id, TaskCommand::Cancel));

    let mut outcomes = request_proofs(&analyst, &[0]);
    owner.receive_command().await;
    drop(owner);
    let offline = RowProofOutcome::Missing(MissingReason::Offline);
    assert_eq!(receive_outcome(&mut outcomes).await, (0, offline));
}

#[tokio::test]
async fn refuses_repeated_targets_and_other_roles() {
    let (_network, host, _coordinator) = start_network(1).await;
    let (analyst, owner) = (host.connect("analyst", 0), host.connect("owner", 0));
    let error = request_proofs(&analyst, &[0, 0]).receive_response().await.unwrap_err();
    assert!(matches!(error, LinkError::Request(RequestError::Invalid(_))), "{error}");
    for mut responses in
        [request_proofs(&owner, &[0]), analyst.send_request(Request::SubscribeRowProofs)]
    {
        assert_eq!(responses.receive_response().await.unwrap_err(), RequestError::Forbidden.into());
    }
}

#[tokio::test]
async fn stops_waiting_for_an_owner_that_is_always_busy_or_sends_parts_or_proofs_slowly() {
    assert_slow_owners_are_refused(Priority::DefaultRule, 8).await;
}

#[tokio::test]
async fn stops_waiting_for_slow_proofs_of_saved_answers() {
    assert_slow_owners_are_refused(Priority::Save, 22).await;
}

/// Two proofs of `proof_heartbeat_count` heartbeats each must exceed the tolerated delay.
async fn assert_slow_owners_are_refused(priority: Priority, proof_heartbeat_count: u32) {
    // Each behavior is a number of heartbeats, followed by a report.
    let behaviors = [
        (0, TaskReport::Busy),
        (1, TaskReport::Part { bytes: vec![0; PART_BYTES].into(), remaining_bytes: 1 << 20 }),
        (proof_heartbeat_count, build_last_part()),
    ];
    let (_network, host, _coordinator) = start_network(3).await;
    let check_owner = async |(index, (heartbeat_count, report)): (u32, (u32, TaskReport))| {
        let (mut owner, analyst) =
            (MockOwner::connect(&host, index).await, host.connect("analyst", 0));
        let serve_tasks = async {
            loop {
                let (id, _) = owner.receive_command().await;
                for _ in 0..heartbeat_count {
                    owner.send_report(id, TaskReport::Accepted).await;
                    tokio::time::sleep(HEARTBEAT_INTERVAL).await;
                }
                owner.send_report(id, report.clone()).await;
            }
        };
        let request_proof = async || {
            let mut outcomes = request_with_priority(&analyst, &[index], priority);
            loop {
                match outcomes.receive_response().await.unwrap() {
                    Response::RowProof(_, RowProofOutcome::Accepted) => {}
                    Response::RowProof(_, outcome) => return outcome,
                    other => panic!("unexpected response {other:?}"),
                }
            }
        };
        let stalled = RowProofOutcome::Missing(MissingReason::Stalled);
        tokio::select! {
            () = serve_tasks => {}
            () = async {
                request_proof().await;
                assert_eq!(request_proof().await, stalled, "owner {index}");
            } => {}
        }
        // The owner has recovered, and its next proof is relayed.
        let mut recovered = MockOwner::connect(&host, index).await;
        let send_proof = async {
            let (id, _) = recovered.receive_command().await;
            recovered.send_report(id, build_last_part()).await;
        };
        let (outcome, ()) = tokio::join!(request_proof(), send_proof);
        assert!(matches!(outcome, RowProofOutcome::Proof(..)), "owner {index}: {outcome:?}");
    };
    futures::future::join_all((0..).zip(behaviors).map(check_owner)).await;
}

#[tokio::test]
async fn relays_the_largest_scans_that_a_round_accepts() {
    let (_network, host, coordinator) = start_network(1).await;
    wait_until(|| coordinator.is_warmed_up()).await;
    let (scans, targets) = (vec![0; 2 << 20].into(), vec![name_first_root(0)]);
    let request =
        RowProofRequest { scans, targets, is_predicted: false, priority: Priority::DefaultRule };
    let mut outcomes = host.connect("analyst", 0).send_request(Request::ProveRows(request));
    // No owner is connected.
    let offline = RowProofOutcome::Unconfirmed(MissingReason::Offline);
    assert_eq!(receive_outcome(&mut outcomes).await, (0, offline));
}
