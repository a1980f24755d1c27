//! The web console's HTTP server.
//!
//! Any web page can make a browser send requests to loopback. So a request must name this host by
//! an address, must not come from another origin, and needs the token for all but static files.
//! The token travels in a header, which a browser never adds by itself as it would a cookie.

mod api;
mod assets;
mod event;
mod guard;
mod response;

use std::collections::VecDeque;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use parking_lot::Mutex;
use tokio::net::TcpStream;

use self::api::RetainedAnswer;
use self::assets::find_asset;
use self::guard::{check_origin, check_token};
use self::response::{HttpError, HttpResult, build_response};
use crate::Backend;

/// The time in which a client must send a request's headers. It also closes idle connections.
const HEADER_TIMEOUT: Duration = Duration::from_secs(30);

pub(crate) struct Console {
    backend: Backend,
    /// The latest answers, oldest first, for downloads.
    answers: Mutex<VecDeque<Arc<RetainedAnswer>>>,
}

impl Console {
    pub fn new(backend: Backend) -> Self {
        Self { backend, answers: Mutex::default() }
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
        let report_not_found =
            || HttpError::new(StatusCode::NOT_FOUND, "there is no such resource");
        let Some(route) = head.uri.path().strip_prefix("/api/") else {
            let asset = find_asset(head.uri.path()).filter(|_| head.method == Method::GET);
            let (content_type, content) = asset.ok_or_else(report_not_found)?;
            return Ok(build_response(content_type, content));
        };
        check_token(&head.headers, &self.backend.token)?;
        match (&head.method, route.split('/').collect::<Vec<_>>().as_slice()) {
            (&Method::GET, ["network"]) => Ok(self.describe_network()),
            (&Method::POST, ["query"]) => self.start_query(body).await,
            (&Method::POST, ["verify"]) => self.verify_upload(body, head.uri.query()).await,
            (&Method::GET, ["answers", id, "saved"]) => self.download_saved_answer(id).await,
            (&Method::GET, ["answers", id, "csv", index]) => self.download_csv(id, index),
            _ => Err(report_not_found()),
        }
    }
}

/// Returns the reply to a connection that the proxy has no capacity for.
pub(crate) fn encode_overload(message: &str) -> Vec<u8> {
    let length = message.len();
    format!("HTTP/1.1 503 Service Unavailable\r\ncontent-length: {length}\r\n\r\n{message}").into()
}
