//! The cost that a lane may have in flight, adapted to what the network serves without queueing.

use std::ops::RangeInclusive;

/// A lane that takes this much longer than the fastest recent one has waited in some queue.
const QUEUEING_TICKS: f64 = 1.5;
/// The shortest latency rises by one tick in this many lanes, so that it follows a slower network.
const LATENCY_AGING_LANE_COUNT: f64 = 4_000.0;
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.85;

pub(super) struct Window {
    pub size_us: f64,
    bounds_us: RangeInclusive<f64>,
    min_latency_ticks: f64,
}

impl Window {
    pub fn new(bounds_us: RangeInclusive<f64>) -> Self {
        let size_us = compute_initial_size(&bounds_us);
        Self { size_us, bounds_us, min_latency_ticks: f64::INFINITY }
    }

    /// A round of the whole window would leave each stage idle while it is in another.
    pub fn get_max_round_cost_us(&self) -> u64 {
        self.size_us as u64 / 2
    }

    /// Records that a lane was answered after `latency_ticks`. The window grows beyond its initial
    /// size only while it `is_limiting`, so a sudden burst finds no untested room.
    pub fn record_latency(&mut self, latency_ticks: u64, is_limiting: bool) {
        let latency_ticks = latency_ticks as f64;
        self.min_latency_ticks =
            latency_ticks.min(self.min_latency_ticks + LATENCY_AGING_LANE_COUNT.recip());
        if latency_ticks > self.min_latency_ticks + QUEUEING_TICKS {
            self.size_us *= DECREASE_FACTOR;
        } else if is_limiting || self.size_us < compute_initial_size(&self.bounds_us) {
            self.size_us *= INCREASE_FACTOR;
        }
        self.size_us = self.size_us.clamp(*self.bounds_us.start(), *self.bounds_us.end());
    }
}

fn compute_initial_size(bounds_us: &RangeInclusive<f64>) -> f64 {
    (bounds_us.start() * bounds_us.end()).sqrt()
}
