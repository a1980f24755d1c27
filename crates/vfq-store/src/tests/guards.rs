//! The guards at their thresholds, dry runs and confirm codes.

use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, SERVICE_DATE};

use super::harness::*;
use crate::LoadMode::{Append, Delete, Replace, Upsert};
use crate::*;

fn plan_batch(site: &Site, declaration: &Declaration, batch: LoadBatch) -> Plan {
    let (expected_bytes, request) =
        (site.read_file(), CommitRequest { is_dry_run: true, ..build_request(&batch) });
    let outcome = site.commit(declaration, &[batch], &request).unwrap();
    assert_eq!(site.read_file(), expected_bytes);
    let LoadOutcome::Planned(plan) = outcome else { panic!("not planned: {outcome:?}") };
    plan
}

fn create_site(row_count: i64) -> Site {
    let mut site = Site::new();
    site.store_batch(&declare(Replace, true, 1), &build_keyed(&build_rows(0..row_count, 40), 0));
    site
}

#[test]
fn loss_must_exceed_both_the_count_and_the_share() {
    for (range_count, lost_count, is_refused) in
        [(1_000, 100, false), (1_000, 101, true), (3_000, 150, false), (3_000, 151, true)]
    {
        let (site, mut replace) = (create_site(range_count), declare(Replace, true, 2));
        let batch = build_keyed(&build_rows(lost_count..range_count, 41), 0);
        let violation =
            Violation::RangeLoss { lost_count: lost_count as u64, range_count: range_count as u64 };
        assert_eq!(
            plan_batch(&site, &replace, batch.clone()).violations,
            Vec::from_iter(is_refused.then_some(violation))
        );
        replace.limits.max_lost_share = 0.2;
        assert_eq!(plan_batch(&site, &replace, batch).violations, []);
    }
}

#[test]
fn date_with_twenty_rows_must_not_lose_over_half() {
    for (row_count, lost_count, is_refused) in [(190, 19, false), (200, 10, false), (200, 11, true)]
    {
        let rows = build_rows(
            (0..row_count).filter(|number| number % 10 != 3 || number / 10 >= lost_count),
            40,
        );
        let plan =
            plan_batch(&create_site(row_count), &declare(Replace, true, 2), build_keyed(&rows, 0));
        let violation = Violation::DateLoss { date_count: 1, first_date: Some(FIRST_DATE + 3) };
        assert_eq!(plan.violations, Vec::from_iter(is_refused.then_some(violation)));
    }
}

#[test]
fn regenerated_keys_are_refused_except_by_a_replace() {
    let site = create_site(200);
    for (equal_count, added_count, is_refused) in [(20, 20, false), (21, 84, false), (21, 83, true)]
    {
        let batch =
            build_keyed(&build_rows(200 - equal_count..200 - equal_count + added_count, 40), 1_000);
        let violation = Violation::EqualRows {
            equal_count: equal_count as u64,
            added_count: added_count as u64,
        };
        assert_eq!(
            plan_batch(&site, &declare(Upsert, true, 2), batch).violations,
            Vec::from_iter(is_refused.then_some(violation))
        );
    }
    let plan =
        plan_batch(&site, &declare(Replace, true, 2), build_keyed(&build_rows(0..210, 40), 1_000));
    assert_eq!((plan.violations, plan.added_count, plan.retracted_count), (vec![], 10, 0));
}

#[test]
fn empty_replace_first_replace_and_new_source_are_guarded() {
    let mut site = Site::new();
    site.store_batch(&declare(Append, false, 1), &build_keyless(&build_rows(0..5, 40)));
    let plan = plan_batch(&site, &declare(Replace, false, 2), LoadBatch::default());
    assert_eq!(
        plan.violations,
        [Violation::EmptyReplace, Violation::FirstReplace { retracted_count: 5 }]
    );
    let other = Declaration { source: "pharmacy".into(), ..declare(Append, false, 2) };
    let plan = plan_batch(&site, &other, build_keyless(&build_rows(3..9, 41)));
    assert_eq!(
        plan.violations,
        [Violation::NewSourceOverlap { date_count: 2, first_date: FIRST_DATE + 3 }]
    );
    site.store_batch(&other, &build_keyless(&build_rows(5..9, 41)));
    assert_eq!(plan_batch(&site, &other, build_keyless(&build_rows(3..5, 41))).violations, []);
}

#[test]
fn delete_in_a_source_without_loads_is_guarded() {
    let (site, batch) = (create_site(10), build_keyed(&build_rows([1], 40), 0));
    let mut delete = declare(Delete, true, 2);
    assert_eq!(plan_batch(&site, &delete, batch.clone()).violations, []);
    delete.source = "misspelled".into();
    assert_eq!(plan_batch(&site, &delete, batch).violations, [Violation::DeleteInNewSource]);
}

#[test]
fn rolling_window_does_not_retract_the_earlier_rows_of_a_multirow_key() {
    let build_claim = |numbers: std::ops::Range<i64>| {
        let rows = build_rows(numbers, 40);
        LoadBatch { keys: vec![7; rows.len()], ..build_keyless(&rows) }
    };
    let mut site = Site::new();
    let mut replace = Declaration { has_multirow_keys: true, ..declare(Replace, true, 1) };
    site.store_batch(&replace, &build_claim(0..3));
    assert_eq!(plan_batch(&site, &replace, build_claim(1..3)).violations, []);
    replace.range.from = Some(FIRST_DATE + 1);
    assert_eq!(
        plan_batch(&site, &replace, build_claim(1..3)).violations,
        [Violation::KeyOutsideRange { retracted_count: 1 }]
    );
}

#[test]
fn input_without_any_value_of_an_attribute_must_not_replace_many_values() {
    for (row_count, value_count, is_refused) in [(100, 0, false), (101, 0, true), (150, 1, false)] {
        let mut rows = build_rows(0..row_count, 40);
        rows.iter_mut().skip(value_count).for_each(|row| drop(row.remove(&AGE)));
        let plan = plan_batch(&create_site(200), &declare(Upsert, true, 2), build_keyed(&rows, 0));
        let violation = Violation::AttributeLoss { attribute: AGE, retracted_count: 101 };
        assert_eq!(plan.violations, Vec::from_iter(is_refused.then_some(violation)));
    }
}

#[test]
fn confirm_code_accepts_only_its_plan() {
    let (mut site, replace) = (create_site(1_000), declare(Replace, true, 3));
    let batch = build_keyed(&build_rows(200..1_000, 40), 0);
    let confirm = |site: &Site, plan: &Plan| {
        let request = CommitRequest {
            confirm_code: Some(plan.confirm_code.clone()),
            ..build_request(&batch)
        };
        site.commit(&replace, std::slice::from_ref(&batch), &request).unwrap()
    };
    let plan = plan_batch(&site, &replace, batch.clone());
    assert_eq!(site.load(&replace, &batch).unwrap(), LoadOutcome::Refused(plan.clone()));
    site.store_batch(&declare(Upsert, true, 2), &build_keyed(&build_rows([5], 41), 0));
    let LoadOutcome::Refused(new_plan) = confirm(&site, &plan) else {
        panic!("an outdated code is accepted")
    };
    assert_eq!(site.list_rows().len(), 1_000);
    assert!(matches!(confirm(&site, &new_plan), LoadOutcome::Stored(..)));
    assert_eq!(site.list_rows(), build_rows(200..1_000, 40));
}

/// Each night has 400 rows with a date and one of 200 amounts. 40% of them are of the three nights before.
#[test]
fn rows_that_are_equal_by_chance_are_not_taken_for_repeats() {
    use rand::{Rng, SeedableRng};
    let (mut site, mut random) = (Site::new(), rand_chacha::ChaCha8Rng::seed_from_u64(1));
    let mut build_rows = |night: i64, late_count: usize| {
        let build_row = |index| {
            let delay = if index < late_count { random.random_range(1..=3) } else { 0 };
            let values = [
                (SERVICE_DATE, FIRST_DATE + night - delay),
                (DISPENSE_AMOUNT, random.random_range(0..200)),
            ];
            values.map(|(id, value)| (id, value.into())).into()
        };
        Vec::<testing::Row>::from_iter((0..400).map(build_row))
    };
    let append = declare(Append, false, 1);
    for night in 0..15 {
        let rows = build_rows(night, 160);
        let plan = site.store_batch(&append, &build_keyless(&rows));
        assert_eq!(plan.violations, [], "night {night}");

        // The next export repeats 160 rows instead of having late ones.
        let overlapping = [&rows[240..], &build_rows(night + 1, 0)[160..]].concat();
        let plan = plan_batch(&site, &append, build_keyless(&overlapping));
        assert_eq!(plan.violations, [Violation::EqualRows { equal_count: 160, added_count: 400 }]);
    }
}

/// Every row but one occurs `copy_count` times, so an unmatched row looks like many new ones.
#[test]
fn corrected_rows_do_not_hide_a_repeat_of_rows_that_are_not_unique() {
    let build_row = |amount: i64| {
        let values = [(SERVICE_DATE, FIRST_DATE), (DISPENSE_AMOUNT, amount)];
        testing::Row::from(values.map(|(id, value)| (id, value.into())))
    };
    for (copy_count, corrected_count) in [(2, 1), (2, 200), (50, 20)] {
        let (mut site, append) = (Site::new(), declare(Append, false, 1));
        let mut rows = Vec::from_iter((0..=1_000).map(|index| build_row(index / copy_count)));
        site.store_batch(&append, &build_keyless(&rows));
        rows[..corrected_count].fill(build_row(9_999));
        let equal_count = 1_001 - corrected_count as u64;
        let plan = plan_batch(&site, &append, build_keyless(&rows));
        assert_eq!(plan.violations, [Violation::EqualRows { equal_count, added_count: 1_001 }]);
    }
}

/// The same input is a correct export after 40 records were deleted.
#[test]
#[should_panic(expected = "known issue: a truncated export is accepted")]
fn known_issue_slightly_truncated_export_is_refused() {
    let batch = build_keyed(&build_rows(0..960, 40), 0);
    let plan = plan_batch(&create_site(1_000), &declare(Replace, true, 2), batch);
    assert!(!plan.violations.is_empty(), "known issue: a truncated export is accepted");
}

/// The same input is a correct file of 200 new records.
#[test]
#[should_panic(expected = "known issue: records count twice")]
fn known_issue_changed_records_with_regenerated_keys_are_refused() {
    let batch = build_keyed(&[build_rows(0..40, 40), build_rows(40..200, 41)].concat(), 1_000);
    let plan = plan_batch(&create_site(200), &declare(Upsert, true, 2), batch);
    assert!(!plan.violations.is_empty(), "known issue: records count twice");
}

/// Rows of earlier releases have no key either. The same input is correct if the record is new.
#[test]
#[should_panic(expected = "known issue: a moved record counts twice")]
fn known_issue_record_that_moves_into_the_range_of_a_replace_counts_once() {
    let (mut site, mut rows) = (Site::new(), build_rows(0..10, 40));
    site.store_batch(&declare(Append, false, 1), &build_keyless(&rows));
    rows[4].insert(SERVICE_DATE, (FIRST_DATE + 5).into());
    let range = DateRange { from: Some(FIRST_DATE + 5), to: None };
    let replace = Declaration { range, ..declare(Replace, true, 2) };
    site.load(&replace, &build_keyed(&rows[4..], 0)).unwrap();
    assert!(site.list_rows().len() == 10, "known issue: a moved record counts twice");
}
