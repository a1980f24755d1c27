//! Collects the contributions that owners have committed to.

use bytes::Bytes;
use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::ids::OwnerId;
use vfq_core::round::LogOrder;
use vfq_core::row_scan::RowScanError;
use vfq_core::scan::ScanError;
use vfq_core::state::{OwnerRecord, OwnerStatus, RootState};
use vfq_plan::query::Query;
use vfq_plan::table::ResultTable;
use vfq_plan::{EvaluationError, PlanError};

use super::bound_statement::{BoundStatement, ScanList};
use super::coverage::{Participant, exclude_owner, is_holder};
use super::scan_summary::ScanSummary;
use super::{
    AcceptedStatement, AnswerSummary, CommittedAnswer, ContributionError, CoveragePolicy,
    CoverageReport, CoverageScope, ExclusionReason, PROVE_NONE, ReportedReason, SavedRoundScan,
    ScanContributions, ScanProofs, ScanResults, Slots, Statement, VerifiedAnswer,
};
use crate::round::{RoundError, SignedResult, VerifiedResult};
use crate::{OwnerSummary, Trust, VerifiedState};

/// The most statements in one answer.
pub const MAX_STATEMENTS: usize = 64;
/// The most scans in one answer.
pub const MAX_SCANS: usize = 1_024;

/// The reason that there is no verified answer.
#[derive(Debug, Clone, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum AnswerError {
    #[error("min_coverage {0} is not between 0 and 1")]
    InvalidThreshold(f64),
    #[error("max_unproved_share {0} is not between 0 and 1")]
    InvalidShare(f64),
    #[error("the contribution of owner {0} needs a row proof")]
    MissingRowProof(OwnerId),
    #[error("there are {0} statements, expected 1 to {MAX_STATEMENTS}")]
    StatementCount(usize),
    #[error("the statement selects only revoked owners, such as owner {0}")]
    OnlyRevokedOwners(OwnerId),
    #[error("the statements need more than {MAX_SCANS} scans")]
    TooManyScans,
    #[error("the plan does not compute the statement: {0}")]
    Plan(PlanError),
    #[error("{error}")]
    Evaluation { sql: String, error: EvaluationError },
    #[error(transparent)]
    Scan(#[from] ScanError),
    #[error(transparent)]
    RowScan(#[from] RowScanError),
    #[error(transparent)]
    Round(#[from] RoundError),
    #[error("there are contributions to {actual} scans, but the plans have {expected} scans")]
    ScanCount { expected: usize, actual: usize },
    #[error("the contribution of owner {owner} is rejected: {error}")]
    Contribution { owner: OwnerId, error: ContributionError },
    #[error("the failures listed for scan {0} do not match its missing proofs")]
    UnreportedExclusion(usize),
    #[error("{}", .0.describe_refusal())]
    Refused(Box<AnswerSummary>),
}

/// Collects the contributions to one or more statements at one state.
pub struct AnswerVerifier {
    state: VerifiedState,
    policy: CoveragePolicy,
    statements: Vec<BoundStatement>,
    /// Indexed by owner id, with the exclusions that follow from the state alone.
    participants: Vec<Option<Participant>>,
    scans: Vec<ScanProofs>,
    round_scans: Vec<ScanResults>,
}

/// Checks the parts of a request that do not depend on the registry state.
pub fn validate_request(policy: CoveragePolicy, statement_count: usize) -> Result<(), AnswerError> {
    if !(0.0..=1.0).contains(&policy.min_coverage) {
        return Err(AnswerError::InvalidThreshold(policy.min_coverage));
    }
    if !(1..=MAX_STATEMENTS).contains(&statement_count) {
        return Err(AnswerError::StatementCount(statement_count));
    }
    Ok(())
}

impl AnswerVerifier {
    /// Checks that each plan computes its query, which the caller has parsed from the statement.
    pub fn new(
        state: &VerifiedState,
        policy: CoveragePolicy,
        statements: Vec<(Statement, Query)>,
    ) -> Result<Self, AnswerError> {
        validate_request(policy, statements.len())?;
        let mut scans = ScanList::default();
        let statements = (statements.into_iter())
            .map(|(statement, query)| BoundStatement::new(statement, &query, state, &mut scans))
            .collect::<Result<Vec<_>, _>>()?;
        Self::with_scans(state, policy, statements, scans)
    }

    pub(super) fn with_scans(
        state: &VerifiedState,
        policy: CoveragePolicy,
        statements: Vec<BoundStatement>,
        mut scans: ScanList,
    ) -> Result<Self, AnswerError> {
        let participants = assess_owners(state, policy.scope, &statements, &scans);
        let view_targets = scans.view_scans.iter_mut().map(|scan| &mut scan.targets);
        for targets in
            view_targets.chain(scans.round_scans.iter_mut().map(|scan| &mut scan.targets))
        {
            targets.retain(|(owner, _)| {
                participants[owner.index()].is_some_and(|other| other.exclusion.is_none())
            });
        }
        let view_scans = scans.view_scans.into_iter().map(|scan| ScanProofs::new(state, scan));
        let round_scans = scans.round_scans.into_iter().map(|scan| ScanResults::new(state, scan));
        Ok(Self {
            state: state.clone(),
            scans: view_scans.collect::<Result<_, _>>()?,
            round_scans: round_scans.collect::<Result<_, _>>()?,
            policy,
            statements,
            participants,
        })
    }

    /// Returns the scans that owners answer with tree proofs.
    pub fn scans(&self) -> &[ScanProofs] {
        &self.scans
    }

    /// Returns the scans that owners answer in a round.
    pub fn round_scans(&self) -> &[ScanResults] {
        &self.round_scans
    }

    /// Iterates over the progress of the scans of both kinds.
    pub fn list_slots(&self) -> impl Iterator<Item = &Slots> {
        (self.scans.iter().map(ScanProofs::slots))
            .chain(self.round_scans.iter().map(ScanResults::slots))
    }

    /// Returns the version of the root that a proof from `owner` must match.
    pub fn get_version(&self, owner: OwnerId) -> Option<u64> {
        self.participants.get(owner.index())?.map(|participant| participant.version)
    }

    /// Verifies `contributions` to one scan as a batch, and returns the invalid ones.
    pub fn add_contributions(
        &mut self,
        scan_index: usize,
        contributions: impl IntoIterator<Item = (OwnerId, Bytes)>,
    ) -> Vec<(OwnerId, ContributionError)> {
        self.scans[scan_index].add_contributions(contributions)
    }

    /// Records why the contribution of `owner` to one scan is missing, if it is.
    pub fn report_failure(&mut self, scan_index: usize, owner: OwnerId, reason: ReportedReason) {
        self.scans[scan_index].slots.report_failure(owner, reason);
    }

    /// Adds the result of [`VerifiedAnswer::list_view_scans`]. Every proof must be valid, and every
    /// missing one must be listed.
    pub fn add_saved_contributions(
        &mut self,
        saved: Vec<ScanContributions>,
    ) -> Result<(), AnswerError> {
        if saved.len() != self.scans.len() {
            return Err(AnswerError::ScanCount { expected: self.scans.len(), actual: saved.len() });
        }
        for (index, (scan, saved)) in self.scans.iter_mut().zip(saved).enumerate() {
            if let Some((owner, error)) = scan.add_contributions(saved.proofs).into_iter().next() {
                return Err(AnswerError::Contribution { owner, error });
            }
            if !scan.slots.report_saved_failures(&saved.failures) {
                return Err(AnswerError::UnreportedExclusion(index));
            }
        }
        Ok(())
    }

    /// Adds the cells that `result` has for one of [`Self::round_scans`].
    pub fn add_result(
        &mut self,
        scan_index: usize,
        result: &VerifiedResult,
    ) -> Result<(), ContributionError> {
        if result.round().state().checkpoint().root() != self.state.checkpoint().root() {
            return Err(ContributionError::OtherRound);
        }
        self.round_scans[scan_index].add_result(result)
    }

    /// Adds up the cells of `result` while its log proof is in transit, which shortens
    /// [`Self::add_result`]. It has no effect on the answer.
    pub fn prepare_result(&mut self, scan_index: usize, result: &SignedResult) {
        self.round_scans[scan_index].prepare_result(result);
    }

    /// Like [`Self::report_failure`], for one of [`Self::round_scans`].
    pub fn report_result_failure(
        &mut self,
        scan_index: usize,
        owner: OwnerId,
        reason: ReportedReason,
    ) {
        self.round_scans[scan_index].slots.report_failure(owner, reason);
    }

    /// Like [`Self::add_saved_contributions`], for [`VerifiedAnswer::list_round_scans`].
    pub fn add_saved_results(
        &mut self,
        trust: &Trust,
        saved: Vec<SavedRoundScan>,
    ) -> Result<(), AnswerError> {
        let (expected, actual) = (self.round_scans.len(), saved.len());
        if actual != expected {
            return Err(AnswerError::ScanCount { expected, actual });
        }
        let mut order = LogOrder::default();
        for (index, SavedRoundScan { results, failures }) in saved.into_iter().enumerate() {
            let digest = self.round_scans[index].digest();
            let results = results.map(|saved| saved.verify(trust, &self.state, digest, &mut order));
            for result in results.transpose()?.unwrap_or_default() {
                self.add_result(index, &result)
                    .map_err(|error| AnswerError::Contribution { owner: result.owner(), error })?;
            }
            if !self.round_scans[index].slots.report_saved_failures(&failures) {
                return Err(AnswerError::UnreportedExclusion(index));
            }
        }
        Ok(())
    }

    /// Returns whether the contributions so far meet the threshold, or would if the missing ones
    /// arrived whose reason satisfies `is_expected`.
    pub fn is_coverage_met(&self, is_expected: impl Fn(ReportedReason) -> bool) -> bool {
        let participants = self.exclude_missing_owners(is_expected);
        self.statements.iter().all(|statement| {
            let report = CoverageReport::new(&statement.plan.selected_owners, &participants);
            self.policy.is_met_by(&report.coverage)
        })
    }

    /// Returns whether an owner would be excluded for a reason that can be specific to a view, so
    /// that it may still contribute in a round.
    pub fn has_view_failure(&self) -> bool {
        use ReportedReason::{BandwidthLimit, Declined, OwnerError, ProofTooLarge, TooManyGroups};
        let mut failures = self.scans.iter().flat_map(|scan| scan.slots.list_failures());
        let mut participants = self.participants.iter().flatten();
        failures.any(|(_, reason)| {
            matches!(reason, Declined | BandwidthLimit | OwnerError | ProofTooLarge | TooManyGroups)
        }) || participants.any(|other| other.exclusion == Some(ExclusionReason::MissingView))
    }

    /// Returns the results without requiring any row proof.
    pub fn finish(self) -> Result<VerifiedAnswer, AnswerError> {
        self.into_committed().finish()
    }

    /// Excludes every owner that lacks a contribution.
    pub fn into_committed(self) -> CommittedAnswer {
        let participants = self.exclude_missing_owners(|_| false);
        let excluded = list_excluded_owners(&participants);
        // An excluded owner has rarely contributed, so adding up again is better than subtracting.
        let are_totals_valid =
            self.list_slots().all(|slots| !excluded.iter().any(|&owner| slots.is_filled(owner)));
        let mut view_scans = Vec::from_iter(self.scans.into_iter().map(Some));
        let mut round_scans = self.round_scans.into_iter();
        let accept_statement = |bound: BoundStatement| {
            let BoundStatement { statement, plan, view_scan_range, round_scan_range } = bound;
            let proofs = view_scans[view_scan_range].iter_mut().filter_map(Option::take);
            let (mut summaries, view_scans): (Vec<_>, _) = (proofs
                .map(ScanProofs::finish)
                .enumerate())
            .map(|(index, (summary, proofs))| (summary.select_measures(&plan, index), proofs))
            .unzip();
            let results = round_scans.by_ref().take(round_scan_range.len());
            let (round_summaries, round_scans): (Vec<_>, _) =
                results.map(ScanResults::finish).unzip();
            summaries.extend(round_summaries);
            AcceptedStatement {
                state: self.state.clone(),
                summaries: are_totals_valid.then_some(summaries),
                row_proofs: Default::default(),
                appended_rows: Default::default(),
                refinement_count: 0,
                statement,
                plan,
                view_scans,
                round_scans,
            }
        };
        CommittedAnswer {
            statements: self.statements.into_iter().map(accept_statement).collect(),
            state: self.state,
            policy: self.policy,
            participants,
            max_unproved_share: PROVE_NONE,
            evaluations: Vec::new(),
        }
    }

    /// Adds the result of [`VerifiedAnswer::list_saved_exclusions`], before any contribution.
    pub fn add_saved_exclusions(&mut self, exclusions: &[(OwnerId, ReportedReason)]) {
        for &(owner, reason) in exclusions {
            self.exclude_owner(owner, ExclusionReason::Reported(reason));
            let view_slots = self.scans.iter_mut().map(|scan| &mut scan.slots);
            (view_slots.chain(self.round_scans.iter_mut().map(|scan| &mut scan.slots)))
                .for_each(|slots| slots.report_failure(owner, reason));
        }
    }

    /// Applies the rule of saved answers before version 3: a reset owner has no rows, and holds no
    /// announced attribute.
    pub fn ignore_reset_roots(&mut self) {
        for (record, participant) in self.state.owners().zip(&mut self.participants) {
            if let (RootState::Reset, Some(participant)) = (record.root_state, participant) {
                let plans = self.statements.iter().map(|statement| &statement.plan);
                let plans = plans.filter(|plan| plan.selected_owners.contains(&record.id()));
                let mut attributes = plans.flat_map(|plan| &plan.required_attributes);
                participant.row_count = 0;
                participant.is_in_scope = self.policy.scope == CoverageScope::All
                    || attributes.all(|&attribute| record.has_attribute(attribute));
            }
        }
    }

    /// Excludes `owner` whatever it has contributed.
    pub(super) fn exclude_owner(&mut self, owner: OwnerId, reason: ExclusionReason) {
        exclude_owner(&mut self.participants, owner, reason);
    }

    /// Computes the result of a `statement` on views, over the owners that are now included.
    pub(super) fn compute_view_table(
        &self,
        statement: &BoundStatement,
    ) -> Result<ResultTable, AnswerError> {
        let excluded = list_excluded_owners(&self.exclude_missing_owners(|_| false));
        let scans = self.scans[statement.view_scan_range.clone()].iter();
        let summaries = scans.map(|scan| scan.summarize_except(&excluded)).enumerate();
        let select_totals = |(index, summary): (_, ScanSummary)| {
            summary.select_measures(&statement.plan, index).to_totals()
        };
        let evaluation =
            statement.plan.evaluate(&Vec::from_iter(summaries.map(select_totals)), &|_, _, _| 0);
        let sql = statement.statement.sql.clone();
        evaluation.table.map_err(|error| AnswerError::Evaluation { sql, error })
    }

    fn exclude_missing_owners(
        &self,
        is_expected: impl Fn(ReportedReason) -> bool,
    ) -> Vec<Option<Participant>> {
        let mut participants = self.participants.clone();
        for (owner, reason) in self.list_slots().flat_map(Slots::list_failures) {
            if reason == ReportedReason::TooManyGroups || !is_expected(reason) {
                exclude_owner(&mut participants, owner, ExclusionReason::Reported(reason));
            }
        }
        participants
    }
}

/// Returns the excluded owners in ascending order.
fn list_excluded_owners(participants: &[Option<Participant>]) -> Vec<OwnerId> {
    let owners = (0..).map(OwnerId).zip(participants);
    owners.filter_map(|(owner, other)| other.as_ref()?.exclusion.map(|_| owner)).collect()
}

/// Finds the owners that cannot contribute, whatever they send.
fn assess_owners(
    state: &VerifiedState,
    scope: CoverageScope,
    statements: &[BoundStatement],
    scans: &ScanList,
) -> Vec<Option<Participant>> {
    let get_record = |owner| state.get_owner(owner).expect("a plan selects only enrolled owners");
    let mut participants =
        Vec::from_iter(state.owner_summaries().iter().zip(state.owners()).map(assess_status));
    for BoundStatement { plan, .. } in statements {
        let attributes = plan.required_attributes.iter();
        for &attribute in attributes.filter(|id| id.index() >= BASE_ATTRIBUTE_COUNT) {
            for &owner in &plan.selected_owners {
                if let Some(participant) = &mut participants[owner.index()]
                    && !get_record(owner).has_attribute(attribute)
                {
                    participant.exclude(ExclusionReason::MissingAttribute);
                    participant.is_in_scope &=
                        scope == CoverageScope::All || is_holder(get_record(owner), attribute);
                }
            }
        }
    }
    for scan in &scans.view_scans {
        for &(owner, _) in &scan.targets {
            if !get_record(owner).has_view(&scan.view) {
                exclude_owner(&mut participants, owner, ExclusionReason::MissingView);
            }
        }
    }
    participants
}

fn assess_status((summary, record): (&OwnerSummary, &OwnerRecord)) -> Option<Participant> {
    let &OwnerSummary { status, version, mut row_count, .. } = summary;
    // The rows of a reset owner still exist, and the answer lacks them.
    if row_count == 0 {
        row_count = record.root.as_ref().map_or(0, |root| root.body.row_count);
    }
    let exclusion = match status {
        OwnerStatus::Active => None,
        OwnerStatus::NoRowCommitment => Some(ExclusionReason::NoRowCommitment),
        OwnerStatus::NoRoot => Some(ExclusionReason::NoRoot),
        OwnerStatus::ChallengeOverdue => Some(ExclusionReason::ChallengeOverdue),
        OwnerStatus::Suspended => Some(ExclusionReason::Suspended),
        OwnerStatus::Revoked => return None,
    };
    Some(Participant { version, row_count, exclusion, is_in_scope: true })
}
