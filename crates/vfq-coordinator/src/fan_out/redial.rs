//! A coordinator blames no owner that has had no time to redial since its own start or outage.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Instant;

use vfq_core::ids::OwnerId;
use vfq_net::proofs::{MissingReason, Outcome, ProofChunk};

use super::ChunkSink;
use super::availability::AvailabilityTable;
use crate::limits::{REDIAL_TIME, WARM_UP_TIME};
use crate::mirror::Mirror;

/// Classifies the failures of owners in one request.
#[derive(Clone)]
pub struct RedialCheck {
    pub(super) mirror: Arc<Mirror>,
    pub(super) availability: Arc<AvailabilityTable>,
    pub(super) request_time: Instant,
}

impl RedialCheck {
    /// Returns whether the coordinator's start or outage may have caused `outcome` of `owner`.
    pub fn is_redial_pending(&self, owner: OwnerId, outcome: Outcome<'_>) -> bool {
        let reason = match outcome {
            Outcome::Proof(_) | Outcome::Evaluating { .. } => return false,
            // Clients may exclude a late owner whose final outcome is omitted.
            Outcome::Late => MissingReason::Stalled,
            Outcome::Missing(reason) => reason,
        };
        let status = self.availability.get_status(owner);
        self.is_pending_since(owner, reason, status.and_then(|status| status.connect_time))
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
pub struct RedialFilter {
    pub check: RedialCheck,
    pub sink: Box<dyn ChunkSink>,
    pub has_omitted: Arc<AtomicBool>,
}

impl ChunkSink for RedialFilter {
    fn send_chunk(&self, chunk: ProofChunk) {
        let is_pending = |(owner, outcome)| self.check.is_redial_pending(owner, outcome);
        let list_outcomes = || chunk.iter().map_while(Result::ok);
        if !self.check.is_during_recovery() || !list_outcomes().any(is_pending) {
            return self.sink.send_chunk(chunk);
        }
        let (omitted, kept): (Vec<_>, Vec<_>) = list_outcomes().partition(|&item| is_pending(item));
        if omitted.iter().any(|(_, outcome)| !matches!(outcome, Outcome::Late)) {
            self.has_omitted.store(true, Ordering::Release);
        }
        if !kept.is_empty() {
            self.sink.send_chunk(kept.into_iter().collect());
        }
    }

    fn count_unsent_bytes(&self) -> usize {
        self.sink.count_unsent_bytes()
    }
}
