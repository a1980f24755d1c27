//! Turns an owner's messages into events for the lane machine, and rejects those out of turn.

use std::mem::take;
use std::time::{Duration, Instant};

use bytes::{Bytes, BytesMut};
use vfq_core::round::Lane;
use vfq_net::frame::FrameError;
use vfq_protocol::OwnerMessage;
use vfq_protocol::limits::{MAX_CLIENT_FRAME_BYTES, MAX_PROOF_BYTES};
use vfq_protocol::proofs::{MissingReason, Outcome, decode_items};

use crate::lanes::ConnectionId;

/// The size of the buffers that small replies share.
const ARENA_BYTES: usize = 256 << 10;
/// A larger reply has a buffer of its own, so that one that is dropped frees its memory.
const MAX_SHARED_REPLY_BYTES: usize = 16 << 10;
/// The least time between two events about one connection's progress in a lane.
const PROGRESS_EVENT_INTERVAL: Duration = Duration::from_millis(100);
/// The most changes of one connection's serving state in a second. No request bounds their events.
const MAX_SERVING_CHANGES: usize = 64;

/// The arguments of a method of [`LaneMachine`](crate::lanes::LaneMachine).
pub enum OwnerEvent {
    Serving(ConnectionId, bool),
    Disconnection(ConnectionId),
    UploadStart { connection: ConnectionId, lane: Lane, size_bytes: usize },
    Progress { connection: ConnectionId, lane: Lane, received_bytes: usize },
    Outcome(ConnectionId, Lane, Result<Bytes, MissingReason>),
}

/// The events that a shard has not yet sent.
#[derive(Default)]
pub struct EventBatch {
    pub events: Vec<OwnerEvent>,
    arena: BytesMut,
}

/// The receiving state of one connection.
pub struct ReplyReader {
    id: ConnectionId,
    is_serving: Option<bool>,
    /// The times of the last second's changes of `is_serving`.
    change_times: Vec<Instant>,
    lanes: [LaneReader; Lane::ALL.len()],
}

#[derive(Default)]
struct LaneReader {
    unanswered_count: usize,
    /// The leading parts of the next batch of outcomes.
    partial_outcomes: Vec<u8>,
    /// When progress was last reported.
    progress_time: Option<Instant>,
}

impl EventBatch {
    fn copy_reply(&mut self, reply: &[u8]) -> Bytes {
        if reply.len() > MAX_SHARED_REPLY_BYTES {
            return Bytes::copy_from_slice(reply);
        }
        if self.arena.capacity() < reply.len() {
            self.arena = BytesMut::with_capacity(ARENA_BYTES);
        }
        self.arena.extend_from_slice(reply);
        self.arena.split().freeze()
    }
}

impl ReplyReader {
    pub fn new(id: ConnectionId) -> Self {
        Self { id, is_serving: None, change_times: Vec::new(), lanes: Default::default() }
    }

    pub fn record_request(&mut self, lane: Lane) {
        self.lanes[lane.index()].unanswered_count += 1;
    }

    /// Records that part of a large message has arrived, behind which replies may wait.
    pub fn record_transfer(&mut self, batch: &mut EventBatch) {
        Lane::ALL.into_iter().for_each(|lane| self.report_progress(lane, batch));
    }

    /// After an error, the connection must be closed.
    pub fn handle_message(
        &mut self,
        message: OwnerMessage,
        batch: &mut EventBatch,
    ) -> Result<(), FrameError> {
        match message {
            OwnerMessage::SetServing(is_serving) => {
                if self.is_serving.replace(is_serving) != Some(is_serving) {
                    self.change_times.retain(|time| time.elapsed() < Duration::from_secs(1));
                    if self.change_times.len() >= MAX_SERVING_CHANGES {
                        return Err(FrameError::ProtocolViolation("SetServing changes too often"));
                    }
                    self.change_times.push(Instant::now());
                    batch.events.push(OwnerEvent::Serving(self.id, is_serving));
                }
            }
            OwnerMessage::LaneProgress(lane) => self.report_progress(lane, batch),
            OwnerMessage::LaneOutcomesPart(lane, part) => {
                let partial_outcomes = &mut self.lanes[lane.index()].partial_outcomes;
                let size_bytes = partial_outcomes.len() + part.len();
                if size_bytes > MAX_CLIENT_FRAME_BYTES {
                    return Err(FrameError::TooLarge {
                        size_bytes,
                        max_bytes: MAX_CLIENT_FRAME_BYTES,
                    });
                }
                // The encoding of `Outcome::Proof` starts with the variant index 0 and the length.
                if partial_outcomes.is_empty()
                    && let Some(Ok((0, size_bytes))) = decode_items::<(u32, usize)>(&part).next()
                {
                    let connection = self.id;
                    batch.events.push(OwnerEvent::UploadStart { connection, lane, size_bytes });
                }
                partial_outcomes.extend_from_slice(&part);
                self.record_transfer(batch);
            }
            OwnerMessage::LaneOutcomes(lane, outcomes) => {
                self.handle_outcomes(lane, &outcomes, batch)?
            }
        }
        Ok(())
    }

    fn handle_outcomes(
        &mut self,
        lane: Lane,
        outcomes: &[u8],
        batch: &mut EventBatch,
    ) -> Result<(), FrameError> {
        if outcomes.is_empty() {
            return Err(FrameError::ProtocolViolation("the batch of outcomes is empty"));
        }
        let reader = &mut self.lanes[lane.index()];
        let mut assembled = take(&mut reader.partial_outcomes);
        let outcomes = if assembled.is_empty() {
            outcomes
        } else {
            assembled.extend_from_slice(outcomes);
            &assembled
        };
        reader.progress_time = None;
        for outcome in decode_items(outcomes) {
            let outcome = match outcome? {
                Outcome::Proof(reply) if reply.len() > MAX_PROOF_BYTES => {
                    Err(MissingReason::TooLarge)
                }
                Outcome::Proof(reply) => Ok(batch.copy_reply(reply)),
                Outcome::Missing(reason) => Err(reason),
            };
            reader.unanswered_count = (reader.unanswered_count.checked_sub(1))
                .ok_or(FrameError::ProtocolViolation("the outcome answers no request"))?;
            batch.events.push(OwnerEvent::Outcome(self.id, lane, outcome));
        }
        Ok(())
    }

    fn report_progress(&mut self, lane: Lane, batch: &mut EventBatch) {
        let reader = &mut self.lanes[lane.index()];
        if reader.unanswered_count > 0
            && reader.progress_time.is_none_or(|time| time.elapsed() >= PROGRESS_EVENT_INTERVAL)
        {
            reader.progress_time = Some(Instant::now());
            let received_bytes = reader.partial_outcomes.len();
            batch.events.push(OwnerEvent::Progress { connection: self.id, lane, received_bytes });
        }
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::ids::OwnerId;

    use super::*;

    #[test]
    fn owner_that_toggles_its_serving_state_is_disconnected() {
        let mut reader = ReplyReader::new(ConnectionId { owner: OwnerId(0), serial_number: 0 });
        let mut batch = EventBatch::default();
        let result = (0..100_000).try_for_each(|index| {
            reader.handle_message(OwnerMessage::SetServing(index % 2 == 0), &mut batch)
        });
        assert!(result.is_err() && batch.events.len() >= MAX_SERVING_CHANGES);
    }
}
