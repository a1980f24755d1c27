//! Rounds through a coordinator while owners and analysts fail or misbehave.

use std::time::Instant;

use futures::future::join_all;
use vfq_coordinator::limits::{ISOLATION_TIMEOUT, MAX_CONNECTIONS_PER_OWNER};
use vfq_net::frame::{FrameReader, FrameWriter};
use vfq_net::{Prover, connect};
use vfq_protocol::limits::{MAX_CLIENT_FRAME_BYTES, MAX_PROOF_BYTES, MAX_SERVER_FRAME_BYTES};
use vfq_protocol::old_rounds::{MAX_CELL_BYTES, ResultsRequest, expand_scan};
use vfq_protocol::proofs::MissingReason::{self, DataLost, NotInRound, Offline, Stalled, TooLarge};
use vfq_protocol::proofs::Outcome;
use vfq_protocol::rounds::LaneRequest;
use vfq_protocol::{ClientMessage, OwnerMessage, Request, RequestId, Response, ServerMessage};
use vfq_replica::testing::derive_key;

use crate::fixture::{
    Host, LabelProver, Outcomes, collect_outcomes, run_with_timeout, start_network, wait_until,
    write_reply,
};

/// Answers with as many bytes of cells as the scan, a little-endian `usize`, says.
struct SizedProver;

impl Prover for SizedProver {
    fn evaluate_lane(
        &self,
        request: &LaneRequest<'_>,
        _: Instant,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        let mut scan = Vec::new();
        expand_scan(request.task.scans[0].scan, &mut scan);
        write_reply(&vec![0; usize::from_le_bytes(scan.try_into().unwrap())], reply);
        Ok(())
    }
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
async fn isolated_coordinator_sends_an_unconfirmed_late_notice() {
    let (network, host, coordinator) = start_network(1).await;
    let owners = host.connect_owners(&coordinator, 1).await;
    owners[0].set_stalled(true);
    tokio::time::sleep(2 * ISOLATION_TIMEOUT).await;
    let analyst = host.connect("analyst", 0);
    let mut responses = analyst.send_request(Request::GetResults(network.open_round(b"scan")));
    let response = run_with_timeout(responses.receive_response()).await.unwrap();
    let Response::Results(chunks) = response else { panic!("{response:?} has no outcome") };
    assert_eq!(chunks[0].outcomes.iter().next().unwrap().unwrap().1, Outcome::UnconfirmedLate);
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
    let second = host.connect_owner(0, LabelProver(7));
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
async fn replaces_results_above_either_size_limit() {
    let (network, host, coordinator) = start_network(1).await;
    let _owner = host.connect_owner(0, SizedProver);
    wait_until(|| coordinator.get_status().serving_owner_count == 1).await;
    // An opening adds a signature, a salt and 3 bytes of framing to its cells.
    for (cell_bytes, max_opening_bytes, expected) in [
        (1000, 1083, Ok(1000)),
        (1001, 1083, Err(TooLarge)),
        (MAX_CELL_BYTES, u32::MAX, Ok(MAX_CELL_BYTES)),
        (MAX_PROOF_BYTES, u32::MAX, Err(TooLarge)),
    ] {
        let request =
            ResultsRequest { max_opening_bytes, ..network.open_round(&cell_bytes.to_le_bytes()) };
        let mut outcomes = collect_outcomes(&host.connect("analyst", 0), request).await.unwrap();
        assert_eq!(outcomes.remove(&0).unwrap().map(|cells| cells.len()), expected);
    }
}

#[tokio::test]
async fn query_completes_without_an_owner_whose_reply_is_oversized_malformed_or_endless() {
    let oversized_header = (MAX_CLIENT_FRAME_BYTES as u32 + 1).to_le_bytes().to_vec();
    let malformed_frame = vec![1, 0, 0, 0, 0x7f];
    let incomplete_frame = vec![0, 0, 1, 0, 3, 1];
    for (reply, reason) in
        [(oversized_header, Offline), (malformed_frame, Offline), (incomplete_frame, Stalled)]
    {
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
async fn slow_reader_pauses_only_its_own_request() {
    let (network, host, coordinator) = start_network(100).await;
    let _owners = Vec::from_iter((0..100).map(|owner| host.connect_owner(owner, SizedProver)));
    wait_until(|| coordinator.get_status().serving_owner_count == 100).await;

    // The answer of 100 MiB exceeds what a connection may queue.
    let (mut reader, mut writer) = open_connection(&host, "analyst", 0).await;
    let request = Request::GetResults(network.open_round(&(1usize << 20).to_le_bytes()));
    writer.write_message(&ClientMessage::Request(RequestId(0), request)).await.unwrap();
    let mut read_result_count = async || {
        let message = reader.read_message(MAX_SERVER_FRAME_BYTES).await.unwrap();
        let ServerMessage::Partial(_, Response::Results(chunks)) = message else {
            panic!("{message:?} precedes the last result");
        };
        chunks.iter().map(|chunk| chunk.outcomes.0.len() >> 20).sum::<usize>()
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
    let analyst = host.connect("analyst", 0);
    owners[0].set_stalled(true);
    let open_query = collect_outcomes(&analyst, network.open_round(b"open"));
    let shutdown = async {
        // Requests start in order, so the query is open once this one ends.
        analyst.call(Request::ListMembers).await.unwrap();
        tokio::join!(biased; coordinator.drain_requests(), async {
            let refusal = collect_outcomes(&analyst, network.open_round(b"new")).await;
            assert!(refusal.unwrap_err().to_string().contains("shutting down"));
            owners[0].set_stalled(false);
        });
        coordinator.shutdown().await;
    };
    assert_eq!(
        tokio::join!(biased; open_query, shutdown).0,
        Ok(build_expected_outcomes(b"open", 1))
    );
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
