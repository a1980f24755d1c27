//! Bounds the analysts' requests that are in flight to the leader.
//!
//! Entries share a connection with those requests. If the leader cannot even refuse requests as fast
//! as they arrive, its unbounded backlog would stop every lane. So the backlog stays here.
//! While the leader's queue is full, requests are also refused here, which costs the leader nothing.

use std::pin::pin;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Semaphore;
use tokio::time::{Instant, timeout};
use vfq_protocol::RequestError;
use vfq_protocol::rounds::Admission;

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
/// The time for which a full queue at the leader is assumed to stay full: the shortest round.
const FULL_QUEUE_TIME: Duration = Duration::from_millis(25);

/// The leader's answer, or `None` if the request was omitted.
type Outcome = Result<Option<Admission>, RequestError>;

/// Why a request is submitted.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    /// The leader may not have it.
    First,
    /// A leader has admitted it, so only a leader may refuse it.
    Repeat,
    /// Another coordinator submits it too. It is omitted while the window is busy or the leader
    /// refuses requests.
    Backup,
}

pub struct SubmissionWindow {
    size: usize,
    permits: Semaphore,
    times: Mutex<Times>,
}

#[derive(Default)]
struct Times {
    last_response: Option<Instant>,
    last_full_queue: Option<Instant>,
    first_long_wait: Option<Instant>,
    last_long_wait: Option<Instant>,
}

impl Default for SubmissionWindow {
    fn default() -> Self {
        Self::new(NETWORK_WINDOW)
    }
}

impl SubmissionWindow {
    fn new(size: usize) -> Self {
        Self { size, permits: Semaphore::new(size), times: Mutex::default() }
    }

    /// Returns a window that leaves half of the coordinator's to the other analysts.
    pub fn for_analyst() -> Self {
        Self::new(NETWORK_WINDOW / 2)
    }

    /// Runs `call` within the share of one of `coordinator_count` coordinators.
    pub async fn run_call(
        &self,
        coordinator_count: usize,
        purpose: Purpose,
        call: impl Future<Output = Outcome>,
    ) -> Outcome {
        let full_time = self.times.lock().last_full_queue;
        match purpose {
            Purpose::First if full_time.is_some_and(|time| time.elapsed() < FULL_QUEUE_TIME) => {
                return Err(Admission::build_full_queue_error());
            }
            Purpose::Backup
                if is_recent(full_time) || self.permits.available_permits() < self.size / 2 =>
            {
                return Ok(None);
            }
            _ => {}
        }
        let weight = coordinator_count.clamp(1, NETWORK_WINDOW / MIN_WINDOW);
        let mut acquisition = pin!(self.permits.acquire_many(weight as u32));
        let _permits = loop {
            match timeout(QUEUE_TIMEOUT, &mut acquisition).await {
                Ok(permits) => break permits,
                Err(_) if purpose == Purpose::Repeat => {}
                Err(_) => self.record_long_wait()?,
            }
        };
        let outcome = call.await;
        let (mut times, now) = (self.times.lock(), Some(Instant::now()));
        match outcome {
            Err(RequestError::Unavailable(_)) | Ok(None) => {}
            Ok(Some(Admission::QueueFull)) => {
                (times.last_response, times.last_full_queue) = (now, now);
                return Err(Admission::build_full_queue_error());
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
                Ok(Some(Admission::Queued(Duration::ZERO)))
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

    /// Returns whether a request with `purpose` reaches a leader that gives `outcome`.
    async fn reaches_leader(window: &SubmissionWindow, purpose: Purpose, outcome: Outcome) -> bool {
        let is_called = Cell::new(false);
        let call = async {
            is_called.set(true);
            outcome
        };
        let _ = window.run_call(2, purpose, call).await;
        is_called.get()
    }

    #[tokio::test(start_paused = true)]
    async fn full_queue_spares_the_leader_new_requests_and_backups_but_no_repeat() {
        let window = SubmissionWindow::default();
        assert!(reaches_leader(&window, Purpose::Backup, Ok(Some(Admission::QueueFull))).await);
        for (delay, expected) in [
            (Duration::ZERO, [false, true, false]),
            (FULL_QUEUE_TIME, [true, true, false]),
            (MAX_GAP, [true; 3]),
        ] {
            sleep(delay).await;
            let calls = [Purpose::First, Purpose::Repeat, Purpose::Backup]
                .map(|purpose| reaches_leader(&window, purpose, Ok(None)));
            assert_eq!(join_all(calls).await, expected);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn refusal_of_one_analyst_affects_no_other_request() {
        let (window, refusal) = (SubmissionWindow::default(), RequestError::Overloaded("".into()));
        for purpose in [Purpose::First, Purpose::First, Purpose::Backup] {
            assert!(reaches_leader(&window, purpose, Err(refusal.clone())).await);
        }
    }

    /// The leader takes 10 ms for each call, and the flood is 25 times what the window passes.
    #[tokio::test(start_paused = true)]
    async fn flood_of_one_analyst_delays_no_other_request() {
        let (window, flood) = (SubmissionWindow::default(), SubmissionWindow::for_analyst());
        let (start, call_time) = (Instant::now(), Duration::from_millis(10));
        let submit_request = async |index: u32| {
            let time = start + Duration::from_micros(100) * index;
            sleep_until(time).await;
            let call = window.run_call(32, Purpose::First, async {
                sleep(call_time).await;
                Ok(Some(Admission::Queued(Duration::ZERO)))
            });
            if index.is_multiple_of(100) {
                assert!(call.await.is_ok() && time.elapsed() <= call_time + call_time / 5);
            } else {
                let _ = flood.run_call(32, Purpose::First, call).await;
            }
        };
        join_all((0..20_000).map(submit_request)).await;
    }
}
