//! Views that share a pass, under any memory limit, get the cells of a row scan.

use std::ops::Range;
use std::sync::Arc;

use rand::Rng;
use vfq_core::base_schema::{AGE, DAYS_SUPPLY, DISPENSE_AMOUNT, SERVICE_DATE};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::scan::GroupTotals;
use vfq_core::value_set::ValueSet;
use vfq_core::view::View;
use vfq_rows::{Column, RowBatch};
use vfq_tree::{BuildError, BuildPass, BuildTask, ViewMap, ViewTree};

use crate::generator::Generator;
use crate::support::{build_full_scan, build_root, build_view, scan_rows, verify_proof};

const BATCH_ROWS: usize = 333;

fn select_rows(rows: &RowBatch, range: Range<u64>) -> RowBatch {
    rows.slice(range.start as usize..range.end as usize)
}

fn run_pass(
    tasks: Vec<BuildTask>,
    rows: &RowBatch,
    max_bytes: usize,
) -> Vec<Result<ViewTree, BuildError>> {
    let mut pass = BuildPass::new(tasks, max_bytes);
    let Range { start, end } = pass.remaining_rows();
    for start in (start..end).step_by(BATCH_ROWS) {
        let mut batch = select_rows(rows, start..end.min(start + BATCH_ROWS as u64));
        let attributes = pass.list_attributes();
        batch.columns.retain(|attribute, _| attributes.contains(attribute));
        pass.add_rows(&batch);
    }
    pass.finish()
}

fn assert_cells(tree: ViewTree, rows: RowBatch) {
    let (view, map) = (tree.view().clone(), ViewMap::from_iter([tree]));
    let (scan, mut proof, mut expected) = (build_full_scan(&view), Vec::new(), GroupTotals::new());
    map.prove(&scan, &mut proof).unwrap();
    let root = build_root(rows.row_count as u64, map.slot_hashes());
    scan_rows(&view, &scan, &[rows], 0, &mut expected);
    assert!(verify_proof(&view, &scan, &root, &proof) == Ok(expected), "{:?}", view.definition);
}

fn generate_tasks(generator: &mut Generator, view_count: u32, row_count: u64) -> Vec<BuildTask> {
    let generate_task = |id| {
        let mut ends = [0, row_count].map(|end| {
            let row = generator.rng.random_range(0..=row_count);
            generator.choose(&[end, row])
        });
        ends.sort();
        BuildTask::new(ViewTree::empty(generator.generate_view(id)), ends[0]..ends[1])
    };
    (0..view_count).map(generate_task).collect()
}

#[test]
fn views_with_many_filters_and_different_rows_share_a_pass() {
    let mut generator = Generator::new(1);
    let rows = generator.generate_rows(2_100);
    let tasks = generate_tasks(&mut generator, 400, 2_100);
    for (task, tree) in tasks.iter().zip(run_pass(tasks.clone(), &rows, usize::MAX)) {
        assert_cells(tree.unwrap(), select_rows(&rows, task.rows.clone()));
    }
}

#[test]
fn memory_limit_changes_only_the_number_of_passes() {
    let mut generator = Generator::new(2);
    let rows = generator.generate_rows(5_000);
    let tasks = generate_tasks(&mut generator, 60, 5_000);
    let hashes =
        run_pass(tasks.clone(), &rows, usize::MAX).into_iter().map(|tree| tree.unwrap().hash());
    let expectations: Vec<_> = tasks.into_iter().zip(hashes).collect();
    for max_bytes in [0, 20_000, 200_000] {
        let (mut pending, mut pass_count) = (expectations.clone(), 0);
        while !pending.is_empty() {
            let tasks = pending.iter().map(|(task, _)| task.clone()).collect();
            let results = run_pass(tasks, &rows, max_bytes);
            assert!(results.iter().any(Result::is_ok), "max_bytes {max_bytes}");
            for ((task, expected), result) in std::mem::take(&mut pending).into_iter().zip(results)
            {
                match result {
                    Err(BuildError::Deferred) => pending.push((task, expected)),
                    result => assert_eq!(result.unwrap().hash(), expected, "{task:?}"),
                }
            }
            pass_count += 1;
        }
        assert!(pass_count > 1, "max_bytes {max_bytes}");
    }
}

/// Compares one task for all appends from each of `start_indexes` on with one pass for each append.
fn assert_combined_appends(
    view: Arc<View>,
    rows: &RowBatch,
    ends: &[u64],
    start_indexes: &[usize],
) {
    let mut trees = vec![ViewTree::empty(view)];
    for &[start, end] in ends.array_windows() {
        trees.push(trees.last().unwrap().append_rows(&select_rows(rows, start..end)));
    }
    let (expected, (&end, boundaries)) = (trees.last().unwrap(), ends.split_last().unwrap());
    for (&index, max_bytes) in start_indexes.iter().zip([usize::MAX, 3_000].into_iter().cycle()) {
        let mut task = BuildTask::new(trees[index].clone(), ends[index]..end);
        task.append_boundaries = boundaries[index + 1..].to_vec();
        let tree = run_pass(vec![task], rows, max_bytes).remove(0).unwrap();
        assert_eq!(tree.hash(), expected.hash(), "from {index}, {:?}", tree.view().definition);
    }
    assert_cells(expected.clone(), rows.clone());
}

#[test]
fn combined_appends_give_the_tree_of_separate_ones() {
    for seed in 0..4 {
        let mut generator = Generator::new(seed);
        let mut ends = vec![0, generator.choose(&[10, 3_000])];
        (0..40).for_each(|index| ends.push(ends[index + 1] + generator.choose(&[0, 1, 20, 200])));
        let rows = generator.generate_rows(ends[41] as usize);
        for id in 0..25 {
            assert_combined_appends(generator.generate_view(id), &rows, &ends, &[0, 0, 1, 10, 30]);
        }
    }
}

/// One frequent key keeps the row count of the only leaf between two thresholds, so the leaf is
/// split only once it has too many cells (one dimension) or too large a grid (four).
#[test]
fn combined_appends_split_a_leaf_at_the_append_that_overflows_it() {
    const FIRST_ROW_COUNT: i64 = 200_000;
    let attributes =
        [(DISPENSE_AMOUNT, 9_973), (SERVICE_DATE, 997), (DAYS_SUPPLY, 359), (AGE, 109)];
    let columns = attributes.map(|(attribute, modulus)| {
        let values = (-FIRST_ROW_COUNT..3_000).map(|index| index.max(0) * 7_919 % modulus);
        (attribute, Column::Integers(values.collect()))
    });
    let rows = RowBatch { row_count: FIRST_ROW_COUNT as usize + 3_000, columns: columns.into() };
    let ends = (0..=30).map(|index| (FIRST_ROW_COUNT + 100 * index) as u64);
    let ends = Vec::from_iter([0].into_iter().chain(ends));
    let dimensions = attributes.map(|(attribute, _)| (attribute, Level::Exact));
    for dimension_count in [1, 4] {
        let view = build_view(&dimensions[..dimension_count], &[], Predicate::TRUE);
        assert_combined_appends(view, &rows, &ends, &[1]);
    }
}

#[test]
fn attribute_can_have_more_values_than_a_segment_numbers() {
    let amounts = Column::Integers((0..600_000).map(|index| index * 7_919 % 1_000_003).collect());
    let rows = RowBatch { row_count: 600_000, columns: [(DISPENSE_AMOUNT, amounts)].into() };
    let filter = Predicate::In(DISPENSE_AMOUNT, ValueSet::range(1_234.into(), Some(98_765.into())));
    let view = build_view(&[(DISPENSE_AMOUNT, Level::Bucket(500))], &[DISPENSE_AMOUNT], filter);
    assert_cells(ViewTree::empty(view).append_rows(&rows), rows);
}
