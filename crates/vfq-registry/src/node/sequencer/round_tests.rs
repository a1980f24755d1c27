//! The admission of requests, the sharing of scans and the length of rounds, in virtual time.

use std::collections::{BTreeMap, VecDeque};
use std::ops::Range;
use std::time::Duration;

use vfq_core::encoding::encode;
use vfq_core::hash::hash_value;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Asker, Lane, LaneId, Round, RoundId};
use vfq_protocol::RequestError;
use vfq_protocol::rounds::{Admission, MAX_LANE_SCANS};
use vfq_replica::Replica;
use vfq_replica::testing::TestRegistry;

use super::round_builder::RoundBuilder;
use super::round_duration::{MAX_ROUND_DURATION, MIN_ROUND_DURATION};
use super::round_queue::RoundQueue;
use crate::rounds::{AuthenticatedRequest, ClassifiedScan};

const OWNER_COUNT: u32 = 20;
/// The cost of a typical statement.
const COST_US: u64 = 100;
/// The time of a run that its totals cover.
const MEASURED_MS: Range<u64> = 10_000..20_000;

/// A queue and the state that gives its rounds their identifiers.
struct Leader {
    queue: RoundQueue,
    state: Replica,
    now_ms: u64,
}

/// Owners that share one processor, behind a round trip.
#[derive(Clone)]
struct Owners {
    round_trip_ms: f64,
    lane_ms: f64,
    request_ms: f64,
    /// They do nothing during this time,
    pause_ms: Range<u64>,
    /// and no lane of this time reaches them.
    loss_ms: Range<u64>,
    online_count: usize,
    /// From this time on, each lane takes a time in this range longer, whatever the load.
    delay_ms: (u64, Range<u64>),
}

#[derive(Debug, Default)]
struct Totals {
    answered_count: u64,
    refused_counts: BTreeMap<u32, usize>,
    round_count: u64,
    /// The longest time until an answer, over all analysts but analyst 0.
    max_latency_ms: u64,
}

impl Leader {
    fn new() -> Self {
        let mut registry = TestRegistry::new(OWNER_COUNT);
        for owner in (0..OWNER_COUNT).map(OwnerId) {
            registry.publish_root(owner, 1).unwrap();
        }
        Self { queue: RoundQueue::default(), state: registry.state().clone(), now_ms: 1_000 }
    }

    fn get_time(&self) -> Duration {
        Duration::from_millis(self.now_ms)
    }

    fn advance_time(&mut self, duration_ms: u64) {
        for _ in 0..duration_ms {
            self.now_ms += 1;
            if self.now_ms.is_multiple_of(50) {
                self.queue.tick(self.get_time());
            }
        }
    }

    fn submit_request(&mut self, request: AuthenticatedRequest) -> Result<Admission, RequestError> {
        self.queue.add_request(request, self.get_time(), |_| Ok(()))
    }

    fn admit_request(&mut self, request: AuthenticatedRequest) -> bool {
        matches!(self.submit_request(request), Ok(Admission::Queued(_)))
    }

    fn take_round(&mut self) -> Option<(RoundId, Round)> {
        let round = self.queue.take_round(&self.state, self.get_time())?;
        let id = RoundId(self.state.tree_size());
        self.state.apply_seal(0);
        Some((id, round.content))
    }

    fn answer_lane(&mut self, round: RoundId, lane: Lane, owner_count: usize) {
        self.queue.record_entry(LaneId { round, lane }, MemberId(0), owner_count, self.get_time());
    }
}

impl Owners {
    /// Serves `capacity` statements a second, without a cost for each lane.
    fn new(capacity: u64) -> Self {
        let (request_ms, online_count) = (1e3 / capacity as f64, OWNER_COUNT as usize);
        Self {
            round_trip_ms: 50.0,
            lane_ms: 0.0,
            request_ms,
            pause_ms: 0..0,
            loss_ms: 0..0,
            online_count,
            delay_ms: (u64::MAX, 0..1),
        }
    }

    /// 4,000 owners on 32 cores, at 70 µs for a lane and 30 µs for a statement.
    fn on_one_machine() -> Self {
        Self { lane_ms: 8.75, request_ms: 3.75, ..Self::new(1) }
    }

    /// Offers the requests of `list_analysts(now_ms)` until the end of [`MEASURED_MS`].
    fn run_load(&self, list_analysts: impl Fn(u64) -> Vec<u32>) -> Totals {
        let (mut leader, mut totals, mut busy_until) = (Leader::new(), Totals::default(), 0.0f64);
        let mut arrival_times = BTreeMap::new();
        let mut unanswered = VecDeque::<(f64, RoundId, Round)>::new();
        for now_ms in 0..MEASURED_MS.end {
            if now_ms == MEASURED_MS.start {
                totals = Totals::default();
            }
            leader.advance_time(1);
            while let Some((_, id, round)) = unanswered.pop_front_if(|it| it.0 <= now_ms as f64) {
                leader.answer_lane(id, Lane::Fast, self.online_count);
                for asker in list_askers(&round) {
                    totals.answered_count += 1;
                    if asker.analyst != MemberId(0) {
                        let latency_ms = now_ms - arrival_times[&asker.request];
                        totals.max_latency_ms = totals.max_latency_ms.max(latency_ms);
                    }
                }
            }
            for (index, analyst) in (0..).zip(list_analysts(now_ms)) {
                let request = build_request(analyst, now_ms << 16 | index, Lane::Fast, COST_US);
                arrival_times.insert(request.asker.request, now_ms);
                if !leader.admit_request(request) {
                    *totals.refused_counts.entry(analyst).or_default() += 1;
                }
            }
            if let Some((id, round)) =
                leader.take_round().filter(|_| !self.loss_ms.contains(&now_ms))
            {
                let start_ms =
                    if self.pause_ms.contains(&now_ms) { self.pause_ms.end } else { now_ms };
                let service_ms = self.lane_ms + self.request_ms * round.lanes[0].len() as f64;
                busy_until = busy_until.max(start_ms as f64) + service_ms;
                let (delay_start_ms, Range { start, end }) = self.delay_ms;
                let random = u64::from(hash_value("delay", &(now_ms / 200)).0[0]);
                let delay_ms =
                    (start + random * (end - start) / 256) * u64::from(now_ms >= delay_start_ms);
                unanswered.push_back((
                    busy_until + self.round_trip_ms + delay_ms as f64,
                    id,
                    round,
                ));
                totals.round_count += 1;
            }
        }
        totals
    }
}

pub(super) fn build_request(
    analyst: u32,
    scan: u64,
    lane: Lane,
    cost_us: u64,
) -> AuthenticatedRequest {
    let request = hash_value("request", &(analyst, scan));
    let (scan, owners) = (encode(&scan).into(), OwnerSet::all());
    AuthenticatedRequest {
        signed: None,
        pin: None,
        asker: Asker { analyst: MemberId(analyst), subscription: Default::default(), request },
        is_exclusive: false,
        certificate_load: None,
        scans: vec![ClassifiedScan { scan, owners, lane, cost_us, mean_cost_us: cost_us }],
    }
}

fn list_askers(round: &Round) -> impl Iterator<Item = &Asker> {
    round.lanes.iter().flatten().flat_map(|scan| &scan.askers)
}

fn spread_over_analysts(rate: u64) -> impl Fn(u64) -> Vec<u32> {
    move |now_ms| {
        let indexes = now_ms * rate / 1_000..(now_ms + 1) * rate / 1_000;
        indexes.map(|index| 1 + index as u32 % 800).collect()
    }
}

#[test]
fn closes_a_round_at_once_when_idle_and_otherwise_after_25_ms() {
    let mut leader = Leader::new();
    assert_eq!(leader.take_round(), None);
    for scan in 0..2 {
        assert!(leader.admit_request(build_request(0, scan, Lane::Fast, COST_US)));
        let (id, _) = leader.take_round().unwrap();
        if scan == 0 {
            leader.advance_time(3);
            leader.answer_lane(id, Lane::Fast, OWNER_COUNT as usize);
        }
    }
    // The first request is a repeat, and the next two share a scan.
    for (analyst, scan) in [(0, 0), (0, 2), (1, 2), (1, 3)] {
        assert!(leader.admit_request(build_request(analyst, scan, Lane::Fast, COST_US)));
    }
    assert_eq!(leader.queue.get_deadline(), Some(leader.get_time() + MIN_ROUND_DURATION));
    leader.advance_time(24);
    assert_eq!(leader.take_round(), None);
    leader.advance_time(1);
    let (_, round) = leader.take_round().unwrap();
    assert!(round.lanes[0].iter().map(|scan| scan.askers.len()).eq([2, 1]));
}

#[test]
fn shares_a_scan_only_between_equal_owner_sets_without_an_exclusive_request() {
    let mut leader = Leader::new();
    for analyst in 0..6 {
        let mut request = build_request(analyst, 0, Lane::Fast, COST_US);
        request.is_exclusive = analyst == 1 || analyst == 5;
        if analyst == 2 || analyst == 4 {
            request.scans[0].owners = (0..19).map(OwnerId).collect();
        }
        assert!(leader.admit_request(request));
    }
    for expected in [&[0, 3][..], &[1], &[2, 4], &[5]] {
        let (_, round) = leader.take_round().unwrap();
        assert_eq!(round.lanes[0].len(), 1);
        assert_eq!(Vec::from_iter(list_askers(&round).map(|asker| asker.analyst.0)), expected);
        leader.advance_time(25);
    }
}

#[test]
fn an_analyst_cannot_keep_a_scan_from_another_with_exclusive_requests() {
    for lane in Lane::ALL {
        let mut leader = Leader::new();
        for index in 0..100 {
            let mut request = build_request(0, index, lane, COST_US);
            request.scans.append(&mut build_request(0, 1_000, Lane::Fast, COST_US).scans);
            request.is_exclusive = true;
            assert!(leader.admit_request(request));
        }
        leader.take_round().unwrap();
        assert!(leader.admit_request(build_request(1, 1_000, Lane::Fast, COST_US)));
        let is_listed = (0..2).any(|_| {
            leader.advance_time(25);
            list_askers(&leader.take_round().unwrap().1).any(|asker| asker.analyst == MemberId(1))
        });
        assert!(is_listed, "{lane:?}");
    }
}

#[test]
fn refuses_nothing_below_capacity_or_after_an_election() {
    let totals = Owners::new(1_500).run_load(spread_over_analysts(1_000));
    assert!(totals.refused_counts.is_empty() && totals.max_latency_ms <= 150, "{totals:?}");

    let (peak, election_ms) = (spread_over_analysts(300), 12_000..13_500);
    let totals = Owners::new(1_000).run_load(|now_ms| match now_ms {
        _ if election_ms.contains(&now_ms) => Vec::new(),
        _ if now_ms == election_ms.end => election_ms.clone().flat_map(&peak).collect(),
        _ => peak(now_ms),
    });
    assert!(totals.refused_counts.is_empty(), "{totals:?}");
}

#[test]
fn keeps_goodput_and_bounds_the_wait_at_twice_any_capacity() {
    for (owners, capacity) in
        [(Owners::new(400), 400), (Owners::new(1_000), 1_000), (Owners::on_one_machine(), 243)]
    {
        let totals = owners.run_load(spread_over_analysts(2 * capacity));
        assert!(totals.answered_count >= 95 * capacity / 10, "{totals:?} at {capacity}");
        let max_latency_ms = (400_000 / capacity).min(500);
        assert!(totals.max_latency_ms <= max_latency_ms, "{totals:?} at {capacity}");
    }
}

#[test]
fn delay_that_does_not_depend_on_the_load_causes_no_refusal() {
    for delay_ms in [100..300, 250..251, 0..500, 350..351, 450..451] {
        let owners = Owners { delay_ms: (11_000, delay_ms.clone()), ..Owners::new(1_000) };
        let totals = owners.run_load(spread_over_analysts(300));
        assert!(totals.refused_counts.is_empty(), "{totals:?} with {delay_ms:?}");
    }
}

#[test]
fn sudden_delay_of_up_to_a_second_causes_no_refusal() {
    for delay_ms in [300..600, 700..701, 1_000..1_001, 600..1_200] {
        for start_ms in [11_000, 11_130, 11_370] {
            let owners = Owners { delay_ms: (start_ms, delay_ms.clone()), ..Owners::new(1_000) };
            let totals = owners.run_load(spread_over_analysts(300));
            assert!(totals.refused_counts.is_empty(), "{delay_ms:?} from {start_ms}");
        }
    }
}

#[test]
fn pause_before_an_overload_leaves_no_longer_queue() {
    let (peak, excess) = (spread_over_analysts(300), spread_over_analysts(2_000));
    let [plain, paused] = [0..0, 1_000..2_000].map(|pause_ms| {
        let owners = Owners { pause_ms, ..Owners::new(1_000) };
        owners.run_load(|now_ms| if now_ms < 1_500 { peak(now_ms) } else { excess(now_ms) })
    });
    assert!(paused.max_latency_ms <= plain.max_latency_ms + 50, "{}", paused.max_latency_ms);
}

#[test]
#[should_panic(expected = "known issue: a varying delay is taken for overload")]
fn known_issue_varying_delay_causes_no_refusal() {
    let owners = Owners { delay_ms: (11_130, 0..500), ..Owners::new(1_000) };
    let totals = owners.run_load(spread_over_analysts(300));
    assert!(totals.refused_counts.is_empty(), "known issue: a varying delay is taken for overload");
}

#[test]
fn admits_no_more_than_very_slow_owners_serve() {
    let (capacity, rate) = (10, 160);
    let totals = Owners::new(capacity).run_load(spread_over_analysts(rate));
    let admitted_count = 10 * rate - totals.refused_counts.values().sum::<usize>() as u64;
    assert!(admitted_count <= 2 * 10 * capacity, "{admitted_count} admitted in 10 s");
    assert!(totals.answered_count >= 9 * capacity, "{}", totals.answered_count);
}

#[test]
fn the_length_of_rounds_follows_the_load() {
    for (rate, expected_ms, max_latency_ms) in
        [(80, 25..=27, 110), (150, 25..=40, 140), (200, 35..=70, 200), (235, 70..=100, 300)]
    {
        let totals = Owners::on_one_machine().run_load(spread_over_analysts(rate));
        let length_ms = 10_000 / totals.round_count;
        assert!(expected_ms.contains(&length_ms), "rounds of {length_ms} ms at {rate}/s");
        assert!(totals.refused_counts.is_empty(), "{totals:?} at {rate}/s");
        assert!(totals.max_latency_ms <= max_latency_ms, "{totals:?} at {rate}/s");
    }
}

#[test]
fn a_fixed_cost_that_saturates_owners_builds_no_queue() {
    for (lane_ms, max_latency_ms) in
        [(70.0, 350), (2.0 * MAX_ROUND_DURATION.as_millis() as f64, 1_200)]
    {
        let totals = Owners { lane_ms, ..Owners::new(100_000) }.run_load(spread_over_analysts(100));
        assert!(totals.refused_counts.is_empty(), "{totals:?}");
        assert!(totals.max_latency_ms <= max_latency_ms, "{totals:?}");
    }
}

#[test]
fn an_analyst_that_floods_is_refused_and_hardly_delays_the_others() {
    let others = spread_over_analysts(300);
    let totals = Owners::new(1_000).run_load(|now_ms| [vec![0; 10], others(now_ms)].concat());
    assert!(totals.refused_counts.keys().eq(&[0]), "{:?}", totals.refused_counts);
    assert!(totals.max_latency_ms <= 200 && totals.answered_count >= 5_000, "{totals:?}");
}

/// The owners pause for 600 ms, which causes no refusal without the flood either.
#[test]
fn flood_of_one_analyst_does_not_turn_a_pause_into_refusals_of_others() {
    let (owners, others) =
        (Owners { pause_ms: 12_000..12_600, ..Owners::new(500) }, spread_over_analysts(300));
    let totals = owners.run_load(|now_ms| [vec![0; 2], others(now_ms)].concat());
    assert!(totals.refused_counts.keys().eq(&[0]), "{:?}", totals.refused_counts);
}

/// Each session has 64 requests in rounds, and owners answer 100 of them a second.
#[test]
fn batches_of_one_or_two_analysts_are_not_refused() {
    for (analyst_count, batch_size) in [(1, 600), (2, 100)] {
        let (mut leader, mut unanswered) =
            (Leader::new(), VecDeque::<(u64, RoundId, Round)>::new());
        let mut counts = vec![(0, 0); analyst_count];
        while counts.iter().any(|&(_, answered_count)| answered_count < batch_size) {
            for (analyst, (sent_count, answered_count)) in (0..).zip(&mut counts) {
                while *sent_count < batch_size.min(*answered_count + 64) {
                    let scan = u64::from(analyst) << 32 | *sent_count;
                    let result =
                        leader.submit_request(build_request(analyst, scan, Lane::Fast, 2_000));
                    assert!(matches!(result, Ok(Admission::Queued(_))), "{result:?} at {scan:x}");
                    *sent_count += 1;
                }
            }
            if let Some((id, round)) = leader.take_round() {
                let start_ms = unanswered.back().map_or(leader.now_ms, |it| it.0);
                unanswered.push_back((start_ms + 10 * round.lanes[0].len() as u64, id, round));
            }
            leader.advance_time(1);
            if let Some((_, id, round)) = unanswered.pop_front_if(|it| it.0 <= leader.now_ms) {
                leader.answer_lane(id, Lane::Fast, OWNER_COUNT as usize);
                list_askers(&round).for_each(|asker| counts[asker.analyst.0 as usize].1 += 1);
            }
            assert!(leader.now_ms < 20_000, "{counts:?}");
        }
    }
}

#[test]
fn request_that_no_round_lists_is_refused_at_the_deadline_that_its_admission_names() {
    let mut leader = Leader::new();
    for (analyst, delay_ms) in [(0, 0), (1, 17)] {
        leader.advance_time(delay_ms);
        assert!(leader.admit_request(build_request(9, analyst, Lane::Fast, COST_US)));
        let build = || build_request(9 * analyst as u32, 100, Lane::Fast, COST_US);
        let Ok(Admission::Queued(timeout)) = leader.submit_request(build()) else { panic!() };
        leader.advance_time(1_000);
        let remaining_time = timeout - Duration::from_secs(1);
        assert_eq!(leader.submit_request(build()), Ok(Admission::Queued(remaining_time)));
        leader.advance_time(remaining_time.as_millis() as u64);
        assert!(matches!(leader.submit_request(build()), Err(RequestError::Overloaded(_))));
    }
}

#[test]
fn floods_of_three_analysts_get_no_single_request_refused() {
    let (owners, others) =
        (Owners { pause_ms: 12_000..12_400, ..Owners::new(500) }, spread_over_analysts(300));
    let flooders = vec![0, 1_000, 1_001];
    let totals = owners.run_load(|now_ms| [flooders.clone(), others(now_ms)].concat());
    assert!(totals.refused_counts.keys().eq(&flooders), "{:?}", totals.refused_counts);
}

#[test]
fn admission_is_normal_a_second_after_a_fault() {
    let (normal, peak) = (Owners::new(1_000), spread_over_analysts(300));
    for owners in [
        Owners { pause_ms: 5_000..8_000, ..normal.clone() },
        Owners { loss_ms: 5_000..8_000, ..normal.clone() },
        Owners { online_count: 2, ..normal.clone() },
    ] {
        let totals = owners.run_load(&peak);
        assert!(totals.refused_counts.is_empty() && totals.max_latency_ms <= 100, "{totals:?}");
    }
}

#[test]
fn latency_is_normal_two_seconds_after_a_tenfold_burst() {
    let (peak, burst) = (spread_over_analysts(300), spread_over_analysts(3_000));
    let totals = Owners::new(1_000).run_load(|now_ms| {
        if (5_000..8_000).contains(&now_ms) { burst(now_ms) } else { peak(now_ms) }
    });
    assert!(totals.refused_counts.is_empty(), "{totals:?}");
    assert!(totals.max_latency_ms <= Owners::new(1_000).run_load(&peak).max_latency_ms + 1);
}

#[test]
fn an_unanswered_slow_lane_or_an_offline_owner_blocks_no_fast_scan() {
    let mut leader = Leader::new();
    for index in 0..10 {
        let mut narrow = build_request(1, 100 + index, Lane::Fast, 20 * COST_US);
        narrow.scans[0].owners = [OwnerId(0)].into_iter().collect();
        narrow.scans[0].mean_cost_us = COST_US;
        assert!(leader.admit_request(narrow));
        assert!(leader.admit_request(build_request(index as u32, index, Lane::Slow, 10_000_000)));
        let scan_counts = leader.take_round().unwrap().1.lanes.map(|scans| scans.len());
        assert_eq!(scan_counts, [1, usize::from(index == 0)]);
        leader.advance_time(50);
    }
}

/// Sends slow requests with these analysts and costs at once, and repeats them as coordinators do.
/// Owners take `lane_ms` for a lane. Returns the time at which each request is listed or refused,
/// if that happens within a client's timeout.
fn run_slow_burst(requests: &[(u32, u64)], lane_ms: u64) -> Vec<Option<Result<u64, u64>>> {
    let (mut leader, mut unanswered) = (Leader::new(), VecDeque::new());
    let mut outcomes = vec![None; requests.len()];
    let build = |index: usize| {
        build_request(requests[index].0, index as u64, Lane::Slow, requests[index].1)
    };
    for now_ms in (0..10_000).step_by(50) {
        while let Some((_, id)) = unanswered.pop_front_if(|(end_ms, _)| *end_ms <= now_ms) {
            leader.answer_lane(id, Lane::Slow, OWNER_COUNT as usize);
        }
        for (index, outcome) in outcomes.iter_mut().enumerate() {
            *outcome =
                outcome.or_else(|| (!leader.admit_request(build(index))).then_some(Err(now_ms)));
        }
        if let Some((id, round)) = leader.take_round() {
            for (index, outcome) in outcomes.iter_mut().enumerate() {
                if list_askers(&round).any(|asker| *asker == build(index).asker) {
                    assert_eq!(outcome.replace(Ok(now_ms)), None);
                }
            }
            unanswered.push_back((now_ms + lane_ms, id));
        }
        leader.advance_time(50);
    }
    outcomes
}

#[test]
fn costly_requests_are_listed_or_refused_in_time_and_a_small_one_passes_them() {
    let requests = Vec::from_iter((1..25).map(|analyst| (analyst, 1_000_000)).chain([(0, 5_000)]));
    for lane_ms in [300, 5_000] {
        let outcomes = run_slow_burst(&requests, lane_ms);
        assert_eq!(outcomes[24], Some(Ok(0)));
        assert!(!outcomes[..24].contains(&Some(Ok(0))), "{outcomes:?}");
        let is_in_time = |outcome: &_| matches!(*outcome, Some(Ok(ms) | Err(ms)) if ms <= 4_000);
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
fn shared_scans_count_against_the_size_of_a_lane_for_each_asker() {
    let mut builder = RoundBuilder::default();
    let request = build_request(0, 0, Lane::Fast, COST_US);
    for _ in 0..MAX_LANE_SCANS {
        assert!(builder.can_add(&request));
        builder.add_request(&request);
    }
    assert!(!builder.can_add(&request));
}
