//! Chooses the ranges of a [`Ranking`] from a *hint*: the count of each key at a sample of the
//! owners. No answer counts a hint, so it needs neither row proofs nor the answer's checkpoint.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::sleep;
use vfq_core::hash::hash_value;
use vfq_core::ids::OwnerId;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_plan::query::Query;
use vfq_plan::table::{Cell, ResultRow};
use vfq_plan::{Plan, Ranking, Resolution};
use vfq_sql::check_plan;
use vfq_verify::VerifiedState;
use vfq_verify::answer::{AnswerVerifier, Statement};

use super::planning::{QueryPlan, RefinedPlans};
use crate::blocking::run_blocking;
use crate::clock::measure_cpu_time;
use crate::{AnswerStats, ErrorKind, QueryError, QueryOptions, Session};

/// A range costs as much as this many bytes of cells. It takes 8 bytes in the scan and 1 in a result,
/// but coordinators pass a result on to the analyst and to every certifier.
const RANGE_COST_BYTES: u64 = 4;
/// A hint is requested only if the estimated cells cost as much as this many ranges,
const BASE_RANGE_COUNT: u64 = 256;
/// and this many for each row. Those cells of 4,000 owners take as long as a round at 100 Mbit/s.
const RANGES_PER_ROW: u64 = 3;
/// Results with a smaller estimated size are not worth the round of a hint,
const MIN_RESULT_BYTES: u64 = 128 << 10;
/// and neither are those of fewer owners, of which a sample would be a large part.
const MIN_OWNER_COUNT: usize = 16;
/// A query at a pin waits through an outage, and asks again after this delay.
const RETRY_DELAY: Duration = Duration::from_secs(1);

/// A ranking, and the counts that its next plan needs.
struct HintRequest {
    sql: String,
    query: Query,
    ranking: Ranking,
    codes: ValueSet,
    owners: Vec<OwnerId>,
}

/// The count of each key, ascending, over `owner_count` owners whose cells have `result_bytes`.
struct Hint {
    counts: Vec<(Value, u64)>,
    owner_count: u64,
    result_bytes: u64,
}

impl Session {
    /// Updates the `plans` of the rankings among `sqls`, and returns a state at which no owner had
    /// seen their hints, if it has asked for any.
    ///
    /// A ranking gets ranges if those are cheaper than all cells. For one with `undecided_codes`, it
    /// asks all owners for those codes, and divides their ranges or else removes the plan.
    pub(super) async fn plan_rankings(
        &self,
        sqls: &[&str],
        undecided_codes: &BTreeMap<String, ValueSet>,
        plans: &mut RefinedPlans,
        options: &QueryOptions,
        stats: &mut AnswerStats,
    ) -> Result<Option<VerifiedState>, QueryError> {
        let known = self.state();
        let is_ranking = |sql: &&str| find_ranking(sql, options, &known).is_some();
        let sqls = BTreeSet::from_iter(sqls.iter().copied().filter(is_ranking));
        if sqls.is_empty() {
            return Ok(None);
        }
        loop {
            match self.update_plans(&sqls, undecided_codes, plans, options, stats).await {
                Err(error) if options.pin.is_some() && error.kind() == ErrorKind::Unavailable => {
                    sleep(RETRY_DELAY).await;
                }
                result => return result,
            }
        }
    }

    async fn update_plans(
        &self,
        sqls: &BTreeSet<&str>,
        undecided_codes: &BTreeMap<String, ValueSet>,
        plans: &mut RefinedPlans,
        options: &QueryOptions,
        stats: &mut AnswerStats,
    ) -> Result<Option<VerifiedState>, QueryError> {
        let state = match &options.pin {
            Some(name) => self.get_pinned_state(name).await?,
            None => self.get_recent_state().await?,
        };
        let requests = measure_cpu_time(&mut stats.verify_cpu_time, || {
            let create_request =
                |&sql: &&str| HintRequest::new(sql, undecided_codes.get(sql), options, &state);
            Vec::from_iter(sqls.iter().filter_map(create_request))
        });
        let mut previous_plans = plans.clone();
        let (hints, first_state) = match requests.is_empty() {
            true => (Vec::new(), None),
            false => {
                let statements = requests.iter().map(HintRequest::to_statement).collect();
                let plan = QueryPlan::for_hints(statements, options, &state)?;
                let round = self.run_machine(plan, stats, &mut |_, _| ()).await?;
                let (hints, cpu_time) = run_blocking(move || {
                    let mut cpu_time = Duration::ZERO;
                    (measure_cpu_time(&mut cpu_time, || read_hints(round.verifier)), cpu_time)
                })
                .await;
                stats.verify_cpu_time += cpu_time;
                (hints, Some(round.first_state))
            }
        };
        plans.retain(|sql, _| !undecided_codes.contains_key(sql));
        for (request, hint) in requests.into_iter().zip(hints) {
            let previous = previous_plans.remove(&request.sql).map(|(_, plan)| plan);
            if let Some(plan) = request.choose_plan(&hint, previous, &state) {
                plans.insert(request.sql, (request.query, plan));
            }
        }
        Ok(first_state)
    }
}

impl HintRequest {
    /// Returns `None` if `sql` needs no hint, or has an error, which its own round reports.
    fn new(
        sql: &str,
        undecided_codes: Option<&ValueSet>,
        options: &QueryOptions,
        state: &VerifiedState,
    ) -> Option<Self> {
        let (query, ranking) = find_ranking(sql, options, state)?;
        let planned = QueryPlan::new(vec![sql.into()], RefinedPlans::new(), options.clone(), state);
        let (plan, verifier) = planned.ok()?;
        let targets = verifier.round_scans().iter().flat_map(|scan| &scan.bound().targets);
        let mut owners = Vec::from_iter(BTreeSet::from_iter(targets.map(|target| target.0)));
        let mean_result_bytes = plan.result_bytes.checked_div(owners.len() as u64)?;
        owners.retain(|owner| options.owners.as_ref().is_none_or(|owners| owners.contains(owner)));
        if undecided_codes.is_none() {
            let range_count = RANGES_PER_ROW.checked_mul(ranking.row_count as u64)?;
            if owners.len() < MIN_OWNER_COUNT
                || mean_result_bytes * (owners.len() as u64) < MIN_RESULT_BYTES
                || mean_result_bytes / RANGE_COST_BYTES
                    < range_count.checked_add(BASE_RANGE_COUNT)?
            {
                return None;
            }
            // Equal statements get equal samples, so their scans can share a round.
            let seed = hash_value("vfq/hint-sample/v1", &sql);
            owners.sort_by_cached_key(|owner| hash_value("vfq/hint-owner/v1", &(seed, owner)));
            owners.truncate(owners.len().isqrt() / 2);
        }
        let codes = undecided_codes.cloned().unwrap_or_else(ValueSet::all);
        (!owners.is_empty()).then(|| Self { sql: sql.to_owned(), query, ranking, codes, owners })
    }

    fn to_statement(&self) -> (Statement, Query) {
        let ids = self.owners.iter().map(|owner| ValueSet::single(i64::from(owner.0).into()));
        let owner_ids = ValueSet::union_all(&Vec::from_iter(ids));
        let query = self.ranking.build_hint_query(&self.query, self.codes.clone(), owner_ids);
        (Statement::new(&self.sql, Plan::OnDemand), query)
    }

    /// Returns the plan with the ranges of `hint` and of `previous`, unless all cells are cheaper.
    fn choose_plan(
        &self,
        hint: &Hint,
        previous: Option<Plan>,
        state: &VerifiedState,
    ) -> Option<Plan> {
        let mut boundaries = self.ranking.choose_boundaries(&hint.counts, hint.owner_count)?;
        if let Some([Resolution::CodeRanges(others)]) =
            previous.as_ref().and_then(Plan::get_resolutions)
        {
            boundaries.extend(others.iter().cloned());
        } else if boundaries.len() as u64 * RANGE_COST_BYTES * hint.owner_count > hint.result_bytes
        {
            return None;
        }
        let plan = Plan::Refined(vec![Resolution::CodeRanges(boundaries)]);
        Some(check_plan(&self.query, plan, state).ok()?.plan)
    }
}

fn find_ranking(
    sql: &str,
    options: &QueryOptions,
    state: &VerifiedState,
) -> Option<(Query, Ranking)> {
    let schema = state.catalog().attributes();
    let query = options.dialect.parse_query(sql, schema).ok()?;
    let ranking = Ranking::find(&query, schema)?;
    Some((query, ranking))
}

/// Returns the hint of each statement, or none if no owner has answered one of them.
fn read_hints(verifier: AnswerVerifier) -> Vec<Hint> {
    let Ok(answer) = verifier.finish() else { return Vec::new() };
    let read_row = |row: &ResultRow| match &row.cells[..] {
        [Cell::Text(key), Cell::Integer(count)] => (key.as_str().into(), *count as u64),
        [_, Cell::Integer(count)] => (Value::Null, *count as u64),
        _ => unreachable!("a hint has a key and a count"),
    };
    let statements = answer.statements().iter().zip(&answer.summary().statements);
    let hints = statements.zip(answer.tables()).map(|((statement, summary), table)| {
        let results = statement.round_scans().iter().flat_map(|scan| &scan.cells().proofs);
        Hint {
            counts: table.rows.iter().map(read_row).collect(),
            owner_count: summary.owners.included.len() as u64,
            result_bytes: results.map(|(_, cells)| cells.len() as u64).sum(),
        }
    });
    hints.collect()
}
