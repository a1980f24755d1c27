//! Verification of whole answers, live and saved alike.
//!
//! [`AnswerVerifier`] derives from the registry state who must contribute, and computes exclusions
//! and coverage from what has verified. Whoever supplies contributions can therefore only make an
//! owner appear as excluded. Freshness needs a clock and is the caller's concern.

mod bound_statement;
mod code_ranking;
mod comparison;
mod coverage;
mod cross_check;
mod exclusion;
mod scan_proofs;
mod verified;
mod verifier;

pub use code_ranking::{CodeRanking, PrefixBound};
pub use comparison::CrossCheckResult;
pub use coverage::{Coverage, CoveragePolicy, CoverageReport, CoverageScope, OwnerTotals};
pub use cross_check::{BoundCrossCheck, CrossCheck};
pub use exclusion::{Exclusion, ExclusionReason, ReportedReason};
pub use scan_proofs::{ContributionError, ScanContributions, ScanProofs};
pub use verified::{AnswerSummary, Basis, Statement, StatementSummary, VerifiedAnswer};
pub use verifier::{AnswerError, AnswerVerifier, MAX_SCANS, MAX_STATEMENTS, validate_request};
