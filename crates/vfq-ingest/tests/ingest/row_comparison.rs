//! Sensitivity and specificity of the comparison of a file with stored rows.

use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{AGE, DAYS_SUPPLY, DISPENSE_AMOUNT, SERVICE_DATE};
use vfq_core::rows::{Column, NULL_INTEGER, RowBatch};
use vfq_ingest::overlap::{FileSketch, RowComparison, SketchBuilder};

/// A date, an age, a number of days and an amount.
type Row = [i64; 4];

/// The distribution of the columns other than the date.
#[derive(Clone, Copy, Debug)]
enum Distribution {
    /// Equal rows are very rare.
    Unique,
    /// One column with this many equally likely values.
    Uniform(i64),
    /// Zipf-distributed amounts of up to this many bits: a few are common, and most are rare.
    Zipf(f64),
    /// One of this many drugs determines all three columns.
    Correlated(i64),
    /// Unique rows, of which a tenth occur twice, as the lines of one claim do.
    Clustered,
}
use Distribution::{Clustered, Correlated, Uniform, Unique, Zipf};

impl Distribution {
    fn generate_rows(
        self,
        random: &mut ChaCha8Rng,
        row_count: usize,
        dates: Range<i64>,
    ) -> Vec<Row> {
        let mut rows = Vec::new();
        while rows.len() < row_count {
            let date = random.random_range(dates.clone());
            let row = match self {
                Unique | Clustered => {
                    let [age, days, amount] =
                        [100, 90, 100_000].map(|end| random.random_range(0..end));
                    [date, age, days, amount]
                }
                Uniform(value_count) => [date, random.random_range(0..value_count), 0, 0],
                Zipf(bit_count) => {
                    [date, 0, 0, f64::exp2(random.random_range(0.0..bit_count)) as i64]
                }
                Correlated(drug_count) => {
                    let drug = random.random_range(0..drug_count);
                    [date, drug % 100, drug % 91, drug]
                }
            };
            rows.push(row);
            if matches!(self, Clustered) && random.random_bool(0.1) {
                rows.push(row);
            }
        }
        rows
    }
}

fn build_batch(rows: &[Row]) -> RowBatch {
    let build_column = |index: usize| Column::Integers(rows.iter().map(|row| row[index]).collect());
    let attributes = [SERVICE_DATE, AGE, DAYS_SUPPLY, DISPENSE_AMOUNT].into_iter();
    RowBatch { row_count: rows.len(), columns: attributes.zip((0..4).map(build_column)).collect() }
}

fn build_sketch(rows: &[Row]) -> FileSketch {
    let mut builder = SketchBuilder::default();
    builder.add_batch(&build_batch(rows));
    builder.finish()
}

fn detect_repetition(stored: &[Row], file: &[Row]) -> bool {
    let sketch = build_sketch(file);
    let mut comparison = RowComparison::new(&sketch, &sketch.attributes);
    file.chunks(777).for_each(|rows| comparison.add_file_batch(&build_batch(rows)));
    stored.chunks(777).for_each(|rows| comparison.add_stored_batch(&build_batch(rows)));
    comparison.detect_repetition()
}

/// Runs `check` with 5 seeds, or with `VFQ_TEST_SEED_COUNT`.
fn check_seeds(check: impl Fn(u64, &mut ChaCha8Rng)) {
    let seed_count = std::env::var("VFQ_TEST_SEED_COUNT").map_or(5, |text| text.parse().unwrap());
    (0..seed_count).for_each(|seed| check(seed, &mut ChaCha8Rng::seed_from_u64(seed)));
}

#[test]
fn finds_two_repeated_dates_in_a_shuffled_month() {
    check_seeds(|seed, random| {
        for (distribution, row_count, late_row_count) in [
            (Unique, 300, 0),
            (Unique, 30_000, 3_000),
            (Uniform(3), 30_000, 0),
            (Uniform(100), 3_000, 300),
            (Zipf(16.0), 3_000, 300),
            (Correlated(200), 3_000, 300),
            (Clustered, 3_000, 300),
        ] {
            let stored = distribution.generate_rows(random, row_count, 0..30);
            let mut file = distribution.generate_rows(random, row_count, 30..60);
            file.extend(distribution.generate_rows(random, late_row_count, 0..28));
            assert!(!detect_repetition(&stored, &file), "seed {seed}, {distribution:?}");
            file.extend(stored.iter().filter(|[date, ..]| *date >= 28));
            file.shuffle(random);
            assert!(detect_repetition(&stored, &file), "seed {seed}, {distribution:?}");
        }
    });
}

#[test]
fn finds_scattered_rows_of_any_dates() {
    check_seeds(|seed, random| {
        for (distribution, new_row_count, repeated_row_count) in [
            (Unique, 0, 10),
            (Unique, 30, 10),
            (Unique, 20_000, 30),
            (Correlated(100_000), 20_000, 200),
        ] {
            let stored = distribution.generate_rows(random, 20_000, 0..365);
            let mut file = distribution.generate_rows(random, new_row_count, 0..365);
            file.extend(stored.choose_multiple(random, repeated_row_count));
            file.shuffle(random);
            assert!(
                detect_repetition(&stored, &file),
                "seed {seed}, {distribution:?}, {new_row_count}"
            );
        }
    });
}

#[test]
fn finds_an_ordered_excerpt_although_every_row_is_common() {
    check_seeds(|seed, random| {
        let stored = Uniform(20).generate_rows(random, 50_000, 0..30);
        let start = random.random_range(0..49_000);
        assert!(detect_repetition(&stored, &stored[start..start + 20]), "seed {seed}");
    });
}

#[test]
fn independent_rows_are_no_repetition_however_many_are_equal() {
    let distributions = [
        [1, 3, 20, 300].map(Uniform),
        [2.0, 8.0, 16.0, 24.0].map(Zipf),
        [10, 100, 1_000, 30_000].map(Correlated),
    ];
    check_seeds(|seed, random| {
        for distribution in distributions.into_iter().flatten().chain([Unique, Clustered]) {
            for row_counts in
                [[3, 3], [16, 16], [64, 64], [300, 300], [3_000, 10], [30, 3_000], [3_000, 3_000]]
            {
                for date_count in [1, 12, 365] {
                    let [mut stored, mut file] = row_counts.map(|row_count| {
                        distribution.generate_rows(random, row_count, 0..date_count)
                    });
                    if random.random() {
                        stored.sort_unstable();
                        file.sort_unstable();
                    }
                    assert!(
                        !detect_repetition(&stored, &file),
                        "seed {seed}, {distribution:?}, {row_counts:?} rows, {date_count} dates"
                    );
                }
            }
        }
    });
}

#[test]
fn files_without_a_common_date_need_no_comparison() {
    let build_dated_sketch =
        |dates: &[i64]| build_sketch(&Vec::from_iter(dates.iter().map(|&date| [date, 1, 2, 3])));
    let earlier = build_dated_sketch(&[20, NULL_INTEGER, 10]);
    for (dates, expected) in [
        ([21, 30], false),
        ([9, 0], false),
        ([30, 20], true),
        ([0, 10], true),
        ([0, 30], true),
        ([30, NULL_INTEGER], true),
    ] {
        let sketch = build_dated_sketch(&dates);
        assert_eq!(sketch.may_share_rows(&earlier, &sketch.attributes), expected, "{dates:?}");
        assert!(sketch.may_share_rows(&earlier, &[AGE].into()));
    }
}
