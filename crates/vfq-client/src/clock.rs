//! The clocks that the client reads. None of them is a wall clock.

use std::fmt::Debug;
use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// The clock on which a session measures the age of its nonces.
pub trait Clock: Debug + Send + Sync {
    /// Returns the time since an arbitrary origin. It never decreases and includes suspend.
    fn now(&self) -> Duration;
}

/// `CLOCK_BOOTTIME`. Unlike [`std::time::Instant`], it advances while the machine is suspended.
#[derive(Clone, Copy, Debug, Default)]
pub struct BootClock;

impl Clock for BootClock {
    fn now(&self) -> Duration {
        read_clock(ClockId::Boottime)
    }
}

/// Runs `operation` and adds the CPU time that the calling thread spent in it to `total`.
pub(crate) fn measure_cpu_time<T>(total: &mut Duration, operation: impl FnOnce() -> T) -> T {
    let start = read_clock(ClockId::ThreadCPUTime);
    let result = operation();
    *total += read_clock(ClockId::ThreadCPUTime).saturating_sub(start);
    result
}

fn read_clock(id: ClockId) -> Duration {
    Duration::try_from(clock_gettime(id)).expect("monotonic clocks are not negative")
}
