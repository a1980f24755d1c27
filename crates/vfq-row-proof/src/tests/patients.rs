//! Honest proofs of patient scans, against a direct evaluation of the live rows.

use rand::Rng;
use rand::seq::SliceRandom;
use vfq_core::base_schema::{AGE, DIAGNOSIS_CODE, SERVICE_DATE, build_base_schema};
use vfq_core::encoding::{decode, encode};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Cells, Partition, PatientScan, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, MAX_PATIENT_KEY, PATIENT_KEY_NAME, ValueType};
use vfq_rows::testing::sample_patient_scan;
use vfq_rows::{Column, NULL_INTEGER, RowBatch};

use super::owner::*;
use super::random::{Sampler, build_wide_schema};
use super::{Secret, run_malicious_prover};
use crate::patients::MixedProof;
use crate::scan_proof::ScanProof;
use crate::*;

/// The patient key of [`build_patient_schema`].
pub const PATIENT: AttributeId = AttributeId(9);

fn create_key() -> Attribute {
    Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey)
}

pub fn build_patient_schema() -> Vec<Attribute> {
    [build_base_schema(), vec![create_key()]].concat()
}

/// Returns the scan of the patients of `patients` with a row of `filter`.
pub fn count_patients(filter: Predicate<AttributeId>, patients: PatientScan) -> RowScan {
    RowScan { patients: Some(patients.into()), ..RowScan::new(filter, Vec::new(), vec![PATIENT]) }
}

fn add_patients(mut rows: RowBatch, get_key: impl FnMut(i64) -> i64) -> RowBatch {
    let keys = (0..rows.row_count as i64).map(get_key).collect();
    rows.columns.insert(PATIENT, Column::Integers(keys));
    rows
}

#[test]
fn reserves_the_witness_of_the_opened_rows_until_its_parts_are_proved() {
    let row_count = 2_048;
    let rows = add_patients(build_rows(AGE, (0..row_count).map(|row| row % 90)), |row| 1 + row);
    let owner = Owner::load(&build_patient_schema(), &rows);
    let scans = [count_patients(Predicate::TRUE, PatientScan::default())];
    let reservations = std::sync::Mutex::new(Vec::new());
    let guard = std::sync::Arc::new(());
    let reserve_memory = |allocation| {
        let held_count = std::sync::Arc::strong_count(&guard) - 1;
        reservations.lock().unwrap().push((allocation, held_count));
        guard.clone()
    };
    let (context, schema) = (owner.get_context(), &owner.schema);
    let proved = owner.with_rows(|rows| {
        rows.prove_scans_with_limits(
            &context,
            schema,
            &scans,
            Objective::Size,
            || false,
            reserve_memory,
        )
    });
    proved.unwrap();
    let reservations = reservations.into_inner().unwrap();
    let [(Allocation::Witness(size_bytes), 0), (Allocation::Part(_), 1), ..] = reservations[..]
    else {
        panic!("{reservations:?}")
    };
    assert!(size_bytes >= 60 * row_count as usize, "{size_bytes}");
}

#[test]
fn proves_random_patient_scans() {
    assert_proves_random_patient_scans();
}

#[test]
fn witness_is_built_in_ranges_of_patients_with_a_bounded_number_of_totals() {
    const MAX_TOTAL_COUNT: usize = 100;
    let strategy = |secret: Secret| match secret {
        Secret::MaxTotalCount(count) => *count = MAX_TOTAL_COUNT,
        Secret::Entries(witness) => {
            let counts = [witness.entries.len(), witness.patients.len(), witness.index_dates.len()];
            let distinct_counts = witness.distinct_entries.iter().map(Vec::len);
            let count = distinct_counts.chain(counts).max().unwrap();
            assert!(count <= MAX_TOTAL_COUNT, "{count} totals");
        }
        _ => {}
    };
    run_malicious_prover(strategy, assert_proves_random_patient_scans);
}

#[test]
fn range_holds_one_patient_with_more_totals_than_the_limit() {
    let rows = add_patients(build_rows(AGE, (0..900).map(|row| row % 90)), |row| 1 + row / 300);
    let mut scan = count_patients(Predicate::TRUE, PatientScan::default());
    scan.groups.push(RowGrouping { attribute: AGE, partition: Partition::Level(Level::Exact) });
    let strategy = |secret: Secret| {
        if let Secret::MaxTotalCount(count) = secret {
            *count = 10;
        }
    };
    let owner = Owner::load(&build_patient_schema(), &rows);
    run_malicious_prover(strategy, || owner.assert_proves(&rows, &[scan]));
}

/// Subqueries of each kind, windows and histograms, beside ordinary scans and with retractions.
fn assert_proves_random_patient_scans() {
    let mut nonempty_count = 0;
    for seed in 0..24 {
        let schema = if seed % 3 == 0 { build_wide_schema() } else { build_base_schema() };
        let mut sampler = Sampler::new(seed, schema.clone());
        let (key, schema) =
            (AttributeId(schema.len() as u32), [schema, vec![create_key()]].concat());
        let row_count = if seed % 12 == 0 { 17_000 } else { sampler.rng.random_range(3..900) };
        let mut rows = sampler.sample_rows(row_count);
        let keys = Vec::from_iter(
            (0..row_count / 8).map(|_| sampler.rng.random_range(1..MAX_PATIENT_KEY)),
        );
        let keys = [keys, vec![NULL_INTEGER, 1, MAX_PATIENT_KEY]].concat();
        let keys = (0..row_count).map(|_| keys[sampler.rng.random_range(0..keys.len())]);
        rows.columns.insert(key, Column::Integers(keys.collect()));
        let (mut owner, mut live) = (Owner::load(&schema, &rows), Vec::from_iter(0..row_count));
        if seed % 2 == 1 {
            live.shuffle(&mut sampler.rng);
            owner = owner.retract_rows(&select_rows(&rows, live.drain(..row_count / 3)));
        }
        let rows = select_rows(&rows, live);
        let mut sample_scan = |is_nonempty: bool| loop {
            let (scans, mut cells) = ([(); 6].map(|()| sampler.sample_scan()), Cells::new());
            let scan = sample_patient_scan(&mut sampler.rng, &schema, scans);
            rows.add_to_cells(&scan, &mut cells);
            if !cells.is_empty() || !is_nonempty {
                return scan;
            }
        };
        let mut scans = Vec::from_iter((0..1 + seed % 2).map(|index| sample_scan(index == 0)));
        if seed % 4 == 1 {
            scans.insert(1, sampler.sample_scan());
        }
        let cells = owner.assert_proves(&rows, &scans).cells;
        nonempty_count += cells.iter().filter(|cells| !cells.is_empty()).count();
    }
    assert!(nonempty_count > 24);
}

#[test]
fn omits_chunks_and_proves_that_no_patient_matches() {
    let rows = add_patients(build_sorted_rows(), |row| 1 + row % 1_000);
    let owner = Owner::load(&build_patient_schema(), &rows);
    for (code, expected_counts) in [("A07", vec![125]), ("B00", vec![])] {
        let [RowScan { filter, .. }] = count_value(DIAGNOSIS_CODE, code);
        let proved = owner.assert_proves(&rows, &[count_patients(filter, PatientScan::default())]);
        let counts = proved.cells[0].values().map(|cell| cell.measures[0].non_null_count);
        assert_eq!(Vec::from_iter(counts), expected_counts);
        assert!(proved.proof.len() < 30_000, "{}", proved.proof.len());
    }
}

#[test]
fn proves_that_a_cohort_without_subqueries_is_empty() {
    let rows = add_patients(build_rows(AGE, [7; 9]), |row| 1 + row % 3);
    let patients = PatientScan { cohort: Predicate::FALSE, ..PatientScan::default() };
    let owner = Owner::load(&build_patient_schema(), &rows);
    assert!(
        owner.assert_proves(&rows, &[count_patients(Predicate::TRUE, patients)]).cells[0]
            .is_empty()
    );
}

/// The exponents need a key table, and the entries of one patient are in different chunks.
#[test]
fn proves_patients_in_many_groups() {
    let rows = add_patients(build_dated_rows().slice(0..3_000), |row| 1 + row % 3);
    let partition = Partition::Level(Level::Exact);
    let groups = vec![RowGrouping { attribute: SERVICE_DATE, partition }];
    let scan = RowScan { groups, ..count_patients(Predicate::TRUE, PatientScan::default()) };
    Owner::load(&build_patient_schema(), &rows).assert_proves(&rows, &[scan]);
}

#[test]
fn a_column_of_null_keys_changes_no_commitment() {
    let rows = build_rows(AGE, [1, 2, 3]);
    let encode =
        |key| Owner::load(&build_patient_schema(), &add_patients(rows.clone(), |_| key)).segments;
    assert!(encode(NULL_INTEGER) == load_base_rows(&rows).segments);
    assert!(encode(1)[0].summary.digest != encode(2)[0].summary.digest);
    assert_eq!(encode(1)[0].summary.column_groups, [0]);
}

#[test]
fn merges_and_compactions_keep_every_patient() {
    let rows = add_patients(build_rows(AGE, [7; 600]), |row| 1 + row % 50);
    let other_rows = add_patients(rows.clone(), |row| 1 + row % 50 + i64::from(row == 599));
    let mut owner = Owner::load(&build_patient_schema(), &rows.slice(0..300));
    owner = owner.append_rows(&rows, 600).0;
    let retracting = owner.retract_rows(&rows.slice(0..100));
    for (created_rows, is_valid) in [(&rows, true), (&other_rows, false)] {
        for (owner, first_row) in [(&owner, 0), (&retracting, 100)] {
            let created = owner.encode_range(created_rows, first_row..600);
            let plan = plan_rewrite(0..2, owner.retractions.len());
            let (next, parts) = owner.prove_rewrite(&plan, &[created]);
            let change = Change::Rewrite(parts[0].clone());
            let proof = owner.encode_transition(Some(&change), Lists::default());
            assert_eq!(owner.verify_transition(&next.get_state(), &proof).is_ok(), is_valid);
            if is_valid {
                let scans = [count_patients(Predicate::TRUE, PatientScan::default())];
                next.assert_proves(&rows.slice(first_row as usize..600), &scans);
            }
        }
    }
}

#[test]
fn tables_are_blinded_and_have_few_sizes() {
    let list_tables = |patient_count| {
        let rows = add_patients(build_rows(AGE, [7; 2_600]), |row| 1 + row % patient_count);
        let scans = [count_patients(Predicate::TRUE, PatientScan::default())];
        let proved = Owner::load(&build_patient_schema(), &rows).prove_scans(&scans).unwrap();
        decode::<MixedProof>(&proved.proof).unwrap().patients.remove(0).tables.remove(0)
    };
    let tables = [1, 255, 256, 2_048, 2_048, 2_559].map(list_tables);
    assert_eq!(tables.each_ref().map(Vec::len), [1, 1, 2, 10, 10, 10]);
    assert!(tables[3].iter().all(|page| !tables[4].contains(page)));
}

#[test]
fn rejects_malformed_patient_proofs() {
    let rows = add_patients(build_rows(AGE, [7; 300]), |row| 1 + row % 50);
    let owner = Owner::load(&build_patient_schema(), &rows);
    let scans =
        [count_patients(Predicate::TRUE, PatientScan::default()), count_value(AGE, 7)[0].clone()];
    let proved = owner.assert_proves(&rows, &scans);
    let changes: [fn(&mut MixedProof); _] = [
        |proof| proof.others.clear(),
        |proof| proof.patients.clear(),
        |proof| proof.patients[0].tables.clear(),
        |proof| proof.patients[0].tables[0].clear(),
        |proof| proof.patients[0].tables[0] = vec![[0; 32]; 6],
        |proof| proof.patients[0].offsets.push([0; 32]),
        |proof| {
            let rows = ScanProof::decode(&proof.patients[0].rows).unwrap();
            proof.patients[0].rows = encode(&(0_u8, &rows.trees.rows, &rows.arguments));
        },
    ];
    for change in changes {
        let mut proof = decode(&proved.proof).unwrap();
        change(&mut proof);
        let result =
            owner.verify_scans(&scans, &ProvedCells { proof: encode(&proof), ..proved.clone() });
        assert!(matches!(result, Err(VerifyError::Malformed(_))), "{result:?}");
    }
    let mut with_sum = proved.clone();
    with_sum.cells[0].values_mut().for_each(|cell| cell.measures[0].sum = 1);
    assert_eq!(owner.verify_scans(&scans, &with_sum), Err(VerifyError::InvalidCells));
}

/// Whether an honest owner can prove a scan must not depend on its rows.
#[test]
fn refuses_groups_that_could_have_too_many_combinations() {
    let validate = |attributes: &[u32]| {
        let create_grouping = |&id| RowGrouping {
            attribute: AttributeId(id),
            partition: Partition::Level(Level::Exact),
        };
        let groups = attributes.iter().map(create_grouping).collect();
        let scan = RowScan { groups, ..count_patients(Predicate::TRUE, PatientScan::default()) };
        validate_scans(&build_patient_schema(), &[scan])
    };
    assert_eq!(validate(&[0, 1, 2, 5, 6, 7, 8]), Ok(()));
    assert!(matches!(validate(&[0, 1, 2, 3, 4]), Err(VerifyError::Malformed(_))));
}
