//! Constant load on virtual machines that their hosts pause now and then.

use std::ops::Range;
use std::time::Duration;

use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;

use crate::checker::QueryRecord;
use crate::faults::Fault;
use crate::map_seeds;
use crate::network::{Event, Party};
use crate::overload::{create_world, offer_load};
use crate::scenario::START_TIME;
use crate::world::World;

const OWNERS_PER_MACHINE: usize = 84;
/// The time in which a machine that resumes serves all of its owners.
const RESUME_TIME: Duration = Duration::from_millis(15);

/// Pauses a random one of `machines` for 10 to 200 ms, once in `mean_interval` on average. Short
/// pauses are more frequent.
fn schedule_machine_pauses(
    world: &mut World,
    machines: &[Vec<Party>],
    mean_interval: Duration,
    seconds: u32,
) {
    // Its own generator gives every version of the parties the same pauses.
    let mut rng = ChaCha8Rng::seed_from_u64(machines.len() as u64);
    let mut time = START_TIME;
    while time < START_TIME + Duration::from_secs(seconds.into()) {
        time += mean_interval.mul_f64(rng.random_range(0.0..2.0));
        let duration = Duration::from_millis(10).mul_f64(20f64.powf(rng.random()));
        for &party in &machines[rng.random_range(0..machines.len())] {
            let event = Event::ShortPause(party, duration + RESUME_TIME.mul_f64(rng.random()));
            world.network.schedule_event(time, event);
        }
    }
}

fn group_owners(world: &World) -> Vec<Vec<Party>> {
    let owners = Vec::from_iter((0..world.owners.len()).map(Party::Owner));
    owners.chunks(OWNERS_PER_MACHINE).map(Vec::from).collect()
}

/// Returns the latencies of the queries that started within `seconds`, ascending.
fn list_latencies_ms(world: &World, seconds: Range<u64>) -> Vec<usize> {
    let is_match = |it: &&QueryRecord| seconds.contains(&(it.start_time - START_TIME).as_secs());
    let get_latency =
        |it: &QueryRecord| (it.collection_end.unwrap() - it.start_time).as_millis() as usize;
    let queries = world.checker.queries.iter().filter(is_match);
    let mut latencies = Vec::from_iter(queries.map(get_latency));
    latencies.sort();
    latencies
}

#[test]
#[ignore = "prints figures"]
fn measure_latency_on_noisy_machines() {
    const COORDINATOR_COUNT: usize = 8;
    const SECONDS: u32 = 20;
    let names = ["quiet", "owners", "coordinators", "stalls", "all", "crash", "pause", "backlog"];
    let lines = map_seeds(0..names.len() as u64, |index| {
        let name = names[index as usize];
        let mut world = create_world(12 * OWNERS_PER_MACHINE as u32, COORDINATOR_COUNT as u32);
        let has_noise = |part| name == part || name == "all";
        if has_noise("owners") {
            let machines = group_owners(&world);
            schedule_machine_pauses(&mut world, &machines, Duration::from_millis(80), SECONDS);
        }
        if has_noise("coordinators") {
            let machines = (0..COORDINATOR_COUNT).map(|index| vec![Party::Coordinator(index)]);
            let machines = Vec::from_iter(machines);
            schedule_machine_pauses(&mut world, &machines, Duration::from_millis(240), SECONDS);
        }
        let stalls = (1..SECONDS).step_by(3).filter(|_| has_noise("stalls"));
        let mut faults =
            Vec::from_iter(stalls.map(|at| (at, Fault::Pause(Party::Owner(at as usize * 50)))));
        if name == "backlog" {
            let owners = world.owners[..OWNERS_PER_MACHINE / 4].iter_mut();
            owners.for_each(|owner| owner.scan_time = Duration::from_millis(65));
            // The checker permits the exclusion of an owner with any fault.
            let parties = (0..OWNERS_PER_MACHINE / 4).map(Party::Owner);
            faults.extend(parties.map(|party| (0, Fault::Delay(party, Duration::ZERO))));
        }
        if let "crash" | "pause" = name {
            let fault = if name == "crash" { Fault::Crash } else { Fault::Pause };
            faults.push((10, fault(Party::Coordinator(0))));
            faults.extend((0..15).map(|owner| (0, Fault::Crash(Party::Owner(owner)))));
        }
        for (second, fault) in faults {
            let time = START_TIME + Duration::from_secs(second.into());
            world.network.schedule_event(time, Event::Fault(fault, Duration::from_secs(60)));
        }
        offer_load(&mut world, 20, SECONDS);
        let latencies = list_latencies_ms(&world, 1..SECONDS.into());
        let queries = &world.checker.queries;
        let sum_values =
            |get_value: fn(&QueryRecord) -> usize| queries.iter().map(get_value).sum::<usize>();
        format!(
            "{name}: mean {} ms, p50, p90 and p99 {:?} ms, {:.1} entries, {} bytes, {} unlinked, \
             {} retries, {} unanswered",
            latencies.iter().sum::<usize>() / latencies.len(),
            [50, 90, 99].map(|percent| latencies[latencies.len() * percent / 100]),
            sum_values(|query| query.entry_count) as f64 / queries.len() as f64,
            sum_values(|query| query.update_bytes) / queries.len(),
            sum_values(|query| usize::from(query.tip_count > 1)),
            sum_values(|query| query.retry_count),
            sum_values(|query| usize::from(!query.is_answered)),
        )
    });
    println!("{}", lines.join("\n"));
}
