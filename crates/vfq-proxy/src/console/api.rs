//! The requests that the console's page makes.

use std::sync::Arc;

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use serde::Deserialize;
use serde_json::json;
use tokio::sync::mpsc;
use vfq_client::report::{escape_for_terminal, list_attributes};
use vfq_client::{
    Answer, ErrorKind, QueryError, QueryOptions, QuerySettings, Report, verify_answer_file,
};
use vfq_core::table::Cell;
use vfq_sql::{MAX_ANSWER_BYTES, MAX_SQL_BYTES, SqlError, split_statements};

use super::Console;
use super::event::{ErrorView, Event, Outcome};
use super::response::{HttpError, HttpResult, Response, build_response, stream_lines};

/// The most answers kept for download. Each holds its proofs.
const MAX_RETAINED_ANSWERS: usize = 8;
/// The longest query request, which leaves room for JSON escapes.
const MAX_QUERY_BYTES: u64 = 2 * MAX_SQL_BYTES as u64;
/// The longest saved answer, which also holds cross-checks and the registry state.
const MAX_UPLOAD_BYTES: u64 = 2 * MAX_ANSWER_BYTES;
/// The most progress events that wait for a slow page. Later ones are dropped.
const MAX_PENDING_EVENTS: usize = 16;

pub(super) struct RetainedAnswer {
    id: String,
    answer: Answer,
    reports: Vec<Report>,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct QueryRequest {
    /// One or more statements, which share a checkpoint and an owner set.
    sql: String,
    settings: QuerySettings,
}

impl Console {
    pub(super) fn describe_network(&self) -> Response {
        let state = self.backend.session.state();
        let mut attributes = list_attributes(&state);
        for cell in attributes.rows.iter_mut().flatten() {
            if let Cell::Text(text) = cell {
                *text = escape_for_terminal(text).into();
            }
        }
        let roots: Vec<_> = state.owners().filter_map(|owner| owner.active_root()).collect();
        let network = json!({
            "origin": state.catalog().origin(),
            "owner_count": roots.len(),
            "row_count": roots.iter().map(|root| root.row_count).sum::<u64>(),
            "attributes": attributes,
            "settings": self.backend.default_settings,
        });
        build_response("application/json", network.to_string())
    }

    /// Responds with progress events and one outcome. Closing the connection cancels the query.
    pub(super) async fn start_query(self: Arc<Self>, body: Incoming) -> HttpResult {
        let QueryRequest { sql, settings } =
            serde_json::from_slice(&read_body(body, MAX_QUERY_BYTES).await?)
                .map_err(HttpError::bad_request)?;
        let mut options = settings.to_options().map_err(HttpError::bad_request)?;
        let (sender, mut receiver) = mpsc::channel(MAX_PENDING_EVENTS);
        options.on_progress =
            Some(Arc::new(move |progress| drop(sender.try_send(Event::from(progress)))));
        let progress = stream::poll_fn(move |context| receiver.poll_recv(context));
        let outcome = stream::once(async move {
            Event::Outcome(self.run_script(&sql, &options, settings.min_cell_count).await)
        });
        Ok(stream_lines(stream::select(progress, outcome).map(|event| event.to_line())))
    }

    /// Verifies a saved answer, and looks for later fraud proofs against its owners.
    pub(super) async fn verify_upload(&self, body: Incoming, query: Option<&str>) -> HttpResult {
        let parse_count = |query: &str| {
            let count = query.strip_prefix("min_cell_count=").and_then(|count| count.parse().ok());
            count
                .ok_or_else(|| HttpError::bad_request("expected the query string min_cell_count=N"))
        };
        let min_cell_count = query.map(parse_count).transpose()?;
        let bytes = read_body(body, MAX_UPLOAD_BYTES).await?;
        let trust = self.backend.session.trust().clone();
        let result = run_blocking(move || verify_answer_file(bytes, &trust)).await?;
        let outcome = match async { Ok((result?, self.backend.session.sync().await?)) }.await {
            Ok((answer, current_state)) => {
                let discredited = answer.report_discredited_owners(&current_state);
                let error =
                    discredited.first().map(|owner| ErrorView::new(ErrorKind::Verification, owner));
                let mut reports = answer.build_reports(min_cell_count);
                reports
                    .iter_mut()
                    .for_each(|report| report.discredited = Some(discredited.clone()));
                Outcome { error, ..self.retain_answer(answer, reports) }
            }
            Err(error) => report_failure(&error),
        };
        Ok(build_response("application/json", Event::Outcome(outcome).to_line()))
    }

    pub(super) async fn download_saved_answer(&self, id: &str) -> HttpResult {
        let retained = self.find_answer(id)?;
        let bytes = run_blocking(move || retained.answer.encode_file()).await?;
        Ok(build_response("application/octet-stream", bytes))
    }

    pub(super) fn download_csv(&self, id: &str, statement_index: &str) -> HttpResult {
        let retained = self.find_answer(id)?;
        let report =
            statement_index.parse().ok().and_then(|index: usize| retained.reports.get(index));
        let table = report.and_then(|report| report.table.as_ref());
        let table = table
            .ok_or_else(|| HttpError::new(StatusCode::NOT_FOUND, "there is no such statement"))?;
        Ok(build_response("text/csv; charset=utf-8", table.format_csv()))
    }

    async fn run_script(
        &self,
        script: &str,
        options: &QueryOptions,
        min_cell_count: Option<u64>,
    ) -> Outcome {
        let spans = match split_statements(script) {
            Ok(spans) => spans,
            Err(error) => return report_sql_error(&error, script, 0),
        };
        let sqls: Vec<_> = spans.iter().map(|span| &script[span.clone()]).collect();
        match self.backend.session.query_group(&sqls, options).await {
            Ok(answer) => {
                let reports = answer.build_reports(min_cell_count);
                self.retain_answer(answer, reports)
            }
            Err(QueryError::Sql { sql, error }) => {
                let span = spans.into_iter().find(|span| script[span.clone()] == sql);
                report_sql_error(&error, script, span.unwrap_or_default().start)
            }
            Err(error) => report_failure(&error),
        }
    }

    fn retain_answer(&self, answer: Answer, reports: Vec<Report>) -> Outcome {
        // A counter would name another answer after a restart of the proxy.
        let id = hex::encode(rand::random::<[u8; 8]>());
        let statements = reports.iter().map(Into::into).collect();
        let mut answers = self.answers.lock();
        if answers.len() == MAX_RETAINED_ANSWERS {
            answers.pop_front();
        }
        answers.push_back(Arc::new(RetainedAnswer { id: id.clone(), answer, reports }));
        Outcome { answer_id: Some(id), statements, error: None }
    }

    fn find_answer(&self, id: &str) -> Result<Arc<RetainedAnswer>, HttpError> {
        self.answers.lock().iter().find(|retained| retained.id == id).cloned().ok_or_else(|| {
            let message = format!(
                "the proxy keeps only its last {MAX_RETAINED_ANSWERS} answers: run the query again"
            );
            HttpError::new(StatusCode::NOT_FOUND, message)
        })
    }
}

fn report_failure(error: &QueryError) -> Outcome {
    let reports = error.build_refusal_reports().unwrap_or_default();
    Outcome {
        answer_id: None,
        statements: reports.iter().map(Into::into).collect(),
        error: Some(ErrorView::new(error.kind(), error)),
    }
}

/// Reports an error in the statement that starts at `statement_offset` in `script`.
fn report_sql_error(error: &SqlError, script: &str, statement_offset: usize) -> Outcome {
    let count_units =
        |offset| Some(script.get(..statement_offset + offset)?.encode_utf16().count());
    let span =
        error.span.as_ref().and_then(|span| Some(count_units(span.start)?..count_units(span.end)?));
    let error = ErrorView { span, ..ErrorView::new(ErrorKind::Usage, error) };
    Outcome { error: Some(error), ..Outcome::default() }
}

async fn read_body(body: Incoming, max_bytes: u64) -> Result<Bytes, HttpError> {
    if body.size_hint().lower() > max_bytes {
        let message = format!("the request exceeds {max_bytes} bytes");
        return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    let collected = Limited::new(body, max_bytes as usize).collect().await;
    Ok(collected.map_err(HttpError::bad_request)?.to_bytes())
}

async fn run_blocking<T: Send + 'static>(
    operation: impl FnOnce() -> T + Send + 'static,
) -> Result<T, HttpError> {
    let result = tokio::task::spawn_blocking(operation).await;
    result.map_err(|error| HttpError::new(StatusCode::INTERNAL_SERVER_ERROR, error))
}
