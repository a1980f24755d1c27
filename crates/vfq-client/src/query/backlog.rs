//! Bounds the queries that wait in one window of a session.
//!
//! A batch of any size may wait, and so may later batches and the queries that replace finished
//! ones. Queries that keep arriving faster than they finish would all reach their timeouts, so they
//! are refused.

use std::collections::{BTreeMap, VecDeque};
use std::pin::pin;
use std::time::Duration;

use futures::FutureExt;
use parking_lot::Mutex;
use tokio::sync::oneshot;
use tokio::time::Instant;

use crate::QueryError;

/// The time in which a batch must start. Under overload, it is also the longest expected wait.
const MAX_DELAY: Duration = Duration::from_secs(3);
/// Later overload refuses no query that has arrived within this time of a batch's start. A longer
/// time would also keep more of the start of a steady overload.
const BURST_DURATION: Duration = Duration::from_millis(500);
/// This many queries may wait, and may join a batch later, before the window counts as overloaded.
const TOLERATED_QUERY_COUNT: usize = 16;
/// Refusals do not begin at a shorter expected wait.
const TOLERATED_WAIT: Duration = Duration::from_secs(5);
/// Growth that follows this much time without a new peak is a new batch.
const MIN_BATCH_INTERVAL: Duration = Duration::from_secs(2);
/// No new batch starts at a longer expected wait, which bounds slow growth. It is half of the
/// default timeout of a query.
const MAX_BATCH_WAIT: Duration = Duration::from_secs(60);

#[derive(Default)]
pub(super) struct Backlog(Mutex<BacklogState>);

#[derive(Default)]
struct BacklogState {
    /// By order of arrival. Dropping a sender refuses its query.
    waiters: BTreeMap<u64, oneshot::Sender<()>>,
    arrival_count: u64,
    /// When a query last found no other waiting, or began a new batch.
    batch_start_time: Option<Instant>,
    /// The most unfinished queries within [`MAX_DELAY`] of `batch_start_time`.
    batch_size: usize,
    /// The last waiter that has arrived within [`BURST_DURATION`] of `batch_start_time`.
    last_burst_id: u64,
    /// The most unfinished queries since the last refusal or empty queue, and when that was reached.
    peak: Option<(usize, Instant)>,
    last_refusal_time: Option<Instant>,
    /// When the waits of the last [`MAX_DELAY`] ended.
    admission_times: VecDeque<Instant>,
}

/// Removes a query from the backlog when it is dropped.
struct Waiter<'a> {
    backlog: &'a Backlog,
    id: u64,
}

impl Backlog {
    /// Waits for `admission` to the window, unless that is overloaded. `query_count` is the number
    /// of the session's unfinished queries, which unlike the waiters cannot grow within a batch.
    pub async fn wait_for_admission<T>(
        &self,
        query_count: usize,
        admission: impl Future<Output = T>,
    ) -> Result<T, QueryError> {
        let mut admission = pin!(admission);
        if let Some(permit) = admission.as_mut().now_or_never() {
            return Ok(permit);
        }
        let (sender, refusal) = oneshot::channel();
        let id = self.0.lock().add_waiter(sender, query_count);
        let _waiter = Waiter { backlog: self, id };
        tokio::select! {
            biased;
            permit = admission => {
                self.0.lock().record_admission();
                Ok(permit)
            }
            _ = refusal => Err(QueryError::Overloaded(
                "the session's queries arrive faster than it can finish them".into(),
            )),
        }
    }
}

impl BacklogState {
    /// Returns the new waiter's identifier. Under overload, it refuses the newest waiters.
    fn add_waiter(&mut self, sender: oneshot::Sender<()>, query_count: usize) -> u64 {
        let now = Instant::now();
        let is_recent = |time: Option<Instant>| time.is_some_and(|time| now < time + MAX_DELAY);
        if self.waiters.is_empty() {
            (self.batch_start_time, self.batch_size, self.peak) = (Some(now), 0, None);
        }
        self.expire_admissions(now);
        if self.peak.is_none_or(|(peak_count, _)| query_count > peak_count) {
            let previous_peak = self.peak.replace((query_count, now));
            if previous_peak.is_some_and(|(_, time)| time + MIN_BATCH_INTERVAL <= now)
                && self.estimate_wait() <= MAX_BATCH_WAIT
            {
                self.batch_start_time = Some(now);
            }
        }
        if is_recent(self.batch_start_time) {
            self.batch_size = self.batch_size.max(query_count);
        }
        self.arrival_count += 1;
        self.waiters.insert(self.arrival_count, sender);
        let is_refusing = is_recent(self.last_refusal_time);
        if !is_refusing && self.batch_start_time.is_some_and(|time| now < time + BURST_DURATION) {
            self.last_burst_id = self.arrival_count;
        }
        let is_growing = query_count > self.batch_size + TOLERATED_QUERY_COUNT
            && self.waiters.len() > TOLERATED_QUERY_COUNT
            && self.estimate_wait() > TOLERATED_WAIT;
        if is_growing || is_refusing {
            while self.waiters.len() > self.admission_times.len().max(1)
                && self.waiters.last_key_value().is_some_and(|(&id, _)| id > self.last_burst_id)
            {
                self.waiters.pop_last();
                (self.last_refusal_time, self.batch_size, self.peak) = (Some(now), 0, None);
            }
        }
        self.arrival_count
    }

    /// Returns the time in which all waiters would be admitted at the recent rate.
    fn estimate_wait(&self) -> Duration {
        MAX_DELAY.mul_f64(self.waiters.len() as f64 / self.admission_times.len().max(1) as f64)
    }

    fn record_admission(&mut self) {
        let now = Instant::now();
        self.expire_admissions(now);
        self.admission_times.push_back(now);
    }

    fn expire_admissions(&mut self, now: Instant) {
        while self.admission_times.pop_front_if(|time| *time + MAX_DELAY < now).is_some() {}
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.backlog.0.lock().waiters.remove(&self.id);
    }
}

#[cfg(test)]
mod tests {
    use std::iter::repeat_n;

    use futures::future::join_all;
    use tokio::sync::Semaphore;
    use tokio::time::sleep;
    use tokio_util::task::TaskTracker;

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// Starts a client at each of `start_times`, which sends `query_count` queries in turn to a window
    /// that serves 10 a second. Returns the number of answers and the longest latency of any query.
    async fn run_clients(
        start_times: impl Iterator<Item = Duration>,
        query_count: usize,
    ) -> (usize, Duration) {
        let (backlog, window, queries) =
            (Backlog::default(), Semaphore::new(5), TaskTracker::new());
        let totals = Mutex::new((0, Duration::ZERO));
        let run_client = async |start_time| {
            sleep(start_time).await;
            for _ in 0..query_count {
                let (_token, start) = (queries.token(), Instant::now());
                let permit = backlog.wait_for_admission(queries.len(), window.acquire()).await;
                if permit.is_ok() {
                    sleep(SECOND / 2).await;
                }
                let (answer_count, max_latency) = &mut *totals.lock();
                *answer_count += usize::from(permit.is_ok());
                *max_latency = start.elapsed().max(*max_latency);
            }
        };
        join_all(start_times.map(run_client)).await;
        totals.into_inner()
    }

    fn list_start_times(rate: u32, seconds: u32) -> impl Iterator<Item = Duration> {
        (0..rate * seconds).map(move |index| SECOND * index / rate)
    }

    #[tokio::test(start_paused = true)]
    async fn excess_load_is_refused_in_time_and_the_capacity_is_used() {
        for rate in [11, 20, 100] {
            let (answer_count, max_latency) = run_clients(list_start_times(rate, 120), 1).await;
            assert!(answer_count >= 1_190, "{answer_count} answers at {rate} a second");
            assert!(max_latency < 7 * SECOND, "{max_latency:?} at {rate} a second");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn batch_with_a_sustainable_load_and_a_pool_of_clients_are_not_refused() {
        let start_times = list_start_times(500, 2).chain(list_start_times(9, 60));
        assert_eq!(run_clients(start_times, 1).await.0, 1_540);
        assert_eq!(run_clients(list_start_times(200, 1), 5).await.0, 1_000);
    }

    /// The overload ends long before the batch, so that only the batch is answered.
    #[tokio::test(start_paused = true)]
    async fn later_overload_refuses_no_query_of_a_batch() {
        let later_times = list_start_times(30, 5).map(|time| time + SECOND);
        let start_times = repeat_n(Duration::ZERO, 200).chain(later_times);
        assert_eq!(run_clients(start_times, 1).await.0, 200);
    }

    #[tokio::test(start_paused = true)]
    async fn later_pools_of_clients_are_not_refused() {
        for (pool_size, interval) in [(32, 4 * SECOND), (100, 5 * SECOND / 2), (100, 20 * SECOND)] {
            let start_times = (0..3).flat_map(|index| repeat_n(interval * index, pool_size));
            assert_eq!(run_clients(start_times, 10).await.0, 30 * pool_size, "{interval:?}");
        }
    }

    #[tokio::test(start_paused = true)]
    async fn slowly_growing_load_is_refused_before_the_default_timeout() {
        let start_times = (0..60_000).map(|index| SECOND * 100 * index / 1_025);
        let (_, max_latency) = run_clients(start_times, 1).await;
        assert!(max_latency < 70 * SECOND, "{max_latency:?}");
    }
}
