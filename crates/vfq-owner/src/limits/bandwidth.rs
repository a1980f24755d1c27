//! Keeps the proofs and results that an owner sends within `limits.upload_bytes_per_second`.
//!
//! A proof above the limit is refused, not delayed. A queue would make every analyst wait for this
//! owner, and would delay its roots, which share the connections.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_net::proofs::MissingReason;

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
            bucket.charge_reply(Instant::now());
            bucket.available_bytes -= size_bytes as f64;
        }
    }

    /// Charges `size_bytes` if they are available.
    pub fn take_bytes(&self, size_bytes: usize) -> Result<(), MissingReason> {
        self.0.as_ref().map_or(Ok(()), |bucket| bucket.lock().take_bytes(size_bytes))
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

    /// Adds the allowance up to `now`, and subtracts the overhead of one reply.
    fn charge_reply(&mut self, now: Instant) {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        let [added_bytes, burst_bytes] =
            [elapsed, BURST_PERIOD].map(|period| self.bytes_per_second * period.as_secs_f64());
        let available_bytes = (self.available_bytes + added_bytes).min(burst_bytes);
        self.available_bytes = (available_bytes - REPLY_OVERHEAD_BYTES).max(-burst_bytes);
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
    fn admits_the_rate_plus_one_burst_however_long_the_owner_was_idle() {
        let start = Instant::now();
        let mut bucket = TokenBucket::new(10_000, start);
        let times = (0..=10_000).map(|index| start + Duration::from_millis(3_600_000 + 10 * index));
        let reply_sizes = times.map(|now| {
            bucket.charge_reply(now);
            REPLY_OVERHEAD_BYTES + bucket.take_bytes(500).map_or(0.0, |()| 500.0)
        });
        let sent_bytes: f64 = reply_sizes.sum();
        assert!((1_099_500.0..=1_100_000.0).contains(&sent_bytes), "{sent_bytes}");
    }
}
