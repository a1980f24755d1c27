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

impl ProvingBudget {
    /// Charges `load` to the first of `askers` that has so much left, and returns whether any has.
    pub fn charge_scan(
        &self,
        askers: impl IntoIterator<Item = MemberId>,
        (load, pin, root): (&ScanLoad, Option<PinId>, &OwnerRoot),
        (period, core_count): (Duration, usize),
        now: Instant,
    ) -> bool {
        let capacity = Capacity::for_owner(period, core_count);
        let (start_time, budget) = &mut *self.0.lock();
        if now >= *start_time + capacity.duration {
            (*start_time, *budget) = (now, Budget::default());
        }
        let period_index = (now - *start_time).div_duration_f64(period) as u64;
        let span = SpanSize::from_root(period_index, pin, root);
        let result = budget.charge_scans(askers, [(load, &span)].into_iter(), &capacity);
        result.inspect_err(|error| tracing::debug!(%error, "withheld a result")).is_ok()
    }
}
