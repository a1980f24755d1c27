//! Honest trees give the same results as a row scan.

use rand::Rng;
use vfq_core::ids::ViewId;
use vfq_core::scan::GroupTotals;
use vfq_tree::{ProveError, ViewBuilder, ViewMap, ViewTree};
use vfq_verify::proof::{ProofInput, ScanVerifier};

use crate::generator::Generator;
use crate::support::{TestOwner, build_tree, scan_rows};

#[test]
fn verified_totals_equal_a_row_scan() {
    let mut group_count = 0;
    for seed in 0..40 {
        let mut generator = Generator::new(seed);
        let views: Vec<_> = (0..8).map(|id| generator.generate_view(id * 37)).collect();
        let owners = [0, 1, 200, 2_000].map(|row_count| {
            let mut owner = TestOwner::new(&views, generator.generate_rows(row_count));
            for _ in 0..generator.rng.random_range(0..6) {
                let row_count = generator.choose(&[0, 1, 10, 100, 400]);
                owner.append_rows(generator.generate_rows(row_count));
            }
            owner
        });
        for view in views.iter().cycle().take(64) {
            let scan = generator.generate_scan(view);
            let proofs = owners.each_ref().map(|owner| owner.prove_scan(&scan));
            let (mut inputs, mut expected) = (Vec::new(), GroupTotals::new());
            for (owner, proof) in owners.iter().zip(&proofs) {
                let partition = generator.choose(&[0, u32::MAX]);
                inputs.push(ProofInput { root: &owner.root, partition, proof });
                scan_rows(view, &scan, &owner.batches, partition, &mut expected);
            }
            let mut verifier = ScanVerifier::new(view, &scan).unwrap();
            assert_eq!(verifier.verify_batch(&inputs), vec![Ok(()); 4], "seed {seed}, {scan:?}");
            assert!(verifier.finish() == expected, "seed {seed}, {:?}, {scan:?}", view.definition);
            group_count += expected.len();
        }
    }
    assert!(group_count > 100_000, "the scans selected only {group_count} groups");
}

#[test]
fn hash_does_not_depend_on_batching_or_row_order() {
    let mut generator = Generator::new(1);
    let (old_rows, rows) = (generator.generate_rows(3_000), generator.generate_rows(1_500));
    let pieces: Vec<_> =
        (0..100).rev().map(|index| rows.slice(index * 15..index * 15 + 15)).collect();
    for id in 0..60 {
        let view = generator.generate_view(id);
        assert_eq!(
            build_tree(&view, &pieces).hash(),
            build_tree(&view, std::slice::from_ref(&rows)).hash()
        );

        let old = build_tree(&view, std::slice::from_ref(&old_rows));
        let mut builder = ViewBuilder::new(view);
        pieces.iter().for_each(|piece| builder.add_rows(piece));
        assert_eq!(old.merge(builder).hash(), old.append_rows(&rows).hash());
    }
}

#[test]
fn appends_give_the_cells_of_one_build_and_survive_snapshots() {
    let mut generator = Generator::new(2);
    let batches: Vec<_> = (1..40).map(|size| generator.generate_rows(size * 3)).collect();
    for id in 0..60 {
        let view = generator.generate_view(id);
        let (mut grown, mut restored) = (build_tree(&view, &[]), build_tree(&view, &[]));
        for rows in &batches {
            let next = grown.append_rows(rows);
            assert_eq!(
                next.hash_cells() == grown.hash_cells(),
                next.row_count() == grown.row_count()
            );
            grown = next;
            let snapshot = restored.encode_snapshot();
            restored =
                ViewTree::decode_snapshot(view.clone(), &snapshot).unwrap().append_rows(rows);
        }
        assert_eq!(
            grown.hash_cells(),
            build_tree(&view, &batches).hash_cells(),
            "{:?}",
            view.definition
        );
        assert_eq!(restored.hash(), grown.hash());
    }
}

#[test]
fn slot_hashes_depend_only_on_the_set_of_trees() {
    let mut generator = Generator::new(3);
    let rows = [generator.generate_rows(10)];
    let trees: Vec<_> = (0..20).map(|id| build_tree(&generator.generate_view(id), &rows)).collect();
    let mut map = ViewMap::default();
    for tree in trees.iter().rev() {
        map.insert(build_tree(tree.view(), &[]));
        map.insert(tree.clone());
    }
    assert_eq!(map.slot_hashes(), ViewMap::from_iter(trees.clone()).slot_hashes());
    let smaller_map = ViewMap::from_iter(trees[1..].to_vec());
    assert_ne!(smaller_map.slot_hashes(), map.slot_hashes());

    let scan = generator.generate_scan(trees[0].view());
    assert_eq!(smaller_map.prove(&scan, &mut Vec::new()), Err(ProveError::UnknownView(ViewId(0))));
}
