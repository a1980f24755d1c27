//! Asks congested coordinators whether to start a query, before any of them works on it.
//!
//! A query needs nearly every coordinator, so a refusal by some wastes the work of the others. One
//! decision in advance wastes none. Without congestion, nothing is sent.

use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use rand::seq::SliceRandom;
use tokio::time::timeout;
use vfq_net::LinkError;
use vfq_net::protocol::{Request, RequestError};

use crate::QueryError;
use crate::coordinators::RoutingTable;

/// A query is refused if one in this many coordinators refuse it. Requests can avoid fewer.
const QUORUM_DIVISOR: usize = 8;
/// A refusal carries no proof, so one coordinator cannot refuse a query unless it is the only one.
const MIN_QUORUM: usize = 2;
/// The most coordinators that are asked.
const MAX_SAMPLE_SIZE: usize = 8;
/// The time after which a query without enough refusals starts.
const ADMISSION_TIMEOUT: Duration = Duration::from_millis(500);

/// Fails with [`QueryError::Overloaded`] if enough coordinators refuse a new query.
pub(super) async fn request_admission(table: &RoutingTable) -> Result<(), QueryError> {
    let peers = table.get_enrolled_peers();
    let mut congested: Vec<_> = peers.iter().filter(|peer| peer.link.is_congested()).collect();
    let Some(quorum) = compute_quorum(peers.len(), congested.len()) else { return Ok(()) };
    congested.shuffle(&mut rand::rng());
    congested.truncate(MAX_SAMPLE_SIZE);
    let replies = congested.iter().map(|peer| peer.link.call(Request::Admit)).collect();
    timeout(ADMISSION_TIMEOUT, count_refusals(replies, quorum)).await.unwrap_or(Ok(()))
}

/// Returns how many of the sampled coordinators must refuse, or `None` if too few are congested.
fn compute_quorum(coordinator_count: usize, congested_count: usize) -> Option<usize> {
    let min_quorum = coordinator_count.clamp(1, MIN_QUORUM);
    let quorum = (coordinator_count / QUORUM_DIVISOR).max(min_quorum);
    let sample_size = congested_count.min(MAX_SAMPLE_SIZE);
    (congested_count >= quorum)
        .then(|| (quorum * sample_size).div_ceil(congested_count).max(min_quorum))
}

/// Returns as soon as `quorum` of the `replies` are refusals, or too few remain for that.
async fn count_refusals<T>(
    mut replies: FuturesUnordered<impl Future<Output = Result<T, LinkError>>>,
    quorum: usize,
) -> Result<(), QueryError> {
    let mut refusal_count = 0;
    while refusal_count + replies.len() >= quorum {
        if let Some(Err(LinkError::Request(RequestError::Overloaded(reason)))) =
            replies.next().await
        {
            refusal_count += 1;
            if refusal_count == quorum {
                return Err(QueryError::Overloaded(reason));
            }
        }
    }
    Ok(())
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[test]
    fn quorum_is_an_eighth_of_the_coordinators_scaled_to_the_sample() {
        for (coordinator_count, congested_count, expected) in [
            (0, 0, None),
            (1, 1, Some(1)),
            (2, 1, None),
            (2, 2, Some(2)),
            (28, 2, None),
            (28, 3, Some(3)),
            (28, 28, Some(2)),
            (160, 20, Some(8)),
        ] {
            assert_eq!(compute_quorum(coordinator_count, congested_count), expected);
        }
    }

    #[test]
    fn decision_waits_only_for_replies_that_can_change_it() {
        let build_reply = async |kind| match kind {
            "admit" => Ok(()),
            "refuse" => Err(RequestError::Overloaded(String::new()).into()),
            "fail" => Err(LinkError::UnexpectedResponse),
            _ => std::future::pending().await,
        };
        for (kinds, expected) in [
            (["silent", "refuse", "refuse"], Some(false)),
            (["silent", "admit", "fail"], Some(true)),
            (["refuse", "admit", "fail"], Some(true)),
            (["silent", "admit", "refuse"], None),
        ] {
            let result = count_refusals(kinds.into_iter().map(build_reply).collect(), 2);
            assert_eq!(result.now_or_never().map(|result| result.is_ok()), expected, "{kinds:?}");
        }
    }
}
