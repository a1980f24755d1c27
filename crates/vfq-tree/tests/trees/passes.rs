//! Views that share a pass, under any memory limit, get the cells of a row scan.

use std::ops::Range;

use rand::Rng;
use vfq_core::base_schema::{DISPENSE_AMOUNT, SEX};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::rows::{Column, RowBatch};
use vfq_core::scan::GroupTotals;
use vfq_core::value_set::ValueSet;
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

#[test]
fn only_an_optional_view_can_be_too_large() {
    let rows = Generator::new(3).generate_rows(3_000);
    for (attribute, is_optional, expected) in [
        (DISPENSE_AMOUNT, true, Some(BuildError::TooLarge)),
        (DISPENSE_AMOUNT, false, None),
        (SEX, true, None),
    ] {
        let base = ViewTree::empty(build_view(&[(attribute, Level::Exact)], &[], Predicate::TRUE));
        let task = BuildTask { base, rows: 0..3_000, is_optional };
        assert_eq!(run_pass(vec![task], &rows, 1_000).remove(0).err(), expected);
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

#[test]
fn keys_of_rows_that_only_another_view_selects_count_toward_the_limit() {
    let tasks =
        [(SEX, Predicate::TRUE), (DISPENSE_AMOUNT, Predicate::FALSE)].map(|(attribute, filter)| {
            let base = ViewTree::empty(build_view(&[(attribute, Level::Exact)], &[], filter));
            BuildTask { base, rows: 0..3_000, is_optional: true }
        });
    let results = run_pass(tasks.into(), &Generator::new(3).generate_rows(3_000), 1_000);
    let errors: Vec<_> = results.into_iter().map(Result::err).collect();
    assert_eq!(errors, [None, Some(BuildError::TooLarge)]);
}
