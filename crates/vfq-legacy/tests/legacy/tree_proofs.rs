//! Altered tree proofs of the fixtures.

use vfq_core::ids::ViewId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::scan::{Grouping, Scan};
use vfq_legacy::answer::{FORMAT_V1, SavedPlan};
use vfq_legacy::verify_tree_proof;
use vfq_verify::VerifiedState;

use crate::signed_answers::Fixture;
use crate::unsigned_answers::read_fixture;
use crate::{assert_rejected, read_trust, verify_file};

#[test]
fn rejects_every_altered_bit_and_length_of_a_proof_and_any_other_scan_or_root() {
    let Fixture { saved, trust, .. } = Fixture::read("network-abfe360/cluster", "standing");
    let state = VerifiedState::advance(&trust, None, &saved.state).unwrap();
    let SavedPlan::Views(views) = &saved.statements[0].1 else { panic!("it reads views") };
    let view = &state.catalog().get_view(views[0]).unwrap().view;
    let groups = vec![Grouping { dimension: 0, level: Level::Exact }];
    let scan = Scan { view: view.id, filter: Predicate::TRUE, groups };
    for (owner, proof) in &saved.view_scans[0].proofs {
        let mut root = state.get_owner(*owner).unwrap().current_root().unwrap().clone();
        let is_accepted = |proof: &[u8]| verify_tree_proof(view, &scan, &root, proof).is_ok();
        let cells = verify_tree_proof(view, &scan, &root, proof).unwrap();
        assert_eq!(cells.values().map(|cell| cell.count).sum::<u64>(), root.row_count);
        assert!(!is_accepted(&[&proof[..], &[0]].concat()));
        for bit_index in 0..8 * proof.len() {
            let mut altered = proof.to_vec();
            altered[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!is_accepted(&altered) && !is_accepted(&proof[..bit_index / 8]), "{bit_index}");
        }

        let other_scan = Scan { view: ViewId(view.id.0 + 1), ..scan.clone() };
        assert!(verify_tree_proof(view, &other_scan, &root, proof).is_err());
        root.row_count += 1;
        assert!(verify_tree_proof(view, &scan, &root, proof).is_err());
        (root.row_count, root.legacy_views) = (root.row_count - 1, None);
        assert_rejected(verify_tree_proof(view, &scan, &root, proof), "does not match");
    }
}

/// These trees have text keys, filters and inner nodes.
#[test]
fn rejects_altered_proofs_of_codes() {
    let trust = read_trust("answers-v1/trust.toml");
    for saved in ["cross-check.vfq", "prefix-bound.vfq"].map(read_fixture) {
        for (scan_index, scan) in saved.scans.iter().enumerate() {
            let proof = &scan.proofs[0].1;
            for index in (0..proof.len()).step_by(proof.len().div_ceil(60)) {
                let (mut saved, mut altered) = (saved.clone(), proof.to_vec());
                altered[index] ^= 1 << (index % 8);
                saved.scans[scan_index].proofs[0].1 = altered.into();
                assert_rejected(verify_file(&FORMAT_V1.encode(&saved), &trust), "is rejected");
            }
        }
    }
}
