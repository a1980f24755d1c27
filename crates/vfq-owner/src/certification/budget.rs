//! Keeps the certificate of a period within what the owner can prove and upload.
//!
//! The registry's leader admits scans by an estimate, but knows neither the owner's rows nor its
//! machine. Each coordinator has its own budget, since it can invent scans.

use std::time::{Duration, Instant};

use parking_lot::Mutex;
use vfq_certificate::{Budget, Capacity, ScanLoad, SpanSize};
use vfq_core::ids::{MemberId, PinId};
use vfq_core::root::OwnerRoot;

/// The charges since the given time.
pub struct ProvingBudget(Mutex<(Instant, Budget)>);

impl Default for ProvingBudget {
    fn default() -> Self {
        Self(Mutex::new((Instant::now(), Budget::default())))
    }
}

/// What the results of one reply share: their budget, its capacity and their span.
pub struct ReplyCharges<'a> {
    budget: &'a ProvingBudget,
    capacity: Capacity,
    span: SpanSize,
}

impl ProvingBudget {
    /// Prepares the charges of a reply at `root`. It starts a new budget if the last has ended by `now`.
    pub fn start_reply(
        &self,
        (pin, root): (Option<PinId>, &OwnerRoot),
        (period, core_count): (Duration, usize),
        now: Instant,
    ) -> ReplyCharges<'_> {
        let capacity = Capacity::for_owner(period, core_count);
        let (start_time, budget) = &mut *self.0.lock();
        if now >= *start_time + capacity.duration {
            (*start_time, *budget) = (now, Budget::default());
        }
        let period_index = (now - *start_time).div_duration_f64(period) as u64;
        ReplyCharges { budget: self, capacity, span: SpanSize::from_root(period_index, pin, root) }
    }
}

impl ReplyCharges<'_> {
    /// Charges `load` to the first of `askers` that has so much left, and returns whether any has.
    pub fn charge_scan(&self, askers: impl IntoIterator<Item = MemberId>, load: &ScanLoad) -> bool {
        let loads = [(load, &self.span)].into_iter();
        let result = self.budget.0.lock().1.charge_scans(askers, loads, &self.capacity);
        result.inspect_err(|error| tracing::debug!(%error, "withheld a result")).is_ok()
    }
}

#[cfg(test)]
mod tests {
    use vfq_certificate::ResultSize;
    use vfq_core::base_schema::{DISPENSE_AMOUNT, build_base_schema};
    use vfq_core::ids::OwnerId;
    use vfq_core::predicate::Predicate;
    use vfq_core::row_scan::RowScan;
    use vfq_replica::testing::TestRegistry;

    use super::*;

    #[test]
    fn one_analyst_leaves_a_share_to_another_and_gets_a_new_one_each_period() {
        let (root, _) = TestRegistry::new(1).build_root(OwnerId(0), 1_000);
        let root = OwnerRoot { row_count: 1_000_000, ..root };
        let scan = RowScan::new(Predicate::TRUE, Vec::new(), vec![DISPENSE_AMOUNT]);
        let (row_count, schema) = (root.row_count, build_base_schema());
        let size =
            ResultSize { row_count, read_row_count: row_count, cell_count: 1, cell_bytes: 1 << 16 };
        let load = ScanLoad::from_result(&scan, &schema, size, |_, _| 1, |_| row_count);
        let (budget, period) = (ProvingBudget::default(), Duration::from_secs(600));
        let start = budget.0.lock().0;
        let count_admitted = |analyst, now| {
            let charges = budget.start_reply((None, &root), (period, 1), now);
            (0..1_000_000).take_while(|_| charges.charge_scan([MemberId(analyst)], &load)).count()
        };
        let first_count = count_admitted(0, start);
        assert!((1..1_000_000).contains(&first_count), "{first_count}");
        assert!(count_admitted(1, start) > 0);
        assert_eq!(count_admitted(0, start + period - Duration::from_millis(1)), 0);
        assert_eq!(count_admitted(0, start + period), first_count);
    }
}
