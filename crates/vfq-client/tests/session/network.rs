//! Two mock coordinators in front of an in-memory registry and owners with real row commitments.

use std::collections::BTreeMap;
use std::net::TcpListener;
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Either, Pending, Ready, pending, ready};
use parking_lot::{Mutex, MutexGuard};
use tempfile::TempDir;
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio_util::task::AbortOnDropHandle;
use vfq_client::{
    Answer, ClientConfig, Clock, PROVE_NONE, QueryError, QueryOptions, Session, SessionOptions,
};
use vfq_core::base_schema::{
    AGE, DAYS_SUPPLY, DIAGNOSIS_CODE, SERVICE_DATE, SEX, build_base_schema,
};
use vfq_core::entry::{FraudReport, Limits, Role};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::predicate::Predicate;
use vfq_core::root::RowCommitment;
use vfq_core::round::{RoundRequest, SubscriptionId};
use vfq_core::row_scan::CellCodec;
use vfq_core::row_scan::RowScan;
use vfq_core::state::RootId;
use vfq_core::sync::PrefixProof;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_files::{write_secret_key, write_toml};
use vfq_net::{Endpoint, Listener, Responder, Service, serve_connection};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{LaneEvent, LaneUpdate, RoundUpdate};
use vfq_protocol::row_proofs::{
    Priority, ProvedCells, RowProofOutcome, RowProofRequest, decode_scans,
};
use vfq_protocol::{Request, RequestError, Response, SyncRequest};
use vfq_replica::testing::{ORIGIN, TestRegistry, build_genesis, derive_key};
use vfq_replica::verify_fraud_proof;
use vfq_row_proof::{
    BlindingKey, CommittedRows, EncodedSegment, Layout, Lists, Objective, RootContext,
    encode_segment,
};
use vfq_rows::{Column, RowBatch};
use vfq_verify::fraud::Claim;
use vfq_verify::row_proof::{RowProof, SharedProof, SharedScans};
use vfq_verify::{Trust, build_root_context};

use crate::mock_round::{MockRound, build_content};

pub const OWNER_COUNT: u32 = 20;
pub const COUNT_ALL: &str = "SELECT COUNT(*) FROM records";
pub const CODES: [&str; 3] = ["E11.9", "I10", "J45.909"];
pub const OTHER_CODE: &str = "Z99.89";
/// The date of each owner's first row: 2026-01-01.
const FIRST_DATE: i64 = 20_454;

/// How a mock coordinator behaves. The variants that name proofs concern only row proofs.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Behavior {
    Honest,
    /// Answers pings but no request.
    Silent,
    Overloaded,
    ClaimsOffline,
    ClaimsLate,
    DropsProofs,
    AltersProofs,
    SwapsProofs,
    /// Has not reached the session's checkpoint, and sends the first one.
    Lagging,
    /// Sends the latest checkpoint without sealing the nonce.
    IgnoresNonces,
    /// Claims another root for the session's checkpoint, without a valid proof.
    ClaimsFork,
    NamesOtherOrigin,
}

/// A clock that moves only when a test advances it.
#[derive(Debug, Default)]
pub struct ManualClock(Mutex<Duration>);

impl ManualClock {
    pub fn advance(&self, duration: Duration) {
        *self.0.lock() += duration;
    }
}

impl Clock for ManualClock {
    fn now(&self) -> Duration {
        *self.0.lock()
    }
}

#[derive(Default)]
pub struct MockOwner {
    pub is_offline: bool,
    /// Whether it gives a row proof only for a request that includes the root.
    pub roots: BTreeMap<u64, vfq_core::keys::Signed<vfq_core::root::OwnerRoot>>,
    /// What both coordinators report in place of a row proof.
    pub row_proof_outcome: Option<RowProofOutcome>,
    /// If set, a query's proof also counts [`OTHER_CODE`], and this changes what it claims to be of.
    pub alter_shared_scans: Option<fn(&mut SharedScans)>,
    /// Whether it gives only the proofs that can be shared.
    pub withholds_separate_proofs: bool,
    /// The rows from which a dishonest owner computes its results.
    pub false_rows: Option<RowBatch>,
    rows: RowBatch,
    pub segments: BTreeMap<u64, (RootContext, EncodedSegment)>,
}

type BackendHook = Box<dyn FnOnce(&mut Backend) + Send>;

/// Everything behind the coordinators.
pub struct Backend {
    pub registry: TestRegistry,
    pub owners: Vec<MockOwner>,
    pub behaviors: [Behavior; 2],
    /// While this is true, both coordinators close every connection.
    pub is_down: watch::Sender<bool>,
    pub clock: Arc<ManualClock>,
    /// Runs once, between the next round's checkpoint and its entries.
    pub before_next_proof: Option<fn(&mut Backend)>,
    /// Runs once, when the next request for row proofs arrives.
    pub before_next_row_proof: Option<BackendHook>,
    /// The coordinator and the roots of the one hedge that does not run that hook again.
    expected_hedge: Option<(u32, Vec<RootId>)>,
    /// Runs once, when the next request for a state update arrives.
    pub before_next_sync: Option<Box<dyn FnOnce() + Send>>,
    /// Runs once, when the next state update has been built.
    pub after_next_sync: Option<BackendHook>,
    pub sync_count: usize,
    /// The coordinator and the owner of each requested row proof.
    pub row_proof_requests: Vec<(u32, u32)>,
    /// Whether both coordinators refuse to submit writes.
    pub refuses_writes: bool,
    held_log_proofs: Option<Vec<(Responder, LaneUpdate)>>,
    first_registry: TestRegistry,
    rounds: Vec<(SubscriptionId, MockRound)>,
    /// By coordinator and identifier.
    subscriptions: BTreeMap<(usize, SubscriptionId), Responder>,
}

pub struct MockNetwork {
    pub config: ClientConfig,
    pub directory: TempDir,
    _servers: Vec<AbortOnDropHandle<()>>,
    backend: Arc<Mutex<Backend>>,
}

impl MockNetwork {
    /// Starts a network in which owner `n` has `get_row_count(n)` rows.
    pub fn start() -> Self {
        Self::start_with(Limits::default())
    }

    pub fn start_with(limits: Limits) -> Self {
        let steward_key = derive_key("steward", 0);
        let sockets = [(); 2].map(|()| TcpListener::bind("127.0.0.1:0").unwrap());
        let mut genesis = build_genesis(OWNER_COUNT);
        genesis.limits = limits;
        let (network, mut coordinators) = (genesis.network(), Vec::new());
        for (member, socket) in genesis.members[2..].iter_mut().zip(&sockets) {
            let address = socket.local_addr().unwrap().to_string();
            member.body.role = Role::Coordinator { address: address.clone() };
            *member = Signed::sign(member.body.clone(), network, &steward_key);
            coordinators.push(Endpoint { address, public_key: member.body.public_key });
        }

        let registry = TestRegistry::from_genesis(genesis);
        let backend = Arc::new(Mutex::new(Backend {
            first_registry: registry.clone(),
            registry,
            rounds: Vec::new(),
            subscriptions: BTreeMap::new(),
            owners: (0..OWNER_COUNT).map(|_| MockOwner::default()).collect(),
            behaviors: [Behavior::Honest; 2],
            is_down: watch::Sender::new(false),
            clock: Arc::default(),
            before_next_proof: None,
            before_next_row_proof: None,
            expected_hedge: None,
            before_next_sync: None,
            after_next_sync: None,
            sync_count: 0,
            row_proof_requests: Vec::new(),
            refuses_writes: false,
            held_log_proofs: None,
        }));
        (0..OWNER_COUNT).for_each(|owner| backend.lock().set_rows(owner, get_row_count(owner)));
        let servers = (0..).zip(sockets).map(|(index, socket)| {
            AbortOnDropHandle::new(tokio::spawn(run_coordinator(index, socket, backend.clone())))
        });

        let directory = tempfile::tempdir().unwrap();
        let [key_file, trust_file] = ["key", "trust.toml"].map(|name| directory.path().join(name));
        write_secret_key(&key_file, &derive_key("analyst", 0)).unwrap();
        write_toml(&trust_file, &Trust::new(ORIGIN, steward_key.public_key())).unwrap();
        let config = ClientConfig { key_file, trust_file, session_file: None, coordinators };
        Self { config, directory, _servers: servers.collect(), backend }
    }

    pub fn with_session_file(mut self) -> Self {
        self.config.session_file = Some(self.directory.path().join("analyst.session"));
        self
    }

    pub fn lock(&self) -> MutexGuard<'_, Backend> {
        self.backend.lock()
    }

    pub async fn connect(&self) -> Session {
        self.connect_within(Duration::from_secs(60)).await.unwrap()
    }

    pub async fn connect_within(&self, request_timeout: Duration) -> Result<Session, QueryError> {
        self.connect_with(SessionOptions { request_timeout, ..Default::default() }).await
    }

    pub async fn connect_with(&self, options: SessionOptions) -> Result<Session, QueryError> {
        let clock = self.lock().clock.clone();
        let options = SessionOptions { sync_interval: None, clock, ..options };
        Session::connect_with(&self.config, options).await
    }
}

impl Backend {
    /// Grows `owner` to `row_count` rows and publishes its root.
    pub fn set_rows(&mut self, owner: u32, row_count: u64) {
        self.replace_rows(owner, build_rows(row_count, CODES));
    }

    /// Gives `owner` at least as many `rows` as it has, and publishes its root.
    /// Returns the owner's true proof of a count of [`OTHER_CODE`], and then of the scan of `claim`.
    pub fn build_shared_proof(&self, claim: &Claim) -> SharedProof {
        let root = &claim.root.signed.body;
        let (context, segment) = &self.owners[root.owner.index()].segments[&root.version];
        let filter = Predicate::In(DIAGNOSIS_CODE, ValueSet::single(OTHER_CODE.into()));
        let scans = vec![RowScan { filter, ..claim.scan().clone() }, claim.scan().clone()];
        let (roots, schema) = (vec![*context; 2], build_base_schema());
        let layout = &Layout { segments: vec![segment.summary.clone()] };
        let proved = Lists::from(CommittedRows { layout, sources: &[segment as _] })
            .prove_shared_scans(
                context,
                &schema,
                (&scans, &roots),
                Objective::Size,
                (|| false, |_: &_| ()),
                drop,
            )
            .unwrap();
        SharedProof {
            proof: RowProof::new(&scans, &schema, proved),
            scans: SharedScans { scans, roots },
        }
    }

    pub fn replace_rows(&mut self, owner: u32, rows: RowBatch) {
        self.owners[owner as usize].rows = rows;
        self.publish_root(owner);
    }

    /// Publishes a root of `owner` that retracts its last row, and for which it has no row proof.
    pub fn retract_row(&mut self, owner: u32) {
        let row_count = self.owners[owner as usize].rows.row_count as u64;
        let (mut root, proof) = self.registry.build_root(OwnerId(owner), row_count);
        root.row_count -= 1;
        (root.counters.retracted_count, root.counters.page_count) = (1, 1);
        root.retraction_segment_row_counts = [1].into();
        let write = self.registry.sign_usable_root(root, proof, &derive_key("owner", owner));
        self.registry.submit(&write).unwrap();
        self.owners[owner as usize].rows = build_rows(row_count - 1, CODES);
    }

    pub fn publish_root(&mut self, owner: u32) {
        let mock = &mut self.owners[owner as usize];
        let row_count = mock.rows.row_count as u64;
        let (network, id) = (self.registry.state().network(), OwnerId(owner));
        let key = BlindingKey::derive(&[7; 32], network, id);
        let segment = encode_segment(&key, &build_base_schema(), &mock.rows, 0..row_count).unwrap();
        let hash = Layout { segments: vec![segment.summary.clone()] }.compute_commitment();
        let (mut root, proof) = self.registry.build_root(id, row_count);
        root.row_commitment =
            Some(RowCommitment { hash, segment_row_counts: [row_count as u32].into() });
        mock.segments.insert(root.version, (build_root_context(network, &root).unwrap(), segment));
        let write = self.registry.sign_usable_root(root, proof, &derive_key("owner", owner));
        self.registry.submit(&write).unwrap();
        let root = self.registry.state().get_owner(id).unwrap().root.clone().unwrap();
        self.owners[id.index()].roots.insert(root.body.version, root);
    }

    /// Delivers no result until a request for row proofs has arrived. The session must have subscribed.
    pub fn hold_results_until_row_proof(&mut self) {
        let subscriptions = std::mem::take(&mut self.subscriptions);
        assert_eq!(subscriptions.len(), 2);
        self.before_next_row_proof = Some(Box::new(|backend| {
            let (_, round) = backend.rounds.last().unwrap();
            for (&(coordinator, _), responder) in &subscriptions {
                let updates = round.sent_updates[coordinator].iter().cloned();
                updates.for_each(|update| responder.send(Response::Lane(update)));
            }
            backend.subscriptions = subscriptions;
        }));
    }

    /// Delivers each entry's blocks, but no log proof until a request for row proofs has arrived.
    pub fn hold_log_proofs_until_row_proof(&mut self) {
        self.held_log_proofs = Some(Vec::new());
        self.before_next_row_proof = Some(Box::new(|backend| {
            for (responder, update) in backend.held_log_proofs.take().unwrap() {
                responder.send(Response::Lane(update));
            }
        }));
    }

    /// Returns the round of `request`. A new one is served by each coordinator that accepts requests.
    fn join_round(&mut self, request: &RoundRequest, known_size: u64) -> RoundUpdate {
        let digest = request.compute_digest(self.registry.state().network());
        if let Some((_, round)) = self.rounds.iter().find(|round| round.1.request == digest) {
            return round.update.clone();
        }
        let rows = self.owners.iter().map(|mock| mock.false_rows.as_ref().unwrap_or(&mock.rows));
        let content = build_content(&self.registry, request);
        let round = MockRound::open(&mut self.registry, content, known_size, &Vec::from_iter(rows));
        let index = self.rounds.len();
        self.rounds.push((request.subscription, round));
        if let Some(hook) = self.before_next_proof.take() {
            hook(self);
        }
        for coordinator in 0..2 {
            if !matches!(self.behaviors[coordinator], Behavior::Silent | Behavior::Overloaded) {
                let owners = self.rounds[index].1.list_primary_owners(coordinator);
                self.serve_owners(index, coordinator, owners);
            }
        }
        self.rounds[index].1.update.clone()
    }

    fn serve_owners(&mut self, round_index: usize, coordinator: usize, owners: Vec<OwnerId>) {
        let (subscription, round) = &mut self.rounds[round_index];
        let is_offline = |owner: OwnerId| self.owners[owner.index()].is_offline;
        for update in round.serve_owners(&mut self.registry, coordinator, owners, is_offline) {
            if let Some(responder) = self.subscriptions.get(&(coordinator, *subscription)) {
                match (&mut self.held_log_proofs, &update.event) {
                    (Some(held), LaneEvent::Logged(_)) => held.push((responder.clone(), update)),
                    _ => responder.send(Response::Lane(update)),
                }
            }
        }
    }

    fn handle_sync(&mut self, behavior: Behavior, request: SyncRequest) -> Response {
        let SyncRequest { scope, known_size, nonce } = request;
        if let Some(hook) = self.before_next_sync.take() {
            hook();
        }
        self.sync_count += 1;
        let mut update = match behavior {
            Behavior::Lagging => self.first_registry.build_update(scope, 0),
            Behavior::IgnoresNonces => self.registry.build_update(scope, known_size),
            _ => self.registry.build_fresh_update(scope, known_size, nonce.unwrap()),
        };
        if let (Behavior::ClaimsFork, Some(prefix)) = (behavior, &mut update.prefix_proof) {
            prefix.root.0[0] ^= 1;
        }
        if behavior == Behavior::NamesOtherOrigin {
            update.checkpoint.signed.body.origin.push('x');
        }
        if let Some(hook) = self.after_next_sync.take() {
            hook(self);
        }
        Response::State(Box::new(update))
    }

    fn prove_rows(
        &self,
        behavior: Behavior,
        request: &RowProofRequest,
        RootId { owner, version, .. }: RootId,
    ) -> RowProofOutcome {
        let mock = &self.owners[owner.index() ^ usize::from(behavior == Behavior::SwapsProofs)];
        if behavior == Behavior::ClaimsLate {
            return RowProofOutcome::Accepted;
        } else if let Some(outcome) = &mock.row_proof_outcome {
            return outcome.clone();
        } else if behavior == Behavior::ClaimsOffline || mock.is_offline {
            return RowProofOutcome::Missing(MissingReason::Offline);
        }
        if mock.withholds_separate_proofs && request.priority != Priority::DefaultRule {
            return RowProofOutcome::Missing(MissingReason::Stalled);
        }
        let ((context, segment), schema) = (&mock.segments[&version], build_base_schema());
        let (mut scans, _) = decode_scans(&request.scans).unwrap();
        let (mut roots, mut shared_scans) = (Vec::new(), Default::default());
        if let (Some(alter), Priority::DefaultRule) = (mock.alter_shared_scans, request.priority) {
            let filter = Predicate::In(DIAGNOSIS_CODE, ValueSet::single(OTHER_CODE.into()));
            scans.insert(0, RowScan { filter, ..scans[0].clone() });
            roots.resize(scans.len(), *context);
            let mut shared = SharedScans { scans: scans.clone(), roots: roots.clone() };
            alter(&mut shared);
            shared_scans = vfq_core::encoding::encode(&shared).into();
        }
        let layout = &Layout { segments: vec![segment.summary.clone()] };
        let sources = &[segment as _];
        let mut proved = Lists::from(CommittedRows { layout, sources })
            .prove_shared_scans(
                context,
                &schema,
                (&scans, &roots),
                Objective::Size,
                (|| false, |_: &_| ()),
                drop,
            )
            .unwrap();
        *proved.proof.last_mut().unwrap() ^= u8::from(behavior == Behavior::AltersProofs);
        let encode_cells =
            |(scan, cells)| CellCodec::new(scan, &schema).unwrap().encode_cells(cells).into();
        let cells = scans.iter().zip(&proved.cells).map(encode_cells).collect();
        let root = mock.roots[&version].clone().into();
        let (proof, proof_prefix) = (proved.proof.split_off(10).into(), proved.proof.into());
        RowProofOutcome::Proof(ProvedCells { proof_prefix, cells, proof, shared_scans }, root)
    }
}

async fn run_coordinator(index: u32, socket: TcpListener, backend: Arc<Mutex<Backend>>) {
    let mut listener =
        Listener::new(socket, &derive_key("coordinator", index), |_| Ok(())).unwrap();
    let mut connections = JoinSet::new();
    loop {
        let (connection, ()) = listener.accept().await;
        let service = MockService { backend: backend.clone(), index };
        let mut is_down = backend.lock().is_down.subscribe();
        connections.spawn(async move {
            tokio::select! {
                biased;
                _ = is_down.wait_for(|&is_down| is_down) => {}
                _ = serve_connection(connection, service) => {}
            }
        });
    }
}

struct MockService {
    backend: Arc<Mutex<Backend>>,
    index: u32,
}

type RequestResult = Result<Response, RequestError>;

impl Service for MockService {
    type Future = Either<Ready<RequestResult>, Pending<RequestResult>>;

    fn handle_request(&mut self, request: Request, responder: Responder) -> Self::Future {
        let result = handle_request(&mut self.backend.lock(), self.index, request, &responder);
        result.map_or(Either::Right(pending()), |result| Either::Left(ready(result)))
    }
}

/// Returns `None` to leave the request open.
fn handle_request(
    backend: &mut Backend,
    coordinator_index: u32,
    request: Request,
    responder: &Responder,
) -> Option<RequestResult> {
    let coordinator = coordinator_index as usize;
    match (backend.behaviors[coordinator], request) {
        (Behavior::Silent, _) => None,
        (Behavior::Overloaded, _) => Some(Err(RequestError::Overloaded("mock".into()))),
        (behavior, Request::Sync(request)) => Some(Ok(backend.handle_sync(behavior, request))),
        (_, Request::Subscribe { id, replayed_requests }) => {
            responder.send(Response::Done);
            let rounds =
                backend.rounds.iter().filter(|round| replayed_requests.contains(&round.1.request));
            for update in rounds.flat_map(|round| &round.1.sent_updates[coordinator]) {
                responder.send(Response::Lane(update.clone()));
            }
            backend.subscriptions.insert((coordinator, id), responder.clone());
            None
        }
        (_, Request::JoinRound { request, known_size }) => {
            Some(Ok(Response::Round(backend.join_round(&request.body, known_size).into())))
        }
        (_, Request::RetryOwners(request)) => {
            let index =
                backend.rounds.iter().rposition(|round| round.1.request == request.request)?;
            backend.serve_owners(index, coordinator, request.owners.iter().collect());
            Some(Ok(Response::Done))
        }
        (_, Request::GetOpenings(request)) => {
            let round = backend.rounds.iter().rfind(|round| round.1.plan.id() == request.lane)?;
            Some(Ok(Response::Openings(round.1.list_openings(coordinator, &request))))
        }
        (_, Request::RenewOpenings(_)) => Some(Ok(Response::Done)),
        (Behavior::DropsProofs, Request::ProveRows(_)) => Some(Ok(Response::Done)),
        (behavior, Request::ProveRows(request)) => {
            let targets = request.targets.iter().map(|it| (coordinator_index, it.owner.0));
            backend.row_proof_requests.extend(targets);
            let received = (coordinator_index, request.targets.clone());
            if backend.expected_hedge.take_if(|hedge| *hedge == received).is_none()
                && let Some(hook) = backend.before_next_row_proof.take()
            {
                backend.expected_hedge = Some((1 - coordinator_index, request.targets.clone()));
                hook(backend);
            }
            let mut is_finished = true;
            for &target in &request.targets {
                let outcome = backend.prove_rows(behavior, &request, target);
                is_finished &=
                    !matches!(outcome, RowProofOutcome::Accepted | RowProofOutcome::Backlogged);
                responder.send(Response::RowProof(target.owner, outcome));
            }
            is_finished.then_some(Ok(Response::Done))
        }
        (_, Request::VerifyFraud(subject, evidence)) => {
            let (registry, report) = (&backend.registry, FraudReport::new(*subject, &evidence));
            let catalog = registry.state().catalog();
            let result = verify_fraud_proof(catalog, &report.subject, &evidence);
            let signatures = result.map(|()| registry.sign_fraud_report(&report));
            Some(signatures.map(Response::FraudSignatures).map_err(RequestError::Rejected))
        }
        (_, Request::ProveConsistency { old_size, new_size }) => {
            let proof = PrefixProof::build(backend.registry.log(), old_size, new_size);
            Some(Ok(Response::Consistency(proof.unwrap())))
        }
        (_, Request::Submit(write)) if !backend.refuses_writes => {
            let receipt = backend.registry.submit(&write).map_err(RequestError::Rejected);
            Some(receipt.map(|receipt| Response::Receipt(Box::new(receipt))))
        }
        _ => Some(Err(RequestError::Forbidden)),
    }
}

/// Builds rows on consecutive days, with alternating sexes and rotating diagnosis `codes`.
pub fn build_rows(row_count: u64, codes: [&str; 3]) -> RowBatch {
    let schema = build_base_schema();
    let build_column = |attribute: AttributeId, get_value: &dyn Fn(usize) -> Value| {
        let values = (0..row_count as usize).map(get_value);
        (attribute, Column::from_values(&schema[attribute.index()].value_type, values))
    };
    let columns = [
        build_column(SERVICE_DATE, &|index| (FIRST_DATE + index as i64).into()),
        build_column(DIAGNOSIS_CODE, &|index| codes[index % 3].into()),
        build_column(AGE, &|index| (index as i64 % 100).into()),
        build_column(DAYS_SUPPLY, &|index| (index as i64 % 7 - 2).into()),
        build_column(SEX, &|index| ["F", "M"][index % 2].into()),
    ];
    RowBatch { row_count: row_count as usize, columns: columns.into() }
}

pub fn get_row_count(owner: u32) -> u64 {
    60 + 6 * u64::from(owner)
}

/// Returns the initial number of rows of all owners except `excluded`.
pub fn count_rows_except(excluded: &[u32]) -> u64 {
    (0..OWNER_COUNT).filter(|owner| !excluded.contains(owner)).map(get_row_count).sum()
}

/// Returns options under which an answer depends on no row proof.
pub fn require_coverage(min_coverage: f64) -> QueryOptions {
    QueryOptions { min_coverage, max_unproved_share: PROVE_NONE, ..QueryOptions::default() }
}

/// Returns the first value of each statement's result.
pub fn get_counts(answer: &Answer) -> Vec<u64> {
    answer
        .tables()
        .iter()
        .map(|table| table.rows[0].cells[0].to_string().parse().unwrap())
        .collect()
}

/// Returns each exclusion of the first statement as `"OWNER REASON"`.
pub fn list_exclusions(answer: &Answer) -> Vec<String> {
    answer.excluded().iter().map(|other| format!("{} {}", other.owner, other.reason)).collect()
}
