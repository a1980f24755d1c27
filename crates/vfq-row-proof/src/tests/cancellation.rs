//! Cancels each kind of proof at each of its checks.

use std::io::ErrorKind;
use std::sync::atomic::{AtomicUsize, Ordering};

use vfq_core::base_schema::{AGE, build_base_schema};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{PatientScan, RowScan};
use vfq_core::value_set::ValueSet;
use vfq_rows::Column;
use vfq_rows::testing::sample_patient_scan;

use super::owner::{Owner, select_rows};
use super::patients::{PATIENT, build_patient_schema, count_patients};
use super::random::Sampler;
use crate::*;

const ROW_COUNT: usize = 600;

/// Returns the proof with a cancellation from the check at `first_index` on, and the number of checks.
fn prove_until_check(
    owner: &Owner,
    scans: &[RowScan],
    first_index: usize,
) -> (Result<ProvedCells, ProveError>, usize) {
    let (context, check_count) = (owner.get_context(), AtomicUsize::new(0));
    let is_cancelled = || check_count.fetch_add(1, Ordering::Relaxed) >= first_index;
    let result = owner.with_rows(|rows| {
        let (schema, objective) = (&owner.schema, Objective::Time);
        rows.prove_scans_with_limits(&context, schema, scans, objective, is_cancelled, drop)
    });
    (result, check_count.into_inner())
}

#[test]
fn cancellation_at_each_check_interrupts_every_kind_of_proof() {
    for seed in 0..8 {
        let (mut sampler, schema) =
            (Sampler::new(seed, build_base_schema()), build_patient_schema());
        let mut rows = sampler.sample_rows(ROW_COUNT);
        let keys = (0..ROW_COUNT as i64).map(|row| 1 + row % 70);
        rows.columns.insert(PATIENT, Column::Integers(keys.collect()));
        let mut owner = Owner::load(&schema, &rows);
        if seed % 2 == 1 {
            owner = owner.retract_rows(&select_rows(&rows, (0..ROW_COUNT).step_by(7)));
        }
        let adults = Predicate::In(AGE, ValueSet::range(18.into(), Some(65.into())));
        let subqueries = [(); 6].map(|()| sampler.sample_scan());
        let cohort = sample_patient_scan(&mut sampler.rng, &schema, subqueries);
        let scans = match seed / 2 {
            0 => vec![count_patients(adults, PatientScan::default())],
            1 => vec![sampler.sample_scan(), sampler.sample_scan()],
            2 => vec![cohort],
            _ => vec![cohort, sampler.sample_scan()],
        };
        let (result, check_count) = prove_until_check(&owner, &scans, usize::MAX);
        assert!(result.is_ok() && check_count > 0, "seed {seed}");
        for index in 0..check_count {
            let result = prove_until_check(&owner, &scans, index).0.map(drop);
            assert!(
                matches!(&result, Err(ProveError::Io(error)) if error.kind() == ErrorKind::Interrupted),
                "seed {seed}, check {index}: {result:?}"
            );
        }
    }
}
