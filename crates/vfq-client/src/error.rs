//! The errors of a session.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;
use std::time::Duration;

use vfq_core::format_version::FormatVersion;
use vfq_core::ids::OwnerId;
use vfq_files::FileError;
use vfq_replica::Rejection;
use vfq_sql::{PlanningError, SqlError};
use vfq_verify::ForkEvidence;
use vfq_verify::answer::{AnswerError, AnswerSummary, ExclusionReason, ReportedReason};

use crate::{AnswerStats, FinalizationError};

const MAX_LISTED_OWNERS: usize = 10;

/// What to do about an owner for which an answer at a pin waits.
pub(crate) const PIN_REMEDY: &str = "if an owner cannot return, the steward removes it from the \
    pin with `vfq steward revoke` or `vfq owner reset`";

/// The reason that an operation of a session has no result.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum QueryError {
    #[error("{error}")]
    Sql { sql: String, error: SqlError },
    #[error(transparent)]
    Planning(#[from] PlanningError),
    #[error(transparent)]
    InvalidRequest(AnswerError),
    #[error("the statement is too large for a row proof: {0}")]
    ProofLimit(String),
    #[error("the statement is too large: {0}")]
    SizeLimit(String),
    #[error("the certifiers refuse to summarize the file{0}")]
    SummaryRefused(String),
    #[error("{}", .summary.describe_refusal())]
    Refused { summary: Box<AnswerSummary>, stats: Box<AnswerStats> },
    #[error("verification failed: {0}")]
    InvalidAnswer(String),
    #[error("the answer cannot be proved with its values: {}", describe_unproved(.0))]
    Unproved(Vec<(OwnerId, ExclusionReason)>),
    #[error(
        "no row proof within {timeout:?} from these offline or busy owners: {}",
        describe_owners(.owners)
    )]
    ProofsPending { owners: BTreeSet<OwnerId>, timeout: Duration },
    #[error(transparent)]
    Pin(#[from] PinError),
    #[error(transparent)]
    Finalization(#[from] FinalizationError),
    #[error(transparent)]
    Input(FileError),
    #[error(transparent)]
    File(#[from] FileError),
    #[error("unavailable: {0}")]
    Unavailable(String),
    #[error("overloaded: {0}")]
    Overloaded(String),
    #[error("the coordinators do not accept the request: {0}")]
    Denied(String),
    #[error(
        "no coordinator has a checkpoint that matches the trust file's origin and steward_key: {0}"
    )]
    UntrustedNetwork(String),
    #[error(
        "a disaster has cost the registry entries that this session had seen, and the steward has \
         started epoch {0}; to accept that, run `vfq party join` with the current network file"
    )]
    NewEpoch(u32),
    #[error(
        "the network has format version {0}, and queries need version {current}: the steward must \
         run `vfq steward upgrade`",
        current = FormatVersion::CURRENT
    )]
    NotUpgraded(FormatVersion),
    #[error("the registry rejected the write: {0}")]
    Rejected(Rejection),
    #[error("the registry has forked, so the session has stopped: {evidence}{}", describe_path(.path))]
    Fork { evidence: Box<ForkEvidence>, path: Option<PathBuf> },
}

/// The reason that a query at a pin has no answer. It never leaves out an owner instead.
#[derive(Debug, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum PinError {
    #[error("there is no pin {0:?}; `vfq pin list` shows the pins")]
    Unknown(String),
    #[error("pin {0:?} has expired, or the steward has removed it")]
    Removed(String),
    #[error("a query can name its owners only at a pin")]
    OwnersWithoutPin,
    #[error(
        "an answer at a pin needs all of its owners, and these did not answer within {timeout:?}: {}; {}",
        describe_reasons(.owners),
        select_pin_remedy(.owners)
    )]
    Pending { owners: BTreeMap<OwnerId, ReportedReason>, timeout: Duration },
    #[error(
        "an answer at a pin needs all of its owners, and the disclosure limits of these forbid the \
         statement: {}; use coarser groups, or exclude them with a condition on owner_id",
        describe_owners(.0)
    )]
    Declined(BTreeSet<OwnerId>),
    #[error("statement {number} ({sql}): {}", Self::Declined(.owners.clone()))]
    StatementDeclined { number: usize, sql: String, owners: BTreeSet<OwnerId> },
    #[error("refused: the pin cannot include these owners of the earlier answer: {}", describe_reasons(.0))]
    OwnersChanged(BTreeMap<OwnerId, ExclusionReason>),
}

/// What a caller can do about a [`QueryError`]. Each kind has its own exit code.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum ErrorKind {
    /// The statement, an option or an input file is invalid.
    Usage,
    /// Coverage is below the requested threshold.
    Refused,
    /// Verification failed.
    Verification,
    /// There is no fresh checkpoint or no capacity. A later attempt may succeed.
    Unavailable,
    /// Any other failure.
    Other,
}

impl ErrorKind {
    /// Returns the name by which interfaces call the kind.
    pub fn name(self) -> &'static str {
        match self {
            Self::Usage => "usage",
            Self::Refused => "refused",
            Self::Verification => "verification",
            Self::Unavailable => "unavailable",
            Self::Other => "other",
        }
    }
}

impl QueryError {
    /// Classifies the error.
    pub fn kind(&self) -> ErrorKind {
        match self {
            Self::Sql { .. }
            | Self::Planning(_)
            | Self::InvalidRequest(_)
            | Self::ProofLimit(_)
            | Self::SizeLimit(_)
            | Self::SummaryRefused(_)
            | Self::Input(_) => ErrorKind::Usage,
            Self::Pin(PinError::Pending { .. }) => ErrorKind::Unavailable,
            Self::Refused { .. }
            | Self::Pin(
                PinError::Declined(_)
                | PinError::StatementDeclined { .. }
                | PinError::OwnersChanged(_),
            ) => ErrorKind::Refused,
            Self::Finalization(error) => error.kind(),
            Self::Pin(_) => ErrorKind::Usage,
            Self::InvalidAnswer(_)
            | Self::UntrustedNetwork(_)
            | Self::NewEpoch(_)
            | Self::Fork { .. } => ErrorKind::Verification,
            Self::Unproved(owners) if owners.iter().any(|(_, reason)| reason.is_verified()) => {
                ErrorKind::Verification
            }
            Self::Unavailable(_)
            | Self::Overloaded(_)
            | Self::Unproved(_)
            | Self::ProofsPending { .. } => ErrorKind::Unavailable,
            Self::Rejected(rejection) if rejection.retry_after_ms().is_some() => {
                ErrorKind::Unavailable
            }
            Self::File(_) | Self::Denied(_) | Self::NotUpgraded(_) | Self::Rejected(_) => {
                ErrorKind::Other
            }
        }
    }
}

fn describe_unproved(owners: &[(OwnerId, ExclusionReason)]) -> String {
    let descriptions = owners.iter().map(|(owner, reason)| match reason {
        ExclusionReason::CrossCheckFailed => {
            format!("the rows of owner {owner} contradict its contribution")
        }
        _ => format!("owner {owner} gave no row proof"),
    });
    Vec::from_iter(descriptions).join(", ")
}

/// Advises the removal of an owner only if some reason in `owners` is a failure of that owner.
fn select_pin_remedy(owners: &BTreeMap<OwnerId, ReportedReason>) -> &'static str {
    let is_limit =
        |reason| matches!(reason, ReportedReason::RateLimit | ReportedReason::BandwidthLimit);
    if owners.values().all(|&reason| reason.is_coordinator_failure() || is_limit(reason)) {
        "the cause is this link, a coordinator or an owner's limit, so raise the timeout, or use \
         fewer statements or groups"
    } else {
        PIN_REMEDY
    }
}

fn describe_reasons(owners: &BTreeMap<OwnerId, impl Copy + Into<ExclusionReason>>) -> String {
    describe_owners(owners.iter().map(|(owner, &reason)| format!("{owner} ({})", reason.into())))
}

pub(crate) fn describe_owners(owners: impl IntoIterator<Item: ToString>) -> String {
    let mut owners = owners.into_iter().map(|owner| owner.to_string());
    let listed = Vec::from_iter(owners.by_ref().take(MAX_LISTED_OWNERS));
    match owners.count() {
        0 => listed.join(", "),
        other_count => format!("{} and {other_count} more", listed.join(", ")),
    }
}

fn describe_path(path: &Option<PathBuf>) -> String {
    path.as_ref().map(|path| format!("; the evidence is in {}", path.display())).unwrap_or_default()
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pending_pin_advises_a_revocation_only_for_a_failed_owner() {
        use ReportedReason::*;
        for (reasons, is_expected) in [
            (&[Timeout, Unreachable, Overloaded, RateLimit, BandwidthLimit][..], false),
            (&[Timeout, Offline], true),
            (&[NoRowProof], true),
        ] {
            let owners = (0..).map(OwnerId).zip(reasons.iter().copied()).collect();
            let message = PinError::Pending { owners, timeout: Duration::ZERO }.to_string();
            assert_eq!(message.contains("vfq steward revoke"), is_expected, "{message}");
        }
    }
}
