//! Two lane machines with a registry and owners in memory. The real verifier checks what they send.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use vfq_coordinator::lanes::{Action, ConnectionId, LaneMachine, RoundEntry, VerifiedReplies};
use vfq_core::assignment::Routes;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_core::predicate::Predicate;
use vfq_core::round::{
    Asker, Lane, LaneId, PairKey, ResultBlocks, Round, RoundId, RoundRequest, RoundScan,
    SubscriptionId,
};
use vfq_core::row_scan::RowScan;
use vfq_core::state::RegistryState;
use vfq_core::sync::{Nonce, SyncScope};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{
    LaneEvent, LaneTask, LaneUpdate, OwnerDelay, RetryRequest, RoundProposal,
};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::results::{EntryHistory, LaneVerifier, ResultStatus, VerifiedRound};
use vfq_verify::{Trust, VerifiedState};

use crate::mock_owner::MockOwner;

pub const ROUND_TRIP_MS: u64 = 40;
pub const COMMIT_MS: u64 = 10;
pub const MAX_MEMORY_BYTES: usize = 32 << 20;

#[derive(Clone, Copy, PartialEq)]
pub enum OwnerFault {
    /// Replies only once the fault ends.
    Stall,
    SignWithOtherKey,
    TruncateReply,
    Report(MissingReason),
    Limit(MemberId),
}

#[derive(Clone, Copy)]
pub struct OwnerModel {
    pub reply_ms: u64,
    pub cell_bytes: usize,
    pub fault: Option<OwnerFault>,
}

/// A lane that reaches an owner.
#[derive(Clone)]
pub struct SentRequest {
    pub time_ms: u64,
    pub coordinator: usize,
    pub owner: OwnerId,
    pub version: u64,
    connection: ConnectionId,
    task: Bytes,
}

enum Event {
    Reply(SentRequest),
    Commit(Signed<ResultBlocks>),
    Verification(VerifiedReplies),
}

/// One scan of the fast lane for each request, unless they name the same one.
pub struct Query {
    pub requests: Vec<RoundRequest>,
    pub digests: Vec<Hash>,
    pub content: Arc<Round>,
    pub round: Option<VerifiedRound>,
}

/// What one asker has verified of one coordinator's updates.
#[derive(Default, Debug)]
pub struct Delivery {
    /// When each entry was proved to be logged, with its owners.
    pub entries: Vec<(u64, Vec<OwnerId>)>,
    /// The status of each logged result of the first scan.
    pub results: BTreeMap<OwnerId, ResultStatus>,
    /// The latest status.
    pub delays: BTreeMap<OwnerId, OwnerDelay>,
    pub status_times_ms: Vec<u64>,
}

pub struct Simulation {
    pub now_ms: u64,
    pub registry: TestRegistry,
    pub machines: [LaneMachine; 2],
    pub owners: Vec<OwnerModel>,
    /// A coordinator that receives nothing.
    pub dead_coordinator: Option<usize>,
    /// The further time that the replies to each coordinator take.
    pub reply_delays_ms: [u64; 2],
    /// The time that coordinator 0 takes for each batch of replies that is not small.
    pub verification_ms: u64,
    /// The replies that each coordinator has verified.
    pub verified_counts: [usize; 2],
    pub drops_submissions: bool,
    pub is_recent: bool,
    pub requests: Vec<SentRequest>,
    pub submit_times_ms: Vec<u64>,
    pub single_check_count: usize,
    pub updates: Vec<(u64, usize, MemberId, LaneUpdate)>,
    routes: Routes,
    start_timestamp_ms: u64,
    /// By time and then by arrival.
    events: BTreeMap<(u64, usize), Event>,
    event_count: usize,
    stalled_requests: Vec<SentRequest>,
}

pub fn get_connection(owner: OwnerId) -> ConnectionId {
    ConnectionId { owner, serial_number: 1 }
}

/// Returns a valid scan, whose result has one cell.
pub fn encode_count_scan() -> Bytes {
    encode(&RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    })
    .into()
}

impl Simulation {
    /// Every owner is connected to both coordinators.
    pub fn new(owner_count: u32) -> Self {
        let mut registry = TestRegistry::new(owner_count);
        let mut machines = [0, 1].map(|index| {
            LaneMachine::new(derive_key("coordinator", index), [index as u8; 32], MAX_MEMORY_BYTES)
        });
        for owner in (0..owner_count).map(OwnerId) {
            registry.publish_root(owner, 1).unwrap();
            machines
                .iter_mut()
                .for_each(|machine| machine.handle_serving(get_connection(owner), true));
        }
        let model = OwnerModel { reply_ms: ROUND_TRIP_MS, cell_bytes: 2, fault: None };
        let mut simulation = Self {
            now_ms: 0,
            routes: Routes::default().update(registry.state()),
            start_timestamp_ms: registry.timestamp_ms,
            registry,
            machines,
            owners: vec![model; owner_count as usize],
            dead_coordinator: None,
            reply_delays_ms: [0; 2],
            verification_ms: 0,
            verified_counts: [0; 2],
            drops_submissions: false,
            is_recent: true,
            requests: Vec::new(),
            submit_times_ms: Vec::new(),
            single_check_count: 0,
            updates: Vec::new(),
            events: BTreeMap::new(),
            event_count: 0,
            stalled_requests: Vec::new(),
        };
        simulation.publish_checkpoint(Vec::new);
        simulation
    }

    pub fn now(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    pub fn get_primary_owners(&self, coordinator: usize) -> Vec<OwnerId> {
        self.routes.get_coordinators()[coordinator].get_primary_owners().to_vec()
    }

    /// Analyst `n` asks for `scans[n]`.
    pub fn build_query(&self, scans: &[(Bytes, OwnerSet)]) -> Query {
        let (mut content, mut requests, mut digests) = (Round::default(), Vec::new(), Vec::new());
        for (analyst, (scan, owners)) in (0..).map(MemberId).zip(scans.iter().cloned()) {
            let (nonce, subscription) =
                (Nonce(self.registry.log().root().0), SubscriptionId::default());
            let scans = vec![(scan.clone(), owners.clone())];
            let body = RoundRequest {
                pin: None,
                analyst,
                nonce,
                issued_at_ms: 0,
                subscription,
                is_exclusive: false,
                scans,
            };
            let request = *digests.push_mut(body.compute_digest(self.registry.state().network()));
            let (asker, lane) = (Asker { analyst, subscription, request }, &mut content.lanes[0]);
            match lane.iter_mut().find(|other| other.scan == scan) {
                Some(shared) => shared.askers.push(asker),
                None => lane.push(RoundScan { scan, owners, askers: vec![asker] }),
            }
            requests.push(body);
        }
        Query { requests, digests, content: Arc::new(content), round: None }
    }

    /// Commits a round with one scan of all owners. No bound applies to the cells of that scan.
    pub fn start_query(&mut self) -> Query {
        let mut query = self.build_query(&[(Bytes::from_static(b"scan"), OwnerSet::all())]);
        self.commit_query(&mut query);
        query
    }

    /// Starts a query, and returns it after `duration_ms`.
    pub fn run_query(&mut self, duration_ms: u64) -> Query {
        let query = self.start_query();
        self.run_for(duration_ms);
        query
    }

    pub fn propose_query(&mut self, query: &Query, versions: Vec<(OwnerId, u64)>) {
        let (size, now) = (self.registry.log().size(), self.now());
        let proposal = RoundProposal {
            id: RoundId(size),
            content: query.content.clone(),
            base_size: size,
            versions,
        };
        self.machines.iter_mut().for_each(|machine| machine.handle_proposal(now, proposal.clone()));
        self.execute_actions();
    }

    pub fn commit_query(&mut self, query: &mut Query) {
        self.registry.timestamp_ms = self.start_timestamp_ms + self.now_ms;
        let (id, proof) = self.registry.log_round(&query.content);
        let state = RegistryState::clone(self.registry.state());
        self.publish_checkpoint(|| {
            let (content, manifest) = (query.content.clone(), proof.manifest.clone());
            vec![RoundEntry::Round { id, content, manifest, state: Box::new(state.clone()) }]
        });
        let (trust, update) =
            (Trust::from_catalog(state.catalog()), self.registry.build_update(SyncScope::Full, 0));
        let state = VerifiedState::advance(&trust, None, &update).unwrap();
        query.round = Some(VerifiedRound::verify(&trust, &state, proof, &mut self.routes).unwrap());
    }

    pub fn build_retry(query: &Query, owners: &[OwnerId]) -> RetryRequest {
        RetryRequest {
            request: query.digests[0],
            lane: query.get_lane(),
            owners: owners.iter().copied().collect(),
            includes_deferred: true,
        }
    }

    /// Ends the fault of `owner`, which then answers the requests that it has received.
    pub fn resume_owner(&mut self, owner: OwnerId) {
        self.owners[owner.index()].fault = None;
        for request in std::mem::take(&mut self.stalled_requests) {
            self.schedule_event(0, Event::Reply(request));
        }
    }

    pub fn run_for(&mut self, duration_ms: u64) {
        let end_ms = self.now_ms + duration_ms;
        loop {
            self.execute_actions();
            let timeouts = self.machines.iter().filter_map(LaneMachine::poll_timeout);
            let timeouts_ms = timeouts.map(|time| time.as_nanos().div_ceil(1_000_000) as u64);
            let next_ms = timeouts_ms.chain(self.events.keys().next().map(|key| key.0)).min();
            let Some(next_ms) = next_ms.filter(|&time_ms| time_ms <= end_ms) else { break };
            self.now_ms = next_ms;
            while let Some(event) =
                self.events.first_entry().filter(|event| event.key().0 == next_ms)
            {
                match event.remove() {
                    Event::Reply(request) => self.answer_request(request),
                    Event::Commit(entry) => self.commit_entry(entry),
                    Event::Verification(result) => self.machines[0].handle_verified_replies(result),
                }
            }
        }
        self.now_ms = end_ms;
    }

    pub fn count_requests(&self, coordinator: usize, owner: OwnerId) -> usize {
        self.requests
            .iter()
            .filter(|sent| (sent.coordinator, sent.owner) == (coordinator, owner))
            .count()
    }

    /// Verifies what `coordinator` has sent to the asker with `asker_index`.
    pub fn verify_delivery(
        &self,
        query: &Query,
        asker_index: usize,
        coordinator: usize,
    ) -> Delivery {
        let (round, request) = (query.round.as_ref().unwrap(), &query.requests[asker_index]);
        let lane = LaneVerifier::for_scans(round, &round.locate_scans(request).unwrap()).remove(0);
        let analyst_key = derive_key("analyst", request.analyst.0);
        let owner_keys = round.state().owners().map(|record| record.enrollment.body.public_key);
        let keys = Vec::from_iter(owner_keys.map(|key| PairKey::derive(&analyst_key, &key)));
        let (mut delivery, mut history, mut unlogged) =
            (Delivery::default(), EntryHistory::new(round), None);
        for (time_ms, sender, analyst, update) in &self.updates {
            if (*sender, update.request) != (coordinator, query.digests[asker_index]) {
                continue;
            }
            assert_eq!((*analyst, update.lane), (request.analyst, query.get_lane()));
            match &update.event {
                LaneEvent::Status(status) => {
                    delivery.delays = status.unavailable_owners.iter().copied().collect();
                    delivery.status_times_ms.push(*time_ms);
                }
                LaneEvent::Blocks(blocks) => {
                    assert!(unlogged.is_none() && !delivery.status_times_ms.is_empty());
                    unlogged = Some(lane.check_blocks(coordinator, blocks.clone(), &keys).unwrap());
                }
                LaneEvent::Logged(inclusion) => {
                    let mut blocks = unlogged.take().unwrap();
                    blocks.verify_inclusion(inclusion, &mut history).unwrap();
                    let results = blocks.blocks()[0].list_results();
                    let results =
                        Vec::from_iter(results.map(|result| (result.owner(), result.status())));
                    delivery
                        .entries
                        .push((*time_ms, results.iter().map(|result| result.0).collect()));
                    delivery.results.extend(results);
                }
            }
        }
        delivery
    }

    fn publish_checkpoint(&mut self, list_entries: impl Fn() -> Vec<RoundEntry>) {
        let (now, sealed, log) = (self.now(), self.registry.sealed(), self.registry.log());
        for (index, machine) in self.machines.iter_mut().enumerate() {
            if self.dead_coordinator != Some(index) {
                machine.handle_checkpoint(now, sealed, list_entries(), log, self.is_recent);
            }
        }
        self.execute_actions();
    }

    fn commit_entry(&mut self, entry: Signed<ResultBlocks>) {
        self.registry.timestamp_ms = self.start_timestamp_ms + self.now_ms;
        let (index, logged) = self.registry.log_blocks(entry).unwrap();
        self.publish_checkpoint(|| vec![RoundEntry::Blocks(index, Box::new(logged.clone()))]);
    }

    fn answer_request(&mut self, request: SentRequest) {
        let SentRequest { owner, coordinator, version, .. } = request;
        let (model, state) = (self.owners[owner.index()], self.registry.state());
        let task: LaneTask<'_> = decode(&request.task).unwrap();
        let build_reply = |role, limited_analyst| -> Bytes {
            let get_cells = |_: &[u8]| vec![7; model.cell_bytes];
            MockOwner::new(owner, role).build_reply(state, &task, limited_analyst, get_cells).into()
        };
        let outcome = match model.fault {
            Some(OwnerFault::Stall) => return self.stalled_requests.push(request.clone()),
            _ if version != state.get_owner(owner).unwrap().current_root().unwrap().version => {
                Err(MissingReason::UnknownVersion)
            }
            Some(OwnerFault::SignWithOtherKey) => Ok(build_reply("other", None)),
            Some(OwnerFault::TruncateReply) => Ok(build_reply("owner", None).slice(..70)),
            Some(OwnerFault::Report(reason)) => Err(reason),
            Some(OwnerFault::Limit(analyst)) => Ok(build_reply("owner", Some(analyst))),
            None => Ok(build_reply("owner", None)),
        };
        let now = self.now();
        self.machines[coordinator].handle_outcome(now, request.connection, task.lane.lane, outcome);
    }

    fn execute_actions(&mut self) {
        let (now, time_ms) = (self.now(), self.now_ms);
        for coordinator in 0..self.machines.len() {
            while let Some(action) = {
                self.machines[coordinator].handle_timeout(now);
                self.machines[coordinator].poll_action()
            } {
                match action {
                    Action::SendLane { task, targets, .. } => {
                        for (connection @ ConnectionId { owner, .. }, version) in targets {
                            let request = SentRequest {
                                time_ms,
                                coordinator,
                                owner,
                                version,
                                connection,
                                task: task.clone(),
                            };
                            self.requests.push(request.clone());
                            self.schedule_event(
                                self.owners[owner.index()].reply_ms
                                    + self.reply_delays_ms[coordinator],
                                Event::Reply(request),
                            );
                        }
                    }
                    Action::Verify(job) => {
                        let is_slow =
                            coordinator == 0 && self.verification_ms > 0 && !job.is_small();
                        let result = job.verify_replies();
                        self.verified_counts[coordinator] += result.valid.len();
                        self.single_check_count += result.count_single_checks();
                        if is_slow {
                            self.schedule_event(self.verification_ms, Event::Verification(result));
                        } else {
                            self.machines[coordinator].handle_verified_replies(result);
                        }
                    }
                    Action::Feed(_) => {}
                    Action::Submit { entry, .. } => {
                        self.submit_times_ms.push(time_ms);
                        if !self.drops_submissions {
                            self.schedule_event(COMMIT_MS, Event::Commit(entry));
                        }
                    }
                    Action::SendUpdate(analyst, _, update) => {
                        self.updates.push((time_ms, coordinator, analyst, update))
                    }
                }
            }
        }
    }

    fn schedule_event(&mut self, delay_ms: u64, event: Event) {
        self.event_count += 1;
        self.events.insert((self.now_ms + delay_ms, self.event_count), event);
    }
}

impl Query {
    pub fn get_lane(&self) -> LaneId {
        LaneId { round: self.round.as_ref().unwrap().id(), lane: Lane::Fast }
    }
}

impl Delivery {
    /// Returns the owners with logged and validly tagged cells.
    pub fn list_valid_owners(&self) -> Vec<OwnerId> {
        let valid = self.results.iter().filter(|(_, status)| **status == ResultStatus::Cells);
        valid.map(|(owner, _)| *owner).collect()
    }
}
