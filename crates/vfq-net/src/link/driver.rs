//! The task behind a link: connects, detects a dead peer, and routes messages.

use std::convert::Infallible;
use std::pin::pin;
use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use rustc_hash::FxHashMap;
use tokio::sync::{OwnedSemaphorePermit, mpsc, watch};
use tokio::time::{Instant, sleep, timeout};
use vfq_core::encoding::{count_encoded_bytes, decode};
use vfq_core::keys::{PublicKey, SecretKey};
use vfq_core::round::Lane;

use vfq_protocol::limits::{
    BUSY_PING_INTERVAL, CONNECT_TIMEOUT, HANDSHAKE_TIMEOUT, IDLE_PING_INTERVAL, MAX_PROOF_BYTES,
    MAX_RECONNECT_DELAY, MAX_SERVER_FRAME_BYTES, MIN_RECONNECT_DELAY, PING_TIMEOUT,
};
use vfq_protocol::{ClientMessage, OwnerMessage, Request, RequestId, ServerMessage};

use super::answers::LaneQueue;
use super::stream::{Command, ResponseSink};
use super::{LinkError, LinkOptions, LinkStatus, ReceiveProgress};
use crate::connection::{ConnectError, Connection, Endpoint, connect_to_any_key};
use crate::frame::{FrameError, FrameWriter};
use crate::request_parts::{UPLOAD_PART_BYTES, UploadQueue};

/// A frame that arrives within this time does not count as a slow transfer.
const MIN_TRANSFER_TIME: Duration = Duration::from_millis(10);

pub struct Driver {
    pub status: watch::Sender<LinkStatus>,
    pub state_changes: watch::Sender<u64>,
    pub additional_keys: watch::Sender<Vec<PublicKey>>,
    pub is_receiving: watch::Sender<bool>,
    pub transfer_time: watch::Sender<Option<Instant>>,
    pub receive_progress: Arc<Mutex<ReceiveProgress>>,
    endpoint: Endpoint,
    options: LinkOptions,
    commands: mpsc::UnboundedReceiver<Command>,
    open_requests: FxHashMap<RequestId, (ResponseSink, OwnedSemaphorePermit)>,
    /// A request that is always open, and therefore does not make the link busy.
    subscription: Option<RequestId>,
    is_serving: Option<bool>,
    fast_lane: LaneQueue,
    slow_lane: LaneQueue,
    /// The large reports of row proofs, between whose parts other messages pass.
    uploads: UploadQueue,
}

impl Driver {
    pub fn new(
        endpoint: Endpoint,
        options: LinkOptions,
        commands: mpsc::UnboundedReceiver<Command>,
    ) -> Self {
        Self {
            status: watch::Sender::new(LinkStatus::Connecting),
            state_changes: watch::Sender::new(0),
            additional_keys: watch::Sender::default(),
            is_receiving: watch::Sender::default(),
            transfer_time: watch::Sender::default(),
            receive_progress: Arc::default(),
            endpoint,
            options,
            commands,
            open_requests: FxHashMap::default(),
            subscription: None,
            is_serving: None,
            fast_lane: LaneQueue::new(Lane::Fast),
            slow_lane: LaneQueue::new(Lane::Slow),
            uploads: UploadQueue::default(),
        }
    }

    /// Maintains the connection, except while `is_stalled` is true.
    pub async fn run(mut self, key: SecretKey, mut is_stalled: watch::Receiver<bool>) {
        let mut connection_loop = pin!(self.maintain_connection(&key));
        while is_stalled.wait_for(|is_stalled| !is_stalled).await.is_ok() {
            tokio::select! {
                biased;
                result = is_stalled.changed() => if result.is_err() { return },
                () = &mut connection_loop => return,
            }
        }
    }

    async fn maintain_connection(&mut self, key: &SecretKey) {
        let mut reconnect_delay = MIN_RECONNECT_DELAY;
        loop {
            let error = match self.connect(key).await {
                Ok(connection) => {
                    let start_time = Instant::now();
                    let Err(error) = self.run_connection(connection).await;
                    self.uploads = UploadQueue::default();
                    [self.fast_lane, self.slow_lane] = Lane::ALL.map(LaneQueue::new);
                    self.is_receiving.send_replace(false);
                    self.receive_progress.lock().has_partial_frame = false;
                    if start_time.elapsed() > MAX_RECONNECT_DELAY {
                        reconnect_delay = MIN_RECONNECT_DELAY;
                    }
                    self.build_disconnection_error(error)
                }
                Err(ConnectError::Refused(refusal)) => LinkError::Refused(refusal),
                Err(ConnectError::Io(error)) => self.build_disconnection_error(error),
            };
            tracing::debug!(address = self.endpoint.address, %error, "link is down");
            self.status.send_replace(LinkStatus::Disconnected(error.clone()));
            for (_, (sink, _)) in self.open_requests.drain() {
                sink.finish(Err(error.clone()), 0);
            }
            let jittered_delay = reconnect_delay.mul_f64(rand::random_range(0.25..1.0));
            self.fail_requests_during(sleep(jittered_delay), &error).await;
            reconnect_delay = (reconnect_delay * 2).min(MAX_RECONNECT_DELAY);
        }
    }

    async fn connect(&mut self, key: &SecretKey) -> Result<Connection, ConnectError> {
        let Endpoint { address, public_key } = self.endpoint.clone();
        let server_keys = [&[public_key], &self.additional_keys.borrow()[..]].concat();
        let mut attempt = pin!(connect_to_any_key(
            &address,
            Some(server_keys),
            key,
            #[cfg(feature = "simulation")]
            self.options.shape.clone(),
            HANDSHAKE_TIMEOUT
        ));
        let status = self.status.borrow().clone();
        let error = if let LinkStatus::Disconnected(error) = status {
            error
        } else if let Ok(result) = timeout(CONNECT_TIMEOUT, &mut attempt).await {
            return result;
        } else {
            let error = self.build_disconnection_error(FrameError::Unresponsive);
            self.status.send_replace(LinkStatus::Disconnected(error.clone()));
            error
        };
        self.fail_requests_during(attempt, &error).await
    }

    async fn fail_requests_during<F: Future>(&mut self, future: F, error: &LinkError) -> F::Output {
        let mut future = pin!(future);
        loop {
            tokio::select! {
                biased;
                output = &mut future => return output,
                Some(command) = self.commands.recv() => match command {
                    Command::Start(_, _, sink, _) => sink.finish(Err(error.clone()), 0),
                    Command::Cancel(_) => {}
                    Command::SetServing(is_serving) => self.is_serving = Some(is_serving),
                },
            }
        }
    }

    async fn run_connection(&mut self, connection: Connection) -> Result<Infallible, FrameError> {
        if self.options.service.is_some() {
            connection.stream.get_ref().0.limit_kernel_queue(UPLOAD_PART_BYTES as u32)?;
        }
        let (mut reader, mut writer) = connection.into_split();
        let service = self.options.service.clone();
        let mut readiness = pin!(
            async move {
                if let Some(service) = service {
                    service.wait_before_serving().await;
                }
            }
            .fuse()
        );
        self.status.send_replace(LinkStatus::Connected);
        self.state_changes.send_replace(u64::MAX);
        let mut heartbeat = Heartbeat::default();
        let mut frame_start_time = None;
        let mut complete_bytes = self.receive_progress.lock().received_bytes;
        let mut timer = pin!(sleep(BUSY_PING_INTERVAL));
        loop {
            // Leaving commands queued keeps their slots, which refuses further requests.
            let accepts_commands = writer.queued_bytes() < MAX_PROOF_BYTES;
            let [evaluates_fast_lane, evaluates_slow_lane] =
                [&self.fast_lane, &self.slow_lane].map(|lane| lane.is_ready(&writer));
            let can_upload = !self.uploads.is_empty() && !writer.needs_flush();
            tokio::select! {
                biased;
                () = &mut readiness => if let Some(is_serving) = self.is_serving.take() {
                    self.handle_command(Command::SetServing(is_serving), &mut writer);
                },
                Some(command) = self.commands.recv(), if accepts_commands => {
                    self.handle_command(command, &mut writer);
                }
                result = writer.flush(), if writer.needs_flush() => {
                    result?;
                    heartbeat.send_silence = Duration::ZERO;
                }
                () = &mut timer => {
                    let has_received = reader.take_progress();
                    self.is_receiving.send_replace(has_received && reader.has_partial_frame());
                    let is_busy = self.open_requests.keys().any(|&id| Some(id) != self.subscription);
                    if heartbeat.advance(has_received, is_busy)? {
                        writer.queue_message(&ClientMessage::Ping);
                    }
                    timer.as_mut().reset(Instant::now() + BUSY_PING_INTERVAL);
                }
                answer = self.fast_lane.answer_next(self.options.service.as_ref()), if evaluates_fast_lane => {
                    writer.queue_message(&answer?);
                }
                answer = self.slow_lane.answer_next(self.options.service.as_ref()), if evaluates_slow_lane => {
                    writer.queue_message(&answer?);
                }
                () = std::future::ready(()), if can_upload => {}
                frame = reader.read_frame_part(MAX_SERVER_FRAME_BYTES) => {
                    let frame = frame?;
                    complete_bytes += frame.as_ref().map_or(0, |frame| frame.len() as u64);
                    *self.receive_progress.lock() = ReceiveProgress {
                        received_bytes: complete_bytes + reader.count_buffered_bytes() as u64,
                        has_partial_frame: frame.is_none(),
                    };
                    if let Some(frame) = frame {
                        frame_start_time = None;
                        self.handle_frame(&frame, &mut writer)?;
                    } else if frame_start_time.get_or_insert_with(Instant::now).elapsed() >= MIN_TRANSFER_TIME {
                        self.transfer_time.send_replace(Some(Instant::now()));
                    }
                }
            }
            // This follows any branch, so that the parts of a lane's reply cannot starve an upload.
            if can_upload && let Some(part) = self.uploads.pop_part() {
                writer.queue_message(&part);
            }
        }
    }

    fn handle_command(&mut self, command: Command, writer: &mut FrameWriter) {
        match command {
            Command::Start(id, request, sink, slot) => {
                if let Request::SubscribeRowProofs | Request::Subscribe { .. } = *request {
                    self.subscription = Some(id);
                }
                self.open_requests.insert(id, (sink, slot));
                if matches!(*request, Request::ReportRowProofs(_))
                    && count_encoded_bytes(&request) > UPLOAD_PART_BYTES
                {
                    self.uploads.push_request(id, &request);
                } else {
                    writer.queue_message(&ClientMessage::Request(id, *request));
                }
            }
            Command::Cancel(id) => {
                self.uploads.remove_request(id);
                if self.open_requests.remove(&id).is_some() {
                    writer.queue_message(&ClientMessage::Cancel(id));
                }
            }
            Command::SetServing(is_serving) => {
                if self.is_serving.replace(is_serving) != Some(is_serving) {
                    let message = OwnerMessage::SetServing(is_serving);
                    writer.queue_message(&ClientMessage::Owner(message));
                }
            }
        }
    }

    /// Responses to unknown ids are ignored, since they can cross a cancellation.
    fn handle_frame(&mut self, frame: &[u8], writer: &mut FrameWriter) -> Result<(), FrameError> {
        match decode(frame)? {
            ServerMessage::Pong => {}
            ServerMessage::StateChanged(size) => _ = self.state_changes.send_replace(size),
            ServerMessage::Partial(id, response) => {
                if let Some((sink, _)) = self.open_requests.get(&id)
                    && let Err(error) = sink.push(response, frame.len())
                    && let Some((sink, _)) = self.open_requests.remove(&id)
                {
                    sink.finish(Err(error), 0);
                    writer.queue_message(&ClientMessage::Cancel(id));
                }
            }
            ServerMessage::Final(id, result) => {
                if let Some((sink, _)) = self.open_requests.remove(&id) {
                    sink.finish(result.map_err(LinkError::from), frame.len());
                }
            }
            ServerMessage::LaneRequests(Lane::Fast, batch) => self.fast_lane.push_batch(batch)?,
            ServerMessage::LaneRequests(Lane::Slow, batch) => self.slow_lane.push_batch(batch)?,
        }
        Ok(())
    }

    fn build_disconnection_error(&self, reason: impl ToString) -> LinkError {
        let address = self.endpoint.address.clone();
        LinkError::Disconnected { address, reason: reason.to_string() }
    }
}

/// Dead-peer detection. It counts timer periods, not elapsed time, so that a pause of this process
/// is not attributed to the peer.
#[derive(Default)]
struct Heartbeat {
    receive_silence: Duration,
    send_silence: Duration,
    /// The age of the first ping since anything was received.
    ping_age: Option<Duration>,
}

impl Heartbeat {
    /// Accounts for one [`BUSY_PING_INTERVAL`] and returns whether to send a ping.
    fn advance(&mut self, has_received: bool, is_busy: bool) -> Result<bool, FrameError> {
        self.send_silence += BUSY_PING_INTERVAL;
        if has_received {
            (self.receive_silence, self.ping_age) = (Duration::ZERO, None);
            // The server closes a connection that only receives.
            return Ok(self.send_silence >= IDLE_PING_INTERVAL);
        }
        self.receive_silence += BUSY_PING_INTERVAL;
        if let Some(ping_age) = &mut self.ping_age {
            *ping_age += BUSY_PING_INTERVAL;
            return if *ping_age < PING_TIMEOUT {
                Ok(false)
            } else {
                Err(FrameError::Unresponsive)
            };
        }
        let sends_ping = is_busy || self.receive_silence >= IDLE_PING_INTERVAL;
        self.ping_age = sends_ping.then_some(Duration::ZERO);
        Ok(sends_ping)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn list_pings_until_timeout(has_received: bool, is_busy: bool) -> Vec<u8> {
        let mut heartbeat = Heartbeat::default();
        (0..12).map_while(|_| heartbeat.advance(has_received, is_busy).ok().map(u8::from)).collect()
    }

    #[test]
    fn silent_peer_is_pinged_once_and_then_declared_dead() {
        assert_eq!(list_pings_until_timeout(false, true), [1, 0, 0, 0, 0, 0]);
        assert_eq!(list_pings_until_timeout(false, false), [0, 0, 0, 1, 0, 0, 0, 0, 0]);
    }

    #[test]
    fn link_that_only_receives_sends_pings_and_never_times_out() {
        let pings = list_pings_until_timeout(true, true);
        assert_eq!((&pings[..4], pings.len()), (&[0, 0, 0, 1][..], 12));
    }
}
