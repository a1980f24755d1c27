//! Bounds the mean CPU time and bandwidth that audits cost.

use std::time::Duration;

use parking_lot::Mutex;
use tokio::time::{Instant, sleep_until};

use crate::{AuditOptions, ROUND_SAMPLE_INTERVAL};

/// Samples of rounds wait only for their own costs times this factor. Sweeps wait for all costs, and
/// so get the rest of each limit.
const SAMPLE_COST_FACTOR: u32 = 2;

pub(super) struct Throttle {
    options: AuditOptions,
    /// Orders the audits that wait for their start.
    queue: tokio::sync::Mutex<()>,
    /// The time at which the costs so far are within the limits.
    next_start_time: Mutex<Instant>,
    /// The time at which the downloads of samples are within their share.
    next_sample_time: Mutex<Instant>,
    /// The time at which the CPU time of samples is within their share.
    next_sample_proof_time: Mutex<Instant>,
}

impl Throttle {
    pub fn new(options: AuditOptions) -> Self {
        let [next_start_time, next_sample_time, next_sample_proof_time] =
            [Instant::now(); 3].map(Mutex::new);
        Self {
            options,
            queue: Default::default(),
            next_start_time,
            next_sample_time,
            next_sample_proof_time,
        }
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
        let delay = self.get_download_delay(byte_count).max(self.get_cpu_delay(cpu_time));
        add_delay(&self.next_start_time, delay);
    }

    /// Waits until a sample may start.
    pub async fn wait_for_sample(&self) {
        let start_time = *self.next_sample_time.lock();
        sleep_until(start_time).await;
    }

    /// Counts `byte_count`, which [`Self::charge_cost`] has charged, toward the share of samples.
    pub fn record_sample_download(&self, byte_count: u64) {
        add_delay(&self.next_sample_time, SAMPLE_COST_FACTOR * self.get_download_delay(byte_count));
    }

    /// Charges the `cpu_time` of a sample's row proof, or returns false if samples have exceeded their share.
    pub fn try_reserve_sample_proof(&self, cpu_time: Duration) -> bool {
        if *self.next_sample_proof_time.lock() > Instant::now() + ROUND_SAMPLE_INTERVAL {
            return false;
        }
        add_delay(&self.next_sample_proof_time, SAMPLE_COST_FACTOR * self.get_cpu_delay(cpu_time));
        self.charge_cost(cpu_time, 0);
        true
    }

    fn get_download_delay(&self, byte_count: u64) -> Duration {
        Duration::from_secs_f64(byte_count as f64 / self.options.bytes_per_second.get() as f64)
    }

    fn get_cpu_delay(&self, cpu_time: Duration) -> Duration {
        cpu_time * 100 / self.options.cpu_percent.get()
    }
}

fn add_delay(time: &Mutex<Instant>, delay: Duration) {
    let mut time = time.lock();
    *time = Instant::now().max(*time) + delay;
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

    #[tokio::test(start_paused = true)]
    async fn samples_take_at_most_half_of_each_limit() {
        let (throttle, start) = (Throttle::new(AuditOptions::default()), Instant::now());
        let mut proof_count = 0;
        for _ in 0..100 {
            proof_count += u32::from(throttle.try_reserve_sample_proof(Duration::from_secs(26)));
            throttle.record_sample_download(5_000_000);
            throttle.wait_for_sample().await;
        }
        assert_eq!((start.elapsed().as_secs(), proof_count), (1_000, 10));
    }
}
