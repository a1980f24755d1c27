//! Results that a dishonest coordinator has forged, altered, replayed or withheld.

use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::keys::Signed;
use vfq_core::merkle::PrunedTree;
use vfq_core::round::*;
use vfq_replica::testing::{TestRound, derive_key};
use vfq_verify::Trust;
use vfq_verify::answer::ContributionError::{self, InvalidTag};
use vfq_verify::fraud::Claim;
use vfq_verify::results::{OpenedResult, ResultStatus, RoundError};

use crate::OWNER;
use crate::rounds::*;

/// Returns the opening in which the key of `signer` signs `leaf` for [`OWNER`].
fn build_opening(
    round: &TestRound,
    leaf: ResultLeaf,
    signer: u32,
    edit: fn(&mut ResultRoot),
) -> OwnerOpening {
    let (subject, state) = (round.build_subject(0, OWNER), round.round.state());
    let leaves = vec![leaf.compute_hash(&subject.scan, &subject.owner_root), Hash::ZERO];
    let mut root = ResultRoot {
        owner: OWNER,
        lane: LaneId { round: round.round.id(), lane: Lane::Fast },
        owner_root: subject.owner_root,
        assignment: Hash::ZERO,
        tree_root: PrunedTree::from_leaves(leaves).unwrap().root(),
    };
    edit(&mut root);
    let signature = Signed::sign(root, state.network(), &derive_key("owner", signer)).signature;
    let mut opening = Vec::new();
    Opening { signature, leaves: [leaf][..].into(), siblings: [Hash::ZERO][..].into() }
        .encode(&mut opening);
    let root = round.registry.state().get_owner(OWNER).unwrap().root.clone().unwrap().into();
    OwnerOpening { owner: OWNER, assignment: Hash::ZERO, opening: opening.into(), root }
}

#[test]
fn counts_cells_and_reports_refusals_and_withheld_results() {
    let (mut round, cells) = (open_round(|_| (), |_| ()), encode_count(4));
    let results =
        [Some(ScanResult::Refused(Refusal::Declined)), None, Some(ScanResult::Cells(&cells))];
    let block = round.build_block(0, OWNERS.into_iter().zip(results));
    let (checked, mut answer) =
        (deliver_block(&mut round, 0, &OWNERS, block).unwrap(), create_answer(&round));
    let expected = [
        (0, ContributionError::Refused(Refusal::Declined)),
        (1, ContributionError::Withheld(Refusal::BandwidthLimit)),
    ];
    assert_eq!(add_results(&mut answer, &checked), expected);
    assert_eq!(add_results(&mut answer, &checked)[2], (2, ContributionError::Duplicate));
    assert_eq!(read_count(answer), "4");
}

/// The coordinator gives an honest owner another task, and logs the reply in place of the true one.
#[test]
fn rejects_the_tag_of_another_scan_position_round_root_or_analyst() {
    type Edit = fn(&mut TagSubject, &mut PairKey, &TestRound);
    let edits: [Edit; 8] = [
        |subject, _, _| subject.scan = build_scan(1).compute_digest(),
        |subject, _, round| subject.context = round.build_subject(1, OWNER).context,
        |subject, _, round| {
            subject.context = compute_context(&round.round.manifest_digest(), Lane::Slow, 0)
        },
        // After a failover, this round has the same index.
        |subject, _, _| {
            subject.context = open_round(|_| (), share_scan).build_subject(0, OWNER).context
        },
        |subject, _, _| subject.version += 1,
        |subject, _, round| subject.owner_root = round.build_subject(0, OwnerId(1)).owner_root,
        |subject, _, _| subject.row_count += 1,
        |_, key, round| *key = round.keys[1].unwrap(),
    ];
    for (index, edit) in edits.into_iter().enumerate() {
        let mut round = open_round(|_| (), |_| ());
        let (mut subject, mut key) = (round.build_subject(0, OWNER), round.keys[0].unwrap());
        edit(&mut subject, &mut key, &round);
        let mut block = build_counts(&round, &OWNERS, 4);
        let tag = key.compute_tag(&subject, ScanResult::Cells(&encode_count(4)));
        block.tags = [&tag.0, &block.tags[8..]].concat().into();
        let (checked, mut answer) =
            (deliver_block(&mut round, 0, &OWNERS, block).unwrap(), create_answer(&round));
        assert_eq!(add_results(&mut answer, &checked), [(0, InvalidTag)], "edit {index}");
        assert_eq!(read_count(answer), "8");
    }
}

/// The coordinator logs what it has altered, so only the tags can show that.
#[test]
fn no_flipped_bit_of_a_body_or_of_its_tags_changes_a_result() {
    let round = open_round(|_| (), |_| ());
    let honest = build_counts(&round, &OWNERS[..2], 4);
    let body_size = honest.block.body.len();
    for bit in 0..8 * (body_size + honest.tags.len()) {
        let (mut bytes, mut block) =
            ([&honest.block.body[..], &honest.tags].concat(), honest.clone());
        bytes[bit / 8] ^= 1 << (bit % 8);
        (block.tags, block.block.body) = (bytes.split_off(body_size).into(), bytes.into());
        let Ok(checked) = deliver_block(&mut round.clone(), 0, &OWNERS[..2], block) else {
            continue;
        };
        let statuses = Vec::from_iter(checked.blocks()[0].list_results().map(|it| it.status()));
        assert!(statuses.contains(&ResultStatus::InvalidTag), "bit {bit}: {statuses:?}");
    }
}

#[test]
fn coordinator_can_neither_forge_a_refusal_nor_move_a_result_to_another_owner() {
    let mut round = open_round(|_| (), |_| ());
    let refusal = round.build_block(0, [(OWNER, Some(ScanResult::Refused(Refusal::Declined)))]);
    let forged = TaggedBlock { tags: build_counts(&round, &[OWNER], 4).tags, ..refusal };
    for block in [forged, build_counts(&round, &[OwnerId(1)], 4)] {
        let checked = deliver_block(&mut round, 0, &[OWNER], block).unwrap();
        assert_eq!(add_results(&mut create_answer(&round), &checked), [(0, InvalidTag)]);
    }
}

#[test]
fn rejects_a_block_without_exactly_one_item_tag_and_reason_for_each_asked_owner() {
    let mut round = open_round(|_| (), |_| ());
    let honest = build_counts(&round, &OWNERS[..2], 4);
    for block in [
        build_counts(&round, &OWNERS[..1], 4),
        build_counts(&round, &OWNERS, 4),
        TaggedBlock { tags: honest.tags.slice(1..), ..honest.clone() },
        TaggedBlock { tags: honest.tags.repeat(2).into(), ..honest.clone() },
        TaggedBlock { withheld_reasons: vec![Refusal::RateLimit], ..honest },
        TaggedBlock { withheld_reasons: Vec::new(), ..round.build_block(0, [(OWNER, None); 2]) },
    ] {
        let error = deliver_block(&mut round, 0, &OWNERS[..2], block).unwrap_err();
        assert_eq!(error, RoundError::MalformedBlock(0));
    }
}

#[test]
fn only_a_valid_opening_of_the_logged_result_replaces_a_tag() {
    let (mut round, cells, other_cells) =
        (open_round(|_| (), |_| ()), encode_count(4), encode_count(5));
    let block = TaggedBlock { tags: vec![0; 8].into(), ..build_counts(&round, &[OWNER], 4) };
    let mut checked = deliver_block(&mut round, 0, &[OWNER], block).unwrap();
    let leaf = ResultLeaf::Cells([1; 16], &cells);
    let valid = build_opening(&round, leaf, 0, |_| ());
    let mut invalid = vec![
        build_opening(&round, ResultLeaf::Cells([1; 16], &other_cells), 0, |_| ()),
        build_opening(&round, ResultLeaf::Refused([1; 16], Refusal::Declined), 0, |_| ()),
        build_opening(&round, ResultLeaf::Absent, 0, |_| ()),
        build_opening(&round, leaf, 1, |_| ()),
        build_opening(&round, leaf, 0, |root| root.lane.round.0 += 1),
        build_opening(&round, leaf, 0, |root| root.owner_root = Hash::ZERO),
        OwnerOpening { owner: OwnerId(99), ..valid.clone() },
    ];
    invalid.push_mut(valid.clone()).root.signature = derive_key("registry", 0).sign_bytes(b"root");
    *invalid.push_mut(valid.clone()).root =
        round.registry.state().get_owner(OwnerId(1)).unwrap().root.clone().unwrap();
    for index in 0..valid.opening.len() {
        let mut altered = valid.opening.to_vec();
        altered[index] ^= 1;
        let extended = [&valid.opening, &valid.opening[..=index]].concat();
        let openings = [altered.into(), valid.opening.slice(..index), extended.into()];
        invalid.extend(openings.map(|opening| OwnerOpening { opening, ..valid.clone() }));
    }
    assert!(invalid.iter().all(|opening| !checked.accept_opening(0, opening)));
    let mut answer = create_answer(&round);
    assert_eq!(add_results(&mut answer, &checked), [(0, InvalidTag)]);
    assert!(checked.accept_opening(0, &valid));
    assert_eq!(add_results(&mut answer, &checked), []);
    assert_eq!(read_count(answer), "4");
}

#[test]
fn opening_is_a_claim_about_its_own_scan_without_any_entry() {
    let (round, cells, scan) = (open_round(|_| (), |_| ()), encode_count(4), build_scan(0));
    let opening = build_opening(&round, ResultLeaf::Cells([1; 16], &cells), 0, |_| ());
    let verify = |scan: i64| {
        OpenedResult::verify(&round.round, &build_scan(scan).compute_digest(), &opening)
    };
    assert_eq!(verify(1).unwrap_err(), RoundError::InvalidSignature(OWNER));
    let (opened, catalog) = (verify(0).unwrap(), round.registry.state().catalog());
    assert_eq!(Claim::from_result(&opened, &build_scan(1)), None);
    let claim = Claim::from_result(&opened, &scan).unwrap();
    let claimed = claim.verify(&Trust::from_catalog(catalog), catalog).unwrap();
    assert_eq!(Vec::from_iter(claimed.cells().values().map(|cell| cell.count)), [4]);
}
