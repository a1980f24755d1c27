//! The estimates of costs, and the shares of analysts.

use std::ops::Range;
use std::time::Duration;

use rand::seq::IteratorRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{
    AGE, DAYS_SUPPLY, DIAGNOSIS_CODE, DISPENSE_AMOUNT, SERVICE_DATE, build_base_schema,
};
use vfq_core::ids::{AttributeId, MemberId, OwnerId};
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::RowScan;
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value_set::ValueSet;
use vfq_replica::testing::TestRegistry;

use super::period::{Period, build_rows, count_rows};
use super::random::Sampler;
use super::sections::build_histogram;
use crate::*;

const PERIOD: Duration = Duration::from_secs(600);
const ROW_COUNT: u64 = 3_000_000;

fn get_charged_time(budget: &Budget) -> Duration {
    Duration::from_nanos(budget.get_charges()[0].time_ns)
}

fn charge_scan(budget: &mut Budget, analyst: u32, scan: &RowScan) -> Result<Duration, BudgetError> {
    let (span, start) = (SpanSize::estimate(None, ROW_COUNT), get_charged_time(budget));
    let load = ScanLoad::estimate(scan, &build_base_schema(), &span);
    let capacity = Capacity::for_leader(PERIOD);
    budget.charge_scans([MemberId(analyst)], [(&load, &span)].into_iter(), &capacity)?;
    Ok(get_charged_time(budget) - start)
}

/// Charges `load` to `analyst` at an owner with one core and the shortest budget.
fn charge_owner(
    budget: &mut Budget,
    analyst: u32,
    load: &ScanLoad,
    span: &SpanSize,
) -> Result<(), BudgetError> {
    let capacity = Capacity::for_owner(Duration::from_secs(10), 1);
    budget.charge_scans([MemberId(analyst)], [(load, span)].into_iter(), &capacity)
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
    let budget = &mut Budget::default();
    let [first, repeated] =
        [0, 1].map(|analyst| charge_scan(budget, analyst, &list_amounts(0..100_000)).unwrap());
    assert!(10 * repeated < first, "{repeated:?} after {first:?}");
    let scan = list_amounts(90_000..110_000);
    let error = charge_scan(budget, 0, &scan).unwrap_err();
    assert!(matches!(error, BudgetError::Pieces { count: 20_000, .. }), "{error}");
    charge_scan(budget, 1, &scan).unwrap();
}

#[test]
fn scans_that_differ_only_in_dates_are_charged_for_each_row_once() {
    let budget = &mut Budget::default();
    let mut charge_years = |get_number: fn(i64) -> i64| {
        let scans = (0..40).map(|index| sum_amounts(get_number(index), index..index + 365));
        scans.map(|scan| charge_scan(budget, 0, &scan).unwrap()).sum::<Duration>()
    };
    let [shared, distinct] = [charge_years(|_| 0), charge_years(|index| 1 + index)];
    assert!(Duration::from_millis(30) < shared && 3 * shared < distinct, "{shared:?} {distinct:?}");
}

#[test]
fn greedy_analysts_stay_within_the_capacity_and_leave_a_share_to_another() {
    for analyst_count in [1, 20] {
        let budget = &mut Budget::default();
        let results = (0..12_000).map(|number| {
            let measures = vec![DISPENSE_AMOUNT, DAYS_SUPPLY];
            let scan = RowScan { measures, ..sum_amounts(number, 0..20_000) };
            charge_scan(budget, number as u32 % analyst_count, &scan)
        });
        let last = results.last().unwrap();
        assert!(matches!(last, Err(BudgetError::CpuTime { .. })), "{last:?}");
        assert!((PERIOD * 3 / 4..PERIOD).contains(&get_charged_time(budget)));
        charge_scan(budget, analyst_count, &sum_amounts(1 << 19, 0..20_000)).unwrap();
    }
}

#[test]
fn leader_admits_a_thousand_code_lists_a_second() {
    let (span, capacity) = (SpanSize::estimate(None, ROW_COUNT), Capacity::for_leader(PERIOD));
    let codes = (0..40).map(|index| ValueSet::single(format!("E11.{index:02}").as_str().into()));
    let scan =
        count_rows(Predicate::In(DIAGNOSIS_CODE, ValueSet::union_all(&Vec::from_iter(codes))));
    let (mut budget, mut load) =
        (Budget::default(), ScanLoad::estimate(&scan, &build_base_schema(), &span));
    for index in 0..1_000 * PERIOD.as_secs() as u32 {
        budget
            .charge_scans([MemberId(index % 800)], [(&load, &span)].into_iter(), &capacity)
            .unwrap();
        // Known thresholds cost nothing, and looking them up would take most of this test's time.
        load.thresholds.clear();
    }
}

/// The least time that was measured for an announced column, and for a claimed value.
const MEASURED_COLUMN_TIME: Duration = Duration::from_millis(28);
const MEASURED_VALUE_TIME: Duration = Duration::from_micros(10);

#[test]
fn charges_cover_the_sections_and_the_size_of_the_certificate_in_any_order() {
    let announced = (0..70).map(|_| Attribute::new("flag", ValueType::Integer { min: 0, max: 3 }));
    let mut sampler = Sampler::new(2, build_base_schema().into_iter().chain(announced).collect());
    let period = Period::new(&sampler.schema.clone(), &sampler.sample_rows(60, 20), &[60], &[]);
    let (span, random) = (SpanSize::new(0, false, 60, 0), &mut ChaCha8Rng::seed_from_u64(1));
    for (attribute_ids, max_count) in [(9..45, 32), (0..79, 4), (20..50, 20)] {
        let (mut budget, mut claims, mut refused_count) = (Budget::default(), Vec::new(), 0);
        for _ in 0..200 {
            let count = random.random_range(max_count / 2..=max_count);
            let ids = attribute_ids.clone().choose_multiple(random, count).into_iter();
            let is_present = ValueSet::single(vfq_core::value::Value::Null).complement();
            let filter =
                Predicate::and(ids.map(|id| Predicate::In(AttributeId(id), is_present.clone())));
            let (claim, load) = period.measure_scan(&count_rows(filter));
            let charges = budget.get_charges();
            if charge_owner(&mut budget, 0, &load, &span).is_ok() {
                claims.push(claim);
            } else {
                assert_eq!(budget.get_charges(), charges);
                refused_count += 1;
            }
        }
        assert!(refused_count > 0 && claims.len() > 5, "{refused_count} were refused");
        let column_count: usize = period.logged.with_statement(&claims, |statement| {
            let sections = statement.list_sections().unwrap();
            let formats = sections.iter().flat_map(|section| section.list_formats());
            formats.filter(|format| format.attribute.0 >= 9).count()
        });
        assert!(MEASURED_COLUMN_TIME * column_count as u32 <= get_charged_time(&budget));
        let upload_bytes: u64 = budget.get_charges().iter().map(|cost| cost.upload_bytes).sum();
        assert!(period.assert_certifies(&claims).len() as u64 <= upload_bytes);
        let (_, load) = period.measure_scan(&sum_amounts(0, 0..20_000));
        charge_owner(&mut budget, 1, &load, &span).unwrap();
    }
}

#[test]
fn each_new_bucket_width_pays_for_its_values_and_a_repeated_one_does_not() {
    let rows = build_rows(DISPENSE_AMOUNT, (0..20_000).map(|row| 4_000 * row));
    let period = Period::new(&build_base_schema(), &rows, &[20_000], &[]);
    let span = SpanSize::new(0, false, 20_000, 0);
    let count_admitted = |get_width: fn(i64) -> i64| {
        let mut budget = Budget::default();
        let loads = (2..102).map(|index| period.measure_scan(&build_histogram(get_width(index))).1);
        loads.filter(|load| charge_owner(&mut budget, 0, load, &span).is_ok()).count() as u32
    };
    let time = MEASURED_VALUE_TIME * 20_000 * count_admitted(|index| index);
    assert!(Duration::from_secs(2) < time && time < Duration::from_secs(10), "{time:?}");
    assert_eq!(count_admitted(|_| 7), 100);
}

#[test]
fn each_span_pays_for_its_sections_and_only_a_pin_charges_an_analyst() {
    let period = Period::new(&build_base_schema(), &build_rows(AGE, [1, 2]), &[2], &[]);
    let (_, load) = period.measure_scan(&sum_amounts(0, 0..20_000));
    for (is_pinned, expected_count) in [(false, 12), (true, 5)] {
        let mut budget = Budget::default();
        let mut charge_span = |key, is_pinned| {
            charge_owner(&mut budget, 0, &load, &SpanSize::new(key, is_pinned, 1_000_000, 0))
        };
        let count = (0..100).take_while(|&key| charge_span(key, is_pinned).is_ok()).count();
        assert_eq!(count, expected_count);
        charge_span(0, is_pinned).unwrap();
        charge_span(100, !is_pinned).unwrap();
    }
}

const LARGE_ROW_COUNT: u64 = 50_000_000;

/// Returns the load of `scan` at a large owner, whose columns have `key_count` distinct values in
/// `non_null_count` rows.
fn build_large_load(
    scan: &RowScan,
    cell_count: u64,
    key_count: u64,
    non_null_count: u64,
) -> ScanLoad {
    let value_type = ValueType::Integer { min: 0, max: 1 << 30 };
    let announced = (0..23).map(|_| Attribute::new("lab", value_type.clone()));
    let schema = Vec::from_iter(build_base_schema().into_iter().chain(announced));
    let (row_count, cell_bytes) = (LARGE_ROW_COUNT, 4 * cell_count);
    let size = ResultSize { row_count, read_row_count: non_null_count, cell_count, cell_bytes };
    ScanLoad::from_result(scan, &schema, size, |_, _| key_count, |_| non_null_count)
}

/// Charges `load` at an owner with two cores and the default period. Returns the added cost.
fn charge_large_owner(
    budget: &mut Budget,
    load: &ScanLoad,
    span: &SpanSize,
) -> Result<Cost, BudgetError> {
    let (capacity, [old, _]) = (Capacity::for_owner(PERIOD, 2), budget.get_charges());
    budget.charge_scans([MemberId(0)], [(load, span)].into_iter(), &capacity)?;
    let [new, _] = budget.get_charges();
    Ok(Cost {
        time_ns: new.time_ns - old.time_ns,
        memory_bytes: new.memory_bytes - old.memory_bytes,
        upload_bytes: new.upload_bytes - old.upload_bytes,
    })
}

fn sum_attribute(id: u32) -> RowScan {
    RowScan { measures: vec![AttributeId(id)], ..count_rows(Predicate::TRUE) }
}

#[test]
fn sparse_column_pays_only_for_its_non_null_rows_and_again_for_appended_ones() {
    let (budget, span) = (&mut Budget::default(), SpanSize::new(0, false, LARGE_ROW_COUNT, 0));
    let mut charge_rows = |count| {
        let load = build_large_load(&sum_attribute(9), 1, count, count);
        charge_large_owner(budget, &load, &span).unwrap().upload_bytes
    };
    assert!((12_000_000..13_000_000).contains(&charge_rows(1_000_000)));
    assert_eq!([charge_rows(1_000_000), charge_rows(3_000_000)], [0, 2_000_000]);
}

#[test]
fn attributes_of_one_column_group_share_its_opening() {
    let (budget, span) = (&mut Budget::default(), SpanSize::new(0, false, LARGE_ROW_COUNT, 0));
    let megabytes = Vec::from_iter((9..20).map(|id| {
        let load = build_large_load(&sum_attribute(id), 1, 100, 100);
        charge_large_owner(budget, &load, &span).unwrap().upload_bytes / 1_000_000
    }));
    assert_eq!(megabytes, [11, 1, 1, 1, 1, 1, 1, 1, 1, 11, 1]);
}

#[test]
fn repeated_result_pays_only_for_memory_until_the_version_changes() {
    let (budget, mut span) = (&mut Budget::default(), SpanSize::new(0, false, LARGE_ROW_COUNT, 0));
    let load = build_large_load(&build_histogram(2), 100_000, 1 << 20, LARGE_ROW_COUNT);
    let first = charge_large_owner(budget, &load, &span).unwrap();
    for _ in 0..200 {
        let expected = Cost { memory_bytes: first.memory_bytes, ..Cost::default() };
        assert_eq!(charge_large_owner(budget, &load, &span), Ok(expected));
    }
    span.version += 1;
    let time_ns = charge_large_owner(budget, &load, &span).unwrap().time_ns;
    assert!(Duration::from_nanos(time_ns) > MEASURED_VALUE_TIME * 100_000);
}

#[test]
fn leader_pools_short_periods_and_charges_literals_again_in_each() {
    let (capacity, span) =
        (Capacity::for_leader(Duration::from_secs(2)), SpanSize::estimate(None, 1_000));
    let charge_list = |budget: &mut Budget, amounts| {
        let load = ScanLoad::estimate(&list_amounts(amounts), &build_base_schema(), &span);
        budget.charge_scans([MemberId(0)], [(&load, &span)].into_iter(), &capacity).is_ok()
    };
    // A list of 10,000 amounts takes about a second.
    let budget = &mut Budget::default();
    assert!(!charge_list(budget, 0..20_000));
    assert!((0..4).all(|index| charge_list(budget, 10_000 * index..10_000 * (index + 1))));
    let admitted = (0..10).take_while(|_| {
        budget.start_period();
        charge_list(budget, 0..10_000)
    });
    assert_eq!(admitted.count(), 4);
}

#[test]
fn large_owner_answers_after_each_retraction_of_a_burst() {
    let conditions = (0..9).map(|id| {
        Predicate::In(AttributeId(id), ValueSet::single(vfq_core::value::Value::Null).complement())
    });
    let load = build_large_load(&count_rows(Predicate::and(conditions)), 1, 1, 1);
    let budget = &mut Budget::default();
    let (mut root, _) = TestRegistry::new(1).build_root(OwnerId(0), 1);
    root.counters.page_count = LARGE_ROW_COUNT / 256;
    for number in 0..=vfq_core::state::RETRACTION_BURST_COUNT {
        (root.version, root.row_count) = (number, LARGE_ROW_COUNT - number);
        root.counters.retracted_count = number;
        let span = SpanSize::from_root(0, None, &root);
        let result = charge_large_owner(budget, &load, &span);
        assert!(result.is_ok(), "the result after retraction {number} is withheld: {result:?}");
    }
    // One section of nine columns, with its marks.
    assert_eq!(Duration::from_nanos(budget.get_charges()[1].time_ns).as_secs(), 261);
}

#[test]
fn large_owner_answers_on_a_column_of_distinct_values() {
    let load = build_large_load(&sum_attribute(9), 1, LARGE_ROW_COUNT, LARGE_ROW_COUNT);
    let span = SpanSize::new(0, false, LARGE_ROW_COUNT, 0);
    charge_large_owner(&mut Budget::default(), &load, &span).unwrap();
}

#[test]
#[should_panic(expected = "known issue: the result is withheld")]
fn known_issue_large_owner_answers_on_a_column_of_distinct_texts() {
    let note = Attribute::new("note", ValueType::Category { values: None });
    let schema = Vec::from_iter(build_base_schema().into_iter().chain([note]));
    let id = AttributeId(schema.len() as u32 - 1);
    let scan = count_rows(Predicate::In(id, ValueSet::single("A".into())));
    let row_count = LARGE_ROW_COUNT;
    let size = ResultSize { row_count, read_row_count: row_count, cell_count: 1, cell_bytes: 4 };
    let load = ScanLoad::from_result(&scan, &schema, size, |_, _| row_count, |_| row_count);
    let span = SpanSize::new(0, false, row_count, 0);
    let result = charge_large_owner(&mut Budget::default(), &load, &span);
    assert!(result.is_ok(), "known issue: the result is withheld: {result:?}");
}

#[test]
#[should_panic(expected = "known issue: no certificate covers the scan")]
fn known_issue_certificates_cover_patient_scans() {
    let scan = RowScan { patients: Some(Default::default()), ..sum_attribute(9) };
    assert!(is_covered(&scan), "known issue: no certificate covers the scan");
}
