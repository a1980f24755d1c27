//! Queries through a coordinator while owners and analysts fail or misbehave.

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;

use futures::StreamExt;
use futures::future::join_all;
use futures::stream::FuturesUnordered;
use vfq_coordinator::limits::{
    ISOLATION_TIMEOUT, MAX_BACKLOG, MAX_CONNECTIONS_PER_OWNER, MIN_BACKLOG_REQUESTS,
};
use vfq_net::frame::{FrameReader, FrameWriter};
use vfq_net::{LinkError, Prover, connect};
use vfq_protocol::limits::{MAX_CLIENT_FRAME_BYTES, MAX_PROOF_BYTES, MAX_SERVER_FRAME_BYTES};
use vfq_protocol::proofs::MissingReason::{self, DataLost, Offline, Stalled, TooLarge};
use vfq_protocol::proofs::{Outcome, ProofRequest, ProveRequest};
use vfq_protocol::{
    ClientMessage, OwnerMessage, Request, RequestError, RequestId, Response, ServerMessage,
};
use vfq_replica::testing::derive_key;

use crate::fixture::{
    Host, LabelProver, Outcomes, build_request, collect_outcomes, run_with_timeout, start_network,
    wait_until,
};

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
async fn routes_each_proof_to_its_own_query_and_reports_offline_owners() {
    let (_network, host, coordinator) = start_network(101).await;
    let _owners = host.connect_owners(&coordinator, 100).await;
    wait_until(|| coordinator.is_warmed_up()).await;
    let analysts = [host.connect("analyst", 0), host.connect("analyst", 1)];
    let run_query = async |index: usize| {
        let scan = index.to_le_bytes();
        let mut expected = build_expected_outcomes(&scan, 100);
        expected.extend([(100, Err(Offline)), (u32::MAX, Err(Offline))]);
        let request = build_request(&scan, expected.keys().copied(), 0);
        assert_eq!(collect_outcomes(&analysts[index % 2], request).await, Ok(expected));
    };
    join_all((0..200).map(run_query)).await;
    assert_eq!(coordinator.get_status().pending_target_count, 0);
}

#[tokio::test]
async fn omits_the_known_prefix_of_each_proof() {
    let (_network, host, coordinator) = start_network(4).await;
    let _owners = host.connect_owners(&coordinator, 4).await;
    let mut request = build_request(b"scan", 0..4, 0);
    for (target, known_prefix_bytes) in request.targets.iter_mut().zip([0, 5, 8, u32::MAX]) {
        target.known_prefix_bytes = known_prefix_bytes;
    }
    let expected = [build_proof(0, b"scan"), Ok(b"can".to_vec()), Ok(Vec::new()), Ok(Vec::new())];
    let outcomes = collect_outcomes(&host.connect("analyst", 0), request).await;
    assert_eq!(outcomes, Ok((0..).zip(expected).collect()));
}

#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn four_thousand_owners_reconnect_at_once() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let (_network, host, coordinator) = start_network(4000).await;
    let _owners = host.connect_owners(&coordinator, 4000).await;
    coordinator.shutdown().await;
    let coordinator = host.start_coordinator().await;
    wait_until(|| coordinator.get_status().serving_owner_count == 4000).await;
    let request = build_request(b"scan", 0..4000, 0);
    let outcomes = collect_outcomes(&host.connect("analyst", 0), request).await;
    assert!(outcomes == Ok(build_expected_outcomes(b"scan", 4000)));
}

#[tokio::test]
async fn reports_a_stalled_owner_and_uses_it_again_when_it_resumes() {
    let (_network, host, coordinator) = start_network(3).await;
    let owners = host.connect_owners(&coordinator, 3).await;
    let analyst = host.connect("analyst", 0);
    let run_query =
        async |scan| collect_outcomes(&analyst, build_request(scan, 0..3, 0)).await.unwrap();
    assert_eq!(run_query(b"first").await, build_expected_outcomes(b"first", 3));

    owners[2].set_stalled(true);
    let mut expected = build_expected_outcomes(b"second", 2);
    expected.insert(2, Err(Stalled));
    assert_eq!(run_query(b"second").await, expected);
    assert_eq!(coordinator.get_status().serving_owner_count, 2);

    owners[2].set_stalled(false);
    wait_until(|| coordinator.get_status().serving_owner_count == 3).await;
    assert_eq!(run_query(b"third").await, build_expected_outcomes(b"third", 3));
}

#[tokio::test]
async fn isolated_coordinator_sends_an_unconfirmed_late_notice() {
    let (_network, host, coordinator) = start_network(1).await;
    let owners = host.connect_owners(&coordinator, 1).await;
    owners[0].set_stalled(true);
    tokio::time::sleep(2 * ISOLATION_TIMEOUT).await;
    let analyst = host.connect("analyst", 0);
    let mut chunks = analyst.prove(build_request(b"scan", [0], 0));
    let chunk = run_with_timeout(chunks.next()).await.unwrap().unwrap();
    assert_eq!(chunk.iter().next().unwrap().unwrap().1, Outcome::UnconfirmedLate);
}

#[tokio::test]
async fn of_two_processes_with_one_key_the_serving_one_answers() {
    let (_network, host, coordinator) = start_network(1).await;
    let analyst = host.connect("analyst", 0);
    let wait_for_outcome = async |expected| {
        let run_query = || collect_outcomes(&analyst, build_request(b"scan", [0], 0));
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
async fn replaces_proofs_above_either_size_limit() {
    let (_network, host, coordinator) = start_network(1).await;
    let _owners = host.connect_owners(&coordinator, 1).await;
    let limit = MAX_PROOF_BYTES as u32;
    for (proof_bytes, max_proof_bytes, expected) in [
        (1000, 1000, Ok(1000)),
        (1001, 1000, Err(TooLarge)),
        (limit, u32::MAX, Ok(MAX_PROOF_BYTES)),
        (limit + 1, u32::MAX, Err(TooLarge)),
    ] {
        let request = ProveRequest { max_proof_bytes, ..build_request(b"scan", [0], proof_bytes) };
        let mut outcomes = collect_outcomes(&host.connect("analyst", 0), request).await.unwrap();
        assert_eq!(outcomes.remove(&0).unwrap().map(|proof| proof.len()), expected);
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
        let (_network, host, coordinator) = start_network(3).await;
        let _owners = host.connect_owners(&coordinator, 2).await;
        let (mut reader, mut writer) = open_connection(&host, "owner", 2).await;
        writer.write_message(&ClientMessage::Owner(OwnerMessage::SetServing(true))).await.unwrap();
        wait_until(|| coordinator.get_status().serving_owner_count == 3).await;

        let send_reply = async {
            while !matches!(
                reader.read_message(MAX_SERVER_FRAME_BYTES).await.unwrap(),
                ServerMessage::ProofRequests(_)
            ) {}
            writer.queue_frame(reply);
            writer.flush().await.unwrap();
        };
        let analyst = host.connect("analyst", 0);
        let query = collect_outcomes(&analyst, build_request(b"scan", 0..3, 0));
        let mut expected = build_expected_outcomes(b"scan", 2);
        expected.insert(2, Err(reason));
        assert_eq!(tokio::join!(query, send_reply).0, Ok(expected));
    }
}

#[tokio::test]
async fn slow_reader_pauses_only_its_own_query() {
    struct CountingProver(Arc<AtomicUsize>);

    impl Prover for CountingProver {
        fn prove(
            &self,
            request: ProofRequest<'_>,
            proof: &mut Vec<u8>,
        ) -> Result<(), MissingReason> {
            self.0.fetch_add(usize::from(request.scan == b"heavy"), Relaxed);
            LabelProver(0).prove(request, proof)
        }
    }

    let (_network, host, coordinator) = start_network(100).await;
    let heavy_count = Arc::<AtomicUsize>::default();
    let _owners: Vec<_> = (0..100)
        .map(|owner| host.connect_owner(owner, CountingProver(heavy_count.clone())))
        .collect();
    wait_until(|| coordinator.get_status().serving_owner_count == 100).await;

    // The answer of 100 MiB exceeds what a connection may queue.
    let (mut reader, mut writer) = open_connection(&host, "analyst", 0).await;
    let request = Request::Prove(build_request(b"heavy", 0..100, 1 << 20));
    writer.write_message(&ClientMessage::Request(RequestId(0), request)).await.unwrap();
    wait_until(|| heavy_count.load(Relaxed) > 0).await;
    let analyst = host.connect("analyst", 1);
    for _ in 0..40 {
        let outcomes = collect_outcomes(&analyst, build_request(b"light", 0..100, 0)).await;
        assert_eq!(outcomes.unwrap().values().flatten().count(), 100);
    }
    assert!(heavy_count.load(Relaxed) <= 16, "{heavy_count:?} proofs were requested");

    let mut proof_count = 0;
    while let ServerMessage::Partial(_, Response::Proofs(chunk)) =
        reader.read_message(MAX_SERVER_FRAME_BYTES).await.unwrap()
    {
        proof_count += chunk.0.len() >> 20;
    }
    assert_eq!(proof_count, 100);
}

#[tokio::test]
async fn refuses_queries_while_owners_have_a_backlog_and_answers_the_admitted_ones() {
    let (_network, host, coordinator) = start_network(8).await;
    let owners = host.connect_owners(&coordinator, 8).await;
    let analyst = host.connect("analyst", 0);
    let run_query = || collect_outcomes(&analyst, build_request(b"scan", 0..8, 0));
    let is_refused =
        |result: &_| matches!(result, Err(LinkError::Request(RequestError::Overloaded(_))));
    let expected = Ok(build_expected_outcomes(b"scan", 8));
    assert_eq!(run_query().await, expected);

    owners.iter().for_each(|owner| owner.set_stalled(true));
    let mut queries: FuturesUnordered<_> =
        (0..2 * MIN_BACKLOG_REQUESTS).map(|_| run_query()).collect();
    let refusal = tokio::select! {
        Some(result) = queries.next() => result,
        () = wait_until(|| coordinator.get_status().backlog >= MAX_BACKLOG) => run_query().await,
    };
    assert!(is_refused(&refusal), "{refusal:?}");

    owners.iter().for_each(|owner| owner.set_stalled(false));
    let results: Vec<_> = queries.collect().await;
    assert!(results.iter().all(|result| is_refused(result) || *result == expected));
    assert!(results.iter().filter(|result| result.is_ok()).count() >= MIN_BACKLOG_REQUESTS);
    wait_until(|| coordinator.get_status().backlog.is_zero()).await;
    assert_eq!(run_query().await, expected);
}

#[tokio::test]
async fn cancelled_query_releases_its_capacity() {
    let (_network, host, coordinator) = start_network(100).await;
    let _owners = host.connect_owners(&coordinator, 100).await;
    let (_reader, mut writer) = open_connection(&host, "analyst", 0).await;
    let request = Request::Prove(build_request(b"heavy", 0..100, 1 << 20));
    writer.write_message(&ClientMessage::Request(RequestId(0), request)).await.unwrap();
    wait_until(|| coordinator.get_status().pending_target_count > 0).await;
    writer.write_message(&ClientMessage::Cancel(RequestId(0))).await.unwrap();
    wait_until(|| coordinator.get_status().pending_target_count == 0).await;
    writer.write_message(&ClientMessage::Ping).await.expect("the connection is still open");
}

#[tokio::test]
async fn drain_finishes_an_open_query_and_refuses_a_new_one() {
    let (_network, host, coordinator) = start_network(1).await;
    let owners = host.connect_owners(&coordinator, 1).await;
    let analyst = host.connect("analyst", 0);
    owners[0].set_stalled(true);
    let open_query = collect_outcomes(&analyst, build_request(b"open", 0..1, 0));
    let shutdown = async {
        wait_until(|| coordinator.get_status().pending_target_count > 0).await;
        tokio::join!(biased; coordinator.drain_requests(), async {
            let refusal = collect_outcomes(&analyst, build_request(b"new", 0..1, 0)).await;
            assert!(refusal.unwrap_err().to_string().contains("shutting down"));
            owners[0].set_stalled(false);
        });
        coordinator.shutdown().await;
    };
    assert_eq!(tokio::join!(open_query, shutdown).0, Ok(build_expected_outcomes(b"open", 1)));
}

#[tokio::test]
async fn reports_no_owner_as_offline_before_it_could_reconnect() {
    // A slow machine can miss the warm-up period, and then starts another coordinator.
    loop {
        let (_network, host, coordinator) = start_network(1).await;
        let request = build_request(b"scan", [0], 0);
        let outcomes = collect_outcomes(&host.connect("analyst", 0), request).await;
        if !coordinator.is_warmed_up() {
            assert!(matches!(outcomes, Err(LinkError::Request(RequestError::Unavailable(_)))));
            return;
        }
    }
}
