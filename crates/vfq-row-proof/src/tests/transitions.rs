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
use crate::field::{Scalar, ZERO};
use crate::transition::{RootState, TransitionProof, verify_states};
use crate::*;

const AGES: [i64; 4] = [1, 2, 3, 4];

/// Returns an owner whose two segments each have half of `rows`.
pub fn load_halves(rows: &RowBatch) -> Owner {
    load_base_rows(&rows.slice(0..rows.row_count / 2)).append_rows(rows, rows.row_count as u64).0
}

/// Verifies the proof, by a prover that follows `strategy`, that `merged` replaces all segments.
/// It commits to a total of zero, true or not.
pub fn verify_merge(
    owner: &Owner,
    merged: EncodedSegment,
    mut strategy: impl FnMut(Secret) + 'static,
) -> Result<(), VerifyError> {
    let strategy = move |secret: Secret| match secret {
        Secret::Total([total]) => *total = ZERO,
        secret => strategy(secret),
    };
    let (next, merge) =
        run_malicious_prover(strategy, || owner.merge_segments(0..owner.segments.len(), merged));
    owner.verify_transition(
        &next.get_state(),
        &owner.encode_transition(Some(&merge), Lists::default()),
    )
}

#[test]
fn rejects_the_version_of_a_fast_scan_proof() {
    let (owner, rows) = (load_base_rows(&RowBatch::default()), build_rows(AGE, AGES));
    let (next, mut proof) = owner.append_rows(&rows, 4);
    assert_eq!(owner.verify_transition(&next.get_state(), &proof), Ok(()));
    proof[0] = generators::ProofVersion::V2Fast as u8;
    let expected = Err(Malformed("only a scan proof has a fast form"));
    assert_eq!(owner.verify_transition(&next.get_state(), &proof), expected);
}

#[test]
fn rejects_an_append_that_does_not_extend_the_old_layout() {
    let rows = build_rows(AGE, AGES);
    let owner = load_base_rows(&rows.slice(0..2));
    let (next, proof) = owner.append_rows(&rows, 4);
    let (state, empty) = (next.get_state(), Owner::default());
    assert_eq!(owner.verify_transition(&state, &proof), Ok(()));
    assert_eq!(empty.verify_transition(&state, &proof), Err(CommitmentMismatch));
    let first_proof = empty.encode_transition(None, next.get_lists());
    assert_eq!(empty.verify_transition(&state, &first_proof), Ok(()));
    assert_eq!(owner.verify_transition(&state, &first_proof), Err(CommitmentMismatch));
    let rewritten = load_halves(&build_rows(AGE, [9, 2, 3, 4])).get_state();
    for state in [rewritten, RootState { row_count: 5, ..state }] {
        assert_eq!(owner.verify_transition(&state, &proof), Err(CommitmentMismatch));
    }
}

#[test]
fn rejects_invalid_appended_segments() {
    for (row_count, column_groups) in [
        (0, vec![0]),
        (MAX_SEGMENT_ROW_COUNT + 1, vec![0]),
        (1, vec![1]),
        (1, vec![0, 2, 1]),
        (1, (0..=layout::MAX_GROUP_COUNT as u32).collect()),
        (1, (0..MAX_TRANSITION_PROOF_BYTES as u32).collect()),
    ] {
        let summary = SegmentSummary { row_count, column_groups, digest: Hash::ZERO };
        let segments = vec![EncodedSegment { summary, bytes: Vec::new() }];
        let (empty, next) = (Owner::default(), Owner { segments, ..Owner::default() });
        let proof = empty.encode_transition(None, next.get_lists());
        assert!(matches!(empty.verify_transition(&next.get_state(), &proof), Err(Malformed(_))));
    }
}

#[test]
fn accepts_only_a_merge_that_permutes_the_rows() {
    let owner = load_halves(&build_rows(AGE, AGES));
    let verify_ages = |ages: [Option<i64>; 4]| {
        let rows = build_rows(AGE, ages.map(|age| age.map_or(Value::Null, Value::from)));
        verify_merge(&owner, owner.encode_range(&rows, 0..4), |_| {})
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
    for slot in 0..=20 {
        let mut group = 0;
        let change_page = move |secret: Secret| {
            if let Secret::EncodedPage(page) = secret {
                if slot == 20 {
                    (0..9).for_each(|slot| page.get_slot_mut(slot).swap(7, 8));
                } else if slot / 10 == group {
                    page.get_slot_mut(slot % 10)[7] ^= 1;
                }
                group += 1;
            }
        };
        let merged = run_malicious_prover(change_page, || owner.encode_range(&rows, 0..8));
        // Stored segments lack the last slot.
        let (digest, mut group) = (merged.summary.digest, 0);
        let restore_last_slot = move |secret: Secret| match secret {
            Secret::ReadPage(summary, page) if summary.digest == digest => {
                page.get_slot_mut(9)[7] = u64::from(slot == 10 * group + 9);
                group += 1;
            }
            _ => {}
        };
        let result = verify_merge(&owner, merged, restore_last_slot);
        assert_eq!(result, Err(InvalidArgument), "slot {slot}");
    }
}

#[test]
fn rejects_a_merge_that_is_proved_on_other_rows() {
    let owner = load_halves(&build_rows(AGE, AGES));
    let merged = owner.encode_range(&build_rows(AGE, [1, 2, 3, 5]), 0..4);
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
        let (merged, mut count) = (owner.encode_range(&build_rows(AGE, [1, 2, 3, 5]), 0..4), 0);
        let result = verify_merge(&owner, merged, move |secret| {
            let Secret::Variables(mut variables) = secret else { return };
            let Some(last) = variables.values.len().checked_sub(1) else { return };
            // Only numerators change. A layer's last variable is a denominator.
            let mut excluded = vec![last];
            if variables.committed_count == 1 {
                let sum: Scalar = variables.values[1..].iter().step_by(3).sum();
                variables.values[1] -= sum;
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
    let (next, merge) = owner.merge_segments(1..3, owner.encode_range(&rows, 2..6));
    let (state, original) =
        (next.get_state(), owner.encode_transition(Some(&merge), Lists::default()));
    assert_eq!(owner.verify_transition(&state, &original), Ok(()));
    assert_eq!(
        verify_states(Owner::NETWORK, OwnerId(9), &owner.get_state(), &state, &original),
        Err(CommitmentMismatch)
    );
    assert_eq!(load_base_rows(&rows).verify_transition(&state, &original), Err(CommitmentMismatch));
    let verify_changed = |change: &dyn Fn(&mut TransitionProof)| {
        let mut proof: TransitionProof = decode(&original).unwrap();
        change(&mut proof);
        owner.verify_transition(&state, &encode(&proof))
    };
    let changes: [fn(&mut TransitionProof); 4] = [
        |proof| proof.openings.as_mut().unwrap().rows.suffix.clear(),
        |proof| proof.openings.as_mut().unwrap().rows.prefix = Hash::ZERO,
        |proof| proof.openings = None,
        |proof| proof.change = None,
    ];
    changes.iter().for_each(|change| assert_eq!(verify_changed(change), Err(CommitmentMismatch)));
    let assert_error = |change: fn(&mut ProvedPart), expected| {
        let change_part = |proof: &mut TransitionProof| match &mut proof.change {
            Some(Change::Rewrite(part)) => change(part),
            _ => unreachable!(),
        };
        assert_eq!(verify_changed(&change_part), Err(expected));
    };
    assert_error(
        |part| part.rewrite.created[0].row_count -= 1,
        Malformed("the row counts of a rewrite do not add up"),
    );
    assert_error(|part| part.index = 1, Malformed("the index of a part is out of range"));
    assert_error(|part| part.digest = Hash::ZERO, CommitmentMismatch);
    assert_error(|part| part.trees.swap(0, 1), CommitmentMismatch);
    assert_error(
        |part| part.trees.truncate(2),
        Malformed("a part lacks one tree for each segment"),
    );
    let omit_chunk = |part: &mut ProvedPart| {
        let content = &mut part.trees[0].items[0].content;
        let chunk_tree::ItemContent::Chunk(commitments) = content else { unreachable!() };
        let digests =
            chunk_tree::TreeNode::from_chunk(commitments, chunk_tree::Bounds::ALL).digests;
        *content = chunk_tree::ItemContent::Omitted { chunk_count: 1, digests };
    };
    assert_error(omit_chunk, OmittedChunk);
}
