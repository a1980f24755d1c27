//! Shares a session's downlink among its fetches, shortest remaining first.
//!
//! Coordinators send independently, so only the receiver can keep a large answer from filling the
//! queue in front of its link. It does so by requesting no more than a window of bytes at a time.
//! The window is a little above the bandwidth-delay product, so the link stays busy, and what is in
//! flight has nearly drained when the first proofs of a later query arrive.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use parking_lot::Mutex;
use tokio::sync::Notify;
use tokio::time::Instant;

use crate::QueryError;

/// The most queries of one session that fetch proofs or wait for the window.
pub const MAX_CONCURRENT_FETCHES: usize = 256;

/// The first and the smallest window. It is about one ordinary answer, so on a link of any speed a
/// large answer at most doubles the time of an ordinary one.
const MIN_WINDOW_BYTES: usize = 2 << 20;
const MAX_WINDOW_BYTES: usize = 64 << 20;
/// The window holds what the link delivers in this multiple of the shortest latency,
const LATENCY_GAIN: f64 = 1.5;
/// plus this time, for which a request may wait for a coordinator's next batch.
const BATCHING_ALLOWANCE: Duration = Duration::from_millis(30);
/// How long the highest delivery rate is remembered.
const RATE_LIFETIME: Duration = Duration::from_secs(10);

/// The bytes that one fetch still expects.
#[derive(Debug, Clone, Copy)]
pub(crate) struct DownlinkReservation {
    pub unrequested_bytes: usize,
    pub in_flight_bytes: usize,
}

/// What a fetch may request now.
#[derive(Debug, Clone, Copy)]
pub(crate) struct FetchBudget {
    pub available_bytes: usize,
    pub window_bytes: usize,
}

/// The scheduler of one session.
#[derive(Default)]
pub(crate) struct Downlink(Mutex<Schedule>);

/// One fetch's entry in a [`Downlink`]. Dropping it releases its part of the window.
pub(crate) struct Transfer<'a> {
    downlink: &'a Downlink,
    id: u64,
    window_opened: Arc<Notify>,
}

#[derive(Default)]
struct Schedule {
    transfers: BTreeMap<u64, (DownlinkReservation, Arc<Notify>)>,
    next_id: u64,
    delivered_bytes: u64,
    estimator: WindowEstimator,
}

/// Estimates the bandwidth-delay product from the highest rate and the shortest latency.
#[derive(Default)]
struct WindowEstimator {
    /// It never expires, because a later minimum would include the queue that the window causes.
    min_latency: Option<Duration>,
    /// In bytes a second, with the time of the sample.
    max_rate: Option<(f64, Instant)>,
}

impl Downlink {
    /// Returns the highest recent delivery rate in bytes a second, or 0.
    pub fn get_max_rate(&self) -> f64 {
        self.0.lock().estimator.max_rate.map_or(0.0, |(rate, _)| rate)
    }

    /// Adds a fetch that has no demand yet.
    pub fn start_transfer(&self) -> Result<Transfer<'_>, QueryError> {
        let mut schedule = self.0.lock();
        if schedule.transfers.len() >= MAX_CONCURRENT_FETCHES {
            let reason = format!("the session has {MAX_CONCURRENT_FETCHES} unfinished queries");
            return Err(QueryError::Overloaded(reason));
        }
        let (id, window_opened) = (schedule.next_id, Arc::<Notify>::default());
        let demand = DownlinkReservation { unrequested_bytes: 0, in_flight_bytes: 0 };
        schedule.transfers.insert(id, (demand, window_opened.clone()));
        schedule.next_id += 1;
        Ok(Transfer { downlink: self, id, window_opened })
    }
}

impl Transfer<'_> {
    /// Replaces the fetch's demand, and returns what it may request.
    pub fn update_demand(&self, demand: DownlinkReservation) -> FetchBudget {
        let mut schedule = self.downlink.0.lock();
        schedule.transfers.get_mut(&self.id).expect("only drop removes the entry").0 = demand;
        FetchBudget {
            available_bytes: schedule.distribute_window(self.id),
            window_bytes: schedule.estimator.compute_window_bytes(),
        }
    }

    /// Returns when the progress of another fetch may have made bytes available. Cancel safe.
    pub async fn wait_for_window(&self) {
        self.window_opened.notified().await;
    }

    /// Returns the size of all proofs that the session has verified.
    pub fn get_delivered_bytes(&self) -> u64 {
        self.downlink.0.lock().delivered_bytes
    }

    /// Counts verified proofs. Other bytes do not count, so no coordinator can inflate the window.
    pub fn record_delivery(&self, size_bytes: usize) {
        self.downlink.0.lock().delivered_bytes += size_bytes as u64;
    }

    /// Records that a request took `latency`. It was sent at `initial_delivered_bytes`.
    pub fn record_latency(&self, initial_delivered_bytes: u64, latency: Duration, now: Instant) {
        let mut schedule = self.downlink.0.lock();
        let delivered_bytes = schedule.delivered_bytes - initial_delivered_bytes;
        schedule.estimator.add_sample(delivered_bytes, latency, now);
    }
}

impl Drop for Transfer<'_> {
    fn drop(&mut self) {
        let mut schedule = self.downlink.0.lock();
        schedule.transfers.remove(&self.id);
        schedule.distribute_window(self.id);
    }
}

impl Schedule {
    /// Returns the bytes that are available to `caller_id`, and wakes the others that have some.
    ///
    /// A transfer gets the window less everything that shorter transfers still expect. Longer ones
    /// do not count, so a short transfer starts at once, and they pause until it has nearly ended.
    fn distribute_window(&self, caller_id: u64) -> usize {
        let count_bytes =
            |demand: &DownlinkReservation| demand.unrequested_bytes + demand.in_flight_bytes;
        let mut transfers: Vec<_> = self.transfers.iter().collect();
        transfers.sort_by_key(|(_, (demand, _))| count_bytes(demand));
        let (mut free_bytes, mut caller_bytes) = (self.estimator.compute_window_bytes(), 0);
        for (&id, (demand, window_opened)) in transfers {
            let available_bytes = free_bytes.saturating_sub(demand.in_flight_bytes);
            if id == caller_id {
                caller_bytes = available_bytes;
            } else if available_bytes > 0 && demand.unrequested_bytes > 0 {
                window_opened.notify_one();
            }
            free_bytes = free_bytes.saturating_sub(count_bytes(demand));
        }
        caller_bytes
    }
}

impl WindowEstimator {
    /// Adds a request during whose `latency` the session received `delivered_bytes`.
    fn add_sample(&mut self, delivered_bytes: u64, latency: Duration, now: Instant) {
        self.min_latency = Some(self.min_latency.map_or(latency, |other| other.min(latency)));
        // Proofs are counted in batches, so a shorter interval would overstate the rate.
        let rate = delivered_bytes as f64 / latency.max(BATCHING_ALLOWANCE / 3).as_secs_f64();
        if self.max_rate.is_none_or(|(max, time)| rate >= max || now > time + RATE_LIFETIME) {
            self.max_rate = Some((rate, now));
        }
    }

    fn compute_window_bytes(&self) -> usize {
        let (Some(min_latency), Some((rate, _))) = (self.min_latency, self.max_rate) else {
            return MIN_WINDOW_BYTES;
        };
        let duration = min_latency.mul_f64(LATENCY_GAIN) + BATCHING_ALLOWANCE;
        ((rate * duration.as_secs_f64()) as usize).clamp(MIN_WINDOW_BYTES, MAX_WINDOW_BYTES)
    }
}

#[cfg(test)]
mod tests {
    use futures::FutureExt;

    use super::*;

    /// Returns the available KiB.
    fn update_demand(transfer: &Transfer, unrequested_kib: usize, in_flight_kib: usize) -> usize {
        let demand = DownlinkReservation {
            unrequested_bytes: unrequested_kib << 10,
            in_flight_bytes: in_flight_kib << 10,
        };
        transfer.update_demand(demand).available_bytes >> 10
    }

    fn is_woken(transfer: &Transfer) -> bool {
        transfer.wait_for_window().now_or_never().is_some()
    }

    /// Keeps the window full for 30 s on a link of `rate` bytes a second, and returns the final
    /// queueing delay in milliseconds, or `None` if the link is not saturated.
    fn saturate_link(
        estimator: &mut WindowEstimator,
        now: &mut Instant,
        rate: f64,
    ) -> Option<u128> {
        let (min_latency, end_time) = (Duration::from_millis(80), *now + Duration::from_secs(30));
        loop {
            let window_bytes = estimator.compute_window_bytes();
            let transmission_time = Duration::from_secs_f64(window_bytes as f64 / rate);
            if *now >= end_time {
                return Some(transmission_time.checked_sub(min_latency)?.as_millis());
            }
            *now += transmission_time.max(min_latency);
            estimator.add_sample(window_bytes as u64, transmission_time.max(min_latency), *now);
        }
    }

    #[test]
    fn short_transfer_starts_at_once_and_pauses_a_long_one() {
        let downlink = Downlink::default();
        let [long, short] = [(); 2].map(|()| downlink.start_transfer().unwrap());
        assert_eq!(update_demand(&long, 50_000, 0), 2048);
        assert_eq!(update_demand(&long, 47_952, 2048), 0);
        assert_eq!(update_demand(&short, 1800, 0), 2048);
        update_demand(&short, 0, 1800);
        assert_eq!(update_demand(&long, 47_952, 300), 0);
        assert!(!is_woken(&long));

        update_demand(&short, 0, 1000);
        assert!(is_woken(&long));
        assert_eq!(update_demand(&long, 47_952, 300), 748);
    }

    #[test]
    fn dropped_transfer_wakes_only_those_that_fit_the_window() {
        let downlink = Downlink::default();
        let [first, second, third] = [10_000, 20_000, 30_000].map(|size_kib| {
            let transfer = downlink.start_transfer().unwrap();
            update_demand(&transfer, size_kib, 0);
            transfer
        });
        drop(first);
        assert_eq!([is_woken(&second), is_woken(&third)], [true, false]);
    }

    #[test]
    fn refuses_transfers_beyond_the_limit() {
        let downlink = Downlink::default();
        let mut transfers: Vec<_> = std::iter::from_fn(|| downlink.start_transfer().ok()).collect();
        assert_eq!(transfers.len(), MAX_CONCURRENT_FETCHES);
        transfers.pop();
        assert!(downlink.start_transfer().is_ok());
    }

    #[test]
    fn window_follows_the_link_rate_in_both_directions_with_a_short_queue() {
        let (mut estimator, mut now) = (WindowEstimator::default(), Instant::now());
        estimator.add_sample(0, Duration::from_millis(80), now);
        for rate in [12.5e6, 250e6, 50e6, 12.5e6] {
            let delay_ms = saturate_link(&mut estimator, &mut now, rate);
            assert!(matches!(delay_ms, Some(60..=90)), "{delay_ms:?} at {rate} bytes/s");
        }
    }
}
