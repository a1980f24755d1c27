//! Adds a row proof from every included owner to an answer whose values must not change.

use std::collections::BTreeSet;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::ids::OwnerId;
use vfq_core::round::RoundId;
use vfq_core::state::Principal;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::row_proofs::Priority;
use vfq_verify::VerifiedState;
use vfq_verify::answer::{CommittedAnswer, MissingProofs, PROVE_ALL, ReportedReason};
use vfq_verify::row_proof::VerifiedRowProof;

use super::limits::{check_circuit_limits, check_proof_limits, check_request_size};
use super::machine::TaskFailure;
use super::{FetchedProofs, ProofFetch};
use crate::checks::QueryReports;
use crate::clock::measure_cpu_time;
use crate::{Answer, AnswerStats, Progress, QueryError, QueryOptions, Session};

/// The delay before owners that were offline or overloaded are asked again.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// Coordinators retain openings for 10 s after a query has last renewed them.
const MAX_RENEWAL_GAP: Duration = Duration::from_secs(5);

/// One call of [`Session::certify_answer`].
struct Certification<'a> {
    session: &'a Session,
    answer: &'a Answer,
    options: &'a QueryOptions,
    reports: QueryReports<'a>,
    /// `answer` with the proofs so far.
    committed: CommittedAnswer,
    stats: AnswerStats,
}

/// Asks for the proofs of a file again and again, until each has arrived.
pub(crate) struct SavedProofRequests<'a> {
    session: &'a Session,
    state: &'a VerifiedState,
    /// Owners leave it with their proofs. The indexes do not change.
    missing: Vec<MissingProofs>,
    is_retry: bool,
}

impl SavedProofRequests<'_> {
    /// Asks once for the remaining proofs, as [`ProofFetch::run`] does. Returns `None` if none remains.
    pub(crate) async fn fetch_proofs(
        &mut self,
        stats: &mut AnswerStats,
        report_progress: impl Fn(usize),
        on_proof: impl FnMut(&VerifiedRowProof),
    ) -> Option<FetchedProofs> {
        self.list_missing_owners().next()?;
        if std::mem::replace(&mut self.is_retry, true) {
            sleep(RETRY_DELAY).await;
        }
        let mut fetch = ProofFetch::new(self.session, self.state, &self.missing, Priority::Save);
        let mut fetched = fetch.run(stats, report_progress, on_proof).await;
        fetched.proofs.retain(|proof| proof.is_current(self.state) && !proof.is_shared());
        for input in fetched.proofs.iter().map(VerifiedRowProof::input) {
            let tasks = self.missing.iter_mut().filter(|task| task.scans == input.scans);
            tasks.for_each(|task| task.owners.retain(|&owner| owner != input.owner));
        }
        Some(fetched)
    }

    pub(crate) fn list_missing_owners(&self) -> impl Iterator<Item = OwnerId> {
        list_owners(&self.missing)
    }
}

impl Session {
    /// Prepares to ask for the `missing` proofs, against the roots in `state`.
    pub(crate) fn request_saved_proofs<'a>(
        &'a self,
        state: &'a VerifiedState,
        missing: Vec<MissingProofs>,
    ) -> SavedProofRequests<'a> {
        SavedProofRequests { session: self, state, missing, is_retry: false }
    }

    /// Returns `answer` with a row proof from every included owner, at its own checkpoint, and ready
    /// to be saved. Owners can give one for 24 hours. Of `options`, only the timeout and the
    /// callback apply.
    ///
    /// It waits for offline owners until the timeout. `answer` keeps each proof that arrives, so a
    /// later call asks only the other owners. The values never change: if an owner refuses or
    /// contradicts its contribution, this fails.
    pub async fn certify_answer(
        &self,
        answer: &Answer,
        options: &QueryOptions,
    ) -> Result<Answer, QueryError> {
        if answer.is_saved() || answer.list_saved_proofs().is_some() {
            self.replicate_checkpoints(answer).await?;
            return Ok(answer.clone());
        }
        self.require_analyst()?;
        let author = answer.summary().state.to_current().find_principal(&self.key().public_key());
        if !matches!(author, Some(Principal::Analyst(_))) {
            return Err(QueryError::Denied(
                "the session's key was not enrolled at the answer's checkpoint; run the query again".into(),
            ));
        }
        let (start, committed) = (Instant::now(), answer.to_committed().require_proofs(PROVE_ALL));
        let mut certification = Certification {
            session: self,
            answer,
            options,
            reports: QueryReports::new(self, answer.accepted_at.elapsed() < MAX_RENEWAL_GAP),
            committed: committed.map_err(QueryError::InvalidRequest)?,
            stats: answer.stats,
        };
        let round = RoundId::from_checkpoint_size(answer.checkpoint().size());
        let _renewal = AbortOnDropHandle::new(tokio::spawn(self.clone().renew_openings(round)));
        let result = timeout(options.timeout, certification.add_missing_proofs()).await;
        certification.reports.wait_for_receipts().await;
        let Ok(result) = result else {
            let owners = list_owners(&certification.list_missing_proofs()?).collect();
            return Err(QueryError::ProofsPending { owners, timeout: options.timeout });
        };
        result?;
        self.replicate_checkpoints(answer).await?;
        let Certification { committed, mut stats, .. } = certification;
        stats.latency += start.elapsed();
        Ok(Answer::new(committed.finish().map_err(QueryError::InvalidRequest)?, stats, self.key()))
    }
}

impl Certification<'_> {
    async fn add_missing_proofs(&mut self) -> Result<(), QueryError> {
        for proof in self.answer.kept_proofs.lock().iter() {
            self.committed.add_row_proof(proof);
        }
        let missing = self.list_missing_proofs()?;
        let proof_count = list_owners(&missing).count();
        missing.iter().try_for_each(|missing| check_request_size(&missing.scans))?;
        self.stats.row_proof_count += proof_count;
        let mut requests = self.session.request_saved_proofs(&self.answer.summary().state, missing);
        while self.fetch_proofs(&mut requests, proof_count).await? {
            self.list_missing_proofs()?;
        }
        Ok(())
    }

    /// Fails if the proof of an included owner has contradicted its contribution.
    fn list_missing_proofs(&mut self) -> Result<Vec<MissingProofs>, QueryError> {
        let statements = self.answer.summary().statements.iter();
        let included = statements.flat_map(|statement| &statement.owners.included);
        let excluded: BTreeSet<_> = included
            .filter_map(|&owner| Some((owner, self.committed.get_exclusion(owner)?)))
            .collect();
        if !excluded.is_empty() {
            return Err(QueryError::Unproved(excluded.into_iter().collect()));
        }
        self.committed.list_missing_proofs().map_err(QueryError::InvalidRequest)
    }

    /// Asks once for the missing ones of `proof_count` proofs, and returns whether there were any. Excludes
    /// an owner that refuses.
    async fn fetch_proofs(
        &mut self,
        requests: &mut SavedProofRequests<'_>,
        proof_count: usize,
    ) -> Result<bool, QueryError> {
        let Self { session: _, answer, options, reports, committed, stats } = self;
        let (state, mut cpu_time) = (&answer.summary().state, Duration::ZERO);
        // An owner that is offline has not finished, so only proofs count as progress.
        let finished_count = AtomicUsize::new(proof_count - requests.list_missing_owners().count());
        let report_progress = |_| {
            let finished_count = finished_count.load(Ordering::Relaxed);
            let progress = Progress::for_proofs(finished_count, proof_count);
            options.on_progress.iter().for_each(|on_progress| on_progress(progress));
        };
        let add_proof = |proof: &VerifiedRowProof| {
            measure_cpu_time(&mut cpu_time, || reports.add_row_proof(committed, proof));
            answer.kept_proofs.lock().push(proof.clone());
            finished_count.fetch_add(1, Ordering::Relaxed);
        };
        let fetched = requests.fetch_proofs(stats, report_progress, add_proof).await;
        let Some(FetchedProofs { mut failures, .. }) = fetched else { return Ok(false) };
        let missing = &requests.missing;
        stats.verify_cpu_time += cpu_time;
        reports.wait_for_fraud_reports().await;

        failures.retain(|_, failure| !failure.is_disconnection());
        for (&(index, _), &failure) in &failures {
            if failure == TaskFailure::Owner(MissingReason::InvalidScan) {
                check_circuit_limits(state.catalog().attributes(), &missing[index].scans)?;
            }
        }
        for ((index, owner), failure) in failures {
            let TaskFailure::Owner(reason) = failure else { continue };
            if reason == MissingReason::TooLarge {
                check_proof_limits(reports, committed, owner, &missing[index].scans).await?;
            }
            committed.report_exclusion(owner, ReportedReason::NoRowProof);
        }
        Ok(true)
    }
}

fn list_owners(missing: &[MissingProofs]) -> impl Iterator<Item = OwnerId> {
    missing.iter().flat_map(|missing| missing.owners.iter().copied())
}
