//! Predicts the row proofs that an answer will need, so that owners can create them during the round.
//!
//! A prediction also reads results that are not logged yet. It has no effect on the answer.

use std::sync::Arc;

use vfq_core::ids::OwnerId;
use vfq_plan::BoundPlan;

use super::accepted_statement::group_owners;
use super::proof_rule::ProofRule;
use super::scan_summary::ScanSummary;
use super::{AcceptedStatement, AnswerVerifier, MissingProofs, PROVE_NONE, ScanResults, Statement};

/// No prediction reads a statement with more groups or bytes of cells. It would delay the results
/// by more than a few milliseconds.
const MAX_GROUP_COUNT: usize = 1 << 13;
const MAX_CELL_BYTES: usize = 1 << 20;

impl AnswerVerifier {
    /// Returns the fraction of the expected results that have not arrived, with or without log proofs.
    pub fn compute_pending_share(&self) -> f64 {
        let scans = self.round_scans.iter();
        let expected_count: usize = scans.clone().map(|scan| scan.bound().targets.len()).sum();
        let received_count: usize = scans.map(|scan| scan.received_count).sum();
        1.0 - received_count as f64 / expected_count.max(1) as f64
    }

    /// Returns the proofs of the owners that hold more than `max_unproved_share` of a statement's
    /// rows. With `reads_results`, adds those that the rule names if the pending results resemble
    /// the received ones. A statement that may need a finer plan has none.
    pub fn predict_proofs(
        &self,
        max_unproved_share: f64,
        reads_results: bool,
    ) -> Vec<MissingProofs> {
        let (mut scans, mut proofs) = (&self.round_scans[..], Vec::new());
        for (statement, plan) in &self.statements {
            let scans = scans.split_off(..plan.row_scans.len()).expect("each scan has results");
            if plan.query().list_histograms().is_empty() {
                let scans = if reads_results && is_small(scans) { scans } else { &[] };
                proofs.extend(self.predict_statement(statement, plan, scans, max_unproved_share));
            }
        }
        proofs
    }

    /// Reads no result if `scans` is empty.
    fn predict_statement(
        &self,
        statement: &Statement,
        plan: &BoundPlan,
        scans: &[ScanResults],
        max_unproved_share: f64,
    ) -> Vec<MissingProofs> {
        let owner_summaries = self.state.owner_summaries();
        let count_rows = |owner: &OwnerId| owner_summaries[owner.index()].root_row_count;
        let owners = plan.selected_owners.iter().copied();
        let owners = owners.filter(|&owner| self.participants.get_exclusion(owner).is_none());
        let max_row_count =
            max_unproved_share * owners.clone().map(|owner| count_rows(&owner)).sum::<u64>() as f64;
        // An exclusion only raises their share.
        let large_owners = owners.clone().filter(|owner| count_rows(owner) as f64 > max_row_count);
        let summaries = Vec::from_iter(scans.iter().map(ScanResults::summarize_received));
        if !summaries.iter().any(|summary| has_large_owner(summary, max_unproved_share)) {
            let groups = group_owners(plan, large_owners).into_iter();
            return groups.map(|(scans, owners)| MissingProofs { scans, owners }).collect();
        }
        let mut accepted = AcceptedStatement {
            statement: statement.clone(),
            plan: Arc::new(plan.clone()),
            state: self.state.clone(),
            round_scans: scans.iter().map(ScanResults::copy_received).collect(),
            row_proofs: Default::default(),
            appended_rows: Default::default(),
            proved_parts: Default::default(),
            whole_proof_owners: Some(Default::default()),
            summaries: Some(summaries),
            refinement_count: 0,
        };
        let is_received = |&owner: &OwnerId| !scans.iter().any(|scan| scan.is_pending(owner));
        let received = Vec::from_iter(owners.filter(is_received));
        // The same number of rows is a greater share of fewer owners.
        let share = max_row_count / received.iter().map(count_rows).sum::<u64>() as f64;
        let (_, mut required) = accepted.evaluate(&received, share.min(PROVE_NONE));
        required.extend(large_owners.map(|owner| (owner, None)));
        accepted.list_missing_proofs(&required)
    }
}

fn is_small(scans: &[ScanResults]) -> bool {
    scans.iter().map(ScanResults::count_groups).sum::<usize>() <= MAX_GROUP_COUNT
        && scans.iter().map(|scan| scan.received_bytes).sum::<usize>() <= MAX_CELL_BYTES
}

/// Returns whether the rule could name an owner in `summary` if each group were a deciding cell.
fn has_large_owner(summary: &ScanSummary, max_unproved_share: f64) -> bool {
    let cell_indexes = Vec::from_iter((0..summary.groups.len()).map(Some));
    ProofRule::new(summary, &cell_indexes, max_unproved_share).may_require_proof(summary)
}
