//! Invalid, withheld, missing and unlogged results.

use vfq_client::ErrorKind;
use vfq_client::machine::Timer;
use vfq_core::hash::Hash;
use vfq_core::round::{Refusal, ResultLeaf, ResultTag};
use vfq_protocol::rounds::{EntryBlocks, LaneEvent, OwnerDelay, ScanReply};

use super::harness::{Harness, OFFLINE};

fn invalidate_tag(item: &mut ScanReply<'_>) {
    item.tags[0] = Some(ResultTag::default());
}

fn withhold_result(item: &mut ScanReply<'_>) {
    item.leaf = ResultLeaf::Withheld(Hash::ZERO, Refusal::RateLimit);
}

#[test]
fn valid_opening_replaces_an_invalid_tag_without_a_retry() {
    let (mut harness, owner) = Harness::join_shared();
    harness.replace_reply(owner, 10, invalidate_tag);
    harness.deliver_all_except(&[]);
    assert!(!harness.is_finished());
    harness.serve_openings();
    assert_eq!((harness.take_exclusions(), harness.retries.len()), (Ok(vec![]), 0));
}

#[test]
fn result_without_a_tag_or_an_opening_comes_through_the_other_coordinator() {
    let (mut harness, owner) = Harness::join(0.5);
    harness.replace_reply(owner, 3, invalidate_tag);
    harness.deliver_all_except(&[]);
    harness.replace_reply(owner, 10, |_| ());
    // The opening is of the owner's true result, not of the logged one.
    harness.serve_openings();
    assert_eq!(harness.serve_retries(), [(1, vec![owner])]);
    assert_eq!((harness.take_exclusions(), harness.get_elapsed_ms()), (Ok(vec![]), 0));
}

#[test]
fn owner_that_fails_through_both_coordinators_is_excluded() {
    let alterations: [fn(&mut ScanReply<'_>); 2] = [invalidate_tag, withhold_result];
    for (alter_item, expected) in alterations.into_iter().zip(["invalid_proof", "rate_limit"]) {
        let (mut harness, owner) = Harness::join(0.5);
        harness.replace_reply(owner, 10, alter_item);
        harness.deliver_all_except(&[]);
        while harness.serve_retries().is_empty() {
            harness.fire_timer();
        }
        harness.wait_for_decision();
        assert_eq!(harness.take_exclusions(), Ok(vec![(owner, expected.into())]));
    }
}

#[test]
fn one_coordinator_cannot_make_an_absent_owner_look_dishonest() {
    let (mut harness, owner) = Harness::join(0.5);
    harness.replace_reply(owner, 10, invalidate_tag);
    harness.send_status(1, &[(owner, OFFLINE)]);
    harness.deliver_all_except(&[]);
    assert_eq!(harness.fire_timer(), (Timer::Opening, 500));
    assert_eq!(harness.take_exclusions(), Ok(vec![(owner, "offline".into())]));
}

#[test]
fn tagged_cells_above_the_row_count_exclude_their_owner_without_a_retry() {
    let (mut harness, owner) = Harness::join(0.5);
    harness.replace_reply(owner, 11, |_| ());
    harness.deliver_all_except(&[]);
    assert_eq!(
        (harness.take_exclusions(), harness.retries.len()),
        (Ok(vec![(owner, "invalid_proof".into())]), 0)
    );
}

#[test]
fn blocks_that_differ_from_the_logged_ones_are_replaced_at_once() {
    let alterations: [fn(&mut EntryBlocks); 3] = [
        |entry| entry.blocks[0].block.salt[0] ^= 1,
        |entry| entry.blocks[0].position += 1,
        |entry| entry.blocks[0].tags.truncate(8),
    ];
    for alter_blocks in alterations {
        let (mut harness, _) = Harness::join(0.0);
        let owners = harness.round().list_primary_owners(0);
        harness.deliver_primaries(1, &[]);
        for mut event in harness.log_entry(0, &owners) {
            if let LaneEvent::Blocks(blocks) = &mut event {
                alter_blocks(blocks);
            }
            harness.send_event(0, event);
        }
        assert_eq!(harness.serve_retries(), [(1, owners)]);
        assert_eq!((harness.take_exclusions(), harness.get_elapsed_ms()), (Ok(vec![]), 0));
    }
}

#[test]
fn unlogged_cells_never_count_and_a_retry_names_only_the_missing_owners() {
    let (mut harness, owner) = Harness::join(0.0);
    harness.deliver_all_except(&[owner]);
    harness.replace_reply(owner, 3, |_| ());
    let [blocks, _] = harness.log_entry(0, &[owner]);
    harness.send_event(0, blocks);
    harness.replace_reply(owner, 10, |_| ());
    harness.advance_time(999);
    assert_eq!((harness.retries.len(), harness.fire_timer()), (0, (Timer::Retry, 1_000)));
    assert_eq!(harness.serve_retries(), [(1, vec![owner])]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn replayed_updates_count_once() {
    let (mut harness, _) = Harness::join(1.0);
    let owners = harness.round().list_primary_owners(0);
    let [blocks, logged] = harness.log_entry(0, &owners);
    for event in [&blocks, &blocks, &logged, &blocks, &logged] {
        harness.send_event(0, event.clone());
    }
    harness.deliver_primaries(1, &[]);
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn leader_that_does_not_log_a_tagged_result_excludes_no_owner_even_with_a_coordinator() {
    let (mut harness, owner) = Harness::join(0.5);
    for is_last in [false, false, true] {
        let [blocks, _] = harness.log_entry(0, &[owner]);
        harness.send_event(0, blocks);
        harness.send_status(1, &[(owner, OFFLINE)]);
        harness.deliver_all_except(&[owner]);
        harness.wait_for_decision();
        if !is_last {
            harness.open_round(|_| ());
        }
    }
    assert_eq!(harness.take_exclusions(), Err(ErrorKind::Unavailable));
}

#[test]
fn askers_of_a_shared_scan_count_only_the_first_logged_result() {
    let (mut harness, owner) = Harness::join_shared();
    let first_entry = harness.log_entry(1, &[owner]);
    harness.replace_reply(owner, 3, |_| ());
    harness.deliver_all_except(&[]);
    assert!(!harness.is_finished() && harness.joins.is_empty());
    first_entry.into_iter().for_each(|event| harness.send_event(1, event));
    assert_eq!(harness.take_exclusions(), Ok(vec![]));
}

#[test]
fn coordinator_that_spoils_a_shared_result_adds_one_exclusive_round() {
    let faults: [fn(&mut Harness, _); 5] = [
        |harness, owner| harness.replace_reply(owner, 10, invalidate_tag),
        |harness, owner| harness.replace_reply(owner, 10, withhold_result),
        // The owner limits only this asker.
        |harness, owner| harness.replace_reply(owner, 10, |item| item.tags[0] = None),
        // The first entry is never delivered.
        |harness, owner| drop(harness.log_entry(1, &[owner])),
        // Its coordinator claims to be waiting for the owner.
        |harness, owner| {
            harness.log_entry(1, &[owner]);
            harness.send_status(1, &[(owner, OwnerDelay::Evaluating { is_costly: true })]);
        },
    ];
    for inject_fault in faults {
        let (mut harness, owner) = Harness::join_shared();
        inject_fault(&mut harness, owner);
        harness.deliver_all_except(&[]);
        assert!(harness.wait_for_decision() <= 500 && harness.joins[0].1.is_exclusive);
        harness.open_round(|_| ());
        harness.deliver_all_except(&[]);
        assert_eq!(harness.take_exclusions(), Ok(vec![]));
    }
}
