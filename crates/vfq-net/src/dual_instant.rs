//! A time that ages even while the machine does not run.

use std::time::{Duration, SystemTime};

use rustix::time::{ClockId, clock_gettime};

/// A reading of `CLOCK_BOOTTIME` and of the wall clock, for leases and freshness bounds.
///
/// The first includes a suspend, but stops in a paused virtual machine, whose wall clock is set
/// again when it resumes. An interval is the longer of the two, so a wrong wall clock can only
/// shorten a lease.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct DualInstant {
    /// The time since the machine started.
    pub boot_time: Duration,
    /// The wall clock.
    pub wall_time: SystemTime,
}

impl DualInstant {
    /// Reads both clocks.
    pub fn now() -> Self {
        let boot_time = clock_gettime(ClockId::Boottime).try_into();
        Self {
            boot_time: boot_time.expect("CLOCK_BOOTTIME is not negative"),
            wall_time: SystemTime::now(),
        }
    }

    /// Returns the longer of the two clocks' intervals since `earlier`, or zero.
    pub fn duration_since(self, earlier: Self) -> Duration {
        let wall_interval = self.wall_time.duration_since(earlier.wall_time).unwrap_or_default();
        self.boot_time.saturating_sub(earlier.boot_time).max(wall_interval)
    }

    /// Returns the interval until [`Self::now`].
    pub fn elapsed(self) -> Duration {
        Self::now().duration_since(self)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn interval_includes_a_pause_and_ignores_a_wall_clock_that_goes_back() {
        let (start, minute) = (DualInstant::now(), Duration::from_secs(60));
        let resumed = DualInstant { wall_time: start.wall_time + minute, ..start };
        assert_eq!(resumed.duration_since(start), minute);
        let (boot_time, wall_time) = (start.boot_time + minute, start.wall_time - minute);
        assert_eq!(DualInstant { boot_time, wall_time }.duration_since(start), minute);
    }
}
