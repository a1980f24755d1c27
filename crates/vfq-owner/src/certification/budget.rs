//! Keeps the rows that the prover of a period must read within what the owner's cores can do.
//!
//! The registry's leader admits scans by an estimate, but does not know which codes are frequent,
//! nor the size of a machine. Each coordinator has its own budget, since it can invent scans.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_certificate::Shares;
use vfq_core::ids::MemberId;

/// Below this fraction of the capacity, a charge costs no lookup of the analyst.
const UNATTRIBUTED_DIVISOR: u64 = 4;

/// The charges since the given time.
pub struct ProvingBudget(Mutex<(Instant, Shares)>);

impl Default for ProvingBudget {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), Shares::default())))
    }
}

impl ProvingBudget {
    /// Charges `time_ns` to the first of `askers` that has so much left, and returns whether any has.
    /// All analysts together get half of `core_count` cores, and at least one, for each `period`.
    pub fn charge_scan(
        &self,
        mut askers: impl Iterator<Item = MemberId>,
        time_ns: u64,
        (period, core_count): (Duration, usize),
        now: Instant,
    ) -> bool {
        let capacity_ns = (period.as_nanos() as u64).saturating_mul(core_count.max(2) as u64) / 2;
        let (start_time, shares) = &mut *self.0.lock();
        if now >= *start_time + period {
            (*start_time, *shares) = (now, Shares::default());
        }
        if time_ns == 0 || shares.get_total() + time_ns <= capacity_ns / UNATTRIBUTED_DIVISOR {
            shares.add_usage(None, time_ns);
            return true;
        }
        let payer = askers.find(|&asker| shares.get_available(asker, capacity_ns) >= time_ns);
        payer.inspect(|_| shares.add_usage(payer, time_ns)).is_some()
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn one_analyst_leaves_a_share_to_another_and_gets_a_new_one_each_period() {
        let (budget, period, now) =
            (ProvingBudget::default(), Duration::from_secs(100), Instant::now());
        let count_seconds = |analyst, now| {
            let charge = || {
                budget.charge_scan([MemberId(analyst)].into_iter(), 1_000_000_000, (period, 2), now)
            };
            std::iter::repeat_with(charge).take_while(|&is_admitted| is_admitted).count()
        };
        assert_eq!([count_seconds(0, now), count_seconds(1, now)], [85, 12]);
        assert_eq!(count_seconds(0, now + period), 85);
    }
}
