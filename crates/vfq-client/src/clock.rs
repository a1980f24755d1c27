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

/// Runs `operation` in a new pool of `thread_count` threads, or else on this one, and passes it
/// their number. Returns its result and the CPU time of all threads.
pub(crate) fn measure_in_pool<T: Send>(
    thread_count: usize,
    operation: impl Fn(usize) -> T + Sync,
) -> (T, Duration) {
    let (pool_time, mut own_time) = (parking_lot::Mutex::new(Duration::ZERO), Duration::ZERO);
    let run_thread = |thread: rayon::ThreadBuilder| {
        thread.run();
        *pool_time.lock() += read_clock(ClockId::ThreadCPUTime);
    };
    let run_pool = || {
        let builder = rayon::ThreadPoolBuilder::new().num_threads(thread_count);
        builder.build_scoped(run_thread, |pool| pool.install(|| operation(thread_count))).ok()
    };
    let run = || (thread_count > 1).then(run_pool).flatten().unwrap_or_else(|| operation(1));
    (measure_cpu_time(&mut own_time, run), own_time + pool_time.into_inner())
}

fn read_clock(id: ClockId) -> Duration {
    Duration::try_from(clock_gettime(id)).expect("monotonic clocks are not negative")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn measures_the_cpu_time_of_every_thread_of_a_pool() {
        let busy_time = Duration::from_millis(5);
        let (thread_count, cpu_time) = measure_in_pool(3, |thread_count| {
            rayon::broadcast(|_| while read_clock(ClockId::ThreadCPUTime) < busy_time {});
            thread_count
        });
        assert_eq!(thread_count, 3);
        assert!(cpu_time >= 3 * busy_time, "cpu_time {cpu_time:?}");
    }
}
