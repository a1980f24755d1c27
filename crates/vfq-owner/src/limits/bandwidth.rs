//! Keeps the proofs that an owner sends within `limits.upload_bytes_per_second`.
//!
//! A proof above the limit is refused, not delayed. A queue would make every analyst wait for this
//! owner, and would delay its roots, which share the connections.

use std::sync::Arc;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_net::Prover;
use vfq_net::proofs::{MissingReason, ProofRequest};

use crate::prover::RequestHandler;

/// An idle owner saves the allowance of this period, so that single large proofs pass.
const BURST_PERIOD: Duration = Duration::from_secs(10);
const MIN_WARNING_INTERVAL: Duration = Duration::from_secs(60);

/// Returns the prover for the owner's connections. Audit challenges do not pass through it.
pub fn limit_bandwidth(
    handler: Arc<RequestHandler>,
    bytes_per_second: Option<u64>,
) -> Arc<dyn Prover> {
    let Some(bytes_per_second) = bytes_per_second else { return handler };
    let bucket = Mutex::new(TokenBucket::new(bytes_per_second, Instant::now()));
    Arc::new(LimitedProver { handler, bucket })
}

struct LimitedProver {
    handler: Arc<RequestHandler>,
    bucket: Mutex<TokenBucket>,
}

struct TokenBucket {
    bytes_per_second: f64,
    available_bytes: f64,
    update_time: Instant,
    next_warning_time: Instant,
}

impl Prover for LimitedProver {
    fn prove(&self, request: ProofRequest<'_>, proof: &mut Vec<u8>) -> Result<(), MissingReason> {
        self.handler.answer_request(request, proof, |size_bytes| {
            self.bucket.lock().take_bytes(size_bytes, Instant::now())
        })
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

    fn take_bytes(&mut self, size_bytes: usize, now: Instant) -> Result<(), MissingReason> {
        let elapsed = now - std::mem::replace(&mut self.update_time, now);
        self.available_bytes = (self.available_bytes
            + self.bytes_per_second * elapsed.as_secs_f64())
        .min(self.bytes_per_second * BURST_PERIOD.as_secs_f64());
        if size_bytes as f64 <= self.available_bytes {
            self.available_bytes -= size_bytes as f64;
            return Ok(());
        }
        if now >= self.next_warning_time {
            self.next_warning_time = now + MIN_WARNING_INTERVAL;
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
        let mut bucket = TokenBucket::new(1_000, start);
        let times = (0..100_100).map(|index| start + Duration::from_millis(3_600_000 + index));
        let admitted_count = times.filter(|&now| bucket.take_bytes(500, now).is_ok()).count();
        assert_eq!(admitted_count * 500, (10 + 100) * 1_000);
    }
}
