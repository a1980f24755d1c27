//! The clock of the lane machine.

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

#[cfg(test)]
mod tests {
    use super::*;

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
