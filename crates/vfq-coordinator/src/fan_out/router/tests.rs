use parking_lot::Mutex;
use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use tokio::sync::mpsc;
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_protocol::proofs::{ProofChunk, append_item};

use super::*;
use crate::fan_out::Task;

/// The chunks of one job: those that were read, and the channel of the others.
struct Chunks(Mutex<(Vec<ProofChunk>, mpsc::UnboundedReceiver<ProofChunk>)>);

impl Chunks {
    fn list_chunks(&self) -> Vec<ProofChunk> {
        let (chunks, receiver) = &mut *self.0.lock();
        chunks.extend(std::iter::from_fn(|| receiver.try_recv().ok()));
        chunks.clone()
    }

    fn list_owners(&self, predicate: impl Fn(Outcome<'_>) -> bool) -> Vec<u32> {
        let chunks = self.list_chunks();
        let items = chunks.iter().flat_map(ProofChunk::iter).map(Result::unwrap);
        let mut owners: Vec<u32> =
            items.filter(|item| predicate(item.1)).map(|item| item.0.0).collect();
        owners.sort_unstable();
        owners
    }

    fn list_late_owners(&self) -> Vec<u32> {
        self.list_owners(|outcome| outcome == Outcome::Late)
    }

    fn list_stalled_owners(&self) -> Vec<u32> {
        self.list_owners(|outcome| outcome == Outcome::Missing(MissingReason::Stalled))
    }
}

const OWNER_COUNT: u32 = 8;

/// A router with simulated time, whose owners answer each request with its scan.
struct Simulation {
    router: Router,
    ids: Vec<ConnectionId>,
    now: Duration,
}

impl Simulation {
    /// Starts after enough queries that owner `n` has a round-trip time of `round_trip_ms(n)`, which
    /// must not decrease with `n`.
    fn new(round_trip_ms: impl Fn(u32) -> u64) -> Self {
        let mut simulation =
            Self { router: Router::default(), ids: Vec::new(), now: Duration::ZERO };
        (0..OWNER_COUNT).for_each(|owner| simulation.connect_owner(owner));
        for _ in 0..30 {
            let start_time = simulation.now;
            simulation.start_query(b"warm-up");
            for owner in 0..OWNER_COUNT {
                simulation.now = start_time + Duration::from_millis(round_trip_ms(owner));
                simulation.answer_requests(owner as usize);
            }
        }
        simulation
    }

    fn connect_owner(&mut self, owner: u32) {
        let id = self.router.add_connection(OwnerId(owner));
        self.router.set_serving(id, true);
        self.ids.push(id);
    }

    fn start_query(&mut self, scan: &[u8]) -> Chunks {
        self.start_query_with_estimate(scan, Duration::ZERO)
    }

    fn start_query_with_estimate(&mut self, scan: &[u8], expected_time: Duration) -> Chunks {
        let targets: Vec<_> =
            (0..OWNER_COUNT).map(|owner| ProofTarget::new(OwnerId(owner), 1)).collect();
        let task = Arc::new(Task { assignment: Hash::ZERO, encoded: encode(&scan) });
        let tasks = targets.iter().map(|target| (target.owner, task.clone())).collect();
        let (chunks, receiver) = mpsc::unbounded_channel();
        let job = LaneJob { tasks, expected_time, costly_owners: Default::default(), chunks };
        self.router.dispatch_assignment(Assignment { job: Arc::new(job), targets }, self.now);
        Chunks(Mutex::new((Vec::new(), receiver)))
    }

    fn answer_requests(&mut self, index: usize) {
        let (id, context) = (self.ids[index], Context::from_waker(Waker::noop()));
        if let Poll::Ready(batch) = self.router.poll_batch(id, &context) {
            let mut outcomes = Vec::new();
            for request in decode_items::<(u64, &[u8])>(&batch) {
                append_item(&mut outcomes, &Outcome::Proof(request.unwrap().1));
            }
            self.router.handle_outcomes(id, &outcomes, self.now).unwrap();
        }
    }

    fn advance_time(&mut self, duration_ms: u64) {
        self.now += Duration::from_millis(duration_ms);
        self.router.sweep(self.now);
    }
}

#[test]
fn owner_is_late_by_its_own_round_trip_time_and_then_stalled() {
    let mut simulation = Simulation::new(|owner| if owner == 7 { 200 } else { 10 });
    let first = simulation.start_query(b"first");
    (1..7).for_each(|index| simulation.answer_requests(index));
    simulation.advance_time(110);
    assert!(first.list_late_owners().is_empty());
    simulation.advance_time(1);
    assert_eq!(first.list_late_owners(), [0]);
    simulation.advance_time(129);
    simulation.answer_requests(7);
    assert_eq!(first.list_late_owners(), [0]);

    let second = simulation.start_query(b"second");
    assert_eq!(second.list_late_owners(), [0]);
    (1..8).for_each(|index| simulation.answer_requests(index));
    simulation.advance_time(1260);
    assert!(first.list_stalled_owners().is_empty());
    simulation.advance_time(1);
    let third = simulation.start_query(b"third");
    (1..8).for_each(|index| simulation.answer_requests(index));
    for query in [first, second, third] {
        assert_eq!(query.list_stalled_owners(), [0]);
    }
}

#[test]
fn owner_is_reported_once_as_evaluating_and_is_stalled_when_its_progress_ends() {
    for (last_progress_ms, expected_stall_ms) in [(3_000, 4_500), (60_000, 9_000)] {
        let mut simulation = Simulation::new(|_| 10);
        let query = simulation.start_query(b"scan");
        (1..8).for_each(|index| simulation.answer_requests(index));
        let stall_ms = (500..20_000).step_by(500).find(|&time_ms| {
            simulation.advance_time(500);
            if time_ms <= last_progress_ms {
                simulation.router.handle_progress(simulation.ids[0], simulation.now);
            }
            !query.list_stalled_owners().is_empty()
        });
        assert_eq!(stall_ms, Some(expected_stall_ms));
        let notice = Outcome::Evaluating { is_costly: false };
        assert_eq!(query.list_owners(|outcome| outcome == notice), [0]);
    }
}

#[test]
fn large_proof_gets_time_for_its_transmission() {
    let mut simulation = Simulation::new(|_| 10);
    let query = simulation.start_query_with_estimate(b"scan", Duration::from_millis(100));
    (1..8).for_each(|index| simulation.answer_requests(index));
    simulation.advance_time(210);
    assert!(query.list_late_owners().is_empty());
    simulation.advance_time(1);
    assert_eq!(query.list_late_owners(), [0]);
}

#[test]
fn large_proof_does_not_postpone_the_detection_of_a_later_stall() {
    let mut simulation = Simulation::new(|_| 10);
    simulation.start_query_with_estimate(&[0; 125_000], Duration::from_millis(100));
    simulation.advance_time(100);
    (0..8).for_each(|index| simulation.answer_requests(index));
    let query = simulation.start_query(b"scan");
    (1..8).for_each(|index| simulation.answer_requests(index));
    simulation.advance_time(111);
    assert_eq!(query.list_late_owners(), [0]);
}

#[test]
fn owners_that_are_slow_together_get_the_longest_timeouts() {
    let mut simulation = Simulation::new(|_| 10);
    let query = simulation.start_query(b"scan");
    (3..8).for_each(|index| simulation.answer_requests(index));
    simulation.advance_time(1000);
    assert!(query.list_late_owners().is_empty());
    simulation.advance_time(3000);
    assert_eq!((query.list_late_owners(), query.list_stalled_owners()), (vec![0, 1, 2], vec![]));
    simulation.advance_time(1);
    assert_eq!(query.list_stalled_owners(), [0, 1, 2]);
}

#[test]
fn last_owners_of_a_slow_lane_are_late_only_once_the_results_of_the_others_have_ended() {
    let mut simulation = Simulation::new(|_| 40);
    let chunks = simulation.start_query(b"scan");
    for owner in 0..OWNER_COUNT - 1 {
        simulation.advance_time(100);
        simulation.answer_requests(owner as usize);
    }
    simulation.advance_time(340);
    assert_eq!(chunks.list_late_owners(), [0; 0]);
    simulation.advance_time(20);
    assert_eq!(chunks.list_late_owners(), [OWNER_COUNT - 1]);
}

#[test]
fn replies_that_are_spread_over_many_sweeps_share_one_chunk() {
    let mut simulation = Simulation::new(|_| 100);
    let query = simulation.start_query(b"scan");
    for index in 0..8 {
        simulation.advance_time(10);
        simulation.answer_requests(index);
    }
    assert_eq!(query.list_chunks().len(), 1);
}

#[test]
fn rejects_empty_surplus_non_final_and_malformed_outcomes() {
    for outcomes in [&b""[..], b"\x01\x04\x01\x04", b"\x02", b"\x00\x05abc"] {
        let mut simulation = Simulation::new(|_| 10);
        simulation.start_query(b"scan");
        let result = simulation.router.handle_outcomes(simulation.ids[0], outcomes, simulation.now);
        assert!(result.is_err(), "{outcomes:?}");
    }
}

#[test]
fn every_target_gets_one_final_outcome_of_its_own_query_under_random_events() {
    for seed in 0..200 {
        let (mut random, mut simulation) = (StdRng::seed_from_u64(seed), Simulation::new(|_| 10));
        let mut queries = Vec::new();
        for step in 0..400u32 {
            let index = random.random_range(0..simulation.ids.len());
            match random.random_range(0..16) {
                0 => simulation.connect_owner(random.random_range(0..OWNER_COUNT)),
                1 if simulation.ids.len() > 1 => {
                    simulation
                        .router
                        .remove_connection(simulation.ids.remove(index), simulation.now);
                }
                2 => simulation.router.set_serving(simulation.ids[index], random.random()),
                3..=4 => simulation.advance_time(random.random_range(0..1500)),
                5..=7 => {
                    queries.push((step.to_le_bytes(), simulation.start_query(&step.to_le_bytes())))
                }
                _ => simulation.answer_requests(index),
            }
        }
        simulation.advance_time(4001);
        for (scan, chunks) in queries {
            let answered = chunks.list_owners(|outcome| match outcome {
                Outcome::Proof(proof) => proof == scan,
                outcome => outcome != Outcome::Late,
            });
            assert_eq!(answered, Vec::from_iter(0..OWNER_COUNT), "seed {seed}");
        }
        assert_eq!(simulation.router.collectors.0.len(), 0, "seed {seed}");
    }
}

#[test]
fn owner_whose_reply_waits_behind_another_message_is_stalled_only_at_the_transfer_age() {
    let mut simulation = Simulation::new(|_| 10);
    let query = simulation.start_query(b"scan");
    (2..8).for_each(|index| simulation.answer_requests(index));
    for (duration_s, expected_stalled_owners) in [(8, vec![1]), (2, vec![0, 1])] {
        for _ in 0..duration_s {
            simulation.router.record_transfer(simulation.ids[0], simulation.now);
            simulation.advance_time(1_000);
        }
        let mut stalled_owners = query.list_stalled_owners();
        stalled_owners.sort_unstable();
        assert_eq!(stalled_owners, expected_stalled_owners);
    }
}

#[test]
fn owner_whose_reply_is_arriving_is_late_but_stalled_only_at_the_transfer_age() {
    let mut simulation = Simulation::new(|_| 10);
    let query = simulation.start_query(b"scan");
    (2..8).for_each(|index| simulation.answer_requests(index));
    let mut outcomes = Vec::new();
    append_item(&mut outcomes, &Outcome::Proof(b"12345678"));
    for byte in outcomes.drain(..8) {
        for &id in &simulation.ids[..2] {
            simulation.router.handle_outcomes_part(id, &[byte], simulation.now).unwrap();
        }
        simulation.advance_time(1_000);
    }
    assert_eq!((query.list_late_owners(), query.list_stalled_owners()), (vec![0, 1], vec![]));
    let (router, now) = (&mut simulation.router, simulation.now);
    router.handle_outcomes(simulation.ids[0], &outcomes, now).unwrap();
    router.handle_outcomes_part(simulation.ids[1], &[0], now).unwrap();
    simulation.advance_time(1_000);
    assert_eq!(query.list_owners(|outcome| outcome == Outcome::Proof(b"12345678")), [0]);
    assert_eq!(query.list_stalled_owners(), [1]);
    let excess = vec![0; MAX_CLIENT_FRAME_BYTES];
    assert!(simulation.router.handle_outcomes_part(simulation.ids[1], &excess, now).is_err());
}
