//! Obtains the row proofs that an answer needs, and excludes the owners that give none.

mod certification;
mod early_requests;
mod fetch;
mod limits;
pub mod machine;
mod pinned;
mod window;

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::Priority;
use vfq_verify::VerifiedState;
use vfq_verify::answer::{
    AnswerError, AnswerVerifier, CommittedAnswer, MissingProofs, PROVE_ALL, ReportedReason,
};
use vfq_verify::row_proof::VerifiedRowProof;

use self::early_requests::EarlyRequests;
pub(crate) use self::fetch::{FetchedProofs, ProofFetch};
use self::limits::{check_circuit_limits, check_proof_limits, check_request_size};
pub(crate) use self::machine::{ProofTimes, ROW_PROOF_BATCH_SIZE};
use self::machine::{TaskFailure, TaskKey};
pub(crate) use self::window::ProofWindow;
use self::window::{BacklogTimer, Reservation};
use crate::checks::QueryReports;
use crate::clock::measure_cpu_time;
use crate::query::PendingOwners;
use crate::{AnswerStats, DEFAULT_MAX_UNPROVED_SHARE, Progress, QueryError, QueryOptions, Session};

/// A query that has waited longer to ask for proofs first moves to a new checkpoint, which costs
/// owners far less than proofs that outlast the old one.
const MAX_WINDOW_DELAY: Duration = Duration::from_secs(2);

/// A query fails once valid proofs have outlasted the checkpoints of this many attempts.
const MAX_EXPIRED_ATTEMPTS: usize = 3;

/// What the attempts of one query have learned, so that a later attempt need not wait for it again.
pub(crate) struct RowProofs<'a> {
    session: &'a Session,
    options: &'a QueryOptions,
    /// Holds a value while proofs are being fetched.
    last_progress: &'a Mutex<Option<Progress>>,
    verified: Vec<VerifiedRowProof>,
    reports: QueryReports<'a>,
    /// The owners that gave no proof.
    missing_owners: BTreeSet<OwnerId>,
    /// Whether a checkpoint has expired. Only then can the proof of an earlier root count.
    has_expired_attempt: bool,
    expired_attempt_count: usize,
    /// The number of proofs that the current attempt has requested.
    requested_count: usize,
    /// The least `requested_count` of an expired attempt.
    min_requested_count: Option<usize>,
    /// Whether the query has fallen back from `PROVE_ALL` to the default share.
    has_deferred_proofs: bool,
    /// Lasts through all attempts.
    reservation: Option<Reservation>,
    backlog_timer: BacklogTimer,
    /// The requests that were sent before the current attempt's results.
    early_requests: Mutex<EarlyRequests>,
    pub pending_owners: PendingOwners,
}

impl<'a> RowProofs<'a> {
    pub fn new(
        session: &'a Session,
        options: &'a QueryOptions,
        last_progress: &'a Mutex<Option<Progress>>,
    ) -> Self {
        Self {
            session,
            options,
            last_progress,
            verified: Vec::new(),
            reports: QueryReports::new(session, true),
            missing_owners: BTreeSet::new(),
            has_expired_attempt: false,
            expired_attempt_count: 0,
            requested_count: 0,
            min_requested_count: None,
            has_deferred_proofs: false,
            reservation: None,
            backlog_timer: BacklogTimer::default(),
            early_requests: Mutex::default(),
            pending_owners: PendingOwners::default(),
        }
    }

    /// Returns the share that selects the owners to prove in the current attempt.
    pub fn get_max_unproved_share(&self) -> f64 {
        if self.has_deferred_proofs {
            DEFAULT_MAX_UNPROVED_SHARE
        } else {
            self.options.max_unproved_share
        }
    }

    /// Records that the last attempt's checkpoint was no longer fresh after its proofs.
    pub fn record_expired_attempt(&mut self) -> Result<(), QueryError> {
        self.has_expired_attempt = true;
        // Each attempt proves only the roots that have changed since the previous one. With every
        // owner to prove, it takes several attempts until they are few enough.
        let is_converging = self.options.max_unproved_share == PROVE_ALL
            && self.min_requested_count.is_none_or(|count| self.requested_count < count);
        if is_converging {
            self.min_requested_count = Some(self.requested_count);
            return Ok(());
        }
        self.has_deferred_proofs =
            self.options.can_defer_proofs && self.options.max_unproved_share == PROVE_ALL;
        self.expired_attempt_count += 1;
        if self.expired_attempt_count < MAX_EXPIRED_ATTEMPTS {
            return Ok(());
        }
        Err(QueryError::Overloaded(format!(
            "the row proofs of {MAX_EXPIRED_ATTEMPTS} attempts arrived after their checkpoints had expired"
        )))
    }

    /// Waits briefly for the reports of a query that has failed, since the program may now exit.
    pub async fn finish_reports(&self) {
        self.reports.wait_for_receipts().await;
    }

    /// Requests the proofs that a round at `state` will probably need, so that owners create them
    /// during the round. It waits for the results instead if an earlier attempt has requested proofs.
    pub fn request_certain_proofs(&mut self, state: &VerifiedState, verifier: &AnswerVerifier) {
        let share = self.options.max_unproved_share;
        if share != PROVE_ALL && self.requested_count == 0 && !self.has_expired_attempt {
            self.early_requests.get_mut().update_requests(self.session, state, verifier, share);
        }
    }

    /// Adds row proofs to `answer`, and excludes owners, until none is missing. The inner error
    /// concerns only this attempt, and the outer one ends the query. After
    /// [`AnswerError::MissingRowProof`], the query must start a new attempt.
    pub async fn complete_answer(
        &mut self,
        answer: &mut CommittedAnswer,
        stats: &mut AnswerStats,
    ) -> Result<Result<(), AnswerError>, QueryError> {
        let Self { session, options, last_progress, .. } = *self;
        let priority = if options.max_unproved_share == PROVE_ALL {
            Priority::Save
        } else {
            Priority::DefaultRule
        };
        let state = answer.state().clone();
        self.requested_count = 0;
        let early_fetch = std::mem::take(self.early_requests.get_mut()).into_fetch();
        let mut early_fetch = early_fetch.filter(|fetch| fetch.is_current(session, &state));
        measure_cpu_time(&mut stats.verify_cpu_time, || {
            (self.verified.iter())
                .filter(|proof| self.has_expired_attempt || proof.is_current(&state))
                .for_each(|proof| self.reports.add_row_proof(answer, proof));
        });
        session.contradicted_owners().exclude_owners(answer);
        if self.has_deferred_proofs {
            // An owner that gave no proof would also fail the deferred proofs.
            for &owner in &self.missing_owners {
                answer.report_exclusion(owner, ReportedReason::NoRowProof);
            }
        }
        loop {
            self.reports.wait_for_fraud_reports().await;
            let missing =
                measure_cpu_time(&mut stats.verify_cpu_time, || answer.list_missing_proofs());
            let mut missing = match missing {
                Ok(missing) => missing,
                Err(error) => return Ok(Err(error)),
            };
            let owners = missing.iter().flat_map(|missing| &missing.owners);
            let failed_owners =
                Vec::from_iter(owners.filter(|owner| self.missing_owners.contains(owner)));
            if !failed_owners.is_empty() {
                for &owner in failed_owners {
                    answer.report_exclusion(owner, ReportedReason::NoRowProof);
                }
                continue;
            }
            let proof_count = missing.iter().map(|missing| missing.owners.len()).sum();
            if proof_count == 0 {
                return Ok(Ok(()));
            }
            missing.iter().try_for_each(|missing| check_request_size(&missing.scans))?;
            if priority == Priority::DefaultRule && self.reservation.is_none() {
                let owners = missing.iter().flat_map(|missing| missing.owners.iter().copied());
                let (start, window) = (Instant::now(), session.proof_window());
                self.reservation = Some(if state.get_pin().is_some() {
                    window.reserve_owners(owners.collect()).await
                } else {
                    let timer = &mut self.backlog_timer;
                    let result = window.reserve_owners_with_timer(owners.collect(), timer).await;
                    result.map_err(build_backlog_error)?
                });
                if start.elapsed() > MAX_WINDOW_DELAY && state.get_pin().is_none() {
                    return Ok(Err(AnswerError::MissingRowProof(missing[0].owners[0])));
                }
            }
            stats.row_proof_count += proof_count;
            self.requested_count += proof_count;
            let report_progress = |finished_count| {
                let progress =
                    *last_progress.lock().insert(Progress::for_proofs(finished_count, proof_count));
                options.on_progress.iter().for_each(|on_progress| on_progress(progress));
            };
            let fetch = early_fetch.take();
            let mut fetch =
                fetch.unwrap_or_else(|| ProofFetch::new(session, &state, &[], priority));
            fetch.replace_tasks(&mut missing);
            let mut cpu_time = Duration::ZERO;
            let add_proof = |proof: &_| {
                if state.get_pin().is_some() {
                    session.pinned_states().record_progress();
                }
                measure_cpu_time(&mut cpu_time, || self.reports.add_row_proof(answer, proof))
            };
            let fetched = fetch.run(stats, report_progress, add_proof).await;
            drop(fetch);
            *last_progress.lock() = None;
            stats.verify_cpu_time += cpu_time;
            self.verified.extend(fetched.proofs);
            let mut failures = fetched.failures;
            if let Some(owner) = self.find_own_backlog(&failures)
                && state.get_pin().is_none()
            {
                self.reservation = None;
                self.backlog_timer.record_delay(owner).map_err(build_backlog_error)?;
                return Ok(Err(AnswerError::MissingRowProof(owner)));
            }
            // An owner's limits may allow the scan that it has answered, but not a part of it.
            failures.retain(|&(index, owner), failure| {
                !(failure.is_refusal() && answer.require_whole_proof(owner, &missing[index].scans))
            });
            if state.get_pin().is_none() {
                self.handle_failures(answer, &missing, failures).await?;
            } else if let Some(owner) =
                self.wait_for_pinned_owners(answer, &missing, failures).await?
            {
                return Ok(Err(AnswerError::MissingRowProof(owner)));
            }
        }
    }

    /// Returns an owner that has declined a task while it has other queries of this session.
    fn find_own_backlog(&self, failures: &BTreeMap<TaskKey, TaskFailure>) -> Option<OwnerId> {
        let reservation = self.reservation.as_ref()?;
        let declined = failures.iter().filter(|(_, failure)| **failure == TaskFailure::Backlogged);
        declined.map(|(&(_, owner), _)| owner).find(|&owner| reservation.record_backlog(owner))
    }

    /// Records the owners that have failed themselves. Any other failure ends the query.
    async fn handle_failures(
        &mut self,
        answer: &CommittedAnswer,
        missing: &[MissingProofs],
        failures: BTreeMap<TaskKey, TaskFailure>,
    ) -> Result<(), QueryError> {
        for (&(index, _), &failure) in &failures {
            if failure == TaskFailure::Owner(MissingReason::InvalidScan) {
                check_circuit_limits(answer.state().catalog().attributes(), &missing[index].scans)?;
            }
        }
        for ((index, owner), failure) in failures {
            match failure {
                TaskFailure::Owner(MissingReason::TooLarge) => {
                    check_proof_limits(&self.reports, answer, owner, &missing[index].scans).await?;
                }
                TaskFailure::Owner(_) => {}
                TaskFailure::Backlogged | TaskFailure::Overloaded => {
                    return Err(build_backlog_error(owner));
                }
                TaskFailure::Unreachable => {
                    return Err(QueryError::Unavailable(format!(
                        "no coordinator relayed the row proof of owner {owner}"
                    )));
                }
            }
            // The next attempt will not wait for this owner.
            self.expired_attempt_count = 0;
            self.missing_owners.insert(owner);
        }
        Ok(())
    }
}

fn build_backlog_error(owner: OwnerId) -> QueryError {
    QueryError::Overloaded(format!("owner {owner} has a backlog of row proofs"))
}
