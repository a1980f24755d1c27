//! The rules that the model does not predict: plans, identities and the details of refusals.

use vfq_core::base_schema::{AGE, SERVICE_DATE};
use vfq_rows::RowBatch;

use super::harness::*;
use crate::LoadMode::{Append, Delete, Replace, Upsert};
use crate::testing::list_batch_rows;
use crate::*;

fn get_counts(plan: &Plan) -> [u64; 3] {
    [plan.added_count, plan.retracted_count, plan.unchanged_count]
}

#[test]
fn reexport_of_several_blocks_commits_only_the_difference() {
    for has_key in [true, false] {
        let build = |rows: &[_]| if has_key { build_keyed(rows, 0) } else { build_keyless(rows) };
        let mut site = Site::new();
        site.store_batch(&declare(Replace, has_key, 1), &build(&build_rows(0..70_000, 40)));
        let mut rows = [build_rows(10..69_000, 40), build_rows(69_000..70_500, 41)].concat();
        let plan = site.store_batch(&declare(Replace, has_key, 2), &build(&rows));
        assert_eq!(get_counts(&plan), [1_500, 1_010, 68_990]);
        let change = DateChange {
            date: Some(FIRST_DATE),
            stored_count: 7_000,
            added_count: 150,
            retracted_count: 101,
        };
        assert_eq!(
            (plan.dates[0], plan.earlier_loads[0].0.number, plan.earlier_loads[0].1),
            (change, 1, 1_010)
        );
        // A small load takes the path with the filter.
        let small = Declaration {
            range: DateRange { from: Some(FIRST_DATE + 9), to: None },
            ..declare(Replace, has_key, 3)
        };
        site.store_batch(&small, &build(&build_rows([19], 42)));
        rows.retain(|row| row[&SERVICE_DATE] != (FIRST_DATE + 9).into());
        rows.extend(build_rows([19], 42));
        rows.sort();
        assert_eq!(site.list_rows(), rows);
    }
}

#[test]
fn new_keys_adopt_equal_rows_and_the_lowest_index_is_retracted() {
    let mut site = Site::new();
    let rows = build_rows([5, 5, 5], 40);
    site.store_batch(&declare(Append, false, 1), &build_keyless(&rows));
    let batch = LoadBatch { keys: vec![1, 2], ..build_keyless(&rows[..2]) };
    assert_eq!(get_counts(&site.store_batch(&declare(Replace, true, 2), &batch)), [0, 1, 2]);
    assert_eq!(site.get_snapshot().list_retractions(0..9), [0]);
    let deletions =
        LoadBatch { keys: vec![2, 9], ..RowBatch { row_count: 2, ..RowBatch::default() }.into() };
    let plan = site.store_batch(&declare(Delete, true, 3), &deletions);
    assert_eq!((get_counts(&plan), plan.unmatched_deletion_count), ([0, 1, 0], 1));
}

#[test]
fn column_that_is_null_in_a_whole_load_matches_no_stored_value() {
    let rows = build_rows(0..2, 40);
    let mut blank_rows = rows.clone();
    blank_rows.iter_mut().for_each(|row| _ = row.remove(&AGE));
    for (mode, expected) in [(Replace, [2, 2, 0]), (Append, [2, 0, 0])] {
        let mut site = Site::new();
        site.store_batch(&declare(mode, false, 1), &build_keyless(&rows));
        let plan = site.store_batch(&declare(mode, false, 2), &build_keyless(&blank_rows));
        assert_eq!(get_counts(&plan), expected);
        assert!(blank_rows.iter().all(|row| site.list_rows().contains(row)));
    }
}

#[test]
fn refusals_name_their_records() {
    let mut site = Site::new();
    site.store_batch(&declare(Append, true, 1), &build_keyed(&build_rows(0..3, 40), 0));
    let rows = [build_rows([7, 8], 40), build_rows([1], 41), build_rows([8], 41)].concat();
    let refusal = site.refuse_batch(&declare(Append, true, 2), &build_keyed(&rows[..3], 0));
    assert_eq!(refusal, Refusal::ChangedRecords { record_index: 2, key_count: 1 });
    let refusal = site.refuse_batch(&declare(Upsert, true, 2), &build_keyed(&rows, 0));
    assert_eq!(refusal.list_record_indexes(), [3, 1]);
    let ranged = Declaration {
        range: DateRange { from: Some(FIRST_DATE + 2), to: None },
        ..declare(Upsert, true, 2)
    };
    let refusal = site.refuse_batch(&ranged, &build_keyed(&rows, 0));
    assert_eq!(refusal, Refusal::OutsideRange { record_index: 2, date: Some(FIRST_DATE + 1) });
}

#[test]
fn known_identity_with_another_meaning_is_an_error() {
    let (site, append) = (Site::new(), declare(Append, false, 1));
    let [batch, other] = [40, 41].map(|age| [build_keyless(&build_rows(0..3, age))]);
    for is_labeled in [false, true] {
        let request = CommitRequest { is_labeled, ..CommitRequest::new(LoadId::generate()) };
        assert!(matches!(site.commit(&append, &batch, &request), Ok(LoadOutcome::Stored(..))));
        assert!(matches!(site.commit(&append, &batch, &request), Ok(LoadOutcome::Duplicate(_))));
        let message = site.commit(&append, &other, &request).unwrap_err().to_string();
        assert!(
            message.contains(if is_labeled { "had other rows" } else { "other values" }),
            "{message}"
        );
    }
}

#[test]
fn watcher_skips_an_undone_file_even_with_another_mapping() {
    let (mut site, replace) = (Site::new(), declare(Replace, false, 1));
    let batch = build_keyless(&build_rows(0..3, 40));
    site.store_batch(&replace, &batch);
    site.undo(1, false).unwrap();
    let request = CommitRequest {
        skips_undone: true,
        mapping_digest: vfq_core::hash::Hash([1; 32]),
        ..build_request(&batch)
    };
    let outcome = site.commit(&replace, std::slice::from_ref(&batch), &request).unwrap();
    assert!(
        matches!(outcome, LoadOutcome::Duplicate(LoadSummary { is_undone: true, .. })),
        "{outcome:?}"
    );
    assert_eq!(site.store_batch(&replace, &batch).added_count, 3);
}

#[test]
fn watcher_skips_an_undone_file_once_its_mapping_finds_a_time() {
    let (mut site, upsert) = (Site::new(), declare(Upsert, true, 1));
    let batch = build_keyed(&build_rows(0..3, 40), 0);
    site.store_batch(&Declaration { mode: None, as_of_us: None, ..upsert.clone() }, &batch);
    site.undo(1, false).unwrap();
    let request = CommitRequest { skips_undone: true, ..build_request(&batch) };
    site.commit(&upsert, &[batch], &request).unwrap();
    assert_eq!(site.list_rows(), []);
}

#[test]
fn assignment_moves_the_rows_that_an_undo_has_restored() {
    let mut site = Site::new();
    let [visits, fills] = [40, 41].map(|age| build_rows(0..3, age));
    for rows in [&visits, &fills] {
        site.store_batch(&declare(Append, false, 1), &build_keyless(rows));
    }
    assert_eq!(
        site.store_batch(&declare(Replace, true, 2), &build_keyed(&visits, 0)).retracted_count,
        3
    );
    assert!(matches!(
        site.assign_loads(&[3], "other"),
        Err(StoreError::Refused(Refusal::NotAssignable(3)))
    ));
    site.undo(3, false).unwrap();
    site.assign_loads(&[2], "pharmacy").unwrap();
    assert_eq!(site.restart(), None);
    assert_eq!(
        site.store_batch(&declare(Replace, true, 2), &build_keyed(&visits, 0)).retracted_count,
        0
    );

    // Neither source of the keyed load may change under it, so its keys stay valid.
    for (number, source) in [(2, ""), (1, "pharmacy")] {
        let expected = Refusal::DependentAssignment { load_number: number, later_load_number: 6 };
        let result = site.assign_loads(&[number], source);
        assert!(matches!(result, Err(StoreError::Refused(refusal)) if refusal == expected));
    }
    site.store_batch(&declare(Delete, true, 3), &build_keyed(&visits[..1], 0));
    assert_eq!(site.list_rows().len(), 5);
}

#[test]
fn direct_changes_retract_only_live_rows_and_scattered_rows_keep_their_order() {
    let (site, rows) = (Site::new(), build_rows(0..70_000, 40));
    let commit = |batch: &RowBatch, rows: &[u64]| {
        site.run_load(|| commit_changes(&site, LoadId::generate(), batch, rows))
    };
    commit(&build_keyless(&rows).rows, &[]).unwrap();
    commit(&build_keyless(&build_rows([0], 41)).rows, &[69_999, 3]).unwrap();
    for (retracted, row) in [([3, 4], 3), ([4, 4], 4), ([4, 70_001], 70_001)] {
        let result = commit(&RowBatch::default(), &retracted);
        assert!(
            matches!(result, Err(StoreError::Refused(Refusal::RowNotLive(actual))) if actual == row)
        );
    }
    let mut actual = Vec::new();
    let mut collect_rows = |batch: &RowBatch| actual.extend(list_batch_rows(batch));
    site.get_snapshot().read_rows_at(&[3, 69_999, 70_000, 1], None, &mut collect_rows).unwrap();
    assert_eq!([&actual[0], &actual[1], &actual[3]], [&rows[3], &rows[69_999], &rows[1]]);
    assert_eq!(actual[2][&AGE], 41.into());
}

/// Key entries store this hash, so a change makes every stored record look changed.
#[test]
fn value_hash_matches_the_test_vector() {
    let hashes = Site::new().hasher.hash_values(&build_keyless(&build_rows([7, 7], 40)).rows);
    assert_eq!(hashes, [164_930_955_927_385_408_328_804_410_241_821_947_703; 2]);
}

#[test]
fn versions_change_their_kind_only_in_a_replace() {
    use VersionKind::{Integer, Timestamp};
    let declare =
        |mode, as_of_us| Declaration { is_versioned: true, ..declare(mode, true, as_of_us) };
    let build = |rows: &[_], kind: VersionKind, version| LoadBatch {
        versions: vec![[kind.encode_part(version).unwrap(), i128::MIN]; rows.len()],
        ..build_keyed(rows, 0)
    };
    let (mut site, [rows, changed]) = (Site::new(), [40, 41].map(|age| build_rows(0..3, age)));
    site.store_batch(&declare(Upsert, 1), &build(&rows, Timestamp, 1 << 60));
    let refusal = site.refuse_batch(&declare(Upsert, 2), &build(&changed[1..], Integer, 2));
    assert_eq!(refusal, Refusal::IncomparableVersions { record_index: 0 });

    // The key that the export lacks keeps a tombstone with its timestamp.
    site.store_batch(&declare(Replace, 3), &build(&rows[1..], Integer, 1));
    site.store_batch(&declare(Upsert, 4), &build(&changed, Integer, 2));
    assert_eq!(site.list_rows(), changed);

    let mut mixed = build(&build_rows([7, 7], 40), Integer, 3);
    mixed.versions[1][0] = Timestamp.encode_part(1).unwrap();
    let refusal = site.refuse_batch(&declare(Upsert, 5), &mixed);
    assert!(matches!(refusal, Refusal::IncomparableVersions { .. }), "{refusal}");
}

#[test]
fn replace_sees_a_load_that_was_stored_while_its_input_arrived() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    site.store_batch(&declare(Replace, false, 1), &build_keyless(&rows[..3]));
    let (batch, directory) = (build_keyless(&rows), site.directory.path().to_owned());
    let input =
        LoadInput::new(declare(Replace, false, 3), Vec::new(), site.hasher, &directory).unwrap();
    input.prepare_comparison(site.get_snapshot()).unwrap();
    input.add_batch(0, &batch).unwrap();
    site.store_batch(&declare(Append, false, 2), &build_keyless(&rows[3..5]));
    site.run_load(|| commit_load(&site, input, &build_request(&batch))).unwrap();
    assert_eq!(site.list_rows(), rows);
}

#[test]
fn equal_versions_restore_no_deleted_row_and_overwrite_no_later_extract() {
    let (old_rows, new_rows) = (build_rows(0..1, 40), build_rows(0..1, 41));
    let declare_versioned =
        |mode, as_of_us| Declaration { is_versioned: true, ..declare(mode, true, as_of_us) };
    let build_version = |rows: &[_], version| LoadBatch {
        versions: vec![[VersionKind::Integer.encode_part(version).unwrap(), i128::MIN]],
        ..build_keyed(rows, 0)
    };
    for modes in [[Upsert, Delete, Upsert], [Delete, Upsert, Upsert]] {
        let mut site = Site::new();
        for (mode, as_of_us) in modes.into_iter().zip([2, 1, 3]) {
            site.store_batch(&declare_versioned(mode, as_of_us), &build_version(&old_rows, 5));
        }
        assert!(site.list_rows().is_empty());
        site.store_batch(&declare_versioned(Upsert, 5), &build_version(&new_rows, 6));
        let refusal =
            site.refuse_batch(&declare_versioned(Upsert, 4), &build_version(&old_rows, 6));
        assert_eq!(refusal, Refusal::EqualVersions { record_index: 0 });
        site.store_batch(&declare_versioned(Upsert, 6), &build_version(&old_rows, 6));
        assert_eq!(site.list_rows(), old_rows);
    }
}

#[test]
fn key_is_stored_as_its_alias_unless_an_earlier_release_has_stored_it_as_written() {
    let build_aliased = |numbers, age| {
        let batch = build_keyed(&build_rows(numbers, age), 100);
        LoadBatch { key_aliases: batch.keys.iter().map(|&key| (key, key - 100)).collect(), ..batch }
    };
    let mut site = Site::new();
    site.legacy_change_count = 2;
    site.store_batch(&declare(Upsert, true, 1), &build_aliased(0..2, 40));
    site.store_batch(&declare(Upsert, true, 2), &build_keyed(&build_rows(2..4, 40), 0));
    let plan = site.store_batch(&declare(Upsert, true, 3), &build_aliased(0..6, 41));
    assert_eq!(get_counts(&plan), [6, 4, 0]);
    // Only the first load has stored written keys.
    let plan = site.store_batch(&declare(Upsert, true, 4), &build_keyed(&build_rows(0..6, 42), 0));
    assert_eq!(get_counts(&plan), [6, 4, 0]);
}

#[test]
fn parts_of_a_load_outlive_a_rewrite_and_do_not_affect_a_legacy_recovery() {
    let (mut site, declaration) = (Site::new(), Declaration::default());
    let commit_parts = |site: &Site, numbers: std::ops::Range<i64>| {
        let batch = build_keyless(&build_rows(numbers.clone(), 40));
        let parts = numbers.enumerate().map(|(file_index, number)| {
            let id = LoadId::from_label(&number.to_string());
            InputPart { file_index, id, load_ids: vec![id] }
        });
        let request = CommitRequest { parts: parts.collect(), ..build_request(&batch) };
        let declaration = Declaration { mode: Some(Append), ..declaration.clone() };
        site.commit(&declaration, &[batch], &request).unwrap()
    };
    commit_parts(&site, 0..2);
    site.store_batch(&declare(Replace, false, 1), &build_keyless(&build_rows(1..2, 40)));
    erase_retractions(&site, 1).unwrap();
    site.restart();
    let LoadOutcome::StoredParts(loads) = commit_parts(&site, 1..4) else { panic!("not found") };
    assert_eq!((loads.len(), loads[0].0.number, &loads[0].1[..]), (1, 1, &[0][..]));
    site.legacy_change_count = u64::MAX;
    assert!(matches!(commit_parts(&site, 1..4), LoadOutcome::Stored(..)));
}

#[test]
fn tombstone_of_a_written_key_counts_only_while_it_rejects_the_record() {
    let declare_versioned =
        |mode, as_of_us| Declaration { is_versioned: true, ..declare(mode, true, as_of_us) };
    let build_record = |is_written: bool, version: i64| LoadBatch {
        versions: vec![[VersionKind::Integer.encode_part(version.into()).unwrap(), i128::MIN]],
        key_aliases: vec![(100, 0)],
        ..build_keyed(&build_rows(0..1, version), if is_written { 100 } else { 0 })
    };
    for has_normalized_row in [false, true] {
        let mut site = Site::new();
        let deletion = LoadBatch { key_aliases: Vec::new(), ..build_record(true, 5) };
        site.store_batch(&declare_versioned(Delete, 1), &deletion);
        if has_normalized_row {
            site.store_batch(&declare_versioned(Upsert, 2), &build_record(false, 1));
        }
        site.store_batch(&declare_versioned(Upsert, 3), &build_record(true, 4));
        assert_eq!(site.list_rows(), build_rows(0..has_normalized_row.into(), 4));
        for (is_written, version) in [(true, 6), (false, 7)] {
            site.store_batch(
                &declare_versioned(Upsert, version),
                &build_record(is_written, version),
            );
            assert_eq!(site.list_rows(), build_rows(0..1, version));
        }
    }
}

#[test]
fn watcher_never_loads_an_export_without_its_undone_parts() {
    let commit_parts = |site: &Site, numbers: &[i64]| {
        let batch = build_keyless(&build_rows(numbers.iter().copied(), 40));
        let parts = numbers.iter().enumerate().map(|(file_index, number)| {
            let id = LoadId::from_label(&number.to_string());
            InputPart { file_index, id, load_ids: vec![id] }
        });
        let request =
            CommitRequest { parts: parts.collect(), skips_undone: true, ..build_request(&batch) };
        site.commit(
            &Declaration { mode: Some(Append), ..Declaration::default() },
            &[batch],
            &request,
        )
    };
    let site = Site::new();
    commit_parts(&site, &[0]).unwrap();
    commit_parts(&site, &[1, 2]).unwrap();
    site.undo(2, false).unwrap();
    assert!(
        matches!(commit_parts(&site, &[0, 1, 2]), Ok(LoadOutcome::StoredParts(loads)) if loads.len() == 2)
    );
    for numbers in [&[1][..], &[0, 1], &[1, 2, 3]] {
        let message = commit_parts(&site, numbers).unwrap_err().to_string();
        assert!(message.contains("has files of load 2"), "{numbers:?}: {message}");
    }
    assert!(
        matches!(commit_parts(&site, &[0, 1, 3]), Ok(LoadOutcome::StoredParts(loads)) if loads.len() == 1)
    );
    assert!(matches!(commit_parts(&site, &[1, 3]), Ok(LoadOutcome::Stored(..))));
    assert_eq!(site.list_rows().len(), 3);
}
