//! Obtains one owner's claims about random scans, from its views and in a round.

use futures::future::{join_all, try_join_all};
use rand::seq::IteratorRandom;
use vfq_catalog::disclosure::to_row_scan;
use vfq_client::{Finding, QueryError};
use vfq_core::ids::OwnerId;
use vfq_core::round::Refusal;
use vfq_core::row_scan::RowScan;
use vfq_core::state::OwnerStatus;
use vfq_core::view::View;
use vfq_replica::Rejection;
use vfq_verify::VerifiedState;
use vfq_verify::fraud::Claim;

use crate::disclosure::is_scan_allowed;
use crate::scans::{AuditScans, refine_group};
use crate::{AuditOutcome, AuditReport, Auditor};

/// The result of one set of [`AuditScans`].
enum ScanAudit {
    Checked(AuditReport),
    /// The owner has answered no scan, and has declined this number in the round.
    NoClaims {
        declined_count: usize,
    },
}

impl Auditor {
    /// Has `owner` commit to random scans of its views and its rows, and then prove all of them.
    pub async fn audit_owner(&self, owner: OwnerId) -> Result<AuditReport, QueryError> {
        let known = self.session.get_recent_state().await?;
        let record =
            known.get_owner(owner).ok_or(QueryError::Rejected(Rejection::UnknownOwner(owner)))?;
        let build_report = |outcome| Ok(AuditReport { owner, outcome, downloaded_bytes: 0 });
        if record.get_status() != OwnerStatus::Active {
            return build_report(AuditOutcome::Excluded(record.get_status()));
        }
        let scans = AuditScans::draw(known.catalog(), record, &mut rand::rng());
        let declined_count = match self.audit_scans(owner, &scans, 0).await? {
            ScanAudit::Checked(report) => return Ok(report),
            ScanAudit::NoClaims { declined_count: 0 } => {
                return build_report(AuditOutcome::Unreachable);
            }
            ScanAudit::NoClaims { declined_count } => declined_count,
        };
        if declined_count == scans.round_scans.len() {
            let ungrouped = AuditScans::draw_ungrouped(record, &mut rand::rng());
            let unanswered_count = declined_count + scans.view_scans.len();
            if let ScanAudit::Checked(report) =
                self.audit_scans(owner, &ungrouped, unanswered_count).await?
            {
                return Ok(report);
            }
        }
        build_report(AuditOutcome::MissingResults(scans.round_scans.len()))
    }

    /// `earlier_unanswered_count` is the number of other scans of this audit that have no claim.
    async fn audit_scans(
        &self,
        owner: OwnerId,
        scans: &AuditScans<'_>,
        earlier_unanswered_count: usize,
    ) -> Result<ScanAudit, QueryError> {
        self.throttle.reserve_cost(scans.estimate_cost()).await;

        let owners = &[owner];
        let round = &self.start_own_round(&scans.round_scans, owners).await?;
        let results = scans
            .round_scans
            .iter()
            .map(|scan| self.session.fetch_round_results(round, scan, owners));
        let views = scans
            .view_scans
            .iter()
            .map(|(view, scan)| self.sample_view(round.state(), owner, view, scan));
        let (results, views) = tokio::join!(try_join_all(results), join_all(views));
        let answered_views =
            scans.view_scans.iter().zip(&views).filter(|(_, claims)| !claims.is_empty());
        let mut answered =
            Vec::from_iter(answered_views.map(|((view, _), _)| to_row_scan(&view.definition)));
        let mut claims = Vec::from_iter(views.into_iter().flatten());
        let (mut declined, mut missing_count) = (Vec::new(), 0);
        for (scan, results) in scans.round_scans.iter().zip(results?) {
            match results.first().map(|result| result.get_cells(&scan.compute_digest())) {
                Some(Ok(_)) => answered.push(scan.clone()),
                Some(Err(Refusal::Declined)) => declined.push(scan),
                _ => missing_count += 1,
            }
            claims.extend(results.iter().filter_map(|result| Claim::from_result(result, scan)));
        }
        if claims.is_empty() {
            return Ok(ScanAudit::NoClaims { declined_count: declined.len() });
        }
        let schema = round.state().catalog().attributes();
        missing_count +=
            declined.iter().filter(|scan| is_scan_allowed(scan, &answered, schema)).count();
        let mut report =
            self.audit_claims(round.state(), &claims, missing_count, scans.estimate_cost()).await?;
        let unanswered_count =
            earlier_unanswered_count + scans.view_scans.len() + scans.round_scans.len()
                - answered.len();
        if unanswered_count > 0 && matches!(report.outcome, AuditOutcome::Checked(Finding::Proved))
        {
            report.outcome = AuditOutcome::PartlyAnswered(unanswered_count);
        }
        Ok(ScanAudit::Checked(report))
    }

    /// Returns the claim about `scan`, and if that is coarser than `view`, one about the cells of a
    /// random group.
    async fn sample_view(
        &self,
        state: &VerifiedState,
        owner: OwnerId,
        view: &View,
        scan: &RowScan,
    ) -> Vec<Claim> {
        let Some((claim, cells)) = self.session.fetch_view_claim(state, owner, view, scan).await
        else {
            return Vec::new();
        };
        let refined =
            cells.keys().choose(&mut rand::rng()).map(|key| refine_group(view, scan, key));
        let Some(refined) = refined.filter(|refined| refined.groups != scan.groups) else {
            return vec![claim];
        };
        let refined_claim = self.session.fetch_view_claim(state, owner, view, &refined).await;
        refined_claim.into_iter().map(|(claim, _)| claim).chain([claim]).collect()
    }
}
