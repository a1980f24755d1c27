//! Plans statements at one state.

use vfq_core::plan::Plan;
use vfq_core::query::Query;
use vfq_core::state::ViewKind;
use vfq_sql::{MAX_ANSWER_BYTES, Outcome, PlanOptions, PlanningError, parse_query, plan_query};
use vfq_verify::VerifiedState;
use vfq_verify::answer::Statement;

use super::QueryOptions;
use crate::QueryError;

/// Statements with their plans.
#[derive(Clone, Default)]
pub(super) struct PlannedQuery {
    pub statements: Vec<(Statement, Query)>,
    /// The estimated size of all tree proofs.
    pub estimated_bytes: u64,
}

pub(super) fn plan_statements(
    sqls: &[&str],
    state: &VerifiedState,
    options: &QueryOptions,
) -> Result<PlannedQuery, QueryError> {
    let QueryOptions { min_coverage, standing_only, .. } = *options;
    let options =
        PlanOptions { min_coverage, standing_only, accept_incomplete_views: standing_only };
    let is_standing =
        |&id: &_| state.catalog().get_view(id).is_some_and(|view| view.kind != ViewKind::OnDemand);
    let mut query = PlannedQuery::default();
    for &sql in sqls {
        let parsed = parse_query(sql, state.catalog().attributes())
            .map_err(|error| QueryError::Sql { sql: sql.to_owned(), error })?;
        let planned = plan_query(&parsed, state, &options)?;
        let plan = match planned.outcome {
            Outcome::Ready(plan) if plan.views().iter().all(is_standing) => {
                query.estimated_bytes += planned.estimated_bytes;
                plan
            }
            _ => Plan::OnDemand,
        };
        query.statements.push((Statement::new(sql, plan), parsed));
    }
    if query.estimated_bytes > MAX_ANSWER_BYTES {
        return Err(PlanningError::TooLarge { estimated_bytes: query.estimated_bytes }.into());
    }
    Ok(query)
}
