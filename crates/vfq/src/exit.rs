//! Exit codes, and the error type that carries one.

use std::io;
use std::process::ExitCode;

use anyhow::anyhow;
use vfq_admin::AdminError;
use vfq_client::{ErrorKind, QueryError};
use vfq_files::FileError;
use vfq_registry::RegistryError;
use vfq_report::format_with_excerpt;

use crate::output::print_diagnostic;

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

/// A command's error. The `?` operator derives the kind of a [`QueryError`] or an [`AdminError`],
/// and converts any other error to [`FailureKind::Other`].
#[derive(Debug)]
pub struct Failure {
    kind: FailureKind,
    error: anyhow::Error,
}

impl Failure {
    /// An I/O error that may be temporary is never bad usage, which a service manager does not retry.
    pub fn new(kind: FailureKind, error: impl Into<anyhow::Error>) -> Self {
        let error = error.into();
        let is_temporary = kind == FailureKind::Usage && error.chain().any(is_temporary_io_error);
        Self { kind: if is_temporary { FailureKind::Other } else { kind }, error }
    }

    /// Reports bad usage, SQL or an invalid input file.
    pub fn usage(error: impl Into<anyhow::Error>) -> Self {
        Self::new(FailureKind::Usage, error)
    }

    /// Returns the error, if it has the type `E`.
    pub fn downcast_ref<E: std::error::Error + Send + Sync + 'static>(&self) -> Option<&E> {
        self.error.downcast_ref()
    }

    /// Prints the error and returns the exit code.
    pub fn report(self) -> ExitCode {
        // A reader such as `head` closes the pipe on purpose, which needs no message.
        let io_error_kind = self.error.downcast_ref().map(io::Error::kind);
        if io_error_kind != Some(io::ErrorKind::BrokenPipe) {
            print_diagnostic(format!("error: {:#}", self.error));
        }
        ExitCode::from(self.kind as u8)
    }
}

impl<E: Into<anyhow::Error>> From<E> for Failure {
    fn from(error: E) -> Self {
        let error = error.into();
        let kind = (error.downcast_ref().map(classify_query_error))
            .or_else(|| error.downcast_ref().map(classify_admin_error))
            .unwrap_or(FailureKind::Other);
        Self::new(kind, error)
    }
}

fn is_temporary_io_error(error: &(dyn std::error::Error + 'static)) -> bool {
    use io::ErrorKind::{InvalidFilename, IsADirectory, NotADirectory, NotFound, PermissionDenied};
    // A transparent variant is not the source of its error.
    let file_error = match (error.downcast_ref(), error.downcast_ref()) {
        (Some(AdminError::File(error)), _) | (_, Some(RegistryError::File(error))) => Some(error),
        _ => error.downcast_ref(),
    };
    let io_error = match file_error {
        Some(FileError::Io { error, .. }) => Some(error),
        _ => error.downcast_ref::<io::Error>(),
    };
    let permanent_kinds =
        [InvalidFilename, IsADirectory, NotADirectory, NotFound, PermissionDenied];
    io_error.is_some_and(|error| {
        error.raw_os_error().is_some() && !permanent_kinds.contains(&error.kind())
    })
}

fn classify_query_error(error: &QueryError) -> FailureKind {
    match error.kind() {
        ErrorKind::Usage => FailureKind::Usage,
        ErrorKind::Refused => FailureKind::Coverage,
        ErrorKind::Verification => FailureKind::Verification,
        ErrorKind::Unavailable => FailureKind::Unavailable,
        ErrorKind::Other => FailureKind::Other,
    }
}

fn classify_admin_error(error: &AdminError) -> FailureKind {
    match error {
        AdminError::Registry(_) => FailureKind::Other,
        AdminError::WrongNetwork(_)
        | AdminError::RolledBack { .. }
        | AdminError::LostCheckpoint(_)
        | AdminError::ShortCopies { .. }
        | AdminError::DamagedCopy(_)
        | AdminError::IncompleteCopies(_)
        | AdminError::ConflictingCopy { .. }
        | AdminError::InvalidNodeLog { .. }
        | AdminError::LostEnrollment(_) => FailureKind::Verification,
        AdminError::Unavailable(_)
        | AdminError::NoCopy(_)
        | AdminError::SilentCoordinators(_)
        | AdminError::NoMajority { .. }
        | AdminError::LearnerNotReady(_)
        | AdminError::TooFewReadyNodes { .. } => FailureKind::Unavailable,
        _ => FailureKind::Usage,
    }
}

/// Converts `error`, adding an excerpt of the statement if the error has a position in it.
pub fn locate_sql_error(error: QueryError) -> Failure {
    match error {
        QueryError::Sql { .. } => Failure::usage(anyhow!(format_with_excerpt(&error))),
        _ => error.into(),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_a_temporary_io_error_is_not_bad_usage() {
        const EIO: i32 = 5;
        const EACCES: i32 = 13;
        for (code, expected) in [(EIO, FailureKind::Other), (EACCES, FailureKind::Usage)] {
            let create_error =
                || FileError::with_path("rows".as_ref())(io::Error::from_raw_os_error(code));
            for failure in [
                Failure::usage(create_error()),
                Failure::usage(RegistryError::File(create_error())),
                AdminError::File(create_error()).into(),
            ] {
                assert_eq!(failure.kind, expected, "{failure:?}");
            }
        }
    }
}
