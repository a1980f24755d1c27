//! Shard threads. Each runs a [`Router`] for each lane, and its owners' sockets on a single-threaded runtime.

use std::cell::RefCell;
use std::collections::VecDeque;
use std::io;
use std::rc::Rc;
use std::sync::Arc;
use std::task::{Context, Poll};
use std::time::{Duration, Instant};

use rustc_hash::{FxHashMap, FxHashSet};
use tokio::sync::mpsc;
use tokio::task::{AbortHandle, JoinSet, LocalSet, spawn_local};
use tokio::time::{MissedTickBehavior, interval};
use tokio_util::sync::CancellationToken;
use vfq_core::ids::OwnerId;
use vfq_core::round::Lane;
use vfq_core::state::RegistryState;
use vfq_net::frame::FrameError;
use vfq_net::{Connection, Responder, Service};
use vfq_protocol::proofs::ProofTarget;
use vfq_protocol::{OwnerMessage, Request, ServerMessage};

use super::LaneJob;
use super::availability::AvailabilityTable;
use super::isolation::IsolationDetector;
use super::router::{Assignment, ConnectionId, Router};
use super::timing::ShardClock;
use crate::connection::{RequestFuture, RequestHandler, serve_until_revoked};
use crate::limits::{MAX_CONNECTIONS_PER_OWNER, MAX_OPEN_OWNER_REQUESTS};
use crate::mirror::Mirror;

const SWEEP_INTERVAL: Duration = Duration::from_millis(10);

/// The most owners that all shards together notify in one sweep. Each notified owner syncs, so
/// this spreads the effect of a catalog change on 4,000 owners over a second.
const MAX_NOTICES_PER_SWEEP: usize = 40;

/// The inboxes of all shards. Lanes are bounded by the registry, and connections by their accounts.
#[derive(Clone)]
pub struct Shards(Arc<[mpsc::UnboundedSender<ShardMessage>]>);

enum ShardMessage {
    Connection(OwnerId, Connection, Arc<dyn RequestHandler>),
    Lane(Lane, Assignment),
}

impl Shards {
    /// Starts `shard_count` threads, which stop when `tasks` are aborted.
    pub fn start(
        shard_count: usize,
        mirror: &Arc<Mirror>,
        availability: &Arc<AvailabilityTable>,
        isolation: &Arc<IsolationDetector>,
        tasks: &mut JoinSet<()>,
    ) -> io::Result<Self> {
        let shutdown = CancellationToken::new();
        let guard = shutdown.clone().drop_guard();
        tasks.spawn(async move {
            let _guard = guard;
            std::future::pending().await
        });
        let notice_limit = MAX_NOTICES_PER_SWEEP.div_ceil(shard_count);
        let start_shard = |index| {
            let (sender, inbox) = mpsc::unbounded_channel();
            let (mirror, availability) = (mirror.clone(), availability.clone());
            let (isolation, shutdown) = (isolation.clone(), shutdown.clone());
            let runtime = tokio::runtime::Builder::new_current_thread().enable_all().build()?;
            std::thread::Builder::new().name(format!("shard-{index}")).spawn(move || {
                let shard = run_shard(inbox, mirror, availability, isolation, notice_limit);
                LocalSet::new().block_on(&runtime, shutdown.run_until_cancelled(shard));
            })?;
            Ok(sender)
        };
        (0..shard_count).map(start_shard).collect::<io::Result<_>>().map(Self)
    }

    pub fn add_connection(
        &self,
        owner: OwnerId,
        connection: Connection,
        handler: Arc<dyn RequestHandler>,
    ) {
        let message = ShardMessage::Connection(owner, connection, handler);
        self.send_message(self.get_shard_index(owner), message);
    }

    /// Sends each shard its part of the `targets` of one lane.
    pub fn send_lane(&self, lane: Lane, job: Arc<LaneJob>, targets: Vec<ProofTarget>) {
        for (index, targets) in self.split_targets(targets).into_iter().enumerate() {
            if !targets.is_empty() {
                let assignment = Assignment { job: job.clone(), targets };
                self.send_message(index, ShardMessage::Lane(lane, assignment));
            }
        }
    }

    fn split_targets(&self, targets: Vec<ProofTarget>) -> Vec<Vec<ProofTarget>> {
        let mut targets_by_shard = vec![Vec::new(); self.0.len()];
        for target in targets {
            targets_by_shard[self.get_shard_index(target.owner)].push(target);
        }
        targets_by_shard
    }

    fn get_shard_index(&self, owner: OwnerId) -> usize {
        owner.index() % self.0.len()
    }

    fn send_message(&self, index: usize, message: ShardMessage) {
        // Sending fails only during shutdown.
        let _ = self.0[index].send(message);
    }
}

struct Shard {
    /// One for each lane. They add and remove connections together, so the identifiers agree.
    routers: [Router; Lane::ALL.len()],
    availability: Arc<AvailabilityTable>,
    /// The size of the latest checkpoint with a change that each connection has not been told of.
    state_changes: FxHashMap<ConnectionId, u64>,
    clock: ShardClock,
    tasks: FxHashMap<ConnectionId, AbortHandle>,
    /// Whether bytes of any owner have arrived since the last sweep.
    has_activity: bool,
}

impl Shard {
    fn read_clock(&mut self) -> Duration {
        self.clock.advance_to(Instant::now())
    }

    /// Applies `change` to each router, and records its effect on the availability of `owner`.
    fn update_connections(&mut self, owner: OwnerId, change: impl Fn(&mut Router)) {
        let previous = self.routers[0].find_serving_connection(owner);
        self.routers.iter_mut().for_each(change);
        let current = self.routers[0].find_serving_connection(owner);
        if current != previous {
            self.availability.set_availability(owner, current.is_some());
        }
    }

    /// Tells every connection of `owner` that the checkpoint of `size` has a change for it.
    fn notify_owner(&mut self, owner: OwnerId, size: u64) {
        for index in 0..self.routers[0].list_connections(owner).len() {
            let id = self.routers[0].list_connections(owner)[index];
            self.state_changes.insert(id, size);
            self.routers[0].wake_connection(id);
        }
    }
}

async fn run_shard(
    mut inbox: mpsc::UnboundedReceiver<ShardMessage>,
    mirror: Arc<Mirror>,
    availability: Arc<AvailabilityTable>,
    isolation: Arc<IsolationDetector>,
    notice_limit: usize,
) {
    let clock = ShardClock::new(Instant::now());
    let shard = Rc::new(RefCell::new(Shard {
        routers: Default::default(),
        availability,
        state_changes: FxHashMap::default(),
        clock,
        tasks: FxHashMap::default(),
        has_activity: false,
    }));
    let mut notices = NoticeQueue::default();
    let mut sweeps = interval(SWEEP_INTERVAL);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some(message) = inbox.recv() => match message {
                ShardMessage::Connection(owner, connection, handler) => {
                    start_connection(&shard, owner, connection, handler);
                }
                ShardMessage::Lane(lane, assignment) => {
                    let shard = &mut *shard.borrow_mut();
                    let now = shard.read_clock();
                    shard.routers[lane.index()].dispatch_assignment(assignment, now);
                }
            },
            _ = sweeps.tick() => {
                let shard = &mut *shard.borrow_mut();
                let now = shard.read_clock();
                let has_activity = std::mem::take(&mut shard.has_activity);
                isolation.record_sweep(has_activity, shard.availability.has_serving_owner(), Instant::now());
                shard.routers.iter_mut().for_each(|router| router.sweep(now));
                if let Some(sealed) = mirror.get_latest() {
                    notices.send_notices(&sealed.state, shard, notice_limit);
                }
            }
        }
    }
}

fn start_connection(
    shard: &Rc<RefCell<Shard>>,
    owner: OwnerId,
    mut connection: Connection,
    handler: Arc<dyn RequestHandler>,
) {
    if let Err(error) = connection.move_to_current_runtime() {
        return tracing::warn!(%owner, %error, "cannot register the owner's connection");
    }
    let Shard { routers: [router, other_routers @ ..], tasks, .. } = &mut *shard.borrow_mut();
    let id = router.add_connection(owner);
    other_routers.iter_mut().for_each(|router| assert_eq!(router.add_connection(owner), id));
    let service = OwnerService { shard: shard.clone(), owner, id, handler: handler.clone() };
    tasks.insert(id, spawn_local(serve_until_revoked(connection, service, handler)).abort_handle());
    for surplus_id in router.list_connections(owner).iter().rev().skip(MAX_CONNECTIONS_PER_OWNER) {
        tasks[surplus_id].abort();
    }
}

/// Connects one owner's socket to the shard's routers.
struct OwnerService {
    shard: Rc<RefCell<Shard>>,
    owner: OwnerId,
    id: ConnectionId,
    handler: Arc<dyn RequestHandler>,
}

impl Service for OwnerService {
    const MAX_OPEN_REQUESTS: usize = MAX_OPEN_OWNER_REQUESTS;

    type Future = RequestFuture;

    fn handle_request(&mut self, request: Request, responder: Responder) -> Self::Future {
        self.handler.start_request(request, responder)
    }

    fn record_activity(&mut self, is_frame_partial: bool) {
        let shard = &mut *self.shard.borrow_mut();
        shard.has_activity = true;
        if is_frame_partial {
            let now = shard.read_clock();
            shard.routers.iter_mut().for_each(|router| router.record_transfer(self.id, now));
        }
        self.handler.record_activity(is_frame_partial);
    }

    fn handle_owner_message(&mut self, message: OwnerMessage) -> Result<(), FrameError> {
        // A result that a replaced key has signed would list an honest owner as `invalid_proof`.
        if !self.handler.is_enrolled() {
            return Err(FrameError::ProtocolViolation("the owner's key is no longer enrolled"));
        }
        let shard = &mut *self.shard.borrow_mut();
        let now = shard.read_clock();
        match message {
            OwnerMessage::SetServing(is_serving) => {
                shard.update_connections(self.owner, |router| {
                    router.set_serving(self.id, is_serving)
                });
            }
            OwnerMessage::LaneOutcomes(lane, batch) => {
                shard.routers[lane.index()].handle_outcomes(self.id, &batch, now)?;
            }
            OwnerMessage::LaneOutcomesPart(lane, part) => {
                shard.routers[lane.index()].handle_outcomes_part(self.id, &part, now)?;
            }
            OwnerMessage::LaneProgress(lane) => {
                shard.routers[lane.index()].handle_progress(self.id, now);
            }
        }
        Ok(())
    }

    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<ServerMessage> {
        let Shard { routers, state_changes, .. } = &mut *self.shard.borrow_mut();
        for (lane, router) in Lane::ALL.into_iter().zip(routers) {
            if let Poll::Ready(batch) = router.poll_batch(self.id, context) {
                return Poll::Ready(ServerMessage::LaneRequests(lane, batch));
            }
        }
        let size = state_changes.remove(&self.id);
        size.map_or(Poll::Pending, |size| Poll::Ready(ServerMessage::StateChanged(size)))
    }
}

impl Drop for OwnerService {
    fn drop(&mut self) {
        let shard = &mut *self.shard.borrow_mut();
        let now = shard.read_clock();
        shard.update_connections(self.owner, |router| router.remove_connection(self.id, now));
        shard.state_changes.remove(&self.id);
        shard.tasks.remove(&self.id);
    }
}

/// The owners that have not been told of a change to their part of the state.
#[derive(Default)]
struct NoticeQueue {
    /// The size of the log whose changes have been queued.
    tree_size: u64,
    queue: VecDeque<OwnerId>,
    queued_owners: FxHashSet<OwnerId>,
}

impl NoticeQueue {
    /// Queues the owners that changes in `state` affect, and notifies the first `limit` of them.
    fn send_notices(&mut self, state: &RegistryState, shard: &mut Shard, limit: usize) {
        let catalog_index = state.catalog().changed_at();
        let affected_owners: Vec<OwnerId> = if catalog_index >= self.tree_size {
            shard.routers[0].list_owners().collect()
        } else {
            state.list_changed_owners(self.tree_size).map(|record| record.id()).collect()
        };
        self.tree_size = state.tree_size();
        self.queue
            .extend(affected_owners.into_iter().filter(|&owner| self.queued_owners.insert(owner)));
        for owner in self.queue.drain(..limit.min(self.queue.len())) {
            self.queued_owners.remove(&owner);
            let change_index = catalog_index.max(state.get_owner_changed_at(owner).unwrap_or(0));
            shard.notify_owner(owner, change_index + 1);
        }
    }
}
