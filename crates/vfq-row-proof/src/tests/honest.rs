//! Honest owners prove the cells that `RowScan::add_rows` defines, and every transition.

use rand::Rng;
use vfq_core::base_schema::{DIAGNOSIS_CODE, DRUG_CODE, build_base_schema};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;

use super::owner::Owner;
use super::random::{Sampler, build_wide_schema};
use crate::*;

#[test]
fn proves_random_scans_of_every_type() {
    for (seed, row_count) in (0..48).zip([0, 1, 2, 255, 256, 257, 700, 1_500].into_iter().cycle()) {
        println!("seed {seed}");
        let mut sampler = Sampler::new(seed, build_wide_schema());
        let rows = sampler.sample_rows(row_count);
        let owner =
            Owner::load(&sampler.schema, &rows.slice(0..row_count * (seed as usize % 3) / 3));
        let owner = owner.append_rows(&rows, row_count as u64).0;
        let scans: Vec<_> = (0..seed % 5).map(|_| sampler.sample_scan()).collect();
        owner.assert_proves(&rows, &scans);
    }
}

#[test]
fn proves_code_filters_on_sorted_segments() {
    for seed in 0..4 {
        let mut sampler = Sampler::new(seed, build_base_schema());
        let rows = sampler.sample_rows(30_000);
        let owner = Owner::load(&sampler.schema, &rows);
        for attribute in [DIAGNOSIS_CODE, DRUG_CODE].repeat(3) {
            let scan = sampler.sample_scan();
            let filter = Predicate::In(attribute, sampler.sample_set(attribute));
            owner.assert_proves(&rows, &[RowScan { filter, ..scan }]);
        }
    }
}

#[test]
fn proves_every_transition_of_a_growing_owner() {
    let mut sampler = Sampler::new(1, build_wide_schema()[..10].to_vec());
    let rows = sampler.sample_rows(150_000);
    let (mut owner, mut merge_count) = (Owner::load(&sampler.schema, &rows.slice(0..0)), 0);
    for step in 0.. {
        let layout = owner.get_layout();
        let added_count = match step {
            60 => 20_000,
            0..60 => sampler.rng.random_range(0..20),
            _ => sampler.rng.random_range(0..5_000),
        };
        if layout.row_count() + added_count > rows.row_count as u64 {
            break;
        }
        let (next, proof) = owner.append_rows(&rows, layout.row_count() + added_count);
        assert_eq!(owner.verify_transition(&next.get_context(), &proof), Ok(()), "step {step}");
        let is_merge = !next.segments.starts_with(&owner.segments);
        assert!(is_merge || proof.len() < 50);
        (owner, merge_count) = (next, merge_count + usize::from(is_merge));
    }
    assert!(merge_count > 8 && owner.segments.len() < 16, "{merge_count} merges");
    let rows = rows.slice(0..owner.get_context().row_count as usize);
    owner.assert_proves(&rows, &[sampler.sample_scan(), sampler.sample_scan()]);
}

#[test]
fn portable_backend_seals_the_same_bytes_and_proves() {
    let mut sampler = Sampler::new(2, build_wide_schema());
    let rows = sampler.sample_rows(600);
    let expected = Owner::load(&sampler.schema, &rows);
    run_without_simd(|| {
        let owner = Owner::load(&sampler.schema, &rows);
        assert!(owner.segments == expected.segments);
        owner.assert_proves(&rows, &[(); 4].map(|()| sampler.sample_scan()));
    });
}
