//! The clock of the lane machine, and the age of checkpoints.

use std::time::{Duration, Instant};

use crate::limits::SWEEP_INTERVAL;

/// The most time for which a thread may not run before the clock stops.
const MAX_DELAY: Duration = SWEEP_INTERVAL.saturating_mul(2);

/// A clock that stops while the driver or any shard does not run, so that a pause or an overload of
/// the coordinator is not attributed to owners. It must be read every [`SWEEP_INTERVAL`].
pub struct RunningClock {
    read_at: Instant,
    time: Duration,
}

impl RunningClock {
    pub fn new(now: Instant) -> Self {
        Self { read_at: now, time: Duration::ZERO }
    }

    /// Returns the time at `now`, given that every shard has run since `sweep_time`.
    pub fn advance_to(&mut self, now: Instant, sweep_time: Instant) -> Duration {
        let running_until = now.min(self.read_at.min(sweep_time) + MAX_DELAY);
        self.time += running_until.saturating_duration_since(self.read_at);
        self.read_at = now;
        self.time
    }
}

/// Tells a backlog of old checkpoints from current ones. It compares the monotonic clock with the
/// registry clock, which a step of the leader's wall clock changes by at most 2 s.
#[derive(Default)]
pub struct FeedDelay {
    /// The least recent difference between the two clocks, and the running time of its last update.
    baseline: Option<(f64, Duration)>,
}

impl FeedDelay {
    /// Returns the delay of a checkpoint with `registry_time` that arrives at `monotonic_time`. A
    /// lasting delay becomes the baseline, at a quarter of the rate of `running_time`.
    ///
    /// The registry clock skips an outage, so the delay is limited to `max_lag`, which a nonce proves.
    pub fn measure_delay(
        &mut self,
        registry_time: Duration,
        monotonic_time: Duration,
        running_time: Duration,
        max_lag: Duration,
    ) -> Duration {
        let offset_s = monotonic_time.as_secs_f64() - registry_time.as_secs_f64();
        let raise_baseline = |(baseline_s, time): (f64, Duration)| {
            baseline_s + (running_time - time).as_secs_f64() / 4.0
        };
        let baseline_s = self.baseline.map_or(offset_s, raise_baseline);
        let baseline_s = baseline_s.clamp(offset_s - max_lag.as_secs_f64(), offset_s);
        self.baseline = Some((baseline_s, running_time));
        Duration::from_secs_f64(offset_s - baseline_s)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn checkpoints_are_delayed_after_a_pause_but_not_by_a_skew() {
        let mut feed = FeedDelay::default();
        let arrivals =
            [[0, 500, 0], [4, 504, 4], [5, 525, 4], [24, 525, 4], [25, 533, 12], [65, 573, 52]];
        let delays_s = arrivals.map(|times_s| {
            let [registry_time, monotonic_time, running_time] = times_s.map(Duration::from_secs);
            feed.measure_delay(registry_time, monotonic_time, running_time, Duration::MAX).as_secs()
        });
        assert_eq!(delays_s, [0, 0, 20, 1, 6, 0]);
    }

    #[test]
    fn first_nonce_after_an_outage_of_the_registry_ends_the_delay() {
        let mut feed = FeedDelay::default();
        let delays_s = [[0, 0, 1], [2, 60, 60], [2, 60, 1], [6, 64, 4]].map(|times_s| {
            let [registry_time, time, max_lag] = times_s.map(Duration::from_secs);
            feed.measure_delay(registry_time, time, time, max_lag).as_secs()
        });
        assert_eq!(delays_s, [0, 43, 1, 0]);
    }

    #[test]
    fn skips_a_pause_of_the_driver_or_of_a_shard() {
        let start_time = Instant::now();
        let mut clock = RunningClock::new(start_time);
        let to_instant = |time_ms| start_time + Duration::from_millis(time_ms);
        let readings =
            [(5, 0), (900, 895), (910, 905), (920, 905), (930, 905), (940, 905), (950, 945)];
        let times_ms = readings.map(|(now_ms, sweep_ms)| {
            clock.advance_to(to_instant(now_ms), to_instant(sweep_ms)).as_millis()
        });
        assert_eq!(times_ms, [5, 25, 35, 45, 50, 50, 60]);
    }
}
