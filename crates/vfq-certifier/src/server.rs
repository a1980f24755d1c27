//! Authorizes and answers the requests of coordinators, of owners through them, and of peers.

use std::sync::Arc;
use std::time::Duration;

use tokio::sync::Semaphore;
use tokio::task::JoinSet;
use tokio::time::timeout;
use vfq_core::assignment::select_coordinators;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{PublicKey, Signed};
use vfq_core::state::Principal;
use vfq_net::{Listener, Refusal, serve_requests};
use vfq_protocol::certification::{
    CertifierRequest, CertifierResponse, CertifierStatus, MAX_DUE_PERIODS, MAX_REQUESTED_REPLIES,
    OwnerOperation, OwnerRequest,
};
use vfq_protocol::{Request, RequestError, Response};
use vfq_replica::Replica;

use crate::context::Context;
use crate::peers::answer_peer;
use crate::period::ClosedPeriod;
use crate::summaries::{SummaryLimits, is_analyst, serve_analyst};

/// The wait for the log to reach the rounds of a coordinator's entries.
const CATCH_UP_TIMEOUT: Duration = Duration::from_secs(5);
/// The most requests of one connection that read files at once, apart from the feed.
const MAX_CONCURRENT_REQUESTS: usize = 8;

type RequestResult = Result<Response, RequestError>;

/// Admits coordinators, certifiers and analysts.
pub fn admit_key(context: &Context, key: &PublicKey) -> Result<(), Refusal> {
    match context.get_latest().ok_or(Refusal::NotReady)?.state.find_principal(key) {
        Some(Principal::Coordinator(_) | Principal::Certifier(_) | Principal::Analyst(_)) => Ok(()),
        _ => Err(Refusal::NotEnrolled),
    }
}

/// Runs until the future is dropped.
pub async fn accept_connections(context: Arc<Context>, mut listener: Listener<()>) {
    let (mut connections, summary_limits) = (JoinSet::new(), SummaryLimits::default());
    loop {
        let (connection, ()) = listener.accept().await;
        while connections.try_join_next().is_some() {}
        let (context, key) = (context.clone(), connection.peer_key());
        if is_analyst(&context, &key) {
            connections.spawn(serve_analyst(context, summary_limits.clone(), connection));
            continue;
        }
        let registration = context.register_connection(key);
        let slots = Arc::new(Semaphore::new(MAX_CONCURRENT_REQUESTS));
        let serving = serve_requests(connection, move |request, _| {
            execute_request(context.clone(), key, slots.clone(), request)
        });
        connections.spawn(async {
            let _registration = registration;
            drop(serving.await)
        });
    }
}

async fn execute_request(
    context: Arc<Context>,
    key: PublicKey,
    slots: Arc<Semaphore>,
    request: Request,
) -> RequestResult {
    let Request::Certifier(request) = request else { return Err(RequestError::Forbidden) };
    let build_lag_error =
        || RequestError::Unavailable("the certifier lags behind the registry".into());
    let (mut min_size, mut slot) = (0, None);
    if let CertifierRequest::Feed(entries) = &request {
        // An entry of a round in the future would never be deleted.
        min_size = entries.iter().map(|fed| fed.entry.lane.round.0).max().unwrap_or(0);
    } else if !context.has_recent_checkpoint() {
        return Err(build_lag_error());
    } else {
        slot = slots.acquire_owned().await.ok();
    }
    let latest = timeout(CATCH_UP_TIMEOUT, context.wait_for_size(min_size)).await;
    let latest = latest.map_err(|_| build_lag_error())?;
    let execution = tokio::task::spawn_blocking(move || {
        let (state, _slot) = (&latest.state, slot);
        match (request, state.find_principal(&key)) {
            (CertifierRequest::Feed(entries), Some(Principal::Coordinator(id)))
                if entries.iter().all(|fed| fed.entry.coordinator == id) =>
            {
                let receipt = context.feed.store_fed_entries(entries, state);
                Ok(Response::Certifier(CertifierResponse::FeedReceipt(receipt)))
            }
            (CertifierRequest::Owner(request), Some(Principal::Coordinator(id)))
                if is_authentic(state, &request, &key) =>
            {
                answer_owner(&context, state, id, request.body)
            }
            (CertifierRequest::Peer(request), Some(Principal::Certifier(_))) => {
                Ok(Response::Certifier(CertifierResponse::Peer(answer_peer(&context, &request)?)))
            }
            _ => Err(RequestError::Forbidden),
        }
    });
    execution.await.map_err(|error| RequestError::Unavailable(error.to_string()))?
}

/// Returns whether the owner has signed `request`, and `relay_key` is one of its coordinators'.
fn is_authentic(state: &Replica, request: &Signed<OwnerRequest>, relay_key: &PublicKey) -> bool {
    let owner = request.body.owner;
    let enrollment = state.get_owner(owner).map(|record| &record.enrollment.body);
    list_relay_keys(state, owner).any(|key| key == *relay_key)
        && enrollment.is_some_and(|it| {
            !it.is_revoked && request.verify(state.network(), &it.public_key).is_ok()
        })
}

/// Iterates over the keys of the coordinators of `owner`.
pub fn list_relay_keys(state: &Replica, owner: OwnerId) -> impl Iterator<Item = PublicKey> {
    let keys = Vec::from_iter(state.catalog().coordinators().map(|it| it.public_key));
    let route = select_coordinators(owner, &keys, state.catalog().get_coordinators_per_owner());
    route.into_iter().flatten().map(move |index| keys[index])
}

fn answer_owner(
    context: &Context,
    state: &Replica,
    coordinator: MemberId,
    OwnerRequest { owner, operation }: OwnerRequest,
) -> RequestResult {
    let find_period = |number| {
        let period = context.periods.lock().get(&number).cloned();
        period.filter(|period| is_pending(context, state, period, owner)).ok_or_else(|| {
            RequestError::Invalid(format!("period {number} awaits no certificate of owner {owner}"))
        })
    };
    let handle_damage = |period: &ClosedPeriod, error| {
        period.handle_damage(owner, &error);
        RequestError::Unavailable("the certifier's files of the period are damaged".into())
    };
    let response = match operation {
        OwnerOperation::GetStatus(nonce) => {
            let due = context.list_periods().into_iter().filter(|period| {
                is_pending(context, state, period, owner)
                    && !period.uploads.lock().has_upload(owner)
            });
            let due =
                due.filter_map(|period| Some((period.number(), period.get_listing_digest(owner)?)));
            let status =
                CertifierStatus { owner, nonce, due_periods: due.take(MAX_DUE_PERIODS).collect() };
            CertifierResponse::Status(Signed::sign(status, state.network(), &context.key))
        }
        OwnerOperation::GetListing(number) => {
            let period = find_period(number)?;
            let stored =
                period.read_listing(owner).map_err(|error| handle_damage(&period, error))?;
            CertifierResponse::Listing(stored.listing)
        }
        OwnerOperation::GetReplies(number, digests) => {
            let period = find_period(number)?;
            let digests = &digests[..digests.len().min(MAX_REQUESTED_REPLIES)];
            match period.read_replies(owner, digests, state.catalog()) {
                Ok(replies) if replies.is_empty() => {
                    return Err(RequestError::Invalid("the listing lacks the first digest".into()));
                }
                result => CertifierResponse::Replies(
                    result.map_err(|error| handle_damage(&period, error))?,
                ),
            }
        }
        OwnerOperation::Upload { period, listing, part } => {
            let period = find_period(period)?;
            if period.get_listing_digest(owner) != Some(listing) {
                return Err(RequestError::Invalid(format!(
                    "the listing's digest is not {listing}"
                )));
            }
            let mut uploads = period.uploads.lock();
            let offset = uploads.store_part(&period.directory, (owner, coordinator), part)?;
            CertifierResponse::UploadOffset(offset)
        }
    };
    Ok(Response::Certifier(response))
}

/// Returns whether `owner` has a listing in `period`, and the log lacks its attestations.
pub fn is_pending(
    context: &Context,
    state: &Replica,
    period: &ClosedPeriod,
    owner: OwnerId,
) -> bool {
    period.is_of_epoch(state)
        && period.get_listing_digest(owner).is_some()
        && period.can_attest(owner)
        && context.needs_certificate(state, period.number(), owner)
}
