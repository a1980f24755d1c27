//! Runs a query: plans it at a recent checkpoint, fetches its proofs, and accepts the answer if
//! that checkpoint is still fresh.

mod admission;
mod fetch;
mod options;
mod pacer;
mod planning;
mod scatter;
mod view_wait;

use std::time::Duration;

use tokio::time::{Instant, sleep, timeout};
use vfq_net::limits::MAX_PROOF_BYTES;
use vfq_verify::answer::{AnswerError, AnswerVerifier, ReportedReason, validate_request};

use self::admission::request_admission;
use self::fetch::{FetchLimits, fetch_proofs};
pub use self::options::{CrossCheckMode, Progress, QueryOptions};
use self::planning::{PlannedQuery, plan_statements};
use crate::clock::measure_cpu_time;
use crate::proof_cache::{KnownProofs, ProofCache};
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
        self.require_analyst()?;
        validate_request(options.get_policy(), statements.len())
            .map_err(QueryError::InvalidRequest)?;
        timeout(options.timeout, self.run_query(statements, options)).await.unwrap_or_else(|_| {
            let timeout_ms = options.timeout.as_millis();
            Err(QueryError::Unavailable(format!("no answer within {timeout_ms} ms")))
        })
    }

    async fn run_query(&self, sqls: &[&str], options: &QueryOptions) -> Result<Answer, QueryError> {
        let (start, synchronizer) = (Instant::now(), self.synchronizer());
        // Overload is judged once, before the query costs anything or waits for a view.
        let _guard = self.limiter().map(|(limiter, key)| limiter.admit_query(key)).transpose()?;
        request_admission(&synchronizer.coordinators.get_table()).await?;
        let mut stats = AnswerStats::default();
        // Holds a round's proofs for the next round, however large they are.
        let mut carried_proofs = ProofCache::new(0);
        let mut refetch_permit = None;
        loop {
            let PlannedQuery { snapshot, statements, estimated_bytes } =
                plan_statements(self, sqls, options, &mut stats).await?;
            let cache = self.proof_cache();
            let is_fresh = || synchronizer.get_age(&snapshot) <= MAX_CHECKPOINT_AGE;
            let mut verifier =
                AnswerVerifier::new(&snapshot.state, options.get_policy(), statements)
                    .map_err(QueryError::InvalidRequest)?;
            let mut carried_stats = AnswerStats::default();
            carried_proofs.supply_proofs(&mut verifier, &mut carried_stats).await;
            stats.reused_proof_count = carried_stats.cached_proof_count;
            stats.verify_cpu_time += carried_stats.verify_cpu_time;
            let known = cache.supply_proofs(&mut verifier, &mut stats).await;
            self.collect_proofs(&mut verifier, &known, estimated_bytes, options, &mut stats)
                .await?;
            measure_cpu_time(&mut stats.cache_cpu_time, || cache.store_proofs(verifier.scans()));
            if !is_fresh() {
                carried_proofs = ProofCache::new(usize::MAX);
                carried_proofs.store_proofs(verifier.scans());
                if let (None, Some((limiter, _))) = (&refetch_permit, self.limiter()) {
                    refetch_permit = Some(limiter.acquire_refetch_permit().await);
                }
                continue;
            }

            let result = measure_cpu_time(&mut stats.verify_cpu_time, || verifier.finish());
            let summary = match &result {
                Ok(verified) => verified.summary(),
                Err(AnswerError::Refused(summary)) => summary,
                Err(error) => return Err(QueryError::InvalidRequest(error.clone())),
            };
            // This is the moment of acceptance. The process may have been suspended since the
            // first test, which only avoids discarding proofs.
            synchronizer.check_history()?;
            if is_fresh() {
                stats.latency = start.elapsed();
                return match result {
                    Ok(verified) => Ok(Answer::new(verified, stats, self.key())),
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
        use ReportedReason::{Overloaded, ProofTooLarge, Stalled, Unreachable};
        // A quick refusal is no longer possible for a query that has waited for a view.
        let retries_overload = stats.waited_for_view;
        let is_transient = |reason| match reason {
            Overloaded => retries_overload,
            _ => matches!(reason, ProofTooLarge | Stalled | Unreachable),
        };
        let mut limits = FetchLimits::new(verifier, estimated_bytes, options.grace_period);
        let mut delays = REFETCH_DELAYS.into_iter();
        loop {
            fetch_proofs(self, verifier, known, limits, stats).await?;
            if verifier.is_coverage_met(|_| false) {
                return Ok(());
            }
            match delays.next() {
                Some(delay) if verifier.is_coverage_met(is_transient) => sleep(delay).await,
                _ => break,
            }
            limits.max_proof_bytes = MAX_PROOF_BYTES;
        }
        let reasons = verifier.scans().iter().flat_map(|scan| scan.slots().list_missing());
        let failures = reasons.filter(|(_, reason)| reason.is_coordinator_failure());
        match failures.max_by_key(|(_, reason)| *reason) {
            Some((owner, reason))
                if verifier.is_coverage_met(ReportedReason::is_coordinator_failure) =>
            {
                let message = format!(
                    "too few coordinators served the query (for owner {owner}: {})",
                    ExclusionReason::Reported(reason)
                );
                Err(match reason {
                    Overloaded => QueryError::Overloaded(message),
                    _ => QueryError::Unavailable(message),
                })
            }
            _ => Ok(()),
        }
    }
}
