//! Runs many statements at one pin, into one Certified answer.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::panic::resume_unwind;
use std::path::Path;
use std::time::{Duration, Instant};

use tokio::task::JoinSet;
use vfq_core::ids::AttributeId;
use vfq_sql::PlanningError;
use vfq_verify::VerifiedState;
use vfq_verify::answer::logged::{LoggedError, LoggedGroup, MAX_FILE_STATEMENTS};
use vfq_verify::answer::{AnswerError, Finality, MAX_STATEMENTS, PROVE_NONE, list_pin_events};

use super::{FinalizationError, convert_error};
use crate::query::QueryPlan;
use crate::{Answer, ErrorKind, Progress, QueryError, QueryOptions, Session, verify_saved_answer};

/// The pending file is rewritten once the queries since have taken this multiple of its last write.
const WRITE_INTERVAL_FACTOR: u32 = 4;
/// Each query waits for every owner, so in sequence each would wait for another outage.
const MAX_CONCURRENT_QUERIES: usize = 32;
/// The most times that statements are repeated because certifiers could not rebuild their entries,
/// or because a row proof has changed the histogram that a quantile needs.
const MAX_REPEAT_COUNT: usize = 3;

/// Statements that each have the result that they would have alone at the pin.
pub struct Study<'a> {
    /// The statements.
    pub statements: &'a [&'a str],
    /// The options of each query. They must name a pin.
    pub options: QueryOptions,
    /// The masking that the answer's file imposes.
    pub min_cell_count: Option<u64>,
    /// The time to wait for attestations. See [`Session::finalize_answer`].
    pub certification_timeout: Option<Duration>,
    /// Holds the results so far. A later run asks only for the statements that it lacks.
    pub pending_file: &'a Path,
}

#[derive(Default)]
struct Results {
    /// By the index of the first statement.
    groups: BTreeMap<usize, LoggedGroup>,
    /// The answer with the latest checkpoint, whose state applies to all of `groups`.
    latest: Option<Answer>,
    /// Whether a group that had awaited attestations has turned out not to be certifiable.
    needs_row_proofs: bool,
}

/// The result of `AnswerVerifier::classify_statements`. Only statements of one class share a query.
type Class = (bool, Vec<AttributeId>);

impl Session {
    /// Returns the answer to `study`. Its statements are Certified if certificates cover them and
    /// the network has certifiers, and Committed otherwise.
    pub async fn run_study(&self, study: &Study<'_>) -> Result<Answer, QueryError> {
        let count = study.statements.len();
        if !(1..=MAX_FILE_STATEMENTS).contains(&count) {
            return Err(QueryError::SizeLimit(LoggedError::StatementCount(count).to_string()));
        }
        self.require_analyst()?;
        let pin = study.options.pin.as_deref().expect("a study names its pin");
        let state = self.get_pinned_state(pin).await?;
        let classes = study.statements.iter().map(|&sql| {
            let sqls = vec![sql.to_owned()];
            let planned = QueryPlan::new(sqls, Default::default(), study.options.clone(), &state);
            Ok(planned?.1.classify_statements())
        });
        let classes = classes.collect::<Result<Vec<_>, QueryError>>()?;
        let (mut results, mut repeat_count) = (self.read_results(study, &state)?, 0);
        loop {
            let pending = self.complete_results(study, &classes, &mut results).await?;
            let (timeout, on_progress) = (study.certification_timeout, &study.options.on_progress);
            let result = match self.finalize_answer(&pending, timeout, on_progress.clone()).await {
                Err(QueryError::Finalization(FinalizationError::Uncertifiable(_))) => {
                    Ok(pending.clone())
                }
                result => result,
            };
            match result {
                Ok(answer) => {
                    if !results.remove_unchecked_groups(&answer, study.options.max_unproved_share) {
                        return Ok(answer);
                    }
                }
                Err(QueryError::Finalization(FinalizationError::PinChanged)) => {
                    results.groups.clear();
                }
                Err(QueryError::Finalization(FinalizationError::NeedsRefinement(_)))
                    if repeat_count < MAX_REPEAT_COUNT =>
                {
                    results.groups.clear();
                    repeat_count += 1;
                }
                Err(QueryError::Finalization(FinalizationError::Exception(indexes)))
                    if repeat_count < MAX_REPEAT_COUNT =>
                {
                    results.groups.retain(|_, group| {
                        let mut entries = group.rounds.iter().flat_map(|(_, entries)| entries);
                        !entries.any(|entry| indexes.contains(&entry.index))
                    });
                    repeat_count += 1;
                }
                Err(error @ QueryError::Finalization(FinalizationError::Timeout { .. })) => {
                    // The owner may have left the pin by a logged event.
                    if !self.has_new_pin_events(&pending.summary().state).await? {
                        return Err(error);
                    }
                    results.groups.clear();
                }
                Err(error) => return Err(error),
            }
        }
    }

    /// Returns the groups of the pending file that the study still has, at the same pin and owners.
    fn read_results(&self, study: &Study, state: &VerifiedState) -> Result<Results, QueryError> {
        if !study.pending_file.exists() {
            return Ok(Results::default());
        }
        let answer = match verify_saved_answer(study.pending_file, self.trust()) {
            Err(error) if error.kind() == ErrorKind::Verification => {
                let path = study.pending_file.display();
                tracing::warn!("{path} is invalid, so every statement runs again: {error}");
                return Ok(Results::default());
            }
            result => result?,
        };
        let (earlier, mut end) = (&answer.summary().state, 0);
        let Some(logged) = answer.get_logged().filter(|logged| {
            logged.author == self.key().public_key()
                && (logged.min_cell_count > Some(1) || !study.options.is_masked)
                && earlier.has_same_roots(state)
                && list_pin_events(earlier) == list_pin_events(state)
        }) else {
            return Ok(Results::default());
        };
        let groups = logged.groups.iter().filter(|group| !group.is_certified).filter_map(|group| {
            let sqls = Vec::from_iter(group.statements.iter().map(|it| it.sql.as_str()));
            let start =
                end + study.statements[end..].windows(sqls.len()).position(|it| it == sqls)?;
            end = start + sqls.len();
            Some((start, group.clone()))
        });
        Ok(Results {
            groups: groups.collect(),
            latest: Some(answer.clone()),
            needs_row_proofs: false,
        })
    }

    /// Runs the statements that `results` lacks, and writes the pending file.
    async fn complete_results(
        &self,
        study: &Study<'_>,
        classes: &[Class],
        results: &mut Results,
    ) -> Result<Answer, QueryError> {
        let (mut queries, mut queue) = (JoinSet::new(), VecDeque::new());
        let mut next_write_time = Instant::now();
        loop {
            if queries.is_empty() && queue.is_empty() {
                queue = results.list_missing_batches(classes);
            }
            while queries.len() < MAX_CONCURRENT_QUERIES
                && let Some(batch) = queue.pop_front()
            {
                let is_certifiable = classes[batch.start].0 && !results.needs_row_proofs;
                let query = self.start_batch(study, batch.clone(), is_certifiable);
                queries.spawn(async { (batch, query.await) });
            }
            let done_count = results.groups.values().map(|group| group.statements.len()).sum();
            let progress = Progress::for_subject("statements", done_count, classes.len());
            study.options.on_progress.iter().for_each(|on_progress| on_progress(progress));
            let Some(joined) = queries.join_next().await else {
                return self.write_results(study, results).await;
            };
            match joined.unwrap_or_else(|error| resume_unwind(error.into_panic())) {
                (batch, Ok(answer)) => results.add_answer(batch.start, answer),
                (batch, Err(error)) if batch.len() > 1 && is_too_large(&error) => {
                    let middle = batch.start.midpoint(batch.end);
                    queue.extend([batch.start..middle, middle..batch.end]);
                }
                (_, Err(error)) => {
                    self.write_progress(study, results).await;
                    return Err(error);
                }
            }
            let start = Instant::now();
            if start >= next_write_time {
                self.write_progress(study, results).await;
                next_write_time = Instant::now() + WRITE_INTERVAL_FACTOR * start.elapsed();
            }
        }
    }

    fn start_batch(
        &self,
        study: &Study,
        batch: Range<usize>,
        is_certifiable: bool,
    ) -> impl Future<Output = Result<Answer, QueryError>> + use<> {
        let sqls = Vec::from_iter(study.statements[batch].iter().map(|&sql| sql.to_owned()));
        let (session, mut options) = (self.clone(), study.options.clone());
        // Nothing is shown before it is Certified, so row proofs would add only cost.
        if is_certifiable && self.state().catalog().has_certification() {
            options.max_unproved_share = PROVE_NONE;
        }
        async move {
            let sqls = Vec::from_iter(sqls.iter().map(String::as_str));
            session.query_group(&sqls, &options).await
        }
    }

    /// The results stay in memory, so a failure costs nothing unless the study is interrupted.
    async fn write_progress(&self, study: &Study<'_>, results: &Results) {
        if !results.groups.is_empty()
            && let Err(error) = self.write_results(study, results).await
        {
            tracing::warn!("cannot store the study's progress: {error}");
        }
    }

    async fn write_results(
        &self,
        study: &Study<'_>,
        results: &Results,
    ) -> Result<Answer, QueryError> {
        let latest = results.latest.as_ref().expect("each group comes from an answer");
        let mut logged =
            self.build_logged_answer(latest, results.groups.values().cloned().collect()).await?;
        (logged.policy, logged.min_cell_count) = (study.options.get_policy(), study.min_cell_count);
        let (pending, _) =
            self.accept_logged_answer(logged, latest).await.map_err(convert_error)?;
        pending.save(study.pending_file)?;
        Ok(pending)
    }
}

impl Results {
    fn list_missing_batches(&self, classes: &[Class]) -> VecDeque<Range<usize>> {
        let (mut batches, mut start) = (VecDeque::new(), 0);
        while start < classes.len() {
            let size = self.groups.get(&start).map(|group| group.statements.len());
            start += size.unwrap_or_else(|| {
                let indexes = (start..classes.len()).take(MAX_STATEMENTS);
                let is_alike =
                    |&it: &usize| classes[it] == classes[start] && !self.groups.contains_key(&it);
                let size = indexes.take_while(is_alike).count();
                batches.push_back(start..start + size);
                size
            });
        }
        batches
    }

    /// Removes the groups that `answer` has not certified, and that ran without the row proofs of
    /// `max_unproved_share`, as when certifiers were revoked meanwhile. Returns whether there was one.
    fn remove_unchecked_groups(&mut self, answer: &Answer, max_unproved_share: f64) -> bool {
        let (statements, group_count) = (&answer.summary().statements, self.groups.len());
        self.groups.retain(|&start, group| {
            statements[start].finality == Some(Finality::Certified)
                || group.max_unproved_share <= max_unproved_share
        });
        self.needs_row_proofs |= self.groups.len() < group_count;
        self.groups.len() < group_count
    }

    /// All tables have the same owners, so a logged event discards the results that precede it.
    fn add_answer(&mut self, start: usize, answer: Answer) {
        let latest = self.latest.as_ref().unwrap_or(&answer);
        let [events, latest_events] =
            [&answer, latest].map(|it| list_pin_events(&it.summary().state));
        let is_latest = answer.checkpoint().size() >= latest.checkpoint().size();
        if events != latest_events {
            if !is_latest {
                return;
            }
            self.groups.clear();
        }
        self.groups.insert(start, LoggedGroup::new(&answer));
        if is_latest {
            self.latest = Some(answer);
        }
    }
}

fn is_too_large(error: &QueryError) -> bool {
    matches!(
        error,
        QueryError::SizeLimit(_)
            | QueryError::Planning(PlanningError::TooLarge { .. })
            | QueryError::InvalidRequest(AnswerError::TooManyScans)
    )
}
