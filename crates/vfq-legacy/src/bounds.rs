//! What the cells of one view imply about the rows of another.
//!
//! Fraud proofs rest on these functions, so they must hold for every filter that decodes, in
//! canonical form or not. Otherwise an analyst could declare a view that frames honest owners.

use vfq_core::aggregate::Aggregate;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::schema::Domain;
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::View;

/// The side from which a set of cells approximates a condition on rows.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Bound {
    /// Every row in the cells matches the condition.
    Lower,
    /// Every row of the view that matches the condition is in the cells.
    Upper,
}

/// Selects the cells of `view` that approximate `filter`, a condition on raw values.
pub fn bound_filter(filter: &Predicate<AttributeId>, view: &View, bound: Bound) -> Predicate<u8> {
    let mut bound_set = |attribute, set: &ValueSet| {
        let Some(index) = view.definition.find_dimension(attribute) else {
            return Some(if bound == Bound::Lower { Predicate::FALSE } else { Predicate::TRUE });
        };
        let (domain, level) =
            (view.dimension_types[index].domain(), view.definition.dimensions[index].level);
        let keys = match bound {
            Bound::Lower => cover_with_keys(&set.complement(), &domain, level).complement(),
            Bound::Upper => cover_with_keys(set, &domain, level),
        };
        Some(Predicate::in_set(index as u8, keys.normalize(&view.domains[index])))
    };
    filter.substitute(&mut bound_set).expect("every set has a bound")
}

/// Returns whether some rows with the totals `subset` can be among rows with the totals `superset`.
///
/// The difference must be the totals of some rows, for each measure that both views have.
pub fn is_valid_subset(
    subset: &Aggregate,
    subset_view: &View,
    superset: &Aggregate,
    superset_view: &View,
) -> bool {
    let Some(extra_row_count) = superset.count.checked_sub(subset.count) else { return false };
    let mut measures = subset_view
        .definition
        .measures
        .iter()
        .zip(&subset_view.measure_ranges)
        .zip(&subset.measures);
    measures.all(|((attribute, &(min, max)), part)| {
        let Ok(index) = superset_view.definition.measures.binary_search(attribute) else {
            return true;
        };
        let whole = superset.measures[index];
        let extra_value_count = i128::from(whole.non_null_count) - i128::from(part.non_null_count);
        (0..=i128::from(extra_row_count)).contains(&extra_value_count)
            && (extra_value_count * i128::from(min)..=extra_value_count * i128::from(max))
                .contains(&(whole.sum - part.sum))
    })
}

/// Returns a set that holds the key at `level` of every raw value of `domain` in `set`.
fn cover_with_keys(set: &ValueSet, domain: &Domain, level: Level) -> ValueSet {
    let map_start = |start: &Value| {
        if *start == Value::MIN_NON_NULL { start.clone() } else { level.apply(start) }
    };
    let map_end = |end: &Value| match *end {
        Value::Integer(raw) if *end != Value::MIN_NON_NULL => {
            Value::Integer(level.apply_integer(raw - 1) + 1)
        }
        // A prefix is not above its text, so an end that bounds texts also bounds their keys.
        _ => end.clone(),
    };
    let ranges: Vec<_> = set
        .normalize(domain)
        .ranges()
        .map(|(start, end)| ValueSet::range(map_start(start), end.map(map_end)))
        .collect();
    ValueSet::union_all(&ranges)
}

#[cfg(test)]
mod tests {
    use rand::seq::IndexedRandom;
    use rand::{Rng, SeedableRng};
    use rand_chacha::ChaCha8Rng;

    use super::*;
    use vfq_core::aggregate::MeasureTotal;
    use vfq_core::base_schema::{
        AGE, DAYS_SUPPLY, DIAGNOSIS_CODE, SERVICE_DATE, SEX, build_base_schema,
    };
    use vfq_core::ids::ViewId;
    use vfq_core::view::{Dimension, ViewDefinition};

    fn build_view(dimensions: &[(AttributeId, Level)], measures: &[AttributeId]) -> View {
        let dimensions = dimensions.iter().map(|&(id, level)| Dimension::new(id, level)).collect();
        let definition =
            ViewDefinition { dimensions, measures: measures.into(), filter: Predicate::TRUE };
        View::new(ViewId(0), 0, definition, &build_base_schema()).unwrap()
    }

    #[test]
    fn bounds_hold_for_sets_with_any_boundaries() {
        let integers =
            [i64::MIN, -9_999, -11, -10, -1, 0, 1, 9, 10, 30, 31, 32, 109, 110, 111, i64::MAX];
        let texts = [
            "", "E", "E1", "E11", "E11\0", "E11.", "E11.9", "E11.91", "E12", "E1é", "E1~~", "F",
            "M",
        ];
        let values: Vec<Value> =
            [&[Value::Null][..], &integers.map(Value::from), &texts.map(Value::from)].concat();
        let mut rng = ChaCha8Rng::seed_from_u64(1);
        for (attribute, level) in [
            (AGE, Level::Bucket(10)),
            (DAYS_SUPPLY, Level::Bucket(10)),
            (SERVICE_DATE, Level::Month),
            (DIAGNOSIS_CODE, Level::Prefix(3)),
            (DIAGNOSIS_CODE, Level::Exact),
            (SEX, Level::Exact),
        ] {
            let view = build_view(&[(attribute, level)], &[]);
            let value_type = &view.dimension_types[0];
            for _ in 0..2_000 {
                let ranges = [(); 2].map(|()| {
                    let end = values.choose(&mut rng).filter(|_| rng.random_bool(0.9)).cloned();
                    ValueSet::range(values.choose(&mut rng).unwrap().clone(), end)
                });
                let set = ValueSet::union_all(&ranges);
                let is_aligned = set.to_level(&value_type.domain(), level).is_some();
                let filters = [Bound::Lower, Bound::Upper].map(|bound| {
                    bound_filter(&Predicate::In(attribute, set.clone()), &view, bound)
                });
                for raw in values.iter().filter(|raw| value_type.admits(raw)) {
                    let [lower, upper] = filters
                        .each_ref()
                        .map(|filter| filter.evaluate(&|_, keys| keys.contains(&level.apply(raw))));
                    assert!(
                        [lower, set.contains(raw), upper].is_sorted(),
                        "{raw:?} in {set:?} at {level:?}"
                    );
                    assert!(
                        lower == upper || !is_aligned,
                        "{raw:?} in aligned {set:?} at {level:?}"
                    );
                }
            }
        }
    }

    #[test]
    fn condition_on_missing_dimension_is_undecided() {
        let view = build_view(&[(SEX, Level::Exact)], &[]);
        let male = ValueSet::range("M".into(), Some("U".into()));
        let operands =
            [Predicate::In(SEX, male.clone()), Predicate::In(AGE, ValueSet::single(5.into()))];
        let (both, either) = (Predicate::and(operands.clone()), Predicate::or(operands));
        assert_eq!(bound_filter(&both, &view, Bound::Lower), Predicate::FALSE);
        assert_eq!(bound_filter(&both, &view, Bound::Upper), Predicate::In(0, male.clone()));
        assert_eq!(bound_filter(&either, &view, Bound::Lower), Predicate::In(0, male));
        assert_eq!(bound_filter(&either, &view, Bound::Upper), Predicate::TRUE);
    }

    #[test]
    fn subset_check_compares_counts_and_shared_measures() {
        let (subset_view, superset_view) =
            (build_view(&[], &[AGE]), build_view(&[], &[DAYS_SUPPLY, AGE]));
        let measures = [MeasureTotal::default(), MeasureTotal { non_null_count: 8, sum: 400 }];
        let superset = Aggregate { count: 10, measures: measures.into() };
        for (count, non_null_count, sum, expected) in [
            (10, 8, 400, true),
            (9, 7, 290, true),
            (8, 8, 400, true),
            (11, 8, 400, false),
            (10, 8, 399, false),
            (10, 7, 400, false),
            (9, 9, 400, false),
            (9, 7, 289, false),
            (9, 7, 401, false),
        ] {
            let subset = Aggregate {
                count,
                measures: smallvec::smallvec![MeasureTotal { non_null_count, sum }],
            };
            assert_eq!(
                is_valid_subset(&subset, &subset_view, &superset, &superset_view),
                expected,
                "{subset:?}"
            );
        }
    }
}
