//! Two scripted coordinators in front of one in-memory registry.

use std::collections::{BTreeMap, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, AtomicUsize, Ordering};
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::{mpsc, oneshot, watch};
use tokio::task::JoinSet;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::{RootUpdate, Write};
use vfq_core::hash::hash_value;
use vfq_core::ids::{MemberId, PinId};
use vfq_core::round::{Lane, LaneId, ResultLeaf, RoundId};
use vfq_net::frame::FrameError;
use vfq_net::{Connection, Listener, RequestAssembler};
use vfq_protocol::certification::RelayedRequest;
use vfq_protocol::limits::MAX_CLIENT_FRAME_BYTES;
use vfq_protocol::proofs::{MissingReason, Outcome, decode_items};
use vfq_protocol::rounds::{
    AssignedScan, LaneRequest, LaneTask, ReplyHeader, ScanReply, compress_scan,
};
use vfq_protocol::row_proofs::{ProvedCells, RowProofTask, TaskCommand, TaskId, TaskReport};
use vfq_protocol::{
    ClientMessage, OwnerMessage, Request, RequestError, Response, ServerMessage, SyncRequest,
};
use vfq_replica::Rejection;
use vfq_replica::authenticate_write;
use vfq_replica::testing::{TestRegistry, derive_key};

pub const ANALYST: MemberId = MemberId(1);

/// The encoded cells of one scan in a round.
pub type ScanResult = Result<Vec<u8>, MissingReason>;

/// Stands for the certifiers. It receives the index of the coordinator.
pub type Relay = Box<dyn Fn(usize, RelayedRequest) -> Result<Response, RequestError> + Send>;

/// What a coordinator does with a submitted write.
#[derive(Debug, Clone, Copy, PartialEq)]
pub enum WriteHandling {
    Forward,
    /// Reports the registry as unavailable.
    Drop,
    /// Forwards the write, but reports the registry as unavailable.
    DropReceipt,
    /// Never responds.
    Ignore,
    /// Reports a rejection without forwarding.
    ForgeRejection,
    /// Returns the receipt of an unrelated entry without forwarding.
    ForgeReceipt,
}

pub struct Coordinators {
    pub write_handling: Mutex<[WriteHandling; 2]>,
    pub submission_count: AtomicUsize,
    /// Stands for the time in which a write is uploaded.
    pub receipt_delay: Mutex<Duration>,
    /// Stands for the time in which a slow registry seals a nonce.
    pub nonce_delay: Mutex<Duration>,
    /// The number of further requests with row-proof reports that get no response.
    pub ignored_report_count: AtomicUsize,
    pub relay: Mutex<Option<Relay>>,
    /// Each logged root, by version.
    pub root_updates: Mutex<BTreeMap<u64, RootUpdate>>,
    round_count: AtomicU64,
    registry: Mutex<TestRegistry>,
    notices: watch::Sender<u64>,
    connections: Mutex<Vec<Arc<OwnerConnection>>>,
    row_proof_subscribers: watch::Sender<Vec<mpsc::UnboundedSender<(TaskId, TaskCommand)>>>,
    /// By task identifier.
    report_senders: Mutex<Vec<mpsc::UnboundedSender<TaskReport>>>,
}

struct OwnerConnection {
    coordinator_index: usize,
    is_serving: AtomicBool,
    requests: mpsc::UnboundedSender<(Vec<u8>, oneshot::Sender<ScanResult>)>,
}

impl Coordinators {
    pub fn new(registry: TestRegistry) -> Arc<Self> {
        Arc::new(Self {
            write_handling: Mutex::new([WriteHandling::Forward; 2]),
            submission_count: AtomicUsize::new(0),
            receipt_delay: Mutex::default(),
            nonce_delay: Mutex::default(),
            ignored_report_count: AtomicUsize::new(0),
            relay: Mutex::default(),
            root_updates: Mutex::default(),
            round_count: AtomicU64::new(0),
            registry: Mutex::new(registry),
            notices: watch::Sender::new(0),
            connections: Mutex::default(),
            row_proof_subscribers: watch::Sender::default(),
            report_senders: Mutex::default(),
        })
    }

    pub fn read_registry<T>(&self, read: impl FnOnce(&TestRegistry) -> T) -> T {
        read(&self.registry.lock())
    }

    /// Changes the registry and notifies the owners.
    pub fn update_registry<T>(&self, update: impl FnOnce(&mut TestRegistry) -> T) -> T {
        let mut registry = self.registry.lock();
        let output = update(&mut registry);
        self.notices.send_replace(registry.sealed().checkpoint.size());
        output
    }

    /// Changes the registry without a notice, so that owners learn of it from their next renewal.
    pub fn update_registry_silently(&self, update: impl FnOnce(&mut TestRegistry)) {
        update(&mut self.registry.lock());
    }

    /// Asks the newest serving connection.
    pub async fn request_result(&self, version: u64, scan: &[u8]) -> ScanResult {
        self.request_result_through(&[0, 1], version, scan).await
    }

    /// Asks the newest serving connection of the coordinators with `indexes`.
    pub async fn request_result_through(
        &self,
        indexes: &[usize],
        version: u64,
        scan: &[u8],
    ) -> ScanResult {
        self.request_pinned_result(indexes, (None, version), scan).await
    }

    /// Like [`Self::request_result_through`], in a round that names `pin`.
    pub async fn request_pinned_result(
        &self,
        indexes: &[usize],
        (pin, version): (Option<PinId>, u64),
        scan: &[u8],
    ) -> ScanResult {
        let round = RoundId(self.round_count.fetch_add(1, Ordering::Relaxed));
        let askers = [(ANALYST, derive_key("analyst", 0).public_key())][..].into();
        let scan = &compress_scan(scan);
        let task = LaneTask {
            pin,
            lane: LaneId { round, lane: Lane::Fast },
            manifest: hash_value("manifest", &round),
            scan_count: 1,
            scans: vec![AssignedScan { position: 0, scan, askers }],
        };
        let reply = self.request_reply(indexes, &LaneRequest { version, task }).await?;
        match decode::<(ReplyHeader, ScanReply)>(&reply).unwrap().1.leaf {
            ResultLeaf::Cells(_, cells) => Ok(cells.to_vec()),
            ResultLeaf::Refused(_, refusal) | ResultLeaf::Withheld(_, refusal) => {
                Err(refusal.into())
            }
            ResultLeaf::Absent => panic!("the reply lacks the scan"),
        }
    }

    /// Like [`Self::request_result_through`] for any `request`. Returns the whole reply.
    pub async fn request_reply(
        &self,
        indexes: &[usize],
        request: &LaneRequest<'_>,
    ) -> Result<Vec<u8>, MissingReason> {
        let is_usable = |connection: &&Arc<OwnerConnection>| {
            indexes.contains(&connection.coordinator_index)
                && connection.is_serving.load(Ordering::Relaxed)
                && !connection.requests.is_closed()
        };
        let connection = self.connections.lock().iter().rfind(is_usable).cloned();
        let (sender, receiver) = oneshot::channel();
        connection.ok_or(MissingReason::Offline)?.requests.send((encode(request), sender)).ok();
        receiver.await.unwrap_or(Err(MissingReason::Offline))
    }

    /// Runs `task` on an open subscription, and returns its proof or the report that ends it.
    pub async fn run_row_proof_task(&self, task: RowProofTask) -> Result<ProvedCells, TaskReport> {
        let mut subscribers = self.row_proof_subscribers.subscribe();
        loop {
            let open = subscribers
                .borrow_and_update()
                .iter()
                .rfind(|commands| !commands.is_closed())
                .cloned();
            let Some(commands) = open else {
                subscribers.changed().await.unwrap();
                continue;
            };
            let (sender, mut reports) = mpsc::unbounded_channel();
            let id = {
                let mut senders = self.report_senders.lock();
                senders.push(sender);
                TaskId(senders.len() as u64 - 1)
            };
            commands.send((id, TaskCommand::Start(task.clone()))).ok();
            let mut reply = Vec::new();
            while let Some(report) =
                tokio::select! { report = reports.recv() => report, () = commands.closed() => None }
            {
                match report {
                    TaskReport::Accepted => {}
                    TaskReport::Part { bytes, remaining_bytes } => {
                        reply.extend(bytes);
                        if remaining_bytes == 0 {
                            let reply: ProvedCells = decode(&reply).unwrap();
                            let proof = [&*reply.proof_prefix, &reply.proof].concat().into();
                            return Ok(ProvedCells { proof, ..reply });
                        }
                        commands.send((id, TaskCommand::SendPart)).ok();
                    }
                    report => return Err(report),
                }
            }
        }
    }

    pub async fn accept_owners(self: Arc<Self>, index: usize, mut listener: Listener<()>) {
        let mut tasks = JoinSet::new();
        loop {
            let (connection, ()) = listener.accept().await;
            tasks.spawn(self.clone().serve_owner(index, connection));
        }
    }

    async fn serve_owner(
        self: Arc<Self>,
        index: usize,
        connection: Connection,
    ) -> Result<(), FrameError> {
        let (mut reader, mut writer) = connection.into_split();
        let (sender, mut requests) = mpsc::unbounded_channel();
        let connection = Arc::new(OwnerConnection {
            coordinator_index: index,
            is_serving: false.into(),
            requests: sender,
        });
        self.connections.lock().push(connection.clone());
        let mut notices = self.notices.subscribe();
        let mut assembler = RequestAssembler::default();
        let (mut reply_senders, mut outcomes) = (VecDeque::new(), Vec::new());
        let (command_sender, mut commands) = mpsc::unbounded_channel();
        let (mut subscription, mut delayed_messages) = (None, JoinSet::new());
        loop {
            let message = tokio::select! {
                Some((id, command)) = commands.recv() => {
                    ServerMessage::Partial(subscription.unwrap(), Response::RowProofCommand(id, command))
                }
                Some(message) = delayed_messages.join_next() => message.unwrap(),
                _ = notices.changed() => ServerMessage::StateChanged(*notices.borrow()),
                Some((request, reply_sender)) = requests.recv() => {
                    reply_senders.push_back(reply_sender);
                    ServerMessage::LaneRequests(Lane::Fast, request.into())
                }
                message = reader.read_message(MAX_CLIENT_FRAME_BYTES) => match message? {
                    ClientMessage::Ping => ServerMessage::Pong,
                    ClientMessage::Request(id, Request::SubscribeRowProofs) => {
                        subscription = Some(id);
                        self.row_proof_subscribers.send_modify(|all| all.push(command_sender.clone()));
                        continue;
                    }
                    ClientMessage::Request(id, request @ Request::Sync(SyncRequest { nonce: Some(_), .. }))
                        if !self.nonce_delay.lock().is_zero() =>
                    {
                        let (delay, this) = (tokio::time::sleep(*self.nonce_delay.lock()), self.clone());
                        let result = delay.map(move |()| this.handle_request(index, request).unwrap());
                        delayed_messages.spawn(result.map(move |result| ServerMessage::Final(id, result)));
                        continue;
                    }
                    ClientMessage::Request(id, part @ Request::Part(_)) => {
                        let result = match assembler.complete_request(part).unwrap() {
                            Some(request) => self.handle_request(index, request),
                            None => Some(Ok(Response::Done)),
                        };
                        let Some(result) = result else { continue };
                        ServerMessage::Final(id, result)
                    }
                    ClientMessage::Request(id, request) => match self.handle_request(index, request) {
                        Some(result @ Ok(Response::Receipt(_))) if !self.receipt_delay.lock().is_zero() => {
                            let delay = tokio::time::sleep(*self.receipt_delay.lock());
                            delayed_messages.spawn(delay.map(move |()| ServerMessage::Final(id, result)));
                            continue;
                        }
                        Some(result) => ServerMessage::Final(id, result),
                        None => continue,
                    },
                    ClientMessage::Owner(OwnerMessage::SetServing(is_serving)) => {
                        connection.is_serving.store(is_serving, Ordering::Relaxed);
                        continue;
                    }
                    ClientMessage::Owner(OwnerMessage::LaneOutcomesPart(_, part)) => {
                        outcomes.extend(part);
                        continue;
                    }
                    ClientMessage::Owner(OwnerMessage::LaneOutcomes(_, part)) => {
                        outcomes.extend(part);
                        for outcome in decode_items(&std::mem::take(&mut outcomes)) {
                            reply_senders.pop_front().unwrap().send(convert_outcome(outcome.unwrap())).ok();
                        }
                        continue;
                    }
                    _ => continue,
                },
            };
            writer.write_message(&message).await?;
        }
    }

    fn handle_request(
        &self,
        index: usize,
        request: Request,
    ) -> Option<Result<Response, RequestError>> {
        match request {
            Request::Sync(SyncRequest { scope, known_size, nonce, .. }) => {
                let mut registry = self.registry.lock();
                // A stopped owner's last request can arrive after a test has rolled the registry back.
                let size = registry.sealed().checkpoint.size();
                if known_size > size {
                    let reason = format!("known_size {known_size} exceeds the log size {size}");
                    return Some(Err(RequestError::Invalid(reason)));
                }
                Some(Ok(Response::State(Box::new(match nonce {
                    Some(nonce) => registry.build_fresh_update(scope, known_size, nonce),
                    None => registry.build_update(scope, known_size),
                }))))
            }
            Request::Submit(write) => {
                let handling = self.write_handling.lock()[index];
                let result = (handling != WriteHandling::Ignore)
                    .then(|| self.handle_write(handling, &write));
                self.submission_count.fetch_add(1, Ordering::Relaxed);
                result
            }
            Request::ReportRowProofs(reports) => {
                for (id, report) in reports {
                    self.report_senders.lock()[id.0 as usize].send(report).ok();
                }
                self.ignored_report_count
                    .fetch_update(Ordering::Relaxed, Ordering::Relaxed, |count| {
                        count.checked_sub(1)
                    })
                    .is_err()
                    .then_some(Ok(Response::Done))
            }
            Request::RelayToCertifier(request) => {
                Some(self.relay.lock().as_ref()?(index, *request))
            }
            Request::GetPinnedState(pin, scope) => self.read_registry(|registry| {
                // The first coordinator passes off the current state as the pinned one.
                let state = registry.state().select_root_state(Some(pin).filter(|_| index > 0));
                let delta = state.and_then(|state| scope.build_delta(state, 0));
                Some(
                    delta.map(|it| Response::PinnedState(it.into())).ok_or(RequestError::Forbidden),
                )
            }),
            Request::ListMembers => Some(Ok(Response::Members(self.read_registry(|registry| {
                registry.state().members().map(|member| member.enrollment.clone()).collect()
            })))),
            _ => Some(Err(RequestError::Forbidden)),
        }
    }

    fn handle_write(
        &self,
        handling: WriteHandling,
        write: &Write,
    ) -> Result<Response, RequestError> {
        let forward_write = || {
            let result = self.update_registry(|registry| {
                authenticate_write(registry.state(), write)?;
                let receipt = registry.submit(write)?;
                if let Write::UpdateRoot(update) = write {
                    self.root_updates.lock().insert(update.root.body.version, *update.clone());
                }
                Ok(receipt)
            });
            result.map_err(RequestError::Rejected)
        };
        let unavailable = Err(RequestError::Unavailable("scripted outage".to_owned()));
        let receipt = match handling {
            WriteHandling::Forward => forward_write(),
            WriteHandling::Drop | WriteHandling::Ignore => unavailable,
            WriteHandling::DropReceipt => forward_write().and(unavailable),
            WriteHandling::ForgeRejection => {
                Err(RequestError::Rejected(Rejection::InvalidSignature))
            }
            WriteHandling::ForgeReceipt => Ok(self.read_registry(|registry| {
                let checkpoint = registry.sealed().checkpoint.signed.clone();
                vfq_core::sync::Receipt::build(registry.log(), checkpoint, 0, 1).unwrap()
            })),
        };
        Ok(Response::Receipt(Box::new(receipt?)))
    }
}

/// Keeps connections alive and fails their requests, like a coordinator that has been revoked.
pub async fn serve_without_registry(mut listener: Listener<()>) {
    async fn fail_requests(connection: Connection) -> Result<(), FrameError> {
        let (mut reader, mut writer) = connection.into_split();
        loop {
            let message = match reader.read_message(MAX_CLIENT_FRAME_BYTES).await? {
                ClientMessage::Ping => ServerMessage::Pong,
                ClientMessage::Request(id, _) => {
                    ServerMessage::Final(id, Err(RequestError::Unavailable("revoked".to_owned())))
                }
                _ => continue,
            };
            writer.write_message(&message).await?;
        }
    }
    let mut tasks = JoinSet::new();
    loop {
        tasks.spawn(fail_requests(listener.accept().await.0));
    }
}

fn convert_outcome(outcome: Outcome) -> ScanResult {
    match outcome {
        Outcome::Proof(reply) => Ok(reply.to_vec()),
        Outcome::Missing(reason) => Err(reason),
    }
}
