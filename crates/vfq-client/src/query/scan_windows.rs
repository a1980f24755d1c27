//! Limits the scans that a session's queries at a pin ask of one owner at a time.
//!
//! An owner withholds a batch that exceeds its time for a lane, its rate limit or its upload limit.
//! The leader merges concurrent requests into one lane, so all queries share the owner's window.

use std::collections::BTreeMap;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::sync::futures::Notified;
use vfq_core::ids::{OwnerId, PinId};
use vfq_protocol::limits::LANE_TIMEOUT;
use vfq_protocol::rounds::MAX_LANE_SCANS;
use vfq_verify::answer::ReportedReason;

/// After a round of this duration, twice as many scans could exceed an owner's time for a lane.
const SLOW_ROUND_TIME: Duration = LANE_TIMEOUT.checked_div(3).unwrap();
/// After such a round, a window grows by the delivered scans divided by this.
const SLOW_GROWTH_DIVISOR: usize = 8;

/// The windows of the owners that have recently failed to deliver. The others have no limit.
#[derive(Default)]
pub(super) struct ScanWindows {
    windows: Mutex<BTreeMap<(PinId, OwnerId), Window>>,
    releases: Notify,
}

struct Window {
    max_scan_count: usize,
    reserved_count: usize,
    /// Why the owner's last round has lacked results, if it has.
    failure: Option<ReportedReason>,
}

/// The scans that one round may ask. Dropping it releases them.
pub(super) struct Reservation<'a> {
    windows: &'a ScanWindows,
    pin: PinId,
    /// For each owner, the number of scans and whether its window counts them.
    counts: BTreeMap<OwnerId, (usize, bool)>,
}

impl ScanWindows {
    /// Reserves as many as fit of the `scan_counts` of each owner.
    pub fn reserve_scans(
        &self,
        pin: PinId,
        scan_counts: impl Iterator<Item = (OwnerId, usize)>,
    ) -> Reservation<'_> {
        let mut windows = self.windows.lock();
        let counts = scan_counts.filter_map(|(owner, count)| {
            let Some(window) = windows.get_mut(&(pin, owner)) else {
                return Some((owner, (count, false)));
            };
            let count = count.min(window.max_scan_count.saturating_sub(window.reserved_count));
            window.reserved_count += count;
            (count > 0).then_some((owner, (count, true)))
        });
        Reservation { windows: self, pin, counts: counts.collect() }
    }

    /// Returns a future that is ready at the next release of a reservation.
    pub fn wait_for_release(&self) -> Notified<'_> {
        self.releases.notified()
    }

    /// Returns why the last round of `owner` has lacked results, if it has.
    pub fn get_failure(&self, pin: PinId, owner: OwnerId) -> Option<ReportedReason> {
        self.windows.lock().get(&(pin, owner))?.failure
    }
}

impl Reservation<'_> {
    /// Iterates over the owners that may be asked, each with its number of scans.
    pub fn list_scan_counts(&self) -> impl Iterator<Item = (OwnerId, usize)> {
        self.counts.iter().map(|(&owner, &(count, _))| (owner, count))
    }

    /// Halves the windows of the owners with `failures` in a round of `duration`, and enlarges the others.
    pub fn record_round(&self, failures: &BTreeMap<OwnerId, ReportedReason>, duration: Duration) {
        let mut windows = self.windows.windows.lock();
        for (&owner, &(count, is_counted)) in &self.counts {
            let (key, failure) = ((self.pin, owner), failures.get(&owner).copied());
            if failure.is_some() {
                let window = Window { max_scan_count: count, reserved_count: 0, failure };
                let window = windows.entry(key).or_insert(window);
                window.max_scan_count = window.max_scan_count.min(count.div_ceil(2));
                window.failure = failure;
            } else if let Some(window) = windows.get_mut(&key).filter(|_| is_counted) {
                let divisor = if duration < SLOW_ROUND_TIME { 1 } else { SLOW_GROWTH_DIVISOR };
                window.max_scan_count += count.div_ceil(divisor);
                window.failure = None;
            }
        }
    }
}

impl Drop for Reservation<'_> {
    fn drop(&mut self) {
        let mut windows = self.windows.windows.lock();
        for (&owner, &(count, _)) in self.counts.iter().filter(|(_, (_, is_counted))| *is_counted) {
            let window = windows.get_mut(&(self.pin, owner)).expect("a reserved window remains");
            window.reserved_count -= count;
            if window.reserved_count == 0 && window.max_scan_count >= MAX_LANE_SCANS as usize {
                windows.remove(&(self.pin, owner));
            }
        }
        if !self.counts.is_empty() {
            self.windows.releases.notify_waiters();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const OWNERS: [OwnerId; 2] = [OwnerId(0), OwnerId(1)];

    fn reserve_scans(windows: &ScanWindows) -> (Reservation<'_>, Vec<usize>) {
        let reservation = windows.reserve_scans(PinId(0), OWNERS.map(|it| (it, 64)).into_iter());
        let counts = reservation.list_scan_counts().map(|(_, count)| count).collect();
        (reservation, counts)
    }

    #[test]
    fn window_follows_what_its_owner_delivers() {
        let windows = ScanWindows::default();
        for (expected_count, has_failed, seconds) in [
            (64, true, 5),
            (32, true, 0),
            (16, false, 4),
            (18, true, 5),
            (9, false, 1),
            (18, false, 1),
            (36, false, 1),
            (64, false, 1),
        ] {
            let (reservation, counts) = reserve_scans(&windows);
            assert_eq!(counts, [expected_count, 64]);
            let failure = has_failed.then_some(ReportedReason::Stalled);
            let failures = failure.map(|reason| (OWNERS[0], reason)).into_iter().collect();
            reservation.record_round(&failures, Duration::from_secs(seconds));
            assert_eq!(windows.get_failure(PinId(0), OWNERS[0]), failure);
        }
    }

    #[test]
    fn concurrent_queries_share_a_window() {
        let windows = ScanWindows::default();
        let failures = [(OWNERS[0], ReportedReason::RateLimit)].into();
        reserve_scans(&windows).0.record_round(&failures, Duration::ZERO);
        let (first, counts) = reserve_scans(&windows);
        assert_eq!((counts, reserve_scans(&windows).1), (vec![32, 64], vec![64]));
        drop(first);
        assert_eq!(reserve_scans(&windows).1, [32, 64]);
    }
}
