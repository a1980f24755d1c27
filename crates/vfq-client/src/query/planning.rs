//! Plans statements at one state.

use std::collections::BTreeMap;

use vfq_plan::Plan;
use vfq_plan::query::Query;
use vfq_sql::{
    MAX_ANSWER_BYTES, PlanOptions, PlanningError, check_on_demand_plan, parse_query, plan_query,
};
use vfq_verify::VerifiedState;
use vfq_verify::answer::{AnswerError, Statement};

use super::QueryOptions;
use crate::QueryError;

/// The plan of each statement, by its text, whose first histograms were too coarse or whose views
/// would have excluded an owner. It is valid only while the statement resolves to the same query.
pub(super) type RefinedPlans = BTreeMap<String, (Query, Plan)>;

/// Statements with their plans.
#[derive(Clone, Default)]
pub(super) struct PlannedQuery {
    pub statements: Vec<(Statement, Query)>,
    /// The estimated size of all tree proofs.
    pub estimated_bytes: u64,
}

/// Replaces the plans of the `statements` that read views with rounds.
pub(super) fn replace_view_plans(statements: Vec<(Statement, Query)>, plans: &mut RefinedPlans) {
    let standing = statements.into_iter().filter(|(statement, _)| !statement.plan.is_on_demand());
    plans.extend(standing.map(|(statement, query)| (statement.sql, (query, Plan::OnDemand))));
}

pub(super) fn plan_statements(
    sqls: &[&str],
    refined_plans: &RefinedPlans,
    state: &VerifiedState,
    options: &QueryOptions,
) -> Result<PlannedQuery, QueryError> {
    let options = PlanOptions { standing_only: options.standing_only };
    let (mut query, mut estimated_bytes) = (PlannedQuery::default(), 0);
    for &sql in sqls {
        let parsed = parse_statement(sql, state)?;
        let planned = match refined_plans.get(sql).filter(|(query, _)| *query == parsed) {
            Some((_, plan)) => check_on_demand_plan(&parsed, plan.clone(), state)?,
            None => plan_query(&parsed, state, &options)?,
        };
        estimated_bytes += planned.estimated_bytes;
        if !planned.plan.is_on_demand() {
            query.estimated_bytes += planned.estimated_bytes;
        }
        query.statements.push((Statement::new(sql, planned.plan), parsed));
    }
    if estimated_bytes > MAX_ANSWER_BYTES {
        return Err(PlanningError::TooLarge { estimated_bytes }.into());
    }
    Ok(query)
}

/// Parses `sql` with the attribute names of `state`. Fails if it selects only revoked owners, whose
/// records would count as 0 at full coverage.
pub(super) fn parse_statement(sql: &str, state: &VerifiedState) -> Result<Query, QueryError> {
    let query = parse_query(sql, state.catalog().attributes())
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
