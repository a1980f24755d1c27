//! Serves the log as specified in C2SP `tlog-tiles`, and the node's status, without authentication.

use std::convert::Infallible;
use std::ops::Range;
use std::time::Duration;

use bytes::Bytes;
use http_body_util::Full;
use hyper::body::Incoming;
use hyper::header::{CACHE_CONTROL, CONTENT_TYPE};
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper::{Method, Request, StatusCode};
use hyper_util::rt::{TokioIo, TokioTimer};
use tokio::net::{TcpListener, TcpStream};
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};

use super::driver::DriverHandle;
use crate::archive::{Archive, ArchiveError, TILE_WIDTH};

/// Further connections wait in the kernel's backlog.
const MAX_CONNECTIONS: usize = 128;
const MAX_HEADER_BYTES: usize = 16 << 10;
const HEADER_TIMEOUT: Duration = Duration::from_secs(10);

/// A connection accepts requests for this long, and gets as long again to finish its last one.
const CONNECTION_LIFETIME: Duration = Duration::from_secs(60);

const ACCEPT_RETRY_DELAY: Duration = Duration::from_millis(100);

const TEXT_TYPE: &str = "text/plain; charset=utf-8";
const TILE_TYPE: &str = "application/octet-stream";

type Response = hyper::Response<Full<Bytes>>;

/// A full or partial tile.
#[derive(Debug, PartialEq, Eq)]
struct Tile {
    /// `None` for an entry bundle.
    level: Option<u8>,
    /// The indexes of its hashes or entries.
    range: Range<u64>,
}

pub(super) async fn accept_http_connections(driver: DriverHandle, listener: TcpListener) {
    let mut connections = JoinSet::new();
    loop {
        tokio::select! {
            Some(_) = connections.join_next() => {}
            accepted = listener.accept(), if connections.len() < MAX_CONNECTIONS => match accepted {
                Ok((stream, _)) => drop(connections.spawn(serve_connection(driver.clone(), stream))),
                Err(_) => sleep(ACCEPT_RETRY_DELAY).await,
            },
        }
    }
}

async fn serve_connection(driver: DriverHandle, stream: TcpStream) {
    let service =
        service_fn(|request| async { Ok::<_, Infallible>(answer_request(&driver, request).await) });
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

async fn answer_request(driver: &DriverHandle, request: Request<Incoming>) -> Response {
    if ![Method::GET, Method::HEAD].contains(request.method()) {
        return build_error(StatusCode::METHOD_NOT_ALLOWED, "the method must be GET or HEAD");
    }
    let path = request.uri().path();
    if path == "/status" {
        let body = serde_json::to_vec(&*driver.status.borrow()).expect("the status has no map");
        return build_response(StatusCode::OK, "application/json", body);
    }
    let Some(log) = driver.get_latest_log() else {
        return build_error(
            StatusCode::SERVICE_UNAVAILABLE,
            "the node has no signed checkpoint; see /status",
        );
    };
    if path == "/checkpoint" {
        return build_response(StatusCode::OK, TEXT_TYPE, log.get_checkpoint().to_note());
    }
    let Some(tile) = parse_tile_path(path) else {
        return build_error(
            StatusCode::NOT_FOUND,
            "the path must be /status, /checkpoint or a tile",
        );
    };
    match tokio::task::spawn_blocking(move || read_tile(&log.archive, tile)).await {
        Ok(Ok(bytes)) => build_response(StatusCode::OK, TILE_TYPE, bytes),
        Ok(Err(error @ ArchiveError::OutOfRange)) => build_error(StatusCode::NOT_FOUND, error),
        Ok(Err(error)) => build_error(StatusCode::SERVICE_UNAVAILABLE, error),
        Err(error) => build_error(StatusCode::INTERNAL_SERVER_ERROR, error),
    }
}

fn read_tile(archive: &Archive, tile: Tile) -> Result<Vec<u8>, ArchiveError> {
    match tile.level {
        Some(level) => archive.read_hashes(level, tile.range),
        None => archive.read_bundle(tile.range),
    }
}

fn build_response(status: StatusCode, content_type: &str, body: impl Into<Bytes>) -> Response {
    let cache_control =
        if content_type == TILE_TYPE { "max-age=86400, immutable" } else { "no-store" };
    let builder = hyper::Response::builder().status(status).header(CONTENT_TYPE, content_type);
    builder
        .header(CACHE_CONTROL, cache_control)
        .body(Full::new(body.into()))
        .expect("the headers are valid")
}

fn build_error(status: StatusCode, reason: impl std::fmt::Display) -> Response {
    build_response(status, TEXT_TYPE, format!("{reason}\n"))
}

/// Parses `/tile/<level or "entries">/<index>[.p/<width>]`, in its canonical spelling only.
fn parse_tile_path(path: &str) -> Option<Tile> {
    let (level, rest) = path.strip_prefix("/tile/")?.split_once('/')?;
    let level = if level == "entries" { None } else { Some(parse_canonical_byte(level)?) };
    let (index_text, width) = match rest.split_once(".p/") {
        Some((index_text, width)) => {
            (index_text, parse_canonical_byte(width).filter(|&width| width > 0)?.into())
        }
        None => (rest, TILE_WIDTH),
    };
    let index = index_text
        .replace(['x', '/'], "")
        .parse()
        .ok()
        .filter(|&index| format_tile_index(index) == index_text)?;
    let start = index.checked_mul(TILE_WIDTH)?;
    Some(Tile { level, range: start..start.checked_add(width)? })
}

fn parse_canonical_byte(text: &str) -> Option<u8> {
    text.parse().ok().filter(|value: &u8| value.to_string() == text)
}

/// Formats 1234067 as `x001/x234/067`.
fn format_tile_index(mut index: u64) -> String {
    let mut text = format!("{:03}", index % 1000);
    while index >= 1000 {
        index /= 1000;
        text = format!("x{:03}/{text}", index % 1000);
    }
    text
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn parses_full_and_partial_tile_paths() {
        let start = 1_234_067 * 256;
        assert_eq!(
            parse_tile_path("/tile/2/x001/x234/067"),
            Some(Tile { level: Some(2), range: start..start + 256 })
        );
        assert_eq!(
            parse_tile_path("/tile/entries/001.p/255"),
            Some(Tile { level: None, range: 256..511 })
        );
    }

    #[test]
    fn rejects_noncanonical_and_overflowing_tile_paths() {
        let suffixes = [
            "",
            "0",
            "0/",
            "0/1",
            "00/001",
            "+0/001",
            "256/001",
            "0/x001",
            "0/x000/001",
            "0/001/001",
            "0/001.p/0",
            "0/001.p/256",
            "0/001.p/07",
            "0/001/",
            "data/001",
            "0/../001",
            "0/x018/x446/x744/x073/x709/x551/615",
            "0/x072/x057/x594/x037/x927/935",
        ];
        for suffix in suffixes {
            assert_eq!(parse_tile_path(&format!("/tile/{suffix}")), None, "suffix {suffix}");
        }
    }
}
