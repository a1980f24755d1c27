//! Opt-outs, and the spellings of patient identifiers.

use super::harness::*;
use crate::LoadMode::{Append, Delete, Replace, Upsert};
use crate::format::{DeclaredLoad, LoadKind, LoadRecord};
use crate::testing::Row;
use crate::*;

fn declare_list(mode: LoadMode) -> Declaration {
    Declaration { mode: Some(mode), is_by_patient: true, ..Declaration::default() }
}

fn declare_source(source: &str, mode: LoadMode, has_key: bool, as_of_us: i64) -> Declaration {
    Declaration { source: source.into(), ..declare(mode, has_key, as_of_us) }
}

fn build_list(patients: &[i64]) -> LoadBatch {
    let build_row = |&patient: &i64| Row::from([(PATIENT_ATTRIBUTE, patient.into())]);
    build_keyless(&Vec::from_iter(patients.iter().map(build_row)))
}

/// Returns one row for each of `patients`, with its number as the key.
fn build_patient_rows(patients: &[i64]) -> Vec<Row> {
    patients.iter().flat_map(|&patient| build_rows([patient], patient)).collect()
}

fn list_patients(site: &Site) -> Vec<i64> {
    let rows = site.list_rows();
    let mut keys = Vec::from_iter(rows.iter().flat_map(|row| row[&PATIENT_ATTRIBUTE].as_integer()));
    keys.sort_unstable();
    keys
}

fn store_patients(site: &mut Site, declaration: &Declaration, patients: &[i64]) -> Plan {
    let rows = build_patient_rows(patients);
    let batch = if declaration.has_key() { build_keyed(&rows, 0) } else { build_keyless(&rows) };
    site.store_batch(declaration, &batch)
}

#[test]
fn opt_out_holds_in_every_mode_until_it_is_lifted() {
    let modes =
        [(Append, false), (Append, true), (Upsert, true), (Replace, false), (Replace, true)];
    for (mode, has_key) in modes {
        for erases in [false, true] {
            let mut site = Site::new();
            store_patients(&mut site, &declare(mode, has_key, 1), &[1]);
            site.store_batch(&declare_list(Delete), &build_list(&[1]));
            let backup = site.read_file();
            // This patient has no row yet.
            site.store_batch(&declare_list(Delete), &build_list(&[2]));
            let file = site.read_file();
            assert!(site.restore_file(&backup).is_some());
            assert_eq!(site.restore_file(&file), None);
            if erases {
                erase_retractions(&site, u64::MAX).unwrap();
                assert_eq!(site.restart(), None);
            }
            let plan = store_patients(&mut site, &declare(mode, has_key, 2), &[1, 2, 3]);
            assert_eq!((plan.omitted_count, plan.unchanged_count), (2, 0), "{mode}, {has_key}");
            assert_eq!(list_patients(&site), [3]);

            assert_eq!(site.store_batch(&declare_list(Upsert), &build_list(&[2])).lifted_count, 1);
            assert!(matches!(
                site.undo(5, true),
                Err(StoreError::Refused(Refusal::LiftNotUndoable(5)))
            ));
            let patients: &[_] = if mode == Append && !has_key { &[2, 1] } else { &[3, 2, 1] };
            store_patients(&mut site, &declare(mode, has_key, 3), patients);
            assert_eq!(list_patients(&site), [2, 3], "{mode}, {has_key}");
            assert_eq!(
                site.store_batch(&declare_list(Delete), &build_list(&[2])).retracted_count,
                1
            );
        }
    }
}

#[test]
fn record_that_moves_to_an_opted_out_patient_loses_its_row() {
    let mut site = Site::new();
    store_patients(&mut site, &declare(Upsert, true, 1), &[1, 2]);
    site.store_batch(&declare_list(Delete), &build_list(&[9]));
    site.store_batch(&declare(Upsert, true, 2), &build_keyed(&build_rows([1], 9), 0));
    assert_eq!(list_patients(&site), [2]);
}

#[test]
fn opt_out_survives_a_clear() {
    let mut site = Site::new();
    store_patients(&mut site, &declare(Append, false, 1), &[1, 2]);
    site.store_batch(&declare_list(Delete), &build_list(&[1]));
    site.run_load(|| clear_rows(&site, 1)).unwrap();
    store_patients(&mut site, &declare(Append, false, 1), &[1, 2]);
    assert_eq!(list_patients(&site), [2]);
}

#[test]
fn undo_reverts_only_its_own_source_and_restores_no_opted_out_patient() {
    let mut site = Site::new();
    store_patients(&mut site, &declare_source("visits", Append, false, 1), &[1, 2]);
    store_patients(&mut site, &declare_source("fills", Replace, true, 1), &[1, 3, 4]);
    store_patients(&mut site, &declare_source("fills", Replace, true, 2), &[5]);
    site.store_batch(&declare_list(Delete), &build_list(&[1, 3]));
    site.store_batch(&declare_list(Delete), &build_list(&[3]));
    store_patients(&mut site, &declare_source("visits", Append, false, 2), &[6]);

    let outcome = site.undo(3, true).unwrap();
    assert_eq!((outcome.undone_loads.len(), outcome.omitted_count), (1, 2));
    assert_eq!(list_patients(&site), [2, 4, 6]);

    let Err(StoreError::Refused(refusal)) = site.undo(4, false) else { panic!("not refused") };
    assert_eq!(refusal, Refusal::LoadsAfterOptOut { load_numbers: vec![6] });
    site.undo(4, true).unwrap();
    assert_eq!(list_patients(&site), [1, 1, 2, 4]);
    site.undo(5, false).unwrap();
    assert_eq!(list_patients(&site), [1, 1, 2, 3, 4]);
}

#[test]
fn watched_list_stays_undone_with_another_mapping() {
    let (mut site, list) = (Site::new(), [build_list(&[1])]);
    store_patients(&mut site, &declare(Append, false, 1), &[1, 2]);
    site.store_batch(&declare_list(Delete), &list[0]);
    site.undo(2, false).unwrap();
    let mapping_digest = vfq_core::hash::Hash([1; 32]);
    let request = CommitRequest { skips_undone: true, mapping_digest, ..build_request(&list[0]) };
    let outcome = site.commit(&declare_list(Delete), &list, &request).unwrap();
    assert!(matches!(outcome, LoadOutcome::Duplicate(LoadSummary { is_undone: true, .. })));
}

#[test]
fn list_without_entries_holds_for_the_patients_of_its_rows_across_an_erasure() {
    let mut site = Site::new();
    store_patients(&mut site, &declare(Append, false, 1), &[1, 2]);
    site.store_batch(&declare_list(Delete), &build_list(&[2]));
    // Earlier releases stored a list like that one, but without its entries.
    let mut header = site.get_snapshot().loads[1].header.clone();
    site.undo(2, false).unwrap();
    let LoadKind::Declared(declared) = header.kind else { panic!("the list is declared") };
    header.kind = LoadKind::Declared(DeclaredLoad { entry_count: 0, ..declared });
    site.run_load(|| site.store.lock().commit_load(header, vec![0])).unwrap();
    site.publish();

    assert_eq!(store_patients(&mut site, &declare(Append, false, 2), &[1, 3]).omitted_count, 1);
    erase_retractions(&site, u64::MAX).unwrap();
    assert_eq!(site.restart(), None);
    store_patients(&mut site, &declare(Append, false, 3), &[1, 4]);
    assert_eq!(list_patients(&site), [2, 3, 4]);
}

#[test]
fn recovery_repeats_earlier_loads_by_their_own_rules() {
    let mut site = Site::new();
    let versioned = |mode, as_of_us| Declaration {
        is_versioned: true,
        ..declare_source("a", mode, true, as_of_us)
    };
    let record = LoadBatch { versions: vec![[2, 0]], ..build_keyed(&build_patient_rows(&[7]), 0) };
    let loads = [
        (declare(Replace, false, 1), build_keyless(&build_patient_rows(&[1, 2]))),
        (declare_list(Delete), build_list(&[9])),
        (declare_list(Delete), build_list(&[1])),
        (declare(Replace, false, 2), build_keyless(&build_patient_rows(&[1, 2]))),
        (versioned(Delete, 1), record.clone()),
        (versioned(Upsert, 2), record),
    ];
    site.legacy_change_count = u64::MAX;
    loads.iter().for_each(|(declaration, batch)| _ = site.store_batch(declaration, batch));
    let position = site.get_snapshot().get_position();
    assert_eq!((list_patients(&site), position.rowless_count), (vec![1, 2, 7], 1));
    site.legacy_change_count = position.count_changes();
    let last_load = (declare(Replace, false, 3), build_keyless(&build_patient_rows(&[1, 2])));
    site.store_batch(&last_load.0, &last_load.1);

    assert!(site.restore_file(&[]).is_some());
    for (declaration, batch) in loads.iter().chain([&last_load]) {
        assert!(matches!(site.load(declaration, batch), Ok(LoadOutcome::Stored(..))));
    }
    assert_eq!((site.restart(), list_patients(&site)), (None, vec![2, 7]));
}

#[test]
fn list_that_a_later_one_has_reversed_needs_a_confirmation() {
    let (mut site, list) = (Site::new(), build_list(&[1, 2]));
    let (opt_out, lift) = (declare_list(Delete), declare_list(Upsert));
    let assert_refused = |site: &Site, declaration, list: &LoadBatch| {
        let Ok(LoadOutcome::Refused(plan)) = site.load(declaration, list) else { panic!("stored") };
        assert_eq!(plan.violations, [Violation::ReversedList { patient_count: 1 }]);
    };
    site.store_batch(&opt_out, &list);
    site.store_batch(&lift, &build_list(&[1]));
    store_patients(&mut site, &declare(Append, false, 1), &[1, 2, 3]);
    assert_eq!(site.reset_log(), None);
    assert_refused(&site, &opt_out, &list);
    assert!(matches!(site.load(&lift, &build_list(&[1])), Ok(LoadOutcome::Duplicate(_))));
    assert_eq!(list_patients(&site), [1, 3]);

    site.store_batch(&opt_out, &list);
    assert_refused(&site, &lift, &build_list(&[1]));
    assert!(matches!(site.load(&opt_out, &list), Ok(LoadOutcome::Duplicate(_))));
    assert_eq!(list_patients(&site), [3]);
}

#[test]
fn repeated_earlier_list_holds_only_for_the_patients_of_its_rows() {
    let mut site = Site::new();
    site.legacy_change_count = 3;
    store_patients(&mut site, &declare(Append, false, 1), &[1, 2]);
    site.store_batch(&declare_list(Delete), &build_list(&[8]));
    assert_eq!(site.store_batch(&declare_list(Delete), &build_list(&[1, 9])).opt_out_count, 1);
    store_patients(&mut site, &declare(Append, false, 2), &[1, 8, 9]);
    assert_eq!(list_patients(&site), [2, 8, 9]);
    // The upgrade's repetition of the list applies it to the other patients.
    let outcome = site.load(&declare_list(Delete), &build_list(&[1, 9]));
    assert!(matches!(outcome, Ok(LoadOutcome::Stored(..))));
    assert_eq!(list_patients(&site), [2, 8]);
}

#[test]
fn recovery_repeats_a_last_earlier_list_that_retracted_no_row() {
    let mut site = Site::new();
    let loads = [
        (declare(Append, false, 1), build_keyless(&build_patient_rows(&[1]))),
        (declare_list(Delete), build_list(&[8])),
        (declare_list(Delete), build_list(&[9])),
        (declare_list(Delete), build_list(&[9])),
        (declare(Append, false, 2), build_keyless(&build_patient_rows(&[8, 9]))),
    ];
    for (index, (declaration, batch)) in loads.iter().enumerate() {
        site.legacy_change_count = if index < 3 { u64::MAX } else { 1 };
        site.store_batch(declaration, batch);
    }
    site.empty_list_count = site.get_snapshot().count_empty_lists(1);
    assert!(site.restore_file(&[]).is_some());
    for (declaration, batch) in &loads {
        assert!(matches!(site.load(declaration, batch), Ok(LoadOutcome::Stored(..))));
    }
    assert_eq!((site.restart(), list_patients(&site)), (None, vec![1, 8]));
}

#[test]
fn repeated_earlier_list_whose_rows_were_erased_holds_for_no_patient() {
    let mut site = Site::new();
    (site.legacy_change_count, site.erased_list_end) = (6, 5);
    store_patients(&mut site, &declare(Replace, false, 1), &[1, 2, 3]);
    store_patients(&mut site, &declare(Replace, false, 2), &[1, 2]);
    site.store_batch(&declare_list(Delete), &build_list(&[1]));
    site.store_batch(&declare_list(Delete), &build_list(&[2]));
    for erased_count in 0..=3 {
        erase_retractions(&site, erased_count).unwrap();
        assert_eq!(site.restart(), None);
        assert_eq!(site.get_snapshot().find_erased_list_end(6), 5);
        let declaration = declare(Append, false, 3);
        let rows = [1, 2].map(|patient| build_rows([10 + erased_count as i64], patient)).concat();
        assert_eq!(site.store_batch(&declaration, &build_keyless(&rows)).omitted_count, 1);
    }
    assert_eq!(site.store_batch(&declare_list(Delete), &build_list(&[1])).retracted_count, 4);
}

#[test]
fn reset_keeps_the_rules_of_the_remaining_loads() {
    for loses_load in [false, true] {
        let mut site = Site::new();
        site.legacy_change_count = 8;
        let store_and_locate = |site: &mut Site, as_of_us, patients: &[i64]| {
            store_patients(site, &declare(Append, false, as_of_us), patients);
            let stored = site.get_snapshot();
            let extent = stored.loads.last().unwrap().extent;
            let load = LoadRecord::read(&stored.file.open().unwrap(), extent).unwrap();
            load.blocks[0].columns[0].1.byte_range().end as usize - 1
        };
        let offset = store_and_locate(&mut site, 1, &[5, 6, 7]);
        store_and_locate(&mut site, 2, &[1, 2]);
        site.store_batch(&declare_list(Delete), &build_list(&[1]));
        store_and_locate(&mut site, 3, &[1, 3]);
        store_and_locate(&mut site, 4, &[1, 4]);
        assert!(!loses_load || site.flip_bit(offset).is_some());
        assert_eq!(site.reset_log(), None);
        erase_retractions(&site, u64::MAX).unwrap();
        assert_eq!(site.restart(), None);
        let expected = if loses_load { 5 } else { 8 };
        assert_eq!(site.store.lock().get_legacy_change_count(), expected);
    }
}

/// The key of an identifier, the key of its bare form, and its case. A plain number has the case 0.
type Identifier = (i64, i64, u32);

/// Stores one row for each of `identifiers`, unless a guard refuses. Returns the violations.
fn load_identifiers(
    site: &mut Site,
    declaration: &Declaration,
    identifiers: &[Identifier],
) -> Vec<Violation> {
    let number = site.get_snapshot().loads.len() as i64;
    let rows = Vec::from_iter(identifiers.iter().flat_map(|it| build_rows([number], it.0)));
    let spellings = identifiers.iter().filter(|it| it.2 > 0).map(|&(key, bare_key, case_hash)| {
        PatientSpelling { key, bare_hash: bare_key as u64 - 1, case_hash }
    });
    let batch = LoadBatch { spellings: spellings.collect(), ..build_keyless(&rows) };
    match site.load(declaration, &batch).unwrap() {
        LoadOutcome::Refused(plan) => plan.violations,
        _ => {
            site.publish();
            Vec::new()
        }
    }
}

#[test]
fn other_case_of_a_held_patient_needs_a_confirmation() {
    let (mut site, append) = (Site::new(), declare(Append, false, 1));
    let (lower, upper, other) = ((1, 1, 1), (1, 1, 2), (2, 2, 0));
    let expected = [Violation::PatientCase { record_index: 1, patient_count: 1 }];
    assert_eq!(load_identifiers(&mut site, &append, &[other, lower, upper]), expected);
    assert_eq!(load_identifiers(&mut site, &append, &[upper]), []);
    site.undo(1, false).unwrap();
    assert_eq!(load_identifiers(&mut site, &append, &[lower]), []);
    erase_retractions(&site, u64::MAX).unwrap();
    assert_eq!(site.restart(), None);
    assert_eq!(load_identifiers(&mut site, &append, &[other, upper]), expected);
    assert_eq!(load_identifiers(&mut site, &declare_list(Delete), &[other, upper]), expected);

    let declared = Declaration { ignores_patient_case: true, ..append.clone() };
    assert_eq!(load_identifiers(&mut site, &declared, &[upper]), []);
    assert_eq!(load_identifiers(&mut site, &append, &[lower, upper]), []);
    // The spelling of a row without one is unknown.
    assert_eq!(load_identifiers(&mut site, &append, &[other]), []);
    assert_eq!(load_identifiers(&mut site, &append, &[(2, 2, 7)]), []);
}

#[test]
fn other_form_of_a_held_patient_needs_a_confirmation() {
    let (plain, spaced, dashed) = ((1, 1, 0), (2, 1, 1), (3, 1, 1));
    let (append, list) = (declare(Append, false, 1), declare_list(Delete));
    let expected = [Violation::PatientForm { record_index: 0, patient_count: 1 }];
    for (first, second) in [(plain, spaced), (spaced, plain), (spaced, dashed)] {
        let mut site = Site::new();
        let violations = load_identifiers(&mut site, &append, &[first, second]);
        assert_eq!(violations, [Violation::PatientForm { record_index: 0, patient_count: 2 }]);
        assert_eq!(load_identifiers(&mut site, &append, &[first]), []);
        assert_eq!(load_identifiers(&mut site, &append, &[second]), expected);
        assert_eq!(load_identifiers(&mut site, &list, &[second]), expected);
        assert_eq!(load_identifiers(&mut site, &list, &[first]), []);
        assert_eq!(load_identifiers(&mut site, &append, &[second]), expected);

        let declared = Declaration { allows_similar_patients: true, ..append.clone() };
        assert_eq!(load_identifiers(&mut site, &declared, &[second]), []);
        assert_eq!(load_identifiers(&mut site, &append, &[second, first]), []);
        assert_eq!(list_patients(&site), [second.0; 2]);
    }
}
