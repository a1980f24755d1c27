//! The owner's side of a round: queues the lanes that a coordinator sends, and writes their replies.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, Instant};

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, Shared};
use tokio::task::JoinHandle;
use tokio::time::{sleep_until, timeout_at};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::round::Lane;

use super::LaneService;
use super::upload_pacer::UploadPacer;
use crate::frame::{FrameError, FrameWriter};
use vfq_protocol::limits::{LANE_TIMEOUT, LARGE_REPLY_BYTES, MAX_PROOF_BYTES, REPLY_PART_BYTES};
use vfq_protocol::proofs::{MissingReason, Outcome, append_item};
use vfq_protocol::{ClientMessage, OwnerMessage};

/// An owner stops evaluating while more than this waits for the socket.
const MAX_UNSENT_OUTCOME_BYTES: usize = 512 << 10;

/// A coordinator stops sending to an owner long before this much waits for evaluation.
const MAX_QUEUE_BYTES: usize = 64 << 20;

/// Most replies fit in this without a reallocation.
const INITIAL_REPLY_BYTES: usize = 2 << 10;

/// The least time for an evaluation that starts before [`LANE_TIMEOUT`]. Without it, a backlogged
/// owner would start each lane just before its deadline, and finish none.
const MIN_EVALUATION_TIME: Duration = Duration::from_millis(2_500);

/// The age of an evaluation at its first progress report, which must precede the coordinator's
/// notice that the owner is late.
const FIRST_PROGRESS_DELAY: Duration = Duration::from_millis(50);
/// The interval between further progress reports.
const PROGRESS_INTERVAL: Duration = Duration::from_millis(500);

/// The time after which an evaluation of the fast lane leaves the link's task, and restarts on a
/// blocking thread. Only an estimate of its cost puts a scan into that lane. The link sends nothing
/// meanwhile, so this must be less than the silence after which clients exclude an owner.
const INLINE_TIMEOUT: Duration = Duration::from_millis(100);

/// Evaluates the requests of one lane in order, and abandons those that wait for [`LANE_TIMEOUT`].
pub struct LaneQueue {
    lane: Lane,
    /// Each batch with its deadline.
    batches: VecDeque<(Bytes, Instant)>,
    /// The evaluation of the first request of the first batch, and its next progress report's time.
    evaluation: Option<(JoinHandle<Result<LaneAnswer, FrameError>>, Instant)>,
    /// The remainder of a reply whose first parts have been sent.
    unsent_outcome: Bytes,
    /// Has a value while that reply is a large one.
    pacer: Option<UploadPacer>,
    /// When the next progress report of a paused upload is due.
    pause_end: Option<Instant>,
    /// The [`LaneService::wait_before_reply`] that precedes the first part. `Shared` makes it `Sync`.
    reply_wait: Option<Shared<BoxFuture<'static, ()>>>,
}

/// The answer to the first request of a batch.
struct LaneAnswer {
    outcome: Bytes,
    pacer: Option<UploadPacer>,
    is_timed_out: bool,
    remaining_requests: Bytes,
}

impl LaneQueue {
    pub fn new(lane: Lane) -> Self {
        Self {
            lane,
            batches: VecDeque::new(),
            evaluation: None,
            unsent_outcome: Bytes::new(),
            pacer: None,
            pause_end: None,
            reply_wait: None,
        }
    }

    pub fn push_batch(&mut self, batch: Bytes) -> Result<(), FrameError> {
        let sizes = self.batches.iter().map(|(batch, _)| batch.len().max(4096));
        if sizes.sum::<usize>() > MAX_QUEUE_BYTES {
            return Err(FrameError::ProtocolViolation("too many requests are unanswered"));
        }
        self.batches.push_back((batch, Instant::now() + LANE_TIMEOUT));
        Ok(())
    }

    /// Returns whether [`Self::answer_next`] has a message for `writer`. A further part of a reply
    /// waits until `writer` is empty, so that other messages wait behind one part at most.
    pub fn is_ready(&self, writer: &FrameWriter) -> bool {
        if self.unsent_outcome.is_empty() {
            !self.batches.is_empty() && writer.queued_bytes() <= MAX_UNSENT_OUTCOME_BYTES
        } else {
            !writer.needs_flush()
        }
    }

    /// Returns a progress report or the next part of the answer to the oldest request. The lane must
    /// be ready. Cancel safe.
    pub async fn answer_next(
        &mut self,
        service: Option<&Arc<dyn LaneService>>,
    ) -> Result<ClientMessage, FrameError> {
        if self.unsent_outcome.is_empty() {
            let service =
                service.ok_or(FrameError::ProtocolViolation("the link has no service"))?.clone();
            let Some(answer) = self.evaluate_next(&service).await? else {
                return Ok(ClientMessage::Owner(OwnerMessage::LaneProgress(self.lane)));
            };
            (self.batches[0].0, self.unsent_outcome) = (answer.remaining_requests, answer.outcome);
            self.pacer = answer.pacer;
            self.batches.pop_front_if(|(batch, _)| batch.is_empty());
            self.reply_wait =
                Some(async move { service.wait_before_reply().await }.boxed().shared());
            // On a slow link, the first part alone takes longer than the grace period.
            if self.unsent_outcome.len() > REPLY_PART_BYTES {
                return Ok(ClientMessage::Owner(OwnerMessage::LaneProgress(self.lane)));
            }
        }
        if let Some(reply_wait) = &mut self.reply_wait {
            reply_wait.await;
            self.reply_wait = None;
        }
        if self.pause_end.is_none() {
            self.pause_end =
                self.pacer.as_mut().and_then(|pacer| pacer.admit_part(Instant::now()).err());
        }
        if let Some(time) = self.pause_end {
            sleep_until(time.into()).await;
            self.pause_end = None;
            return Ok(ClientMessage::Owner(OwnerMessage::LaneProgress(self.lane)));
        }
        Ok(ClientMessage::Owner(if self.unsent_outcome.len() > REPLY_PART_BYTES {
            OwnerMessage::LaneOutcomesPart(
                self.lane,
                self.unsent_outcome.split_to(REPLY_PART_BYTES),
            )
        } else {
            self.pacer = None;
            OwnerMessage::LaneOutcomes(self.lane, std::mem::take(&mut self.unsent_outcome))
        }))
    }

    /// Returns `None` when a progress report is due.
    async fn evaluate_next(
        &mut self,
        service: &Arc<dyn LaneService>,
    ) -> Result<Option<LaneAnswer>, FrameError> {
        if self.evaluation.is_none() {
            service.wait_before_request().await;
        }
        let ((batch, deadline), start_time) = (self.batches[0].clone(), Instant::now());
        let deadline = match start_time < deadline {
            true => deadline.max(start_time + MIN_EVALUATION_TIME),
            false => deadline,
        };
        if self.lane == Lane::Fast && self.evaluation.is_none() {
            let inline_deadline = deadline.min(start_time + INLINE_TIMEOUT);
            let answer = answer_first_request(&**service, &batch, inline_deadline)?;
            if !answer.is_timed_out {
                return Ok(Some(answer));
            }
        }
        let (evaluation, progress_time) = self.evaluation.get_or_insert_with(|| {
            let (runtime, service) = (service.get_slow_lane_runtime(), service.clone());
            let evaluate = move || answer_first_request(&*service, &batch, deadline);
            (runtime.spawn_blocking(evaluate), start_time + FIRST_PROGRESS_DELAY)
        });
        let Ok(result) = timeout_at((*progress_time).into(), evaluation).await else {
            *progress_time = Instant::now() + PROGRESS_INTERVAL;
            return Ok(None);
        };
        self.evaluation = None;
        result.map_err(|error| FrameError::Io(error.into()))?.map(Some)
    }
}

fn answer_first_request(
    service: &dyn LaneService,
    batch: &Bytes,
    deadline: Instant,
) -> Result<LaneAnswer, FrameError> {
    let (request, remainder) =
        postcard::take_from_bytes(batch).map_err(|error| FrameError::Malformed(error.into()))?;
    // Each link has its own service.
    let link_id = std::ptr::from_ref(service).addr();
    let (encoded_request, mut pacer) = (&batch[..batch.len() - remainder.len()], None);
    let check_repetition = |is_large| match service.get_large_replies() {
        Some(replies)
            if replies.defer_request(link_id, encoded_request, is_large, Instant::now()) =>
        {
            Err(MissingReason::SentElsewhere)
        }
        _ => Ok(()),
    };
    let mut reply = Vec::with_capacity(INITIAL_REPLY_BYTES);
    let mut result = check_repetition(false)
        .and_then(|()| service.evaluate_lane(&request, deadline, &mut reply));
    if result.is_ok() && (LARGE_REPLY_BYTES..=MAX_PROOF_BYTES).contains(&reply.len()) {
        result = check_repetition(true);
        let replies = service.get_large_replies().filter(|_| result.is_ok());
        pacer = replies.and_then(|replies| replies.start_upload(encoded_request, Instant::now()));
    }
    let mut outcome = Vec::with_capacity(count_encoded_bytes(&build_outcome(result, &reply)));
    append_item(&mut outcome, &build_outcome(result, &reply));
    Ok(LaneAnswer {
        outcome: outcome.into(),
        pacer,
        is_timed_out: result == Err(MissingReason::Stalled),
        remaining_requests: batch.slice_ref(remainder),
    })
}

fn build_outcome(result: Result<(), MissingReason>, proof: &[u8]) -> Outcome<'_> {
    match result {
        Ok(()) if proof.len() <= MAX_PROOF_BYTES => Outcome::Proof(proof),
        Ok(()) => Outcome::Missing(MissingReason::TooLarge),
        Err(reason) => Outcome::Missing(reason),
    }
}
