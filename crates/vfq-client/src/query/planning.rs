//! Plans statements at a recent state, first obtaining any on-demand views that they need.

use std::time::Duration;

use tokio::time::{Instant, sleep};
use vfq_core::entry::Action;
use vfq_core::query::Query;
use vfq_core::state::{ViewKind, ViewRecord};
use vfq_sql::{
    MAX_ANSWER_BYTES, Outcome, PlanOptions, PlanningError, ViewRequest, parse_query, plan_query,
};
use vfq_verify::VerifiedState;
use vfq_verify::answer::Statement;

use super::view_wait::{ViewWait, poll_state};
use super::{Progress, QueryOptions};
use crate::synchronizer::Snapshot;
use crate::{AnswerStats, QueryError, Session};

/// The least delay before a refused declaration is submitted again.
const MIN_RETRY_DELAY: Duration = Duration::from_millis(200);

/// Statements that can run at `snapshot`.
pub(super) struct PlannedQuery {
    pub snapshot: Snapshot,
    pub statements: Vec<(Statement, Query)>,
    pub estimated_bytes: u64,
}

/// The planner's output for all statements at one state.
#[derive(Default)]
struct Draft {
    queries: Vec<Query>,
    /// The statements that can run. That is all of them if `required_views` is empty.
    statements: Vec<Statement>,
    estimated_bytes: u64,
    required_views: Vec<ViewRequest>,
    views_to_learn: Vec<ViewRequest>,
    views_to_learn_if_recurring: Vec<ViewRequest>,
}

pub(super) async fn plan_statements(
    session: &Session,
    sqls: &[&str],
    options: &QueryOptions,
    stats: &mut AnswerStats,
) -> Result<PlannedQuery, QueryError> {
    let start = Instant::now();
    let QueryOptions { min_coverage, standing_only, .. } = *options;
    let mut plan_options =
        PlanOptions { min_coverage, standing_only, accept_incomplete_views: false };
    let mut snapshot = session.get_recent_snapshot().await?;
    let mut wait = ViewWait::default();
    let draft = loop {
        let state = &snapshot.state;
        let draft = Draft::new(sqls, state, &plan_options)?;
        let is_ready = draft.required_views.is_empty();
        let mut required = draft.required_views.iter();
        snapshot = if let Some(request) =
            required.find(|request| state.catalog().find_view(&request.definition).is_none())
        {
            declare_view(session, request, options, start).await?;
            plan_options.accept_incomplete_views = false;
            session.get_recent_snapshot().await?
        } else if is_ready && plan_options.accept_incomplete_views {
            break draft;
        } else {
            let views = draft.list_on_demand_views(state);
            if !wait.is_worthwhile(session, state, &views, &draft.queries, is_ready, options).await
            {
                if is_ready {
                    break draft;
                }
                if !std::mem::replace(&mut plan_options.accept_incomplete_views, true) {
                    continue;
                }
            }
            poll_state(session, &snapshot).await?
        };
        stats.waited_for_view = true;
    };

    draft.maintain_views(session, &snapshot.state);
    let statements = draft.statements.into_iter().zip(draft.queries).collect();
    Ok(PlannedQuery { snapshot, statements, estimated_bytes: draft.estimated_bytes })
}

impl Draft {
    fn new(
        sqls: &[&str],
        state: &VerifiedState,
        options: &PlanOptions,
    ) -> Result<Self, QueryError> {
        let mut draft = Self::default();
        for &sql in sqls {
            let query = parse_query(sql, state.catalog().attributes())
                .map_err(|error| QueryError::Sql { sql: sql.to_owned(), error })?;
            let planned = plan_query(&query, state, options)?;
            match planned.outcome {
                Outcome::Ready(plan) => draft.statements.push(Statement::new(sql, plan)),
                Outcome::NeedsViews(requests) => draft.required_views.extend(requests),
            }
            draft.estimated_bytes += planned.estimated_bytes;
            draft.views_to_learn.extend(planned.views_to_learn);
            draft.views_to_learn_if_recurring.extend(planned.views_to_learn_if_recurring);
            draft.queries.push(query);
        }
        if draft.estimated_bytes > MAX_ANSWER_BYTES {
            let estimated_bytes = draft.estimated_bytes;
            return Err(PlanningError::TooLarge { estimated_bytes }.into());
        }
        Ok(draft)
    }

    /// Returns the on-demand views that the statements use, and the declared views that they await.
    fn list_on_demand_views<'a>(&self, state: &'a VerifiedState) -> Vec<&'a ViewRecord> {
        let catalog = state.catalog();
        let used = self.statements.iter().flat_map(|statement| statement.plan.views());
        let required = self.required_views.iter().map(|other| catalog.find_view(&other.definition));
        let used = used
            .filter_map(|&id| catalog.get_view(id))
            .filter(|view| view.kind == ViewKind::OnDemand);
        let mut records: Vec<_> = used.chain(required.flatten()).collect();
        records.sort_by_key(|record| record.view.id);
        records.dedup_by_key(|record| record.view.id);
        records
    }

    /// Renews the views in use, and declares those that would serve later queries better.
    fn maintain_views(&self, session: &Session, state: &VerifiedState) {
        let catalog = state.catalog();
        for id in self.list_on_demand_views(state).into_iter().map(|record| record.view.id) {
            if catalog.needs_renewal(id) {
                session.submit_in_background(Action::RenewView(id), catalog);
            }
        }
        let usage = session.view_usage();
        let recurring = self
            .views_to_learn_if_recurring
            .iter()
            .filter(|request| usage.record_occurrence(&request.definition, catalog));
        for request in self.views_to_learn.iter().chain(recurring) {
            if usage.admit_learning(&request.definition, catalog) {
                session.submit_in_background(request.clone().into(), catalog);
            }
        }
    }
}

/// Declares a view, and waits for the quota if it recovers within the query's timeout.
async fn declare_view(
    session: &Session,
    request: &ViewRequest,
    options: &QueryOptions,
    query_start: Instant,
) -> Result<(), QueryError> {
    loop {
        let result = session.submit_action(request.clone().into()).await;
        let Err(QueryError::Rejected(rejection)) = &result else { return result.map(drop) };
        match rejection.retry_after_ms().map(Duration::from_millis) {
            Some(delay) if delay < options.timeout.saturating_sub(query_start.elapsed()) => {
                options.report_progress(Progress::Queued { delay });
                sleep(delay.max(MIN_RETRY_DELAY)).await;
            }
            _ => return result.map(drop),
        }
    }
}
