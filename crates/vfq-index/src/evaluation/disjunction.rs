//! Rewrites a filter with `OR` across columns, so that the projections and the cube still apply.

use std::borrow::Cow;

use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{MAX_SPLIT_CONDITIONS, RowScan};

use crate::segment::CODE_ATTRIBUTES;

type Filter = Predicate<AttributeId>;

/// Returns filters of which exactly one holds for each row that `scan` selects, and none for any
/// other row. Each states what it implies about the date and the codes in conjuncts.
pub fn list_disjoint_filters(scan: &RowScan) -> Cow<'_, [Filter]> {
    let conjuncts = scan.filter.conjuncts();
    let repeats_attribute = |pair: &[Filter]| matches!(pair, [Predicate::In(left, _), Predicate::In(right, _)] if left >= right);
    if !conjuncts.iter().any(is_nested) && !conjuncts.windows(2).any(repeats_attribute) {
        return std::slice::from_ref(&scan.filter).into();
    }
    let uses_cube = scan.counts_population();
    split_filter(&scan.filter, &|id| uses_cube || CODE_ATTRIBUTES.contains(&id)).into()
}

/// Distinguishes cases by each condition inside a disjunction on an attribute that `is_indexed`.
fn split_filter(filter: &Filter, is_indexed: &impl Fn(AttributeId) -> bool) -> Vec<Filter> {
    let mut conditions = Vec::new();
    for conjunct in filter.conjuncts().iter().filter(|conjunct| is_nested(conjunct)) {
        conjunct.visit_sets(&mut |id, set| conditions.extend(is_indexed(id).then_some((id, set))));
    }
    if !(1..=MAX_SPLIT_CONDITIONS).contains(&conditions.len()) {
        let bounds = (CODE_ATTRIBUTES.into_iter().chain([SERVICE_DATE]))
            .map(|attribute| Predicate::in_set(attribute, filter.project(attribute)));
        return vec![Predicate::and(bounds.chain([filter.clone()]))];
    }
    // Each case lacks this condition in its disjunctions, which ends the recursion.
    let (attribute, set) = conditions[0];
    let cases = [(set.clone(), Predicate::TRUE), (set.complement(), Predicate::FALSE)];
    let split_case = |(assumed_set, truth): (_, Filter)| {
        let remainder = filter.substitute(&mut |other_attribute, other_set| {
            Some(match (other_attribute, other_set) == (attribute, set) {
                true => truth.clone(),
                false => Predicate::In(other_attribute, other_set.clone()),
            })
        });
        let assumption = Predicate::in_set(attribute, assumed_set);
        split_filter(&Predicate::and(remainder.into_iter().chain([assumption])), is_indexed)
    };
    cases.into_iter().flat_map(split_case).filter(|case| !case.is_false()).collect()
}

fn is_nested(conjunct: &Filter) -> bool {
    !matches!(conjunct, Predicate::In(..))
}
