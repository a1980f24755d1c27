//! The cost that a lane may have in flight, adapted to what the network serves without queueing.

use std::ops::RangeInclusive;

use crate::node::count_ticks;

/// A lane that takes this much longer than the fastest recent one has waited in some queue.
const QUEUEING_TICKS: f64 = 1.5;
/// A longer wait takes the window below its bounds. Coordinators report owners as late after 1 s.
const MAX_QUEUEING_TICKS: f64 = count_ticks(600) as f64;
/// The shortest latency rises by one tick in this many lanes, so that it follows a slower network.
const LATENCY_AGING_LANE_COUNT: f64 = 4_000.0;
const INCREASE_FACTOR: f64 = 1.05;
const DECREASE_FACTOR: f64 = 0.85;
/// The increase of a window that is below its bounds.
const RECOVERY_FACTOR: f64 = 1.25;
/// Less than any request costs. A window without a lane admits one request of any cost.
const MIN_SIZE_US: f64 = 100.0;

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

    /// Records that a lane was answered after `latency_ticks`, and returns the ticks that it has
    /// waited in queues. `load_us` is its cost, or the window's size at its start if that is more.
    /// The window grows beyond its initial size only while it
    /// `is_limiting`, so a sudden burst finds no untested room.
    pub fn record_latency(&mut self, load_us: f64, latency_ticks: u64, is_limiting: bool) -> f64 {
        let (latency_ticks, (min_us, max_us)) =
            (latency_ticks as f64, self.bounds_us.clone().into_inner());
        self.min_latency_ticks =
            latency_ticks.min(self.min_latency_ticks + LATENCY_AGING_LANE_COUNT.recip());
        let queueing_ticks = latency_ticks - self.min_latency_ticks;
        let size_us = if queueing_ticks > MAX_QUEUEING_TICKS {
            self.size_us.min(load_us * MAX_QUEUEING_TICKS / queueing_ticks)
        } else if self.size_us < min_us {
            let has_room = queueing_ticks * RECOVERY_FACTOR < MAX_QUEUEING_TICKS;
            self.size_us * if has_room { RECOVERY_FACTOR } else { 1.0 }
        } else if queueing_ticks > QUEUEING_TICKS {
            min_us.max(self.size_us * DECREASE_FACTOR)
        } else if is_limiting || self.size_us < compute_initial_size(&self.bounds_us) {
            self.size_us * INCREASE_FACTOR
        } else {
            self.size_us
        };
        self.size_us = size_us.clamp(MIN_SIZE_US, max_us);
        queueing_ticks
    }
}

fn compute_initial_size(bounds_us: &RangeInclusive<f64>) -> f64 {
    (bounds_us.start() * bounds_us.end()).sqrt()
}
