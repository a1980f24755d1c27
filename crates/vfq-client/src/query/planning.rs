//! Plans statements at one state, and derives what they ask of a round.

use std::collections::BTreeMap;
use std::time::Duration;

use bytes::Bytes;
use vfq_catalog::scan_cost::estimate_scan_cost;
use vfq_core::encoding::encode;
use vfq_core::format_version::FormatVersion;
use vfq_core::hash::Hash;
use vfq_core::ids::PinId;
use vfq_core::owner_set::OwnerSet;
use vfq_core::state::OwnerStatus;
use vfq_plan::query::Query;
use vfq_plan::{BoundRowScan, Plan, Resolution};
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_sql::{Dialect, MAX_ANSWER_BYTES, PlanningError, check_plan};
use vfq_verify::VerifiedState;
use vfq_verify::answer::{AnswerError, AnswerVerifier, Statement};

use super::size_limits::check_round_request_size;
use crate::{QueryError, QueryOptions};

/// The tag and the length that accompany an owner's cells.
const RESULT_OVERHEAD_BYTES: u64 = 10;

/// The plan of each statement, by its text, whose first histograms were too coarse or which ranks
/// ranges of codes. It is valid only while the statement resolves to the same query.
pub type RefinedPlans = BTreeMap<String, (Query, Plan)>;

/// The statements of one query, planned at one state.
#[derive(Clone)]
pub struct QueryPlan {
    /// Empty if the statements are hints, whose queries have no text.
    sqls: Vec<String>,
    refined_plans: RefinedPlans,
    pub(super) options: QueryOptions,
    statements: Vec<(Statement, Query)>,
    /// Each distinct scan with the owners to ask.
    pub(super) scans: Vec<(Bytes, OwnerSet)>,
    /// The estimated size of all results.
    pub(super) result_bytes: u64,
    /// The state of the query's pin, and the owners to ask in this round for each of the verifier's scans.
    pinned: Option<(VerifiedState, Vec<OwnerSet>)>,
    /// At a pin, the time for which the round's timers stand still while a frame is arriving.
    pub(super) extra_transfer_time: Duration,
}

impl QueryPlan {
    /// Plans `sqls` at `state`. Also returns the verifier for that state, which is complete if the
    /// plan asks no owner.
    pub fn new(
        sqls: Vec<String>,
        mut refined_plans: RefinedPlans,
        options: QueryOptions,
        state: &VerifiedState,
    ) -> Result<(Self, AnswerVerifier), QueryError> {
        require_current_format(state)?;
        let statements = plan_statements(&sqls, &options, &refined_plans, state)?;
        let planned = Self::from_statements(statements, options.clone(), state);
        // The ranges of a ranking enlarge each of its scans, and must not make a request too large.
        let has_ranges = |_: &String, (_, plan): &mut (Query, Plan)| {
            matches!(plan.get_resolutions(), Some([Resolution::CodeRanges(_)]))
        };
        if matches!(planned, Err(QueryError::SizeLimit(_)))
            && refined_plans.extract_if(.., has_ranges).count() > 0
        {
            return Self::new(sqls, refined_plans, options, state);
        }
        let (plan, verifier) = planned?;
        Ok((Self { sqls, refined_plans, ..plan }, verifier))
    }

    /// Plans the hints of a query with `options`. The owners that answer suffice.
    pub(super) fn for_hints(
        statements: Vec<(Statement, Query)>,
        options: &QueryOptions,
        state: &VerifiedState,
    ) -> Result<Self, QueryError> {
        let options = QueryOptions { min_coverage: 0.0, ..options.clone() };
        Ok(Self::from_statements(statements, options, state)?.0)
    }

    fn from_statements(
        statements: Vec<(Statement, Query)>,
        options: QueryOptions,
        state: &VerifiedState,
    ) -> Result<(Self, AnswerVerifier), QueryError> {
        let (sqls, refined_plans) = Default::default();
        let verifier = AnswerVerifier::new(state, options.get_policy(), statements.clone())
            .map_err(QueryError::InvalidRequest)?;
        let count_targets = |index: usize| verifier.round_scans()[index].bound().targets.len();
        let result_bytes = estimate_result_bytes(&verifier, state, count_targets);
        let scans = list_scans(&verifier, state);
        check_round_request_size(&scans)?;
        let all_owners = || vec![OwnerSet::all(); verifier.round_scans().len()];
        let plan = Self {
            pinned: state.get_pin().map(|_| (state.clone(), all_owners())),
            extra_transfer_time: Duration::ZERO,
            sqls,
            refined_plans,
            options,
            statements,
            scans,
            result_bytes,
        };
        Ok((plan, verifier))
    }

    /// Returns the plan of a round at the pin that asks only the `owners` of each scan's digest.
    pub(super) fn restrict_owners(
        &self,
        verifier: &AnswerVerifier,
        owners: &BTreeMap<Hash, OwnerSet>,
    ) -> Self {
        let (state, _) = self.pinned.clone().expect("only a query at a pin has several parts");
        let (mut scans, mut asked_by_index) = (BTreeMap::new(), Vec::new());
        for results in verifier.round_scans() {
            let asked = owners.get(&results.digest());
            scans.extend(asked.map(|it| (Bytes::from(encode(&results.bound().scan)), it.clone())));
            asked_by_index.push(asked.cloned().unwrap_or_default());
        }
        let result_bytes =
            estimate_result_bytes(verifier, &state, |index| asked_by_index[index].len());
        let (scans, pinned) = (scans.into_iter().collect(), Some((state, asked_by_index)));
        Self { scans, result_bytes, pinned, ..self.clone() }
    }

    /// Returns the pin that requests name.
    pub(super) fn get_pin(&self) -> Option<PinId> {
        Some(self.pinned.as_ref()?.0.get_pin()?.0.id())
    }

    /// Plans the same statements at another state.
    pub(super) fn replan(
        &self,
        state: &VerifiedState,
    ) -> Result<(Self, AnswerVerifier), QueryError> {
        if self.sqls.is_empty() {
            return Self::from_statements(self.statements.clone(), self.options.clone(), state);
        }
        Self::new(self.sqls.clone(), self.refined_plans.clone(), self.options.clone(), state)
    }

    /// Returns the verifier for the `state` of a round. Returns `None` if the scans do not suffice
    /// there, because attributes or owners have changed.
    pub(super) fn bind(&self, state: &VerifiedState) -> Option<AnswerVerifier> {
        if let Some((state, owners)) = &self.pinned {
            let verifier =
                AnswerVerifier::new(state, self.options.get_policy(), self.statements.clone());
            let mut verifier = verifier.expect("the plan was made at this state");
            verifier.restrict_targets(|index| &owners[index]);
            return Some(verifier);
        }
        let has_same_queries = self.sqls.iter().zip(&self.statements).all(|(sql, (_, query))| {
            parse_statement(sql, self.options.dialect, state).is_ok_and(|parsed| parsed == *query)
        });
        let verifier =
            AnswerVerifier::new(state, self.options.get_policy(), self.statements.clone()).ok()?;
        let has_requested_all = verifier.round_scans().iter().all(|results| {
            let BoundRowScan { scan, targets, .. } = results.bound();
            let encoded = encode(scan);
            self.scans.iter().any(|(requested, owners)| {
                *requested == encoded
                    && (owners.is_all() || targets.iter().all(|target| owners.contains(target.0)))
            })
        });
        (has_same_queries && has_requested_all).then_some(verifier)
    }
}

/// Fails unless the network of `state` has the format that this program queries.
/// A pin may be older than the upgrade.
pub(crate) fn require_current_format(state: &VerifiedState) -> Result<(), QueryError> {
    match state.current_catalog().format_version() {
        FormatVersion::CURRENT => Ok(()),
        version => Err(QueryError::NotUpgraded(version)),
    }
}

/// Returns each of `sqls` with its plan, and the query that it resolves to in `state`.
fn plan_statements(
    sqls: &[String],
    options: &QueryOptions,
    refined_plans: &RefinedPlans,
    state: &VerifiedState,
) -> Result<Vec<(Statement, Query)>, QueryError> {
    let (mut statements, mut estimated_bytes) = (Vec::new(), 0);
    for sql in sqls {
        let parsed = parse_statement(sql, options.dialect, state)?;
        let refined = refined_plans.get(sql).filter(|(query, _)| *query == parsed);
        let mut plan = refined.map_or(Plan::OnDemand, |(_, plan)| plan.clone());
        if options.is_masked {
            plan = plan.with_masking_scans(&parsed, state.catalog().attributes());
        }
        let planned = check_plan(&parsed, plan, state)?;
        estimated_bytes += planned.estimated_bytes;
        statements.push((Statement::new(sql, planned.plan), parsed));
    }
    if estimated_bytes > MAX_ANSWER_BYTES {
        return Err(PlanningError::TooLarge { estimated_bytes }.into());
    }
    Ok(statements)
}

/// Parses `sql` with the attribute names of `state`. Fails if it selects only revoked owners, whose
/// records would count as 0 at full coverage.
pub(super) fn parse_statement(
    sql: &str,
    dialect: Dialect,
    state: &VerifiedState,
) -> Result<Query, QueryError> {
    let query = dialect
        .parse_query(sql, state.catalog().attributes())
        .map_err(|error| QueryError::Sql { sql: sql.to_owned(), error })?;
    let selected = state.list_owner_values().filter(|&owner| {
        query.owner_filter.evaluate(&|column, set| set.contains(&column.get_value(owner)))
    });
    if selected.clone().all(|owner| owner.is_revoked)
        && let Some(owner) = selected.clone().next()
    {
        return Err(QueryError::InvalidRequest(AnswerError::OnlyRevokedOwners(owner.id)));
    }
    drop(selected);
    Ok(query)
}

/// A round holds a scan once, so statements that share one ask the union of their owners.
fn list_scans(verifier: &AnswerVerifier, state: &VerifiedState) -> Vec<(Bytes, OwnerSet)> {
    let active_count = list_active_row_counts(state).count();
    let mut scans = BTreeMap::<Bytes, OwnerSet>::new();
    for results in verifier.round_scans() {
        let BoundRowScan { scan, targets, .. } = results.bound();
        let owners = match targets.len() == active_count {
            true => OwnerSet::all(),
            false => targets.iter().map(|&(owner, _)| owner).collect(),
        };
        let requested = scans.entry(encode(scan).into()).or_default();
        *requested = requested.union(&owners);
    }
    scans.into_iter().collect()
}

/// `count_owners` returns the number of owners to ask for the index of a scan of `verifier`.
fn estimate_result_bytes(
    verifier: &AnswerVerifier,
    state: &VerifiedState,
    count_owners: impl Fn(usize) -> usize,
) -> u64 {
    let row_counts = list_active_row_counts(state);
    let row_count = row_counts.clone().sum::<u64>() / row_counts.count().max(1) as u64;
    let sizes = verifier.round_scans().iter().enumerate().map(|(index, results)| {
        let scan = &results.bound().scan;
        let cell_bytes =
            estimate_scan_cost(scan, state.catalog().attributes(), row_count).result_bytes;
        count_owners(index) as u64
            * (cell_bytes.min(MAX_PROOF_BYTES as u64) + RESULT_OVERHEAD_BYTES)
    });
    sizes.sum()
}

fn list_active_row_counts(state: &VerifiedState) -> impl Iterator<Item = u64> + Clone {
    let owners = state.owner_summaries().iter();
    owners.filter(|owner| owner.status == OwnerStatus::Active).map(|owner| owner.row_count)
}
