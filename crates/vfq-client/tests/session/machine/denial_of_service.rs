//! An owner or a coordinator tries to make a query fail.

use vfq_core::hash::Hash;
use vfq_core::round::{Refusal, ResultLeaf};
use vfq_protocol::proofs::MissingReason;
use vfq_protocol::rounds::OwnerDelay;

use super::harness::{Harness, OFFLINE, get_key};

#[test]
fn owner_cannot_fail_a_query_with_the_reason_of_a_withheld_result() {
    use Refusal::*;
    for reason in [Declined, InvalidScan, TooLarge, BandwidthLimit, RateLimit, NotAsked] {
        let (mut harness, owner) = Harness::join(0.5);
        harness
            .replace_reply(owner, 10, |item| item.leaf = ResultLeaf::Withheld(Hash::ZERO, reason));
        harness.deliver_all_except(&[]);
        assert_eq!(harness.serve_retries(), [(1, vec![owner])]);
        assert!(harness.is_finished(), "{reason:?}");
        assert_eq!(harness.take_exclusions().unwrap()[0].0, owner);
    }
}

/// The client cannot tell this from a leader that does not log an honest owner's result.
#[test]
#[should_panic(expected = "known issue: an owner and one coordinator fail a query")]
fn known_issue_owner_and_one_of_two_coordinators_cannot_fail_a_query() {
    let mut harness = Harness::start(0.5);
    while !harness.is_finished() {
        harness.open_round(|_| ());
        let owner = harness.round().list_primary_owners(0)[0];
        let [blocks, _] = harness.log_entry(0, &[owner]);
        harness.send_event(0, blocks);
        harness.send_status(1, &[(owner, OFFLINE)]);
        harness.deliver_all_except(&[owner]);
        harness.wait_for_decision();
    }
    let result = harness.take_exclusions();
    assert!(result.is_ok(), "known issue: an owner and one coordinator fail a query");
}

/// Correct coordinators report this of an owner that sends bytes at the minimum rate, or takes 20
/// times the estimated time, on purpose. An honest owner on a slow link or machine looks the same.
#[test]
#[should_panic(expected = "known issue: an owner that fakes costly work fails a query")]
fn known_issue_owner_that_fakes_costly_work_fails_no_query() {
    let mut harness = Harness::start(0.5);
    while !harness.is_finished() {
        harness.open_round(|_| ());
        let owner = harness.round().list_primary_owners(0)[0];
        let delays = [(owner, OwnerDelay::Evaluating { is_costly: true })];
        (0..2).for_each(|coordinator| harness.send_status(coordinator, &delays));
        harness.deliver_all_except(&[owner]);
        harness.wait_for_decision();
    }
    let result = harness.take_exclusions();
    assert!(result.is_ok(), "known issue: an owner that fakes costly work fails a query");
}

#[test]
fn coordinator_cannot_make_a_round_expire_by_sending_late_and_never_listing_an_absent_owner() {
    for delay in [OFFLINE, OwnerDelay::Missing(MissingReason::Stalled)] {
        let (mut harness, owner) = Harness::join(0.5);
        harness.machine.handle_transfer(harness.now, &get_key(0));
        harness.send_status(1, &[(owner, delay)]);
        harness.deliver_primaries(1, &[]);
        while !harness.is_finished() && harness.joins.is_empty() {
            harness.machine.handle_transfer(harness.now, &get_key(0));
            harness.send_status(0, &[]);
            if harness.get_elapsed_ms() == 6_900 {
                harness.deliver_primaries(0, &[owner]);
            }
            harness.advance_time(100);
        }
        assert_eq!(harness.get_elapsed_ms(), 8_000);
        assert_eq!(harness.take_exclusions().unwrap()[0].0, owner);
    }
}

#[test]
fn coordinator_that_postpones_the_retry_of_an_owner_does_not_shorten_the_wait_for_it() {
    let (mut harness, owner) = Harness::join(0.5);
    harness.machine.handle_transfer(harness.now, &get_key(0));
    harness.send_status(0, &[(owner, OFFLINE)]);
    harness.deliver_all_except(&[owner]);
    while harness.get_elapsed_ms() < 9_000 {
        harness.machine.handle_transfer(harness.now, &get_key(0));
        harness.send_status(1, &[]);
        harness.advance_time(100);
    }
    assert_eq!(harness.serve_retries(), [(1, vec![owner])]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}
