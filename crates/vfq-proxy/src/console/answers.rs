//! The answers that the proxy keeps, so that every download holds the answer that a page shows.

use std::collections::VecDeque;
use std::sync::{Arc, OnceLock};

use hyper::StatusCode;
use parking_lot::Mutex;
use vfq_client::Answer;
use vfq_core::ids::OwnerId;
use vfq_report::DiscreditedOwner;
use vfq_report::Report;
use vfq_report::build_reports;

use super::event::{Outcome, StatementView};
use super::failure::ErrorView;
use super::response::HttpError;

/// The most answers kept. Each holds its proofs.
const MAX_RETAINED_ANSWERS: usize = 8;

/// The answers in use, least recently used first.
#[derive(Default)]
pub(super) struct AnswerStore(Mutex<VecDeque<Arc<RetainedAnswer>>>);

/// An unmasked answer. Each request for a part of it names its own `min_cell_count`.
pub(super) struct RetainedAnswer {
    id: String,
    pub answer: Answer,
    /// For an uploaded answer, the included owners that a later fraud proof discredits.
    pub discredited: Option<Vec<DiscreditedOwner>>,
    /// For an uploaded answer, the included owners that have been reset since.
    pub reset_owners: Option<Vec<OwnerId>>,
    pub note: Option<String>,
    /// For a Certified answer, the Committed one that it replaces.
    pub committed: Option<Answer>,
    /// The same values as `answer`, with everything that its file needs, once it has been saved.
    pub saved: OnceLock<Answer>,
}

impl AnswerStore {
    /// Keeps `retained`, and returns its outcome.
    pub fn insert_answer(&self, retained: RetainedAnswer, min_cell_count: Option<u64>) -> Outcome {
        let outcome = retained.build_outcome(min_cell_count);
        let mut answers = self.0.lock();
        if answers.len() == MAX_RETAINED_ANSWERS {
            answers.pop_front();
        }
        answers.push_back(Arc::new(retained));
        outcome
    }

    pub fn find_answer(&self, id: &str) -> Result<Arc<RetainedAnswer>, HttpError> {
        let mut answers = self.0.lock();
        let index = answers.iter().position(|retained| retained.id == id);
        let retained = index.and_then(|index| answers.remove(index)).ok_or_else(|| {
            let message = format!(
                "The proxy no longer has this answer: it keeps {MAX_RETAINED_ANSWERS} answers, \
                 until it stops. Run the query again."
            );
            HttpError::new(StatusCode::NOT_FOUND, message)
        })?;
        answers.push_back(retained.clone());
        Ok(retained)
    }
}

impl RetainedAnswer {
    pub fn new(answer: Answer) -> Self {
        // A counter would name another answer after a restart of the proxy.
        let id = hex::encode(rand::random::<[u8; 8]>());
        Self {
            id,
            answer,
            discredited: None,
            reset_owners: None,
            note: None,
            committed: None,
            saved: OnceLock::new(),
        }
    }

    pub fn build_outcome(&self, min_cell_count: Option<u64>) -> Outcome {
        let reports = self.build_reports(min_cell_count);
        let earlier_reports =
            (self.committed.iter()).flat_map(|committed| build_reports(committed, min_cell_count));
        let mut earlier_tables = earlier_reports.map(|report| report.table);
        Outcome {
            answer_id: Some(self.id.clone()),
            min_cell_count,
            can_finalize: !self.answer.is_saved()
                && self.answer.get_logged().is_none()
                && !self.answer.is_proved()
                && self.saved.get().is_none()
                && self.answer.check_certifiable().is_ok(),
            statements: (reports.iter().zip(&self.answer.summary().statements))
                .map(|(report, statement)| {
                    let earlier = earlier_tables.next().flatten();
                    let earlier = earlier.filter(|_| report.values_changed == Some(true));
                    StatementView::new(report, Some(&statement.query), earlier.as_ref())
                })
                .collect(),
            error: self.discredited.as_deref().and_then(ErrorView::from_discredited),
            note: self.note.clone(),
        }
    }

    pub fn build_report(
        &self,
        statement_index: usize,
        min_cell_count: Option<u64>,
    ) -> Result<Report, HttpError> {
        let report = self.build_reports(min_cell_count).into_iter().nth(statement_index);
        report.ok_or_else(HttpError::not_found)
    }

    fn build_reports(&self, min_cell_count: Option<u64>) -> Vec<Report> {
        let mut reports = build_reports(self.saved.get().unwrap_or(&self.answer), min_cell_count);
        for report in &mut reports {
            report.discredited.clone_from(&self.discredited);
            self.reset_owners.iter().for_each(|owners| report.add_reset_owners(owners));
        }
        reports
    }
}
