//! A load is intact with its rows, keys and identity, or it is missing.

use std::fs;

use super::harness::*;
use super::migration::{RELEASES, list_loads, open_release};
use crate::LoadMode::{Append, Delete, Replace, Upsert};
use crate::format::LoadRecord;
use crate::testing::{Row, erase_retractions};
use crate::*;

#[derive(Clone, Copy)]
enum Part {
    Rows,
    Keys,
    Record,
}

/// Flips a bit in each of `parts`, which name loads by their index.
fn damage_loads(site: &mut Site, parts: &[(usize, Part)]) -> Option<RowLoss> {
    let (stored, mut bytes) = (site.get_snapshot(), site.read_file());
    for &(index, part) in parts {
        let extent = stored.loads[index].extent;
        let record = LoadRecord::read(&stored.file.open().unwrap(), extent).unwrap();
        let extent = match part {
            Part::Rows => record.blocks[0].columns[0].1,
            Part::Keys => record.key_blocks[0].extent,
            Part::Record => extent,
        };
        bytes[extent.byte_range().end as usize - 1] ^= 1;
    }
    site.restore_file(&bytes)
}

fn declare_labs(mode: LoadMode) -> Declaration {
    Declaration { source: "labs".into(), ..declare(mode, false, 1) }
}

fn join_rows(parts: &[&[Row]]) -> Vec<Row> {
    let mut rows = parts.concat();
    rows.sort();
    rows
}

fn is_duplicate(site: &Site, declaration: &Declaration, batch: &LoadBatch) -> bool {
    matches!(site.load(declaration, batch).unwrap(), LoadOutcome::Duplicate(_))
}

#[test]
fn damaged_keys_make_a_load_missing_until_it_is_repeated_with_them() {
    let (mut site, rows) = (Site::new(), build_rows(0..10, 40));
    let (declaration, batch) = (declare(Replace, true, 1), build_keyed(&rows, 0));
    site.store_batch(&declaration, &batch);
    let loss = damage_loads(&mut site, &[(0, Part::Keys)]);
    assert_eq!(loss, Some(RowLoss::Missing { missing_rows: 0..10, logged_row_count: 10 }));
    for (other, batch) in [
        (declare(Replace, false, 1), build_keyless(&rows)),
        (declaration.clone(), build_keyed(&rows, 100)),
    ] {
        let refusal = site.refuse_batch(&other, &batch);
        assert!(matches!(refusal, Refusal::OtherRepetition { load_number: 1, .. }), "{refusal}");
    }
    site.store_batch(&declaration, &batch);
    site.store_batch(&declare(Delete, true, 2), &build_keyed(&rows[..1], 0));
    assert_eq!(site.list_rows(), rows[1..]);
}

#[test]
fn reset_keeps_rows_whose_keys_are_damaged_and_refuses_a_replace_with_a_range() {
    let (mut site, rows) = (Site::new(), build_rows(0..10, 40));
    site.store_batch(&declare(Replace, true, 1), &build_keyed(&rows, 0));
    damage_loads(&mut site, &[(0, Part::Keys)]).unwrap();
    assert_eq!((site.reset_log(), site.list_rows()), (None, rows.clone()));
    // The key of the first row moves to the last date.
    let moved = build_keyed(&build_rows([19], 40), -19);
    let range = DateRange { from: Some(FIRST_DATE + 9), to: None };
    let refusal = site.refuse_batch(&Declaration { range, ..declare(Replace, true, 2) }, &moved);
    assert_eq!(refusal, Refusal::LostKeys { load_number: 1 });
    site.store_batch(&declare(Replace, true, 2), &build_keyed(&rows, 0));
    site.store_batch(&Declaration { range, ..declare(Replace, true, 3) }, &moved);
    assert_eq!(site.list_rows().len(), 9);
}

#[test]
fn repair_with_other_bytes_keeps_the_identity_that_later_loads_refer_to() {
    let (mut site, rows) = (Site::new(), build_rows(0..10, 40));
    let (declaration, batch) = (declare(Replace, true, 1), build_keyed(&rows, 0));
    site.store_batch(&declaration, &batch);
    site.store_batch(&declare(Delete, true, 2), &build_keyed(&rows[..1], 0));
    damage_loads(&mut site, &[(0, Part::Rows)]).unwrap();
    let request = CommitRequest::new(LoadId::generate());
    let commit = || site.commit(&declaration, std::slice::from_ref(&batch), &request).unwrap();
    assert!(matches!([commit(), commit()], [LoadOutcome::Stored(..), LoadOutcome::Duplicate(_)]));
    site.store_batch(&declare(Delete, true, 3), &build_keyed(&rows[1..2], 0));
    assert_eq!(site.list_rows(), rows[2..]);
}

#[test]
fn loads_of_an_intact_source_stay_duplicates_after_a_reset() {
    for part in [Part::Rows, Part::Record] {
        let mut site = Site::new();
        site.store_batch(&declare_labs(Append), &build_keyless(&build_rows(0..10, 50)));
        let [export, day, undone] = [40, 41, 42].map(|age| build_rows(0..10, age));
        let loads = [(Replace, &export), (Append, &day)];
        let loads = loads.map(|(mode, rows)| (declare(mode, false, 1), build_keyless(rows)));
        loads.iter().for_each(|(declaration, batch)| drop(site.store_batch(declaration, batch)));
        let fills = Declaration { source: "fills".into(), ..declare(Upsert, true, 1) };
        let undone = build_keyed(&undone, 0);
        site.store_batch(&fills, &undone);
        site.undo(4, false).unwrap();
        site.publish();

        damage_loads(&mut site, &[(0, part)]).unwrap();
        assert_eq!(site.reset_log(), None);
        assert!(loads.iter().all(|(declaration, batch)| is_duplicate(&site, declaration, batch)));
        let request = CommitRequest { skips_undone: true, ..build_request(&undone) };
        let outcome = site.commit(&fills, &[undone], &request).unwrap();
        assert!(matches!(outcome, LoadOutcome::Duplicate(_)), "{outcome:?}");
        assert_eq!(site.list_rows(), join_rows(&[&export, &day]));
    }
}

#[test]
fn repeated_replace_restores_its_lost_rows_and_spares_later_appends() {
    for has_new_append in [false, true] {
        let mut site = Site::new();
        let [first, second, day] = [0..10, 0..15, 15..20].map(|numbers| build_rows(numbers, 40));
        let (declaration, batch) = (declare(Replace, false, 2), build_keyless(&second));
        site.store_batch(&declare(Replace, false, 1), &build_keyless(&first));
        site.store_batch(&declaration, &batch);
        site.store_batch(&declare(Append, false, 3), &build_keyless(&day));
        damage_loads(&mut site, &[(0, Part::Rows)]).unwrap();
        assert_eq!(site.reset_log(), None);
        if has_new_append {
            site.store_batch(&declare(Append, false, 4), &build_keyless(&first));
            let refusal = site.refuse_batch(&declaration, &batch);
            assert!(matches!(refusal, Refusal::IncompleteLoad { .. }), "{refusal}");
        } else {
            assert_eq!(site.store_batch(&declaration, &batch).retracted_count, 0);
            assert!(is_duplicate(&site, &declaration, &batch));
        }
        assert!(is_duplicate(&site, &declare(Append, false, 3), &build_keyless(&day)));
        assert_eq!(site.list_rows(), build_rows(0..20, 40));
    }
}

/// Stores six rows, deletes two and undoes that.
fn undo_deletion() -> (Site, Vec<Row>) {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    site.store_batch(&declare(Delete, true, 2), &build_keyed(&rows[..2], 0));
    site.undo(2, false).unwrap();
    site.publish();
    (site, rows)
}

#[test]
fn reset_gives_up_the_copies_of_lost_rows() {
    let (mut site, _) = undo_deletion();
    damage_loads(&mut site, &[(0, Part::Rows)]).unwrap();
    assert_eq!((site.reset_log(), site.list_rows()), (None, Vec::new()));
}

#[test]
fn reset_copies_the_rows_of_a_damaged_undo_again() {
    let (mut site, rows) = undo_deletion();
    damage_loads(&mut site, &[(2, Part::Rows)]).unwrap();
    assert_eq!((site.reset_log(), site.list_rows()), (None, rows.clone()));
    site.store_batch(&declare(Delete, true, 3), &build_keyed(&rows[..1], 0));
    assert_eq!(site.list_rows(), rows[1..]);
}

#[test]
fn restored_rows_count_once_if_the_undone_deletion_is_lost() {
    let (mut site, rows) = undo_deletion();
    damage_loads(&mut site, &[(1, Part::Record)]).unwrap();
    assert_eq!(site.reset_log(), Some(RowLoss::Outdated));
    site.store.lock().accept_backup().unwrap();
    assert_eq!((site.reset_log(), site.list_rows()), (None, rows));
}

#[test]
fn reset_takes_no_other_retractions_for_the_committed_ones() {
    for is_replacement in [true, false] {
        let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
        site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
        let (mut backup, other_deletion) = (site.read_file(), build_keyed(&rows[5..], 0));
        if !is_replacement {
            site.load(&declare(Delete, true, 3), &other_deletion).unwrap();
            let earlier_backup = std::mem::replace(&mut backup, site.read_file());
            site.restore_file(&earlier_backup);
        }
        site.store_batch(&declare(Delete, true, 2), &build_keyed(&rows[..1], 0));
        site.store_batch(&declare(Upsert, true, 3), &build_keyed(&build_rows(6..9, 40), 0));
        site.restore_file(&backup).unwrap();
        if is_replacement {
            // Roots of format 4 have no digest.
            site.logged.retraction_digest = None;
            site.load(&declare(Delete, true, 3), &other_deletion).unwrap();
        }
        assert_eq!(site.reset_log(), Some(RowLoss::Outdated));
    }
}

#[test]
fn reset_withholds_a_backup_that_lacks_only_a_tombstone() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    let backup = site.read_file();
    site.store_batch(&declare(Delete, true, 2), &build_keyed(&rows[..1], 100));
    site.restore_file(&backup).unwrap();
    assert_eq!(site.reset_log(), Some(RowLoss::Outdated));
}

#[test]
fn file_that_was_loaded_again_is_repeated_if_its_undo_is_lost_too() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    let (declaration, batch) = (declare(Append, false, 1), build_keyless(&rows));
    site.store_batch(&declaration, &batch);
    site.undo(1, false).unwrap();
    site.store_batch(&declaration, &batch);
    damage_loads(&mut site, &[(0, Part::Record), (1, Part::Record)]).unwrap();
    assert!(!is_duplicate(&site, &declaration, &batch));
    site.undo(1, false).unwrap();
    assert_eq!((site.restart(), site.list_rows()), (None, rows));
}

#[test]
fn repaired_load_of_an_earlier_release_keeps_the_later_keys() {
    for part in [Part::Rows, Part::Record] {
        let mut site = open_release(RELEASES[3]);
        let loads = list_loads(&site);
        let rows = [&loads[0].1[..], &loads[1].1].concat();
        let keys = Vec::from_iter(0..rows.len() as u128);
        let export = LoadBatch { keys, ..build_keyless(&rows) };
        site.store_batch(&declare(Replace, true, 1), &export);
        let row_count = site.list_rows().len();
        damage_loads(&mut site, &[(1, part)]).unwrap();

        // The earlier release has skipped the rows of the first load.
        let request = CommitRequest::new(loads[1].0.stored.id);
        site.commit(&declare(Append, true, 0), &[export], &request).unwrap();
        assert_eq!(site.restart(), None);
        let deletion = LoadBatch { keys: vec![0], ..build_keyless(&rows[..1]) };
        site.store_batch(&declare(Delete, true, 2), &deletion);
        assert_eq!(site.list_rows().len(), row_count - 1);
    }
}

#[test]
fn backup_that_lacks_only_an_assignment_is_detected() {
    let (mut site, [visits, labs]) = (Site::new(), [40, 41].map(|age| build_rows(0..3, age)));
    for rows in [&visits, &labs] {
        site.store_batch(&declare(Append, false, 1), &build_keyless(rows));
    }
    let backup = site.read_file();
    site.assign_loads(&[2], "labs").unwrap();
    assert_eq!(site.restore_file(&backup), Some(RowLoss::MissingLoads { load_count: 1 }));
    site.run_load(|| assign_loads(&site, &[1], "labs")).unwrap();
    assert_eq!(site.restart(), Some(RowLoss::MissingLoads { load_count: 1 }));
    site.assign_loads(&[2], "labs").unwrap();

    // A repeated load follows its assignment, also after a rewrite.
    site.store_batch(&declare(Replace, false, 2), &build_keyless(&visits[1..]));
    erase_retractions(&site, u64::MAX).unwrap();
    damage_loads(&mut site, &[(1, Part::Record)]).unwrap();
    site.store_batch(&declare(Append, false, 1), &build_keyless(&labs));
    site.store_batch(&declare_labs(Replace), &build_keyless(&labs[1..]));
    assert_eq!(site.list_rows(), join_rows(&[&visits[1..], &labs[1..]]));
}

#[test]
fn assignment_of_a_load_of_an_earlier_release_is_repeated_in_an_empty_directory() {
    let mut site = open_release(RELEASES[0]);
    let (loads, rows) = (list_loads(&site), site.list_rows());
    site.assign_loads(&[1, 2], "labs").unwrap();
    site.restore_file(&[]).unwrap();
    for (_, rows) in &loads {
        site.load(&declare_labs(Append), &build_keyless(rows)).unwrap();
    }
    for _ in 0..2 {
        site.assign_loads(&[1, 2], "labs").unwrap();
    }
    assert_eq!((site.logged.position.rowless_count, site.list_rows()), (1, rows));
}

#[test]
fn keyed_append_with_a_range_is_not_taken_for_a_load_of_an_earlier_release() {
    let mut site = open_release(RELEASES[3]);
    let (backup, rows) = (site.read_file(), build_rows(0..6, 40));
    let range = DateRange { from: None, to: Some(FIRST_DATE + 9) };
    let declaration = Declaration { range, ..declare(Append, true, 1) };
    site.store_batch(&declaration, &build_keyed(&rows, 0));
    site.restore_file(&backup).unwrap();
    site.store_batch(&declaration, &build_keyed(&rows, 0));
    let deletion = Declaration { range, ..declare(Delete, true, 2) };
    assert_eq!(site.store_batch(&deletion, &build_keyed(&rows[..1], 0)).retracted_count, 1);
}

/// Release 0.1.0 had one source, so its jobs could have different keys.
#[test]
fn appends_of_an_earlier_release_with_different_keys_are_repeated_in_an_empty_directory() {
    let parts = [0..5, 5..10, 10..15].map(|numbers| build_rows(numbers, 40));
    let build_load = |index: usize, has_key| {
        let rows = &parts[index];
        let batch = if has_key { build_keyed(rows, 0) } else { build_keyless(rows) };
        (declare(Append, has_key, 1), batch)
    };
    for has_keys in [[true, false, true], [false, true, false]] {
        let mut site = Site::new();
        for (declaration, batch) in [0, 1, 2].map(|index| build_load(index, false)) {
            site.store_batch(&declaration, &batch);
        }
        let expected_rows = site.list_rows();
        site.legacy_change_count = site.logged.position.count_changes();
        site.restore_file(&[]).unwrap();
        for (declaration, batch) in [0, 1, 2].map(|index| build_load(index, has_keys[index])) {
            assert!(matches!(site.load(&declaration, &batch), Ok(LoadOutcome::Stored(..))));
        }
        site.publish();
        assert_eq!(site.list_rows(), expected_rows);
        // As before the loss, no row has a key, so this would store a record again.
        let result = site.load(&declare(Upsert, true, 2), &build_keyed(&parts[1], 0));
        assert!(matches!(result, Err(StoreError::Refused(Refusal::OtherKey { .. }))), "{result:?}");
    }
}

#[test]
fn confirmed_load_that_the_log_has_lost_is_not_given_up_without_a_reset() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    for rows in rows.chunks(3) {
        site.store_batch(&declare(Append, false, 1), &build_keyless(rows));
    }
    site.logged = LoadDigest::default();
    let loss = damage_loads(&mut site, &[(0, Part::Rows)]);
    assert!(matches!(loss, Some(RowLoss::Missing { .. })), "{loss:?}");
    site.store_batch(&declare(Append, false, 1), &build_keyless(&rows[..3]));
    assert_eq!(site.list_rows(), rows);
}

/// Lets the publisher see a reset while an erasure writes its file.
struct ResettingHost<'a>(&'a Site);

impl StoreHost for ResettingHost<'_> {
    fn access_store<T>(&self, operation: impl FnOnce(&mut RowStore) -> T) -> T {
        let mut store = self.0.store.lock();
        if fs::exists(self.0.get_path().with_extension("tmp")).unwrap() {
            let resets = LoggedResets { reset_count: 1, ..LoggedResets::default() };
            assert!(store.reconcile_resets(&resets).unwrap());
        }
        operation(&mut store)
    }

    fn check_limits(&self, _: Position, _: Position) -> Result<(), StoreError> {
        Ok(())
    }

    fn check_space(&self) -> Result<(), StoreError> {
        Ok(())
    }

    fn get_clock_ms(&self) -> u64 {
        1
    }
}

#[test]
fn reset_interrupts_an_erasure() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    site.store_batch(&declare(Delete, true, 2), &build_keyed(&rows[..2], 0));
    // The second erasure starts after the reset, but was found due before it.
    for _ in 0..2 {
        let result = erase_retractions(&ResettingHost(&site), u64::MAX);
        assert!(matches!(result, Err(StoreError::LoadInterrupted)), "{result:?}");
        assert_eq!(site.get_snapshot().get_erased_count(), 0);
    }
}
