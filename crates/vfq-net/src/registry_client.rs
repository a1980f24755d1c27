//! A client of the whole registry: one link to each node, with leader discovery and failover.
//!
//! Every registry request is idempotent. So a request that is slow on one node is also sent to the
//! next, without being cancelled on the first, which makes a paused leader cost one hedge delay.
//!
//! Only one request at a time searches for the leader, and the others wait for a success. Otherwise
//! the load on the nodes would grow with the backlog, just when they must hold an election.

use std::collections::BTreeSet;
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::{Mutex, watch};
use vfq_core::checkpoint::RegistryKeySet;
use vfq_core::entry::Write;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::sync::{PrefixProof, Receipt};

use crate::hedge::{HedgeEvent, HedgedAttempts};
use crate::{Endpoint, Link, LinkError, LinkOptions};
use vfq_protocol::{Request, RequestError, Response};

/// The time after which a request fails as unavailable.
const REQUEST_TIMEOUT: Duration = Duration::from_secs(4);
/// The time without a response after which a request is also sent to the next node.
const HEDGE_DELAY: Duration = Duration::from_millis(500);
/// The delay after as many failures as there are nodes.
const RETRY_DELAY: Duration = Duration::from_millis(50);
/// The time to transfer and to verify one byte of detached evidence.
const VERIFICATION_BYTE_TIME: Duration = Duration::from_micros(1);
const EVIDENCE_PART_BYTES: usize = 512 << 10;

/// Sends requests to whichever registry node can serve them. Clones share the connections.
#[derive(Clone)]
pub struct RegistryClient {
    links: Arc<[Link]>,
    /// Receives the leader's index when it changes, or when a request succeeds after a failure.
    last_leader_index: watch::Sender<usize>,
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
        Self {
            links: nodes.iter().map(connect).collect(),
            last_leader_index: watch::Sender::new(0),
            search_lock: Arc::default(),
        }
    }

    /// Returns the link to each node, for requests to one particular node.
    pub fn links(&self) -> &[Link] {
        &self.links
    }

    /// Returns the configured key of the node that last acted as the leader.
    pub fn get_leader_key(&self) -> PublicKey {
        self.links[*self.last_leader_index.borrow()].endpoint().public_key
    }

    /// Returns a receiver of the index in [`Self::links`] of the node that last acted as the leader.
    /// It also changes when a request succeeds after a failure.
    pub fn watch_leader(&self) -> watch::Receiver<usize> {
        self.last_leader_index.subscribe()
    }

    /// Accepts any key of the verified `key_set` at each node's address, so that a node that is
    /// replaced under a new key stays reachable.
    pub fn accept_key_set(&self, key_set: &RegistryKeySet) {
        for link in self.links() {
            link.set_additional_keys(key_set.keys.iter().map(|key| key.public_key).collect());
        }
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
        let node_count = self.links.len();
        let evidence_time = match &request {
            Request::SubmitWithEvidence(_, evidence) => {
                VERIFICATION_BYTE_TIME * evidence.len() as u32
            }
            _ => Duration::ZERO,
        };
        let call_node = async |link: &Link| match evidence_time.is_zero() {
            true => link.call(request.clone()).await,
            false => link.call_in_parts(&request, EVIDENCE_PART_BYTES).await,
        };
        let hedge_delay = HEDGE_DELAY + evidence_time;
        let mut attempts = HedgedAttempts::new(hedge_delay, REQUEST_TIMEOUT + 2 * evidence_time);
        let needs_leader =
            !matches!(request, Request::ProveConsistency { .. } | Request::GetAttestations(_));
        let mut successes = self.last_leader_index.subscribe();
        let mut selector = NodeSelector::new(node_count, *successes.borrow());
        let mut search_guard = None;
        let mut is_due = true;
        let mut failure_count = 0;
        let mut last_error = None;
        loop {
            // A request with evidence would hold the lock for as long as the leader verifies it.
            let may_search = !needs_leader || !evidence_time.is_zero() || search_guard.is_some();
            let is_blocked = is_due && !may_search && selector.known_leader_index.is_none();
            if is_due && !is_blocked {
                if let Some(index) = selector.select_node(attempts.pending_peers()) {
                    attempts.start_attempt(index, call_node(&self.links[index]));
                }
                attempts.reset_hedge_timer(hedge_delay);
                is_due = false;
            }
            let event = tokio::select! {
                biased;
                event = attempts.wait_for_event(|_| false) => event,
                _ = successes.changed() => {
                    let index = *successes.borrow();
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
                    let has_found_leader = failure_count > 0 || index != *successes.borrow();
                    if needs_leader && has_found_leader {
                        self.last_leader_index.send_replace(index);
                    }
                    return Ok(response);
                }
                Err(LinkError::Request(RequestError::NotLeader { leader })) => {
                    selector.redirect_index = leader.and_then(|key| self.find_node(&key));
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

    fn find_node(&self, key: &PublicKey) -> Option<usize> {
        self.links.iter().position(|link| link.endpoint().public_key == *key)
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
