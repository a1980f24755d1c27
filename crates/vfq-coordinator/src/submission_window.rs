//! Bounds the analysts' requests that are in flight to the leader.
//!
//! Entries share a connection with those requests. If the leader cannot even refuse requests as fast
//! as they arrive, its unbounded backlog would stop every lane. So the backlog stays here.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use vfq_protocol::{RequestError, Response};

/// The requests in flight from all coordinators together.
const NETWORK_WINDOW: usize = 256;
/// The least share of one coordinator.
const MIN_WINDOW: usize = 8;
/// The longest wait for the window under overload.
const QUEUE_TIMEOUT: Duration = Duration::from_millis(50);
/// Longer waits are an overload once they have recurred for this time. A burst is served by then.
const OVERLOAD_DELAY: Duration = Duration::from_secs(1);
/// A gap of this length in those waits, or in the leader's responses, restarts that time. So the
/// backlog of an election causes no refusal.
const MAX_GAP: Duration = Duration::from_millis(400);

type Outcome = Result<Response, RequestError>;

/// Why a request is submitted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The leader may not have it.
    First,
    /// The leader has accepted it, and may have failed since. A busy coordinator omits this.
    Repeat,
    /// Another coordinator submits it too. It is also omitted while the leader refuses requests.
    Backup,
}

pub struct SubmissionWindow {
    permits: Semaphore,
    times: Mutex<Times>,
}

#[derive(Default)]
struct Times {
    last_response: Option<Instant>,
    last_refusal: Option<Instant>,
    first_long_wait: Option<Instant>,
    last_long_wait: Option<Instant>,
}

impl Default for SubmissionWindow {
    fn default() -> Self {
        Self { permits: Semaphore::new(NETWORK_WINDOW), times: Mutex::default() }
    }
}

impl SubmissionWindow {
    /// Runs `call` within the share of one of `coordinator_count` coordinators. The result of an
    /// omitted call is [`Response::Done`].
    pub async fn run_call(
        &self,
        coordinator_count: usize,
        purpose: Purpose,
        call: impl Future<Output = Outcome>,
    ) -> Outcome {
        if (purpose != Purpose::First && self.permits.available_permits() < NETWORK_WINDOW / 2)
            || (purpose == Purpose::Backup && is_recent(self.times.lock().last_refusal))
        {
            return Ok(Response::Done);
        }
        let weight = coordinator_count.clamp(1, NETWORK_WINDOW / MIN_WINDOW);
        let mut acquisition = pin!(self.permits.acquire_many(weight as u32));
        let _permits = loop {
            match timeout(QUEUE_TIMEOUT, &mut acquisition).await {
                Ok(permits) => break permits,
                Err(_) => self.record_long_wait()?,
            }
        };
        let outcome = call.await;
        let (mut times, now) = (self.times.lock(), Some(Instant::now()));
        match outcome {
            Err(RequestError::Unavailable(_)) => {}
            Err(RequestError::Overloaded(_)) => {
                (times.last_response, times.last_refusal) = (now, now)
            }
            _ => times.last_response = now,
        }
        outcome
    }

    /// Fails if the leader is overloaded.
    fn record_long_wait(&self) -> Result<(), RequestError> {
        let (mut times, now) = (self.times.lock(), Instant::now());
        if !is_recent(times.last_long_wait.replace(now)) || !is_recent(times.last_response) {
            times.first_long_wait = Some(now);
        }
        if times.first_long_wait.is_some_and(|time| now >= time + OVERLOAD_DELAY) {
            let reason = "requests arrive faster than the registry's leader can check them";
            return Err(RequestError::Overloaded(reason.into()));
        }
        Ok(())
    }
}

fn is_recent(time: Option<Instant>) -> bool {
    time.is_some_and(|time| time.elapsed() < MAX_GAP)
}

#[cfg(test)]
mod tests {
    use std::cell::Cell;

    use futures::future::join_all;
    use tokio::time::{sleep, sleep_until};

    use super::*;

    /// Offers `rate` requests a second for 4 s to a leader that serves 100 a second after `pause_ms`.
    /// Returns whether each was served, and its latency.
    async fn offer_requests(rate: u32, pause_ms: u64) -> Vec<(bool, Duration)> {
        let (window, start) = (SubmissionWindow::default(), Instant::now());
        let idle_time = Cell::new(start + Duration::from_millis(pause_ms));
        let submit_request = async |index: u32| {
            let time = start + Duration::from_secs(1) * index / rate;
            sleep_until(time).await;
            let call = async {
                idle_time.set(idle_time.get().max(Instant::now()) + Duration::from_millis(10));
                sleep_until(idle_time.get()).await;
                Ok(Response::Done)
            };
            (window.run_call(16, Purpose::First, call).await.is_ok(), time.elapsed())
        };
        join_all((0..4 * rate).map(submit_request)).await
    }

    #[tokio::test(start_paused = true)]
    async fn lasting_excess_is_refused_quickly_while_the_leader_stays_busy() {
        let outcomes = offer_requests(500, 0).await.split_off(1_000);
        assert!(outcomes.iter().filter(|outcome| outcome.0).count() >= 195);
        assert!(outcomes.iter().all(|outcome| outcome.1 <= Duration::from_millis(220)));
    }

    #[tokio::test(start_paused = true)]
    async fn backlog_of_an_election_is_not_refused() {
        assert!(offer_requests(25, 2_500).await.iter().all(|outcome| outcome.0));
    }

    #[tokio::test(start_paused = true)]
    async fn backup_is_omitted_while_the_leader_refuses_requests() {
        let (window, call_count) = (SubmissionWindow::default(), Cell::new(0));
        for (delay, expected) in [(Duration::ZERO, 1), (MAX_GAP / 2, 1), (MAX_GAP / 2, 2)] {
            sleep(delay).await;
            let call = async {
                call_count.set(call_count.get() + 1);
                Err(RequestError::Overloaded(String::new()))
            };
            let _ = window.run_call(2, Purpose::Backup, call).await;
            assert_eq!(call_count.get(), expected);
        }
    }
}
