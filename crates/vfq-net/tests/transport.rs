//! Tests of connections, links and servers on loopback sockets.

use std::cell::{Cell, RefCell};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{BoxFuture, join_all};
use tokio::io::AsyncReadExt;
use tokio::net::TcpStream;
use tokio::sync::{mpsc, oneshot};
use tokio::time::Instant;
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::keys::SecretKey;
use vfq_core::round::{Lane, LaneId, RoundId};
use vfq_net::frame::{FrameError, FrameReader, FrameWriter};
use vfq_net::{
    ConnectError, Connection, Endpoint, LaneService, Link, LinkError, LinkOptions, LinkShape,
    Listener, Refusal, RegistryClient, Responder, connect, serve_requests,
};
use vfq_protocol::limits::{
    MAX_CONCURRENT_HANDSHAKES, MAX_KEY_MEMORY_BYTES, MAX_OPEN_REQUESTS, MAX_SERVER_FRAME_BYTES,
    MAX_UNREAD_BYTES, MAX_UNSENT_BYTES,
};
use vfq_protocol::proofs::{MissingReason, Outcome};
use vfq_protocol::rounds::{LaneRequest, LaneTask};
use vfq_protocol::{
    ClientMessage, OwnerMessage, Request, RequestError, RequestId, RequestPart, Response,
    ServerMessage,
};

const SERVER: u8 = 1;
const CLIENT: u8 = 2;
const UNKNOWN: u8 = 3;

fn build_key(party: u8) -> SecretKey {
    SecretKey::from_seed([party; 32])
}

fn start_listener() -> (Listener<()>, Endpoint) {
    let client_key = build_key(CLIENT).public_key();
    let authorize = move |key: &_| (*key == client_key).then_some(()).ok_or(Refusal::NotEnrolled);
    let listener = Listener::bind("127.0.0.1:0", &build_key(SERVER), authorize).unwrap();
    let address = listener.local_address().unwrap().to_string();
    (listener, Endpoint { address, public_key: build_key(SERVER).public_key() })
}

/// Returns the dialer's and the listener's end of a new connection.
async fn connect_pair(listener: &mut Listener<()>, endpoint: &Endpoint) -> [Connection; 2] {
    let key = build_key(CLIENT);
    let (client, (server, ())) =
        tokio::join!(async { connect(endpoint, &key).await.unwrap() }, listener.accept());
    [client, server]
}

fn build_chunk(size_bytes: usize) -> Response {
    Response::LogCopy((0..size_bytes).map(|index| (index % 251) as u8).collect())
}

/// Builds the request that [`send_chunk`] answers with `size_bytes` bytes.
fn build_request(size_bytes: usize) -> Request {
    Request::FollowFrom(size_bytes as u64)
}

async fn send_chunk(request: Request, _: Responder) -> Result<Response, RequestError> {
    match request {
        Request::FollowFrom(size_bytes) => Ok(build_chunk(size_bytes as usize)),
        _ => std::future::pending().await,
    }
}

async fn check_round_trip(link: &Link, size_bytes: usize) {
    match (link.call(build_request(size_bytes)).await.unwrap(), build_chunk(size_bytes)) {
        (Response::LogCopy(actual), Response::LogCopy(expected)) if actual == expected => {}
        _ => panic!("the response of {size_bytes} bytes differs"),
    }
}

#[tokio::test]
async fn connection_requires_the_pinned_server_key_and_an_admitted_client_key() {
    let (mut listener, endpoint) = start_listener();
    let peer_keys = connect_pair(&mut listener, &endpoint).await.map(|end| end.peer_key());
    assert_eq!(peer_keys, [SERVER, CLIENT].map(|party| build_key(party).public_key()));

    let acceptance = tokio::spawn(async move { listener.accept().await });
    let result = connect(&endpoint, &build_key(UNKNOWN)).await;
    assert!(matches!(result, Err(ConnectError::Refused(Refusal::NotEnrolled))));
    let wrong_endpoint = Endpoint { public_key: build_key(UNKNOWN).public_key(), ..endpoint };
    let error = connect(&wrong_endpoint, &build_key(CLIENT)).await.err().unwrap();
    assert!(
        error.to_string().contains(&format!("expected {}", wrong_endpoint.public_key)),
        "{error}"
    );
    assert!(!acceptance.is_finished());
}

#[tokio::test]
async fn idle_sockets_cannot_hold_every_handshake_slot() {
    rlimit::increase_nofile_limit(u64::MAX).unwrap();
    let (mut listener, endpoint) = start_listener();
    let mut idle_sockets = Vec::new();
    for _ in 0..MAX_CONCURRENT_HANDSHAKES + 100 {
        idle_sockets.push(TcpStream::connect(&endpoint.address).await.unwrap());
    }
    connect_pair(&mut listener, &endpoint).await;
    assert_eq!(idle_sockets[0].read(&mut [0]).await.unwrap(), 0, "the oldest socket is closed");
    let error = idle_sockets[MAX_CONCURRENT_HANDSHAKES / 2].try_read(&mut [0]).unwrap_err();
    assert_eq!(error.kind(), std::io::ErrorKind::WouldBlock, "no handshake has timed out yet");
}

#[tokio::test]
async fn multiplexes_requests_of_any_size_with_and_without_shaping() {
    let shape = LinkShape::new(Duration::from_millis(4), Some(1 << 24), Some(1 << 30));
    for shape in [None, Some(shape)] {
        let (mut listener, endpoint) = start_listener();
        let link = Link::new(endpoint, build_key(CLIENT), LinkOptions { shape, service: None });
        tokio::spawn(serve_requests(listener.accept().await.0, send_chunk));
        join_all((0..23).rev().map(|exponent| check_round_trip(&link, (1 << exponent) - 1))).await;
    }
}

#[tokio::test]
async fn shaped_link_is_never_faster_than_its_delay_and_rate() {
    let shape = Some(LinkShape::new(Duration::from_millis(40), None, Some(100_000_000)));
    let (mut listener, endpoint) = start_listener();
    let link = Link::new(endpoint, build_key(CLIENT), LinkOptions { shape, service: None });
    tokio::spawn(serve_requests(listener.accept().await.0, send_chunk));
    link.wait_until_connected().await;
    let start_time = Instant::now();
    check_round_trip(&link, 1_000_000).await;
    assert!(start_time.elapsed() >= Duration::from_millis(40 + 80));
}

#[tokio::test]
async fn disabled_shape_does_not_apply_to_new_connections() {
    let shape = LinkShape::new(Duration::from_secs(3_600), None, None);
    shape.set_enabled(false);
    let (mut listener, endpoint) = start_listener();
    let link =
        Link::new(endpoint, build_key(CLIENT), LinkOptions { shape: Some(shape), service: None });
    tokio::spawn(async move { serve_requests(listener.accept().await.0, send_chunk).await });
    check_round_trip(&link, 1).await;
}

#[tokio::test]
async fn link_fails_requests_to_a_silent_server_and_reconnects() {
    let (mut listener, endpoint) = start_listener();
    let link = Link::new(endpoint, build_key(CLIENT), LinkOptions::default());
    let _unread_connection = listener.accept().await;
    let error = link.call(build_request(1)).await.unwrap_err();
    assert!(error.to_string().ends_with(&FrameError::Unresponsive.to_string()), "{error}");
    assert_eq!(link.call(build_request(1)).await.unwrap_err(), error);

    tokio::spawn(serve_requests(listener.accept().await.0, send_chunk));
    link.wait_until_connected().await;
    check_round_trip(&link, 1).await;
}

#[tokio::test]
async fn dropping_a_response_stream_drops_the_servers_work() {
    let (mut listener, endpoint) = start_listener();
    let link = Link::new(endpoint, build_key(CLIENT), LinkOptions::default());
    let (sender, mut receiver) = mpsc::channel::<()>(1);
    let mut sender = Some(sender);
    tokio::spawn(serve_requests(listener.accept().await.0, move |_, responder| {
        let sender = sender.take();
        async move {
            let _sender = sender;
            responder.send(Response::Done);
            std::future::pending().await
        }
    }));
    link.call(Request::Follow).await.unwrap();
    assert_eq!(receiver.recv().await, None);
}

#[tokio::test]
async fn link_bounds_the_responses_that_its_caller_does_not_read() {
    let (mut listener, endpoint) = start_listener();
    let link = Link::new(endpoint, build_key(CLIENT), LinkOptions::default());
    let responses = link.send_request(Request::Follow);
    let (mut reader, mut writer) = listener.accept().await.0.into_split();
    let ClientMessage::Request(id, _) = reader.read_message(100).await.unwrap() else {
        panic!("expected a request")
    };
    let (message, chunk_count) =
        (ServerMessage::Partial(id, build_chunk(1 << 20)), MAX_UNREAD_BYTES >> 20);
    for _ in 0..=chunk_count {
        writer.write_message(&message).await.unwrap();
    }
    while !matches!(reader.read_message(100).await.unwrap(), ClientMessage::Cancel(_)) {}
    let errors: Vec<_> = responses.map(Result::err).collect().await;
    assert_eq!(errors[chunk_count - 1..], [None, Some(LinkError::BufferFull)]);
}

#[tokio::test]
async fn server_closes_a_connection_that_does_not_read() {
    let (mut listener, endpoint) = start_listener();
    let [client, server] = connect_pair(&mut listener, &endpoint).await;
    let (_reader, mut writer) = client.into_split();
    for id in (0..2 * (MAX_UNSENT_BYTES as u64 >> 20)).map(RequestId) {
        writer.write_message(&ClientMessage::Request(id, build_request(1 << 20))).await.unwrap();
    }
    let error = serve_requests(server, send_chunk).await;
    assert!(matches!(error, FrameError::ProtocolViolation(_)), "{error}");
}

#[tokio::test]
async fn server_refuses_requests_beyond_its_limit() {
    let (mut listener, endpoint) = start_listener();
    let [client, server] = connect_pair(&mut listener, &endpoint).await;
    tokio::spawn(serve_requests(server, send_chunk));
    let (mut reader, mut writer) = client.into_split();
    let limit = MAX_OPEN_REQUESTS as u64;
    (0..=limit).for_each(|id| {
        writer.queue_message(&ClientMessage::Request(RequestId(id), Request::Follow))
    });
    writer.flush().await.unwrap();
    let message = reader.read_message(MAX_SERVER_FRAME_BYTES).await.unwrap();
    assert!(
        matches!(message, ServerMessage::Final(id, Err(RequestError::Overloaded(_))) if id.0 == limit)
    );
}

#[tokio::test]
async fn one_request_searches_for_the_leader_while_the_others_wait() {
    const ELECTION_ATTEMPT_COUNT: usize = 10;
    let [(first, first_endpoint), (second, second_endpoint)] = [(); 2].map(|()| start_listener());
    let (attempt_counts, has_leader) = (RefCell::new([0; 256]), Cell::new(false));
    let serve_node = async |mut listener: Listener<()>, wins_election: bool| {
        let handle_request = |request, _| {
            let Request::SealNonces(Hash([id, ..])) = request else { unreachable!() };
            let count = &mut attempt_counts.borrow_mut()[usize::from(id)];
            *count += 1;
            has_leader.set(has_leader.get() || *count >= ELECTION_ATTEMPT_COUNT);
            let response = (wins_election && has_leader.get()).then_some(Response::Done);
            std::future::ready(response.ok_or(RequestError::NotLeader { leader: None }))
        };
        serve_requests(listener.accept().await.0, handle_request).await
    };
    let client = RegistryClient::new(&[first_endpoint, second_endpoint], &build_key(CLIENT));
    let calls = (0..=u8::MAX).map(|id| client.call(Request::SealNonces(Hash([id; 32]))));
    tokio::select! {
        results = join_all(calls) => assert!(results.iter().all(Result::is_ok)),
        error = serve_node(first, false) => panic!("{error}"),
        error = serve_node(second, true) => panic!("{error}"),
    }
    // Each of the others asks the previous leader once, and then the new one.
    assert_eq!(attempt_counts.borrow().iter().filter(|&&count| count > 2).count(), 1);
}

/// Evaluates a lane until `is_released` is set, or until the deadline.
#[derive(Default)]
struct BlockingService {
    is_released: AtomicBool,
}

impl LaneService for BlockingService {
    /// The reply has `request.version` bytes.
    fn evaluate_lane(
        &self,
        request: &LaneRequest<'_>,
        deadline: std::time::Instant,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        while !self.is_released.load(Ordering::Relaxed) {
            if std::time::Instant::now() >= deadline {
                return Err(MissingReason::Stalled);
            }
            std::thread::sleep(Duration::from_millis(1));
        }
        reply.resize(request.version as usize, 0);
        Ok(())
    }
}

/// Returns a link with `service`, and the coordinator's end of its connection.
async fn connect_service(service: Arc<dyn LaneService>) -> (Link, FrameReader, FrameWriter) {
    let (mut listener, endpoint) = start_listener();
    let options = LinkOptions { service: Some(service), ..Default::default() };
    let link = Link::new(endpoint, build_key(CLIENT), options);
    let (reader, writer) = listener.accept().await.0.into_split();
    (link, reader, writer)
}

fn build_lane_request(lane: Lane, reply_bytes: u64) -> ServerMessage {
    let task = LaneTask {
        pin: None,
        lane: LaneId { round: RoundId(0), lane },
        manifest: vfq_core::hash::Hash::ZERO,
        scan_count: 0,
        scans: Vec::new(),
    };
    ServerMessage::LaneRequests(lane, encode(&LaneRequest { version: reply_bytes, task }).into())
}

/// Skips progress reports, whose number depends on timing.
async fn read_owner_message(reader: &mut FrameReader) -> OwnerMessage {
    loop {
        let message = reader.read_message(MAX_SERVER_FRAME_BYTES).await.unwrap();
        if let ClientMessage::Owner(message) = message
            && !matches!(message, OwnerMessage::LaneProgress(_))
        {
            return message;
        }
    }
}

#[tokio::test]
async fn slow_evaluation_in_the_fast_lane_blocks_no_other_request() {
    let service = Arc::<BlockingService>::default();
    let (link, mut reader, mut writer) = connect_service(service.clone()).await;
    writer.queue_message(&build_lane_request(Lane::Fast, 0));
    writer.write_message(&ServerMessage::StateChanged(7)).await.unwrap();
    link.watch_state_changes().wait_for(|&size| size == 7).await.unwrap();
    service.is_released.store(true, Ordering::Relaxed);
    let message = read_owner_message(&mut reader).await;
    let OwnerMessage::LaneOutcomes(Lane::Fast, outcome) = message else { panic!("{message:?}") };
    assert_eq!(outcome, encode(&Outcome::Proof(&[])));
}

/// Reports the time until each deadline, and evaluates for `request.version` milliseconds.
struct DeadlineService(mpsc::UnboundedSender<Duration>);

impl LaneService for DeadlineService {
    fn evaluate_lane(
        &self,
        request: &LaneRequest<'_>,
        deadline: std::time::Instant,
        _: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        self.0.send(deadline.saturating_duration_since(std::time::Instant::now())).unwrap();
        std::thread::sleep(Duration::from_millis(request.version));
        Ok(())
    }
}

#[tokio::test]
async fn lane_that_starts_shortly_before_its_timeout_has_time_to_finish() {
    let (sender, mut times) = mpsc::unbounded_channel();
    let (_link, _reader, mut writer) = connect_service(Arc::new(DeadlineService(sender))).await;
    writer.queue_message(&build_lane_request(Lane::Slow, 3_500));
    writer.write_message(&build_lane_request(Lane::Slow, 0)).await.unwrap();
    times.recv().await;
    let time = times.recv().await.unwrap();
    assert!(time > Duration::from_millis(1_500), "{time:?}");
}

/// Reports each wait before a reply, and ends it once the report is dropped.
struct WaitingService(mpsc::UnboundedSender<oneshot::Sender<()>>);

impl LaneService for WaitingService {
    fn evaluate_lane(
        &self,
        _: &LaneRequest<'_>,
        _: std::time::Instant,
        _: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        Ok(())
    }

    fn wait_before_reply(&self) -> BoxFuture<'_, ()> {
        let (sender, receiver) = oneshot::channel();
        self.0.send(sender).unwrap();
        Box::pin(async { _ = receiver.await })
    }
}

#[tokio::test]
async fn reply_to_a_lane_waits_once_for_its_service_while_other_replies_pass() {
    for [lane, other_lane] in [[Lane::Fast, Lane::Slow], [Lane::Slow, Lane::Fast]] {
        let (sender, mut waits) = mpsc::unbounded_channel();
        let (_link, mut reader, mut writer) =
            connect_service(Arc::new(WaitingService(sender))).await;
        writer.write_message(&build_lane_request(lane, 0)).await.unwrap();
        let lane_wait = tokio::select! {
            wait = waits.recv() => wait,
            message = read_owner_message(&mut reader) => panic!("{message:?} did not wait"),
        };
        writer.write_message(&build_lane_request(other_lane, 0)).await.unwrap();
        drop(waits.recv().await);
        let message = read_owner_message(&mut reader).await;
        assert!(matches!(message, OwnerMessage::LaneOutcomes(actual, _) if actual == other_lane));
        assert!(waits.is_empty());
        drop(lane_wait);
        assert!(matches!(read_owner_message(&mut reader).await, OwnerMessage::LaneOutcomes(..)));
    }
}

/// Refuses requests while its value is false, and makes them wait until it is true.
#[derive(Default)]
struct LeasedService(tokio::sync::watch::Sender<bool>);

impl LaneService for LeasedService {
    fn evaluate_lane(
        &self,
        _: &LaneRequest<'_>,
        _: std::time::Instant,
        _: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        self.0.borrow().then_some(()).ok_or(MissingReason::Offline)
    }

    fn wait_before_request(&self) -> BoxFuture<'_, ()> {
        Box::pin(async { _ = self.0.subscribe().wait_for(|&is_valid| is_valid).await })
    }
}

#[tokio::test]
async fn link_reads_further_messages_while_requests_wait_for_their_service() {
    let service = Arc::<LeasedService>::default();
    let (link, mut reader, mut writer) = connect_service(service.clone()).await;
    Lane::ALL.iter().for_each(|&lane| writer.queue_message(&build_lane_request(lane, 0)));
    writer.write_message(&ServerMessage::StateChanged(7)).await.unwrap();
    link.watch_state_changes().wait_for(|&size| size == 7).await.unwrap();
    service.0.send_replace(true);
    for _ in Lane::ALL {
        let message = read_owner_message(&mut reader).await;
        let OwnerMessage::LaneOutcomes(_, outcome) = &message else {
            panic!("{message:?} has no outcome");
        };
        assert_eq!(*outcome, encode(&Outcome::Proof(&[])), "{message:?}");
    }
}

#[tokio::test]
async fn other_replies_pass_between_the_parts_of_a_large_result() {
    const REPLY_BYTES: usize = 4_000_000;
    let service = Arc::new(BlockingService { is_released: true.into() });
    let (_link, mut reader, mut writer) = connect_service(service).await;
    writer.write_message(&build_lane_request(Lane::Slow, REPLY_BYTES as u64)).await.unwrap();
    let (mut outcomes, mut has_other_reply) = (Vec::new(), false);
    loop {
        match read_owner_message(&mut reader).await {
            OwnerMessage::LaneOutcomesPart(_, part) => {
                if outcomes.is_empty() {
                    writer.write_message(&build_lane_request(Lane::Fast, 0)).await.unwrap();
                }
                outcomes.extend(part);
            }
            OwnerMessage::LaneOutcomes(Lane::Slow, part) => break outcomes.extend(part),
            _ => has_other_reply = true,
        }
    }
    assert!(has_other_reply && outcomes == encode(&Outcome::Proof(&vec![0; REPLY_BYTES])));
}

/// The link shares this test's thread, so it runs whenever the reader has drained the socket.
#[tokio::test]
async fn reply_passes_the_parts_of_row_proofs() {
    use vfq_protocol::row_proofs::{PART_BYTES, TaskId, TaskReport};
    const PART_COUNT: usize = 24;
    let service = Arc::new(BlockingService { is_released: true.into() });
    let (link, mut reader, mut writer) = connect_service(service).await;
    let part = TaskReport::Part { bytes: vec![0; PART_BYTES].into(), remaining_bytes: 0 };
    let _upload = link.send_request(Request::ReportRowProofs(vec![(TaskId(0), part); PART_COUNT]));
    writer.write_message(&build_lane_request(Lane::Fast, 0)).await.unwrap();
    let mut received_bytes = 0;
    while received_bytes < PART_COUNT * PART_BYTES {
        match reader.read_message(usize::MAX).await.unwrap() {
            ClientMessage::Owner(OwnerMessage::LaneOutcomes(..)) => return,
            message => received_bytes += encode(&message).len(),
        }
    }
    panic!("the reply waits behind {received_bytes} bytes of row proofs");
}

#[tokio::test]
async fn both_ends_notice_a_frame_that_arrives_slowly() {
    const SIZE_BYTES: usize = 600_000;
    // The request takes 4.8 s, which exceeds the time that the link waits for a pong.
    let shape = Some(LinkShape::new(Duration::ZERO, Some(1_000_000), Some(8_000_000)));
    let (mut listener, endpoint) = start_listener();
    let link = Link::new(endpoint, build_key(CLIENT), LinkOptions { shape, service: None });
    let handle_request = |_, _| async { Ok(build_chunk(SIZE_BYTES)) };
    tokio::spawn(serve_requests(listener.accept().await.0, handle_request));
    assert_eq!(link.get_transfer_time(), None);
    let bytes = vec![0; SIZE_BYTES].into();
    let report = vfq_protocol::row_proofs::TaskReport::Part { bytes, remaining_bytes: 0 };
    let task = vfq_protocol::row_proofs::TaskId(0);
    link.call(Request::ReportRowProofs(vec![(task, report)])).await.unwrap();
    assert!(link.get_transfer_time().is_some());
}

/// Each connection stays within its own limits. The requests are incomplete, or never answered.
#[tokio::test(flavor = "multi_thread", worker_threads = 2)]
async fn connections_of_one_key_share_a_limit_on_memory() {
    const PART_BYTES: usize = 4 << 20;
    const PART_COUNT: usize = 16;
    let bytes = bytes::Bytes::from(vec![0; PART_BYTES]);
    for is_complete in [false, true] {
        let (mut listener, endpoint) = start_listener();
        let (mut clients, mut servers) = (Vec::new(), tokio::task::JoinSet::new());
        for _ in 0..=MAX_KEY_MEMORY_BYTES / (PART_COUNT * PART_BYTES) {
            let [client, server] = connect_pair(&mut listener, &endpoint).await;
            servers.spawn(serve_requests(server, |request, _| async move {
                let _request = request;
                std::future::pending().await
            }));
            let (_, writer) = clients.push_mut(client.into_split());
            for index in 0..PART_COUNT {
                let (offset, bytes) = (index * PART_BYTES, bytes.clone());
                let request = match is_complete {
                    true => Request::LogCopy(bytes),
                    false => {
                        Request::Part(RequestPart { transfer_id: 0, offset, bytes, is_last: false })
                    }
                };
                writer.queue_message(&ClientMessage::Request(RequestId(index as u64), request));
                let _ = writer.flush().await;
            }
        }
        let reason = servers.join_next().await.unwrap().unwrap();
        assert!(matches!(reason, FrameError::MemoryLimit { .. }), "{reason}");
    }
}

#[tokio::test]
async fn request_over_a_duration_arrives_evenly_and_without_acknowledgments() {
    let (mut listener, endpoint) = start_listener();
    let link = Link::new(endpoint, build_key(CLIENT), LinkOptions::default());
    let (mut reader, _writer) = listener.accept().await.0.into_split();
    let bytes = vec![7; 1 << 20].into();
    let request = Request::Part(RequestPart { transfer_id: 0, offset: 0, bytes, is_last: true });
    let (expected, duration, start_time) =
        (encode(&request), Duration::from_secs(1), Instant::now());
    let read_request = async {
        let mut received = Vec::new();
        while received.len() < expected.len() {
            let message = reader.read_message(64 << 10).await.unwrap();
            let ClientMessage::Request(_, Request::Part(part)) = message else { continue };
            let share = part.offset as f64 / expected.len() as f64;
            assert!(start_time.elapsed() >= duration.mul_f64(share));
            received.extend_from_slice(&part.bytes);
            assert_eq!(part.is_last, received.len() == expected.len());
        }
        received
    };
    tokio::select! {
        result = link.call_over_duration(&request, duration) => panic!("{result:?}"),
        received = read_request => assert!(received == expected),
    }
}
