//! Entries and log proofs from dishonest owners, coordinators and registries.

use vfq_core::entry::Write;
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::round::*;
use vfq_plan::Plan;
use vfq_replica::testing::{TestRound, derive_key};
use vfq_verify::answer::{
    AnswerVerifier, ContributionError, CoveragePolicy, CoverageScope, Statement,
};
use vfq_verify::results::{CheckedBlocks, EntryHistory, ResultStatus, RoundError, VerifiedRound};
use vfq_verify::{SyncError, Trust};

use crate::OWNER;
use crate::rounds::*;

/// Returns the checked blocks in which `owners` each count 4, and their entry.
fn check_counts(round: &TestRound, owners: &[OwnerId]) -> (CheckedBlocks, ResultBlocks) {
    let (blocks, entry) = round.build_entry(0, owners, vec![build_counts(round, owners, 4)]);
    (round.create_verifier().check_blocks(0, blocks, &round.keys).unwrap(), entry)
}

fn verify_inclusion(round: &TestRound, inclusion: &EntryInclusion) -> Result<(), RoundError> {
    check_counts(round, &[OWNER])
        .0
        .verify_inclusion(inclusion, &mut EntryHistory::new(&round.round))
}

#[test]
fn counts_only_logged_cells_whatever_was_prepared() {
    // The log holds a count of 3 for each owner. 13 exceeds an owner's `row_count`.
    for (count, is_logged) in
        [3, 9, 13].into_iter().flat_map(|count| [(count, true), (count, false)])
    {
        let mut round = open_round(|_| (), |_| ());
        let (blocks, _) =
            round.build_entry(1, &[OWNER], vec![build_counts(&round, &[OWNER], count)]);
        let unlogged = round.create_verifier().check_blocks(1, blocks, &round.keys).unwrap();
        let mut answer = create_answer(&round);
        unlogged.blocks()[0].list_results().for_each(|it| answer.prepare_block_result(0, it));
        assert_eq!(add_results(&mut answer, &unlogged), [(0, ContributionError::NotLogged)]);

        let owners = &OWNERS[usize::from(!is_logged)..];
        let block = build_counts(&round, owners, 3);
        let logged = deliver_block(&mut round, 0, owners, block).unwrap();
        logged.blocks()[0].list_results().for_each(|it| answer.prepare_block_result(0, it));
        assert_eq!(add_results(&mut answer, &logged), []);
        assert_eq!(read_count(answer), (3 * owners.len()).to_string());
    }
}

#[test]
fn result_of_another_round_or_scan_does_not_count() {
    let mut registry = build_registry();
    registry.publish_root(OWNER, 11).unwrap();
    let (later, mut answer) =
        (TestRound::open(&registry, [&build_scan(0)]), create_answer(&open_round(|_| (), |_| ())));
    let other_scan = TestRound::open(&registry, [&build_scan(1)]);
    let mut other_answer = create_answer(&other_scan);
    for (mut round, answer) in [(later, &mut answer), (other_scan, &mut other_answer)] {
        let block = build_counts(&round, &[OWNER], 4);
        let checked = deliver_block(&mut round, 0, &[OWNER], block).unwrap();
        assert_eq!(add_results(answer, &checked), [(0, ContributionError::OtherRound)]);
    }
}

/// The owner tags another value for its second coordinator, which logs a further entry.
#[test]
fn askers_of_a_shared_scan_count_only_the_first_entry_of_an_owner() {
    type Edit = fn(&mut Round);
    let repeated = vec![(0, ContributionError::Repeated)];
    for (edit, errors, count) in [(share_scan as Edit, repeated, "7"), (|_| (), Vec::new(), "14")] {
        let mut round = open_round(|_| (), edit);
        let [first, second] =
            [(1, 4), (2, 7)].map(|(end, count)| build_counts(&round, &OWNERS[..end], count));
        deliver_block(&mut round, 0, &[OWNER], first).unwrap();
        let (checked, mut answer) =
            (deliver_block(&mut round, 1, &OWNERS[..2], second).unwrap(), create_answer(&round));
        assert_eq!(add_results(&mut answer, &checked), errors);
        assert_eq!(read_count(answer), count);
    }
}

#[test]
fn coordinator_cannot_hide_that_an_owner_is_repeated() {
    let mut round = open_round(|_| (), share_scan);
    let (_, entry) = check_counts(&round, &[OWNER]);
    let mut inclusion = round.log_entries(vec![entry; 2]).remove(1);
    inclusion.logged.repeated_owners = Default::default();
    assert_eq!(
        verify_inclusion(&round, &inclusion),
        Err(RoundError::MissingEntry(inclusion.index))
    );
}

/// An owner and its coordinator put two values for position 0 into one tree.
#[test]
fn entry_has_exactly_one_leaf_for_each_position() {
    let mut round = open_round(|_| (), share_scan);
    let context = round.build_subject(0, OWNER).context;
    let blocks = [4, 7].map(|count| build_counts(&round, &[OWNER], count));
    let owners = [OWNER].into_iter().collect();
    let [first, second] = blocks.each_ref().map(|it| it.block.compute_digest(&context, &owners));
    for leaves in
        [vec![first, second], vec![first, Hash::ZERO, second], vec![second, first, Hash::ZERO]]
    {
        let (leaf_count, tree) =
            (leaves.len() as u32, PrunedTree::from_leaves(leaves.clone()).unwrap());
        let index = leaves.iter().position(|leaf| *leaf == second).unwrap() as u32;
        let (mut received, entry) = round.build_entry(0, &[OWNER], vec![blocks[1].clone()]);
        received.siblings =
            tree.prove(&MultiproofLayout::new(leaf_count, &[index]).unwrap()).unwrap().split_off(1);
        let inclusion = round.log_entry(ResultBlocks { root: tree.root(), ..entry });
        let checked = round.create_verifier().check_blocks(0, received, &round.keys);
        let result = checked.and_then(|mut it| {
            it.verify_inclusion(&inclusion, &mut EntryHistory::new(&round.round))
        });
        assert!(matches!(result, Err(RoundError::NotLogged(_))), "{result:?}");
    }
}

/// The analyst asks only owner 0. Others would attribute the logged cells to owner 1.
#[test]
fn block_digest_covers_the_set_of_owners() {
    let ask_owner = |request: &mut RoundRequest| request.scans[0].1 = [OWNER].into_iter().collect();
    let round = open_round(ask_owner, |_| ());
    let block = build_counts(&round, &[OWNER], 4);
    let (blocks, entry) = round.build_entry(0, &OWNERS[..2], vec![block.clone()]);
    for (owner, is_valid) in [(OWNER, true), (OwnerId(1), false)] {
        let root = round.build_entry(0, &[owner], vec![block.clone()]).1.root;
        let inclusion = round.clone().log_entry(ResultBlocks { root, ..entry.clone() });
        let checked = round.create_verifier().check_blocks(0, blocks.clone(), &round.keys);
        let result =
            checked.unwrap().verify_inclusion(&inclusion, &mut EntryHistory::new(&round.round));
        assert_eq!(result.is_ok(), is_valid, "{result:?}");
    }
}

#[test]
fn rejects_blocks_of_unassigned_owners_or_of_other_positions() {
    let round = open_round(|_| (), |_| ());
    let (honest, _) = round.build_entry(0, &[OWNER], vec![build_counts(&round, &[OWNER], 4)]);
    type Edit = fn(&mut EntryBlocks);
    let edits: [(Edit, _); 5] = [
        (|it| it.owners = [OWNERS.len()].into_iter().collect(), RoundError::UnassignedOwner),
        (|it| it.blocks.clear(), RoundError::WrongPositions),
        (|it| it.blocks.extend_from_within(..), RoundError::WrongPositions),
        (|it| it.blocks[0].position = 1, RoundError::WrongPositions),
        (|it| it.withheld_positions.push(0), RoundError::WrongPositions),
    ];
    for (edit, expected) in edits {
        let mut blocks = honest.clone();
        edit(&mut blocks);
        assert_eq!(
            round.create_verifier().check_blocks(0, blocks, &round.keys).unwrap_err(),
            expected
        );
    }
    let withheld = EntryBlocks { blocks: Vec::new(), withheld_positions: vec![0], ..honest };
    let checked = round.create_verifier().check_blocks(0, withheld, &round.keys).unwrap();
    let statuses = checked.blocks()[0].list_results().map(|result| result.status());
    assert!(statuses.eq([ResultStatus::Withheld(Refusal::RateLimit)]));
}

#[test]
fn rejects_a_logged_entry_of_another_lane_manifest_coordinator_or_content() {
    let round = open_round(|_| (), |_| ());
    let edits: [fn(&mut ResultBlocks); 6] = [
        |entry| entry.lane.lane = Lane::Slow,
        |entry| entry.lane.round.0 += 1,
        |entry| entry.manifest = Hash::ZERO,
        |entry| entry.coordinator.0 += 1,
        |entry| entry.owners = (0..3).collect(),
        |entry| entry.root = Hash::ZERO,
    ];
    for edit in edits {
        let (_, mut entry) = check_counts(&round, &[OWNER]);
        edit(&mut entry);
        let inclusion = round.clone().log_entry(entry);
        assert!(verify_inclusion(&round, &inclusion).is_err());
    }
}

#[test]
fn rejects_a_log_proof_that_is_unsigned_incomplete_or_not_linked_to_the_round() {
    let mut round = open_round(|_| (), |_| ());
    let entry = check_counts(&round, &[OWNER]).1;
    let [first, _, third] = [(); 3].map(|()| round.log_entry(entry.clone()));
    let edits: [fn(&mut EntryInclusion); 8] = [
        |inclusion| inclusion.checkpoint.signatures.truncate(2),
        |inclusion| inclusion.index += 1,
        |inclusion| inclusion.inclusion_proof.push(Hash::ZERO),
        |inclusion| inclusion.links.clear(),
        |inclusion| drop(inclusion.links.remove(0)),
        |inclusion| drop(inclusion.links.pop()),
        |inclusion| inclusion.links[0].prefix.root = Hash::ZERO,
        |inclusion| inclusion.links[0].prefix.proof.push(Hash::ZERO),
    ];
    for honest in [first, third] {
        assert_eq!(verify_inclusion(&round, &honest), Ok(()));
        for (index, edit) in edits.iter().enumerate() {
            let mut inclusion = honest.clone();
            edit(&mut inclusion);
            let error = verify_inclusion(&round, &inclusion).unwrap_err();
            let is_fork = matches!(
                error,
                RoundError::History(SyncError::Fork(_)) | RoundError::OtherHistory(_)
            );
            assert!(!is_fork, "edit {index} of a coordinator implicates the registry");
        }
    }
}

#[test]
fn entry_from_a_fork_before_the_round_implicates_the_registry() {
    let rounds = [11, 12].map(|row_count| {
        let mut registry = build_registry();
        registry.publish_root(OwnerId(1), row_count).unwrap();
        TestRound::open(&registry, [&build_scan(0)])
    });
    let [round, mut forked] = rounds;
    let entry = check_counts(&round, &[OWNER]).1;
    let [first, second] =
        [(); 2].map(|()| verify_inclusion(&round, &forked.log_entry(entry.clone())));
    assert!(matches!(first, Err(RoundError::History(SyncError::Fork(_)))), "{first:?}");
    assert!(matches!(second, Err(RoundError::OtherHistory(_))), "{second:?}");
}

#[test]
fn fork_after_the_round_leaves_two_tips() {
    for is_forked in [false, true] {
        let mut round = open_round(|_| (), share_scan);
        let (mut other, mut history) = (round.clone(), EntryHistory::new(&round.round));
        for (index, owner) in OWNERS.into_iter().enumerate() {
            let (mut checked, entry) = check_counts(&round, &[owner]);
            let branch = if is_forked && index == 1 { &mut other } else { &mut round };
            checked.verify_inclusion(&branch.log_entry(entry), &mut history).unwrap();
        }
        assert_eq!(history.list_checkpoints().count(), 3);
        assert_eq!(history.list_tips().len(), 1 + usize::from(is_forked));
    }
}

/// Both sets have the same keys, so the signatures of the checkpoint stay valid.
#[test]
fn rejects_an_entry_that_a_replaced_key_set_has_logged() {
    let mut registry = build_registry();
    let replaced = registry.state().catalog().key_set().clone();
    let mut key_set = replaced.body.clone();
    key_set.sequence += 1;
    let key_set = Signed::sign(key_set, registry.state().network(), &derive_key("steward", 0));
    registry.submit(&Write::InstallKeySet(key_set)).unwrap();
    let mut round = TestRound::open(&registry, [&build_scan(0)]);
    // A client has learned of the new set only from the round's checkpoint.
    let trust = Trust::from_catalog(build_registry().state().catalog());
    let (state, proof) = (round.round.state(), round.proof.clone());
    round.round = VerifiedRound::verify(&trust, state, proof, &mut Default::default()).unwrap();
    let entry = check_counts(&round, &[OWNER]).1;
    // The first inclusion has one link, and the second has two.
    for mut inclusion in [(); 2].map(|()| round.log_entry(entry.clone())) {
        assert_eq!(verify_inclusion(&round, &inclusion), Ok(()));
        inclusion.checkpoint.key_set = replaced.clone();
        let expected = SyncError::ReplacedKeySet { sequence: 0, known_sequence: 1 };
        assert_eq!(verify_inclusion(&round, &inclusion), Err(expected.into()));
    }
}

#[test]
fn counts_an_owner_in_no_scan_if_it_is_missing_from_one() {
    let mut round = open_round(|_| (), |_| ());
    let statement = Statement::new("SELECT COUNT(*) FROM records WHERE age = 2", Plan::OnDemand);
    let state = round.round.state().clone();
    let query = vfq_sql::parse_query(&statement.sql, state.catalog().attributes()).unwrap();
    let policy = CoveragePolicy { min_coverage: 0.0, scope: CoverageScope::All };
    let mut answer = AnswerVerifier::new(&state, policy, vec![(statement, query); 2]).unwrap();
    let block = build_counts(&round, &OWNERS, 4);
    let checked = deliver_block(&mut round, 0, &OWNERS, block).unwrap();
    assert_eq!(add_results(&mut answer, &checked), []);
    for result in checked.blocks()[0].list_results().skip(1) {
        answer.add_block_result(1, result).unwrap();
    }
    let answer = answer.finish().unwrap();
    for statement in &answer.summary().statements {
        assert_eq!(statement.owners.included, OWNERS[1..]);
    }
    assert_eq!(answer.table().rows[0].cells[0].to_string(), "8");
}
