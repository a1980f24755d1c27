//! Owners that try to give one commitment two meanings: in two scans, or before and after a merge.

use std::slice;

use rand::Rng;
use vfq_core::base_schema::{
    AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, SEX, build_base_schema,
};
use vfq_core::encoding::encode;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, CodeSystem, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_rows::{Column, RowBatch};

use super::owner::{Owner, build_rows, count_value, load_base_rows};
use super::random::Sampler;
use super::{Secret, run_malicious_prover};
use crate::VerifyError::*;
use crate::chunk_tree::{Bounds, ItemContent, TreeNode};
use crate::scan_proof::ScanProof;
use crate::*;

/// The first announced attribute, which starts column group 1.
const ANNOUNCED: AttributeId = AttributeId(9);

/// Returns a schema in which [`ANNOUNCED`] is a code of two words, and one row with `code`.
fn build_announced_row(code: impl Into<Value>) -> (Vec<Attribute>, RowBatch) {
    let value_type = ValueType::Code { system: CodeSystem::Plain, max_length: 16 };
    let columns = [(ANNOUNCED, Column::from_values(&value_type, [code.into()]))].into();
    let schema = [build_base_schema(), vec![Attribute::new("code", value_type)]].concat();
    (schema, RowBatch { row_count: 1, columns })
}

/// Returns the version in which `merged` replaces the only segment, if its transition is accepted.
fn replace_segment(owner: &Owner, merged: EncodedSegment) -> Result<Owner, VerifyError> {
    let (next, merge) = owner.merge_segments(0..1, merged);
    let proof = owner.encode_transition(Some(&merge), Lists::default());
    owner.verify_transition(&next.get_state(), &proof).map(|()| next)
}

/// Returns a strategy that commits to an invalid key of `attribute` in the first row.
fn invalidate_first_row(attribute: AttributeId) -> impl FnMut(Secret) + Clone {
    move |secret| {
        if let Secret::EncodedPage(page) = secret {
            page.get_slot_mut(attribute.index())[0] = 1 << 60;
        }
    }
}

#[test]
fn invalid_key_fails_exactly_the_scans_that_read_its_column() {
    let mut sampler = Sampler::new(11, build_base_schema());
    let (rows, mut result_counts) = (sampler.sample_rows(40), [0; 2]);
    for attribute in [DIAGNOSIS_CODE, AGE, SEX, DISPENSE_AMOUNT] {
        let owner = run_malicious_prover(invalidate_first_row(attribute), || load_base_rows(&rows));
        for _ in 0..6 {
            let column = [attribute, SERVICE_DATE][sampler.rng.random_range(0..2)];
            let condition = Predicate::In(column, sampler.sample_set(column));
            // The result does not depend on the condition, but the key must still be valid.
            let filter = Predicate::Or(vec![condition, Predicate::TRUE]);
            let scans =
                [RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None }];
            result_counts[usize::from(column == attribute)] += 1;
            if column == attribute {
                owner.assert_rejected(&scans, |_| {});
            } else {
                owner.assert_proves(&rows, &scans);
            }
        }
    }
    assert!(!result_counts.contains(&0));
}

#[test]
fn merge_can_neither_repair_nor_invalidate_a_key() {
    let rows = build_rows(AGE, [Value::Null, 2.into()]);
    let valid = load_base_rows(&rows);
    let invalid = run_malicious_prover(invalidate_first_row(AGE), || load_base_rows(&rows));
    for [old, new] in [[&valid, &invalid], [&invalid, &valid]] {
        assert_eq!(replace_segment(old, new.segments[0].clone()).err(), Some(InvalidArgument));
    }
    let merged = replace_segment(&invalid, invalid.segments[0].clone()).unwrap();
    merged.assert_rejected(&count_value(AGE, 2), |_| {});
}

/// The slot gets its attribute only after the merge, when the row would appear to have a value.
#[test]
fn rejects_a_merge_that_fills_a_slot_of_no_attribute() {
    let (schema, rows) = build_announced_row("A");
    let (owner, mut page_count) = (Owner::load(&schema, &rows), 0);
    let fill_slot = move |secret: Secret| {
        if let Secret::EncodedPage(page) = secret {
            page.get_slot_mut(8)[0] = page_count;
            page_count += 1;
        }
    };
    let merged = run_malicious_prover(fill_slot, || owner.encode_range(&rows, 0..1));
    assert_eq!(replace_segment(&owner, merged).err(), Some(InvalidArgument));
}

/// Each column keeps its values, so only a scan of both groups could see the change.
#[test]
fn rejects_a_merge_that_permutes_one_column_group_alone() {
    let (schema, _) = build_announced_row(Value::Null);
    let [original, permuted] = [["A", "B"], ["B", "A"]].map(|codes| {
        let mut rows = build_rows(AGE, [1, 2]);
        let value_type = &schema[ANNOUNCED.index()].value_type;
        rows.columns.insert(ANNOUNCED, Column::from_values(value_type, codes.map(Value::from)));
        Owner::load(&schema, &rows)
    });
    let result = replace_segment(&original, permuted.segments[0].clone());
    assert_eq!(result.err(), Some(InvalidArgument));
}

#[test]
fn rejects_a_tree_that_hides_a_column_group() {
    let (schema, rows) = build_announced_row("A");
    let (owner, scans) = (Owner::load(&schema, &rows), count_value(ANNOUNCED, "A"));
    let original = owner.assert_proves(&rows, &scans);
    for (group_count, expected) in [(1, CommitmentMismatch), (2, OmittedChunk)] {
        let mut proof = ScanProof::decode(&original.proof).unwrap();
        let tree = &mut proof.trees.rows[0];
        let ItemContent::Chunk(commitments) = &tree.items[0].content else { unreachable!() };
        let digests = TreeNode::from_chunk(&commitments[..group_count], Bounds::ALL).digests;
        tree.items[0].content = ItemContent::Omitted { chunk_count: 1, digests };
        tree.column_groups.truncate(group_count);
        proof.arguments.clear();
        let proved = ProvedCells { cells: vec![Cells::new()], proof: encode(&proof) };
        assert_eq!(owner.verify_scans(&scans, &proved), Err(expected));
    }
}

/// The words (a - 1, b + 2^56) are not rejected, so they must never count as anything but (a, b).
#[test]
fn words_outside_their_range_stand_only_for_their_weighted_sum() {
    const CODE: &str = "AAAAAAAMX";
    let (schema, rows) = build_announced_row(CODE);
    let borrow_from_first_word = |secret: Secret| {
        if let Secret::EncodedPage(page) = secret
            && page.values[0] != 0
        {
            page.get_slot_mut(0)[0] -= 1;
            page.get_slot_mut(1)[0] += 1 << 56;
        }
    };
    let owner = run_malicious_prover(borrow_from_first_word, || Owner::load(&schema, &rows));
    let count_range = |start: &str, end: &str| RowScan {
        filter: Predicate::In(ANNOUNCED, ValueSet::range(start.into(), Some(end.into()))),
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    };
    owner.assert_proves(&rows, &[count_range("A", "B")]);
    // The prover compares word by word, and so claims that the key is in this range.
    let below = count_range("A", &CODE[..8]);
    assert_eq!(owner.prove_scans(slice::from_ref(&below)).unwrap().cells[0].len(), 1);
    owner.assert_rejected(&[below], |_| {});
}

/// Each name has a threshold in common with the true one.
#[test]
fn rejects_a_group_under_a_name_that_no_row_can_have() {
    let owner = load_base_rows(&build_rows(DIAGNOSIS_CODE, ["A01"]));
    for level in [Level::Exact, Level::Prefix(3), Level::Prefix(5)] {
        let grouping =
            RowGrouping { attribute: DIAGNOSIS_CODE, partition: Partition::Level(level) };
        let scans = [RowScan {
            filter: Predicate::TRUE,
            groups: vec![grouping],
            measures: Vec::new(),
            patients: None,
        }];
        for name in ["", "A0", "A01\0", "A01\x1f", "A00\x7f", "A00\u{a0}", "A00~~~~~~"] {
            owner.assert_rejected(&scans, move |secret| {
                if let Secret::Cells([cells]) = secret {
                    let (_, cell) = cells.pop_last().unwrap();
                    cells.insert(vec![name.into()], cell);
                }
            });
        }
    }
}
