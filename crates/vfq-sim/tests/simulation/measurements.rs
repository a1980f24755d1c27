//! Figures for the journal. They assert nothing that the other tests do not.

use std::collections::BTreeMap;
use std::time::Duration;

use vfq_sim::dishonest_coordinator::CoordinatorBehavior::ClaimOffline;

use crate::faults::{Behavior, Fault};
use crate::fixture::{CLIENT_COUNT, Fixture};
use crate::network::{Event, Party};
use crate::scenario::{START_TIME, run_seed, start_world};
use crate::{map_seeds, read_seeds};

#[test]
#[ignore = "prints figures"]
fn measure_latency_under_each_single_fault() {
    let samples = map_seeds(read_seeds(), |seed| {
        let checker = run_seed(seed, None).0.checker;
        let samples = checker.queries.iter().enumerate().filter_map(|(index, query)| {
            let end_time = query.collection_end?;
            let name = match &checker.list_excuses(index, end_time).faults[..] {
                [] => "None".into(),
                [record] if !matches!(record.fault.list_parties()[..], [Party::Client(_)]) => {
                    match record.fault {
                        Fault::Delay(party, _) => format!("Delay({party:?})"),
                        fault => format!("{fault:?}"),
                    }
                }
                _ => return None,
            };
            let time_ms = (end_time - query.start_time).as_millis();
            Some((
                name.replace(|it: char| it.is_ascii_digit(), ""),
                (time_ms, seed, query.start_time.as_millis()),
            ))
        });
        Vec::from_iter(samples)
    });
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    for (name, sample) in samples.into_iter().flatten() {
        groups.entry(name).or_default().push(sample);
    }
    for (name, mut samples) in groups {
        samples.sort();
        let [median, p90] = [50, 90].map(|percent| samples[samples.len() * percent / 100].0);
        let (max, seed, start_ms) = samples[samples.len() - 1];
        println!(
            "{name}: p50 {median} ms, p90 {p90} ms, max {max} ms (seed {seed}, at {start_ms} ms)"
        );
    }
}

#[test]
#[ignore = "prints figures"]
fn measure_exclusions_under_double_faults() {
    const OWNER_COUNT: usize = 400;
    const QUERY_COUNT: u32 = 40;
    const QUERY_INTERVAL: Duration = Duration::from_millis(100);
    let [first, second] = [0, 1].map(Party::Coordinator);
    let lie = Fault::Lie(second, Behavior::Coordinator(ClaimOffline));
    for coordinator_count in [4, 16] {
        let fixture = &*Box::leak(Fixture::new(OWNER_COUNT as u32, coordinator_count).into());
        let lost_links = (0..OWNER_COUNT).step_by(20).map(|owner| {
            Fault::Block(
                Party::Coordinator(fixture.list_coordinators(owner)[0]),
                Party::Owner(owner),
            )
        });
        let cases = [
            ("no fault", Vec::new()),
            ("one crash", vec![Fault::Crash(first)]),
            ("two crashes", vec![Fault::Crash(first), Fault::Crash(second)]),
            ("two pauses", vec![Fault::Pause(first), Fault::Pause(second)]),
            ("a crash and a lie", vec![Fault::Crash(first), lie]),
            ("a crash and 5% of primary links", lost_links.chain([Fault::Crash(first)]).collect()),
        ];
        let lines = map_seeds(0..cases.len() as u64, |index| {
            let (name, faults) = &cases[index as usize];
            let mut world = start_world(fixture, index, Duration::from_millis(20));
            world.checker.statements.truncate(4);
            world.checker.thresholds = vec![0.95];
            for &fault in faults {
                world
                    .network
                    .schedule_event(START_TIME, Event::Fault(fault, Duration::from_secs(60)));
            }
            for index in 0..QUERY_COUNT {
                let query = Event::Query(index as usize % CLIENT_COUNT, index as usize % 4);
                world.network.schedule_event(START_TIME + QUERY_INTERVAL * index, query);
            }
            world.run_until(START_TIME + QUERY_INTERVAL * QUERY_COUNT).unwrap();
            let queries = world.checker.queries.iter();
            let times =
                queries.clone().map(|it| (it.collection_end.unwrap() - it.start_time).as_millis());
            let mut times_ms = Vec::from_iter(times);
            times_ms.sort();
            let excluded_count: usize = queries.clone().map(|it| it.excluded_healthy_count).sum();
            let links = world.network.links.keys();
            format!(
                "{coordinator_count} coordinators, {name}: {} of {QUERY_COUNT} answered, {:.2}% excluded, \
                 p50 {} ms, max {} ms, {} connections",
                queries.filter(|it| it.is_answered).count(),
                100.0 * excluded_count as f64 / (OWNER_COUNT as f64 * f64::from(QUERY_COUNT)),
                times_ms[times_ms.len() / 2],
                times_ms[times_ms.len() - 1],
                links.filter(|id| matches!(id.1, Party::Owner(_))).count(),
            )
        });
        println!("{}", lines.join("\n"));
    }
}
