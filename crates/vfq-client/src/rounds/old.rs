//! Gets row scans into a round, and the session to that round's checkpoint.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
use parking_lot::Mutex;
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::RoundRequest;
use vfq_core::state::Principal;
use vfq_core::sync::Nonce;
use vfq_net::{Link, LinkError};
use vfq_protocol::old_rounds::RoundUpdate;
use vfq_protocol::{Request, RequestError, Response};
use vfq_verify::VerifiedState;
use vfq_verify::round::VerifiedRound;

use crate::failover::{Timeouts, ask_any_coordinator};
use crate::synchronizer::Snapshot;
use crate::{QueryError, Session};

use super::{report_invalid_round, require_current_format};

/// The time without a round after which a second coordinator gets the same request.
const HEDGE_DELAY: Duration = Duration::from_millis(200);
/// Both timeouts grow by this for each byte of the scans (4 Mbit/s), since a second copy of a large
/// request would only divide the analyst's uplink.
const UPLOAD_BYTE_TIME: Duration = Duration::from_micros(2);
/// A refusal carries no proof, so it counts once one in this many coordinators, and two, report it.
const REFUSAL_DIVISOR: usize = 8;

/// A round that lists a request of the session.
pub(crate) struct RoundContext {
    pub round: VerifiedRound,
    pub snapshot: Snapshot,
    /// The state that `snapshot` is known to extend.
    pub known: VerifiedState,
}

impl Session {
    /// Returns a round that holds `scans`. The caller must pass it to
    /// [`Synchronizer::adopt_snapshot`](crate::synchronizer::Synchronizer::adopt_snapshot) before
    /// it accepts an answer.
    pub(crate) async fn join_old_round(
        &self,
        scans: Vec<(Bytes, OwnerSet)>,
    ) -> Result<RoundContext, QueryError> {
        let (synchronizer, known) = (self.synchronizer(), self.state());
        require_current_format(&known)?;
        let Some(Principal::Analyst(analyst)) = known.find_principal(&self.key().public_key())
        else {
            return Err(QueryError::Denied("the key belongs to no analyst".into()));
        };
        let sign_request = || {
            let (nonce, issued_at_ms) = (Nonce(rand::random()), known.catalog().clock_ms());
            let request = RoundRequest {
                analyst,
                nonce,
                issued_at_ms,
                scans: scans.clone(),
                subscription: Default::default(),
                is_exclusive: false,
            };
            (synchronizer.read_clock(), Signed::sign(request, known.network(), self.key()))
        };
        // Hedged attempts share a request, so that owners evaluate it once.
        let shared_request = Mutex::new(None);
        let table = synchronizer.coordinators.get_table();
        let coordinator_count = table.get_enrolled_peers().len();
        let refusal_quorum =
            coordinator_count.div_ceil(REFUSAL_DIVISOR).max(2).min(coordinator_count);
        let refusing_keys = Mutex::new(BTreeSet::new());
        let attempt = async |link: Link| {
            let (sealed_after, request) =
                shared_request.lock().get_or_insert_with(sign_request).clone();
            let (body, known_size) = (request.body.clone(), known.tree_size());
            let mut responses = link.send_request(Request::JoinRound { request, known_size });
            let response = responses.receive_response().await.map_err(|error| match error {
                LinkError::Request(RequestError::Overloaded(reason)) => {
                    let mut keys = refusing_keys.lock();
                    keys.insert(link.endpoint().public_key);
                    match keys.len() >= refusal_quorum {
                        true => QueryError::Overloaded(reason),
                        false => QueryError::Unavailable(reason),
                    }
                }
                // The request's round may have no checkpoint, and the leader lists a request once.
                LinkError::Request(RequestError::Unavailable(reason)) => {
                    shared_request.lock().take();
                    QueryError::Unavailable(reason)
                }
                error => error.into(),
            })?;
            let (round, _) =
                self.verify_old_round(Some(&known), response, responses.received_bytes()).await?;
            round.verify_request(&body).map_err(report_invalid_round)?;
            Ok((Snapshot { state: round.state().clone(), sealed_after }, round))
        };
        let size_bytes: usize = scans.iter().map(|(scan, _)| scan.len()).sum();
        let upload_time = UPLOAD_BYTE_TIME * size_bytes as u32;
        let timeouts = Timeouts {
            hedge_delay: HEDGE_DELAY + upload_time,
            total: synchronizer.timeout + 2 * upload_time,
            is_exhaustive: false,
        };
        let (snapshot, round) = ask_any_coordinator(&table, "no round", timeouts, attempt).await?;
        Ok(RoundContext { round, snapshot, known })
    }

    /// Verifies a [`Response::OldRound`] that continues from `known`. Its scans are not verified.
    pub(super) async fn verify_old_round(
        &self,
        known: Option<&VerifiedState>,
        response: Response,
        size_bytes: usize,
    ) -> Result<(VerifiedRound, Vec<(Bytes, OwnerSet)>), QueryError> {
        let Response::OldRound(response) = response else {
            return Err(LinkError::UnexpectedResponse.into());
        };
        let RoundUpdate { update, proof, scans } = *response;
        let state = self.synchronizer().verify_update(known, update, size_bytes, None).await?;
        let round = VerifiedRound::verify(self.trust(), &state, proof, &mut Default::default());
        Ok((round.map_err(report_invalid_round)?, scans))
    }
}
