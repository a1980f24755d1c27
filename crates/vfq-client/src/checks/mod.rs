//! Checks owners' claims against row proofs, and reports contradictions to the registry.

mod openings;
mod query_reports;
mod unreported_fraud;

use std::sync::Arc;

use vfq_core::encoding::encode;
use vfq_core::entry::{Action, FraudReport};
use vfq_core::row_scan::RowScan;
use vfq_protocol::row_proofs::Priority;
use vfq_protocol::{Request, Response};
use vfq_verify::VerifiedState;
use vfq_verify::answer::MissingProofs;
use vfq_verify::fraud::{Claim, FraudProof, VerifiedClaim};
use vfq_verify::row_proof::VerifiedRowProof;

pub(crate) use self::openings::OpeningsQuery;
pub(crate) use self::query_reports::QueryReports;
pub(crate) use self::unreported_fraud::UnreportedFraud;
use self::unreported_fraud::log_finding;
use crate::clock::measure_cpu_time;
use crate::row_proofs::{FetchedProofs, ProofFetch};
use crate::session::upload_request;
use crate::{AnswerStats, QueryError, Session};

/// What the check of some claims of one owner has found.
#[derive(Debug)]
pub enum Finding {
    /// The owner has proved every claim.
    Proved,
    /// This number of claims is invalid, as cells are that exceed the owner's rows. No row proof
    /// contradicts those. The owner has proved all others.
    InvalidClaims(usize),
    /// The owner has contradicted a claim.
    Fraud {
        /// The evidence.
        proof: Box<FraudProof>,
        /// A state in which `proof` is valid.
        state: VerifiedState,
        /// The log index of the report that has suspended the owner, or why there is none.
        report: Result<u64, QueryError>,
    },
    /// The owner was connected, and gave no row proof. Nobody else can verify that.
    Withheld,
    /// The owner or its coordinators gave no opening, or were offline or overloaded.
    Unreachable,
}

impl Session {
    /// Has the registry suspend the owner that `proof` is against, and returns the log index.
    pub async fn report_fraud(&self, proof: &FraudProof) -> Result<u64, QueryError> {
        let state = self.get_recent_timed_state().await?.state;
        let evidence = encode(proof).into();
        let report = FraudReport::new(proof.to_subject(), &evidence);
        let verify = |response| match response {
            Response::FraudSignatures(signatures)
                if report.is_signed_by_quorum(state.catalog(), &signatures) =>
            {
                Ok(signatures)
            }
            _ => Err(QueryError::Unavailable("invalid signatures of a fraud report".into())),
        };
        let request = Request::VerifyFraud(report.subject.clone().into(), evidence);
        let operation = "no verification of the fraud proof";
        let signatures = upload_request(self.synchronizer(), operation, &request, verify).await?;
        Ok(self.submit_action(Action::ReportVerifiedFraud(report, signatures)).await?.index())
    }

    /// Asks for a row proof of `claims`, which one owner has made at its root in `state`.
    pub async fn check_claims(
        &self,
        state: &VerifiedState,
        claims: &[Claim],
        stats: &mut AnswerStats,
    ) -> Finding {
        for proof in self.unreported_fraud().take_proofs() {
            log_finding(proof.claim.owner(), self.record_fraud(state, proof).await);
        }
        let claim_count = claims.len();
        let claims = &measure_cpu_time(&mut stats.verify_cpu_time, || {
            self.select_valid_claims(state, claims)
        });
        let invalid_count = claim_count - claims.len();
        if claims.is_empty() {
            return Finding::InvalidClaims(invalid_count);
        }
        let requested = Vec::from_iter(claims.iter().map(|&(claim, _)| claim));
        let groups = requested.chunks(claims.len());
        let mut fetched = self.fetch_claim_proofs(state, groups, Priority::Background, stats).await;
        if fetched.proofs.is_empty() {
            // Only this priority has a deadline that excludes the time in the owner's queue. The
            // owner's limits may also allow each claim's proof, but not one of all.
            fetched =
                self.fetch_claim_proofs(state, requested.chunks(1), Priority::Save, stats).await;
        }
        let proofs = &fetched.proofs;
        let find_fraud = |proof| find_fraud(state, claims, proof);
        let fraud =
            measure_cpu_time(&mut stats.verify_cpu_time, || proofs.iter().find_map(find_fraud));
        if let Some(proof) = fraud {
            return self.record_fraud(state, proof).await;
        }
        let proved_scans = Vec::from_iter(proofs.iter().flat_map(|proof| &*proof.input().scans));
        if requested.iter().all(|claim| proved_scans.contains(&claim.scan())) {
            return if invalid_count > 0 {
                Finding::InvalidClaims(invalid_count)
            } else {
                Finding::Proved
            };
        }
        if fetched.is_withheld() { Finding::Withheld } else { Finding::Unreachable }
    }

    /// Reports `proof`, which is valid in `state`, and returns it as a finding. If that fails, the
    /// session's next query or check reports it again.
    pub async fn record_fraud(&self, state: &VerifiedState, proof: FraudProof) -> Finding {
        let unreported = self.unreported_fraud();
        if let Err(error) = unreported.store_proof(&proof) {
            tracing::warn!(%error, "cannot store a fraud proof");
        }
        let report = self.report_fraud(&proof).await;
        unreported.record_submission(&proof, report.as_ref().err());
        Finding::Fraud { proof: Box::new(proof), state: state.clone(), report }
    }

    /// Asks for one proof of each of the `groups` of claims.
    async fn fetch_claim_proofs(
        &self,
        state: &VerifiedState,
        groups: std::slice::Chunks<'_, &Claim>,
        priority: Priority,
        stats: &mut AnswerStats,
    ) -> FetchedProofs {
        let missing = groups.map(|claims| {
            let scans: Arc<[RowScan]> = claims.iter().map(|claim| claim.scan().clone()).collect();
            MissingProofs { scans, owners: vec![claims[0].owner()] }
        });
        let mut fetch = ProofFetch::new(self, state, &Vec::from_iter(missing), priority);
        fetch.run(stats, drop, |_| ()).await
    }

    fn select_valid_claims<'a>(
        &self,
        state: &VerifiedState,
        claims: &'a [Claim],
    ) -> Vec<(&'a Claim, VerifiedClaim)> {
        let verify_claim = |claim: &'a Claim| {
            Some((claim, claim.verify(self.trust(), state.current_catalog()).ok()?))
        };
        claims.iter().filter_map(verify_claim).collect()
    }
}

/// Returns the fraud proof for the first of `claims` that `proof`, of the same root, contradicts.
fn find_fraud(
    state: &VerifiedState,
    claims: &[(&Claim, VerifiedClaim)],
    proof: &VerifiedRowProof,
) -> Option<FraudProof> {
    let (input, schema) = (proof.input(), state.catalog().attributes());
    let proved = Vec::from_iter(input.scans.iter().zip(proof.read_cells(schema)));
    let &(claim, _) = claims.iter().find(|(claim, verified)| {
        let cells = proved.iter().find(|(scan, _)| *scan == claim.scan());
        cells.is_some_and(|(_, cells)| verified.cells() != cells)
    })?;
    Some(FraudProof { claim: claim.clone(), contradiction: proof.to_contradiction() })
}
