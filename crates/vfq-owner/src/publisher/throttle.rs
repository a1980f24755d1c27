//! Bounds the memory of superseded versions by limiting the rate at which new ones are created.
//!
//! A superseded version must be kept for [`RETENTION`], and a large append shares almost no node
//! with it. This is a token bucket: half of the budget is available at once, and the other half
//! accrues over one retention period.

use std::time::Duration;

use tokio::time::Instant;

use crate::version::RETENTION;

/// The longest delay that one version causes, however small the budget is.
const MAX_DELAY: Duration = Duration::from_secs(20);

/// The state of the token bucket.
pub struct VersionThrottle {
    budget_bytes: usize,
    /// The time at which the bucket is full again.
    refill_time: Instant,
}

impl VersionThrottle {
    /// Creates a full bucket.
    pub fn new(budget_bytes: usize) -> Self {
        Self { budget_bytes: budget_bytes.max(1), refill_time: Instant::now() }
    }

    /// Accounts for a version that replaced `replaced_bytes`, and returns the delay of the next.
    pub fn add_version(&mut self, now: Instant, replaced_bytes: u64) -> Duration {
        let cost = RETENTION.mul_f64(2.0 * replaced_bytes as f64 / self.budget_bytes as f64);
        self.refill_time = self.refill_time.max(now) + cost.min(MAX_DELAY);
        self.refill_time.saturating_duration_since(now + RETENTION)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn allows_a_burst_and_then_keeps_one_retention_period_within_the_budget() {
        let (mut throttle, start) = (VersionThrottle::new(1_024), Instant::now());
        let (mut now, mut delays) = (start, Vec::new());
        while now < start + RETENTION {
            let delay = throttle.add_version(now, 32);
            delays.push(delay);
            now += delay;
        }
        assert_eq!(delays.iter().take_while(|delay| delay.is_zero()).count(), 16);
        assert_eq!(delays.len(), 32);
    }
}
