//! Which reports exclude an owner, and when.

use std::time::Duration;

use vfq_client::machine::Timer;
use vfq_client::{ErrorKind, QueryOptions};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{LaneEvent, LaneStatus, OwnerDelay};

use super::harness::{Harness, OFFLINE, OWNER_COUNT, get_key};

const COSTLY: OwnerDelay = OwnerDelay::Evaluating { is_costly: true };

fn build_overdue(overdue_ms: u32) -> OwnerDelay {
    OwnerDelay::Overdue { overdue_ms }
}

#[test]
fn owner_that_both_coordinators_list_as_offline_costs_no_wait_and_no_retry() {
    let (mut harness, owner) = Harness::join(0.5);
    (0..2).for_each(|coordinator| harness.send_status(coordinator, &[(owner, OFFLINE)]));
    harness.deliver_all_except(&[owner]);
    assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "offline".into())]));
    assert_eq!((harness.get_elapsed_ms(), harness.retries.len()), (0, 0));
}

#[test]
fn report_of_one_coordinator_excludes_no_owner_while_the_other_is_late() {
    for delay in [OFFLINE, build_overdue(60_000), OwnerDelay::Missing(MissingReason::InvalidResult)]
    {
        let (mut harness, owner) = Harness::join(0.5);
        harness.send_status(0, &[(owner, delay)]);
        harness.deliver_all_except(&[owner]);
        for _ in 0..10 {
            harness.advance_time(400);
            harness.send_status(1, &[]);
        }
        assert_eq!(harness.serve_retries(), [(1, vec![owner])]);
        assert_eq!(harness.take_exclusions(), Ok(vec![]), "{delay:?}");
    }
}

#[test]
fn grace_period_counts_from_the_later_of_the_first_overdue_requests() {
    for (overdue_times, expected_ms) in
        [([0, 0], 300), ([100, 200], 200), ([60_000, 0], 300), ([300, 400], 0)]
    {
        let (mut harness, owner) = Harness::join(0.5);
        for (coordinator, overdue_ms) in overdue_times.into_iter().enumerate() {
            harness.send_status(coordinator, &[(owner, build_overdue(overdue_ms))]);
        }
        harness.deliver_all_except(&[owner]);
        assert_eq!(harness.wait_for_decision(), expected_ms, "{overdue_times:?}");
        assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "stalled".into())]));
    }
}

/// One late owner gets 300 ms in this network, and several get 500 ms.
#[test]
fn owner_that_remains_after_a_shared_pause_gets_as_long_again_as_the_pause_has_lasted() {
    for (pause_ms, expected_ms) in [(100, 400), (400, 800)] {
        let (mut harness, _) = Harness::join(0.5);
        let owners = harness.round().list_primary_owners(0)[..5].to_vec();
        let delays = Vec::from_iter(owners.iter().map(|&owner| (owner, build_overdue(0))));
        (0..2).for_each(|coordinator| harness.send_status(coordinator, &delays));
        harness.deliver_all_except(&owners);
        harness.advance_time(pause_ms);
        harness.deliver_owners(0, &owners[1..]);
        assert_eq!(harness.wait_for_decision(), expected_ms);
        assert_eq!(harness.take_exclusions(), Ok(vec![(owners[0], "stalled".into())]));
    }
}

#[test]
fn late_owner_is_awaited_beyond_its_grace_period_while_coverage_needs_it() {
    let (mut harness, owner) = Harness::join(1.0);
    (0..2).for_each(|coordinator| harness.send_status(coordinator, &[(owner, build_overdue(0))]));
    harness.deliver_all_except(&[owner]);
    harness.advance_time(4_900);
    harness.deliver_owners(1, &[owner]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn stalled_owner_that_coverage_needs_is_asked_in_three_rounds_and_an_offline_one_in_one() {
    for (reason, expected_count) in [(MissingReason::Stalled, 3), (MissingReason::Offline, 1)] {
        let (mut harness, owner) = Harness::join(1.0);
        loop {
            (0..2).for_each(|index| {
                harness.send_status(index, &[(owner, OwnerDelay::Missing(reason))])
            });
            harness.deliver_all_except(&[owner]);
            harness.wait_for_decision();
            if harness.is_finished() {
                break;
            }
            harness.open_round(|_| ());
        }
        assert_eq!(
            (harness.take_exclusions(), harness.rounds.len()),
            (Err(ErrorKind::Refused), expected_count)
        );
    }
}

#[test]
fn owner_that_abandons_a_costly_lane_is_named_after_one_repeat() {
    let (mut harness, owner) = Harness::join(0.5);
    for is_last in [false, true] {
        (0..2).for_each(|coordinator| harness.send_status(coordinator, &[(owner, COSTLY)]));
        harness.deliver_all_except(&[owner]);
        harness.advance_time(4_900);
        assert!(!harness.is_finished() && harness.joins.is_empty());
        (0..2).for_each(|index| harness.send_status(index, &[(owner, OwnerDelay::Backlogged)]));
        harness.wait_for_decision();
        if !is_last {
            harness.open_round(|_| ());
        }
    }
    assert!(harness.take_error().to_string().contains(&format!("owner_id <> {owner}")));
}

#[test]
fn owner_that_evaluates_a_cheap_lane_is_awaited_for_5_s_unless_both_coordinators_call_it_overdue() {
    let (cheap, slow) = (OwnerDelay::Evaluating { is_costly: false }, build_overdue(0));
    for (delays, expected_ms) in [([cheap; 2], 5_000), ([slow, cheap], 5_000), ([slow; 2], 300)] {
        let (mut harness, owner) = Harness::join(0.5);
        (0..2).for_each(|index| harness.send_status(index, &[(owner, delays[index])]));
        harness.deliver_all_except(&[owner]);
        assert_eq!(harness.wait_for_decision(), expected_ms, "{delays:?}");
        assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "stalled".into())]));
    }
}

#[test]
fn owner_whose_work_explains_its_delay_is_awaited_for_9_s_and_never_excluded() {
    let cheap = OwnerDelay::Evaluating { is_costly: false };
    for delays in [[COSTLY; 2], [COSTLY, cheap], [cheap, OwnerDelay::Backlogged]] {
        let (mut harness, owner) = Harness::join(0.5);
        (0..2).for_each(|index| harness.send_status(index, &[(owner, delays[index])]));
        harness.deliver_all_except(&[owner]);
        harness.advance_time(7_900);
        assert!(!harness.is_finished() && harness.joins.is_empty(), "{delays:?}");
        harness.advance_time(1_200);
        assert!(!harness.is_finished() && !harness.joins.is_empty(), "{delays:?}");
    }
}

#[test]
fn owner_that_abandons_a_lane_sooner_than_its_work_explains_fails_no_query() {
    let (mut harness, owner) = Harness::join(0.5);
    harness.deliver_all_except(&[owner]);
    for delay in [COSTLY, OwnerDelay::Missing(MissingReason::Stalled)] {
        (0..2).for_each(|coordinator| harness.send_status(coordinator, &[(owner, delay)]));
    }
    assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "stalled".into())]));
}

#[test]
fn deferring_coordinator_is_retried_once_when_the_other_fails_is_silent_or_has_taken_7_s() {
    let deferral = OwnerDelay::Missing(MissingReason::SentElsewhere);
    for (delay, heartbeat_count, expected_ms) in
        [(OFFLINE, 0, 0), (deferral, 0, 0), (COSTLY, 0, 1_000), (COSTLY, 16, 7_000)]
    {
        let (mut harness, owner) = Harness::join(0.5);
        harness.send_status(0, &[(owner, delay)]);
        harness.send_status(1, &[(owner, deferral)]);
        harness.deliver_all_except(&[owner]);
        for _ in 0..heartbeat_count {
            harness.advance_time(400);
            harness.send_status(0, &[(owner, delay)]);
        }
        let count_retries =
            |harness: &Harness| harness.retries.iter().filter(|it| it.0 == 1).count();
        while count_retries(&harness) == 0 {
            harness.fire_timer();
        }
        assert_eq!(harness.get_elapsed_ms(), expected_ms, "{delay:?}");
        assert!(harness.retries.iter().all(|(_, retry)| retry.includes_deferred));
        harness.send_status(1, &[(owner, deferral)]);
        assert_eq!(count_retries(&harness), 1);
        harness.deliver_owners(1, &[owner]);
        assert_eq!(harness.take_exclusions(), Ok(vec![]));
    }
}

#[test]
fn coordinator_cannot_fail_a_query_by_reporting_progress_of_an_absent_owner() {
    for (delay, expected) in [(OFFLINE, "offline"), (build_overdue(1_000), "stalled")] {
        let (mut harness, owner) = Harness::join(0.5);
        harness.send_status(0, &[(owner, COSTLY)]);
        harness.send_status(1, &[(owner, delay)]);
        harness.deliver_all_except(&[owner]);
        assert_eq!(harness.wait_for_decision(), 8_000);
        assert_eq!(harness.take_exclusions(), Ok(vec![(owner, expected.into())]));
    }
}

#[test]
fn slow_join_shortens_the_wait_for_an_absent_owner_so_that_the_round_does_not_expire() {
    for (join_ms, expected_ms) in [(2_500, 8_000), (4_900, 9_900)] {
        let mut harness = Harness::start(0.5);
        harness.advance_time(join_ms);
        harness.open_round(|_| ());
        let owner = harness.round().list_primary_owners(0)[0];
        harness.send_status(0, &[(owner, COSTLY)]);
        harness.send_status(1, &[(owner, OFFLINE)]);
        harness.deliver_all_except(&[owner]);
        assert_eq!(harness.wait_for_decision(), expected_ms);
        assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "offline".into())]));
    }
}

#[test]
fn owner_that_uploads_to_one_coordinator_is_awaited_although_its_other_link_is_cut() {
    for delay in [OFFLINE, build_overdue(1_000), OwnerDelay::Missing(MissingReason::Stalled)] {
        let (mut harness, owner) = Harness::join(0.5);
        harness.send_status(0, &[(owner, COSTLY)]);
        harness.send_status(1, &[(owner, delay)]);
        harness.deliver_all_except(&[owner]);
        harness.advance_time(7_900);
        assert!(!harness.is_finished(), "{delay:?}");
        harness.deliver_owners(0, &[owner]);
        assert_eq!(harness.take_exclusions(), Ok(vec![]), "{delay:?}");
    }
}

/// Returns how many retries coordinator 1 gets within 3 s after it has reported a deferral, while
/// coordinator 0 reports `delay`.
fn count_retries_after_deferral(delay: OwnerDelay) -> usize {
    let (mut harness, owner) = Harness::join(0.5);
    harness.send_status(0, &[(owner, COSTLY)]);
    harness.send_status(1, &[(owner, OwnerDelay::Missing(MissingReason::SentElsewhere))]);
    harness.deliver_all_except(&[owner]);
    for _ in 0..10 {
        harness.advance_time(300);
        harness.send_status(0, &[(owner, delay)]);
        harness.send_status(1, &[]);
    }
    assert!(!harness.is_finished() && harness.joins.is_empty());
    harness.retries.iter().filter(|(coordinator, _)| *coordinator == 1).count()
}

#[test]
fn deferring_coordinator_is_retried_once_the_other_abandons_the_lane() {
    assert_eq!(count_retries_after_deferral(OwnerDelay::Backlogged), 1);
}

#[test]
fn faster_link_replaces_a_slow_upload() {
    assert_eq!(count_retries_after_deferral(OwnerDelay::Uploading { is_timely: false }), 1);
}

#[test]
fn timely_upload_is_requested_elsewhere_only_just_before_the_wait_ends() {
    for (delay, expected_ms) in
        [(COSTLY, 7_000), (OwnerDelay::Uploading { is_timely: true }, 8_900)]
    {
        let (mut harness, owner) = Harness::join(0.5);
        harness.send_status(0, &[(owner, COSTLY)]);
        harness.send_status(1, &[(owner, OwnerDelay::Missing(MissingReason::SentElsewhere))]);
        harness.deliver_all_except(&[owner]);
        while harness.retries.iter().all(|(coordinator, _)| *coordinator == 0) {
            harness.send_status(0, &[(owner, delay)]);
            harness.advance_time(100);
        }
        assert_eq!(harness.get_elapsed_ms(), expected_ms);
    }
}

#[test]
fn upload_that_is_predicted_to_be_late_is_still_awaited_beside_a_cut_link() {
    let (mut harness, owner) = Harness::join(0.5);
    harness.send_status(0, &[(owner, OwnerDelay::Uploading { is_timely: false })]);
    harness.send_status(1, &[(owner, OFFLINE)]);
    harness.deliver_all_except(&[owner]);
    harness.advance_time(7_900);
    harness.deliver_owners(0, &[owner]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn killed_coordinator_is_replaced_at_once() {
    let (mut harness, owner) = Harness::join(0.5);
    harness.set_down(0, true);
    let (coordinator, retry) = harness.retries.remove(0);
    assert_eq!((coordinator, retry.owners.len()), (1, OWNER_COUNT as usize));
    harness.send_status(1, &[(owner, OFFLINE)]);
    harness.deliver_owners(1, &Vec::from_iter(retry.owners.iter().filter(|&other| other != owner)));
    assert_eq!(
        (harness.take_exclusions(), harness.get_elapsed_ms()),
        (Ok(vec![(owner, "offline".into())]), 0)
    );
}

#[test]
fn paused_coordinator_delays_an_answer_with_an_offline_owner_by_300_ms() {
    let (mut harness, owner) = Harness::join(0.5);
    harness.send_status(1, &[(owner, OFFLINE)]);
    harness.deliver_primaries(1, &[]);
    let mut others = harness.round().list_primary_owners(0);
    others.retain(|&other| other != owner);
    harness.deliver_owners(1, &others);
    assert_eq!(harness.fire_timer(), (Timer::Silence, 300));
    assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "offline".into())]));
}

#[test]
fn coordinator_that_is_silent_within_the_grace_period_lets_the_other_exclude_no_owner() {
    let grace_period = Duration::from_secs(3);
    let mut harness =
        Harness::start_with(QueryOptions { min_coverage: 0.1, grace_period, ..Default::default() });
    harness.open_round(|_| ());
    let owners = harness.round().list_primary_owners(0);
    harness.send_status(1, &Vec::from_iter(owners.iter().map(|&owner| (owner, OFFLINE))));
    harness.deliver_primaries(1, &[]);
    harness.advance_time(2_900);
    harness.deliver_primaries(0, &[]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn isolated_or_uncertain_coordinator_excludes_no_owner_without_the_other() {
    for (delay, is_isolated) in
        [(OFFLINE, true), (OwnerDelay::Missing(MissingReason::NotInRound), false)]
    {
        let (mut harness, owner) = Harness::join(0.5);
        let status = LaneStatus { unavailable_owners: vec![(owner, delay)], is_isolated };
        harness.send_event(0, LaneEvent::Status(status));
        harness.deliver_all_except(&[owner]);
        harness.set_down(1, true);
        harness.wait_for_decision();
        assert!(!harness.is_finished(), "{delay:?}");
    }
}

#[test]
fn owner_that_no_coordinator_reports_is_never_excluded() {
    let (mut harness, owner) = Harness::join(0.5);
    for _ in 0..2 {
        harness.deliver_all_except(&[owner]);
        harness.wait_for_decision();
        harness.open_round(|_| ());
    }
    harness.deliver_all_except(&[owner]);
    harness.wait_for_decision();
    assert_eq!(harness.take_exclusions(), Err(ErrorKind::Unavailable));
}

#[test]
fn failed_retry_is_sent_again() {
    let (mut harness, _) = Harness::join(1.0);
    harness.set_down(0, true);
    let (_, retry) = harness.retries.remove(0);
    harness.machine.handle_retry_error(harness.now, &get_key(1), &retry);
    harness.deliver_primaries(1, &[]);
    assert_eq!(harness.fire_timer(), (Timer::Retry, 200));
    let expected = [(1, harness.round().list_primary_owners(0))];
    assert_eq!(harness.serve_retries(), expected);
}

#[test]
fn client_that_was_paused_reads_its_sockets_before_it_excludes_an_owner() {
    let (mut harness, owner) = Harness::join(0.5);
    (0..2).for_each(|coordinator| harness.send_status(coordinator, &[(owner, build_overdue(0))]));
    harness.deliver_all_except(&[owner]);
    harness.now += Duration::from_secs(2);
    harness.poll_actions();
    assert_eq!(
        harness.machine.poll_timeout(),
        Some((harness.now + Duration::from_millis(500), Timer::CatchUp))
    );
    harness.deliver_owners(0, &[owner]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn coordinator_whose_earlier_blocks_are_arriving_is_retried_only_after_7_s() {
    let (mut harness, _) = Harness::join(1.0);
    harness.machine.handle_transfer(harness.now, &get_key(0));
    harness.deliver_primaries(1, &[]);
    while harness.retries.iter().all(|retry| retry.0 == 0) {
        harness.machine.handle_transfer(harness.now, &get_key(0));
        harness.advance_time(100);
    }
    assert_eq!(harness.get_elapsed_ms(), 7_000);
    harness.retries.retain(|retry| retry.0 == 1);
    harness.serve_retries();
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}
