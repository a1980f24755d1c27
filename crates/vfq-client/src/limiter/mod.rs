//! Refuses new queries while they arrive faster than the analyst's machine or link can finish them.
//! Coordinators cannot see that queue.
//!
//! There is no limit until fetches are slow and the number of queries keeps growing. So a lone
//! query, a short batch, a fixed pool of workers and the queue after a stall are never refused.

#[cfg(test)]
mod tests;

use std::num::NonZero;
use std::sync::Arc;
use std::time::Duration;

use foldhash::HashMap;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::Instant;
use vfq_core::keys::PublicKey;

use crate::QueryError;

/// The limit is at least this many fetches for each core,
const MIN_FETCHES_PER_CORE: usize = 6;
/// counting at least this many cores.
const MIN_CORE_COUNT: usize = 2;
/// A decision needs the fetches of this much time,
const MIN_PERIOD: Duration = Duration::from_millis(200);
/// and this many of them, unless the queue has grown.
const MIN_SAMPLE_COUNT: usize = 5;
/// Fetches are slow if they exceed the baseline latency by more than this.
const TOLERATED_DELAY: Duration = Duration::from_millis(200);
/// The baseline falls at once, and rises over about this many periods of low concurrency.
const BASELINE_PERIOD_COUNT: u32 = 128;
/// The limit starts when the unfinished queries have grown twice by this factor,
const GROWTH_FACTOR: f64 = 1.25;
/// and the fetches exceed this multiple of the least limit.
const MIN_OVERLOAD_FACTOR: usize = 2;
/// The limit rises by one part in this many for each period whose fetches are not slow.
const INCREASE_DIVISOR: usize = 16;
/// The limit ends after this long without a refusal.
const RECOVERY_TIME: Duration = Duration::from_secs(10);

/// An adaptive limit on the queries that fetch proofs at once. Clones share it, so give one to all
/// sessions of a process.
#[derive(Clone)]
pub struct ConcurrencyLimiter {
    state: Arc<Mutex<State>>,
    refetch_permits: Arc<Semaphore>,
}

/// Counts as one unfinished query until it is dropped.
pub(crate) struct QueryGuard<'a>(&'a ConcurrencyLimiter);

/// Counts as one fetch until it is dropped.
pub(crate) struct FetchGuard<'a> {
    limiter: &'a ConcurrencyLimiter,
    analyst: PublicKey,
    /// `None` once the latency is recorded.
    initial_fetch_count: Option<usize>,
}

struct State {
    min_limit: usize,
    /// Includes the queries that wait for a view or a checkpoint, and so do not fetch.
    query_count: usize,
    fetch_count: usize,
    counts_by_analyst: HashMap<PublicKey, usize>,
    /// The latency without a queue.
    baseline: Option<Duration>,
    period_start: Instant,
    /// The greatest `query_count` of the period.
    peak_count: usize,
    /// The latency of each fetch that ended in the period, and the `fetch_count` at its start.
    samples: Vec<(Duration, usize)>,
    mode: Mode,
}

#[derive(Clone, Copy)]
enum Mode {
    /// `reference_count` is the peak from which growth is measured.
    Unlimited {
        reference_count: usize,
        has_grown: bool,
    },
    Limited {
        limit: usize,
        end_time: Instant,
    },
}

impl Default for ConcurrencyLimiter {
    fn default() -> Self {
        let core_count = std::thread::available_parallelism().map_or(1, NonZero::get);
        Self::new(MIN_FETCHES_PER_CORE * core_count.max(MIN_CORE_COUNT))
    }
}

impl ConcurrencyLimiter {
    fn new(min_limit: usize) -> Self {
        let state = Arc::new(Mutex::new(State {
            min_limit,
            query_count: 0,
            fetch_count: 0,
            counts_by_analyst: HashMap::default(),
            baseline: None,
            period_start: Instant::now(),
            peak_count: 0,
            samples: Vec::new(),
            mode: Mode::Unlimited { reference_count: 0, has_grown: false },
        }));
        Self { state, refetch_permits: Arc::new(Semaphore::new(min_limit)) }
    }

    /// Fails if the limit is reached. The fetches of the busiest other analyst do not count, so one
    /// that floods causes only its own refusals.
    pub(crate) fn admit_query(&self, analyst: PublicKey) -> Result<QueryGuard<'_>, QueryError> {
        let state = &mut *self.state.lock();
        state.update_mode();
        if let Mode::Limited { limit, end_time } = &mut state.mode {
            let others = state.counts_by_analyst.iter().filter(|(key, _)| **key != analyst);
            let ignored_count = others.map(|(_, &count)| count).max().unwrap_or(0);
            if state.fetch_count - ignored_count >= *limit {
                *end_time = Instant::now() + RECOVERY_TIME;
                return Err(QueryError::Overloaded(format!(
                    "this process has {} unfinished queries, and its limit is {limit}",
                    state.fetch_count
                )));
            }
        }
        state.query_count += 1;
        state.peak_count = state.peak_count.max(state.query_count);
        Ok(QueryGuard(self))
    }

    /// Waits until a query whose checkpoint has expired may move to a newer one. If a long queue of
    /// them shared the CPU, each would miss the next checkpoint too, and none would ever finish.
    pub(crate) async fn acquire_refetch_permit(&self) -> SemaphorePermit<'_> {
        self.refetch_permits.acquire().await.expect("the semaphore stays open")
    }

    pub(crate) fn start_fetch(&self, analyst: PublicKey) -> FetchGuard<'_> {
        let mut state = self.state.lock();
        *state.counts_by_analyst.entry(analyst).or_default() += 1;
        state.fetch_count += 1;
        FetchGuard { limiter: self, analyst, initial_fetch_count: Some(state.fetch_count) }
    }
}

impl Drop for QueryGuard<'_> {
    fn drop(&mut self) {
        self.0.state.lock().query_count -= 1;
    }
}

impl FetchGuard<'_> {
    /// Records that half of the coordinators have served the fetch. Later calls have no effect.
    pub fn record_latency(&mut self, latency: Duration) {
        let Some(fetch_count) = self.initial_fetch_count.take() else { return };
        let mut state = self.limiter.state.lock();
        state.samples.push((latency, fetch_count));
        // Under heavy overload few fetches end, and waiting for more would let the queue grow.
        let has_samples = state.samples.len() >= MIN_SAMPLE_COUNT || state.is_growing();
        if has_samples && state.period_start.elapsed() >= MIN_PERIOD {
            state.end_period();
        }
    }
}

impl Drop for FetchGuard<'_> {
    fn drop(&mut self) {
        let mut state = self.limiter.state.lock();
        state.fetch_count -= 1;
        state.counts_by_analyst.entry(self.analyst).and_modify(|count| *count -= 1);
    }
}

impl State {
    fn is_growing(&self) -> bool {
        let Mode::Unlimited { reference_count, .. } = self.mode else { return false };
        self.fetch_count > self.min_limit
            && self.peak_count as f64 >= reference_count as f64 * GROWTH_FACTOR
    }

    /// Starts or ends the limit. Growth long after the last fetch has ended is that of a stall.
    fn update_mode(&mut self) {
        let now = Instant::now();
        match self.mode {
            Mode::Unlimited { has_grown: true, .. }
                if self.is_growing()
                    && self.fetch_count > self.min_limit * MIN_OVERLOAD_FACTOR
                    && now < self.period_start + 2 * MIN_PERIOD =>
            {
                self.mode =
                    Mode::Limited { limit: self.fetch_count, end_time: now + RECOVERY_TIME };
            }
            Mode::Limited { end_time, .. } if now >= end_time => {
                self.mode = Mode::Unlimited { reference_count: self.query_count, has_grown: false };
            }
            _ => {}
        }
    }

    fn end_period(&mut self) {
        let updates_baseline = self.samples.len() >= MIN_SAMPLE_COUNT;
        let (latencies, fetch_counts) = self.samples.drain(..).unzip();
        let (latency, fetch_count) = (find_median(latencies), find_median(fetch_counts));
        let baseline = *self.baseline.get_or_insert(latency);
        if updates_baseline && latency < baseline {
            self.baseline = Some(latency);
        } else if updates_baseline
            && fetch_count <= self.min_limit + self.min_limit / INCREASE_DIVISOR
        {
            self.baseline = Some(baseline + (latency - baseline) / BASELINE_PERIOD_COUNT);
        }
        let max_latency = baseline + TOLERATED_DELAY;
        let (is_slow, is_growing) = (latency > max_latency, self.is_growing());
        match &mut self.mode {
            Mode::Limited { limit, .. } if is_slow => {
                // Under saturation, latency is proportional to the number of fetches.
                let target = fetch_count as f64 * max_latency.div_duration_f64(latency);
                *limit = limit.midpoint(target as usize).clamp(self.min_limit, *limit);
            }
            Mode::Limited { limit, .. } => *limit += limit.div_ceil(INCREASE_DIVISOR),
            Mode::Unlimited { reference_count, has_grown } => {
                if !is_slow || is_growing || self.peak_count < *reference_count {
                    (*reference_count, *has_grown) = (self.peak_count, is_slow && is_growing);
                }
            }
        }
        (self.period_start, self.peak_count) = (Instant::now(), self.query_count);
    }
}

fn find_median<T: Ord + Copy>(mut values: Vec<T>) -> T {
    let index = values.len() / 2;
    *values.select_nth_unstable(index).1
}
