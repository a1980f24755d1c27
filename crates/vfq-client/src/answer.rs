//! Answers, and the files from which anyone with the trust file can verify them again.

use std::ops::Deref;
use std::path::Path;
use std::time::{Duration, Instant};

use serde::{Deserialize, Serialize};
use vfq_core::sync::StateUpdate;
use vfq_files::{FileError, FileFormat};
use vfq_sql::parse_query;
use vfq_verify::answer::{
    AnswerVerifier, CoveragePolicy, ScanContributions, Statement, VerifiedAnswer, validate_request,
};
use vfq_verify::{Trust, VerifiedState};

use crate::QueryError;
use crate::clock::measure_cpu_time;

/// The format of a file that holds one [`SavedAnswer`].
pub const ANSWER_FORMAT: FileFormat = FileFormat { magic: b"vfq-answer\n", version: 1 };

/// A verified answer, and what it cost to obtain.
#[derive(Debug, Clone)]
pub struct Answer {
    /// The answer. Its methods are also available on `Answer` itself.
    pub verified: VerifiedAnswer,
    /// The cost.
    pub stats: AnswerStats,
}

/// The cost of one answer, apart from state sync.
#[derive(Debug, Clone, Copy, Default)]
pub struct AnswerStats {
    /// The size of all proofs received, including duplicates and invalid ones.
    pub answer_bytes: u64,
    /// The CPU time spent verifying proofs, cross-checking them and computing the result.
    pub verify_cpu_time: Duration,
    /// The size of the proofs and of their prefixes that the session's cache supplied.
    pub cached_bytes: u64,
    /// The number of proofs that came from that cache whole, without a request to their owners.
    pub cached_proof_count: usize,
    /// The CPU time spent searching and filling that cache.
    pub cache_cpu_time: Duration,
    /// The time from submission to the verified answer.
    pub latency: Duration,
    /// Whether the query waited for owners to build a view.
    pub waited_for_view: bool,
    /// The number of proofs carried over when the query last moved to a newer checkpoint.
    pub reused_proof_count: usize,
}

/// The inputs of an answer. Results and exclusions are not stored: verification recomputes them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct SavedAnswer {
    /// The checkpoint and the whole registry state that it seals.
    pub state: StateUpdate,
    /// The coverage that was required.
    pub policy: CoveragePolicy,
    /// The statements with their plans.
    pub statements: Vec<Statement>,
    /// The contributions to each scan.
    pub scans: Vec<ScanContributions>,
}

impl Answer {
    /// Returns everything that is needed to verify the answer again.
    pub fn to_saved(&self) -> SavedAnswer {
        let summary = self.summary();
        SavedAnswer {
            state: summary.state.to_update(),
            policy: summary.policy,
            statements: summary.statements.iter().map(|other| other.statement.clone()).collect(),
            scans: self.contributions().to_vec(),
        }
    }

    /// Writes the answer to `path`. The file holds per-owner cells, so only its owner can read it.
    pub fn save(&self, path: &Path) -> Result<(), FileError> {
        // The write renames a new file over `path`, which would destroy a device, a pipe or a link.
        if path.symlink_metadata().is_ok_and(|metadata| !metadata.is_file()) {
            return Err(FileError::invalid(path, "expected the path of a regular file"));
        }
        ANSWER_FORMAT.write(path, &self.to_saved())
    }
}

impl Deref for Answer {
    type Target = VerifiedAnswer;

    fn deref(&self) -> &VerifiedAnswer {
        &self.verified
    }
}

impl SavedAnswer {
    /// Makes every check of a live query except freshness. Needs no network and no clock.
    pub fn verify(self, trust: &Trust) -> Result<Answer, QueryError> {
        let start = Instant::now();
        validate_request(self.policy, self.statements.len()).map_err(report_invalid)?;
        let state = VerifiedState::advance(trust, None, &self.state).map_err(report_invalid)?;
        let mut statements = Vec::new();
        for statement in self.statements {
            let query = parse_query(&statement.sql, state.catalog().attributes());
            statements.push((statement, query.map_err(report_invalid)?));
        }

        let proofs = self.scans.iter().flat_map(|scan| &scan.proofs);
        let answer_bytes = proofs.map(|(_, proof)| proof.len() as u64).sum();
        let mut stats = AnswerStats { answer_bytes, ..AnswerStats::default() };
        let verified = measure_cpu_time(&mut stats.verify_cpu_time, || {
            let mut verifier = AnswerVerifier::new(&state, self.policy, statements)?;
            verifier.add_saved_contributions(self.scans)?;
            verifier.finish()
        });
        stats.latency = start.elapsed();
        Ok(Answer { verified: verified.map_err(report_invalid)?, stats })
    }
}

/// Reads and verifies a file that [`Answer::save`] wrote.
pub fn verify_saved_answer(path: &Path, trust: &Trust) -> Result<Answer, QueryError> {
    match ANSWER_FORMAT.read::<SavedAnswer>(path) {
        Ok(saved) => saved.verify(trust),
        Err(error @ FileError::Invalid { .. }) => Err(report_invalid(error)),
        Err(error) => Err(QueryError::Input(error)),
    }
}

fn report_invalid(error: impl ToString) -> QueryError {
    QueryError::InvalidAnswer(error.to_string())
}
