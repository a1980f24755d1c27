//! Runs many statements at one pin, into one Certified answer.

use std::ops::Range;
use std::path::Path;
use std::time::{Duration, Instant};

use vfq_sql::PlanningError;
use vfq_verify::VerifiedState;
use vfq_verify::answer::logged::{LoggedError, LoggedGroup, MAX_FILE_STATEMENTS};
use vfq_verify::answer::{AnswerError, MAX_STATEMENTS, list_pin_events};

use super::{FinalizationError, convert_error};
use crate::query::QueryPlan;
use crate::{Answer, Progress, QueryError, QueryOptions, Session, verify_saved_answer};

/// The pending file is rewritten once the queries since have taken this multiple of its last write.
const WRITE_INTERVAL_FACTOR: u32 = 4;
/// The most times that statements are repeated because certifiers could not rebuild their entries.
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

/// The results so far, in the order of the study.
struct Results {
    groups: Vec<LoggedGroup>,
    /// The latest answer, whose state applies to all of `groups`.
    latest: Option<Answer>,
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
            match self.finalize_answer(&pending, timeout, on_progress.clone()).await {
                Err(QueryError::Finalization(FinalizationError::Uncertifiable(_))) => {
                    return Ok(pending);
                }
                Err(QueryError::Finalization(FinalizationError::Exception(indexes)))
                    if repeat_count < MAX_REPEAT_COUNT =>
                {
                    results.groups.retain(|group| {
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
                result => return result,
            }
        }
    }

    /// Returns the groups of the pending file that the study still has, at the same pin and owners.
    fn read_results(&self, study: &Study, state: &VerifiedState) -> Result<Results, QueryError> {
        if !study.pending_file.exists() {
            return Ok(Results { groups: Vec::new(), latest: None });
        }
        let answer = verify_saved_answer(study.pending_file, self.trust())?;
        let (earlier, mut start) = (answer.summary(), 0);
        let logged = answer.get_logged().filter(|logged| {
            logged.author == self.key().public_key()
                && earlier.state.has_same_roots(state)
                && list_pin_events(&earlier.state) == list_pin_events(state)
        });
        let mut groups = logged.map_or(Vec::new(), |logged| logged.groups.clone());
        groups.retain_mut(|group| {
            group.is_certified = false;
            find_group(study.statements, group, start).map(|range| start = range.end).is_some()
        });
        Ok(Results { groups, latest: Some(answer) })
    }

    /// Runs the statements that `results` lacks. Only those of one class share a query.
    async fn complete_results(
        &self,
        study: &Study<'_>,
        classes: &[impl PartialEq],
        results: &mut Results,
    ) -> Result<Answer, QueryError> {
        let (mut max_size, mut next_write_time) = (MAX_STATEMENTS, Instant::now());
        while let Some((position, gap)) = find_gap(study.statements, &results.groups) {
            let done_count = results.groups.iter().map(|group| group.statements.len()).sum();
            let progress = Progress::for_subject("statements", done_count, study.statements.len());
            study.options.on_progress.iter().for_each(|on_progress| on_progress(progress));
            let class = &classes[gap.start];
            let size =
                classes[gap.clone()].iter().take(max_size).take_while(|it| *it == class).count();
            let statements = &study.statements[gap.start..gap.start + size];
            let answer = match self.query_group(statements, &study.options).await {
                Err(error) if size > 1 && is_too_large(&error) => {
                    max_size = size / 2;
                    continue;
                }
                Err(error) => {
                    if !results.groups.is_empty() {
                        self.write_results(study, results).await?;
                    }
                    return Err(error);
                }
                Ok(answer) => answer,
            };
            max_size = MAX_STATEMENTS.min(max_size + max_size.div_ceil(4));
            let list_events = |answer: &Answer| list_pin_events(&answer.summary().state);
            // All tables have the same owners, so a logged event starts the study again.
            if results.latest.as_ref().is_some_and(|it| list_events(it) != list_events(&answer)) {
                results.groups.clear();
            }
            results.groups.insert(position.min(results.groups.len()), LoggedGroup::new(&answer));
            results.latest = Some(answer);
            let start = Instant::now();
            if start >= next_write_time {
                self.write_results(study, results).await?;
                next_write_time = Instant::now() + WRITE_INTERVAL_FACTOR * start.elapsed();
            }
        }
        self.write_results(study, results).await
    }

    async fn write_results(
        &self,
        study: &Study<'_>,
        results: &Results,
    ) -> Result<Answer, QueryError> {
        let latest = results.latest.as_ref().expect("each group comes from an answer");
        let mut logged = self.build_logged_answer(latest, results.groups.clone()).await?;
        (logged.policy, logged.min_cell_count) = (study.options.get_policy(), study.min_cell_count);
        let (pending, _) =
            self.accept_logged_answer(logged, latest).await.map_err(convert_error)?;
        pending.save(study.pending_file)?;
        Ok(pending)
    }
}

/// Returns the first range of `statements`, from `start` on, that `group` answers.
fn find_group(statements: &[&str], group: &LoggedGroup, start: usize) -> Option<Range<usize>> {
    let sqls = Vec::from_iter(group.statements.iter().map(|statement| statement.sql.as_str()));
    let start = start + statements[start..].windows(sqls.len()).position(|it| it == sqls)?;
    Some(start..start + sqls.len())
}

/// Returns the first `statements` that `groups` lack, and the index at which their group belongs.
fn find_gap(statements: &[&str], groups: &[LoggedGroup]) -> Option<(usize, Range<usize>)> {
    let mut start = 0;
    for (position, group) in groups.iter().enumerate() {
        let range = find_group(statements, group, start).expect("the study has each group");
        if range.start > start {
            return Some((position, start..range.start));
        }
        start = range.end;
    }
    (start < statements.len()).then_some((groups.len(), start..statements.len()))
}

fn is_too_large(error: &QueryError) -> bool {
    matches!(
        error,
        QueryError::SizeLimit(_)
            | QueryError::Planning(PlanningError::TooLarge { .. })
            | QueryError::InvalidRequest(AnswerError::TooManyScans)
    )
}
