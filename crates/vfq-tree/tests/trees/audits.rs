//! The properties of trees on which audits rest.

use std::sync::Arc;

use rand::Rng;
use vfq_core::aggregate::Aggregate;
use vfq_core::bounds::is_valid_subset;
use vfq_core::entry::MAX_WRITE_BYTES;
use vfq_core::predicate::Predicate;
use vfq_core::scan::Scan;
use vfq_core::state::MAX_CHALLENGE_KEYS;
use vfq_core::view::View;
use vfq_tree::{PartialTree, PartialTreeError, ViewMap};
use vfq_verify::fraud::{AttributeRange, derive_scans, verify_scan};

use crate::generator::Generator;
use crate::support::{build_root, build_tree};

fn prove_scan(map: &ViewMap, scan: &Scan) -> Vec<u8> {
    let mut proof = Vec::new();
    map.prove(scan, &mut proof).unwrap();
    proof
}

fn verify_total(map: &ViewMap, row_count: u64, view: &Arc<View>, scan: &Scan) -> Aggregate {
    let verifier =
        verify_scan(view, scan, &build_root(row_count, map.slot_hashes()), &prove_scan(map, scan));
    verifier
        .unwrap()
        .finish()
        .into_values()
        .next()
        .unwrap_or(Aggregate::zero(view.measure_ranges.len()))
}

#[test]
fn challenges_open_whole_tree_which_then_proves_like_its_owner() {
    for seed in 0..150 {
        let mut generator = Generator::new(seed);
        let view = generator.generate_view(0);
        let map = ViewMap::from_iter([build_tree(&view, &[generator.generate_rows(2_000)])]);
        let all_cells = Scan::select_cells(&view, Predicate::TRUE);
        let mut tree = PartialTree::new(view.clone());
        let mut gaps = tree.list_gaps(&all_cells).unwrap();
        while !gaps.is_empty() {
            assert_eq!(tree.prove(&all_cells), Err(PartialTreeError::NotOpened), "seed {seed}");
            let keys: Vec<_> =
                gaps.iter().take(MAX_CHALLENGE_KEYS).map(|gap| gap.first_key.clone()).collect();
            let challenge = Scan::select_keys(&view, &keys);
            let answer = prove_scan(&map, &challenge);
            assert!(answer.len() < MAX_WRITE_BYTES / 4, "seed {seed}");
            tree.add_proof(&challenge, 2_000, &answer).unwrap();
            let previous_gaps = std::mem::replace(&mut gaps, tree.list_gaps(&all_cells).unwrap());
            assert_ne!(gaps, previous_gaps, "seed {seed}");
        }

        let mut cells = std::collections::BTreeMap::new();
        tree.visit_cells(&all_cells, |key, total| {
            assert_eq!(cells.insert(key.to_vec(), total.clone()), None)
        })
        .unwrap();
        let root = build_root(2_000, map.slot_hashes());
        let expected =
            verify_scan(&view, &all_cells, &root, &prove_scan(&map, &all_cells)).unwrap().finish();
        assert!(
            expected.into_iter().map(|(key, total)| (key.values, total)).eq(cells),
            "seed {seed}"
        );
        for _ in 0..10 {
            let scan = generator.generate_scan(&view);
            assert_eq!(tree.prove(&scan), Ok(prove_scan(&map, &scan)), "seed {seed}");
        }
    }
}

#[test]
fn no_region_or_pair_of_views_contradicts_honest_owner() {
    let mut nonempty_count = 0;
    for seed in 0..100 {
        let mut generator = Generator::new(seed);
        let views: Vec<_> = (0..8).map(|id| generator.generate_view(id)).collect();
        let rows = [generator.generate_rows(300)];
        let first = ViewMap::from_iter(views.iter().map(|view| build_tree(view, &rows)));
        let second = first.append_rows(&generator.generate_rows(3));
        for (subset, superset) in
            views.iter().flat_map(|subset| views.iter().map(move |superset| (subset, superset)))
        {
            let mut region = Vec::new();
            for dimension in
                subset.definition.dimensions.iter().take(generator.rng.random_range(0..3))
            {
                let mut ends = [(); 2].map(|()| {
                    rows[0].get_value(dimension.attribute, generator.rng.random_range(0..300))
                });
                ends.sort();
                let [start, end] = ends;
                region.push(AttributeRange {
                    attribute: dimension.attribute,
                    start,
                    end: Some(end),
                });
            }
            let [subset_scan, superset_scan] = derive_scans(&region, subset, superset);
            let subset_total = verify_total(&first, 300, subset, &subset_scan);
            nonempty_count += usize::from(subset_total.count > 0);
            for (map, row_count) in [(&first, 300), (&second, 303)] {
                let superset_total = verify_total(map, row_count, superset, &superset_scan);
                assert!(
                    is_valid_subset(&subset_total, subset, &superset_total, superset),
                    "seed {seed}"
                );
            }
        }
    }
    assert!(nonempty_count > 2_000, "only {nonempty_count} subsets have rows");
}
