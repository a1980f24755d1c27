//! Bounds the time for which an owner answers coordinators that may have been revoked.
//!
//! A revoked coordinator cannot supply a checkpoint that seals the owner's nonce and still lists it.

use std::time::Duration;

use tokio::sync::watch;
use tokio::time::{Instant, timeout, timeout_at};
use vfq_net::DualInstant;
use vfq_protocol::proofs::MissingReason;

/// The time within which a revocation must take effect.
const LEASE_DURATION: Duration = Duration::from_secs(10);
/// The periodic check of the coordinator list renews a lease before this age, unless it fails.
const RENEWAL_AGE: Duration = Duration::from_millis(5_500);
/// The time for which the requests at an expired lease wait for its renewal, from the first of them.
const RENEWAL_TIMEOUT: Duration = Duration::from_secs(3);

/// The owner's permission to answer its coordinators.
#[derive(Clone, Default)]
pub struct Lease(watch::Sender<LeaseState>);

#[derive(Default)]
struct LeaseState {
    /// The time of the latest nonce whose checkpoint has confirmed the coordinators.
    nonce_time: Option<DualInstant>,
    /// Set by the first request that finds the lease expired.
    renewal_deadline: Option<Instant>,
}

impl LeaseState {
    fn measure_age(&self) -> Duration {
        self.nonce_time.map_or(Duration::MAX, DualInstant::elapsed)
    }

    fn is_valid(&self) -> bool {
        self.measure_age() < LEASE_DURATION
    }
}

impl Lease {
    pub fn record_renewal(&self, nonce_time: DualInstant) {
        self.0.send_modify(|state| {
            let is_latest =
                state.nonce_time.is_none_or(|last| last.boot_time <= nonce_time.boot_time);
            if is_latest {
                state.nonce_time = Some(nonce_time);
            }
            state.renewal_deadline = None;
        });
    }

    pub fn require_validity(&self) -> Result<(), MissingReason> {
        self.0.borrow().is_valid().then_some(()).ok_or(MissingReason::Offline)
    }

    /// Returns once the lease is valid, or after [`RENEWAL_TIMEOUT`]. An owner that resumes from a
    /// pause reads its waiting requests before it can renew the lease.
    pub async fn wait_for_validity(&self) {
        if self.0.borrow().is_valid() {
            return;
        }
        let mut deadline = Instant::now() + RENEWAL_TIMEOUT;
        self.0.send_if_modified(|state| {
            let is_first_request = state.renewal_deadline.is_none() && !state.is_valid();
            deadline = state.renewal_deadline.unwrap_or(deadline);
            if is_first_request {
                state.renewal_deadline = Some(deadline);
            }
            is_first_request
        });
        timeout_at(deadline, self.0.subscribe().wait_for(LeaseState::is_valid)).await.ok();
    }

    pub async fn wait_until_renewed(&self) {
        let is_recent = |state: &LeaseState| state.measure_age() < RENEWAL_AGE;
        self.0.subscribe().wait_for(is_recent).await.expect("self holds the sender");
    }

    /// Timers stop during a suspend, so the first request after one also ends this wait.
    pub async fn wait_until_renewal_is_due(&self) {
        let mut states = self.0.subscribe();
        loop {
            let age = states.borrow_and_update().measure_age();
            let Some(delay) = RENEWAL_AGE.checked_sub(age) else { return };
            timeout(delay, states.changed()).await.ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use std::pin::pin;

    use futures::poll;

    use super::*;

    /// Ages the lease as the pause of a virtual machine does: only the wall clock advances, and no
    /// task is woken.
    fn simulate_suspend(lease: &Lease) {
        lease.0.send_if_modified(|state| {
            state.nonce_time.iter_mut().for_each(|time| time.wall_time -= LEASE_DURATION);
            false
        });
    }

    #[tokio::test(start_paused = true)]
    async fn request_after_a_suspend_starts_the_renewal_and_waits_for_it() {
        let lease = Lease::default();
        lease.record_renewal(DualInstant::now());
        let mut renewal = pin!(lease.wait_until_renewal_is_due());
        assert!(poll!(&mut renewal).is_pending());
        simulate_suspend(&lease);
        let mut request = pin!(lease.wait_for_validity());
        assert!(poll!(&mut request).is_pending());
        assert!(poll!(renewal).is_ready());
        lease.record_renewal(DualInstant::now());
        assert!(poll!(request).is_ready());
    }

    #[tokio::test(start_paused = true)]
    async fn requests_share_one_timeout_for_each_expiry() {
        let (lease, start_time) = (Lease::default(), Instant::now());
        for expiry_count in 1..=2 {
            lease.record_renewal(DualInstant::now());
            simulate_suspend(&lease);
            for _ in 0..3 {
                lease.wait_for_validity().await;
                assert_eq!(lease.require_validity(), Err(MissingReason::Offline));
                assert_eq!(start_time.elapsed(), expiry_count * RENEWAL_TIMEOUT);
            }
        }
    }
}
