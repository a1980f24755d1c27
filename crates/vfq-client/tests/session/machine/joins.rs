//! Getting a request into a round.

use vfq_client::machine::Timer;
use vfq_client::{ErrorKind, QueryError};
use vfq_core::round::Round;

use super::harness::{Harness, share_scan};

#[test]
fn silent_coordinator_delays_a_request_by_200_ms_and_owners_evaluate_it_once() {
    let mut harness = Harness::start(1.0);
    assert_eq!(harness.fire_timer(), (Timer::JoinHedge, 200));
    let [first, second] = &harness.joins[..] else { panic!("{:?}", harness.joins) };
    assert!(first.0 != second.0 && first.1 == second.1);
    harness.open_round(|_| ());
    harness.deliver_all_except(&[]);
    assert_eq!((harness.take_exclusions(), harness.retries.len()), (Ok(vec![]), 0));
}

#[test]
fn request_whose_round_may_be_uncommitted_or_unusable_is_signed_again() {
    for build_error in [QueryError::Unavailable, QueryError::Denied] {
        let mut harness = Harness::start(1.0);
        let first = harness.joins[0].clone();
        harness.fail_join(build_error("no round".into()));
        assert!(harness.joins[0].0 != first.0 && harness.joins[0].1.nonce != first.1.nonce);
    }
}

#[test]
fn refusal_needs_both_coordinators_and_takes_no_timer() {
    let build_errors = [QueryError::Overloaded, QueryError::Denied];
    for (build_error, expected) in
        build_errors.into_iter().zip([ErrorKind::Unavailable, ErrorKind::Other])
    {
        let mut harness = Harness::start(1.0);
        harness.fail_join(build_error("refused".into()));
        assert!(!harness.is_finished());
        harness.fail_join(build_error("refused".into()));
        assert_eq!((harness.take_exclusions(), harness.get_elapsed_ms()), (Err(expected), 0));
    }
}

#[test]
fn query_without_a_round_fails_at_the_join_timeout() {
    let mut harness = Harness::start(1.0);
    harness.fire_timer();
    assert_eq!(harness.fire_timer(), (Timer::JoinTimeout, 10_000));
    assert_eq!(harness.take_exclusions(), Err(ErrorKind::Unavailable));
}

#[test]
fn round_that_does_not_list_the_request_at_one_position_is_not_used() {
    let alterations: [fn(&mut Round); 3] = [
        |round| round.lanes[0][0].askers[0].request.0[0] ^= 1,
        |round| round.lanes[0][0].owners = round.lanes[0][0].owners.iter().take(10).collect(),
        |round| round.lanes[1] = round.lanes[0].clone(),
    ];
    for alter_round in alterations {
        let mut harness = Harness::start(0.0);
        harness.open_round(alter_round);
        harness.deliver_primaries(0, &[]);
        assert!(!harness.is_finished());
        harness.open_round(|_| ());
        harness.deliver_all_except(&[]);
        assert_eq!(harness.take_exclusions(), Ok(vec![]));
    }
}

#[test]
fn replayed_round_is_not_used() {
    let (mut harness, _) = Harness::join(1.0);
    harness.wait_for_decision();
    let ((coordinator, request), update) =
        (harness.joins.remove(0), harness.round().update.clone());
    harness.return_round(coordinator, &request, update);
    harness.deliver_all_except(&[]);
    assert!(!harness.is_finished() && harness.joins[0].0 != coordinator);
}

#[test]
fn leader_that_shares_an_exclusive_scan_fails_the_query_after_two_repeats() {
    let (mut harness, owner) = Harness::join_shared();
    harness.replace_reply(owner, 10, |item| item.tags[0] = None);
    harness.deliver_primaries(0, &[]);
    for _ in 0..3 {
        assert!(harness.joins[0].1.is_exclusive);
        harness.open_round(share_scan);
        harness.wait_for_decision();
    }
    assert!(harness.take_error().to_string().contains("exclusive"));
}
