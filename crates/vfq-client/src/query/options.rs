//! An analyst's choices for one query.

use std::collections::BTreeSet;
use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use vfq_core::ids::OwnerId;
use vfq_sql::Dialect;
use vfq_verify::answer::{CoveragePolicy, CoverageScope};

use crate::QueryError;

/// The default of [`QueryOptions::max_unproved_share`].
pub const DEFAULT_MAX_UNPROVED_SHARE: f64 = 0.05;

/// The settings of one query.
#[derive(Clone)]
pub struct QueryOptions {
    /// The least fraction of owners, and of rows, that the answer must include.
    pub min_coverage: f64,
    /// The owners of which that fraction is taken.
    pub coverage_scope: CoverageScope,
    /// The share of a value above which a contribution needs a row proof.
    pub max_unproved_share: f64,
    /// Whether a query at [`PROVE_ALL`](crate::PROVE_ALL) falls back to the default share if roots
    /// change faster than they are proved. The caller then completes the proofs with
    /// [`certify_answer`](crate::Session::certify_answer).
    pub can_defer_proofs: bool,
    /// The timeout of the whole query, including its row proofs.
    pub timeout: Duration,
    /// The least time to wait for an owner that both of its coordinators report as overdue, from the
    /// first report, and for a silent coordinator. Owners that coverage needs get longer.
    pub grace_period: Duration,
    /// The meaning of the statements. A saved answer is always read in the default dialect.
    pub dialect: Dialect,
    /// Whether the answer's reports will be masked. Each statement then also counts its patients.
    pub is_masked: bool,
    /// The name of the pin at which to answer. The query then waits for each of its owners.
    pub pin: Option<String>,
    /// With a pin, the only owners to include. The query fails if it cannot include one of them.
    pub owners: Option<BTreeSet<OwnerId>>,
    /// Called while the query waits for row proofs, or for the owners of its pin.
    pub on_progress: Option<ProgressCallback>,
}

/// Receives the progress of an operation.
pub type ProgressCallback = Arc<dyn Fn(Progress) + Send + Sync>;

/// The row proofs, or the owners of its pin, that a query is waiting for.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Progress {
    /// The number that have been verified or given up.
    pub finished_count: usize,
    /// The number that were requested.
    pub proof_count: usize,
    subject: &'static str,
}

impl Progress {
    pub(crate) fn for_proofs(finished_count: usize, proof_count: usize) -> Self {
        Self { finished_count, proof_count, subject: "row proofs" }
    }

    pub(crate) fn for_subject(subject: &'static str, finished_count: usize, count: usize) -> Self {
        Self { finished_count, proof_count: count, subject }
    }

    pub(crate) fn for_results(finished_count: usize, owner_count: usize) -> Self {
        Self { finished_count, proof_count: owner_count, subject: "the owners of the pin" }
    }

    /// Returns the part of the work that is done.
    pub fn compute_fraction(self) -> f64 {
        self.finished_count as f64 / self.proof_count.max(1) as f64
    }
}

impl fmt::Display for Progress {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { finished_count, proof_count, subject } = self;
        write!(formatter, "Waiting for {subject}: {finished_count} of {proof_count}")
    }
}

impl Default for QueryOptions {
    fn default() -> Self {
        Self {
            min_coverage: 0.95,
            coverage_scope: CoverageScope::default(),
            max_unproved_share: DEFAULT_MAX_UNPROVED_SHARE,
            can_defer_proofs: false,
            timeout: Duration::from_secs(120),
            grace_period: Duration::from_millis(50),
            dialect: Dialect::default(),
            is_masked: false,
            pin: None,
            owners: None,
            on_progress: None,
        }
    }
}

impl QueryOptions {
    pub(crate) fn get_policy(&self) -> CoveragePolicy {
        CoveragePolicy { min_coverage: self.min_coverage, scope: self.coverage_scope }
    }

    /// Returns the error of a query whose timeout has ended after `last_progress`.
    pub(super) fn build_timeout_error(
        &self,
        last_progress: &Mutex<Option<Progress>>,
    ) -> QueryError {
        let subject = match *last_progress.lock() {
            Some(Progress { finished_count, proof_count, .. }) => {
                format!("{} of {proof_count} row proofs", proof_count - finished_count)
            }
            None => "the coordinators and the owners".to_owned(),
        };
        let timeout_ms = self.timeout.as_millis();
        QueryError::Unavailable(format!(
            "no answer within {timeout_ms} ms: still waiting for {subject}"
        ))
    }
}
