//! Runs a query: plans it, fetches its contributions in a new round, adds the row proofs that it
//! needs, and accepts it if the round's checkpoint is still fresh.

mod fetch;
mod fetch_limits;
mod lane_fetch;
mod options;
mod pacer;
mod planning;
mod process_window;
mod replies;
mod round_request;
mod scatter;
mod size_limits;

use std::collections::BTreeMap;
use std::collections::BTreeSet;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep};
use tokio_util::task::TaskTracker;
use vfq_core::ids::OwnerId;
use vfq_plan::EvaluationError;
use vfq_protocol::limits::MAX_PROOF_BYTES;
use vfq_verify::answer::{
    AnswerError, AnswerVerifier, CommittedAnswer, ReportedReason, validate_request,
};

use self::fetch::{FetchOutcome, fetch_contributions};
use self::fetch_limits::FetchLimits;
pub use self::options::{DEFAULT_MAX_UNPROVED_SHARE, Progress, QueryOptions};
use self::planning::{RefinedPlans, parse_statement, plan_statements};
use self::process_window::get_process_window;
use self::round_request::{estimate_result_bytes, has_requested_all, has_same_routes, list_scans};
use self::size_limits::{
    check_evaluation_time, check_group_limit, check_round_request_size, find_size_failure,
};
use crate::clock::measure_cpu_time;
use crate::rounds::{RoundContext, require_current_format};
use crate::row_proofs::RowProofs;
use crate::synchronizer::Snapshot;
use crate::{Answer, AnswerStats, ExclusionReason, QueryError, Session};

/// The greatest age of an answer's checkpoint when the answer is accepted.
pub const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(10);

/// The delays before missing contributions are requested again, if coverage depends on them.
const REFETCH_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(500)];

/// A query that has waited longer to ask for proofs first moves to a new checkpoint, which costs
/// owners far less than proofs that outlast the old one.
const MAX_WINDOW_DELAY: Duration = Duration::from_secs(2);

/// A query fails once this many of its rounds have expired. Results cannot be carried over.
const MAX_EXPIRED_ROUNDS: usize = 2;

/// Only this many refinements can remove boundaries, so that a search ends even while rows change.
const MAX_PRUNING_REFINEMENTS: usize = 12;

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
        self.require_analyst()?;
        validate_request(options.get_policy(), statements.len())
            .map_err(QueryError::InvalidRequest)?;
        let _tokens = [self.unfinished_queries(), &get_process_window().unfinished_queries]
            .map(TaskTracker::token);
        // The other queries of a batch must start before this one spends time on its plan.
        tokio::task::yield_now().await;
        let last_progress = Mutex::default();
        let mut row_proofs = RowProofs::new(self, options, &last_progress);
        let query = self.run_query(statements, options, &mut row_proofs);
        let result = options.run_with_timeout(&last_progress, query).await.flatten();
        if result.is_err() {
            row_proofs.finish_reports().await;
        }
        result
    }

    async fn run_query(
        &self,
        sqls: &[&str],
        options: &QueryOptions,
        row_proofs: &mut RowProofs<'_>,
    ) -> Result<Answer, QueryError> {
        let (start, synchronizer) = (Instant::now(), self.synchronizer());
        let (mut stats, mut refined_plans) = (AnswerStats::default(), RefinedPlans::new());
        let mut refinement_counts = BTreeMap::<String, usize>::new();
        loop {
            let (committed, snapshot) =
                self.fetch_commitments(sqls, &refined_plans, options, &mut stats).await?;
            stats.committed_after = start.elapsed();
            let initial_cpu_time = stats.verify_cpu_time;
            let committed = committed.require_proofs(row_proofs.get_max_unproved_share());
            let mut committed = committed.map_err(QueryError::InvalidRequest)?;
            committed.allow_partial_proofs();
            // Proofs expose a lie that prolongs a search. But appends prolong it too, and the more
            // the longer each step takes, so the steps that wait for proofs become rarer.
            (refinement_counts.iter().filter(|(_, count)| count.is_power_of_two()))
                .for_each(|(sql, &count)| committed.set_refinement_count(sql, count));
            if row_proofs.wait_for_window(&mut committed, &mut stats).await? > MAX_WINDOW_DELAY {
                continue;
            }
            let result = row_proofs.complete_answer(&mut committed, &mut stats).await?;
            if let Err(AnswerError::MissingRowProof(_)) = result {
                continue;
            }
            let mut refinements = committed.list_refinements();
            let result = result
                .and_then(|()| measure_cpu_time(&mut stats.verify_cpu_time, || committed.finish()));
            if let Err(AnswerError::Evaluation {
                sql,
                error: EvaluationError::NeedsRefinement(plan),
            }) = result
            {
                refinements.insert(sql, plan);
                for (sql, mut plan) in refinements {
                    let refinement_count = refinement_counts.entry(sql.clone()).or_default();
                    *refinement_count += 1;
                    if *refinement_count > MAX_PRUNING_REFINEMENTS
                        && let Some((_, previous)) = refined_plans.get(&sql)
                    {
                        plan.keep_boundaries(previous);
                    }
                    let query = parse_statement(&sql, options.dialect, &snapshot.state)?;
                    refined_plans.insert(sql, (query, plan));
                }
                continue;
            }
            // This is the moment of acceptance. In a new attempt, the row proofs so far still prove
            // unchanged roots, and bound the contributions of the others.
            synchronizer.check_history()?;
            if synchronizer.get_age(&snapshot) <= MAX_CHECKPOINT_AGE {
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
                check_evaluation_time(stats.verify_cpu_time - initial_cpu_time)?;
            }
            row_proofs.record_expired_attempt()?;
        }
    }

    /// Returns the owners' contributions at a checkpoint that is fresh when they are complete.
    async fn fetch_commitments(
        &self,
        sqls: &[&str],
        refined_plans: &RefinedPlans,
        options: &QueryOptions,
        stats: &mut AnswerStats,
    ) -> Result<(CommittedAnswer, Snapshot), QueryError> {
        let synchronizer = self.synchronizer();
        let (mut refetch_delays, mut expired_round_count) = (&REFETCH_DELAYS[..], 0);
        let mut has_synced = false;
        loop {
            let plan_snapshot = self.get_recent_snapshot().await?;
            let plan_state = &plan_snapshot.state;
            require_current_format(plan_state)?;
            let planned = plan_statements(sqls, options.dialect, refined_plans, plan_state);
            // The statement may name an attribute that was announced after the last sync.
            if matches!(planned, Err(QueryError::Sql { .. }))
                && !std::mem::replace(&mut has_synced, true)
                && synchronizer.sync().await.is_ok()
            {
                continue;
            }
            let statements = planned?;
            let build_verifier =
                |state: &_| AnswerVerifier::new(state, options.get_policy(), statements.clone());
            let verifier = build_verifier(plan_state).map_err(QueryError::InvalidRequest)?;
            if verifier.round_scans().is_empty() {
                // Another process of the session may have answered at the stored checkpoint.
                if plan_state.tree_size() < synchronizer.read_stored_size().await? {
                    synchronizer.sync().await?;
                    continue;
                }
                return Ok((verifier.into_committed(), plan_snapshot));
            }
            let scans = list_scans(&verifier, plan_state);
            check_round_request_size(&scans)?;
            let estimated_bytes = estimate_result_bytes(&verifier, plan_state);
            let join_start = Instant::now();
            let reservation = self.reserve_results(estimated_bytes).await?;
            let fetch_permit = get_process_window().acquire_permit().await?;
            let RoundContext { round, snapshot, known } = self.join_round(scans.clone()).await?;
            stats.round_count += 1;
            stats.join_time += join_start.elapsed();
            let adoption = synchronizer.adopt_snapshot(&snapshot, Some(&known));
            // The answer names the round's checkpoint, at which attributes, owners and coordinators
            // can differ from those of the plan.
            let has_same_queries = sqls.iter().zip(&statements).all(|(sql, (_, query))| {
                parse_statement(sql, options.dialect, &snapshot.state)
                    .is_ok_and(|parsed| parsed == *query)
            });
            let round_verifier = build_verifier(&snapshot.state).ok().filter(|verifier| {
                has_same_queries
                    && has_requested_all(&scans, verifier)
                    && has_same_routes([plan_state, &snapshot.state])
            });
            let Some(mut verifier) = round_verifier else {
                adoption.await?;
                continue;
            };

            let mut limits = FetchLimits::new(&verifier, estimated_bytes, options.grace_period);
            if refetch_delays.len() < REFETCH_DELAYS.len() {
                limits.max_proof_bytes = MAX_PROOF_BYTES;
            }
            let fetch = fetch_contributions(self, &mut verifier, &round, limits, stats);
            let (outcome, ()) = tokio::try_join!(fetch, adoption)?;
            let FetchOutcome {
                has_lost_results,
                late_owners,
                evaluating_owner,
                result_checkpoint,
                last_refusal,
            } = outcome;
            drop((reservation, fetch_permit));
            if let Some(checkpoint) = &result_checkpoint {
                synchronizer.note_checkpoint(checkpoint, Some(snapshot.state.checkpoint())).await?;
            }
            // A threshold of 0 asks for an answer over any owners that fit the limit.
            if options.min_coverage > 0.0 {
                check_group_limit(&verifier)?;
            }
            let size_error = match find_size_failure(&verifier, &round, limits.max_proof_bytes) {
                Some(failure) if !failure.is_transient => return Err(failure.error),
                failure => failure.map(|failure| failure.error),
            };
            // The cause may be another analyst's scans, or the owner may have paused meanwhile.
            if let Some(owner) = evaluating_owner {
                expired_round_count += 1;
                if expired_round_count < MAX_EXPIRED_ROUNDS {
                    continue;
                }
                return Err(QueryError::Unavailable(format!(
                    "owner {owner} did not evaluate the scans of the round in time; retry, use \
                     fewer groups or FILTER clauses, or add the condition owner_id <> {owner}"
                )));
            }
            let failure = find_coordinator_failure(&verifier, &late_owners, last_refusal);
            let is_coverage_met = verifier.is_coverage_met(|_| false);
            let mut refetch_delay = None;
            if has_lost_results
                || size_error.is_some()
                || !is_coverage_met && verifier.is_coverage_met(is_transient)
                || is_coverage_met && matches!(failure, Some(QueryError::Unavailable(_)))
            {
                refetch_delay = refetch_delays.split_off_first();
            }
            if let (None, Some(error)) = (refetch_delay, size_error.or(failure)) {
                return Err(error);
            }
            if let Some(&delay) = refetch_delay {
                sleep(delay).await;
                continue;
            }
            if synchronizer.get_age(&snapshot) > MAX_CHECKPOINT_AGE {
                expired_round_count += 1;
                if expired_round_count < MAX_EXPIRED_ROUNDS {
                    continue;
                }
                return Err(QueryError::Unavailable(format!(
                    "the results did not arrive within {MAX_CHECKPOINT_AGE:?} of their round: use \
                     fewer or coarser groups"
                )));
            }
            let committed =
                measure_cpu_time(&mut stats.verify_cpu_time, || verifier.into_committed());
            return Ok((committed, snapshot));
        }
    }
}

/// Returns whether asking again soon may remove `reason`.
fn is_transient(reason: ReportedReason) -> bool {
    use ReportedReason::{ProofTooLarge, Stalled, Unreachable};
    matches!(reason, ProofTooLarge | Stalled | Unreachable)
}

/// Returns an error if coordinators or the analyst's link have lost a contribution, unless coverage
/// would fail anyway. `late_owners` can miss a round by their own delay, and must not be able to
/// block an answer that has its coverage.
fn find_coordinator_failure(
    verifier: &AnswerVerifier,
    late_owners: &BTreeSet<OwnerId>,
    last_refusal: Option<String>,
) -> Option<QueryError> {
    let reasons = verifier.list_slots().flat_map(|slots| slots.list_missing());
    let failures = reasons.filter(|(_, reason)| reason.is_coordinator_failure());
    let (owner, reason) =
        failures.max_by_key(|(owner, reason)| (!late_owners.contains(owner), *reason))?;
    if !verifier.is_coverage_met(ReportedReason::is_coordinator_failure)
        || late_owners.contains(&owner) && verifier.is_coverage_met(|_| false)
    {
        return None;
    }
    let cause = (last_refusal.filter(|_| reason == ReportedReason::Unreachable))
        .unwrap_or_else(|| format!("for owner {owner}: {}", ExclusionReason::Reported(reason)));
    let message = format!("too few coordinators served the query ({cause})");
    Some(match reason {
        ReportedReason::Overloaded => QueryError::Overloaded(message),
        _ => QueryError::Unavailable(message),
    })
}
