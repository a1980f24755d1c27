//! Owners that retract rows that they lack, ignore retractions, or hide rows behind them.

mod lists;
mod transitions;

use std::iter::repeat_n;

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE, SEX};
use vfq_core::encoding::encode;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::value::Value;
use vfq_rows::RowBatch;

use super::owner::*;
use super::random::{Sampler, build_wide_schema};
use super::{Secret, run_malicious_prover};
use crate::VerifyError::*;
use crate::chunk_tree::{BOUNDED_ATTRIBUTES, Bounds, ItemContent, TreeNode};
use crate::marks::{CANCELLED, LIVE, MATCHED, UNMATCHED};
use crate::scan_plan::ScanPlan;
use crate::scan_proof::{ScanProof, Statement};
use crate::*;

/// Rows of other ages, which keep false counts within `row_count`.
const FILLER: [i64; 4] = [9; 4];

fn load_ages(ages: &[i64], retracted_ages: &[i64]) -> Owner {
    let rows = build_rows(AGE, ages.iter().copied().chain(FILLER));
    load_base_rows(&rows).retract_rows(&build_rows(AGE, retracted_ages.iter().copied()))
}

/// Returns a strategy that gives each chunk its leading `marks`, and ignores unmatched retractions.
fn set_marks(marks: [&[u8]; 2]) -> impl FnMut(Secret) + Clone + use<> {
    let mut chunks = marks.map(<[u8]>::to_vec).into_iter();
    move |secret| match secret {
        Secret::Marks(marks) => {
            marks.iter_mut().zip(chunks.next().unwrap()).for_each(|(mark, forged)| *mark = forged)
        }
        Secret::UnmatchedCells(cells) => cells.clear(),
        _ => {}
    }
}

/// Returns the count that `owner` proves with `strategy`, or the verifier's error.
fn verify_count(
    owner: &Owner,
    scans: &[RowScan; 1],
    strategy: impl FnMut(Secret) + 'static,
) -> Result<u64, VerifyError> {
    let proved = run_malicious_prover(strategy, || owner.prove_scans(scans)).unwrap();
    owner.verify_scans(scans, &proved)?;
    Ok(proved.cells[0].values().map(|cell| cell.count).sum())
}

/// Tries every mark on two rows and two retractions. The only accepted count of each age is that of
/// the live rows, and none is accepted if a retraction of that age lacks a row.
#[test]
fn no_assignment_of_marks_proves_a_false_count() {
    for (ages, retracted_ages, expected) in [
        ([1, 1], [1, 1], Some(0)),
        ([1, 2], [1, 9], Some(0)),
        ([1, 1], [2, 1], Some(1)),
        ([1, 1], [2, 2], Some(2)),
        // One row is retracted twice, and then rows that never existed are.
        ([1, 2], [1, 1], None),
        ([2, 2], [1, 2], None),
    ] {
        let (owner, mut counts) = (load_ages(&ages, &retracted_ages), Vec::new());
        for bits in 0..256_u32 {
            let marks = [0, 2, 4, 6].map(|shift| (bits >> shift) as u8 % 4);
            let strategy = set_marks([&marks[..2], &marks[2..]]);
            counts.extend(verify_count(&owner, &count_value(AGE, 1), strategy).ok());
        }
        counts.dedup();
        assert_eq!(counts, Vec::from_iter(expected), "{ages:?} less {retracted_ages:?}");
    }
}

/// With numerators of 2 and -2, one row would cancel two retractions, or one retraction two rows.
#[test]
fn rejects_marks_of_the_other_list() {
    let scans = count_value(AGE, 1);
    load_ages(&[1], &[1, 1]).assert_rejected(&scans, set_marks([&[MATCHED], &[MATCHED; 2]]));
    load_ages(&[1, 1], &[1]).assert_rejected(&scans, set_marks([&[CANCELLED; 2], &[CANCELLED]]));
}

#[test]
fn rejects_a_proof_that_ignores_a_retraction_or_hides_a_row() {
    let (owner, scans) = (load_ages(&[1, 1, 1], &[1]), count_value(AGE, 1));
    let verify_marks = |marks| verify_count(&owner, &scans, set_marks(marks));
    assert_eq!(verify_marks([&[LIVE, LIVE, CANCELLED], &[MATCHED]]), Ok(2));
    assert_eq!(verify_marks([&[LIVE; 3], &[UNMATCHED]]), Err(InvalidArgument));
    assert_eq!(verify_marks([&[LIVE; 3], &[MATCHED]]), Err(InvalidArgument));
    assert_eq!(verify_marks([&[CANCELLED, CANCELLED, LIVE], &[MATCHED]]), Err(InvalidArgument));
}

/// Padding has the words of a row of NULLs.
#[test]
fn rejects_a_retraction_that_cancels_padding() {
    let rows = build_rows(AGE, FILLER);
    let owner = load_base_rows(&rows).retract_rows(&build_rows(AGE, [Value::Null]));
    let mut chunk = 0;
    let mark_padding = move |secret: Secret| match secret {
        Secret::Marks([mark @ UNMATCHED]) => *mark = MATCHED,
        Secret::MarkPage(page) => {
            // Each page is built once for its commitment and once for the argument.
            page.values[FILLER.len()] = u64::from(chunk % 2 == 0);
            chunk += 1;
        }
        _ => {}
    };
    owner.assert_rejected(&count_value(AGE, Value::Null), mark_padding);
}

/// The scan reads none of the changed words.
#[test]
fn rejects_a_match_of_rows_that_differ_in_any_slot_of_any_column_group() {
    let mut sampler = Sampler::new(0, build_wide_schema()[..11].to_vec());
    let rows = sampler.sample_rows(8);
    let base = Owner::load(&sampler.schema, &rows);
    let scans = [RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    }];
    for changed_slot in (0..20).map(Some).chain([None]) {
        let mut slots = 0..;
        let change_word = move |secret: Secret| {
            let Secret::EncodedPage(page) = secret else { return };
            for (slot, index) in (0..10).zip(&mut slots) {
                page.get_slot_mut(slot)[0] ^= u64::from(Some(index) == changed_slot);
            }
        };
        let segment = run_malicious_prover(change_word, || base.encode_retractions(&rows));
        let (digest, owner) = (segment.summary.digest, base.append_retractions(segment).0);
        let (mut match_all, mut group) = (set_marks([&[CANCELLED; 8], &[MATCHED; 8]]), 0);
        let result = verify_count(&owner, &scans, move |secret| match secret {
            // Stored segments lack the last slot.
            Secret::ReadPage(summary, page) if summary.digest == digest => {
                page.get_slot_mut(9)[0] = u64::from(changed_slot == Some(10 * group + 9));
                group += 1;
            }
            secret => match_all(secret),
        });
        let expected = if changed_slot.is_some() { Err(InvalidArgument) } else { Ok(0) };
        assert_eq!(result, expected, "slot {changed_slot:?}");
    }
}

/// Retractions that match nothing lower `row_count` from 6 to 4. The unfiltered total selects them.
#[test]
fn rejects_a_true_count_above_row_count() {
    let owner = load_ages(&[9, 9], &[1, 1]);
    assert_eq!(verify_count(&owner, &count_value(AGE, 9), |_| {}), Err(ExcessiveCount));
    let total = [RowScan {
        filter: Predicate::TRUE,
        groups: Vec::new(),
        measures: Vec::new(),
        patients: None,
    }];
    owner.assert_rejected(&total, set_marks([&[], &[]]));
    owner.assert_rejected(&total, set_marks([&[CANCELLED; 2], &[MATCHED; 2]]));
}

/// Returns rows whose bounded attributes have the values with `indexes`. Those of index 1 are higher.
fn build_coded_rows(indexes: impl Iterator<Item = [usize; 3]> + Clone) -> RowBatch {
    let values: [[Value; 2]; 3] = [
        ["A00".into(), "E11".into()],
        ["A10BA02".into(), "N02BE01".into()],
        [0.into(), 9_000.into()],
    ];
    let mut rows = RowBatch::default();
    for (position, (attribute, values)) in BOUNDED_ATTRIBUTES.into_iter().zip(values).enumerate() {
        let column =
            build_rows(attribute, indexes.clone().map(|row| values[row[position]].clone()));
        rows.row_count = column.row_count;
        rows.columns.extend(column.columns);
    }
    rows
}

/// Two equal rows are each outside another bound, and one retraction matches both. A filter on one
/// attribute opens only the row that is within that bound. If both such proofs could cancel their
/// row, the root would have two multisets.
#[test]
fn at_most_one_of_two_rows_outside_their_bounds_is_cancelled() {
    let (row, target) = (build_coded_rows([[1; 3]].into_iter()), |id: AttributeId| match id {
        DIAGNOSIS_CODE => Value::from("E11"),
        DRUG_CODE => "N02BE01".into(),
        _ => 9_000.into(),
    });
    // Indexes into the bounds: the attribute that comes first in the order of cancellation is last.
    for [later, earlier] in [[0, 1], [0, 2], [1, 2]] {
        let mut page_count = 0;
        let forge_segment = move |secret: Secret| match secret {
            Secret::Bounds(bounds) => {
                bounds.fill(Bounds::ALL);
                (bounds[0].0[later], bounds[1].0[earlier]) = ([0, 0], [0, 0]);
            }
            Secret::EncodedPage(page) => {
                // Only the first row of each of the first two chunks keeps its values.
                for slot in 0..3 {
                    page.get_slot_mut(slot)[usize::from(page_count < 2)..].fill(0);
                }
                page_count += 1;
            }
            _ => {}
        };
        let rows = build_coded_rows(repeat_n([1; 3], MIN_SORTED_ROW_COUNT as usize));
        let owner =
            run_malicious_prover(forge_segment, || load_base_rows(&rows)).retract_rows(&row);
        let [later_result, earlier_result] = [later, earlier].map(|index| {
            let attribute = BOUNDED_ATTRIBUTES[index];
            verify_count(&owner, &count_value(attribute, target(attribute)), |_| {})
        });
        assert_eq!((later_result, earlier_result), (Err(InvalidArgument), Ok(0)));
    }
}

/// With false bounds, a filtered proof could omit a retraction that an unfiltered one applies.
#[test]
fn retractions_get_bounds_only_from_a_merge_that_validates_them() {
    let rows = build_sorted_rows();
    let owner = load_base_rows(&rows);
    let (next, proof) = owner.append_retractions(owner.encode_retractions(&rows));
    let violation = "an appended retraction segment has MIN_SORTED_ROW_COUNT rows or more";
    assert_eq!(owner.verify_transition(&next.get_state(), &proof), Err(Malformed(violation)));

    let owner = owner.retract_rows(&rows.slice(0..9_000)).retract_rows(&rows.slice(9_000..16_384));
    let hide_first_chunk = |secret: Secret| {
        if let Secret::Bounds(bounds) = secret {
            bounds[0] = bounds[1];
        }
    };
    let merged = run_malicious_prover(hide_first_chunk, || owner.encode_retractions(&rows));
    let plan = RewritePlan { list: ListKind::Retractions, ..plan_rewrite(0..2, 0) };
    let (next, mut parts) = owner.prove_rewrite(&plan, &[merged]);
    let proof = owner.encode_transition(Some(&Change::Rewrite(parts.remove(0))), Lists::default());
    assert_eq!(owner.verify_transition(&next.get_state(), &proof), Err(InvalidArgument));
}

#[test]
fn rejects_a_proof_that_drops_retractions_or_their_marks() {
    let (owner, scans) = (load_ages(&[1, 1], &[1]), count_value(AGE, 1));
    let original = owner.prove_scans(&scans).unwrap();
    let assert_error = |change: fn(&mut ScanProof), expected| {
        let mut proof = ScanProof::decode(&original.proof).unwrap();
        change(&mut proof);
        let proved = ProvedCells { proof: encode(&proof), ..original.clone() };
        assert_eq!(owner.verify_scans(&scans, &proved), Err(expected));
    };
    assert_error(|proof| proof.trees.retractions.clear(), CommitmentMismatch);
    assert_error(|proof| proof.trees.rows.append(&mut proof.trees.retractions), CommitmentMismatch);
    let omit_retraction = |proof: &mut ScanProof| {
        let content = &mut proof.trees.retractions[0].items[0].content;
        let ItemContent::Chunk(commitments) = content else { unreachable!() };
        let digests = TreeNode::from_chunk(commitments, Bounds::ALL).digests;
        *content = ItemContent::Omitted { chunk_count: 1, digests };
    };
    assert_error(omit_retraction, OmittedChunk);
    let missing =
        Malformed("it needs the marks of each opened chunk exactly if it opens a retraction");
    assert_error(|proof| proof.marks.clear(), missing.clone());
    assert_error(|proof| proof.marks.truncate(1), missing);
    assert_error(|proof| proof.marks.swap(0, 1), InvalidArgument);

    // A proof from before the retraction fits neither the commitment nor the count.
    let earlier = Owner { retractions: Vec::new(), ..owner.clone() };
    assert_eq!(
        owner.verify_scans(&scans, &earlier.prove_scans(&scans).unwrap()),
        Err(CommitmentMismatch)
    );
    let context = RootContext { row_count: 6, ..owner.get_context() };
    let claim = ScanClaim { context, ..owner.create_claim(&scans, &original) };
    assert_eq!(verify_scans(&owner.schema, &claim), Err(CommitmentMismatch));
}

/// Otherwise the prover could choose marks whose fractions cancel a false total.
#[test]
fn challenges_depend_on_the_marks() {
    let (owner, scans) = (load_ages(&[1, 1], &[1]), count_value(SEX, Value::Null));
    let [first, second] = [(); 2].map(|()| {
        let ProvedCells { cells, proof } = owner.prove_scans(&scans).unwrap();
        let proof = ScanProof::decode(&proof).unwrap();
        let plan = ScanPlan::new(&owner.schema, &scans, proof.list_groups()).unwrap();
        Statement::new(&owner.get_context(), plan, &cells, &proof).unwrap().total
    });
    assert_ne!(first, second);
}

/// The prover hides a row behind no retraction, and commits to the total of the false cells. It
/// moves the error into the sum of the marks' fractions, and then through the tree of fractions.
#[test]
fn rejects_a_false_sum_of_marks_wherever_the_prover_moves_the_error() {
    let (owner, scans) = (load_ages(&[1, 1], &[1]), count_value(AGE, 1));
    for repair_count in 0..12 {
        let (mut hide_rows, mut changed) = (set_marks([&[CANCELLED; 2], &[MATCHED]]), Vec::new());
        let mut is_total_cleared = false;
        let strategy = move |secret: Secret| match secret {
            // No cell is left, so the claimed total is 0.
            Secret::Total([total]) => *total = field::ZERO,
            Secret::Variables(mut variables) => {
                if !std::mem::replace(&mut is_total_cleared, true) {
                    variables.values[1] = field::ZERO;
                }
                while changed.len() < repair_count && variables.repair_constraint(&mut changed) {}
            }
            secret => hide_rows(secret),
        };
        let proved = run_malicious_prover(strategy, || owner.prove_scans(&scans)).unwrap();
        assert_eq!(proved.cells, [Cells::new()]);
        assert_eq!(owner.verify_scans(&scans, &proved), Err(InvalidArgument), "{repair_count}");
    }
}

#[test]
fn filters_validate_the_attributes_that_precede_them() {
    for (filtered, value, expected) in [
        (AGE, Value::from(1), vec![AGE]),
        (SERVICE_DATE, 1.into(), vec![SERVICE_DATE]),
        (DRUG_CODE, "A10".into(), vec![SERVICE_DATE, DRUG_CODE]),
        (DIAGNOSIS_CODE, "A00".into(), vec![SERVICE_DATE, DIAGNOSIS_CODE, DRUG_CODE]),
    ] {
        // The schema may end with the last attribute that the scans read.
        let (schema, scans) = (build_wide_schema(), count_value(filtered, value));
        let plan = ScanPlan::new(&schema[..=filtered.index()], &scans, Some([0].into())).unwrap();
        assert!(plan.columns.iter().map(|column| column.format.attribute).eq(expected));
    }
}
