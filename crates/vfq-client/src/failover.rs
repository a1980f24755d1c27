//! Runs a request that any coordinator can serve, so that no single coordinator can block it.

use std::collections::VecDeque;
use std::time::Duration;

use rand::seq::SliceRandom;
use tokio::time::{Instant, sleep_until};
use vfq_net::hedge::{HedgeEvent, HedgedAttempts, TransferTimer};
use vfq_net::{Link, LinkError, Refusal};
use vfq_protocol::RequestError;

use crate::QueryError;
use crate::coordinators::{Peer, RoutingTable};

/// The most coordinators that work on one request at once, unless it is exhaustive.
const MAX_CONCURRENT_ATTEMPTS: usize = 3;
/// The delay before a coordinator that failed is asked again.
const RETRY_DELAY: Duration = Duration::from_millis(200);

/// The time limits of one request.
#[derive(Clone, Copy)]
pub(crate) struct Timeouts {
    /// The interval at which one more coordinator is asked.
    pub hedge_delay: Duration,
    /// The time after which the request fails. One attempt gets half of it.
    pub total: Duration,
    /// Whether each hedge doubles the attempts while no reply is arriving, so that the request
    /// reaches every coordinator in time even if nearly all are silent. At its timeout, a denial by
    /// half of them then counts.
    pub is_exhaustive: bool,
}

/// Runs `attempt` on coordinators, healthy ones first, until it succeeds on one.
///
/// [`QueryError::Unavailable`] is retried. A denial or a rejection carries no proof. So a denial
/// ends the request only if every coordinator gives it, and a rejection only when a second
/// coordinator confirms it or every other one has failed. Any other error ends it at once.
pub(crate) async fn ask_any_coordinator<T, F: Future<Output = Result<T, QueryError>>>(
    table: &RoutingTable,
    operation: &str,
    timeouts: Timeouts,
    attempt: impl Fn(Link) -> F,
) -> Result<T, QueryError> {
    run_attempts(table, operation, timeouts, Link::is_receiving, |_| (), attempt).await
}

/// [`ask_any_coordinator`] for a request that a coordinator answers at once. One that is silent until
/// the hedge is demoted, so that later requests do not wait for it again.
pub(crate) async fn ask_responsive_coordinator<T, F: Future<Output = Result<T, QueryError>>>(
    table: &RoutingTable,
    operation: &str,
    timeouts: Timeouts,
    attempt: impl Fn(Link) -> F,
) -> Result<T, QueryError> {
    run_attempts(table, operation, timeouts, Link::is_receiving, Peer::demote, attempt).await
}

/// [`ask_any_coordinator`], where `has_reply` tells whether a link's reply is arriving or is being
/// processed. At each hedge, `on_silence` gets the peers that have had no reply for a hedge delay.
pub(crate) async fn run_attempts<T, F: Future<Output = Result<T, QueryError>>>(
    table: &RoutingTable,
    operation: &str,
    timeouts: Timeouts,
    has_reply: impl Fn(&Link) -> bool + Copy,
    on_silence: impl Fn(&Peer),
    attempt: impl Fn(Link) -> F,
) -> Result<T, QueryError> {
    let start = Instant::now();
    let mut queue: VecDeque<_> = order_peers(table).map(|index| (index, start)).collect();
    let mut errors: Vec<Option<QueryError>> = table.peers.iter().map(|_| None).collect();
    let mut request_times = vec![start; table.peers.len()];
    let mut attempts = HedgedAttempts::new(timeouts.hedge_delay, timeouts.total);
    let (attempt, mut concurrency) = (&attempt, 1);

    while !is_refusal_confirmed(&errors) {
        while attempts.pending_peers().len() < concurrency
            && let Some((index, not_before)) = queue.pop_front()
        {
            request_times[index] = not_before.max(Instant::now());
            attempts.start_attempt(index, async move {
                if not_before > Instant::now() {
                    sleep_until(not_before).await;
                }
                let link = &table.peers[index].link;
                let mut timer = TransferTimer::new(timeouts.total / 2);
                tokio::select! {
                    biased;
                    result = attempt(link.clone()) => result,
                    () = timer.wait_until_expired(|| has_reply(link)) => {
                        Err(QueryError::Unavailable("no reply".into()))
                    }
                }
            });
        }
        let has_peer_reply = |index: usize| has_reply(&table.peers[index].link);
        let (index, result) = match attempts.wait_for_event(has_peer_reply).await {
            HedgeEvent::Finished(index, result) => (index, result),
            HedgeEvent::Timeout => break,
            HedgeEvent::HedgeDue => {
                let pending_peers = attempts.pending_peers();
                for &index in pending_peers.iter().filter(|&&index| !has_peer_reply(index)) {
                    if request_times[index].elapsed() >= timeouts.hedge_delay {
                        on_silence(&table.peers[index]);
                    }
                }
                if timeouts.is_exhaustive && !pending_peers.iter().copied().any(has_peer_reply) {
                    concurrency = 2 * pending_peers.len();
                } else if concurrency < MAX_CONCURRENT_ATTEMPTS {
                    concurrency += 1;
                }
                continue;
            }
        };
        match result {
            Err(error) if is_refusal(&error) || matches!(error, QueryError::Unavailable(_)) => {
                errors[index] = Some(error);
                queue.push_back((index, Instant::now() + RETRY_DELAY));
            }
            result => return result,
        }
    }

    // A revoked analyst cannot learn the new keys of coordinators, so it never reaches them all.
    let denials = errors.iter().filter(|error| matches!(error, Some(QueryError::Denied(_))));
    let has_denial_quorum = timeouts.is_exhaustive && 2 * denials.count() >= errors.len();
    let is_denied = is_denied_by_all(&errors);
    let mut message = format!("{operation} within {} ms", timeouts.total.as_millis());
    let failures = table.peers.iter().zip(errors).filter_map(|(peer, error)| Some((peer, error?)));
    for (position, (peer, error)) in failures.enumerate() {
        let reason = match error {
            QueryError::Unavailable(reason) => reason,
            QueryError::Denied(reason) if !is_denied && !has_denial_quorum => reason,
            QueryError::UntrustedNetwork(reason) if !is_denied => reason,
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
    use std::net::TcpListener;

    use parking_lot::Mutex;
    use vfq_replica::testing::derive_key;

    use super::*;
    use crate::ErrorKind;

    const TIMEOUTS: Timeouts = Timeouts {
        hedge_delay: Duration::from_millis(1500),
        total: Duration::from_secs(10),
        is_exhaustive: false,
    };

    /// Runs a request that only attempt number `replying_attempt` answers, through 56 coordinators
    /// of which the first is asked last. Returns the time of the answer in milliseconds.
    async fn time_request(
        timeouts: Timeouts,
        replying_attempt: usize,
        is_link_receiving: fn(&Link) -> bool,
    ) -> Option<u128> {
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let table = RoutingTable::connect_silent_peers(&socket, 56);
        // The links do no I/O, so their health stays the same.
        table.peers.iter().for_each(|peer| peer.link.set_stalled(true));
        table.peers[0].demote();
        let (start, attempt_count) = (Instant::now(), &Mutex::new(0));
        let attempt = async |_| {
            *attempt_count.lock() += 1;
            if *attempt_count.lock() != replying_attempt {
                std::future::pending::<()>().await;
            }
            Ok(start.elapsed().as_millis())
        };
        run_attempts(&table, "test", timeouts, is_link_receiving, |_| (), attempt).await.ok()
    }

    #[tokio::test(start_paused = true)]
    async fn only_a_link_with_an_attempt_delays_the_hedge() {
        let is_first =
            |link: &Link| link.endpoint().public_key == derive_key("coordinator", 0).public_key();
        assert_eq!(time_request(TIMEOUTS, 2, is_first).await, Some(1_500));
        assert_eq!(time_request(TIMEOUTS, 2, |_| true).await, Some(6_000));
    }

    #[tokio::test(start_paused = true)]
    async fn silent_coordinator_delays_only_one_of_many_requests() {
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let table = RoutingTable::connect_silent_peers(&socket, 2);
        table.peers.iter().for_each(|peer| peer.link.set_stalled(true));
        let attempt = async |link: Link| {
            if link.endpoint() == table.peers[0].link.endpoint() {
                std::future::pending::<()>().await;
            }
            tokio::time::sleep(Duration::from_millis(1)).await;
            Ok(())
        };
        let start = Instant::now();
        for _ in 0..64 {
            ask_responsive_coordinator(&table, "test", TIMEOUTS, attempt).await.unwrap();
        }
        assert!(start.elapsed() < 2 * TIMEOUTS.hedge_delay && table.peers[1].is_healthy());
    }

    #[tokio::test(start_paused = true)]
    async fn coordinator_that_is_asked_just_before_the_hedge_is_not_demoted() {
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        let table = RoutingTable::connect_silent_peers(&socket, 2);
        table.peers.iter().for_each(|peer| peer.link.set_stalled(true));
        let results = Mutex::new(vec![Ok(()), Err(QueryError::Unavailable(String::new()))]);
        let attempt = async |_| {
            tokio::time::sleep(TIMEOUTS.hedge_delay * 3 / 4).await;
            results.lock().pop().unwrap()
        };
        ask_responsive_coordinator(&table, "test", TIMEOUTS, attempt).await.unwrap();
        assert!(table.peers.iter().all(|peer| peer.is_healthy()));
    }

    #[tokio::test(start_paused = true)]
    async fn exhaustive_request_finds_the_only_replying_coordinator_unless_a_reply_is_arriving() {
        let exhaustive = Timeouts { is_exhaustive: true, ..TIMEOUTS };
        assert_eq!(time_request(TIMEOUTS, 56, |_| false).await, None);
        assert_eq!(time_request(exhaustive, 56, |_| false).await, Some(9_000));
        assert_eq!(time_request(exhaustive, 56, |_| true).await, None);
    }

    #[tokio::test(start_paused = true)]
    async fn denial_by_half_of_the_coordinators_is_returned_at_the_timeout() {
        let socket = TcpListener::bind("127.0.0.1:0").unwrap();
        for (peer_count, expected) in [(2, ErrorKind::Other), (3, ErrorKind::Unavailable)] {
            let table = RoutingTable::connect_silent_peers(&socket, peer_count);
            table.peers.iter().for_each(|peer| peer.link.set_stalled(true));
            let attempt = async |link: Link| -> Result<(), _> {
                Err(match link.endpoint() == table.peers[0].link.endpoint() {
                    true => QueryError::Denied(String::new()),
                    false => QueryError::Unavailable("the peer has another key".into()),
                })
            };
            let (start, timeouts) = (Instant::now(), Timeouts { is_exhaustive: true, ..TIMEOUTS });
            let error = ask_any_coordinator(&table, "test", timeouts, attempt).await.unwrap_err();
            assert_eq!((error.kind(), start.elapsed() >= TIMEOUTS.total), (expected, true));
        }
    }

    #[test]
    fn denial_needs_every_coordinator() {
        let denied = || Some(QueryError::Denied(String::new()));
        let unavailable = || Some(QueryError::Unavailable(String::new()));
        assert!(!is_refusal_confirmed(&[denied(), unavailable()]));
        assert!(!is_refusal_confirmed(&[denied(), denied(), None]));
        assert!(is_refusal_confirmed(&[denied(), denied()]));
    }
}
