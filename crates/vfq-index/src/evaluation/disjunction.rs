//! Rewrites a filter with `OR` across columns, so that the sorted projections still apply.

use std::borrow::Cow;

use vfq_core::base_schema::SERVICE_DATE;
use vfq_core::ids::AttributeId;
use vfq_core::predicate::Predicate;

use crate::segment::CODE_ATTRIBUTES;

/// A filter is split only if at most this many conditions on codes are inside disjunctions.
const MAX_SPLIT_CONDITIONS: usize = 4;

type Filter = Predicate<AttributeId>;

/// Returns filters of which exactly one holds for each row that satisfies `filter`, and none for
/// any other row. Each states what it implies about the date and the codes in conjuncts.
pub fn split_filter(filter: &Filter) -> Cow<'_, [Filter]> {
    let is_nested = |conjunct: &&Filter| !matches!(conjunct, Predicate::In(..));
    let mut nested_conjuncts = filter.conjuncts().iter().filter(is_nested).peekable();
    if nested_conjuncts.peek().is_none() {
        return std::slice::from_ref(filter).into();
    }
    let mut code_conditions = Vec::new();
    for conjunct in nested_conjuncts {
        conjunct.visit_sets(&mut |attribute, set| {
            code_conditions
                .extend(CODE_ATTRIBUTES.contains(&attribute).then_some((attribute, set)));
        });
    }
    if !(1..=MAX_SPLIT_CONDITIONS).contains(&code_conditions.len()) {
        let bounds = (CODE_ATTRIBUTES.into_iter().chain([SERVICE_DATE]))
            .map(|attribute| Predicate::in_set(attribute, filter.project(attribute)));
        return vec![Predicate::and(bounds.chain([filter.clone()]))].into();
    }
    // Each case lacks this condition in its disjunctions, which ends the recursion.
    let (attribute, set) = code_conditions[0];
    let cases = [(set.clone(), Predicate::TRUE), (set.complement(), Predicate::FALSE)];
    let split_case = |(assumed_set, truth): (_, Filter)| {
        let remainder = filter.substitute(&mut |other_attribute, other_set| {
            Some(match (other_attribute, other_set) == (attribute, set) {
                true => truth.clone(),
                false => Predicate::In(other_attribute, other_set.clone()),
            })
        });
        let assumption = Predicate::in_set(attribute, assumed_set);
        split_filter(&Predicate::and(remainder.into_iter().chain([assumption]))).into_owned()
    };
    cases.into_iter().flat_map(split_case).filter(|case| !case.is_false()).collect()
}
