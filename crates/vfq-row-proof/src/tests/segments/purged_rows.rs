//! What the bounds of sorted segments show about a purged row.

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE};
use vfq_core::root::MAX_SEGMENT_COUNT;
use vfq_core::value::Value;
use vfq_rows::RowBatch;

use crate::chunk_tree::Bounds;
use crate::generators::CHUNK_ROW_COUNT;
use crate::scan_plan::ScanPlan;
use crate::scan_proof::ScanProof;
use crate::tests::owner::*;
use crate::tests::random::{Sampler, build_wide_schema};
use crate::*;

const ROW_COUNT: usize = 20_000;

/// Returns rows with distinct, ascending prefixes, so that every shift of a bound is visible.
fn build_distinct_rows() -> RowBatch {
    let get_code = |index: usize| {
        let digits = [1_296, 36, 1].map(|unit| char::from_digit((index / unit % 36) as u32, 36));
        Value::from(String::from_iter(digits.into_iter().flatten()).to_uppercase().as_str())
    };
    build_rows(DIAGNOSIS_CODE, (0..ROW_COUNT).map(get_code))
}

/// Returns the bounds that an analyst reads from a proof.
fn list_bounds(owner: &Owner) -> Vec<Bounds> {
    let scans = count_value(AGE, Value::Null);
    let proof = owner.prove_scans(&scans).unwrap().proof;
    let plan = ScanPlan::new(&owner.schema, &scans, None).unwrap();
    let (_, headers) = ScanProof::decode(&proof).unwrap().open_trees(&plan).unwrap();
    headers.iter().map(|header| header.bounds).collect()
}

/// Returns the owner whose only segment has all `rows` but the one at `purged_index`, and those rows.
fn encode_without_row(owner: &Owner, rows: &RowBatch, purged_index: usize) -> (Owner, RowBatch) {
    let live = select_rows(rows, (0..rows.row_count).filter(|&index| index != purged_index));
    let end = rows.row_count - usize::from(purged_index + 1 == rows.row_count);
    let location = SegmentLocation { row_count: live.row_count as u64, ..(0..end as u64).into() };
    let source = BatchedRows(&live, 5_000);
    let key = Owner::derive_key().select_purged_count(1);
    let segment = encode_segment(&key, &owner.schema, &source, location).unwrap();
    (Owner { segments: vec![segment], ..owner.clone() }, live)
}

/// Returns the first chunk whose bounds differ after the row at `purged_index` is purged.
fn find_first_shifted_chunk(rows: &RowBatch, purged_index: usize) -> Option<usize> {
    let owner = load_base_rows(rows);
    let [old, new] = [&owner, &encode_without_row(&owner, rows, purged_index).0].map(list_bounds);
    old.iter().zip(&new).position(|(old, new)| old != new)
}

/// Moving boundaries does not suffice, because a later rewrite can restore them.
#[test]
fn rewrites_can_sort_the_rows_of_a_compacted_segment_again() {
    let apply_plan = |plan: RewritePlan| {
        let create_summary = |row_count| SegmentSummary {
            row_count,
            column_groups: vec![0],
            digest: vfq_core::hash::Hash::ZERO,
        };
        let segments = plan.row_counts.into_iter().map(create_summary).collect();
        Lists { rows: Layout { segments }, ..Lists::default() }
    };
    let create_layouts = |row_count| {
        apply_plan(RewritePlan { row_counts: vec![row_count], ..plan_rewrite(0..0, 0) })
    };
    let compacted = apply_plan(create_layouts(20_000).plan_compaction(1, &[1]));
    assert_eq!(compacted.plan_merge(MAX_SEGMENT_COUNT).unwrap().row_counts, [19_999]);
    let compacted = apply_plan(create_layouts(3_000_000).plan_compaction(1, &[1]));
    assert_eq!(compacted.plan_compaction(1, &[1, 1]).row_counts, [2_999_997]);
}

#[test]
fn shifted_bounds_do_not_locate_a_purged_row() {
    let rows = build_distinct_rows();
    for purged_index in [3_000, 9_000, 15_000, 19_000] {
        let chunk = find_first_shifted_chunk(&rows, purged_index);
        assert_ne!(chunk, Some(purged_index / CHUNK_ROW_COUNT));
    }
}

/// The row leaves no gap in the segment's range.
#[test]
fn shifted_bounds_do_not_locate_a_purged_row_at_the_end_of_a_segment() {
    let indexes = (0..ROW_COUNT).filter(|&index| index != 9_000).chain([9_000]);
    let rows = select_rows(&build_distinct_rows(), indexes);
    assert_ne!(find_first_shifted_chunk(&rows, ROW_COUNT - 1), Some(9_000 / CHUNK_ROW_COUNT),);
}

/// An owner encodes a lost segment again, so no release may choose other decoy rows.
#[test]
fn segment_with_decoy_rows_matches_the_test_vector() {
    let (owner, _) =
        encode_without_row(&load_base_rows(&RowBatch::default()), &build_distinct_rows(), 7);
    assert_eq!(
        owner.segments[0].summary.digest.to_string(),
        "2775e410ac7616b9f22b9fe0142823cdfaa0315225740252974ba927a777e7e7"
    );
}

/// The sizes leave 256, 511 and 287 rows out of the order.
#[test]
fn segment_with_a_purged_row_is_reproducible_and_proves_its_rows() {
    for (seed, row_count) in [(0, 16_385), (1, 16_640), (2, ROW_COUNT)] {
        let mut sampler = Sampler::new(seed, build_wide_schema());
        let rows = sampler.sample_rows(row_count);
        let owner = Owner::load(&sampler.schema, &rows);
        let (purged, live) = encode_without_row(&owner, &rows, 7);
        assert!(purged.segments == encode_without_row(&owner, &rows, 7).0.segments);
        purged.assert_proves(&live, &count_value(AGE, Value::Null));
        purged.assert_proves(&live, &[sampler.sample_scan(), sampler.sample_scan()]);

        let owner = owner.retract_rows(&rows.slice(7..8));
        let (next, mut parts) = owner.prove_rewrite(&plan_rewrite(0..1, 1), &purged.segments);
        let change = Change::Rewrite(parts.remove(0));
        let proof = owner.encode_transition(Some(&change), Lists::default());
        assert_eq!(owner.verify_transition(&next.get_state(), &proof), Ok(()));
    }
}
