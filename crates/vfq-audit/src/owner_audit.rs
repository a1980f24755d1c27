//! Obtains one owner's claims about random scans in a round.

use futures::future::join_all;
use vfq_client::{AuditedRound, Finding, QueryError};
use vfq_core::ids::OwnerId;
use vfq_core::round::{Refusal, ScanResult};
use vfq_core::state::OwnerStatus;
use vfq_replica::Rejection;
use vfq_verify::fraud::Claim;
use vfq_verify::results::OpenedResult;

use crate::disclosure::is_scan_allowed;
use crate::scans::AuditScans;
use crate::{AuditOutcome, AuditReport, Auditor};

impl Auditor {
    /// Has `owner` commit to its total and to random scans of its rows, and then prove all of them.
    pub async fn audit_owner(&self, owner: OwnerId) -> Result<AuditReport, QueryError> {
        let known = self.session.get_recent_state().await?;
        let record =
            known.get_owner(owner).ok_or(QueryError::Rejected(Rejection::UnknownOwner(owner)))?;
        if record.get_status() != OwnerStatus::Active {
            let outcome = AuditOutcome::Excluded(record.get_status());
            return Ok(AuditReport { owner, outcome, downloaded_bytes: 0 });
        }
        let audit = AuditScans::draw(known.catalog(), record, &mut rand::rng());
        let report = self.audit_scans(owner, &audit).await?;
        let grouped_count = audit.scans.len() - 1;
        if !matches!(report.outcome, AuditOutcome::PartlyAnswered(count) if count == grouped_count)
        {
            return Ok(report);
        }
        // The owner allows no groups, and has answered no scan with a filter yet.
        let ungrouped = AuditScans::draw_ungrouped(record, &mut rand::rng());
        let mut second_report = self.audit_scans(owner, &ungrouped).await?;
        second_report.downloaded_bytes += report.downloaded_bytes;
        second_report.outcome = match second_report.outcome {
            AuditOutcome::Checked(Finding::Proved) => report.outcome,
            AuditOutcome::PartlyAnswered(count) => {
                AuditOutcome::PartlyAnswered(grouped_count + count)
            }
            outcome => outcome,
        };
        Ok(second_report)
    }

    async fn audit_scans(
        &self,
        owner: OwnerId,
        audit: &AuditScans,
    ) -> Result<AuditReport, QueryError> {
        self.throttle.reserve_cost(audit.estimate_cost()).await;

        let (scans, owners) = (&audit.scans, &[owner]);
        let audited @ AuditedRound { round, .. } = &self.start_own_round(scans, owners).await?;
        let results =
            scans.iter().map(|scan| self.session.fetch_round_results(audited, scan, owners));
        let (mut claims, mut answered, mut declined) = (Vec::new(), Vec::new(), Vec::new());
        for (scan, results) in scans.iter().zip(join_all(results).await) {
            match results.first().map(OpenedResult::result) {
                Some(ScanResult::Cells(_)) => answered.push(scan.clone()),
                Some(ScanResult::Refused(Refusal::Declined)) => declined.push(scan),
                _ => {}
            }
            claims.extend(results.iter().filter_map(|result| Claim::from_result(result, scan)));
        }
        if claims.is_empty() {
            let outcome = match declined.len() {
                0 => AuditOutcome::Unreachable,
                _ => AuditOutcome::MissingResults(scans.len()),
            };
            return Ok(AuditReport { owner, outcome, downloaded_bytes: 0 });
        }
        // Disclosure limits never excuse the total, which is the first scan.
        let schema = round.state().catalog().attributes();
        declined.retain(|&scan| *scan != scans[0] && !is_scan_allowed(scan, &answered, schema));
        let missing_count = scans.len() - answered.len() - declined.len();
        let mut report =
            self.audit_claims(round.state(), &claims, missing_count, audit.estimate_cost()).await?;
        if !declined.is_empty() && matches!(report.outcome, AuditOutcome::Checked(Finding::Proved))
        {
            report.outcome = AuditOutcome::PartlyAnswered(declined.len());
        }
        Ok(report)
    }
}
