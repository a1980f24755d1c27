//! Damage never makes a load count a row twice, and never returns a retracted row unasked.

use super::harness::*;
use crate::LoadMode::{Append, Delete, Replace, Upsert};
use crate::format::block::EncodedBlock;
use crate::*;

#[test]
fn any_flipped_bit_leaves_keyed_loads_exact_or_refused() {
    let mut site = Site::new();
    let [rows, changed] = [40, 41].map(|age| build_rows(0..6, age));
    site.store_batch(&declare(Append, false, 1), &build_keyless(&rows));
    site.store_batch(&declare(Replace, true, 2), &build_keyed(&rows, 100));
    site.store_batch(&declare(Replace, true, 3), &build_keyed(&rows, 0));
    site.store_batch(&declare(Delete, true, 4), &build_keyed(&rows[5..], 0));
    site.store_batch(&declare(Upsert, true, 5), &build_keyed(&changed[..1], 0));
    let other = Declaration { source: "pharmacy".into(), ..declare(Upsert, true, 5) };
    site.store_batch(&other, &build_keyed(&build_rows([9], 50), 0));
    let (original, logged, mut refused_count) = (site.read_file(), site.logged, 0);
    for offset in (0..original.len()).step_by(7) {
        (site.logged, site.reset_count) = (logged, 0);
        site.restore_file(&original);
        let is_lost = site.flip_bit(offset).is_some();
        if is_lost && site.reset_log().is_some() {
            continue;
        }
        site.publish();
        let stored = site.list_rows();
        assert!(!stored.contains(&rows[0]) && !stored.contains(&rows[5]), "offset {offset}");
        let batch = build_keyed(&changed[..5], 0);
        if let Err(error) = site.load(&declare(Upsert, true, 6), &batch) {
            assert!(
                matches!(error, StoreError::Refused(Refusal::LostKeys { .. })),
                "offset {offset}: {error}"
            );
            site.store_batch(&declare(Replace, true, 6), &batch);
            refused_count += 1;
        }
        site.store_batch(&declare(Delete, true, 7), &build_keyed(&changed[4..], 0));
        let mut actual = site.list_rows();
        actual.retain(|row| *row != build_rows([9], 50)[0]);
        assert_eq!(actual, changed[..4], "offset {offset}");
    }
    assert!(refused_count > 10, "{refused_count}");
}

#[test]
fn reset_keeps_the_keys_and_undos_of_other_sources() {
    let mut site = Site::new();
    let declare_other =
        |mode, as_of_us| Declaration { source: "pharmacy".into(), ..declare(mode, true, as_of_us) };
    let [rows, changed] = [40, 41].map(|age| build_rows(0..6, age));
    site.store_batch(&declare(Append, false, 1), &build_keyless(&build_rows(0..9, 50)));
    site.store_batch(&declare_other(Upsert, 1), &build_keyed(&rows, 0));
    site.store_batch(&declare_other(Delete, 2), &build_keyed(&rows[..2], 0));
    site.undo(3, false).unwrap();
    site.publish();
    assert!(site.flip_bit(20).is_some());
    assert_eq!(site.reset_log(), None);
    assert_eq!(site.list_rows(), rows);
    site.publish();
    site.store_batch(&declare_other(Upsert, 3), &build_keyed(&changed, 0));
    assert_eq!((site.restart(), site.list_rows()), (None, changed));
}

#[test]
fn accepted_backup_does_not_publish_erased_rows() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    site.store_batch(&declare(Delete, true, 2), &build_keyed(&rows[..2], 0));
    erase_retractions(&site, u64::MAX).unwrap();
    let offset = site.get_snapshot().loads[1].extent.byte_range().end as usize - 1;
    assert!(site.flip_bit(offset).is_some());
    assert_eq!(site.reset_log(), Some(RowLoss::Outdated));
    site.store.lock().accept_backup().unwrap();
    assert_eq!((site.reset_log(), site.list_rows()), (None, rows[2..].to_vec()));
    let refusal = site.refuse_batch(&declare(Upsert, true, 3), &build_keyed(&rows[2..], 0));
    assert!(matches!(refusal, Refusal::LostKeys { .. }), "{refusal}");
}

#[test]
fn backup_that_matches_only_a_repeated_past_root_must_be_accepted() {
    let mut site = Site::new();
    site.store_batch(&declare(Append, false, 1), &build_keyless(&build_rows(0..6, 40)));
    site.publish();
    let mut store = site.store.lock();
    let logged = Some(store.get_position());
    let resets = LoggedResets { reset_count: 1, logged, is_restoring: true, ..Default::default() };
    assert!(!store.reconcile_resets(&resets).unwrap());
    assert_eq!(store.loss(), Some(&RowLoss::Outdated));
    store.accept_backup().unwrap();
    assert!(store.reconcile_resets(&resets).unwrap());
}

/// Begins a load and writes its columns, without committing it.
fn stage_rows(site: &Site, rows: &[testing::Row]) {
    let mut store = site.store.lock();
    store.begin_load(false).unwrap();
    let block = EncodedBlock::new(&site.hasher, store.row_count(), &build_keyless(rows).rows);
    store.write_block(&block).unwrap();
}

#[test]
fn column_of_an_aborted_load_in_a_live_copy_counts_as_damage() {
    let mut site = Site::new();
    let [aborted, corrected] = [40, 41].map(|age| build_rows(0..10, age));
    stage_rows(&site, &aborted);
    let mut backup = site.read_file();
    site.store_batch(&declare(Append, false, 1), &build_keyless(&corrected));
    backup.extend_from_slice(&site.read_file()[backup.len()..]);
    assert_eq!(
        site.restore_file(&backup),
        Some(RowLoss::Missing { missing_rows: 0..10, logged_row_count: 10 })
    );
    site.store_batch(&declare(Append, false, 1), &build_keyless(&corrected));
    assert_eq!(site.list_rows(), corrected);
}

#[test]
fn aborted_load_frees_its_space_although_another_was_confirmed_meanwhile() {
    let (mut site, rows) = (Site::new(), build_rows(0..100, 40));
    site.load(&declare(Append, false, 1), &build_keyless(&rows)).unwrap();
    let length = site.read_file().len();
    stage_rows(&site, &build_rows(0..5_000, 41));
    site.publish();
    site.store.lock().abort_load();
    assert!(site.read_file().len() < length + 100);
    assert_eq!((site.restart(), site.list_rows()), (None, rows));
    assert_eq!(site.store.lock().get_confirmed_position(), site.logged.position);
}

#[test]
fn backup_that_lacks_only_a_change_of_keys_is_detected() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    let backup = site.read_file();
    site.store_batch(&declare(Replace, true, 2), &build_keyed(&rows, 100));
    let expected = Some(RowLoss::MissingLoads { load_count: 1 });
    assert_eq!(site.restore_file(&backup), expected);

    // Neither a later load nor one with other keys replaces it.
    let corrected = build_rows([0], 41);
    for (mode, batch) in [(Upsert, build_keyed(&corrected, 100)), (Replace, build_keyed(&rows, 0))]
    {
        site.load(&declare(mode, true, 3), &batch).unwrap();
        assert_eq!((site.restart(), site.list_rows()), (expected.clone(), rows.clone()));
    }
    site.store_batch(&declare(Replace, true, 2), &build_keyed(&rows, 100));
    site.store_batch(&declare(Upsert, true, 3), &build_keyed(&corrected, 100));
    assert_eq!(site.list_rows().len(), rows.len());
}

#[test]
fn backup_that_lacks_only_a_tombstone_or_its_undo_is_detected() {
    let (mut site, rows) = (Site::new(), build_rows(0..6, 40));
    site.store_batch(&declare(Upsert, true, 1), &build_keyed(&rows, 0));
    let backup = site.read_file();
    let deletion = build_keyed(&rows[..1], 100);
    site.store_batch(&declare(Delete, true, 2), &deletion);
    site.undo(2, false).unwrap();
    site.publish();
    assert_eq!(site.restore_file(&backup), Some(RowLoss::MissingLoads { load_count: 2 }));
    site.load(&declare(Delete, true, 2), &deletion).unwrap();
    assert_eq!(site.restart(), Some(RowLoss::MissingLoads { load_count: 1 }));
    site.undo(2, false).unwrap();
    assert_eq!(site.restart(), None);
}
