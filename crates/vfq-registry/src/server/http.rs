//! Serves the log as specified in C2SP `tlog-tiles`, and the node's status, without authentication.
//!
//! The paths are `/checkpoint`, its `/key-set`, `/tile/L/N[.p/W]`, `/tile/entries/N[.p/W]` and
//! `/status`. A node answers 503 for a tile that it lacks, and for all but `/status` while it is out
//! of service.

use std::ops::Range;

use tokio::net::TcpListener;
use vfq_core::encoding::encode;
use vfq_http::{
    Hosts, Response, StatusCode, TEXT_TYPE, build_immutable_response, build_message_response,
    build_response, serve_http_for,
};

use super::driver::DriverHandle;
use crate::archive::{Archive, ArchiveError, TILE_WIDTH};

/// A full or partial tile.
#[derive(Debug, Clone, PartialEq, Eq)]
struct Tile {
    /// `None` for an entry bundle.
    level: Option<u8>,
    /// The indexes of its hashes or entries.
    range: Range<u64>,
}

/// Unless the log `is_public`, a web page must not reach it through a name that resolves to loopback.
pub(super) async fn serve_log(driver: DriverHandle, listener: TcpListener, is_public: bool) {
    let hosts = if is_public { Hosts::Any } else { Hosts::Local };
    serve_http_for(hosts, listener, |path| answer_request(&driver, path)).await;
}

async fn answer_request(driver: &DriverHandle, path: String) -> Response {
    if path == "/status" {
        let body = serde_json::to_vec(&*driver.status.borrow()).expect("the status has no map");
        return build_response("application/json", body);
    }
    let Some(log) = driver.get_latest_log() else {
        return build_message_response(
            StatusCode::SERVICE_UNAVAILABLE,
            "the node has no signed checkpoint; see /status",
        );
    };
    if path == "/checkpoint" {
        return build_response(TEXT_TYPE, log.get_checkpoint().to_note());
    }
    if path == "/key-set" {
        return build_response("application/octet-stream", encode(&log.get_checkpoint().key_set));
    }
    let Some(tile) = parse_tile_path(&path) else {
        return build_message_response(
            StatusCode::NOT_FOUND,
            "the path must be /status, /checkpoint, /key-set or a tile",
        );
    };
    match log.archive.run_read(move |archive| read_tile(archive, tile.clone())).await {
        Ok(Ok(bytes)) => build_immutable_response(bytes),
        Ok(Err(error @ ArchiveError::OutOfRange)) => {
            build_message_response(StatusCode::NOT_FOUND, error)
        }
        Ok(Err(error)) => build_message_response(StatusCode::SERVICE_UNAVAILABLE, error),
        Err(error) => build_message_response(StatusCode::INTERNAL_SERVER_ERROR, error),
    }
}

fn read_tile(archive: &Archive, tile: Tile) -> Result<Vec<u8>, ArchiveError> {
    match tile.level {
        Some(level) => archive.read_verified_hashes(level, tile.range),
        None => archive.read_verified_bundle(tile.range),
    }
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
