//! Obtains the row proofs that an answer needs, and excludes the owners that give none.

mod fetch;
mod window;

use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::Instant;
use vfq_core::ids::OwnerId;
use vfq_net::row_proofs::Priority;
use vfq_verify::answer::{AnswerError, CommittedAnswer, PROVE_ALL, ReportedReason};
use vfq_verify::row_proof::VerifiedRowProof;

pub(crate) use self::fetch::ProofFetch;
pub(crate) use self::window::ProofWindow;
use self::window::Reservation;
use crate::checks::PendingProofs;
use crate::clock::measure_cpu_time;
use crate::{Answer, AnswerStats, Progress, QueryError, QueryOptions, Session};

/// The most row proofs that one thread verifies together.
pub(crate) const ROW_PROOF_BATCH_SIZE: usize = 64;

/// An owner whose proofs have outlasted this many attempts of a query is not asked again.
const MAX_EXPIRED_ATTEMPTS: usize = 2;

/// What the attempts of one query have learned, so that a later attempt need not wait for it again.
pub(crate) struct RowProofs<'a> {
    session: &'a Session,
    options: &'a QueryOptions,
    /// Holds a value while proofs are being fetched.
    last_progress: &'a Mutex<Option<Progress>>,
    verified: Vec<VerifiedRowProof>,
    /// The number of those whose contradictions have been reported.
    reported_count: usize,
    /// The owners that gave no proof.
    missing_owners: BTreeSet<OwnerId>,
    /// For each attempt whose checkpoint expired, the owner whose proof arrived last.
    slowest_owners: Vec<OwnerId>,
    /// The owner of the last proof of the current attempt.
    last_owner: Option<OwnerId>,
    /// Lasts through all attempts.
    reservation: Option<Reservation>,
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
            reported_count: 0,
            missing_owners: BTreeSet::new(),
            slowest_owners: Vec::new(),
            last_owner: None,
            reservation: None,
        }
    }

    /// Records that the last attempt's checkpoint was no longer fresh after its proofs.
    pub fn record_expired_attempt(&mut self) {
        self.slowest_owners.extend(self.last_owner.take());
    }

    /// Waits until the session may ask for the proofs that `answer` needs by the default rule, and
    /// returns how long that took. A query waits only once.
    pub async fn wait_for_window(
        &mut self,
        answer: &mut CommittedAnswer,
        stats: &mut AnswerStats,
    ) -> Duration {
        if self.reservation.is_some() || self.options.max_unproved_share == PROVE_ALL {
            return Duration::ZERO;
        }
        let missing = measure_cpu_time(&mut stats.verify_cpu_time, || answer.list_missing_proofs());
        let owners = missing.into_iter().flatten().flat_map(|missing| missing.owners);
        let (owners, start) = (BTreeSet::from_iter(owners), Instant::now());
        if owners.is_empty() {
            return Duration::ZERO;
        }
        self.reservation = Some(self.session.proof_window().reserve_owners(owners).await);
        start.elapsed()
    }

    /// Adds row proofs to `answer`, and excludes owners, until none is missing.
    pub async fn complete_answer(
        &mut self,
        answer: &mut CommittedAnswer,
        stats: &mut AnswerStats,
    ) -> Result<(), AnswerError> {
        let Self { session, options, last_progress, .. } = *self;
        let priority = if options.max_unproved_share == PROVE_ALL {
            Priority::Save
        } else {
            Priority::DefaultRule
        };
        let (state, mut added_count) = (answer.state().clone(), 0);
        loop {
            let missing = measure_cpu_time(&mut stats.verify_cpu_time, || {
                self.verified[added_count..].iter().for_each(|proof| answer.add_row_proof(proof));
                for &owner in &self.missing_owners {
                    answer.report_exclusion(owner, ReportedReason::NoRowProof);
                }
                answer.list_missing_proofs()
            });
            session.report_contradictions(answer, &self.verified[self.reported_count..]).await;
            self.reported_count = self.verified.len();
            let missing = missing?;
            added_count = self.verified.len();
            // Otherwise an owner that appends during each slow proof could repeat the query forever.
            let owners = missing.iter().flat_map(|missing| &missing.owners);
            if let Some(owner) = owners.copied().find(|owner| {
                self.slowest_owners.iter().filter(|&slow| slow == owner).count()
                    >= MAX_EXPIRED_ATTEMPTS
            }) {
                self.missing_owners.insert(owner);
                continue;
            }
            let proof_count = missing.iter().map(|missing| missing.owners.len()).sum();
            if proof_count == 0 {
                session.sample_contribution(answer);
                return Ok(());
            }
            stats.row_proof_count += proof_count;
            let report_progress = |finished_count| {
                let progress =
                    *last_progress.lock().insert(Progress { finished_count, proof_count });
                options.on_progress.iter().for_each(|on_progress| on_progress(progress));
            };
            let pending = PendingProofs::new(session, answer, &missing);
            let fetched = ProofFetch::new(session, &state, missing, priority)
                .run(stats, report_progress)
                .await;
            *last_progress.lock() = None;
            pending.challenge_owners(&fetched.missing_owners).await;
            self.last_owner = fetched.proofs.last().map(|proof| proof.input().owner);
            self.verified.extend(fetched.proofs);
            self.missing_owners.extend(fetched.missing_owners);
        }
    }
}

impl Session {
    /// Returns `answer` with a row proof from every included owner, at its own checkpoint. Owners
    /// can give one for 24 hours. Of `options`, only the timeout and the callback apply.
    ///
    /// The values never change: if an owner does not prove its contribution, this fails.
    pub async fn certify_answer(
        &self,
        answer: &Answer,
        options: &QueryOptions,
    ) -> Result<Answer, QueryError> {
        if answer.is_proved() {
            return Ok(answer.clone());
        }
        self.require_analyst()?;
        let (start, mut stats) = (Instant::now(), answer.stats);
        let committed = answer.to_committed().require_proofs(PROVE_ALL);
        let mut committed = committed.map_err(QueryError::InvalidRequest)?;
        let options = QueryOptions { max_unproved_share: PROVE_ALL, ..options.clone() };
        let last_progress = Mutex::default();
        let mut row_proofs = RowProofs::new(self, &options, &last_progress);
        let completion = row_proofs.complete_answer(&mut committed, &mut stats);
        let result = options.run_with_timeout(&last_progress, completion).await?;

        let included = answer.summary().statements.iter().flat_map(|other| &other.owners.included);
        let failures: BTreeSet<_> =
            included.filter_map(|&owner| Some((owner, committed.get_exclusion(owner)?))).collect();
        if !failures.is_empty() {
            return Err(QueryError::Unproved(failures.into_iter().collect()));
        }
        let verified =
            result.and_then(|()| committed.finish()).map_err(QueryError::InvalidRequest)?;
        stats.latency += start.elapsed();
        Ok(Answer::new(verified, stats, self.key()))
    }
}
