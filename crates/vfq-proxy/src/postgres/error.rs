//! Errors and notices, with the SQLSTATE by which a driver tells them apart.

use std::fmt::Display;
use std::io;

use pgwire::error::{ErrorInfo, PgWireError};
use pgwire::messages::PgWireBackendMessage;
use vfq_client::{AnswerError, ErrorKind, QueryError, SettingError};
use vfq_plan::EvaluationError;
use vfq_report::{Report, escape_for_terminal};
use vfq_sql::{PlanningError, SqlError};

/// The kind of an error. The codes of class `VF` end in the exit code of `vfq query`.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum SqlState {
    ProtocolViolation,
    NotSupported,
    ChangedColumns,
    OutOfRange,
    DivisionByZero,
    InvalidEncoding,
    InvalidValue,
    NoTransaction,
    UnknownSavepoint,
    UnknownStatement,
    InvalidPassword,
    UnknownPortal,
    Disclosure,
    Syntax,
    UnknownSetting,
    TooManyConnections,
    LimitExceeded,
    NoAnswer,
    Canceled,
    Other,
    Refused,
    Verification,
    Unavailable,
}

#[derive(Debug)]
pub(super) struct PostgresError {
    pub state: SqlState,
    pub message: String,
    detail: Option<String>,
    /// The number of the character in the client's text that the message refers to, from 1.
    position: Option<usize>,
}

impl SqlState {
    fn code(self) -> &'static str {
        match self {
            Self::ProtocolViolation => "08P01",
            Self::NotSupported | Self::ChangedColumns => "0A000",
            Self::OutOfRange => "22003",
            Self::DivisionByZero => "22012",
            Self::InvalidEncoding => "22021",
            Self::InvalidValue => "22023",
            Self::NoTransaction => "25P01",
            Self::UnknownSavepoint => "3B001",
            Self::UnknownStatement => "26000",
            Self::InvalidPassword => "28P01",
            Self::UnknownPortal => "34000",
            Self::Disclosure => "42501",
            Self::Syntax => "42601",
            Self::UnknownSetting => "42704",
            Self::TooManyConnections => "53300",
            Self::LimitExceeded => "54000",
            Self::NoAnswer => "55000",
            Self::Canceled => "57014",
            Self::Other => "VF001",
            Self::Refused => "VF003",
            Self::Verification => "VF004",
            Self::Unavailable => "VF005",
        }
    }
}

impl PostgresError {
    pub fn new(state: SqlState, message: impl Display) -> Self {
        Self { state, message: message.to_string(), detail: None, position: None }
    }

    /// Converts `error`. `map_offset` converts the start of its span to an offset in `source`.
    pub fn locate(error: SqlError, source: &str, map_offset: impl Fn(usize) -> usize) -> Self {
        let preceding = error.span.and_then(|span| source.get(..map_offset(span.start)));
        let position = preceding.map(|text| text.chars().count() + 1);
        Self { position, ..Self::new(SqlState::Syntax, error.message) }
    }

    /// Adds the summaries of a refusal's `reports`, if there are any.
    pub fn with_reports(self, reports: &[Report]) -> Self {
        let summaries: String = reports.iter().map(Report::format_summary).collect();
        Self {
            detail: (!reports.is_empty()).then(|| format!("\n{}", summaries.trim_end())),
            ..self
        }
    }

    pub fn into_message(self, severity: &str) -> PgWireBackendMessage {
        let mut fields = build_fields(severity, self.state.code(), &self.message);
        fields.detail = self.detail;
        fields.position = self.position.map(|position| position.to_string());
        if self.state == SqlState::Refused {
            let hint =
                "SHOW vfq.excluded lists the owners. SET vfq.min_coverage changes the threshold.";
            fields.hint = Some(hint.to_owned());
        }
        if self.state == SqlState::ChangedColumns {
            // JDBC and asyncpg prepare a cached statement again after an error from this routine.
            fields.routine = Some("RevalidateCachedQuery".to_owned());
        }
        PgWireBackendMessage::ErrorResponse(fields.into())
    }
}

impl From<QueryError> for PostgresError {
    fn from(error: QueryError) -> Self {
        let state = match (&error, error.kind()) {
            (QueryError::Planning(PlanningError::Disclosure(_)), _) => SqlState::Disclosure,
            (
                QueryError::InvalidRequest(AnswerError::Evaluation {
                    error: EvaluationError::DivisionByZero,
                    ..
                }),
                _,
            ) => SqlState::DivisionByZero,
            (QueryError::InvalidRequest(AnswerError::Evaluation { .. }), _) => SqlState::OutOfRange,
            (QueryError::Planning(PlanningError::TooLarge { .. }), _)
            | (
                QueryError::InvalidRequest(_)
                | QueryError::ProofLimit(_)
                | QueryError::SizeLimit(_),
                _,
            ) => SqlState::LimitExceeded,
            (QueryError::Pin(_), ErrorKind::Usage) => SqlState::InvalidValue,
            (_, ErrorKind::Usage) => SqlState::NotSupported,
            (_, ErrorKind::Refused) => SqlState::Refused,
            (_, ErrorKind::Verification) => SqlState::Verification,
            (_, ErrorKind::Unavailable) => SqlState::Unavailable,
            (_, ErrorKind::Other) => SqlState::Other,
        };
        Self::new(state, error)
    }
}

impl From<SettingError> for PostgresError {
    fn from(error: SettingError) -> Self {
        Self::new(SqlState::InvalidValue, error)
    }
}

impl From<PgWireError> for PostgresError {
    fn from(error: PgWireError) -> Self {
        Self::new(SqlState::ProtocolViolation, error)
    }
}

impl From<io::Error> for PostgresError {
    fn from(error: io::Error) -> Self {
        Self::new(SqlState::ProtocolViolation, error)
    }
}

pub(super) fn report_cancel() -> PostgresError {
    PostgresError::new(SqlState::Canceled, "the client canceled the query")
}

pub(super) fn build_notice(message: impl Display) -> PgWireBackendMessage {
    PgWireBackendMessage::NoticeResponse(
        build_fields("NOTICE", "00000", &message.to_string()).into(),
    )
}

pub(super) fn build_warning(message: &str) -> PgWireBackendMessage {
    PgWireBackendMessage::NoticeResponse(build_fields("WARNING", "01000", message).into())
}

pub(super) fn build_coded_warning(state: SqlState, message: &str) -> PgWireBackendMessage {
    PgWireBackendMessage::NoticeResponse(build_fields("WARNING", state.code(), message).into())
}

fn build_fields(severity: &str, code: &str, message: &str) -> ErrorInfo {
    // A message can quote owners and coordinators, and clients print it as it is.
    let mut fields =
        ErrorInfo::new(severity.to_owned(), code.to_owned(), escape_for_terminal(message));
    fields.severity_nonlocalized = Some(severity.to_owned());
    fields
}
