//! The schedule of queries, appends and faults that a seed determines.

use std::sync::LazyLock;
use std::time::Duration;

use rand::Rng;
use rand::seq::IndexedRandom;

use crate::checker::Violation;
use crate::excuses::RECOVERY_TIME;
use crate::faults::{Behavior, Fault};
use crate::fixture::{CLIENT_COUNT, Fixture};
use crate::network::{Event, Party};
use crate::owner::OwnerBehavior;
use crate::world::{SeededBug, World};

/// By this time, every root is logged and every coordinator has warmed up.
pub const START_TIME: Duration = Duration::from_secs(5);
const EPISODE_COUNT: usize = 3;

const STATEMENTS: [&str; 8] = [
    "SELECT COUNT(*) FROM records",
    "SELECT sex, COUNT(*) FROM records GROUP BY sex",
    "SELECT SUM(days_supply) FROM records WHERE age >= 40",
    "SELECT payer, COUNT(*), SUM(days_supply) FROM records GROUP BY payer",
    "SELECT owner_id, COUNT(*) FROM records WHERE age < 50 GROUP BY owner_id",
    "SELECT COUNT(*) FROM records WHERE age < 50",
    "SELECT COUNT(*) FROM records WHERE age < 50 AND owner_kind = 'clinic'",
    "SELECT COUNT(*) FROM records WHERE (owner_kind = 'clinic' AND age < 30) OR age > 60",
];

/// The grace period shrinks with the number of owners, so one network is large.
static FIXTURES: [LazyLock<Fixture>; 4] = [
    LazyLock::new(|| Fixture::new(8, 2)),
    LazyLock::new(|| Fixture::new(12, 3)),
    LazyLock::new(|| Fixture::new(20, 4)),
    LazyLock::new(|| Fixture::new(160, 4)),
];

/// Returns a network without faults in which each owner publishes its first root.
pub fn start_world(fixture: &'static Fixture, seed: u64, wan_delay: Duration) -> World {
    let mut world = World::new(fixture, seed, wan_delay);
    world.checker.statements = STATEMENTS.map(String::from).into();
    world.checker.thresholds = vec![0.5, 0.5, 0.95];
    for index in 0..fixture.owners.len() {
        world.network.schedule_event(Duration::from_secs(1), Event::Append(index));
    }
    world
}

/// Runs episodes of one to three overlapping faults. Queries surround the start and the end of each
/// fault, and follow the recovery.
pub fn run_seed(seed: u64, bug: Option<SeededBug>) -> (World, Result<(), Violation>) {
    let fixture = &*FIXTURES[if seed % 32 == 31 { 3 } else { seed as usize % 3 }];
    let mut world =
        start_world(fixture, seed, Duration::from_millis([20, 20, 1, 40][seed as usize % 4]));
    world.bug = bug;
    let mut time = START_TIME;
    for _ in 0..EPISODE_COUNT {
        let (network, mut end_time) = (&mut world.network, time);
        let mut query_times = Vec::new();
        let owner = network.rng.random_range(0..fixture.owners.len());
        for _ in 0..*[1, 1, 1, 2, 2, 3].choose(&mut network.rng).unwrap() {
            let fault = Fault::draw(fixture, owner, &mut network.rng);
            let start_time = time + network.draw_duration(1_000, 2_000);
            let max_duration_ms = *[500, 4_000, 12_000].choose(&mut network.rng).unwrap();
            let duration = network.draw_duration(100, max_duration_ms);
            network.schedule_event(start_time, Event::Fault(fault, duration));
            query_times.extend([
                start_time - network.draw_duration(0, 120),
                start_time + network.draw_duration(0, 150),
                start_time + duration.mul_f64(network.rng.random()),
                start_time + duration + network.draw_duration(0, 400) - Duration::from_millis(100),
            ]);
            end_time = end_time.max(start_time + duration);
        }
        time = end_time + RECOVERY_TIME;
        for query_time in query_times.into_iter().chain([time]) {
            schedule_burst(&mut world, fixture, query_time);
        }
    }
    schedule_equivocation(&mut world, fixture, time + Duration::from_secs(1));
    let result = world.run_until(time + Duration::from_secs(2));
    (world, result)
}

/// Lets an owner give its coordinators different results of a shared scan, while one asker has lost
/// its link to the primary. Independent random faults almost never combine these.
fn schedule_equivocation(world: &mut World, fixture: &Fixture, time: Duration) {
    let network = &mut world.network;
    let owner = network.rng.random_range(0..fixture.owners.len());
    let primary = Party::Coordinator(fixture.list_coordinators(owner)[0]);
    let lie = Fault::Lie(Party::Owner(owner), Behavior::Owner(OwnerBehavior::Equivocate));
    for fault in [lie, Fault::Reset(primary, Party::Client(0))] {
        network.schedule_event(time, Event::Fault(fault, Duration::from_secs(1)));
    }
    // The first request has a round of its own.
    let statement_index = network.rng.random_range(0..STATEMENTS.len());
    for client in (0..CLIENT_COUNT).cycle().take(2 * CLIENT_COUNT) {
        network.schedule_event(time, Event::Query(client, statement_index));
    }
}

/// Schedules a few queries that often share a scan, and sometimes an append that races with them.
fn schedule_burst(world: &mut World, fixture: &Fixture, time: Duration) {
    let network = &mut world.network;
    let mut statement_index = network.rng.random_range(0..STATEMENTS.len());
    for _ in 0..*[1, 1, 2, 4].choose(&mut network.rng).unwrap() {
        if network.rng.random_bool(0.3) {
            statement_index = network.rng.random_range(0..STATEMENTS.len());
        }
        let max_delay_ms = *[20, 20, 150].choose(&mut network.rng).unwrap();
        let delay = network.draw_duration(0, max_delay_ms);
        let client = network.rng.random_range(0..CLIENT_COUNT);
        network.schedule_event(time + delay, Event::Query(client, statement_index));
    }
    if network.rng.random_bool(0.5) {
        let (delay, owner) =
            (network.draw_duration(0, 60), network.rng.random_range(0..fixture.owners.len()));
        network.schedule_event(time + delay, Event::Append(owner));
    }
}
