//! A session's standing subscription at each coordinator, and the routing of its updates to queries.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;
use tokio_util::task::AbortOnDropHandle;
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_core::round::{RoundId, SubscriptionId};
use vfq_net::Link;
use vfq_protocol::rounds::{LaneEvent, LaneUpdate};
use vfq_protocol::{Request, Response};

use crate::coordinators::RoutingTable;

/// The least time between two subscriptions at one coordinator.
const RESUBSCRIBE_INTERVAL: Duration = Duration::from_millis(200);

/// What a query learns from the subscription at one coordinator.
pub(super) enum Notice {
    /// An update with its size on the wire in bytes.
    Update(LaneUpdate, usize),
    /// Whether the subscription has ended and is not yet renewed.
    Down(bool),
}

pub(super) type NoticeSender = UnboundedSender<(PublicKey, Notice)>;

pub(crate) struct Subscriptions {
    router: Arc<Router>,
    tasks: Mutex<Vec<(Link, AbortOnDropHandle<()>)>>,
}

struct Router {
    id: SubscriptionId,
    state: Mutex<RouterState>,
}

#[derive(Default)]
struct RouterState {
    /// By the digest of the request.
    queries: HashMap<Hash, NoticeSender>,
    down_coordinators: Vec<PublicKey>,
    /// The round and the arrival time of each coordinator's last blocks.
    last_blocks: HashMap<PublicKey, (RoundId, Instant)>,
}

/// Routes the updates for a request until it is dropped.
pub(super) struct Registration<'a>(&'a Router, Hash);

impl Default for Subscriptions {
    fn default() -> Self {
        let router = Router { id: SubscriptionId(rand::random()), state: Mutex::default() };
        Self { router: Arc::new(router), tasks: Mutex::default() }
    }
}

impl Subscriptions {
    pub fn get_id(&self) -> SubscriptionId {
        self.router.id
    }

    /// Subscribes at the enrolled coordinators of `table`, and ends all other subscriptions.
    pub fn follow_table(&self, table: &RoutingTable) {
        let links = table.get_enrolled_peers().iter().map(|peer| &peer.link);
        let mut tasks = self.tasks.lock();
        tasks.retain(|(link, _)| links.clone().any(|other| other.endpoint() == link.endpoint()));
        for link in links {
            if tasks.iter().all(|(other, _)| other.endpoint() != link.endpoint()) {
                let task = tokio::spawn(self.router.clone().run_subscription(link.clone()));
                tasks.push((link.clone(), AbortOnDropHandle::new(task)));
            }
        }
    }

    /// Sends `sender` the updates for the request with `digest`, which must not have been sent yet.
    pub(super) fn register_request(&self, digest: Hash, sender: NoticeSender) -> Registration<'_> {
        let mut state = self.router.state.lock();
        for &coordinator in &state.down_coordinators {
            let _ = sender.send((coordinator, Notice::Down(true)));
        }
        state.queries.insert(digest, sender);
        Registration(&self.router, digest)
    }

    /// Returns the coordinators whose subscriptions have ended and are not yet renewed.
    pub(super) fn list_down_coordinators(&self) -> Vec<PublicKey> {
        self.router.state.lock().down_coordinators.clone()
    }

    /// Returns when `coordinator` last sent blocks, if the updates for `round` may follow them.
    pub(super) fn find_transfer_time(
        &self,
        coordinator: &PublicKey,
        round: RoundId,
    ) -> Option<Instant> {
        let last_blocks = *self.router.state.lock().last_blocks.get(coordinator)?;
        (last_blocks.0 <= round).then_some(last_blocks.1)
    }
}

impl Router {
    async fn run_subscription(self: Arc<Self>, link: Link) {
        let coordinator = link.endpoint().public_key;
        loop {
            let start = tokio::time::Instant::now();
            let replayed_requests = self.state.lock().queries.keys().copied().collect();
            let mut responses =
                link.send_request(Request::Subscribe { id: self.id, replayed_requests });
            let mut earlier_bytes = 0;
            while let Ok(response) = responses.receive_response().await {
                let size_bytes = responses.received_bytes() - earlier_bytes;
                earlier_bytes += size_bytes;
                match response {
                    Response::Lane(update) => self.route_update(coordinator, update, size_bytes),
                    _ => self.set_down(coordinator, false),
                }
            }
            self.set_down(coordinator, true);
            tokio::time::sleep_until(start + RESUBSCRIBE_INTERVAL).await;
            link.wait_until_connected().await;
        }
    }

    fn route_update(&self, coordinator: PublicKey, update: LaneUpdate, size_bytes: usize) {
        let mut state = self.state.lock();
        if let LaneEvent::Blocks(_) = update.event {
            state.last_blocks.insert(coordinator, (update.lane.round, Instant::now()));
        }
        if let Some(sender) = state.queries.get(&update.request) {
            let _ = sender.send((coordinator, Notice::Update(update, size_bytes)));
        }
    }

    fn set_down(&self, coordinator: PublicKey, is_down: bool) {
        let mut state = self.state.lock();
        if state.down_coordinators.contains(&coordinator) == is_down {
            return;
        }
        state.down_coordinators.retain(|other| *other != coordinator);
        state.down_coordinators.extend(is_down.then_some(coordinator));
        for sender in state.queries.values() {
            let _ = sender.send((coordinator, Notice::Down(is_down)));
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.state.lock().queries.remove(&self.1);
    }
}
