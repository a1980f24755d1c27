//! The one exception of this module, which `vfq.errors` turns into a class for each kind.

use std::fmt::Display;

use pyo3::exceptions::PyException;
use pyo3::prelude::*;
use vfq_client::{ErrorKind, QueryError};
use vfq_report::{build_refusal_reports, escape_for_terminal, format_with_excerpt};

use crate::answer::Report;

pyo3::create_exception!(
    vfq._native,
    Failure,
    PyException,
    "Its arguments are the kind, the message and the reports of a refusal."
);

pub fn convert_query_error(error: QueryError) -> PyErr {
    convert_masked_error(error, None)
}

/// Converts `error`, and applies `min_cell_count` to the reports of a refusal.
pub fn convert_masked_error(error: QueryError, min_cell_count: Option<u64>) -> PyErr {
    let kind = if matches!(error, QueryError::Sql { .. }) { "sql" } else { error.kind().name() };
    let reports =
        build_refusal_reports(&error, min_cell_count).into_iter().flatten().map(Report::from);
    build_failure(kind, &format_with_excerpt(&error), reports.collect())
}

pub fn report_failure(kind: ErrorKind, message: impl Display) -> PyErr {
    build_failure(kind.name(), &message.to_string(), Vec::new())
}

pub fn report_usage_error(message: impl Display) -> PyErr {
    report_failure(ErrorKind::Usage, message)
}

fn build_failure(kind: &'static str, message: &str, reports: Vec<Report>) -> PyErr {
    // A message can quote coordinators and files, and a traceback prints it as it is.
    let lines: Vec<_> = message.lines().map(escape_for_terminal).collect();
    Failure::new_err((kind, lines.join("\n"), reports))
}
