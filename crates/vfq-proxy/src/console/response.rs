//! Builds responses, each with the headers that confine the console's page.

use std::convert::Infallible;
use std::fmt::Display;

use bytes::Bytes;
use futures::{Stream, StreamExt};
use http_body_util::combinators::UnsyncBoxBody;
use http_body_util::{BodyExt, Full, StreamBody};
use hyper::body::Frame;
use hyper::{StatusCode, header};
use serde::Serialize;

/// The page loads only its own files, cannot be framed, and turns no text but a chart into markup.
const CONTENT_SECURITY_POLICY: &str = "default-src 'self'; base-uri 'none'; form-action 'none'; \
    frame-ancestors 'none'; object-src 'none'; require-trusted-types-for 'script'; \
    trusted-types chart; img-src 'self' blob:";

type Body = UnsyncBoxBody<Bytes, Infallible>;
pub(super) type Response = hyper::Response<Body>;
pub(super) type HttpResult = Result<Response, HttpError>;

/// A request is not served. An error of a query is an event instead.
pub(super) struct HttpError {
    status: StatusCode,
    message: String,
}

impl HttpError {
    pub fn new(status: StatusCode, message: impl Display) -> Self {
        Self { status, message: message.to_string() }
    }

    pub fn bad_request(message: impl Display) -> Self {
        Self::new(StatusCode::BAD_REQUEST, message)
    }

    pub fn not_found() -> Self {
        Self::new(StatusCode::NOT_FOUND, "there is no such resource")
    }

    pub fn into_response(self) -> Response {
        let mut response = build_response("text/plain; charset=utf-8", self.message);
        *response.status_mut() = self.status;
        response
    }
}

pub(super) fn build_response(content_type: &'static str, content: impl Into<Bytes>) -> Response {
    add_headers(content_type, Full::new(content.into()).boxed_unsync())
}

pub(super) fn build_json_response(value: &impl Serialize) -> Response {
    let content = serde_json::to_vec(value).expect("a response has only string keys");
    build_response("application/json", content)
}

/// Sends each of `lines` when it is ready. The stream is dropped if the client disconnects.
pub(super) fn stream_lines(lines: impl Stream<Item = Bytes> + Send + 'static) -> Response {
    let frames = lines.map(|line| Ok(Frame::data(line)));
    add_headers("application/x-ndjson", StreamBody::new(frames).boxed_unsync())
}

fn add_headers(content_type: &'static str, body: Body) -> Response {
    hyper::Response::builder()
        .header(header::CONTENT_TYPE, content_type)
        .header(header::CACHE_CONTROL, "no-store")
        .header(header::CONTENT_SECURITY_POLICY, CONTENT_SECURITY_POLICY)
        .header(header::X_CONTENT_TYPE_OPTIONS, "nosniff")
        .header("cross-origin-opener-policy", "same-origin")
        .header("cross-origin-resource-policy", "same-origin")
        .body(body)
        .expect("the headers are valid")
}
