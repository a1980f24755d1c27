//! Runs a query: plans it, fetches its contributions in a new round, adds the row proofs that it
//! needs, and accepts it if the round's checkpoint is still fresh.

mod backlog;
mod concurrency;
mod driver;
mod forecast;
pub mod machine;
mod options;
mod pinned;
mod planning;
mod ranking;
mod scan_windows;
mod size_limits;
mod stored_results;
mod subscriptions;

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, timeout_at};
use vfq_plan::{EvaluationError, Plan};
use vfq_verify::answer::{AnswerError, validate_request};

pub(crate) use self::concurrency::ConcurrencyLimit;
use self::driver::{Contributions, RoundCallback};
pub use self::machine::MAX_CHECKPOINT_AGE;
pub use self::options::{DEFAULT_MAX_UNPROVED_SHARE, Progress, ProgressCallback, QueryOptions};
pub(crate) use self::pinned::{PendingOwners, PinnedStates};
pub(crate) use self::planning::QueryPlan;
pub(crate) use self::planning::require_current_format;
use self::planning::{RefinedPlans, parse_statement};
use self::size_limits::check_result_time;
pub(crate) use self::stored_results::StoredResults;
pub(crate) use self::subscriptions::Subscriptions;
use crate::blocking::run_blocking;
use crate::clock::measure_cpu_time;
use crate::row_proofs::RowProofs;
use crate::{Answer, AnswerStats, PinError, QueryError, Session};

/// Only this many refinements can remove boundaries, so that a search ends even while rows change.
const MAX_PRUNING_REFINEMENTS: usize = 12;
/// The time that is left for an accepted answer to reach its user.
const DELIVERY_TIME: Duration = Duration::from_millis(500);

impl Session {
    /// Returns the verified answer to one SQL statement.
    pub async fn query(&self, sql: &str, options: &QueryOptions) -> Result<Answer, QueryError> {
        self.query_group(&[sql], options).await
    }

    /// Answers `statements` at one checkpoint. An owner that is excluded from one of them is
    /// excluded from all, so a numerator matches its denominator.
    pub async fn query_group(
        &self,
        statements: &[&str],
        options: &QueryOptions,
    ) -> Result<Answer, QueryError> {
        self.resume_query(statements, options, None).await
    }

    /// Like [`Self::query_group`]. With `stored`, a query at a pin asks only for the results that it
    /// lacks, and adds them. Its timeout then counts from the session's last progress at a pin.
    pub(crate) async fn resume_query(
        &self,
        statements: &[&str],
        options: &QueryOptions,
        stored: Option<&Mutex<StoredResults>>,
    ) -> Result<Answer, QueryError> {
        self.require_analyst()?;
        validate_request(options.get_policy(), statements.len())
            .map_err(QueryError::InvalidRequest)?;
        if options.owners.is_some() && options.pin.is_none() {
            return Err(PinError::OwnersWithoutPin.into());
        }
        let _token = self.concurrency_limit().register_query();
        let last_progress = Mutex::default();
        let mut row_proofs = RowProofs::new(self, options, &last_progress);
        let result = {
            let mut query =
                std::pin::pin!(self.run_query(statements, options, stored, &mut row_proofs));
            let mut start = Instant::now();
            loop {
                if let Ok(result) = timeout_at(start + options.timeout, &mut query).await {
                    break Ok(result);
                }
                match self.pinned_states().get_progress_time() {
                    Some(time) if stored.is_some() && time > start => start = time,
                    _ => break Err(options.build_timeout_error(&last_progress)),
                }
            }
        };
        let result = result.map_err(|error| row_proofs.name_pending_owners(error)).flatten();
        if result.is_err() {
            row_proofs.finish_reports().await;
        }
        result
    }

    /// Repeats the attempt, in a new round, if its row proofs cannot be completed at its checkpoint,
    /// a pin's owners have changed, a statement needs a finer plan, or the checkpoint has
    /// expired. The caller's timeout bounds the loop.
    async fn run_query(
        &self,
        sqls: &[&str],
        options: &QueryOptions,
        stored: Option<&Mutex<StoredResults>>,
        row_proofs: &mut RowProofs<'_>,
    ) -> Result<Answer, QueryError> {
        let (start, synchronizer) = (Instant::now(), self.synchronizer());
        let (mut stats, mut refined_plans) = (AnswerStats::default(), RefinedPlans::new());
        let mut refinement_counts = BTreeMap::<String, usize>::new();
        let mut earliest_state = self
            .plan_rankings(sqls, &BTreeMap::new(), &mut refined_plans, options, &mut stats)
            .await?;
        loop {
            let (plans, pending) = (&refined_plans, &row_proofs.pending_owners);
            let contributions = match options.pin.as_deref().map(|name| (name, pending, stored)) {
                Some(pin) => {
                    self.fetch_pinned_contributions(pin, sqls, plans, options, &mut stats).await
                }
                None => {
                    let on_round: RoundCallback =
                        &mut |state, verifier| row_proofs.request_certain_proofs(state, verifier);
                    self.fetch_contributions(sqls, plans, options, &mut stats, on_round).await
                }
            };
            let Contributions {
                verifier,
                mut timed_state,
                first_state,
                renewals: _renewals,
                permit,
                ..
            } = contributions?;
            let earliest_state = earliest_state.get_or_insert(first_state).clone();
            let initial_cpu_time = stats.verify_cpu_time;
            let link_time = permit.as_ref().map_or(Duration::ZERO, |permit| permit.link_time);
            stats.committed_after = start.elapsed();
            // Proofs expose a lie that prolongs a search. But appends prolong it too, and the more
            // the longer each step takes, so the steps that wait for proofs become rarer.
            let mut proved_counts = refinement_counts.clone();
            proved_counts.retain(|_, count| count.is_power_of_two());
            let max_unproved_share = row_proofs.get_max_unproved_share();
            let evaluate = move || {
                let mut committed = verifier.into_committed().require_proofs(max_unproved_share)?;
                committed.allow_partial_proofs();
                committed.record_earlier_attempt(&earliest_state);
                proved_counts
                    .iter()
                    .for_each(|(sql, &count)| committed.set_refinement_count(sql, count));
                // The answer keeps its tables, and their errors, for `complete_answer`.
                let _ = committed.list_missing_proofs();
                Ok(committed)
            };
            // A large table takes seconds, during which the timeout must be able to end the query.
            let (committed, cpu_time) = run_blocking(move || {
                let (start, mut cpu_time) = (Instant::now(), Duration::ZERO);
                let committed = measure_cpu_time(&mut cpu_time, evaluate);
                permit.into_iter().for_each(|mut permit| permit.processing_time += start.elapsed());
                (committed, cpu_time)
            })
            .await;
            let mut committed = committed.map_err(QueryError::InvalidRequest)?;
            stats.verify_cpu_time += cpu_time;
            let result = row_proofs.complete_answer(&mut committed, &mut stats).await?;
            if let Err(AnswerError::MissingRowProof(_)) = result {
                continue;
            }
            if let Some(name) = &options.pin {
                let Some(fresh) = self.refresh_pinned_answer(name, &mut committed).await? else {
                    continue;
                };
                timed_state = fresh;
            }
            let mut refinements = committed.list_refinements();
            let result = result
                .and_then(|()| measure_cpu_time(&mut stats.verify_cpu_time, || committed.finish()));
            if let Err(AnswerError::Evaluation { sql, error }) = &result
                && error.needs_refinement()
            {
                refinements.insert(sql.clone(), error.clone());
                let mut undecided_codes = BTreeMap::new();
                for (sql, error) in refinements {
                    let refinement_count = refinement_counts.entry(sql.clone()).or_default();
                    *refinement_count += 1;
                    let mut plan = match error {
                        EvaluationError::NeedsRefinement(plan) => plan,
                        EvaluationError::UndecidedRanking(codes) if *refinement_count == 1 => {
                            undecided_codes.insert(sql, codes);
                            continue;
                        }
                        // All cells decide any ranking.
                        _ => Plan::OnDemand,
                    };
                    if *refinement_count > MAX_PRUNING_REFINEMENTS
                        && let Some((_, previous)) = refined_plans.get(&sql)
                    {
                        plan.keep_boundaries(previous);
                    }
                    let query = parse_statement(&sql, options.dialect, &timed_state.state)?;
                    refined_plans.insert(sql, (query, plan));
                }
                let sqls = Vec::from_iter(undecided_codes.keys().map(String::as_str));
                self.plan_rankings(
                    &sqls,
                    &undecided_codes,
                    &mut refined_plans,
                    options,
                    &mut stats,
                )
                .await?;
                continue;
            }
            // This is the moment of acceptance. In a new attempt, the row proofs so far still prove
            // unchanged roots, and bound the contributions of the others.
            synchronizer.check_history()?;
            if synchronizer.get_age(&timed_state).saturating_add(DELIVERY_TIME)
                <= MAX_CHECKPOINT_AGE
            {
                stats.latency = start.elapsed();
                return match result {
                    Ok(verified) => Ok(Answer::new(verified, stats, self.key())),
                    Err(AnswerError::Refused(summary)) => {
                        Err(QueryError::Refused { summary, stats: Box::new(stats) })
                    }
                    Err(error) => Err(QueryError::InvalidRequest(error)),
                };
            }
            if stats.row_proof_count == 0 {
                check_result_time(link_time, stats.verify_cpu_time - initial_cpu_time)?;
            }
            row_proofs.record_expired_attempt()?;
        }
    }

    /// Returns the owners' contributions at a checkpoint that was fresh when they were complete.
    async fn fetch_contributions(
        &self,
        sqls: &[&str],
        refined_plans: &RefinedPlans,
        options: &QueryOptions,
        stats: &mut AnswerStats,
        on_round: RoundCallback<'_>,
    ) -> Result<Contributions, QueryError> {
        let (synchronizer, mut has_synced) = (self.synchronizer(), false);
        // Concurrent queries keep storing later checkpoints, so this is read only once.
        let stored_size = tokio::sync::OnceCell::new();
        loop {
            let timed_state = self.get_recent_timed_state().await?;
            let planned = measure_cpu_time(&mut stats.verify_cpu_time, || {
                let sqls = sqls.iter().map(|&sql| sql.to_owned()).collect();
                QueryPlan::new(sqls, refined_plans.clone(), options.clone(), &timed_state.state)
            });
            // The statement may name an attribute that was announced after the last sync.
            if matches!(planned, Err(QueryError::Sql { .. }))
                && !std::mem::replace(&mut has_synced, true)
                && synchronizer.sync().await.is_ok()
            {
                continue;
            }
            let (plan, verifier) = planned?;
            if !plan.scans.is_empty() {
                drop(verifier);
                return self.run_machine(plan, stats, on_round).await;
            }
            // Another process of the session may have answered at the stored checkpoint.
            let min_size = stored_size.get_or_try_init(|| synchronizer.read_stored_size()).await?;
            if timed_state.state.tree_size() >= *min_size {
                let first_state = timed_state.state.clone();
                return Ok(Contributions {
                    verifier,
                    timed_state,
                    first_state,
                    renewals: Vec::new(),
                    permit: None,
                    has_saturated_link: false,
                });
            }
            synchronizer.sync().await?;
        }
    }
}
