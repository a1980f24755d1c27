//! The rules by which the logs of network formats 1 to 3 admitted and evicted views.

use std::array::from_fn;
use std::ops::Range;

use vfq_catalog::disclosure::{DisclosureError, SINGLE_AGE, SINGLE_DAY, to_row_scan};
use vfq_core::base_schema::{AGE, CARE_SETTING, DISPENSE_AMOUNT, PAYER, SERVICE_DATE, SEX};
use vfq_core::entry::DisclosureLimit;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Partition, RowScan};
use vfq_core::schema::{Attribute, Domain, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::{Dimension, ViewDefinition};

const YEAR: Dimension = Dimension::new(SERVICE_DATE, Level::Year);

/// The dimensions and measures of the views that a recurring code set got.
const CODE_SET_VIEWS: [(&[Dimension], &[AttributeId]); 3] = [
    (&[Dimension::new(SERVICE_DATE, Level::Month)], &[DISPENSE_AMOUNT]),
    (&[YEAR, Dimension::new(SEX, Level::Exact), Dimension::new(AGE, Level::Bucket(10))], &[]),
    (&[YEAR, Dimension::new(CARE_SETTING, Level::Exact), Dimension::new(PAYER, Level::Exact)], &[]),
];

/// Whether some alternative of a filter has each combination of flags, which is the index.
type Narrowings = [bool; 4];

/// Returns whether `definition` is one of the views of some code set, which were evicted last.
pub fn is_code_set_view(definition: &ViewDefinition, schema: &[Attribute]) -> bool {
    let ids = definition.filter.columns();
    CODE_SET_VIEWS.contains(&(&definition.dimensions, &definition.measures))
        && !ids.is_empty()
        && ids.iter().all(|id| matches!(schema[id.index()].value_type, ValueType::Code { .. }))
}

/// Applies the disclosure `limit` to a view. Unlike the rule for scans, it judges each condition
/// alone.
pub fn check_view(
    limit: DisclosureLimit,
    definition: &ViewDefinition,
    schema: &[Attribute],
) -> Result<(), DisclosureError> {
    let scan = to_row_scan(definition);
    let exact = definition.dimensions.iter().filter(|dimension| dimension.level == Level::Exact);
    let exact_flags =
        exact.fold(0, |flags, dimension| flags | get_flag(dimension.attribute, schema));
    let mut alternatives = (0..).zip(list_narrowings(&scan.filter, &scan, schema));
    let is_too_narrow = alternatives
        .any(|(flags, exists)| exists && flags | exact_flags == SINGLE_DAY | SINGLE_AGE);
    let (dimension_count, max_dimensions) = (scan.groups.len(), limit.max_dimensions);
    if dimension_count > max_dimensions {
        return Err(DisclosureError::TooManyDimensions { dimension_count, max_dimensions });
    }
    if is_too_narrow { Err(DisclosureError::SingleDayAndAge) } else { Ok(()) }
}

/// Returns the flags of the terms in the disjunctive normal form of `filter`.
fn list_narrowings(
    filter: &Predicate<AttributeId>,
    scan: &RowScan,
    schema: &[Attribute],
) -> Narrowings {
    let build_term = |flags: u8| from_fn(|index| index == usize::from(flags));
    let list_terms = |operand| list_narrowings(operand, scan, schema);
    match filter {
        Predicate::In(attribute, set) if is_narrow(*attribute, set, scan, schema) => {
            build_term(get_flag(*attribute, schema))
        }
        Predicate::In(..) => build_term(0),
        Predicate::Or(operands) => (operands.iter().map(list_terms))
            .fold([false; 4], |left, right| from_fn(|index| left[index] || right[index])),
        Predicate::And(operands) => {
            operands.iter().map(list_terms).fold(build_term(0), |left, right| {
                from_fn(|flags| {
                    (0..4).any(|a| (0..4).any(|b| left[a] && right[b] && a | b == flags))
                })
            })
        }
    }
}

/// Returns whether `attribute` has a flag, and `set` and its grouping leave single values of it.
fn is_narrow(attribute: AttributeId, set: &ValueSet, scan: &RowScan, schema: &[Attribute]) -> bool {
    if get_flag(attribute, schema) == 0 {
        return false;
    }
    let ranges = list_ranges(set, &schema[attribute.index()].value_type.domain());
    let find_key = |value: i64| find_partition(attribute, scan).map(|key| key.apply(&value.into()));
    !ranges.is_empty()
        && ranges.into_iter().flatten().map(find_key).is_sorted_by(|left, right| left < right)
}

fn get_flag(attribute: AttributeId, schema: &[Attribute]) -> u8 {
    match schema.get(attribute.index()) {
        Some(Attribute { value_type: ValueType::Date, .. }) => SINGLE_DAY,
        Some(_) if attribute == AGE => SINGLE_AGE,
        _ => 0,
    }
}

/// Returns the ascending ranges of the integers that are in both `set` and `domain`.
fn list_ranges(set: &ValueSet, domain: &Domain) -> Vec<Range<i64>> {
    let &Domain::Integers { min, max } = domain else { return Vec::new() };
    // NULL orders before every integer, and a text after.
    let clamp = |boundary: Option<&Value>| match boundary {
        Some(Value::Null) => min,
        Some(&Value::Integer(integer)) => integer.clamp(min, max + 1),
        _ => max + 1,
    };
    let ranges = set.ranges().map(|(start, end)| clamp(Some(start))..clamp(end));
    ranges.filter(|range| !range.is_empty()).collect()
}

fn find_partition(attribute: AttributeId, scan: &RowScan) -> Option<&Partition> {
    scan.groups.iter().find(|group| group.attribute == attribute).map(|group| &group.partition)
}

#[cfg(test)]
mod tests {
    use super::*;
    use vfq_core::base_schema::build_base_schema;

    fn check_view(
        dimensions: &[(AttributeId, Level)],
        filter: Predicate<AttributeId>,
    ) -> Result<(), DisclosureError> {
        let dimensions = dimensions.iter().map(|&(id, level)| Dimension::new(id, level)).collect();
        let definition = ViewDefinition { dimensions, measures: Vec::new(), filter };
        super::check_view(DisclosureLimit::default(), &definition, &build_base_schema())
    }

    #[test]
    fn rejects_single_day_with_single_age_by_grouping_or_filter() {
        let day = || Predicate::In(SERVICE_DATE, ValueSet::single(19_000.into()));
        let age = || Predicate::In(AGE, ValueSet::range(110.into(), None));
        let female = Predicate::In(SEX, ValueSet::single("F".into()));
        let two_days =
            Predicate::In(SERVICE_DATE, ValueSet::range(19_000.into(), Some(19_002.into())));
        let (by_day, by_age) = ((SERVICE_DATE, Level::Exact), (AGE, Level::Exact));
        let rejection = Err(DisclosureError::SingleDayAndAge);

        assert_eq!(check_view(&[by_day, by_age], Predicate::TRUE), rejection);
        assert_eq!(check_view(&[by_day], age()), rejection);
        assert_eq!(check_view(&[by_age], day()), rejection);
        assert_eq!(
            check_view(&[], Predicate::or([Predicate::and([day(), age()]), female])),
            rejection
        );
        assert_eq!(check_view(&[], Predicate::or([day(), age()])), Ok(()));
        assert_eq!(check_view(&[by_day, (AGE, Level::Bucket(10))], Predicate::TRUE), Ok(()));
        assert_eq!(check_view(&[by_age], two_days), Ok(()));
    }

    #[test]
    fn rejects_a_filter_whose_values_the_grouping_separates() {
        let by_day_and_decade = [(SERVICE_DATE, Level::Exact), (AGE, Level::Bucket(10))];
        let select_ages = |start: i64, end: i64| {
            Predicate::In(AGE, ValueSet::range(start.into(), Some(end.into())))
        };
        assert_eq!(
            check_view(&by_day_and_decade, select_ages(39, 41)),
            Err(DisclosureError::SingleDayAndAge)
        );
        assert_eq!(check_view(&by_day_and_decade, select_ages(38, 42)), Ok(()));
    }

    #[test]
    fn rejects_sixth_dimension() {
        let dimensions: Vec<_> = (1..=6).map(|id| (AttributeId(id), Level::Exact)).collect();
        assert_eq!(check_view(&dimensions[..5], Predicate::TRUE), Ok(()));
        assert_eq!(
            check_view(&dimensions, Predicate::TRUE),
            Err(DisclosureError::TooManyDimensions { dimension_count: 6, max_dimensions: 5 })
        );
    }
}
