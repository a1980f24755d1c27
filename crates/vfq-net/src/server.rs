//! The accepting side of the protocol: runs one connection's requests and schedules responses.
//!
//! The next frame to be sent is that of the request that has sent the fewest bytes, so a large
//! response does not delay a small one on the same connection.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::Arc;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::task::{Context, Poll};

use futures::future::{AbortHandle, abortable};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt};
use rustc_hash::FxHashMap;
use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use vfq_core::encoding::decode;
use vfq_panic::{Panic, catch_future_panic, catch_panic};

use crate::connection::Connection;
use crate::frame::{FrameError, FrameWriter, encode_frame};
use crate::request_parts::RequestAssembler;
use vfq_protocol::limits::{
    BUSY_PING_INTERVAL, MAX_CLIENT_FRAME_BYTES, MAX_OPEN_REQUESTS, MAX_UNSENT_BYTES,
    SERVER_IDLE_TIMEOUT,
};
use vfq_protocol::{
    ClientMessage, OwnerMessage, Request, RequestError, RequestId, Response, ServerMessage,
};

/// Frames are combined into one write up to this size.
const WRITE_SIZE_BYTES: usize = 32 << 10;

/// The approximate memory of a queued frame apart from its bytes.
const FRAME_OVERHEAD_BYTES: usize = 128;

/// The application's side of one connection.
pub trait Service {
    /// Requests beyond this number are refused as overload.
    const MAX_OPEN_REQUESTS: usize = MAX_OPEN_REQUESTS;

    /// The work for one request. It runs on the connection's task and is dropped on cancellation.
    type Future: Future<Output = Result<Response, RequestError>>;

    /// Starts `request`. Calls are made in order of arrival.
    fn handle_request(&mut self, request: Request, responder: Responder) -> Self::Future;

    /// Records that bytes have arrived from the peer, even if they are only a ping or part of a frame.
    /// A leading part of a request also counts as a partial frame.
    fn record_activity(&mut self, _is_frame_partial: bool) {}

    /// Handles an owner's message. An error closes the connection.
    fn handle_owner_message(&mut self, _message: OwnerMessage) -> Result<(), FrameError> {
        Err(FrameError::ProtocolViolation("only an owner may send this message"))
    }

    /// Returns the next message that answers no request. It is polled only while every earlier
    /// frame has been written to the socket.
    fn poll_message(&mut self, _context: &mut Context<'_>) -> Poll<ServerMessage> {
        Poll::Pending
    }
}

/// Sends the partial responses of one request.
#[derive(Clone)]
pub struct Responder {
    id: RequestId,
    progress: Arc<Progress>,
    frames: mpsc::UnboundedSender<QueuedFrame>,
}

impl Responder {
    /// Queues `response` without waiting. The connection closes above [`MAX_UNSENT_BYTES`].
    pub fn send(&self, response: Response) {
        self.send_message(&ServerMessage::Partial(self.id, response));
    }

    /// Returns the size of this request's responses that still wait for the socket.
    pub fn unsent_bytes(&self) -> usize {
        self.progress.unsent_bytes.load(Relaxed)
    }

    fn send_message(&self, message: &ServerMessage) {
        // Sending fails only after the connection has closed.
        let _ = self.frames.send(QueuedFrame::new(message, self.progress.clone()));
    }
}

/// Serves `connection` with a function that handles each request. See [`Service`].
pub async fn serve_requests<F: Future<Output = Result<Response, RequestError>>>(
    connection: Connection,
    handler: impl FnMut(Request, Responder) -> F,
) -> FrameError {
    serve_connection(connection, FunctionService(handler)).await
}

/// Serves `connection` until it closes, and returns the reason.
pub async fn serve_connection<S: Service>(connection: Connection, service: S) -> FrameError {
    let Err(error) = run_connection(connection, service).await;
    error
}

fn report_panic(panic: Panic) -> Result<Response, RequestError> {
    Err(RequestError::Unavailable(panic.to_string()))
}

async fn run_connection<S: Service>(
    connection: Connection,
    mut service: S,
) -> Result<std::convert::Infallible, FrameError> {
    const WORK: &str = "a request";
    let mut memory = connection.memory.create_charge(connection.peer_key);
    let (mut reader, mut writer) = connection.into_split();
    let (frame_sender, mut frames) = mpsc::unbounded_channel();
    let mut queue = SendQueue::default();
    let mut open_requests = FxHashMap::<RequestId, (AbortHandle, Responder, usize)>::default();
    let mut open_request_bytes = 0;
    let mut assembler = RequestAssembler::default();
    let mut results = FuturesUnordered::new();
    let mut idle_timer = std::pin::pin!(sleep(SERVER_IDLE_TIMEOUT));
    // When the incomplete frame began to arrive, or was last acknowledged.
    let mut acknowledgement_time = None;
    loop {
        if !writer.needs_flush() {
            queue.fill_writer(&mut writer);
        }
        let incomplete_bytes = reader.count_buffered_bytes() + assembler.count_buffered_bytes();
        let unsent_bytes = queue.size_bytes + writer.queued_bytes();
        memory.set_size(incomplete_bytes + open_request_bytes + unsent_bytes)?;
        tokio::select! {
            biased;
            result = writer.flush(), if writer.needs_flush() => result?,
            Some(result) = results.next() => {
                if let Ok((id, result)) = result
                    && let Some((_, responder, size_bytes)) = open_requests.remove(&id)
                {
                    open_request_bytes -= size_bytes;
                    responder.send_message(&ServerMessage::Final(id, result));
                }
            }
            Some(frame) = frames.recv() => {
                queue.push(frame)?;
                while let Ok(frame) = frames.try_recv() {
                    queue.push(frame)?;
                }
            }
            message = poll_fn(|context| service.poll_message(context)), if !writer.needs_flush() => {
                writer.queue_message(&message);
            }
            frame = reader.read_frame_part(MAX_CLIENT_FRAME_BYTES) => {
                let frame = frame?;
                service.record_activity(frame.is_none());
                let Some(frame) = frame else {
                    // The peer's pings wait behind this frame, so it gets replies without them.
                    let silence = acknowledgement_time.get_or_insert_with(Instant::now).elapsed();
                    if silence >= BUSY_PING_INTERVAL {
                        acknowledgement_time = Some(Instant::now());
                        queue.push(QueuedFrame::new(&ServerMessage::Pong, Arc::default()))?;
                    }
                    continue;
                };
                acknowledgement_time = None;
                match decode(&frame)? {
                    ClientMessage::Ping => {
                        queue.push(QueuedFrame::new(&ServerMessage::Pong, Arc::default()))?;
                    }
                    ClientMessage::Request(id, _) if open_requests.contains_key(&id) => {
                        return Err(FrameError::ProtocolViolation("the request id is in use"));
                    }
                    ClientMessage::Request(id, _) if open_requests.len() >= S::MAX_OPEN_REQUESTS => {
                        let reason = format!("the connection has {} open requests", open_requests.len());
                        let refusal = ServerMessage::Final(id, Err(RequestError::Overloaded(reason)));
                        queue.push(QueuedFrame::new(&refusal, Arc::default()))?;
                    }
                    ClientMessage::Request(id, request) => {
                        let buffered_bytes = assembler.count_buffered_bytes();
                        let request = match assembler.complete_request(request) {
                            Ok(Some(request)) => request,
                            result => {
                                service.record_activity(true);
                                let reply = ServerMessage::Final(id, result.map(|_| Response::Done));
                                queue.push(QueuedFrame::new(&reply, Arc::default()))?;
                                continue;
                            }
                        };
                        let responder =
                            Responder { id, progress: Arc::default(), frames: frame_sender.clone() };
                        let future = catch_panic(WORK, || service.handle_request(request, responder.clone()));
                        let future = async move { catch_future_panic(WORK, future?).await };
                        let (future, abort_handle) =
                            abortable(future.map(move |result| (id, result.unwrap_or_else(report_panic))));
                        let size_bytes = frame.len() + buffered_bytes - assembler.count_buffered_bytes();
                        open_request_bytes += size_bytes;
                        open_requests.insert(id, (abort_handle, responder, size_bytes));
                        results.push(future);
                    }
                    ClientMessage::Cancel(id) => {
                        if let Some((abort_handle, _, size_bytes)) = open_requests.remove(&id) {
                            open_request_bytes -= size_bytes;
                            abort_handle.abort();
                        }
                    }
                    ClientMessage::Owner(message) => service.handle_owner_message(message)?,
                }
            }
            () = &mut idle_timer => {
                if !reader.take_progress() {
                    return Err(FrameError::Unresponsive);
                }
                assembler.expire_requests();
                idle_timer.as_mut().reset(Instant::now() + SERVER_IDLE_TIMEOUT);
            }
        }
    }
}

struct FunctionService<H>(H);

impl<H, F> Service for FunctionService<H>
where
    H: FnMut(Request, Responder) -> F,
    F: Future<Output = Result<Response, RequestError>>,
{
    type Future = F;

    fn handle_request(&mut self, request: Request, responder: Responder) -> F {
        self.0(request, responder)
    }
}

/// The byte counts of one request's responses.
#[derive(Default)]
struct Progress {
    total_bytes: AtomicUsize,
    unsent_bytes: AtomicUsize,
}

struct QueuedFrame {
    bytes: Vec<u8>,
    /// The size of the earlier frames of the same request, since it last had none waiting.
    offset: usize,
    progress: Arc<Progress>,
}

impl QueuedFrame {
    /// One frame with the whole registry state must not close the connection by itself.
    fn count_charged_bytes(&self) -> usize {
        self.bytes.len().min(MAX_UNSENT_BYTES / 2) + FRAME_OVERHEAD_BYTES
    }

    fn new(message: &ServerMessage, progress: Arc<Progress>) -> Self {
        let bytes = encode_frame(message);
        // A subscription never ends, and would otherwise come to wait behind every other request.
        if progress.unsent_bytes.fetch_add(bytes.len(), Relaxed) == 0 {
            progress.total_bytes.store(0, Relaxed);
        }
        Self { offset: progress.total_bytes.fetch_add(bytes.len(), Relaxed), bytes, progress }
    }
}

/// Unsent frames, ordered by offset within their request and then by arrival.
#[derive(Default)]
struct SendQueue {
    frames: BTreeMap<(usize, u64), QueuedFrame>,
    next_sequence_number: u64,
    size_bytes: usize,
}

impl SendQueue {
    fn push(&mut self, frame: QueuedFrame) -> Result<(), FrameError> {
        if self.size_bytes > MAX_UNSENT_BYTES {
            return Err(FrameError::ProtocolViolation("the peer does not read its responses"));
        }
        self.size_bytes += frame.count_charged_bytes();
        self.frames.insert((frame.offset, self.next_sequence_number), frame);
        self.next_sequence_number += 1;
        Ok(())
    }

    fn pop(&mut self) -> Option<Vec<u8>> {
        let (_, frame) = self.frames.pop_first()?;
        self.size_bytes -= frame.count_charged_bytes();
        frame.progress.unsent_bytes.fetch_sub(frame.bytes.len(), Relaxed);
        Some(frame.bytes)
    }

    fn fill_writer(&mut self, writer: &mut FrameWriter) {
        while writer.queued_bytes() < WRITE_SIZE_BYTES
            && let Some(frame) = self.pop()
        {
            writer.queue_frame(frame);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn new_request_overtakes_a_long_one_and_each_stays_in_order() {
        let build_message = |id| ServerMessage::Partial(RequestId(id), Response::Done);
        let (long, short) = (Arc::<Progress>::default(), Arc::<Progress>::default());
        let mut queue = SendQueue::default();
        for (label, progress) in [(0, &long), (1, &long), (2, &long), (3, &short), (4, &short)] {
            queue.push(QueuedFrame::new(&build_message(label), progress.clone())).unwrap();
        }
        let actual: Vec<_> = std::iter::from_fn(|| queue.pop()).collect();
        assert_eq!(actual, [0, 3, 1, 4, 2].map(|label| encode_frame(&build_message(label))));
        assert_eq!((queue.size_bytes, long.unsent_bytes.load(Relaxed)), (0, 0));
    }
}
