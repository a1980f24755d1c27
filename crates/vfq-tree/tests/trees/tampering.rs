//! Proofs of honest trees that were changed in transit, or presented for something else.

use std::sync::Arc;

use rand::Rng;
use vfq_core::scan::{GroupTotals, Scan};
use vfq_core::view::View;
use vfq_tree::ViewTree;
use vfq_verify::proof::{ProofInput, ScanVerifier};

use crate::generator::Generator;
use crate::support::{TestOwner, scan_rows, verify_proof};

/// An owner with several views, and a valid proof for the first.
struct Case {
    generator: Generator,
    views: Vec<Arc<View>>,
    owner: TestOwner,
    scan: Scan,
    proof: Vec<u8>,
}

impl Case {
    fn new(seed: u64) -> Self {
        let mut generator = Generator::new(seed);
        let views: Vec<_> = [2, 0, 1, 3].map(|id| generator.generate_view(id)).into();
        let owner = TestOwner::new(&views, generator.generate_rows(120));
        let scan = generator.generate_scan(&views[0]);
        let case = Self { proof: owner.prove_scan(&scan), generator, views, owner, scan };
        assert!(case.accepts_proof(&case.proof), "seed {seed}");
        case
    }

    fn accepts_proof(&self, proof: &[u8]) -> bool {
        verify_proof(&self.views[0], &self.scan, &self.owner.root, proof).is_ok()
    }

    /// Returns `bytes` with a random range replaced by different random bytes.
    fn corrupt_bytes(&mut self, bytes: &[u8]) -> Vec<u8> {
        let rng = &mut self.generator.rng;
        let start = rng.random_range(0..bytes.len());
        let end = bytes.len().min(start + rng.random_range(1..20));
        let mut inserted =
            vec![[0, 0xff, rng.random()][rng.random_range(0..3)]; rng.random_range(1..20)];
        inserted[0] = bytes[start] ^ rng.random_range(1..=255);
        [&bytes[..start], &inserted, &bytes[end..]].concat()
    }
}

#[test]
fn rejects_every_flipped_bit_truncation_and_extension() {
    for case in (0..).map(Case::new).filter(|case| case.proof.len() < 1_000).take(60) {
        for bit_index in 0..8 * case.proof.len() {
            let mut altered = case.proof.clone();
            altered[bit_index / 8] ^= 1 << (bit_index % 8);
            assert!(!case.accepts_proof(&altered), "bit {bit_index} of {:?}", case.scan);
        }
        for length in 0..case.proof.len() {
            assert!(!case.accepts_proof(&case.proof[..length]), "length {length}");
        }
        for suffix in [&[0][..], &[0; 32], &case.proof] {
            assert!(!case.accepts_proof(&[&case.proof, suffix].concat()));
        }
    }
}

#[test]
fn rejects_proof_of_another_owner_version_or_view() {
    for mut case in (0..100).map(Case::new) {
        let other_owner = TestOwner::new(&case.views, case.generator.generate_rows(120));
        let mut next_version = case.owner.clone();
        next_version.append_rows(case.generator.generate_rows(1));
        let slot = usize::from(case.views[0].slot);
        for other in [other_owner, next_version] {
            let has_same_slot = other.root.view_slots()[slot] == case.owner.root.view_slots()[slot];
            assert_eq!(case.accepts_proof(&other.prove_scan(&case.scan)), has_same_slot);
        }
        for view in &case.views[1..] {
            let proof = case.owner.prove_scan(&case.generator.generate_scan(view));
            assert!(!case.accepts_proof(&proof));
        }
    }
}

#[test]
fn proof_of_another_scan_is_rejected_unless_it_is_the_same_proof() {
    let mut rejected_count = 0;
    for mut case in (0..300).map(Case::new) {
        let proof = case.owner.prove_scan(&case.generator.generate_scan(&case.views[0]));
        assert_eq!(case.accepts_proof(&proof), proof == case.proof);
        rejected_count += usize::from(proof != case.proof);
    }
    assert!(rejected_count > 100, "only {rejected_count} proofs differed");
}

#[test]
fn invalid_proofs_do_not_affect_the_rest_of_their_batch() {
    for mut case in (0..40).map(Case::new) {
        let valid = case.proof.clone();
        let proofs: Vec<_> = (0..300)
            .map(|_| {
                if case.generator.rng.random_bool(0.2) {
                    valid.clone()
                } else {
                    case.corrupt_bytes(&valid)
                }
            })
            .collect();
        let root = &case.owner.root;
        let inputs: Vec<_> = (0..)
            .zip(&proofs)
            .map(|(index, proof)| ProofInput { root, partition: index / 3, proof })
            .collect();

        let mut verifier = ScanVerifier::new(&case.views[0], &case.scan).unwrap();
        let mut expected = GroupTotals::new();
        for (input, result) in inputs.iter().zip(verifier.verify_batch(&inputs)) {
            assert_eq!(result.is_ok(), input.proof == valid);
            if result.is_ok() {
                scan_rows(
                    &case.views[0],
                    &case.scan,
                    &case.owner.batches,
                    input.partition,
                    &mut expected,
                );
            }
        }
        assert!(verifier.finish() == expected, "{:?}", case.scan);
    }
}

#[test]
fn corrupt_snapshot_never_decodes_to_other_cells_under_the_same_hash() {
    for mut case in (0..40).map(Case::new) {
        let tree = case.owner.views.get(case.scan.view).unwrap().clone();
        for _ in 0..200 {
            let snapshot = case.corrupt_bytes(&tree.encode_snapshot());
            if let Ok(decoded) = ViewTree::decode_snapshot(tree.view().clone(), &snapshot) {
                assert!(decoded.hash_cells() == tree.hash_cells() || decoded.hash() != tree.hash());
            }
        }
    }
}
