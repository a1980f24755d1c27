//! The results of a study so far, and the file from which a later run continues.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::sync::Arc;

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{AttributeId, OwnerId};
use vfq_core::keys::{Signable, Signed};
use vfq_files::{FileError, FileFormat};
use vfq_verify::VerifiedState;
use vfq_verify::answer::logged::LoggedGroup;
use vfq_verify::answer::{MAX_STATEMENTS, list_pin_events};

use super::Study;
use crate::query::StoredResults;
use crate::{Answer, ErrorKind, QueryError, Session, verify_saved_answer};

const PROGRESS_FORMAT: FileFormat = FileFormat { magic: b"vfq-study-progress\n", version: 1 };

/// The result of `AnswerVerifier::classify_statements`. Only statements of one class share a query.
pub(super) type Class = (bool, Vec<AttributeId>);

/// The batches of a study, which have each of its statements once.
pub(super) struct StudyProgress {
    /// The result of [`compute_scope`] for all results.
    pub scope: Hash,
    /// By the index of the first statement.
    pub batches: BTreeMap<usize, Batch>,
}

/// Consecutive statements that share a query.
pub(super) struct Batch {
    pub statement_count: usize,
    /// Whether attestations are expected to replace its row proofs.
    pub is_certifiable: bool,
    /// The batch's query adds to them.
    pub results: Arc<Mutex<StoredResults>>,
    /// Has a value once a query has accepted `results`, until one of them is discarded.
    pub accepted: Option<AcceptedBatch>,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) struct AcceptedBatch {
    /// The result of [`compute_conditions`] for the query.
    pub conditions: Hash,
    /// It has no rounds.
    pub group: LoggedGroup,
    /// The digests of the group's scans.
    scans: BTreeSet<Hash>,
}

/// The analyst signs it, because only the analyst has checked the tags and the row proofs.
#[derive(Serialize, Deserialize)]
pub(super) struct ProgressFile {
    pub scope: Hash,
    pub batches: Vec<SavedBatch>,
}

type SavedBatch = (Vec<String>, StoredResults, Option<AcceptedBatch>);

impl Signable for ProgressFile {
    const DOMAIN: &'static str = "vfq/study-progress/v1";
}

/// Identifies the roots and the history in which results are valid. A new epoch may lack their entries.
pub(super) fn compute_scope(state: &VerifiedState) -> Hash {
    let pin = state.get_pin().map(|(pinned, _)| (pinned.id(), pinned.seal()));
    hash_value("vfq/study-scope/v1", &(pin, state.current_catalog().key_set().body.epoch.number))
}

/// Identifies what decides a statement's owners and scans, which must be equal for all tables.
pub(super) fn compute_conditions(state: &VerifiedState, is_masked: bool) -> Hash {
    let events = list_pin_events(state).into_iter().map(|(owner, it)| (owner, it.to_string()));
    hash_value("vfq/study-conditions/v1", &(Vec::from_iter(events), is_masked))
}

impl StudyProgress {
    /// Divides the statements into batches, among which are those of `saved` that they still contain.
    pub fn new(study: &Study, classes: &[Class], scope: Hash, saved: Vec<SavedBatch>) -> Self {
        let (mut batches, mut end) = (BTreeMap::new(), 0);
        for (sqls, results, accepted) in saved.into_iter().filter(|(sqls, ..)| !sqls.is_empty()) {
            let mut windows = study.statements[end..].windows(sqls.len());
            if let Some(start) = windows.position(|it| it == sqls).map(|offset| end + offset) {
                end = start + sqls.len();
                let is_certifiable = classes[start..end].iter().all(|class| class.0);
                batches.insert(
                    start,
                    Batch { accepted, ..Batch::new(sqls.len(), is_certifiable, results) },
                );
            }
        }
        let mut start = 0;
        while start < classes.len() {
            let is_alike =
                |&it: &usize| classes[it] == classes[start] && !batches.contains_key(&it);
            let count = (start..classes.len()).take(MAX_STATEMENTS).take_while(is_alike).count();
            let create_batch = || Batch::new(count, classes[start].0, StoredResults::default());
            start += batches.entry(start).or_insert_with(create_batch).statement_count;
        }
        Self { scope, batches }
    }

    /// Returns the indexes of the statements of the batch at `start`.
    pub fn get_range(&self, start: usize) -> Range<usize> {
        start..start + self.batches[&start].statement_count
    }

    /// Halves the batch at `start`, and returns the start of the second half. Both keep the results.
    pub fn divide_batch(&mut self, start: usize) -> usize {
        let first = self.batches.get_mut(&start).expect("the batch exists");
        let count = first.statement_count / 2;
        let second = Batch::new(count, first.is_certifiable, first.results.lock().clone());
        first.statement_count -= count;
        let middle = start + first.statement_count;
        self.batches.insert(middle, second);
        middle
    }

    /// Returns the number of statements in accepted batches.
    pub fn count_accepted(&self) -> usize {
        let accepted = self.batches.values().filter(|batch| batch.accepted.is_some());
        accepted.map(|batch| batch.statement_count).sum()
    }

    /// Returns the groups of the accepted batches, with their results.
    pub fn build_groups(&self) -> Vec<LoggedGroup> {
        let groups = self.batches.values().filter_map(|batch| {
            let AcceptedBatch { group, scans, .. } = batch.accepted.as_ref()?;
            Some(LoggedGroup { rounds: batch.results.lock().select_scans(scans), ..group.clone() })
        });
        groups.collect()
    }

    /// Discards each result of a certifiable batch whose entry's log index and owner satisfy
    /// `is_discarded`. Returns the greatest such index.
    pub fn discard_results(&mut self, is_discarded: impl Fn(u64, OwnerId) -> bool) -> Option<u64> {
        let batches = self.batches.values_mut().filter(|batch| batch.is_certifiable);
        let indexes = batches.filter_map(|batch| {
            let index = batch.results.lock().discard_results(&is_discarded)?;
            batch.accepted = None;
            Some(index)
        });
        indexes.max()
    }
}

impl Batch {
    fn new(statement_count: usize, is_certifiable: bool, results: StoredResults) -> Self {
        Self { statement_count, is_certifiable, results: Arc::new(results.into()), accepted: None }
    }
}

impl AcceptedBatch {
    pub fn new(answer: &Answer, is_masked: bool) -> Self {
        Self {
            conditions: compute_conditions(&answer.summary().state, is_masked),
            group: LoggedGroup { rounds: Vec::new(), ..LoggedGroup::new(answer) },
            scans: answer.list_round_scans().map(|it| it.scan().compute_digest()).collect(),
        }
    }
}

impl Session {
    /// Returns the batches that an earlier run has stored with the analyst's current key and `scope`.
    pub(super) fn read_batches(
        &self,
        study: &Study,
        scope: Hash,
    ) -> Result<Vec<SavedBatch>, QueryError> {
        let report_invalid = |path: &std::path::Path, error: &dyn std::fmt::Display| {
            tracing::warn!("{} is invalid, so its statements run again: {error}", path.display());
            Ok(Vec::new())
        };
        if study.progress_file.exists() {
            let content = std::fs::read(study.progress_file);
            let content = content.map_err(FileError::with_path(study.progress_file))?;
            return match PROGRESS_FORMAT.decode::<Signed<ProgressFile>>(&content) {
                Ok(file) => {
                    let is_own =
                        file.verify(self.trust().network(), &self.key().public_key()).is_ok();
                    Ok(if is_own && file.body.scope == scope {
                        file.body.batches
                    } else {
                        Vec::new()
                    })
                }
                Err(error) => report_invalid(study.progress_file, &error),
            };
        }
        if !study.pending_file.exists() {
            return Ok(Vec::new());
        }
        let answer = match verify_saved_answer(study.pending_file, self.trust()) {
            Err(error) if error.kind() == ErrorKind::Verification => {
                return report_invalid(study.pending_file, &error);
            }
            result => result?,
        };
        let state = &answer.summary().state;
        let logged = answer.get_logged().into_iter().filter(|logged| {
            logged.author == self.key().public_key() && compute_scope(state) == scope
        });
        let batches = logged.flat_map(|logged| &logged.groups).map(|group| {
            let mut results = StoredResults::default();
            results.add_rounds(group.rounds.clone(), state.current_catalog().clock_ms());
            (group.statements.iter().map(|it| it.sql.clone()).collect(), results, None)
        });
        Ok(batches.collect())
    }

    /// The results stay in memory, so a failure costs nothing unless the study is interrupted.
    pub(super) fn write_progress(&self, study: &Study, progress: &StudyProgress) {
        let batches = progress.batches.iter().map(|(&start, batch)| {
            let sqls = study.statements[progress.get_range(start)].iter().map(|&it| it.to_owned());
            (sqls.collect(), batch.results.lock().clone(), batch.accepted.clone())
        });
        let file = ProgressFile { scope: progress.scope, batches: batches.collect() };
        let file = Signed::sign(file, self.trust().network(), self.key());
        if let Err(error) = PROGRESS_FORMAT.write(study.progress_file, &file) {
            tracing::warn!("cannot store the study's progress: {error}");
        }
    }
}
