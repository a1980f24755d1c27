//! A coordinator, three mock registry nodes that serve one in-memory registry, and links to them.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::num::NonZero;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use tempfile::TempDir;
use tokio::task::{AbortHandle, JoinSet};
use tokio::time::{sleep, timeout};
use vfq_coordinator::{Coordinator, CoordinatorConfig, CoordinatorOptions};
use vfq_core::assignment::Routes;
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{SecretKey, Signable, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{
    Asker, Block, Lane, LaneId, ListedRequest, Round, RoundRequest, RoundScan, ScanResult,
    SubscriptionId,
};
use vfq_core::state::RegistryState;
use vfq_core::sync::{Nonce, PrefixProof};
use vfq_net::{
    Endpoint, LaneService, Link, LinkError, LinkOptions, Listener, Responder, serve_requests,
};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{
    Admission, BlocksSize, LaneEvent, LaneRequest, LaneStatus, LaneUpdate, OwnerDelay, RetryRequest,
};
use vfq_protocol::{Request, RequestError, Response};
use vfq_registry::log_copy::{CopyRequest, CopyResponse};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::Trust;

use crate::mock_owner::MockOwner;

pub const REGISTRY_SIZE: usize = 3;
/// Longer than a coordinator waits for a leader.
pub const QUEUE_TIMEOUT: Duration = Duration::from_secs(6);
const POLL_INTERVAL: Duration = Duration::from_millis(10);
const SEAL_INTERVAL: Duration = Duration::from_millis(100);
const TEST_TIMEOUT: Duration = Duration::from_secs(120);

#[derive(Clone, Copy, PartialEq)]
pub enum NodeFault {
    /// Answers pings and nothing else.
    Silent,
    /// Delivers one checkpoint every 500 ms, so it falls further and further behind.
    Lagging,
    /// Sends a snapshot whose state has an owner that the checkpoint does not seal.
    ForgedState,
}

pub struct MockRegistry {
    pub log: TestRegistry,
    pub leader_index: usize,
    pub faults: [Option<NodeFault>; REGISTRY_SIZE],
    /// The index of the node that each `Follow` request went to, in order.
    pub followed_indexes: Vec<usize>,
    /// The roots that the nodes read from the log, by log index.
    pub replaced_roots:
        std::collections::BTreeMap<u64, vfq_core::keys::Signed<vfq_core::root::OwnerRoot>>,
    /// The node and the time of each `QueueScans`. The first is admitted, and times out.
    pub submissions: Vec<(usize, Instant)>,
    nonce_roots: Vec<Hash>,
    /// The content of each round, with the index of its entry.
    rounds: Vec<(usize, Arc<Round>)>,
}

pub struct Network {
    pub registry: Arc<Mutex<MockRegistry>>,
    nodes: Vec<Endpoint>,
    directory: TempDir,
    /// The socket and the task of each node.
    node_tasks: Vec<(TcpListener, AbortHandle)>,
    tasks: JoinSet<()>,
}

impl Network {
    pub fn start(owner_count: u32) -> Self {
        let mut log = TestRegistry::new(owner_count);
        for owner in (0..owner_count).map(OwnerId) {
            log.publish_root(owner, 1).unwrap();
        }
        let registry = Arc::new(Mutex::new(MockRegistry {
            log,
            leader_index: 1,
            faults: [None; REGISTRY_SIZE],
            followed_indexes: Vec::new(),
            replaced_roots: Default::default(),
            submissions: Vec::new(),
            nonce_roots: Vec::new(),
            rounds: Vec::new(),
        }));
        let mut tasks = JoinSet::new();
        let start_node = |index| {
            let (key, socket) =
                (derive_key("registry", index as u32), TcpListener::bind("127.0.0.1:0").unwrap());
            let address = socket.local_addr().unwrap().to_string();
            let task = tasks.spawn(run_node(
                registry.clone(),
                index,
                socket.try_clone().unwrap(),
                key.clone(),
            ));
            (Endpoint { address, public_key: key.public_key() }, (socket, task))
        };
        let (nodes, node_tasks) = (0..REGISTRY_SIZE).map(start_node).unzip();
        let sealer = registry.clone();
        tasks.spawn(async move {
            loop {
                sleep(SEAL_INTERVAL).await;
                let MockRegistry { log, nonce_roots, .. } = &mut *sealer.lock();
                log.seal(std::mem::take(nonce_roots));
            }
        });
        Self { registry, nodes, directory: TempDir::new().unwrap(), node_tasks, tasks }
    }

    /// Logs a round in which both analysts ask every owner for `scan`.
    pub fn open_round(&self, scan: &[u8]) -> Query {
        self.open_scans(&[scan.to_vec()], |_| ())
    }

    /// Like [`Self::open_round`], with a leader that applies `alter_round`. Only the second analyst
    /// asks for the scans after the first.
    pub fn open_scans(&self, scans: &[Vec<u8>], alter_round: impl FnOnce(&mut Round)) -> Query {
        let MockRegistry { log, rounds, .. } = &mut *self.registry.lock();
        let (subscription, network) = (SubscriptionId(rand::random()), log.state().network());
        let scans =
            Vec::from_iter(scans.iter().map(|scan| (Bytes::from(scan.clone()), OwnerSet::all())));
        let mut content = Round::default();
        let askers = [0, 1].map(|index| {
            let scan_count = if index == 0 { 1 } else { scans.len() };
            let request = RoundRequest {
                analyst: MemberId(index),
                nonce: Nonce(rand::random()),
                issued_at_ms: log.state().catalog().clock_ms(),
                subscription,
                is_exclusive: false,
                pin: None,
                scans: scans[..scan_count].into(),
            };
            let digest = request.compute_digest(network);
            let mut signed = Signed::sign(request, network, &derive_key("analyst", index));
            signed.body.scans.clear();
            let positions = (0..scan_count as u32).map(|position| (Lane::Fast, position)).collect();
            content.requests.push(ListedRequest { signed, positions });
            Asker { analyst: MemberId(index), subscription, request: digest }
        });
        for (index, (scan, owners)) in scans.into_iter().enumerate() {
            content.lanes[0].push(RoundScan {
                scan,
                owners,
                askers: askers[index.min(1)..].into(),
            });
        }
        alter_round(&mut content);
        let (content, requests) = (Arc::new(content), askers.map(|asker| asker.request));
        // Each seal advances the registry clock, by which earlier rounds would expire.
        log.timestamp_ms -= SEAL_INTERVAL.as_millis() as u64;
        let (round, _) = log.log_round(&content);
        rounds.push((round.0 as usize, content));
        let (lane, routes) =
            (LaneId { round, lane: Lane::Fast }, Routes::default().update(log.state()));
        Query {
            subscription,
            retry: RetryRequest {
                request: requests[0],
                lane,
                owners: OwnerSet::all(),
                includes_deferred: true,
            },
            requests,
            routes,
        }
    }

    /// Restarts the node with `index` at the same address under `key`.
    pub fn replace_node(&mut self, index: usize, key: SecretKey) {
        let (socket, task) = &mut self.node_tasks[index];
        task.abort();
        *task = self.tasks.spawn(run_node(
            self.registry.clone(),
            index,
            socket.try_clone().unwrap(),
            key,
        ));
    }

    /// Binds a port and writes the files of the coordinator with `index`.
    pub fn prepare_host(&self, index: u32) -> Host {
        let key = derive_key("coordinator", index);
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let address = socket.local_addr().unwrap().to_string();
        let key_file = self.directory.path().join(format!("{index}.key"));
        let trust_file = self.directory.path().join("trust.toml");
        let trust = Trust::from_catalog(self.registry.lock().log.state().catalog());
        vfq_files::write_secret_key(&key_file, &key).unwrap();
        vfq_files::write_toml(&trust_file, &trust).unwrap();
        let mut config =
            CoordinatorConfig::new(key_file, trust_file, address.clone(), self.nodes.clone());
        config.shard_count = NonZero::new(2);
        Host {
            config,
            socket,
            registry: self.registry.clone(),
            endpoint: Endpoint { address, public_key: key.public_key() },
        }
    }
}

/// The port and configuration of a coordinator, which outlive its restarts.
pub struct Host {
    pub config: CoordinatorConfig,
    pub endpoint: Endpoint,
    socket: TcpListener,
    registry: Arc<Mutex<MockRegistry>>,
}

impl Host {
    pub async fn start_coordinator(&self) -> Coordinator {
        let listener = Some(self.socket.try_clone().unwrap());
        let options =
            CoordinatorOptions { listener, skips_log_copy: true, ..CoordinatorOptions::default() };
        Coordinator::start(self.config.clone(), options).await.unwrap()
    }

    pub fn connect(&self, role: &str, index: u32) -> Link {
        Link::new(self.endpoint.clone(), derive_key(role, index), LinkOptions::default())
    }

    /// Connects an owner that maps each encoded scan to cells with `get_cells`.
    pub fn connect_owner(
        &self,
        owner: u32,
        get_cells: impl Fn(&[u8]) -> Vec<u8> + Send + Sync + 'static,
    ) -> Link {
        let state = RegistryState::clone(self.registry.lock().log.state());
        let service =
            MockService { owner: MockOwner::new(OwnerId(owner), "owner"), state, get_cells };
        let options = LinkOptions { service: Some(Arc::new(service)), shape: None };
        let link = Link::new(self.endpoint.clone(), derive_key("owner", owner), options);
        link.set_serving(true);
        link
    }

    /// Connects owners from 0 on, each with the label of its own index, and waits until they serve.
    pub async fn connect_owners(&self, coordinator: &Coordinator, owner_count: u32) -> Vec<Link> {
        let links = (0..owner_count).map(|owner| self.connect_owner(owner, label_cells(owner)));
        let links: Vec<_> = links.collect();
        wait_until(|| coordinator.get_status().serving_owner_count == links.len()).await;
        links
    }
}

/// Starts a network with one serving coordinator and `owner_count` enrolled owners.
pub async fn start_network(owner_count: u32) -> (Network, Host, Coordinator) {
    let network = Network::start(owner_count);
    let host = network.prepare_host(0);
    let coordinator = host.start_coordinator().await;
    run_with_timeout(coordinator.wait_until_serving()).await;
    (network, host, coordinator)
}

/// Returns a function from a scan to cells that hold `label` and the scan.
pub fn label_cells(label: u32) -> impl Fn(&[u8]) -> Vec<u8> {
    move |scan| [&label.to_le_bytes(), scan].concat()
}

struct MockService<F> {
    owner: MockOwner,
    state: RegistryState,
    get_cells: F,
}

impl<F: Fn(&[u8]) -> Vec<u8> + Send + Sync> LaneService for MockService<F> {
    fn evaluate_lane(
        &self,
        request: &LaneRequest<'_>,
        _: Instant,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason> {
        *reply = self.owner.build_reply(&self.state, &request.task, None, &self.get_cells);
        Ok(())
    }
}

/// A request of a logged round.
#[derive(Clone)]
pub struct Query {
    subscription: SubscriptionId,
    /// Names every owner, so that the one running coordinator asks them all at once.
    pub retry: RetryRequest,
    /// By analyst. `retry` has the first.
    requests: [Hash; 2],
    routes: Routes,
}

impl Query {
    pub fn build_subscription(&self) -> Request {
        Request::Subscribe { id: self.subscription, replayed_requests: self.requests.into() }
    }
}

pub type Outcomes = BTreeMap<u32, Result<Vec<u8>, MissingReason>>;

/// Returns the cells of each owner or the reason for their absence, and checks that none has two.
pub async fn collect_outcomes(link: &Link, query: Query) -> Result<Outcomes, LinkError> {
    Ok(collect_updates(link, query).await?.0)
}

/// Like [`collect_outcomes`], and also returns the last status.
pub async fn collect_updates(
    link: &Link,
    query: Query,
) -> Result<(Outcomes, LaneStatus), LinkError> {
    let mut responses = link.send_request(query.build_subscription());
    run_with_timeout(responses.receive_response()).await?;
    let retry_owners = |request| {
        let retry = RetryRequest { request, ..query.retry.clone() };
        run_with_timeout(link.call(Request::RetryOwners(retry)))
    };
    match retry_owners(query.requests[0]).await {
        Err(LinkError::Request(RequestError::Forbidden)) => retry_owners(query.requests[1]).await?,
        result => result?,
    };
    let routes = &query.routes.get_coordinators()[0];
    let (mut outcomes, mut status) = (Outcomes::new(), LaneStatus::default());
    loop {
        let mut response = run_with_timeout(responses.receive_response()).await?;
        if let Response::NextBlocks { request, lane, size } = response {
            response = run_with_timeout(responses.receive_response()).await?;
            let Response::Lane(update @ LaneUpdate { event: LaneEvent::Blocks(blocks), .. }) =
                &response
            else {
                panic!("the announced blocks of {size:?} do not follow");
            };
            let size_bytes = size_of::<LaneUpdate>() + count_encoded_bytes(update);
            let actual = (update.request, update.lane, BlocksSize::new(blocks, size_bytes));
            assert_eq!(actual, (request, lane, size));
        }
        let Response::Lane(update) = response else {
            panic!("the subscription has ended with only {outcomes:?}");
        };
        match update.event {
            LaneEvent::Status(latest) => status = latest,
            LaneEvent::Logged(_) => {}
            LaneEvent::Blocks(entry) => {
                let mut body = &entry.blocks[0].block.body[..];
                for owner in routes.resolve_indexes(&entry.owners).unwrap() {
                    let Some(Some(ScanResult::Cells(cells))) = Block::take_result(&mut body) else {
                        panic!("owner {owner} has no cells");
                    };
                    assert!(outcomes.insert(owner.0, Ok(cells.to_vec())).is_none());
                }
            }
        }
        let failures = status.unavailable_owners.iter().filter_map(|(owner, delay)| match delay {
            OwnerDelay::Missing(reason) if !outcomes.contains_key(&owner.0) => {
                Some((owner.0, Err(*reason)))
            }
            _ => None,
        });
        let failures = Vec::from_iter(failures);
        if outcomes.len() + failures.len() == routes.get_owners().len() {
            outcomes.extend(failures);
            return Ok((outcomes, status));
        }
    }
}

pub async fn run_with_timeout<F: Future>(future: F) -> F::Output {
    timeout(TEST_TIMEOUT, future).await.expect("the operation finishes within TEST_TIMEOUT")
}

pub async fn wait_until(mut condition: impl FnMut() -> bool) {
    run_with_timeout(async {
        while !condition() {
            sleep(POLL_INTERVAL).await;
        }
    })
    .await;
}

async fn run_node(
    registry: Arc<Mutex<MockRegistry>>,
    index: usize,
    socket: TcpListener,
    key: SecretKey,
) {
    let mut listener = Listener::new(socket, &key, |_| Ok(())).unwrap();
    let mut connections = JoinSet::new();
    loop {
        let registry = registry.clone();
        let handler =
            move |request, responder| handle_request(registry.clone(), index, request, responder);
        connections.spawn(serve_requests(listener.accept().await.0, handler));
    }
}

async fn handle_request(
    registry: Arc<Mutex<MockRegistry>>,
    index: usize,
    request: Request,
    responder: Responder,
) -> Result<Response, RequestError> {
    wait_until(|| registry.lock().faults[index] != Some(NodeFault::Silent)).await;
    match request {
        Request::Follow => stream_log(&registry, index, None, &responder).await,
        Request::FollowFrom(size) => stream_log(&registry, index, Some(size), &responder).await,
        _ => {}
    }
    let mut registry = registry.lock();
    match request {
        Request::ProveConsistency { old_size, new_size } => Ok(Response::Consistency(
            PrefixProof::build(registry.log.log(), old_size, new_size).unwrap(),
        )),
        _ if registry.leader_index != index => Err(RequestError::NotLeader {
            leader: Some(derive_key("registry", registry.leader_index as u32).public_key()),
        }),
        Request::Submit(write) => Ok(Response::Receipt(
            registry.log.submit(&write).map_err(RequestError::Rejected)?.into(),
        )),
        Request::SubmitBlocks(entry) => {
            registry.log.timestamp_ms -= SEAL_INTERVAL.as_millis() as u64;
            registry.log.log_blocks(entry).map_err(RequestError::Rejected)?;
            Ok(Response::Done)
        }
        Request::LogCopy(bytes)
            if let Ok(CopyRequest::ReadRoot(index)) = CopyRequest::decode(&bytes) =>
        {
            let root = registry.replaced_roots.get(&index).cloned();
            let error = RequestError::Invalid(format!("the mock cannot read log index {index}"));
            Ok(CopyResponse::Root(Some(root.ok_or(error)?.into())).into())
        }
        Request::QueueScans(_) => {
            registry.submissions.push((index, Instant::now()));
            let timeout = QUEUE_TIMEOUT.checked_sub(registry.submissions[0].1.elapsed());
            let timeout = timeout.ok_or(RequestError::Overloaded("the queue's timeout".into()))?;
            Ok(Response::Admission(Admission::Queued(timeout)))
        }
        Request::SealNonces(root) => {
            registry.nonce_roots.push(root);
            Ok(Response::Done)
        }
        _ => Err(RequestError::Forbidden),
    }
}

async fn stream_log(
    registry: &Mutex<MockRegistry>,
    index: usize,
    known_size: Option<u64>,
    responder: &Responder,
) -> ! {
    let mut sent_count = {
        let MockRegistry { log, faults, followed_indexes, .. } = &mut *registry.lock();
        followed_indexes.push(index);
        let mut state = Box::new(log.sealed().state.clone());
        if faults[index] == Some(NodeFault::ForgedState) {
            let owner_count = state.owners().len() as u32;
            *state = TestRegistry::new(owner_count + 1).state().clone();
        }
        let checkpoint = Box::new(log.sealed().checkpoint.clone());
        if known_size.is_none() {
            responder.send(Response::Snapshot {
                checkpoint,
                state,
                frontier: log.log().frontier(),
            });
        }
        known_size.map_or(log.leaves().len(), |size| size as usize)
    };
    let mut backlog = std::collections::VecDeque::new();
    for poll_count in 1u64.. {
        sleep(POLL_INTERVAL).await;
        let MockRegistry { log, faults, rounds, .. } = &*registry.lock();
        if sent_count < log.leaves().len() {
            let unsent_rounds = rounds.iter().filter(|(index, _)| *index >= sent_count);
            backlog.extend(unsent_rounds.map(|(_, round)| Response::RoundContent(round.clone())));
            let checkpoint = Box::new(log.sealed().checkpoint.signed.clone());
            backlog.push_back(Response::Entries {
                leaves: log.leaves()[sent_count..].to_vec(),
                checkpoint,
            });
            sent_count = log.leaves().len();
        }
        let is_due = match faults[index] {
            Some(NodeFault::Silent) => false,
            Some(NodeFault::Lagging) => poll_count % 50 == 0,
            _ => true,
        };
        while is_due && let Some(response) = backlog.pop_front() {
            let is_last = matches!(response, Response::Entries { .. });
            responder.send(response);
            if is_last {
                break;
            }
        }
    }
    unreachable!("the range is unbounded")
}
