//! Sensitivity and specificity of the comparison of files without identifiers.

use std::collections::BTreeSet;
use std::ops::Range;

use rand::seq::{IndexedRandom, SliceRandom};
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::value::decode_date;
use vfq_ingest::overlap::AmbiguityCause::{self, NoIdentifier, PartialOverlap};

use crate::store::{MemoryStore, load_after};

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
                Uniform(value_count) => [date, 0, random.random_range(0..value_count), 0],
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

fn format_file(rows: &[Row]) -> String {
    let lines = rows.iter().map(|[day, age, days, cents]| {
        format!("{},{age},{days},{}.{:02}\n", decode_date(*day), cents / 100, cents % 100)
    });
    format!("service_date,age,days_supply,dispense_amount\n{}", String::from_iter(lines))
}

/// Returns the number of rows that `file` adds to `stored`.
fn count_added_rows(stored: &[Row], file: &[Row]) -> Result<usize, AmbiguityCause> {
    load_after(format_file(stored), format_file(file), "--totals-rows keep")
}

/// Runs `check` with 5 seeds, or with `VFQ_TEST_SEED_COUNT`.
fn check_seeds(mut check: impl FnMut(u64, &mut ChaCha8Rng)) {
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
            let expected = Ok(file.len());
            assert_eq!(count_added_rows(&stored, &file), expected, "seed {seed}, {distribution:?}");
            file.extend(stored.iter().filter(|[date, ..]| *date >= 28));
            file.shuffle(random);
            let result = count_added_rows(&stored, &file);
            assert!(
                result == expected
                    || late_row_count > 0 && matches!(result, Err(PartialOverlap { .. }))
                    || row_count == 300 && result == Err(NoIdentifier),
                "seed {seed}, {distribution:?}: {result:?}"
            );
        }
    });
}

#[test]
fn refuses_a_single_repeated_row_if_no_other_rows_are_equal() {
    check_seeds(|seed, random| {
        for (distribution, new_row_count, repeated_row_count) in [
            (Unique, 0, 1),
            (Unique, 30, 1),
            (Unique, 2_000, 1),
            (Unique, 20_000, 2),
            (Unique, 20_000, 23),
            (Correlated(100_000), 20_000, 2),
        ] {
            let [stored, mut file] = [20_000, new_row_count].map(|row_count| {
                let rows = distribution.generate_rows(random, row_count, 0..365);
                Vec::from_iter(BTreeSet::from_iter(rows))
            });
            file.extend(stored.choose_multiple(random, repeated_row_count));
            file.shuffle(random);
            let result = count_added_rows(&stored, &file);
            assert!(result.is_err(), "seed {seed}, {distribution:?}, {new_row_count}: {result:?}");
        }
    });
}

#[test]
fn adds_only_the_new_rows_of_every_ordinary_kind_of_repeated_export() {
    check_seeds(|seed, random| {
        for (distribution, row_count) in [(Unique, 40), (Clustered, 1_000), (Uniform(20), 20_000)] {
            let [old, new] =
                [0..30, 29..60].map(|days| distribution.generate_rows(random, row_count, days));
            let mut shuffled = [&old[..], &new].concat();
            shuffled.shuffle(random);
            for file in [[&old[..], &new].concat(), [&new[..], &old].concat(), shuffled] {
                assert_eq!(
                    count_added_rows(&old, &file),
                    Ok(new.len()),
                    "seed {seed}, {distribution:?}"
                );
            }
            assert_eq!(
                count_added_rows(&old, &old[11..31]),
                Ok(0),
                "seed {seed}, {distribution:?}"
            );
        }
    });
}

#[test]
fn finds_one_of_several_files_with_the_same_dates_although_every_row_is_common() {
    check_seeds(|seed, random| {
        let mut store = MemoryStore::default();
        let mut files = [(); 3].map(|()| Uniform(3).generate_rows(random, 3_000, 0..30));
        for file in &files {
            assert_eq!(store.load_file(format_file(file), ""), Ok(3_000), "seed {seed}");
        }
        files[0].extend(Uniform(3).generate_rows(random, 10, 0..30));
        assert_eq!(store.load_file(format_file(&files[0]), ""), Ok(10), "seed {seed}");
        files[1].extend(Uniform(3).generate_rows(random, 10, 30..31));
        files[1].shuffle(random);
        assert!(store.load_file(format_file(&files[1]), "").is_err(), "seed {seed}");
    });
}

#[test]
fn file_with_very_few_values_is_neither_dropped_nor_counted_twice() {
    for input in ["sex\r\nF\r\nM\r\n", "sex\nM\nF\n", "sex\nF\nM\nF\n"] {
        assert_eq!(load_after("sex\nF\nM\n", input, ""), Err(NoIdentifier), "{input}");
    }
    let mut store = MemoryStore::default();
    store.load_file("sex\nF\nM\n", "").unwrap();
    store.files[0].is_replaced = true;
    assert_eq!(store.load_file("sex\nM\nM\nF\n", ""), Err(NoIdentifier));
    store.files[0].is_replaced = false;
    assert_eq!(store.load_file("sex\nM\nM\nF\n", ""), Ok(3));
}

#[test]
fn export_of_two_rows_can_grow_at_its_path() {
    let rows = Unique.generate_rows(&mut ChaCha8Rng::seed_from_u64(1), 30, 0..5);
    let mut store = MemoryStore::default();
    for (row_count, expected_count) in [(2, 2), (4, 2), (30, 26)] {
        assert_eq!(store.load_file(format_file(&rows[..row_count]), ""), Ok(expected_count));
        store
            .files
            .iter_mut()
            .rev()
            .enumerate()
            .for_each(|(index, file)| file.is_replaced = index == 0);
    }
}

#[test]
fn independent_rows_are_never_dropped_and_rarely_refused_however_many_are_equal() {
    let distributions = [
        [1, 3, 20, 300].map(Uniform),
        [2.0, 8.0, 16.0, 24.0].map(Zipf),
        [10, 100, 1_000, 30_000].map(Correlated),
    ];
    let (mut pair_count, mut refused_count) = (0, 0);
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
                    let result = count_added_rows(&stored, &file);
                    pair_count += 1;
                    refused_count += usize::from(result.is_err());
                    assert_eq!(
                        result.unwrap_or(file.len()),
                        file.len(),
                        "seed {seed}, {distribution:?}, {row_counts:?} rows, {date_count} dates"
                    );
                }
            }
        }
    });
    println!("{refused_count} of {pair_count} independent files were refused");
    assert!(refused_count < pair_count / 20);
}
