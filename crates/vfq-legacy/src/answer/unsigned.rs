//! File version 1: unsigned answers from views, without row proofs.
//!
//! Such an answer can read an on-demand view, exclude the owners whose standing views contradict
//! that view, and bound rare codes by the counts of their prefixes.

use anyhow::{Context, Result, ensure};
use serde::{Deserialize, Serialize};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::state::{RootState, ViewKind};
use vfq_core::sync::StateUpdate;
use vfq_plan::BoundPlan;
use vfq_plan::table::ResultTable;
use vfq_sql::{LiteralRules, parse_legacy_query};
use vfq_verify::answer::{
    AnswerError, AnswerSummary, Basis, CoveragePolicy, CoverageScope, ExclusionReason, MAX_SCANS,
    Participants, VerifiedAnswer, validate_request,
};
use vfq_verify::{Trust, VerifiedState};

use super::code_ranking::CodeRanking;
use super::cross_check::BoundCrossCheck;
use super::scan::{CollectedScan, check_failures};
use super::statement::{BoundStatement, check_coverage};
use super::{CrossCheck, PrefixBound, SavedViewScan};

const INVALID_PREFIX_BOUND: &str = "the prefix bound does not apply to the statement";

/// The inputs of an answer.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct UnsignedAnswer {
    /// The checkpoint and the whole registry state that it seals.
    pub state: StateUpdate,
    /// The coverage that was required.
    pub policy: CoveragePolicy,
    /// The statements.
    pub statements: Vec<UnsignedStatement>,
    /// For each statement, the scans of its prefix bound, of its plan and of its cross-checks.
    pub scans: Vec<SavedViewScan>,
}

/// A statement with the client's choices for answering it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct UnsignedStatement {
    /// The SQL text.
    pub sql: String,
    /// The views that compute the result.
    pub views: Vec<ViewId>,
    /// The standing views against which the plan's scans are checked.
    pub cross_checks: Vec<CrossCheck>,
    /// For a most-frequent-code table, what spares the plan's scans the rare codes.
    pub prefix_bound: Option<PrefixBound>,
}

struct CheckedStatement {
    /// For a prefix bound, the statement that counts the unopened prefixes.
    ranking: Option<(CodeRanking, BoundStatement)>,
    bound: BoundStatement,
    cross_checks: Vec<BoundCrossCheck>,
}

impl UnsignedAnswer {
    pub(super) fn verify(self, trust: &Trust) -> Result<VerifiedAnswer> {
        let policy = self.policy;
        validate_request(policy, self.statements.len())?;
        let state = VerifiedState::advance(trust, None, &self.state)?;
        // Otherwise the holder of a signed answer could edit it and convert it to this format.
        ensure!(
            state.catalog().format_version() == FormatVersion::V1,
            "the checkpoint is of an upgraded network, whose saved answers must be signed"
        );
        let mut statements = (self.statements.into_iter())
            .map(|statement| CheckedStatement::new(statement, &state))
            .collect::<Result<Vec<_>>>()?;
        let plans = Vec::from_iter(statements.iter().map(|statement| &statement.bound.plan));
        let mut owners = Participants::new(&state, policy.scope, &plans);
        ignore_reset_roots(&mut owners, &state, policy.scope, &plans);

        let scans = Vec::from_iter(statements.iter_mut().flat_map(CheckedStatement::list_scans));
        let (expected, actual) = (scans.len(), self.scans.len());
        ensure!(expected <= MAX_SCANS, AnswerError::TooManyScans);
        ensure!(actual == expected, AnswerError::ScanCount { expected, actual });
        scans.iter().for_each(|scan| scan.exclude_owners_without_view(&state, &mut owners));
        let mut reports = Vec::new();
        for (index, (scan, saved)) in scans.into_iter().zip(self.scans).enumerate() {
            let missing = scan.add_contributions(saved.proofs, &state, &owners)?;
            check_failures(index, &saved.failures, missing, &Vec::new())?;
            reports.extend(saved.failures);
        }
        for (owner, reason) in reports {
            owners.exclude_owner(owner, ExclusionReason::Reported(reason));
        }
        statements.iter().for_each(|statement| statement.run_cross_checks(&state, &mut owners));

        let summarize =
            |other: &CheckedStatement| other.bound.summarize(&owners, other.find_basis(&state));
        let summaries = statements.iter().map(summarize).collect();
        let summary = AnswerSummary {
            state,
            policy,
            max_unproved_share: 1.0,
            statements: summaries,
            retracting_owners: Default::default(),
        };
        check_coverage(&summary)?;
        let tables = (statements.iter().zip(&summary.statements))
            .map(|(statement, summary)| statement.compute_table(&summary.owners.included))
            .collect::<Result<_>>()?;
        Ok(VerifiedAnswer::from_legacy_results(summary, tables, Vec::new()))
    }
}

impl CheckedStatement {
    fn new(saved: UnsignedStatement, state: &VerifiedState) -> Result<Self> {
        let UnsignedStatement { sql, views, cross_checks, prefix_bound } = saved;
        let mut query =
            parse_legacy_query(&sql, state.catalog().attributes(), LiteralRules::Verbatim)?;
        let mut ranking = None;
        if let Some(PrefixBound { prefix_length, views, opened_prefixes }) = prefix_bound {
            let codes = CodeRanking::new(&query).context(INVALID_PREFIX_BOUND)?;
            let prefix_query = codes.build_prefix_query(prefix_length, &opened_prefixes);
            let prefixes = BoundStatement::for_views(&sql, &prefix_query, &views, state)?;
            query = codes.build_code_query(&opened_prefixes);
            ranking = Some((codes, prefixes));
        }
        let bound = BoundStatement::for_views(&sql, &query, &views, state)?;
        let is_valid_ranking = ranking.as_ref().is_none_or(|(_, prefixes)| {
            prefixes.plan.selected_owners == bound.plan.selected_owners
                && prefixes.scans.iter().all(|scan| is_standing(scan, state))
        });
        ensure!(is_valid_ranking, INVALID_PREFIX_BOUND);
        ensure!(cross_checks.len() <= MAX_SCANS, AnswerError::TooManyScans);
        let bind_check = |check @ CrossCheck { scan_index, view }| {
            BoundCrossCheck::new(check, &bound, state.catalog())
                .with_context(|| format!("view {view} cannot cross-check scan {scan_index}"))
        };
        let cross_checks = cross_checks.into_iter().map(bind_check).collect::<Result<_>>()?;
        Ok(Self { ranking, bound, cross_checks })
    }

    /// Iterates over the scans in the order of the file.
    fn list_scans(&mut self) -> impl Iterator<Item = &mut CollectedScan> {
        (self.ranking.iter_mut().flat_map(|(_, prefixes)| &mut prefixes.scans))
            .chain(&mut self.bound.scans)
            .chain(self.cross_checks.iter_mut().flat_map(|check| &mut check.scans))
    }

    fn list_checks(&self, scan_index: usize) -> impl Iterator<Item = &BoundCrossCheck> {
        self.cross_checks.iter().filter(move |check| check.scan_index == scan_index)
    }

    /// Excludes each owner that has all proofs of the checks of a scan, and fails one of them.
    fn run_cross_checks(&self, state: &VerifiedState, owners: &mut Participants) {
        for (index, scan) in self.bound.scans.iter().enumerate() {
            for &owner in scan.targets.keys() {
                let results = self.list_checks(index).map(|check| check.run(scan, owner, state));
                if results.collect::<Option<Vec<_>>>().is_some_and(|list| list.contains(&false)) {
                    owners.exclude_owner(owner, ExclusionReason::CrossCheckFailed);
                }
            }
        }
    }

    fn find_basis(&self, state: &VerifiedState) -> Basis {
        let bases = self.bound.scans.iter().enumerate().map(|(index, scan)| {
            match self.list_checks(index).map(|check| check.is_exact).max() {
                _ if is_standing(scan, state) => Basis::Standing,
                Some(true) => Basis::OnDemandExact,
                Some(false) => Basis::OnDemandBounded,
                None => Basis::OnDemand,
            }
        });
        bases.min().unwrap_or(Basis::Standing)
    }

    fn compute_table(&self, included: &[OwnerId]) -> Result<ResultTable> {
        let table = self.bound.evaluate(included)?.into_table();
        if let Some((ranking, prefixes)) = &self.ranking {
            let is_complete =
                ranking.is_complete(&table, &prefixes.evaluate(included)?.into_table());
            ensure!(is_complete, "a code of an unopened prefix could belong in the result");
        }
        Ok(table)
    }
}

/// Applies the rule of versions 1 and 2: a reset owner has no rows and no announced attribute.
pub(super) fn ignore_reset_roots(
    owners: &mut Participants,
    state: &VerifiedState,
    scope: CoverageScope,
    plans: &[&BoundPlan],
) {
    for record in state.owners().filter(|record| record.root_state == RootState::Reset) {
        let Some(participant) = owners.get_mut(record.id()) else { continue };
        let plans = plans.iter().filter(|plan| plan.selected_owners.contains(&record.id()));
        let mut attributes = plans.flat_map(|plan| &plan.required_attributes);
        participant.row_count = 0;
        participant.is_in_scope =
            scope == CoverageScope::All || attributes.all(|&id| record.has_attribute(id));
    }
}

fn is_standing(scan: &CollectedScan, state: &VerifiedState) -> bool {
    let record = scan.view().and_then(|view| state.catalog().get_view(view.id));
    record.is_some_and(|record| record.kind == ViewKind::Standing)
}
