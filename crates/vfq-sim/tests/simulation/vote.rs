//! Owners with three coordinators, of which up to two fail, while other owners are offline.

use std::time::Duration;

use vfq_sim::dishonest_coordinator::CoordinatorBehavior::{ClaimOffline, SubmitNoEntries};

use crate::faults::{Behavior, Fault};
use crate::fixture::{CLIENT_COUNT, Fixture};
use crate::map_seeds;
use crate::network::{Event, Party};
use crate::scenario::{START_TIME, start_world};

const OWNER_COUNT: usize = 200;
const QUERY_COUNT: usize = 40;
const QUERY_INTERVAL: Duration = Duration::from_millis(100);

#[test]
fn two_faults_of_coordinators_fail_no_query_and_hide_no_owner() {
    let fixture = &*Box::leak(Fixture::new(OWNER_COUNT as u32, 4).into());
    let [first, second] = [0, 1].map(Party::Coordinator);
    let lie = |behavior| Fault::Lie(second, Behavior::Coordinator(behavior));
    let lost_links = (10..OWNER_COUNT).step_by(20).map(|owner| {
        Fault::Block(Party::Coordinator(fixture.list_coordinators(owner)[0]), Party::Owner(owner))
    });
    let cases = [
        ("no fault", Vec::new()),
        ("one crash", vec![Fault::Crash(first)]),
        ("one pause", vec![Fault::Pause(first)]),
        ("two crashes", vec![Fault::Crash(first), Fault::Crash(second)]),
        ("two pauses", vec![Fault::Pause(first), Fault::Pause(second)]),
        ("a crash and false reports", vec![Fault::Crash(first), lie(ClaimOffline)]),
        ("a pause and false reports", vec![Fault::Pause(first), lie(ClaimOffline)]),
        ("a crash and unlogged entries", vec![Fault::Crash(first), lie(SubmitNoEntries)]),
        ("a crash and lost links", lost_links.chain([Fault::Crash(first)]).collect()),
    ];
    map_seeds(0..cases.len() as u64, |seed| {
        let (name, faults) = &cases[seed as usize];
        let mut world = start_world(fixture, seed, Duration::from_millis(20));
        world.checker.statements.truncate(4);
        world.checker.thresholds = vec![0.9];
        let owner_faults =
            (0..8).map(|index| [Fault::Crash, Fault::Pause][index % 2](Party::Owner(index)));
        let start_time = START_TIME + Duration::from_secs(5);
        let owner_faults = owner_faults.map(|fault| (START_TIME, fault));
        for (time, fault) in owner_faults.chain(faults.iter().map(|&fault| (start_time, fault))) {
            world.network.schedule_event(time, Event::Fault(fault, Duration::from_secs(60)));
        }
        for index in 0..QUERY_COUNT {
            let time = start_time + QUERY_INTERVAL * index as u32;
            world.network.schedule_event(time, Event::Query(index % CLIENT_COUNT, index % 4));
        }
        world.run_until(start_time + QUERY_INTERVAL * QUERY_COUNT as u32).unwrap();
        let queries = &world.checker.queries;
        let times = queries.iter().map(|query| query.collection_end.unwrap() - query.start_time);
        let mut times = Vec::from_iter(times);
        times.sort();
        let retry_count: usize = queries.iter().map(|query| query.retry_count).sum();
        let (median, max) = (times[QUERY_COUNT / 2], times[QUERY_COUNT - 1]);
        println!("{name}: p50 {median:.0?}, max {max:.0?}, {retry_count} retries");
        for query in queries {
            assert!(query.is_answered && query.excluded_healthy_count == 0, "{name}");
        }
    });
}
