use rand::prelude::*;

use super::timeouts::{
    CONGESTED_HEDGE_DELAY, COVERAGE_TIMEOUT, IDLE_HEDGE_DELAY, LOG_PROOF_TIMEOUT,
};
use super::*;
use ReportedReason::{InvalidProof, Offline, Overloaded, Stalled, Timeout, Unreachable};

const GRACE_PERIOD: Duration = Duration::from_millis(60);

fn ms(count: u64) -> Duration {
    Duration::from_millis(count)
}

/// Even owners have coordinator 0 as their primary, odd owners coordinator 1.
fn build_routes(owner_count: u16) -> Vec<Route> {
    (0..owner_count).map(|owner| [owner % 2, 1 - owner % 2]).collect()
}

/// Starts a fetch of one scan from all owners, and returns each coordinator's request.
fn start_fetch(routes: &[Route]) -> (Scatter<'_>, [RequestId; 2]) {
    let owners = (0..routes.len() as u32).map(OwnerId);
    let mut scatter = Scatter::new(routes, [owners], &[], GRACE_PERIOD);
    let requests = [(); 2].map(|()| scatter.pop_slice(usize::MAX, ms(0)).unwrap());
    assert_eq!(scatter.pop_slice(usize::MAX, ms(0)), None);
    (scatter, requests)
}

fn deliver_except(scatter: &mut Scatter, id: RequestId, missing: &[u32], now: Duration) {
    for owner in scatter.get_request(id).owners.clone() {
        if !missing.contains(&owner.0) {
            scatter.record_verified(id, owner, now);
        }
    }
}

/// Returns a fetch in which only owner 0 is missing, reported late by both coordinators at 80 ms.
fn start_fetch_with_late_owner(routes: &[Route]) -> (Scatter<'_>, RequestId) {
    let (mut scatter, [even, odd]) = start_fetch(routes);
    deliver_except(&mut scatter, even, &[0], ms(80));
    deliver_except(&mut scatter, odd, &[], ms(80));
    scatter.record_late(even, OwnerId(0), ms(80));
    let retry = scatter.pop_retry(ms(80)).unwrap();
    scatter.record_late(retry, OwnerId(0), ms(80));
    (scatter, even)
}

#[test]
fn retries_an_offline_owner_before_any_proof_arrives() {
    let routes = build_routes(40);
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    scatter.record_failure(even, OwnerId(4), Offline);
    let retry = scatter.pop_retry(ms(40)).unwrap();
    let request = scatter.get_request(retry);
    assert_eq!((request.coordinator, &request.owners[..]), (1, &[OwnerId(4)][..]));

    scatter.record_failure(retry, OwnerId(4), Offline);
    deliver_except(&mut scatter, even, &[4], ms(80));
    deliver_except(&mut scatter, odd, &[], ms(80));
    assert_eq!(scatter.poll(ms(80), || true), Step::Finish);
    assert_eq!(scatter.list_failures(), [(0, OwnerId(4), Offline)]);
}

#[test]
fn fetches_the_share_of_a_dead_coordinator_from_the_other() {
    let routes = build_routes(40);
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    scatter.close_request(even, Unreachable, ms(1));
    let retry = scatter.pop_retry(ms(1)).unwrap();
    assert_eq!(scatter.get_request(retry).owners, scatter.get_request(even).owners);
    deliver_except(&mut scatter, odd, &[], ms(80));
    deliver_except(&mut scatter, retry, &[], ms(81));
    assert_eq!(scatter.poll(ms(81), || true), Step::Finish);
    assert_eq!(scatter.list_failures(), []);
}

#[test]
fn hedges_a_slow_coordinator_even_if_it_progresses_and_coverage_is_met() {
    let routes = build_routes(40);
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    deliver_except(&mut scatter, odd, &[], ms(100));
    scatter.record_verified(even, OwnerId(0), ms(199));
    assert_eq!(scatter.poll(ms(199), || true), Step::WaitUntil(ms(200)));
    assert_eq!(scatter.pop_retry(ms(199)), None);

    assert_ne!(scatter.poll(ms(200), || true), Step::Finish);
    let hedge = scatter.pop_retry(ms(200)).unwrap();
    assert_eq!(scatter.get_request(hedge).owners.len(), 19);
    deliver_except(&mut scatter, hedge, &[], ms(300));
    assert_eq!(scatter.poll(ms(300), || true), Step::Finish);
    assert_eq!(scatter.list_failures(), []);
    assert_eq!(scatter.list_slow_coordinators().collect::<Vec<_>>(), [0]);
}

#[test]
fn hedge_asks_for_a_delivered_result_only_if_its_log_proof_is_withheld() {
    let routes = build_routes(40);
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    deliver_except(&mut scatter, odd, &[], ms(100));
    (1..20).for_each(|index| scatter.record_unlogged(even, OwnerId(2 * index), ms(150)));
    assert_eq!(scatter.poll(ms(200), || true), Step::WaitUntil(ms(200) + LOG_PROOF_TIMEOUT));
    let hedge = scatter.pop_retry(ms(200)).unwrap();
    assert_eq!(scatter.get_request(hedge).owners, [OwnerId(0)]);
    deliver_except(&mut scatter, hedge, &[], ms(300));

    let now = ms(200) + LOG_PROOF_TIMEOUT;
    assert_ne!(scatter.poll(now, || true), Step::Finish);
    let hedge = scatter.pop_retry(now).unwrap();
    assert_eq!(scatter.get_request(hedge).owners.len(), 19);
}

#[test]
fn hedges_an_idle_fetch_early_only_if_not_all_of_several_coordinators_are_behind() {
    let routes = build_routes(40);
    let (mut scatter, [_, odd]) = start_fetch(&routes);
    assert_eq!(scatter.poll(IDLE_HEDGE_DELAY, || false), Step::WaitUntil(CONGESTED_HEDGE_DELAY));
    assert_eq!(scatter.pop_retry(IDLE_HEDGE_DELAY), None);
    (0..20).for_each(|index| scatter.record_failure(odd, OwnerId(2 * index + 1), Offline));
    assert!(scatter.pop_retry(ms(0)).is_some());
    scatter.poll(IDLE_HEDGE_DELAY, || false);
    assert!(scatter.pop_retry(IDLE_HEDGE_DELAY).is_some());

    let mut scatter = Scatter::new(&routes, [[OwnerId(0)]], &[], GRACE_PERIOD);
    scatter.pop_slice(usize::MAX, ms(0)).unwrap();
    assert_eq!(scatter.poll(ms(0), || false), Step::WaitUntil(IDLE_HEDGE_DELAY));
}

#[test]
fn gives_a_hedge_its_full_timeout_after_the_client_was_paused() {
    let routes = build_routes(40);
    let (mut scatter, [_, odd]) = start_fetch(&routes);
    deliver_except(&mut scatter, odd, &[], ms(100));
    assert_eq!(scatter.poll(ms(60_000), || true), Step::WaitUntil(ms(61_000)));
}

#[test]
fn busy_link_postpones_the_hedge_of_a_silent_fetch_by_a_bounded_time() {
    let routes = build_routes(40);
    let (mut scatter, _) = start_fetch(&routes);
    let hedge_time = (0..100).map(|step| ms(500) * step).find(|&now| {
        scatter.record_link_activity(now);
        scatter.poll(now, || false);
        scatter.pop_retry(now).is_some()
    });
    assert_eq!(hedge_time, Some(ms(10_000)));
}

#[test]
fn does_not_hedge_a_large_answer_that_arrives_evenly() {
    let routes = build_routes(40);
    let (mut scatter, requests) = start_fetch(&routes);
    for owner in 0..40 {
        let now = ms(100) * (owner + 1);
        assert_ne!(scatter.poll(now, || true), Step::Finish);
        assert_eq!(scatter.pop_retry(now), None);
        scatter.record_verified(requests[owner as usize % 2], OwnerId(owner), now);
    }
    assert_eq!(scatter.list_slow_coordinators().count(), 0);
}

#[test]
fn gives_a_late_owner_a_grace_period_that_grows_with_its_share_of_the_answer() {
    for (owner_count, deadline_ms) in [(4_000, 140), (40, 1_580)] {
        let routes = build_routes(owner_count);
        let (mut scatter, _) = start_fetch_with_late_owner(&routes);
        assert_eq!(scatter.poll(ms(deadline_ms - 1), || true), Step::WaitUntil(ms(deadline_ms)));
        assert_eq!(scatter.poll(ms(deadline_ms), || true), Step::Finish);
        assert_eq!(scatter.list_failures(), [(0, OwnerId(0), Stalled)]);
    }
}

#[test]
fn waits_longer_for_a_late_owner_that_coverage_needs() {
    let routes = build_routes(4_000);
    let (mut scatter, request) = start_fetch_with_late_owner(&routes);
    assert_eq!(scatter.poll(ms(140), || false), Step::WaitUntil(ms(80) + COVERAGE_TIMEOUT));
    scatter.record_verified(request, OwnerId(0), ms(900));
    assert_eq!(scatter.poll(ms(900), || true), Step::Finish);
    assert_eq!(scatter.list_failures(), []);
}

#[test]
fn times_out_when_every_coordinator_is_silent() {
    let routes = build_routes(2);
    let (mut scatter, _) = start_fetch(&routes);
    let mut now = ms(0);
    while let Step::WaitUntil(deadline) = scatter.poll(now, || false) {
        while scatter.pop_retry(now).is_some() {}
        now = deadline;
    }
    assert_eq!(now, CONGESTED_HEDGE_DELAY + COVERAGE_TIMEOUT);
    assert_eq!(scatter.list_failures(), [(0, OwnerId(0), Timeout), (0, OwnerId(1), Timeout)]);
}

#[test]
fn reports_an_invalid_proof_only_if_both_coordinators_delivered_one() {
    for (first, second, expected) in [
        (InvalidProof, Offline, Offline),
        (Offline, InvalidProof, Offline),
        (InvalidProof, Unreachable, Unreachable),
        (InvalidProof, InvalidProof, InvalidProof),
    ] {
        let routes = build_routes(2);
        let (mut scatter, [even, odd]) = start_fetch(&routes);
        deliver_except(&mut scatter, odd, &[], ms(1));
        scatter.record_failure(even, OwnerId(0), first);
        let retry = scatter.pop_retry(ms(1)).unwrap();
        scatter.record_failure(retry, OwnerId(0), second);
        assert_eq!(scatter.list_failures(), [(0, OwnerId(0), expected)]);
    }
}

#[test]
fn ignores_replies_that_the_request_does_not_owe() {
    let routes = build_routes(4);
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    scatter.record_verified(even, OwnerId(0), ms(1));
    for owner in [0, 1, 4, u32::MAX].map(OwnerId) {
        assert!(!scatter.is_awaited(even, owner));
        scatter.record_failure(even, owner, Offline);
    }
    assert_eq!(scatter.pop_retry(ms(1)), None);
    assert!(scatter.is_awaited(odd, OwnerId(1)));
}

#[test]
fn asks_a_sole_coordinator_once() {
    let mut scatter = Scatter::new(&[[0, 0]], [[OwnerId(0)]], &[OwnerId(0)], GRACE_PERIOD);
    let request = scatter.pop_slice(usize::MAX, ms(0)).unwrap();
    scatter.record_failure(request, OwnerId(0), Offline);
    assert_eq!(scatter.pop_retry(ms(1)), None);
    assert_eq!(scatter.poll(ms(1), || false), Step::Finish);
}

#[test]
fn grace_period_of_a_late_owner_runs_while_other_proofs_arrive() {
    let routes = build_routes(4_000);
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    scatter.record_late(even, OwnerId(0), ms(40));
    let retry = scatter.pop_retry(ms(40)).unwrap();
    deliver_except(&mut scatter, even, &[0], ms(160));
    deliver_except(&mut scatter, odd, &[], ms(230));
    assert_ne!(scatter.poll(ms(230), || true), Step::Finish, "one coordinator's report decided");
    scatter.record_late(retry, OwnerId(0), ms(230));
    assert_eq!(scatter.poll(ms(230), || true), Step::Finish);
}

#[test]
fn proof_of_a_late_owner_extends_the_wait_in_proportion_to_the_remaining_ones() {
    let routes = build_routes(4_000);
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    deliver_except(&mut scatter, even, &[0, 2], ms(80));
    deliver_except(&mut scatter, odd, &[], ms(80));
    [0, 2].into_iter().for_each(|owner| scatter.record_late(even, OwnerId(owner), ms(80)));
    let retry = scatter.pop_retry(ms(80)).unwrap();
    [0, 2].into_iter().for_each(|owner| scatter.record_late(retry, OwnerId(owner), ms(90)));
    scatter.record_verified(even, OwnerId(0), ms(139));
    assert_eq!(scatter.poll(ms(140), || true), Step::WaitUntil(ms(154)));
}

#[test]
fn waits_for_a_silent_coordinator_in_proportion_to_the_owners_that_depend_on_it() {
    for (offline_count, deadline_ms) in [(1, 600), (40, 900), (400, 1_300)] {
        let routes = build_routes(4_000);
        let (mut scatter, [_, odd]) = start_fetch(&routes);
        deliver_except(&mut scatter, odd, &[], ms(100));
        scatter.poll(ms(200), || true);
        let hedge = scatter.pop_retry(ms(200)).unwrap();
        let offline: Vec<_> = (0..offline_count).map(|index| 2 * index).collect();
        deliver_except(&mut scatter, hedge, &offline, ms(300));
        scatter.close_request(hedge, Offline, ms(300));
        assert_eq!(scatter.poll(ms(300), || true), Step::WaitUntil(ms(deadline_ms)));
        assert_eq!(scatter.count_in_flight(), 0);
    }
}

#[test]
fn asks_both_coordinators_at_once_about_an_owner_that_was_unavailable() {
    let (routes, unavailable) = (build_routes(4), [OwnerId(0), OwnerId(1)]);
    let mut scatter = Scatter::new(&routes, [(0..4).map(OwnerId)], &unavailable, GRACE_PERIOD);
    let [even, odd] = [(); 2].map(|()| scatter.pop_slice(usize::MAX, ms(0)).unwrap());
    assert_eq!(scatter.get_request(odd).owners, [0, 1, 3].map(OwnerId));
    assert!(scatter.list_retried_owners(odd).eq(unavailable));
    deliver_except(&mut scatter, even, &[0, 1], ms(40));
    scatter.close_request(even, Offline, ms(40));
    assert_eq!(scatter.pop_retry(ms(40)), None);
    deliver_except(&mut scatter, odd, &[1], ms(80));
    scatter.close_request(odd, Offline, ms(80));
    assert_eq!(scatter.poll(ms(80), || true), Step::Finish);
    assert_eq!(scatter.list_failures(), [(0, OwnerId(1), Offline)]);
}

#[test]
fn sends_no_retry_if_both_coordinators_refuse() {
    let routes = build_routes(40);
    let mut scatter = Scatter::new(&routes, [(0..40).map(OwnerId)], &[], GRACE_PERIOD);
    let [even, odd] = [(); 2].map(|()| scatter.pop_slice(5, ms(0)).unwrap());
    scatter.close_request(even, Overloaded, ms(40));
    assert_eq!((scatter.pop_retry(ms(40)), scatter.pop_slice(5, ms(40))), (None, None));
    scatter.close_request(odd, Overloaded, ms(42));
    assert_eq!(scatter.poll(ms(42), || false), Step::Finish);
    let expected: Vec<_> = (0..40).map(|owner| (0, OwnerId(owner), Overloaded)).collect();
    assert_eq!(scatter.list_failures(), expected);
}

#[test]
fn retries_the_share_of_one_refusing_coordinator_after_a_pause() {
    let routes = build_routes(40);
    let (mut scatter, [even, _]) = start_fetch(&routes);
    scatter.close_request(even, Overloaded, ms(40));
    let resume_time = ms(40) + REFUSAL_PAUSE;
    assert_eq!(scatter.poll(ms(40), || true), Step::WaitUntil(resume_time));
    assert_eq!(scatter.poll(resume_time, || true), Step::CheckRefusals);
    let retry = scatter.pop_retry(resume_time).unwrap();
    assert_eq!(scatter.get_request(retry).owners.len(), 20);
}

#[test]
fn every_owner_is_verified_or_asked_twice_under_random_replies() {
    for seed in 0..300 {
        let mut random = StdRng::seed_from_u64(seed);
        let routes: Vec<Route> = (0..60).map(|id| [id % 4, (id + 1 + id / 20) % 4]).collect();
        let unavailable: Vec<_> =
            (0..60).map(OwnerId).filter(|_| random.random_bool(0.2)).collect();
        let mut scatter = Scatter::new(&routes, [(0..60).map(OwnerId)], &unavailable, GRACE_PERIOD);
        let (mut now, mut requests, mut asked) = (ms(0), Vec::new(), BTreeSet::new());
        while scatter.poll(now, || true) != Step::Finish {
            requests.extend(std::iter::from_fn(|| scatter.pop_retry(now)));
            requests.extend(scatter.pop_slice(random.random_range(1..20), now));
            let id = *requests.choose(&mut random).unwrap();
            let owners = &scatter.get_request(id).owners;
            let owner = owners.choose(&mut random).copied().unwrap_or(OwnerId(60));
            match random.random_range(0..100) {
                0 => scatter.close_request(id, Overloaded, now),
                1..3 => scatter.close_request(id, Unreachable, now),
                3..15 => scatter.record_late(id, owner, now),
                15..30 => scatter.record_failure(id, owner, Offline),
                _ => _ = scatter.record_verified(id, owner, now),
            }
            now += ms(random.random_range(0..40));
        }
        for Share { coordinator, owners, .. } in requests.iter().map(|&id| scatter.get_request(id))
        {
            assert!(owners.iter().all(|&owner| asked.insert((owner, *coordinator))), "seed {seed}");
        }
        for (_, owner, _) in scatter.list_failures() {
            for coordinator in routes[owner.index()] {
                let has_refused = scatter.overloaded_coordinators.contains(&coordinator);
                assert!(has_refused || asked.contains(&(owner, coordinator)), "seed {seed}");
            }
        }
    }
}

#[test]
fn waits_beyond_the_grace_period_for_the_log_proof_of_a_late_result() {
    let routes = build_routes(4_000);
    let (mut scatter, request) = start_fetch_with_late_owner(&routes);
    assert_eq!(scatter.poll(ms(130), || true), Step::WaitUntil(ms(80) + GRACE_PERIOD));
    for now in [ms(130), ms(400)] {
        scatter.record_late(request, OwnerId(0), now);
        scatter.record_unlogged(request, OwnerId(0), now);
        assert_eq!(scatter.poll(now, || true), Step::WaitUntil(ms(430)));
    }
    scatter.record_verified(request, OwnerId(0), ms(410));
    assert_eq!((scatter.poll(ms(410), || true), scatter.list_failures()), (Step::Finish, vec![]));
}

#[test]
fn many_late_owners_share_a_wait_that_each_of_their_proofs_restarts() {
    let (routes, late) = (build_routes(4_000), Vec::from_iter((0..200).step_by(2)));
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    deliver_except(&mut scatter, even, &late, ms(80));
    deliver_except(&mut scatter, odd, &[], ms(80));
    late.iter().for_each(|&owner| scatter.record_late(even, OwnerId(owner), ms(80)));
    let retry = scatter.pop_retry(ms(80)).unwrap();
    late.iter().for_each(|&owner| scatter.record_late(retry, OwnerId(owner), ms(120)));
    assert_eq!(scatter.poll(ms(120), || true), Step::WaitUntil(ms(580)));
    scatter.record_verified(even, OwnerId(0), ms(570));
    assert_eq!(scatter.poll(ms(580), || true), Step::WaitUntil(ms(1_070)));
    assert_eq!(scatter.poll(ms(1_070), || false), Step::WaitUntil(ms(570) + COVERAGE_TIMEOUT));
}

#[test]
fn arriving_bytes_postpone_a_hedge_by_a_time_that_the_expected_size_bounds() {
    let routes = build_routes(2);
    for (contribution_bytes, last_byte_ms, expected_ms) in [
        (4 << 20, 4_700, 5_200),
        (4 << 20, 60_000, 8_000),
        (250_000, 60_000, 2_000),
        (1, 60_000, 200),
    ] {
        let (mut scatter, [_, odd]) = start_fetch(&routes);
        deliver_except(&mut scatter, odd, &[], ms(100));
        let hedge_time = (1..100).map(|step| ms(100) * step).find(|&now| {
            scatter.record_transfers(contribution_bytes, |_| Some(now.min(ms(last_byte_ms))));
            assert_ne!(scatter.poll(now, || true), Step::Finish);
            scatter.pop_retry(now).is_some()
        });
        assert_eq!(hedge_time, Some(ms(expected_ms)));
    }
}

#[test]
fn fetch_with_coverage_waits_for_a_retry_whose_bytes_are_arriving() {
    let routes = build_routes(400);
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    deliver_except(&mut scatter, even, &[0], ms(80));
    deliver_except(&mut scatter, odd, &[], ms(80));
    scatter.record_failure(even, OwnerId(0), Offline);
    scatter.pop_retry(ms(80)).unwrap();
    scatter.record_transfers(4 << 20, |_| Some(ms(3_000)));
    assert_eq!(scatter.poll(ms(3_000), || true), Step::WaitUntil(ms(3_500)));
    assert_eq!(scatter.poll(ms(3_500), || true), Step::Finish);
}

#[test]
fn waits_for_an_evaluating_owner_only_if_the_lane_is_costly() {
    let routes = build_routes(4_000);
    for (is_costly, deadline) in [(false, ms(140)), (true, ms(80) + COVERAGE_TIMEOUT)] {
        let (mut scatter, request) = start_fetch_with_late_owner(&routes);
        scatter.record_evaluating(request, OwnerId(0), is_costly, ms(90));
        assert_eq!(scatter.poll(deadline - ms(1), || true), Step::WaitUntil(deadline));
        assert_eq!(scatter.poll(deadline, || true), Step::Finish);
        assert_eq!(scatter.find_evaluating_owner(), is_costly.then_some(OwnerId(0)));
        scatter.record_verified(request, OwnerId(0), deadline);
        assert_eq!(scatter.find_evaluating_owner(), None);
    }
}

#[test]
fn one_coordinator_cannot_claim_that_a_failed_owner_is_evaluating() {
    let routes = build_routes(40);
    for (is_confirmed, reason, expected) in [
        (false, Offline, None),
        (false, Stalled, None),
        (true, InvalidProof, None),
        (true, Stalled, Some(OwnerId(0))),
        (false, Unreachable, Some(OwnerId(0))),
    ] {
        let (mut scatter, [even, _]) = start_fetch(&routes);
        scatter.record_evaluating(even, OwnerId(0), true, ms(80));
        let retry = scatter.pop_retry(ms(80)).unwrap();
        if is_confirmed {
            scatter.record_evaluating(retry, OwnerId(0), true, ms(90));
        }
        scatter.record_failure(retry, OwnerId(0), reason);
        assert_eq!(scatter.find_evaluating_owner(), expected, "{is_confirmed} {reason:?}");
    }
}

#[test]
fn unconfirmed_late_notice_counts_only_beside_a_report_of_the_other_coordinator() {
    let (routes, owner) = (build_routes(2), OwnerId(0));
    let (mut scatter, [even, odd]) = start_fetch(&routes);
    deliver_except(&mut scatter, odd, &[], ms(10));
    scatter.record_unconfirmed_late(even, owner, ms(80));
    let retry = scatter.pop_retry(ms(80)).unwrap();
    assert_eq!(scatter.list_failures(), [(0, owner, Timeout)]);
    assert_eq!(scatter.list_late_owners().count(), 0);

    scatter.record_unconfirmed_late(retry, owner, ms(160));
    assert_eq!(scatter.list_failures(), [(0, owner, Stalled)]);

    for request in [even, retry] {
        scatter.close_request(request, Unreachable, ms(200));
        assert_eq!(scatter.list_failures(), [(0, owner, Unreachable)]);
        assert_eq!(scatter.list_late_owners().count(), 0);
    }
}
