//! Hedged requests: attempts at several peers that overlap, so that no slow peer blocks a request.
//!
//! The caller chooses the peers, and decides which results end the request.

use std::collections::BTreeSet;
use std::future::{Ready, ready};
use std::time::Duration;

use futures::StreamExt;
use futures::future::{Join, join};
use futures::stream::FuturesUnordered;
use tokio::time::{Instant, sleep, sleep_until};

use crate::Link;
use vfq_protocol::limits::{EVIDENCE_BYTE_TIME, MAX_SERVER_FRAME_BYTES};

/// Time limits are this many times longer while a reply is arriving. The whole state takes seconds
/// on a slow link, and a hedged or repeated request would only divide that link.
const TRANSFER_TIME_FACTOR: u32 = 4;
/// The delay between two tests of whether a reply is arriving.
const TRANSFER_POLL_INTERVAL: Duration = Duration::from_millis(100);

/// The pending attempts of one request, with its timers. Dropping it cancels the attempts.
pub struct HedgedAttempts<F: Future> {
    attempts: FuturesUnordered<Join<Ready<usize>, F>>,
    pending_peers: BTreeSet<usize>,
    hedge_delay: Duration,
    hedge_timer: TransferTimer,
    timeout_timer: TransferTimer,
}

/// What [`HedgedAttempts::wait_for_event`] reports.
#[derive(Debug, PartialEq, Eq)]
pub enum HedgeEvent<T> {
    /// The attempt at the peer with this index has this result.
    Finished(usize, T),
    /// The hedge delay has passed, and starts again.
    HedgeDue,
    /// The request's timeout has passed.
    Timeout,
}

/// A timer that runs slower, by a bounded factor, while a reply is arriving.
pub struct TransferTimer {
    remaining: Duration,
    /// The start of the current poll interval, and the factor that applies during it.
    interval: Option<(Instant, u32)>,
}

impl<F: Future> HedgedAttempts<F> {
    /// Creates a request without attempts. A `timeout` of [`Duration::MAX`] never passes.
    pub fn new(hedge_delay: Duration, timeout: Duration) -> Self {
        Self {
            attempts: FuturesUnordered::new(),
            pending_peers: BTreeSet::new(),
            hedge_delay,
            hedge_timer: TransferTimer::new(hedge_delay),
            timeout_timer: TransferTimer::new(timeout),
        }
    }

    /// Returns the indexes of the peers whose attempts have not finished.
    pub fn pending_peers(&self) -> &BTreeSet<usize> {
        &self.pending_peers
    }

    /// Adds the `attempt` at the peer with `index`, which must have no pending one.
    pub fn start_attempt(&mut self, index: usize, attempt: F) {
        assert!(self.pending_peers.insert(index), "peer {index} has a pending attempt");
        self.attempts.push(join(ready(index), attempt));
    }

    /// Makes the next hedge due after `delay`.
    pub fn reset_hedge_timer(&mut self, delay: Duration) {
        self.hedge_timer = TransferTimer::new(delay);
    }

    /// Runs the attempts until the next event. The timers run slower while `has_reply` holds for
    /// the index of a pending peer. This is cancellation safe.
    pub async fn wait_for_event(
        &mut self,
        has_reply: impl Fn(usize) -> bool,
    ) -> HedgeEvent<F::Output> {
        let is_receiving = || self.pending_peers.iter().any(|&index| has_reply(index));
        tokio::select! {
            biased;
            Some((index, result)) = self.attempts.next() => {
                self.pending_peers.remove(&index);
                HedgeEvent::Finished(index, result)
            }
            () = self.timeout_timer.wait_until_expired(is_receiving) => HedgeEvent::Timeout,
            () = self.hedge_timer.wait_until_expired(is_receiving) => {
                self.reset_hedge_timer(self.hedge_delay);
                HedgeEvent::HedgeDue
            }
        }
    }
}

impl TransferTimer {
    /// Creates a timer of `duration`, which starts when it is first awaited.
    pub fn new(duration: Duration) -> Self {
        Self { remaining: duration, interval: None }
    }

    /// Waits for the remaining duration, of which any part during which `is_receiving` holds takes
    /// `TRANSFER_TIME_FACTOR` times as long. This is cancellation safe.
    pub async fn wait_until_expired(&mut self, is_receiving: impl Fn() -> bool) {
        while !self.remaining.is_zero() {
            let (start, factor) = *self.interval.get_or_insert_with(|| {
                (Instant::now(), if is_receiving() { TRANSFER_TIME_FACTOR } else { 1 })
            });
            let length = self.remaining.saturating_mul(factor).min(TRANSFER_POLL_INTERVAL);
            sleep_until(start + length).await;
            *self = Self::new(self.remaining.saturating_sub(start.elapsed() / factor));
        }
    }
}

/// Waits until no frame has been arriving on `link` for a total of `idle_timeout`, or for as long as
/// the largest state takes at 1 Mbit/s. It counts polls, so that decoding a state does not count.
pub async fn wait_for_state_timeout(link: &Link, idle_timeout: Duration) {
    let deadline = Instant::now() + EVIDENCE_BYTE_TIME * MAX_SERVER_FRAME_BYTES as u32;
    let mut idle_time = Duration::ZERO;
    while idle_time < idle_timeout && Instant::now() < deadline {
        sleep(TRANSFER_POLL_INTERVAL).await;
        if !link.is_receiving() {
            idle_time += TRANSFER_POLL_INTERVAL;
        }
    }
}

#[cfg(test)]
mod tests {
    use tokio::time::{sleep, timeout};

    use super::HedgeEvent::{Finished, HedgeDue, Timeout};
    use super::*;

    #[tokio::test(start_paused = true)]
    async fn neither_a_finished_attempt_nor_a_cancelled_wait_delays_the_timers() {
        let (start, from_ms) = (Instant::now(), Duration::from_millis);
        let mut attempts = HedgedAttempts::new(from_ms(400), from_ms(1_000));
        attempts.start_attempt(0, sleep(from_ms(5_000)));
        attempts.start_attempt(1, sleep(from_ms(390)));
        for expected in [(390, Finished(1, ())), (400, HedgeDue), (800, HedgeDue), (1_000, Timeout)]
        {
            let event = loop {
                if let Ok(event) = timeout(from_ms(7), attempts.wait_for_event(|_| false)).await {
                    break event;
                }
            };
            assert_eq!((start.elapsed().as_millis(), event), expected);
        }
        assert_eq!(*attempts.pending_peers(), BTreeSet::from([0]));
    }

    #[tokio::test(start_paused = true)]
    async fn arriving_reply_extends_a_timeout_by_a_bounded_factor() {
        for (transfer_ms, expected_ms) in [(0, 1_000), (2_000, 2_500), (u128::MAX, 4_000)] {
            let start = Instant::now();
            let is_receiving = || start.elapsed().as_millis() < transfer_ms;
            TransferTimer::new(Duration::from_secs(1)).wait_until_expired(is_receiving).await;
            assert_eq!(start.elapsed().as_millis(), expected_ms);
        }
    }
}
