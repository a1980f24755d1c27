//! Overlapping rounds while owners connect, disconnect, stall and stop serving at random.

use rand::rngs::StdRng;
use rand::{Rng, SeedableRng};
use vfq_coordinator::lanes::ConnectionId;
use vfq_coordinator::lanes::timing::{DEFAULT_REPLY_TIMEOUT, STALL_TIMEOUT, TAKEOVER_FACTOR};
use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::MissingReason::{DataLost, Offline, Stalled};
use vfq_protocol::rounds::OwnerDelay::Missing;

use super::simulation::{OwnerFault, Query, Simulation, get_connection};

const OWNER_COUNT: u32 = 6;

/// Returns the queries that have started among the events.
fn run_random_events(simulation: &mut Simulation, seed: u64) -> Vec<Query> {
    let (mut random, mut queries) = (StdRng::seed_from_u64(seed), Vec::new());
    let owners = (0..OWNER_COUNT).map(OwnerId);
    let mut connections =
        Vec::from_iter(owners.flat_map(|owner| [0, 1].map(|index| (index, get_connection(owner)))));
    for serial_number in 2..200 {
        let (owner, now) = (OwnerId(random.random_range(0..OWNER_COUNT)), simulation.now());
        let index = random.random_range(0..connections.len());
        let (coordinator, connection) = connections[index];
        let machine = &mut simulation.machines[coordinator];
        match random.random_range(0..16) {
            0..=1 => {
                let connection = ConnectionId { owner, serial_number };
                machine.handle_serving(connection, true);
                connections.push((coordinator, connection));
            }
            2 if connections.len() > 1 => {
                machine.handle_disconnection(now, connections.remove(index).1)
            }
            3 => machine.handle_serving(connection, random.random()),
            4 => simulation.owners[owner.index()].fault = Some(OwnerFault::Stall),
            5..=7 => simulation.resume_owner(owner),
            8..=9 => queries.push(simulation.start_query()),
            10 => simulation.run_for(random.random_range(0..1_500)),
            _ => simulation.run_for(random.random_range(0..50)),
        }
    }
    queries
}

#[test]
fn every_owner_has_a_result_of_its_own_round_or_two_final_reports_under_random_events() {
    for seed in 0..200 {
        let mut simulation = Simulation::new(OWNER_COUNT);
        let queries = run_random_events(&mut simulation, seed);
        // A secondary waits a multiple of the time that its own owners took, and then asks.
        let request_time = DEFAULT_REPLY_TIMEOUT + STALL_TIMEOUT;
        simulation.run_for(((TAKEOVER_FACTOR + 1) * request_time).as_millis() as u64);
        for query in &queries {
            let deliveries = [0, 1].map(|index| simulation.verify_delivery(query, 0, index));
            for owner in (0..OWNER_COUNT).map(OwnerId) {
                let outcomes = deliveries.each_ref().map(|delivery| {
                    let entries = delivery.entries.iter().filter(|entry| entry.1.contains(&owner));
                    assert!(entries.count() <= 1, "seed {seed}, owner {owner}");
                    (delivery.list_valid_owners().contains(&owner), delivery.delays.get(&owner))
                });
                let is_final =
                    |delay| matches!(delay, Some(&Missing(DataLost | Offline | Stalled)));
                assert!(
                    outcomes.iter().any(|outcome| outcome.0)
                        || outcomes.iter().all(|outcome| is_final(outcome.1)),
                    "seed {seed}, owner {owner}: {outcomes:?}"
                );
            }
        }
        assert!(simulation.machines.iter().all(|it| it.list_unfinished_lanes().is_empty()));
        simulation.run_for(10_000);
        assert!(simulation.machines.iter().all(|it| it.get_memory_bytes() == 0), "seed {seed}");
    }
}
