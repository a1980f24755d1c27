//! The dialing side of the protocol: a multiplexed connection that reconnects by itself.
//!
//! A link never repeats a request. Requests fail at once while it is disconnected, so the caller
//! can use another server; only the first connection attempt is waited for.

mod answers;
mod driver;
mod large_replies;
mod stream;
mod upload_pacer;

use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering};
use std::time::Instant;

use futures::future::BoxFuture;
use parking_lot::Mutex;
use tokio::runtime::Handle;
use tokio::sync::{Semaphore, mpsc, watch};
use tokio_util::task::AbortOnDropHandle;
use vfq_core::entry::Write;
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::sync::{Receipt, StateUpdate};

use self::driver::Driver;
pub use self::large_replies::LargeReplies;
use self::stream::Command;
pub use self::stream::ResponseStream;
use crate::connection::{Endpoint, Refusal};
#[cfg(feature = "simulation")]
use crate::shape::LinkShape;
use vfq_protocol::limits::{MAX_OPEN_REQUESTS, MAX_UNREAD_BYTES};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::LaneRequest;
use vfq_protocol::{Request, RequestError, RequestId, Response, SyncRequest};

/// Answers the requests for lanes that arrive on an owner's link.
pub trait LaneService: Send + Sync {
    /// Writes the reply to a lane's request to the empty `reply`, or returns
    /// [`MissingReason::Stalled`] soon after `deadline`. It runs on a blocking thread of
    /// [`Self::get_slow_lane_runtime`], for the fast lane only after a timeout on the link's task.
    fn evaluate_lane(
        &self,
        request: &LaneRequest<'_>,
        deadline: Instant,
        reply: &mut Vec<u8>,
    ) -> Result<(), MissingReason>;

    /// Returns once a new connection may repeat the last [`Link::set_serving`]. Until then, a
    /// coordinator that has just started does not report the owner as offline.
    fn wait_before_serving(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Returns once the link may pass a request to the service. The link keeps reading responses
    /// meanwhile, and restarts this wait after each.
    fn wait_before_request(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Returns once the link may send the replies that the service has written so far.
    fn wait_before_reply(&self) -> BoxFuture<'_, ()> {
        Box::pin(async {})
    }

    /// Returns the list that the owner's links share, unless it has only one.
    fn get_large_replies(&self) -> Option<&LargeReplies> {
        None
    }

    /// Returns the runtime whose blocking threads evaluate the slow lane.
    fn get_slow_lane_runtime(&self) -> Handle {
        Handle::current()
    }
}

/// The optional parts of a link.
#[derive(Clone, Default)]
pub struct LinkOptions {
    /// The simulated delay and rate limits.
    #[cfg(feature = "simulation")]
    pub shape: Option<LinkShape>,
    /// An owner's service. It receives requests once [`Link::set_serving`] enables them.
    pub service: Option<Arc<dyn LaneService>>,
}

/// The state of a link's connection.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum LinkStatus {
    /// The first connection attempt is in progress. Requests wait for it.
    Connecting,
    /// The server has admitted the link's key.
    Connected,
    /// The link is reconnecting. Requests fail with this error.
    Disconnected(LinkError),
}

/// What a link has received.
#[derive(Debug, Clone, Copy, Default)]
pub struct ReceiveProgress {
    /// The size of all frames so far, with the part of an incomplete one.
    pub received_bytes: u64,
    /// Whether a frame is incomplete.
    pub has_partial_frame: bool,
}

/// The reason that a request has no result.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum LinkError {
    /// There is no connection, or it closed during the request.
    #[error("no connection to {address}: {reason}")]
    Disconnected {
        /// The server's address.
        address: String,
        /// Why the last connection or attempt ended.
        reason: String,
    },
    /// The server does not admit the link's key.
    #[error("connection refused: {0}")]
    Refused(Refusal),
    /// The server answered with an error.
    #[error(transparent)]
    Request(#[from] RequestError),
    /// The response does not belong to this kind of request.
    #[error("the server's response does not match the request")]
    UnexpectedResponse,
    /// Responses arrived faster than the caller read them.
    #[error("more than {MAX_UNREAD_BYTES} response bytes are unread")]
    BufferFull,
}

/// A handle to the connection to one server. Clones share the connection, which closes when the
/// last handle and the last response stream are dropped.
#[derive(Clone)]
pub struct Link(Arc<Shared>);

struct Shared {
    endpoint: Endpoint,
    /// Bounded by `request_slots`.
    commands: mpsc::UnboundedSender<Command>,
    request_slots: Arc<Semaphore>,
    next_request_id: AtomicU64,
    status: watch::Receiver<LinkStatus>,
    state_changes: watch::Sender<u64>,
    additional_keys: watch::Sender<Vec<PublicKey>>,
    is_receiving: watch::Receiver<bool>,
    transfer_time: watch::Receiver<Option<tokio::time::Instant>>,
    receive_progress: Arc<Mutex<ReceiveProgress>>,
    #[cfg_attr(not(feature = "simulation"), expect(dead_code, reason = "its drop ends the task"))]
    is_stalled: watch::Sender<bool>,
    _driver: AbortOnDropHandle<()>,
}

/// Links are equal if they share a connection.
impl PartialEq for Link {
    fn eq(&self, other: &Self) -> bool {
        Arc::ptr_eq(&self.0, &other.0)
    }
}

impl Link {
    /// Starts connecting to `endpoint` as `key`. Must be called within a runtime.
    pub fn new(endpoint: Endpoint, key: SecretKey, options: LinkOptions) -> Self {
        let (commands, command_receiver) = mpsc::unbounded_channel();
        let driver = Driver::new(endpoint.clone(), options, command_receiver);
        let (is_stalled, stall_receiver) = watch::channel(false);
        Self(Arc::new(Shared {
            endpoint,
            commands,
            request_slots: Arc::new(Semaphore::new(MAX_OPEN_REQUESTS)),
            next_request_id: AtomicU64::new(0),
            status: driver.status.subscribe(),
            state_changes: driver.state_changes.clone(),
            additional_keys: driver.additional_keys.clone(),
            is_receiving: driver.is_receiving.subscribe(),
            transfer_time: driver.transfer_time.subscribe(),
            receive_progress: driver.receive_progress.clone(),
            is_stalled,
            _driver: AbortOnDropHandle::new(tokio::spawn(driver.run(key, stall_receiver))),
        }))
    }

    /// Returns the server's address and key.
    pub fn endpoint(&self) -> &Endpoint {
        &self.0.endpoint
    }

    /// Returns whether requests currently fail at once.
    pub fn is_disconnected(&self) -> bool {
        matches!(*self.0.status.borrow(), LinkStatus::Disconnected(_))
    }

    /// Returns whether bytes of an incomplete frame were arriving at the latest heartbeat.
    pub fn is_receiving(&self) -> bool {
        *self.0.is_receiving.borrow()
    }

    /// Returns when bytes of a slowly arriving frame were last received.
    pub fn get_transfer_time(&self) -> Option<tokio::time::Instant> {
        *self.0.transfer_time.borrow()
    }

    /// Returns what has arrived so far.
    pub fn get_receive_progress(&self) -> ReceiveProgress {
        *self.0.receive_progress.lock()
    }

    /// Returns a receiver of the connection's state.
    pub fn watch_status(&self) -> watch::Receiver<LinkStatus> {
        self.0.status.clone()
    }

    /// Returns once the link is connected, however many attempts that takes.
    pub async fn wait_until_connected(&self) {
        // The driver holds the sender for as long as the runtime lives.
        let _ = self.watch_status().wait_for(|status| *status == LinkStatus::Connected).await;
    }

    /// Returns a receiver that changes when an owner should sync: on each new connection, and when
    /// the coordinator reports a change of the catalog, the coordinators or the owner's record.
    /// The value is the checkpoint size that includes the change, or `u64::MAX` if it is unknown.
    pub fn watch_state_changes(&self) -> watch::Receiver<u64> {
        self.0.state_changes.subscribe()
    }

    /// Tells the coordinator, now and after each reconnection, whether to send proof requests.
    /// It reports the owner as offline before the first call, and as having lost data for `false`.
    pub fn set_serving(&self, is_serving: bool) {
        self.send_command(Command::SetServing(is_serving));
    }

    /// Simulates a paused process: while stalled, the link does no I/O and its socket stays open.
    #[cfg(feature = "simulation")]
    pub fn set_stalled(&self, is_stalled: bool) {
        self.0.is_stalled.send_replace(is_stalled);
    }

    /// Returns the state update that `request` asks for, and its size on the wire in bytes.
    pub async fn sync(&self, request: SyncRequest) -> Result<(StateUpdate, usize), LinkError> {
        let mut responses = self.send_request(Request::Sync(request));
        match responses.receive_response().await? {
            Response::State(update) => Ok((*update, responses.received_bytes())),
            _ => Err(LinkError::UnexpectedResponse),
        }
    }

    /// Submits `write` and returns its receipt.
    pub async fn submit(&self, write: Write) -> Result<Receipt, LinkError> {
        match self.call(Request::Submit(write.into())).await? {
            Response::Receipt(receipt) => Ok(*receipt),
            _ => Err(LinkError::UnexpectedResponse),
        }
    }

    /// Sends `request` and returns its first response. A server that answers pings can delay the
    /// response indefinitely, so the caller applies its own timeout, as with every request.
    pub async fn call(&self, request: Request) -> Result<Response, LinkError> {
        self.send_request(request).receive_response().await
    }

    /// Sends `request` without waiting. Dropping the stream cancels it.
    pub fn send_request(&self, request: Request) -> ResponseStream {
        let id = RequestId(self.0.next_request_id.fetch_add(1, Ordering::Relaxed));
        let (sink, stream) = stream::create_channel(self.clone(), id);
        match self.0.request_slots.clone().try_acquire_owned() {
            Ok(slot) => self.send_command(Command::Start(id, Box::new(request), sink, slot)),
            Err(_) => {
                let reason = format!("the link has {MAX_OPEN_REQUESTS} open requests");
                sink.finish(Err(RequestError::Overloaded(reason).into()), 0);
            }
        }
        stream
    }

    /// Makes later connections accept any of `keys`, besides the key of the endpoint.
    pub(crate) fn set_additional_keys(&self, keys: Vec<PublicKey>) {
        self.0.additional_keys.send_replace(keys);
    }

    fn send_command(&self, command: Command) {
        // Sending fails only while the runtime shuts down.
        let _ = self.0.commands.send(command);
    }
}
