//! Exit codes, and the error type that carries one.

use std::io;
use std::process::ExitCode;

use vfq_client::{ErrorKind, QueryError};

use crate::output::escape_for_terminal;

pub const EXIT_CODE_HELP: &str = "Exit codes: 0 success, 1 other error, 2 bad usage, SQL or input \
    file, 3 refused for coverage, 4 verification failed, 5 unavailable.";

pub type CommandResult<T = ()> = Result<T, Failure>;

/// The kind of a failure. The discriminant is the exit code.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum FailureKind {
    Other = 1,
    Usage = 2,
    Coverage = 3,
    Verification = 4,
    Unavailable = 5,
}

/// A command's error. The `?` operator keeps the kind of a [`QueryError`], and converts any other
/// error to [`FailureKind::Other`].
#[derive(Debug)]
pub struct Failure {
    kind: FailureKind,
    error: anyhow::Error,
}

impl Failure {
    pub fn new(kind: FailureKind, error: impl Into<anyhow::Error>) -> Self {
        Self { kind, error: error.into() }
    }

    /// Reports bad usage, SQL or an invalid input file.
    pub fn usage(error: impl Into<anyhow::Error>) -> Self {
        Self::new(FailureKind::Usage, error)
    }

    /// Prints the error and returns the exit code.
    pub fn report(self) -> ExitCode {
        // A reader such as `head` closes the pipe on purpose, which needs no message.
        let io_error_kind = self.error.downcast_ref().map(io::Error::kind);
        if io_error_kind != Some(io::ErrorKind::BrokenPipe) {
            // Messages can quote text from coordinators and from files.
            for line in format!("error: {:#}", self.error).lines() {
                eprintln!("{}", escape_for_terminal(line));
            }
        }
        ExitCode::from(self.kind as u8)
    }
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        let error = error.into();
        let kind = match error.downcast_ref().map(QueryError::kind) {
            Some(ErrorKind::Usage) => FailureKind::Usage,
            Some(ErrorKind::Refused) => FailureKind::Coverage,
            Some(ErrorKind::Verification) => FailureKind::Verification,
            Some(ErrorKind::Unavailable) => FailureKind::Unavailable,
            Some(ErrorKind::Other) | None => FailureKind::Other,
        };
        Self { kind, error }
    }
}
