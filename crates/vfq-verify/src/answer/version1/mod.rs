//! Verification of answers that were saved in format version 1.
//!
//! Such an answer has no row proofs. It can read an on-demand view, exclude the owners whose
//! standing views contradict that view, and bound rare codes by the counts of their prefixes.

mod code_ranking;
mod comparison;
mod cross_check;

use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::{OwnerId, ViewId};
use vfq_core::state::ViewKind;
use vfq_plan::query::Query;
use vfq_plan::{BoundScan, Plan};

use self::code_ranking::CodeRanking;
pub use self::code_ranking::PrefixBound;
use self::comparison::list_contradicting_owners;
use self::cross_check::BoundCrossCheck;
pub use self::cross_check::CrossCheck;
use super::bound_statement::{BoundStatement, ScanList};
use super::{
    AnswerError, AnswerVerifier, Basis, CoveragePolicy, ExclusionReason, ScanContributions,
    ScanProofs, Statement, VerifiedAnswer, validate_request,
};
use crate::VerifiedState;

/// A statement with the client's choices for answering it.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavedStatement {
    /// The SQL text.
    pub sql: String,
    /// The views that compute the result.
    pub views: Vec<ViewId>,
    /// The standing views against which the plan's scans are checked.
    pub cross_checks: Vec<CrossCheck>,
    /// For a most-frequent-code table, what spares the plan's scans the rare codes.
    pub prefix_bound: Option<PrefixBound>,
}

/// The reason that an answer of format version 1 is rejected.
#[derive(Debug, Clone, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum Error {
    #[error(transparent)]
    Answer(#[from] AnswerError),
    #[error("the checkpoint is of an upgraded network, whose saved answers must be signed")]
    UpgradedNetwork,
    #[error("view {} cannot cross-check scan {}", .0.view, .0.scan_index)]
    InvalidCrossCheck(CrossCheck),
    #[error("the prefix bound does not apply to the statement")]
    InvalidPrefixBound,
    #[error("a code of an unopened prefix could belong in the result")]
    IncompleteRanking,
}

/// The checks of one statement, beyond those of every answer.
struct Checks {
    /// The indexes of the plan's scans among those of the answer.
    scan_range: Range<usize>,
    /// For each scan of the plan, its cross-checks with the indexes of their scans.
    cross_checks: Vec<Vec<(BoundCrossCheck, Range<usize>)>>,
    /// For a prefix bound, the statement that counts the unopened prefixes.
    ranking: Option<(CodeRanking, BoundStatement)>,
}

/// Verifies `contributions` to `statements`, each with the query that the caller has parsed.
pub fn verify_answer(
    state: &VerifiedState,
    policy: CoveragePolicy,
    statements: Vec<(SavedStatement, Query)>,
    contributions: Vec<ScanContributions>,
) -> Result<VerifiedAnswer, Error> {
    // Otherwise the holder of a signed answer could edit it and convert it to this format.
    if state.catalog().format_version() != FormatVersion::V1 {
        return Err(Error::UpgradedNetwork);
    }
    validate_request(policy, statements.len())?;
    let mut scans = ScanList::default();
    let (statements, checks): (Vec<_>, Vec<_>) = (statements.into_iter())
        .map(|(statement, query)| bind_statement(statement, query, state, &mut scans))
        .collect::<Result<_, _>>()?;
    let mut verifier = AnswerVerifier::with_scans(state, policy, statements, scans)?;
    verifier.ignore_reset_roots();
    verifier.add_saved_contributions(contributions)?;
    let mut bases = Vec::new();
    for checks in &checks {
        bases.push(checks.find_basis(verifier.scans(), state));
        for owner in checks.list_failed_owners(verifier.scans()) {
            verifier.exclude_owner(owner, ExclusionReason::CrossCheckFailed);
        }
    }
    let build_prefix_table = |checks: &Checks| {
        checks
            .ranking
            .as_ref()
            .map(|(_, prefixes)| verifier.compute_view_table(prefixes))
            .transpose()
    };
    let prefix_tables: Vec<_> = checks.iter().map(build_prefix_table).collect::<Result<_, _>>()?;

    let mut answer = verifier.finish()?;
    for ((checks, prefixes), table) in checks.iter().zip(&prefix_tables).zip(answer.tables()) {
        if let (Some((ranking, _)), Some(prefixes)) = (&checks.ranking, prefixes)
            && !ranking.is_complete(table, prefixes)
        {
            return Err(Error::IncompleteRanking);
        }
    }
    for (summary, basis) in answer.summary.statements.iter_mut().zip(bases) {
        summary.basis = basis;
    }
    Ok(answer)
}

/// Appends the scans of the prefix bound, of the plan and of the cross-checks, in that order.
fn bind_statement(
    SavedStatement { sql, views, cross_checks, prefix_bound }: SavedStatement,
    mut query: Query,
    state: &VerifiedState,
    scans: &mut ScanList,
) -> Result<(BoundStatement, Checks), Error> {
    let mut bind_query = |query: &Query, views| {
        BoundStatement::new(Statement::new(&sql, Plan::Views(views)), query, state, scans)
    };
    let mut ranking = None;
    if let Some(PrefixBound { prefix_length, views, opened_prefixes }) = prefix_bound {
        let codes = CodeRanking::new(&query).ok_or(Error::InvalidPrefixBound)?;
        let prefixes =
            bind_query(&codes.build_prefix_query(prefix_length, &opened_prefixes), views)?;
        query = codes.build_code_query(&opened_prefixes);
        ranking = Some((codes, prefixes));
    }
    let statement = bind_query(&query, views)?;
    if ranking.as_ref().is_some_and(|(_, BoundStatement { plan, .. })| {
        plan.selected_owners != statement.plan.selected_owners
            || !plan.view_scans.iter().all(|scan| is_standing(scan, state))
    }) {
        return Err(Error::InvalidPrefixBound);
    }

    let scan_range = statement.view_scan_range.clone();
    let mut checks =
        Checks { cross_checks: vec![Vec::new(); scan_range.len()], scan_range, ranking };
    for check in cross_checks {
        let bound = BoundCrossCheck::new(check, &statement.plan, state.catalog())
            .ok_or(Error::InvalidCrossCheck(check))?;
        let range = scans.append_view_scans(bound.scans.iter().map(|scan| BoundScan {
            view: bound.standing_view.clone(),
            scan: scan.clone(),
            targets: statement.plan.view_scans[check.scan_index].targets.clone(),
        }))?;
        checks.cross_checks[check.scan_index].push((bound, range));
    }
    Ok((statement, checks))
}

impl Checks {
    fn list_failed_owners(&self, scans: &[ScanProofs]) -> Vec<OwnerId> {
        let checked = scans[self.scan_range.clone()].iter().zip(&self.cross_checks);
        (checked.filter(|(_, checks)| !checks.is_empty()))
            .flat_map(|(checked, checks)| {
                let checks = checks.iter().map(|(bound, range)| (bound, &scans[range.clone()]));
                list_contradicting_owners(checked, &Vec::from_iter(checks))
            })
            .collect()
    }

    fn find_basis(&self, scans: &[ScanProofs], state: &VerifiedState) -> Basis {
        let checked = scans[self.scan_range.clone()].iter().zip(&self.cross_checks);
        let bases = checked.map(|(scan, checks)| {
            match checks.iter().map(|(bound, _)| bound.is_exact).max() {
                _ if is_standing(scan.bound(), state) => Basis::Standing,
                Some(true) => Basis::OnDemandExact,
                Some(false) => Basis::OnDemandBounded,
                None => Basis::OnDemand,
            }
        });
        bases.min().unwrap_or(Basis::Standing)
    }
}

fn is_standing(scan: &BoundScan, state: &VerifiedState) -> bool {
    state.catalog().get_view(scan.view.id).is_some_and(|record| record.kind == ViewKind::Standing)
}
