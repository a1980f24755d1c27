//! Verification of whole answers, live and saved alike.
//!
//! [`AnswerVerifier`] derives from the registry state who must contribute, and computes exclusions
//! and coverage from what has verified. Whoever supplies contributions can therefore only make an
//! owner appear as excluded. [`CommittedAnswer`] then requires row proofs of the contributions that
//! are too large to accept without one. Freshness needs a clock and is the caller's concern.

mod accepted_statement;
mod committed;
mod coverage;
mod exclusion;
pub mod logged;
mod partial_proofs;
mod participants;
mod pinned;
mod predicted_proofs;
mod proof_rule;
mod refinements;
mod saved;
mod scan_results;
mod scan_summary;
mod slots;
mod verified;
mod verifier;

pub use accepted_statement::AcceptedStatement;
pub use committed::{CommittedAnswer, MissingProofs};
pub use coverage::{Coverage, CoveragePolicy, CoverageReport, CoverageScope, OwnerTotals};
pub use exclusion::{Exclusion, ExclusionReason, ReportedReason};
pub use participants::{Participant, Participants};
pub use pinned::{list_overdue_owners, list_pin_events};
pub use proof_rule::{MAX_UNPROVED_RECORDS, PROVE_ALL, PROVE_NONE};
pub use saved::RowProofVerifier;
pub use scan_results::{GroupBudget, RoundContributions, ScanResults};
pub use slots::{ContributionError, ScanContributions, Slots};
pub use verified::{
    AnswerSummary, Assurance, Basis, Finality, Statement, StatementSummary, VerifiedAnswer,
};
pub use verifier::{AnswerError, AnswerVerifier, MAX_SCANS, MAX_STATEMENTS, validate_request};
