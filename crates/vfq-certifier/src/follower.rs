//! Follows one registry node at a time, and appends the verified log to the copy on disk.

use std::sync::Arc;
use std::time::{Duration, Instant};

use tokio::time::{sleep, timeout};
use vfq_core::encoding::encode;
use vfq_core::entry::{Entry, Write};
use vfq_net::{Link, LinkError};
use vfq_protocol::{Request, Response};

use crate::context::Context;
use crate::files::{RecordFile, list_numbers};
use crate::log::{LogError, LogRecord, Replay, read_segment};

/// The silence after which the next node is followed. A registry seals every second.
const FOLLOW_TIMEOUT: Duration = Duration::from_secs(3);
/// The time after which the next node is followed anyway, since this one may delay its feed.
const ROTATION_INTERVAL: Duration = Duration::from_secs(30);
const RETRY_DELAY: Duration = Duration::from_millis(200);

#[derive(Debug, thiserror::Error)]
enum FollowError {
    #[error(transparent)]
    Link(#[from] LinkError),
    #[error(transparent)]
    Log(#[from] LogError),
}

struct Follower {
    context: Arc<Context>,
    replay: Option<Replay>,
    /// The segment that ends at `replay`, unless the next leaves must start another.
    segment: Option<RecordFile>,
}

/// Publishes the registry's checkpoints in `context` until the future is dropped.
pub async fn follow_registry(context: Arc<Context>) {
    let reading = context.clone();
    let replay = tokio::task::spawn_blocking(move || read_latest_state(&reading)).await;
    let mut follower =
        Follower { context: context.clone(), replay: replay.ok().flatten(), segment: None };
    let mut may_resume = true;
    for attempt_number in usize::from(context.key.public_key().0[0]).. {
        let links = context.registry.links();
        let link = &links[attempt_number % links.len()];
        let result = follower.follow_node(link, may_resume).await;
        // The copy may be of a history that a new epoch has abandoned.
        may_resume = !matches!(result, Err(FollowError::Log(_)));
        if let Err(error) = result {
            if !may_resume {
                tracing::warn!(address = link.endpoint().address, %error, "cannot follow the registry node");
            }
            sleep(RETRY_DELAY).await;
        }
    }
}

/// Returns the state at the end of the copy, unless that is damaged.
fn read_latest_state(context: &Context) -> Option<Replay> {
    let mut replay: Option<Replay> = None;
    read_segment(&context.log_directory, list_numbers(&context.log_directory).pop()?, |record| {
        let next = match record {
            LogRecord::Snapshot(snapshot) => Replay::from_snapshot(&context.trust, *snapshot),
            LogRecord::Entries(leaves, signed) => {
                replay.as_ref()?.apply_leaves(&leaves, *signed, |_, _, _| {})
            }
        };
        replay = Some(next.ok()?);
        Some(())
    });
    let replay = replay.filter(|replay| replay.verify_checkpoint(&context.trust).is_ok())?;
    context.registry.accept_key_set(&replay.sealed.state.catalog().key_set().body);
    Some(replay)
}

impl Follower {
    async fn follow_node(&mut self, link: &Link, may_resume: bool) -> Result<(), FollowError> {
        let known_size = self.replay.as_ref().filter(|_| may_resume).map(|it| it.frontier.size());
        let mut responses =
            link.send_request(known_size.map_or(Request::Follow, Request::FollowFrom));
        let start_time = Instant::now();
        while start_time.elapsed() < ROTATION_INTERVAL || link.is_receiving() {
            let response = match timeout(FOLLOW_TIMEOUT, responses.receive_response()).await {
                Ok(response) => response?,
                // A snapshot can take longer to arrive.
                Err(_) if link.is_receiving() && start_time.elapsed() < 10 * ROTATION_INTERVAL => {
                    continue;
                }
                Err(_) => break,
            };
            match (response, &self.replay) {
                (Response::Snapshot { checkpoint, state, frontier }, _) => {
                    let snapshot = (*checkpoint, *state, frontier);
                    self.adopt_snapshot(Replay::from_snapshot(&self.context.trust, snapshot)?)?;
                }
                (Response::Entries { leaves, checkpoint }, Some(previous)) => {
                    let mut attestations = Vec::new();
                    let next =
                        previous.apply_leaves(&leaves, (*checkpoint).clone(), |entry, _, _| {
                            if let Entry::Write(Write::Attest(signed)) = entry {
                                attestations.push(signed.body.clone());
                            }
                        })?;
                    next.verify_checkpoint(&self.context.trust)?;
                    for attestation in attestations {
                        self.context.scopes.record_attestation(attestation, &next.sealed.state);
                    }
                    let get_period = |replay: &Replay| replay.sealed.state.catalog().get_period();
                    self.segment.take_if(|_| get_period(&next) != get_period(previous));
                    self.append_record(&LogRecord::Entries(leaves, checkpoint));
                    self.publish_state(next);
                }
                _ => return Err(LinkError::UnexpectedResponse.into()),
            }
        }
        Ok(())
    }

    fn adopt_snapshot(&mut self, next: Replay) -> Result<(), FollowError> {
        let get_position = |Replay { sealed, frontier }: &Replay| {
            let key_set = &sealed.checkpoint.signed.key_set.body;
            (key_set.epoch.number, key_set.sequence, frontier.size())
        };
        let (known, position) = (self.replay.as_ref().map(get_position), get_position(&next));
        let is_replaced = self.replay.as_ref().is_some_and(|known| {
            !next
                .sealed
                .state
                .catalog()
                .key_set()
                .body
                .continues_steward(&known.sealed.state.catalog().key_set().body)
        });
        if is_replaced || known.is_some_and(|known| position < known) {
            return Err(LogError::Mismatch(next.frontier.size()).into());
        }
        let is_new_epoch = known.is_some_and(|known| known.0 < position.0);
        if is_new_epoch {
            self.context.feed.clear();
            self.context.scopes.retain_periods(|_| false);
            self.context.retry_times.lock().clear();
        }
        for size in list_numbers(&self.context.log_directory) {
            if is_new_epoch || size > next.frontier.size() {
                let _ = std::fs::remove_file(self.context.log_directory.join(size.to_string()));
            }
        }
        self.segment = None;
        self.publish_state(next);
        Ok(())
    }

    /// Stores the record that follows `self.replay`. After an error, peers fill the gap.
    fn append_record(&mut self, record: &LogRecord) {
        let Some(previous) = &self.replay else { return };
        let segment = self.segment.get_or_insert_with(|| {
            let path = self.context.log_directory.join(previous.frontier.size().to_string());
            let mut segment = RecordFile::create(path);
            segment.push_record(&encode(&previous.to_snapshot()));
            segment
        });
        segment.push_record(&encode(record));
        if let Err(error) = segment.flush_records(0) {
            tracing::warn!(%error, "cannot store the log");
            self.segment = None;
        }
    }

    fn publish_state(&mut self, replay: Replay) {
        let (context, state) = (&self.context, &replay.sealed.state);
        context.registry.accept_key_set(&state.catalog().key_set().body);
        context.feed.reject_closed_periods(state, Instant::now());
        *context.updated_at.lock() = Instant::now();
        context.latest.send_replace(Some(Arc::new(replay.sealed.clone())));
        self.replay = Some(replay);
    }
}
