//! The requests that the console's page makes.

use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::{StreamExt, stream};
use http_body_util::{BodyExt, Limited};
use hyper::StatusCode;
use hyper::body::{Body, Incoming};
use parking_lot::Mutex;
use serde::Deserialize;
use serde::de::DeserializeOwned;
use serde_json::json;
use tokio::sync::mpsc;
use tokio::time::{sleep, timeout};
use vfq_client::{
    ErrorKind, MAX_TIMEOUT_SECONDS, PinError, QueryError, QueryOptions, QuerySettings,
    verify_answer_file,
};
use vfq_core::schema::find_patient_key;
use vfq_plan::table::Cell;
use vfq_report::{escape_for_terminal, list_attributes, list_pins, report_discredited_owners};
use vfq_sql::{MAX_ANSWER_BYTES, MAX_SQL_BYTES, split_statements};

use super::Console;
use super::answers::RetainedAnswer;
use super::event::{Event, Outcome};
use super::failure::ErrorView;
use super::response::{HttpError, HttpResult, Response, build_json_response, stream_lines};
use crate::blocking::run_blocking;

/// The time that the verification of a file waits for the network's latest fraud proofs.
const FRAUD_CHECK_TIMEOUT: Duration = Duration::from_secs(2);
const OFFLINE_NOTE: &str = "The network did not reply. The file's proofs are verified, which needs \
    no network. Whether an included owner was later proved dishonest is known only up to the \
    proxy's last contact with the network.";
/// The time between two checks of the coordinators during a wait for owners.
const OUTAGE_CHECK_INTERVAL: Duration = Duration::from_secs(1);
/// The longest query request, which leaves room for JSON escapes.
const MAX_QUERY_BYTES: u64 = 2 * MAX_SQL_BYTES as u64;
/// The longest saved answer, which also holds cross-checks and the registry state.
const MAX_UPLOAD_BYTES: u64 = 2 * MAX_ANSWER_BYTES;
/// The most progress events that wait for a slow page. Later ones are dropped.
const MAX_PENDING_EVENTS: usize = 16;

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
        let roots: Vec<_> = state.owners().filter_map(|owner| owner.active_summary()).collect();
        let network = json!({
            "origin": state.catalog().origin(),
            "owner_count": roots.len(),
            "row_count": roots.iter().map(|root| root.row_count).sum::<u64>(),
            "attributes": attributes,
            "has_patient_key": find_patient_key(state.catalog().attributes()).is_some(),
            "pins": list_pins(state.catalog()),
            "settings": self.backend.default_settings,
        });
        build_json_response(&network)
    }

    pub(super) async fn start_query(self: Arc<Self>, body: Incoming) -> HttpResult {
        let QueryRequest { sql, settings } = read_json(body).await?;
        let min_cell_count = settings.min_cell_count;
        stream_operation(settings, move |options| async move {
            let operation = self.run_script(&sql, &options, min_cell_count);
            match options.pin {
                Some(_) => self.require_network(operation).await,
                None => operation.await,
            }
        })
    }

    /// Prepares the file of the answer `id`. After an outcome without an error, it can be fetched.
    pub(super) async fn start_saving(self: Arc<Self>, id: &str, body: Incoming) -> HttpResult {
        let retained = self.answers.find_answer(id)?;
        stream_operation(read_json(body).await?, move |options| async move {
            self.require_network(self.save_answer(&retained, &options)).await
        })
    }

    /// Waits until the answer `id` is Certified. The outcome is a new answer, whose values can differ.
    pub(super) async fn start_finalization(
        self: Arc<Self>,
        id: &str,
        body: Incoming,
    ) -> HttpResult {
        let retained = self.answers.find_answer(id)?;
        let settings: QuerySettings = read_json(body).await?;
        let min_cell_count = settings.min_cell_count;
        // The wait has its own limit, which follows from the network's period.
        let settings = QuerySettings { timeout: MAX_TIMEOUT_SECONDS as f64, ..settings };
        stream_operation(settings, move |options| async move {
            let session = &self.backend.session;
            let answer =
                session.finalize_answer(&retained.answer, None, options.on_progress).await?;
            let mut certified = RetainedAnswer::new(answer);
            certified.committed = Some(retained.answer.clone());
            Ok(self.answers.insert_answer(certified, min_cell_count))
        })
    }

    /// Verifies a saved answer, and looks for later fraud proofs against its owners.
    pub(super) async fn verify_upload(
        &self,
        body: Incoming,
        min_cell_count: Option<u64>,
    ) -> HttpResult {
        let outcome = match self.verify_file(read_body(body, MAX_UPLOAD_BYTES).await?).await {
            Ok(retained) => self.answers.insert_answer(retained, min_cell_count),
            Err(error) => Outcome::from(&error),
        };
        Ok(build_json_response(&outcome))
    }

    /// Runs `operation`, which waits for owners until its timeout, but reports an outage of the
    /// coordinators as soon as a query without a pin would.
    async fn require_network(
        &self,
        operation: impl Future<Output = Result<Outcome, QueryError>>,
    ) -> Result<Outcome, QueryError> {
        let session = &self.backend.session;
        let outage = async {
            loop {
                sleep(OUTAGE_CHECK_INTERVAL).await;
                if let Err(error @ QueryError::Unavailable(_)) = session.get_recent_state().await {
                    return Ok(Outcome::from(&error));
                }
            }
        };
        let checked_operation = async {
            let result = operation.await;
            // Owners are to blame only if the coordinators reply.
            if let Err(QueryError::ProofsPending { .. } | QueryError::Pin(PinError::Pending { .. })) =
                result
                && let Err(error @ QueryError::Unavailable(_)) = session.sync().await
            {
                return Ok(Outcome::from(&error));
            }
            result
        };
        tokio::select! {
            result = checked_operation => result,
            result = outage => result,
        }
    }

    async fn run_script(
        &self,
        script: &str,
        options: &QueryOptions,
        min_cell_count: Option<u64>,
    ) -> Result<Outcome, QueryError> {
        let spans = match split_statements(script) {
            Ok(spans) => spans,
            Err(error) => return Ok(ErrorView::from_sql_error(&error, script, 0).into()),
        };
        let sqls: Vec<_> = spans.iter().map(|span| &script[span.clone()]).collect();
        match self.backend.session.query_group(&sqls, options).await {
            Err(QueryError::Sql { sql, error }) => {
                let span = spans.into_iter().find(|span| script[span.clone()] == sql);
                Ok(ErrorView::from_sql_error(&error, script, span.unwrap_or_default().start).into())
            }
            result => Ok(self.answers.insert_answer(RetainedAnswer::new(result?), min_cell_count)),
        }
    }

    /// Fills `retained.saved`. It never runs the query again, which could change the values.
    async fn save_answer(
        &self,
        retained: &RetainedAnswer,
        options: &QueryOptions,
    ) -> Result<Outcome, QueryError> {
        let discredited =
            report_discredited_owners(&retained.answer, &self.backend.session.state());
        if let Some(error) = ErrorView::from_discredited(&discredited) {
            return Ok(error.into());
        }
        let answer = match retained.answer.get_logged() {
            Some(_) => retained.answer.clone(),
            None => self.backend.session.certify_answer(&retained.answer, options).await?,
        };
        retained.saved.get_or_init(|| answer);
        Ok(Outcome::default())
    }

    async fn verify_file(&self, bytes: Bytes) -> Result<RetainedAnswer, QueryError> {
        let session = &self.backend.session;
        let trust = session.trust().clone();
        let verify_answer = move || verify_answer_file(bytes, &trust);
        let mut retained = RetainedAnswer::new(run_blocking(verify_answer).await?);
        match timeout(FRAUD_CHECK_TIMEOUT, session.sync()).await {
            Ok(Ok(_)) => {}
            Ok(Err(error)) if error.kind() != ErrorKind::Unavailable => return Err(error),
            _ => retained.note = Some(OFFLINE_NOTE.to_owned()),
        }
        retained.discredited = Some(report_discredited_owners(&retained.answer, &session.state()));
        retained.reset_owners = Some(retained.answer.list_reset_owners(&session.state()));
        Ok(retained)
    }
}

/// Responds with progress events and one outcome. Closing the connection cancels `operation`.
fn stream_operation<F: Future<Output = Result<Outcome, QueryError>> + Send + 'static>(
    settings: QuerySettings,
    operation: impl FnOnce(QueryOptions) -> F,
) -> HttpResult {
    let mut options = settings.to_options().map_err(HttpError::bad_request)?;
    let (sender, mut receiver) = mpsc::channel(MAX_PENDING_EVENTS);
    let last_progress = Arc::new(Mutex::new(None));
    let recorded_progress = last_progress.clone();
    options.on_progress = Some(Arc::new(move |progress| {
        *recorded_progress.lock() = Some(progress.to_string());
        drop(sender.try_send(Event::from(progress)));
    }));
    let (start, timeout) = (Instant::now(), options.timeout);
    let operation = operation(options);
    let outcome = stream::once(async move {
        Event::Outcome(operation.await.unwrap_or_else(|error| match error {
            QueryError::Unavailable(_) if start.elapsed() >= timeout => {
                ErrorView::from_timeout(timeout, last_progress.lock().as_deref(), &error).into()
            }
            _ => Outcome::from(&error),
        }))
    });
    let progress = stream::poll_fn(move |context| receiver.poll_recv(context));
    Ok(stream_lines(stream::select(progress, outcome).map(|event| event.to_line())))
}

async fn read_json<T: DeserializeOwned>(body: Incoming) -> Result<T, HttpError> {
    serde_json::from_slice(&read_body(body, MAX_QUERY_BYTES).await?).map_err(HttpError::bad_request)
}

async fn read_body(body: Incoming, max_bytes: u64) -> Result<Bytes, HttpError> {
    if body.size_hint().lower() > max_bytes {
        let message = format!("the request exceeds {max_bytes} bytes");
        return Err(HttpError::new(StatusCode::PAYLOAD_TOO_LARGE, message));
    }
    let collected = Limited::new(body, max_bytes as usize).collect().await;
    Ok(collected.map_err(HttpError::bad_request)?.to_bytes())
}
