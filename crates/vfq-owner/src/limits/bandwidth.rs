//! Keeps the proofs and results that an owner sends within `limits.upload_bytes_per_second`.
//!
//! A contribution above the limit is refused, not delayed. A queue would make every analyst wait for
//! this owner, and would delay its roots, which share the connections. A row proof borrows from the
//! later allowance instead, since the contribution that it proves has been admitted.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_protocol::proofs::MissingReason;

/// An idle owner saves the allowance of this period, so that single large proofs pass.
const BURST_PERIOD: Duration = Duration::from_secs(10);
/// The TLS record and the frame of a reply that is sent by itself. Refusals pay for them too.
const REPLY_OVERHEAD_BYTES: f64 = 36.0;
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// The allowance that an owner's connections share.
pub struct UploadLimit(Option<Mutex<TokenBucket>>);

struct TokenBucket {
    bytes_per_second: f64,
    available_bytes: f64,
    update_time: Instant,
    next_warning_time: Instant,
}

impl UploadLimit {
    pub fn new(bytes_per_second: Option<u64>) -> Self {
        Self(bytes_per_second.map(|rate| Mutex::new(TokenBucket::new(rate, Instant::now()))))
    }

    /// Charges a reply's frame and the `size_bytes` that it has even if it is a refusal.
    pub fn charge_reply(&self, size_bytes: usize) {
        if let Some(mut bucket) = self.0.as_ref().map(Mutex::lock) {
            bucket.charge_reply(Instant::now(), size_bytes);
        }
    }

    /// Charges `size_bytes` if they are available.
    pub fn take_bytes(&self, size_bytes: usize) -> Result<(), MissingReason> {
        self.0.as_ref().map_or(Ok(()), |bucket| bucket.lock().take_bytes(size_bytes))
    }

    /// Waits until earlier debt is repaid, and then charges a reply of any `size_bytes`. Fails if
    /// the wait would exceed [`BURST_PERIOD`].
    pub async fn borrow_bytes(&self, size_bytes: usize) -> Result<(), MissingReason> {
        let Some(bucket) = &self.0 else { return Ok(()) };
        loop {
            let Some(delay) = bucket.lock().borrow_bytes(Instant::now(), size_bytes)? else {
                return Ok(());
            };
            tokio::time::sleep(delay).await;
        }
    }
}

impl TokenBucket {
    fn new(bytes_per_second: u64, now: Instant) -> Self {
        Self {
            bytes_per_second: bytes_per_second as f64,
            available_bytes: f64::MAX,
            update_time: now,
            next_warning_time: now,
        }
    }

    /// Adds the allowance up to `now`, and subtracts `size_bytes` and the overhead of one reply.
    fn charge_reply(&mut self, now: Instant, size_bytes: usize) {
        self.add_allowance(now);
        // Refusals add no debt beyond one burst.
        let min_bytes = self.available_bytes.min(-self.compute_burst_bytes());
        self.available_bytes =
            (self.available_bytes - REPLY_OVERHEAD_BYTES - size_bytes as f64).max(min_bytes);
    }

    fn add_allowance(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let added_bytes = self.bytes_per_second * elapsed.as_secs_f64();
        self.available_bytes = (self.available_bytes + added_bytes).min(self.compute_burst_bytes());
    }

    fn compute_burst_bytes(&self) -> f64 {
        self.bytes_per_second * BURST_PERIOD.as_secs_f64()
    }

    /// Charges a reply of `size_bytes`, or returns the delay after which there is no debt.
    fn borrow_bytes(
        &mut self,
        now: Instant,
        size_bytes: usize,
    ) -> Result<Option<Duration>, MissingReason> {
        self.add_allowance(now);
        if self.available_bytes > 0.0 {
            self.available_bytes -= REPLY_OVERHEAD_BYTES + size_bytes as f64;
            Ok(None)
        } else if -self.available_bytes < self.compute_burst_bytes() {
            Ok(Some(Duration::from_secs_f64((1.0 - self.available_bytes) / self.bytes_per_second)))
        } else {
            self.take_bytes(size_bytes).map(|()| None)
        }
    }

    fn take_bytes(&mut self, size_bytes: usize) -> Result<(), MissingReason> {
        if size_bytes as f64 <= self.available_bytes {
            self.available_bytes -= size_bytes as f64;
            return Ok(());
        }
        if self.update_time >= self.next_warning_time {
            self.next_warning_time = self.update_time + MIN_WARNING_INTERVAL;
            tracing::warn!(
                "refusing proofs above limits.upload_bytes_per_second {}",
                self.bytes_per_second
            );
        }
        Err(MissingReason::BandwidthLimit)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn row_proofs_borrow_the_later_allowance_and_refusals_cancel_no_debt() {
        let start = Instant::now();
        let get_time = |seconds| start + Duration::from_secs(seconds);
        let mut bucket = TokenBucket::new(1_000, start);
        assert_eq!(bucket.borrow_bytes(start, 50_000), Ok(None));
        bucket.charge_reply(start, 0);
        assert_eq!(bucket.borrow_bytes(get_time(29), 1), Err(MissingReason::BandwidthLimit));
        assert_eq!(bucket.borrow_bytes(get_time(35), 1).unwrap().unwrap().as_secs(), 5);
        assert_eq!(bucket.take_bytes(1), Err(MissingReason::BandwidthLimit));
        assert_eq!(bucket.borrow_bytes(get_time(41), 50_000), Ok(None));
        assert!(TokenBucket::new(0, start).borrow_bytes(start, 1).is_err());
    }

    #[test]
    fn admits_the_rate_plus_one_burst_however_long_the_owner_was_idle() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(10_000, start);
        let times = (0..=10_000).map(|index| start + Duration::from_millis(3_600_000 + 10 * index));
        let reply_sizes = times.map(|now| {
            bucket.charge_reply(now, 0);
            REPLY_OVERHEAD_BYTES + bucket.take_bytes(500).map_or(0.0, |()| 500.0)
        });
        let sent_bytes: f64 = reply_sizes.sum();
        assert!((1_099_500.0..=1_100_000.0).contains(&sent_bytes), "{sent_bytes}");
    }
}
