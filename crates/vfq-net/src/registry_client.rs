//! A client of the whole registry: one link to each node, with leader discovery and failover.
//!
//! Every registry request is idempotent. So a request that is slow on one node is also sent to the
//! next, without being cancelled on the first, which makes a paused leader cost one hedge delay.
//!
//! Only one request at a time searches for the leader, and the others wait for a success. Otherwise
//! the load on the nodes would grow with the backlog, just when they must hold an election.

use std::collections::BTreeSet;
use std::convert::Infallible;
use std::sync::Arc;
use std::time::Duration;

use futures::future::join_all;
use tokio::sync::{Mutex, watch};
use tokio::time::sleep;
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::entry::Write;
use vfq_core::keys::{SecretKey, Signed};
use vfq_core::sync::{PrefixProof, Receipt};
use vfq_verify::Trust;

use crate::hedge::{HedgeEvent, HedgedAttempts};
use crate::registry_nodes::{KeySets, fetch_key_set};
use crate::{Endpoint, Link, LinkError, LinkOptions, LinkStatus};
use vfq_protocol::{Request, RequestError, Response};

/// The time after which a request fails as unavailable.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// The time without a response after which a request is also sent to the next node.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The delay after as many failures as there are nodes.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The time without a checkpoint after which the nodes are asked for their key sets. A registry signs
/// one every second.
const KEY_SET_POLL_DELAY: Duration = Duration::from_millis(1_500);
const KEY_SET_POLL_INTERVAL: Duration = Duration::from_millis(500);

/// Sends requests to whichever registry node can serve them. Clones share the connections.
#[derive(Clone)]
pub struct RegistryClient {
    key: SecretKey,
    configured_nodes: Arc<[Endpoint]>,
    key_sets: Arc<parking_lot::Mutex<KeySets>>,
    links: watch::Sender<Arc<[Link]>>,
    /// Receives the leader's link when it changes, or when a request succeeds after a failure.
    last_leader: watch::Sender<Link>,
    /// Held by the request that searches for the leader.
    search_lock: Arc<Mutex<()>>,
}

impl RegistryClient {
    /// Starts connecting to `nodes` as `key`.
    ///
    /// # Panics
    /// If `nodes` is empty, or outside a runtime.
    pub fn new(nodes: &[Endpoint], key: &SecretKey) -> Self {
        assert!(!nodes.is_empty(), "a registry has at least one node");
        let connect =
            |node: &Endpoint| Link::new(node.clone(), key.clone(), LinkOptions::default());
        let links: Arc<[Link]> = nodes.iter().map(connect).collect();
        Self {
            key: key.clone(),
            configured_nodes: nodes.into(),
            key_sets: Arc::default(),
            last_leader: watch::Sender::new(links[0].clone()),
            links: watch::Sender::new(links),
            search_lock: Arc::default(),
        }
    }

    /// Returns the current link to each node, for requests to one particular node.
    pub fn links(&self) -> Arc<[Link]> {
        self.links.borrow().clone()
    }

    /// Runs the future that `start` returns for [`Self::links`], and restarts it when they change.
    pub async fn run_with_links<F: Future>(&self, start: impl Fn(Arc<[Link]>) -> F) -> F::Output {
        let mut links = self.links.subscribe();
        loop {
            let future = start(links.borrow_and_update().clone());
            tokio::select! {
                output = future => return output,
                _ = links.changed() => {}
            }
        }
    }

    /// Returns the link to the node that last acted as the leader.
    pub fn get_leader(&self) -> Link {
        self.last_leader.borrow().clone()
    }

    /// Returns a receiver of [`Self::get_leader`]. It also changes when a request succeeds after a
    /// failure.
    pub fn watch_leader(&self) -> watch::Receiver<Link> {
        self.last_leader.subscribe()
    }

    /// Connects to the nodes that the verified `key_set` adds, and disconnects from those that it
    /// removes. Each link accepts any of its keys, so that a node stays reachable under a new one.
    pub fn accept_key_set(&self, key_set: &RegistryKeySet) {
        let mut key_sets = self.key_sets.lock();
        key_sets.set_logged(key_set);
        self.update_links(&key_sets);
    }

    /// Also connects to the nodes of `key_set`, from any sender, if the steward has signed it after
    /// that of [`Self::accept_key_set`].
    pub fn offer_key_set(&self, key_set: &Signed<RegistryKeySet>, trust: &Trust) {
        let mut key_sets = self.key_sets.lock();
        if key_sets.add_announced(key_set, trust) {
            self.update_links(&key_sets);
        }
    }

    /// While no checkpoint causes a call of [`Self::accept_key_set`], offers the key set of each
    /// address. The nodes may have changed without a checkpoint that this client can receive.
    pub async fn poll_key_sets(&self, trust: &Trust) -> Infallible {
        let poll_node = async |link: &Link| loop {
            sleep(KEY_SET_POLL_INTERVAL).await;
            let logged_time = self.key_sets.lock().logged_time;
            if logged_time.is_none_or(|time| time.elapsed() >= KEY_SET_POLL_DELAY)
                && let Some(key_set) = fetch_key_set(&link.endpoint().address, &self.key).await
            {
                self.offer_key_set(&key_set, trust);
            }
        };
        loop {
            self.run_with_links(async |links| join_all(links.iter().map(poll_node)).await).await;
        }
    }

    fn update_links(&self, key_sets: &KeySets) {
        let nodes = Vec::from_iter(key_sets.iter().flat_map(RegistryKeySet::list_nodes));
        let keys = Vec::from_iter(nodes.iter().map(|node| node.key.public_key));
        let logged_nodes = Vec::from_iter(nodes.into_iter().filter_map(|node| {
            let [address, _] = node.addresses?;
            Some(Endpoint { address, public_key: node.key.public_key })
        }));
        let is_member = |endpoint: &Endpoint| {
            keys.contains(&endpoint.public_key)
                || logged_nodes.iter().any(|node| node.address == endpoint.address)
        };
        self.links.send_if_modified(|links| {
            // The key set can be older than the configuration, unless one of its nodes can tell.
            let is_complete =
                key_sets.logged.as_ref().is_some_and(|logged| !logged.nodes.is_empty())
                    && links.iter().any(|link| {
                        is_member(link.endpoint())
                            && *link.watch_status().borrow() == LinkStatus::Connected
                    });
            let configured = self.configured_nodes.iter();
            let mut next = Vec::<Link>::new();
            for node in
                configured.filter(|node| !is_complete || is_member(node)).chain(&logged_nodes)
            {
                let has_address = |link: &&Link| link.endpoint().address == node.address;
                if !next.iter().any(|link| has_address(&link)) {
                    next.push(links.iter().find(has_address).cloned().unwrap_or_else(|| {
                        Link::new(node.clone(), self.key.clone(), LinkOptions::default())
                    }));
                }
            }
            next.iter().for_each(|link| link.set_additional_keys(keys.clone()));
            let is_modified = !next.is_empty() && **links != next;
            if is_modified {
                *links = next.into();
            }
            is_modified
        });
    }

    /// Submits `write` to the leader and returns its receipt.
    pub async fn submit(&self, write: Write) -> Result<Receipt, RequestError> {
        self.request_receipt(Request::Submit(Box::new(write))).await
    }

    /// Sends the leader a `request` that submits a write, and returns its receipt.
    pub async fn request_receipt(&self, request: Request) -> Result<Receipt, RequestError> {
        match self.call(request).await? {
            Response::Receipt(receipt) => Ok(*receipt),
            _ => Err(RequestError::Unavailable(LinkError::UnexpectedResponse.to_string())),
        }
    }

    /// Returns the proof that the log at `new_size` extends the log at `old_size`.
    pub async fn prove_consistency(
        &self,
        old_size: u64,
        new_size: u64,
    ) -> Result<PrefixProof, RequestError> {
        match self.call(Request::ProveConsistency { old_size, new_size }).await? {
            Response::Consistency(proof) => Ok(proof),
            _ => Err(RequestError::Unavailable(LinkError::UnexpectedResponse.to_string())),
        }
    }

    /// Returns the first definite result of `request`, or [`RequestError::Unavailable`].
    pub async fn call(&self, request: Request) -> Result<Response, RequestError> {
        let links = self.links();
        let node_count = links.len();
        let find_index = |leader: &Link| links.iter().position(|link| link == leader);
        let mut attempts = HedgedAttempts::new(HEDGE_DELAY, REQUEST_TIMEOUT);
        let needs_leader =
            !matches!(request, Request::ProveConsistency { .. } | Request::GetAttestations(_));
        let mut successes = self.last_leader.subscribe();
        let mut selector =
            NodeSelector::new(node_count, find_index(&successes.borrow()).unwrap_or(0));
        let mut search_guard = None;
        let mut is_due = true;
        let mut failure_count = 0;
        let mut last_error = None;
        loop {
            let may_search = !needs_leader || search_guard.is_some();
            let is_blocked = is_due && !may_search && selector.known_leader_index.is_none();
            if is_due && !is_blocked {
                if let Some(index) = selector.select_node(attempts.pending_peers()) {
                    attempts.start_attempt(index, links[index].call(request.clone()));
                }
                attempts.reset_hedge_timer(HEDGE_DELAY);
                is_due = false;
            }
            let event = tokio::select! {
                biased;
                event = attempts.wait_for_event(|_| false) => event,
                _ = successes.changed() => {
                    let Some(index) = find_index(&successes.borrow()) else { continue };
                    let is_idle = !attempts.pending_peers().contains(&index);
                    selector.known_leader_index = is_idle.then_some(index);
                    is_due |= is_idle;
                    continue;
                }
                guard = self.search_lock.lock(), if is_blocked => {
                    search_guard = Some(guard);
                    continue;
                }
            };
            let (index, result) = match event {
                HedgeEvent::Finished(index, result) => (index, result),
                HedgeEvent::Timeout => break,
                HedgeEvent::HedgeDue => {
                    is_due = true;
                    continue;
                }
            };
            match result {
                Ok(response) => {
                    let has_found_leader = failure_count > 0 || links[index] != *successes.borrow();
                    if needs_leader && has_found_leader {
                        self.last_leader.send_replace(links[index].clone());
                    }
                    return Ok(response);
                }
                Err(LinkError::Request(RequestError::NotLeader { leader })) => {
                    selector.redirect_index =
                        links.iter().position(|link| Some(link.endpoint().public_key) == leader);
                }
                Err(LinkError::Request(error))
                    if !matches!(error, RequestError::Unavailable(_)) =>
                {
                    return Err(error);
                }
                Err(error) => last_error = Some(error),
            }
            failure_count += 1;
            is_due = failure_count % node_count != 0;
            if !is_due {
                attempts.reset_hedge_timer(RETRY_DELAY);
            }
        }
        let cause =
            last_error.map_or_else(|| "no leader responds".into(), |error| error.to_string());
        Err(RequestError::Unavailable(format!(
            "the registry did not complete the request within {REQUEST_TIMEOUT:?} ({cause})"
        )))
    }
}

/// The order in which one request tries the nodes.
struct NodeSelector {
    node_count: usize,
    /// Where another request has succeeded. Asking that node is no search.
    known_leader_index: Option<usize>,
    /// The leader that a node has named.
    redirect_index: Option<usize>,
    rotation_index: usize,
}

impl NodeSelector {
    fn new(node_count: usize, leader_index: usize) -> Self {
        Self {
            node_count,
            known_leader_index: Some(leader_index),
            redirect_index: None,
            rotation_index: leader_index,
        }
    }

    /// Returns the next node that is not in `pending_nodes`.
    fn select_node(&mut self, pending_nodes: &BTreeSet<usize>) -> Option<usize> {
        let (node_count, is_idle) =
            (self.node_count, |index: &usize| !pending_nodes.contains(index));
        let hint =
            self.known_leader_index.take().or_else(|| self.redirect_index.take()).filter(is_idle);
        if hint.is_none() {
            let mut rotation =
                (1..=node_count).map(|offset| (self.rotation_index + offset) % node_count);
            self.rotation_index = rotation.find(is_idle)?;
        }
        Some(hint.unwrap_or(self.rotation_index))
    }
}
