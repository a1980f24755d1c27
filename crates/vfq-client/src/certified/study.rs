//! Runs many statements at one pin, into one Certified answer.
//!
//! A study keeps each owner's result for each scan until that can no longer be attested, and asks
//! only for the results that it lacks.

use std::collections::{BTreeMap, VecDeque};
use std::panic::resume_unwind;
use std::path::Path;
use std::time::Duration;

use tokio::task::JoinSet;
use tokio::time::{Instant, sleep, sleep_until};
use vfq_core::hash::{Hash, hash_value};
use vfq_sql::PlanningError;
use vfq_verify::VerifiedState;
use vfq_verify::answer::logged::{LoggedError, MAX_FILE_STATEMENTS};
use vfq_verify::answer::{AnswerError, Finality, PROVE_NONE};

use super::finalization::{compute_default_timeout, list_certifier_keys};
use super::study_progress::{
    AcceptedBatch, Batch, Class, StudyProgress, compute_conditions, compute_scope,
};
use super::{FinalizationError, convert_error};
use crate::query::QueryPlan;
use crate::{Answer, PinError, Progress, QueryError, QueryOptions, Session};

/// The progress file is rewritten once the queries since have taken this multiple of its last write,
const WRITE_INTERVAL_FACTOR: u32 = 4;
/// and at least this time.
const MIN_WRITE_INTERVAL: Duration = Duration::from_secs(2);
/// Each query waits for every owner, so in sequence each would wait for another outage.
const MAX_CONCURRENT_QUERIES: usize = 32;
/// The most times in succession that a run replaces a result, unless the certifiers change.
const MAX_REPEAT_COUNT: usize = 3;
/// The interval at which the wait for attestations looks for logged changes, and retries in an outage.
const POLL_INTERVAL: Duration = Duration::from_secs(1);

/// Statements that each have the result that they would have alone at the pin.
pub struct Study<'a> {
    /// The statements.
    pub statements: &'a [&'a str],
    /// The options of each query. They must name a pin. The timeout counts from the last result or
    /// row proof of any query.
    pub options: QueryOptions,
    /// The masking that the answer's file imposes.
    pub min_cell_count: Option<u64>,
    /// The time to wait for attestations after the last result. See [`Session::finalize_answer`].
    pub certification_timeout: Option<Duration>,
    /// Holds the results so far. A later run asks only for those that it lacks.
    pub progress_file: &'a Path,
    /// Receives the pending answer. Without `progress_file`, a run continues from its results.
    pub pending_file: &'a Path,
}

/// Counts how often the replacements of discarded results have been discarded too.
#[derive(Default)]
struct Repeats {
    count: usize,
    /// The entries from this log index on follow the last counted repeat.
    start_index: u64,
}

impl Session {
    /// Returns the answer to `study`. Its statements are Certified if certificates cover them and
    /// the network has certifiers, and Committed otherwise.
    pub async fn run_study(&self, study: &Study<'_>) -> Result<Answer, QueryError> {
        let count = study.statements.len();
        if !(1..=MAX_FILE_STATEMENTS).contains(&count) {
            return Err(QueryError::SizeLimit(LoggedError::StatementCount(count).to_string()));
        }
        self.require_analyst()?;
        let state = self.get_pinned_state(study.get_pin()).await?;
        let (classes, scope) = (study.classify_statements(&state)?, compute_scope(&state));
        let mut progress =
            StudyProgress::new(study, &classes, scope, self.read_batches(study, scope)?);
        let period_ms = state.current_catalog().limits().period_ms;
        let timeout =
            study.certification_timeout.unwrap_or_else(|| compute_default_timeout(period_ms, 0));
        let (mut start, mut repeats) = (Instant::now(), Repeats::default());
        loop {
            if progress.count_accepted() < count {
                let result = self.run_batches(study, &mut progress).await;
                self.write_progress(study, &progress);
                result?;
                start = Instant::now();
            }
            let error = match self
                .certify_batches(study, &classes, &mut progress, (start, timeout))
                .await
            {
                Ok(Some(answer)) => return Ok(answer),
                Ok(None) => {
                    repeats = Repeats::default();
                    continue;
                }
                Err(error) => error,
            };
            let can_continue = match discard_uncertifiable_results(&mut progress, &error) {
                Some(last_index) => {
                    self.write_progress(study, &progress);
                    repeats.record_repeat(last_index, self.state().tree_size())
                }
                None if is_transient(&error) && start.elapsed() < timeout => {
                    sleep(POLL_INTERVAL).await;
                    true
                }
                None => false,
            };
            if !can_continue {
                return Err(error);
            }
        }
    }

    /// Runs the queries of the batches that are not accepted.
    async fn run_batches(
        &self,
        study: &Study<'_>,
        progress: &mut StudyProgress,
    ) -> Result<(), QueryError> {
        let missing = progress.batches.iter().filter(|(_, batch)| batch.accepted.is_none());
        let (mut queue, mut queries) =
            (VecDeque::from_iter(missing.map(|it| *it.0)), JoinSet::new());
        let (mut next_write_time, mut written) = (Instant::now() + MIN_WRITE_INTERVAL, None);
        loop {
            while queries.len() < MAX_CONCURRENT_QUERIES
                && let Some(start) = queue.pop_front()
            {
                let sqls = &study.statements[progress.get_range(start)];
                let query =
                    self.start_query(sqls, &progress.batches[&start], study.options.clone());
                queries.spawn(async move { (start, query.await) });
            }
            let accepted_count = progress.count_accepted();
            let report =
                Progress::for_subject("statements", accepted_count, study.statements.len());
            study.options.on_progress.iter().for_each(|on_progress| on_progress(report));
            let joined = loop {
                tokio::select! {
                    joined = queries.join_next() => break joined,
                    () = sleep_until(next_write_time) => {}
                }
                let write_start = Instant::now();
                let version = Some((accepted_count, self.pinned_states().get_progress_time()));
                if std::mem::replace(&mut written, version) != version {
                    self.write_progress(study, progress);
                }
                let interval = WRITE_INTERVAL_FACTOR * write_start.elapsed();
                next_write_time = Instant::now() + interval.max(MIN_WRITE_INTERVAL);
            };
            let Some(joined) = joined else { return Ok(()) };
            let (start, result) = joined.unwrap_or_else(|error| resume_unwind(error.into_panic()));
            let batch = progress.batches.get_mut(&start).expect("each query has a batch");
            match result {
                Ok(accepted) => batch.accepted = Some(accepted),
                Err(error) if batch.statement_count > 1 && is_divisible(&error) => {
                    queue.extend([start, progress.divide_batch(start)]);
                }
                Err(QueryError::Pin(PinError::Declined(owners))) => {
                    let (number, sql) = (start + 1, study.statements[start].trim().to_owned());
                    return Err(PinError::StatementDeclined { number, sql, owners }.into());
                }
                Err(QueryError::Unproved(owners))
                    if batch.results.lock().contradicted_owners.insert(owners[0].0) =>
                {
                    queue.push_back(start);
                }
                Err(error) => return Err(error),
            }
        }
    }

    fn start_query(
        &self,
        sqls: &[&str],
        batch: &Batch,
        mut options: QueryOptions,
    ) -> impl Future<Output = Result<AcceptedBatch, QueryError>> + use<> {
        let sqls = Vec::from_iter(sqls.iter().map(|&sql| sql.to_owned()));
        let (session, results) = (self.clone(), batch.results.clone());
        // Nothing is shown before it is Certified, so row proofs would add only cost.
        if batch.is_certifiable && self.state().catalog().has_certification() {
            options.max_unproved_share = PROVE_NONE;
        }
        async move {
            let sqls = Vec::from_iter(sqls.iter().map(String::as_str));
            let answer = session.resume_query(&sqls, &options, Some(&results)).await?;
            Ok(AcceptedBatch::new(&answer, options.is_masked))
        }
    }

    /// Waits for the attestations of the batches, which must be accepted, under the certifiers' current
    /// keys. Returns `None` once a logged change requires another call, and withdraws the acceptance
    /// of the batches that it affects.
    async fn certify_batches(
        &self,
        study: &Study<'_>,
        classes: &[Class],
        progress: &mut StudyProgress,
        (start, timeout): (Instant, Duration),
    ) -> Result<Option<Answer>, QueryError> {
        self.synchronizer().sync_after(Instant::now().into_std()).await?;
        let state = self.get_pinned_state(study.get_pin()).await?;
        if compute_scope(&state) != progress.scope {
            *progress = StudyProgress::new(study, classes, compute_scope(&state), Vec::new());
        }
        let conditions = compute_conditions(&state, study.options.is_masked);
        for batch in progress.batches.values_mut() {
            batch.accepted.take_if(|accepted| accepted.conditions != conditions);
        }
        if progress.count_accepted() < classes.len() {
            return Ok(None);
        }
        let (policy, groups) = (study.options.get_policy(), progress.build_groups());
        let logged = self.build_logged_answer(&state, policy, study.min_cell_count, groups).await?;
        let accepted = self.accept_logged_answer(logged, &state, None).await;
        let (pending, entries) = accepted.map_err(convert_error)?;
        // A group that stays Committed, as when certifiers were revoked, needs its row proofs.
        for (&index, batch) in &mut progress.batches {
            batch.is_certifiable =
                pending.summary().statements[index].finality == Some(Finality::Pending);
            batch.accepted.take_if(|accepted| {
                !batch.is_certifiable
                    && accepted.group.max_unproved_share > study.options.max_unproved_share
            });
        }
        if progress.count_accepted() < classes.len() {
            return Ok(None);
        }
        pending.save(study.pending_file)?;
        if progress.batches.values().all(|batch| !batch.is_certifiable) {
            return Ok(Some(pending));
        }
        let clocks = progress.batches.values().flat_map(|it| it.results.lock().list_round_clocks());
        let (clocks, on_progress) =
            (BTreeMap::from_iter(clocks), study.options.on_progress.clone());
        let finalization =
            self.finalize_pending((&pending, &entries), &clocks, (start, timeout), on_progress);
        let result = tokio::select! {
            result = finalization => result,
            () = self.wait_for_change(study, &state) => return Ok(None),
        };
        match self.has_changed(study, &state).await {
            true => Ok(None),
            false => result.map(Some),
        }
    }

    async fn wait_for_change(&self, study: &Study<'_>, state: &VerifiedState) {
        while !self.has_changed(study, state).await {
            sleep(POLL_INTERVAL).await;
        }
    }

    /// Returns whether the epoch, the pin's owners or the certifiers are known to differ from those of `state`.
    async fn has_changed(&self, study: &Study<'_>, state: &VerifiedState) -> bool {
        let compute_digest = |state: &VerifiedState| -> Hash {
            let certifiers = list_certifier_keys(state.current_catalog());
            let parts = (compute_scope(state), compute_conditions(state, false), certifiers);
            hash_value("vfq/study-state/v1", &parts)
        };
        let latest = self.get_pinned_state(study.get_pin()).await;
        latest.is_ok_and(|latest| compute_digest(&latest) != compute_digest(state))
    }
}

impl Study<'_> {
    fn get_pin(&self) -> &str {
        self.options.pin.as_deref().expect("a study names its pin")
    }

    fn classify_statements(&self, state: &VerifiedState) -> Result<Vec<Class>, QueryError> {
        let classes = self.statements.iter().map(|&sql| {
            let sqls = vec![sql.to_owned()];
            let (_, verifier) =
                QueryPlan::new(sqls, Default::default(), self.options.clone(), state)?;
            Ok(verifier.classify_statements())
        });
        classes.collect()
    }
}

impl Repeats {
    /// Records that results up to `last_index` were discarded at `tree_size`. Returns whether they
    /// may be asked for again.
    fn record_repeat(&mut self, last_index: u64, tree_size: u64) -> bool {
        if last_index >= self.start_index {
            *self = Self { count: self.count + 1, start_index: tree_size };
        }
        self.count <= MAX_REPEAT_COUNT
    }
}

/// Discards the results that keep a finalization with `error` from ever succeeding. Returns the
/// greatest log index of their entries.
fn discard_uncertifiable_results(progress: &mut StudyProgress, error: &QueryError) -> Option<u64> {
    let QueryError::Finalization(error) = error else { return None };
    progress.discard_results(|index, owner| match error {
        FinalizationError::Unattestable(results) => results.contains(&(index, owner)),
        FinalizationError::Exception(indexes) => indexes.contains(&index),
        FinalizationError::NeedsRefinement(owners) => owners.contains(&owner),
        _ => false,
    })
}

fn is_transient(error: &QueryError) -> bool {
    error.kind() == crate::ErrorKind::Unavailable
}

/// Returns whether halving a batch avoids `error`, or leads to the statement that causes it.
fn is_divisible(error: &QueryError) -> bool {
    matches!(
        error,
        QueryError::SizeLimit(_)
            | QueryError::Pin(PinError::Declined(_))
            | QueryError::Planning(PlanningError::TooLarge { .. })
            | QueryError::InvalidRequest(AnswerError::TooManyScans)
    )
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_loss_of_a_replacement_counts_as_a_further_repeat() {
        let mut repeats = Repeats::default();
        assert!((100..200).all(|tree_size| repeats.record_repeat(99, tree_size)));
        let results = [200, 300, 400].map(|index| repeats.record_repeat(index, index + 50));
        assert_eq!(results, [true, true, false]);
    }
}
