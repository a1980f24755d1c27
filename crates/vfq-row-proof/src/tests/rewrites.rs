//! Compactions, their parts, and the counters of transitions, by honest and dishonest owners.

use vfq_core::base_schema::AGE;
use vfq_core::encoding::{decode, encode};
use vfq_core::entry::RowTransition;
use vfq_core::hash::Hash;
use vfq_core::root::{CompactionProgress, OwnerRoot, RowCommitment, RowCounters};
use vfq_rows::RowBatch;

use super::owner::*;
use super::random::{Sampler, build_wide_schema};
use super::{Secret, run_malicious_prover};
use crate::VerifyError::*;
use crate::field::ZERO;
use crate::transition::{RootState, TransitionProof, open_without_retractions, verify_states};
use crate::*;

/// Enough rows of one column group for a compaction of 3 parts.
const LARGE_ROW_COUNT: usize = 540_000;

fn verify(old: &RootState, new: &RootState, proof: &[u8]) -> Result<(), VerifyError> {
    verify_states(Owner::NETWORK, Owner::ID, old, new, proof)
}

/// Returns the state after `part`, which must not be the last, if the verifier accepts it.
fn log_part(owner: &Owner, part: &ProvedPart) -> Result<Owner, VerifyError> {
    let proof = owner.encode_transition(Some(&Change::Rewrite(part.clone())), Lists::default());
    let next = decode::<TransitionProof>(&proof)?.apply(&owner.get_state())?;
    owner.verify_transition(&next, &proof)?;
    assert_eq!(next.commitment, owner.get_state().commitment);
    Ok(Owner { counters: next.counters, ..owner.clone() })
}

/// Verifies that `parts` lead from `owner` to `next`.
fn log_parts(owner: &Owner, parts: &[ProvedPart], next: &Owner) -> Result<(), VerifyError> {
    let (last, others) = parts.split_last().unwrap();
    let owner = others.iter().try_fold(owner.clone(), |owner, part| log_part(&owner, part))?;
    let proof = owner.encode_transition(Some(&Change::Rewrite(last.clone())), Lists::default());
    owner.verify_transition(&next.get_state(), &proof)
}

/// Returns the rows of an owner, and the owner after it has retracted the first 100.
fn load_large_owner() -> (RowBatch, Owner) {
    let rows = build_rows(AGE, (0..LARGE_ROW_COUNT as i64).map(|index| index % 111));
    let owner = load_base_rows(&rows).retract_rows(&rows.slice(0..100));
    (rows, owner)
}

#[test]
fn compaction_purges_a_prefix_of_the_retractions_and_keeps_the_live_rows() {
    let mut sampler = Sampler::new(3, build_wide_schema());
    let rows = sampler.sample_rows(40_000);
    let mut owner = Owner::load(&sampler.schema, &rows.slice(0..50));
    for row_count in [39_000, 39_900, 40_000] {
        owner = owner.append_rows(&rows, row_count).0;
    }
    let ranges = owner.get_layouts().rows.list_ranges();
    let retracted = [Vec::from_iter((60..39_500).step_by(7)), vec![0, 39_999]];
    for indexes in &retracted {
        owner = owner.retract_rows(&select_rows(&rows, indexes.iter().copied()));
    }
    let count_purged = |range: &std::ops::Range<u64>| {
        retracted[0].iter().filter(|&&index| range.contains(&(index as u64))).count() as u64
    };
    let plan =
        owner.get_layouts().plan_compaction(1, &Vec::from_iter(ranges.iter().map(count_purged)));
    let is_kept = |list: usize, index: &usize| retracted[list].binary_search(index).is_err();
    let unpurged = select_rows(&rows, (0..40_000).filter(|index| is_kept(0, index)));
    let mut end = ranges[plan.replaced.start].start;
    let created = Vec::from_iter(plan.row_counts.iter().map(|row_count| {
        end += row_count;
        owner.encode_range(&unpurged, end - row_count..end)
    }));
    let (next, parts) = owner.prove_rewrite(&plan, &created);
    assert_eq!(log_parts(&owner, &parts, &next), Ok(()));
    assert_eq!(next.get_state().counters.count_pending_retractions(), 2);
    let live =
        select_rows(&rows, (0..40_000).filter(|index| is_kept(0, index) && is_kept(1, index)));
    next.assert_proves(&live, &[sampler.sample_scan(), sampler.sample_scan()]);
}

#[test]
fn compaction_can_purge_every_row() {
    let rows = build_rows(AGE, [1, 2]);
    let owner = load_base_rows(&rows).retract_rows(&rows);
    let (next, parts) = owner.prove_rewrite(&owner.get_layouts().plan_compaction(1, &[2]), &[]);
    assert_eq!(log_parts(&owner, &parts, &next), Ok(()));
    assert_eq!(next.get_state().commitment, Owner::default().get_state().commitment);
    let (last, proof) = next.append_rows(&rows, 2);
    assert_eq!(next.verify_transition(&last.get_state(), &proof), Ok(()));
}

#[test]
fn rejects_a_compaction_that_changes_the_live_rows() {
    for (retracted, remaining, expected) in [
        (vec![1, 2], vec![2, 3], Ok(())),
        // A row that never existed, a row twice, another row instead, and a changed row.
        (vec![1, 7], vec![2, 3], Err(InvalidArgument)),
        (vec![1, 1], vec![2, 3], Err(InvalidArgument)),
        (vec![1, 2], vec![1, 3], Err(InvalidArgument)),
        (vec![1, 2], vec![2, 4], Err(InvalidArgument)),
    ] {
        let owner = load_base_rows(&build_rows(AGE, [1, 2, 2, 3]))
            .retract_rows(&build_rows(AGE, retracted));
        let created = [owner.encode_range(&build_rows(AGE, remaining), 0..2)];
        // The prover commits to its true total, to zero, or states zero beside its true commitment.
        for strategy in 0..3 {
            let clear_total = move |secret: Secret| match secret {
                Secret::Total([total]) if strategy == 1 => *total = ZERO,
                _ => {}
            };
            let (next, mut parts) = run_malicious_prover(clear_total, || {
                owner.prove_rewrite(&plan_rewrite(0..1, 1), &created)
            });
            if strategy == 2 {
                parts[0].total = [0; 32];
            }
            assert_eq!(log_parts(&owner, &parts, &next), expected, "strategy {strategy}");
        }
    }
}

#[test]
fn rejects_a_compaction_that_purges_other_than_the_first_retractions() {
    let rows = build_rows(AGE, [1, 2, 3]);
    let owner =
        load_base_rows(&rows).retract_rows(&rows.slice(1..2)).retract_rows(&rows.slice(0..1));
    let mut swapped = owner.clone();
    swapped.retractions.reverse();
    let (next, mut parts) =
        swapped.prove_rewrite(&plan_rewrite(0..1, 1), &[owner.encode_range(&rows, 1..3)]);
    let change = Change::Rewrite(parts.remove(0));
    let mut proof: TransitionProof =
        decode(&swapped.encode_transition(Some(&change), Lists::default())).unwrap();
    assert_eq!(
        owner.verify_transition(&next.get_state(), &encode(&proof)),
        Err(CommitmentMismatch)
    );
    let opening = &mut proof.openings.as_mut().unwrap().retractions;
    opening.prefix = Layout { segments: std::mem::take(&mut opening.suffix) }.compute_commitment();
    assert_eq!(
        owner.verify_transition(&next.get_state(), &encode(&proof)),
        Err(Malformed("a compaction does not purge the first retractions"))
    );
}

#[test]
fn accepts_the_parts_of_a_compaction_only_in_order_and_complete() {
    let (rows, owner) = load_large_owner();
    let created = [owner.encode_range(&rows, 100..LARGE_ROW_COUNT as u64)];
    let (next, parts) = owner.prove_rewrite(&plan_rewrite(0..1, 1), &created);
    let log_indexes = |indexes: &[usize]| {
        log_parts(&owner, &Vec::from_iter(indexes.iter().map(|&index| parts[index].clone())), &next)
    };
    assert_eq!(parts.len(), 3);
    assert_eq!(log_indexes(&[0, 1, 2]), Ok(()));
    assert_eq!(log_indexes(&[0, 1, 0, 1, 2]), Ok(()));
    for indexes in [&[2][..], &[0, 2], &[1, 2], &[0, 1, 1, 2], &[0, 1, 0, 2]] {
        assert_eq!(log_indexes(indexes), Err(UnexpectedPart), "{indexes:?}");
    }
    assert_eq!(log_indexes(&[0, 1]), Err(CommitmentMismatch));
    // Totals would show sums of rows if they were not blinded.
    assert!(parts.iter().all(|part| part.total != [0; 32]));

    // A part presents the chunks and the argument of another, or states another total.
    let started = log_part(&owner, &parts[0]).unwrap();
    let repeated = ProvedPart { index: 1, ..parts[0].clone() };
    assert!(log_part(&started, &repeated).is_err());
    let restated = ProvedPart { total: parts[0].total, ..parts[1].clone() };
    assert_eq!(log_part(&started, &restated).err(), Some(InvalidArgument));

    // The root states other progress.
    let proof =
        started.encode_transition(Some(&Change::Rewrite(parts[1].clone())), Lists::default());
    let state = log_part(&started, &parts[1]).unwrap().get_state();
    let progress = state.counters.compaction.unwrap();
    for compaction in [
        None,
        Some(CompactionProgress { next_part: 3, ..progress }),
        Some(CompactionProgress { total: [0; 32], ..progress }),
        Some(CompactionProgress { digest: Hash::ZERO, ..progress }),
    ] {
        let state = RootState { counters: RowCounters { compaction, ..state.counters }, ..state };
        assert_eq!(started.verify_transition(&state, &proof), Err(CounterMismatch));
    }
}

#[test]
fn rejects_the_last_part_of_a_false_compaction() {
    let (rows, owner) = load_large_owner();
    let prove_rewrite = |start: u64| {
        let created = [owner.encode_range(&rows, start..start + LARGE_ROW_COUNT as u64 - 100)];
        owner.prove_rewrite(&plan_rewrite(0..1, 1), &created)
    };
    let ((_, true_parts), (next, parts)) = (prove_rewrite(100), prove_rewrite(99));
    assert_eq!(log_parts(&owner, &parts, &next), Err(InvalidArgument));
    let mut mixed = [&true_parts[..2], &parts[2..]].concat();
    assert_eq!(log_parts(&owner, &mixed, &next), Err(UnexpectedPart));
    // The part claims the other digest, and the total that completes it.
    (mixed[2].digest, mixed[2].total) = (true_parts[2].digest, true_parts[2].total);
    assert_eq!(log_parts(&owner, &mixed, &next), Err(CommitmentMismatch));
}

#[test]
fn compaction_continues_between_appends_but_needs_its_old_segments() {
    let (rows, first) = load_large_owner();
    let created = [first.encode_range(&rows, 100..LARGE_ROW_COUNT as u64)];
    let (_, parts) = first.prove_rewrite(&plan_rewrite(0..1, 1), &created);
    let (mut layouts, mut state) = (first.get_layouts(), first.get_state());
    let appended = Lists {
        rows: list_summaries(&[first.encode_range(&rows, 0..5)]),
        retractions: list_summaries(&[first.encode_retractions(&rows.slice(200..202))]),
    };
    for (index, part) in parts.iter().enumerate() {
        assert_eq!(
            part.rewrite.find_next_part(Owner::NETWORK, Owner::ID, &state.counters),
            index as u32
        );
        let change = Change::Rewrite(part.clone());
        for change in [Some(&change), None] {
            let next = build_transition(&layouts, &state.counters, change, &appended).unwrap();
            let (commitment, row_count) =
                (next.layouts.compute_commitment(), next.layouts.row_count());
            let next_state = RootState { commitment, row_count, counters: next.counters };
            assert_eq!(verify(&state, &next_state, &next.proof), Ok(()));
            (layouts, state) = (next.layouts, next_state);
        }
    }
    let expected = RowCounters {
        retracted_count: 112,
        purged_count: 100,
        page_count: layouts.count_pages(),
        compaction: None,
    };
    assert_eq!((state.counters, &layouts.rows.segments[0]), (expected, &created[0].summary));
    let change = Change::Rewrite(parts[0].clone());
    let result = build_transition(&layouts, &state.counters, Some(&change), &appended);
    assert!(matches!(result, Err(ProveError::StaleRewrite)));

    // After two parts, the retraction that they purge is no longer in the list.
    let started = parts[..2].iter().fold(first, |owner, part| log_part(&owner, part).unwrap());
    let proof =
        started.encode_transition(Some(&Change::Rewrite(parts[2].clone())), Lists::default());
    let changed =
        Owner { retractions: vec![started.encode_retractions(&rows.slice(1..101))], ..started };
    let result = decode::<TransitionProof>(&proof).unwrap().apply(&changed.get_state());
    assert_eq!(result, Err(CommitmentMismatch));
}

#[test]
fn rejects_counters_that_do_not_match_the_segments() {
    let rows = build_rows(AGE, [1, 2, 3, 4]);
    let loaded = load_base_rows(&rows);
    let (retracted, retraction) =
        loaded.append_retractions(loaded.encode_retractions(&rows.slice(0..2)));
    let (compacted, mut parts) =
        retracted.prove_rewrite(&plan_rewrite(0..1, 1), &[loaded.encode_range(&rows, 2..4)]);
    let compaction =
        retracted.encode_transition(Some(&Change::Rewrite(parts.remove(0))), Lists::default());
    let counters = RowCounters { retracted_count: 4, purged_count: 4, ..RowCounters::default() };
    let cleared = Owner { counters, ..Owner::default() };
    let clearing = retracted.encode_transition(Some(&Change::Clear), Lists::default());
    let changes: [fn(&mut RowCounters); 7] = [
        |counters| counters.retracted_count += 1,
        |counters| counters.retracted_count -= 1,
        |counters| counters.purged_count += 1,
        |counters| counters.purged_count = counters.purged_count.wrapping_sub(1),
        |counters| counters.page_count += 1,
        |counters| counters.page_count = counters.page_count.wrapping_sub(1),
        |counters| {
            counters.compaction =
                Some(CompactionProgress { digest: Hash::ZERO, next_part: 1, total: [0; 32] })
        },
    ];
    for (old, new, proof) in [
        (&loaded, &retracted, retraction),
        (&retracted, &compacted, compaction),
        (&retracted, &cleared, clearing),
    ] {
        let state = new.get_state();
        assert_eq!(old.verify_transition(&state, &proof), Ok(()));
        let more_rows = RootState { row_count: state.row_count + 1, ..state };
        assert_eq!(old.verify_transition(&more_rows, &proof), Err(CommitmentMismatch));
        for change in changes {
            let mut state = state;
            change(&mut state.counters);
            assert_eq!(old.verify_transition(&state, &proof), Err(CounterMismatch));
        }
    }
}

/// No logged root vouches for these counters. Invented progress would complete any compaction.
#[test]
fn transition_without_a_base_starts_only_from_purged_rows() {
    let owner = load_base_rows(&build_rows(AGE, [1]));
    let proof = Owner::default().encode_transition(None, owner.get_lists());
    let verify_base = |base_counters: RowCounters| {
        let hash = owner.get_state().commitment;
        let root = OwnerRoot {
            owner: Owner::ID,
            version: 1,
            previous_root: Hash::ZERO,
            row_count: 1,
            row_log_root: Hash::ZERO,
            attribute_count: 0,
            row_commitment: Some(RowCommitment { hash, segment_row_counts: [1].into() }),
            counters: RowCounters { page_count: base_counters.page_count + 1, ..base_counters },
            retraction_segment_row_counts: [].into(),
            load_history: [].into(),
            legacy_views: None,
        };
        let transition = RowTransition { base: None, base_counters, proof: proof.clone().into() };
        verify_transition(Owner::NETWORK, &root, &transition)
    };
    let purged = RowCounters { retracted_count: 5, purged_count: 5, ..RowCounters::default() };
    assert_eq!(verify_base(purged), Ok(()));
    assert_eq!(verify_base(RowCounters { purged_count: 4, ..purged }), Err(CommitmentMismatch));
    assert_eq!(verify_base(RowCounters { page_count: 1, ..purged }), Err(CounterMismatch));
    let compaction = Some(CompactionProgress { digest: Hash::ZERO, next_part: 1, total: [0; 32] });
    assert_eq!(verify_base(RowCounters { compaction, ..purged }), Err(CounterMismatch));
}

#[test]
fn rejects_more_retractions_than_rows() {
    let owner = load_base_rows(&build_rows(AGE, [1]));
    let (next, proof) =
        owner.append_retractions(owner.encode_retractions(&build_rows(AGE, [1, 1])));
    assert_eq!(owner.verify_transition(&next.get_state(), &proof), Err(CounterMismatch));
}

/// The owner presents the commitment to both lists as the chain of its rows.
#[test]
fn rejects_an_append_that_drops_the_list_of_retractions() {
    let rows = build_rows(AGE, [1, 2]);
    let owner = load_base_rows(&rows).retract_rows(&rows.slice(0..1));
    let mut proof: TransitionProof = decode(&owner.append_rows(&rows, 2).1).unwrap();
    assert_eq!(owner.verify_transition(&owner.get_state(), &encode(&proof)), Ok(()));
    for openings in [None, Some(open_without_retractions(owner.get_state().commitment))] {
        proof.openings = openings;
        assert_eq!(proof.apply(&owner.get_state()), Err(CommitmentMismatch));
    }
}

#[test]
fn first_transition_from_a_root_without_page_count_lists_its_segments() {
    let create_summary = |index: u64| SegmentSummary {
        row_count: 1 + index,
        column_groups: (0..300).collect(),
        digest: Hash::ZERO,
    };
    let rows = Layout { segments: (0..4_096).map(create_summary).collect() };
    let layouts = Lists { rows, ..Lists::default() };
    let (commitment, row_count) = (layouts.compute_commitment(), layouts.row_count());
    let old = RootState { commitment, row_count, counters: RowCounters::default() };
    let next = build_transition(&layouts, &old.counters, None, &Lists::default()).unwrap();
    assert_eq!(next.counters.page_count, layouts.count_pages());
    let new = RootState { counters: next.counters, ..old };
    assert_eq!(verify(&old, &new, &next.proof), Ok(()));
    assert_eq!(verify(&old, &old, &next.proof), Err(CounterMismatch));

    // Hiding segments in the prefix would lower `page_count`.
    let mut proof: TransitionProof = decode(&next.proof).unwrap();
    let opening = &mut proof.openings.as_mut().unwrap().rows;
    opening.prefix = Layout { segments: opening.suffix.drain(..1).collect() }.compute_commitment();
    assert_eq!(proof.apply(&old), Err(CounterMismatch));
    proof.openings = None;
    assert_eq!(proof.apply(&old), Err(CounterMismatch));
}

/// Every code and date is distinct, which makes the key tables as large as they can be.
#[test]
fn largest_part_fits_a_transition() {
    use vfq_core::base_schema::{DIAGNOSIS_CODE, DRUG_CODE, SERVICE_DATE};

    let row_count = 1 << 19;
    let mut rows = build_rows(SERVICE_DATE, (0..row_count).map(|index| index % 40_000));
    for (attribute, factor) in [(DIAGNOSIS_CODE, 1), (DRUG_CODE, 7_919)] {
        let get_code = |index: i64| {
            let code = format!("{:06}", index * factor % row_count);
            vfq_core::value::Value::from(format!("{}.{}", &code[..3], &code[3..]).as_str())
        };
        rows.columns.extend(build_rows(attribute, (0..row_count).map(get_code)).columns);
    }
    let owner = load_base_rows(&rows);
    let (next, parts) = owner.prove_rewrite(&plan_rewrite(0..1, 0), &owner.segments);
    assert_eq!(log_parts(&owner, &parts, &next), Ok(()));
    let sizes = Vec::from_iter(parts.iter().map(|part| encode(part).len()));
    // The remainder is for the summaries of 4,096 segments, in the part and in the openings.
    assert!(sizes.len() == 2 && sizes.iter().all(|&size| size < 600_000), "{sizes:?}");
}
