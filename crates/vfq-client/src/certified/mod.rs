//! Pending and Certified answers: their files, and the wait for attestations.

mod exceptions;
mod finalization;
#[cfg(feature = "fuzzing")]
pub mod fuzzing;
mod log_proofs;
mod replacement;
mod study;
mod study_progress;
mod summary;

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use vfq_core::attestation::AttestationProofs;
use vfq_core::ids::OwnerId;
use vfq_core::schema::Attribute;
use vfq_files::FileFormat;
use vfq_plan::query::Query;
use vfq_verify::VerifiedState;
use vfq_verify::answer::logged::{
    CountedEntry, LoggedAnswer, LoggedError, LoggedGroup, Uncertifiable,
};
use vfq_verify::answer::{AnswerError, CoveragePolicy, GroupBudget, StatementSummary};
use vfq_verify::row_proof::RowProofInput;

pub(crate) use self::exceptions::ContradictedOwners;
pub use self::study::Study;
use crate::answer::Origin;
use crate::answer_file::verify_in_parallel;
use crate::blocking::run_blocking;
use crate::clock::measure_cpu_time;
use crate::error::{PIN_REMEDY, describe_owners};
use crate::{Answer, ErrorKind, QueryError, Session};

/// The format of a file that holds one signed [`LoggedAnswer`].
pub const LOGGED_ANSWER_FORMAT: FileFormat =
    FileFormat { magic: b"vfq-logged-answer\n", version: 2 };

/// The reason that an answer has not become Certified. Its pending form stays valid.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum FinalizationError {
    #[error("the answer stays Committed, because {0}; row proofs can make it Verified")]
    Uncertifiable(Uncertifiable),
    #[error("only the analyst who signed the pending answer can finalize it")]
    OtherAuthor,
    #[error(
        "these owners are not Certified after {timeout:.0?}, and the answer is still pending: {}",
        describe_owners(.owners)
    )]
    Timeout { owners: BTreeSet<OwnerId>, timeout: Duration },
    #[error(
        "the answer is still pending, because these owners of the pin are overdue and have given no \
         row proof: {}; {PIN_REMEDY}",
        describe_owners(.0)
    )]
    Unproved(BTreeSet<OwnerId>),
    #[error(
        "repeat the query: a logged event, such as a suspension, has removed an owner from the pin"
    )]
    PinChanged,
    #[error(
        "repeat the query: the certifiers could not rebuild the coordinators' entries at these log \
         indexes: {}",
        describe_owners(.0)
    )]
    Exception(BTreeSet<u64>),
    #[error(
        "repeat the query: the period of these owners' results has expired or is waived, or their \
         certifiers or those certifiers' keys have changed, so the answer is still pending: {}",
        describe_owners(BTreeSet::from_iter(.0.iter().map(|(_, owner)| owner)))
    )]
    Unattestable(BTreeSet<(u64, OwnerId)>),
    #[error(
        "repeat the query: without these uncertified owners, a quantile, an extreme or a ranking \
         needs other histograms: {}",
        describe_owners(.0)
    )]
    NeedsRefinement(BTreeSet<OwnerId>),
}

impl FinalizationError {
    pub(crate) fn kind(&self) -> ErrorKind {
        match self {
            Self::Uncertifiable(_) | Self::OtherAuthor => ErrorKind::Usage,
            _ => ErrorKind::Unavailable,
        }
    }
}

impl Session {
    /// Returns the pending form of `answer`, which can be saved at once, and finalized later.
    pub async fn prepare_pending_answer(&self, answer: &Answer) -> Result<Answer, QueryError> {
        if answer.get_logged().is_some() || answer.is_saved() {
            return Ok(answer.clone());
        }
        let (logged, state) = (self.convert_live_answer(answer).await?, &answer.summary().state);
        Ok(self.accept_logged_answer(logged, state, Some(answer)).await.map_err(convert_error)?.0)
    }

    /// Returns the pending form of the live `answer`.
    async fn convert_live_answer(&self, answer: &Answer) -> Result<LoggedAnswer, QueryError> {
        // A disaster recovery keeps the checkpoints that precede a sync.
        self.replicate_checkpoints(answer).await?;
        let (summary, groups) = (answer.summary(), vec![LoggedGroup::new(answer)]);
        self.build_logged_answer(&summary.state, summary.policy, answer.min_cell_count, groups)
            .await
    }

    /// Returns the pending answer with `groups` at `state`. The session must have synchronized since
    /// their last entry.
    async fn build_logged_answer(
        &self,
        state: &VerifiedState,
        policy: CoveragePolicy,
        min_cell_count: Option<u64>,
        groups: Vec<LoggedGroup>,
    ) -> Result<LoggedAnswer, QueryError> {
        let checkpoint = self.state().checkpoint().clone();
        let mut logged = LoggedAnswer {
            author: self.key().public_key(),
            state: state.to_update(),
            pin: state.to_saved_pin(),
            policy,
            min_cell_count,
            groups,
            proofs: AttestationProofs {
                checkpoint: checkpoint.signed().clone(),
                prefixes: Vec::new(),
                attestations: Vec::new(),
            },
            row_proofs: Default::default(),
            author_state: None,
            has_earlier_mask: false,
        };
        self.prove_prefixes(&mut logged, &checkpoint).await?;
        Ok(logged)
    }

    /// Verifies the session's own `logged`, which has `state`, and may derive from `answer`.
    async fn accept_logged_answer(
        &self,
        logged: LoggedAnswer,
        state: &VerifiedState,
        answer: Option<&Answer>,
    ) -> Result<(Answer, Vec<CountedEntry>), LoggedError> {
        let (trust, key) = (self.trust().clone(), self.key().clone());
        let (state, mut stats) = (state.clone(), answer.map(|it| it.stats).unwrap_or_default());
        let statements = answer.map(|it| it.summary().statements.clone()).unwrap_or_default();
        run_blocking(move || {
            let parse = |sql: &str, schema: &[Attribute]| recall_query(&statements, sql, schema);
            let mut worker_cpu_time = Duration::ZERO;
            let mut verify_proofs = |state: &VerifiedState, inputs: &[RowProofInput]| {
                verify_in_parallel(state, inputs, &mut worker_cpu_time)
            };
            let (verified, entries) = measure_cpu_time(&mut stats.verify_cpu_time, || {
                // Row proofs need their owners' signed roots, which only the file's state has.
                let state = match logged.row_proofs.is_empty() {
                    true => state,
                    false => state.to_current().select_saved_pin(&trust, logged.pin.as_ref())?,
                };
                logged.verify(&trust, &state, &parse, &mut verify_proofs, GroupBudget::UNLIMITED)
            })?;
            stats.verify_cpu_time += worker_cpu_time;
            let min_cell_count = logged.min_cell_count;
            let origin = Origin::Logged { logged: Arc::new(logged), key: key.into() };
            Ok((Answer { min_cell_count, ..Answer::with_origin(verified, stats, origin) }, entries))
        })
        .await
    }
}

/// Like [`parse_query`], but one of the `known` statements keeps its dialect.
fn recall_query(
    known: &[StatementSummary],
    sql: &str,
    schema: &[Attribute],
) -> Result<Query, String> {
    let statement = known.iter().find(|known| known.statement.sql == sql);
    statement.map_or_else(|| parse_query(sql, schema), |known| Ok(Query::clone(&known.query)))
}

pub(crate) fn parse_query(sql: &str, schema: &[Attribute]) -> Result<Query, String> {
    vfq_sql::parse_query(sql, schema).map_err(|error| error.to_string())
}

/// Converts an error in a file that the session has built itself.
fn convert_error(error: LoggedError) -> QueryError {
    match error {
        LoggedError::Answer(AnswerError::Refused(summary)) => {
            QueryError::Refused { summary, stats: Box::default() }
        }
        LoggedError::Answer(error @ AnswerError::Evaluation { .. }) => {
            QueryError::InvalidRequest(error)
        }
        error => QueryError::InvalidAnswer(error.to_string()),
    }
}

fn needs_refinement(error: &LoggedError) -> bool {
    let LoggedError::Answer(AnswerError::Evaluation { error, .. }) = error else { return false };
    error.needs_refinement()
}
