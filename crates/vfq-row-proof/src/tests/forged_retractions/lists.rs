//! Dishonest owners that exploit the relation between the two lists: their bounds, their column
//! groups, their parts and the proofs of version 1.

use std::iter::repeat_n;

use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE};
use vfq_core::encoding::encode;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, RowScan};
use vfq_core::value::Value;
use vfq_rows::RowBatch;

use crate::VerifyError::*;
use crate::chunk_tree::{BOUNDED_ATTRIBUTES, Bounds, ItemContent, PrunedTree, TreeNode};
use crate::marks::{CANCELLED, LIVE, MATCHED};
use crate::scan_proof::ScanProof;
use crate::tests::owner::*;
use crate::tests::random::{Sampler, build_wide_schema};
use crate::tests::{Secret, run_malicious_prover};
use crate::*;

/// Returns the cells that `owner` proves with `strategy`, or the verifier's error. The prover
/// ignores unmatched retractions.
fn verify_cells(
    owner: &Owner,
    scans: &[RowScan],
    mut strategy: impl FnMut(Secret) + 'static,
) -> Result<Vec<Cells>, VerifyError> {
    let strategy = move |secret: Secret| match secret {
        Secret::UnmatchedCells(cells) => cells.clear(),
        secret => strategy(secret),
    };
    let proved = run_malicious_prover(strategy, || owner.prove_scans(scans)).unwrap();
    owner.verify_scans(scans, &proved).map(|()| proved.cells)
}

/// Marks every row as cancelled and every retraction as matched, in `row_chunk_count` chunks of rows.
fn match_all(mut row_chunk_count: usize) -> impl FnMut(Secret) {
    move |secret| {
        if let Secret::Marks(marks) = secret {
            marks.fill(if row_chunk_count > 0 { CANCELLED } else { MATCHED });
            row_chunk_count = row_chunk_count.saturating_sub(1);
        }
    }
}

fn count_rows(filter: Predicate<AttributeId>) -> RowScan {
    RowScan { filter, groups: Vec::new(), measures: Vec::new(), patients: None }
}

/// Returns the values of [`BOUNDED_ATTRIBUTES`] in a row. Each bit of `null_bits` makes one NULL.
fn list_bounded_values(null_bits: usize) -> [Value; 3] {
    let values: [Value; 3] = ["E11".into(), "N02BE01".into(), 9_000.into()];
    [0, 1, 2].map(|bit| if null_bits >> bit & 1 == 1 { Value::Null } else { values[bit].clone() })
}

fn build_bounded_rows(null_bits: impl Iterator<Item = usize> + Clone) -> RowBatch {
    let mut rows = RowBatch { row_count: null_bits.clone().count(), ..RowBatch::default() };
    for (index, attribute) in BOUNDED_ATTRIBUTES.into_iter().enumerate() {
        let values = null_bits.clone().map(|bits| list_bounded_values(bits)[index].clone());
        rows.columns.extend(build_rows(attribute, values).columns);
    }
    rows
}

/// Two equal rows are outside any subsets of their bounds, and one is retracted. The specification
/// says which one remains, and which values it stands for. Every accepted proof must agree.
#[test]
fn every_accepted_proof_agrees_on_the_row_that_a_retraction_cancels() {
    let values = list_bounded_values(0);
    let conditions = Vec::from_iter(
        (BOUNDED_ATTRIBUTES.into_iter().zip(values))
            .map(|(attribute, value)| count_value(attribute, value)[0].filter.clone()),
    );
    let select = |bits: usize| {
        let indexes = (0..3).filter(|index| bits >> index & 1 == 1);
        Vec::from_iter(indexes.map(|index| conditions[index].clone()))
    };
    let mut batches = Vec::from_iter((1..8).map(|bits| vec![Predicate::and(select(bits))]));
    for bits in [3, 5, 6, 7] {
        batches.extend([select(bits), vec![Predicate::Or(select(bits))]]);
    }
    let rows = build_bounded_rows(repeat_n(0, MIN_SORTED_ROW_COUNT as usize));
    let mut accepted_count = 0;
    // The date has the highest bit, so the row with the lower number is cancelled first.
    for (remaining, cancelled) in (0..8).flat_map(|high| (0..=high).map(move |low| (high, low))) {
        let mut page_count = 0;
        let forge_segment = move |secret: Secret| match secret {
            Secret::Bounds(bounds) => {
                bounds.fill(Bounds([[0, 0]; 3]));
                for (bounds, outside_bits) in bounds.iter_mut().zip([remaining, cancelled]) {
                    for index in (0..3).filter(|index| outside_bits >> index & 1 == 0) {
                        bounds.0[index] = Bounds::ALL.0[index];
                    }
                }
            }
            Secret::EncodedPage(page) => {
                // Only the first row of each of the first two chunks keeps its values.
                (0..3).for_each(|slot| {
                    page.get_slot_mut(slot)[usize::from(page_count < 2)..].fill(0)
                });
                page_count += 1;
            }
            _ => {}
        };
        let owner = run_malicious_prover(forge_segment, || load_base_rows(&rows))
            .retract_rows(&rows.slice(0..1));
        let live = build_bounded_rows([remaining].into_iter());
        for filters in &batches {
            let scans = Vec::from_iter(filters.iter().cloned().map(count_rows));
            let Ok(cells) = verify_cells(&owner, &scans, |_| {}) else { continue };
            for (scan, cells) in scans.iter().zip(cells) {
                let mut expected = Cells::new();
                live.add_to_cells(scan, &mut expected);
                assert_eq!(
                    cells, expected,
                    "outside {remaining:03b} and {cancelled:03b}: {scan:?}"
                );
            }
            accepted_count += 1;
        }
    }
    assert!(accepted_count > 50, "only {accepted_count} proofs were accepted");
}

/// The rows have the same words in column group 0. The identity stands for an unlisted group.
#[test]
fn rejects_a_match_or_a_purge_if_only_one_list_has_a_column_group() {
    let mut sampler = Sampler::new(0, build_wide_schema());
    let wide_rows = sampler.sample_rows(8);
    let mut narrow_rows = wide_rows.clone();
    narrow_rows.columns.retain(|attribute, _| attribute.0 < 9);
    for (rows, retracted, expected) in [
        (&wide_rows, &wide_rows, Ok(())),
        (&wide_rows, &narrow_rows, Err(InvalidArgument)),
        (&narrow_rows, &wide_rows, Err(InvalidArgument)),
    ] {
        let owner = Owner::load(&sampler.schema, rows).retract_rows(retracted);
        let result = verify_cells(&owner, &[count_rows(Predicate::TRUE)], match_all(1));
        assert_eq!(result.map(drop), expected);

        let clear_total = |secret: Secret| {
            if let Secret::Total([total]) = secret {
                *total = field::ZERO;
            }
        };
        let (next, mut parts) =
            run_malicious_prover(clear_total, || owner.prove_rewrite(&plan_rewrite(0..1, 1), &[]));
        let change = Change::Rewrite(parts.remove(0));
        let proof = owner.encode_transition(Some(&change), Lists::default());
        assert_eq!(owner.verify_transition(&next.get_state(), &proof), expected);
    }
    let owner = Owner::load(&sampler.schema, &wide_rows);
    let merged = owner.encode_range(&narrow_rows, 0..8);
    assert_eq!(
        crate::tests::transitions::verify_merge(&owner, merged, |_| {}),
        Err(InvalidArgument)
    );
}

/// Each part's argument is valid by itself. Only the sum of their totals relates the marks.
#[test]
fn rejects_marks_that_do_not_cancel_across_parts() {
    // Many conditions make the parts small.
    let conditions = (0..300).map(|age| count_value(AGE, age % 100)[0].filter.clone());
    let scans = [count_rows(Predicate::Or(conditions.collect()))];
    let rows = build_rows(AGE, [1].into_iter().chain(repeat_n(2, 130 * 256 - 2)).chain([1]));
    let owner = load_base_rows(&rows).retract_rows(&rows.slice(0..1));
    let proof = owner.prove_scans(&scans).unwrap().proof;
    assert_eq!(ScanProof::decode(&proof).unwrap().arguments.len(), 2);
    // The first and the last row equal the retraction, and the second does not.
    for (cancelled_rows, is_valid) in [
        (&[0][..], true),
        (&[130 * 256 - 1], true),
        (&[0, 130 * 256 - 1], false),
        (&[1], false),
        (&[], false),
    ] {
        let (cancelled_rows, mut row_indexes) = (cancelled_rows.to_vec(), 0..);
        let set_marks = move |secret: Secret| {
            let Secret::Marks(marks) = secret else { return };
            for (mark, index) in marks.iter_mut().zip(&mut row_indexes) {
                *mark = match cancelled_rows.contains(&index) {
                    true => CANCELLED,
                    false if index < 130 * 256 => LIVE,
                    false => MATCHED,
                };
            }
        };
        let expected = if is_valid { Ok(()) } else { Err(InvalidArgument) };
        assert_eq!(verify_cells(&owner, &scans, set_marks).map(drop), expected);
    }
}

/// Another scan opens the retraction, but does not select it.
#[test]
fn rejects_an_unmatched_retraction_that_any_scan_of_a_batch_selects() {
    let owner = load_base_rows(&build_rows(AGE, [1, 2, 9, 9])).retract_rows(&build_rows(AGE, [3]));
    let [unselected, selected] = [1, 3].map(|age| count_value(AGE, age)[0].clone());
    assert!(verify_cells(&owner, &[unselected.clone(), unselected.clone()], |_| {}).is_ok());
    for scans in [
        [unselected.clone(), selected.clone()],
        [selected.clone(), unselected],
        [selected.clone(), selected],
    ] {
        assert_eq!(verify_cells(&owner, &scans, |_| {}), Err(InvalidArgument));
    }
}

/// Without an opened retraction the proof would need no marks, and would count the retracted rows.
#[test]
fn rejects_a_proof_that_omits_a_selected_chunk_of_sorted_retractions() {
    let rows = build_sorted_rows();
    let mut owner = load_base_rows(&rows);
    owner.segments.push(owner.encode_range(&rows, 0..16_384));
    let owner = owner.append_retractions(owner.encode_retractions(&rows)).0;
    let scans = count_value(DIAGNOSIS_CODE, "A07");
    let original = owner.assert_proves(&rows, &scans);
    let mut proof = ScanProof::decode(&original.proof).unwrap();
    for item in &mut proof.trees.retractions[0].items {
        if let ItemContent::Chunk(commitments) = &item.content {
            let digests = TreeNode::from_chunk(commitments, Bounds::ALL).digests;
            item.content = ItemContent::Omitted { chunk_count: 1, digests };
        }
    }
    proof.marks.clear();
    let proved = ProvedCells { proof: encode(&proof), ..original.clone() };
    assert_eq!(owner.verify_scans(&scans, &proved), Err(OmittedChunk));
}

/// A proof of version 1 has one list of trees, and no marks.
#[test]
fn rejects_a_scan_proof_of_version_1_against_a_root_with_retractions() {
    let rows = build_rows(AGE, [1, 1, 2]);
    let (owner, scans) =
        (load_base_rows(&rows).retract_rows(&rows.slice(0..1)), count_value(AGE, 1));
    let original = owner.prove_scans(&scans).unwrap();
    let ScanProof { trees, arguments, .. } = ScanProof::decode(&original.proof).unwrap();
    let both_lists: Vec<PrunedTree> = [trees.rows.clone(), trees.retractions].concat();
    for (trees, row_count) in [(trees.rows, 3), (both_lists, 4)] {
        let proof = encode(&(generators::ProofVersion::V1, trees, &arguments));
        for row_count in [row_count, 2] {
            let context = RootContext { row_count, ..owner.get_context() };
            let claim =
                ScanClaim { context, proof: &proof, ..owner.create_claim(&scans, &original) };
            assert_eq!(verify_scans(&owner.schema, &claim), Err(CommitmentMismatch));
        }
    }
}
