//! Explains a failure in the terms of the page: its cause, and what the analyst can do next.

use std::collections::{BTreeMap, BTreeSet};
use std::ops::Range;
use std::time::Duration;

use serde::Serialize;
use vfq_client::{ErrorKind, QueryError};
use vfq_report::{DiscreditedOwner, Report, build_refusal_reports, escape_for_terminal};
use vfq_sql::SqlError;

#[derive(Serialize)]
pub(super) struct ErrorView {
    kind: &'static str,
    title: &'static str,
    message: String,
    /// The next step, unless `message` gives it.
    advice: Option<String>,
    /// The client's own message, for an operator, if `message` replaces it.
    detail: Option<String>,
    /// The UTF-16 code units of the editor's text that `message` refers to.
    span: Option<Range<usize>>,
}

impl ErrorView {
    /// Explains an error in the statement that starts at `statement_offset` in `script`.
    pub fn from_sql_error(error: &SqlError, script: &str, statement_offset: usize) -> Self {
        let count_units =
            |offset| Some(script.get(..statement_offset + offset)?.encode_utf16().count());
        let span = error.span.as_ref();
        let span = span.and_then(|span| Some(count_units(span.start)?..count_units(span.end)?));
        Self { span, ..Self::new(ErrorKind::Usage, "Invalid query", error) }
    }

    /// Returns `None` if `owners` is empty.
    pub fn from_discredited(owners: &[DiscreditedOwner]) -> Option<Self> {
        let messages = owners.iter().map(ToString::to_string);
        let message = messages.reduce(|list, message| list + "; " + &message)?;
        let view = Self::new(ErrorKind::Verification, "Verification failed", &message);
        Some(view.with_advice("Run the query again for an answer without suspended owners."))
    }

    /// Explains a timeout. `last_progress` is the latest progress message, if there was one.
    pub fn from_timeout(
        timeout: Duration,
        last_progress: Option<&str>,
        error: &QueryError,
    ) -> Self {
        let step = last_progress.unwrap_or("Waiting for the coordinators and the owners to reply");
        let message =
            format!("Stopped after {} s. The last step was: {step}.", timeout.as_secs_f64());
        Self::new(ErrorKind::Unavailable, "Timed out", error)
            .with_cause(&message)
            .with_advice("Try again, with a longer Timeout if it recurs.")
    }

    fn new(kind: ErrorKind, title: &'static str, message: &impl ToString) -> Self {
        let message = escape_for_terminal(&message.to_string());
        Self { kind: kind.name(), title, message, advice: None, detail: None, span: None }
    }

    fn with_advice(self, advice: impl Into<String>) -> Self {
        Self { advice: Some(advice.into()), ..self }
    }

    fn with_cause(self, cause: &str) -> Self {
        Self { detail: Some(self.message), message: cause.to_owned(), ..self }
    }
}

impl From<&QueryError> for ErrorView {
    fn from(error: &QueryError) -> Self {
        if let Some(reports) = build_refusal_reports(error, None) {
            return explain_refusal(&reports);
        }
        let build_view = |title| Self::new(error.kind(), title, error);
        match (error, error.kind()) {
            (QueryError::Overloaded(_), _) => build_view("The network is busy")
                .with_cause("More queries are running than can be served.")
                .with_advice("Try again in a few seconds."),
            (QueryError::Unavailable(_), _) => build_view("The network is unavailable")
                .with_cause("The coordinators cannot be reached, or have no current data.")
                .with_advice(
                    "Check this machine's connection and try again. If it persists, send the \
                     technical details to the network's operator.",
                ),
            (QueryError::InvalidAnswer(_), _) => build_view("Verification failed")
                .with_cause("The file is damaged, altered, or not an answer of this network.")
                .with_advice("Do not use its figures. Ask its author for the original .vfq file."),
            (QueryError::Unproved(_), _) => build_view("The answer was not saved")
                .with_advice("Run the query again with Prove every owner."),
            (QueryError::ProofsPending { .. }, _) => build_view("The answer was not saved").with_advice(
                "Save it again later. The proofs so far are kept, so only those owners are asked.",
            ),
            (QueryError::Pin(_), _) => build_view("There is no answer at the pin"),
            (QueryError::Denied(_), _) => build_view("Access denied")
                .with_advice("Ask the steward whether your key is enrolled as an analyst's."),
            (_, ErrorKind::Verification) => build_view("Verification failed")
                .with_advice("Send this message to the network's steward."),
            (_, ErrorKind::Usage) => build_view("Invalid query"),
            _ => build_view("The request failed").with_advice(
                "Try again later. If it persists, send this message to the network's operator.",
            ),
        }
    }
}

fn explain_refusal(reports: &[Report]) -> ErrorView {
    let get_fraction = |report: &Report| report.coverage.owners.min(report.coverage.rows);
    let least_covered = (reports.iter())
        .min_by(|left, right| get_fraction(left).total_cmp(&get_fraction(right)))
        .expect("a refusal has a statement");
    let message = format!(
        "The answer would cover {}, and Minimum coverage is {}%.",
        least_covered.coverage,
        (least_covered.min_coverage * 1e12).round() / 1e10
    );
    let mut owners_by_advice = BTreeMap::<_, BTreeSet<_>>::new();
    for owner in reports.iter().flat_map(|report| &report.excluded) {
        owners_by_advice
            .entry(explain_exclusion(&owner.reason))
            .or_default()
            .insert(owner.owner_id);
    }
    let mut advice = String::new();
    for (text, owners) in owners_by_advice {
        let noun = if owners.len() == 1 { "owner" } else { "owners" };
        advice += &format!("{} {noun} {text} ", owners.len());
    }
    let percentage = (get_fraction(least_covered) * 1e3).floor() / 10.0;
    if percentage > 0.0 {
        advice += &format!(
            "To accept a partial answer, set Minimum coverage to {percentage}% and run the query again."
        );
    }
    ErrorView::new(ErrorKind::Refused, "Coverage is too low", &message).with_advice(advice)
}

/// Returns the predicate of a sentence about the owners that are excluded for `reason`.
fn explain_exclusion(reason: &str) -> &'static str {
    match reason {
        "compaction_pending" => "must first compact retracted rows.",
        "missing_attribute" => {
            "lacked an attribute of the query: select Holders only to ask those that have it."
        }
        "no_row_proof" => "did not prove a contribution: try again later.",
        "cross_check_failed" => "reported values that the rows contradict: tell the steward.",
        "too_many_groups" | "proof_too_large" => {
            "had too large a result: use fewer or coarser groups."
        }
        "offline" | "stalled" | "timeout" | "unreachable" | "overloaded" | "bandwidth_limit" => {
            "did not reply: try again later."
        }
        "uncertified" => "did not become Certified.",
        _ => "could not be included: the table has the reasons.",
    }
}
