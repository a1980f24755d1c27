//! Proofs stay small, whether a tree is built at once or grown in any order.

use std::sync::Arc;

use vfq_catalog::default_views::SHARED_SLOT;
use vfq_core::base_schema::{DAYS_SUPPLY, DISPENSE_AMOUNT};
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::scan::Scan;
use vfq_core::value_set::ValueSet;
use vfq_core::view::View;
use vfq_rows::{Column, RowBatch};
use vfq_tree::ViewBuilder;

use crate::support::{TestOwner, build_view};

fn build_views() -> [Arc<View>; 1] {
    let dimensions = [(DISPENSE_AMOUNT, Level::Exact), (DAYS_SUPPLY, Level::Exact)];
    [build_view(&dimensions, &[], Predicate::TRUE)]
}

fn build_rows(keys: &[(i64, i64)]) -> RowBatch {
    let (amounts, days) = keys.iter().copied().unzip();
    let columns =
        [(DISPENSE_AMOUNT, Column::Integers(amounts)), (DAYS_SUPPLY, Column::Integers(days))];
    RowBatch { row_count: keys.len(), columns: columns.into() }
}

/// Returns the size of the proof of the count of one amount over `days`.
fn measure_proof(owner: &TestOwner, amount: i64, days: ValueSet) -> usize {
    let filter =
        Predicate::and([Predicate::In(0, ValueSet::single(amount.into())), Predicate::In(1, days)]);
    let view = owner.views.iter().next().unwrap().view().id;
    owner.prove_scan(&Scan { view, filter, groups: Vec::new() }).len()
}

#[test]
fn grown_tree_has_proofs_nearly_as_small_as_a_built_one() {
    const ROW_COUNT: i64 = 50_000;
    let orders: [fn(i64) -> i64; 3] =
        [|index| index, |index| -index, |index| index * 7_919 % ROW_COUNT];
    for order in orders {
        let keys: Vec<_> =
            (0..ROW_COUNT).map(|index| (order(index), index * index % 9_973)).collect();
        let built = TestOwner::new(&build_views(), build_rows(&keys));
        let mut grown = TestOwner::new(&build_views(), build_rows(&[]));
        keys.chunks(25).for_each(|keys| grown.append_rows(build_rows(keys)));

        let [built_bytes, grown_bytes] = [built, grown].map(|owner| {
            let sizes =
                keys.iter().step_by(97).map(|key| measure_proof(&owner, key.0, ValueSet::all()));
            sizes.sum::<usize>()
        });
        assert!(
            grown_bytes * 100 <= built_bytes * 110,
            "{grown_bytes} against {built_bytes} bytes"
        );
    }
}

#[test]
fn frequent_key_has_a_short_path_and_its_ranges_are_pruned() {
    let rare_keys = (0..20_000).map(|index| (index * 10, index % 1_000));
    let frequent_keys = (0..20_000).map(|index| (77_775, index * index % 9_973));
    let keys: Vec<_> = rare_keys.chain(frequent_keys).collect();
    let owner = TestOwner::new(&build_views(), build_rows(&keys));

    let [frequent, rare] = [77_775, 50_000].map(|key| measure_proof(&owner, key, ValueSet::all()));
    assert!(frequent < 4 * 32 && rare > 8 * 32, "{frequent} and {rare} bytes");
    let range = measure_proof(&owner, 77_775, ValueSet::range(1_234.into(), Some(8_765.into())));
    assert!(range < 700, "a range of about 3,800 cells took {range} bytes");
}

#[test]
fn tree_takes_little_more_memory_than_its_records_and_shares_it_with_the_next_version() {
    let keys: Vec<_> = (0..200_000).map(|index| (index % 1_009, index * index % 9_973)).collect();
    let mut view = View::clone(&build_views()[0]);
    view.slot = SHARED_SLOT;
    let tree = ViewBuilder::new(view.into()).finish().append_rows(&build_rows(&keys));

    let (size_bytes, record_bytes) = (tree.size_bytes(), tree.encode_snapshot().len());
    assert!(size_bytes * 2 < record_bytes * 3, "{size_bytes} for {record_bytes} bytes");
    assert_eq!(tree.new_size_bytes(), size_bytes);
    let next_tree = tree.append_rows(&build_rows(&keys[..1]));
    assert!((1..4_000).contains(&next_tree.new_size_bytes()));
}
