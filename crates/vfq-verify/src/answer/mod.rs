//! Verification of whole answers.

mod exclusion;
mod scan_proofs;

pub use exclusion::{Exclusion, ExclusionReason, ReportedReason};
pub use scan_proofs::{ContributionError, ScanProofs};
