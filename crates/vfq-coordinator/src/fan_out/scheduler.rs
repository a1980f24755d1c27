//! Decides when targets go to the shards. It does no I/O and reads no clock.
//!
//! One exchange with an owner costs far more CPU than one more request in it. So all queries that
//! arrive within a batch interval leave together, while a query that finds the coordinator idle
//! leaves at once. The interval grows with the queueing delay, so a saturated system does less work
//! for each query.
//!
//! Owners answer in order, so whatever is sent delays every later query. A query therefore leaves
//! only as its window and its analyst's budget allow, and light queries lead each batch.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use rustc_hash::FxHashMap;
use tokio::time::Instant;
use vfq_core::ids::MemberId;
use vfq_protocol::proofs::ProofTarget;

use super::query::{Job as _, Query};
use super::router::Assignment;
use crate::limits::{
    ANALYST_BURST, ANALYST_BYTES_PER_OWNER_SECOND, MAX_ANALYST_DEFICIT,
    MIN_ANALYST_BYTES_PER_SECOND,
};

/// A query of at most this cost, such as a retry, does not wait for the next batch.
const MAX_UNBATCHED_BYTES: usize = 12 << 10;

/// The most targets that leave between two batches, so that a burst of retries is batched too.
const UNBATCHED_TARGET_BUDGET: usize = 32;

/// The batch interval is this multiple of the queueing delay, within its bounds.
const INTERVAL_PER_QUEUEING_DELAY: u32 = 3;

/// The batch interval is at most this multiple of the configured one.
const MAX_INTERVAL_FACTOR: u32 = 4;

/// Budgets apply for this long after two analysts had jobs within this long.
const CONTENTION_PERIOD: Duration = Duration::from_secs(1);

/// A query and the targets that have not been sent to a shard.
pub struct Job {
    pub query: Arc<Query>,
    pub targets: VecDeque<ProofTarget>,
}

pub struct Scheduler {
    min_interval: Duration,
    jobs: Vec<Job>,
    next_batch_time: Instant,
    unbatched_budget: usize,
    /// When each analyst's charges so far would end at `bytes_per_second` (generic cell rate
    /// algorithm).
    charged_until: FxHashMap<MemberId, Instant>,
    bytes_per_second: usize,
    latest_arrival: Option<(MemberId, Instant)>,
    contended_until: Instant,
}

impl Scheduler {
    pub fn new(min_interval: Duration, now: Instant) -> Self {
        Self {
            min_interval,
            jobs: Vec::new(),
            next_batch_time: now,
            unbatched_budget: UNBATCHED_TARGET_BUDGET,
            charged_until: FxHashMap::default(),
            bytes_per_second: MIN_ANALYST_BYTES_PER_SECOND,
            latest_arrival: None,
            contended_until: now,
        }
    }

    /// Returns when [`Self::build_batch`] is due, if any job waits.
    pub fn get_batch_time(&self) -> Option<Instant> {
        (!self.jobs.is_empty()).then_some(self.next_batch_time)
    }

    /// Adds `job`, and returns the targets that do not wait for a batch.
    pub fn add_job(&mut self, mut job: Job, now: Instant) -> Option<Assignment> {
        if let Some((analyst, time)) = self.latest_arrival.replace((job.query.analyst, now))
            && analyst != job.query.analyst
            && now < time + CONTENTION_PERIOD
        {
            self.contended_until = now + CONTENTION_PERIOD;
        }
        let mut assignment = None;
        if job.targets.len() <= self.unbatched_budget
            && job.targets.len() * job.query.estimate_target_bytes() <= MAX_UNBATCHED_BYTES
        {
            self.unbatched_budget -= job.targets.len();
            assignment = self.take_targets(&mut job, now);
        }
        if !job.targets.is_empty() {
            self.jobs.push(job);
        }
        assignment
    }

    /// Starts a batch interval, and returns the targets to send, in order. `owner_count` owners
    /// are connected.
    pub fn build_batch(
        &mut self,
        now: Instant,
        queueing_delay: Duration,
        owner_count: usize,
    ) -> Vec<Assignment> {
        let interval = (queueing_delay * INTERVAL_PER_QUEUEING_DELAY)
            .clamp(self.min_interval, self.min_interval * MAX_INTERVAL_FACTOR);
        self.next_batch_time = now + interval;
        self.unbatched_budget = UNBATCHED_TARGET_BUDGET;
        self.bytes_per_second =
            (owner_count * ANALYST_BYTES_PER_OWNER_SECOND).max(MIN_ANALYST_BYTES_PER_SECOND);

        let mut jobs = std::mem::take(&mut self.jobs);
        jobs.retain(|job| !job.query.cancellation.is_cancelled());
        jobs.sort_by_cached_key(|job| job.query.estimate_target_bytes());
        let batch = jobs.iter_mut().filter_map(|job| self.take_targets(job, now)).collect();
        jobs.retain(|job| !job.targets.is_empty());
        self.jobs = jobs;
        batch
    }

    /// Charges the estimated cost in advance, and the excess of earlier proofs in arrears. So an
    /// understated estimate does not raise an analyst's rate.
    fn take_targets(&mut self, job: &mut Job, now: Instant) -> Option<Assignment> {
        let Job { query, targets } = job;
        let convert_to_time =
            |size_bytes| Duration::from_secs_f64(size_bytes as f64 / self.bytes_per_second as f64);
        let (target_bytes, excess_bytes) =
            (query.estimate_target_bytes(), query.take_excess_bytes());
        let mut count = query.count_dispatchable_targets(targets.len());
        if now < self.contended_until {
            let charged_until = self.charged_until.entry(query.analyst).or_insert(now);
            let deficit = charged_until.duration_since(now) + convert_to_time(excess_bytes);
            let budget = ANALYST_BURST.saturating_sub(deficit);
            count =
                count.min(budget.div_duration_f64(convert_to_time(target_bytes)).ceil() as usize);
            *charged_until =
                now + (deficit + convert_to_time(count * target_bytes)).min(MAX_ANALYST_DEFICIT);
        }
        query.add_reserved_bytes(count * target_bytes);
        (count > 0)
            .then(|| Assignment { query: query.clone(), targets: targets.drain(..count).collect() })
    }
}

#[cfg(test)]
mod tests {
    use vfq_core::ids::OwnerId;
    use vfq_protocol::proofs::{ProofChunk, ProveRequest};

    use super::*;
    use crate::admission::{Account, Load};
    use crate::fan_out::ChunkSink;

    const INTERVAL: Duration = Duration::from_millis(20);
    const OWNER_COUNT: usize = 150;

    struct NullSink;

    impl ChunkSink for NullSink {
        fn send_chunk(&self, _: ProofChunk) {}

        fn count_unsent_bytes(&self) -> usize {
            0
        }
    }

    struct Simulation {
        scheduler: Scheduler,
        accounts: [Arc<Account>; 2],
        now: Instant,
    }

    impl Simulation {
        fn new() -> Self {
            let now = Instant::now();
            Self { scheduler: Scheduler::new(INTERVAL, now), accounts: Default::default(), now }
        }

        /// Returns whether the job left without a batch. A job that is refused is dropped.
        fn add_job(
            &mut self,
            analyst: u32,
            target_count: usize,
            expected_proof_bytes: u32,
        ) -> bool {
            let owners = (0..target_count as u32).map(OwnerId);
            let request = ProveRequest {
                scan: Default::default(),
                targets: owners.map(|owner| ProofTarget::new(owner, 1)).collect(),
                expected_proof_bytes,
                max_proof_bytes: u32::MAX,
            };
            let account = &self.accounts[analyst as usize];
            Load::default().reserve_targets(account, target_count).is_ok_and(|reservation| {
                let query =
                    Query::new(MemberId(analyst), &request, reservation, Box::new(NullSink));
                let job = Job { query: Arc::new(query), targets: request.targets.into() };
                self.scheduler.add_job(job, self.now).is_some()
            })
        }

        fn run_batch(&mut self) -> Vec<Assignment> {
            self.now = self.scheduler.get_batch_time().unwrap();
            self.scheduler.build_batch(self.now, Duration::ZERO, OWNER_COUNT)
        }

        /// Has analyst 0 flood for 10 s with proofs of 8,000 bytes, and returns its bytes a second.
        fn measure_flood(&mut self, expected_proof_bytes: u32, has_other_analyst: bool) -> usize {
            let mut total_bytes = 0;
            for _ in 0..500 {
                (0..3).for_each(|_| _ = self.add_job(0, OWNER_COUNT, expected_proof_bytes));
                if has_other_analyst {
                    self.add_job(1, OWNER_COUNT, 450);
                }
                let (flood, others): (Vec<_>, Vec<_>) = self
                    .run_batch()
                    .into_iter()
                    .partition(|part| part.query.analyst == MemberId(0));
                let other_count: usize = others.iter().map(|part| part.targets.len()).sum();
                assert_eq!(other_count, OWNER_COUNT * usize::from(has_other_analyst));
                for Assignment { query, targets } in flood {
                    query.record_cost(targets.len() * 8_000);
                    total_bytes += targets.len() * 8_000;
                }
            }
            total_bytes / 10
        }
    }

    #[test]
    fn only_a_few_small_jobs_skip_the_batch_in_which_light_jobs_lead() {
        let mut simulation = Simulation::new();
        let is_unbatched = [(2, 20_000), (20, 450), (20, 450), (100, 900)]
            .map(|(target_count, proof_bytes)| simulation.add_job(0, target_count, proof_bytes));
        assert_eq!(is_unbatched, [false, true, false, false]);
        let target_counts = simulation.run_batch().into_iter().map(|part| part.targets.len());
        assert_eq!(Vec::from_iter(target_counts), [20, 100, 2]);
        assert_eq!(simulation.scheduler.get_batch_time(), None);
        simulation.add_job(0, 100, 450);
        assert_eq!(simulation.scheduler.get_batch_time(), Some(simulation.now + INTERVAL));
    }

    #[test]
    fn flood_is_held_to_its_budget_whatever_it_estimates_and_delays_no_other_analyst() {
        for expected_proof_bytes in [8_000, 0] {
            let rate = Simulation::new().measure_flood(expected_proof_bytes, true);
            let percent = rate * 100 / MIN_ANALYST_BYTES_PER_SECOND;
            assert!((85..=105).contains(&percent), "{percent}% at {expected_proof_bytes} bytes");
        }
    }

    #[test]
    fn sole_analyst_has_no_budget() {
        assert_eq!(Simulation::new().measure_flood(8_000, false), 150 * OWNER_COUNT * 8_000);
    }
}
