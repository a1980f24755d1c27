//! Bounds an auditor's memory, CPU time and bandwidth.
//!
//! Only the start of an attempt waits, never its requests, because owners keep a superseded version
//! only briefly. An attempt's cost delays the attempts after it.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::{Semaphore, SemaphorePermit};
use tokio::time::{Instant, sleep_until};

use super::AuditOptions;

/// The most attempts that hold an owner's views in memory at one time.
const PERMIT_COUNT: u32 = 2;
/// An owner with at least this many rows takes every permit.
const LARGE_OWNER_ROW_COUNT: u64 = 5_000_000;

pub(super) struct Throttle {
    bytes_per_second: f64,
    cpu_percent: u32,
    permits: Semaphore,
    /// The time at which the bytes so far are within their limit.
    bandwidth_deadline: Mutex<Instant>,
    /// The same for CPU time.
    cpu_deadline: Mutex<Instant>,
}

impl Throttle {
    pub fn new(options: &AuditOptions) -> Self {
        Self {
            bytes_per_second: options.bytes_per_second.get() as f64,
            cpu_percent: options.cpu_percent.get(),
            permits: Semaphore::new(PERMIT_COUNT as usize),
            bandwidth_deadline: Instant::now().into(),
            cpu_deadline: Instant::now().into(),
        }
    }

    /// Waits until an attempt on an owner of `row_count` rows may start.
    pub async fn acquire_permit(&self, row_count: u64) -> SemaphorePermit<'_> {
        let permit_count = if row_count >= LARGE_OWNER_ROW_COUNT { PERMIT_COUNT } else { 1 };
        let permit =
            self.permits.acquire_many(permit_count).await.expect("the semaphore stays open");
        loop {
            let deadline = (*self.bandwidth_deadline.lock()).max(*self.cpu_deadline.lock());
            if deadline <= Instant::now() {
                return permit;
            }
            sleep_until(deadline).await;
        }
    }

    pub fn charge_bytes(&self, byte_count: usize) {
        extend_deadline(
            &self.bandwidth_deadline,
            Duration::from_secs_f64(byte_count as f64 / self.bytes_per_second),
        );
    }

    pub fn charge_cpu_time(&self, cpu_time: Duration) {
        extend_deadline(&self.cpu_deadline, cpu_time * 100 / self.cpu_percent);
    }
}

fn extend_deadline(deadline: &Mutex<Instant>, delay: Duration) {
    let mut deadline = deadline.lock();
    *deadline = Instant::now().max(*deadline) + delay;
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waits_for_stricter_limit_and_runs_large_owner_alone() {
        let (throttle, start) = (Throttle::new(&AuditOptions::default()), Instant::now());
        throttle.charge_bytes(3_000_000);
        throttle.charge_cpu_time(Duration::from_secs(1));
        drop(throttle.acquire_permit(0).await);
        assert_eq!(start.elapsed().as_secs(), 5);
        throttle.charge_bytes(3_000_000);
        let _permit = throttle.acquire_permit(LARGE_OWNER_ROW_COUNT).await;
        assert_eq!(start.elapsed().as_secs(), 8);
        assert!(throttle.acquire_permit(0).now_or_never().is_none());
    }
}
