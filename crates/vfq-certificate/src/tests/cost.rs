//! The estimates of costs, and the shares of analysts.

use std::ops::Range;
use std::time::Duration;

use vfq_core::base_schema::{AGE, DAYS_SUPPLY, DISPENSE_AMOUNT, SERVICE_DATE, build_base_schema};
use vfq_core::ids::MemberId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::value_set::ValueSet;

use super::period::count_rows;
use crate::*;

const PERIOD: Duration = Duration::from_secs(600);

fn charge_scan(
    estimator: &mut CostEstimator,
    analyst: u32,
    scan: &RowScan,
) -> Result<Duration, BudgetError> {
    let (load, start) = (
        ScanLoad::estimate(scan, &build_base_schema(), 3_000_000, None),
        estimator.get_charged_time(),
    );
    estimator.charge_scans(MemberId(analyst), [&load].into_iter(), PERIOD)?;
    Ok(estimator.get_charged_time() - start)
}

fn list_amounts(amounts: Range<i64>) -> RowScan {
    let sets = Vec::from_iter(amounts.map(|amount| ValueSet::single((2 * amount).into())));
    count_rows(Predicate::In(DISPENSE_AMOUNT, ValueSet::union_all(&sets)))
}

/// Each `number` below 2^20 has another set of ages.
fn sum_amounts(number: i64, days: Range<i64>) -> RowScan {
    let ages = (0..20).filter(|age| number >> age & 1 == 0).map(|age| ValueSet::single(age.into()));
    let filter = Predicate::and([
        Predicate::In(AGE, ValueSet::union_all(&Vec::from_iter(ages))),
        Predicate::In(SERVICE_DATE, ValueSet::range(days.start.into(), Some(days.end.into()))),
    ]);
    RowScan { measures: vec![DISPENSE_AMOUNT], ..count_rows(filter) }
}

#[test]
fn only_new_literals_count_against_the_pieces_of_a_column() {
    let estimator = &mut CostEstimator::default();
    let [first, repeated] =
        [0, 1].map(|analyst| charge_scan(estimator, analyst, &list_amounts(0..100_000)).unwrap());
    assert!(10 * repeated < first, "{repeated:?} after {first:?}");
    let scan = list_amounts(90_000..110_000);
    let error = charge_scan(estimator, 0, &scan).unwrap_err();
    assert!(matches!(error, BudgetError::Pieces { count: 20_000, .. }), "{error}");
    charge_scan(estimator, 1, &scan).unwrap();
}

#[test]
fn scans_that_differ_only_in_dates_are_charged_for_each_row_once() {
    let estimator = &mut CostEstimator::default();
    let mut charge_years = |get_number: fn(i64) -> i64| {
        let scans = (0..40).map(|index| sum_amounts(get_number(index), index..index + 365));
        scans.map(|scan| charge_scan(estimator, 0, &scan).unwrap()).sum::<Duration>()
    };
    let [shared, distinct] = [charge_years(|_| 0), charge_years(|index| 1 + index)];
    assert!(Duration::from_millis(30) < shared && 3 * shared < distinct, "{shared:?} {distinct:?}");
}

#[test]
fn greedy_analysts_stay_within_the_capacity_and_leave_a_share_to_another() {
    for analyst_count in [1, 20] {
        let estimator = &mut CostEstimator::default();
        let results = (0..12_000).map(|number| {
            let measures = vec![DISPENSE_AMOUNT, DAYS_SUPPLY];
            let scan = RowScan { measures, ..sum_amounts(number, 0..20_000) };
            charge_scan(estimator, number as u32 % analyst_count, &scan)
        });
        let last = results.last().unwrap();
        assert!(matches!(last, Err(BudgetError::CpuTime { .. })), "{last:?}");
        assert!((PERIOD * 3 / 4..PERIOD).contains(&estimator.get_charged_time()));
        charge_scan(estimator, analyst_count, &sum_amounts(1 << 19, 0..20_000)).unwrap();
    }
}
