//! A read-only HTTP/1 server without authentication, for the registry's log and for monitoring.

use std::convert::Infallible;
use std::fmt::Display;
use std::net::IpAddr;
use std::time::Duration;

use bytes::Bytes;
use futures::StreamExt;
use futures::stream::FuturesUnordered;
use http_body_util::Full;
pub use hyper::StatusCode;
use hyper::body::Incoming;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE, HOST, HeaderValue};
use hyper::http::uri::Authority;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::time::{sleep, timeout};

/// The content type of plain text.
pub const TEXT_TYPE: &str = "text/plain; charset=utf-8";

/// Further connections wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 128;
const MAX_HEADER_BYTES: usize = 16 << 10;
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection accepts requests for this long, and gets as long again to finish its last one.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(60);

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

/// A response whose body is in memory.
pub type Response = hyper::Response<Full<Bytes>>;

/// The values of the `Host` header that a server accepts.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Hosts {
    /// Every value.
    Any,
    /// `localhost` and IP addresses. A web page can read a response from loopback only under a
    /// name of its own, by DNS rebinding.
    Local,
}

/// Answers each GET or HEAD request on `listener` by calling `handler` with its path.
pub async fn serve_http<F: Future<Output = Response>>(
    listener: TcpListener,
    handler: impl Fn(String) -> F,
) -> Infallible {
    serve_http_for(Hosts::Any, listener, handler).await
}

/// Like [`serve_http`], but refuses requests for other `hosts`.
pub async fn serve_http_for<F: Future<Output = Response>>(
    hosts: Hosts,
    listener: TcpListener,
    handler: impl Fn(String) -> F,
) -> Infallible {
    let mut connections = FuturesUnordered::new();
    loop {
        tokio::select! {
            Some(()) = connections.next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => connections.push(serve_connection(stream, hosts, &handler)),
                Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
            },
        }
    }
}

/// Builds a successful response that must not be cached.
pub fn build_response(content_type: &'static str, body: impl Into<Bytes>) -> Response {
    let mut response = Response::new(Full::new(body.into()));
    response.headers_mut().insert(CONTENT_TYPE, HeaderValue::from_static(content_type));
    response.headers_mut().insert(CACHE_CONTROL, HeaderValue::from_static("no-store"));
    response
}

/// Builds a successful response with bytes that never change.
pub fn build_immutable_response(body: impl Into<Bytes>) -> Response {
    let mut response = build_response("application/octet-stream", body);
    let policy = HeaderValue::from_static("max-age=86400, immutable");
    response.headers_mut().insert(CACHE_CONTROL, policy);
    response
}

/// Builds a response whose body is the line `message`.
pub fn build_message_response(status: StatusCode, message: impl Display) -> Response {
    let mut response = build_response(TEXT_TYPE, format!("{message}\n"));
    *response.status_mut() = status;
    response
}

async fn serve_connection<F: Future<Output = Response>>(
    stream: TcpStream,
    hosts: Hosts,
    handler: &impl Fn(String) -> F,
) {
    let service = service_fn(|request| answer_request(request, hosts, handler));
    let mut builder = http1::Builder::new();
    builder
        .timer(TokioTimer::new())
        .header_read_timeout(HEADER_TIMEOUT)
        .max_buf_size(MAX_HEADER_BYTES);
    let mut connection = std::pin::pin!(builder.serve_connection(TokioIo::new(stream), service));
    if timeout(CONNECTION_LIFETIME, connection.as_mut()).await.is_err() {
        connection.as_mut().graceful_shutdown();
        let _ = timeout(CONNECTION_LIFETIME, connection).await;
    }
}

async fn answer_request<F: Future<Output = Response>>(
    request: Request<Incoming>,
    hosts: Hosts,
    handler: &impl Fn(String) -> F,
) -> Result<Response, Infallible> {
    Ok(if hosts == Hosts::Local && !request.headers().get(HOST).is_none_or(is_local_host) {
        let message = "the Host header must be localhost or an IP address";
        build_message_response(StatusCode::FORBIDDEN, message)
    } else if [Method::GET, Method::HEAD].contains(request.method()) {
        handler(request.uri().path().to_owned()).await
    } else {
        build_message_response(StatusCode::METHOD_NOT_ALLOWED, "the method must be GET or HEAD")
    })
}

fn is_local_host(value: &HeaderValue) -> bool {
    Authority::try_from(value.as_bytes()).is_ok_and(|authority| {
        let host = authority.host();
        host.eq_ignore_ascii_case("localhost")
            || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    })
}
