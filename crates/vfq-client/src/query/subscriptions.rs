//! A session's standing subscription at each coordinator, and the routing of its updates to queries.
//!
//! A connection delivers bytes in order, and megabytes of them can wait in its buffers. So large
//! results have subscriptions on connections of their own, which only share the link's rate.

use std::collections::HashMap;
use std::sync::{Arc, Weak};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;
use tokio_util::task::AbortOnDropHandle;
use vfq_core::hash::Hash;
use vfq_core::keys::PublicKey;
use vfq_core::round::{LaneId, RoundId, SubscriptionId};
use vfq_net::{Link, LinkStatus};
use vfq_protocol::rounds::{BlocksSize, LaneEvent, LaneUpdate};
use vfq_protocol::{Request, Response};

use super::forecast::LinkSample;
use crate::coordinators::Coordinators;

/// The least time between two subscriptions at one coordinator.
const RESUBSCRIBE_INTERVAL: Duration = Duration::from_millis(200);
/// The connections for large results close after this time without a query.
const BULK_IDLE_TIMEOUT: Duration = Duration::from_secs(10);
/// The longest time between the TLS records of a frame that counts as arriving: 16 KiB at 26 kbit/s.
const MAX_RECORD_INTERVAL: Duration = Duration::from_secs(5);

/// What a query learns from the subscription at one coordinator.
pub(super) enum Notice {
    /// An update with its size on the wire in bytes.
    Update(LaneUpdate, usize),
    /// The size of the blocks that follow.
    NextBlocks(LaneId, BlocksSize),
    /// Whether the subscription has ended or fallen silent, and has sent nothing since.
    Down(bool),
}

pub(super) type NoticeSender = UnboundedSender<(PublicKey, Notice)>;

pub(crate) struct Subscriptions {
    router: Arc<Router>,
    tasks: Mutex<Vec<(Link, AbortOnDropHandle<()>)>>,
    has_own_links: bool,
}

/// The subscriptions for one class of large results, and the task that keeps them while idle.
#[derive(Default)]
pub(super) struct BulkSubscriptions(Mutex<(Weak<Subscriptions>, Option<AbortOnDropHandle<()>>)>);

/// One query's use of subscriptions.
pub(super) struct Lease<'a> {
    pub subscriptions: Arc<Subscriptions>,
    bulk: Option<&'a BulkSubscriptions>,
    /// Unless the query sets this, its remaining results would delay the next ones. Later queries
    /// then get new connections, and these close with their last query.
    pub is_drained: bool,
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
        Self { router: Arc::new(router), tasks: Mutex::default(), has_own_links: false }
    }
}

impl<'a> Lease<'a> {
    /// Uses `bulk`, or else the session's `standing` subscriptions.
    pub fn new(standing: &Arc<Subscriptions>, bulk: Option<&'a BulkSubscriptions>) -> Self {
        let subscriptions = bulk.map_or(standing.clone(), |bulk| {
            let (current, _) = &mut *bulk.0.lock();
            current.upgrade().unwrap_or_else(|| {
                let opened = standing.create_successor(true);
                *current = Arc::downgrade(&opened);
                opened
            })
        });
        Self { subscriptions, bulk, is_drained: false }
    }
}

impl Drop for Lease<'_> {
    fn drop(&mut self) {
        let Some(mut bulk) = self.bulk.map(|bulk| bulk.0.lock()) else { return };
        if bulk.0.as_ptr() != Arc::as_ptr(&self.subscriptions) {
            return;
        }
        if self.is_drained {
            let subscriptions = self.subscriptions.clone();
            bulk.1 = Some(AbortOnDropHandle::new(tokio::spawn(async move {
                tokio::time::sleep(BULK_IDLE_TIMEOUT).await;
                drop(subscriptions);
            })));
        } else {
            *bulk = Default::default();
        }
    }
}

impl Subscriptions {
    /// Returns new subscriptions, which know the coordinators that are down.
    pub fn create_successor(&self, has_own_links: bool) -> Arc<Self> {
        let successor = Self { has_own_links, ..Default::default() };
        successor.router.state.lock().down_coordinators = self.list_down_coordinators();
        successor.into()
    }

    pub fn get_id(&self) -> SubscriptionId {
        self.router.id
    }

    /// Subscribes at the enrolled `coordinators`, and ends all other subscriptions.
    pub fn follow_table(&self, coordinators: &Coordinators) {
        let table = coordinators.get_table();
        let links = table.get_enrolled_peers().iter().map(|peer| &peer.link);
        let mut tasks = self.tasks.lock();
        tasks.retain(|(link, _)| links.clone().any(|other| other.endpoint() == link.endpoint()));
        for link in links {
            if tasks.iter().all(|(other, _)| other.endpoint() != link.endpoint()) {
                let link = match self.has_own_links {
                    true => coordinators.open_link(link.endpoint().clone()),
                    false => link.clone(),
                };
                let task = tokio::spawn(self.router.clone().run_subscription(link.clone()));
                tasks.push((link, AbortOnDropHandle::new(task)));
            }
        }
    }

    /// Returns whether a slow frame is arriving from `coordinator`.
    pub(super) fn is_receiving(&self, coordinator: &PublicKey) -> bool {
        let is_match = |link: &Link| link.endpoint().public_key == *coordinator;
        self.tasks.lock().iter().any(|(link, _)| is_match(link) && link.is_receiving())
    }

    /// Returns whether any coordinator's frame is incomplete. With `is_slow`, it must have been
    /// arriving slowly.
    pub(super) fn has_partial_frame(&self, is_slow: bool) -> bool {
        self.tasks.lock().iter().any(|(link, _)| {
            let is_recent = |time: tokio::time::Instant| time.elapsed() < MAX_RECORD_INTERVAL;
            link.get_receive_progress().has_partial_frame
                && (!is_slow || link.get_transfer_time().is_some_and(is_recent))
        })
    }

    pub(super) fn sample_links(&self) -> LinkSample {
        let (tasks, mut received_bytes, mut busy_count) = (self.tasks.lock(), 0, 0);
        for progress in tasks.iter().map(|(link, _)| link.get_receive_progress()) {
            received_bytes += progress.received_bytes;
            busy_count += usize::from(progress.has_partial_frame);
        }
        LinkSample { received_bytes, is_saturated: 2 * busy_count > tasks.len() }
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

    /// Returns when each coordinator was last sending a slow frame, or blocks that the updates for
    /// `round` may follow.
    pub(super) fn list_transfer_times(&self, round: RoundId) -> Vec<(PublicKey, Instant)> {
        let (tasks, state) = (self.tasks.lock(), self.router.state.lock());
        let times = tasks.iter().filter_map(|(link, _)| {
            let coordinator = link.endpoint().public_key;
            let last_blocks = state.last_blocks.get(&coordinator).filter(|last| last.0 <= round);
            let frame_time = link.get_transfer_time().map(tokio::time::Instant::into_std);
            Some((coordinator, last_blocks.map(|last| last.1).max(frame_time)?))
        });
        times.collect()
    }
}

impl Router {
    async fn run_subscription(self: Arc<Self>, link: Link) {
        let coordinator = link.endpoint().public_key;
        // The coordinator can have updates for a request that is sent while the link connects.
        let _ = link.watch_status().wait_for(|status| *status != LinkStatus::Connecting).await;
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
                    Response::NextBlocks { request, lane, size } => {
                        if let Some(sender) = self.state.lock().queries.get(&request) {
                            let _ = sender.send((coordinator, Notice::NextBlocks(lane, size)));
                        }
                    }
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
    use vfq_core::round::Lane;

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
