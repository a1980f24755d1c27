//! A shard thread, which serves its owners' sockets on a single-threaded runtime.

use std::cell::RefCell;
use std::mem::take;
use std::rc::Rc;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering};
use std::task::{Context, Poll, Waker};
use std::time::Instant;

use bytes::Bytes;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use smallvec::SmallVec;
use tokio::sync::{Notify, mpsc};
use tokio::task::{AbortHandle, spawn_local};
use tokio::time::{MissedTickBehavior, interval};
use vfq_core::ids::OwnerId;
use vfq_core::round::Lane;
use vfq_net::frame::FrameError;
use vfq_net::{Connection, Responder, Service};
use vfq_protocol::proofs::append_item;
use vfq_protocol::{OwnerMessage, Request, ServerMessage};

use super::availability::AvailabilityTable;
use super::isolation::IsolationDetector;
use super::notices::NoticeQueue;
use super::replies::{EventBatch, OwnerEvent, ReplyReader};
use crate::connection::{RequestFuture, RequestHandler, serve_until_revoked};
use crate::lanes::ConnectionId;
use crate::limits::{MAX_CONNECTIONS_PER_OWNER, MAX_OPEN_OWNER_REQUESTS, SWEEP_INTERVAL};
use crate::mirror::Mirror;

pub enum ShardMessage {
    Connection(OwnerId, Connection, Arc<dyn RequestHandler>),
    Lane(Lane, Bytes, Vec<(ConnectionId, u64)>),
}

/// What a shard shares with other threads.
pub struct ShardContext {
    pub mirror: Arc<Mirror>,
    pub availability: Arc<AvailabilityTable>,
    pub isolation: Arc<IsolationDetector>,
    pub events: mpsc::UnboundedSender<Vec<OwnerEvent>>,
    pub sweep_time: Arc<Mutex<Instant>>,
    /// Whether the shard has sent events since its thread last waited.
    pub is_busy: Arc<AtomicBool>,
    pub notice_limit: usize,
}

#[derive(Default)]
struct Shard {
    /// The connections of each owner, oldest first.
    connections: FxHashMap<OwnerId, SmallVec<[OwnerConnection; 1]>>,
    next_serial_number: u32,
    batch: EventBatch,
    has_events: Rc<Notify>,
    /// Whether bytes of any owner have arrived since the last sweep.
    has_activity: bool,
}

struct OwnerConnection {
    serial_number: u32,
    reader: ReplyReader,
    /// For each lane, the encoded requests that the connection's task has not taken yet.
    unsent_requests: [Vec<u8>; Lane::ALL.len()],
    /// The size of the latest checkpoint with a change that the owner has not been told of.
    state_change: Option<u64>,
    waker: Option<Waker>,
    task: AbortHandle,
}

/// Connects one owner's socket to its shard.
struct OwnerService {
    shard: Rc<RefCell<Shard>>,
    id: ConnectionId,
    handler: Arc<dyn RequestHandler>,
}

pub async fn run_shard(mut inbox: mpsc::UnboundedReceiver<ShardMessage>, context: ShardContext) {
    let shard = Rc::<RefCell<Shard>>::default();
    let has_events = shard.borrow().has_events.clone();
    let mut notices = NoticeQueue::default();
    let mut sweeps = interval(SWEEP_INTERVAL);
    sweeps.set_missed_tick_behavior(MissedTickBehavior::Delay);
    loop {
        tokio::select! {
            Some(message) = inbox.recv() => match message {
                ShardMessage::Connection(owner, connection, handler) => {
                    start_connection(&shard, owner, connection, handler);
                }
                ShardMessage::Lane(lane, task, targets) => shard.borrow_mut().send_lane(lane, &task, targets),
            },
            () = has_events.notified() => {
                context.is_busy.store(true, Ordering::Relaxed);
                // Sending fails only during shutdown.
                let _ = context.events.send(take(&mut shard.borrow_mut().batch.events));
            }
            _ = sweeps.tick() => shard.borrow_mut().run_sweep(&context, &mut notices),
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
    let Shard { connections, next_serial_number, .. } = &mut *shard.borrow_mut();
    *next_serial_number = next_serial_number.wrapping_add(1);
    let id = ConnectionId { owner, serial_number: *next_serial_number };
    let service = OwnerService { shard: shard.clone(), id, handler: handler.clone() };
    let connections = connections.entry(owner).or_default();
    connections.push(OwnerConnection {
        serial_number: id.serial_number,
        reader: ReplyReader::new(id),
        unsent_requests: Default::default(),
        state_change: None,
        waker: None,
        task: spawn_local(serve_until_revoked(connection, service, handler)).abort_handle(),
    });
    connections
        .iter()
        .rev()
        .skip(MAX_CONNECTIONS_PER_OWNER)
        .for_each(|surplus| surplus.task.abort());
}

impl Shard {
    fn find_connection(
        &mut self,
        id: ConnectionId,
    ) -> Option<(&mut OwnerConnection, &mut EventBatch)> {
        let mut connections = self.connections.get_mut(&id.owner)?.iter_mut();
        Some((connections.find(|other| other.serial_number == id.serial_number)?, &mut self.batch))
    }

    /// A target that has closed is skipped. Its disconnection is on the way to the machine.
    fn send_lane(&mut self, lane: Lane, task: &[u8], targets: Vec<(ConnectionId, u64)>) {
        for (id, version) in targets {
            let Some((connection, _)) = self.find_connection(id) else { continue };
            let requests = &mut connection.unsent_requests[lane.index()];
            requests.reserve(size_of::<u128>() + task.len());
            append_item(requests, &version);
            requests.extend_from_slice(task);
            connection.reader.record_request(lane);
            connection.waker.take().into_iter().for_each(Waker::wake);
        }
    }

    fn run_sweep(&mut self, context: &ShardContext, notices: &mut NoticeQueue) {
        let (now, has_serving_owner) = (Instant::now(), context.availability.has_serving_owner());
        *context.sweep_time.lock() = now;
        context.isolation.record_sweep(take(&mut self.has_activity), has_serving_owner, now);
        let Some(sealed) = context.mirror.get_latest() else { return };
        let is_connected = |owner: &OwnerId| self.connections.contains_key(owner);
        for (owner, size) in notices.take_notices(&sealed.state, is_connected, context.notice_limit)
        {
            for connection in self.connections.get_mut(&owner).into_iter().flatten() {
                connection.state_change = Some(size);
                connection.waker.take().into_iter().for_each(Waker::wake);
            }
        }
    }
}

impl OwnerService {
    /// Applies `update` to the connection's state, and has any new events sent.
    fn update_connection<T>(
        &self,
        update: impl FnOnce(&mut OwnerConnection, &mut EventBatch) -> T,
    ) -> T {
        let shard = &mut *self.shard.borrow_mut();
        let was_empty = shard.batch.events.is_empty();
        let (connection, batch) = shard.find_connection(self.id).expect("the service is alive");
        let result = update(connection, batch);
        if was_empty && !shard.batch.events.is_empty() {
            shard.has_events.notify_one();
        }
        result
    }
}

impl Service for OwnerService {
    const MAX_OPEN_REQUESTS: usize = MAX_OPEN_OWNER_REQUESTS;

    type Future = RequestFuture;

    fn handle_request(&mut self, request: Request, responder: Responder) -> Self::Future {
        self.handler.start_request(request, responder)
    }

    fn record_activity(&mut self, is_frame_partial: bool) {
        self.shard.borrow_mut().has_activity = true;
        if is_frame_partial {
            self.update_connection(|connection, batch| connection.reader.record_transfer(batch));
        }
        self.handler.record_activity(is_frame_partial);
    }

    fn handle_owner_message(&mut self, message: OwnerMessage) -> Result<(), FrameError> {
        // A result that a replaced key has signed would list an honest owner as `invalid_proof`.
        if !self.handler.is_enrolled() {
            return Err(FrameError::ProtocolViolation("the owner's key is no longer enrolled"));
        }
        self.update_connection(|connection, batch| connection.reader.handle_message(message, batch))
    }

    fn poll_message(&mut self, context: &mut Context<'_>) -> Poll<ServerMessage> {
        self.update_connection(|connection, _| {
            for (lane, requests) in Lane::ALL.into_iter().zip(&mut connection.unsent_requests) {
                if !requests.is_empty() {
                    return Poll::Ready(ServerMessage::LaneRequests(lane, take(requests).into()));
                }
            }
            connection.waker.get_or_insert_with(|| context.waker().clone());
            let size = connection.state_change.take();
            size.map_or(Poll::Pending, |size| Poll::Ready(ServerMessage::StateChanged(size)))
        })
    }
}

impl Drop for OwnerService {
    fn drop(&mut self) {
        self.update_connection(|_, batch| batch.events.push(OwnerEvent::Disconnection(self.id)));
        let shard = &mut *self.shard.borrow_mut();
        let connections = shard.connections.entry(self.id.owner).or_default();
        connections.retain(|other| other.serial_number != self.id.serial_number);
    }
}
