//! Drives a real [`LaneMachine`], and serves clients' requests as the real coordinator does.

use std::collections::BTreeMap;
use std::time::Duration;

use rand::Rng;
use vfq_coordinator::lanes::timing::RESUBMIT_INTERVAL;
use vfq_coordinator::lanes::{
    Action, ConnectionId, LaneMachine, Reachability, RoundAuthenticator, RoundEntry,
};
use vfq_coordinator::{FaultHook, Interception};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signable;
use vfq_core::round::{Manifest, RoundId, RoundProof};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{Admission, RoundUpdate};
use vfq_protocol::row_proofs::RowProofOutcome;
use vfq_protocol::{Request, RequestError, Response};
use vfq_registry::virtual_node::START_TIME_MS;
use vfq_replica::SealedReplica;
use vfq_replica::testing::derive_key;
use vfq_sim::dishonest_coordinator::DishonestCoordinator;

use crate::faults::Behavior;
use crate::fixture::Fixture;
use crate::mirror::Mirror;
use crate::network::{Input, Message, Party};
use crate::reachability::ReachabilityTracker;
use crate::registry::FEED_ID;
use crate::registry_calls::RegistryCalls;
use crate::world::{Context, SeededBug};

const POLL_INTERVAL: Duration = Duration::from_millis(50);
/// The longest wait of a request for a checkpoint, and for an owner's report on a row proof.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
const REFUSAL_TIMEOUT: Duration = Duration::from_secs(1);
const MAX_MIRROR_AGE: Duration = Duration::from_secs(10);
const MAX_UNREQUESTED_ROUND_AGE_MS: u64 = 3_000;

pub struct Coordinator {
    /// The machine's clock does not count this time.
    pub paused_time: Duration,
    index: usize,
    machine: LaneMachine,
    authenticator: RoundAuthenticator,
    hook: DishonestCoordinator,
    /// Survives a crash, as the copy of the log does.
    mirror: Mirror,
    registry: RegistryCalls,
    tracker: ReachabilityTracker,
    reachability: Reachability,
    rounds: BTreeMap<RoundId, OpenRound>,
    /// The latest call for each entry, by its root.
    submissions: BTreeMap<Hash, u64>,
    connections: BTreeMap<usize, ConnectionId>,
    connection_count: u32,
    /// The request id of each client's subscription.
    subscriptions: BTreeMap<usize, u64>,
    /// By client and request id.
    waiting_requests: BTreeMap<(usize, u64), WaitingRequest>,
    /// They are served once the coordinator is honest again, so that its fault has an end.
    ignored_requests: Vec<((usize, u64), Request)>,
    /// By owner and request id, the client of each row proof and the time of the last report.
    proof_tasks: BTreeMap<(usize, u64), (usize, Duration)>,
}

struct OpenRound {
    manifest: Manifest,
    requests: Vec<Hash>,
    /// `None` if no received checkpoint ends with the round's seal.
    sealed: Option<SealedReplica>,
}

/// A `JoinRound` or `RetryOwners` whose round the mirror lacks.
struct WaitingRequest {
    request: Request,
    start_time: Duration,
    call_id: Option<u64>,
    /// When the leader last answered, and the deadline that it named.
    answer_time: Duration,
    repeat_time: Duration,
    deadline: Duration,
}

impl Coordinator {
    pub fn new(fixture: &Fixture, index: usize) -> Self {
        Self::start_process(index, Mirror::new(fixture), [0; 32], Duration::ZERO)
    }

    fn start_process(index: usize, mut mirror: Mirror, salt_key: [u8; 32], now: Duration) -> Self {
        mirror.sealed = None;
        Self {
            paused_time: Duration::ZERO,
            index,
            machine: LaneMachine::new(derive_key("coordinator", index as u32), salt_key, 1 << 30),
            authenticator: RoundAuthenticator::default(),
            hook: DishonestCoordinator::default(),
            mirror,
            registry: RegistryCalls::new(salt_key[0].into()),
            tracker: ReachabilityTracker::new(now),
            reachability: Reachability::default(),
            rounds: BTreeMap::new(),
            submissions: BTreeMap::new(),
            connections: BTreeMap::new(),
            connection_count: 0,
            subscriptions: BTreeMap::new(),
            waiting_requests: BTreeMap::new(),
            ignored_requests: Vec::new(),
            proof_tasks: BTreeMap::new(),
        }
    }

    pub fn handle_input(&mut self, input: Input, context: &mut Context) -> Duration {
        let now = context.get_time();
        if matches!(input, Input::Start) {
            let mirror = std::mem::replace(&mut self.mirror, Mirror::new(context.fixture));
            *self = Self::start_process(self.index, mirror, context.network.rng.random(), now);
            context.checker.deliveries.forget_coordinator(self.index);
        }
        let behavior =
            if let Some(Behavior::Coordinator(it)) = context.behavior { Some(it) } else { None };
        self.hook.set_behavior(behavior);
        self.reachability = self.tracker.compute_reachability(context.fixture.owners.len(), now);
        self.machine.set_reachability(self.reachability.clone());
        match input {
            Input::Connected(Party::Node(node)) => self.registry.set_connected(node, true, now),
            Input::Disconnected(Party::Node(node)) => self.registry.set_connected(node, false, now),
            Input::Message(Party::Node(node), Message::Response(id, result)) => {
                self.handle_node_response(node, id, *result, context);
            }
            Input::Connected(Party::Owner(owner)) => self.connect_owner(owner, context),
            Input::Disconnected(Party::Owner(owner)) => self.disconnect_owner(owner, context),
            Input::Message(Party::Owner(owner), message) => {
                self.handle_owner_message(owner, message, context)
            }
            Input::Disconnected(Party::Client(client)) => {
                self.subscriptions.remove(&client);
                self.ignored_requests.retain(|(key, _)| key.0 != client);
                self.waiting_requests.retain(|key, _| key.0 != client);
                self.proof_tasks.retain(|_, task| task.0 != client);
            }
            Input::Message(Party::Client(client), Message::Request(id, request)) => {
                self.handle_client_request((client, id), *request, context);
            }
            Input::Message(Party::Client(client), Message::Cancel(id)) => {
                self.waiting_requests.remove(&(client, id));
                self.proof_tasks.retain(|key, _| key.1 != id);
            }
            _ => {}
        }
        for (key, request) in std::mem::take(&mut self.ignored_requests) {
            self.handle_client_request(key, request, context);
        }
        for (key, mut waiting) in std::mem::take(&mut self.waiting_requests) {
            match self.poll_request(key.0, &mut waiting, context) {
                Some(Ok(Response::Round(_)))
                    if context.behavior == Some(Behavior::WithholdRounds) => {}
                Some(result) => self.send_result(key, result, context),
                None => drop(self.waiting_requests.insert(key, waiting)),
            }
        }
        self.fail_proof_tasks(
            |_, time| time + REQUEST_TIMEOUT <= now,
            MissingReason::Stalled,
            context,
        );
        self.run_machine(context);
        self.registry.send_requests(self.mirror.log.size(), self.tracker.checkpoint_time, context);
        let timeout = self.machine.poll_timeout().map(|time| time + self.paused_time);
        timeout.unwrap_or(Duration::MAX).min(now + POLL_INTERVAL)
    }

    fn read_clock(&self, context: &Context) -> Duration {
        context.get_time() - self.paused_time
    }

    fn handle_node_response(
        &mut self,
        node: usize,
        id: u64,
        result: Result<Response, RequestError>,
        context: &mut Context,
    ) {
        match result {
            Ok(Response::Proposal(proposal)) if node == self.registry.leader_index => {
                self.machine.handle_proposal(self.read_clock(context), proposal);
            }
            Ok(Response::Proposal(_)) => {}
            Ok(response) if id == FEED_ID => {
                let (is_checkpoint, is_first) =
                    (matches!(response, Response::Entries { .. }), self.mirror.sealed.is_none());
                match self.mirror.apply_response(response) {
                    // A new process starts from a snapshot, which has no round's content.
                    Some(_) if is_first => self.adopt_checkpoint(Vec::new(), context),
                    Some(entries) => self.adopt_checkpoint(entries, context),
                    None if is_checkpoint => self.registry.drop_feed(node, context),
                    None => {}
                }
            }
            result => {
                let now = context.get_time();
                let admission =
                    if let Ok(Response::Admission(it)) = result { Some(it) } else { None };
                let mut error = self.registry.handle_result((node, id), result.map(drop), context);
                if std::mem::take(&mut self.registry.has_new_leader) {
                    self.machine.handle_leader_change();
                    self.waiting_requests.values_mut().for_each(|it| it.repeat_time = now);
                }
                let mut requests = self.waiting_requests.iter_mut();
                let Some((&key, waiting)) = requests.find(|(_, it)| it.call_id == Some(id)) else {
                    return;
                };
                (waiting.answer_time, waiting.repeat_time) = (now, now + RESUBMIT_INTERVAL);
                match admission {
                    Some(Admission::Queued(timeout)) if !timeout.is_zero() => {
                        waiting.repeat_time = now + timeout;
                        waiting.deadline = waiting.deadline.max(now + timeout + REFUSAL_TIMEOUT);
                    }
                    Some(Admission::QueueFull) => error = Some(Admission::build_full_queue_error()),
                    _ => {}
                }
                if let Some(error) = error {
                    self.waiting_requests.remove(&key);
                    self.send_result(key, Err(error), context);
                }
            }
        }
    }

    fn adopt_checkpoint(&mut self, entries: Vec<RoundEntry>, context: &mut Context) {
        let (sealed, now) = (self.mirror.sealed.as_ref().unwrap(), context.get_time());
        self.tracker.checkpoint_time = now;
        self.rounds.retain(|&id, _| sealed.state.is_round_open(id));
        for entry in &entries {
            if let RoundEntry::Round { id, content, manifest, state } = entry {
                assert!(self.authenticator.admit_round(content, state, true), "no leader forges");
                let askers = content.lanes.iter().flatten().flat_map(|scan| &scan.askers);
                let requests = askers.map(|asker| asker.request).collect();
                let sealed =
                    (sealed.checkpoint.size() == id.checkpoint_size()).then(|| sealed.clone());
                self.rounds.insert(*id, OpenRound { manifest: manifest.clone(), requests, sealed });
            }
        }
        let age_ms = START_TIME_MS + now.as_millis() as u64 - sealed.checkpoint.seal.timestamp_ms;
        let (time, is_recent) = (self.read_clock(context), age_ms < MAX_UNREQUESTED_ROUND_AGE_MS);
        self.machine.handle_checkpoint(time, sealed, entries, &self.mirror.log, is_recent);
    }

    fn connect_owner(&mut self, owner: usize, context: &Context) {
        self.connection_count += 1;
        let id =
            ConnectionId { owner: OwnerId(owner as u32), serial_number: self.connection_count };
        self.connections.insert(owner, id);
        self.tracker.connect_times.insert(owner, context.get_time());
        let is_reconnection = self.tracker.failure_times.remove(&owner).is_some();
        if !(is_reconnection && context.bug == Some(SeededBug::ForgetReconnections)) {
            self.machine.handle_serving(id, true);
        }
    }

    fn disconnect_owner(&mut self, owner: usize, context: &mut Context) {
        let Some(id) = self.connections.remove(&owner) else { return };
        self.tracker.failure_times.insert(owner, context.get_time());
        self.machine.handle_disconnection(self.read_clock(context), id);
        self.fail_proof_tasks(|other, _| other == owner, MissingReason::Offline, context);
    }

    fn handle_owner_message(&mut self, owner: usize, message: Message, context: &mut Context) {
        let (id, time) = (self.connections[&owner], self.read_clock(context));
        self.tracker.activity_time = Some(context.get_time());
        match message {
            Message::LaneOutcome(lane, outcome) => {
                self.machine.handle_outcome(time, id, lane, outcome)
            }
            Message::LaneProgress(lane) => self.machine.handle_progress(time, id, lane, 0),
            Message::ProofOutcome(request_id, outcome) => {
                let Some((client, _)) = self.proof_tasks.remove(&(owner, request_id)) else {
                    return;
                };
                if outcome == RowProofOutcome::Accepted {
                    self.proof_tasks.insert((owner, request_id), (client, context.get_time()));
                }
                self.send_result(
                    (client, request_id),
                    Ok(Response::RowProof(id.owner, outcome)),
                    context,
                );
            }
            _ => {}
        }
    }

    /// `has_failed` receives the owner of a task and the time of its last report.
    fn fail_proof_tasks(
        &mut self,
        has_failed: impl Fn(usize, Duration) -> bool,
        reason: MissingReason,
        context: &mut Context,
    ) {
        let failed =
            Vec::from_iter(self.proof_tasks.extract_if(.., |key, task| has_failed(key.0, task.1)));
        for ((owner, id), (client, _)) in failed {
            let owner = OwnerId(owner as u32);
            let outcome = match &self.reachability {
                it if it.redialing_owners.contains(owner) => RowProofOutcome::Busy,
                it if it.is_isolated => RowProofOutcome::Unconfirmed(reason),
                _ => RowProofOutcome::Missing(reason),
            };
            self.send_result((client, id), Ok(Response::RowProof(owner, outcome)), context);
        }
    }

    fn handle_client_request(
        &mut self,
        key: (usize, u64),
        mut request: Request,
        context: &mut Context,
    ) {
        let (now, analyst) = (context.get_time(), MemberId(key.0 as u32));
        match self.hook.intercept_request(&mut request) {
            Interception::Forward => {}
            Interception::Ignore => return self.ignored_requests.push((key, request)),
            Interception::Answer(result) => {
                return context.send_result(Party::Client(key.0), key.1, result);
            }
        }
        if self.mirror.sealed.is_none() || now > self.tracker.checkpoint_time + MAX_MIRROR_AGE {
            return self.send_result(
                key,
                Err(RequestError::Unavailable("no checkpoint".into())),
                context,
            );
        }
        match request {
            Request::Subscribe { id, replayed_requests } => {
                self.subscriptions.insert(key.0, key.1);
                context.checker.deliveries.forget_subscription(self.index, key.0);
                self.send_result(key, Ok(Response::Done), context);
                for digest in &replayed_requests {
                    self.machine.handle_replay(self.read_clock(context), analyst, id, digest);
                }
            }
            Request::QueueScans(_) => _ = self.registry.start_call(request, now),
            Request::GetOpenings(request) => {
                let job = self.machine.prepare_openings(Some(analyst), request);
                self.send_result(
                    key,
                    job.and_then(|job| job.build_openings()).map(Response::Openings),
                    context,
                );
            }
            Request::ProveRows(request) => {
                for owner in request.targets.iter().map(|target| target.owner) {
                    self.proof_tasks.insert((owner.index(), key.1), (key.0, now));
                    context.send_message(Party::Owner(owner.index()), Message::ProofRequest(key.1));
                }
                let connections = self.connections.clone();
                self.fail_proof_tasks(
                    |owner, _| !connections.contains_key(&owner),
                    MissingReason::Offline,
                    context,
                );
            }
            request => {
                let waiting = WaitingRequest {
                    request,
                    start_time: now,
                    call_id: None,
                    answer_time: now,
                    repeat_time: now,
                    deadline: now + REQUEST_TIMEOUT,
                };
                self.waiting_requests.insert(key, waiting);
            }
        }
    }

    fn poll_request(
        &mut self,
        client: usize,
        waiting: &mut WaitingRequest,
        context: &mut Context,
    ) -> Option<Result<Response, RequestError>> {
        let (now, time, analyst) =
            (context.get_time(), self.read_clock(context), MemberId(client as u32));
        let is_feed_silent = now >= self.tracker.checkpoint_time + RESUBMIT_INTERVAL;
        match &waiting.request {
            Request::JoinRound { request, known_size } => {
                let digest = request.body.compute_digest(self.mirror.state.network());
                if let Some((&id, _)) =
                    self.rounds.iter().find(|(_, it)| it.requests.contains(&digest))
                {
                    return Some(self.build_round_update(id, *known_size));
                }
                if (waiting.repeat_time <= now
                    || is_feed_silent && now >= waiting.answer_time + RESUBMIT_INTERVAL)
                    && waiting.call_id.is_none_or(|id| !self.registry.is_pending(id))
                {
                    waiting.call_id =
                        Some(self.registry.start_call(Request::QueueScans(request.clone()), now));
                }
            }
            Request::RetryOwners(retry)
                if self.rounds.range(retry.lane.round..).next().is_some() =>
            {
                if context.bug == Some(SeededBug::ReplayAtRetry) {
                    self.machine.handle_replay(time, analyst, Default::default(), &retry.request);
                }
                return Some(
                    self.machine.handle_retry(time, analyst, retry).map(|()| Response::Done),
                );
            }
            _ => {}
        }
        let is_join = matches!(waiting.request, Request::JoinRound { .. });
        if now >= waiting.start_time + RESUBMIT_INTERVAL && (is_feed_silent || !is_join) {
            self.registry.report_lag();
        }
        let build_error = || Err(RequestError::Unavailable("no new checkpoint".into()));
        (now >= waiting.deadline).then(build_error)
    }

    fn build_round_update(&self, id: RoundId, known_size: u64) -> Result<Response, RequestError> {
        let OpenRound { manifest, sealed: Some(sealed), .. } = &self.rounds[&id] else {
            return Err(RequestError::Unavailable(format!("round {id} has no checkpoint")));
        };
        if known_size > id.checkpoint_size() {
            return Err(RequestError::Invalid(format!(
                "known_size {known_size} exceeds the round's"
            )));
        }
        let entry_proof = self.mirror.log.prove_inclusion(id.0, id.checkpoint_size()).unwrap();
        let proof = RoundProof { manifest: manifest.clone(), entry_proof };
        let update = self.mirror.build_update(sealed, known_size);
        Ok(Response::Round(RoundUpdate { update, proof, scans: Vec::new() }.into()))
    }

    fn send_result(
        &self,
        (client, id): (usize, u64),
        mut result: Result<Response, RequestError>,
        context: &mut Context,
    ) {
        let is_update = matches!(result, Ok(Response::Lane(_)));
        result.iter_mut().for_each(|response| self.hook.alter_response(response));
        if !is_update || matches!(result, Ok(Response::Lane(_))) {
            context.send_result(Party::Client(client), id, result);
        }
    }

    fn run_machine(&mut self, context: &mut Context) {
        let time = self.read_clock(context);
        self.machine.handle_timeout(time);
        while let Some(action) = self.machine.poll_action() {
            match action {
                Action::SendLane { lane, task, targets } => {
                    for (connection, mut version) in targets {
                        let (mut task, owner) =
                            (task.to_vec(), Party::Owner(connection.owner.index()));
                        self.hook.alter_lane_request(&mut version, &mut task);
                        context
                            .send_message(owner, Message::LaneRequest(lane, version, task.into()));
                    }
                }
                Action::Verify(job) => {
                    let mut replies = job.verify_replies();
                    self.hook.alter_replies(&mut replies);
                    self.machine.handle_verified_replies(replies);
                    self.machine.handle_timeout(time);
                }
                Action::Feed(_) => {}
                Action::Submit { entry, is_repeat } => {
                    let (root, mut request) = (entry.body.root, Request::SubmitBlocks(entry));
                    self.hook.alter_registry_request(&mut request);
                    if is_repeat {
                        self.registry.report_lag();
                    }
                    let has_bug = context.bug == Some(SeededBug::IgnoreFailover)
                        && self.registry.leader_index != 0;
                    if !has_bug
                        && self
                            .submissions
                            .get(&root)
                            .is_none_or(|&id| !self.registry.is_pending(id))
                    {
                        self.submissions
                            .insert(root, self.registry.start_call(request, context.get_time()));
                    }
                }
                Action::SendUpdate(analyst, _, update) => {
                    let client = analyst.0 as usize;
                    if let Some(&id) = self.subscriptions.get(&client) {
                        context.checker.record_sent_update(self.index, client, &update);
                        self.send_result((client, id), Ok(Response::Lane(update)), context);
                    }
                }
            }
        }
    }
}
