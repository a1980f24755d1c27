//! The limit on how finely a view or a row scan may describe an owner's rows.
//!
//! The planner, the registry and each owner apply the same check.

use std::array::from_fn;
use std::ops::Range;

use serde::{Deserialize, Serialize};
use vfq_core::base_schema::AGE;
use vfq_core::entry::DisclosureLimit;
use vfq_core::ids::AttributeId;
use vfq_core::level::Level;
use vfq_core::predicate::Predicate;
use vfq_core::row_scan::{Classes, Partition, RowGrouping, RowScan};
use vfq_core::schema::{Attribute, Domain, ValueType};
use vfq_core::value::Value;
use vfq_core::value_set::ValueSet;
use vfq_core::view::ViewDefinition;

/// A view or a row scan exceeds a [`DisclosureLimit`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum DisclosureError {
    #[error("dimension_count {dimension_count} exceeds the disclosure limit of {max_dimensions}")]
    TooManyDimensions { dimension_count: usize, max_dimensions: usize },
    #[error("the disclosure limit forbids narrowing to both a single day and a single year of age")]
    SingleDayAndAge,
}

/// Checks the dimension count, and that no alternative of the filter, together with the
/// dimensions, determines both the day of a date attribute and the year of age.
pub fn check_view(
    limit: DisclosureLimit,
    definition: &ViewDefinition,
    schema: &[Attribute],
) -> Result<(), DisclosureError> {
    check_scan(limit, &to_row_scan(definition), schema)
}

/// Like [`check_view`], for a valid row scan.
pub fn check_scan(
    limit: DisclosureLimit,
    scan: &RowScan,
    schema: &[Attribute],
) -> Result<(), DisclosureError> {
    let (dimension_count, max_dimensions) = (scan.groups.len(), limit.max_dimensions);
    if dimension_count > max_dimensions {
        return Err(DisclosureError::TooManyDimensions { dimension_count, max_dimensions });
    }
    if narrows_to(scan, schema, SINGLE_DAY | SINGLE_AGE) {
        return Err(DisclosureError::SingleDayAndAge);
    }
    Ok(())
}

/// The flag of a narrowing to one day of a date attribute.
pub const SINGLE_DAY: u8 = 1;
/// The flag of a narrowing to one year of age.
pub const SINGLE_AGE: u8 = 2;

/// Whether some alternative of a filter has each combination of flags, which is the index.
type Narrowings = [bool; 4];

/// Returns the scan that has the cells of the view `definition`.
pub fn to_row_scan(definition: &ViewDefinition) -> RowScan {
    let groups = definition.dimensions.iter().map(|dimension| RowGrouping {
        attribute: dimension.attribute,
        partition: Partition::Level(dimension.level),
    });
    let (filter, measures) = (definition.filter.clone(), definition.measures.clone());
    RowScan { filter, groups: groups.collect(), measures }
}

/// Returns whether one alternative of the filter, together with the groups, has all of `flags`.
pub fn narrows_to(scan: &RowScan, schema: &[Attribute], flags: u8) -> bool {
    let narrow_groups = scan.groups.iter().filter(|group| match group.partition {
        Partition::Level(level) => level == Level::Exact,
        _ => is_narrow(group.attribute, &ValueSet::all(), scan, schema),
    });
    let missing_flags =
        narrow_groups.fold(flags, |flags, group| flags & !get_flag(group.attribute, schema));
    let mut alternatives = (0..).zip(list_narrowings(&scan.filter, scan, schema));
    alternatives.any(|(flags, exists)| exists && flags & missing_flags == missing_flags)
}

fn get_flag(attribute: AttributeId, schema: &[Attribute]) -> u8 {
    match schema.get(attribute.index()) {
        Some(Attribute { value_type: ValueType::Date, .. }) => SINGLE_DAY,
        Some(_) if attribute == AGE => SINGLE_AGE,
        _ => 0,
    }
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
    let Domain::Integers { min, max } = schema[attribute.index()].value_type.domain() else {
        return false;
    };
    // NULL orders before every integer, and a text after.
    let clamp = |boundary: Option<&Value>| match boundary {
        Some(Value::Null) => min,
        Some(&Value::Integer(integer)) => integer.clamp(min, max + 1),
        _ => max + 1,
    };
    let ranges = set.ranges().map(|(start, end)| clamp(Some(start))..clamp(end));
    let mut ranges = ranges.filter(|range| !range.is_empty()).peekable();
    let group = scan.groups.iter().find(|group| group.attribute == attribute);
    match group.map(|group| &group.partition) {
        // The analyst chooses each class freely, so each counts as an alternative of the filter.
        Some(Partition::Classes(classes)) => has_class_of_one_value(classes, ranges),
        partition => {
            let has_members = ranges.peek().is_some();
            let keys = ranges.flatten().map(|value| partition.map(|key| key.apply(&value.into())));
            has_members && keys.is_sorted_by(|left, right| left < right)
        }
    }
}

fn has_class_of_one_value(
    Classes { boundaries, classes }: &Classes,
    ranges: impl Iterator<Item = Range<i64>>,
) -> bool {
    let mut value_counts = vec![0; classes.len()];
    for mut range in ranges {
        while !range.is_empty() {
            let index = boundaries.partition_point(|boundary| *boundary <= range.start.into());
            let boundary = boundaries.get(index).and_then(Value::as_integer);
            let end = boundary.map_or(range.end, |boundary| boundary.min(range.end));
            value_counts[classes[index] as usize] += end - range.start;
            range.start = end;
        }
    }
    value_counts.contains(&1)
}

#[cfg(test)]
mod tests {
    use super::*;
    use vfq_core::base_schema::{SERVICE_DATE, SEX, build_base_schema};
    use vfq_core::view::Dimension;

    fn check_view(
        dimensions: &[(AttributeId, Level)],
        filter: Predicate<AttributeId>,
    ) -> Result<(), DisclosureError> {
        let dimensions = dimensions.iter().map(|&(id, level)| Dimension::new(id, level)).collect();
        let definition = ViewDefinition { dimensions, measures: Vec::new(), filter };
        super::check_view(DisclosureLimit::default(), &definition, &build_base_schema())
    }

    #[test]
    fn rejects_weeks_and_classes_that_isolate_a_day_or_an_age() {
        let check_scan = |date: Partition, age: Partition, filter| {
            let groups = [(SERVICE_DATE, date), (AGE, age)]
                .map(|(attribute, partition)| RowGrouping { attribute, partition });
            let scan = RowScan { filter, groups: groups.into(), measures: Vec::new() };
            check_scan(DisclosureLimit::default(), &scan, &build_base_schema()).is_ok()
        };
        let exact = || Partition::Level(Level::Exact);
        let classify = |boundaries: [i64; 2], classes: [u32; 3]| {
            let boundaries = boundaries.map(Value::from).into();
            Partition::Classes(Classes { boundaries, classes: classes.into() })
        };
        let select = |attribute, start: i64, end: i64| {
            Predicate::In(attribute, ValueSet::range(start.into(), Some(end.into())))
        };
        assert!(check_scan(exact(), classify([18, 65], [0, 1, 2]), Predicate::TRUE));
        assert!(!check_scan(exact(), classify([40, 41], [0, 1, 0]), Predicate::TRUE));
        assert!(check_scan(exact(), classify([1, 41], [0, 1, 0]), Predicate::TRUE));
        assert!(!check_scan(exact(), classify([18, 65], [0, 1, 2]), select(AGE, 17, 90)));
        // Day 4 is a Monday.
        assert!(!check_scan(Partition::Week, exact(), select(SERVICE_DATE, 3, 5)));
        assert!(check_scan(Partition::Week, exact(), select(SERVICE_DATE, 4, 6)));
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
