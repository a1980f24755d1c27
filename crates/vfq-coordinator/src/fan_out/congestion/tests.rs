use std::collections::VecDeque;

use futures::FutureExt;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const STEP: Duration = Duration::from_millis(10);
const ROUND_TRIP: Duration = Duration::from_millis(40);
/// The time from an admission to the dispatch of its requests.
const ADMISSION_DELAY: Duration = Duration::from_millis(100);
/// In queries a second.
const CAPACITY: usize = 600;

/// A controller in front of one first-in, first-out server.
struct Simulation {
    control: CongestionControl,
    rng: StdRng,
    now: Duration,
    /// The dispatch time of each unanswered request, which may be in the future.
    requests: VecDeque<Duration>,
    latest_round_trip: Duration,
}

#[derive(Debug, Default)]
struct Totals {
    refused_count: usize,
    answered_count: usize,
    max_round_trip: Duration,
}

impl Simulation {
    fn new() -> Self {
        let mut simulation = Self {
            control: CongestionControl::new(AdmittedFractions::default()),
            rng: StdRng::seed_from_u64(1),
            now: Duration::ZERO,
            requests: VecDeque::new(),
            latest_round_trip: Duration::ZERO,
        };
        simulation.run_load(CAPACITY / 2, CAPACITY, 2_000);
        simulation
    }

    fn run_load(&mut self, offered_rate: usize, service_rate: usize, duration_ms: u64) -> Totals {
        let mut totals = Totals::default();
        for _ in 0..duration_ms / 10 {
            self.now += STEP;
            let (now, fraction) = (self.now, self.control.fractions.borrow()[0].unwrap_or(1.0));
            let arrivals = (0..100).filter(|_| self.rng.random_bool(offered_rate as f64 / 1e4));
            for _ in 0..arrivals.count() {
                if self.rng.random_bool(fraction) {
                    self.requests.push_back(now + ADMISSION_DELAY);
                } else {
                    totals.refused_count += 1;
                }
            }
            for _ in 0..service_rate / 100 {
                if let Some(time) = self.requests.pop_front_if(|time| *time + ROUND_TRIP <= now) {
                    self.latest_round_trip = now - time;
                    totals.max_round_trip = totals.max_round_trip.max(now - time);
                    totals.answered_count += 1;
                }
            }
            let age =
                self.requests.front().map_or(Duration::ZERO, |&time| now.saturating_sub(time));
            let pending = self.requests.iter().filter(|&&time| time <= now);
            let sample = LoadSample {
                standing_backlog: age.min(self.latest_round_trip).saturating_sub(ROUND_TRIP),
                queue_length: pending.clone().count(),
                pending_count: pending.clone().count(),
                dispatched_count: pending.filter(|&&time| time == now).count(),
            };
            self.control.add_sample(sample, now);
        }
        totals
    }
}

#[test]
fn overload_keeps_goodput_at_capacity_with_a_short_queue() {
    for factor in [2, 3, 10] {
        let mut simulation = Simulation::new();
        simulation.run_load(factor * CAPACITY, CAPACITY, factor as u64 * 1_500);
        let totals = simulation.run_load(factor * CAPACITY, CAPACITY, 20_000);
        assert!(totals.answered_count >= CAPACITY * 19, "{factor}: {totals:?}");
        assert!(totals.max_round_trip <= ROUND_TRIP + 3 * TARGET_BACKLOG, "{factor}: {totals:?}");
    }
}

#[test]
fn refuses_nothing_below_capacity_or_because_of_a_stall() {
    let mut simulation = Simulation::new();
    assert_eq!(simulation.run_load(CAPACITY * 9 / 10, CAPACITY, 60_000).refused_count, 0);
    for stall_ms in [200, 500, 2_000] {
        assert_eq!(simulation.run_load(CAPACITY / 2, 0, stall_ms).refused_count, 0);
        assert_eq!(simulation.run_load(CAPACITY / 2, CAPACITY, 5_000).refused_count, 0);
    }
}

#[test]
fn connections_learn_when_congestion_starts_and_ends() {
    let mut simulation = Simulation::new();
    let take_change = |changes: &mut BoxStream<bool>| changes.next().now_or_never().flatten();
    let mut earlier = watch_congestion(&simulation.control.fractions);
    assert_eq!(take_change(&mut earlier), None);

    simulation.run_load(2 * CAPACITY, CAPACITY, 5_000);
    let mut streams = [earlier, watch_congestion(&simulation.control.fractions)];
    assert_eq!(streams.each_mut().map(take_change), [Some(true); 2]);
    simulation.run_load(CAPACITY / 2, CAPACITY, 1_500);
    assert_eq!(streams.each_mut().map(take_change), [None; 2]);
    assert_eq!(simulation.run_load(CAPACITY / 2, CAPACITY, 3_000).refused_count, 0);
    assert_eq!(streams.each_mut().map(take_change), [Some(false); 2]);
}
