//! Requests row proofs while their round waits for its last results and log proofs.

use std::collections::BTreeSet;

use vfq_core::ids::OwnerId;
use vfq_protocol::row_proofs::Priority;
use vfq_verify::VerifiedState;
use vfq_verify::answer::AnswerVerifier;

use super::ProofFetch;
use super::limits::check_request_size;
use super::window::Reservation;
use crate::Session;

/// The rule is applied to a round's results once at most this share of them is pending,
const MAX_PENDING_SHARE: f64 = 0.25;
/// and again whenever the pending share has fallen by this factor.
const PENDING_SHARE_DIVISOR: f64 = 3.0;

/// The requests for one round. Dropping them cancels them.
#[derive(Default)]
pub(super) struct EarlyRequests {
    /// The size of the round's checkpoint.
    tree_size: u64,
    /// The next prediction is due at this share of pending results. There is none after the last result.
    next_pending_share: Option<f64>,
    fetch: Option<ProofFetch>,
    reserved_owners: BTreeSet<OwnerId>,
    reservations: Vec<Reservation>,
}

impl EarlyRequests {
    /// If a prediction is due for the round at `state`, replaces the requests with its proofs. It
    /// skips one that names an owner which another query of `session` uses.
    pub fn update_requests(
        &mut self,
        session: &Session,
        state: &VerifiedState,
        verifier: &AnswerVerifier,
        max_unproved_share: f64,
    ) {
        if self.tree_size != state.tree_size() {
            let (tree_size, next_pending_share) = (state.tree_size(), Some(1.0));
            *self = Self { tree_size, next_pending_share, ..Self::default() };
        }
        let Some(next_pending_share) = self.next_pending_share else { return };
        let pending_share = verifier.compute_pending_share();
        if pending_share > next_pending_share {
            return;
        }
        let next_share = MAX_PENDING_SHARE.min(pending_share / PENDING_SHARE_DIVISOR);
        self.next_pending_share = (pending_share > 0.0).then_some(next_share);
        let mut proofs =
            verifier.predict_proofs(max_unproved_share, pending_share <= MAX_PENDING_SHARE);
        if proofs.is_empty() || proofs.iter().any(|it| check_request_size(&it.scans).is_err()) {
            return;
        }
        let owners = BTreeSet::from_iter(proofs.iter().flat_map(|it| it.owners.iter().copied()));
        let new_owners = &owners - &self.reserved_owners;
        let Some(reservation) = session.proof_window().reserve_idle_owners(new_owners) else {
            return;
        };
        self.reservations.push(reservation);
        self.reserved_owners.extend(owners);
        let create_fetch = || ProofFetch::new(session, state, &[], Priority::DefaultRule);
        let fetch = self.fetch.get_or_insert_with(create_fetch);
        fetch.replace_tasks(&mut proofs);
        fetch.send_requests();
    }

    /// Releases the owners' reservations, and keeps the requests open.
    pub fn into_fetch(self) -> Option<ProofFetch> {
        self.fetch
    }
}
