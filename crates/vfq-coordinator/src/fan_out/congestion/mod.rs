//! Finds the fraction of queries that one shard can serve with a short queue. It does no I/O and
//! reads no clock.
//!
//! The backlog follows the load only after its own length, so a fraction that is computed from it
//! oscillates. The fraction therefore tracks a target rate, which the dispatched requests reach
//! within a round trip. The backlog only moves that rate a little above or below the throughput.

#[cfg(test)]
mod tests;

use std::time::Duration;

use futures::stream::{self, BoxStream, StreamExt};
use tokio::sync::watch;

use crate::limits::{CONGESTION_BACKLOG, MIN_BACKLOG_REQUESTS, TARGET_BACKLOG};

/// The time between two decisions. It spans the longest default batch interval.
const PERIOD: Duration = Duration::from_millis(100);
/// The weight of one period in the mean throughput.
const THROUGHPUT_GAIN: f64 = 0.3;
/// The weight of that mean in the capacity.
const CAPACITY_GAIN: f64 = 0.25;
/// The time constant with which the backlog approaches [`TARGET_BACKLOG`].
const DRAIN_TIME: Duration = Duration::from_millis(600);
/// The time constant with which the dispatched rate approaches the target rate.
const TRACKING_TIME: Duration = Duration::from_millis(300);
/// The target rate is at least this fraction of the capacity, however long the backlog is.
const MIN_RATE_FACTOR: f64 = 0.5;
const MIN_ADMITTED_FRACTION: f64 = 1.0 / 32.0;
/// The part above 1 absorbs the random variation of arrivals below the target rate.
const MAX_ADMITTED_FRACTION: f64 = 1.5;
/// Congestion ends when every query has been admitted for this long.
const RECOVERY_TIME: Duration = Duration::from_secs(3);

/// The state of a shard's connections at one sweep.
#[derive(Debug, Clone, Copy)]
pub struct LoadSample {
    /// The queueing time that both the latest replies and the unanswered requests show.
    pub standing_backlog: Duration,
    /// The unanswered requests of the busiest connections.
    pub queue_length: usize,
    /// The unanswered requests of all connections.
    pub pending_count: usize,
    /// The requests since the previous sample.
    pub dispatched_count: usize,
}

/// The admitted fraction of each shard, or `None` for one that is not congested. Receivers are
/// notified only when congestion starts or ends.
pub type AdmittedFractions = watch::Sender<Vec<Option<f64>>>;

/// Yields whether any shard is congested, each time that this changes. The initial value counts as
/// a change if it is true.
pub fn watch_congestion(fractions: &AdmittedFractions) -> BoxStream<'static, bool> {
    let initial = (fractions.subscribe(), false);
    let changes = stream::unfold(initial, |(mut receiver, was_congested)| async move {
        let has_changed = |shards: &Vec<_>| shards.iter().any(Option::is_some) != was_congested;
        receiver.wait_for(has_changed).await.ok()?;
        Some((!was_congested, (receiver, !was_congested)))
    });
    changes.boxed()
}

/// The controller of one shard.
pub struct CongestionControl {
    fractions: AdmittedFractions,
    shard_index: usize,
    period_start: Duration,
    samples: Vec<LoadSample>,
    /// The `pending_count` at `period_start`.
    initial_pending_count: usize,
    /// The mean `pending_count` of the previous period, if its queue was long throughout.
    long_queue_count: Option<f64>,
    /// Completed requests a second.
    throughput: f64,
    congestion: Option<Congestion>,
}

struct Congestion {
    /// The mean throughput. It does not fall while the backlog is short.
    capacity: f64,
    admitted_fraction: f64,
    end_time: Duration,
}

impl CongestionControl {
    /// Adds a shard to `fractions`.
    pub fn new(fractions: AdmittedFractions) -> Self {
        let shard_index = fractions.borrow().len();
        fractions.send_modify(|fractions| fractions.push(None));
        Self {
            fractions,
            shard_index,
            period_start: Duration::ZERO,
            samples: Vec::new(),
            initial_pending_count: 0,
            long_queue_count: None,
            throughput: 0.0,
            congestion: None,
        }
    }

    /// Adds `sample`, and publishes a new fraction if it ends a period.
    pub fn add_sample(&mut self, sample: LoadSample, now: Duration) {
        self.samples.push(sample);
        let duration = now - self.period_start;
        if duration < PERIOD {
            return;
        }
        let dispatched_count: usize = self.samples.iter().map(|other| other.dispatched_count).sum();
        let completed_count = self.initial_pending_count + dispatched_count - sample.pending_count;
        let convert_to_rate = |count: usize| count as f64 / duration.as_secs_f64();
        self.throughput += (convert_to_rate(completed_count) - self.throughput) * THROUGHPUT_GAIN;
        self.detect_congestion(now);
        self.adjust_fraction(convert_to_rate(dispatched_count), now);
        (self.period_start, self.initial_pending_count) = (now, sample.pending_count);
        self.samples.clear();

        let fraction = self.congestion.as_ref().map(|state| state.admitted_fraction.min(1.0));
        self.fractions.send_if_modified(|fractions| {
            let previous = std::mem::replace(&mut fractions[self.shard_index], fraction);
            previous.is_some() != fraction.is_some()
        });
    }

    /// Congestion starts with a queue that stays long for two periods and does not shrink. The
    /// queue after a stall shrinks without any refusal.
    fn detect_congestion(&mut self, now: Duration) {
        let is_long = self.samples.iter().all(|sample| {
            sample.standing_backlog > CONGESTION_BACKLOG
                && sample.queue_length >= MIN_BACKLOG_REQUESTS
        });
        let count = is_long.then(|| self.compute_mean(|sample| sample.pending_count as f64));
        let previous_count = std::mem::replace(&mut self.long_queue_count, count);
        if previous_count.zip(count).is_some_and(|(previous, count)| count >= previous) {
            self.congestion.get_or_insert(Congestion {
                capacity: self.throughput,
                admitted_fraction: 1.0,
                end_time: now + RECOVERY_TIME,
            });
        }
    }

    fn adjust_fraction(&mut self, dispatched_rate: f64, now: Duration) {
        let backlog_seconds = self.compute_mean(|sample| sample.compute_backlog().as_secs_f64());
        let excess_seconds = backlog_seconds - TARGET_BACKLOG.as_secs_f64();
        let Some(state) = &mut self.congestion else { return };
        if excess_seconds > 0.0 || self.throughput > state.capacity {
            state.capacity += (self.throughput - state.capacity) * CAPACITY_GAIN;
        }
        let rate_factor = (1.0 - excess_seconds / DRAIN_TIME.as_secs_f64()).max(MIN_RATE_FACTOR);
        let rate_error = 1.0 - dispatched_rate / (state.capacity * rate_factor).max(1.0);
        let correction = (rate_error * PERIOD.div_duration_f64(TRACKING_TIME)).exp();
        state.admitted_fraction = (state.admitted_fraction * correction.max(0.5))
            .clamp(MIN_ADMITTED_FRACTION, MAX_ADMITTED_FRACTION);
        if state.admitted_fraction < 1.0 {
            state.end_time = now + RECOVERY_TIME;
        }
        self.congestion.take_if(|state| now >= state.end_time);
    }

    fn compute_mean(&self, get_value: impl Fn(&LoadSample) -> f64) -> f64 {
        self.samples.iter().map(get_value).sum::<f64>() / self.samples.len() as f64
    }
}

impl LoadSample {
    /// Returns the part of the backlog that refusals can shorten. It is below the target while fewer
    /// than half of [`MIN_BACKLOG_REQUESTS`] wait, so owners that are merely slow keep that many.
    fn compute_backlog(&self) -> Duration {
        let relative_length = self.queue_length as f64 / (MIN_BACKLOG_REQUESTS / 2) as f64;
        self.standing_backlog.min(TARGET_BACKLOG.mul_f64(relative_length))
    }
}
