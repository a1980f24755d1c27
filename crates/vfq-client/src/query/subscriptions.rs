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
    /// Whether the subscription has ended or fallen silent, and has sent nothing since.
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
    /// When each coordinator last sent an update.
    update_times: HashMap<PublicKey, Instant>,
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

    /// Returns the coordinators whose subscriptions have ended or fallen silent.
    pub(super) fn list_down_coordinators(&self) -> Vec<PublicKey> {
        self.router.state.lock().down_coordinators.clone()
    }

    /// Treats `coordinator` as down until its next update, so that only one query waits for it.
    /// Returns `false` instead if it has sent an update `since` then.
    pub(super) fn record_silence(&self, coordinator: PublicKey, since: Instant) -> bool {
        let mut state = self.router.state.lock();
        let is_silent = state.update_times.get(&coordinator).is_none_or(|&time| time < since);
        if is_silent {
            state.set_down(coordinator, true);
        }
        is_silent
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
                    _ => self.state.lock().set_down(coordinator, false),
                }
            }
            self.state.lock().set_down(coordinator, true);
            tokio::time::sleep_until(start + RESUBSCRIBE_INTERVAL).await;
            link.wait_until_connected().await;
        }
    }

    fn route_update(&self, coordinator: PublicKey, update: LaneUpdate, size_bytes: usize) {
        let mut state = self.state.lock();
        state.set_down(coordinator, false);
        state.update_times.insert(coordinator, Instant::now());
        if let LaneEvent::Blocks(_) = update.event {
            state.last_blocks.insert(coordinator, (update.lane.round, Instant::now()));
        }
        if let Some(sender) = state.queries.get(&update.request) {
            let _ = sender.send((coordinator, Notice::Update(update, size_bytes)));
        }
    }
}

impl RouterState {
    fn set_down(&mut self, coordinator: PublicKey, is_down: bool) {
        if self.down_coordinators.contains(&coordinator) == is_down {
            return;
        }
        self.down_coordinators.retain(|other| *other != coordinator);
        self.down_coordinators.extend(is_down.then_some(coordinator));
        for sender in self.queries.values() {
            let _ = sender.send((coordinator, Notice::Down(is_down)));
        }
    }
}

impl Drop for Registration<'_> {
    fn drop(&mut self) {
        self.0.state.lock().queries.remove(&self.1);
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::round::{Lane, LaneId};

    use super::*;

    #[test]
    fn silent_coordinator_is_down_for_every_query_until_its_next_update() {
        let (subscriptions, coordinator) = (Subscriptions::default(), PublicKey([1; 32]));
        let (sender, mut notices) = tokio::sync::mpsc::unbounded_channel();
        let (_registration, start) =
            (subscriptions.register_request(Hash::ZERO, sender), Instant::now());
        assert!(subscriptions.record_silence(coordinator, start));
        assert_eq!(subscriptions.list_down_coordinators(), [coordinator]);

        let lane = LaneId { round: RoundId(0), lane: Lane::Fast };
        let event = LaneEvent::Status(Default::default());
        let update = LaneUpdate { request: Hash([1; 32]), lane, event };
        subscriptions.router.route_update(coordinator, update, 0);
        assert!(!subscriptions.record_silence(coordinator, start));
        let changes = std::iter::from_fn(|| notices.try_recv().ok());
        assert!(changes.map(|(_, notice)| matches!(notice, Notice::Down(true))).eq([true, false]));
    }
}
