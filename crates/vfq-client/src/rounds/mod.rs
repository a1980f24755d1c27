//! Verifies the rounds that coordinators return, and starts rounds for audits.

mod sampling;

use bytes::Bytes;
use vfq_core::hash::Hash;
use vfq_core::keys::{Signable, Signed};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::RoundRequest;
use vfq_core::state::Principal;
use vfq_core::sync::Nonce;
use vfq_net::{Link, LinkError};
use vfq_protocol::rounds::RoundUpdate;
use vfq_protocol::{Request, RequestError, Response};
use vfq_verify::VerifiedState;
use vfq_verify::results::VerifiedRound;

pub use self::sampling::AuditedRound;
use crate::failover::{Timeouts, ask_any_coordinator};
use crate::query::require_current_format;
use crate::synchronizer::TimedState;
use crate::{QueryError, Session};

impl Session {
    /// Returns a round of the session's history that holds `scans`, and the digest of the request.
    /// Its blocks are not received.
    pub(crate) async fn join_round(
        &self,
        scans: Vec<(Bytes, OwnerSet)>,
    ) -> Result<(VerifiedRound, Hash), QueryError> {
        let (synchronizer, state) =
            (self.synchronizer(), self.get_recent_timed_state().await?.state);
        require_current_format(&state)?;
        let Some(Principal::Analyst(analyst)) = state.find_principal(&self.key().public_key())
        else {
            return Err(QueryError::Denied("the key belongs to no analyst".into()));
        };
        let attempt = async |link: Link| {
            let request = RoundRequest {
                pin: None,
                analyst,
                nonce: Nonce(rand::random()),
                issued_at_ms: state.catalog().clock_ms(),
                subscription: Default::default(),
                is_exclusive: false,
                scans: scans.clone(),
            };
            let sealed_after = synchronizer.read_clock();
            let signed = Signed::sign(request.clone(), state.network(), self.key());
            let round = self.request_round(link, signed, &state).await?;
            round.locate_scans(&request).map_err(report_invalid_round)?;
            Ok((round, sealed_after, request.compute_digest(state.network())))
        };
        let total = synchronizer.timeout;
        let timeouts = Timeouts { hedge_delay: total / 8, total, is_exhaustive: false };
        let table = synchronizer.coordinators.get_table();
        let (round, sealed_after, request) =
            ask_any_coordinator(&table, "no round", timeouts, attempt).await?;
        let timed_state = TimedState { state: round.state().clone(), sealed_after };
        synchronizer.adopt_timed_state(&timed_state, Some(&state)).await?;
        Ok((round, request))
    }

    /// Returns the round that `link` reports for `request`. `known` must precede its signing.
    pub(crate) async fn request_round(
        &self,
        link: Link,
        request: Signed<RoundRequest>,
        known: &VerifiedState,
    ) -> Result<VerifiedRound, QueryError> {
        let mut responses =
            link.send_request(Request::JoinRound { request, known_size: known.tree_size() });
        let response = responses.receive_response().await.map_err(|error| match error {
            LinkError::Request(RequestError::Overloaded(reason)) => QueryError::Overloaded(reason),
            error => error.into(),
        })?;
        Ok(self.verify_round(Some(known), response, responses.received_bytes()).await?.0)
    }

    /// Verifies a [`Response::Round`] that continues from `known`. Its scans are not verified.
    async fn verify_round(
        &self,
        known: Option<&VerifiedState>,
        response: Response,
        size_bytes: usize,
    ) -> Result<(VerifiedRound, Vec<(Bytes, OwnerSet)>), QueryError> {
        let Response::Round(response) = response else {
            return Err(LinkError::UnexpectedResponse.into());
        };
        let RoundUpdate { update, proof, scans } = *response;
        let mut state = self.synchronizer().verify_update(known, update, size_bytes, None).await?;
        if let Some(pin) = proof.manifest.pin {
            state = self.select_pin(&state, pin).await?;
        }
        let round = VerifiedRound::verify(self.trust(), &state, proof, &mut self.routes().lock());
        Ok((round.map_err(report_invalid_round)?, scans))
    }
}

/// Only the coordinator is at fault for certain, so another one is asked.
fn report_invalid_round(error: impl std::fmt::Display) -> QueryError {
    QueryError::Unavailable(format!("invalid round: {error}"))
}
