//! The rules of the machine, in virtual time.

use MissingReason::{InvalidResult, Offline, Stalled};
use RowProofOutcome::{Accepted, Backlogged, Busy, Missing, Unconfirmed};
use vfq_protocol::row_proofs::ProvedCells;

use super::*;

const OWNER: OwnerId = OwnerId(0);
const NEVER: u64 = u64::MAX;

/// A machine whose owners all have the coordinators 0 and 1, unless a test adds a third.
struct Harness {
    machine: ProofMachine,
    start: Instant,
    time_ms: u64,
    /// The coordinator of each open request, by id.
    requests: BTreeMap<usize, usize>,
    /// The time and the coordinator of every request.
    sent: Vec<(u64, usize)>,
    batches: Vec<(u64, Vec<DeliveryId>)>,
    proof: RowProofOutcome,
}

impl Harness {
    fn new(owner_count: u32) -> Self {
        Self::with_settings(owner_count, Priority::DefaultRule, ProofTimes::default())
    }

    fn with_settings(owner_count: u32, priority: Priority, times: ProofTimes) -> Self {
        Self::with_route(owner_count, &[0, 1], priority, times)
    }

    fn with_route(
        owner_count: u32,
        route: &[usize],
        priority: Priority,
        times: ProofTimes,
    ) -> Self {
        let tasks = (0..owner_count).map(|id| ((0, OwnerId(id)), route.to_vec(), Duration::ZERO));
        let cells = ProvedCells::default();
        let mut registry = vfq_replica::testing::TestRegistry::new(1);
        registry.publish_root(OwnerId(0), 1).unwrap();
        let root = registry.state().get_owner(OwnerId(0)).unwrap().root.clone().unwrap();
        let (start, proof) = (Instant::now(), RowProofOutcome::Proof(cells, root.into()));
        let machine = ProofMachine::new(start, tasks, priority, times);
        let (requests, sent, batches) = Default::default();
        let mut harness = Self { machine, start, time_ms: 0, requests, sent, batches, proof };
        harness.perform_actions();
        harness
    }

    fn get_time(&self) -> Instant {
        self.start + Duration::from_millis(self.time_ms)
    }

    fn perform_actions(&mut self) {
        while let Some(action) = self.machine.poll_action() {
            match action {
                ProofAction::SendRequest { id, coordinator, .. } => {
                    self.requests.insert(id, coordinator);
                    self.sent.push((self.time_ms, coordinator));
                }
                ProofAction::CancelRequest(id) => drop(self.requests.remove(&id)),
                ProofAction::VerifyProofs(batch) => self.batches.push((self.time_ms, batch)),
            }
        }
    }

    /// Handles each timer up to `time_ms` when it expires.
    fn advance_to(&mut self, time_ms: u64) {
        let get_time_ms = |time: Instant, start: Instant| (time - start).as_millis() as u64;
        while let Some((time, _)) = self.machine.poll_timeout()
            && get_time_ms(time, self.start) <= time_ms
        {
            self.time_ms = get_time_ms(time, self.start);
            self.machine.handle_timeout(time);
            self.perform_actions();
        }
        self.time_ms = time_ms;
    }

    fn list_requests(&self, coordinator: usize) -> Vec<usize> {
        let requests = self.requests.iter().filter(|&(_, &other)| other == coordinator);
        requests.map(|(&id, _)| id).collect()
    }

    fn send_reply(&mut self, coordinator: usize, owner: OwnerId, outcome: &RowProofOutcome) {
        for id in self.list_requests(coordinator) {
            self.machine.handle_outcome(self.get_time(), id, owner, outcome);
        }
        self.perform_actions();
    }

    fn send_proof(&mut self, coordinator: usize, owner: OwnerId) {
        self.send_reply(coordinator, owner, &self.proof.clone());
    }

    fn finish_verification(&mut self, is_valid: bool) {
        for delivery in self.batches.pop().unwrap().1 {
            self.machine.handle_verdict(self.get_time(), delivery, is_valid);
        }
        self.perform_actions();
    }

    /// Lets each coordinator give its reply once a second, until its end time in seconds. Returns
    /// the second in which the only task fails.
    fn run_until_failure(&mut self, replies: &[(RowProofOutcome, u64)]) -> (u64, TaskFailure) {
        for time_s in self.time_ms / 1_000..200 {
            self.advance_to(self.time_ms.max(1_000 * time_s));
            for (coordinator, (outcome, end_s)) in replies.iter().enumerate() {
                if time_s < *end_s {
                    self.send_reply(coordinator, OWNER, outcome);
                }
            }
            if let Some((_, failure)) = self.machine.take_failures().pop_first() {
                assert!(self.requests.is_empty(), "a failed task keeps a request open");
                return (time_s, failure);
            }
        }
        panic!("the task does not end for {replies:?}");
    }
}

#[test]
fn owner_fails_only_on_a_report_that_no_outage_of_the_link_follows() {
    use TaskFailure::{Overloaded, Owner, Unreachable};
    let (offline, unconfirmed) = (|| Missing(Offline), || Unconfirmed(Offline));
    for (replies, expected) in [
        ([(unconfirmed(), NEVER), (unconfirmed(), NEVER)], (0, Owner(Offline))),
        ([(unconfirmed(), NEVER), (offline(), NEVER)], (0, Owner(Offline))),
        ([(unconfirmed(), NEVER), (Accepted, 0)], (15, Unreachable)),
        ([(unconfirmed(), NEVER), (Accepted, NEVER)], (60, Overloaded)),
        ([(offline(), NEVER), (offline(), NEVER)], (0, Owner(Offline))),
        ([(offline(), NEVER), (Missing(Stalled), NEVER)], (0, Owner(Stalled))),
        ([(offline(), NEVER), (Accepted, 0)], (8, Owner(Offline))),
        ([(offline(), NEVER), (Accepted, NEVER)], (16, Owner(Stalled))),
        ([(offline(), 3), (Accepted, 3)], (15, Unreachable)),
        ([(offline(), 14), (Accepted, 14)], (21, Unreachable)),
        ([(Accepted, 3), (Accepted, 3)], (15, Unreachable)),
        ([(Accepted, NEVER), (Accepted, NEVER)], (60, Overloaded)),
        ([(Busy, NEVER), (Busy, NEVER)], (60, Overloaded)),
        ([(Backlogged, NEVER), (Backlogged, NEVER)], (0, TaskFailure::Backlogged)),
        ([(Backlogged, NEVER), (Accepted, 0)], (8, TaskFailure::Backlogged)),
        ([(Backlogged, NEVER), (Accepted, NEVER)], (60, Overloaded)),
    ] {
        assert_eq!(Harness::new(1).run_until_failure(&replies), expected, "{replies:?}");
    }
}

#[test]
fn two_of_three_coordinators_decide_and_the_third_is_asked_only_after_a_fault() {
    use TaskFailure::{Overloaded, Owner};
    let (offline, working, silent) =
        (|| (Missing(Offline), NEVER), || (Accepted, NEVER), || (Accepted, 0));
    let backlog = || (Backlogged, NEVER);
    for (replies, expected, is_third_asked) in [
        ([offline(), offline(), working()], (0, Owner(Offline)), false),
        ([working(), working(), offline()], (60, Overloaded), false),
        ([backlog(), backlog(), offline()], (0, TaskFailure::Backlogged), false),
        ([offline(), working(), offline()], (4, Owner(Offline)), true),
        ([working(), offline(), offline()], (4, Owner(Offline)), true),
        ([backlog(), offline(), offline()], (0, Owner(Offline)), true),
        ([silent(), offline(), offline()], (2, Owner(Offline)), true),
        ([offline(), silent(), silent()], (10, Owner(Offline)), true),
    ] {
        let mut harness =
            Harness::with_route(1, &[0, 1, 2], Priority::DefaultRule, ProofTimes::default());
        let result = harness.run_until_failure(&replies);
        let actual = (result, harness.sent.iter().any(|&(_, coordinator)| coordinator == 2));
        assert_eq!(actual, (expected, is_third_asked), "{replies:?}");
    }
}

#[test]
fn owner_that_colludes_with_one_of_three_coordinators_delays_only_the_first_query() {
    for colluder in 0..2 {
        let mut replies = [(); 3].map(|()| (Missing(Offline), NEVER));
        replies[colluder].0 = Accepted;
        let times = ProofTimes::default();
        let results = [(); 3].map(|()| {
            let mut harness =
                Harness::with_route(1, &[0, 1, 2], Priority::DefaultRule, times.clone());
            harness.run_until_failure(&replies)
        });
        assert_eq!(results, [4, 0, 0].map(|time_s| (time_s, TaskFailure::Owner(Offline))));
    }
}

#[test]
fn background_task_does_not_wait_in_a_queue() {
    let mut harness = Harness::with_settings(1, Priority::Background, ProofTimes::default());
    let result = harness.run_until_failure(&[(Accepted, NEVER), (Accepted, NEVER)]);
    assert_eq!(result, (15, TaskFailure::Overloaded));
}

#[test]
fn second_coordinator_is_asked_after_no_acceptance_a_missed_heartbeat_or_a_long_wait() {
    for (heartbeat_count, expected_ms) in [(0, 250), (1, 1_250), (2, 2_250), (9, 3_750)] {
        let mut harness = Harness::new(1);
        for time_s in 0..heartbeat_count {
            harness.advance_to(1_000 * time_s);
            harness.send_reply(0, OWNER, &Accepted);
        }
        harness.advance_to(9_000);
        assert_eq!(harness.sent, [(0, 0), (expected_ms, 1)]);
    }
}

#[test]
fn invalid_proof_counts_against_the_owner_only_through_both_coordinators() {
    for is_second_valid in [true, false] {
        let mut harness = Harness::new(1);
        for (coordinator, is_valid) in [(0, false), (1, is_second_valid)] {
            harness.send_proof(coordinator, OWNER);
            harness.finish_verification(is_valid);
        }
        let failure = harness.machine.take_failures().into_values().next();
        assert_eq!(failure, (!is_second_valid).then_some(TaskFailure::Owner(InvalidResult)));
        assert_eq!(harness.machine.count_pending_tasks(), 0);
    }
}

#[test]
fn valid_proof_cancels_the_request_to_the_other_coordinator() {
    let mut harness = Harness::new(1);
    harness.advance_to(300);
    harness.send_proof(1, OWNER);
    assert_eq!(harness.list_requests(0).len(), 1, "the proof may be invalid");
    harness.finish_verification(true);
    assert!(harness.requests.is_empty() && harness.machine.poll_timeout().is_none());
}

#[test]
fn failure_that_ends_the_query_cancels_every_request() {
    let mut harness = Harness::new(3);
    (0..2).for_each(|coordinator| harness.send_reply(coordinator, OWNER, &Backlogged));
    assert_eq!((harness.machine.count_pending_tasks(), harness.requests.len()), (0, 0));
}

#[test]
fn batch_starts_when_it_is_full_complete_or_due() {
    let list_batches = |owner_count, proof_count| {
        let mut harness = Harness::new(owner_count);
        (0..proof_count).for_each(|id| harness.send_proof(0, OwnerId(id)));
        harness.advance_to(1_000);
        Vec::from_iter(harness.batches.iter().map(|(time_ms, batch)| (*time_ms, batch.len())))
    };
    assert_eq!(list_batches(12, 12), [(0, 12)]);
    assert_eq!(list_batches(12, 11), [(250, 11)]);
    assert_eq!(list_batches(100, 70), [(0, 64), (250, 6)]);
}

#[test]
fn timeouts_restart_with_a_proof_of_any_owner_or_of_another_query() {
    let (silence, times) = ([(Accepted, 0), (Accepted, 0)], ProofTimes::default());
    let mut harness = Harness::new(2);
    harness.advance_to(10_000);
    harness.send_proof(0, OwnerId(1));
    harness.advance_to(11_000);
    harness.finish_verification(true);
    assert_eq!(harness.run_until_failure(&silence), (26, TaskFailure::Unreachable));

    let mut harness = Harness::with_settings(1, Priority::Save, times.clone());
    harness.advance_to(10_000);
    times.lock().entry(OWNER).or_default().proof_time = Some(harness.get_time());
    assert_eq!(harness.run_until_failure(&silence), (25, TaskFailure::Unreachable));
}

#[test]
fn pause_of_the_client_restarts_the_timeouts() {
    let mut harness = Harness::new(1);
    harness.send_reply(0, OWNER, &Missing(Offline));
    harness.time_ms = 100_000;
    harness.machine.handle_timeout(harness.get_time());
    let result = harness.run_until_failure(&[(Missing(Offline), NEVER), (Accepted, 0)]);
    assert_eq!(result, (108, TaskFailure::Owner(Offline)));
}

#[test]
fn owner_that_drops_an_accepted_task_is_asked_again_for_one_second() {
    let mut harness = Harness::new(1);
    harness.send_reply(0, OWNER, &Accepted);
    let result = harness.run_until_failure(&[(Missing(Offline), NEVER), (Missing(Offline), NEVER)]);
    assert_eq!(result, (1, TaskFailure::Owner(Offline)));
}

#[test]
fn owner_has_five_seconds_to_reconnect_after_an_outage_of_its_coordinator() {
    let mut harness = Harness::new(1);
    harness.machine.handle_request_end(harness.get_time(), 0, true);
    harness.perform_actions();
    let result = harness.run_until_failure(&[(Missing(Offline), NEVER), (Missing(Offline), NEVER)]);
    assert_eq!(result, (5, TaskFailure::Owner(Offline)));
}

#[test]
fn backlog_ends_no_other_task_of_a_query_that_repeats_failed_tasks() {
    for repeats_failed_tasks in [false, true] {
        let mut harness = Harness::new(2);
        harness.machine.repeats_failed_tasks = repeats_failed_tasks;
        for coordinator in [0, 1] {
            harness.send_reply(coordinator, OWNER, &Backlogged);
        }
        assert_eq!(harness.machine.take_failures(), [((0, OWNER), TaskFailure::Backlogged)].into());
        assert_eq!(harness.machine.count_pending_tasks(), usize::from(repeats_failed_tasks));
    }
}
