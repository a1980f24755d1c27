//! Plans statements at one state.

use std::collections::BTreeMap;

use vfq_plan::Plan;
use vfq_plan::query::Query;
use vfq_sql::{Dialect, MAX_ANSWER_BYTES, PlanningError, check_plan};
use vfq_verify::VerifiedState;
use vfq_verify::answer::{AnswerError, Statement};

use crate::QueryError;

/// The plan of each statement, by its text, whose first histograms were too coarse. It is valid
/// only while the statement resolves to the same query.
pub(super) type RefinedPlans = BTreeMap<String, (Query, Plan)>;

/// Returns each of `sqls` with its plan, and the query that it resolves to in `state`.
pub(super) fn plan_statements(
    sqls: &[&str],
    dialect: Dialect,
    refined_plans: &RefinedPlans,
    state: &VerifiedState,
) -> Result<Vec<(Statement, Query)>, QueryError> {
    let (mut statements, mut estimated_bytes) = (Vec::new(), 0);
    for &sql in sqls {
        let parsed = parse_statement(sql, dialect, state)?;
        let refined = refined_plans.get(sql).filter(|(query, _)| *query == parsed);
        let plan = refined.map_or(Plan::OnDemand, |(_, plan)| plan.clone());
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
