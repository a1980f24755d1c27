//! Sends the updates of one subscription as fast as its analyst reads them.
//!
//! A waiting update shares its blocks with the retained round. Requests take turns, so a large
//! result delays a small one by one update at most.

use std::collections::VecDeque;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use tokio::sync::mpsc;
use tokio::time::{Instant, sleep};
use vfq_core::encoding::count_encoded_bytes;
use vfq_core::hash::Hash;
use vfq_core::ids::MemberId;
use vfq_core::round::SubscriptionId;
use vfq_net::Responder;
use vfq_protocol::rounds::{BlocksSize, LARGE_BLOCKS_BYTES, LaneEvent, LaneUpdate};
use vfq_protocol::{RequestError, Response};

use crate::backend::Backend;
use crate::limits::{
    MAX_BACKLOG_BYTES, MAX_REPLAYED_REQUESTS, MAX_UPDATE_DELAY, SUBSCRIPTION_WINDOW_BYTES,
};

/// The interval at which a full window is checked again. One window in this time is 1 Gbit/s.
const WINDOW_POLL_INTERVAL: Duration = Duration::from_millis(2);

/// The updates that wait for the window.
struct Backlog<'a> {
    /// The updates of each request in order, with their arrival times and sizes.
    queues: VecDeque<VecDeque<(LaneUpdate, Instant, usize)>>,
    size_bytes: usize,
    /// The size of all subscriptions' backlogs.
    total_bytes: &'a AtomicUsize,
}

/// Serves the subscription `id` of `analyst`, and returns the reason that it has ended.
pub async fn serve_subscription(
    backend: &Backend,
    (analyst, id): (MemberId, SubscriptionId),
    replayed_requests: Vec<Hash>,
    responder: &Responder,
) -> RequestError {
    if replayed_requests.len() > MAX_REPLAYED_REQUESTS {
        let count = replayed_requests.len();
        return RequestError::Invalid(format!(
            "{count} replayed_requests exceed {MAX_REPLAYED_REQUESTS}"
        ));
    }
    let (sender, mut updates) = mpsc::unbounded_channel();
    // One call does both, so that no update is lost or repeated between them.
    let registration = backend.lanes.call_driver(move |driver| {
        if driver.subscriptions.len() == driver.subscriptions.capacity() {
            driver.subscriptions.retain(|_, sender| !sender.is_closed());
        }
        driver.subscriptions.insert((analyst, id), sender);
        for request in &replayed_requests {
            driver.machine.handle_replay(driver.now, analyst, id, request);
        }
        Ok(())
    });
    if let Err(error) = registration.await {
        return error;
    }
    responder.send(Response::Done);
    let (mut backlog, mut last_blocks_bytes) = (Backlog::new(&backend.lanes.backlog_bytes), 0);
    loop {
        tokio::select! {
            update = updates.recv() => match update {
                Some(update) => backlog.push_update(update, Instant::now()),
                None => return RequestError::Unavailable("another request has replaced the subscription".into()),
            },
            () = async { sleep(WINDOW_POLL_INTERVAL).await }, if !backlog.queues.is_empty() => {}
        }
        // The log proof of blocks must not wait for them, since at a pin they can take any time.
        while let unsent_bytes = responder.unsent_bytes()
            && unsent_bytes < 2 * SUBSCRIPTION_WINDOW_BYTES + last_blocks_bytes
            && let Some((update, size_bytes)) =
                backlog.pop_update(unsent_bytes < SUBSCRIPTION_WINDOW_BYTES)
        {
            if let LaneEvent::Blocks(_) = update.event {
                last_blocks_bytes = size_bytes;
            }
            for response in
                announce_blocks(&update, size_bytes).into_iter().chain([Response::Lane(update)])
            {
                match backend.apply_fault_hook(response) {
                    Response::Done => {}
                    response => responder.send(response),
                }
            }
        }
        if backlog.is_over_limit(Instant::now()) {
            return RequestError::Overloaded(format!(
                "the subscriber has not read {} bytes of results in time",
                backlog.size_bytes
            ));
        }
    }
}

/// Returns the response that precedes large blocks, from which a client predicts its results' size.
fn announce_blocks(update: &LaneUpdate, size_bytes: usize) -> Option<Response> {
    let &LaneUpdate { request, lane, event: LaneEvent::Blocks(ref blocks) } = update else {
        return None;
    };
    (size_bytes >= LARGE_BLOCKS_BYTES).then(|| Response::NextBlocks {
        request,
        lane,
        size: BlocksSize::new(blocks, size_bytes),
    })
}

impl<'a> Backlog<'a> {
    fn new(total_bytes: &'a AtomicUsize) -> Self {
        Self { queues: VecDeque::new(), size_bytes: 0, total_bytes }
    }

    fn push_update(&mut self, update: LaneUpdate, now: Instant) {
        let size_bytes = size_of::<LaneUpdate>() + count_encoded_bytes(&update);
        self.size_bytes += size_bytes;
        self.total_bytes.fetch_add(size_bytes, Relaxed);
        match self.queues.iter_mut().find(|queue| queue[0].0.request == update.request) {
            Some(queue) => queue.push_back((update, now, size_bytes)),
            None => self.queues.push_back([(update, now, size_bytes)].into()),
        }
    }

    /// Returns the next update of the first request. Without `allows_blocks`, it skips the requests
    /// whose next update has blocks.
    fn pop_update(&mut self, allows_blocks: bool) -> Option<(LaneUpdate, usize)> {
        let index = self
            .queues
            .iter()
            .position(|queue| allows_blocks || !matches!(queue[0].0.event, LaneEvent::Blocks(_)))?;
        let mut queue = self.queues.remove(index)?;
        let (update, _, size_bytes) = queue.pop_front()?;
        self.queues.extend((!queue.is_empty()).then_some(queue));
        self.size_bytes -= size_bytes;
        self.total_bytes.fetch_sub(size_bytes, Relaxed);
        Some((update, size_bytes))
    }

    fn is_over_limit(&self, now: Instant) -> bool {
        self.queues.iter().any(|queue| now > queue[0].1 + MAX_UPDATE_DELAY)
            || (self.size_bytes > MAX_BACKLOG_BYTES / 64
                && self.total_bytes.load(Relaxed) > MAX_BACKLOG_BYTES)
    }
}

impl Drop for Backlog<'_> {
    fn drop(&mut self) {
        self.total_bytes.fetch_sub(self.size_bytes, Relaxed);
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::round::{Lane, LaneId, RoundId};
    use vfq_protocol::rounds::LaneStatus;

    use super::*;

    fn build_update(request: u8, round: u64) -> LaneUpdate {
        let lane = LaneId { round: RoundId(round), lane: Lane::Fast };
        LaneUpdate {
            request: Hash([request; 32]),
            lane,
            event: LaneEvent::Status(LaneStatus::default()),
        }
    }

    #[test]
    fn requests_take_turns_and_each_stays_in_order() {
        let total_bytes = AtomicUsize::new(0);
        let mut backlog = Backlog::new(&total_bytes);
        for (index, request) in (0..).zip([1, 1, 1, 2, 2]) {
            backlog.push_update(build_update(request, index), Instant::now());
        }
        let order =
            std::iter::from_fn(|| backlog.pop_update(true)).map(|(update, _)| update.lane.round.0);
        assert_eq!(Vec::from_iter(order), [0, 3, 1, 4, 2]);
        assert_eq!(total_bytes.load(Relaxed), 0);
    }

    #[test]
    fn slow_subscriber_reaches_a_limit_and_releases_its_share() {
        let (total_bytes, now) = (AtomicUsize::new(MAX_BACKLOG_BYTES), Instant::now());
        let mut backlog = Backlog::new(&total_bytes);
        backlog.push_update(build_update(1, 0), now);
        assert!(!backlog.is_over_limit(now + MAX_UPDATE_DELAY));
        assert!(backlog.is_over_limit(now + MAX_UPDATE_DELAY * 2));
        while backlog.size_bytes <= MAX_BACKLOG_BYTES / 64 {
            backlog.push_update(build_update(1, 0), now);
        }
        assert!(backlog.is_over_limit(now));
        drop(backlog);
        assert_eq!(total_bytes.load(Relaxed), MAX_BACKLOG_BYTES);
    }
}
