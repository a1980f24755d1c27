//! Runs a request that any coordinator can serve, so that no single coordinator can block it.

use std::collections::VecDeque;
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until, timeout, timeout_at};
use vfq_net::protocol::RequestError;
use vfq_net::{Link, LinkError, Refusal};

use crate::QueryError;
use crate::coordinators::RoutingTable;

/// The most coordinators that work on one request at once.
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// The delay before a coordinator that failed is asked again.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The time limits of one request.
#[derive(Clone, Copy)]
pub(crate) struct Timeouts {
    /// The time without a result after which one more coordinator is asked.
    pub hedge_delay: Duration,
    /// The time after which the request fails. One attempt gets half of it.
    pub total: Duration,
}

/// Runs `attempt` on coordinators, healthy ones first, until it succeeds on one.
///
/// [`QueryError::Unavailable`] is retried. A denial or a rejection carries no proof. So a denial
/// is returned only if every coordinator gives it, and a rejection ends the request only when a
/// second coordinator confirms it or every other one has failed. Any other error ends it at once.
pub(crate) async fn ask_any_coordinator<T, F: Future<Output = Result<T, QueryError>>>(
    table: &RoutingTable,
    operation: &str,
    timeouts: Timeouts,
    attempt: impl Fn(Link) -> F,
) -> Result<T, QueryError> {
    let start = Instant::now();
    let deadline = start + timeouts.total;
    let mut queue: VecDeque<_> = order_peers(table).map(|index| (index, start)).collect();
    let mut errors: Vec<Option<QueryError>> = table.peers.iter().map(|_| None).collect();
    let mut attempts = FuturesUnordered::new();
    let attempt = &attempt;

    while Instant::now() < deadline && !is_refusal_confirmed(&errors) {
        if attempts.len() < MAX_CONCURRENT_ATTEMPTS
            && let Some((index, not_before)) = queue.pop_front()
        {
            attempts.push(async move {
                if not_before > Instant::now() {
                    sleep_until(not_before).await;
                }
                let result = timeout(timeouts.total / 2, attempt(table.peers[index].link.clone()));
                (index, result.await.unwrap_or(Err(QueryError::Unavailable("no reply".into()))))
            });
        }
        let hedge_time = deadline.min(Instant::now() + timeouts.hedge_delay);
        match timeout_at(hedge_time, attempts.next()).await {
            Ok(Some((index, Err(error))))
                if is_refusal(&error) || matches!(error, QueryError::Unavailable(_)) =>
            {
                errors[index] = Some(error);
                queue.push_back((index, Instant::now() + RETRY_DELAY));
            }
            Ok(Some((_, result))) => return result,
            Ok(None) => break,
            Err(_) => {}
        }
    }

    let is_denied = is_denied_by_all(&errors);
    let mut message = format!("{operation} within {} ms", timeouts.total.as_millis());
    let failures = table.peers.iter().zip(errors).filter_map(|(peer, error)| Some((peer, error?)));
    for (position, (peer, error)) in failures.enumerate() {
        let reason = match error {
            QueryError::Unavailable(reason) => reason,
            QueryError::Denied(reason) | QueryError::UntrustedNetwork(reason) if !is_denied => {
                reason
            }
            error => return Err(error),
        };
        if position < MAX_CONCURRENT_ATTEMPTS {
            message += &format!("; coordinator {}: {reason}", peer.link.endpoint().address);
        }
    }
    Err(QueryError::Unavailable(message))
}

impl From<LinkError> for QueryError {
    fn from(error: LinkError) -> Self {
        match error {
            LinkError::Request(RequestError::Rejected(rejection)) => Self::Rejected(rejection),
            LinkError::Request(RequestError::Unavailable(reason)) => Self::Unavailable(reason),
            LinkError::Refused(Refusal::NotEnrolled)
            | LinkError::Request(RequestError::Forbidden | RequestError::Invalid(_)) => {
                Self::Denied(error.to_string())
            }
            _ => Self::Unavailable(error.to_string()),
        }
    }
}

/// Returns the indexes of the peers, healthy ones first. The order is random to spread the load.
fn order_peers(table: &RoutingTable) -> impl Iterator<Item = usize> {
    let mut indexes: Vec<_> = (0..table.peers.len()).collect();
    indexes.shuffle(&mut rand::rng());
    indexes.sort_by_cached_key(|&index| !table.peers[index].is_healthy());
    indexes.into_iter()
}

fn is_refusal(error: &QueryError) -> bool {
    is_denial(error) || matches!(error, QueryError::Rejected(_))
}

/// Returns whether the coordinator denies the client, or the client its checkpoints.
fn is_denial(error: &QueryError) -> bool {
    matches!(error, QueryError::Denied(_) | QueryError::UntrustedNetwork(_))
}

fn is_denied_by_all(errors: &[Option<QueryError>]) -> bool {
    errors.iter().all(|error| error.as_ref().is_some_and(is_denial))
}

fn is_refusal_confirmed(errors: &[Option<QueryError>]) -> bool {
    match errors.iter().filter(|error| matches!(error, Some(QueryError::Rejected(_)))).count() {
        0 => is_denied_by_all(errors),
        1 => errors.iter().all(Option::is_some),
        _ => true,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn denial_needs_every_coordinator() {
        let denied = || Some(QueryError::Denied(String::new()));
        let unavailable = || Some(QueryError::Unavailable(String::new()));
        assert!(!is_refusal_confirmed(&[denied(), unavailable()]));
        assert!(!is_refusal_confirmed(&[denied(), denied(), None]));
        assert!(is_refusal_confirmed(&[denied(), denied()]));
    }
}
