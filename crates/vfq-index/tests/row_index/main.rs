//! Compares the index with `RowScan::add_rows`, with every supported instruction set.

mod generator;
mod patients;
mod retractions;

use std::convert::Infallible;
use std::time::{Duration, Instant};

use vfq_core::base_schema::*;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{
    CellAccumulator, CellCodec, Cells, Partition, RowGrouping, RowScan, RowScanError,
};
use vfq_core::value::{MAX_DATE, MIN_DATE, Value};
use vfq_core::value_set::ValueSet;
use vfq_index::{EvaluationError, MAX_RESULT_CELLS, RowIndex, Scratch, Simd};
use vfq_rows::{Column, RowBatch};

use self::generator::Generator;

/// An index, its rows, and one scratch for each instruction set.
struct Fixture {
    seed: u64,
    generator: Generator,
    batches: Vec<RowBatch>,
    index: RowIndex,
    scratches: Vec<(Simd, Scratch)>,
}

impl Fixture {
    fn new(seed: u64) -> Self {
        let scratches = Simd::list_supported().map(|simd| (simd, Scratch::new(simd))).collect();
        let (batches, index) = Default::default();
        Self { seed, generator: Generator::new(seed), batches, index, scratches }
    }

    /// Appends `row_count` rows in `batch_count` batches.
    fn append_rows(&mut self, row_count: usize, batch_count: usize) {
        let sizes = (0..batch_count).map(|index| (row_count + index) / batch_count);
        let batches = Vec::from_iter(sizes.map(|size| self.generator.generate_rows(size)));
        let expected_rows = self.index.row_count()..self.index.row_count() + row_count as u64;
        let Ok(index) =
            self.index.extend(&self.generator.schema, expected_rows.end, |rows, visit| {
                assert_eq!(rows, expected_rows);
                batches.iter().for_each(visit);
                Ok::<_, Infallible>(())
            });
        self.index = index;
        self.batches.extend(batches);
    }

    /// Checks the result of `scan` and the refusal of smaller limits. Returns the number of cells.
    fn check_scan(&mut self, scan: &RowScan) -> usize {
        let (schema, mut cells) = (&self.generator.schema, Cells::new());
        self.batches.iter().for_each(|batch| batch.add_to_cells(scan, &mut cells));
        let codec = CellCodec::new(scan, schema).unwrap();
        let expected = codec.encode_cells(&cells);
        assert!(codec.decode_cells(&expected, self.index.row_count()).as_ref() == Ok(&cells));
        for (simd, scratch) in &mut self.scratches {
            let limits = [expected.len() / 50, expected.len().saturating_sub(1), expected.len()];
            for limit in limits {
                let mut output = vec![7];
                let result = self.index.evaluate(scan, schema, limit, scratch, &mut output);
                let expected = match limit < expected.len() {
                    true => (Err(EvaluationError::TooLarge), vec![7]),
                    false => (Ok(()), [&[7], &expected[..]].concat()),
                };
                assert!(
                    (result, output) == expected,
                    "seed {}, {simd:?}, limit {limit}: {scan:?}",
                    self.seed
                );
            }
        }
        cells.len()
    }

    /// Returns how many of `scan_count` random scans have a cell.
    fn check_random_scans(&mut self, scan_count: usize) -> usize {
        let scans = Vec::from_iter((0..scan_count).map(|_| self.generator.generate_scan()));
        scans.iter().filter(|scan| self.check_scan(scan) > 0).count()
    }
}

fn group_by(attribute: AttributeId, level: Level) -> RowScan {
    let groups = vec![RowGrouping { attribute, partition: Partition::Level(level) }];
    RowScan { filter: Predicate::TRUE, groups, measures: Vec::new(), patients: None }
}

/// Iterates over `count` seeds, times the value of `VFQ_TEST_SEED_FACTOR`.
fn list_seeds(count: u64) -> impl Iterator<Item = u64> {
    0..count * std::env::var("VFQ_TEST_SEED_FACTOR").map_or(1, |text| text.parse().unwrap())
}

#[test]
fn random_scans_match_after_each_append() {
    let mut nonempty_count = 0;
    for mut fixture in list_seeds(24).map(Fixture::new) {
        for row_counts in [[0, 700, 9_000], [1, 64, 250], [1, 5, 3_000]] {
            let row_count = fixture.generator.choose(&row_counts);
            fixture.append_rows(row_count, 3);
            nonempty_count += fixture.check_random_scans(20);
        }
    }
    assert!(nonempty_count > 500, "{nonempty_count}");
}

#[test]
fn frequent_codes_match_by_period() {
    for mut fixture in list_seeds(3).map(Fixture::new) {
        let generator = &mut fixture.generator;
        generator.set_values(SERVICE_DATE, 0.01 * (fixture.seed % 2) as f64, 19_000..19_500);
        generator.set_values(
            DIAGNOSIS_CODE,
            0.05,
            (0..300).map(|index| Value::Text(format!("{:03}", index * 7 % 300).into())),
        );
        generator.set_values(DRUG_CODE, 0.5, ["B01", "A10BA02", "C"]);
        generator.scanned_attributes.extend([SERVICE_DATE; 15]);
        fixture.append_rows(30_000, 2);
        assert!(fixture.check_random_scans(120) > 40);
    }
}

#[test]
fn population_counts_match_with_outlying_and_overfull_days() {
    for mut fixture in list_seeds(2).map(Fixture::new) {
        let (generator, null_share) = (&mut fixture.generator, 0.01 * (fixture.seed % 2) as f64);
        let dates = [19_100; 80].into_iter().chain(19_000..19_130).chain([MIN_DATE, MAX_DATE]);
        generator.set_values(SERVICE_DATE, null_share, dates);
        generator.set_values(AGE, null_share, 0..=110);
        generator.set_values(SEX, null_share, SEXES);
        generator.set_values(CARE_SETTING, null_share, CARE_SETTINGS);
        generator.set_values(PAYER, null_share, PAYERS);
        generator.scanned_attributes = vec![SERVICE_DATE, AGE, SEX, CARE_SETTING, PAYER];
        fixture.append_rows(150_000, 4);
        assert!(fixture.check_random_scans(60) > 25);
    }
}

#[test]
fn counts_of_omitted_rows_and_of_excluded_codes_match_by_subtraction() {
    for mut fixture in list_seeds(2).map(Fixture::new) {
        let (generator, is_pharmacy) = (&mut fixture.generator, fixture.seed % 2 == 1);
        let codes = (0..300).map(|index| Value::Text(format!("{:03}", index * 7 % 300).into()));
        generator.set_values(SERVICE_DATE, 0.01, 19_000..19_100);
        generator.set_values(DIAGNOSIS_CODE, if is_pharmacy { 0.9 } else { 0.02 }, codes.clone());
        generator.set_values(DRUG_CODE, 0.8, codes);
        generator.set_values(DISPENSE_AMOUNT, 0.1, (-9..900).map(|index| index * 99_991));
        generator.set_values(DAYS_SUPPLY, 0.1, [30, 7, 90]);
        generator.set_values(AGE, 0.01, 0..20);
        generator.set_values(SEX, 0.01, SEXES);
        generator.dispensing_attributes = vec![DISPENSE_AMOUNT, DAYS_SUPPLY];
        generator.scanned_attributes = (0..=SEX.0).map(AttributeId).collect();
        fixture.append_rows(40_000, 2);
        assert!(fixture.check_random_scans(150) > 60);
    }
}

#[test]
fn distinguishes_more_than_65536_codes() {
    let mut fixture = Fixture::new(0);
    let codes = (0..200_000).map(|index| format!("{:03}.{}", index % 1_000, index / 1_000));
    fixture.generator.set_values(DIAGNOSIS_CODE, 0.0, codes.map(|code| Value::Text(code.into())));
    fixture.generator.scanned_attributes = vec![DIAGNOSIS_CODE, DRUG_CODE];
    fixture.append_rows(140_000, 2);
    assert!(fixture.check_scan(&group_by(DIAGNOSIS_CODE, Level::Exact)) > 65_536);
    assert!(fixture.check_random_scans(10) > 0);
}

#[test]
fn earlier_versions_keep_their_rows() {
    let mut fixture = Fixture::new(1);
    let mut versions = Vec::new();
    for _ in 0..80 {
        let row_count = fixture.generator.choose(&[1, 2, 30, 500]);
        fixture.append_rows(row_count, 1);
        versions.push(fixture.index.clone());
    }
    while let Some(index) = versions.pop() {
        fixture.index = index;
        fixture.check_scan(&RowScan { measures: vec![AGE], ..group_by(SERVICE_DATE, Level::Year) });
        fixture.batches.pop();
    }
}

#[test]
fn rejects_a_scan_outside_the_schema() {
    let (scan, scratch) = (group_by(AttributeId(9), Level::Exact), &mut Scratch::default());
    let result =
        RowIndex::default().evaluate(&scan, &build_base_schema(), 1, scratch, &mut Vec::new());
    assert_eq!(result, Err(RowScanError::UnknownAttribute(AttributeId(9)).into()));
}

#[test]
fn spans_several_segments_and_limits_the_cells() {
    let (row_count, value_count) = (6_600_000, MAX_RESULT_CELLS as u64 + 1);
    let Ok(index) = RowIndex::default().extend(&[], row_count, |rows, visit| {
        assert!(rows.end - rows.start < row_count);
        let amounts = Vec::from_iter(rows.map(|row| (row / 6).min(value_count - 1) as i64));
        visit(&RowBatch {
            row_count: amounts.len(),
            columns: [(DISPENSE_AMOUNT, Column::Integers(amounts))].into(),
        });
        Ok::<_, Infallible>(())
    });
    let count_rows = |first_amount: i64| {
        let filter = Predicate::In(DISPENSE_AMOUNT, ValueSet::range(first_amount.into(), None));
        let scan = RowScan { filter, ..group_by(DISPENSE_AMOUNT, Level::Exact) };
        let (schema, mut output) = (build_base_schema(), Vec::new());
        index.evaluate(&scan, &schema, usize::MAX, &mut Scratch::default(), &mut output)?;
        let mut accumulator = CellAccumulator::new(CellCodec::new(&scan, &schema)?);
        Ok(accumulator.add_cells(0, &output, row_count).unwrap())
    };
    assert_eq!(count_rows(0), Err(EvaluationError::TooLarge));
    assert_eq!(count_rows(1), Ok(row_count - 6));
}

#[test]
fn scan_after_a_timeout_has_none_of_its_rows() {
    let mut fixture = Fixture::new(1);
    fixture.append_rows(500_000, 1);
    let groups = vec![RowGrouping { attribute: SEX, partition: Partition::Level(Level::Exact) }];
    let scan = RowScan {
        filter: Predicate::TRUE,
        groups,
        measures: vec![DISPENSE_AMOUNT],
        patients: None,
    };
    let mut scratch = Scratch::default();
    let mut evaluate_within = |timeout| {
        let (schema, mut output) = (&fixture.generator.schema, Vec::new());
        scratch.set_deadline(Instant::now() + timeout);
        fixture
            .index
            .evaluate(&scan, schema, usize::MAX, &mut scratch, &mut output)
            .map(|()| output)
    };
    let (long_timeout, mut timeout) = (Duration::from_secs(3_600), Duration::from_nanos(10));
    let expected = evaluate_within(long_timeout).unwrap();
    // The deadline moves through the whole scan.
    while evaluate_within(timeout) == Err(EvaluationError::TimedOut) {
        assert!(evaluate_within(long_timeout).unwrap() == expected, "after {timeout:?}");
        timeout = timeout.mul_f64(1.2);
    }
    assert!(timeout > Duration::from_nanos(10));
}
