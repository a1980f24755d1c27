//! The admission of requests, the budgets of rounds, and the merging of result roots.

use std::collections::{BTreeMap, VecDeque};

use vfq_core::encoding::encode;
use vfq_core::entry::Entry;
use vfq_core::hash::{Hash, hash_value};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::old::Round;
use vfq_core::round::{Lane, RoundId};
use vfq_replica::Replica;
use vfq_replica::testing::TestRegistry;

use super::root_queue::RootQueue;
use super::round_queue::RoundQueue;
use crate::node::count_ticks;
use crate::rounds::{AuthenticatedRequest, AuthenticatedRoots, ClassifiedScan, RecentRounds};

const OWNER_COUNT: u32 = 20;
/// The cost of a typical statement.
const COST_US: u64 = 250;

fn build_state() -> Replica {
    let mut registry = TestRegistry::new(OWNER_COUNT);
    for owner in (0..OWNER_COUNT).map(OwnerId) {
        registry.publish_root(owner, 1, [Hash::ZERO; _]).unwrap();
    }
    registry.state().clone()
}

fn build_request(analyst: u32, scan: u64, lane: Lane, cost_us: u64) -> AuthenticatedRequest {
    let digest = hash_value("request", &(analyst, scan));
    let scan =
        ClassifiedScan { scan: encode(&scan).into(), owners: OwnerSet::all(), lane, cost_us };
    AuthenticatedRequest { digest, analyst: MemberId(analyst), scans: vec![scan] }
}

/// The admitted and refused requests, and the longest wait, of the second half of a run.
#[derive(Debug, Default)]
struct Totals {
    admitted: BTreeMap<u32, usize>,
    refused: BTreeMap<u32, usize>,
    /// The ticks at whose start the owners had no work.
    idle_tick_count: u64,
    max_latency_ticks: u64,
}

/// Offers the requests of `list_analysts(tick)` for 20 s, to owners that answer after two ticks and
/// serve `capacity` statements a second.
fn run_load(capacity: u64, list_analysts: impl Fn(u64) -> Vec<u32>) -> Totals {
    let (state, mut queue, mut totals) = (build_state(), RoundQueue::default(), Totals::default());
    let (mut arrival_ticks, mut unanswered) = (BTreeMap::new(), VecDeque::<(f64, Round)>::new());
    let (ticks_per_second, mut busy_until) = (count_ticks(1_000), 0.0f64);
    for tick in 0..20 * ticks_per_second {
        if tick == 10 * ticks_per_second {
            totals = Totals::default();
        }
        totals.idle_tick_count += u64::from(busy_until <= tick as f64);
        queue.tick();
        while let Some((_, round)) = unanswered.pop_front_if(|(end, _)| *end <= tick as f64) {
            queue.record_answers(&round, Lane::Fast, OWNER_COUNT as usize);
            let latencies = round.requests.iter().map(|digest| tick - arrival_ticks[digest]);
            totals.max_latency_ticks = latencies.fold(totals.max_latency_ticks, u64::max);
        }
        for (index, analyst) in (0..).zip(list_analysts(tick)) {
            let request = build_request(analyst, tick << 16 | index, Lane::Fast, COST_US);
            arrival_ticks.insert(request.digest, tick);
            let is_admitted = queue.add_request(request).is_ok();
            let counts = if is_admitted { &mut totals.admitted } else { &mut totals.refused };
            *counts.entry(analyst).or_default() += 1;
        }
        if let Some(round) = queue.take_round(&state) {
            let service_ticks =
                (round.requests.len() as u64 * ticks_per_second) as f64 / capacity as f64;
            busy_until = busy_until.max(tick as f64 + 1.0) + service_ticks;
            unanswered.push_back((busy_until, round));
        }
    }
    totals
}

fn spread_over_analysts(rate: u64) -> impl Fn(u64) -> Vec<u32> {
    let count = rate / count_ticks(1_000);
    move |tick| (tick * count..(tick + 1) * count).map(|index| 1 + index as u32 % 800).collect()
}

#[test]
fn closes_a_round_at_once_when_idle_and_then_once_a_tick() {
    let (state, mut queue) = (build_state(), RoundQueue::default());
    assert_eq!(queue.take_round(&state), None);
    queue.add_request(build_request(0, 0, Lane::Fast, COST_US)).unwrap();
    assert!(queue.take_round(&state).is_some());
    // The first request is a repeat, and the next two share a scan.
    for (analyst, scan) in [(0, 0), (0, 1), (1, 1), (1, 2)] {
        queue.add_request(build_request(analyst, scan, Lane::Fast, COST_US)).unwrap();
    }
    assert_eq!(queue.take_round(&state), None);
    queue.tick();
    let round = queue.take_round(&state).unwrap();
    assert!(round.lanes[0].iter().map(|scan| scan.askers.len()).eq([2, 1]));
}

#[test]
fn refuses_nothing_below_capacity_or_after_an_election() {
    let totals = run_load(1_500, spread_over_analysts(1_000));
    assert!(
        totals.refused.is_empty() && totals.max_latency_ticks <= count_ticks(150),
        "{totals:?}"
    );

    let (peak, election) = (spread_over_analysts(300), count_ticks(12_000)..count_ticks(13_500));
    let totals = run_load(1_000, |tick| match tick {
        _ if election.contains(&tick) => Vec::new(),
        _ if tick == election.end => election.clone().flat_map(&peak).collect(),
        _ => peak(tick),
    });
    assert!(totals.refused.is_empty(), "{totals:?}");
}

#[test]
fn keeps_goodput_and_bounds_the_wait_at_twice_any_capacity() {
    for capacity in [400, 1_000] {
        let totals = run_load(capacity, spread_over_analysts(2 * capacity));
        let admitted_count = totals.admitted.values().sum::<usize>() as u64;
        assert!(admitted_count >= 9 * capacity, "{admitted_count} admitted at {capacity}");
        assert!(
            totals.max_latency_ticks <= count_ticks(400_000 / capacity),
            "{}",
            totals.max_latency_ticks
        );
    }
}

#[test]
fn admits_no_more_than_very_slow_owners_serve() {
    let capacity = 10;
    let totals = run_load(capacity, spread_over_analysts(16 * capacity));
    let admitted_count = totals.admitted.values().sum::<usize>() as u64;
    assert!(admitted_count <= 2 * 10 * capacity, "{admitted_count} admitted in 10 s");
    assert!(totals.idle_tick_count <= count_ticks(1_000), "{}", totals.idle_tick_count);
}

/// A lane takes the owners 70 ms whatever its scans, which is longer than a tick.
#[test]
fn rounds_become_longer_instead_of_queueing_when_their_fixed_cost_saturates_owners() {
    let (state, mut queue) = (build_state(), RoundQueue::default());
    let mut unanswered = VecDeque::<(f64, u64, Round)>::new();
    let (mut busy_until, mut latencies) = (0.0f64, Vec::new());
    for tick in 0..count_ticks(10_000) {
        queue.tick();
        while let Some((_, start, round)) = unanswered.pop_front_if(|(end, ..)| *end <= tick as f64)
        {
            queue.record_answers(&round, Lane::Fast, OWNER_COUNT as usize);
            latencies.push(tick - start);
        }
        queue.add_request(build_request(tick as u32, tick, Lane::Fast, COST_US)).unwrap();
        if let Some(round) = queue.take_round(&state) {
            busy_until = busy_until.max(tick as f64) + 1.4;
            unanswered.push_back((busy_until, tick, round));
        }
    }
    let recent = &latencies[latencies.len() - 50..];
    assert!(recent.iter().sum::<u64>() <= 50 * count_ticks(200), "{recent:?}");
}

#[test]
fn refuses_only_the_analyst_that_floods() {
    let others = spread_over_analysts(300);
    let totals = run_load(1_000, |tick| [vec![0; 500], others(tick)].concat());
    assert!(totals.refused.keys().eq(&[0]), "{:?}", totals.refused);
}

#[test]
fn an_unanswered_slow_lane_or_an_offline_owner_blocks_no_fast_scan() {
    let (state, mut queue) = (build_state(), RoundQueue::default());
    for tick in 0..10 {
        let mut narrow = build_request(1, 100 + tick, Lane::Fast, 20 * COST_US);
        narrow.scans[0].owners = [OwnerId(0)].into_iter().collect();
        queue.add_request(narrow).unwrap();
        queue.add_request(build_request(tick as u32, tick, Lane::Slow, 10_000_000)).unwrap();
        let scan_counts = queue.take_round(&state).unwrap().lanes.map(|scans| scans.len());
        assert_eq!(scan_counts, [1, usize::from(tick == 0)]);
        queue.tick();
    }
}

/// Sends slow requests with these analysts and costs at once, and repeats them at each tick as
/// coordinators do. Owners take `lane_ms` for a lane. Returns the tick at which each request is
/// listed or refused, if that happens within a client's timeout.
fn run_slow_burst(requests: &[(u32, u64)], lane_ms: u64) -> Vec<Option<Result<u64, u64>>> {
    let (state, mut queue) = (build_state(), RoundQueue::default());
    let (mut outcomes, mut unanswered) = (vec![None; requests.len()], VecDeque::new());
    let build = |index: usize| {
        build_request(requests[index].0, index as u64, Lane::Slow, requests[index].1)
    };
    for tick in 0..count_ticks(10_000) {
        while let Some((_, round)) = unanswered.pop_front_if(|(end_tick, _)| *end_tick <= tick) {
            queue.record_answers(&round, Lane::Slow, OWNER_COUNT as usize);
        }
        for (index, outcome) in outcomes.iter_mut().enumerate() {
            *outcome = outcome.or_else(|| queue.add_request(build(index)).err().map(|_| Err(tick)));
        }
        if let Some(round) = queue.take_round(&state) {
            for (index, outcome) in outcomes.iter_mut().enumerate() {
                if round.requests.contains(&build(index).digest) {
                    assert_eq!(outcome.replace(Ok(tick)), None);
                }
            }
            unanswered.push_back((tick + count_ticks(lane_ms), round));
        }
        queue.tick();
    }
    outcomes
}

#[test]
fn costly_requests_are_listed_or_refused_in_time_and_a_small_one_passes_them() {
    let requests = Vec::from_iter((1..25).map(|analyst| (analyst, 1_000_000)).chain([(0, 5_000)]));
    for lane_ms in [300, 5_000] {
        let outcomes = run_slow_burst(&requests, lane_ms);
        assert_eq!(outcomes[24], Some(Ok(0)));
        let is_in_time = |outcome: &_| matches!(*outcome, Some(Ok(tick) | Err(tick)) if tick <= count_ticks(4_000));
        assert!(outcomes.iter().all(is_in_time), "{outcomes:?}");
    }
}

#[test]
fn one_analysts_costly_batch_waits_as_long_as_its_client() {
    let outcomes = run_slow_burst(&[(0, 1_000_000); 24], 300);
    assert!(outcomes[..19].iter().all(|outcome| matches!(outcome, Some(Ok(_)))), "{outcomes:?}");
    assert!(outcomes.iter().all(Option::is_some), "{outcomes:?}");
}

#[test]
fn latency_is_normal_two_seconds_after_a_tenfold_burst() {
    let (peak, burst) = (spread_over_analysts(300), spread_over_analysts(3_000));
    let burst_ticks = count_ticks(5_000)..count_ticks(8_000);
    let totals =
        run_load(1_000, |tick| if burst_ticks.contains(&tick) { burst(tick) } else { peak(tick) });
    assert!(totals.refused.is_empty(), "{totals:?}");
    assert_eq!(totals.max_latency_ticks, run_load(1_000, &peak).max_latency_ticks);
}

#[test]
fn roots_need_an_early_seal_once_their_lane_is_nearly_complete() {
    let (mut state, mut queue, mut rounds) =
        (build_state(), RoundQueue::default(), RecentRounds::default());
    queue.add_request(build_request(0, 0, Lane::Fast, COST_US)).unwrap();
    let content = queue.take_round(&state).unwrap();
    let manifest = content.to_manifest();
    state.replay_leaf(&Entry::Round(manifest.compute_digest()).to_leaves()[0]).unwrap();
    rounds.push_round(content, manifest, &state);
    let (round, mut roots) = (rounds.list_from(RoundId(0)).next().unwrap(), RootQueue::default());
    for owner in 0..OWNER_COUNT {
        roots.take_entries(owner.into());
        let digests = vec![(OwnerId(owner), Hash::ZERO)];
        roots.add_roots(
            AuthenticatedRoots { round: round.clone(), lane: Lane::Fast, digests },
            &state,
        );
        assert_eq!(roots.needs_early_seal(), owner == OWNER_COUNT - 1);
    }
}
