//! The owner's connections, and its two uses of them: following the registry's state and
//! submitting writes. Every response is verified here before the rest of the owner sees it.

use std::sync::Arc;
use std::sync::atomic::{AtomicUsize, Ordering};
use std::time::Duration;

use bytes::Bytes;
use futures::future::{join_all, pending};
use futures::stream::{FuturesUnordered, StreamExt};
use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::error::Elapsed;
use tokio::time::{Instant, sleep, timeout};
use tokio_util::sync::CancellationToken;
use vfq_core::assignment::select_coordinators;
use vfq_core::entry::Write;
use vfq_core::sync::{Nonce, Receipt, SyncScope};
use vfq_net::hedge::{HedgeEvent, HedgedAttempts, wait_for_state_timeout};
use vfq_net::{Endpoint, Link, LinkError, LinkOptions, LinkStatus};
use vfq_protocol::limits::EVIDENCE_BYTE_TIME;
use vfq_protocol::{RequestError, SyncRequest};
use vfq_replica::Rejection;
use vfq_verify::{ReceiptError, SyncError, VerifiedOwnerState, verify_receipt};

#[cfg(feature = "simulation")]
use crate::config::Availability;
use crate::identity::Identity;
use crate::lease::{Lease, read_boot_clock};
use crate::link_prover::{CoordinatorProver, LinkProver};
use crate::status::CoordinatorStatus;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The time after which an unanswered write is also sent through the next coordinator.
const HEDGE_DELAY: Duration = Duration::from_secs(1);
/// The greatest factor by which slow attempts lengthen an [`UploadTime`].
const MAX_UPLOAD_SLOWDOWN: u32 = 64;
/// The mean delay before a failed request is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(500);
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

/// The reason that a request has no verified result.
#[derive(Debug, thiserror::Error)]
pub enum CallError {
    #[error("the owner is not connected to a coordinator")]
    NotConnected,
    #[error("the coordinator did not respond in time")]
    Timeout,
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error("the coordinator sent an invalid state: {0}")]
    InvalidState(#[from] SyncError),
    #[error("the coordinator sent an invalid receipt: {0}")]
    InvalidReceipt(#[from] ReceiptError),
}

impl From<Elapsed> for CallError {
    fn from(_: Elapsed) -> Self {
        Self::Timeout
    }
}

impl CallError {
    /// Returns the registry's rejection, as a coordinator reports it without proof.
    pub fn as_rejection(&self) -> Option<&Rejection> {
        match self {
            Self::Link(LinkError::Request(RequestError::Rejected(rejection))) => Some(rejection),
            _ => None,
        }
    }
}

/// The time that is allowed for uploading one write. It doubles after each slow attempt.
pub struct UploadTime {
    current: Duration,
    max: Duration,
}

impl UploadTime {
    /// Returns the time for the first attempt to upload `size_bytes`.
    pub fn new(size_bytes: usize) -> Self {
        let current = EVIDENCE_BYTE_TIME * size_bytes as u32;
        Self { current, max: current * MAX_UPLOAD_SLOWDOWN }
    }
}

/// The links to the owner's assigned coordinators.
pub struct Coordinators {
    identity: Arc<Identity>,
    link_options: LinkOptions,
    settings: Mutex<LinkSettings>,
    links: watch::Sender<Vec<Link>>,
    /// The index of the link that returned the last receipt.
    preferred_link: AtomicUsize,
    state: watch::Sender<Option<VerifiedOwnerState>>,
    lease: Lease,
    prover: Option<Arc<LinkProver>>,
    /// Held from the comparison of a fetched state with `state` until its installation.
    install_lock: Mutex<()>,
    /// Cancelled when a new epoch has abandoned the history of `state`.
    pub abandonment: CancellationToken,
}

struct LinkSettings {
    endpoints: Vec<Endpoint>,
    #[cfg(feature = "simulation")]
    availability: Availability,
    is_serving: Option<bool>,
}

impl LinkSettings {
    fn is_online(&self) -> bool {
        #[cfg(feature = "simulation")]
        if self.availability != Availability::Online {
            return false;
        }
        true
    }
}

impl Coordinators {
    /// Creates the set without connections. [`Self::follow_state`] dials them.
    pub fn new(
        identity: Arc<Identity>,
        link_options: LinkOptions,
        #[cfg(feature = "simulation")] availability: Availability,
    ) -> Self {
        Self {
            identity,
            link_options,
            settings: Mutex::new(LinkSettings {
                endpoints: Vec::new(),
                #[cfg(feature = "simulation")]
                availability,
                is_serving: None,
            }),
            links: watch::Sender::default(),
            preferred_link: AtomicUsize::new(0),
            state: watch::Sender::default(),
            lease: Lease::default(),
            prover: None,
            install_lock: Mutex::default(),
            abandonment: CancellationToken::new(),
        }
    }

    /// Publishes the verified states to `state`, which may have receivers already. Passes the
    /// links' requests to `prover`, and renews its lease.
    pub fn with_state(
        self,
        state: watch::Sender<Option<VerifiedOwnerState>>,
        prover: Arc<LinkProver>,
    ) -> Self {
        Self { state, lease: prover.lease.clone(), prover: Some(prover), ..self }
    }

    /// Opens, closes or stalls the connections.
    #[cfg(feature = "simulation")]
    pub fn set_availability(&self, availability: Availability) {
        self.configure_links(|settings| settings.availability = availability);
    }

    /// Tells the coordinators whether to send proof requests to this process.
    pub fn set_serving(&self, is_serving: bool) {
        if self.settings.lock().is_serving != Some(is_serving) {
            self.configure_links(|settings| settings.is_serving = Some(is_serving));
        }
    }

    /// Closes the connections for good.
    pub fn disconnect(&self) {
        self.configure_links(|settings| settings.endpoints.clear());
    }

    /// Returns the state of each connection.
    pub fn get_statuses(&self) -> Vec<CoordinatorStatus> {
        let describe_link = |link: &Link| {
            let status = link.watch_status().borrow().clone();
            CoordinatorStatus {
                address: link.endpoint().address.clone(),
                is_connected: status == LinkStatus::Connected,
                error: match status {
                    LinkStatus::Disconnected(error) => Some(error.to_string()),
                    LinkStatus::Connecting | LinkStatus::Connected => None,
                },
            }
        };
        self.links.borrow().iter().map(describe_link).collect()
    }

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
        self.dial_assigned(bootstrap_endpoints);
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

    /// Returns the links to the assigned coordinators.
    pub fn get_links(&self) -> Vec<Link> {
        self.links.borrow().clone()
    }

    /// Returns a receiver of those links.
    pub fn watch_links(&self) -> watch::Receiver<Vec<Link>> {
        self.links.subscribe()
    }

    /// Returns whether no outage is being simulated.
    pub fn is_online(&self) -> bool {
        self.settings.lock().is_online()
    }

    /// Opens a link that answers no proof requests yet.
    pub fn dial(&self, endpoint: &Endpoint) -> Link {
        let (mut options, coordinator_key) = (self.link_options.clone(), endpoint.public_key);
        if let Some(shared) = self.prover.clone() {
            options.prover = Some(Arc::new(CoordinatorProver { shared, coordinator_key }));
        }
        Link::new(endpoint.clone(), self.identity.key.clone(), options)
    }

    /// Fetches a fresh state through `link`, and adopts it if it lists other coordinators.
    pub async fn refresh_list(&self, link: &Link) -> Result<(), CallError> {
        let (previous, start_time) = (self.state.borrow().clone(), read_boot_clock());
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

    /// Sends `write` through one coordinator after the other until one returns a valid receipt. The
    /// error is a rejection only if every coordinator reports one.
    pub async fn submit_write(&self, write: &Write) -> Result<Receipt, CallError> {
        self.submit_within(write, &Bytes::new(), Duration::ZERO).await
    }

    /// Like [`Self::submit_write`], with the detached `evidence` of `write`, which can be empty. The
    /// caller passes the same `upload_time` to each retry.
    pub async fn submit_large_write(
        &self,
        write: &Write,
        evidence: &Bytes,
        upload_time: &mut UploadTime,
    ) -> Result<Receipt, CallError> {
        let start_time = Instant::now();
        let result = self.submit_within(write, evidence, upload_time.current).await;
        // The error does not show a slow upload: it can be that of the other coordinator, or of a
        // connection that the hedged copy has starved.
        if start_time.elapsed() >= REQUEST_TIMEOUT + upload_time.current {
            upload_time.current = upload_time.max.min(2 * upload_time.current);
        }
        result
    }

    /// Submits a request that should take `upload_time` to send.
    async fn submit_within(
        &self,
        write: &Write,
        evidence: &Bytes,
        upload_time: Duration,
    ) -> Result<Receipt, CallError> {
        let submit_through = move |link: Link| async move {
            let submission = link.submit_with_evidence(write.clone(), evidence.clone());
            let receipt = timeout(REQUEST_TIMEOUT + 4 * upload_time, submission).await??;
            verify_receipt(&self.identity.trust, write, &receipt)?;
            Ok::<_, CallError>(receipt)
        };
        self.run_on_current_links(|links| async move {
            let preferred_index = self.preferred_link.load(Ordering::Relaxed);
            let mut unused_links =
                links.iter().enumerate().cycle().skip(preferred_index).take(links.len());
            let mut attempts = HedgedAttempts::new(HEDGE_DELAY + upload_time, Duration::MAX);
            let mut errors = Vec::new();
            while errors.len() < links.len() {
                if let Some((index, link)) = unused_links.next() {
                    attempts.start_attempt(index, submit_through(link.clone()));
                }
                match attempts.wait_for_event(|_| false).await {
                    HedgeEvent::Finished(index, Ok(receipt)) => {
                        self.preferred_link.store(index, Ordering::Relaxed);
                        return Ok(receipt);
                    }
                    HedgeEvent::Finished(_, Err(error)) => errors.push(error),
                    HedgeEvent::HedgeDue | HedgeEvent::Timeout => {}
                }
            }
            let error = errors.into_iter().min_by_key(|error| error.as_rejection().is_some());
            Err(error.unwrap_or(CallError::NotConnected))
        })
        .await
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
    async fn sync_through(&self, link: &Link, must_be_fresh: bool) -> Result<(), CallError> {
        loop {
            let (previous, start_time) = (self.state.borrow().clone(), read_boot_clock());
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
    fn renew_lease(&self, fresh_state: &VerifiedOwnerState, nonce_time: Duration) {
        let is_confirmed = self.state.borrow().as_ref().is_some_and(|installed| {
            installed.checkpoint().size() >= fresh_state.checkpoint().size()
                || list_endpoints(installed) == list_endpoints(fresh_state)
        });
        if is_confirmed {
            self.lease.record_renewal(nonce_time);
        }
    }

    fn install_state(&self, state: VerifiedOwnerState) {
        self.dial_assigned(&list_endpoints(&state));
        self.state.send_replace(Some(state));
    }

    fn dial_assigned(&self, endpoints: &[Endpoint]) {
        let keys = endpoints.iter().map(|endpoint| &endpoint.public_key);
        if let Some(indexes) = select_coordinators(self.identity.owner_id, keys) {
            let mut assigned = indexes.map(|index| endpoints[index].clone()).to_vec();
            assigned.dedup();
            self.configure_links(|settings| settings.endpoints = assigned);
        }
    }

    fn configure_links(&self, change: impl FnOnce(&mut LinkSettings)) {
        let mut settings = self.settings.lock();
        change(&mut settings);
        let endpoints = &settings.endpoints[..];
        #[cfg(feature = "simulation")]
        let endpoints =
            if settings.availability == Availability::Offline { &[] } else { endpoints };
        self.links.send_if_modified(|links| {
            let is_modified = !links.iter().map(Link::endpoint).eq(endpoints);
            let get_or_dial = |endpoint: &Endpoint| {
                let existing = links.iter().find(|link| link.endpoint() == endpoint).cloned();
                existing.unwrap_or_else(|| self.dial(endpoint))
            };
            *links = endpoints.iter().map(get_or_dial).collect();
            for link in links {
                #[cfg(feature = "simulation")]
                link.set_stalled(settings.availability == Availability::Stalled);
                settings.is_serving.inspect(|&is_serving| link.set_serving(is_serving));
            }
            is_modified
        });
    }

    /// Runs `operation`, and restarts it whenever the links change, which releases the old ones.
    async fn run_on_current_links<F: Future>(
        &self,
        operation: impl Fn(Vec<Link>) -> F,
    ) -> F::Output {
        let mut link_changes = self.links.subscribe();
        loop {
            let links = link_changes.borrow_and_update().clone();
            tokio::select! {
                output = operation(links) => return output,
                _ = link_changes.changed() => {}
            }
        }
    }
}

/// Sleeps for a random time, so that owners that failed together do not retry together.
pub async fn sleep_before_retry() {
    sleep(RETRY_DELAY.mul_f64(rand::random_range(0.2..1.8))).await;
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

#[cfg(test)]
mod tests {
    use std::net::TcpListener;

    use tokio::sync::{mpsc, oneshot};
    use vfq_core::ids::OwnerId;
    use vfq_net::{Listener, serve_requests};
    use vfq_protocol::{Request, Response};
    use vfq_replica::testing::{TestRegistry, derive_key};
    use vfq_row_proof::BlindingKey;
    use vfq_verify::Trust;

    use super::*;
    use crate::coordinator_list::ask_fallbacks;
    use vfq_store::RowHasher;

    /// Each sender releases the response to one sync.
    type PendingSyncs = mpsc::UnboundedReceiver<oneshot::Sender<()>>;

    /// Returns an owner's side with a state, an expired lease and a link to one mock coordinator.
    async fn connect_to_mock() -> (Coordinators, Arc<Mutex<TestRegistry>>, PendingSyncs) {
        let registry = Arc::new(Mutex::new(TestRegistry::new(1)));
        let trust = Trust::from_catalog(registry.lock().state().catalog());
        let (owner_id, key) = (OwnerId(0), derive_key("owner", 0));
        let row_hasher = RowHasher::new(&key, trust.network(), owner_id);
        let blinding_key = BlindingKey::derive(&key.to_seed(), trust.network(), owner_id);
        let coordinators = Coordinators::new(
            Arc::new(Identity { owner_id, key, trust, row_hasher, blinding_key }),
            LinkOptions::default(),
            #[cfg(feature = "simulation")]
            Availability::Online,
        );
        install_latest_state(&coordinators, &mut registry.lock());

        let (socket, key) =
            (TcpListener::bind("127.0.0.1:0").unwrap(), derive_key("coordinator", 0));
        let address = socket.local_addr().unwrap().to_string();
        let mut listener = Listener::new(socket, &key, |_| Ok(())).unwrap();
        let ((sender, syncs), served_registry) = (mpsc::unbounded_channel(), registry.clone());
        let handle_request = move |request: Request, _: vfq_net::Responder| {
            let Request::Sync(SyncRequest { scope, known_size, nonce: Some(nonce) }) = request
            else {
                panic!("expected a sync with a nonce");
            };
            let update = served_registry.lock().build_fresh_update(scope, known_size, nonce);
            let (release_sender, release) = oneshot::channel::<()>();
            sender.send(release_sender).ok();
            async move {
                release.await.ok();
                Ok::<_, RequestError>(Response::State(Box::new(update)))
            }
        };
        tokio::spawn(
            async move { serve_requests(listener.accept().await.0, handle_request).await },
        );
        let endpoint = Endpoint { address, public_key: key.public_key() };
        coordinators.configure_links(|settings| settings.endpoints = vec![endpoint]);
        coordinators.get_links()[0].wait_until_connected().await;
        (coordinators, registry, syncs)
    }

    /// Installs the state of `registry` without a renewal, and keeps the links.
    fn install_latest_state(coordinators: &Coordinators, registry: &mut TestRegistry) {
        let Identity { owner_id, trust, .. } = &*coordinators.identity;
        let update = registry.build_update(SyncScope::Owner(*owner_id), 0);
        let state = VerifiedOwnerState::advance(trust, *owner_id, None, &update).unwrap();
        coordinators.state.send_replace(Some(state));
    }

    #[tokio::test]
    async fn sync_that_must_be_repeated_renews_the_lease() {
        let (coordinators, registry, mut syncs) = connect_to_mock().await;
        let first_state = coordinators.state.borrow().clone();
        registry.lock().seal(Vec::new());
        install_latest_state(&coordinators, &mut registry.lock());
        let second_state = coordinators.state.send_replace(first_state);
        let link = coordinators.get_links().remove(0);
        let wait_for_repetition = async {
            let release = syncs.recv().await.unwrap();
            coordinators.state.send_replace(second_state);
            release.send(()).unwrap();
            syncs.recv().await
        };
        tokio::select! {
            result = coordinators.sync_through(&link, true) => panic!("the sync returned {result:?}"),
            _ = wait_for_repetition => assert_eq!(coordinators.lease.require_validity(), Ok(())),
        }
    }

    #[tokio::test]
    async fn late_response_to_a_fallback_renews_the_lease() {
        let (coordinators, _, mut syncs) = connect_to_mock().await;
        tokio::spawn(async move {
            while let Some(release) = syncs.recv().await {
                sleep(Duration::from_millis(2_100)).await;
                release.send(()).ok();
            }
        });
        // On a loaded machine, a response can also miss the longer timeout.
        for _ in 0..5 {
            ask_fallbacks(&coordinators, &[]).await;
            if coordinators.lease.require_validity().is_ok() {
                return;
            }
        }
        panic!("no response has renewed the lease");
    }
}
