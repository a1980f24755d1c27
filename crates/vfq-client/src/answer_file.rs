//! The files from which anyone with the trust file can verify an answer again.

use std::collections::BTreeMap;
use std::path::Path;
use std::time::{Duration, Instant};

use bytes::Bytes;
use rayon::prelude::*;
use serde::{Deserialize, Serialize};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, Signable, Signed};
use vfq_core::state::Principal;
use vfq_core::sync::StateUpdate;
use vfq_files::{FileError, FileFormat, write_atomically};
use vfq_sql::parse_query;
use vfq_verify::answer::{
    AnswerVerifier, CommittedAnswer, CoveragePolicy, ReportedReason, RoundContributions,
    SavedRoundScan, Statement, VerifiedAnswer, validate_request,
};
use vfq_verify::row_proof::{
    RowProof, RowProofError, RowProofInput, VerifiedRowProof, verify_row_proofs,
};
use vfq_verify::{Trust, VerifiedState};

use crate::answer::Origin;
use crate::clock::{measure_cpu_time, measure_in_pool};
use crate::row_proofs::ROW_PROOF_BATCH_SIZE;
use crate::{Answer, AnswerStats, QueryError};

/// The format of a file that holds one signed [`SavedAnswer`].
pub const ANSWER_FORMAT: FileFormat = FileFormat { magic: b"vfq-answer\n", version: 4 };

/// The inputs of an answer. Results are not stored: verification recomputes them.
///
/// The analyst signs it, because valid inputs stay valid when an owner is removed from them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SavedAnswer {
    /// The key of the analyst who accepted the answer.
    pub author: PublicKey,
    /// The checkpoint and the whole registry state that it seals.
    pub state: StateUpdate,
    /// The coverage that was required.
    pub policy: CoveragePolicy,
    /// The statements with their plans.
    pub statements: Vec<Statement>,
    /// The contributions to each scan.
    pub round_scans: Vec<SavedRoundScan>,
    /// The excluded owners, some of which may have contributed.
    pub exclusions: Vec<(OwnerId, ReportedReason)>,
    /// The share of a value above which a contribution has a row proof.
    pub max_unproved_share: f64,
    /// The row proofs of each statement.
    pub row_proofs: Vec<BTreeMap<OwnerId, RowProof>>,
}

impl Signable for SavedAnswer {
    const DOMAIN: &'static str = "vfq/saved-answer/v4";
}

impl Answer {
    /// Returns the content of the answer's file, which shows the cells of each owner.
    pub fn encode_file(&self) -> Bytes {
        match &self.origin {
            Origin::File { content, .. } => content.clone(),
            Origin::Session(key) => {
                let saved = SavedAnswer::new(self, key.public_key());
                ANSWER_FORMAT
                    .encode(&Signed::sign(saved, self.summary().state.network(), key))
                    .into()
            }
        }
    }

    /// Writes [`Self::encode_file`] to `path`, which only its creator can read.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        // The write renames a new file over `path`, which would destroy a device, a pipe or a link.
        if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(FileError::invalid(path, "expected the path of a regular file"));
        }
        write_atomically(path, &self.encode_file())
    }
}

/// Reads and verifies a file that [`Answer::save`] wrote.
pub fn verify_saved_answer(path: &Path, trust: &Trust) -> Result<Answer, QueryError> {
    let content = std::fs::read(path).map_err(FileError::with_path(path));
    verify_answer_file(content.map_err(QueryError::Input)?.into(), trust)
}

/// Makes every check of a live query except freshness. Needs no network and no clock.
pub fn verify_answer_file(content: Bytes, trust: &Trust) -> Result<Answer, QueryError> {
    let start = Instant::now();
    let mut stats = AnswerStats { answer_bytes: content.len() as u64, ..AnswerStats::default() };
    let mut worker_cpu_time = Duration::ZERO;
    let (verified, author) = measure_cpu_time(&mut stats.verify_cpu_time, || {
        let mut verify_proofs = |state: &VerifiedState, inputs: &[RowProofInput]| {
            verify_in_parallel(state, inputs, &mut worker_cpu_time)
        };
        if let Some(result) =
            vfq_legacy::answer::verify_answer_file(&content, trust, &mut verify_proofs)
        {
            return result.map_err(|error| report_invalid(format!("{error:#}")));
        }
        let (verified, author) =
            SavedAnswer::decode_file(&content, trust)?.verify(trust, &mut worker_cpu_time)?;
        Ok((verified, Some(author)))
    })?;
    stats.verify_cpu_time += worker_cpu_time;
    stats.latency = start.elapsed();
    Ok(Answer::with_origin(verified, stats, Origin::File { content, author }))
}

impl SavedAnswer {
    fn new(answer: &VerifiedAnswer, author: PublicKey) -> Self {
        let summary = answer.summary();
        let row_proofs = answer.statements().iter().map(|statement| {
            let proofs = statement.row_proofs().iter();
            proofs.map(|(&owner, proof)| (owner, proof.input().proof.clone())).collect()
        });
        let proofs = answer.statements().iter().flat_map(|other| other.row_proofs().values());
        let state = summary.state.with_roots(proofs.map(VerifiedRowProof::root));
        Self {
            author,
            state: state.expect("each proof is of a root in the state").to_update(),
            policy: summary.policy,
            statements: summary.statements.iter().map(|other| other.statement.clone()).collect(),
            round_scans: answer.list_round_scans().map(RoundContributions::to_saved).collect(),
            exclusions: answer.list_saved_exclusions(),
            max_unproved_share: answer.get_saved_share(),
            row_proofs: row_proofs.collect(),
        }
    }

    /// Decodes the `content` of a file, and checks that its `author` has signed it.
    fn decode_file(content: &[u8], trust: &Trust) -> Result<Self, QueryError> {
        let signed: Signed<Self> = ANSWER_FORMAT.decode(content).map_err(report_invalid)?;
        // The signature covers the canonical encoding, and decoding also accepts others.
        if ANSWER_FORMAT.encode(&signed) != content {
            return Err(report_invalid("the file has been edited: its encoding is not canonical"));
        }
        if signed.verify(trust.network(), &signed.body.author).is_err() {
            return Err(report_invalid(
                "the file has been edited, or belongs to another network: its analyst's signature \
                 does not match",
            ));
        }
        Ok(signed.body)
    }

    fn verify(
        self,
        trust: &Trust,
        worker_cpu_time: &mut Duration,
    ) -> Result<(VerifiedAnswer, MemberId), QueryError> {
        let Self {
            author,
            state,
            policy,
            statements,
            round_scans,
            exclusions,
            max_unproved_share,
            row_proofs,
        } = self;
        if state.prefix_proof.is_some() || state.nonce_proof.is_some() {
            return Err(report_invalid("the state has a prefix_proof or a nonce_proof"));
        }
        if row_proofs.len() != statements.len() {
            return Err(report_invalid("row_proofs does not have one entry for each statement"));
        }
        validate_request(policy, statements.len()).map_err(report_invalid)?;
        let state = VerifiedState::advance(trust, None, &state).map_err(report_invalid)?;
        let Some(Principal::Analyst(author)) = state.find_principal(&author) else {
            return Err(report_invalid(format!("the signing key {author} belongs to no analyst")));
        };
        let parse_statement = |statement: Statement| {
            let query = parse_query(&statement.sql, state.catalog().attributes());
            query.map(|query| (statement, query)).map_err(report_invalid)
        };
        let statements = statements.into_iter().map(parse_statement).collect::<Result<_, _>>()?;
        let committed = AnswerVerifier::new(&state, policy, statements).and_then(|mut verifier| {
            verifier.add_saved_exclusions(&exclusions);
            verifier.add_saved_results(trust, round_scans)?;
            verifier.into_committed().require_proofs(max_unproved_share)
        });
        let mut committed = committed.map_err(report_invalid)?;
        add_row_proofs(&mut committed, row_proofs, worker_cpu_time)?;
        Ok((committed.finish().map_err(report_invalid)?, author))
    }
}

/// Verifies the `row_proofs` of each statement, and adds them to `answer`.
fn add_row_proofs(
    answer: &mut CommittedAnswer,
    row_proofs: Vec<BTreeMap<OwnerId, RowProof>>,
    worker_cpu_time: &mut Duration,
) -> Result<(), QueryError> {
    let mut inputs = Vec::new();
    for (statement, proofs) in answer.statements().iter().zip(row_proofs) {
        for (scans, owners) in statement.group_owners(proofs.keys().copied()) {
            inputs.extend(owners.into_iter().map(|owner| RowProofInput {
                owner,
                scans: scans.clone(),
                proof: proofs[&owner].clone(),
            }));
        }
    }
    let results = verify_in_parallel(answer.state(), &inputs, worker_cpu_time);
    for (RowProofInput { owner, .. }, result) in inputs.iter().zip(results) {
        let report_error =
            |error| report_invalid(format!("the row proof of owner {owner} is rejected: {error}"));
        answer.add_row_proof(&result.map_err(report_error)?);
    }
    Ok(())
}

/// Verifies `inputs` on all cores, and adds the CPU time of the other threads to `worker_cpu_time`.
fn verify_in_parallel(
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
