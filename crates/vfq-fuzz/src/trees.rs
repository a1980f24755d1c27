//! Scans, proofs, tree snapshots and fraud proofs.

use std::sync::LazyLock;

use vfq_core::encoding::{decode, encode};
use vfq_core::predicate::Predicate;
use vfq_core::root::OwnerRoot;
use vfq_core::scan::{GroupTotals, Scan};
use vfq_core::value_set::ValueSet;
use vfq_tree::{ViewBuilder, ViewMap, ViewTree};
use vfq_verify::fraud::version1::{FraudProof, Opening, derive_scans};
use vfq_verify::fraud::{LoggedRoot, verify_scan};

use crate::Target;
use crate::fixture::{FIXTURE, Fixture, OWNER, verify_state};

pub const SCAN: Target = Target {
    name: "scan",
    build_seeds: || SCANS.iter().map(encode).collect(),
    check_input: check_scan,
};
pub const PROOF: Target =
    Target { name: "proof", build_seeds: build_proofs, check_input: check_proof };
pub const TREE_SNAPSHOT: Target =
    Target { name: "tree_snapshot", build_seeds: build_snapshots, check_input: check_snapshot };
pub const FRAUD_PROOF: Target =
    Target { name: "fraud_proof", build_seeds: build_fraud_proofs, check_input: check_fraud_proof };

/// For each view, a scan of all cells and the total of its second half.
static SCANS: LazyLock<Vec<Scan>> = LazyLock::new(|| {
    let build_scans = |tree: &ViewTree| {
        let cells = Scan::select_cells(tree.view(), Predicate::And(Vec::new()));
        let keys = Vec::from_iter(
            verify_proof(&cells, &prove_scan(&FIXTURE.views, &cells), &FIXTURE.root)
                .unwrap()
                .into_keys(),
        );
        let range = ValueSet::range(keys[keys.len() / 2].values[0].clone(), None);
        [Scan { filter: Predicate::In(0, range), groups: Vec::new(), ..cells }, cells]
    };
    let trees = FIXTURE.views.iter().filter(|tree| !tree.view().definition.dimensions.is_empty());
    trees.filter(|tree| tree.row_count() > 0).flat_map(build_scans).collect()
});

pub fn prove_scan(views: &ViewMap, scan: &Scan) -> Vec<u8> {
    let mut proof = Vec::new();
    views.prove(scan, &mut proof).unwrap();
    proof
}

fn verify_proof(scan: &Scan, proof: &[u8], root: &OwnerRoot) -> Option<GroupTotals> {
    Some(verify_scan(FIXTURE.views.get(scan.view)?.view(), scan, root, proof).ok()?.finish())
}

/// Whatever an honest owner agrees to prove, its proof verifies.
fn check_scan(input: &[u8]) -> Option<()> {
    let (scan, mut proof) = (decode(input).ok()?, Vec::new());
    FIXTURE.views.prove(&scan, &mut proof).ok()?;
    verify_proof(&scan, &proof, &FIXTURE.root).expect("an honest proof verifies");
    Some(())
}

/// An input is the index of a scan, followed by a proof.
fn build_proofs() -> Vec<Vec<u8>> {
    (0..=u8::MAX)
        .zip(&*SCANS)
        .map(|(index, scan)| [vec![index], prove_scan(&FIXTURE.views, scan)].concat())
        .collect()
}

fn check_proof(input: &[u8]) -> Option<()> {
    let Fixture { views, root, .. } = &*FIXTURE;
    let (&index, proof) = input.split_first()?;
    let scan = SCANS.get(usize::from(index))?;
    let totals = verify_proof(scan, proof, root)?;
    assert_eq!(Some(totals), verify_proof(scan, &prove_scan(views, scan), root));
    Some(())
}

/// An input is the index of a scan, followed by a snapshot of its view.
fn build_snapshots() -> Vec<Vec<u8>> {
    let encode_view = |scan: &Scan| FIXTURE.views.get(scan.view).unwrap().encode_snapshot();
    (0..=u8::MAX)
        .zip(&*SCANS)
        .map(|(index, scan)| [vec![index], encode_view(scan)].concat())
        .collect()
}

/// A decoded snapshot is also committed as a dishonest builder would, so that the verifier gets
/// past its hash checks on an arbitrary tree.
fn check_snapshot(input: &[u8]) -> Option<()> {
    let (&index, snapshot) = input.split_first()?;
    let scan = SCANS.get(usize::from(index))?;
    let view = FIXTURE.views.get(scan.view)?.view();
    let tree = ViewTree::decode_snapshot(view.clone(), snapshot).ok()?;
    let copy = ViewTree::decode_snapshot(view.clone(), &tree.encode_snapshot()).unwrap();
    assert_eq!(copy.hash(), tree.hash());

    let views = ViewMap::from_iter([copy]);
    let root = OwnerRoot {
        legacy_views: Some(Box::new(vfq_core::root::LegacyViews {
            view_count: u32::MAX,
            slots: views.slot_hashes(),
        })),
        ..FIXTURE.root.clone()
    };
    let totals = verify_proof(scan, &prove_scan(&views, scan), &root)?;
    assert!(totals.values().map(|total| total.count).sum::<u64>() <= root.row_count);
    Some(())
}

/// Publishes a second version in which one view repeats a single row, and opens that view against
/// each other view.
fn build_fraud_proofs() -> Vec<Vec<u8>> {
    let Fixture { rows, root, trust, .. } = &*FIXTURE;
    let (mut registry, mut views) = (FIXTURE.registry.clone(), FIXTURE.views.clone());
    let is_unfiltered_sum = |tree: &&ViewTree| {
        tree.row_count() == root.row_count && !tree.view().definition.measures.is_empty()
    };
    let false_view = FIXTURE.views.iter().find(is_unfiltered_sum).unwrap().view();
    let mut builder = ViewBuilder::new(false_view.clone());
    (0..root.row_count).for_each(|_| builder.add_rows(&rows.slice(0..1)));
    views.insert(builder.finish());
    registry.publish_root(OWNER, root.row_count, views.slot_hashes()).unwrap();

    let logged_root = LoggedRoot::from_state(&verify_state(&registry), OWNER).unwrap();
    let open_scan = |scan: Scan| Opening {
        root: logged_root.clone(),
        view: scan.view,
        proof: prove_scan(&views, &scan),
    };
    let proofs = views.iter().map(|tree| {
        let [subset, superset] = derive_scans(&[], tree.view(), false_view).map(open_scan);
        FraudProof { region: Vec::new(), subset, superset }
    });
    proofs
        .filter(|proof| proof.verify(trust, FIXTURE.state.catalog()).is_ok())
        .map(|proof| encode(&proof))
        .collect()
}

fn check_fraud_proof(input: &[u8]) -> Option<()> {
    let proof: FraudProof = decode(input).ok()?;
    let fraud = proof.verify(&FIXTURE.trust, FIXTURE.state.catalog()).ok()?;
    assert_eq!(
        (fraud.owner(), proof.superset.root.signed.body.version),
        (OWNER, FIXTURE.root.version + 1)
    );
    Some(())
}
