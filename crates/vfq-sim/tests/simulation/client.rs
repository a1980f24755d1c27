//! A session that drives a real [`QueryMachine`] and then a real [`ProofMachine`] for each query.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::LazyLock;
use std::time::{Duration, Instant};

use rand::Rng;
use rand::seq::IndexedRandom;
use vfq_client::machine::{Action, Analyst, QueryMachine, QueryPlan};
use vfq_client::proof_machine::{DeliveryId, ProofAction, ProofMachine, ProofTimes};
use vfq_client::{QueryError, QueryOptions};
use vfq_core::assignment::Routes;
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_core::state::RootId;
use vfq_net::LinkError;
use vfq_protocol::rounds::{LaneEvent, LaneUpdate, OpeningsRequest, RetryRequest, RoundUpdate};
use vfq_protocol::row_proofs::{Priority, RowProofOutcome, RowProofRequest};
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::testing::derive_key;
use vfq_verify::VerifiedState;
use vfq_verify::results::VerifiedRound;

use crate::network::{Input, Message, Party};
use crate::owner::VALID_PROOF;
use crate::world::{Context, SeededBug};

const JOIN_TIMEOUT: Duration = Duration::from_secs(10);
const RESUBSCRIBE_INTERVAL: Duration = Duration::from_millis(200);
/// A session synchronizes an older state before a query.
const MAX_STATE_AGE_MS: u64 = 10_000;
/// The most owners that prove their contribution to one answer.
const MAX_PROOF_COUNT: usize = 3;

/// The instant of the virtual time 0. Machines subtract reported durations from later ones.
static START: LazyLock<Instant> = LazyLock::new(|| Instant::now() + Duration::from_secs(1 << 24));

#[derive(Default)]
pub struct Client {
    pub queued_statements: Vec<String>,
    index: usize,
    state: Option<VerifiedState>,
    routes: Routes,
    proof_times: ProofTimes,
    /// For each connected coordinator, when to subscribe, unless it has.
    links: BTreeMap<usize, Option<Duration>>,
    subscribed: BTreeSet<usize>,
    /// By the checker's index.
    queries: BTreeMap<usize, Query>,
    /// By request id, the coordinator and the purpose of each unfinished request.
    calls: BTreeMap<u64, (usize, Call)>,
    call_count: u64,
    /// The queries that have had an input since they last ran.
    changed_queries: BTreeSet<usize>,
}

enum Query {
    /// With the state that the session had when it first sent each request, by digest.
    Collecting(Box<QueryMachine>, BTreeMap<Hash, VerifiedState>),
    /// With the validity of each received proof.
    Proving(Box<ProofMachine>, BTreeMap<DeliveryId, bool>),
}

/// Each variant but the first starts with the index of its query.
#[derive(Clone)]
enum Call {
    Subscribe,
    Join(usize, Hash, VerifiedState),
    Retry(usize, RetryRequest),
    Openings(usize, OpeningsRequest),
    Proofs(usize, usize),
}

impl Client {
    pub fn new(index: usize) -> Self {
        Self { index, ..Self::default() }
    }

    pub fn handle_input(&mut self, input: Input, context: &mut Context) -> Option<Duration> {
        let now = context.get_time();
        match input {
            Input::Connected(Party::Coordinator(index)) => _ = self.links.insert(index, Some(now)),
            Input::Disconnected(Party::Coordinator(index)) => _ = self.links.remove(&index),
            Input::Message(Party::Coordinator(_), Message::Response(id, result)) => {
                self.handle_result(id, Some(*result), context);
            }
            _ => {}
        }
        std::mem::take(&mut self.queued_statements)
            .into_iter()
            .for_each(|sql| self.start_query(sql, context));
        for (index, time) in self.links.clone() {
            if time.is_some_and(|time| time <= now) {
                let digests = self.queries.values().flat_map(|query| match query {
                    Query::Collecting(_, digests) => digests.keys().copied().collect(),
                    Query::Proving(..) => Vec::new(),
                });
                let request = Request::Subscribe {
                    id: Default::default(),
                    replayed_requests: digests.collect(),
                };
                self.links.insert(index, None);
                self.start_call(index, Call::Subscribe, request, context);
            }
        }
        loop {
            let (changed, clock) = (std::mem::take(&mut self.changed_queries), read_clock(context));
            let is_due = |(index, query): &(&usize, &Query)| match query {
                Query::Collecting(machine, _) if !changed.contains(index) => {
                    machine.poll_timeout().is_none_or(|(time, _)| time <= clock)
                }
                _ => true,
            };
            for index in Vec::from_iter(self.queries.iter().filter(is_due).map(|(&index, _)| index))
            {
                self.run_query(index, context);
            }
            let mut calls = self.calls.iter();
            let Some((&id, _)) = calls.find(|(_, call)| !self.links.contains_key(&call.0)) else {
                break;
            };
            self.handle_result(id, None, context);
        }
        let timeouts = self.queries.values().filter_map(|query| match query {
            Query::Collecting(machine, _) => {
                Some(machine.poll_timeout().expect("a query has a timer").0)
            }
            Query::Proving(machine, _) => Some(machine.poll_timeout()?.0),
        });
        timeouts.map(|time| time - *START).chain(self.links.values().flatten().copied()).min()
    }

    fn start_query(&mut self, sql: String, context: &mut Context) {
        let (mirror, fixture) = (&context.checker.mirror, context.fixture);
        let clock_ms = mirror.state.catalog().clock_ms();
        if self
            .state
            .as_ref()
            .is_none_or(|state| state.catalog().clock_ms() + MAX_STATE_AGE_MS < clock_ms)
        {
            let known_size = self.state.as_ref().map_or(0, |state| state.tree_size());
            let update = mirror.build_update(mirror.sealed.as_ref().unwrap(), known_size);
            self.state =
                Some(VerifiedState::advance(&fixture.trust, self.state.as_ref(), &update).unwrap());
        }
        let (state, rng) = (self.state.clone().unwrap(), &mut context.network.rng);
        let min_coverage = *context.checker.thresholds.choose(rng).unwrap();
        let options = QueryOptions { min_coverage, ..QueryOptions::default() };
        let (plan, _) =
            QueryPlan::new(vec![sql.clone()], Default::default(), options, &state).unwrap();
        let (key, seed) = (derive_key("analyst", self.index as u32), rng.random());
        let analyst =
            Analyst { key, subscription: Default::default(), seed, join_timeout: JOIN_TIMEOUT };
        let mut machine = QueryMachine::new(read_clock(context), analyst, plan, state);
        for (index, key) in fixture.coordinator_keys.iter().enumerate() {
            machine.handle_connection(key, !self.subscribed.contains(&index));
        }
        let index = context.checker.start_query(self.index, sql, min_coverage, context.network.now);
        self.queries.insert(index, Query::Collecting(machine.into(), BTreeMap::new()));
    }

    fn start_call(
        &mut self,
        coordinator: usize,
        call: Call,
        request: Request,
        context: &mut Context,
    ) {
        self.call_count += 1;
        // Coordinators pass the id on to owners, so it is unique among all clients.
        let id = (self.index as u64) << 32 | self.call_count;
        self.calls.insert(id, (coordinator, call));
        if self.links.contains_key(&coordinator) {
            context.send_request(Party::Coordinator(coordinator), id, request);
        }
    }

    fn cancel_calls(&mut self, is_cancelled: impl Fn(&Call) -> bool, context: &mut Context) {
        for (id, (coordinator, _)) in self.calls.extract_if(.., |_, call| is_cancelled(&call.1)) {
            context.send_message(Party::Coordinator(coordinator), Message::Cancel(id));
        }
    }

    /// `result` is `None` if the link is down.
    fn handle_result(
        &mut self,
        id: u64,
        result: Option<Result<Response, RequestError>>,
        context: &mut Context,
    ) {
        let Some((coordinator, call)) = self.calls.remove(&id) else { return };
        let (now, key) = (read_clock(context), &context.fixture.coordinator_keys[coordinator]);
        if matches!((&call, &result), (Call::Subscribe | Call::Proofs(..), Some(Ok(_)))) {
            self.calls.insert(id, (coordinator, call.clone()));
        }
        if let Call::Join(index, ..) | Call::Retry(index, _) | Call::Openings(index, _) = call {
            self.changed_queries.insert(index);
        }
        match (call, result) {
            (Call::Subscribe, Some(Ok(Response::Lane(update)))) => {
                self.route_update(coordinator, update, context)
            }
            (Call::Subscribe, result) => {
                let is_down = !matches!(result, Some(Ok(_)));
                match is_down {
                    true => self.subscribed.remove(&coordinator),
                    false => self.subscribed.insert(coordinator),
                };
                if let Some(time) = self.links.get_mut(&coordinator).filter(|_| is_down) {
                    *time = Some(context.get_time() + RESUBSCRIBE_INTERVAL);
                }
                self.changed_queries.extend(self.queries.keys());
                for query in self.queries.values_mut() {
                    if let Query::Collecting(machine, _) = query {
                        machine.handle_connection(key, is_down);
                    }
                }
            }
            (Call::Join(index, digest, known), result) => {
                let round = match result {
                    Some(Ok(Response::Round(update))) => {
                        self.verify_round(&known, *update, context)
                    }
                    Some(Err(RequestError::Overloaded(reason))) => {
                        Err(QueryError::Overloaded(reason))
                    }
                    Some(Err(error)) => Err(LinkError::Request(error).into()),
                    _ => Err(QueryError::Unavailable("the link is down".into())),
                };
                let pair_keys = context.fixture.pair_keys[self.index].clone();
                let Some(Query::Collecting(machine, _)) = self.queries.get_mut(&index) else {
                    return;
                };
                match round {
                    Ok(round) => {
                        let state = round.state().clone();
                        machine.handle_round(now, key, &digest, round, pair_keys);
                        self.state.take_if(|known| known.tree_size() < state.tree_size());
                        self.state.get_or_insert(state);
                    }
                    Err(error) => machine.handle_join_error(now, key, &digest, error),
                }
            }
            (Call::Retry(index, request), None | Some(Err(_))) => {
                if let Some(Query::Collecting(machine, _)) = self.queries.get_mut(&index) {
                    machine.handle_retry_error(now, key, &request);
                }
            }
            (Call::Retry(..), _) => {}
            (Call::Openings(index, request), result) => {
                let openings =
                    if let Some(Ok(Response::Openings(it))) = result { it } else { Vec::new() };
                if let Some(Query::Collecting(machine, _)) = self.queries.get_mut(&index) {
                    machine.handle_openings(now, key, &request, &openings);
                }
            }
            (Call::Proofs(index, request_id), result) => {
                let Some(Query::Proving(machine, verdicts)) = self.queries.get_mut(&index) else {
                    return;
                };
                let Some(Ok(Response::RowProof(owner, outcome))) = &result else {
                    return machine.handle_request_end(now, request_id, result.is_none());
                };
                let is_valid =
                    matches!(outcome, RowProofOutcome::Proof(it, _) if it.proof == VALID_PROOF);
                verdicts.extend(
                    machine.handle_outcome(now, request_id, *owner, outcome).zip(Some(is_valid)),
                );
            }
        }
    }

    fn verify_round(
        &mut self,
        known: &VerifiedState,
        update: RoundUpdate,
        context: &Context,
    ) -> Result<VerifiedRound, QueryError> {
        let trust = &context.fixture.trust;
        let state = VerifiedState::advance(trust, Some(known), &update.update);
        let state = state.map_err(|error| QueryError::Unavailable(error.to_string()))?;
        let round = VerifiedRound::verify(trust, &state, update.proof, &mut self.routes);
        round.map_err(|error| QueryError::Unavailable(error.to_string()))
    }

    fn route_update(&mut self, coordinator: usize, update: LaneUpdate, context: &mut Context) {
        let (now, keys) = (read_clock(context), &context.fixture.coordinator_keys);
        let is_trusted = context.bug == Some(SeededBug::TrustOneStatus)
            && matches!(update.event, LaneEvent::Status(_));
        for (&index, query) in &mut self.queries {
            if let Query::Collecting(machine, digests) = query
                && digests.contains_key(&update.request)
            {
                self.changed_queries.insert(index);
                context.checker.record_received_update(
                    index,
                    coordinator,
                    &update,
                    context.network.now,
                );
                for key in if is_trusted { &keys[..] } else { &keys[coordinator..=coordinator] } {
                    machine.handle_update(now, key, update.clone());
                }
            }
        }
    }

    fn run_query(&mut self, index: usize, context: &mut Context) {
        let (now, fixture) = (read_clock(context), context.fixture);
        let find_index =
            |key: PublicKey| fixture.coordinator_keys.iter().position(|it| *it == key).unwrap();
        while let Some(Query::Collecting(machine, digests)) = self.queries.get_mut(&index)
            && let Some(action) = machine.poll_action(now)
        {
            match action {
                Action::Join { coordinator, backup, digest, request } => {
                    if let Some(backup) = backup.map(find_index) {
                        let request = Request::QueueScans(request.clone());
                        context.send_request(Party::Coordinator(backup), u64::MAX, request);
                    }
                    let known =
                        digests.entry(digest).or_insert(self.state.clone().unwrap()).clone();
                    let request = Request::JoinRound { request, known_size: known.tree_size() };
                    self.start_call(
                        find_index(coordinator),
                        Call::Join(index, digest, known),
                        request,
                        context,
                    );
                }
                Action::AdoptRound => {
                    context.checker.queries[index].round_count += 1;
                    self.cancel_calls(
                        |call| matches!(call, Call::Join(other, ..) if *other == index),
                        context,
                    );
                }
                Action::Retry { coordinator, request } => {
                    context.checker.record_retry(index, &request, context.network.now);
                    let call = Call::Retry(index, request.clone());
                    self.start_call(
                        find_index(coordinator),
                        call,
                        Request::RetryOwners(request),
                        context,
                    );
                }
                Action::GetOpenings { coordinator, request } => {
                    let call = Call::Openings(index, request.clone());
                    self.start_call(
                        find_index(coordinator),
                        call,
                        Request::GetOpenings(request),
                        context,
                    );
                }
                Action::CheckHistory(tips) => context.checker.queries[index].tip_count = tips.len(),
                Action::Finish(result) => {
                    let included = context.checker.check_result(index, result, context.network.now);
                    let count = context.network.rng.random_range(0..=MAX_PROOF_COUNT);
                    let owners = included.choose_multiple(&mut context.network.rng, count);
                    let tasks = owners.map(|&id| {
                        ((0, id), fixture.list_coordinators(id.index()), Duration::ZERO)
                    });
                    let machine = ProofMachine::new(
                        now,
                        tasks,
                        Priority::DefaultRule,
                        self.proof_times.clone(),
                    );
                    self.queries.insert(index, Query::Proving(machine.into(), BTreeMap::new()));
                }
            }
        }
        self.run_proofs(index, context);
    }

    fn run_proofs(&mut self, index: usize, context: &mut Context) {
        let now = read_clock(context);
        while let Some(Query::Proving(machine, verdicts)) = self.queries.get_mut(&index) {
            machine.handle_timeout(now);
            match machine.poll_action() {
                Some(ProofAction::SendRequest { id, coordinator, owners, .. }) => {
                    let targets = owners
                        .into_iter()
                        .map(|owner| RootId { owner, version: 0, log_index: 0 })
                        .collect();
                    let request = Request::ProveRows(RowProofRequest::new(
                        &[],
                        targets,
                        Priority::DefaultRule,
                    ));
                    self.start_call(coordinator, Call::Proofs(index, id), request, context);
                }
                Some(ProofAction::CancelRequest(id)) => {
                    self.cancel_calls(
                        |call| matches!(*call, Call::Proofs(a, b) if (a, b) == (index, id)),
                        context,
                    );
                }
                Some(ProofAction::VerifyProofs(batch)) => {
                    batch
                        .into_iter()
                        .for_each(|id| _ = machine.handle_verdict(now, id, verdicts[&id]));
                }
                None if machine.count_pending_tasks() > 0 => return,
                None => {
                    context.checker.finish_query(
                        index,
                        machine.take_failures(),
                        context.network.now,
                    );
                    self.queries.remove(&index);
                }
            }
        }
    }
}

fn read_clock(context: &Context) -> Instant {
    *START + context.get_time()
}
