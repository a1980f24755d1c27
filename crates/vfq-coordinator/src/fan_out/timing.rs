//! The clock and the round-trip estimates by which a shard judges that an owner is late or stalled.

use std::time::{Duration, Instant};

use crate::limits::{MAX_LATE_AGE, MAX_STALL_AGE, MIN_LATE_MARGIN, MIN_STALL_AGE};

/// The most that a [`ShardClock`] advances between two readings.
const MAX_CLOCK_STEP: Duration = Duration::from_millis(20);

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

/// The smoothed mean and mean deviation of round-trip times, with the gains of RFC 6298.
#[derive(Clone, Copy)]
pub struct RoundTripEstimate {
    mean: Duration,
    deviation: Duration,
}

impl RoundTripEstimate {
    /// The estimate before any reply has arrived, which yields the longest timeouts.
    pub const UNKNOWN: Self = Self { mean: MAX_LATE_AGE, deviation: Duration::ZERO };

    pub fn add_sample(previous: Option<Self>, sample: Duration) -> Self {
        let sample = sample.min(MAX_LATE_AGE);
        previous.map_or(Self { mean: sample, deviation: sample / 2 }, |Self { mean, deviation }| {
            Self {
                mean: (mean * 7 + sample) / 8,
                deviation: (deviation * 3 + mean.abs_diff(sample)) / 4,
            }
        })
    }

    /// Returns the age of an unanswered request above which the reply is late.
    pub fn compute_late_age(self) -> Duration {
        (self.mean + (self.deviation * 4).max(MIN_LATE_MARGIN)).min(MAX_LATE_AGE)
    }

    /// Returns the age of an unanswered request above which the owner is stalled.
    pub fn compute_stall_age(self) -> Duration {
        (self.compute_late_age() * 4).clamp(MIN_STALL_AGE, MAX_STALL_AGE)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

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
