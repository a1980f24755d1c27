//! The limits of coverage.

use vfq_core::base_schema::build_base_schema;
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
