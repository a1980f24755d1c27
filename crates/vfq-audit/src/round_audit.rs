//! Samples the results that owners have given other analysts, to whom alone they might lie.

use std::time::Duration;

use futures::stream;
use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::{IndexedRandom, IteratorRandom};
use tokio::time::{Instant, sleep};
use vfq_client::{AuditedRound, Finding, QueryError};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Refusal, RoundId, ScanResult};
use vfq_core::row_scan::RowScan;
use vfq_core::state::OwnerRecord;
use vfq_row_proof::estimate_proving_cost_us;
use vfq_verify::VerifiedState;
use vfq_verify::fraud::{Claim, Contradiction, FraudProof};
use vfq_verify::results::OpenedResult;

use crate::sample_schedule::choose_burst_round;
use crate::{AuditOutcome, AuditReport, Auditor, ROUND_SAMPLE_INTERVAL};

/// The most owners whose results one sample compares.
const MAX_COMPARED_OWNERS: usize = 256;
/// The approximate size of a result without its cells.
const RESULT_OVERHEAD_BYTES: usize = 256;

impl Auditor {
    /// Audits a random scan of the next round of another analyst, if there is one within some seconds.
    ///
    /// Many owners evaluate the scan again, which costs each microseconds and exposes one that gives
    /// analysts different results. Then one of them proves its first result, if `cpu_percent` allows.
    pub async fn audit_next_round(&self) -> Result<Option<AuditReport>, QueryError> {
        self.throttle.wait_for_sample().await;
        let Some(audited) = self.wait_for_foreign_round(0).await? else { return Ok(None) };
        self.audit_round(audited).await
    }

    /// Returns one of the first rounds of other analysts after this call, however long that takes.
    pub(crate) async fn select_sampled_round(&self) -> Result<AuditedRound, QueryError> {
        self.throttle.wait_for_sample().await;
        let start_time = Instant::now();
        let first = loop {
            if !self.session.is_auditor() {
                sleep(ROUND_SAMPLE_INTERVAL).await;
                continue;
            }
            // An older state would select the first round after a periodic sync or an own round.
            self.session.sync().await?;
            if let Some(audited) = self.wait_for_foreign_round(0).await? {
                break audited;
            }
        };
        let later = stream::try_unfold(first.round.id(), move |previous| async move {
            let next = self.wait_for_foreign_round(previous.checkpoint_size() + 1).await?;
            Ok(next.map(|audited| {
                let id = audited.round.id();
                (audited, id)
            }))
        });
        choose_burst_round(StdRng::from_os_rng(), start_time.elapsed(), first, later).await
    }

    pub(crate) async fn audit_round(
        &self,
        audited: AuditedRound,
    ) -> Result<Option<AuditReport>, QueryError> {
        let AuditedRound { round, scans, .. } = &audited;
        let records =
            round.root_state().owners().filter(|record| record.active_summary().is_some());
        let active_owners = Vec::from_iter(records.map(OwnerRecord::id));
        let list_active = |asked: &OwnerSet| {
            Vec::from_iter(active_owners.iter().copied().filter(|&owner| asked.contains(owner)))
        };
        // Scans are weighted by their owners, so every contribution is equally likely.
        let sample =
            scans.choose_weighted(&mut rand::rng(), |(_, asked)| list_active(asked).len() as u32);
        let Ok((scan, asked)) = sample else { return Ok(None) };
        let owners =
            list_active(asked).into_iter().choose_multiple(&mut rand::rng(), MAX_COMPARED_OWNERS);
        let results = self.session.fetch_round_results(&audited, scan, &owners).await;
        // Waiting twice for an owner without a result would only delay the sample.
        let owners = Vec::from_iter(results.iter().map(OpenedResult::owner));
        if owners.is_empty() {
            return Ok(None);
        }
        let repeated_round = self.start_own_round(std::slice::from_ref(scan), &owners).await?;
        let repeated = self.session.fetch_round_results(&repeated_round, scan, &owners).await;
        let cells = results.iter().chain(&repeated).map(|opened| opened.result().to_parts().1);
        let size_bytes: usize = cells.map(|cells| RESULT_OVERHEAD_BYTES + cells.len()).sum();
        self.throttle.charge_cost(Duration::ZERO, size_bytes as u64);
        self.throttle.record_sample_download(size_bytes as u64);

        let find_fraud = |first: &OpenedResult| {
            let second = repeated.iter().find(|second| second.owner() == first.owner())?;
            let is_different = first.result() != second.result();
            is_different.then(|| self.prove_equivocation(scan, first, second))?
        };
        if let Some(proof) = results.iter().find_map(find_fraud) {
            let owner = proof.claim.owner();
            let outcome =
                AuditOutcome::Checked(self.session.record_fraud(round.state(), proof).await);
            return Ok(Some(AuditReport { owner, outcome, downloaded_bytes: size_bytes as u64 }));
        }
        // An owner that declines must not keep the sample from proving the result of another.
        let report = self.prove_sample(round.root_state(), scan, &results).await?;
        let is_routine = report
            .as_ref()
            .is_none_or(|report| matches!(report.outcome, AuditOutcome::Checked(Finding::Proved)));
        // An owner has the same disclosure limits for all analysts.
        let has_declined = |first: &&OpenedResult| {
            let refusal = (first.owner(), ScanResult::Refused(Refusal::Declined));
            matches!(first.result(), ScanResult::Cells(_))
                && repeated.iter().any(|second| (second.owner(), second.result()) == refusal)
        };
        match results.iter().filter(has_declined).choose(&mut rand::rng()) {
            Some(first) if is_routine => Ok(Some(AuditReport {
                owner: first.owner(),
                outcome: AuditOutcome::MissingResults(1),
                downloaded_bytes: report.map_or(0, |report| report.downloaded_bytes),
            })),
            _ => Ok(report),
        }
    }

    /// Has a random owner prove its one of `results`, if the throttle allows that.
    async fn prove_sample(
        &self,
        state: &VerifiedState,
        scan: &RowScan,
        results: &[OpenedResult],
    ) -> Result<Option<AuditReport>, QueryError> {
        let claim =
            results.choose(&mut rand::rng()).and_then(|result| Claim::from_result(result, scan));
        let Some(claim) = claim else { return Ok(None) };
        let root = &claim.root.signed.body;
        let cost =
            Duration::from_micros(estimate_proving_cost_us(std::slice::from_ref(scan), root));
        if !self.throttle.try_reserve_sample_proof(cost) {
            return Ok(None);
        }
        let report = self.audit_claims(state, &[claim], 0, cost).await?;
        self.throttle.record_sample_download(report.downloaded_bytes);
        Ok(Some(report))
    }

    /// Returns the next round that has other analysts' scans, with only those. Its checkpoint has at
    /// least `min_size` entries.
    async fn wait_for_foreign_round(
        &self,
        mut min_size: u64,
    ) -> Result<Option<AuditedRound>, QueryError> {
        let deadline = Instant::now() + ROUND_SAMPLE_INTERVAL;
        while Instant::now() < deadline {
            // A round before the session's state would cost a download of the whole state.
            let size = self.session.get_recent_state().await?.tree_size().max(min_size);
            let first = RoundId::from_checkpoint_size(size);
            let mut audited = match self.session.get_round(Some(first)).await {
                Err(QueryError::Unavailable(_)) => break,
                result => result?,
            };
            audited.scans.retain(|(scan, _)| !self.is_own_scan(audited.round.id(), scan));
            if !audited.scans.is_empty() {
                return Ok(Some(audited));
            }
            min_size = audited.round.id().checkpoint_size() + 1;
        }
        Ok(None)
    }

    /// Results can also differ because the owner has appended rows, or refused the scan.
    fn prove_equivocation(
        &self,
        scan: &RowScan,
        first: &OpenedResult,
        second: &OpenedResult,
    ) -> Option<FraudProof> {
        let contradiction = Contradiction::Claim(Claim::from_result(second, scan)?.into());
        let proof = FraudProof { claim: Claim::from_result(first, scan)?, contradiction };
        proof.verify(self.session.trust(), first.round().state().catalog()).is_ok().then_some(proof)
    }
}
