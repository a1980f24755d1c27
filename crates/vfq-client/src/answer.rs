//! Verified answers, with their cost and their origin.

use std::ops::Deref;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use parking_lot::Mutex;
use vfq_core::ids::MemberId;
use vfq_core::keys::SecretKey;
use vfq_verify::answer::VerifiedAnswer;
use vfq_verify::answer::logged::LoggedAnswer;
use vfq_verify::row_proof::VerifiedRowProof;

/// A verified answer, and what it cost to obtain.
#[derive(Debug, Clone)]
pub struct Answer {
    /// The answer. Its methods are also available on `Answer` itself.
    pub verified: VerifiedAnswer,
    /// The cost.
    pub stats: AnswerStats,
    /// The masking that the answer's file imposes on whoever shows it.
    pub(crate) min_cell_count: Option<u64>,
    pub(crate) origin: Origin,
    /// A time after that of every checkpoint in the answer.
    pub(crate) accepted_at: Instant,
    /// The row proofs that attempts to certify the answer, or one of its statements, have received.
    pub(crate) kept_proofs: Arc<Mutex<Vec<VerifiedRowProof>>>,
}

#[derive(Debug, Clone)]
pub(crate) enum Origin {
    /// A session with this key has accepted the answer.
    Session(Box<SecretKey>),
    /// A session with `key` has made the answer pending or Certified.
    Logged { logged: Arc<LoggedAnswer>, key: Box<SecretKey> },
    /// The answer is from a file. In format version 1, that has no `author`.
    File { content: Bytes, author: Option<MemberId>, logged: Option<Arc<LoggedAnswer>> },
}

/// The cost of one answer, apart from state sync.
#[derive(Debug, Clone, Copy, Default)]
pub struct AnswerStats {
    /// The size of all proofs received, including duplicates and invalid ones.
    pub answer_bytes: u64,
    /// The CPU time spent planning, verifying proofs and computing the result.
    pub verify_cpu_time: Duration,
    /// The time from submission to the verified answer.
    pub latency: Duration,
    /// The part of `latency` in which the query waited for a round.
    pub join_time: Duration,
    /// The time from submission until the contributions were complete. Row proofs follow that.
    pub committed_after: Duration,
    /// The number of rounds that the query joined, which is usually 1.
    pub round_count: usize,
    /// The number of row proofs that the answer needed.
    pub row_proof_count: usize,
}

impl Answer {
    /// Returns an answer that the analyst with `key` has accepted, and signs when it is saved.
    pub fn new(verified: VerifiedAnswer, stats: AnswerStats, key: &SecretKey) -> Self {
        Self::with_origin(verified, stats, Origin::Session(Box::new(key.clone())))
    }

    pub(crate) fn with_origin(
        verified: VerifiedAnswer,
        stats: AnswerStats,
        origin: Origin,
    ) -> Self {
        let (accepted_at, kept_proofs) = (Instant::now(), Arc::default());
        Self { verified, stats, min_cell_count: None, origin, accepted_at, kept_proofs }
    }

    /// Makes the answer's file, unless it was read from one, mask the aggregates over fewer than
    /// `min_cell_count` records in its reports. The file still holds every cell.
    pub fn with_masking(self, min_cell_count: Option<u64>) -> Self {
        if self.is_saved() { self } else { Self { min_cell_count, ..self } }
    }

    /// Returns the least masking that a report of the answer must have.
    pub fn min_cell_count(&self) -> Option<u64> {
        self.min_cell_count
    }

    /// Returns the evidence of a pending or Certified answer.
    pub fn get_logged(&self) -> Option<&LoggedAnswer> {
        match &self.origin {
            Origin::Session(_) => None,
            Origin::Logged { logged, .. } => Some(logged),
            Origin::File { logged, .. } => logged.as_deref(),
        }
    }

    /// Returns only the statement with `index`, over the same owners, so that saving it discloses
    /// nothing of the others. Returns `None` for a study, and for a group that was read from a file.
    pub fn select_statement(&self, index: usize) -> Option<Self> {
        match &self.origin {
            _ if self.tables().len() == 1 => Some(self.clone()),
            Origin::Session(_) => {
                let verified = self.to_committed().select_statement(index).finish();
                Some(Self {
                    verified: verified.expect("each statement of an answer is valid"),
                    origin: self.origin.clone(),
                    kept_proofs: self.kept_proofs.clone(),
                    ..*self
                })
            }
            Origin::Logged { logged, key } => {
                let (logged, verified) = logged.select_statement(self, index)?;
                let origin = Origin::Logged { logged: Arc::new(logged), key: key.clone() };
                Some(Self { verified, origin, kept_proofs: self.kept_proofs.clone(), ..*self })
            }
            Origin::File { .. } => None,
        }
    }

    /// Returns whether the answer was read from a file.
    pub fn is_saved(&self) -> bool {
        matches!(self.origin, Origin::File { .. })
    }

    /// Returns the analyst who signed the file that the answer was read from.
    pub fn saved_by(&self) -> Option<MemberId> {
        if let Origin::File { author, .. } = self.origin { author } else { None }
    }
}

impl Deref for Answer {
    type Target = VerifiedAnswer;

    fn deref(&self) -> &VerifiedAnswer {
        &self.verified
    }
}
