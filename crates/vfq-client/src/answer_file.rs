//! The files from which anyone with the trust file can verify an answer again.

use std::collections::BTreeMap;
use std::path::Path;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rayon::prelude::*;
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use vfq_core::ids::{MemberId, OwnerId, PinId};
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::state::{DeltaError, Principal, RecordsDelta, StateDelta};
use vfq_core::sync::StateUpdate;
use vfq_files::{FileError, FileFormat, write_atomically};
use vfq_plan::query::Query;
use vfq_sql::parse_query;
use vfq_verify::answer::logged::LoggedAnswer;
use vfq_verify::answer::{
    AnswerVerifier, CoveragePolicy, GroupBudget, ReportedReason, RowProofVerifier, Statement,
    VerifiedAnswer, validate_request,
};
use vfq_verify::row_proof::{
    RowProof, RowProofError, RowProofInput, VerifiedRowProof, verify_row_proofs,
};
use vfq_verify::{Trust, VerifiedState};

use crate::answer::Origin;
use crate::certified::{LOGGED_ANSWER_FORMAT, parse_query as parse_logged_query};
use crate::clock::{measure_cpu_time, measure_in_pool};
use crate::row_proofs::ROW_PROOF_BATCH_SIZE;
use crate::{Answer, AnswerStats, QueryError};

/// The format of a file that holds one signed [`SavedAnswer`].
pub const ANSWER_FORMAT: FileFormat = FileFormat { magic: b"vfq-answer\n", version: 5 };

/// The inputs of an answer. Results are not stored: verification recomputes them.
///
/// The analyst signs it, because valid inputs stay valid when an owner is removed from them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SavedAnswer {
    /// The key of the analyst who accepted the answer.
    pub author: PublicKey,
    /// The checkpoint and the registry state that it seals, with the included owners' signed roots.
    pub state: StateUpdate,
    /// The coverage that was required.
    pub policy: CoveragePolicy,
    /// Whoever shows the results masks the aggregates over fewer records.
    pub min_cell_count: Option<u64>,
    /// The statements with their plans.
    pub statements: Vec<Statement>,
    /// The excluded owners, each with the author's reason.
    pub exclusions: BTreeMap<OwnerId, ReportedReason>,
    /// For each statement, the cells and the row proof of each included owner.
    pub row_proofs: Vec<BTreeMap<OwnerId, RowProof>>,
    /// The pin of a historical answer and its state, which then has the signed roots.
    pub pin: Option<(PinId, StateDelta)>,
}

impl Signable for SavedAnswer {
    const DOMAIN: &'static str = "vfq/saved-answer/v4";
}

impl Answer {
    /// Returns the content of the answer's file, which shows the cells of each owner. Returns `None`
    /// for a live answer in which an included owner lacks a row proof, which [`Session::certify_answer`](crate::Session::certify_answer) adds.
    pub fn encode_file(&self) -> Option<Bytes> {
        match &self.origin {
            Origin::File { content, .. } => Some(content.clone()),
            Origin::Logged { logged, key } => {
                let logged = LoggedAnswer {
                    min_cell_count: self.min_cell_count,
                    ..LoggedAnswer::clone(logged)
                };
                let signed = Signed::sign(logged, self.summary().state.network(), key);
                Some(LOGGED_ANSWER_FORMAT.encode(&signed).into())
            }
            Origin::Session(key) => {
                let saved = SavedAnswer::new(self, key.public_key())?;
                let signed = Signed::sign(saved, self.summary().state.network(), key);
                Some(ANSWER_FORMAT.encode(&signed).into())
            }
        }
    }

    /// Writes [`Self::encode_file`] to `path`, which only its creator can read.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        // The write renames a new file over `path`, which would destroy a device, a pipe or a link.
        if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(FileError::invalid(path, "expected the path of a regular file"));
        }
        let reject =
            || FileError::invalid(path, "only an answer with every row proof can be saved");
        write_atomically(path, &self.encode_file().ok_or_else(reject)?)
    }
}

/// Reads and verifies a file that [`Answer::save`] wrote.
pub fn verify_saved_answer(path: &Path, trust: &Trust) -> Result<Answer, QueryError> {
    let content = std::fs::read(path).map_err(FileError::with_path(path));
    verify_answer_file(content.map_err(QueryError::Input)?.into(), trust)
}

/// Verifies the state and every row proof or attestation, and computes the results. Needs no
/// network and no clock.
pub fn verify_answer_file(content: Bytes, trust: &Trust) -> Result<Answer, QueryError> {
    verify_limited_file(content, trust, None)
}

/// Like [`verify_answer_file`]. With `max_group_count`, it rejects a file in which one query has
/// more groups or all tables have more rows, and any of an earlier format.
pub fn verify_limited_file(
    content: Bytes,
    trust: &Trust,
    max_group_count: Option<usize>,
) -> Result<Answer, QueryError> {
    let budget = max_group_count.map_or(GroupBudget::UNLIMITED, GroupBudget::new);
    let start = Instant::now();
    let mut stats = AnswerStats { answer_bytes: content.len() as u64, ..AnswerStats::default() };
    let mut worker_cpu_time = Duration::ZERO;
    let (mut min_cell_count, mut logged) = (None, None);
    let (verified, author) = measure_cpu_time(&mut stats.verify_cpu_time, || {
        let mut verify_proofs = |state: &VerifiedState, inputs: &[RowProofInput]| {
            verify_in_parallel(state, inputs, &mut worker_cpu_time)
        };
        if content.starts_with(LOGGED_ANSWER_FORMAT.magic) {
            let file = decode_logged_file(&content, trust)?;
            let state = verify_state(trust, &file.state)?;
            let author_state = file.author_state.as_ref().map(|it| verify_state(trust, it));
            let author =
                find_author(author_state.transpose()?.as_ref().unwrap_or(&state), &file.author)?;
            let state = state.select_saved_pin(trust, file.pin.as_ref()).map_err(report_invalid)?;
            let (verified, _) = file
                .verify(trust, &state, &parse_logged_query, &mut verify_proofs, budget)
                .map_err(report_invalid)?;
            (min_cell_count, logged) = (file.min_cell_count, Some(Arc::new(file)));
            return Ok((verified, Some(author)));
        }
        if max_group_count.is_none()
            && let Some(result) =
                vfq_legacy::answer::verify_answer_file(&content, trust, &mut verify_proofs)
        {
            return result.map_err(|error| report_invalid(format!("{error:#}")));
        }
        // Version 4 differs only in having no `Plan::MaskedSums`.
        let earlier = FileFormat { version: 4, ..ANSWER_FORMAT };
        let format = if has_version(&content, &earlier) { earlier } else { ANSWER_FORMAT };
        let file = decode_file(format, &content, trust, |it: &SavedAnswer| it.author)?;
        min_cell_count = file.min_cell_count;
        let has_earlier_mask = min_cell_count > Some(1) && !has_version(&content, &ANSWER_FORMAT);
        let (verified, author) =
            file.verify(trust, has_earlier_mask, &mut verify_proofs, budget)?;
        Ok((verified, Some(author)))
    })?;
    stats.verify_cpu_time += worker_cpu_time;
    stats.latency = start.elapsed();
    let origin = Origin::File { content, author, logged };
    Ok(Answer { min_cell_count, ..Answer::with_origin(verified, stats, origin) })
}

impl SavedAnswer {
    fn new(answer: &Answer, author: PublicKey) -> Option<Self> {
        let (summary, proofs) = (answer.summary(), answer.list_saved_proofs()?);
        let state = summary.state.with_roots(proofs.iter().flatten().map(|proof| proof.root()));
        let state = state.expect("each proof is of a root in the state");
        let row_proofs = proofs.iter().map(|proofs| {
            let inputs = proofs.iter().map(|proof| proof.input());
            inputs.map(|input| (input.owner, input.proof.clone())).collect()
        });
        Some(Self {
            author,
            state: state.to_update(),
            pin: state.to_saved_pin(),
            policy: summary.policy,
            min_cell_count: answer.min_cell_count,
            statements: summary.statements.iter().map(|other| other.statement.clone()).collect(),
            exclusions: answer.list_saved_exclusions(),
            row_proofs: row_proofs.collect(),
        })
    }

    fn verify(
        self,
        trust: &Trust,
        has_earlier_mask: bool,
        verify_proofs: RowProofVerifier,
        budget: GroupBudget,
    ) -> Result<(VerifiedAnswer, MemberId), QueryError> {
        let Self { author, state, policy, statements, exclusions, row_proofs, pin, .. } = self;
        validate_request(policy, statements.len()).map_err(report_invalid)?;
        let state = verify_state(trust, &state)?;
        let author = find_author(&state, &author)?;
        let state = state.select_saved_pin(trust, pin.as_ref()).map_err(report_invalid)?;
        let parse_statement = |statement: Statement| {
            let query = parse_query(&statement.sql, state.catalog().attributes());
            query
                .map(|query| (statement, Query { has_earlier_mask, ..query }))
                .map_err(report_invalid)
        };
        let statements = statements.into_iter().map(parse_statement).collect::<Result<_, _>>()?;
        let answer = AnswerVerifier::new(&state, policy, statements).and_then(|verifier| {
            verifier.verify_saved(&exclusions, &row_proofs, verify_proofs, budget)
        });
        Ok((answer.map_err(report_invalid)?, author))
    }
}

/// Like [`decode_file`], for a pending or Certified file of either version.
fn decode_logged_file(content: &[u8], trust: &Trust) -> Result<LoggedAnswer, QueryError> {
    let earlier = FileFormat { version: 1, ..LOGGED_ANSWER_FORMAT };
    if has_version(content, &earlier) {
        return Ok(decode_file(earlier, content, trust, |it: &LoggedAnswer<(), (), ()>| {
            it.author
        })?
        .into());
    }
    decode_file(LOGGED_ANSWER_FORMAT, content, trust, |it: &LoggedAnswer| it.author)
}

fn has_version(content: &[u8], format: &FileFormat) -> bool {
    content
        .strip_prefix(format.magic)
        .is_some_and(|it| it.starts_with(&format.version.to_le_bytes()))
}

/// Decodes the `content` of a file, and checks that its author has signed it.
fn decode_file<T: Signable + DeserializeOwned>(
    format: FileFormat,
    content: &[u8],
    trust: &Trust,
    get_author: fn(&T) -> PublicKey,
) -> Result<T, QueryError> {
    let signed: Signed<T> = format.decode(content).map_err(report_invalid)?;
    // The signature covers the canonical encoding, and decoding also accepts others.
    if format.encode(&signed) != content {
        return Err(report_invalid("the file has been edited: its encoding is not canonical"));
    }
    if signed.verify(trust.network(), &get_author(&signed.body)).is_err() {
        return Err(report_invalid(
            "the file has been edited, or belongs to another network: its analyst's signature \
             does not match",
        ));
    }
    Ok(signed.body)
}

/// Verifies a `state` of a file.
fn verify_state(trust: &Trust, state: &StateUpdate) -> Result<VerifiedState, QueryError> {
    if !matches!(state.delta.records, RecordsDelta::Summary { .. }) {
        return Err(report_invalid(DeltaError::WrongScope));
    }
    if state.prefix_proof.is_some() || state.nonce_proof.is_some() {
        return Err(report_invalid("the state has a prefix_proof or a nonce_proof"));
    }
    VerifiedState::advance(trust, None, state).map_err(report_invalid)
}

/// Returns the analyst that has the key `author` in `state`.
fn find_author(state: &VerifiedState, author: &PublicKey) -> Result<MemberId, QueryError> {
    let Some(Principal::Analyst(analyst)) = state.find_principal(author) else {
        return Err(report_invalid(format!("the signing key {author} belongs to no analyst")));
    };
    Ok(analyst)
}

/// Verifies `inputs` on all cores, and adds the CPU time of the other threads to `worker_cpu_time`.
pub(crate) fn verify_in_parallel(
    state: &VerifiedState,
    inputs: &[RowProofInput],
    worker_cpu_time: &mut Duration,
) -> Vec<Result<VerifiedRowProof, RowProofError>> {
    let verify_batch = |batch: &[RowProofInput]| verify_row_proofs(state, batch.to_vec(), 1);
    let core_count = std::thread::available_parallelism().map_or(1, usize::from);
    let thread_count = core_count.min(inputs.len().div_ceil(ROW_PROOF_BATCH_SIZE));
    let verify_batches = |task_count| match task_count {
        1 => inputs.chunks(ROW_PROOF_BATCH_SIZE).map(verify_batch).collect(),
        _ => inputs.par_chunks(ROW_PROOF_BATCH_SIZE).map(verify_batch).collect(),
    };
    // The global pool has no threads in a forked child.
    let mut own_time = Duration::ZERO;
    let (results, cpu_time): (Vec<_>, _) =
        measure_cpu_time(&mut own_time, || measure_in_pool(thread_count, verify_batches));
    *worker_cpu_time += cpu_time.saturating_sub(own_time);
    results.into_iter().flatten().collect()
}

fn report_invalid(error: impl ToString) -> QueryError {
    QueryError::InvalidAnswer(error.to_string())
}
