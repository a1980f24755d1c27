//! The fraud reports that follow from one query's row proofs.
//!
//! A program can exit right after its query, so the query waits for their receipts.

use std::time::Duration;

use tokio::time::timeout;
use tokio_util::task::TaskTracker;
use vfq_verify::answer::CommittedAnswer;
use vfq_verify::fraud::{Claim, LoggedCells};
use vfq_verify::row_proof::VerifiedRowProof;

use super::find_fraud;
use super::unreported_fraud::log_finding;
use crate::{ExclusionReason, Session};

/// The longest time for which a query that has failed waits for its reports to be logged.
const RECEIPT_TIMEOUT: Duration = Duration::from_secs(3);

/// The submissions of one query. They continue if it is dropped.
pub(crate) struct QueryReports<'a> {
    pub session: &'a Session,
    fraud_reports: TaskTracker,
    /// Whether coordinators must still retain the answer's openings.
    has_openings: bool,
}

impl<'a> QueryReports<'a> {
    /// Also starts the reports that earlier queries have stored, for which it never waits.
    pub fn new(session: &'a Session, has_openings: bool) -> Self {
        let reports = Self { session, fraud_reports: TaskTracker::new(), has_openings };
        // A closed tracker still accepts tasks, and its `wait` returns whenever it has none.
        reports.fraud_reports.close();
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
                let Some(fraud) = find_fraud(&state, &claims, &proof) else { return };
                log_finding(owner, session.record_fraud(&session.state(), fraud).await);
            });
        }
    }

    /// Fetches the openings of `logged_cells`. Without one, nothing can be reported.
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

    /// Waits until each fraud report has a receipt or has failed.
    pub async fn wait_for_fraud_reports(&self) {
        self.fraud_reports.wait().await;
    }

    /// Waits for all submissions, for at most [`RECEIPT_TIMEOUT`].
    pub async fn wait_for_receipts(&self) {
        if timeout(RECEIPT_TIMEOUT, self.fraud_reports.wait()).await.is_err() {
            tracing::warn!("a fraud report has no receipt after {RECEIPT_TIMEOUT:?}");
        }
    }
}
