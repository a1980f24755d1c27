//! Drives one query machine against a registry, coordinators and owners that a test scripts.

use std::sync::LazyLock;
use std::time::{Duration, Instant};

use vfq_client::machine::{Action, Analyst, PairKeys, QueryMachine, QueryPlan, Timer};
use vfq_client::{ErrorKind, QueryError, QueryOptions};
use vfq_core::entry::{MemberEnrollment, Role, Write};
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::round::{PairKey, Round, RoundRequest};
use vfq_core::sync::SyncScope;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{
    LaneEvent, LaneStatus, OpeningsRequest, OwnerDelay, RetryRequest, RoundUpdate, ScanReply,
};
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_rows::RowBatch;
use vfq_verify::answer::{AnswerError, AnswerVerifier};
use vfq_verify::results::VerifiedRound;
use vfq_verify::{Trust, VerifiedState};

use crate::mock_round::{MockRound, build_content};
use crate::network::{CODES, COUNT_ALL, build_rows};

/// One late owner among these has a grace period of 300 ms.
pub const OWNER_COUNT: u32 = 200;
pub const OFFLINE: OwnerDelay = OwnerDelay::Missing(MissingReason::Offline);
const ROW_COUNT: u64 = 10;

static REGISTRY: LazyLock<(TestRegistry, PairKeys)> = LazyLock::new(|| {
    let mut registry = TestRegistry::new(OWNER_COUNT);
    let keys = (0..OWNER_COUNT).map(|owner| {
        let key = derive_key("owner", owner);
        let (root, proof) = registry.build_root(OwnerId(owner), ROW_COUNT);
        registry.submit(&registry.sign_usable_root(root, proof, &key)).unwrap();
        PairKey::derive(&key, &derive_key("analyst", 0).public_key())
    });
    let keys = keys.collect();
    (registry, keys)
});

pub struct Harness {
    pub machine: QueryMachine,
    pub registry: TestRegistry,
    pub now: Instant,
    /// The unanswered requests to join a round, each with its coordinator.
    pub joins: Vec<(usize, RoundRequest)>,
    pub retries: Vec<(usize, RetryRequest)>,
    pub opening_requests: Vec<(usize, OpeningsRequest)>,
    pub rounds: Vec<MockRound>,
    start: Instant,
    rows: RowBatch,
    result: Option<Result<Box<AnswerVerifier>, QueryError>>,
}

pub fn get_key(coordinator: usize) -> PublicKey {
    derive_key("coordinator", coordinator as u32).public_key()
}

impl Harness {
    /// Starts a query that has sent its first request.
    pub fn start(min_coverage: f64) -> Self {
        Self::start_with(QueryOptions { min_coverage, ..Default::default() })
    }

    pub fn start_with(options: QueryOptions) -> Self {
        Self::start_in(REGISTRY.0.clone(), options)
    }

    /// Like [`Self::join`] with three coordinators. Also returns the owner's, the primary first.
    pub fn join_with_three_coordinators() -> (Self, OwnerId, [usize; 3]) {
        let (mut registry, role) =
            (REGISTRY.0.clone(), Role::Coordinator { address: "127.0.0.1:0".into() });
        let member = MemberEnrollment::new(MemberId(4), get_key(2), "coordinator-2", role);
        let member = Signed::sign(member, registry.state().network(), &derive_key("steward", 0));
        registry.submit(&Write::EnrollMember(member)).unwrap();
        let mut harness =
            Self::start_in(registry, QueryOptions { min_coverage: 0.5, ..Default::default() });
        harness.open_round(|_| ());
        let owner = harness.round().list_primary_owners(0)[0];
        let route = harness.round().routes.get_route(owner).unwrap();
        (harness, owner, route)
    }

    fn start_in(registry: TestRegistry, options: QueryOptions) -> Self {
        let now = Instant::now();
        let trust = Trust::from_catalog(registry.state().catalog());
        let state =
            VerifiedState::advance(&trust, None, &registry.build_update(SyncScope::Full, 0))
                .unwrap();
        let (plan, _) =
            QueryPlan::new(vec![COUNT_ALL.into()], Default::default(), options, &state).unwrap();
        let analyst = Analyst {
            key: derive_key("analyst", 0),
            subscription: Default::default(),
            seed: [1; 32],
            join_timeout: Duration::from_secs(10),
        };
        let machine = QueryMachine::new(now, analyst, plan, state);
        let (joins, retries, opening_requests, rounds, result) = Default::default();
        let rows = build_rows(ROW_COUNT, CODES);
        let mut harness = Self {
            machine,
            registry,
            now,
            joins,
            retries,
            opening_requests,
            rounds,
            start: now,
            rows,
            result,
        };
        harness.poll_actions();
        harness
    }

    /// Starts a query that has joined a round of its own, and returns an owner whose primary is 0.
    pub fn join(min_coverage: f64) -> (Self, OwnerId) {
        let mut harness = Self::start(min_coverage);
        harness.open_round(|_| ());
        let owner = harness.round().list_primary_owners(0)[0];
        (harness, owner)
    }

    /// Like [`Self::join`], in a round in which another request shares the scan.
    pub fn join_shared() -> (Self, OwnerId) {
        let mut harness = Self::start(0.5);
        harness.open_round(share_scan);
        let owner = harness.round().list_primary_owners(0)[0];
        (harness, owner)
    }

    /// Answers the last request with a round that the leader has changed by `alter_round`.
    pub fn open_round(&mut self, alter_round: impl FnOnce(&mut Round)) {
        let (coordinator, request) = self.joins.pop().expect("the machine has sent a request");
        let mut content = build_content(&self.registry, &request);
        alter_round(&mut content);
        let round =
            MockRound::open(&mut self.registry, content, 0, &[&self.rows; OWNER_COUNT as usize]);
        let update = self.rounds.push_mut(round).update.clone();
        self.return_round(coordinator, &request, update);
    }

    pub fn return_round(
        &mut self,
        coordinator: usize,
        request: &RoundRequest,
        update: RoundUpdate,
    ) {
        let trust = Trust::from_catalog(self.registry.state().catalog());
        let state = VerifiedState::advance(&trust, None, &update.update).unwrap();
        let round =
            VerifiedRound::verify(&trust, &state, update.proof, &mut Default::default()).unwrap();
        let digest = self.compute_digest(request);
        self.machine.handle_round(
            self.now,
            &get_key(coordinator),
            &digest,
            round,
            REGISTRY.1.clone(),
        );
        self.poll_actions();
    }

    /// Fails the oldest unanswered request with `error`.
    pub fn fail_join(&mut self, error: QueryError) {
        let (coordinator, request) = self.joins.remove(0);
        let digest = self.compute_digest(&request);
        self.machine.handle_join_error(self.now, &get_key(coordinator), &digest, error);
        self.poll_actions();
    }

    pub fn round(&mut self) -> &mut MockRound {
        self.rounds.last_mut().expect("a round is open")
    }

    /// Replaces the reply of `owner` by one over `row_count` rows, changed by `alter_item`.
    pub fn replace_reply(
        &mut self,
        owner: OwnerId,
        row_count: u64,
        alter_item: impl Fn(&mut ScanReply<'_>),
    ) {
        let reply = self.round().build_reply(owner, &build_rows(row_count, CODES), alter_item);
        self.round().replies.insert(owner, reply.unwrap());
    }

    /// Logs an entry, and returns its blocks and its log proof without sending them.
    pub fn log_entry(&mut self, coordinator: usize, owners: &[OwnerId]) -> [LaneEvent; 2] {
        let round = self.rounds.last_mut().expect("a round is open");
        let (blocks, inclusion) = round.log_entry(&mut self.registry, coordinator, owners);
        [LaneEvent::Blocks(blocks), LaneEvent::Logged(inclusion.into())]
    }

    pub fn send_event(&mut self, coordinator: usize, event: LaneEvent) {
        let update = self.round().build_update(event);
        self.machine.handle_update(self.now, &get_key(coordinator), update);
        self.poll_actions();
    }

    pub fn send_status(&mut self, coordinator: usize, delays: &[(OwnerId, OwnerDelay)]) {
        let status = LaneStatus { unavailable_owners: delays.into(), is_isolated: false };
        self.send_event(coordinator, LaneEvent::Status(status));
    }

    pub fn deliver_owners(&mut self, coordinator: usize, owners: &[OwnerId]) {
        for event in self.log_entry(coordinator, owners) {
            self.send_event(coordinator, event);
        }
    }

    /// Makes `coordinator` deliver its primary owners apart from `omitted`.
    pub fn deliver_primaries(&mut self, coordinator: usize, omitted: &[OwnerId]) {
        let mut owners = self.round().list_primary_owners(coordinator);
        owners.retain(|owner| !omitted.contains(owner));
        self.deliver_owners(coordinator, &owners);
    }

    pub fn deliver_all_except(&mut self, omitted: &[OwnerId]) {
        let count = self.round().routes.get_coordinators().len();
        (0..count).for_each(|coordinator| self.deliver_primaries(coordinator, omitted));
    }

    /// Makes each coordinator deliver what it has been asked for again, and returns those owners.
    pub fn serve_retries(&mut self) -> Vec<(usize, Vec<OwnerId>)> {
        let retries = std::mem::take(&mut self.retries).into_iter();
        let retries = Vec::from_iter(
            retries.map(|(index, retry)| (index, Vec::from_iter(retry.owners.iter()))),
        );
        retries.iter().for_each(|(coordinator, owners)| self.deliver_owners(*coordinator, owners));
        retries
    }

    pub fn serve_openings(&mut self) {
        for (coordinator, request) in std::mem::take(&mut self.opening_requests) {
            let openings = self.round().list_openings(coordinator, &request);
            self.machine.handle_openings(self.now, &get_key(coordinator), &request, &openings);
            self.poll_actions();
        }
    }

    pub fn set_down(&mut self, coordinator: usize, is_down: bool) {
        self.machine.handle_connection(&get_key(coordinator), is_down);
        self.poll_actions();
    }

    /// Advances to the next timer. Returns it with its time in milliseconds since the start.
    pub fn fire_timer(&mut self) -> (Timer, u128) {
        let (time, timer) = self.machine.poll_timeout().expect("the query is unfinished");
        self.now = time;
        self.poll_actions();
        (timer, self.get_elapsed_ms())
    }

    /// Advances by `duration_ms`, and fires each timer on time.
    pub fn advance_time(&mut self, duration_ms: u64) {
        let end = self.now + Duration::from_millis(duration_ms);
        while self.machine.poll_timeout().is_some_and(|(time, _)| time <= end) {
            self.fire_timer();
        }
        self.now = end;
    }

    /// Fires timers until the query ends or sends a request to join a round.
    pub fn wait_for_decision(&mut self) -> u128 {
        while self.result.is_none() && self.joins.is_empty() {
            self.fire_timer();
        }
        self.get_elapsed_ms()
    }

    pub fn get_elapsed_ms(&self) -> u128 {
        (self.now - self.start).as_millis()
    }

    pub fn is_finished(&self) -> bool {
        self.result.is_some()
    }

    pub fn take_error(&mut self) -> QueryError {
        self.result.take().expect("the query has ended").err().expect("the query has failed")
    }

    /// Returns the exclusions of the answer, which must count exactly the other owners' rows.
    pub fn take_exclusions(&mut self) -> Result<Vec<(OwnerId, String)>, ErrorKind> {
        let verifier =
            self.result.take().expect("the query has ended").map_err(|error| error.kind())?;
        let answer = match verifier.finish() {
            Err(AnswerError::Refused(_)) => return Err(ErrorKind::Refused),
            answer => answer.unwrap(),
        };
        let expected_count = (u64::from(OWNER_COUNT) - answer.excluded().len() as u64) * ROW_COUNT;
        assert_eq!(answer.table().rows[0].cells[0].to_string(), expected_count.to_string());
        Ok(answer.excluded().iter().map(|other| (other.owner, other.reason.to_string())).collect())
    }

    pub fn poll_actions(&mut self) {
        let find_index = |key| (0..3).find(|&index| get_key(index) == key).unwrap();
        while let Some(action) = self.machine.poll_action(self.now) {
            match action {
                Action::Join { coordinator, request, .. } => {
                    self.joins.push((find_index(coordinator), request.body))
                }
                Action::AdoptRound => self.joins.clear(),
                Action::Retry { coordinator, request } => {
                    self.retries.push((find_index(coordinator), request))
                }
                Action::GetOpenings { coordinator, request } => {
                    self.opening_requests.push((find_index(coordinator), request))
                }
                Action::CheckHistory(tips) => {
                    assert_eq!(tips.len(), 1, "the links join all checkpoints")
                }
                Action::Finish(result) => self.result = Some(result),
            }
        }
    }

    fn compute_digest(&self, request: &RoundRequest) -> Hash {
        request.compute_digest(self.registry.state().network())
    }
}

/// Adds a second asker to the first scan of `round`.
pub fn share_scan(round: &mut Round) {
    let askers = &mut round.lanes[0][0].askers;
    askers.push(vfq_core::round::Asker { request: Hash::ZERO, ..askers[0] });
}
