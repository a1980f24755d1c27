//! The division of results with many claimed values into sections.

use vfq_core::base_schema::{DISPENSE_AMOUNT, build_base_schema};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::value_set::ValueSet;

use super::period::{Claim, Period, build_rows, count_rows};
use crate::*;

pub fn build_histogram(width: i64) -> RowScan {
    let partition = Partition::Level(Level::Bucket(width));
    let groups = vec![RowGrouping { attribute: DISPENSE_AMOUNT, partition }];
    RowScan { groups, ..count_rows(Predicate::TRUE) }
}

/// Calls `function` with the statement of `claims`, in whose sections 250 values fit.
fn with_statement<T>(
    period: &Period,
    claims: &[Claim],
    function: impl FnOnce(&Statement) -> T,
) -> T {
    let logged = &period.logged;
    let mut preparer = ScanPreparer::new(&logged.schema);
    let scans = Vec::from_iter(claims.iter().map(|claim| preparer.prepare_scan(&claim.0).unwrap()));
    let mut statement = Statement::new(logged.id, logged.first_root, &logged.appended);
    statement.max_value_count = 250;
    for (scan, &(_, version, ref cells)) in scans.iter().zip(claims) {
        statement.add_result(ScanResult { scan, version, cells }).unwrap();
    }
    function(&statement)
}

#[test]
fn a_section_has_a_bounded_number_of_values_and_counts_shared_ones_once() {
    let rows = build_rows(DISPENSE_AMOUNT, (0..100).map(|row| 100 * row));
    let period = Period::new(&build_base_schema(), &rows, &[90, 100], &[]);
    let mut claims = Vec::new();
    for (width, start) in (2..7).flat_map(|width| (0..8).map(move |start| (width, start))) {
        let amounts = ValueSet::range((100 * start).into(), Some((10_000 - 50 * start).into()));
        let filter = Predicate::In(DISPENSE_AMOUNT, amounts);
        let scan = RowScan { filter, ..build_histogram(width) };
        claims.push(period.evaluate_scan(&scan, 1 - start as usize % 2));
    }
    let certificate = with_statement(&period, &claims, |statement| {
        let sections = statement.list_sections().unwrap();
        assert_eq!(Vec::from_iter(sections.iter().map(|it| it.results.len())), [16, 16, 8]);
        period.prove_statement(statement, ProverLimits::default()).unwrap()
    });
    let verify_claims = |claims: &[Claim]| {
        with_statement(&period, claims, |statement| verify_certificate(statement, &certificate))
    };
    assert_eq!(verify_claims(&claims), Ok(()));
    for index in [0, 20, 39] {
        let mut claims = claims.clone();
        claims[index] = period.edit_cells(&claims[index], |cells| _ = cells.pop_last());
        assert!(verify_claims(&claims).is_err());
    }
}
