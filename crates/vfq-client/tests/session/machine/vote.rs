//! An owner with three coordinators.

use vfq_core::ids::OwnerId;
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::{LaneEvent, LaneStatus, OwnerDelay};

use super::harness::{Harness, OFFLINE, get_key};

const COSTLY: OwnerDelay = OwnerDelay::Evaluating { is_costly: true };

fn is_retried(harness: &Harness, coordinator: usize, owner: OwnerId) -> bool {
    harness
        .retries
        .iter()
        .any(|(index, retry)| *index == coordinator && retry.owners.contains(owner))
}

#[test]
fn third_coordinator_is_not_asked_if_the_others_agree() {
    let stalled = OwnerDelay::Missing(MissingReason::Stalled);
    for delay in [OFFLINE, stalled, OwnerDelay::Overdue { overdue_ms: 0 }] {
        let (mut harness, owner, [primary, secondary, _]) = Harness::join_with_three_coordinators();
        harness.send_status(primary, &[(owner, delay)]);
        harness.send_status(secondary, &[(owner, delay)]);
        harness.deliver_all_except(&[owner]);
        assert!(harness.wait_for_decision() <= 300 && harness.retries.is_empty(), "{delay:?}");
        assert_eq!(harness.take_exclusions().unwrap()[0].0, owner);
    }
}

#[test]
fn owner_and_its_coordinator_cannot_fail_or_hold_up_a_query() {
    for (colluder_rank, claim) in
        [0, 1].into_iter().flat_map(|rank| (0..4).map(move |claim| (rank, claim)))
    {
        let (mut harness, owner, route) = Harness::join_with_three_coordinators();
        let (colluder, reporter) = (route[colluder_rank], route[1 - colluder_rank]);
        harness.send_status(colluder, &[]);
        harness.send_status(reporter, &[(owner, OFFLINE)]);
        harness.deliver_all_except(&[owner]);
        // It delivers a result and never logs it, reports work or a fresh delay, or omits the owner.
        if claim == 0 {
            let [blocks, _] = harness.log_entry(colluder, &[owner]);
            harness.send_event(colluder, blocks);
        }
        let delay = [None, Some(COSTLY), Some(OwnerDelay::Overdue { overdue_ms: 0 }), None][claim];
        while !harness.is_finished() {
            assert!(harness.get_elapsed_ms() < 500, "claim {claim} of rank {colluder_rank}");
            harness.machine.handle_transfer(harness.now, &get_key(colluder));
            harness.send_status(colluder, delay.map(|delay| (owner, delay)).as_slice());
            if is_retried(&harness, route[2], owner) {
                harness.send_status(route[2], &[(owner, OFFLINE)]);
            }
            harness.advance_time(50);
        }
        assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "offline".into())]));
    }
}

#[test]
fn brief_silence_at_two_coordinators_does_not_override_an_upload_at_the_third() {
    let (mut harness, owner, [primary, secondary, tertiary]) =
        Harness::join_with_three_coordinators();
    harness.deliver_all_except(&[owner]);
    for overdue_ms in (0..1_400).step_by(100) {
        harness.send_status(primary, &[(owner, COSTLY)]);
        harness.send_status(secondary, &[(owner, OFFLINE)]);
        harness.send_status(tertiary, &[(owner, OwnerDelay::Overdue { overdue_ms })]);
        harness.advance_time(100);
    }
    harness.deliver_owners(primary, &[owner]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn two_false_reports_do_not_exclude_an_owner_that_its_primary_delivers_in_time() {
    let (mut harness, owner, [primary, secondary, tertiary]) =
        Harness::join_with_three_coordinators();
    harness.send_status(primary, &[]);
    harness.send_status(secondary, &[(owner, OFFLINE)]);
    harness.send_status(tertiary, &[(owner, OFFLINE)]);
    harness.deliver_all_except(&[owner]);
    harness.advance_time(450);
    harness.deliver_owners(primary, &[owner]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn reports_of_two_isolated_coordinators_do_not_exclude_an_owner_that_the_third_reaches() {
    let (mut harness, owner, route) = Harness::join_with_three_coordinators();
    for &coordinator in &route[..2] {
        let status = LaneStatus { unavailable_owners: vec![(owner, OFFLINE)], is_isolated: true };
        harness.send_event(coordinator, LaneEvent::Status(status));
    }
    harness.deliver_all_except(&[owner]);
    assert_eq!(harness.serve_retries(), [(route[2], vec![owner])]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn one_report_suffices_if_both_other_coordinators_are_down() {
    for rank in 0..3 {
        let (mut harness, owner, route) = Harness::join_with_three_coordinators();
        harness.deliver_all_except(&[owner]);
        (1..3).for_each(|offset| harness.set_down(route[(rank + offset) % 3], true));
        harness.send_status(route[rank], &[(owner, OFFLINE)]);
        assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "offline".into())]));
    }
}
