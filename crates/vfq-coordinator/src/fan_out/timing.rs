//! A shard's clock, and the estimates that it derives from owners' round-trip times.

use std::time::{Duration, Instant};

use crate::limits::{ASSUMED_UPLINK_BYTES_PER_MS, MAX_LATE_AGE, MAX_STALL_AGE, MIN_STALL_AGE};

/// The most that a [`ShardClock`] advances between two readings.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(20);

/// The least time beyond an owner's mean round-trip time after which a reply is late. Every analyst
/// of the round retries a late owner, which then sends the whole lane again.
const MIN_LATE_MARGIN: Duration = Duration::from_millis(100);

/// The number of replies over which the queueing delay is averaged.
const QUEUEING_SAMPLE_COUNT: u32 = 128;

/// The most that one reply adds to the queueing delay's sum, which bounds one owner's influence.
const MAX_QUEUEING_SAMPLE: Duration = Duration::from_millis(100);

/// A clock that stops while the shard's thread does not run, so that a pause of the coordinator is
/// not attributed to owners. It must be read more often than [`MAX_CLOCK_STEP`].
pub struct ShardClock {
    read_at: Instant,
    time: Duration,
}

impl ShardClock {
    pub fn new(now: Instant) -> Self {
        Self { read_at: now, time: Duration::ZERO }
    }

    pub fn advance_to(&mut self, now: Instant) -> Duration {
        self.time += (now - std::mem::replace(&mut self.read_at, now)).min(MAX_CLOCK_STEP);
        self.time
    }
}

/// The smoothed mean and mean deviation of round-trip times, with the gains of RFC 6298. The first
/// deviation is half of the RFC's, since a connection that only serves retries has few samples.
#[derive(Clone, Copy)]
pub struct RoundTripEstimate {
    mean: Duration,
    deviation: Duration,
}

impl RoundTripEstimate {
    pub fn add_sample(previous: Option<Self>, sample: Duration) -> Self {
        let sample = sample.min(MAX_LATE_AGE);
        previous.map_or(Self { mean: sample, deviation: sample / 4 }, |Self { mean, deviation }| {
            Self {
                mean: (mean * 7 + sample) / 8,
                deviation: (deviation * 3 + mean.abs_diff(sample)) / 4,
            }
        })
    }

    /// Returns the age of an unanswered request above which the reply is late.
    /// The margin also grows with the `queueing_delay` of all owners, and with `expected_bytes`.
    pub fn compute_late_age(self, queueing_delay: Duration, expected_bytes: usize) -> Duration {
        let transmission_time = estimate_transmission_time(expected_bytes);
        (self.mean
            + transmission_time
            + (self.deviation.max(queueing_delay) * 4).max(MIN_LATE_MARGIN))
        .min(MAX_LATE_AGE)
    }
}

/// Returns the time that an owner is assumed to need for sending `size_bytes`.
pub fn estimate_transmission_time(size_bytes: usize) -> Duration {
    Duration::from_millis(size_bytes as u64 / ASSUMED_UPLINK_BYTES_PER_MS)
}

/// Returns the age of an unanswered request above which its owner is stalled.
pub fn compute_stall_age(late_age: Duration) -> Duration {
    (late_age * 4).clamp(MIN_STALL_AGE, MAX_STALL_AGE)
}

/// The smoothed time by which replies exceed their connections' shortest round trips. It rises when
/// the coordinator, the owners or the network are saturated.
#[derive(Default)]
pub struct QueueingDelay {
    mean: Duration,
    /// The samples that `mean` does not include yet.
    sample_sum: Duration,
    sample_count: u32,
}

impl QueueingDelay {
    pub fn get(&self) -> Duration {
        self.mean
    }

    pub fn add_sample(&mut self, sample: Duration) {
        self.sample_sum += sample.min(MAX_QUEUEING_SAMPLE);
        self.sample_count += 1;
        if self.sample_count == QUEUEING_SAMPLE_COUNT {
            self.mean = (self.mean * 15 + self.sample_sum / self.sample_count) / 16;
            (self.sample_sum, self.sample_count) = (Duration::ZERO, 0);
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn queueing_delay_follows_all_owners_but_not_one() {
        let mut delay = QueueingDelay::default();
        (0..40_000)
            .for_each(|index| delay.add_sample(Duration::from_secs((index % 100 == 0).into())));
        assert!(delay.get() < Duration::from_millis(2));
        (0..40_000).for_each(|_| delay.add_sample(Duration::from_millis(30)));
        assert!(delay.get() > Duration::from_millis(29));
    }

    #[test]
    fn clock_skips_a_pause() {
        let start_time = Instant::now();
        let mut clock = ShardClock::new(start_time);
        let readings_ms = [5, 60_005, 60_010].map(|time_ms| {
            clock.advance_to(start_time + Duration::from_millis(time_ms)).as_millis()
        });
        assert_eq!(readings_ms, [5, 25, 30]);
    }
}
