//! The content of a study's progress file, for `vfq-fuzz`. It has no header, signature or checksum.

use std::path::Path;

use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_verify::answer::logged::SavedRound;

use super::Study;
use super::study_progress::{AcceptedBatch, ProgressFile, StudyProgress};
use crate::query::StoredResults;
use crate::{Answer, QueryOptions};

/// Returns the progress of a study that has accepted `answer`, whose results are in `rounds`.
pub fn encode_progress(answer: &Answer, rounds: Vec<SavedRound>) -> Vec<u8> {
    let mut results = StoredResults::default();
    results.add_rounds(rounds, 1);
    let sqls = answer.summary().statements.iter().map(|it| it.statement.sql.clone()).collect();
    let batches = vec![(sqls, results, Some(AcceptedBatch::new(answer, false)))];
    encode(&ProgressFile { scope: Hash::ZERO, batches })
}

/// Resumes a study of `statements` from `input`, and returns `Some` if that keeps a batch.
///
/// # Panics
/// Unless the batches have each statement once, and can all be discarded.
pub fn check_progress(input: &[u8], statements: &[&str]) -> Option<()> {
    let file: ProgressFile = decode(input).ok()?;
    let study = Study {
        statements,
        options: QueryOptions::default(),
        min_cell_count: None,
        certification_timeout: None,
        progress_file: Path::new(""),
        pending_file: Path::new(""),
    };
    let classes = vec![(true, Vec::new()); statements.len()];
    let mut progress = StudyProgress::new(&study, &classes, file.scope, file.batches);
    let indexes = progress.batches.keys().flat_map(|&start| progress.get_range(start));
    assert!(indexes.eq(0..statements.len()));
    let groups = progress.build_groups();
    progress.discard_results(|_, _| true);
    assert!(progress.batches.values().all(|it| it.results.lock().list_round_clocks().is_empty()));
    (!groups.is_empty()).then_some(())
}
