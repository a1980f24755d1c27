//! Honest owners certify what the row index computes.

use std::sync::atomic::{AtomicUsize, Ordering};

use rand::Rng;
use rand::seq::IteratorRandom;
use vfq_core::base_schema::{
    AGE, DIAGNOSIS_CODE, DISPENSE_AMOUNT, PAYER, SERVICE_DATE, SEX, build_base_schema,
};
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Classes, Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, ValueType};
use vfq_core::value_set::ValueSet;

use super::period::{Change, Claim, Period, build_rows, count_rows};
use super::random::{Sampler, build_wide_schema};
use crate::*;

pub fn sample_claims(sampler: &mut Sampler, period: &Period, count: usize) -> Vec<Claim> {
    let sample_claim = |_| {
        let version = sampler.rng.random_range(0..=period.logged.appended.len());
        period.evaluate_scan(&sampler.sample_scan(), version)
    };
    (0..count).map(sample_claim).collect()
}

/// Returns a period with retractions and appends, and claims on every kind of column.
pub fn sample_period(seed: u64, claim_count: usize) -> (Period, Vec<Claim>) {
    let mut sampler = Sampler::new(seed, build_wide_schema());
    let rows = sampler.sample_rows(700, 100);
    let period = Period::new(&sampler.schema, &rows, &[400, 690, 700], &[3, 90, 399]);
    let claims = sample_claims(&mut sampler, &period, claim_count);
    (period, claims)
}

#[test]
fn random_periods_certify_the_results_of_the_row_index() {
    for seed in 0..24 {
        let schema = if seed % 2 == 0 { build_base_schema() } else { build_wide_schema() };
        let mut sampler = Sampler::new(seed, schema);
        let mut ends = vec![[0, 1, 300, 600, 1_100][seed as usize % 5]];
        for index in 0..sampler.rng.random_range(0..6) {
            ends.push(ends[index] + sampler.rng.random_range(1..300));
        }
        let (row_count, rng) = (ends[ends.len() - 1], &mut sampler.rng);
        let retracted = (0..ends[0] as u32).choose_multiple(rng, [0, 1, 280][seed as usize % 3]);
        let first_announced_row = rng.random_range(0..=row_count * 5 / 4);
        let rows = sampler.sample_rows(row_count, first_announced_row);
        let period = Period::new(&sampler.schema, &rows, &ends, &retracted);
        let claims = sample_claims(&mut sampler, &period, [1, 3, 60, 200][seed as usize / 2 % 4]);
        println!("seed {seed}, ends {ends:?}, {} claims", claims.len());
        period.assert_certifies(&claims);
    }
}

#[test]
fn retractions_between_results_certify_in_one_statement() {
    for seed in 0..12 {
        let schema = if seed % 2 == 0 { build_base_schema() } else { build_wide_schema() };
        let mut sampler = Sampler::new(seed, schema);
        let (rng, first_end) = (&mut sampler.rng, [1, 300, 700][seed as usize % 3]);
        let (mut end, mut changes) = (first_end, Vec::new());
        let retracted = (0..end as u32).choose_multiple(rng, seed as usize / 3 % 2 * 9);
        let mut live = Vec::from_iter((0..end as u32).filter(|row| !retracted.contains(row)));
        for _ in 0..10 {
            let count = rng.random_range(1..300);
            if live.is_empty() || rng.random_bool(0.4) {
                live.extend(end as u32..(end + count) as u32);
                end += count;
                changes.push(Change::AppendUpTo(end));
            } else {
                let rows = live.iter().copied().choose_multiple(rng, count);
                live.retain(|row| !rows.contains(row));
                changes.push(Change::Retract(rows));
            }
        }
        let rows = sampler.sample_rows(end, end / 2);
        let period =
            Period::with_changes(&sampler.schema, &rows, (first_end, &retracted), &changes);
        let claims = sample_claims(&mut sampler, &period, [1, 3, 60, 200][seed as usize / 3]);
        println!("seed {seed}, {} claims", claims.len());
        period.assert_certifies(&claims);
    }
}

/// Enough rows for bounds and for searches by date, and enough conditions for a sorted copy.
#[test]
fn sorted_segments_certify_with_any_memory_limit() {
    let mut sampler = Sampler::new(1, build_base_schema());
    let rows = sampler.sample_rows(20_100, 0);
    let period = Period::new(&sampler.schema, &rows, &[20_000, 20_100], &[5, 19_000]);
    let mut claims = sample_claims(&mut sampler, &period, 20);
    for index in 0..300 {
        let prefix = format!("{}{}", ['A', 'B', 'C', 'D', 'E', 'F'][index % 6], index / 6 % 10);
        let dates = ValueSet::range((index as i64 * 50).into(), Some((index as i64 * 150).into()));
        let filter = Predicate::and([
            Predicate::In(DIAGNOSIS_CODE, ValueSet::with_prefix(&prefix)),
            Predicate::In(SERVICE_DATE, dates),
            Predicate::In(AGE, ValueSet::range((index as i64 % 7).into(), None)),
        ]);
        claims.push(period.evaluate_scan(&RowScan { filter, ..sampler.sample_scan() }, index % 2));
    }
    period.assert_certifies(&claims);
    let limits = ProverLimits { memory_bytes: 2 << 20, ..ProverLimits::default() };
    assert_eq!(
        period.logged.verify_claims(&claims, &period.prove_claims(&claims, limits).unwrap()),
        Ok(())
    );
}

/// Few points and many rows, so that the prover counts rows by date once for all scans.
#[test]
fn counts_by_date_without_codes_certify() {
    let mut sampler = Sampler::new(7, build_base_schema());
    let rows = sampler.sample_rows(2_000, 0);
    let period = Period::new(&sampler.schema, &rows, &[1_500, 2_000], &[9]);
    let evaluate_scan = |index: i64| {
        let dates = ValueSet::range((index * 500).into(), Some((index * 5_000).into()));
        let groups = [SEX, PAYER].into_iter().skip(index as usize % 3);
        let partition = || Partition::Level(Level::Exact);
        let groups =
            groups.map(|attribute| RowGrouping { attribute, partition: partition() }).collect();
        period.evaluate_scan(
            &RowScan { groups, ..count_rows(Predicate::In(SERVICE_DATE, dates)) },
            index as usize % 2,
        )
    };
    // The many pieces of the date keep it out of the pass that binds the sex and the payer.
    let days = Vec::from_iter((0..200).map(|day| ValueSet::single((2 * day).into())));
    let scan = count_rows(Predicate::In(SERVICE_DATE, ValueSet::union_all(&days)));
    period.assert_certifies(&Vec::from_iter(
        (1..8).map(evaluate_scan).chain([period.evaluate_scan(&scan, 0)]),
    ));
}

/// Scans that differ in one code share merged rows, and those that differ only in their dates share
/// a table of products.
#[test]
fn scans_of_equal_shape_certify() {
    let mut sampler = Sampler::new(3, build_base_schema());
    let rows = sampler.sample_rows(3_000, 0);
    let period = Period::new(&sampler.schema, &rows, &[2_500, 3_000], &[9]);
    let group = |attribute, level| RowGrouping { attribute, partition: Partition::Level(level) };
    let evaluate_scan = |index: usize| {
        let dates = ValueSet::range((index as i64).into(), Some((index as i64 * 300).into()));
        let prefix = ValueSet::with_prefix(["A", "B", "C", "D", "E"][index % 5]);
        let mut scan = count_rows(Predicate::In(SERVICE_DATE, dates));
        if index % 50 == 1 {
            scan.groups = vec![group(DISPENSE_AMOUNT, Level::Bucket(50_000_000))];
        } else {
            scan.filter = Predicate::and([scan.filter, Predicate::In(DIAGNOSIS_CODE, prefix)]);
            scan.groups.extend([SEX, PAYER].get(index % 3).map(|&id| group(id, Level::Exact)));
            scan.measures.extend(index.is_multiple_of(2).then_some(DISPENSE_AMOUNT));
        }
        period.evaluate_scan(&scan, index % 2)
    };
    period.assert_certifies(&Vec::from_iter((1..200).map(evaluate_scan)));
}

/// Each scan has its own few ranges of codes, whose rows are added up before they are multiplied.
#[test]
fn scans_that_group_by_different_ranges_certify() {
    let mut sampler = Sampler::new(5, build_base_schema());
    let mut rows = sampler.sample_rows(20_000, 0);
    let dates = (0..20_000).map(|_| sampler.rng.random_range(0..40_000));
    rows.columns.extend(build_rows(SERVICE_DATE, dates).columns);
    let codes = (0..20_000).map(|row| format!("{}{:02}", ['B', 'D'][row % 2], row / 2 % 100));
    let codes = codes.map(|code| code.as_str().into());
    let code_type = &sampler.schema[DIAGNOSIS_CODE.index()].value_type;
    rows.columns.insert(DIAGNOSIS_CODE, vfq_rows::Column::from_values(code_type, codes));
    let period = Period::new(&sampler.schema, &rows, &[19_000, 20_000], &[9]);
    let evaluate_scan = |index: i64| {
        let boundaries = [format!("B{:02}", 2 * index), format!("D{:02}", 99 - 2 * index)];
        let boundaries = boundaries.iter().map(|text| text.as_str().into()).collect();
        let classes = Classes { boundaries, classes: vec![0, 1, 2] };
        let windows = [(index * 300, index * 300 + 9_000), (index * 500 + 20_000, 40_000)];
        let windows = windows.map(|(start, end)| ValueSet::range(start.into(), Some(end.into())));
        let dates = if index % 4 == 0 { ValueSet::all() } else { ValueSet::union_all(&windows) };
        let mut scan = count_rows(Predicate::in_set(SERVICE_DATE, dates));
        scan.groups =
            vec![RowGrouping { attribute: DIAGNOSIS_CODE, partition: Partition::Classes(classes) }];
        scan.measures.extend((index % 3 == 0).then_some(DISPENSE_AMOUNT));
        period.evaluate_scan(&scan, index as usize % 2)
    };
    // These divide the date into several blocks.
    let days = Vec::from_iter((0..400).map(|day| ValueSet::single((100 * day).into())));
    let scan = count_rows(Predicate::In(SERVICE_DATE, ValueSet::union_all(&days)));
    let claims = (0..40).map(evaluate_scan).chain([period.evaluate_scan(&scan, 0)]);
    period.assert_certifies(&Vec::from_iter(claims));
}

#[test]
fn scans_of_over_32_columns_take_several_sections() {
    let announced = (0..40).map(|_| Attribute::new("flag", ValueType::Integer { min: 0, max: 3 }));
    let mut sampler = Sampler::new(2, build_base_schema().into_iter().chain(announced).collect());
    let rows = sampler.sample_rows(60, 20);
    let period = Period::new(&sampler.schema, &rows, &[50, 60], &[30]);
    let sum_column =
        |id| RowScan { measures: vec![AttributeId(id)], ..count_rows(Predicate::TRUE) };
    let mut claims =
        Vec::from_iter((9..49).map(|id| period.evaluate_scan(&sum_column(id), id as usize % 2)));
    let count_sections = |statement: &Statement| statement.list_sections().unwrap().len();
    assert_eq!(period.logged.with_statement(&claims, count_sections), 2);
    let certificate = period.assert_certifies(&claims);
    // Each section is verified.
    for index in [0, 1, 38, 39] {
        let false_claim = period.edit_cells(&claims[index], |cells| cells.clear());
        let true_claim = std::mem::replace(&mut claims[index], false_claim);
        assert!(period.logged.verify_claims(&claims, &certificate).is_err());
        claims[index] = true_claim;
    }
}

#[test]
fn results_at_over_1023_versions_take_several_sections() {
    let period = Period::new(&build_base_schema(), &build_rows(AGE, [1, 2]), &[1, 2], &[]);
    let mut logged = period.logged.clone();
    logged.appended = vec![logged.appended[0].clone(); 1_100];
    let claims = Vec::from_iter(
        (0..=1_100).map(|version| (count_rows(Predicate::FALSE), version, Vec::new())),
    );
    let version_counts = logged.with_statement(&claims, |statement| {
        Vec::from_iter(
            statement.list_sections().unwrap().iter().map(|section| section.versions.len()),
        )
    });
    assert_eq!(version_counts, [1_023, 78]);
}

#[test]
fn filters_that_cannot_hold_and_empty_statements_certify() {
    let period = Period::new(&build_wide_schema(), &build_rows(AGE, [10, 20]), &[2], &[]);
    let unlisted = Predicate::In(AttributeId(9), ValueSet::non_null());
    for filter in [Predicate::FALSE, unlisted] {
        period.assert_certifies(&[period.evaluate_scan(&count_rows(filter), 0)]);
    }
    period.assert_certifies(&[]);
}

#[test]
fn order_and_repetitions_of_results_do_not_matter() {
    let (period, mut claims) = sample_period(3, 5);
    let certificate = period.assert_certifies(&claims);
    claims.reverse();
    claims.push(claims[2].clone());
    assert_eq!(period.logged.verify_claims(&claims, &certificate), Ok(()));
}

#[test]
fn cancellation_stops_every_phase() {
    let (period, claims) = sample_period(4, 5);
    let prove_until = |max_poll_count| {
        let poll_count = AtomicUsize::new(0);
        let is_cancelled = &|| poll_count.fetch_add(1, Ordering::Relaxed) >= max_poll_count;
        let result =
            period.prove_claims(&claims, ProverLimits { is_cancelled, ..ProverLimits::default() });
        (result, poll_count.into_inner())
    };
    let poll_count = prove_until(usize::MAX).1;
    for max_poll_count in 0..poll_count {
        assert!(matches!(prove_until(max_poll_count).0, Err(ProveError::Cancelled)));
    }
}
