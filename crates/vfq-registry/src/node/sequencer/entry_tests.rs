//! The seals of coordinators' entries, and what nodes make of a dishonest leader's batch.

use vfq_core::ids::{MemberId, OwnerId};
use vfq_replica::testing::{TestRegistry, derive_key};

use super::entry_queue::{
    COORDINATOR_TIMEOUT, MAX_ENTRIES_PER_SEAL, MAX_QUEUED_ENTRIES, SEAL_DELAY,
};
use super::round_duration::MAX_ROUND_DURATION;
use super::round_tests::build_request;
use super::*;
use crate::rounds::authenticate_submission;

const OWNER_COUNT: u32 = 20;

fn start_sequencer() -> Sequencer {
    let mut registry = TestRegistry::new(OWNER_COUNT);
    for owner in (0..OWNER_COUNT).map(OwnerId) {
        registry.publish_root(owner, 1).unwrap();
    }
    Sequencer { proposed_state: Some(registry.state().clone()), ..Sequencer::default() }
}

fn get_state(sequencer: &Sequencer) -> &Replica {
    sequencer.proposed_state.as_ref().unwrap()
}

fn propose_round(sequencer: &mut Sequencer) -> RoundId {
    sequencer.now += MAX_ROUND_DURATION;
    let scan = get_state(sequencer).tree_size();
    sequencer.add_request(build_request(0, scan, Lane::Fast, 1)).unwrap();
    sequencer.take_batch(1, 0).unwrap().1.unwrap().id
}

fn sign_entry(
    sequencer: &Sequencer,
    round: RoundId,
    index: u32,
    root: usize,
) -> Signed<ResultBlocks> {
    let state = get_state(sequencer);
    let entry = ResultBlocks {
        lane: LaneId { round, lane: Lane::Fast },
        manifest: state.get_open_round(round).unwrap().get_manifest_digest(),
        coordinator: MemberId(2 + index),
        owners: (0..10).collect(),
        root: vfq_core::hash::hash_value("root", &root),
    };
    Signed::sign(entry, state.network(), &derive_key("coordinator", index))
}

fn take_entries(sequencer: &mut Sequencer) -> Option<Vec<Signed<ResultBlocks>>> {
    Some(sequencer.take_batch(1, 0)?.0.rounds.blocks)
}

#[test]
fn seals_after_the_last_live_coordinator_or_5_ms_after_the_first() {
    let mut sequencer = start_sequencer();
    let round = propose_round(&mut sequencer);
    let entries = [0, 1].map(|index| sign_entry(&sequencer, round, index, 0));
    sequencer.add_entry(entries[0].clone()).unwrap();
    assert_eq!(take_entries(&mut sequencer), None);
    sequencer.add_entry(entries[1].clone()).unwrap();
    assert_eq!(take_entries(&mut sequencer).unwrap(), entries);

    // The second coordinator falls silent.
    for is_dead in [false, true] {
        let round = propose_round(&mut sequencer);
        sequencer.add_entry(sign_entry(&sequencer, round, 0, 0)).unwrap();
        if !is_dead {
            assert_eq!(take_entries(&mut sequencer), None);
            assert_eq!(sequencer.get_deadline(), Some(sequencer.now + SEAL_DELAY));
            sequencer.now += SEAL_DELAY;
        }
        assert_eq!(take_entries(&mut sequencer).unwrap().len(), 1);
        sequencer.now += COORDINATOR_TIMEOUT;
    }
}

#[test]
fn seals_a_further_entry_at_once_but_only_every_5_ms() {
    let mut sequencer = start_sequencer();
    let round = propose_round(&mut sequencer);
    for index in 0..2 {
        sequencer.add_entry(sign_entry(&sequencer, round, index, 0)).unwrap();
    }
    assert_eq!(take_entries(&mut sequencer).unwrap().len(), 2);
    sequencer.now += SEAL_DELAY;
    sequencer.add_entry(sign_entry(&sequencer, round, 0, 1)).unwrap();
    assert_eq!(take_entries(&mut sequencer).unwrap().len(), 1);

    let expected_deadline = sequencer.now + SEAL_DELAY;
    sequencer.now += SEAL_DELAY / 2;
    sequencer.add_entry(sign_entry(&sequencer, round, 1, 1)).unwrap();
    assert_eq!(take_entries(&mut sequencer), None);
    assert_eq!(sequencer.get_deadline(), Some(expected_deadline));
}

#[test]
fn a_second_entry_waits_for_the_next_seal_and_a_resubmission_is_logged_once() {
    let mut sequencer = start_sequencer();
    let round = propose_round(&mut sequencer);
    let entries = [0, 1].map(|root| sign_entry(&sequencer, round, 0, root));
    for entry in entries.iter().chain(&entries) {
        sequencer.add_entry(entry.clone()).unwrap();
    }
    for entry in entries {
        sequencer.now += SEAL_DELAY;
        assert_eq!(take_entries(&mut sequencer).unwrap(), std::slice::from_ref(&entry));
        sequencer.add_entry(entry).unwrap();
    }
    sequencer.now += SEAL_DELAY;
    assert_eq!(take_entries(&mut sequencer), None);
}

#[test]
fn a_coordinator_that_floods_does_not_delay_the_other() {
    let mut sequencer = start_sequencer();
    let rounds = Vec::from_iter((0..40).map(|_| propose_round(&mut sequencer)));
    for (root, &round) in rounds.iter().cycle().take(MAX_QUEUED_ENTRIES + 1).enumerate() {
        let result = sequencer.add_entry(sign_entry(&sequencer, round, 0, root));
        assert_eq!(matches!(result, Err(RequestError::Overloaded(_))), root == MAX_QUEUED_ENTRIES);
    }
    let entry = sign_entry(&sequencer, rounds[39], 1, 0);
    sequencer.add_entry(entry.clone()).unwrap();
    let entries = take_entries(&mut sequencer).unwrap();
    assert!(entries.len() == MAX_ENTRIES_PER_SEAL + 1 && entries.contains(&entry));
}

#[test]
fn only_its_coordinator_submits_an_entry() {
    let mut sequencer = start_sequencer();
    let round = propose_round(&mut sequencer);
    let mut entry = sign_entry(&sequencer, round, 0, 0);
    let submit = |index, entry: &_| {
        let key = derive_key("coordinator", index).public_key();
        authenticate_submission(get_state(&sequencer), key, entry)
    };
    assert_eq!((submit(0, &entry), submit(1, &entry)), (Ok(()), Err(RequestError::Forbidden)));
    entry.body.root = Hash::ZERO;
    assert_eq!(submit(0, &entry), Err(RequestError::Rejected(Rejection::InvalidSignature)));
}

#[test]
fn nodes_drop_the_forged_and_surplus_entries_of_a_dishonest_leader() {
    let mut sequencer = start_sequencer();
    let round = propose_round(&mut sequencer);
    let [valid, second, mut forged] =
        [(0, 0), (0, 1), (1, 0)].map(|(index, root)| sign_entry(&sequencer, round, index, root));
    forged.body.root = Hash::ZERO;
    let admit = |blocks| {
        let (mut state, mut leaves) = (get_state(&sequencer).clone(), Vec::new());
        RoundEntries { blocks, ..RoundEntries::default() }.admit_entries(&mut state, &mut leaves);
        leaves
    };
    let expected = admit(vec![valid.clone()]);
    assert_eq!(expected.len(), 1);
    assert_eq!(admit(vec![forged, valid, second]), expected);
}
