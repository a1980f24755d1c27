//! Fetches the openings that turn owners' results into evidence.
//!
//! A coordinator retains the openings of its entries, so an owner cannot withdraw one.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use futures::future::join_all;
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::time::{Instant, sleep, timeout};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::owner_set::OwnerSet;
use vfq_protocol::rounds::{OpeningsRequest, RetryRequest};
use vfq_protocol::{Request, Response};
use vfq_verify::fraud::{Claim, LoggedCells};
use vfq_verify::results::{OpenedResult, VerifiedRound};

use crate::Session;

/// The time in which one of an owner's coordinators must open a result that is already logged.
const CLAIM_TIMEOUT: Duration = Duration::from_secs(3);
/// The least delay between two requests to a coordinator. It grows with the time spent.
const MIN_POLL_DELAY: Duration = Duration::from_millis(20);
/// After this time, a coordinator that has no opening is told to ask the owner itself.
const RETRY_DELAY: Duration = Duration::from_millis(500);

/// The results of one scan in one round.
pub(crate) struct OpeningsQuery<'a> {
    pub round: &'a VerifiedRound,
    pub scan: Hash,
    pub owners: &'a [OwnerId],
    /// The digest of the session's own request for the scan, if it has made one.
    pub request: Option<Hash>,
    pub timeout: Duration,
}

impl Session {
    /// Returns the claims of those of `logged_cells` that a coordinator still opens.
    pub async fn fetch_claims(&self, logged_cells: &[LoggedCells]) -> Vec<Claim> {
        let fetch_claim = async |cells: &LoggedCells| {
            let query = OpeningsQuery {
                round: &cells.entry.round,
                scan: cells.scan.compute_digest(),
                owners: &[cells.owner],
                request: Some(cells.entry.request),
                timeout: CLAIM_TIMEOUT,
            };
            let opened = self.fetch_openings(query, |opened| cells.is_opened_by(opened)).await;
            Claim::from_result(opened.first()?, &cells.scan)
        };
        join_all(logged_cells.iter().map(fetch_claim)).await.into_iter().flatten().collect()
    }

    /// Like [`Self::fetch_claims`] for cells whose openings must still be retained. It reports each
    /// entry that lacks one. That is no evidence against the owner.
    pub(super) async fn require_claims(&self, logged_cells: &[LoggedCells]) -> Vec<Claim> {
        let claims = self.fetch_claims(logged_cells).await;
        for LoggedCells { owner, scan, entry, .. } in logged_cells {
            if claims.iter().all(|claim| claim.scan() != scan) {
                let (coordinator, log_index) = (entry.logged.entry.body.coordinator, entry.index);
                tracing::warn!(
                    "coordinator {coordinator} does not open the result of owner {owner} in its \
                     entry at log index {log_index}; report this to the steward"
                );
            }
        }
        claims
    }

    /// Asks all coordinators of the owners, until each has a valid opening that satisfies
    /// `is_expected`. Returns those by ascending owner.
    pub(crate) async fn fetch_openings(
        &self,
        query: OpeningsQuery<'_>,
        is_expected: impl Fn(&OpenedResult) -> bool,
    ) -> Vec<OpenedResult> {
        let OpeningsQuery { round, scan, owners, request, .. } = query;
        let Ok((lane, position)) = round.find_scan(&scan) else { return Vec::new() };
        let (found, start) = (Mutex::new(BTreeMap::new()), Instant::now());
        let table = self.synchronizer().coordinators.get_table();
        let poll_coordinator = async |index: usize| {
            let key = round.routes().get_coordinators()[index].public_key;
            let link = table.find_link(&key)?;
            loop {
                let owners = OwnerSet::from_iter(owners.iter().copied().filter(|&owner| {
                    round.routes().get_route(owner).is_some_and(|route| route.contains(&index))
                        && !found.lock().contains_key(&owner)
                }));
                if owners.is_empty() {
                    return Some(());
                }
                let is_late = start.elapsed() >= RETRY_DELAY;
                // The retry is repeated, because an owner can defer the first request for a large reply.
                if let Some(request) = request.filter(|_| is_late) {
                    let retry = RetryRequest {
                        request,
                        lane,
                        owners: owners.clone(),
                        includes_deferred: true,
                    };
                    link.call(Request::RetryOwners(retry)).await.ok();
                }
                let asked = OpeningsRequest { lane, position, owners: owners.clone() };
                let openings = match link.call(Request::GetOpenings(asked)).await {
                    Ok(Response::Openings(openings)) => openings,
                    // Until then, the coordinator may not have received the round.
                    _ if is_late => return None,
                    _ => Vec::new(),
                };
                let openings = openings.iter().take(owners.len());
                let openings = openings.filter(|opening| owners.contains(opening.owner));
                let valid =
                    openings.flat_map(|opening| OpenedResult::verify(round, &scan, opening));
                let valid = Vec::from_iter(valid.filter(&is_expected).map(|it| (it.owner(), it)));
                let is_complete = valid.len() == owners.len();
                found.lock().extend(valid);
                if !is_complete {
                    sleep(MIN_POLL_DELAY.max(start.elapsed() / 4)).await;
                }
            }
        };
        let routes = owners.iter().filter_map(|&owner| round.routes().get_route(owner));
        let indexes = BTreeSet::from_iter(routes.flatten());
        let mut polls = FuturesUnordered::from_iter(indexes.into_iter().map(poll_coordinator));
        let reception =
            async { while polls.next().await.is_some() && found.lock().len() < owners.len() {} };
        timeout(query.timeout, reception).await.ok();
        drop(polls);
        found.into_inner().into_values().collect()
    }
}
