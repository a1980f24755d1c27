//! Constant load on a network that is overloaded, or has slow parties.

use std::time::Duration;

use crate::checker::{QueryRecord, Rule};
use crate::faults::Fault;
use crate::fixture::{CLIENT_COUNT, Fixture};
use crate::map_seeds;
use crate::network::{Event, Party};
use crate::owner::FakeProgress;
use crate::scenario::{START_TIME, start_world};
use crate::world::World;

/// The queries of a run. Each array has the median and the 99th percentile of their latencies.
#[derive(Debug)]
struct Totals {
    answer_count: usize,
    answer_ms: [u128; 2],
    refusal_count: usize,
    refusal_ms: [u128; 2],
    failure_count: usize,
    /// This and `entry_count` are means, and the later fields are sums.
    update_bytes: usize,
    entry_count: usize,
    excluded_healthy_count: usize,
    unlinked_count: usize,
    retry_count: usize,
}

pub fn create_world(owner_count: u32, coordinator_count: u32) -> World {
    let fixture = Box::leak(Fixture::new(owner_count, coordinator_count).into());
    let mut world = start_world(fixture, 0, Duration::from_millis(20));
    let build_statement = |age| format!("SELECT COUNT(*) FROM records WHERE age < {age}");
    world.checker.statements = (1..120).map(build_statement).collect();
    world.checker.thresholds = vec![0.95];
    world
}

/// Offers `rate` statements a second for `seconds`, and counts those after the first `skipped_time`.
fn run_load(mut world: World, rate: u32, seconds: u32, skipped_time: Duration) -> Totals {
    offer_load(&mut world, rate, seconds);
    summarize_load(&world, skipped_time)
}

pub fn offer_load(world: &mut World, rate: u32, seconds: u32) {
    for index in 0..(rate * seconds) as usize {
        let time = START_TIME + Duration::from_secs(index as u64) / rate;
        let query = Event::Query(index % CLIENT_COUNT, index % world.checker.statements.len());
        world.network.schedule_event(time, query);
    }
    // These rules assume an idle network, so the caller judges the totals instead.
    while let Err(violation) = world.run_until(START_TIME + Duration::from_secs(seconds.into())) {
        use Rule::*;
        assert!(matches!(violation.rule, Availability | Latency | Repetition), "{violation:?}");
    }
}

fn summarize_load(world: &World, skipped_time: Duration) -> Totals {
    let queries = world.checker.queries.iter();
    let queries = queries.filter(|query| query.start_time >= START_TIME + skipped_time);
    let summarize_queries = |is_match: fn(&&QueryRecord) -> bool| {
        let get_latency =
            |it: &QueryRecord| (it.collection_end.unwrap() - it.start_time).as_millis();
        let mut latencies = Vec::from_iter(queries.clone().filter(is_match).map(get_latency));
        latencies.sort();
        let get_percentile = |percent| latencies.get(latencies.len() * percent / 100).copied();
        (latencies.len(), [50, 99].map(|percent| get_percentile(percent).unwrap_or(0)))
    };
    let (answer_count, answer_ms) = summarize_queries(|query| query.is_answered);
    let (refusal_count, refusal_ms) = summarize_queries(|query| query.is_refused_for_overload);
    let query_count = queries.clone().count();
    let sum_values =
        |get_value: fn(&QueryRecord) -> usize| queries.clone().map(get_value).sum::<usize>();
    let compute_mean = |get_value| sum_values(get_value) / query_count;
    Totals {
        answer_count,
        answer_ms,
        refusal_count,
        refusal_ms,
        failure_count: query_count - answer_count - refusal_count,
        update_bytes: compute_mean(|query| query.update_bytes),
        entry_count: compute_mean(|query| query.entry_count),
        retry_count: sum_values(|query| query.retry_count),
        unlinked_count: sum_values(|query| usize::from(query.tip_count > 1)),
        excluded_healthy_count: sum_values(|query| query.excluded_healthy_count),
    }
}

/// Delays the messages of the first `owner_count` owners, each by `step` more than those of the last.
fn delay_owners(world: &mut World, owner_count: u32, step: Duration) {
    for index in 0..owner_count {
        let fault = Fault::Delay(Party::Owner(index as usize), step * index);
        world.network.schedule_event(START_TIME, Event::Fault(fault, Duration::from_secs(60)));
    }
}

/// Pauses `party` for half of the first 6 s of load, up to 100 ms at a time.
fn schedule_pauses(world: &mut World, party: Party) {
    let mut time = START_TIME + Duration::from_secs(1);
    while time < START_TIME + Duration::from_secs(6) {
        let duration = world.network.draw_duration(1, 100);
        world.network.schedule_event(time, Event::Fault(Fault::Pause(party), duration));
        time += duration + world.network.draw_duration(1, 100);
    }
}

#[test]
fn overload_is_refused_quickly_even_if_most_owners_keep_up() {
    const CAPACITY: u32 = 100;
    let cases = [(150, 0, 1_500), (150, 5, 3_500), (200, 8, 3_500)];
    map_seeds(0..cases.len() as u64, |index| {
        let (rate, fast_count, max_answer_ms) = cases[index as usize];
        let mut world = create_world(10, 4);
        for (index, owner) in world.owners.iter_mut().enumerate() {
            let capacity = if index < fast_count { 2 * CAPACITY } else { CAPACITY };
            owner.scan_time = Duration::from_secs(1) / capacity;
        }
        let totals = run_load(world, rate, 13, Duration::from_secs(8));
        println!("{rate}/s, {fast_count} fast owners: {totals:?}");
        assert!(totals.failure_count == 0 && 2 * totals.answer_count >= 9 * CAPACITY as usize);
        assert!(totals.answer_ms[1] <= max_answer_ms && totals.refusal_ms[1] <= 250);
    });
}

/// The owners with indexes below 8 reply up to 500 ms late, each at another time.
#[test]
fn slow_owners_add_few_entries_and_bytes_to_an_answer() {
    let mut world = create_world(64, 4);
    delay_owners(&mut world, 8, Duration::from_millis(32));
    let totals = run_load(world, 20, 3, Duration::from_secs(1));
    println!("{totals:?}");
    assert_eq!(
        (totals.answer_count, totals.excluded_healthy_count, totals.unlinked_count),
        (40, 0, 0)
    );
    assert!(totals.entry_count <= 12 && totals.update_bytes <= 28_000);
}

/// Coordinators list an owner as overdue for 1.5 s before they give it up.
#[test]
fn results_of_slow_owners_do_not_prolong_the_wait_for_a_stalled_one() {
    let mut world = create_world(128, 4);
    delay_owners(&mut world, 8, Duration::from_millis(32));
    let stall = Event::Fault(Fault::Pause(Party::Owner(127)), Duration::from_secs(60));
    world.network.schedule_event(START_TIME + Duration::from_millis(1_300), stall);
    let totals = run_load(world, 10, 3, Duration::from_secs(2));
    println!("{totals:?}");
    assert_eq!((totals.answer_count, totals.excluded_healthy_count), (10, 0));
    // Two statements are the first of their lane since the stall, so their grace period starts anew.
    assert!(totals.answer_ms[0] <= 600 && totals.answer_ms[1] <= 1_100);
}

/// The first run has no such owner. The others are judged once the first burst of the budget is spent.
#[test]
fn owner_that_fakes_progress_fails_no_query_and_leaves_the_p99_intact() {
    use FakeProgress::*;
    let cases = [None, Some(NeverReply), Some(Abandon), Some(ReplyLate)];
    let runs = map_seeds(0..cases.len() as u64, |index| {
        let mut world = create_world(32, 4);
        // An owner without an overdue request in a lane gets the grace period, so all use one lane.
        world.checker.statements = vec!["SELECT COUNT(*) FROM records".into()];
        world.owners[0].fake_progress = cases[index as usize];
        // The checker permits the exclusion of an owner with any fault.
        let fault = Fault::Delay(Party::Owner(0), Duration::ZERO);
        world.network.schedule_event(START_TIME, Event::Fault(fault, Duration::from_secs(200)));
        offer_load(&mut world, 5, 130);
        [0, 30].map(|seconds| summarize_load(&world, Duration::from_secs(seconds)))
    });
    println!("{runs:?}");
    for (case, [all, later]) in cases.iter().zip(&runs) {
        assert_eq!((all.answer_count, all.excluded_healthy_count), (650, 0), "{case:?}");
        assert!(later.answer_ms[1] <= runs[0][1].answer_ms[1] + 20, "{case:?}: {later:?}");
    }
}

/// One call keeps an owner busy for 2 s, and it then works off the lanes that have waited.
#[test]
fn owner_that_works_off_a_backlog_is_not_excluded() {
    let mut world = create_world(128, 4);
    world.owners[0].scan_time = Duration::from_millis(70);
    for index in 0..28 {
        let query = Event::Query(index % CLIENT_COUNT, 80 + index);
        world.network.schedule_event(START_TIME + Duration::from_secs(1), query);
    }
    let totals = run_load(world, 5, 5, Duration::ZERO);
    assert_eq!((totals.answer_count, totals.excluded_healthy_count), (53, 0), "{totals:?}");
}

#[test]
fn lane_that_is_slow_for_every_coordinator_causes_no_retry() {
    let mut world = create_world(32, 4);
    world.owners.iter_mut().for_each(|owner| owner.scan_time = Duration::from_millis(1_500));
    let totals = run_load(world, 1, 1, Duration::ZERO);
    assert_eq!((totals.answer_count, totals.retry_count), (1, 0), "{totals:?}");
}

/// Without faults, the median is 113 ms.
#[test]
fn one_slow_coordinator_adds_little_latency() {
    map_seeds(0..3, |index| {
        let (mut world, party) = (create_world(32, 4), Party::Coordinator(0));
        let mut time = START_TIME + Duration::from_secs(1);
        while time < START_TIME + Duration::from_secs(6) {
            let duration = world.network.draw_duration(20, 200);
            let faults = [
                Fault::Pause(party),
                Fault::Delay(party, duration),
                Fault::Delay(party, duration / 4),
            ];
            world.network.schedule_event(time, Event::Fault(faults[index as usize], duration));
            time += duration + Duration::from_micros(100);
        }
        let totals = run_load(world, 60, 6, Duration::from_secs(2));
        println!("{totals:?}");
        assert_eq!(totals.refusal_count + totals.failure_count, 0);
        assert!(totals.answer_ms[0] <= 135 && totals.answer_ms[1] <= 220);
    });
}

#[test]
#[ignore = "prints figures"]
fn measure_latency_with_slow_machines() {
    const OWNER_COUNT: usize = 240;
    let names = ["no fault", "owners", "coordinator", "follower", "all"];
    let lines = map_seeds(0..names.len() as u64, |index| {
        let (name, mut world) = (names[index as usize], create_world(OWNER_COUNT as u32, 8));
        let is_slow = |part| name == part || name == "all";
        world.owners.iter_mut().for_each(|owner| owner.scan_time = Duration::from_micros(500));
        if is_slow("owners") {
            delay_owners(&mut world, 24, Duration::from_millis(12));
        }
        for (part, party) in [("coordinator", Party::Coordinator(0)), ("follower", Party::Node(1))]
        {
            if is_slow(part) {
                schedule_pauses(&mut world, party);
            }
        }
        format!("{name}: {:?}", run_load(world, 60, 6, Duration::from_secs(2)))
    });
    println!("{}", lines.join("\n"));
}

/// As at peak load, an owner stalls every 3 s. Every tenth owner is also paused for up to 80 ms at a
/// time, about once a second.
#[test]
#[ignore = "prints figures"]
fn measure_latency_with_stalling_owners() {
    const OWNER_COUNT: usize = 1_000;
    const SECONDS: u32 = 30;
    let lines = map_seeds(0..2, |index| {
        let mut world = create_world(OWNER_COUNT as u32, 8);
        for (number, second) in (1..SECONDS).step_by(3).enumerate() {
            let time = START_TIME + Duration::from_secs(second.into());
            let fault = Fault::Pause(Party::Owner(10 * number));
            world.network.schedule_event(time, Event::Fault(fault, Duration::from_secs(60)));
        }
        for owner in (100..OWNER_COUNT).step_by(10).filter(|_| index == 1) {
            let mut time = START_TIME + world.network.draw_duration(0, 1_000);
            while time < START_TIME + Duration::from_secs(SECONDS.into()) {
                let duration = world.network.draw_duration(1, 80);
                let event = Event::Fault(Fault::Pause(Party::Owner(owner)), duration);
                world.network.schedule_event(time, event);
                time += duration + world.network.draw_duration(500, 1_500);
            }
        }
        format!("pauses {}: {:?}", index == 1, run_load(world, 20, SECONDS, Duration::ZERO))
    });
    println!("{}", lines.join("\n"));
}

/// Lanes leave the leader's window without those owners, but answers wait for them.
#[test]
fn overload_of_a_tenth_of_the_owners_is_refused() {
    const CAPACITY: u32 = 50;
    let mut world = create_world(40, 4);
    for owner in &mut world.owners[..3] {
        owner.scan_time = Duration::from_secs(1) / CAPACITY;
    }
    let totals = run_load(world, 2 * CAPACITY, 20, Duration::from_secs(8));
    println!("{totals:?}");
    assert_eq!((totals.failure_count, totals.excluded_healthy_count), (0, 0));
    assert!(10 * totals.answer_count >= 9 * 12 * CAPACITY as usize);
    assert!(totals.answer_ms[1] <= 5_000 && totals.refusal_ms[1] <= 250);
}

#[test]
fn distant_owners_cause_no_refusal() {
    let mut world = create_world(40, 4);
    for index in 0..3 {
        let fault = Fault::Delay(Party::Owner(index), Duration::from_millis(900));
        world.network.schedule_event(START_TIME, Event::Fault(fault, Duration::from_secs(60)));
    }
    let totals = run_load(world, 60, 12, Duration::ZERO);
    assert_eq!((totals.refusal_count, totals.failure_count), (0, 0), "{totals:?}");
}
