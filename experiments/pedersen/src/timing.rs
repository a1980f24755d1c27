//! Thread CPU time, which excludes the time spent waiting for a core.

use std::time::Duration;

use rustix::time::{ClockId, clock_gettime};

/// Runs `work`, and returns its result and this thread's CPU time in milliseconds.
pub fn measure_cpu_ms<T>(work: impl FnOnce() -> T) -> (T, f64) {
    let start = clock_gettime(ClockId::ThreadCPUTime);
    let result = std::hint::black_box(work());
    let elapsed = Duration::try_from(clock_gettime(ClockId::ThreadCPUTime) - start);
    (result, elapsed.expect("CPU time does not decrease").as_secs_f64() * 1e3)
}
