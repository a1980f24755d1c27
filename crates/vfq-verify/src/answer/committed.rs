//! Adds the row proofs that an answer needs, and constructs the [`VerifiedAnswer`].

use std::collections::BTreeSet;
use std::sync::Arc;

use vfq_core::ids::OwnerId;
use vfq_core::row_scan::RowScan;

use super::accepted_statement::Outcome;
use super::partial_proofs::PartialClaim;
use super::{
    AcceptedStatement, AnswerError, AnswerSummary, Basis, CoveragePolicy, ExclusionReason,
    PROVE_ALL, PROVE_NONE, Participants, ReportedReason, StatementSummary, VerifiedAnswer,
};
use crate::VerifiedState;
use crate::fraud::LoggedCells;
use crate::row_proof::VerifiedRowProof;

/// Contributions that owners have committed to, of which some may still need a row proof.
#[derive(Debug, Clone)]
pub struct CommittedAnswer {
    pub(super) state: VerifiedState,
    pub(super) policy: CoveragePolicy,
    pub(super) participants: Participants,
    pub(super) statements: Vec<AcceptedStatement>,
    pub(super) max_unproved_share: f64,
    /// For each statement, its result and the owners that the rule names. An exclusion clears it.
    pub(super) evaluations: Vec<Outcome>,
    pub(super) retracting_owners: BTreeSet<OwnerId>,
}

impl CommittedAnswer {
    /// Returns the checkpoint, with the owner roots that row proofs must match.
    pub fn state(&self) -> &VerifiedState {
        &self.state
    }

    /// Returns the contributions and the row proofs so far.
    pub fn statements(&self) -> &[AcceptedStatement] {
        &self.statements
    }

    /// Returns what the log commits to for `owner` in all statements.
    pub fn list_logged_cells(&self, owner: OwnerId) -> Vec<LoggedCells> {
        self.statements.iter().flat_map(|statement| statement.list_logged_cells(owner)).collect()
    }

    /// Selects the owners that need a row proof, from [`PROVE_ALL`] to [`PROVE_NONE`].
    pub fn require_proofs(mut self, max_unproved_share: f64) -> Result<Self, AnswerError> {
        if !(PROVE_ALL..=PROVE_NONE).contains(&max_unproved_share) {
            return Err(AnswerError::InvalidShare(max_unproved_share));
        }
        if self.statements.is_empty() {
            return Err(AnswerError::LegacyAnswer);
        }
        self.discard_earlier_proofs();
        for statement in self.statements.iter_mut().filter(|_| max_unproved_share == PROVE_ALL) {
            statement.row_proofs.retain(|_, proof| !proof.is_shared());
        }
        Ok(Self { max_unproved_share, ..self })
    }

    /// Lets a proof of only the cells that exceed the rule replace that of a whole contribution.
    /// A saved answer holds no such proof.
    pub fn allow_partial_proofs(&mut self) {
        self.evaluations.clear();
        for statement in &mut self.statements {
            statement.whole_proof_owners.get_or_insert_default();
        }
    }

    /// Requires a whole proof of `owner` in each statement for which its proof of `scans` would be
    /// a partial one. Returns whether there is such a statement.
    pub fn require_whole_proof(&mut self, owner: OwnerId, scans: &[RowScan]) -> bool {
        self.resolve_parts(owner, scans, |_| false)
    }

    /// Records how many coarser plans the client has tried for the statements with the text `sql`.
    pub fn set_refinement_count(&mut self, sql: &str, refinement_count: usize) {
        self.evaluations.clear();
        for accepted in self.statements.iter_mut().filter(|other| other.statement.sql == sql) {
            accepted.refinement_count = refinement_count;
        }
    }

    /// Lists the selected owners that have retracted rows since `earlier`, at which an attempt
    /// showed them the scans.
    pub fn record_earlier_attempt(&mut self, earlier: &VerifiedState) {
        if earlier.tree_size() == self.state.tree_size() {
            return;
        }
        let count_retractions = |state: &VerifiedState, owner| {
            Some(state.get_owner(owner)?.current_summary()?.retracted_count)
        };
        let owners = self.statements.iter().flat_map(|other| &other.plan.selected_owners);
        let get_root = |state: &VerifiedState, owner: OwnerId| {
            state.owner_summaries().get(owner.index()).map(|summary| summary.root_digest)
        };
        let owners = owners.filter(|&&id| get_root(earlier, id) != get_root(&self.state, id));
        self.retracting_owners.extend(owners.filter(|&&owner| {
            let counts =
                count_retractions(earlier, owner).zip(count_retractions(&self.state, owner));
            counts.is_some_and(|(earlier_count, count)| count > earlier_count)
        }));
    }

    /// Keeps only the statement with `index`, over the same owners.
    pub fn select_statement(mut self, index: usize) -> Self {
        self.discard_earlier_proofs();
        let statement = self.statements.swap_remove(index);
        // An owner that lacks an attribute of another statement now counts against coverage.
        self.participants.add_holders_to_scope(&self.state, &statement.plan);
        let coverage = self.participants.build_report(&statement.plan.selected_owners).coverage;
        self.policy.min_coverage = self.policy.min_coverage.min(coverage.owners).min(coverage.rows);
        Self { statements: vec![statement], ..self }
    }

    /// Returns the row proofs that the answer still needs: lists of scans, each with its owners.
    /// After an exclusion, other owners can need one. A statement's error is returned once it
    /// has its proofs.
    pub fn list_missing_proofs(&mut self) -> Result<Vec<MissingProofs>, AnswerError> {
        self.evaluate_statements()?;
        let mut missing = Vec::new();
        for (statement, (table, required)) in self.statements.iter().zip(&self.evaluations) {
            let proofs = statement.list_missing_proofs(required);
            match table {
                Ok(_) => missing.extend(proofs),
                Err(error) if proofs.is_empty() => return Err(error.clone()),
                Err(_) => return Ok(proofs),
            }
        }
        Ok(missing)
    }

    /// Compares `proof` with its owner's contribution to each statement that has its scans.
    ///
    /// A proof of the answer's root proves the contribution, or excludes the owner. A proof of an
    /// earlier root replaces that only if the rows appended since can explain the difference, and
    /// would need no row proof as an owner of their own. A partial proof counts only for the
    /// answer's root, and if it differs, a whole proof is required.
    pub fn add_row_proof(&mut self, proof: &VerifiedRowProof) {
        let (owner, is_current) = (proof.input().owner, proof.is_current(&self.state));
        if is_current && self.statements.iter().any(|other| other.whole_proof_owners.is_some()) {
            let state = self.state.clone();
            self.resolve_parts(owner, &proof.input().scans, |part| {
                proof.read_cells(state.catalog().attributes()) == part.cells
            });
        }
        for index in 0..self.statements.len() {
            let statement = &mut self.statements[index];
            let scan_indexes = statement.list_scan_indexes(owner);
            if !scan_indexes
                .iter()
                .map(|&index| &statement.plan.row_scans[index].scan)
                .eq(&*proof.input().scans)
            {
                continue;
            }
            let Some(claimed) = statement.read_cells(owner) else { continue };
            let appended = proof.subtract_from_claim(&claimed, &self.state, |position| {
                statement.plan.uses_record_counts(scan_indexes[position])
            });
            if is_current {
                statement.row_proofs.insert(owner, proof.omit_other_scans());
                if appended.is_none() {
                    self.exclude_owner(owner, ExclusionReason::CrossCheckFailed);
                }
            } else if let Some(appended) = appended
                && self.max_unproved_share != PROVE_ALL
            {
                statement.appended_rows.insert(owner, appended);
                self.evaluations.clear();
            }
        }
    }

    /// Excludes `owner` although it has contributed.
    pub fn report_exclusion(&mut self, owner: OwnerId, reason: ReportedReason) {
        self.exclude_owner(owner, ExclusionReason::Reported(reason));
    }

    /// Returns why `owner` is excluded, if it is.
    pub fn get_exclusion(&self, owner: OwnerId) -> Option<ExclusionReason> {
        self.participants.get_exclusion(owner)
    }

    /// Returns the results, unless coverage is too low or a row proof is missing.
    pub fn finish(mut self) -> Result<VerifiedAnswer, AnswerError> {
        if let Some(missing) = self.list_missing_proofs()?.first() {
            return Err(AnswerError::MissingRowProof(missing.owners[0]));
        }
        if let Some((owner, _)) = self.find_unlogged_exclusion() {
            return Err(AnswerError::UnloggedExclusion(owner));
        }
        let tables =
            self.evaluations.drain(..).map(|(table, _)| table).collect::<Result<_, _>>()?;
        Ok(VerifiedAnswer {
            summary: self.summarize(),
            tables,
            committed: self,
            other_checkpoints: Vec::new(),
        })
    }

    /// Keeps only the whole row proofs of the answer's own roots.
    pub(super) fn discard_earlier_proofs(&mut self) {
        self.evaluations.clear();
        for statement in &mut self.statements {
            statement.appended_rows.clear();
            statement.proved_parts.clear();
            statement.whole_proof_owners = None;
        }
    }

    /// Marks each required part of `owner` that has `scans` as proved if it satisfies `is_proved`,
    /// and otherwise requires a whole proof. Returns whether there is such a part.
    fn resolve_parts(
        &mut self,
        owner: OwnerId,
        scans: &[RowScan],
        is_proved: impl Fn(&PartialClaim) -> bool,
    ) -> bool {
        if self.evaluate_statements().is_err() {
            return false;
        }
        let mut has_part = false;
        for (statement, (_, required)) in self.statements.iter_mut().zip(&mut self.evaluations) {
            let Some(requirement) = required.get_mut(&owner) else { continue };
            let Some(part) = requirement.as_ref().filter(|part| *part.scans == *scans) else {
                continue;
            };
            has_part = true;
            if is_proved(part) {
                statement.proved_parts.insert(owner, part.clone());
            } else {
                statement.whole_proof_owners.get_or_insert_default().insert(owner);
                *requirement = None;
            }
        }
        has_part
    }

    fn exclude_owner(&mut self, owner: OwnerId, reason: ExclusionReason) {
        if self.get_exclusion(owner).is_none() {
            self.evaluations.clear();
            self.statements.iter_mut().for_each(|statement| statement.summaries = None);
        }
        self.participants.exclude_owner(owner, reason);
    }

    fn evaluate_statements(&mut self) -> Result<(), AnswerError> {
        if !self.evaluations.is_empty() {
            return Ok(());
        }
        let summary = self.summarize();
        if summary.find_uncovered_statement().is_some() {
            return Err(AnswerError::Refused(Box::new(summary)));
        }
        let evaluations =
            self.statements.iter_mut().zip(&summary.statements).map(|(statement, summary)| {
                statement.evaluate(&summary.owners.included, self.max_unproved_share)
            });
        self.evaluations = evaluations.collect();
        Ok(())
    }

    fn summarize(&self) -> AnswerSummary {
        AnswerSummary {
            state: self.state.clone(),
            policy: self.policy,
            max_unproved_share: self.max_unproved_share,
            statements: self
                .statements
                .iter()
                .map(|other| self.summarize_statement(other))
                .collect(),
            retracting_owners: self.retracting_owners.clone(),
        }
    }

    fn summarize_statement(&self, accepted: &AcceptedStatement) -> StatementSummary {
        let owners = self.participants.build_report(&accepted.plan.selected_owners);
        let proved = accepted.row_proofs.keys().copied();
        let proved =
            Vec::from_iter(proved.filter(|owner| owners.included.binary_search(owner).is_ok()));
        let partly_proved = accepted.proved_parts.keys().copied().filter(|owner| {
            owners.included.binary_search(owner).is_ok() && !accepted.row_proofs.contains_key(owner)
        });
        let rejected =
            owners.excluded.iter().filter(|exclusion| exclusion.reason.is_row_proof_failure());
        let claimed_counts = rejected.filter_map(|exclusion| {
            let scans = accepted.read_cells(exclusion.owner)?.into_iter();
            let counts = scans.map(|cells| cells.values().map(|cell| cell.count).sum::<u64>());
            Some((exclusion.owner, counts.max()?))
        });
        StatementSummary {
            statement: accepted.statement.clone(),
            query: accepted.plan.query().clone(),
            attributes: accepted.plan.required_attributes.clone(),
            basis: if proved == owners.included {
                Basis::OnDemandExact
            } else if self.max_unproved_share < PROVE_NONE {
                Basis::OnDemandBounded
            } else {
                Basis::OnDemand
            },
            claimed_counts: claimed_counts.collect(),
            partly_proved: partly_proved.collect(),
            proved,
            owners,
            finality: None,
            has_changed: false,
        }
    }
}

/// Owners that must each prove the same scans.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct MissingProofs {
    /// The scans.
    pub scans: Arc<[RowScan]>,
    /// The owners, ascending.
    pub owners: Vec<OwnerId>,
}
