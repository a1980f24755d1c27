//! Decides which requests come from the analyst.

use std::net::IpAddr;

use hyper::header::{AUTHORIZATION, HOST, ORIGIN};
use hyper::http::uri::Authority;
use hyper::{HeaderMap, StatusCode};

use super::response::HttpError;
use crate::Token;

/// Rejects a request from another site's page. With DNS rebinding such a page has the same origin
/// as its request, but only under a name, so any name other than `localhost` is rejected too.
pub(super) fn check_origin(headers: &HeaderMap) -> Result<(), HttpError> {
    let is_local = |authority: &Authority| {
        let host = authority.host();
        host == "localhost" || host.trim_matches(['[', ']']).parse::<IpAddr>().is_ok()
    };
    let authority = headers.get(HOST).and_then(|host| Authority::try_from(host.as_bytes()).ok());
    let Some(authority) = authority.filter(is_local) else {
        let message = "the Host header must be localhost or an IP address";
        return Err(HttpError::new(StatusCode::FORBIDDEN, message));
    };
    if headers.get(ORIGIN).is_some_and(|origin| *origin != format!("http://{authority}")) {
        return Err(HttpError::new(StatusCode::FORBIDDEN, "the request comes from another origin"));
    }
    Ok(())
}

pub(super) fn check_token(headers: &HeaderMap, token: &Token) -> Result<(), HttpError> {
    let candidate =
        headers.get(AUTHORIZATION).and_then(|value| value.as_bytes().strip_prefix(b"Bearer "));
    if !candidate.is_some_and(|candidate| token.matches(candidate)) {
        return Err(HttpError::new(StatusCode::UNAUTHORIZED, "the token is missing or wrong"));
    }
    Ok(())
}
