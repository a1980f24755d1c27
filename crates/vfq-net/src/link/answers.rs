//! Answers the batches that a coordinator sends to an owner.

use std::collections::VecDeque;
use std::sync::Arc;

use bytes::Bytes;
use serde::Deserialize;
use tokio::task::JoinHandle;
use tokio::time::timeout;
use vfq_core::round::Lane;

use super::Prover;
use crate::frame::{FrameError, FrameWriter};
use crate::limits::{MAX_PROOF_BYTES, SERVER_IDLE_TIMEOUT};
use crate::proofs::{MissingReason, Outcome, append_item, decode_items};
use crate::protocol::{ClientMessage, OwnerMessage};

/// Outcomes share a frame up to this size, so small proofs do not wait for a large one after them.
const OUTCOME_FRAME_BYTES: usize = 16 << 10;

/// An owner stops proving while more than this waits for the socket.
pub const MAX_UNSENT_OUTCOME_BYTES: usize = 512 << 10;

/// A coordinator stops sending to an owner long before this much waits for evaluation.
const MAX_SLOW_QUEUE_BYTES: usize = 64 << 20;

/// Evaluates the slow lane's requests in order on another thread, so that they delay no others.
#[derive(Default)]
pub struct SlowLane {
    batches: VecDeque<Bytes>,
    /// Yields the outcome of a batch's first request, and the batch's other requests.
    evaluation: Option<JoinHandle<Result<(Bytes, Bytes), FrameError>>>,
}

impl SlowLane {
    pub fn push_batch(&mut self, batch: Bytes) -> Result<(), FrameError> {
        let queued_bytes: usize = self.batches.iter().map(|batch| batch.len().max(4096)).sum();
        if queued_bytes > MAX_SLOW_QUEUE_BYTES {
            return Err(FrameError::ProtocolViolation("too many lane requests are unanswered"));
        }
        self.batches.push_back(batch);
        Ok(())
    }

    pub fn is_idle(&self) -> bool {
        self.batches.is_empty() && self.evaluation.is_none()
    }

    /// Returns the answer to the oldest request. The lane must not be idle. Cancel safe.
    pub async fn answer_next(
        &mut self,
        prover: Option<&Arc<dyn Prover>>,
    ) -> Result<ClientMessage, FrameError> {
        let prover = require_prover(prover)?;
        let evaluation = self.evaluation.get_or_insert_with(|| {
            let (prover, batch) = (prover.clone(), self.batches.pop_front().unwrap_or_default());
            prover.get_slow_lane_runtime().spawn_blocking(move || {
                let (request, remainder) = postcard::take_from_bytes(&batch)
                    .map_err(|error| FrameError::Malformed(error.into()))?;
                let (mut reply, mut outcomes) = (Vec::new(), Vec::new());
                let result = prover.evaluate_lane(&request, &mut reply);
                append_item(&mut outcomes, &build_outcome(result, &reply));
                Ok((outcomes.into(), batch.slice_ref(remainder)))
            })
        });
        let result = evaluation.await;
        self.evaluation = None;
        let (outcomes, remainder) = result.map_err(|error| FrameError::Io(error.into()))??;
        if !remainder.is_empty() {
            self.batches.push_front(remainder);
        }
        Ok(ClientMessage::Owner(OwnerMessage::LaneOutcomes(Lane::Slow, outcomes)))
    }
}

pub fn require_prover(prover: Option<&Arc<dyn Prover>>) -> Result<&Arc<dyn Prover>, FrameError> {
    prover.ok_or(FrameError::ProtocolViolation("the link has no prover"))
}

/// Answers each item of `batch` on this task.
pub async fn answer_batch<'a, T: Deserialize<'a>>(
    batch: &'a [u8],
    writer: &mut FrameWriter,
    build_message: impl Fn(Bytes) -> OwnerMessage,
    answer_item: impl Fn(T, &mut Vec<u8>) -> Result<(), MissingReason>,
) -> Result<(), FrameError> {
    let queue_outcomes = |writer: &mut FrameWriter, outcomes: Vec<u8>| {
        if !outcomes.is_empty() {
            writer.queue_message(&ClientMessage::Owner(build_message(outcomes.into())));
        }
    };
    let [mut proof, mut outcomes] = [(); 2].map(|()| Vec::with_capacity(OUTCOME_FRAME_BYTES));
    for request in decode_items(batch) {
        if writer.queued_bytes() > MAX_UNSENT_OUTCOME_BYTES {
            let flush = timeout(SERVER_IDLE_TIMEOUT, writer.flush());
            flush.await.map_err(|_| FrameError::Unresponsive)??;
        }
        proof.clear();
        let result = answer_item(request?, &mut proof);
        if outcomes.len() + proof.len() > OUTCOME_FRAME_BYTES {
            queue_outcomes(writer, std::mem::take(&mut outcomes));
        }
        append_item(&mut outcomes, &build_outcome(result, &proof));
    }
    queue_outcomes(writer, outcomes);
    Ok(())
}

fn build_outcome(result: Result<(), MissingReason>, proof: &[u8]) -> Outcome<'_> {
    match result {
        Ok(()) if proof.len() <= MAX_PROOF_BYTES => Outcome::Proof(proof),
        Ok(()) => Outcome::Missing(MissingReason::TooLarge),
        Err(reason) => Outcome::Missing(reason),
    }
}
