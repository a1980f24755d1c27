//! Proofs that cost their author nothing, and would cost the verifier much time or memory.

use std::ops::Range;

use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::{DIAGNOSIS_CODE, build_base_schema};
use vfq_core::encoding::{decode, encode};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::MAX_SEGMENT_COUNT;
use vfq_core::row_scan::{Cells, Partition, RowGrouping, RowScan};

use super::owner::{count_value, load_base_rows};
use crate::chunk_tree::{Bounds, ItemContent, PrunedTree, TreeItem};
use crate::generators::{CHUNK_ROW_COUNT, ProofVersion};
use crate::scan_plan::ScanPlan;
use crate::scan_proof::{ScanProof, Statement};
use crate::*;

/// Returns a tree of identity commitments. Each chunk has almost the full range of `attribute`, an
/// index into the bounds, from one of `least_prefixes`.
fn build_overlapping_tree(
    chunk_count: u64,
    attribute: usize,
    least_prefixes: Range<u64>,
) -> PrunedTree {
    let get_bounds = |chunk: Option<u64>| {
        let (mut bounds, Range { start, end }) = (Bounds::ALL, least_prefixes.clone());
        bounds.0[attribute][0] = chunk.map_or(0, |chunk| start + chunk % (end - start));
        bounds
    };
    let create_item = |chunk| TreeItem {
        bounds_changes: get_bounds(Some(chunk)).list_changes(get_bounds(chunk.checked_sub(1))),
        content: ItemContent::Chunk([[0; 32]].into()),
    };
    PrunedTree {
        row_count: chunk_count * CHUNK_ROW_COUNT as u64,
        column_groups: vec![0],
        other_roots: Vec::new(),
        items: (0..chunk_count).map(create_item).collect(),
    }
}

fn build_proof(rows: Vec<PrunedTree>) -> ScanProof<'static> {
    let trees = Lists { rows, retractions: Vec::new() };
    ScanProof { version: ProofVersion::V2, trees, marks: Vec::new(), arguments: Vec::new() }
}

/// Returns a well-formed argument of zero bytes for the part at `index`.
fn build_zero_argument(statement: &Statement, index: usize) -> Vec<u8> {
    let zeros = vec![0; 1 << 20];
    let relation = statement.run_part(index, Some(&zeros), None).unwrap();
    let vector_count =
        relation.openings.len() + relation.coefficients.len().div_ceil(generators::PAGE_SIZE);
    // Two points for each later vector and for each of 5 halvings, and 81 scalars.
    let element_count = 2 * (vector_count - 1 + 5) + 81;
    vec![0; zeros.len() - relation.transcript.input.unwrap().len() + 32 * element_count]
}

/// Each part has 2^18 intervals in 21 kB. The last argument is malformed, which only a verifier
/// that reads all parts would report.
#[test]
fn stops_reading_costly_parts_after_an_invalid_one() {
    let build_tree = |index: u64| build_overlapping_tree(64, 0, 8 * index..8 * index + 8);
    let (schema, proof) = (build_base_schema(), build_proof((0..512).map(build_tree).collect()));
    let partition = Partition::Level(Level::Exact);
    let groups = vec![RowGrouping { attribute: DIAGNOSIS_CODE, partition }];
    let scans = [RowScan { filter: Predicate::TRUE, groups, measures: Vec::new(), patients: None }];
    let create_cell = |index| {
        let key = vec![format!("A00.{index:04}").as_str().into()];
        (key, Aggregate { count: 1, ..Aggregate::zero(0) })
    };
    let cells = [Cells::from_iter((0..4_000).map(create_cell))];
    let plan = ScanPlan::new(&schema, &scans, None).unwrap();
    let (layout, _) = proof.open_trees(&plan).unwrap();
    let context = RootContext {
        row_count: layout.row_count(),
        commitment: layout.compute_commitment(),
        ..load_base_rows(&Default::default()).get_context()
    };
    let statement = Statement::new(&context, plan, &cells, &proof).unwrap();
    assert_eq!(statement.parts.len(), 128);
    let argument = build_zero_argument(&statement, 0);
    let mut arguments = vec![argument.as_slice(); 127];
    arguments.push(&argument[1..]);
    let proof = encode(&ScanProof { arguments, ..proof });
    let claim = ScanClaim { context, scans: &scans, scan_roots: &[], cells: &cells, proof: &proof };
    assert_eq!(verify_scans(&schema, &claim), Err(VerifyError::InvalidArgument));
}

/// Returns 63 chunks of one column group, and one chunk of retractions with 512.
fn build_sparse_proof() -> ScanProof<'static> {
    let group_count = 512;
    let mut retractions = build_overlapping_tree(1, 0, 0..1);
    retractions.column_groups = (0..group_count as u32).collect();
    retractions.items[0].content = ItemContent::Chunk(vec![[0; 32]; group_count].into());
    let mut proof = build_proof(vec![build_overlapping_tree(63, 0, 0..1)]);
    (proof.trees.retractions, proof.marks) = (vec![retractions], vec![[0; 32]; 64]);
    proof
}

#[test]
#[should_panic(expected = "known issue: the verifier reads pages that the proof lacks")]
fn known_issue_size_of_a_proof_bounds_the_pages_that_a_verifier_reads() {
    let (schema, scans) = (build_base_schema(), count_value(DIAGNOSIS_CODE, "A00.0"));
    let proof = build_sparse_proof();
    let plan = ScanPlan::new(&schema, &scans, proof.list_groups()).unwrap();
    let page_count = proof.open_trees(&plan).map_or(0, |_| 64 * plan.column_groups.len());
    assert!(
        32 * page_count <= 4 * encode(&proof).len(),
        "known issue: the verifier reads pages that the proof lacks"
    );
}

/// Each of these has 4 or 5 bytes, and takes about 100 in memory.
/// With a pending retraction, one segment decides how many column groups every part opens.
#[test]
fn stops_reading_parts_of_many_column_groups_after_an_invalid_one() {
    let proof = build_sparse_proof();
    let (schema, cells) = (build_base_schema(), [Cells::new()]);
    let scans = [RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    }];
    let plan = ScanPlan::new(&schema, &scans, proof.list_groups()).unwrap();
    let (layouts, _) = proof.open_trees(&plan).unwrap();
    let context = RootContext {
        row_count: layouts.row_count(),
        commitment: layouts.compute_commitment(),
        ..load_base_rows(&Default::default()).get_context()
    };
    let statement = Statement::new(&context, plan, &cells, &proof).unwrap();
    assert_eq!(statement.parts.len(), 2);
    let argument = build_zero_argument(&statement, 0);
    let proof = encode(&ScanProof { arguments: vec![&argument, &argument[1..]], ..proof });
    let claim = ScanClaim { context, scans: &scans, scan_roots: &[], cells: &cells, proof: &proof };
    assert_eq!(verify_scans(&schema, &claim), Err(VerifyError::InvalidArgument));
}

#[test]
fn decoding_stops_at_an_empty_tree_or_item() {
    let changes: [fn(&mut PrunedTree); 3] = [
        |tree| tree.items.clear(),
        |tree| tree.items[0].content = ItemContent::Chunk(Default::default()),
        |tree| {
            tree.items[0].content =
                ItemContent::Omitted { chunk_count: 1, digests: Default::default() }
        },
    ];
    for change in changes {
        let mut tree = build_overlapping_tree(1, 0, 0..1);
        assert!(decode::<PrunedTree>(&encode(&tree)).is_ok());
        change(&mut tree);
        assert!(decode::<PrunedTree>(&encode(&tree)).is_err());
    }
}

#[test]
fn rejects_more_segments_than_a_root_may_declare() {
    let (schema, scans) = (build_base_schema(), count_value(DIAGNOSIS_CODE, "A00.0"));
    let plan = ScanPlan::new(&schema, &scans, None).unwrap();
    let trees = vec![build_overlapping_tree(64, 0, 0..1); MAX_SEGMENT_COUNT + 1];
    assert!(build_proof(trees[1..].to_vec()).open_trees(&plan).is_ok());
    assert!(build_proof(trees).open_trees(&plan).is_err());
}

/// An honest segment is sorted, so the bounds of its chunks barely overlap.
#[test]
fn rejects_overlapping_bounds_before_reading_an_argument() {
    let (schema, scans) = (build_base_schema(), count_value(DIAGNOSIS_CODE, "A00.0"));
    let plan = ScanPlan::new(&schema, &scans, None).unwrap();
    let open_tree = |attribute, overlap_count| {
        let tree = build_overlapping_tree(4_096, attribute, 0..overlap_count);
        build_proof(vec![tree]).open_trees(&plan).map(drop)
    };
    let violation = "the bounds of a segment overlap more than those of sorted rows";
    assert_eq!(open_tree(0, 4_096), Err(VerifyError::Malformed(violation)));
    for (attribute, max_count) in [9, 153, 4].into_iter().enumerate() {
        assert_eq!(open_tree(attribute, max_count), Ok(()));
        assert_eq!(open_tree(attribute, max_count + 1), Err(VerifyError::Malformed(violation)));
    }
}
