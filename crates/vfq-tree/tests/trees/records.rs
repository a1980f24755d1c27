//! Arbitrary records. A builder can commit to any bytes, so whatever decodes must be well formed.

use rand::Rng;
use vfq_core::tree_format::{
    BitReader, Interval, KeySpace, Leaf, MAX_LEAF_CELLS, Totals, TreeRecord,
};
use vfq_core::view::View;

use crate::generator::Generator;

/// Asserts in 128-bit arithmetic that `parts` are possible, and add up to `whole`.
fn assert_partition(view: &View, whole: &Totals, parts: &[Totals]) {
    for (index, &expected) in whole.0.iter().enumerate() {
        let total: i128 = parts.iter().map(|part| i128::from(part.0[index])).sum();
        assert_eq!(total, i128::from(expected));
    }
    for [count, measures @ ..] in parts.iter().map(|part| part.0.map(i128::from)) {
        assert!(count >= 0);
        for (&[non_null_count, sum], &(min, max)) in
            measures.as_chunks().0.iter().zip(&view.measure_ranges)
        {
            assert!((0..=count).contains(&non_null_count));
            assert!(
                (non_null_count * i128::from(min)..=non_null_count * i128::from(max))
                    .contains(&sum)
            );
        }
    }
}

/// Asserts that the cells of `leaf` have rows and distinct keys in `key_box`, and returns them.
fn list_checked_cells(leaf: &Leaf, key_box: &[Interval]) -> Vec<Totals> {
    assert!((1..=MAX_LEAF_CELLS).contains(&leaf.positions.len()));
    let (mut point, mut previous_key) = (key_box.to_vec(), None);
    let check_cell = |index| {
        leaf.locate_cell(index, &mut point);
        let key = Vec::from_iter(point.iter().map(|interval| interval.min));
        assert!(key.iter().zip(key_box).all(|(key, keys)| (keys.min..=keys.max).contains(key)));
        assert!(previous_key.replace(key.clone()) < Some(key));
        let fields = Vec::from_iter(leaf.columns.iter().map(|column| column[index] as i64));
        assert!(fields[0] > 0);
        Totals::from_fields(&fields)
    };
    (0..leaf.positions.len()).map(check_cell).collect()
}

#[test]
fn every_record_that_decodes_is_well_formed() {
    let mut generator = Generator::new(7);
    let (mut inner_count, mut cell_count) = (0, 0);
    for id in 0..300 {
        let (space, rng) = (KeySpace::new(generator.generate_view(id)), &mut generator.rng);
        let (view, key_box, mut leaf) = (space.view(), space.build_root_box(), Leaf::new(&space));
        let mut totals = Totals::from_fields(&[1 << rng.random_range(0..29)]);
        for (index, &(min, max)) in view.measure_ranges.iter().enumerate() {
            let non_null_count = rng.random_range(0..=totals.count());
            totals.set_measure(index, non_null_count, non_null_count * rng.random_range(min..=max));
        }
        for _ in 0..2_000 {
            // Zero bytes make long unary codes, and so extreme values.
            let bytes = Vec::from_iter(
                (0..rng.random_range(0..100))
                    .map(|_| if rng.random_ratio(1, 4) { 0 } else { rng.random() }),
            );
            match TreeRecord::read(
                &mut BitReader::new(&bytes),
                &space,
                &key_box,
                &totals,
                &mut leaf,
            ) {
                Ok(TreeRecord::Inner(split, children)) => {
                    assert!((1..=key_box[split.axis].max).contains(&split.boundary));
                    assert_partition(view, &totals, &children);
                    inner_count += 1;
                }
                Ok(TreeRecord::Leaf) => {
                    assert_partition(view, &totals, &list_checked_cells(&leaf, &key_box));
                    cell_count += leaf.positions.len() - 1;
                }
                Err(_) => {}
            }
        }
    }
    assert!(inner_count > 10_000 && cell_count > 1_000, "{inner_count} nodes, {cell_count} cells");
}
