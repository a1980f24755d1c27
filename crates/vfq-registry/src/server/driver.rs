//! Runs a [`Node`] on a thread of its own, where it may block on the disk.

use std::collections::BTreeMap;
use std::fs::File;
use std::io;
use std::iter::from_fn;
use std::sync::Arc;
use std::time::{Duration, Instant, SystemTime};

use parking_lot::Mutex;
use tokio::sync::{Notify, broadcast, mpsc, oneshot, watch};
use tokio::time::MissedTickBehavior;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::hash::Hash;
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::round::ResultBlocks;
use vfq_core::sync::Nonce;
use vfq_protocol::RequestError;
use vfq_protocol::rounds::{Admission, RoundProposal};

use crate::NodeStatus;
use crate::log_copy::{CopyRequest, CopyResponse};
use crate::node::message::PeerMessage;
use crate::node::sequencer::AuthenticatedWrite;
use crate::node::{Environment, Node, NodeSettings, TICK_INTERVAL};
use crate::rounds::AuthenticatedRequest;
use crate::state_machine::SealedLog;
use crate::storage::raft_log::LogImage;

/// The messages to each peer, by node index.
pub(super) type PeerQueues = Arc<Mutex<BTreeMap<usize, mpsc::Sender<PeerMessage>>>>;

/// Senders wait while this many inputs are queued.
const MAX_QUEUED_INPUTS: usize = 256;

/// The most analysts' requests that precede one flush. Every other input precedes them.
const MAX_FLUSHED_REQUESTS: usize = 64;

/// A feed that lags by more checkpoints than this ends.
const MAX_QUEUED_CHECKPOINTS: usize = 128;

/// A coordinator that lags by more proposals than this skips some, and waits for their commits.
const MAX_QUEUED_PROPOSALS: usize = 16;

pub(super) enum Input {
    Message(PublicKey, PeerMessage),
    Disconnect(PublicKey),
    Writes(Vec<AuthenticatedWrite>),
    NonceRoot(PublicKey, Hash, oneshot::Sender<Result<(), RequestError>>),
    Blocks(Signed<ResultBlocks>, oneshot::Sender<Result<(), RequestError>>),
    Copy(PublicKey, CopyRequest, oneshot::Sender<Result<CopyResponse, RequestError>>),
    Restore(LogImage, oneshot::Sender<Result<CopyResponse, RequestError>>),
}

type RoundRequestInput = (AuthenticatedRequest, oneshot::Sender<Result<Admission, RequestError>>);

/// The tasks' side of the driver. The driver stops when every clone is dropped.
#[derive(Clone)]
pub(super) struct DriverHandle {
    inputs: mpsc::Sender<Input>,
    round_requests: mpsc::Sender<RoundRequestInput>,
    genesis_key: PublicKey,
    /// The coordinators that the node admits while it has no checkpoint.
    pub coordinator_keys: watch::Receiver<Vec<PublicKey>>,
    /// The epoch and the tree size of the longest copy that a coordinator has reported.
    pub copy_end: Arc<Mutex<(u32, u64)>>,
    pub status: watch::Receiver<NodeStatus>,
    pub key_set: watch::Receiver<Signed<RegistryKeySet>>,
    pub latest_log: watch::Receiver<Option<Arc<SealedLog>>>,
    pub checkpoint_time: watch::Receiver<Instant>,
    /// Every checkpoint, because a coordinator needs the one that seals its nonces.
    pub checkpoints: broadcast::Sender<Arc<SealedLog>>,
    pub proposals: broadcast::Sender<RoundProposal>,
}

impl DriverHandle {
    /// The input is dropped if the driver has stopped.
    pub async fn send_input(&self, input: Input) {
        let _ = self.inputs.send(input).await;
    }

    /// Returns the node's answer to `request`, or `None` if the driver has stopped.
    pub async fn submit_round_request(
        &self,
        request: AuthenticatedRequest,
    ) -> Option<Result<Admission, RequestError>> {
        let (reply, outcome) = oneshot::channel();
        self.round_requests.send((request, reply)).await.ok()?;
        outcome.await.ok()
    }

    /// Returns `None` while the node must answer no client.
    pub fn get_latest_log(&self) -> Option<Arc<SealedLog>> {
        self.latest_log.borrow().clone()
    }

    pub fn get_steward_key(&self) -> PublicKey {
        *self.key_set.borrow().body.steward.get_key(&self.genesis_key)
    }
}

struct ServerEnvironment {
    peer_queues: PeerQueues,
    #[cfg(feature = "simulation")]
    fault_hook: Option<Arc<dyn crate::FaultHook>>,
    coordinator_keys: watch::Sender<Vec<PublicKey>>,
    status: watch::Sender<NodeStatus>,
    key_set: watch::Sender<Signed<RegistryKeySet>>,
    latest_log: watch::Sender<Option<Arc<SealedLog>>>,
    checkpoint_time: watch::Sender<Instant>,
    checkpoints: broadcast::Sender<Arc<SealedLog>>,
    proposals: broadcast::Sender<RoundProposal>,
    finished_tasks: Arc<Notify>,
    start_time: Instant,
}

/// Starts the thread. The handle's `status` closes after `directory_lock` is released.
pub(super) fn start_driver(
    settings: NodeSettings,
    directory_lock: File,
    peer_queues: PeerQueues,
    #[cfg(feature = "simulation")] fault_hook: Option<Arc<dyn crate::FaultHook>>,
) -> io::Result<DriverHandle> {
    let (input_sender, inputs) = mpsc::channel(MAX_QUEUED_INPUTS);
    let (request_sender, round_requests) = mpsc::channel(MAX_QUEUED_INPUTS);
    let node_index = settings.node_index;
    let mut environment = ServerEnvironment {
        peer_queues,
        #[cfg(feature = "simulation")]
        fault_hook,
        coordinator_keys: watch::Sender::default(),
        status: watch::Sender::new(NodeStatus { node_index, ..NodeStatus::default() }),
        key_set: watch::Sender::new(settings.key_set.clone()),
        latest_log: watch::Sender::new(None),
        checkpoint_time: watch::Sender::new(Instant::now()),
        checkpoints: broadcast::Sender::new(MAX_QUEUED_CHECKPOINTS),
        proposals: broadcast::Sender::new(MAX_QUEUED_PROPOSALS),
        finished_tasks: Arc::default(),
        start_time: Instant::now(),
    };
    let handle = DriverHandle {
        inputs: input_sender,
        round_requests: request_sender,
        genesis_key: settings.genesis.body.steward_key,
        coordinator_keys: environment.coordinator_keys.subscribe(),
        copy_end: Arc::default(),
        status: environment.status.subscribe(),
        key_set: environment.key_set.subscribe(),
        latest_log: environment.latest_log.subscribe(),
        checkpoint_time: environment.checkpoint_time.subscribe(),
        checkpoints: environment.checkpoints.clone(),
        proposals: environment.proposals.clone(),
    };
    let runtime = tokio::runtime::Builder::new_current_thread().enable_time().build()?;
    std::thread::Builder::new().name(format!("registry-{node_index}")).spawn(move || {
        let _span = tracing::error_span!("registry", node_index).entered();
        runtime.block_on(run_node(settings, inputs, round_requests, &mut environment));
        // Closing is not enough while a forked child that has not yet called exec shares the file.
        let _ = directory_lock.unlock();
    })?;
    Ok(handle)
}

async fn run_node(
    settings: NodeSettings,
    mut inputs: mpsc::Receiver<Input>,
    mut round_requests: mpsc::Receiver<RoundRequestInput>,
    environment: &mut ServerEnvironment,
) {
    let mut node = Node::open(settings, Nonce(rand::random()), environment);
    let mut ticks = tokio::time::interval(TICK_INTERVAL);
    ticks.set_missed_tick_behavior(MissedTickBehavior::Skip);
    let (mut received, finished_tasks) = (Vec::new(), environment.finished_tasks.clone());
    loop {
        let mut first_request = None;
        let deadline = node.get_deadline();
        let flush_time = environment.start_time + deadline.unwrap_or_default();
        tokio::select! {
            biased;
            _ = ticks.tick() => {
                node.tick(environment);
                if environment.latest_log.borrow().is_none() {
                    replace_if_changed(&environment.coordinator_keys, &node.list_coordinator_keys());
                }
            }
            input_count = inputs.recv_many(&mut received, MAX_QUEUED_INPUTS) => if input_count == 0 {
                return;
            },
            () = finished_tasks.notified() => {}
            () = tokio::time::sleep_until(flush_time.into()), if deadline.is_some() => {}
            Some(request) = round_requests.recv() => first_request = Some(request),
        }
        // One flush covers all inputs that arrived during the previous one: a group commit.
        received.drain(..).for_each(|input| handle_input(&mut node, input, environment));
        let requests = first_request.into_iter().chain(from_fn(|| round_requests.try_recv().ok()));
        for (request, reply) in requests.take(MAX_FLUSHED_REQUESTS) {
            let _ = reply.send(node.submit_round_request(request, environment));
        }
        node.flush(environment);
        environment.publish_status(&node);
    }
}

fn handle_input(node: &mut Node, input: Input, environment: &mut ServerEnvironment) {
    match input {
        Input::Message(sender_key, message) => {
            node.handle_message(sender_key, message, environment)
        }
        Input::Disconnect(peer_key) => node.handle_disconnect(peer_key),
        Input::Writes(writes) => writes.into_iter().for_each(|write| node.submit_write(write)),
        Input::NonceRoot(key, root, reply) => drop(reply.send(node.submit_nonce_root(key, root))),
        Input::Blocks(entry, reply) => drop(reply.send(node.submit_blocks(entry, environment))),
        Input::Copy(client_key, request, reply) => {
            drop(reply.send(node.handle_copy_request(client_key, request, environment)))
        }
        Input::Restore(image, reply) => drop(reply.send(node.restore_log(&image, environment))),
    }
}

impl ServerEnvironment {
    fn publish_status(&self, node: &Node) {
        let checkpoint_size = self.latest_log.borrow().as_ref().map(|log| log.get_size());
        let status = NodeStatus { checkpoint_size, ..node.get_status() };
        if let Some(problem) = &status.problem
            && status.problem != self.status.borrow().problem
        {
            tracing::error!(role = ?status.role, "{problem}");
        }
        replace_if_changed(&self.status, &status);
        replace_if_changed(&self.key_set, node.get_key_set());
    }
}

impl Environment for ServerEnvironment {
    fn send_message(&mut self, peer: usize, message: PeerMessage) {
        if let Some(queue) = self.peer_queues.lock().get(&peer) {
            let _ = queue.try_send(message);
        }
    }

    fn publish_log(&mut self, log: Option<Arc<SealedLog>>) {
        self.latest_log.send_replace(log.clone());
        if let Some(log) = log {
            self.checkpoint_time.send_replace(Instant::now());
            let _ = self.checkpoints.send(log);
        }
    }

    fn run_task(&mut self, task: Box<dyn FnOnce() + Send>) {
        let finished_tasks = self.finished_tasks.clone();
        tokio::task::spawn_blocking(move || {
            task();
            finished_tasks.notify_one();
        });
    }

    fn publish_proposal(&mut self, proposal: RoundProposal) {
        let _ = self.proposals.send(proposal);
    }

    fn read_monotonic_clock(&self) -> Duration {
        self.start_time.elapsed()
    }

    fn read_wall_clock_ms(&self) -> u64 {
        let time_ms = SystemTime::UNIX_EPOCH.elapsed().unwrap_or_default().as_millis() as u64;
        #[cfg(feature = "simulation")]
        if let Some(hook) = &self.fault_hook {
            return time_ms.saturating_add_signed(hook.get_clock_offset_ms());
        }
        time_ms
    }
}

fn replace_if_changed<T: Clone + PartialEq>(sender: &watch::Sender<T>, value: &T) {
    if *sender.borrow() != *value {
        sender.send_replace(value.clone());
    }
}
