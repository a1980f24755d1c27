//! The owner's connections to its coordinators.
//!
//! `sync` follows the registry's state through them, `submit` sends writes, and `list` keeps the
//! list of coordinators current. Every response is verified before the rest of the owner sees it.

mod list;
mod submit;
mod sync;
#[cfg(test)]
mod tests;

use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::watch;
use tokio::time::error::Elapsed;
use tokio::time::sleep;
use tokio_util::sync::CancellationToken;
use vfq_core::assignment::select_coordinators;
use vfq_net::{Endpoint, Link, LinkError, LinkOptions, LinkStatus};
use vfq_protocol::RequestError;
use vfq_replica::Rejection;
use vfq_verify::{ReceiptError, SyncError, VerifiedOwnerState};

pub use self::list::{follow_coordinators, read_known_endpoints};
pub use self::submit::UploadTime;
#[cfg(feature = "simulation")]
use crate::config::Availability;
use crate::identity::Identity;
use crate::lease::Lease;
use crate::link_service::{CoordinatorService, LinkService};
use crate::status::CoordinatorStatus;

const REQUEST_TIMEOUT: Duration = Duration::from_secs(5);
/// The mean delay before a failed request is repeated.
const RETRY_DELAY: Duration = Duration::from_millis(500);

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
    service: Option<Arc<LinkService>>,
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
            service: None,
            install_lock: Mutex::default(),
            abandonment: CancellationToken::new(),
        }
    }

    /// Publishes the verified states to `state`, which may have receivers already. Passes the
    /// links' requests to `service`, and renews its lease.
    pub fn with_state(
        self,
        state: watch::Sender<Option<VerifiedOwnerState>>,
        service: Arc<LinkService>,
    ) -> Self {
        Self { state, lease: service.lease.clone(), service: Some(service), ..self }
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
        if let Some(shared) = self.service.clone() {
            let service =
                CoordinatorService { shared, coordinator_key, proving_budget: Default::default() };
            options.service = Some(Arc::new(service));
        }
        Link::new(endpoint.clone(), self.identity.key.clone(), options)
    }

    fn dial_assigned(&self, endpoints: &[Endpoint], count: usize) {
        let keys = endpoints.iter().map(|endpoint| &endpoint.public_key);
        if let Some(indexes) = select_coordinators(self.identity.owner_id, keys, count) {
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
    pub async fn run_on_current_links<F: Future>(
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
