//! Detection of repeated rows, and their subtraction.

use rand::seq::SliceRandom;
use rand::{Rng, SeedableRng};
use rand_chacha::ChaCha8Rng;
use vfq_core::base_schema::{AGE, DISPENSE_AMOUNT, SEX};
use vfq_core::encoding::encode;
use vfq_core::rows::{Column, RowBatch};
use vfq_ingest::overlap::{
    Evidence, FileSketch, KnownRowsBuilder, OverlapDetector, RowComparison, SketchBuilder,
};

fn build_batch(amounts: &[i64]) -> RowBatch {
    RowBatch {
        row_count: amounts.len(),
        columns: [(DISPENSE_AMOUNT, Column::Integers(amounts.into()))].into(),
    }
}

fn build_sketch(amounts: &[i64], batch_size: usize) -> FileSketch {
    let mut builder = SketchBuilder::default();
    amounts.chunks(batch_size).for_each(|amounts| builder.add_batch(&build_batch(amounts)));
    builder.finish()
}

fn compare_files(earlier: &[i64], current: &RowBatch) -> Evidence {
    let sketch = build_sketch(earlier, 100);
    let mut detector = OverlapDetector::new(vec![&sketch]);
    for start in (0..current.row_count).step_by(777) {
        detector.add_batch(&current.slice(start..current.row_count.min(start + 777)));
    }
    detector.finish().1[0]
}

fn compare_rows(stored: &[i64], current: &[i64]) -> bool {
    let sketch = build_sketch(current, 100);
    let mut comparison = RowComparison::new(&sketch, &sketch.attributes);
    comparison.add_file_batch(&build_batch(current));
    comparison.add_stored_batch(&build_batch(stored));
    comparison.detect_repetition()
}

fn generate_amounts(random: &mut ChaCha8Rng, row_count: usize, distinct_count: i64) -> Vec<i64> {
    (0..row_count).map(|_| random.random_range(0..distinct_count)).collect()
}

#[test]
fn recognizes_every_ordinary_kind_of_repeated_export() {
    for (seed, row_count) in (0..).zip([40, 100, 1_000, 20_000]) {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let [old, new] = [(); 2].map(|()| generate_amounts(&mut random, row_count, 10_000_000));
        let mut shuffled = [&old[..], &new].concat();
        shuffled.shuffle(&mut random);
        let rolling_window = [&old[row_count - 16..], &new].concat();
        for amounts in [
            [&old[..], &new].concat(),
            [&new[..], &old].concat(),
            shuffled,
            rolling_window,
            old[..20].into(),
        ] {
            let mut batch = build_batch(&amounts);
            assert_eq!(compare_files(&old, &batch), Evidence::Conclusive, "seed {seed}");
            batch.columns.insert(AGE, Column::Integers(vec![1; amounts.len()]));
            assert_eq!(compare_files(&old, &batch), Evidence::Conclusive, "seed {seed}");
        }
        assert_eq!(compare_files(&old, &build_batch(&new)), Evidence::None);
    }
}

#[test]
fn independent_files_are_never_conclusive_however_many_rows_they_share() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    for distinct_count in [1, 3, 12, 20, 64, 300, 3_000] {
        for row_count in [1, 5, 16, 20, 64, 300, 3_000].repeat(40) {
            let [old, new] =
                [(); 2].map(|()| generate_amounts(&mut random, row_count, distinct_count));
            assert!(!compare_rows(&old, &new), "{old:?} {new:?}");
            assert_ne!(
                compare_files(&old, &build_batch(&new)),
                Evidence::Conclusive,
                "{old:?} {new:?}"
            );
        }
    }
}

#[test]
fn comparison_finds_undated_excerpts_but_not_the_common_rows_of_independent_files() {
    let mut random = ChaCha8Rng::seed_from_u64(1);
    let [old, new] = [1_000, 200].map(|count| generate_amounts(&mut random, count, 10_000_000));
    assert!(
        compare_rows(&old, &old[500..530]) && compare_rows(&old, &[&old[500..700], &new].concat())
    );
    for exponent in [2.0, 5.0, 8.0, 11.0, 16.0, 24.0] {
        for (stored_count, row_count) in
            [(3, 3), (30, 30), (300, 300), (5_000, 10), (5_000, 500)].repeat(20)
        {
            // Zipf-distributed amounts: a few are common, and most are rare.
            let [old, new] = [stored_count, row_count].map(|count| {
                Vec::from_iter(
                    (0..count).map(|_| f64::exp2(random.random_range(0.0..exponent)) as i64),
                )
            });
            assert!(!compare_rows(&old, &new), "{exponent} {stored_count} {row_count}");
        }
    }
}

#[test]
fn subtraction_equals_the_multiset_difference() {
    for seed in 0..50 {
        let mut random = ChaCha8Rng::seed_from_u64(seed);
        let [stored, current] =
            [300, 400].map(|count| generate_amounts(&mut random, count, 1 << (seed % 10)));
        let mut expected = current.clone();
        for amount in &stored {
            if let Some(index) = expected.iter().position(|other| other == amount) {
                expected.remove(index);
            }
        }
        let mut builder = KnownRowsBuilder::default();
        builder.add_batch(&build_batch(&stored), &[DISPENSE_AMOUNT].into());
        let mut known_rows = builder.finish();
        assert_eq!(known_rows.select_new_rows(build_batch(&current)), build_batch(&expected));
        let matched_count = 400 - expected.len() as u64;
        assert_eq!(
            (known_rows.matched_row_count, known_rows.unmatched_row_count),
            (matched_count, 300 - matched_count)
        );
    }
}

#[test]
fn sketch_does_not_depend_on_batches() {
    let amounts = generate_amounts(&mut ChaCha8Rng::seed_from_u64(1), 5_000, 1_000);
    assert_eq!(build_sketch(&amounts, 7), build_sketch(&amounts, 5_000));
    assert!(encode(&build_sketch(&amounts, 7)).len() < 1_000);
}

#[test]
fn sketch_matches_its_test_vector() {
    let (mut builder, mut batch) = (SketchBuilder::default(), build_batch(&[-5, 1_050]));
    batch
        .columns
        .insert(SEX, Column::Texts { dictionary: ["F".into()].into(), indexes: vec![0, 0] });
    builder.add_batch(&batch);
    assert_eq!(
        hex::encode(encode(&builder.finish())),
        "02030602000102ceda9286affbd6adcb0101eccabd98c0bdedb2cf0101aa9e81dba8d0dde9ad0100aa9e81db\
         a8d0dde9ad0100"
    );
}
