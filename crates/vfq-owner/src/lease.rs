//! Bounds the time for which an owner answers coordinators that may have been revoked.
//!
//! A revoked coordinator cannot supply a checkpoint that seals the owner's nonce and still lists it.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, sleep_until};
use vfq_net::proofs::MissingReason;

/// The time within which a revocation must take effect.
const LEASE_DURATION: Duration = Duration::from_secs(10);
/// The periodic check of the coordinator list renews a lease before this age, unless it fails.
const RENEWAL_AGE: Duration = Duration::from_millis(5_500);

/// The time of the latest nonce whose checkpoint has confirmed the owner's coordinators.
#[derive(Clone, Default)]
pub struct Lease(watch::Sender<Option<Instant>>);

impl Lease {
    pub fn record_renewal(&self, nonce_time: Instant) {
        self.0.send_modify(|time| *time = Some(nonce_time).max(*time));
    }

    pub fn require_validity(&self) -> Result<(), MissingReason> {
        let time = self.0.borrow().filter(|time| time.elapsed() < LEASE_DURATION);
        time.map(drop).ok_or(MissingReason::Offline)
    }

    fn is_renewal_due(&self) -> bool {
        self.0.borrow().is_none_or(|time| time.elapsed() >= RENEWAL_AGE)
    }

    pub async fn wait_until_renewed(&self) {
        let is_recent =
            |time: &Option<Instant>| time.is_some_and(|time| time.elapsed() < RENEWAL_AGE);
        self.0.subscribe().wait_for(is_recent).await.expect("self holds the sender");
    }

    pub async fn wait_until_renewal_is_due(&self) {
        while !self.is_renewal_due() {
            let time = self.0.borrow().expect("a recent lease has a time");
            sleep_until(time + RENEWAL_AGE).await;
        }
    }
}
