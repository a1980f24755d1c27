//! A coordinator blames no owner that has had no time to redial since its own start or outage, and
//! marks its reports as unconfirmed while it reaches no owner.

use std::sync::Arc;
use std::time::Instant;

use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::MissingReason;

use super::availability::AvailabilityTable;
use super::isolation::IsolationDetector;
use crate::lanes::Reachability;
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
    /// Returns what lanes must know about the coordinator's condition.
    pub fn get_reachability(&self) -> Reachability {
        let is_after_outage = (self.mirror.get_last_outage())
            .is_some_and(|outage| self.request_time < outage.end + REDIAL_TIME);
        let latest =
            self.mirror.get_latest().filter(|_| is_after_outage || self.is_during_warm_up());
        let owners =
            (0..latest.map_or(0, |sealed| sealed.state.owners().len()) as u32).map(OwnerId);
        let redialing_owners = owners.filter(|&owner| {
            let connect_time =
                self.availability.get_status(owner).and_then(|status| status.connect_time);
            self.is_pending_since(owner, MissingReason::Offline, connect_time)
        });
        Reachability {
            is_isolated: self.is_isolated(),
            redialing_owners: redialing_owners.collect(),
        }
    }

    /// Returns whether the coordinator's isolation from all owners may have caused `reason`.
    pub fn is_unconfirmed(&self, reason: MissingReason) -> bool {
        matches!(reason, MissingReason::Offline | MissingReason::Stalled) && self.is_isolated()
    }

    /// Returns whether the coordinator's start or outage may have caused `reason` on a channel that
    /// `owner` last opened at `connect_time`.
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
}
