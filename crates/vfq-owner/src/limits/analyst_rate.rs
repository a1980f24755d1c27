//! Keeps the scans that an owner answers for each analyst within `limits.analyst_scans_per_minute`.

use std::collections::{BTreeMap, VecDeque};
use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::MemberId;
use vfq_core::state::MAX_ENROLLMENTS;
use vfq_net::proofs::MissingReason;
use vfq_net::rounds::LaneTask;

/// The period of the limit. An idle analyst saves the allowance of one period.
const PERIOD: Duration = Duration::from_secs(60);
const MAX_RECENT_CHARGES: usize = 1_024;

/// The generic cell rate algorithm, for each analyst.
pub struct AnalystLimit {
    scans_per_minute: Option<u32>,
    /// When each analyst's scans would end at the sustained rate.
    charged_until: Mutex<BTreeMap<MemberId, Instant>>,
    /// The second coordinator can repeat a lane, which must not count again.
    recent_charges: Mutex<VecDeque<Hash>>,
}

impl AnalystLimit {
    pub fn new(scans_per_minute: Option<u32>) -> Self {
        Self { scans_per_minute, charged_until: Mutex::default(), recent_charges: Mutex::default() }
    }

    /// Charges all of `scan_count` scans to `analyst`, or none.
    pub fn charge_scans(&self, analyst: MemberId, scan_count: u32) -> Result<(), MissingReason> {
        match self.scans_per_minute {
            Some(rate) => self.charge_at(Instant::now(), rate, analyst, scan_count),
            None => Some(()),
        }
        .ok_or(MissingReason::RateLimit)
    }

    /// Charges each analyst its scans of `task`, and returns the analysts that exceed the limit.
    pub fn charge_lane(&self, task: &LaneTask<'_>) -> Vec<MemberId> {
        let mut positions = BTreeMap::<_, Vec<_>>::new();
        for scan in task.scans.iter().filter(|_| self.scans_per_minute.is_some()) {
            for &analyst in &scan.analysts {
                positions.entry(analyst).or_default().push(scan.position);
            }
        }
        let limited = positions.into_iter().filter_map(|(analyst, positions)| {
            let charge = hash_value("vfq/lane-charge/v1", &(task.lane, analyst, &positions));
            let mut recent = self.recent_charges.lock();
            if !recent.contains(&charge) {
                if self.charge_scans(analyst, positions.len() as u32).is_err() {
                    return Some(analyst);
                }
                recent.push_front(charge);
                recent.truncate(MAX_RECENT_CHARGES);
            }
            None
        });
        limited.collect()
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
