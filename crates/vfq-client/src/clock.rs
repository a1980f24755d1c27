//! The clocks that the client reads.

use std::fmt::Debug;
use std::time::Duration;

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use vfq_net::DualInstant;

/// The clock on which a session measures the age of its nonces.
pub trait Clock: Debug + Send + Sync {
    /// Returns the time since an arbitrary origin. It never decreases, and includes the time for
    /// which the machine was suspended or paused.
    fn now(&self) -> Duration;
}

/// Advances between two readings by [`DualInstant::duration_since`], the longer of the boot clock's
/// and the wall clock's interval. So a wrong wall clock can only make a checkpoint seem older.
#[derive(Debug)]
pub struct DualClock(Mutex<(DualInstant, Duration)>);

impl DualClock {
    fn advance_to(&self, read_instant: impl FnOnce() -> DualInstant) -> Duration {
        let (previous, time) = &mut *self.0.lock();
        let current = read_instant();
        *time += current.duration_since(std::mem::replace(previous, current));
        *time
    }
}

impl Default for DualClock {
    fn default() -> Self {
        Self(Mutex::new((DualInstant::now(), Duration::ZERO)))
    }
}

impl Clock for DualClock {
    fn now(&self) -> Duration {
        self.advance_to(DualInstant::now)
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
    let (pool_time, mut own_time) = (Mutex::new(Duration::ZERO), Duration::ZERO);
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
    fn counts_a_pause_even_after_the_wall_clock_was_set_back() {
        let (start, minute) = (DualInstant::now(), Duration::from_secs(60));
        let clock = DualClock(Mutex::new((start, Duration::ZERO)));
        // A pause, a step back by an hour within one minute, and a second pause.
        let readings = [(0, 61), (1, 2), (1, 4)].map(|(boot_minutes, wall_minutes)| {
            let boot_time = start.boot_time + boot_minutes * minute;
            let wall_time = start.wall_time - 60 * minute + wall_minutes * minute;
            clock.advance_to(|| DualInstant { boot_time, wall_time })
        });
        assert_eq!(readings, [minute, 2 * minute, 4 * minute]);
    }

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
