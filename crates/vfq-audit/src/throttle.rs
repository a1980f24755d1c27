//! Bounds the mean CPU time and bandwidth that audits cost.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::AuditOptions;

pub(super) struct Throttle {
    options: AuditOptions,
    /// Orders the audits that wait for their start.
    queue: tokio::sync::Mutex<()>,
    /// The time at which the costs so far are within the limits.
    next_start_time: Mutex<Instant>,
}

impl Throttle {
    pub fn new(options: AuditOptions) -> Self {
        Self { options, queue: Default::default(), next_start_time: Instant::now().into() }
    }

    /// Waits until an audit may start, and charges the `cpu_time` that it is expected to take.
    pub async fn reserve_cost(&self, cpu_time: Duration) {
        let _position = self.queue.lock().await;
        loop {
            let start_time = *self.next_start_time.lock();
            if start_time <= Instant::now() {
                return self.charge_cost(cpu_time, 0);
            }
            sleep_until(start_time).await;
        }
    }

    /// Delays later audits by what the stricter limit requires.
    pub fn charge_cost(&self, cpu_time: Duration, byte_count: u64) {
        let AuditOptions { bytes_per_second, cpu_percent } = self.options;
        let download_time =
            Duration::from_secs_f64(byte_count as f64 / bytes_per_second.get() as f64);
        let mut start_time = self.next_start_time.lock();
        *start_time =
            Instant::now().max(*start_time) + download_time.max(cpu_time * 100 / cpu_percent.get());
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn waits_for_the_stricter_limit_and_for_reserved_costs() {
        let options = AuditOptions { cpu_percent: 20.try_into().unwrap(), ..Default::default() };
        let (throttle, start) = (Throttle::new(options), Instant::now());
        throttle.charge_cost(Duration::from_secs(1), 3_000_000);
        throttle.reserve_cost(Duration::from_secs(2)).await;
        assert_eq!(start.elapsed().as_secs(), 5);
        throttle.charge_cost(Duration::ZERO, 3_000_000);
        throttle.reserve_cost(Duration::ZERO).await;
        assert_eq!(start.elapsed().as_secs(), 18);
    }
}
