//! Checks each query against a row scan, the promises and the bounds of liveness.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use bytes::Bytes;
use vfq_client::QueryError;
use vfq_client::proof_machine::{TaskFailure, TaskKey};
use vfq_core::assignment::Routes;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::round::LaneId;
use vfq_protocol::rounds::{LaneEvent, LaneUpdate, RetryRequest};
use vfq_sim::oracle::{OwnerRows, check_answer, select_owners};
use vfq_verify::answer::{AnswerError, AnswerSummary, AnswerVerifier, VerifiedAnswer};

use crate::excuses::Excuses;
use crate::faults::FaultRecord;
use crate::fixture::Fixture;
use crate::mirror::Mirror;
use crate::network::Party;

/// Without faults, a query with its row proofs may take this long, and five round trips.
const NORMAL_TIMEOUT: Duration = Duration::from_millis(200);
/// With faults it may take this long, counted from the end of each owner's fault and each outage.
const FAULT_TIMEOUT: Duration = Duration::from_secs(10);
/// With one fault of a coordinator or a node, its contributions may take this long. That is less
/// than the client's last timeout, which hides a lost message.
const SINGLE_FAULT_TIMEOUT: Duration = Duration::from_secs(4);

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Rule {
    /// P3: the values equal a scan of the included owners' rows.
    RowScan,
    /// All askers of a scan at one checkpoint count the same cells of an owner.
    Agreement,
    /// P4: the checkpoint follows the start of the query.
    Freshness,
    /// P5: each selected owner is included or listed, and the threshold decides on a refusal.
    Coverage,
    /// No correct owner is excluded while one of its coordinators is correct and linked.
    Exclusion,
    /// Nothing that was delivered is sent or requested again.
    Repetition,
    Availability,
    Latency,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Violation {
    pub rule: Rule,
    pub message: String,
}

pub struct QueryRecord {
    client: usize,
    sql: String,
    min_coverage: f64,
    start_size: u64,
    pub start_time: Duration,
    /// When its contributions were complete, and when its row proofs were.
    pub collection_end: Option<Duration>,
    pub end_time: Option<Duration>,
    pub round_count: usize,
    pub retry_count: usize,
    /// The size of its updates, and the number of log proofs among them.
    pub update_bytes: usize,
    pub entry_count: usize,
    /// Its checkpoints that no link extends. More than one cost a round trip.
    pub tip_count: usize,
    pub is_answered: bool,
    pub is_refused_for_overload: bool,
    /// The excluded owners without a fault of their own.
    pub excluded_healthy_count: usize,
}

/// What correct coordinators have sent to each subscription.
#[derive(Default)]
pub struct Deliveries(BTreeSet<(usize, usize, Hash, LaneId, usize)>);

pub struct Checker {
    /// Follows the latest checkpoint of any node.
    pub mirror: Mirror,
    pub faults: Vec<FaultRecord>,
    pub statements: Vec<String>,
    pub thresholds: Vec<f64>,
    pub queries: Vec<QueryRecord>,
    pub deliveries: Deliveries,
    fixture: &'static Fixture,
    normal_timeout: Duration,
    routes: Routes,
    unfinished: BTreeSet<usize>,
    /// By the size of the checkpoint, the scan and the owner.
    counted_cells: BTreeMap<(u64, Hash, OwnerId), Bytes>,
    /// The owners whose first logged results a request has received from correct parties.
    received_owners: BTreeSet<(Hash, LaneId, OwnerId)>,
    violation: Option<Violation>,
}

impl Deliveries {
    pub fn forget_coordinator(&mut self, coordinator: usize) {
        self.0.retain(|delivery| delivery.0 != coordinator);
    }

    pub fn forget_subscription(&mut self, coordinator: usize, client: usize) {
        self.0.retain(|delivery| (delivery.0, delivery.1) != (coordinator, client));
    }
}

impl Checker {
    pub fn new(fixture: &'static Fixture, wan_delay: Duration) -> Self {
        Self {
            mirror: Mirror::new(fixture),
            faults: Vec::new(),
            statements: Vec::new(),
            thresholds: Vec::new(),
            queries: Vec::new(),
            deliveries: Deliveries::default(),
            fixture,
            normal_timeout: NORMAL_TIMEOUT + 10 * wan_delay,
            routes: Routes::default().update(&fixture.genesis_state),
            unfinished: BTreeSet::new(),
            counted_cells: BTreeMap::new(),
            received_owners: BTreeSet::new(),
            violation: None,
        }
    }

    pub fn has_unfinished_query(&self) -> bool {
        !self.unfinished.is_empty()
    }

    pub fn take_violation(&mut self, now: Duration) -> Result<(), Violation> {
        if let Some(&index) = self.unfinished.first()
            && now > self.queries[index].start_time + 10 * FAULT_TIMEOUT
        {
            self.report_violation(index, now, Rule::Latency, "it does not end".into());
        }
        self.violation.take().map_or(Ok(()), Err)
    }

    pub fn start_query(
        &mut self,
        client: usize,
        sql: String,
        min_coverage: f64,
        now: Duration,
    ) -> usize {
        self.unfinished.insert(self.queries.len());
        self.queries.push(QueryRecord {
            client,
            sql,
            min_coverage,
            start_size: self.mirror.log.size(),
            start_time: now,
            collection_end: None,
            end_time: None,
            round_count: 0,
            retry_count: 0,
            update_bytes: 0,
            entry_count: 0,
            tip_count: 0,
            is_answered: false,
            is_refused_for_overload: false,
            excluded_healthy_count: 0,
        });
        self.queries.len() - 1
    }

    pub fn record_sent_update(&mut self, coordinator: usize, client: usize, update: &LaneUpdate) {
        let LaneEvent::Blocks(blocks) = &update.event else { return };
        for owner_index in blocks.owners.iter() {
            if !self.deliveries.0.insert((
                coordinator,
                client,
                update.request,
                update.lane,
                owner_index,
            )) {
                let message =
                    format!("coordinator {coordinator} repeats a result of {:?}", update.lane);
                self.violation.get_or_insert(Violation { rule: Rule::Repetition, message });
            }
        }
    }

    pub fn record_received_update(
        &mut self,
        index: usize,
        coordinator: usize,
        update: &LaneUpdate,
        now: Duration,
    ) {
        self.queries[index].update_bytes += vfq_core::encoding::count_encoded_bytes(update);
        let LaneEvent::Logged(inclusion) = &update.event else { return };
        self.queries[index].entry_count += 1;
        let (excuses, logged) = (self.list_excuses(index, now), &inclusion.logged);
        if !excuses
            .has_fault(|fault| fault.list_parties().contains(&Party::Coordinator(coordinator)))
        {
            let owners = self.routes.get_coordinators()[coordinator]
                .resolve_indexes(&logged.entry.body.owners);
            let owners = owners.unwrap().into_iter();
            let first =
                owners.filter(|&it| !excuses.is_faulty(it) && !logged.repeated_owners.contains(it));
            self.received_owners.extend(first.map(|owner| (update.request, update.lane, owner)));
        }
    }

    pub fn record_retry(&mut self, index: usize, retry: &RetryRequest, now: Duration) {
        self.queries[index].retry_count += 1;
        let is_received =
            |&owner: &_| self.received_owners.contains(&(retry.request, retry.lane, owner));
        if let Some(owner) = retry.owners.iter().find(is_received) {
            self.report_violation(
                index,
                now,
                Rule::Repetition,
                format!("it asks again for owner {owner}"),
            );
        } else if self.list_excuses(index, now).faults.is_empty() {
            self.report_violation(
                index,
                now,
                Rule::Repetition,
                format!("it retries {:?}", retry.owners),
            );
        }
    }

    /// Returns the included owners of an answer.
    pub fn check_result(
        &mut self,
        index: usize,
        result: Result<Box<AnswerVerifier>, QueryError>,
        now: Duration,
    ) -> Vec<OwnerId> {
        self.queries[index].collection_end = Some(now);
        let excuses = self.list_excuses(index, now);
        if let [FaultRecord { fault, .. }] = excuses.faults[..]
            && matches!(fault.list_parties()[0], Party::Coordinator(_) | Party::Node(_))
            && !excuses.has_outage()
            && now > self.queries[index].start_time + SINGLE_FAULT_TIMEOUT
        {
            self.report_violation(index, now, Rule::Latency, "one fault delays it".into());
        }
        let verifier = match result {
            Ok(verifier) => verifier,
            Err(error) => {
                self.queries[index].is_refused_for_overload =
                    matches!(error, QueryError::Overloaded(_));
                let is_unavailable =
                    matches!(error, QueryError::Unavailable(_) | QueryError::Overloaded(_));
                if !(excuses.has_outage()
                    || is_unavailable && self.needs_faulty_owners(index, &excuses))
                {
                    self.report_violation(index, now, Rule::Availability, error.to_string());
                }
                return Vec::new();
            }
        };
        let mut cells = Vec::new();
        for scan in verifier.round_scans() {
            cells.extend(
                scan.slots()
                    .list_filled()
                    .map(|(owner, bytes)| (scan.digest(), owner, bytes.clone())),
            );
        }
        let checked = match verifier.finish() {
            Ok(answer) => {
                self.queries[index].is_answered = true;
                (self.check_summary(index, answer.summary(), &excuses))
                    .and_then(|()| self.check_values(index, &answer, cells, &excuses))
                    .map(|()| answer.summary().statements[0].owners.included.clone())
            }
            Err(AnswerError::Refused(summary)) => {
                self.check_summary(index, &summary, &excuses).map(|()| Vec::new())
            }
            Err(error) => Err((Rule::Availability, error.to_string())),
        };
        checked.unwrap_or_else(|(rule, message)| {
            self.report_violation(index, now, rule, message);
            Vec::new()
        })
    }

    /// Checks the `failures` of the query's row proofs, and its duration.
    pub fn finish_query(
        &mut self,
        index: usize,
        failures: BTreeMap<TaskKey, TaskFailure>,
        now: Duration,
    ) {
        self.unfinished.remove(&index);
        self.queries[index].end_time = Some(now);
        let excuses = self.list_excuses(index, now);
        for ((_, owner), failure) in failures {
            let (rule, is_excused) = match failure {
                TaskFailure::Owner(_) => (Rule::Exclusion, excuses.may_exclude(owner)),
                _ => (Rule::Availability, excuses.has_outage()),
            };
            if !is_excused {
                self.report_violation(
                    index,
                    now,
                    rule,
                    format!("the proof of owner {owner} ends in {failure:?}"),
                );
            }
        }
        let timeout = if excuses.faults.is_empty() { self.normal_timeout } else { FAULT_TIMEOUT };
        let (mut deadline, has_outage) =
            (self.queries[index].start_time + timeout, excuses.has_outage());
        for FaultRecord { fault, period } in &excuses.faults {
            if period.start < deadline
                && (has_outage || matches!(fault.list_parties()[..], [Party::Owner(_)]))
            {
                deadline = deadline.max(period.end + timeout);
            }
        }
        if now > deadline {
            self.report_violation(index, now, Rule::Latency, format!("it ends after {deadline:?}"));
        }
    }

    fn check_summary(
        &mut self,
        index: usize,
        summary: &AnswerSummary,
        excuses: &Excuses,
    ) -> Result<(), (Rule, String)> {
        let (query, state, report) =
            (&mut self.queries[index], &summary.state, &summary.statements[0].owners);
        if state.tree_size() <= query.start_size {
            return Err((
                Rule::Freshness,
                format!("the checkpoint has size {}", state.tree_size()),
            ));
        }
        let selected = select_owners(&query.sql, state).unwrap();
        let mut listed = Vec::from_iter(
            report.excluded.iter().map(|it| it.owner).chain(report.included.clone()),
        );
        listed.sort();
        let rows = selected.iter().map(|it| (it.row_count(), report.included.contains(&it.id())));
        if !listed.into_iter().eq(selected.iter().map(|record| record.id()))
            || query.is_answered != (compute_coverage(rows) >= query.min_coverage)
        {
            return Err((
                Rule::Coverage,
                format!("is_answered is {} for {report:?}", query.is_answered),
            ));
        }
        query.excluded_healthy_count =
            report.excluded.iter().filter(|it| !excuses.is_faulty(it.owner)).count();
        match report.excluded.iter().find(|it| !excuses.may_exclude(it.owner)) {
            Some(exclusion) => {
                let route = self.fixture.list_coordinators(exclusion.owner.index());
                Err((Rule::Exclusion, format!("{exclusion:?} with coordinators {route:?}")))
            }
            None => Ok(()),
        }
    }

    /// Only an owner's own lie may change its part of the values.
    fn check_values(
        &mut self,
        index: usize,
        answer: &VerifiedAnswer,
        cells: Vec<(Hash, OwnerId, Bytes)>,
        excuses: &Excuses,
    ) -> Result<(), (Rule, String)> {
        let AnswerSummary { state, statements, .. } = answer.summary();
        for (scan, owner, bytes) in cells {
            if *self.counted_cells.entry((state.tree_size(), scan, owner)).or_insert(bytes.clone())
                != bytes
            {
                return Err((
                    Rule::Agreement,
                    format!("another query has counted other cells of owner {owner}"),
                ));
            }
        }
        let included = &statements[0].owners.included;
        let liars = Vec::from_iter(included.iter().filter(|&&owner| excuses.has_false_rows(owner)));
        let rows: Vec<_> =
            serde_json::from_value(serde_json::to_value(&answer.table().rows).unwrap()).unwrap();
        let check_rows = |liar_mask: u32| {
            let build_rows = |id: &OwnerId| {
                let record = state.get_owner(*id).unwrap();
                let has_lied = liars
                    .iter()
                    .position(|it| *it == id)
                    .is_some_and(|bit| liar_mask >> bit & 1 == 1);
                let source = self.fixture.owners[id.index()].sources[usize::from(has_lied)].clone();
                let (kind, region) = (
                    record.enrollment.body.kind.to_string(),
                    record.enrollment.body.region.to_string(),
                );
                OwnerRows { id: *id, kind, region, source, row_count: record.row_count() }
            };
            let owners = Vec::from_iter(included.iter().map(build_rows));
            check_answer(&self.queries[index].sql, state.catalog().attributes(), &owners, &rows)
        };
        let result = (0..1 << liars.len()).map(check_rows).reduce(Result::or).unwrap();
        result.map_err(|error| (Rule::RowScan, format!("{error:#}")))
    }

    /// A client does not refuse for coverage on one coordinator's word. If it cannot ask the other
    /// about a faulty owner that it needs, it reports the network as unavailable.
    fn needs_faulty_owners(&self, index: usize, excuses: &Excuses) -> bool {
        let selected = select_owners(&self.queries[index].sql, &self.mirror.state).unwrap();
        let rows = selected.iter().map(|it| (it.row_count(), !excuses.is_faulty(it.id())));
        compute_coverage(rows) < self.queries[index].min_coverage
            && selected
                .iter()
                .any(|it| excuses.is_faulty(it.id()) && excuses.has_faulty_coordinator(it.id()))
    }

    pub fn list_excuses(&self, index: usize, now: Duration) -> Excuses {
        let QueryRecord { client, start_time, .. } = self.queries[index];
        Excuses::new(self.fixture, &self.faults, client, start_time..now)
    }

    fn report_violation(&mut self, index: usize, now: Duration, rule: Rule, problem: String) {
        let QueryRecord { client, sql, min_coverage, start_time, round_count, .. } =
            &self.queries[index];
        let message = format!(
            "{problem}; query {index} of client {client} ({sql}; min_coverage {min_coverage}) in \
             {:?} with {round_count} rounds, near {:?}",
            *start_time..now,
            self.list_excuses(index, now).faults
        );
        self.violation.get_or_insert(Violation { rule, message });
    }
}

/// Returns the lesser of the included fractions of owners and of rows, given each owner's row count
/// and whether it is included.
fn compute_coverage(owners: impl Iterator<Item = (u64, bool)>) -> f64 {
    let (mut included, mut total) = ([0.0; 2], [0.0; 2]);
    for (row_count, is_included) in owners {
        for (index, weight) in [1.0, row_count as f64].into_iter().enumerate() {
            total[index] += weight;
            included[index] += if is_included { weight } else { 0.0 };
        }
    }
    f64::min(included[0] / total[0], included[1] / total[1])
}
