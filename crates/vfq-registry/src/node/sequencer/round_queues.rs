//! Keeps requests at pins in a queue of their own, so they use no share of current requests.

use std::collections::BTreeSet;
use std::time::Duration;

use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::round::LaneId;
use vfq_core::state::RegistryState;
use vfq_protocol::RequestError;
use vfq_protocol::rounds::Admission;

use super::certificate_budget::CertificateBudget;
use super::round_queue::{ClosedRound, RoundQueue};
use crate::rounds::AuthenticatedRequest;

/// The queue of current requests, and that of requests at pins. Each method applies to both.
/// They share the owners' time for certificates.
#[derive(Default)]
pub(super) struct RoundQueues([RoundQueue; 2], CertificateBudget);

impl RoundQueues {
    pub fn tick(&mut self, now: Duration) {
        self.0.iter_mut().for_each(|queue| queue.tick(now));
    }

    pub fn add_request(
        &mut self,
        request: AuthenticatedRequest,
        now: Duration,
    ) -> Result<Admission, RequestError> {
        self.0[usize::from(request.pin.is_some())]
            .add_request(request, now, |request| self.1.charge_request(request))
    }

    pub fn record_logged_requests(&mut self, digests: BTreeSet<Hash>, now: Duration) {
        self.0.iter_mut().for_each(|queue| queue.record_logged_requests(digests.clone(), now));
    }

    /// Returns the next time after `now` at which a round can close.
    pub fn get_deadline(&self, now: Duration) -> Option<Duration> {
        self.0.iter().filter_map(RoundQueue::get_deadline).filter(|&time| time > now).min()
    }

    pub fn is_round_due(&self, now: Duration) -> bool {
        self.0.iter().any(|queue| queue.is_round_due(now))
    }

    /// Closes a round at a pin only if no current one is due.
    pub fn take_round(&mut self, state: &RegistryState, now: Duration) -> Option<ClosedRound> {
        self.0.iter_mut().find_map(|queue| queue.take_round(state, now))
    }

    pub fn record_entry(
        &mut self,
        lane: LaneId,
        coordinator: MemberId,
        logged_count: usize,
        now: Duration,
    ) {
        self.0
            .iter_mut()
            .for_each(|queue| queue.record_entry(lane, coordinator, logged_count, now));
    }
}
