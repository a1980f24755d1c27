//! The limits of coverage, and cost estimates.

use vfq_core::base_schema::{DISPENSE_AMOUNT, build_base_schema};
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::value_set::ValueSet;

use super::period::count_rows;
use crate::*;

fn require_value(id: u32) -> Predicate<AttributeId> {
    Predicate::In(AttributeId(id), ValueSet::non_null())
}

#[test]
fn coverage_ends_after_16_conjunctions_or_32_columns() {
    let is_filter_covered = |filter| is_covered(&count_rows(filter));
    let require_either = |pair: u32| Predicate::or([2 * pair, 2 * pair + 1].map(require_value));
    for (excess, expected) in [(0, true), (1, false)] {
        assert_eq!(is_filter_covered(Predicate::or((0..16 + excess).map(require_value))), expected);
        assert_eq!(
            is_filter_covered(Predicate::and((0..4 + excess).map(require_either))),
            expected
        );
        assert_eq!(
            is_filter_covered(Predicate::and((0..32 + excess).map(require_value))),
            expected
        );
    }
}

#[test]
fn filter_with_an_exponential_expansion_is_not_covered() {
    let nest_filter = |inner, _| {
        Predicate::Or(vec![Predicate::And(vec![inner, Predicate::TRUE]), Predicate::FALSE])
    };
    let scan = count_rows((0..30).fold(require_value(0), nest_filter));
    let result = ScanPreparer::new(&build_base_schema()).prepare_scan(&scan);
    assert_eq!(result.err(), Some(ScanError::Uncovered));
}

#[test]
fn cost_counts_rows_groups_and_new_thresholds() {
    let mut preparer = ScanPreparer::new(&build_base_schema());
    let mut list_amounts = |amounts: std::ops::Range<i64>| {
        let sets = Vec::from_iter(amounts.map(|amount| ValueSet::single((2 * amount).into())));
        let filter = Predicate::In(DISPENSE_AMOUNT, ValueSet::union_all(&sets));
        preparer.prepare_scan(&count_rows(filter)).unwrap()
    };
    let (mut estimator, scan) = (CostEstimator::default(), list_amounts(0..100_000));
    let first_cost = estimator.estimate_cost(&scan, 0, 0).unwrap();
    estimator.add_scan(&scan);
    let [cost, with_rows, with_groups] =
        [(0, 0), (1 << 20, 0), (0, 1 << 10)].map(|(row_count, group_count)| {
            estimator.estimate_cost(&scan, row_count, group_count).unwrap()
        });
    assert!(
        10 * cost.proving_us < first_cost.proving_us
            && 10 * cost.verifying_us < first_cost.verifying_us
    );
    assert!(with_rows.proving_us > cost.proving_us && with_groups.verifying_us > cost.verifying_us);
    assert!(estimator.estimate_cost(&list_amounts(90_000..131_071), 0, 0).is_some());
    assert!(estimator.estimate_cost(&list_amounts(90_000..131_072), 0, 0).is_none());
}
