//! Decides which certificates to verify, and logs the attestations.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use metrics::counter;
use parking_lot::Mutex;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use vfq_core::attestation::{Attestation, PeriodNumber, REQUIRED_ATTESTATION_COUNT};
use vfq_core::entry::Write;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::Signed;
use vfq_core::owner_set::OwnerSet;
use vfq_replica::Replica;

use crate::context::{Context, divide_period};
use crate::period::ClosedPeriod;
use crate::uploads::verify_upload;

const MIN_INTERVAL: Duration = Duration::from_millis(250);
const MAX_INTERVAL: Duration = Duration::from_secs(10);
/// A certifier logs at most this many attestations of a period in the length of a period.
const INTERVALS_PER_PERIOD: u64 = 60;
/// A fallback leaves an upload to the others for the period divided by this, and at least
/// [`MIN_FALLBACK_DELAY`].
const FALLBACK_DELAY_DIVISOR: u64 = 10;
const MIN_FALLBACK_DELAY: Duration = Duration::from_secs(3);

/// The attestations that this process has seen in the log, by period, certifier and the digest of
/// what they cover.
#[derive(Default)]
pub struct LoggedScopes(Mutex<BTreeMap<PeriodNumber, AttestedOwners>>);

type AttestedOwners = BTreeMap<(MemberId, Hash), OwnerSet>;

impl LoggedScopes {
    /// `state` must include `attestation`.
    pub fn record_attestation(&self, attestation: Attestation, state: &Replica) {
        let Attestation {
            certifier, log_range, checkpoint_size, checkpoint_root, exceptions, ..
        } = attestation;
        // Answers from before the enrollment of a key ignore its attestations, so those equal no other.
        let enrollment_index = state.get_member(certifier).map(|record| record.enrollment_index);
        let late_enrollment = enrollment_index.filter(|&index| index > log_range.start);
        let scope = hash_value(
            "vfq/attestation-scope/v1",
            &(log_range, checkpoint_size, checkpoint_root, exceptions, late_enrollment),
        );
        let mut periods = self.0.lock();
        let owners =
            periods.entry(attestation.period).or_default().entry((certifier, scope)).or_default();
        *owners = owners.union(&attestation.owners);
    }

    pub fn retain_periods(&self, is_retained: impl Fn(PeriodNumber) -> bool) {
        self.0.lock().retain(|&period, _| is_retained(period));
    }

    /// Returns how many of the `logged_count` attestations of `owner` may differ from the most common
    /// one. Those from before this process's start are taken to be equal only if all are that old.
    fn count_deviations(&self, period: PeriodNumber, owner: OwnerId, logged_count: usize) -> usize {
        let mut counts = BTreeMap::<Hash, usize>::new();
        for (&(_, scope), owners) in self.0.lock().get(&period).into_iter().flatten() {
            *counts.entry(scope).or_default() += usize::from(owners.contains(owner));
        }
        match counts.values().max() {
            None | Some(0) => 0,
            Some(equal_count) => logged_count.max(counts.values().sum()) - equal_count,
        }
    }
}

impl Context {
    /// Returns whether the log would admit this certifier's attestation of `owner`.
    pub fn may_attest(&self, state: &Replica, period: PeriodNumber, owner: OwnerId) -> bool {
        self.find_own_id(state).is_some_and(|id| state.awaits_attestation(period, owner, id))
    }

    /// Returns whether the registry has admitted `write`, and then waits for its checkpoint.
    pub async fn submit_write(&self, write: Write) -> bool {
        match self.registry.submit(write).await {
            Ok(receipt) => {
                let size = receipt.checkpoint.body.size;
                let _ = timeout(MAX_INTERVAL, self.wait_for_size(size)).await;
                true
            }
            Err(error) => {
                tracing::debug!(%error, "cannot log an attestation or an overdue report");
                false
            }
        }
    }

    /// Returns whether `owner` also lacks three equal attestations. One with needless exceptions
    /// certifies too little, so it does not relieve a fallback.
    pub fn needs_certificate(&self, state: &Replica, period: PeriodNumber, owner: OwnerId) -> bool {
        let count = state.count_attestations(period, owner);
        self.may_attest(state, period, owner)
            && count
                < REQUIRED_ATTESTATION_COUNT + self.scopes.count_deviations(period, owner, count)
    }
}

/// Runs until the future is dropped.
pub async fn attest_periods(context: Arc<Context>) {
    let mut verifications = JoinSet::new();
    for tick in 0u64.. {
        let latest = context.wait_for_size(0).await;
        let state = &latest.state;
        let interval = divide_period(state, INTERVALS_PER_PERIOD, MIN_INTERVAL).min(MAX_INTERVAL);
        let fallback_delay = divide_period(state, FALLBACK_DELAY_DIVISOR, MIN_FALLBACK_DELAY);
        let (own_id, periods) = (context.find_own_id(state), context.list_periods());
        let is_due = |owner, age| {
            let selected = state.catalog().select_certifiers(owner);
            age >= fallback_delay
                || selected.iter().take(REQUIRED_ATTESTATION_COUNT).any(|&id| Some(id) == own_id)
        };
        for period in periods.iter().filter(|period| period.is_of_epoch(state)) {
            let keys = period.uploads.lock().take_due_uploads(is_due);
            for key in keys {
                let (context, period) = (context.clone(), period.clone());
                verifications.spawn(async move {
                    let shared = context.clone();
                    context.workers.run_job(move || verify_upload(&shared, &period, key)).await;
                });
            }
            if tick % interval.div_duration_f64(MIN_INTERVAL) as u64 == 0 {
                attest_owners(&context, state, period).await;
            }
        }
        while verifications.try_join_next().is_some() {}
        sleep(if periods.is_empty() { 4 * MIN_INTERVAL } else { MIN_INTERVAL }).await;
    }
}

/// Logs the owners that are verified or have nothing to prove, unless the log has them.
async fn attest_owners(context: &Context, state: &Replica, period: &ClosedPeriod) {
    let Some(certifier) = context.find_own_id(state) else { return };
    let verified = period.uploads.lock().verified.clone();
    let owners = period.manifest.listings.iter().filter(|&(&owner, listing)| {
        (listing.is_none() || verified.contains(&owner))
            && state.awaits_attestation(period.number(), owner, certifier)
    });
    let owners = OwnerSet::from_iter(owners.map(|(&owner, _)| owner));
    if owners.is_empty() {
        return;
    }
    let public_key = context.key.public_key();
    let body = Attestation { certifier, public_key, owners, ..period.manifest.scope.clone() };
    let write = Write::Attest(Signed::sign(body, state.network(), &context.key).into());
    if context.submit_write(write).await {
        counter!("vfq_certifier_attestations_total").increment(1);
    }
}
