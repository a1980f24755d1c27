//! Counts and times requests. Nothing here runs for each result.

use std::time::Instant;

use metrics::{counter, histogram};
use vfq_protocol::{Request, RequestError, Response};

/// Records one request when it is dropped, which also happens if the caller cancels.
pub struct RequestTimer {
    kind: &'static str,
    outcome: &'static str,
    start_time: Instant,
}

impl RequestTimer {
    pub fn start(request: &Request) -> Self {
        let kind = match request {
            Request::JoinRound { .. } => "join_round",
            Request::RetryOwners(_) => "retry_owners",
            Request::GetOpenings(_) => "get_openings",
            Request::ProveRows(_) => "prove_rows",
            Request::Sync(_) => "sync",
            Request::Submit(_) => "submit",
            _ => "other",
        };
        Self { kind, outcome: "cancelled", start_time: Instant::now() }
    }

    pub fn finish(mut self, result: &Result<Response, RequestError>) {
        self.outcome = result.as_ref().map_or_else(RequestError::get_label, |_| "ok");
    }
}

impl Drop for RequestTimer {
    fn drop(&mut self) {
        let Self { kind, outcome, start_time } = *self;
        counter!("vfq_coordinator_requests_total", "kind" => kind, "outcome" => outcome)
            .increment(1);
        histogram!("vfq_coordinator_request_duration_seconds", "kind" => kind)
            .record(start_time.elapsed());
    }
}
