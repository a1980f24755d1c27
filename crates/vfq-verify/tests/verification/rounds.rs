//! Results of rounds from dishonest owners, coordinators and registries.

use std::sync::Arc;

use bytes::Bytes;
use vfq_core::base_schema::{AGE, build_base_schema};
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::ids::{MemberId, OwnerId};
use vfq_core::keys::{Signable, Signed};
use vfq_core::merkle::{MultiproofLayout, PrunedTree};
use vfq_core::owner_set::OwnerSet;
use vfq_core::predicate::Predicate;
use vfq_core::round::old::{Round, RoundProof, RoundScan};
use vfq_core::round::{
    Lane, LaneId, LogOrder, LogProof, Opening, Refusal, ResultLeaf, ResultRoot, ResultRoots,
    RoundId, RoundRequest, hash_encoded_scan,
};
use vfq_core::row_scan::{CellCodec, RowScan};
use vfq_core::sync::Nonce;
use vfq_core::value_set::ValueSet;
use vfq_plan::Plan;
use vfq_plan::table::Cell;
use vfq_replica::testing::{TestRegistry, derive_key};
use vfq_verify::answer::Statement;
use vfq_verify::round::{
    KeyTable, LaneVerifier, ReceivedResult, RoundError, SavedResults, SignatureCheck,
    VerifiedResult, VerifiedRound,
};
use vfq_verify::{SyncError, Trust};

use crate::answers::bind_statement;
use crate::{OWNER, SLOTS, verify_state};

const OWNER_COUNT: u32 = 5;
const SCAN_COUNT: u32 = 3;

/// An open round whose fast lane has [`SCAN_COUNT`] scans.
#[derive(Clone)]
struct Fixture {
    registry: TestRegistry,
    proof: RoundProof,
    round: VerifiedRound,
}

/// One owner's signed tree, in which the cells at position `n` are `encode_count(value, n)`.
struct OwnerTree {
    root: Signed<ResultRoot>,
    tree: PrunedTree,
    value: u8,
}

fn build_scan(position: u32) -> RowScan {
    let filter = Predicate::In(AGE, ValueSet::single(i64::from(position).into()));
    RowScan { filter, groups: Vec::new(), measures: Vec::new() }
}

/// Encodes one cell with a count of `value + position`.
fn encode_count(value: u8, position: u32) -> Vec<u8> {
    let (codec, mut cells) =
        (CellCodec::new(&build_scan(position), &build_base_schema()), Vec::new());
    codec.unwrap().encode_records(&[0, u64::from(value) + u64::from(position)], &mut cells);
    cells
}

fn build_lane(positions: impl IntoIterator<Item = u32>) -> Vec<RoundScan> {
    let scans = positions.into_iter().map(|position| encode(&build_scan(position)).into());
    scans.map(|scan| RoundScan { scan, askers: vec![(MemberId(0), OwnerSet::all())] }).collect()
}

fn verify_round(registry: &TestRegistry, proof: RoundProof) -> Result<VerifiedRound, RoundError> {
    let trust = Trust::from_catalog(registry.state().catalog());
    VerifiedRound::verify(&trust, &verify_state(registry), proof, &mut Default::default())
}

impl Fixture {
    fn new() -> Self {
        Self::with_round(&Round {
            requests: Vec::new(),
            lanes: [build_lane(0..SCAN_COUNT), Vec::new()],
        })
    }

    fn with_round(round: &Round) -> Self {
        let mut registry = TestRegistry::new(OWNER_COUNT);
        for owner in (0..OWNER_COUNT).map(OwnerId) {
            registry.publish_root(owner, 10, SLOTS).unwrap();
        }
        let (_, proof) = registry.open_round(round);
        Self { round: verify_round(&registry, proof.clone()).unwrap(), registry, proof }
    }

    fn get_lane(&self) -> LaneId {
        LaneId { round: self.round.id(), lane: Lane::Fast }
    }

    fn sign_tree(&self, owner: OwnerId, value: u8, edit: fn(&mut ResultRoot)) -> OwnerTree {
        let owner_root = self.round.state().get_root_digest(owner).unwrap();
        let leaves = (0..SCAN_COUNT).map(|position| {
            let cells = encode_count(value, position);
            let leaf = ResultLeaf::Cells([0; 16], &cells);
            leaf.compute_hash(&build_scan(position).compute_digest(), &owner_root)
        });
        let tree = PrunedTree::from_leaves(leaves.collect()).unwrap();
        let (lane, assignment, tree_root) = (self.get_lane(), Hash::ZERO, tree.root());
        let mut root = ResultRoot { owner, lane, owner_root, assignment, tree_root };
        edit(&mut root);
        let root = Signed::sign(root, self.round.state().network(), &derive_key("owner", owner.0));
        OwnerTree { root, tree, value }
    }

    fn sign_honest_trees(&self) -> Vec<OwnerTree> {
        (0..OWNER_COUNT).map(|owner| self.sign_tree(OwnerId(owner), 1, |_| ())).collect()
    }

    fn get_digest(&self, tree: &OwnerTree) -> Hash {
        tree.root.body.compute_digest(self.round.state().network())
    }

    /// Logs the tree at index `n` for owner `n`, without a leader's checks.
    fn log_trees(&mut self, trees: &[OwnerTree]) -> LogProof {
        let digests = (0..).map(OwnerId).zip(trees.iter().map(|tree| self.get_digest(tree)));
        let order = LogOrder::default().update(self.round.state());
        let (entry, _) = order.build_entry(self.get_lane(), digests.collect()).unwrap();
        let entry = Arc::new(self.registry.log_result_roots(entry).unwrap());
        LogProof { owners: entry.entry.owners.clone(), entry, siblings: Vec::new() }
    }

    fn verify_openings(
        &self,
        positions: &[u32],
        proof: &LogProof,
        openings: impl IntoIterator<Item = Vec<u8>>,
    ) -> Result<Vec<VerifiedResult>, RoundError> {
        let digests = positions.iter().map(|&position| build_scan(position).compute_digest());
        let openings = openings.into_iter().map(|opening| (Hash::ZERO, Bytes::from(opening)));
        LaneVerifier::for_scans(&self.round, digests)?[0]
            .verify_batch(proof.clone(), openings.collect())
    }

    fn verify_trees(
        &self,
        proof: &LogProof,
        trees: &[OwnerTree],
    ) -> Result<Vec<VerifiedResult>, RoundError> {
        self.verify_openings(&[0, 2], proof, trees.iter().map(|tree| tree.open_leaves(&[0, 2])))
    }
}

impl OwnerTree {
    fn to_received(&self) -> ReceivedResult {
        let (owner, opening) = (self.root.body.owner, self.open_leaves(&[2]).into());
        ReceivedResult { owner, assignment: Hash::ZERO, opening }
    }

    fn open_leaves(&self, positions: &[u32]) -> Vec<u8> {
        let layout = MultiproofLayout::new(SCAN_COUNT, positions).unwrap();
        let cells =
            Vec::from_iter(positions.iter().map(|&position| encode_count(self.value, position)));
        let opening = Opening {
            signature: self.root.signature,
            leaves: cells.iter().map(|cells| ResultLeaf::Cells([0; 16], cells)).collect(),
            siblings: self.tree.prove(&layout).unwrap()[positions.len()..].into(),
        };
        let mut bytes = Vec::new();
        opening.encode(&mut bytes);
        bytes
    }
}

#[test]
fn accepts_logged_results_and_extracts_evidence_of_one_owner_and_scan() {
    let mut fixture = Fixture::new();
    let trees = fixture.sign_honest_trees();
    let proof = fixture.log_trees(&trees);
    let (scan, network) = (build_scan(2), fixture.round.state().network());
    let results = fixture.verify_trees(&proof, &trees).unwrap();
    assert_eq!(results.len(), trees.len());
    for result in results {
        assert_eq!(result.get_cells(&scan.compute_digest()).unwrap(), encode_count(1, 2));
        assert_eq!(result.get_cells(&build_scan(1).compute_digest()), Err(Refusal::NotAsked));
        let mut evidence = result.to_evidence(&scan).unwrap();
        let key = derive_key("owner", result.owner().0).public_key();
        assert_eq!(evidence.verify(network, &key), Ok(()));
        evidence.scan = build_scan(1);
        assert!(evidence.verify(network, &key).is_err());
        (evidence.scan, evidence.cells[0]) = (scan.clone(), 2);
        assert!(evidence.verify(network, &key).is_err());
    }
}

#[test]
fn saves_any_subset_of_owners_without_the_cells_of_other_scans() {
    let mut fixture = Fixture::new();
    let trees = fixture.sign_honest_trees();
    let proof = fixture.log_trees(&trees);
    let results = fixture.verify_trees(&proof, &trees).unwrap();
    let (state, digest) = (fixture.round.state(), build_scan(2).compute_digest());
    let saved = SavedResults::new(&results[1..3], &digest).unwrap();
    for (owner, (_, opening)) in saved.batches[0].0.owners.iter().zip(&saved.batches[0].1) {
        assert_eq!(*opening, trees[owner.index()].open_leaves(&[2]));
    }
    let trust = Trust::from_catalog(state.catalog());
    let restored = saved.verify(&trust, state, digest, &mut Default::default()).unwrap();
    assert!(restored.iter().map(VerifiedResult::owner).eq([1, 2].map(|n| results[n].owner())));
}

#[test]
fn rejects_a_saved_batch_whose_entry_only_an_earlier_batch_proves() {
    let mut fixture = Fixture::new();
    let trees = fixture.sign_honest_trees();
    let proof = fixture.log_trees(&trees);
    let [first, second] =
        [0, 1].map(|index| fixture.verify_trees(&proof, &trees).unwrap().remove(index));
    let (state, digest) = (fixture.round.state(), build_scan(2).compute_digest());
    let trust = Trust::from_catalog(state.catalog());
    let mut saved = SavedResults::new(&[first, second], &digest).unwrap();
    assert!(saved.clone().verify(&trust, state, digest, &mut Default::default()).is_ok());
    Arc::make_mut(&mut saved.batches[1].0.entry).checkpoint.signatures.clear();
    assert!(saved.verify(&trust, state, digest, &mut Default::default()).is_err());
}

#[test]
fn verifies_each_result_of_a_batch_by_itself() {
    let fixture = Fixture::new();
    let mut results =
        Vec::from_iter(fixture.sign_honest_trees().iter().map(OwnerTree::to_received));
    results[0].opening.truncate(70);
    results[2].assignment = Hash([1; 32]);
    results[3].owner = OwnerId(OWNER_COUNT);
    let lanes = LaneVerifier::for_scans(&fixture.round, [build_scan(2).compute_digest()]).unwrap();
    let errors = Vec::from_iter(lanes[0].verify_signatures(results).map(Result::err));
    let expected = [
        Some(RoundError::MalformedResult(OwnerId(0))),
        None,
        Some(RoundError::InvalidSignature(OwnerId(2))),
        Some(RoundError::MalformedResult(OwnerId(OWNER_COUNT))),
        None,
    ];
    assert_eq!(errors, expected);
}

#[test]
fn counts_only_logged_cells_whatever_was_prepared() {
    let fixture = Fixture::new();
    let trees = fixture.sign_honest_trees();
    let proof = fixture.clone().log_trees(&trees);
    let logged = fixture.verify_trees(&proof, &trees).unwrap();
    let lanes = LaneVerifier::for_scans(&fixture.round, [build_scan(2).compute_digest()]).unwrap();
    // The log holds a count of 3 for each owner. These give 3, 9 and 13, which exceeds
    // an owner's `row_count`.
    for (value, is_logged) in
        [1, 7, 11].into_iter().flat_map(|value| [(value, true), (value, false)])
    {
        let statement =
            Statement::new("SELECT COUNT(*) FROM records WHERE age = 2", Plan::OnDemand);
        let mut verifier = bind_statement(&fixture.registry, statement, 0.0).unwrap();
        let other = fixture.sign_tree(OWNER, value, |_| ());
        let received = [&other].into_iter().chain(&trees).map(OwnerTree::to_received).collect();
        let signed = Vec::from_iter(lanes[0].verify_signatures(received).map(Result::unwrap));
        for result in logged.iter().filter(|result| is_logged || result.owner() != OWNER) {
            signed.iter().for_each(|result| verifier.prepare_result(0, result));
            verifier.add_result(0, result).unwrap();
        }
        let expected = Cell::Integer((3 * (OWNER_COUNT - u32::from(!is_logged))).into());
        assert_eq!(verifier.finish().unwrap().tables()[0].rows[0].cells, [expected]);
    }
}

#[test]
fn rejects_every_altered_truncated_or_extended_opening() {
    let mut fixture = Fixture::new();
    let tree = fixture.sign_tree(OWNER, 1, |_| ());
    let (opening, other_leaf) = (tree.open_leaves(&[1]), tree.open_leaves(&[0]));
    let proof = fixture.log_trees(&[tree]);
    let is_accepted = |opening| fixture.verify_openings(&[1], &proof, [opening]).is_ok();
    assert!(is_accepted(opening.clone()));
    assert!(!is_accepted(other_leaf));
    assert!(!is_accepted([&opening[..], &[0; 32]].concat()));
    for index in 0..opening.len() {
        let mut altered = opening.clone();
        altered[index] ^= 1;
        assert!(!is_accepted(altered) && !is_accepted(opening[..index].to_vec()), "byte {index}");
    }
}

#[test]
fn rejects_a_signed_result_that_differs_from_the_logged_one() {
    let mut fixture = Fixture::new();
    let mut trees = fixture.sign_honest_trees();
    let proof = fixture.log_trees(&trees);
    trees[3] = fixture.sign_tree(OwnerId(3), 2, |_| ());
    assert!(matches!(fixture.verify_trees(&proof, &trees), Err(RoundError::NotLogged(_))));
}

#[test]
fn rejects_a_logged_root_of_another_round_lane_owner_version_or_key() {
    let edits: [fn(&mut ResultRoot); 4] = [
        |root| root.lane.round.0 -= 1,
        |root| root.lane.lane = Lane::Slow,
        |root| root.owner = OwnerId(1),
        |root| root.owner_root = Hash::ZERO,
    ];
    let fixture = Fixture::new();
    let mut other_key = fixture.sign_tree(OWNER, 1, |_| ());
    other_key.root =
        Signed::sign(other_key.root.body, fixture.round.state().network(), &derive_key("owner", 1));
    for tree in edits.map(|edit| fixture.sign_tree(OWNER, 1, edit)).into_iter().chain([other_key]) {
        let trees = [tree];
        let error = fixture.verify_trees(&fixture.clone().log_trees(&trees), &trees).unwrap_err();
        assert_eq!(error, RoundError::InvalidSignature(OWNER));
    }
}

#[test]
fn a_dishonest_leader_cannot_put_two_roots_of_one_owner_in_a_tree() {
    let fixture = Fixture::new();
    let trees = [1, 2].map(|value| fixture.sign_tree(OWNER, value, |_| ()));
    let digests = trees.each_ref().map(|tree| fixture.get_digest(tree));
    let root = PrunedTree::from_leaves(digests.into()).unwrap().root();
    for (owner_count, expected) in [(1, 0), (2, 1)] {
        let owners = (0..owner_count).map(OwnerId).collect();
        let entry = ResultRoots { lane: fixture.get_lane(), owners, root };
        let entry = Arc::new(fixture.registry.clone().log_result_roots(entry).unwrap());
        let is_accepted = |&index: &usize| {
            let (owners, siblings) = ([OWNER].into_iter().collect(), vec![digests[1 - index]]);
            let proof = LogProof { entry: entry.clone(), owners, siblings };
            fixture.verify_trees(&proof, &trees[index..=index]).is_ok()
        };
        assert_eq!((0..2).filter(is_accepted).count(), expected);
    }
}

#[test]
fn a_scan_that_a_round_lists_twice_has_one_position() {
    let lanes = [build_lane([0, 1, 1]), build_lane([1])];
    let fixture = Fixture::with_round(&Round { requests: Vec::new(), lanes });
    assert_eq!(fixture.round.find_scan(&build_scan(1).compute_digest()), Ok((Lane::Fast, 1)));
    assert!(fixture.round.find_scan(&build_scan(2).compute_digest()).is_err());
}

#[test]
fn rejects_an_entry_that_is_unsigned_not_included_or_of_another_lane() {
    let mut fixture = Fixture::new();
    let trees = fixture.sign_honest_trees();
    let proof = fixture.log_trees(&trees);
    let verify_edited = |edit: &dyn Fn(&mut vfq_core::round::EntryProof)| {
        let mut proof = proof.clone();
        edit(Arc::make_mut(&mut proof.entry));
        fixture.verify_trees(&proof, &trees).unwrap_err()
    };
    let error = verify_edited(&|proof| proof.checkpoint.signatures.truncate(2));
    assert!(matches!(error, RoundError::History(SyncError::Checkpoint(_))), "{error}");
    let error = verify_edited(&|proof| proof.entry.root = Hash::ZERO);
    assert!(matches!(error, RoundError::MissingEntry(_)), "{error}");
    let error = verify_edited(&|proof| {
        proof.entry.lane.lane = Lane::Slow;
        *proof = fixture.registry.clone().log_result_roots(proof.entry.clone()).unwrap();
    });
    assert_eq!(error, RoundError::WrongEntry);
}

#[test]
fn an_entry_from_a_fork_before_the_round_yields_evidence() {
    let fixture = Fixture::new();
    let mut fork = Fixture::with_round(&Round::default());
    let trees = fixture.sign_honest_trees();
    let error = fixture.verify_trees(&fork.log_trees(&trees), &trees).unwrap_err();
    assert!(matches!(error, RoundError::History(SyncError::Fork(_))), "{error}");
}

#[test]
fn accepts_a_round_only_with_its_own_manifest_checkpoint_and_request() {
    let network = TestRegistry::new(0).state().network();
    let mut request = RoundRequest {
        subscription: Default::default(),
        is_exclusive: false,
        analyst: MemberId(0),
        nonce: Nonce([1; 32]),
        issued_at_ms: 0,
        scans: vec![],
    };
    let round = Round { requests: vec![request.compute_digest(network)], ..Round::default() };
    let Fixture { mut registry, proof, round } = Fixture::with_round(&round);
    assert_eq!(round.verify_request(&request), Ok(()));
    request.nonce.0[0] = 2;
    assert_eq!(round.verify_request(&request), Err(RoundError::MissingRequest));

    let mut altered = proof.clone();
    altered.manifest.requests.push(request.compute_digest(network));
    assert!(verify_round(&registry, altered).is_err());
    registry.publish_root(OWNER, 11, SLOTS).unwrap();
    let entry_proof = registry.log().prove_inclusion(round.id().0, registry.log().size()).unwrap();
    assert!(verify_round(&registry, RoundProof { entry_proof, ..proof }).is_err());
}

#[test]
fn finds_every_subset_of_invalid_signatures() {
    let fixture = Fixture::new();
    let (keys, trees) =
        (KeyTable::default().update(fixture.round.state()), fixture.sign_honest_trees());
    for mask in 0..1 << OWNER_COUNT {
        let expected = Vec::from_iter((0..OWNER_COUNT).map(|index| mask >> index & 1 == 1));
        let checks = trees.iter().zip(&expected).map(|(tree, &is_valid)| SignatureCheck {
            owner: tree.root.body.owner,
            digest: if is_valid { fixture.get_digest(tree) } else { Hash::ZERO },
            signature: tree.root.signature,
        });
        assert_eq!(keys.verify_signatures(&Vec::from_iter(checks)), expected);
    }
}

/// Logs and saved answers depend on these hashes, so a change needs a new format version.
#[test]
fn hashes_match_the_vectors() {
    let (scan, network) = (build_scan(7), vfq_core::ids::NetworkId(Hash([1; 32])));
    let (digest, owner_root) = (scan.compute_digest(), Hash([2; 32]));
    assert_eq!(hash_encoded_scan(&encode(&scan)), digest);
    let scans = vec![(encode(&scan).into(), [1, 2, 9].map(OwnerId).into_iter().collect())];
    let request = RoundRequest {
        analyst: MemberId(3),
        nonce: Nonce([4; 32]),
        issued_at_ms: 5,
        scans,
        subscription: Default::default(),
        is_exclusive: false,
    };
    let requests = vec![request.compute_digest(network)];
    let manifest =
        Round { requests, lanes: [build_lane([7, 8, 9]), build_lane([6])] }.to_manifest();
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
        assignment: manifest.build_assignment(Lane::Fast, &[0, 1]).compute_digest(),
        tree_root: tree.unwrap().root(),
    };
    let expected = [
        "4cc2c71b46d6b0602d74ee34b45f1d9d23854577622841dc38b862ca86a9f953",
        "7028cc765e74d559cfd12fec2dcce00e78d632f1de74e2a1d9675a17851d0962",
    ];
    let actual = [manifest.compute_digest(), root.compute_digest(network)];
    assert_eq!(actual.map(|hash| hash.to_string()), expected);
}
