//! What an erasure removes from the file, and what it keeps.

use vfq_core::base_schema::DIAGNOSIS_CODE;

use super::harness::*;
use crate::LoadMode::{Append, Delete, Replace, Upsert};
use crate::testing::list_batch_rows;
use crate::*;

fn contains_bytes(site: &Site, bytes: &[u8]) -> bool {
    site.read_file().windows(bytes.len()).any(|window| window == bytes)
}

#[test]
fn erasure_removes_values_and_their_hashes_but_keeps_the_row_log_and_snapshots() {
    let (mut site, mut rows) = (Site::new(), build_rows(0..50, 40));
    rows[0].insert(DIAGNOSIS_CODE, "B20.123".into());
    let [removed, later] = [0..1, 1..2].map(|indexes| build_keyed(&rows[indexes], 0));
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    site.store_batch(&declare(Delete, true, 2), &removed);
    site.store_batch(&declare(Delete, true, 3), &later);
    let value_hash = (site.hasher.hash_values(&removed.rows)[0] as u64).to_le_bytes();
    assert!(contains_bytes(&site, b"B20.123") && contains_bytes(&site, &value_hash));

    let snapshot = site.get_snapshot();
    erase_retractions(&site, 1).unwrap();
    assert!(!contains_bytes(&site, b"B20.123") && !contains_bytes(&site, &value_hash));
    let mut first_rows = Vec::new();
    for stored in [snapshot, site.get_snapshot()] {
        stored
            .read_rows(0..1, None, &mut |batch| first_rows.extend(list_batch_rows(batch)))
            .unwrap();
    }
    assert_eq!(first_rows, [rows[0].clone(), Default::default()]);
    assert_eq!((site.restart(), site.store.lock().get_erased_count()), (None, 1));
    assert_eq!(
        site.get_snapshot().hash_rows(&site.hasher, 0..50).unwrap().root(),
        site.logged.row_log_root
    );

    assert!(matches!(site.undo(2, true), Err(StoreError::Refused(Refusal::ErasedRows(2)))));
    assert!(matches!(
        site.refuse_batch(&declare(Append, true, 4), &later),
        Refusal::ChangedRecords { .. }
    ));
    site.undo(3, false).unwrap();
    assert_eq!(site.list_rows(), rows[1..]);
}

#[test]
fn versioned_tombstone_survives_an_erasure() {
    let (mut site, rows) = (Site::new(), build_rows(0..1, 40));
    let declare_versioned =
        |mode| Declaration { is_versioned: true, as_of_us: None, ..declare(mode, true, 0) };
    let build_version = |version| LoadBatch {
        versions: vec![[VersionKind::Integer.encode_part(version).unwrap(), 0]],
        ..build_keyed(&rows, 0)
    };
    site.store_batch(&declare_versioned(Upsert), &build_version(1));
    site.store_batch(&declare_versioned(Delete), &build_version(3));
    erase_retractions(&site, u64::MAX).unwrap();
    let plan = site.store_batch(&declare_versioned(Upsert), &build_version(2));
    assert_eq!((plan.superseded_count, site.list_rows()), (1, vec![]));
}

#[test]
fn append_refuses_a_deleted_key_after_its_erasure() {
    let (mut site, rows) = (Site::new(), build_rows(0..4, 40));
    site.store_batch(&declare(Append, true, 1), &build_keyed(&rows, 0));
    site.store_batch(&declare(Delete, true, 2), &build_keyed(&rows[..1], 0));
    site.store_batch(&declare(Replace, true, 3), &build_keyed(&rows[2..], 0));
    erase_retractions(&site, u64::MAX).unwrap();
    assert_eq!(site.restart(), None);
    let refusal = site.refuse_batch(&declare(Append, true, 4), &build_keyed(&rows[..3], 0));
    assert_eq!(refusal, Refusal::ChangedRecords { record_index: 0, key_count: 2 });
}

#[test]
fn pin_delays_the_erasure_of_only_its_own_rows() {
    let (mut site, mut rows) = (Site::new(), build_rows(0..4, 40));
    rows[0].insert(DIAGNOSIS_CODE, "B20.111".into());
    rows[3].insert(DIAGNOSIS_CODE, "B20.333".into());
    site.store_batch(&declare(Append, true, 1), &build_keyed(&rows[..2], 0));
    let pin = CommittedRows { appended_count: 2, purged_count: 0 };
    site.store_batch(&declare(Append, true, 2), &build_keyed(&rows[2..], 0));
    let removed = [rows[0].clone(), rows[3].clone()];
    site.store_batch(&declare(Delete, true, 3), &build_keyed(&removed, 0));

    erase_unpinned_rows(&site, 2, &[pin]).unwrap();
    assert!(contains_bytes(&site, b"B20.111") && !contains_bytes(&site, b"B20.333"));
    assert_eq!(site.restart(), None);
    let stored = site.get_snapshot();
    assert!(!stored.has_erased_rows(pin).unwrap() && !stored.has_erasable_rows(2, &[pin]).unwrap());
    assert!(stored.has_erased_rows(CommittedRows { appended_count: 4, ..pin }).unwrap());

    erase_unpinned_rows(&site, 2, &[]).unwrap();
    assert!(
        !contains_bytes(&site, b"B20.111") && site.get_snapshot().has_erased_rows(pin).unwrap()
    );
    assert_eq!((site.restart(), site.list_rows()), (None, rows[1..3].to_vec()));
}

/// Damages the first load, and repeats it with `batch`.
fn repair_first_load(site: &mut Site, batch: &LoadBatch) {
    assert!(site.flip_bit(20).is_some());
    site.load(&declare(Upsert, true, 1), batch).unwrap();
    assert_eq!(site.restart(), None);
}

#[test]
fn values_of_a_load_that_is_repeated_after_an_erasure_are_erased_again() {
    let (mut site, mut rows) = (Site::new(), build_rows(0..50, 40));
    rows[0].insert(DIAGNOSIS_CODE, "B20.123".into());
    let removed = build_keyed(&rows[..1], 0);
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    site.store_batch(&declare(Delete, true, 2), &removed);
    erase_retractions(&site, 1).unwrap();
    assert!(!site.get_snapshot().has_reloaded_erased_rows());
    repair_first_load(&mut site, &build_keyed(&rows, 0));

    erase_retractions(&site, 1).unwrap();
    let value_hash = (site.hasher.hash_values(&removed.rows)[0] as u64).to_le_bytes();
    assert!(!contains_bytes(&site, b"B20.123") && !contains_bytes(&site, &value_hash));
    assert!(!site.get_snapshot().has_reloaded_erased_rows());
    site.store_batch(&declare(Delete, true, 3), &build_keyed(&rows[1..2], 0));
    assert_eq!((site.restart(), site.list_rows()), (None, rows[2..].to_vec()));
}

#[test]
fn load_that_is_repeated_after_an_erasure_does_not_restore_replaced_keys() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    site.store_batch(&declare(Replace, true, 2), &build_keyed(&rows[1..], 100));
    erase_retractions(&site, 1).unwrap();
    repair_first_load(&mut site, &build_keyed(&rows, 0));

    let new_rows = build_rows([1], 41);
    site.store_batch(&declare(Upsert, true, 3), &build_keyed(&new_rows, 0));
    assert_eq!(site.list_rows(), [&rows[1..2], &new_rows, &rows[2..]].concat());
}

#[test]
fn file_has_no_unkeyed_hash_of_an_input() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    let batches = [build_keyed(&rows, 0), build_keyed(&rows[..1], 0)];
    let declarations = [declare(Append, true, 1), declare(Delete, true, 2)];
    for (declaration, batch) in declarations.iter().zip(&batches) {
        site.store_batch(declaration, batch);
    }
    erase_retractions(&site, u64::MAX).unwrap();
    for (declaration, batch) in declarations.iter().zip(&batches) {
        let content_hash = vfq_core::encoding::encode(&build_request(batch).input_id);
        assert!(!contains_bytes(&site, &content_hash));
        assert!(matches!(site.load(declaration, batch), Ok(LoadOutcome::Duplicate(_))));
    }
}
