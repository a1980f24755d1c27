//! When lanes ask, wait, log and report, while every party is honest.

use std::collections::BTreeMap;

use bytes::Bytes;
use vfq_coordinator::lanes::timing::MAX_VERIFICATION_JOBS;
use vfq_coordinator::lanes::{ConnectionId, Reachability};
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::owner_set::OwnerSet;
use vfq_core::round::{Lane, SubscriptionId};
use vfq_protocol::RequestError;
use vfq_protocol::proofs::MissingReason::{
    InvalidResult, NotInRound, Offline, SentElsewhere, Stalled,
};
use vfq_protocol::rounds::OwnerDelay::{Backlogged, Evaluating, Missing, Overdue};
use vfq_protocol::rounds::{LaneEvent, MAX_ENTRY_BYTES, OpeningsRequest, OwnerDelay};

use super::simulation::{
    COMMIT_MS, MAX_MEMORY_BYTES, OwnerFault, Query, ROUND_TRIP_MS, Simulation, encode_count_scan,
    get_connection,
};

const LOGGED_MS: u64 = ROUND_TRIP_MS + COMMIT_MS;

/// Returns a network that has answered one query, and a primary owner of coordinator 0.
fn start_network() -> (Simulation, OwnerId) {
    let mut simulation = Simulation::new(64);
    simulation.run_query(1_000);
    simulation.requests.clear();
    let owner = simulation.get_primary_owners(0)[0];
    (simulation, owner)
}

#[test]
fn each_owner_is_asked_once_and_each_coordinator_logs_one_entry() {
    let mut simulation = Simulation::new(500);
    let some_owners = OwnerSet::from_iter([3, 4, 400].map(OwnerId));
    let mut query = simulation
        .build_query(&[("all".into(), OwnerSet::all()), ("some".into(), some_owners.clone())]);
    simulation.commit_query(&mut query);
    simulation.run_for(5_000);
    assert_eq!(simulation.requests.len(), 500);
    for coordinator in 0..2 {
        let mut expected = simulation.get_primary_owners(coordinator);
        let delivery = simulation.verify_delivery(&query, 0, coordinator);
        assert_eq!(delivery.entries, [(LOGGED_MS, expected.clone())]);
        assert_eq!(
            (delivery.list_valid_owners(), delivery.status_times_ms),
            (expected.clone(), vec![0])
        );
        expected.retain(|&owner| some_owners.contains(owner));
        assert_eq!(
            simulation.verify_delivery(&query, 1, coordinator).list_valid_owners(),
            expected
        );
    }
}

#[test]
fn proposal_is_dispatched_at_once_but_yields_nothing_before_its_commit() {
    let mut simulation = Simulation::new(16);
    let mut query = simulation.build_query(&[("scan".into(), OwnerSet::all())]);
    simulation.propose_query(&query, Vec::new());
    simulation.run_for(500);
    assert_eq!(
        (simulation.requests.len(), simulation.updates.len(), simulation.submit_times_ms.len()),
        (16, 0, 0)
    );
    simulation.commit_query(&mut query);
    simulation.run_for(500);
    let expected = [(500 + COMMIT_MS, simulation.get_primary_owners(0))];
    assert_eq!(simulation.verify_delivery(&query, 0, 0).entries, expected);
    assert_eq!(simulation.requests.len(), 16);
}

#[test]
fn late_owner_delays_the_entry_by_30_ms_and_goes_into_a_further_one() {
    let (mut simulation, late_owner) = start_network();
    simulation.owners[late_owner.index()].reply_ms = 150;
    let query = simulation.run_query(1_000);
    let delivery = simulation.verify_delivery(&query, 0, 0);
    let others = simulation.get_primary_owners(0)[1..].to_vec();
    assert_eq!(
        delivery.entries,
        [(1_030 + LOGGED_MS, others), (1_150 + COMMIT_MS, vec![late_owner])]
    );
    assert!(delivery.delays.is_empty());
    let takeovers = simulation.requests.iter().filter(|sent| sent.time_ms > 1_000);
    let takeovers =
        Vec::from_iter(takeovers.map(|sent| (sent.time_ms, sent.coordinator, sent.owner)));
    assert_eq!(takeovers, [(1_030 + LOGGED_MS, 1, late_owner)]);
}

#[test]
fn owner_that_is_always_slow_delays_no_other_result_by_more_than_30_ms() {
    let (mut simulation, slow_owner) = start_network();
    simulation.owners[slow_owner.index()].reply_ms = 200;
    for _ in 0..30 {
        let (start_ms, query) = (simulation.now_ms, simulation.run_query(1_000));
        let entries = simulation.verify_delivery(&query, 0, 0).entries;
        assert_eq!(
            (entries[0].0, &entries[1].1[..]),
            (start_ms + 30 + LOGGED_MS, &[slow_owner][..])
        );
    }
}

#[test]
fn stalled_owner_is_awaited_once_listed_by_both_and_used_again_when_it_resumes() {
    let (mut simulation, owner) = start_network();
    simulation.owners[owner.index()].fault = Some(OwnerFault::Stall);
    let first = simulation.run_query(500);
    let second = simulation.run_query(LOGGED_MS);
    let deliveries = [0, 1].map(|coordinator| simulation.verify_delivery(&second, 0, coordinator));
    assert_eq!(deliveries[0].entries[0].0, 1_500 + LOGGED_MS);
    // The secondary asked once the primary's entry was logged, and allowed a margin of 100 ms.
    let expected = [430, 500 - (30 + LOGGED_MS) - (ROUND_TRIP_MS + 100)]
        .map(|time_ms| Overdue { overdue_ms: time_ms as u32 });
    assert_eq!(deliveries.map(|delivery| delivery.delays[&owner]), expected);

    simulation.run_for(2_000);
    let (request_count, third) = (simulation.count_requests(0, owner), simulation.run_query(100));
    assert_eq!(simulation.count_requests(0, owner), request_count);
    for (query, coordinator) in [(&first, 0), (&first, 1), (&third, 0), (&third, 1)] {
        assert_eq!(
            simulation.verify_delivery(query, 0, coordinator).delays,
            [(owner, Missing(Stalled))].into()
        );
    }
    simulation.resume_owner(owner);
    simulation.run_for(1);
    let fourth = simulation.run_query(LOGGED_MS);
    assert_eq!(
        simulation.verify_delivery(&fourth, 0, 0).list_valid_owners(),
        simulation.get_primary_owners(0)
    );
}

#[test]
fn owner_that_reports_progress_is_stalled_only_when_that_ends_or_after_9_s() {
    for (report_count, stall_ms) in [(4, 3_000), (20, 9_070)] {
        let (mut simulation, owner) = start_network();
        simulation.owners[owner.index()].fault = Some(OwnerFault::Stall);
        let (query, start_ms) = (simulation.start_query(), simulation.now_ms);
        for elapsed_ms in (0..stall_ms).step_by(10) {
            if elapsed_ms % 500 == 0 && elapsed_ms < report_count * 500 {
                let now = simulation.now();
                simulation.machines[0].handle_progress(now, get_connection(owner), Lane::Fast, 0);
            }
            simulation.run_for(if elapsed_ms + 10 == stall_ms { 9 } else { 10 });
        }
        let delay = simulation.verify_delivery(&query, 0, 0).delays[&owner];
        assert_eq!(delay, Evaluating { is_costly: false });
        simulation.run_for(11);
        let delivery = simulation.verify_delivery(&query, 0, 0);
        assert_eq!(delivery.delays[&owner], Missing(Stalled));
        assert_eq!(delivery.status_times_ms[0], start_ms);
        assert!(delivery.status_times_ms.is_sorted_by(|left, right| right - left <= 400));
    }
}

#[test]
fn owner_that_always_reports_progress_is_awaited_for_20_s_and_then_a_small_share_of_the_time() {
    let (mut simulation, owner) = start_network();
    let mut awaited_seconds = Vec::new();
    for second in 0..500 {
        simulation.owners[owner.index()].fault = Some(OwnerFault::Stall);
        let query = simulation.run_query(50);
        let now = simulation.now();
        simulation.machines[0].handle_progress(now, get_connection(owner), Lane::Fast, 0);
        simulation.run_for(350);
        let delay = simulation.verify_delivery(&query, 0, 0).delays[&owner];
        assert!(matches!(delay, Overdue { .. } | Evaluating { is_costly: false }), "{delay:?}");
        awaited_seconds.extend(matches!(delay, Evaluating { .. }).then_some(second));
        simulation.run_for(599);
        simulation.resume_owner(owner);
        simulation.run_for(1);
    }
    assert_eq!(awaited_seconds[..18], Vec::from_iter(0..18));
    assert!(awaited_seconds.len() < 30, "{awaited_seconds:?}");
    assert!(awaited_seconds.last() > Some(&100), "{awaited_seconds:?}");
}

/// Returns the delays that coordinator 0 lists for `owner` in `query` while it sends a part of
/// `part_bytes` every 500 ms, for `part_count` parts.
fn upload_parts(
    simulation: &mut Simulation,
    (owner, query): (OwnerId, &Query),
    part_bytes: usize,
    part_count: usize,
) -> Vec<OwnerDelay> {
    let upload_part = |count| {
        let now = simulation.now();
        let machine = &mut simulation.machines[0];
        machine.handle_progress(now, get_connection(owner), Lane::Fast, count * part_bytes);
        simulation.run_for(500);
        simulation.verify_delivery(query, 0, 0).delays[&owner]
    };
    (1..=part_count).map(upload_part).collect()
}

#[test]
fn bytes_explain_a_delay_at_the_minimum_rate_and_up_to_the_size_of_an_honest_reply() {
    let unbounded_scan = Bytes::from_static(b"scan");
    for (scan, part_bytes, expected) in [
        (&unbounded_scan, 32 << 10, Evaluating { is_costly: true }),
        (&unbounded_scan, 4 << 10, Missing(Stalled)),
        (&encode_count_scan(), 32 << 10, Missing(Stalled)),
    ] {
        let (mut simulation, owner) = start_network();
        simulation.owners[owner.index()].fault = Some(OwnerFault::Stall);
        let mut query = simulation.build_query(&[(scan.clone(), OwnerSet::all())]);
        simulation.commit_query(&mut query);
        let later_query = simulation.run_query(100);
        let delays = upload_parts(&mut simulation, (owner, &later_query), part_bytes, 19);
        assert_eq!(delays.last(), Some(&expected), "{part_bytes}: {delays:?}");
        assert!(!delays.iter().any(|delay| matches!(delay, Overdue { .. })), "{delays:?}");
    }
}

#[test]
fn upload_below_the_minimum_rate_explains_no_delay_after_its_first_part() {
    let (mut simulation, owner) = start_network();
    simulation.owners[owner.index()].fault = Some(OwnerFault::Stall);
    let query = simulation.run_query(100);
    for part_count in 1..=12 {
        let (now, machine) = (simulation.now(), &mut simulation.machines[0]);
        machine.handle_progress(now, get_connection(owner), Lane::Fast, part_count * (32 << 10));
        // A part every 650 ms is 0.4 Mbit/s.
        simulation.run_for(200);
        let delay = simulation.verify_delivery(&query, 0, 0).delays[&owner];
        assert_eq!(delay, Evaluating { is_costly: part_count == 1 }, "part {part_count}");
        simulation.run_for(450);
    }
}

#[test]
fn upload_is_predicted_after_2_s_for_its_own_lane_only() {
    let costly = Evaluating { is_costly: true };
    for (part_count, is_timely) in [(17, true), (20, false), (usize::MAX >> 15, false)] {
        let (mut simulation, owner) = start_network();
        simulation.owners[owner.index()].fault = Some(OwnerFault::Stall);
        let queries = [(); 2].map(|()| simulation.run_query(100));
        simulation.machines[0].handle_upload_start(
            get_connection(owner),
            Lane::Fast,
            part_count << 15,
        );
        let delays = upload_parts(&mut simulation, (owner, &queries[0]), 32 << 10, 5);
        assert_eq!(delays[3..], [costly, OwnerDelay::Uploading { is_timely }], "{part_count}");
        assert_eq!(simulation.verify_delivery(&queries[1], 0, 0).delays[&owner], costly);
    }
}

#[test]
fn lane_that_is_abandoned_behind_an_upload_is_backlogged_only_after_the_owners_timeout() {
    for (part_count, expected) in [(4, Missing(Stalled)), (12, Backlogged)] {
        let (mut simulation, owner) = start_network();
        simulation.owners[owner.index()].fault = Some(OwnerFault::Stall);
        let queries = [(); 2].map(|()| simulation.run_query(100));
        upload_parts(&mut simulation, (owner, &queries[1]), 32 << 10, part_count);
        for _ in &queries {
            let now = simulation.now();
            let machine = &mut simulation.machines[0];
            machine.handle_outcome(now, get_connection(owner), Lane::Fast, Err(Stalled));
        }
        simulation.run_for(100);
        assert_eq!(simulation.verify_delivery(&queries[1], 0, 0).delays[&owner], expected);
    }
}

#[test]
fn reply_is_progress_on_the_overdue_requests_behind_it_for_300_ms() {
    let (mut simulation, owner) = start_network();
    simulation.owners[owner.index()].reply_ms = 1_200;
    let queries = [(); 2].map(|()| simulation.run_query(500));
    for (duration_ms, expected) in
        [(499, Evaluating { is_costly: false }), (1, Overdue { overdue_ms: 0 })]
    {
        simulation.run_for(duration_ms);
        assert_eq!(simulation.verify_delivery(&queries[1], 0, 0).delays[&owner], expected);
    }
}

#[test]
fn owner_can_defer_a_reply_once_and_only_if_it_can_be_large() {
    for (scan, first_reason) in
        [(Bytes::from_static(b"scan"), SentElsewhere), (encode_count_scan(), InvalidResult)]
    {
        let (mut simulation, owner) = start_network();
        simulation.owners[owner.index()].fault = Some(OwnerFault::Report(SentElsewhere));
        let mut query = simulation.build_query(&[(scan, OwnerSet::all())]);
        simulation.commit_query(&mut query);
        for expected in [first_reason, InvalidResult] {
            simulation.run_for(500);
            assert_eq!(simulation.verify_delivery(&query, 0, 0).delays[&owner], Missing(expected));
            let (now, retry) = (simulation.now(), Simulation::build_retry(&query, &[owner]));
            simulation.machines[0].handle_retry(now, MemberId(0), &retry).unwrap();
        }
    }
}

#[test]
fn retry_that_crosses_a_deferral_causes_no_second_upload() {
    let (mut simulation, owner) = start_network();
    simulation.owners[owner.index()].fault = Some(OwnerFault::Report(SentElsewhere));
    let query = simulation.run_query(500);
    let (now, mut retry) = (simulation.now(), Simulation::build_retry(&query, &[owner]));
    retry.includes_deferred = false;
    simulation.machines[0].handle_retry(now, MemberId(0), &retry).unwrap();
    simulation.run_for(500);
    assert_eq!(simulation.count_requests(0, owner), 1);
}

/// The coordinator's own overload looks like this.
#[test]
fn owners_that_are_slow_together_are_neither_listed_nor_asked_twice() {
    for spread_ms in [0, 25] {
        let (mut simulation, _) = start_network();
        for (index, owner) in (0..).zip(&mut simulation.owners) {
            owner.reply_ms = 900 + index * spread_ms;
        }
        let query = simulation.run_query(5_000);
        assert_eq!(simulation.requests.len(), 64);
        assert_eq!(simulation.verify_delivery(&query, 0, 0).entries.len(), 1);
        let lists_owner = |event: &_| matches!(event, LaneEvent::Status(status) if !status.unavailable_owners.is_empty());
        assert!(!simulation.updates.iter().any(|(.., update)| lists_owner(&update.event)));
    }
}

#[test]
fn owners_that_are_overdue_together_are_not_asked_twice() {
    let (mut simulation, _) = start_network();
    simulation.owners.iter_mut().for_each(|owner| owner.reply_ms = 2_200);
    let queries = [(); 10].map(|()| simulation.run_query(200));
    simulation.run_for(5_000);
    assert_eq!(simulation.requests.len(), 10 * 64);
    for query in &queries {
        assert_eq!(
            simulation.verify_delivery(query, 0, 0).list_valid_owners(),
            simulation.get_primary_owners(0)
        );
    }
}

#[test]
fn secondary_asks_the_owners_of_a_dead_primary_after_100_ms_and_then_at_once_until_it_returns() {
    let (mut simulation, _) = start_network();
    simulation.dead_coordinator = Some(0);
    let query = simulation.run_query(1_000);
    let expected = [
        (1_000 + LOGGED_MS, simulation.get_primary_owners(1)),
        (1_100 + LOGGED_MS, simulation.get_primary_owners(0)),
    ];
    assert_eq!(simulation.verify_delivery(&query, 0, 1).entries, expected);
    let query = simulation.run_query(1_000);
    let expected = [(2_000 + LOGGED_MS, Vec::from_iter((0..64).map(OwnerId)))];
    assert_eq!(simulation.verify_delivery(&query, 0, 1).entries, expected);

    simulation.dead_coordinator = None;
    simulation.run_query(1_000);
    simulation.requests.clear();
    simulation.run_query(1_000);
    assert_eq!(simulation.requests.len(), 64);
}

/// Runs `count` queries, and returns for each its requests by coordinator, and when it was complete.
fn run_queries(simulation: &mut Simulation, count: usize) -> Vec<([usize; 2], u64)> {
    let run_query = |_| {
        simulation.requests.clear();
        let (start_ms, query) = (simulation.now_ms, simulation.run_query(1_000));
        let entries = [0, 1].map(|index| simulation.verify_delivery(&query, 0, index).entries);
        let mut times_ms = BTreeMap::new();
        for (time_ms, owners) in entries.into_iter().flatten() {
            owners.into_iter().for_each(|owner| _ = times_ms.entry(owner).or_insert(time_ms));
        }
        assert_eq!(times_ms.len(), simulation.owners.len());
        let requests = simulation.requests.iter();
        (
            [0, 1].map(|index| requests.clone().filter(|it| it.coordinator == index).count()),
            times_ms.into_values().max().unwrap() - start_ms,
        )
    };
    (0..count).map(run_query).collect()
}

#[test]
fn slow_coordinator_leaves_its_owners_to_the_other_until_it_recovers_or_the_other_fails() {
    for is_recovery in [true, false] {
        let (mut simulation, _) = start_network();
        let primary_count = simulation.get_primary_owners(0).len();
        simulation.reply_delays_ms[0] = 300;
        run_queries(&mut simulation, 12);
        let mut lanes = run_queries(&mut simulation, 7);
        lanes.sort();
        assert_eq!(lanes[..6], [([0, 64], LOGGED_MS); 6]);
        assert_eq!(lanes[6], ([primary_count, 64], LOGGED_MS));
        if is_recovery {
            simulation.reply_delays_ms[0] = 0;
            let lanes = run_queries(&mut simulation, 40);
            assert!(lanes.iter().all(|lane| lane.1 == LOGGED_MS), "{lanes:?}");
            assert_eq!(lanes[39].0, [primary_count, 64 - primary_count]);
        } else {
            simulation.dead_coordinator = Some(1);
            let lanes = run_queries(&mut simulation, 2);
            assert_eq!(lanes[1], ([64, 0], 300 + LOGGED_MS));
        }
    }
}

#[test]
fn coordinator_that_is_behind_verifies_no_reply_that_the_other_has_logged_meanwhile() {
    let mut simulation = Simulation::new(200);
    simulation.verification_ms = 1_000;
    (0..12).for_each(|_| drop(simulation.run_query(20)));
    simulation.run_for(3_000);
    let expected = [MAX_VERIFICATION_JOBS * simulation.get_primary_owners(0).len(), 12 * 200];
    assert_eq!(simulation.verified_counts, expected);
    assert_eq!(simulation.machines[0].list_unfinished_lanes(), []);
}

#[test]
fn entry_is_submitted_again_until_a_leader_logs_it() {
    let mut simulation = Simulation::new(8);
    (simulation.dead_coordinator, simulation.drops_submissions) = (Some(1), true);
    let query = simulation.run_query(600);
    simulation.drops_submissions = false;
    simulation.machines[0].handle_leader_change();
    simulation.run_for(COMMIT_MS);
    assert_eq!(simulation.submit_times_ms, [40, 290, 540, 600]);
    assert_eq!(
        simulation.verify_delivery(&query, 0, 0).entries,
        [(610, simulation.get_primary_owners(0))]
    );
    assert_eq!(simulation.requests.len(), simulation.get_primary_owners(0).len());
}

#[test]
fn offline_owner_is_listed_by_both_at_once_unless_it_may_be_redialing() {
    for (is_redialing, expected) in [(false, Offline), (true, NotInRound)] {
        let (mut simulation, owner) = start_network();
        let (now, redialing_owners) =
            (simulation.now(), OwnerSet::from_iter(is_redialing.then_some(owner)));
        for machine in &mut simulation.machines {
            machine.handle_disconnection(now, get_connection(owner));
            machine.set_reachability(Reachability {
                is_isolated: false,
                redialing_owners: redialing_owners.clone(),
            });
        }
        let query = simulation.start_query();
        for coordinator in 0..2 {
            assert_eq!(
                simulation.verify_delivery(&query, 0, coordinator).delays,
                [(owner, Missing(expected))].into()
            );
        }
    }
}

#[test]
fn request_on_a_closed_connection_moves_to_the_newer_one() {
    let (mut simulation, owner) = start_network();
    let (query, now) = (simulation.start_query(), simulation.now());
    simulation.machines[0].handle_serving(ConnectionId { owner, serial_number: 2 }, true);
    simulation.machines[0].handle_disconnection(now, get_connection(owner));
    simulation.run_for(20);
    assert_eq!(simulation.count_requests(0, owner), 2);
    assert!(simulation.verify_delivery(&query, 0, 0).delays.is_empty());
}

#[test]
fn round_that_is_not_recent_is_sent_only_to_the_owners_of_a_retry() {
    let (mut simulation, owner) = start_network();
    simulation.is_recent = false;
    let query = simulation.run_query(1_000);
    simulation
        .propose_query(&simulation.build_query(&[("next".into(), OwnerSet::all())]), Vec::new());
    assert!(simulation.requests.is_empty());
    for _ in 0..2 {
        let now = simulation.now();
        simulation.machines[1]
            .handle_retry(now, MemberId(0), &Simulation::build_retry(&query, &[owner]))
            .unwrap();
        simulation.run_for(1_000);
    }
    assert_eq!(simulation.requests.len(), 1);
    assert_eq!(
        simulation.verify_delivery(&query, 0, 1).entries,
        [(2_000 + LOGGED_MS, vec![owner])]
    );
}

#[test]
fn replay_repeats_the_blocks_and_proofs_only_for_their_subscription() {
    let (mut simulation, _) = start_network();
    let query = simulation.run_query(1_000);
    for (analyst, subscription, is_replayed) in
        [(1, [0; 16], false), (0, [1; 16], false), (0, [0; 16], true)]
    {
        simulation.updates.clear();
        let now = simulation.now();
        simulation.machines[0].handle_replay(
            now,
            MemberId(analyst),
            SubscriptionId(subscription),
            &query.digests[0],
        );
        simulation.run_for(0);
        assert_eq!(simulation.updates.len(), if is_replayed { 3 } else { 0 });
    }
    assert_eq!(
        simulation.verify_delivery(&query, 0, 0).list_valid_owners(),
        simulation.get_primary_owners(0)
    );
}

#[test]
fn large_results_are_split_into_entries_with_the_smallest_first() {
    let (mut simulation, large_owner) = start_network();
    simulation.owners.iter_mut().for_each(|owner| owner.cell_bytes = 300 << 10);
    simulation.owners[large_owner.index()].cell_bytes = 3_900 << 10;
    let query = simulation.run_query(1_000);
    let delivery = simulation.verify_delivery(&query, 0, 0);
    assert_eq!(delivery.entries.last().unwrap().1, [large_owner]);
    assert_eq!(delivery.list_valid_owners(), simulation.get_primary_owners(0));
    assert!(
        delivery.entries.iter().all(|(_, owners)| owners.len() * (300 << 10) <= MAX_ENTRY_BYTES)
    );
}

#[test]
fn openings_are_retained_for_10_s_and_while_they_are_renewed() {
    let (mut simulation, owner) = start_network();
    let (dropped, renewed) = (simulation.run_query(0), simulation.run_query(9_999));
    let count_openings = |simulation: &mut Simulation, lane| {
        let request = OpeningsRequest { lane, position: 0, owners: [owner].into_iter().collect() };
        let job = simulation.machines[0].prepare_openings(Some(MemberId(0)), request);
        job.map(|job| job.build_openings().unwrap().len())
    };
    assert_eq!(count_openings(&mut simulation, dropped.get_lane()), Ok(1));
    for renewal_count in 0.. {
        let now = simulation.now();
        if simulation.machines[0]
            .handle_renewal(now, Some(MemberId(0)), renewed.get_lane().round)
            .is_err()
        {
            assert_eq!(renewal_count, (600 - 10) / 5 + 1);
            break;
        }
        assert_eq!(count_openings(&mut simulation, renewed.get_lane()), Ok(1));
        simulation.run_for(5_000);
        assert!(matches!(
            count_openings(&mut simulation, dropped.get_lane()),
            Err(RequestError::Unavailable(_))
        ));
    }
    assert_eq!(
        (simulation.machines[0].get_memory_bytes(), simulation.machines[0].poll_timeout()),
        (0, None)
    );
}

#[test]
fn memory_limit_evicts_finished_rounds_and_then_drops_replies_without_blaming_owners() {
    let (mut simulation, _) = start_network();
    simulation.owners.iter_mut().for_each(|owner| owner.cell_bytes = 256 << 10);
    let expected = simulation.get_primary_owners(0);
    for _ in 0..5 {
        let query = simulation.run_query(2_000);
        assert_eq!(simulation.verify_delivery(&query, 0, 0).list_valid_owners(), expected);
    }
    simulation.owners.iter_mut().for_each(|owner| owner.cell_bytes = 2 << 20);
    let mut query = simulation.build_query(&[(Bytes::from("large"), OwnerSet::all())]);
    simulation.commit_query(&mut query);
    simulation.run_for(1_000);
    let delays = simulation.verify_delivery(&query, 0, 0).delays;
    assert!(!delays.is_empty() && delays.values().all(|delay| *delay == Missing(NotInRound)));
    assert!(simulation.machines[0].get_memory_bytes() <= MAX_MEMORY_BYTES);
}

#[test]
fn result_of_a_logged_owner_is_logged_again_once_and_sent_only_to_the_askers_that_retry() {
    let (mut simulation, owner) = start_network();
    simulation.owners[owner.index()].reply_ms = 150;
    let mut query =
        simulation.build_query(&[("a".into(), OwnerSet::all()), ("b".into(), OwnerSet::all())]);
    simulation.commit_query(&mut query);
    simulation.run_for(1_000);
    let submit_count = simulation.submit_times_ms.len();
    let list_recipients = |simulation: &Simulation| {
        [0, 1]
            .map(|index| simulation.verify_delivery(&query, index, 1).results.contains_key(&owner))
    };
    assert_eq!(list_recipients(&simulation), [false, false]);
    for (index, expected) in [(0, [true, false]), (1, [true, true])] {
        let (now, mut retry) = (simulation.now(), Simulation::build_retry(&query, &[owner]));
        retry.request = query.digests[index];
        simulation.machines[1].handle_retry(now, MemberId(index as u32), &retry).unwrap();
        simulation.run_for(500);
        assert_eq!(list_recipients(&simulation), expected);
        assert_eq!(simulation.submit_times_ms.len(), submit_count + 1);
    }
    assert_eq!(simulation.count_requests(1, owner), 1);
}

#[test]
fn long_statuses_and_retries_cause_few_updates_while_overdue_owners_reply() {
    let mut simulation = Simulation::new(400);
    simulation.run_query(1_000);
    let owners = simulation.get_primary_owners(0);
    for (delay_ms, owner) in (1_100..).step_by(4).zip(&owners) {
        simulation.owners[owner.index()].reply_ms = delay_ms;
    }
    let query = simulation.run_query(1_100);
    for _ in 0..12 {
        simulation.run_for(40);
        let (now, retry) = (simulation.now(), Simulation::build_retry(&query, &owners));
        simulation.machines[0].handle_retry(now, MemberId(0), &retry).unwrap();
    }
    simulation.run_for(3_000);
    let delivery = simulation.verify_delivery(&query, 0, 0);
    assert_eq!(delivery.list_valid_owners(), owners);
    let times_ms = delivery.status_times_ms;
    assert!(
        times_ms.iter().filter(|time_ms| (2_200..2_600).contains(*time_ms)).count() <= 3,
        "{times_ms:?}"
    );
}
