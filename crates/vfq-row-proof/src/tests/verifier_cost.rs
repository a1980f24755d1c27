//! Proofs that cost their author nothing, and would cost the verifier much time or memory.

use vfq_core::aggregate::Aggregate;
use vfq_core::base_schema::{DIAGNOSIS_CODE, build_base_schema};
use vfq_core::encoding::{decode, encode};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::root::MAX_SEGMENT_COUNT;
use vfq_core::row_scan::{Cells, Partition, RowGrouping, RowScan};

use super::owner::{count_value, load_base_rows};
use crate::chunk_tree::{Bounds, ItemContent, PrunedTree, TreeItem};
use crate::generators::CHUNK_ROW_COUNT;
use crate::scan_plan::ScanPlan;
use crate::scan_proof::{FormatVersion, ScanProof, Statement, open_trees};
use crate::*;

/// Returns a tree of identity commitments. Each chunk has its own bounds, of almost every code.
fn build_overlapping_tree(chunk_count: u64) -> PrunedTree {
    let get_bounds =
        |least| Bounds([[least, Bounds::ALL.0[0][1]], Bounds::ALL.0[1], Bounds::ALL.0[2]]);
    let create_item = |chunk| TreeItem {
        bounds_changes: get_bounds(chunk + 1).list_changes(get_bounds(chunk)),
        content: ItemContent::Chunk([[0; 32]].into()),
    };
    PrunedTree {
        row_count: chunk_count * CHUNK_ROW_COUNT as u64,
        column_groups: vec![0],
        other_roots: Vec::new(),
        items: (0..chunk_count).map(create_item).collect(),
    }
}

/// Returns a well-formed argument of zero bytes for the part at `index`.
fn build_zero_argument(statement: &Statement, index: usize) -> Vec<u8> {
    let zeros = vec![0; 1 << 20];
    let relation = statement.run_part(index, Some(&zeros), None).unwrap();
    let vector_count =
        relation.openings.len() + relation.coefficients.len().div_ceil(generators::PAGE_SIZE);
    // Two points for each later vector and for each of 5 halvings, and 73 scalars.
    let element_count = 2 * (vector_count - 1 + 5) + 73;
    vec![0; zeros.len() - relation.transcript.input.unwrap().len() + 32 * element_count]
}

/// Each part has 2^18 intervals in 21 kB. The last argument is malformed, which only a verifier
/// that reads all parts would report.
#[test]
fn stops_reading_costly_parts_after_an_invalid_one() {
    let (schema, trees) = (build_base_schema(), vec![build_overlapping_tree(4_096)]);
    let partition = Partition::Level(Level::Exact);
    let groups = vec![RowGrouping { attribute: DIAGNOSIS_CODE, partition }];
    let scans = [RowScan { filter: Predicate::TRUE, groups, measures: Vec::new() }];
    let create_cell = |index| {
        let key = vec![format!("A00.{index:04}").as_str().into()];
        (key, Aggregate { count: 1, ..Aggregate::zero(0) })
    };
    let cells = [Cells::from_iter((0..4_000).map(create_cell))];
    let plan = ScanPlan::new(&schema, &scans).unwrap();
    let (layout, headers) = open_trees(&plan, &trees).unwrap();
    let context = RootContext {
        row_count: layout.row_count(),
        commitment: layout.compute_commitment(),
        ..load_base_rows(&Default::default()).get_context()
    };
    let statement = Statement::new(&context, plan, &cells, &trees, headers).unwrap();
    assert_eq!(statement.parts.len(), 128);
    let argument = build_zero_argument(&statement, 0);
    let mut arguments = vec![argument.as_slice(); 127];
    arguments.push(&argument[1..]);
    let proof = encode(&ScanProof { version: FormatVersion::V1, trees, arguments });
    let claim = ScanClaim { context, scans: &scans, cells: &cells, proof: &proof };
    assert_eq!(verify_scans(&schema, &claim), Err(VerifyError::InvalidArgument));
}

/// Each of these has 4 or 5 bytes, and takes about 100 in memory.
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
        let mut tree = build_overlapping_tree(1);
        assert!(decode::<PrunedTree>(&encode(&tree)).is_ok());
        change(&mut tree);
        assert!(decode::<PrunedTree>(&encode(&tree)).is_err());
    }
}

#[test]
fn rejects_more_segments_than_a_root_may_declare() {
    let (schema, scans) = (build_base_schema(), count_value(DIAGNOSIS_CODE, "A00.0"));
    let plan = ScanPlan::new(&schema, &scans).unwrap();
    let trees = vec![build_overlapping_tree(64); MAX_SEGMENT_COUNT + 1];
    assert!(open_trees(&plan, &trees[1..]).is_ok());
    assert!(open_trees(&plan, &trees).is_err());
}

/// An honest segment is sorted, so the bounds of its chunks barely overlap.
#[test]
#[should_panic(expected = "known issue: overlapping bounds reach the costly verification")]
fn known_issue_rejects_overlapping_bounds_before_reading_an_argument() {
    let (schema, scans) = (build_base_schema(), count_value(DIAGNOSIS_CODE, "A00.0"));
    let plan = ScanPlan::new(&schema, &scans).unwrap();
    assert!(
        open_trees(&plan, &[build_overlapping_tree(4_096)]).is_err(),
        "known issue: overlapping bounds reach the costly verification"
    );
}
