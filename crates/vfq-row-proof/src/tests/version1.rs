//! Transitions of version 1, which owners no longer write and every replica still verifies.

use std::ops::Range;

use vfq_core::base_schema::AGE;
use vfq_core::encoding::encode;
use vfq_core::hash::Hash;
use vfq_core::root::RowCounters;

use super::owner::*;
use super::transitions::load_halves;
use super::{Secret, run_malicious_prover};
use crate::VerifyError::*;
use crate::generators::ProofVersion;
use crate::prover::{SegmentReader, build_trees, list_opened_chunks, take_pages};
use crate::transition::{RootState, verify_states};
use crate::transition_v1::{Merge, TransitionProof};
use crate::*;

/// Returns the version in which `merged` replaces the segments `replaced`, and the merge.
fn prove_merge(owner: &Owner, replaced: Range<usize>, merged: EncodedSegment) -> (Owner, Merge) {
    let mut next = owner.clone();
    let mut segments = Vec::from_iter(next.segments.splice(replaced.clone(), [merged.clone()]));
    segments.push(merged);
    let selections = Vec::from_iter(segments.iter().map(|segment| {
        let reader = SegmentReader { summary: &segment.summary, source: segment };
        (reader, reader.select_chunks(&|_, _| true).unwrap())
    }));
    let groups = &next.segments[replaced.start].summary.column_groups;
    let mut chunks = list_opened_chunks(&selections);
    let pages = take_pages(&mut chunks, groups).unwrap();
    let mut trees = build_trees(selections, groups, &chunks).unwrap();
    let prefix = Layout { segments: list_summaries(&owner.segments[..replaced.start]) };
    let mut merge = Merge {
        prefix: prefix.compute_commitment(),
        merged: trees.pop().unwrap(),
        replaced: trees,
        argument: Vec::new(),
        suffix: list_summaries(&owner.segments[replaced.end..]),
    };
    let relation =
        merge.open_chunks().unwrap().run_argument(Owner::NETWORK, Owner::ID, None, Some(pages));
    merge.argument = relation.unwrap().write_argument().unwrap();
    (next, merge)
}

fn verify_with_counters(
    [old, new]: [(&Owner, RowCounters); 2],
    merge: Option<Merge>,
    appended: &[EncodedSegment],
) -> Result<(), VerifyError> {
    let [old, new] =
        [old, new].map(|(owner, counters)| RootState { counters, ..owner.get_state() });
    let proof =
        TransitionProof { version: ProofVersion::V1, merge, appended: list_summaries(appended) };
    verify_states(Owner::NETWORK, Owner::ID, &old, &new, &encode(&proof))
}

fn verify_merge(old: &Owner, (new, merge): (Owner, Merge)) -> Result<(), VerifyError> {
    verify_with_counters([old, &new].map(|owner| (owner, RowCounters::default())), Some(merge), &[])
}

#[test]
fn accepts_an_append_only_between_roots_without_counters() {
    let rows = build_rows(AGE, [1, 2, 3, 4]);
    let (old, new) = (load_base_rows(&rows.slice(0..2)), load_halves(&rows));
    let verify_append = |old_counters, new_counters, first_index| {
        let roots = [(&old, old_counters), (&new, new_counters)];
        verify_with_counters(roots, None, &new.segments[first_index..])
    };
    let (zero, counters) = (RowCounters::default(), old.get_state().counters);
    assert_eq!(verify_append(zero, zero, 1), Ok(()));
    assert_eq!(verify_append(zero, zero, 0), Err(CommitmentMismatch));
    assert_eq!(verify_append(counters, zero, 1), Err(CounterMismatch));
    assert_eq!(verify_append(zero, counters, 1), Err(CounterMismatch));
}

#[test]
fn accepts_only_a_merge_that_permutes_the_rows_within_their_bounds() {
    let owner = load_halves(&build_rows(AGE, [1, 2, 3, 4]));
    for (ages, expected) in [([4, 1, 3, 2], Ok(())), ([1, 2, 3, 5], Err(InvalidArgument))] {
        let merged = owner.encode_range(&build_rows(AGE, ages), 0..4);
        assert_eq!(verify_merge(&owner, prove_merge(&owner, 0..2, merged)), expected);
    }
    let rows = build_sorted_rows();
    let owner = load_halves(&rows);
    for (is_hidden, expected) in [(false, Ok(())), (true, Err(InvalidArgument))] {
        let hide_first_chunk = move |secret: Secret| match secret {
            Secret::Bounds(bounds) if is_hidden => bounds[0] = bounds[1],
            _ => {}
        };
        let merged =
            run_malicious_prover(hide_first_chunk, || owner.encode_range(&rows, 0..16_384));
        assert_eq!(verify_merge(&owner, prove_merge(&owner, 0..2, merged)), expected);
    }
}

#[test]
fn rejects_altered_merges_of_version_1() {
    let rows = build_rows(AGE, 0..8);
    let mut owner = load_base_rows(&rows.slice(0..2));
    for row_count in [4, 6, 8] {
        owner = owner.append_rows(&rows, row_count).0;
    }
    let original = prove_merge(&owner, 1..3, owner.encode_range(&rows, 2..6));
    let assert_result = |change: fn(&mut Merge), expected| {
        let mut changed = original.clone();
        change(&mut changed.1);
        assert_eq!(verify_merge(&owner, changed), expected);
    };
    assert_result(|_| {}, Ok(()));
    assert_result(|merge| merge.suffix.clear(), Err(CommitmentMismatch));
    assert_result(|merge| merge.prefix = Hash::ZERO, Err(CommitmentMismatch));
    assert_result(|merge| merge.merged.row_count -= 1, Err(Malformed("a merge changes row_count")));
    assert_result(
        |merge| merge.merged.column_groups.push(1),
        Err(Malformed("a merge changes the column groups")),
    );
    let omit_chunk = |merge: &mut Merge| {
        merge.replaced[0].items[0].content =
            chunk_tree::ItemContent::Omitted { chunk_count: 1, digests: [Hash::ZERO].into() };
    };
    assert_result(omit_chunk, Err(OmittedChunk));
    assert_result(
        |merge| merge.replaced = vec![merge.merged.clone(); 2_049],
        Err(Malformed("a merge exceeds MAX_MERGED_PAGE_COUNT")),
    );
}
