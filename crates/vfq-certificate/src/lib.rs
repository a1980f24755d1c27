//! Certificates: one zero-knowledge proof that all results of an owner's period are exact.
//!
//! `docs/certificates.md` is the specification. The owner is the adversary: it chooses its
//! commitments, its cells and the certificate.
//!
//! A [`ScanPreparer`] prepares each scan once for all owners. A [`Statement`] collects one owner's
//! results, and [`verify_certificate`] checks the certificate that `prove_statement` creates.
//! Proving needs the feature `prover`. Without it, this crate uses library arithmetic alone.
//!
//! To follow a verification, read `coverage`, `scan`, `statement`, `sections`, `totals`, `plan`,
//! `sumcheck` and `certificate`.

#![forbid(unsafe_code)]

/// Lets a test change a secret of the prover. It expands to nothing in other builds.
#[cfg(feature = "prover")]
macro_rules! expose_to_tests {
    ($secret:ident $fields:tt) => {
        #[cfg(test)]
        $crate::tests::tamper_with($crate::tests::Secret::$secret $fields);
    };
}

mod budget;
mod certificate;
mod cost;
mod coverage;
mod error;
mod plan;
#[cfg(feature = "prover")]
mod prover;
mod scan;
mod sections;
mod span;
mod statement;
mod sumcheck;
#[cfg(test)]
mod tests;
mod totals;

pub use self::budget::{Budget, BudgetError, Capacity, MAX_PIECE_COUNT};
pub use self::certificate::verify_certificate;
pub use self::cost::{Cost, ResultSize, ScanLoad, SpanSize};
pub use self::coverage::{MAX_COLUMN_COUNT, MAX_CONJUNCTION_COUNT, is_covered};
#[cfg(feature = "prover")]
pub use self::error::ProveError;
pub use self::error::{ScanError, StatementError, VerifyError};
#[cfg(feature = "prover")]
pub use self::prover::{PeriodSegments, ProverLimits, prove_statement};
pub use self::scan::{PreparedScan, ScanPreparer};
pub use self::span::{MAX_RETRACTING_ROOT_COUNT, ScanCache, SpanRows};
pub use self::statement::{ScanResult, Statement};
