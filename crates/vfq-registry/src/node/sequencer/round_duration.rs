//! The length of rounds, which follows the backlog of owners and coordinators.
//!
//! Each round costs every asked owner a signed reply, and every coordinator an entry. Longer rounds
//! reduce that cost, which shortens a queue but no other delay. A queue delays every lane, whereas a
//! pause or a costly scan delays only some. So a delay counts only as far as consecutive lanes had it.

use std::collections::VecDeque;
use std::time::Duration;

pub(super) const MIN_ROUND_DURATION: Duration = Duration::from_millis(25);
pub(super) const MAX_ROUND_DURATION: Duration = Duration::from_millis(100);
/// Limits rounds to 80,000 replies a second, and with them the growth of the log.
const MIN_DURATION_PER_OWNER: Duration = Duration::from_nanos(12_500);
/// The number of consecutive lanes that a queue must have delayed,
const RUN_LENGTH: usize = 4;
/// among this many. A queue that returns then counts at once, or the length of rounds would oscillate.
const SAMPLE_COUNT: usize = 24;
/// Rounds become longer by the queueing time, less this normal variation.
const QUEUEING_TOLERANCE: Duration = Duration::from_millis(10);
/// The weight of one lane in the mean queueing time, if it is above the mean and if it is below.
/// With equal weights, the length of rounds oscillates when their fixed cost saturates the owners.
const RISE_WEIGHT: f64 = 1.0 / 2.0;
const FALL_WEIGHT: f64 = 1.0 / 6.0;

/// The latency of a lane without load.
#[derive(Default)]
pub(super) struct BaseLatency(pub Option<Duration>);

#[derive(Default)]
pub(super) struct RoundDuration {
    base_latency: BaseLatency,
    /// The time by which each of the latest lanes has exceeded `base_latency`.
    samples: VecDeque<Duration>,
    queueing_time: Duration,
}

impl BaseLatency {
    /// Returns the new value. It rises only if one request was the whole load, as `is_alone` says.
    pub fn add_sample(&mut self, latency: Duration, is_alone: bool) -> Duration {
        *self.0.insert(match self.0 {
            Some(base) if base < latency && is_alone => (base + latency) / 2,
            base => base.map_or(latency, |base| base.min(latency)),
        })
    }
}

impl RoundDuration {
    /// Returns the shortest interval between rounds that ask `owner_count` owners.
    pub fn compute_duration(&self, owner_count: usize) -> Duration {
        (MIN_ROUND_DURATION + self.queueing_time.saturating_sub(QUEUEING_TOLERANCE))
            .max(MIN_DURATION_PER_OWNER * owner_count as u32)
            .min(MAX_ROUND_DURATION)
    }

    /// `latency` must include the slower coordinators, since they are the first to have a queue.
    pub fn record_lane(&mut self, latency: Duration, is_alone: bool) {
        let base_latency = self.base_latency.add_sample(latency, is_alone);
        if self.samples.len() == SAMPLE_COUNT {
            self.samples.pop_front();
        }
        let delay = (latency - base_latency).min(MAX_ROUND_DURATION);
        self.samples.push_back(delay);
        let runs = self.samples.make_contiguous().windows(RUN_LENGTH);
        let lasting_delay = runs.filter_map(|run| run.iter().min()).max().copied();
        let sample = delay.min(lasting_delay.unwrap_or_default());
        let weight = if sample > self.queueing_time { RISE_WEIGHT } else { FALL_WEIGHT };
        self.queueing_time = self.queueing_time.mul_f64(1.0 - weight) + sample.mul_f64(weight);
    }

    /// Records a tick without a lane in flight.
    pub fn record_idle_tick(&mut self) {
        self.queueing_time = self.queueing_time.mul_f64(1.0 - RISE_WEIGHT);
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Returns the length of rounds in ms, after a lane of 60 ms and many with `latencies_ms`.
    fn compute_duration_ms(latencies_ms: &[u64], owner_count: usize) -> u128 {
        let mut duration = RoundDuration::default();
        for &latency_ms in [60].iter().chain(latencies_ms.iter().cycle().take(100)) {
            duration.record_lane(Duration::from_millis(latency_ms), false);
        }
        duration.compute_duration(owner_count).as_millis()
    }

    #[test]
    fn only_a_delay_of_every_lane_lengthens_rounds() {
        assert_eq!(compute_duration_ms(&[65, 300, 120, 200], 100), 25);
        assert_eq!(compute_duration_ms(&[160, 300, 170, 200], 100), 100);
    }

    #[test]
    fn rounds_of_many_owners_are_longer() {
        let durations_ms = [2_000, 4_000, 10_000].map(|count| compute_duration_ms(&[60], count));
        assert_eq!(durations_ms, [25, 50, 100]);
    }
}
