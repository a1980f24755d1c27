//! Transitions that move segments between the lists, or reuse the parts of a rewrite.

use vfq_core::base_schema::AGE;
use vfq_core::encoding::{decode, encode};
use vfq_core::hash::Hash;
use vfq_core::ids::OwnerId;
use vfq_core::root::{CompactionProgress, RowCounters};

use crate::VerifyError::*;
use crate::generators::ProofVersion;
use crate::layout::{MAX_GROUP_COUNT, extend_commitment, hash_empty_list};
use crate::tests::owner::*;
use crate::transition::{Appended, ListOpening, RootState, TransitionProof, verify_states};
use crate::*;

/// Returns the state that `proof` leads to from `old`, if the verifier accepts it.
fn admit_proof(old: &RootState, proof: &TransitionProof) -> Result<RootState, VerifyError> {
    let new = proof.apply(old)?;
    verify_states(Owner::NETWORK, Owner::ID, old, &new, &encode(proof)).map(|()| new)
}

fn build_proof(owner: &Owner, change: Change) -> TransitionProof {
    decode(&owner.encode_transition(Some(&change), Lists::default())).unwrap()
}

fn list_openings(segments: &[SegmentSummary], joined_commitment: Hash) -> Vec<ListOpening> {
    let mut openings = vec![ListOpening { prefix: joined_commitment, suffix: Vec::new() }];
    for start in 0..=segments.len() {
        for end in start..=segments.len() {
            let prefix = extend_commitment(hash_empty_list(), &segments[..start]);
            openings.push(ListOpening { prefix, suffix: segments[end..].to_vec() });
        }
    }
    openings
}

/// The retractions are the very segments of the rows, so each valid part could apply to either
/// list. Whatever the owner opens, the result is the state that an honest owner reaches.
#[test]
fn no_opening_applies_a_part_to_other_segments() {
    let rows = build_rows(AGE, [1, 2, 3]);
    let mut owner = load_base_rows(&Default::default());
    let segments = [0..1, 1..2, 2..3].map(|range| owner.encode_range(&rows, range));
    owner.segments = segments.to_vec();
    for segment in &segments[..2] {
        owner = owner.append_retractions(segment.clone()).0;
    }
    let (state, merged) = (owner.get_state(), [owner.encode_range(&rows, 0..2)]);
    let openings = list_openings(&list_summaries(&segments), state.commitment);
    let retraction_openings = list_openings(&list_summaries(&segments[..2]), state.commitment);
    let openings = [openings, retraction_openings].concat();
    for (plan, created) in [
        (plan_rewrite(0..2, 0), &merged[..]),
        (RewritePlan { list: ListKind::Retractions, ..plan_rewrite(0..2, 0) }, &merged),
        (plan_rewrite(0..2, 1), &segments[1..2]),
        (plan_rewrite(0..2, 2), &[]),
    ] {
        let (next, mut parts) = owner.prove_rewrite(&plan, created);
        let (mut proof, mut states) =
            (build_proof(&owner, Change::Rewrite(parts.remove(0))), vec![]);
        for (rows, retractions) in
            openings.iter().flat_map(|rows| openings.iter().map(move |other| (rows, other)))
        {
            proof.openings = Some(Lists { rows: rows.clone(), retractions: retractions.clone() });
            states.extend(admit_proof(&state, &proof).ok());
        }
        states.dedup();
        assert_eq!(states, [next.get_state()], "{plan:?}");
    }
}

/// The owner states the digest that fits the changed claim, and keeps the argument.
#[test]
fn argument_of_a_part_is_bound_to_its_owner_and_to_the_roles_of_its_segments() {
    let rows = build_rows(AGE, [1, 2, 3]);
    let owner = load_base_rows(&rows).retract_rows(&rows.slice(0..1));
    let (_, parts) =
        owner.prove_rewrite(&plan_rewrite(0..1, 1), &[owner.encode_range(&rows, 1..3)]);
    let verify_part = |owner, change: fn(&mut Rewrite)| {
        let mut part = parts[0].clone();
        change(&mut part.rewrite);
        part.digest = part.rewrite.compute_digest(Owner::NETWORK, owner);
        part.verify(Owner::NETWORK, owner)
    };
    assert_eq!(verify_part(Owner::ID, |_| {}), Ok(()));
    assert_eq!(verify_part(OwnerId(9), |_| {}), Err(InvalidArgument));
    // In each, the chunks keep their order and their signs.
    let changes: [fn(&mut Rewrite); 3] = [
        |rewrite| rewrite.list = ListKind::Retractions,
        |rewrite| rewrite.purged.append(&mut rewrite.created),
        |rewrite| rewrite.created.insert(0, rewrite.purged.remove(0)),
    ];
    for change in changes {
        assert_eq!(verify_part(Owner::ID, change), Err(InvalidArgument));
    }
}

/// The second compaction would remove another equal row for the same retraction.
#[test]
fn rejects_a_compaction_that_is_applied_twice() {
    let (row, mut owner) = (build_rows(AGE, [1]), load_base_rows(&build_rows(AGE, [1])));
    owner.segments.push(owner.segments[0].clone());
    let owner = owner.retract_rows(&row);
    let (next, mut parts) = owner.prove_rewrite(&plan_rewrite(0..1, 1), &[]);
    let mut proof = build_proof(&owner, Change::Rewrite(parts.remove(0)));
    assert_eq!(admit_proof(&owner.get_state(), &proof), Ok(next.get_state()));
    proof.openings.as_mut().unwrap().rows.suffix.clear();
    assert_eq!(admit_proof(&next.get_state(), &proof), Err(CommitmentMismatch));
    proof.openings = None;
    assert_eq!(admit_proof(&next.get_state(), &proof), Err(CommitmentMismatch));
}

#[test]
fn clearing_counts_every_live_row_and_ends_a_compaction() {
    let rows = build_rows(AGE, [1, 2, 3]);
    let owner = load_base_rows(&rows).retract_rows(&rows.slice(0..1));
    let (mut old, mut proof) = (owner.get_state(), build_proof(&owner, Change::Clear));
    let progress = CompactionProgress { digest: Hash::ZERO, next_part: 1, total: [0; 32] };
    old.counters.compaction = Some(progress);
    // Appending the same segment again does not offset the count.
    proof.appended.rows = Appended(list_summaries(&owner.segments));
    let expected =
        RowCounters { retracted_count: 3, purged_count: 3, page_count: 1, compaction: None };
    assert_eq!(
        admit_proof(&old, &proof).map(|new| (new.row_count, new.counters)),
        Ok((3, expected))
    );

    (old.counters.retracted_count, old.counters.purged_count) = (u64::MAX, u64::MAX - 1);
    assert_eq!(admit_proof(&old, &proof), Err(CounterMismatch));
}

/// Version 1 would extend the commitment to both lists like a chain of rows.
#[test]
fn rejects_a_transition_of_version_1_from_a_root_with_retractions() {
    let rows = build_rows(AGE, [1, 2]);
    let owner = load_base_rows(&rows).retract_rows(&rows.slice(0..1));
    let (old, appended) = (owner.get_state(), list_summaries(&owner.segments));
    let commitment = extend_commitment(old.commitment, &appended);
    let proof = encode(&transition_v1::TransitionProof {
        version: ProofVersion::V1,
        merge: None,
        appended,
    });
    // The second form has its version in a padded varint.
    for proof in [proof.clone(), [&[0x80], &proof[..]].concat()] {
        for counters in [old.counters, RowCounters::default()] {
            let new = RootState { commitment, row_count: 3, counters };
            assert_eq!(owner.verify_transition(&new, &proof), Err(CounterMismatch));
        }
    }
}

/// A summary that repeats the previous column groups takes 35 bytes, and decodes to 16 kB.
#[test]
fn rejects_a_small_transition_that_decodes_to_millions_of_column_groups() {
    let column_groups = Vec::from_iter(0..MAX_GROUP_COUNT as u32);
    let summary = SegmentSummary { row_count: 1, column_groups, digest: Hash::ZERO };
    let empty = Owner::default();
    let mut proof: TransitionProof =
        decode(&empty.encode_transition(None, Lists::default())).unwrap();
    let malformed = Err(Malformed("the encoding or its version is invalid"));
    for (segment_count, expected) in [(512, Ok(())), (513, malformed)] {
        proof.appended.rows = Appended(vec![summary.clone(); segment_count]);
        assert_eq!(admit_proof(&empty.get_state(), &proof).map(drop), expected);
    }
}
