//! Measures how long the other nodes take to answer, so that the election timeouts outlast that.
//!
//! A ping passes through both consensus threads, so it includes the link, its queue and the peer's
//! disk. Only the fastest quorum counts, so one slow node changes no other node's timeouts.

use std::collections::BTreeMap;

use super::slow_leader::{SlownessHistory, is_slower_than_majority};
use super::{TICK_INTERVAL, count_ticks};

const PING_INTERVAL_TICKS: u64 = count_ticks(200);

/// The timeouts grow by their base length for each round trip of this length.
const BASE_ROUND_TRIP_TICKS: u64 = count_ticks(300);
const MAX_TIMEOUT_FACTOR: u64 = 4;

/// The time for which a slow round trip counts.
const SAMPLE_LIFETIME_TICKS: u64 = count_ticks(20_000);

/// A peer that has not answered for this long counts as neither fast nor slow.
const SILENCE_TICKS: u64 = count_ticks(1_000);

#[derive(Default)]
pub(super) struct RoundTrips {
    /// The greatest recent factor of each peer, and the tick at which it expires.
    factors: BTreeMap<usize, (u64, u64)>,
    /// The ticks at which each peer's latest answered ping was sent and was answered.
    latest: BTreeMap<usize, (u64, u64)>,
    histories: BTreeMap<usize, SlownessHistory>,
}

impl RoundTrips {
    /// Expires old samples, and returns whether a ping is due at `tick`.
    pub fn advance_to(&mut self, tick: u64) -> bool {
        self.factors.retain(|_, (_, expiry_tick)| *expiry_tick > tick);
        self.latest.retain(|_, (_, pong_tick)| *pong_tick + SILENCE_TICKS > tick);
        tick % PING_INTERVAL_TICKS == 1
    }

    /// Records that `peer` has answered the ping of `ping_tick` at `tick`.
    pub fn add_sample(&mut self, peer: usize, ping_tick: u64, tick: u64) {
        let factor = 1 + tick.saturating_sub(ping_tick) / BASE_ROUND_TRIP_TICKS;
        let sample = (factor.min(MAX_TIMEOUT_FACTOR), tick + SAMPLE_LIFETIME_TICKS);
        let greatest = self.factors.entry(peer).or_default();
        *greatest = sample.max(*greatest);
        self.latest.insert(peer, (ping_tick, tick));
    }

    /// Compares the sample that `peer` has just added, and returns whether it has long been slow.
    pub fn check_slowness(&mut self, peer: usize, node_count: usize) -> bool {
        let get_delay = |&(ping_tick, pong_tick): &(u64, u64)| {
            TICK_INTERVAL * pong_tick.saturating_sub(ping_tick) as u32
        };
        // This node answers itself at once.
        let delays = Vec::from_iter(self.latest.values().chain(&[(0, 0)]).map(get_delay));
        let history = self.histories.entry(peer).or_default();
        history.add_sample(is_slower_than_majority(
            get_delay(&self.latest[&peer]),
            &delays,
            node_count,
        ));
        history.is_sustained()
    }

    /// Returns the factor of the timeouts within which a quorum, with this node, answers.
    pub fn get_timeout_factor(&self, quorum_size: usize) -> u64 {
        let mut factors = Vec::from_iter(self.factors.values().map(|&(factor, _)| factor));
        factors.sort_unstable();
        factors.into_iter().take(quorum_size - 1).max().unwrap_or(1)
    }
}
