//! Runs a query: plans it at a recent checkpoint, fetches its proofs, and accepts the answer if
//! that checkpoint is still fresh.

mod cross_check;
mod fetch;
mod options;
mod pacer;
mod planning;
mod scatter;
mod view_wait;

use std::time::Duration;

use tokio::task::spawn_blocking;
use tokio::time::{Instant, sleep, timeout};
use vfq_net::limits::MAX_PROOF_BYTES;
use vfq_verify::answer::{AnswerError, AnswerVerifier, ReportedReason, validate_request};

use self::fetch::{FetchLimits, fetch_proofs};
pub use self::options::{CrossCheckMode, Progress, QueryOptions};
use self::planning::{PlannedQuery, plan_statements};
use crate::clock::measure_cpu_time;
use crate::proof_cache::KnownProofs;
use crate::{Answer, AnswerStats, ExclusionReason, QueryError, Session};

/// The greatest age of an answer's checkpoint when the answer is accepted.
pub const MAX_CHECKPOINT_AGE: Duration = Duration::from_secs(10);

/// The delays before missing proofs are requested again, if coverage depends on them.
const REFETCH_DELAYS: [Duration; 2] = [Duration::from_millis(100), Duration::from_millis(500)];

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
        validate_request(options.get_policy(), statements.len())
            .map_err(QueryError::InvalidRequest)?;
        timeout(options.timeout, self.run_query(statements, options)).await.unwrap_or_else(|_| {
            let timeout_ms = options.timeout.as_millis();
            Err(QueryError::Unavailable(format!("no answer within {timeout_ms} ms")))
        })
    }

    async fn run_query(&self, sqls: &[&str], options: &QueryOptions) -> Result<Answer, QueryError> {
        let (start, synchronizer) = (Instant::now(), self.synchronizer());
        let mut stats = AnswerStats::default();
        let mut outdated = None;
        loop {
            let PlannedQuery { snapshot, statements, estimated_bytes } =
                plan_statements(self, sqls, options, &mut stats).await?;
            let is_fresh = || synchronizer.get_age(&snapshot) <= MAX_CHECKPOINT_AGE;
            let has_cross_checks =
                statements.iter().any(|(other, _)| !other.cross_checks.is_empty());
            let mut verifier =
                AnswerVerifier::new(&snapshot.state, options.get_policy(), statements)
                    .map_err(QueryError::InvalidRequest)?;
            if let Some(earlier) = outdated.take() {
                let reuse_proofs = || verifier.reuse_proofs(&earlier);
                stats.reused_proof_count =
                    measure_cpu_time(&mut stats.verify_cpu_time, reuse_proofs);
            }
            let (cache, state) = (self.proof_cache(), &snapshot.state);
            let known = cache.supply_proofs(&mut verifier, state, &mut stats).await;
            self.collect_proofs(&mut verifier, &known, estimated_bytes, options, &mut stats)
                .await?;
            measure_cpu_time(&mut stats.cache_cpu_time, || {
                cache.store_proofs(verifier.scans(), state)
            });
            if !is_fresh() {
                outdated = Some(verifier);
                continue;
            }

            let finish =
                move || (measure_cpu_time(&mut stats.verify_cpu_time, || verifier.finish()), stats);
            // Cross-checks compare totals owner by owner, which would delay this thread's other tasks.
            let result;
            (result, stats) = if has_cross_checks {
                spawn_blocking(finish).await.expect("verification does not panic")
            } else {
                finish()
            };
            let summary = match &result {
                Ok(verified) => verified.summary(),
                Err(AnswerError::Refused(summary)) => summary,
                Err(error) => return Err(QueryError::InvalidRequest(error.clone())),
            };
            cross_check::record_cross_checks(self, summary, result.is_ok());
            // This is the moment of acceptance. The process may have been suspended since the
            // first test, which only avoids discarding proofs.
            synchronizer.check_history()?;
            if is_fresh() {
                stats.latency = start.elapsed();
                return match result {
                    Ok(verified) => Ok(Answer { verified, stats }),
                    Err(_) => Err(QueryError::Refused { summary: summary.clone().into(), stats }),
                };
            }
        }
    }

    /// Fails if coordinators, rather than owners, are the reason that coverage is not met.
    async fn collect_proofs(
        &self,
        verifier: &mut AnswerVerifier,
        known: &KnownProofs,
        estimated_bytes: u64,
        options: &QueryOptions,
        stats: &mut AnswerStats,
    ) -> Result<(), QueryError> {
        use ReportedReason::{ProofTooLarge, Stalled, Unreachable};
        let is_transient = |reason| matches!(reason, ProofTooLarge | Stalled | Unreachable);
        let mut limits = FetchLimits::new(verifier, estimated_bytes, options.grace_period);
        let mut delays = REFETCH_DELAYS.into_iter();
        loop {
            fetch_proofs(&self.synchronizer().coordinators, verifier, known, limits, stats).await?;
            if verifier.is_coverage_met(|_| false) {
                return Ok(());
            }
            match delays.next() {
                Some(delay) if verifier.is_coverage_met(is_transient) => sleep(delay).await,
                _ => break,
            }
            limits.max_proof_bytes = MAX_PROOF_BYTES;
        }
        let reasons = verifier.scans().iter().flat_map(|scan| scan.list_missing());
        let failures = reasons.filter(|(_, reason)| reason.is_coordinator_failure());
        match failures.max_by_key(|(_, reason)| *reason) {
            Some((owner, reason))
                if verifier.is_coverage_met(ReportedReason::is_coordinator_failure) =>
            {
                Err(QueryError::Unavailable(format!(
                    "too few coordinators served the query (for owner {owner}: {})",
                    ExclusionReason::Reported(reason)
                )))
            }
            _ => Ok(()),
        }
    }
}
