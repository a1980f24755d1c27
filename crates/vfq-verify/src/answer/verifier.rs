//! Collects the contributions that owners have committed to.

use std::sync::Arc;

use vfq_core::ids::OwnerId;
use vfq_core::row_scan::RowScanError;
use vfq_plan::parallel::map_tasks;
use vfq_plan::query::Query;
use vfq_plan::{BoundPlan, EvaluationError, PlanError, bind_plan};

use super::{
    AcceptedStatement, AnswerSummary, CommittedAnswer, ContributionError, CoveragePolicy,
    ExclusionReason, PROVE_NONE, Participants, ReportedReason, ScanResults, Slots, Statement,
    VerifiedAnswer,
};
use crate::VerifiedState;
use crate::results::BlockResult;
use crate::row_proof::RowProofError;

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
    #[error("the scans of one query have more than {0} groups in all")]
    GroupBudget(usize),
    #[error("the plan does not compute the statement: {0}")]
    Plan(PlanError),
    #[error("{error}")]
    Evaluation { sql: String, error: EvaluationError },
    #[error(
        "row proofs cannot be added to a saved answer of an earlier format; run the query again"
    )]
    LegacyAnswer,
    #[error(transparent)]
    RowScan(#[from] RowScanError),
    #[error("there are {actual} lists of row proofs, but {expected} statements")]
    ProofListCount { expected: usize, actual: usize },
    #[error("the row proof of owner {owner} is rejected: {error}")]
    RowProof { owner: OwnerId, error: RowProofError },
    #[error("there are contributions to {actual} scans, but the plans have {expected} scans")]
    ScanCount { expected: usize, actual: usize },
    #[error("the contribution of owner {owner} is rejected: {error}")]
    Contribution { owner: OwnerId, error: ContributionError },
    #[error("the failures listed for scan {0} do not match its missing proofs")]
    UnreportedExclusion(usize),
    #[error("owner {0} is excluded from an answer at a pin without a logged event")]
    UnloggedExclusion(OwnerId),
    #[error("{}", .0.describe_refusal())]
    Refused(Box<AnswerSummary>),
}

/// Collects the contributions to one or more statements at one state.
pub struct AnswerVerifier {
    pub(super) state: VerifiedState,
    policy: CoveragePolicy,
    pub(super) statements: Vec<(Statement, BoundPlan)>,
    /// With the exclusions that follow from the state, and those that a saved answer lists.
    pub(super) participants: Participants,
    /// The scans of all statements, in order.
    pub(super) round_scans: Vec<ScanResults>,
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
        let bind_statement = |(statement, query): (Statement, Query)| {
            let plan = bind_plan(&query, &statement.plan, state).map_err(AnswerError::Plan)?;
            Ok((statement, plan))
        };
        let statements =
            statements.into_iter().map(bind_statement).collect::<Result<Vec<_>, AnswerError>>()?;
        let plans = Vec::from_iter(statements.iter().map(|(_, plan)| plan));
        let scans = plans.iter().flat_map(|plan| &plan.row_scans);
        if scans.clone().count() > MAX_SCANS {
            return Err(AnswerError::TooManyScans);
        }
        let participants = Participants::new(state, policy.scope, &plans);
        let round_scans = scans.cloned().map(|mut scan| {
            scan.targets.retain(|&(owner, _)| participants.get_exclusion(owner).is_none());
            ScanResults::new(state, scan)
        });
        let round_scans = round_scans.collect::<Result<_, _>>()?;
        Ok(Self { state: state.clone(), policy, statements, participants, round_scans })
    }

    /// Returns the scans of all statements.
    pub fn round_scans(&self) -> &[ScanResults] {
        &self.round_scans
    }

    /// Iterates over the progress of the scans.
    pub fn list_slots(&self) -> impl Iterator<Item = &Slots> {
        self.round_scans.iter().map(ScanResults::slots)
    }

    /// Adds the cells of `result` to one of [`Self::round_scans`].
    pub fn add_block_result(
        &mut self,
        scan_index: usize,
        result: BlockResult,
    ) -> Result<(), ContributionError> {
        self.round_scans[scan_index].add_block_result(result)
    }

    /// Adds up the cells of `result` while its log proof is in transit, which shortens
    /// [`Self::add_block_result`]. It has no effect on the answer.
    pub fn prepare_block_result(&mut self, scan_index: usize, result: BlockResult) {
        self.round_scans[scan_index].prepare_block_result(result);
    }

    /// Records why the result of `owner` for one of [`Self::round_scans`] is missing, if it is.
    pub fn report_result_failure(
        &mut self,
        scan_index: usize,
        owner: OwnerId,
        reason: ReportedReason,
    ) {
        self.round_scans[scan_index].slots.report_failure(owner, reason);
    }

    /// Returns whether the contributions so far meet the threshold, or would if the missing ones
    /// arrived whose reason satisfies `is_expected`.
    pub fn is_coverage_met(&self, is_expected: impl Fn(ReportedReason) -> bool) -> bool {
        let participants = self.exclude_missing_owners(is_expected);
        self.statements.iter().all(|(_, plan)| {
            let report = participants.build_report(&plan.selected_owners);
            self.policy.is_met_by(&report.coverage)
        })
    }

    /// Returns the results without requiring any row proof.
    pub fn finish(self) -> Result<VerifiedAnswer, AnswerError> {
        self.into_committed().finish()
    }

    /// Excludes every owner that lacks a contribution.
    pub fn into_committed(self) -> CommittedAnswer {
        let participants = self.exclude_missing_owners(|_| false);
        let excluded = Vec::from_iter(participants.list_excluded());
        // An excluded owner has rarely contributed, so adding up again is better than subtracting.
        let are_totals_valid =
            self.list_slots().all(|slots| !excluded.iter().any(|&owner| slots.is_filled(owner)));
        let group_count = self.round_scans.iter().map(ScanResults::count_groups).sum();
        let mut round_scans =
            map_tasks(self.round_scans, group_count, ScanResults::finish).into_iter();
        let accept_statement = |(statement, plan): (Statement, BoundPlan)| {
            let results = round_scans.by_ref().take(plan.row_scans.len());
            let (summaries, round_scans) = results.unzip();
            AcceptedStatement {
                state: self.state.clone(),
                summaries: are_totals_valid.then_some(summaries),
                row_proofs: Default::default(),
                appended_rows: Default::default(),
                proved_parts: Default::default(),
                whole_proof_owners: None,
                refinement_count: 0,
                statement,
                plan: Arc::new(plan),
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
            retracting_owners: Default::default(),
        }
    }

    fn exclude_missing_owners(&self, is_expected: impl Fn(ReportedReason) -> bool) -> Participants {
        let mut participants = self.participants.clone();
        for (owner, reason) in self.list_slots().flat_map(Slots::list_failures) {
            if reason == ReportedReason::TooManyGroups || !is_expected(reason) {
                participants.exclude_owner(owner, ExclusionReason::Reported(reason));
            }
        }
        participants
    }
}
