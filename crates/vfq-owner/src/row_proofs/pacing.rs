//! Spaces an analyst's shared proofs while they compete for the processor.
//!
//! Otherwise provers take every free cycle for batches of one or two requests, and starve the rounds
//! and the other programs of the machine. With free cores, or with one request at a time, nothing waits.

use std::collections::HashMap;
use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use rustix::time::{ClockId, clock_gettime};
use tokio::sync::{Mutex as AsyncMutex, OwnedMutexGuard};
use vfq_core::ids::MemberId;

/// Coordinators allow 2 s for a proof beyond its cost.
const MAX_PAUSE: Duration = Duration::from_millis(1_250);
/// The ratio of the pause to the time for which a proof waits for a core.
const PAUSE_FACTOR: u32 = 32;
/// The number of proofs over which that time is averaged.
const HISTORY_LENGTH: u32 = 4;

/// Decides when an owner's shared proofs start, through all of its coordinators.
#[derive(Default)]
pub struct Pacer {
    /// The mean time for which recent proofs have waited for a core.
    mean_wait: Mutex<Duration>,
    locks: Mutex<HashMap<MemberId, Arc<AsyncMutex<()>>>>,
}

impl Pacer {
    /// Returns a guard that `analyst` holds during a proof and the pause after it.
    pub async fn wait_for_turn(&self, analyst: MemberId) -> OwnedMutexGuard<()> {
        self.locks.lock().retain(|_, lock| Arc::strong_count(lock) > 1);
        let lock = self.locks.lock().entry(analyst).or_default().clone();
        lock.lock_owned().await
    }

    /// Runs `prove`, which must use only the calling thread, and records how long that did not run.
    pub fn measure_wait<T>(&self, prove: impl FnOnce() -> T) -> T {
        let read_cpu_time =
            || Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default();
        let (start_time, start_cpu_time) = (Instant::now(), read_cpu_time());
        let result = prove();
        self.record_proof(start_time.elapsed(), read_cpu_time() - start_cpu_time);
        result
    }

    /// Returns the pause after a proof whose analyst has concurrent requests.
    pub fn get_pause(&self) -> Duration {
        MAX_PAUSE.min(*self.mean_wait.lock() * PAUSE_FACTOR)
    }

    fn record_proof(&self, elapsed: Duration, cpu_time: Duration) {
        // Interrupts and other short tasks delay a proof even on an idle machine.
        let wait = elapsed.saturating_sub(cpu_time + cpu_time / 4).min(MAX_PAUSE / 8);
        let mean_wait = &mut *self.mean_wait.lock();
        *mean_wait = (*mean_wait * (HISTORY_LENGTH - 1) + wait) / HISTORY_LENGTH;
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn pause_follows_the_time_without_a_core() {
        let (pacer, cpu_time) = (Pacer::default(), Duration::from_millis(20));
        let run_proofs = |elapsed_ms| {
            (0..30).for_each(|_| pacer.record_proof(Duration::from_millis(elapsed_ms), cpu_time));
            pacer.get_pause().as_millis()
        };
        assert_eq!([24, 35, 5_000, 20].map(run_proofs), [0, 319, MAX_PAUSE.as_millis(), 0]);
    }
}
