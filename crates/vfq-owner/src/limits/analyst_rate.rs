//! Keeps the scans that an owner answers for each analyst within `limits.analyst_scans_per_minute`.

use std::collections::BTreeMap;
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_core::ids::MemberId;
use vfq_core::state::MAX_ENROLLMENTS;
use vfq_net::proofs::MissingReason;
use vfq_net::rounds::AssignedScan;

/// The period of the limit. An idle analyst saves the allowance of one period.
const PERIOD: Duration = Duration::from_secs(60);

/// The generic cell rate algorithm, for each analyst.
pub struct AnalystLimit {
    scans_per_minute: Option<u32>,
    /// When each analyst's scans would end at the sustained rate.
    charged_until: Mutex<BTreeMap<MemberId, Instant>>,
}

impl AnalystLimit {
    pub fn new(scans_per_minute: Option<u32>) -> Self {
        Self { scans_per_minute, charged_until: Mutex::default() }
    }

    /// Charges all of `scan_count` scans to `analyst`, or none.
    pub fn charge_scans(&self, analyst: MemberId, scan_count: u32) -> Result<(), MissingReason> {
        match self.scans_per_minute {
            Some(rate) => self.charge_at(Instant::now(), rate, analyst, scan_count),
            None => Some(()),
        }
        .ok_or(MissingReason::RateLimit)
    }

    /// Charges each analyst its `scans`, and returns the analysts that exceed the limit.
    pub fn charge_lane(&self, scans: &[AssignedScan<'_>]) -> Vec<MemberId> {
        let mut scan_counts = BTreeMap::new();
        for scan in scans.iter().filter(|_| self.scans_per_minute.is_some()) {
            scan.analysts.iter().for_each(|&analyst| *scan_counts.entry(analyst).or_default() += 1);
        }
        scan_counts.retain(|&analyst, &mut count| self.charge_scans(analyst, count).is_err());
        scan_counts.into_keys().collect()
    }

    fn charge_at(&self, now: Instant, rate: u32, analyst: MemberId, scan_count: u32) -> Option<()> {
        let is_enrollable = u64::from(analyst.0) < MAX_ENROLLMENTS;
        let duration = (PERIOD * scan_count).checked_div(rate).filter(|_| is_enrollable)?;
        let mut accounts = self.charged_until.lock();
        let charged_until = accounts.entry(analyst).or_insert(now);
        let end = now.max(*charged_until) + duration;
        (end <= now + PERIOD).then(|| *charged_until = end)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn admits_one_minute_of_scans_at_once_and_then_the_rate_for_each_analyst() {
        let (limit, start) = (AnalystLimit::new(None), Instant::now());
        let count_admitted = |analyst, seconds| {
            let now = start + Duration::from_secs(seconds);
            std::iter::from_fn(|| limit.charge_at(now, 30, MemberId(analyst), 1)).count()
        };
        assert_eq!([count_admitted(0, 0), count_admitted(1, 0)], [30, 30]);
        assert_eq!([count_admitted(0, 10), count_admitted(1, 3_600)], [5, 30]);
        assert_eq!(limit.charge_at(start, 0, MemberId(2), 1), None);
    }
}
