use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};

use super::*;

const STEP: Duration = Duration::from_millis(2);
const ROUND_TRIP: Duration = Duration::from_millis(150);
/// In queries a second.
const CAPACITY: f64 = 30.0;
const ANALYST_COUNT: u8 = 25;

/// A machine that divides its CPU equally among the fetches whose proofs have arrived.
struct Simulation<'a> {
    limiter: &'a ConcurrencyLimiter,
    rng: StdRng,
    /// Each fetch with its start time and its remaining CPU seconds.
    fetches: Vec<((QueryGuard<'a>, FetchGuard<'a>), Instant, f64)>,
    is_stalled: bool,
    refused_count: usize,
    latencies: Vec<Duration>,
}

impl<'a> Simulation<'a> {
    async fn start(limiter: &'a ConcurrencyLimiter) -> Self {
        let mut simulation = Self {
            limiter,
            rng: StdRng::seed_from_u64(1),
            fetches: Vec::new(),
            is_stalled: false,
            refused_count: 0,
            latencies: Vec::new(),
        };
        simulation.run_load(0.3, 10).await;
        simulation
    }

    fn submit_query(&mut self, analyst_index: u8) {
        let analyst = PublicKey([analyst_index; 32]);
        let cpu_seconds = self.rng.random_range(0.5..1.5) / CAPACITY;
        if let Ok(guard) = self.limiter.admit_query(analyst) {
            let guards = (guard, self.limiter.start_fetch(analyst));
            self.fetches.push((guards, Instant::now(), cpu_seconds));
        } else {
            self.refused_count += 1;
        }
    }

    async fn advance_time(&mut self) {
        tokio::time::advance(STEP).await;
        let ready = self.fetches.iter().filter(|fetch| fetch.1.elapsed() >= ROUND_TRIP);
        let running_count = if self.is_stalled { 0 } else { ready.count() };
        for (_, _, cpu_seconds) in &mut self.fetches[..running_count] {
            *cpu_seconds -= STEP.as_secs_f64() / running_count as f64;
        }
        for ((_, mut guard), start, _) in self.fetches.extract_if(.., |fetch| fetch.2 <= 0.0) {
            self.latencies.push(start.elapsed());
            guard.record_latency(start.elapsed());
        }
    }

    /// Offers `load` times the capacity.
    async fn run_load(&mut self, load: f64, seconds: u64) {
        let end_time = Instant::now() + Duration::from_secs(seconds);
        while Instant::now() < end_time {
            if self.rng.random_bool(load * CAPACITY * STEP.as_secs_f64()) {
                let analyst_index = self.rng.random_range(0..ANALYST_COUNT);
                self.submit_query(analyst_index);
            }
            self.advance_time().await;
        }
    }
}

fn build_limiter() -> ConcurrencyLimiter {
    ConcurrencyLimiter::new(MIN_FETCHES_PER_CORE * MIN_CORE_COUNT)
}

#[tokio::test(start_paused = true)]
async fn overload_keeps_goodput_at_capacity_with_bounded_latency_and_then_ends() {
    for load in [1.2, 2.0, 3.0] {
        let limiter = build_limiter();
        let mut simulation = Simulation::start(&limiter).await;
        simulation.run_load(load, 15).await;
        let max_latency = simulation.latencies.drain(..).max();
        assert!(max_latency < Some(Duration::from_secs(3)), "{max_latency:?} at {load}");
        simulation.run_load(load, 60).await;
        let (count, max_latency) = (simulation.latencies.len(), simulation.latencies.iter().max());
        assert!(count as f64 >= 0.95 * 60.0 * CAPACITY, "{count} at {load}");
        assert!(max_latency < Some(&Duration::from_secs(1)), "{max_latency:?} at {load}");

        simulation.run_load(0.3, 12).await;
        simulation.refused_count = 0;
        (0..100).for_each(|_| simulation.submit_query(0));
        assert_eq!(simulation.refused_count, 0);
    }
}

#[tokio::test(start_paused = true)]
async fn refuses_nothing_below_capacity_or_because_of_a_stall_or_one_batch() {
    let limiter = build_limiter();
    let mut simulation = Simulation::start(&limiter).await;
    simulation.run_load(0.7, 120).await;
    for stall_seconds in [1, 3, 10] {
        simulation.is_stalled = true;
        simulation.run_load(0.5, stall_seconds).await;
        simulation.is_stalled = false;
        simulation.run_load(0.5, 30).await;
    }
    (0..200).for_each(|_| simulation.submit_query(0));
    simulation.run_load(0.3, 30).await;
    assert_eq!(simulation.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn fixed_pool_of_workers_is_never_refused() {
    let limiter = build_limiter();
    let mut simulation = Simulation::start(&limiter).await;
    for _ in 0..15_000 {
        (simulation.fetches.len()..128).for_each(|_| simulation.submit_query(0));
        simulation.advance_time().await;
    }
    assert_eq!(simulation.refused_count, 0);
}

#[tokio::test(start_paused = true)]
async fn flooding_analyst_causes_only_its_own_refusals() {
    let (limiter, [flooder, other]) = (build_limiter(), [0, 1].map(|byte| PublicKey([byte; 32])));
    limiter.state.lock().mode =
        Mode::Limited { limit: 16, end_time: Instant::now() + RECOVERY_TIME };
    let _guards: Vec<_> = (0..100).map(|_| limiter.start_fetch(flooder)).collect();
    assert_eq!([flooder, other].map(|key| limiter.admit_query(key).is_ok()), [false, true]);
}
