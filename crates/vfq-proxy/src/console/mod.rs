//! The web console's HTTP server.
//!
//! Any web page can make a browser send requests to loopback. So a request must name this host by
//! an address, must not come from another origin, and needs the token for all but static files.
//! The token travels in a header, which a browser never adds by itself as it would a cookie.

mod answers;
mod api;
mod assets;
mod chart;
mod event;
mod failure;
mod guard;
mod response;

use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::TcpStream;
use vfq_plan::table::{Cell, CellType, ResultColumn};
use vfq_report::{CLAIM_LABEL, ReportTable};

use self::answers::{AnswerStore, RetainedAnswer};
use self::assets::find_asset;
use self::chart::render_chart;
use self::guard::{check_origin, check_token};
use self::response::{HttpError, HttpResult, build_json_response, build_response};
use crate::Backend;
use crate::blocking::run_blocking;

/// The time in which a client must send a request's headers. It also closes idle connections.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Console {
    backend: Backend,
    answers: AnswerStore,
}

impl Console {
    pub fn new(backend: Backend) -> Self {
        Self { backend, answers: AnswerStore::default() }
    }

    pub async fn serve_connection(self: Arc<Self>, stream: TcpStream) {
        let service = service_fn(|request| async {
            let response = self.clone().route_request(request).await;
            Ok::<_, Infallible>(response.unwrap_or_else(HttpError::into_response))
        });
        let mut builder = http1::Builder::new();
        builder.timer(TokioTimer::new()).header_read_timeout(HEADER_TIMEOUT);
        if let Err(error) = builder.serve_connection(TokioIo::new(stream), service).await {
            tracing::debug!("closing a console connection: {error}");
        }
    }

    async fn route_request(self: Arc<Self>, request: Request<Incoming>) -> HttpResult {
        let (head, body) = request.into_parts();
        check_origin(&head.headers)?;
        let Some(route) = head.uri.path().strip_prefix("/api/") else {
            let asset = find_asset(head.uri.path()).filter(|_| head.method == Method::GET);
            let (content_type, content) = asset.ok_or_else(HttpError::not_found)?;
            return Ok(build_response(content_type, content));
        };
        check_token(&head.headers, &self.backend.token)?;
        let min_cell_count = head.uri.query().map(parse_min_cell_count).transpose()?;
        match (&head.method, route.split('/').collect::<Vec<_>>().as_slice()) {
            (&Method::GET, ["network"]) => Ok(self.describe_network()),
            (&Method::POST, ["query"]) => self.start_query(body).await,
            (&Method::POST, ["verify"]) => self.verify_upload(body, min_cell_count).await,
            (&Method::POST, ["answers", id, "saved"]) => self.start_saving(id, body).await,
            (&Method::POST, ["answers", id, "certified"]) => {
                self.start_finalization(id, body).await
            }
            (&Method::GET, ["answers", id, part @ ..]) => {
                serve_answer_part(self.answers.find_answer(id)?, part, min_cell_count).await
            }
            _ => Err(HttpError::not_found()),
        }
    }
}

async fn serve_answer_part(
    retained: Arc<RetainedAnswer>,
    part: &[&str],
    min_cell_count: Option<u64>,
) -> HttpResult {
    let parse_index = |text: &str| text.parse::<usize>().map_err(|_| HttpError::not_found());
    match part {
        ["outcome"] => Ok(build_json_response(&retained.build_outcome(min_cell_count))),
        ["saved"] => {
            let encode_file =
                move || retained.saved.get()?.clone().with_masking(min_cell_count).encode_file();
            let content = run_blocking(encode_file).await;
            Ok(build_response(
                "application/octet-stream",
                content.ok_or_else(HttpError::not_found)?,
            ))
        }
        ["csv", statement] => {
            let report = retained.build_report(parse_index(statement)?, min_cell_count)?;
            let table = report.table.ok_or_else(HttpError::not_found)?;
            Ok(build_response("text/csv; charset=utf-8", format_csv_with_claims(table)))
        }
        ["chart", statement, column] => {
            let (statement_index, measure_index) = (parse_index(statement)?, parse_index(column)?);
            let report = retained.build_report(statement_index, min_cell_count)?;
            let chart = run_blocking(move || {
                let schema = retained.answer.summary().state.catalog().attributes();
                let query = &retained.answer.summary().statements[statement_index].query;
                render_chart(&report, query, schema, measure_index)
            });
            Ok(build_json_response(&chart.await.map_err(HttpError::bad_request)?))
        }
        _ => Err(HttpError::not_found()),
    }
}

/// Like the page's table, the CSV has a last column `assurance` if a row is its owner's own claim.
fn format_csv_with_claims(mut table: ReportTable) -> String {
    if !table.claimed_rows.is_empty() {
        let (name, cell_type) = ("assurance".into(), CellType::Text);
        table.columns.push(ResultColumn { name, cell_type, ..table.columns[0].clone() });
        for (index, row) in table.rows.iter_mut().enumerate() {
            let is_claimed = table.claimed_rows.binary_search(&index).is_ok();
            row.push(Cell::text(if is_claimed { CLAIM_LABEL } else { "proved" }));
        }
    }
    table.format_csv()
}

fn parse_min_cell_count(query: &str) -> Result<u64, HttpError> {
    let count = query.strip_prefix("min_cell_count=").and_then(|count| count.parse().ok());
    count.ok_or_else(|| HttpError::bad_request("expected the query string min_cell_count=N"))
}

/// Returns the reply to a connection that the proxy has no capacity for.
pub(crate) fn encode_overload(message: &str) -> Vec<u8> {
    let length = message.len();
    format!("HTTP/1.1 503 Service Unavailable\r\ncontent-length: {length}\r\n\r\n{message}").into()
}
