//! The errors of building a statement, of proving it and of verifying its certificate.
#![allow(missing_docs, reason = "the messages describe the variants and their fields")]

use vfq_core::hash::Hash;
use vfq_core::row_scan::{CellError, RowScanError};

/// The reason that a scan cannot be part of a statement.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ScanError {
    #[error("invalid scan: {0}")]
    Invalid(#[from] RowScanError),
    #[error("certificates do not cover the scan: it has too many conjunctions or columns")]
    Uncovered,
}

/// The reason that no certificate exists for a statement, whatever the rows.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum StatementError {
    #[error("version {version} exceeds the period's {appended_count} appended segments")]
    UnknownVersion { version: usize, appended_count: usize },
    #[error("a result is at the owner root {0}, which is not in the span")]
    UnknownRoot(Hash),
    #[error("the cells of result {result_digest} are invalid: {source}")]
    InvalidCells { result_digest: Hash, source: CellError },
}

/// The reason that a certificate is rejected.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum VerifyError {
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error("the certificate's encoding, version or number of sections is invalid")]
    Malformed,
    #[error("invalid certificate: {0}")]
    Argument(#[from] vfq_row_proof::VerifyError),
    #[error("the certificate does not prove knowledge of its round polynomials")]
    InvalidKnowledgeProof,
    #[error("the total of the cells differs from that of the committed rows")]
    TotalMismatch,
}

/// The reason that an owner cannot create a certificate.
#[cfg(feature = "prover")]
#[derive(Debug, thiserror::Error)]
pub enum ProveError {
    #[error(transparent)]
    Statement(#[from] StatementError),
    #[error(transparent)]
    Segments(vfq_row_proof::ProveError),
    #[error("some cells of the statement are not their scan's result on the committed rows")]
    FalseCells,
    #[error("proving was cancelled")]
    Cancelled,
}

#[cfg(feature = "prover")]
impl From<vfq_row_proof::ProveError> for ProveError {
    fn from(error: vfq_row_proof::ProveError) -> Self {
        match error {
            vfq_row_proof::ProveError::Io(error)
                if error.kind() == std::io::ErrorKind::Interrupted =>
            {
                Self::Cancelled
            }
            error => Self::Segments(error),
        }
    }
}
