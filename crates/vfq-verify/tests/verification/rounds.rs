//! Rounds from a dishonest leader, and the fixture that the tests of tags and entries share.

use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::{AGE, build_base_schema};
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, NetworkId, OwnerId};
use vfq_core::keys::Signable;
use vfq_core::merkle::PrunedTree;
use vfq_core::owner_set::OwnerSet;
use vfq_core::predicate::Predicate;
use vfq_core::round::*;
use vfq_core::row_scan::{CellCodec, Cells, RowScan};
use vfq_core::value_set::ValueSet;
use vfq_plan::Plan;
use vfq_replica::testing::{TestRegistry, TestRound, derive_key};
use vfq_verify::Trust;
use vfq_verify::answer::{AnswerVerifier, ContributionError, Statement};
use vfq_verify::results::{CheckedBlocks, EntryHistory, RoundError, VerifiedRound};

use crate::answers::bind_statement;
use crate::{OWNER, verify_state};

pub const OWNERS: [OwnerId; 3] = [OwnerId(0), OwnerId(1), OwnerId(2)];

pub fn build_scan(index: i64) -> RowScan {
    let filter = Predicate::In(AGE, ValueSet::single((index + 2).into()));
    RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None }
}

pub fn encode_count(count: u64) -> Vec<u8> {
    let cells = Cells::from([(Vec::new(), Aggregate { count, ..Aggregate::zero(0) })]);
    CellCodec::new(&build_scan(0), &build_base_schema()).unwrap().encode_cells(&cells)
}

/// Returns a registry in which each of [`OWNERS`] has 10 rows.
pub fn build_registry() -> TestRegistry {
    let mut registry = TestRegistry::new(OWNERS.len() as u32);
    OWNERS.into_iter().for_each(|owner| drop(registry.publish_root(owner, 10).unwrap()));
    registry
}

/// Opens a round with the analyst's scan at position 0, and another analyst's at position 1.
pub fn open_round(edit_request: fn(&mut RoundRequest), edit_round: fn(&mut Round)) -> TestRound {
    TestRound::open_edited(&build_registry(), [&build_scan(0)], edit_request, |round| {
        let scan = encode(&build_scan(1)).into();
        round.lanes[0].push(RoundScan { scan, owners: OwnerSet::all(), askers: vec![OTHER_ASKER] });
        edit_round(round);
    })
}

const OTHER_ASKER: Asker =
    Asker { analyst: MemberId(1), subscription: SubscriptionId([0; 16]), request: Hash::ZERO };

pub fn share_scan(round: &mut Round) {
    round.lanes[0][0].askers.push(OTHER_ASKER);
}

/// Returns the block in which each of `owners` honestly tags `count`.
pub fn build_counts(round: &TestRound, owners: &[OwnerId], count: u64) -> TaggedBlock {
    let cells = encode_count(count);
    round.build_block(0, owners.iter().map(|&owner| (owner, Some(ScanResult::Cells(&cells)))))
}

/// Lets a coordinator log `block` as that of `owners`, and returns what the analyst makes of it.
pub fn deliver_block(
    round: &mut TestRound,
    coordinator_index: usize,
    owners: &[OwnerId],
    block: TaggedBlock,
) -> Result<CheckedBlocks, RoundError> {
    let (blocks, entry) = round.build_entry(coordinator_index, owners, vec![block]);
    let mut checked =
        round.create_verifier().check_blocks(coordinator_index, blocks, &round.keys)?;
    checked.verify_inclusion(&round.log_entry(entry), &mut EntryHistory::new(&round.round))?;
    Ok(checked)
}

pub fn create_answer(round: &TestRound) -> AnswerVerifier {
    let statement = Statement::new("SELECT COUNT(*) FROM records WHERE age = 2", Plan::OnDemand);
    bind_statement(&round.registry, statement, 0.0).unwrap()
}

/// Adds the results in `checked` to `answer`, and returns the errors.
pub fn add_results(
    answer: &mut AnswerVerifier,
    checked: &CheckedBlocks,
) -> Vec<(u32, ContributionError)> {
    let results = checked.blocks()[0].list_results();
    let errors = results.map(|it| Some((it.owner().0, answer.add_block_result(0, it).err()?)));
    errors.flatten().collect()
}

pub fn read_count(answer: AnswerVerifier) -> String {
    answer.finish().unwrap().table().rows[0].cells[0].to_string()
}

#[test]
fn leader_cannot_omit_repeat_narrow_or_share_the_scan_of_a_request_unnoticed() {
    let digest = build_scan(0).compute_digest();
    type Edit = fn(&mut Round);
    let edits: [(Edit, _); 8] = [
        (|_| (), None),
        (|round| drop(round.lanes[0].remove(0)), Some(RoundError::MissingScan(digest))),
        (|round| round.lanes[0].extend_from_within(..1), Some(RoundError::MissingScan(digest))),
        (|round| round.lanes[1] = round.lanes[0].clone(), Some(RoundError::MissingScan(digest))),
        (
            |round| round.lanes[0][0].askers[0].request.0[0] ^= 1,
            Some(RoundError::MissingRequest(digest)),
        ),
        (
            |round| round.lanes[0][0].askers[0].subscription.0[0] = 1,
            Some(RoundError::MissingRequest(digest)),
        ),
        (
            |round| round.lanes[0][0].owners = [OWNER].into_iter().collect(),
            Some(RoundError::MissingRequest(digest)),
        ),
        (share_scan, Some(RoundError::SharedScan(digest))),
    ];
    for (edit, expected) in edits {
        let TestRound { round, request, .. } =
            open_round(|request| request.is_exclusive = true, edit);
        assert_eq!(round.locate_scans(&request).err(), expected);
    }
}

#[test]
fn accepts_a_round_only_with_its_own_manifest_checkpoint_and_nonce() {
    let TestRound { mut registry, mut request, proof, round, .. } = open_round(|_| (), |_| ());
    request.nonce.0[0] ^= 1;
    assert!(matches!(round.locate_scans(&request), Err(RoundError::MissingRequest(_))));

    let verify_round = |registry: &TestRegistry, proof| {
        let trust = Trust::from_catalog(registry.state().catalog());
        VerifiedRound::verify(&trust, &verify_state(registry), proof, &mut Default::default())
    };
    let mut altered = proof.clone();
    altered.manifest.lanes[0][0].askers.push(Hash::ZERO);
    assert!(verify_round(&registry, altered).is_err());
    registry.publish_root(OWNER, 11).unwrap();
    let entry_proof = registry.log().prove_inclusion(round.id().0, registry.log().size()).unwrap();
    assert!(verify_round(&registry, RoundProof { entry_proof, ..proof }).is_err());
}

/// Logs, owners and evidence depend on these hashes, so a change needs a new format version.
#[test]
fn hashes_match_the_vectors() {
    let (scan, network) = (build_scan(5), NetworkId(Hash([1; 32])));
    let (digest, owner_root) = (scan.compute_digest(), Hash([2; 32]));
    assert_eq!(hash_encoded_scan(&encode(&scan)), digest);
    let owners = OwnerSet::from_iter([1, 2, 9].map(OwnerId));
    let scans = vec![RoundScan {
        scan: encode(&scan).into(),
        owners: owners.clone(),
        askers: vec![OTHER_ASKER],
    }];
    let manifest =
        Round { pin: None, requests: Vec::new(), lanes: [scans, Vec::new()] }.to_manifest();
    let leaves = [
        ResultLeaf::Cells([3; 16], b"cells"),
        ResultLeaf::Refused([3; 16], Refusal::Declined),
        ResultLeaf::Absent,
    ];
    let tree =
        PrunedTree::from_leaves(leaves.map(|leaf| leaf.compute_hash(&digest, &owner_root)).into());
    let root = ResultRoot {
        owner: OwnerId(9),
        lane: LaneId { round: RoundId(300), lane: Lane::Fast },
        owner_root,
        assignment: manifest.build_assignment(Lane::Fast, &[0]).compute_digest(),
        tree_root: tree.unwrap().root(),
    };
    let context = compute_context(&manifest.compute_digest(), Lane::Slow, 4);
    let block = Block { salt: [3; 16], body: b"body"[..].into() };
    let key = PairKey::derive(&derive_key("owner", 0), &derive_key("analyst", 0).public_key());
    let subject = TagSubject { context, scan: digest, version: 5, owner_root, row_count: 6 };
    let tag = key.unwrap().compute_tag(&subject, ScanResult::Cells(b"cells"));
    let hashes =
        [root.tree_root, root.compute_digest(network), block.compute_digest(&context, &owners)];
    let expected = [
        "b5dfbd55bf65c1f651fd2430188494d2c548f829fdbee5a7186c6084dc2fba93",
        "e87cc09cfda78f4c794349c3dcad30e8443e88ee2212e2efd7939ca26d31502a",
        "418781203586d8463b4a0321c6da6cda9075f9369efc114e7a5eee2e2b8f9407",
    ];
    assert_eq!(hashes.map(|hash| hash.to_string()), expected);
    assert_eq!(u64::from_be_bytes(tag.0), 0x290c_c31d_21dd_b9e0);
}
