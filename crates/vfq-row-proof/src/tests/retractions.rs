//! Honest owners with pending retractions, against a direct evaluation of the live rows.

use rand::Rng;
use rand::seq::SliceRandom;
use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, build_base_schema};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;

use super::owner::*;
use super::random::{Sampler, build_wide_schema};
use crate::scan_proof::ScanProof;
use crate::*;

/// Sums, groupings, several scans and attributes of several column groups, with many equal rows.
#[test]
fn proves_random_scans_of_the_live_rows() {
    for seed in 0..24 {
        let schema = if seed % 3 == 0 { build_base_schema() } else { build_wide_schema() };
        let mut sampler = Sampler::new(seed, schema);
        let row_count = if seed % 8 == 0 { 17_000 } else { sampler.rng.random_range(3..900) };
        let distinct_rows = sampler.sample_rows(row_count / 2);
        let indexes = (0..row_count).map(|_| sampler.rng.random_range(0..row_count / 2));
        let rows = select_rows(&distinct_rows, Vec::from_iter(indexes));
        let first_count = row_count - sampler.rng.random_range(1..row_count.min(300));
        let mut owner = Owner::load(&sampler.schema, &rows.slice(0..first_count));
        owner = owner.append_rows(&rows, row_count as u64).0;
        let mut live = Vec::from_iter(0..row_count);
        live.shuffle(&mut sampler.rng);
        for _ in 0..2 {
            let retracted_count = sampler.rng.random_range(1..=row_count / 2);
            owner = owner.retract_rows(&select_rows(&rows, live.drain(..retracted_count)));
            let scans = Vec::from_iter((0..1 + seed % 4).map(|_| sampler.sample_scan()));
            owner.assert_proves(&select_rows(&rows, live.iter().copied()), &scans);
        }
    }
}

#[test]
fn proves_that_no_row_is_left() {
    let rows = build_rows(AGE, [1, 1, 2]);
    let scan = RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    };
    load_base_rows(&rows).retract_rows(&rows).assert_proves(&Default::default(), &[scan]);
}

/// The retraction's segment lists fewer column groups than the row's.
#[test]
fn matches_rows_of_segments_with_different_column_groups() {
    let mut sampler = Sampler::new(1, build_wide_schema());
    let wide_rows = sampler.sample_rows(40);
    let mut narrow_rows = wide_rows.clone();
    narrow_rows.columns.retain(|attribute, _| attribute.0 < 9);
    let mut owner = Owner::load(&sampler.schema, &narrow_rows);
    owner.segments.push(owner.encode_range(&wide_rows, 0..40));
    let mut owner = owner.retract_rows(&narrow_rows.slice(0..20));

    owner = owner.retract_rows(&wide_rows.slice(0..5)).retract_rows(&narrow_rows.slice(20..40));
    for _ in 0..6 {
        owner.assert_proves(&wide_rows.slice(5..40), &[sampler.sample_scan()]);
    }
}

#[test]
fn omits_chunks_of_both_lists_and_has_marks_only_with_an_opened_retraction() {
    let (rows, codes) = (build_sorted_rows(), (0..64).map(|index| format!("B{index:02}")));
    let codes = Vec::from_iter(codes);
    let retracted =
        build_rows(DIAGNOSIS_CODE, codes.iter().map(String::as_str).cycle().take(16_384));
    let mut owner = load_base_rows(&rows);
    owner.segments.push(owner.encode_range(&retracted, 0..16_384));
    owner = owner
        .retract_rows(&retracted.slice(0..9_000))
        .retract_rows(&retracted.slice(9_000..16_384));
    let count_marks = |owner: &Owner, code| {
        let proved = owner.assert_proves(&rows, &count_value(DIAGNOSIS_CODE, code));
        ScanProof::decode(&proved.proof).unwrap().marks.len()
    };
    assert_eq!(count_marks(&owner, "A07"), 1 + 36 + 29);

    let plan = owner.get_layouts().plan_merge(4_096).unwrap();
    assert_eq!((plan.list, plan.replaced.clone()), (ListKind::Retractions, 0..2));
    let (merged, parts) = owner.prove_rewrite(&plan, &[owner.encode_retractions(&retracted)]);
    let proof = owner.encode_transition(Some(&Change::Rewrite(parts[0].clone())), Lists::default());
    assert_eq!(owner.verify_transition(&merged.get_state(), &proof), Ok(()));
    assert_eq!([count_marks(&merged, "A07"), count_marks(&merged, "B07")], [0, 2]);
}

/// Rows and their retractions are in different parts, and in different batches of the prover.
#[test]
fn matches_rows_across_parts() {
    let mut sampler = Sampler::new(2, build_base_schema());
    let rows = build_rows(AGE, (0..1_100_000).map(|index| index % 111));
    let owner = load_base_rows(&rows).retract_rows(&rows.slice(1_090_000..1_100_000));
    let filter = Predicate::In(AGE, sampler.sample_set(AGE));
    let scans = [
        count_value(AGE, 110)[0].clone(),
        RowScan { filter, groups: Vec::new(), measures: vec![AGE], patients: None },
    ];
    let proved = owner.assert_proves(&rows.slice(0..1_090_000), &scans);
    assert!(ScanProof::decode(&proved.proof).unwrap().arguments.len() > 1);
}

#[test]
fn commitments_to_marks_differ_between_proofs_and_chunks() {
    let rows = build_rows(AGE, [1; 600]);
    let owner = load_base_rows(&rows).retract_rows(&rows.slice(0..1));
    let proofs = [(); 2].map(|()| owner.prove_scans(&count_value(AGE, 1)).unwrap().proof);
    let marks = proofs.iter().flat_map(|proof| ScanProof::decode(proof).unwrap().marks);
    assert_eq!(marks.collect::<std::collections::BTreeSet<_>>().len(), 8);
}

#[test]
fn refuses_to_prove_a_scan_that_selects_an_unmatched_retraction() {
    let rows = build_rows(AGE, [1, 1, 2, 2]);
    let owner = load_base_rows(&rows).retract_rows(&build_rows(AGE, [3]));
    assert!(matches!(
        owner.prove_scans(&count_value(AGE, 3)),
        Err(ProveError::UnmatchedRetraction)
    ));
    owner.assert_proves(&rows, &count_value(AGE, 1));
}
