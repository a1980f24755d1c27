//! The reasons for which an answer leaves out an owner.

use std::fmt;

use serde::{Deserialize, Serialize};
use vfq_core::ids::OwnerId;

/// An owner that a statement selects but whose rows the result does not count.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Exclusion {
    /// The owner.
    pub owner: OwnerId,
    /// Why the owner is excluded. That it is excluded is always verified.
    pub reason: ExclusionReason,
    /// The live rows of the owner's last logged root, even after a reset, or 0 if it has none.
    pub row_count: u64,
    /// Whether the owner counts against coverage.
    pub is_in_scope: bool,
}

/// Why an owner is excluded. All but `Reported` follow from the checkpoint or from proofs.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum ExclusionReason {
    /// A logged fraud proof discredits the owner's roots.
    Suspended,
    /// In a saved answer before version 4, the owner has ignored a logged challenge.
    ChallengeOverdue,
    /// The steward has revoked the owner since the answer's pin.
    Revoked,
    /// The steward has reset the owner since the answer's pin.
    Reset,
    /// The owner has logged `DropPin` for the answer's pin.
    PinDropped,
    /// The owner has not certified a period by its deadline.
    CertificateOverdue,
    /// The owner has no logged root.
    NoRoot,
    /// The owner has not committed to its rows since the network's upgrade.
    NoRowCommitment,
    /// The owner's root has pending retractions, and too many pages to prove a scan with them.
    CompactionPending,
    /// The owner's root lacks an attribute that the query reads.
    MissingAttribute,
    /// In a saved answer before version 4, the owner's root lacks a view that the plan reads.
    MissingView,
    /// The owner's row proof contradicts the contribution that it has committed to.
    CrossCheckFailed,
    /// The answer lacks a proof from the owner.
    Reported(ReportedReason),
}

/// An unverifiable account, by coordinators or by the client, of why an answer lacks a proof.
///
/// Saved answers hold the index of the variant, so a new one goes last.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum ReportedReason {
    /// The owner is not connected.
    Offline,
    /// The owner is connected but did not reply in time.
    Stalled,
    /// The owner's policy does not allow the query.
    Declined,
    /// The owner has reached its bandwidth limit.
    BandwidthLimit,
    /// The owner does not hold the rows that it has committed.
    DataLost,
    /// The owner could not prove the scan at its logged root.
    OwnerError,
    /// The owner's proof exceeds the size limit.
    ProofTooLarge,
    /// The result exceeded [`MAX_SCAN_GROUPS`](crate::MAX_SCAN_GROUPS), and the owner was
    /// among those with the most contributions to it.
    TooManyGroups,
    /// The owner's coordinators did not reply in time.
    Timeout,
    /// The owner's coordinators could not be reached.
    Unreachable,
    /// The owner's coordinators refused the query because of their load.
    Overloaded,
    /// Each of the owner's coordinators delivered a proof that failed verification.
    InvalidProof,
    /// The analyst has exceeded the owner's rate limit.
    RateLimit,
    /// The owner has contributed, but has not given the row proof that its contribution needs.
    NoRowProof,
    /// The owner was excluded from another statement of the same group.
    OtherStatement,
    /// The author of a saved answer has excluded the owner as [`ExclusionReason::CrossCheckFailed`].
    CrossCheckFailed,
    /// The analyst has asked for the owners of an earlier answer, which lacks this one.
    NotRequested,
    /// The owner has contributed, but too few certifiers have attested that in time.
    Uncertified,
}

impl ExclusionReason {
    /// Returns whether the reason itself is verified.
    pub fn is_verified(self) -> bool {
        !matches!(self, Self::Reported(_))
    }

    /// Returns whether the owner has contributed, but has not proved its contribution.
    pub fn is_row_proof_failure(self) -> bool {
        matches!(self, Self::CrossCheckFailed | Self::Reported(ReportedReason::NoRowProof))
    }
}

impl ReportedReason {
    /// Returns the reason to report where two coordinators disagree. That is never `InvalidProof`,
    /// so one coordinator cannot make an owner look dishonest. Otherwise it concerns the owner if
    /// either does.
    pub fn combine(self, other: Self) -> Self {
        std::cmp::min_by_key(self, other, |&reason| {
            (reason == Self::InvalidProof, reason.is_coordinator_failure(), reason)
        })
    }

    /// Returns whether the reason concerns the coordinators and says nothing about the owner.
    pub fn is_coordinator_failure(self) -> bool {
        matches!(self, Self::Timeout | Self::Unreachable | Self::Overloaded)
    }
}

impl From<ReportedReason> for ExclusionReason {
    fn from(reason: ReportedReason) -> Self {
        Self::Reported(reason)
    }
}

/// Shows the identifier that JSON output uses.
impl fmt::Display for ExclusionReason {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(match self {
            Self::Suspended => "suspended",
            Self::ChallengeOverdue => "challenge_overdue",
            Self::Revoked => "revoked",
            Self::Reset => "reset",
            Self::Reported(ReportedReason::NotRequested) => "not_requested",
            Self::CertificateOverdue => "certificate_overdue",
            Self::NoRoot => "no_root",
            Self::NoRowCommitment => "no_row_commitment",
            Self::CompactionPending => "compaction_pending",
            Self::MissingAttribute => "missing_attribute",
            Self::MissingView => "missing_view",
            Self::CrossCheckFailed | Self::Reported(ReportedReason::CrossCheckFailed) => {
                "cross_check_failed"
            }
            Self::Reported(ReportedReason::Uncertified) => "uncertified",
            Self::Reported(ReportedReason::Offline) => "offline",
            Self::Reported(ReportedReason::Stalled) => "stalled",
            Self::Reported(ReportedReason::Declined) => "declined",
            Self::Reported(ReportedReason::BandwidthLimit) => "bandwidth_limit",
            Self::Reported(ReportedReason::NoRowProof) => "no_row_proof",
            Self::Reported(ReportedReason::OtherStatement) => "other_statement",
            Self::Reported(ReportedReason::RateLimit) => "rate_limit",
            Self::PinDropped | Self::Reported(ReportedReason::DataLost) => "data_lost",
            Self::Reported(ReportedReason::OwnerError) => "owner_error",
            Self::Reported(ReportedReason::ProofTooLarge) => "proof_too_large",
            Self::Reported(ReportedReason::TooManyGroups) => "too_many_groups",
            Self::Reported(ReportedReason::InvalidProof) => "invalid_proof",
            Self::Reported(ReportedReason::Timeout) => "timeout",
            Self::Reported(ReportedReason::Unreachable) => "unreachable",
            Self::Reported(ReportedReason::Overloaded) => "overloaded",
        })
    }
}
