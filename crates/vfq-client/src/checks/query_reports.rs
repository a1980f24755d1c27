//! The fraud reports and challenges that follow from one query's row proofs.
//!
//! A program can exit right after its query, so the query waits for their receipts.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use rand::seq::IteratorRandom;
use tokio::time::timeout;
use tokio_util::task::TaskTracker;
use vfq_core::ids::OwnerId;
use vfq_core::row_scan::RowScan;
use vfq_core::state::{CONCURRENT_CHALLENGE_COUNT, OwnerRecord};
use vfq_protocol::row_proofs::{HEARTBEAT_INTERVAL, Priority};
use vfq_row_proof::estimate_proving_cost_us;
use vfq_verify::answer::{CommittedAnswer, MissingProofs};
use vfq_verify::fraud::{Claim, LoggedCells};
use vfq_verify::row_proof::VerifiedRowProof;

use super::background::{MAX_CHECKED_OWNERS, log_finding};
use super::{Finding, find_fraud};
use crate::row_proofs::ProofFetch;
use crate::{ExclusionReason, Session};

/// The longest time for which a query waits for its challenges to be logged.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);

/// The submissions of one query. They continue if it is dropped.
pub(crate) struct QueryReports<'a> {
    pub session: &'a Session,
    fraud_reports: TaskTracker,
    challenges: TaskTracker,
    /// Whether coordinators must still retain the answer's openings.
    has_openings: bool,
}

/// The row proofs that a query is waiting for. If the query ends first, as it does at a short
/// timeout, those that became overdue while their owners were connected are challenged, so that an
/// owner gains nothing by a delay.
pub(crate) struct PendingProofs<'a> {
    pub reports: &'a QueryReports<'a>,
    pub answer: &'a mut CommittedAnswer,
    pub fetch: ProofFetch,
}

impl<'a> QueryReports<'a> {
    /// Also starts the reports that earlier queries have stored, for which it never waits.
    pub fn new(session: &'a Session, has_openings: bool) -> Self {
        let reports = Self {
            session,
            fraud_reports: TaskTracker::new(),
            challenges: TaskTracker::new(),
            has_openings,
        };
        // A closed tracker still accepts tasks, and its `wait` returns whenever it has none.
        reports.fraud_reports.close();
        reports.challenges.close();
        session.start_stored_reports();
        reports
    }

    /// Adds `proof` to `answer`, and reports its owner at once if that contradicts a contribution.
    pub fn add_row_proof(&self, answer: &mut CommittedAnswer, proof: &VerifiedRowProof) {
        let owner = proof.input().owner;
        let is_contradicted = |answer: &CommittedAnswer| {
            answer.get_exclusion(owner) == Some(ExclusionReason::CrossCheckFailed)
        };
        let is_reported = is_contradicted(answer);
        answer.add_row_proof(proof);
        if !is_reported && is_contradicted(answer) {
            let claims = self.fetch_claims(answer.list_logged_cells(owner));
            let (session, state, proof) =
                (self.session.clone(), answer.state().clone(), proof.clone());
            self.fraud_reports.spawn(async move {
                let claims = claims.await;
                let claims = session.select_valid_claims(&state, &claims);
                let Some(mut fraud) = find_fraud(&state, &claims, &proof) else { return };
                if proof.is_shared() {
                    // A report is public, so it needs a proof without the other queries' scans.
                    let scans = [fraud.claim.scan().clone()].into();
                    let missing = [MissingProofs { scans, owners: vec![owner] }];
                    let mut fetch = ProofFetch::new(&session, &state, &missing, Priority::Save);
                    let stats = &mut Default::default();
                    let fetched = timeout(RECEIPT_TIMEOUT, fetch.run(stats, drop, |_| ())).await;
                    let proof = fetched.unwrap_or_default().proofs.pop();
                    let Some(own) = proof.and_then(|proof| find_fraud(&state, &claims, &proof))
                    else {
                        let challenge = session.challenge_claim(fraud.claim).await;
                        return log_finding(owner, Finding::Withheld(challenge));
                    };
                    fraud = own;
                }
                log_finding(owner, session.record_fraud(&session.state(), fraud).await);
            });
        }
    }

    /// Fetches the openings of `logged_cells`. Without one, nothing can be reported or challenged.
    pub fn fetch_claims(
        &self,
        logged_cells: Vec<LoggedCells>,
    ) -> impl Future<Output = Vec<Claim>> + use<> {
        let (session, has_openings) = (self.session.clone(), self.has_openings);
        async move {
            match has_openings {
                true => session.require_claims(&logged_cells).await,
                false => session.fetch_claims(&logged_cells).await,
            }
        }
    }

    /// Challenges a few of the owners in `unproved_scans`, each for one of its scans. It skips those
    /// that this analyst has just challenged, and those that owe several others an answer. A single
    /// other challenger could collude with the owner.
    pub fn challenge_owners(
        &self,
        answer: &CommittedAnswer,
        unproved_scans: BTreeMap<OwnerId, Arc<[RowScan]>>,
    ) {
        let (state, key) = (self.session.state(), self.session.key().public_key());
        let unchallenged = unproved_scans.into_iter().filter(|&(owner, _)| {
            state.get_owner(owner).is_some_and(|OwnerRecord { challenges, .. }| {
                challenges.list_open().count() < CONCURRENT_CHALLENGE_COUNT
                    && challenges.as_slice().iter().all(|other| other.challenger != key)
            })
        });
        let rng = &mut rand::rng();
        for (owner, scans) in unchallenged.choose_multiple(rng, MAX_CHECKED_OWNERS) {
            let (cells, others): (Vec<_>, Vec<_>) = (answer.list_logged_cells(owner).into_iter())
                .partition(|cells| scans.contains(&cells.scan));
            // The scans of a partial proof have no claims of their own.
            let cells = if cells.is_empty() { others } else { cells };
            if let Some(cells) = cells.into_iter().choose(rng) {
                let (session, claims) = (self.session.clone(), self.fetch_claims(vec![cells]));
                let challenge = async move {
                    let Some(claim) = claims.await.pop() else { return Finding::Unreachable };
                    Finding::Withheld(session.challenge_claim(claim).await)
                };
                self.session.spawn_check(owner, self.challenges.track_future(challenge));
            }
        }
    }

    /// Waits until each fraud report has a receipt or has failed.
    pub async fn wait_for_fraud_reports(&self) {
        self.fraud_reports.wait().await;
    }

    /// Waits for all submissions, for at most [`RECEIPT_TIMEOUT`].
    pub async fn wait_for_receipts(&self) {
        let submissions = futures::future::join(self.fraud_reports.wait(), self.challenges.wait());
        if timeout(RECEIPT_TIMEOUT, submissions).await.is_err() {
            tracing::warn!(
                "a challenge or a fraud report has no receipt after {RECEIPT_TIMEOUT:?}"
            );
        }
    }
}

impl Drop for PendingProofs<'_> {
    fn drop(&mut self) {
        let mut overdue = BTreeMap::new();
        for (owner, scans, online_time) in self.fetch.list_unproved_tasks() {
            let root = self.answer.state().get_owner(owner).and_then(OwnerRecord::current_summary);
            let Some(root) = root else { continue };
            let cost = Duration::from_micros(estimate_proving_cost_us(scans, root));
            // The owner counts as connected until its next heartbeat is due.
            if online_time > cost && self.fetch.start_time.elapsed() > HEARTBEAT_INTERVAL + cost {
                overdue.insert(owner, scans.clone());
            }
        }
        self.reports.challenge_owners(self.answer, overdue);
    }
}
