//! The properties of trees on which the fraud proofs of format version 1 rest.

use std::sync::Arc;

use rand::Rng;
use vfq_core::aggregate::Aggregate;
use vfq_core::scan::Scan;
use vfq_core::view::View;
use vfq_tree::ViewMap;
use vfq_verify::bounds::is_valid_subset;
use vfq_verify::fraud::verify_scan;
use vfq_verify::fraud::version1::{AttributeRange, derive_scans};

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
