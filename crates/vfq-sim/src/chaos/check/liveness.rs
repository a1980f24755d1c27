//! Checks that service is complete whenever no fault permits its absence.

use std::collections::HashMap;
use std::ops::Range;

use vfq_core::ids::OwnerId;
use vfq_core::state::{OwnerRecord, RegistryState};
use vfq_registry::NodeRole;

use super::promises::compute_coverage;
use super::{CheckResult, Evidence, encloses, list_expectations, list_queries, list_recordings};
use crate::chaos::history::{Event, Expectation, FaultRecord, Impact, QueryOutcome, QueryRecord};
use crate::oracle::select_owners;

/// The time after the end of a fault within which service must resume.
pub(crate) const RECOVERY_TIMEOUT_MS: u64 = 10_000;

pub(super) fn check_liveness(evidence: &Evidence, result: &mut CheckResult) {
    let faults = Faults::new(evidence.events);
    list_queries(evidence.events)
        .for_each(|query| check_query(&evidence.log.final_state, &faults, query, result));
    check_writes(evidence, &faults, result);
    let expectations = list_expectations(evidence.events);
    for (period_ms, _) in
        expectations.filter(|(_, expected)| **expected == Expectation::OperatorRequested)
    {
        let was_requested = evidence.events.iter().any(|event| {
            matches!(event, Event::Role { time_ms, role: NodeRole::NeedsOperator, .. }
                if period_ms.contains(time_ms))
        });
        result.assert(was_requested, || format!("no node asked for an operator in {period_ms:?}"));
    }
}

/// A query returns in time, and omits only what a fault permits.
fn check_query(
    state: &RegistryState,
    faults: &Faults,
    query: &QueryRecord,
    result: &mut CheckResult,
) {
    let QueryRecord { period_ms, outcome, .. } = query;
    // A query may wait for an absent owner without which it would be refused.
    let may_delay = |impact: &Impact| matches!(impact, Impact::Owners(_) | Impact::Outage);
    let deadline_ms = faults.compute_deadline(period_ms.start, RECOVERY_TIMEOUT_MS, may_delay);
    result.assert(period_ms.end <= deadline_ms, || {
        format!("{query} returned after {deadline_ms}{}", faults.describe(period_ms))
    });
    let problem = match outcome {
        QueryOutcome::Failed(message) => Some(message.clone()),
        QueryOutcome::Unavailable(message) => {
            // A client does not refuse for coverage on one coordinator's word. If it cannot ask the
            // other about a faulty owner, it reports the network as unavailable instead.
            let is_permitted = faults.permits(period_ms, |impact| *impact == Impact::Outage)
                || faults.permits(period_ms, |impact| *impact == Impact::OneCoordinator)
                    && needs_faulty_owners(state, faults, query);
            (!is_permitted).then(|| message.clone())
        }
        QueryOutcome::Answered(answer) | QueryOutcome::Refused(answer) => (answer.excluded.iter())
            .find(|excluded| {
                !faults.permits(period_ms, |impact| affects_owner(impact, excluded.owner_id))
            })
            .map(|excluded| {
                format!("healthy owner {} is excluded as {}", excluded.owner_id, excluded.reason)
            }),
    };
    result.assert(problem.is_none(), || {
        format!("{query}{}: {}", faults.describe(period_ms), problem.unwrap_or_default())
    });
}

/// Returns whether the owners that no fault affects fall short of the query's threshold.
fn needs_faulty_owners(state: &RegistryState, faults: &Faults, query: &QueryRecord) -> bool {
    let is_healthy = |record: &&OwnerRecord| {
        !faults.permits(&query.period_ms, |impact| affects_owner(impact, record.id()))
    };
    let selected = select_owners(&query.request.sql, state).unwrap_or_default();
    let healthy = selected.iter().copied().filter(is_healthy);
    let coverage = compute_coverage(&selected, healthy.map(OwnerRecord::row_count));
    coverage.owners.min(coverage.rows) < query.request.min_coverage
}

/// A write is acknowledged in time, unless the process that received it exited first, or a fault
/// permits its refusal. Nothing that happens to another process of the same owner counts.
fn check_writes(evidence: &Evidence, faults: &Faults, result: &mut CheckResult) {
    let (mut writes, mut returns, mut exits) = (Vec::new(), HashMap::new(), Vec::new());
    for event in evidence.events {
        match event {
            Event::WriteSent { process, write } => writes.push((process, write)),
            Event::WriteReturned { time_ms, process, write, result } => {
                returns.insert((process, write), (*time_ms, result));
            }
            Event::OwnersStarted { time_ms, process }
            | Event::OwnersKilled { time_ms, process } => {
                exits.push((time_ms, process));
            }
            _ => {}
        }
    }
    let recordings: Vec<_> = list_recordings(evidence.events).collect();
    for (process, write) in writes {
        let is_relevant = |impact: &Impact| affects_owner(impact, write.owner);
        let allowed_ms = write.sent_at_ms
            ..faults.compute_deadline(write.sent_at_ms, RECOVERY_TIMEOUT_MS, is_relevant);
        if !recordings.iter().any(|recording| encloses(recording, &allowed_ms)) {
            continue;
        }
        let outcome = returns.get(&(process, write));
        let problem = match outcome.filter(|(time_ms, _)| *time_ms <= allowed_ms.end) {
            Some((_, Ok(_))) => None,
            Some((time_ms, Err(message))) => {
                (!faults.permits(&(write.sent_at_ms..*time_ms), is_relevant)).then_some(&**message)
            }
            None => {
                let has_exited = (exits.iter()).any(|&(time_ms, exited_process)| {
                    exited_process == process && allowed_ms.contains(time_ms)
                });
                (!has_exited).then_some("it did not return in time")
            }
        };
        result.assert(problem.is_none(), || {
            format!("{write:?}{}: {}", faults.describe(&allowed_ms), problem.unwrap_or_default())
        });
    }
}

fn affects_owner(impact: &Impact, owner: OwnerId) -> bool {
    match impact {
        Impact::Tolerated | Impact::OneCoordinator => false,
        Impact::Owners(owners) => owners.contains(&owner),
        Impact::Outage => true,
    }
}

/// The faults of a history, by ascending start time.
struct Faults<'a>(Vec<&'a FaultRecord>);

impl<'a> Faults<'a> {
    fn new(events: &'a [Event]) -> Self {
        let get_fault =
            |event: &'a Event| if let Event::Fault(fault) = event { Some(fault) } else { None };
        let mut faults: Vec<_> = events.iter().filter_map(get_fault).collect();
        faults.sort_by_key(|fault| fault.period_ms.start);
        Self(faults)
    }

    /// Returns whether `period_ms` overlaps a relevant fault, or the recovery from one.
    fn permits(&self, period_ms: &Range<u64>, is_relevant: impl Fn(&Impact) -> bool) -> bool {
        self.list_overlapping(period_ms).any(|fault| is_relevant(&fault.impact))
    }

    /// Returns the end of the first `timeout_ms` after `start_ms` that are free of relevant faults.
    fn compute_deadline(
        &self,
        start_ms: u64,
        timeout_ms: u64,
        is_relevant: impl Fn(&Impact) -> bool,
    ) -> u64 {
        let mut deadline_ms = start_ms + timeout_ms;
        for fault in &self.0 {
            if fault.period_ms.start < deadline_ms && is_relevant(&fault.impact) {
                deadline_ms = deadline_ms.max(fault.period_ms.end.saturating_add(timeout_ms));
            }
        }
        deadline_ms
    }

    /// Names the first fault that overlaps `period_ms`, as a hint to the cause of a violation.
    fn describe(&self, period_ms: &Range<u64>) -> String {
        let fault = self.list_overlapping(period_ms).next();
        fault.map(|fault| format!(" (near {})", fault.description)).unwrap_or_default()
    }

    fn list_overlapping(&self, period_ms: &Range<u64>) -> impl Iterator<Item = &FaultRecord> {
        let started =
            self.0.iter().copied().take_while(|fault| fault.period_ms.start <= period_ms.end);
        started.filter(|fault| {
            period_ms.start.saturating_sub(RECOVERY_TIMEOUT_MS) < fault.period_ms.end
        })
    }
}
