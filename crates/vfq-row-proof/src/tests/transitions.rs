//! Transitions that drop, change or hide earlier rows.

use vfq_core::base_schema::AGE;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::value::Value;
use vfq_rows::RowBatch;

use super::owner::{Owner, build_rows, build_sorted_rows, load_base_rows};
use super::{Secret, run_malicious_prover};
use crate::VerifyError::*;
use crate::field::Scalar;
use crate::transition::{Merge, TransitionProof};
use crate::*;

const AGES: [i64; 4] = [1, 2, 3, 4];

/// Returns an owner whose two segments each have half of `rows`.
pub fn load_halves(rows: &RowBatch) -> Owner {
    load_base_rows(&rows.slice(0..rows.row_count / 2)).append_rows(rows, rows.row_count as u64).0
}

/// Verifies the proof, by a prover that follows `strategy`, that `merged` replaces all segments.
pub fn verify_merge(
    owner: &Owner,
    merged: SealedSegment,
    strategy: impl FnMut(Secret) + 'static,
) -> Result<(), VerifyError> {
    let (next, merge) =
        run_malicious_prover(strategy, || owner.merge_segments(0..owner.segments.len(), merged));
    owner.verify_transition(
        &next.get_context(),
        &encode_transition(&owner.get_layout(), Some(&merge), &[]),
    )
}

#[test]
fn rejects_an_append_that_does_not_extend_the_old_layout() {
    let rows = build_rows(AGE, AGES);
    let owner = load_base_rows(&rows.slice(0..2));
    let (next, proof) = owner.append_rows(&rows, 4);
    let context = next.get_context();
    assert_eq!(owner.verify_transition(&context, &proof), Ok(()));
    assert_eq!(verify_transition(&context, None, &proof), Err(CommitmentMismatch));
    let first_proof = encode_transition(&Layout::default(), None, &next.get_layout().segments);
    assert_eq!(verify_transition(&context, None, &first_proof), Ok(()));
    assert_eq!(owner.verify_transition(&context, &first_proof), Err(CommitmentMismatch));
    let rewritten = load_halves(&build_rows(AGE, [9, 2, 3, 4])).get_context();
    for context in [rewritten, RootContext { row_count: 5, ..context }] {
        assert_eq!(owner.verify_transition(&context, &proof), Err(CommitmentMismatch));
    }
}

#[test]
fn rejects_invalid_appended_segments() {
    let context = load_base_rows(&RowBatch::default()).get_context();
    let many_groups = (0..MAX_TRANSITION_PROOF_BYTES as u32).collect();
    for (row_count, column_groups) in [
        (0, vec![0]),
        (MAX_SEGMENT_ROW_COUNT + 1, vec![0]),
        (1, vec![1]),
        (1, vec![0, 2, 1]),
        (1, many_groups),
    ] {
        let layout = Layout {
            segments: vec![SegmentSummary { row_count, column_groups, digest: Hash::ZERO }],
        };
        let context = RootContext { row_count, commitment: layout.compute_commitment(), ..context };
        let proof = encode_transition(&Layout::default(), None, &layout.segments);
        assert!(matches!(verify_transition(&context, None, &proof), Err(Malformed(_))));
    }
}

#[test]
fn accepts_only_a_merge_that_permutes_the_rows() {
    let owner = load_halves(&build_rows(AGE, AGES));
    let verify_ages = |ages: [Option<i64>; 4]| {
        let rows = build_rows(AGE, ages.map(|age| age.map_or(Value::Null, Value::from)));
        verify_merge(&owner, owner.seal_range(&rows, 0..4), |_| {})
    };
    assert_eq!(verify_ages([4, 1, 3, 2].map(Some)), Ok(()));
    assert_eq!(verify_ages([1, 2, 3, 5].map(Some)), Err(InvalidArgument));
    assert_eq!(verify_ages([1, 1, 4, 4].map(Some)), Err(InvalidArgument));
    assert_eq!(verify_ages([Some(1), Some(2), Some(3), None]), Err(InvalidArgument));
}

#[test]
fn rejects_a_merge_that_changes_any_slot_or_moves_a_row_into_padding() {
    let mut sampler =
        super::random::Sampler::new(0, super::random::build_wide_schema()[..11].to_vec());
    let rows = sampler.sample_rows(8);
    let owner = Owner::load(&sampler.schema, &rows);
    for slot in 0..=18 {
        let mut group = 0;
        let change_page = move |secret: Secret| {
            if let Secret::SealedPage(page) = secret {
                if slot == 18 {
                    (0..9).for_each(|slot| page.get_slot_mut(slot).swap(7, 8));
                } else if slot / 9 == group {
                    page.get_slot_mut(slot % 9)[7] ^= 1;
                }
                group += 1;
            }
        };
        let merged = run_malicious_prover(change_page, || owner.seal_range(&rows, 0..8));
        assert_eq!(verify_merge(&owner, merged, |_| {}), Err(InvalidArgument), "slot {slot}");
    }
}

#[test]
fn rejects_a_merge_that_is_proved_on_other_rows() {
    let owner = load_halves(&build_rows(AGE, AGES));
    let merged = owner.seal_range(&build_rows(AGE, [1, 2, 3, 5]), 0..4);
    let result = verify_merge(&owner, merged, |secret| {
        if let Secret::ReadPage(SegmentSummary { row_count: 4, .. }, page) = secret {
            page.get_slot_mut(AGE.index())[3] -= 1;
        }
    });
    assert_eq!(result, Err(InvalidArgument));
}

/// The prover claims that the fractions of a false merge add up to zero, and moves the error from
/// the root through each of the 7 layers to the leaves.
#[test]
fn rejects_a_false_sum_of_fractions_wherever_the_prover_moves_the_error() {
    let owner = load_halves(&build_rows(AGE, AGES));
    for repair_count in 0..=8 {
        let (merged, mut count) = (owner.seal_range(&build_rows(AGE, [1, 2, 3, 5]), 0..4), 0);
        let result = verify_merge(&owner, merged, move |secret| {
            let Secret::Variables(mut variables) = secret else { return };
            let Some(last) = variables.values.len().checked_sub(1) else { return };
            // Only numerators change. A layer's last variable is a denominator.
            let mut excluded = vec![last];
            if variables.committed_count == 0 {
                let sum: Scalar = variables.values.iter().step_by(3).sum();
                variables.values[0] -= sum;
            }
            count +=
                usize::from(count < repair_count && variables.repair_constraint(&mut excluded));
        });
        assert_eq!(result, Err(InvalidArgument), "{repair_count} repairs");
    }
}

#[test]
fn rejects_a_merge_with_false_bounds_on_either_side() {
    let rows = build_sorted_rows();
    let honest = load_base_rows(&rows);
    assert_eq!(verify_merge(&load_halves(&rows), honest.segments[0].clone(), |_| {}), Ok(()));
    for index in 0..3 {
        let hide_first_chunk = move |secret: Secret| {
            if let Secret::Bounds(bounds) = secret {
                bounds[0].0[index] = [1, 1];
            }
        };
        let dishonest = run_malicious_prover(hide_first_chunk, || load_base_rows(&rows));
        for [old, new] in [[&honest, &dishonest], [&dishonest, &honest]] {
            assert_eq!(verify_merge(old, new.segments[0].clone(), |_| {}), Err(InvalidArgument));
        }
    }
}

#[test]
fn rejects_altered_merges() {
    let rows = build_rows(AGE, 0..8);
    let mut owner = load_base_rows(&rows.slice(0..2));
    for row_count in [4, 6, 8] {
        owner = owner.append_rows(&rows, row_count).0;
    }
    let (next, merge) = owner.merge_segments(1..3, owner.seal_range(&rows, 2..6));
    let (context, original) =
        (next.get_context(), encode_transition(&owner.get_layout(), Some(&merge), &[]));
    assert_eq!(owner.verify_transition(&context, &original), Ok(()));
    let other_owner = RootContext { owner: OwnerId(9), ..context };
    assert_eq!(owner.verify_transition(&other_owner, &original), Err(InvalidArgument));
    assert_eq!(
        load_base_rows(&rows).verify_transition(&context, &original),
        Err(CommitmentMismatch)
    );
    let assert_error = |change: fn(&mut Merge), expected| {
        let mut proof: TransitionProof = decode(&original).unwrap();
        change(proof.merge.as_mut().unwrap());
        assert_eq!(owner.verify_transition(&context, &encode(&proof)), Err(expected));
    };
    assert_error(|merge| merge.suffix.clear(), CommitmentMismatch);
    assert_error(|merge| merge.prefix = Hash::ZERO, CommitmentMismatch);
    assert_error(
        |merge| merge.proof.trees.merged.row_count -= 1,
        Malformed("a merge changes row_count"),
    );
    assert_error(
        |merge| merge.proof.trees.merged.column_groups.push(1),
        Malformed("a merge changes the column groups"),
    );
    let omit_chunk = |merge: &mut Merge| {
        let content =
            chunk_tree::ItemContent::Omitted { chunk_count: 1, digests: [Hash::ZERO].into() };
        merge.proof.trees.replaced[0].items[0].content = content;
    };
    assert_error(omit_chunk, OmittedChunk);
    let enlarge = |merge: &mut Merge| {
        merge.proof.trees.replaced = vec![merge.proof.trees.merged.clone(); 2_049]
    };
    assert_error(enlarge, Malformed("a merge exceeds MAX_MERGED_PAGE_COUNT"));
}
