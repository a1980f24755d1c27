//! Owners that change the witness of a patient proof, claim the cells that follow from it, and then
//! follow the protocol. Each forgery violates one identity and keeps the others.

use vfq_core::base_schema::{DAYS_SUPPLY, DIAGNOSIS_CODE, SERVICE_DATE, SEX};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{
    Cells, Partition, PatientAggregate, PatientScan, PatientSubquery, RowGrouping, RowScan, Window,
};
use vfq_core::value::{MIN_DATE, Value};
use vfq_core::value_set::ValueSet;
use vfq_rows::{Column, RowBatch};

use super::owner::*;
use super::patients::{PATIENT, build_patient_schema, count_patients};
use super::{Secret, run_malicious_prover};
use crate::generators::PATIENT_SLOT;
use crate::marks::{CANCELLED, LIVE, MATCHED, UNMATCHED};
use crate::patients::plan::ZERO_OFFSET;
use crate::prover::{PatientEntry, PatientValues, PatientWitness};
use crate::*;

/// A row's patient or 0, its diagnosis, its day, its sex and its supply.
type Row = (i64, &'static str, i64, &'static str, i64);

const ROWS: [Row; 12] = [
    (1, "A", 100, "F", 30),
    (1, "A", 100, "F", 30),
    (1, "B", 150, "F", 0),
    (2, "A", 100, "M", 10),
    (2, "A", 300, "M", 20),
    (2, "B", 350, "F", 0),
    (3, "A", 200, "F", 90),
    (3, "B", 150, "F", 0),
    (4, "B", 10, "M", 0),
    (5, "A", 10, "M", 5),
    (5, "A", 20, "M", -5),
    (0, "A", 100, "F", 30),
];

fn build_batch(rows: &[Row]) -> RowBatch {
    let get_values = |&(patient, code, day, sex, supply): &Row| {
        let patient = if patient == 0 { Value::Null } else { patient.into() };
        [patient, code.into(), day.into(), sex.into(), supply.into()]
    };
    let (schema, ids) =
        (build_patient_schema(), [PATIENT, DIAGNOSIS_CODE, SERVICE_DATE, SEX, DAYS_SUPPLY]);
    let columns = ids.into_iter().enumerate().map(|(index, id)| {
        let values = rows.iter().map(|row| get_values(row)[index].clone());
        (id, Column::from_values(&schema[id.index()].value_type, values))
    });
    RowBatch { row_count: rows.len(), columns: columns.collect() }
}

fn has_code(code: &str) -> Predicate<AttributeId> {
    Predicate::In(DIAGNOSIS_CODE, ValueSet::single(code.into()))
}

fn group_by(attribute: AttributeId) -> Vec<RowGrouping> {
    vec![RowGrouping { attribute, partition: Partition::Level(Level::Exact) }]
}

/// Returns the cohort in which `aggregate` of the rows with `code` is at least `min`.
fn build_cohort(code: &str, aggregate: PatientAggregate, min: i64) -> PatientScan {
    let subqueries = vec![PatientSubquery { filter: has_code(code), window: None, aggregate }];
    let cohort = Predicate::In(AttributeId(0), ValueSet::range(min.into(), None));
    PatientScan { subqueries, cohort, ..PatientScan::default() }
}

/// Returns the scan of the patients with a B within 90 days after their first A.
fn build_temporal_scan() -> RowScan {
    let mut patients = build_cohort("B", PatientAggregate::Count, 1);
    patients.subqueries[0].window = Some(Window { first_day: 1, last_day: 90 });
    patients.index_filter = Some(has_code("A"));
    count_patients(has_code("A"), patients)
}

/// Asserts that `strategy` makes `owner` claim other cells than those of `rows`, in vain.
#[track_caller]
fn assert_forgery_fails(
    owner: &Owner,
    rows: &[Row],
    scan: &RowScan,
    strategy: impl FnMut(Secret) + 'static,
) {
    let (scans, mut expected) = (std::slice::from_ref(scan), Cells::new());
    build_batch(rows).add_to_cells(scan, &mut expected);
    let proved = run_malicious_prover(strategy, || owner.prove_scans(scans).unwrap());
    assert_ne!(proved.cells[0], expected, "the forgery has no effect");
    assert_eq!(owner.verify_scans(scans, &proved), Err(VerifyError::InvalidArgument));
}

#[track_caller]
fn assert_strategy_fails(scan: &RowScan, strategy: impl FnMut(Secret) + 'static) {
    let owner = Owner::load(&build_patient_schema(), &build_batch(&ROWS));
    assert_forgery_fails(&owner, &ROWS, scan, strategy);
}

/// `forge` changes the witness after membership is decided.
#[track_caller]
fn assert_entries_fail(scan: &RowScan, forge: impl Fn(&mut PatientWitness) + 'static) {
    assert_strategy_fails(scan, move |secret| {
        if let Secret::Entries(witness) = secret {
            witness.entries.sort();
            forge(witness);
        }
    });
}

/// `forge` changes the witness, and membership follows.
#[track_caller]
fn assert_subqueries_fail(patients: PatientScan, forge: impl Fn(&mut PatientWitness) + 'static) {
    assert_strategy_fails(&count_patients(Predicate::TRUE, patients), move |secret| {
        if let Secret::Subqueries(witness) = secret {
            forge(witness);
        }
    });
}

#[test]
fn proves_the_scans_that_are_forged_below() {
    let rows = build_batch(&ROWS);
    let owner = Owner::load(&build_patient_schema(), &rows);
    let count_members = |patients| count_patients(Predicate::TRUE, patients);
    let scans = [
        count_patients(has_code("A"), PatientScan::default()),
        count_members(build_cohort("A", PatientAggregate::Count, 2)),
        count_members(build_cohort("A", PatientAggregate::CountDistinct(SERVICE_DATE), 2)),
        count_members(build_cohort("A", PatientAggregate::Sum(DAYS_SUPPLY), 60)),
        build_temporal_scan(),
    ];
    let cells = owner.assert_proves(&rows, &scans).cells.into_iter().flat_map(Cells::into_values);
    let counts = cells.map(|cell| (cell.measures[0].non_null_count, cell.count));
    assert_eq!(Vec::from_iter(counts), [(4, 7), (3, 8), (2, 5), (2, 5), (1, 2)]);
}

#[test]
fn rejects_omitted_invented_moved_and_repeated_entries() {
    let scan =
        RowScan { groups: group_by(SEX), ..count_patients(has_code("A"), PatientScan::default()) };
    let forgeries: [fn(&mut Vec<PatientEntry>); _] = [
        |entries| _ = entries.remove(0),
        |entries| entries.push(PatientEntry { patient: 9, ..entries[0] }),
        |entries| entries.push(PatientEntry { patient: 0, row_count: 1, ..entries[0] }),
        |entries| entries[0].value = entries[1].value,
        |entries| entries[0].row_count += 1,
        // Two patients become one, and one becomes two.
        |entries| entries[0].row_count += entries.remove(2).row_count,
        |entries| {
            entries[0].row_count = 1;
            entries.push(PatientEntry { patient: 9, ..entries[0] });
        },
        // Only the chain prevents this one.
        |entries| {
            entries[0].row_count = 1;
            entries.push(entries[0]);
        },
    ];
    for forge in forgeries {
        assert_entries_fail(&scan, move |witness| forge(&mut witness.entries));
    }
}

#[test]
fn rejects_cells_that_differ_from_the_entries() {
    let scan =
        RowScan { groups: group_by(SEX), ..count_patients(has_code("A"), PatientScan::default()) };
    let forgeries: [fn(&mut Cells); _] = [
        |cells| cells.values_mut().for_each(|cell| cell.measures[0].non_null_count += 1),
        |cells| cells.values_mut().for_each(|cell| cell.measures[0].non_null_count -= 1),
        |cells| cells.values_mut().for_each(|cell| cell.count -= 1),
        |cells| _ = cells.pop_first(),
        |cells| _ = cells.insert(vec!["U".into()], cells.first_key_value().unwrap().1.clone()),
    ];
    for forge in forgeries {
        assert_strategy_fails(&scan, move |secret| {
            if let Secret::Cells(cells) = secret {
                forge(&mut cells[0]);
            }
        });
    }
}

/// The chain holds, but a limb of 512 or more could make it wrap around.
#[test]
fn rejects_a_limb_outside_its_range() {
    let owner = Owner::load(&build_patient_schema(), &build_batch(&[(5_000, "A", 0, "F", 0)]));
    owner.assert_rejected(&[count_patients(Predicate::TRUE, PatientScan::default())], |secret| {
        if let Secret::TablePages(format, [page]) = secret {
            let slot = format.list_limb_slots().start;
            page.get_slot_mut(slot)[0] += 512;
            page.get_slot_mut(slot + 1)[0] -= 1;
        }
    });
}

/// So many conditions leave a part of the patient table at most 16 of its 20 chunks. One patient's
/// exclusion is hidden in a second row, which is the last of the first part.
#[test]
fn rejects_a_patient_that_is_repeated_in_another_part() {
    let rows = Vec::from_iter((1..=4_200).map(|patient| (patient, "A", 0, "F", 0)));
    let owner = Owner::load(&build_patient_schema(), &build_batch(&rows));
    let mut patients = build_cohort("A", PatientAggregate::Count, 1);
    patients.cohort = Predicate::And(vec![patients.cohort.complement(); 1_700]);
    let scan = count_patients(Predicate::TRUE, patients);
    owner.assert_proves(&build_batch(&rows), std::slice::from_ref(&scan));
    assert_forgery_fails(&owner, &rows, &scan, |secret| {
        if let Secret::Subqueries(PatientWitness { patients, .. }) = secret {
            let values = std::mem::replace(&mut patients[2_559].values, vec![0]);
            patients.insert(2_559, PatientValues { patient: 2_560, row_count: 0, values });
        }
    });
}

#[test]
fn rejects_false_membership_and_false_groups_of_patients() {
    let patients = build_cohort("A", PatientAggregate::Count, 2);
    let scan = count_patients(Predicate::TRUE, patients.clone());
    assert_entries_fail(&scan, |witness| witness.entries[0].class = None);
    assert_entries_fail(&scan, |witness| witness.entries[2].class = Some(0));
    assert_entries_fail(&scan, |witness| {
        witness.entries[0].class = None;
        witness.patients[0].row_count = 0;
    });
    // Of one patient's two groups, only one is a member's.
    let by_sex = RowScan { groups: group_by(SEX), ..scan };
    assert_entries_fail(&by_sex, |witness| witness.entries[1].class = None);
    let histogram =
        PatientScan { cohort: Predicate::TRUE, groups: group_by(AttributeId(0)), ..patients };
    assert_entries_fail(&count_patients(Predicate::TRUE, histogram), |witness| {
        witness.entries[0].class = witness.entries[2].class
    });
}

#[test]
fn rejects_false_values_of_subqueries() {
    let cohort = build_cohort("A", PatientAggregate::Count, 2);
    assert_subqueries_fail(cohort.clone(), |witness| witness.patients[2].values[0] = 2);
    // The exclusion of patient 1 is hidden, and its rows go to a second row or to another patient.
    let excluding = PatientScan {
        cohort: build_cohort("A", PatientAggregate::Count, 1).cohort.complement(),
        ..cohort
    };
    assert_subqueries_fail(excluding.clone(), |witness| witness.patients[0].values[0] = 0);
    assert_subqueries_fail(excluding.clone(), |witness| {
        witness.patients[1].values[0] += std::mem::take(&mut witness.patients[0].values[0]);
    });
    assert_subqueries_fail(excluding, |witness| {
        let values = std::mem::replace(&mut witness.patients[0].values, vec![0]);
        witness.patients.insert(0, PatientValues { patient: 1, row_count: 0, values });
    });
    let sums = build_cohort("A", PatientAggregate::Sum(DAYS_SUPPLY), 60);
    assert_subqueries_fail(sums, |witness| witness.patients[1].values[0] = 60);
}

#[test]
fn rejects_false_counts_of_distinct_values() {
    type Forgery = fn(&mut Vec<PatientEntry>, &mut [PatientValues]);
    let forgeries: [Forgery; _] = [
        |_, patients| patients[0].values[0] = 2,
        // Patient 1 has two rows on one day, and patient 2 has rows on two days.
        |entries, patients| {
            (entries[0].row_count, patients[0].values[0]) = (1, 2);
            entries.insert(0, entries[0]);
        },
        |entries, patients| {
            (entries[0].row_count, patients[0].values[0]) = (1, 2);
            entries.insert(0, PatientEntry { value: 1, ..entries[0] });
        },
        |entries, patients| {
            patients[0].values[0] = 2;
            entries.insert(0, PatientEntry { value: 1, row_count: 0, ..entries[0] });
        },
        |entries, patients| {
            patients[1].values[0] = 1;
            entries[1].row_count += entries.remove(2).row_count;
        },
    ];
    for forge in forgeries {
        let cohort = build_cohort("A", PatientAggregate::CountDistinct(SERVICE_DATE), 2);
        assert_subqueries_fail(cohort, move |it| {
            forge(&mut it.distinct_entries[0], &mut it.patients)
        });
    }
}

/// Patient 2 would be a member from its second A, and patient 3 from a day before its B. Patient 4
/// has no A, and patient 1 would be no member without an index date.
#[test]
fn rejects_false_index_dates() {
    let scan = RowScan { filter: Predicate::TRUE, ..build_temporal_scan() };
    for (patient, day) in [(2, Some(300)), (3, Some(149)), (4, Some(5)), (1, None)] {
        assert_strategy_fails(&scan, move |secret| {
            if let Secret::IndexDates(dates) = secret {
                dates.remove(&patient);
                dates.extend(day.map(|day| (patient, (day - MIN_DATE + 1) as u64)));
            }
        });
    }
}

/// The B of patient 1 leaves its window, and that of patient 2 enters it.
#[test]
fn rejects_false_day_offsets() {
    for (row, day) in [(2, 91), (5, 50)] {
        assert_strategy_fails(&build_temporal_scan(), move |secret| {
            if let Secret::DayOffsets(offsets) = secret {
                offsets[row] = ZERO_OFFSET as u32 + day;
            }
        });
    }
}

/// Gives the rows and then the retractions `marks`, and continues despite an unmatched retraction.
fn replace_marks(marks: [Vec<u8>; 2]) -> impl FnMut(Secret) {
    move |secret| match secret {
        Secret::Marks(old) => old.copy_from_slice(&marks[usize::from(old.len() < ROWS.len())]),
        Secret::HasUnmatched(has_unmatched) => *has_unmatched = false,
        _ => {}
    }
}

#[test]
fn rejects_false_marks() {
    let owner = Owner::load(&build_patient_schema(), &build_batch(&ROWS));
    let scan = count_patients(has_code("A"), PatientScan::default());
    let cancel_row = |index| {
        Vec::from_iter((0..ROWS.len()).map(|row| if row == index { CANCELLED } else { LIVE }))
    };
    let (retracting, mut live) = (owner.retract_rows(&build_batch(&ROWS[..1])), ROWS.to_vec());
    live.remove(0);
    // The retraction is ignored, or cancels a row that differs only in its patient.
    for marks in [
        [vec![LIVE; 12], vec![UNMATCHED]],
        [vec![LIVE; 12], vec![MATCHED]],
        [cancel_row(11), vec![MATCHED]],
    ] {
        assert_forgery_fails(&retracting, &live, &scan, replace_marks(marks));
    }
    let unmatched = owner.retract_rows(&build_batch(&[(9, "A", 100, "F", 30)]));
    assert!(matches!(unmatched.prove_scans(&[scan]), Err(ProveError::UnmatchedRetraction)));
}

/// The values of the two unmatched retractions add up to 0, although only one of them has a row.
#[test]
fn rejects_unmatched_retractions_whose_values_cancel() {
    let owner = Owner::load(&build_patient_schema(), &build_batch(&ROWS));
    let owner = owner.retract_rows(&build_batch(&[ROWS[10], (5, "A", 99, "M", 5)]));
    let live = [&ROWS[..10], &ROWS[11..]].concat();
    let outer = Predicate::In(SERVICE_DATE, ValueSet::single(10.into()));
    let scan = count_patients(outer, build_cohort("A", PatientAggregate::Sum(DAYS_SUPPLY), 1));
    assert_forgery_fails(&owner, &live, &scan, replace_marks([vec![LIVE; 12], vec![UNMATCHED; 2]]));
}

#[test]
fn rejects_rows_that_are_read_with_another_patient() {
    assert_strategy_fails(&count_patients(has_code("A"), PatientScan::default()), |secret| {
        if let Secret::ReadPage(_, page) = secret {
            page.get_slot_mut(PATIENT_SLOT)[1] = 9;
        }
    });
}
