//! A coordinator blames no owner that has had no time to redial since its own start or outage, and
//! marks its reports as unconfirmed while it reaches no owner.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::{MissingReason, Outcome, ProofChunk};

use super::ChunkSink;
use super::availability::AvailabilityTable;
use super::isolation::IsolationDetector;
use crate::limits::{REDIAL_TIME, WARM_UP_TIME};
use crate::mirror::Mirror;

/// Classifies the failures of owners in one request.
#[derive(Clone)]
pub struct RedialCheck {
    pub(super) mirror: Arc<Mirror>,
    pub(super) availability: Arc<AvailabilityTable>,
    pub(super) isolation: Arc<IsolationDetector>,
    pub(super) request_time: Instant,
}

impl RedialCheck {
    /// Returns whether the coordinator's start or outage may have caused `outcome` of `owner`.
    pub fn is_redial_pending(&self, owner: OwnerId, outcome: Outcome<'_>) -> bool {
        let reason = match outcome {
            Outcome::Proof(_) | Outcome::Evaluating { .. } => return false,
            // Clients may exclude a late owner whose final outcome is omitted.
            Outcome::Late | Outcome::UnconfirmedLate => MissingReason::Stalled,
            Outcome::Missing(reason) | Outcome::Unconfirmed(reason) => reason,
        };
        let status = self.availability.get_status(owner);
        self.is_pending_since(owner, reason, status.and_then(|status| status.connect_time))
    }

    /// Returns whether the coordinator's isolation from all owners may have caused `reason`.
    pub fn is_unconfirmed(&self, reason: MissingReason) -> bool {
        matches!(reason, MissingReason::Offline | MissingReason::Stalled) && self.is_isolated()
    }

    /// Applies [`Self::is_unconfirmed`] to `outcome`.
    pub fn mark_unconfirmed<'a>(&self, outcome: Outcome<'a>) -> Outcome<'a> {
        match outcome {
            Outcome::Late if self.is_isolated() => Outcome::UnconfirmedLate,
            Outcome::Missing(reason) if self.is_unconfirmed(reason) => Outcome::Unconfirmed(reason),
            outcome => outcome,
        }
    }

    /// Like [`Self::is_redial_pending`], for a channel that `owner` last opened at `connect_time`.
    pub fn is_pending_since(
        &self,
        owner: OwnerId,
        reason: MissingReason,
        connect_time: Option<Instant>,
    ) -> bool {
        if !matches!(reason, MissingReason::Offline | MissingReason::Stalled) {
            return false;
        }
        // The request may have been sent before the owner's latest connection.
        let connect_time = connect_time.filter(|&time| time <= self.request_time);
        if connect_time.is_none() && self.is_during_warm_up() {
            return true;
        }
        let (Some(outage), Some(status)) =
            (self.mirror.get_last_outage(), self.availability.get_status(owner))
        else {
            return false;
        };
        self.request_time < outage.end + REDIAL_TIME
            && connect_time.is_none_or(|time| time < outage.end)
            && status.failure_time.is_none_or(|time| time >= outage.start)
    }

    fn is_isolated(&self) -> bool {
        self.isolation.is_isolated(Instant::now()) || !self.availability.has_serving_owner()
    }

    fn is_during_warm_up(&self) -> bool {
        self.mirror.get_uptime() < WARM_UP_TIME + self.request_time.elapsed()
    }

    fn is_during_recovery(&self) -> bool {
        let outage = self.mirror.get_last_outage();
        self.is_during_warm_up()
            || outage.is_some_and(|outage| self.request_time < outage.end + REDIAL_TIME)
    }
}

/// Omits the outcomes for which `check` finds a pending redial. A final one sets `has_omitted`.
/// Marks the others while the coordinator is isolated.
pub struct RedialFilter {
    pub check: RedialCheck,
    pub sink: Box<dyn ChunkSink>,
    pub has_omitted: Arc<AtomicBool>,
}

impl ChunkSink for RedialFilter {
    fn send_chunk(&self, chunk: ProofChunk) {
        let is_pending = |(owner, outcome)| self.check.is_redial_pending(owner, outcome);
        let list_outcomes = || chunk.iter().map_while(Result::ok);
        let has_pending = self.check.is_during_recovery() && list_outcomes().any(is_pending);
        if !has_pending && !self.check.is_isolated() {
            return self.sink.send_chunk(chunk);
        }
        let (omitted, kept): (Vec<_>, Vec<_>) = list_outcomes().partition(|&item| is_pending(item));
        if omitted.iter().any(|(_, outcome)| !matches!(outcome, Outcome::Late)) {
            self.has_omitted.store(true, Ordering::Release);
        }
        let mark_item = |(owner, outcome)| (owner, self.check.mark_unconfirmed(outcome));
        let chunk: ProofChunk = kept.into_iter().map(mark_item).collect();
        if !chunk.0.is_empty() {
            self.sink.send_chunk(chunk);
        }
    }

    fn count_unsent_bytes(&self) -> usize {
        self.sink.count_unsent_bytes()
    }
}
