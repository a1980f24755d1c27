//! Verification of whole answers, live and saved alike.
//!
//! [`AnswerVerifier`] derives from the registry state who must contribute, and computes exclusions
//! and coverage from what has verified. Whoever supplies contributions can therefore only make an
//! owner appear as excluded. Freshness needs a clock and is the caller's concern.

mod bound_statement;
mod coverage;
mod exclusion;
mod scan_proofs;
mod scan_results;
mod slots;
mod verified;
mod verifier;
pub mod version1;

pub use coverage::{Coverage, CoveragePolicy, CoverageReport, CoverageScope, OwnerTotals};
pub use exclusion::{Exclusion, ExclusionReason, ReportedReason};
pub use scan_proofs::ScanProofs;
pub use scan_results::{RoundContributions, SavedRoundScan, ScanResults};
pub use slots::{ContributionError, ScanContributions, Slots};
pub use verified::{AnswerSummary, Basis, Statement, StatementSummary, VerifiedAnswer};
pub use verifier::{AnswerError, AnswerVerifier, MAX_SCANS, MAX_STATEMENTS, validate_request};
