//! Rounds through a coordinator while owners and analysts fail or misbehave.

use futures::future::join_all;
use vfq_coordinator::limits::{ISOLATION_TIMEOUT, MAX_CONNECTIONS_PER_OWNER};
use vfq_core::round::Lane;
use vfq_net::connect;
use vfq_net::frame::{FrameReader, FrameWriter, encode_frame};
use vfq_protocol::limits::{MAX_CLIENT_FRAME_BYTES, MAX_PROOF_BYTES, MAX_SERVER_FRAME_BYTES};
use vfq_protocol::proofs::MissingReason::{self, DataLost, NotInRound, Offline, Stalled, TooLarge};
use vfq_protocol::rounds::{LaneEvent, MAX_CELL_BYTES};
use vfq_protocol::{ClientMessage, OwnerMessage, Request, RequestId, Response, ServerMessage};
use vfq_replica::testing::derive_key;

use crate::fixture::{
    Host, Outcomes, collect_outcomes, collect_updates, label_cells, run_with_timeout,
    start_network, wait_until,
};

/// Returns as many bytes of cells as `scan`, a little-endian `usize`, says.
fn build_sized_cells(scan: &[u8]) -> Vec<u8> {
    vec![0; usize::from_le_bytes(scan.try_into().unwrap())]
}

fn build_proof(label: u32, scan: &[u8]) -> Result<Vec<u8>, MissingReason> {
    Ok([&label.to_le_bytes(), scan].concat())
}

fn build_expected_outcomes(scan: &[u8], owner_count: u32) -> Outcomes {
    (0..owner_count).map(|owner| (owner, build_proof(owner, scan))).collect()
}

async fn open_connection(host: &Host, role: &str, index: u32) -> (FrameReader, FrameWriter) {
    connect(&host.endpoint, &derive_key(role, index)).await.unwrap().into_split()
}

#[tokio::test]
async fn routes_each_result_to_its_own_round_and_reports_offline_owners() {
    let (network, host, coordinator) = start_network(101).await;
    let _owners = host.connect_owners(&coordinator, 100).await;
    wait_until(|| coordinator.is_warmed_up()).await;
    let analysts = [host.connect("analyst", 0), host.connect("analyst", 1)];
    let run_query = async |index: usize| {
        let scan = index.to_le_bytes();
        let mut expected = build_expected_outcomes(&scan, 100);
        expected.insert(100, Err(Offline));
        let request = network.open_round(&scan);
        assert_eq!(collect_outcomes(&analysts[index % 2], request).await, Ok(expected));
    };
    join_all((0..200).map(run_query)).await;
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn four_thousand_owners_reconnect_at_once() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let (network, host, coordinator) = start_network(4000).await;
    let _owners = host.connect_owners(&coordinator, 4000).await;
    coordinator.shutdown().await;
    let coordinator = host.start_coordinator().await;
    wait_until(|| coordinator.get_status().serving_owner_count == 4000).await;
    let request = network.open_round(b"scan");
    let outcomes = collect_outcomes(&host.connect("analyst", 0), request).await;
    assert!(outcomes == Ok(build_expected_outcomes(b"scan", 4000)));
}

#[tokio::test]
async fn reports_a_stalled_owner_and_uses_it_again_when_it_resumes() {
    let (network, host, coordinator) = start_network(3).await;
    let owners = host.connect_owners(&coordinator, 3).await;
    let analyst = host.connect("analyst", 0);
    let run_query =
        async |scan| collect_outcomes(&analyst, network.open_round(scan)).await.unwrap();
    assert_eq!(run_query(b"first").await, build_expected_outcomes(b"first", 3));

    owners[2].set_stalled(true);
    let mut expected = build_expected_outcomes(b"second", 2);
    expected.insert(2, Err(Stalled));
    assert_eq!(run_query(b"second").await, expected);

    owners[2].set_stalled(false);
    run_with_timeout(async { while run_query(b"probe").await[&2] == Err(Stalled) {} }).await;
    assert_eq!(run_query(b"third").await, build_expected_outcomes(b"third", 3));
}

#[tokio::test]
async fn isolated_coordinator_says_so_when_it_lists_an_owner() {
    let (network, host, coordinator) = start_network(1).await;
    let owners = host.connect_owners(&coordinator, 1).await;
    owners[0].set_stalled(true);
    tokio::time::sleep(2 * ISOLATION_TIMEOUT).await;
    let (outcomes, status) =
        collect_updates(&host.connect("analyst", 0), network.open_round(b"scan")).await.unwrap();
    assert!(outcomes[&0].is_err() && status.is_isolated, "{status:?}");
}

#[tokio::test]
async fn of_two_processes_with_one_key_the_serving_one_answers() {
    let (network, host, coordinator) = start_network(1).await;
    let analyst = host.connect("analyst", 0);
    let wait_for_outcome = async |expected| {
        let run_query = || collect_outcomes(&analyst, network.open_round(b"scan"));
        run_with_timeout(async {
            while !run_query().await.is_ok_and(|actual| actual[&0] == expected) {}
        })
        .await;
    };
    let first = host.connect_owners(&coordinator, 1).await.remove(0);
    let second = host.connect_owner(0, label_cells(7));
    wait_for_outcome(build_proof(7, b"scan")).await;
    second.set_serving(false);
    wait_for_outcome(build_proof(0, b"scan")).await;
    drop(first);
    wait_for_outcome(Err(DataLost)).await;
}

#[tokio::test]
async fn surplus_connection_of_an_owner_closes_its_oldest() {
    let (_network, host, coordinator) = start_network(1).await;
    let oldest = host.connect_owners(&coordinator, 1).await.remove(0);
    let mut status = oldest.watch_status();
    status.mark_unchanged();
    let _others =
        join_all((0..MAX_CONNECTIONS_PER_OWNER).map(|_| open_connection(&host, "owner", 0))).await;
    run_with_timeout(status.changed()).await.unwrap();
}

#[tokio::test]
async fn replaces_a_reply_above_the_size_limit() {
    let (network, host, coordinator) = start_network(1).await;
    let _owner = host.connect_owner(0, build_sized_cells);
    wait_until(|| coordinator.get_status().serving_owner_count == 1).await;
    for (cell_bytes, expected) in
        [(MAX_CELL_BYTES, Ok(MAX_CELL_BYTES)), (MAX_PROOF_BYTES, Err(TooLarge))]
    {
        let request = network.open_round(&cell_bytes.to_le_bytes());
        let mut outcomes = collect_outcomes(&host.connect("analyst", 0), request).await.unwrap();
        assert_eq!(outcomes.remove(&0).unwrap().map(|cells| cells.len()), expected);
    }
}

#[tokio::test]
async fn query_completes_without_an_owner_whose_reply_is_oversized_malformed_or_endless() {
    let oversized_header = (MAX_CLIENT_FRAME_BYTES as u32 + 1).to_le_bytes().to_vec();
    let malformed_frame = vec![1, 0, 0, 0, 0x7f];
    let incomplete_frame = vec![0, 0, 1, 0, 3, 1];
    let build_outcomes = |lane, outcomes: &'static [u8]| {
        encode_frame(&ClientMessage::Owner(OwnerMessage::LaneOutcomes(lane, outcomes.into())))
    };
    for (reply, reason) in [
        (oversized_header, Offline),
        (malformed_frame, Offline),
        (incomplete_frame, Stalled),
        (build_outcomes(Lane::Fast, &[]), Offline),
        (build_outcomes(Lane::Fast, &[2]), Offline),
        // It answers no request.
        (build_outcomes(Lane::Slow, &[0, 0]), Offline),
    ] {
        let (network, host, coordinator) = start_network(3).await;
        let _owners = host.connect_owners(&coordinator, 2).await;
        let (mut reader, mut writer) = open_connection(&host, "owner", 2).await;
        writer.write_message(&ClientMessage::Owner(OwnerMessage::SetServing(true))).await.unwrap();
        wait_until(|| coordinator.get_status().serving_owner_count == 3).await;

        let send_reply = async {
            while !matches!(
                reader.read_message(MAX_SERVER_FRAME_BYTES).await.unwrap(),
                ServerMessage::LaneRequests(..)
            ) {}
            writer.queue_frame(reply);
            writer.flush().await.unwrap();
        };
        let analyst = host.connect("analyst", 0);
        let query = collect_outcomes(&analyst, network.open_round(b"scan"));
        let mut expected = build_expected_outcomes(b"scan", 2);
        expected.insert(2, Err(reason));
        assert_eq!(tokio::join!(query, send_reply).0, Ok(expected));
    }
}

#[tokio::test]
async fn slow_reader_pauses_only_its_own_subscription() {
    let (network, host, coordinator) = start_network(100).await;
    let _owners =
        Vec::from_iter((0..100).map(|owner| host.connect_owner(owner, build_sized_cells)));
    wait_until(|| coordinator.get_status().serving_owner_count == 100).await;

    // The answer of 100 MiB exceeds what a connection may queue.
    let (mut reader, mut writer) = open_connection(&host, "analyst", 0).await;
    let query = network.open_round(&(1usize << 20).to_le_bytes());
    for (id, request) in [(0, query.build_subscription()), (1, Request::RetryOwners(query.retry))] {
        writer.write_message(&ClientMessage::Request(RequestId(id), request)).await.unwrap();
    }
    let mut read_result_count =
        async || match reader.read_message(MAX_SERVER_FRAME_BYTES).await.unwrap() {
            ServerMessage::Partial(_, Response::Lane(ref update))
                if let LaneEvent::Blocks(entry) = &update.event =>
            {
                entry.blocks[0].block.body.len() >> 20
            }
            ServerMessage::Partial(..) | ServerMessage::Final(RequestId(1), Ok(_)) => 0,
            message => panic!("{message:?} precedes the last result"),
        };
    // The reader stops once its results have begun to arrive.
    let mut result_count = 0;
    while result_count == 0 {
        result_count += read_result_count().await;
    }
    assert!(result_count < 100, "the reader has no unread result");
    let analyst = host.connect("analyst", 1);
    for _ in 0..40 {
        let outcomes = collect_outcomes(&analyst, network.open_round(&1usize.to_le_bytes())).await;
        assert_eq!(outcomes.unwrap().values().flatten().count(), 100);
    }

    while result_count < 100 {
        result_count += read_result_count().await;
    }
    assert_eq!(result_count, 100);
}

#[tokio::test]
async fn drain_finishes_an_open_query_and_refuses_a_new_one() {
    let (network, host, coordinator) = start_network(1).await;
    let owners = host.connect_owners(&coordinator, 1).await;
    let (analyst, query) = (host.connect("analyst", 0), network.open_round(b"open"));
    owners[0].set_stalled(true);
    let mut updates = analyst.send_request(query.build_subscription());
    updates.receive_response().await.unwrap();
    analyst.call(Request::RetryOwners(query.retry)).await.unwrap();
    tokio::join!(biased; coordinator.drain_requests(), async {
        let refusal = collect_outcomes(&analyst, network.open_round(b"new")).await;
        assert!(refusal.unwrap_err().to_string().contains("shutting down"));
        owners[0].set_stalled(false);
    });
    coordinator.shutdown().await;
    loop {
        let Response::Lane(update) = updates.receive_response().await.unwrap() else { continue };
        if let LaneEvent::Logged(_) = update.event {
            break;
        }
    }
}

#[tokio::test]
async fn reports_no_owner_as_offline_before_it_could_reconnect() {
    // A slow machine can miss the warm-up period, and then starts another coordinator.
    loop {
        let (network, host, coordinator) = start_network(1).await;
        let request = network.open_round(b"scan");
        let outcomes = collect_outcomes(&host.connect("analyst", 0), request).await;
        if !coordinator.is_warmed_up() {
            assert_eq!(outcomes, Ok([(0, Err(NotInRound))].into()));
            return;
        }
    }
}
