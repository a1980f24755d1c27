//! Follows the registry's state, and renews the lease with each fresh checkpoint.

use std::time::Duration;

use futures::future::{join_all, pending};
use futures::stream::{FuturesUnordered, StreamExt};
use tokio::sync::watch;
use tokio::time::{sleep, timeout};
use vfq_core::assignment::MAX_COORDINATORS_PER_OWNER;
use vfq_core::sync::{Nonce, SyncScope};
use vfq_net::hedge::wait_for_state_timeout;
use vfq_net::{DualInstant, Endpoint, Link};
use vfq_protocol::SyncRequest;
use vfq_verify::{SyncError, VerifiedOwnerState};

use super::{CallError, Coordinators, LinkSettings, REQUEST_TIMEOUT, sleep_before_retry};
use crate::identity::Identity;

/// The shortest time between two syncs on one connection, however many notices arrive.
const MIN_SYNC_INTERVAL: Duration = Duration::from_millis(50);
/// Every owner syncs after a catalog change. In a large network the shortest time between syncs
/// grows, so that all owners together stay at this rate.
const MAX_NETWORK_SYNCS_PER_SECOND: u32 = 4_000;
/// The longest time between two syncs on one connection, in case a notice is lost.
const MAX_SYNC_INTERVAL: Duration = Duration::from_secs(60);
/// The time for which a notice from the secondary coordinator waits once the primary's sync is due.
const SECONDARY_SYNC_DELAY: Duration = Duration::from_millis(200);
/// The time without a first state after which the owner dials every configured coordinator.
const BOOTSTRAP_TIMEOUT: Duration = Duration::from_secs(5);

impl Coordinators {
    /// Returns a receiver of the verified state. The first state is fresh, and each later one is
    /// consistent with its predecessor.
    pub fn watch_state(&self) -> watch::Receiver<Option<VerifiedOwnerState>> {
        self.state.subscribe()
    }

    /// Returns the first state, from the current one on, that satisfies `condition`.
    pub async fn wait_for_state(
        &self,
        condition: impl Fn(&VerifiedOwnerState) -> bool,
    ) -> VerifiedOwnerState {
        let mut states = self.watch_state();
        let state = states.wait_for(|state| state.as_ref().is_some_and(&condition)).await;
        state.ok().and_then(|state| state.clone()).expect("self holds the sender")
    }

    /// Returns a state that holds every write that was confirmed before this call.
    pub async fn sync_fresh_state(&self) -> VerifiedOwnerState {
        let sync_link = |(rank, link): (u32, Link)| async move {
            sleep(SECONDARY_SYNC_DELAY * rank).await;
            while let Err(error) = self.sync_through(&link, true).await {
                tracing::debug!(address = link.endpoint().address, %error, "sync failed");
                match link.is_disconnected() {
                    true => link.wait_until_connected().await,
                    false => sleep_before_retry().await,
                }
            }
        };
        self.run_on_current_links(|links| async move {
            let mut attempts = FuturesUnordered::from_iter((0..).zip(links).map(sync_link));
            if attempts.next().await.is_none() {
                pending::<()>().await;
            }
        })
        .await;
        self.wait_for_state(|_| true).await
    }

    /// Dials the coordinators and keeps the state current. Never returns.
    pub async fn follow_state(&self, bootstrap_endpoints: &[Endpoint]) {
        self.dial_assigned(bootstrap_endpoints, MAX_COORDINATORS_PER_OWNER);
        let widen_bootstrap = async {
            sleep(BOOTSTRAP_TIMEOUT).await;
            // The status of the links is irrelevant: a revoked coordinator accepts connections.
            let _guard = self.install_lock.lock();
            if self.state.borrow().is_none() {
                // The order of the existing links stays, so that equal lists restart no sync.
                self.configure_links(|LinkSettings { endpoints, .. }| {
                    for endpoint in bootstrap_endpoints {
                        if !endpoints.contains(endpoint) {
                            endpoints.push(endpoint.clone());
                        }
                    }
                });
            }
        };
        let follow_links = self.run_on_current_links(|links| async move {
            join_all((0..).zip(&links).map(|(rank, link)| self.follow_link(link, rank))).await;
            pending::<()>().await;
        });
        let renew_lease = async {
            self.wait_for_state(|_| true).await;
            loop {
                self.lease.wait_until_renewal_is_due().await;
                self.sync_fresh_state().await;
            }
        };
        tokio::join!(widen_bootstrap, follow_links, renew_lease);
    }

    /// Fetches a fresh state through `link`, and adopts it if it lists other coordinators.
    pub async fn refresh_list(&self, link: &Link) -> Result<(), CallError> {
        let (previous, start_time) = (self.state.borrow().clone(), DualInstant::now());
        let state = self.fetch_state(link, &previous, true).await?;
        let is_changed = previous.as_ref().map(list_endpoints) != Some(list_endpoints(&state));
        let _guard = self.install_lock.lock();
        if is_changed && get_checkpoint_size(&self.state.borrow()) == get_checkpoint_size(&previous)
        {
            self.install_state(state.clone());
        }
        self.renew_lease(&state, start_time);
        Ok(())
    }

    /// Each link syncs by itself, so one coordinator cannot withhold a change.
    async fn follow_link(&self, link: &Link, rank: u32) {
        let mut notices = link.watch_state_changes();
        loop {
            link.wait_until_connected().await;
            notices.mark_unchanged();
            let Err(error) = self.sync_through(link, false).await else {
                sleep(self.get_min_sync_interval()).await;
                timeout(MAX_SYNC_INTERVAL, self.wait_for_unknown_change(&mut notices, rank))
                    .await
                    .ok();
                continue;
            };
            let address = &link.endpoint().address;
            match error {
                CallError::InvalidState(_) => tracing::warn!(address, %error, "sync failed"),
                _ => tracing::debug!(address, %error, "sync failed"),
            }
            sleep_before_retry().await;
        }
    }

    /// Every coordinator reports each change. The delay lets the primary's sync serve for all.
    async fn wait_for_unknown_change(&self, notices: &mut watch::Receiver<u64>, rank: u32) {
        while notices.changed().await.is_ok() {
            let notice_size = *notices.borrow_and_update();
            sleep((self.get_min_sync_interval() + SECONDARY_SYNC_DELAY) * rank).await;
            if get_checkpoint_size(&self.state.borrow()) < notice_size {
                return;
            }
        }
    }

    fn get_min_sync_interval(&self) -> Duration {
        let owner_count = self.state.borrow().as_ref().map_or(0, |state| state.owner_count());
        MIN_SYNC_INTERVAL
            .max(Duration::from_secs(owner_count.into()) / MAX_NETWORK_SYNCS_PER_SECOND)
    }

    /// The first state must seal a nonce. An old one could hide that this directory has lost rows.
    pub(super) async fn sync_through(
        &self,
        link: &Link,
        must_be_fresh: bool,
    ) -> Result<(), CallError> {
        loop {
            let (previous, start_time) = (self.state.borrow().clone(), DualInstant::now());
            let is_fresh = must_be_fresh || previous.is_none();
            let state = self.fetch_state(link, &previous, is_fresh).await?;
            let _guard = self.install_lock.lock();
            // The other link may have advanced the state meanwhile.
            let current_size = get_checkpoint_size(&self.state.borrow());
            let is_newer = state.checkpoint().size() > current_size;
            let must_repeat = is_newer && current_size != get_checkpoint_size(&previous);
            if is_newer && !must_repeat {
                self.install_state(state.clone());
            }
            if is_fresh {
                self.renew_lease(&state, start_time);
            }
            if !must_repeat {
                return Ok(());
            }
        }
    }

    async fn fetch_state(
        &self,
        link: &Link,
        previous: &Option<VerifiedOwnerState>,
        must_be_fresh: bool,
    ) -> Result<VerifiedOwnerState, CallError> {
        let Identity { owner_id, trust, .. } = &*self.identity;
        let nonce = must_be_fresh.then(|| Nonce(rand::random()));
        let request = SyncRequest {
            scope: SyncScope::Owner(*owner_id),
            known_size: get_checkpoint_size(previous),
            nonce,
        };
        let (update, _) = tokio::select! {
            result = link.sync(request) => result?,
            () = wait_for_state_timeout(link, REQUEST_TIMEOUT) => return Err(CallError::Timeout),
        };
        // The owner also acts on receipts, so a new epoch can abandon more than `previous`.
        let get_epoch = |state: &VerifiedOwnerState| state.checkpoint().signed().epoch_number();
        let state = match VerifiedOwnerState::advance(trust, *owner_id, previous.as_ref(), &update)
        {
            Ok(state) if previous.iter().all(|known| get_epoch(known) == get_epoch(&state)) => {
                state
            }
            Ok(_) | Err(SyncError::NewEpoch(_)) => {
                self.abandonment.cancel();
                return Err(SyncError::NewEpoch(update.checkpoint.signed.epoch_number()).into());
            }
            Err(error) => return Err(error.into()),
        };
        if let Some(nonce) = &nonce {
            state.verify_nonce(nonce, update.nonce_proof.as_ref())?;
        }
        Ok(state)
    }

    /// Renews the lease, unless the installed state lacks a change of the coordinators that
    /// `fresh_state` has. Requests are authorized against the installed state.
    fn renew_lease(&self, fresh_state: &VerifiedOwnerState, nonce_time: DualInstant) {
        let is_confirmed = self.state.borrow().as_ref().is_some_and(|installed| {
            installed.checkpoint().size() >= fresh_state.checkpoint().size()
                || list_endpoints(installed) == list_endpoints(fresh_state)
        });
        if is_confirmed {
            self.lease.record_renewal(nonce_time);
        }
    }

    fn install_state(&self, state: VerifiedOwnerState) {
        self.dial_assigned(&list_endpoints(&state), state.catalog().get_coordinators_per_owner());
        self.state.send_replace(Some(state));
    }
}

/// Returns the coordinators that `state` lists.
pub fn list_endpoints(state: &VerifiedOwnerState) -> Vec<Endpoint> {
    let endpoints = state.catalog().coordinators().map(|coordinator| Endpoint {
        address: coordinator.address.to_owned(),
        public_key: coordinator.public_key,
    });
    endpoints.collect()
}

fn get_checkpoint_size(state: &Option<VerifiedOwnerState>) -> u64 {
    state.as_ref().map_or(0, |state| state.checkpoint().size())
}
