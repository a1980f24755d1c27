//! Compares patient scans with their definition, after seeded appends and retractions.

use vfq_core::schema::{Attribute, MAX_PATIENT_KEY, PATIENT_KEY_NAME, ValueType};
use vfq_rows::testing::sample_patient_scan;

use super::retractions::History;
use super::*;

/// Adds the patient key to the schema of `generator`, with about `patient_count` values.
fn add_patients(generator: &mut Generator, patient_count: i64, null_share: f64) -> AttributeId {
    let key = AttributeId(generator.schema.len() as u32);
    generator.schema.push(Attribute::new(PATIENT_KEY_NAME, ValueType::PatientKey));
    generator.pools.push([].into());
    generator.null_shares.push(0.0);
    let keys = (0..patient_count).map(|index| MAX_PATIENT_KEY - index * 7_777_777_777);
    generator.set_values(key, null_share, keys);
    key
}

/// Returns how many of `scan_count` random patient scans have a cell.
fn check_patient_scans(fixture: &mut Fixture, scan_count: usize) -> usize {
    fixture.batches = vec![RowBatch::concatenate(std::mem::take(&mut fixture.batches))];
    let check_scan = |_: &usize| {
        let generator = &mut fixture.generator;
        let scans = [(); 6].map(|()| generator.generate_scan());
        let scan = sample_patient_scan(&mut generator.rng, &generator.schema, scans);
        fixture.check_scan(&scan) > 0
    };
    (0..scan_count).filter(check_scan).count()
}

#[test]
fn random_patient_scans_match_after_each_update() {
    let mut nonempty_count = 0;
    for mut history in list_seeds(12).map(History::new) {
        let generator = &mut history.fixture.generator;
        let patient_count = generator.choose(&[3, 300, 20_000]);
        add_patients(generator, patient_count, 0.1 * (history.fixture.seed % 2) as f64);
        for (appended_count, retracted_count) in [(6_000, 0), (300, 12), (0, 1_500), (40, 3_000)] {
            history.apply_update(appended_count, 0, retracted_count);
            nonempty_count += check_patient_scans(&mut history.fixture, 12);
        }
    }
    assert!(nonempty_count > 120, "{nonempty_count}");
}

#[test]
fn patient_scans_match_on_frequent_codes_and_dense_dates() {
    for mut fixture in list_seeds(2).map(Fixture::new) {
        let generator = &mut fixture.generator;
        generator.set_values(SERVICE_DATE, 0.01, 19_000..19_500);
        generator.set_values(DIAGNOSIS_CODE, 0.05, ["E11", "I10", "I48", "N17"]);
        generator.set_values(DRUG_CODE, 0.5, ["B01", "A10BA02", "C"]);
        generator.scanned_attributes = vec![SERVICE_DATE, DIAGNOSIS_CODE, DRUG_CODE, AGE, SEX];
        add_patients(generator, 2_000, 0.02);
        fixture.append_rows(30_000, 6);
        assert!(check_patient_scans(&mut fixture, 40) > 10);
    }
}
