//! The limit on how finely a row scan may describe an owner's rows.
//!
//! The planner, the registry and each owner apply the same check.

use serde::{Deserialize, Serialize};
use vfq_core::entry::DisclosureLimit;
use vfq_core::row_scan::{Partition, RowGrouping, RowScan};
use vfq_core::schema::Attribute;
use vfq_core::view::ViewDefinition;

use crate::cohort_limits::check_cohort;
pub use crate::cohort_limits::{CohortError, has_cohort};
pub use crate::narrowing::{SINGLE_AGE, SINGLE_DAY, narrows_to};

/// A row scan exceeds a [`DisclosureLimit`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum DisclosureError {
    #[error("dimension_count {dimension_count} exceeds the disclosure limit of {max_dimensions}")]
    TooManyDimensions { dimension_count: usize, max_dimensions: usize },
    #[error(
        "the disclosure limit forbids narrowing to both a single day and a single year of age; \
         an age band that starts at 110 is a single year, so exclude it or use CASE; \
         a sum or average of age needs at least 3 ages in each group"
    )]
    SingleDayAndAge,
    #[error("by the disclosure limit, a statement on a cohort {0}")]
    Cohort(CohortError),
}

/// Checks the dimension count of a valid `scan`, and that no alternative of its filter, together
/// with a group, determines both the day of a date attribute and the year of age. A cohort has
/// further limits.
pub fn check_scan(
    limit: DisclosureLimit,
    scan: &RowScan,
    schema: &[Attribute],
) -> Result<(), DisclosureError> {
    let (dimension_count, max_dimensions) = (scan.count_groupings(), limit.max_dimensions);
    if dimension_count > max_dimensions {
        return Err(DisclosureError::TooManyDimensions { dimension_count, max_dimensions });
    }
    if narrows_to(scan, schema, SINGLE_DAY | SINGLE_AGE) {
        return Err(DisclosureError::SingleDayAndAge);
    }
    check_cohort(scan, schema).map_err(DisclosureError::Cohort)
}

/// Returns the scan that has the cells of the view `definition`.
pub fn to_row_scan(definition: &ViewDefinition) -> RowScan {
    let groups = definition.dimensions.iter().map(|dimension| RowGrouping {
        attribute: dimension.attribute,
        partition: Partition::Level(dimension.level),
    });
    let (filter, measures) = (definition.filter.clone(), definition.measures.clone());
    RowScan { filter, groups: groups.collect(), measures, patients: None }
}

#[cfg(test)]
mod tests {
    use super::*;
    use vfq_core::base_schema::{AGE, SERVICE_DATE, SEX, build_base_schema};
    use vfq_core::ids::AttributeId;
    use vfq_core::level::Level;
    use vfq_core::predicate::Predicate;
    use vfq_core::row_scan::Classes;
    use vfq_core::value::Value;
    use vfq_core::value_set::ValueSet;
    use vfq_core::view::Dimension;

    fn check_levels(
        dimensions: &[(AttributeId, Level)],
        filter: Predicate<AttributeId>,
    ) -> Result<(), DisclosureError> {
        let dimensions = dimensions.iter().map(|&(id, level)| Dimension::new(id, level)).collect();
        let definition = ViewDefinition { dimensions, measures: Vec::new(), filter };
        check_scan(DisclosureLimit::default(), &to_row_scan(&definition), &build_base_schema())
    }

    #[test]
    fn rejects_weeks_and_classes_that_isolate_a_day_or_an_age() {
        let check_scan = |date: Partition, age: Partition, filter| {
            let groups = [(SERVICE_DATE, date), (AGE, age)]
                .map(|(attribute, partition)| RowGrouping { attribute, partition });
            let scan =
                RowScan { filter, groups: groups.into(), measures: Vec::new(), patients: None };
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
        assert!(check_scan(Partition::SundayWeek, exact(), select(SERVICE_DATE, 3, 5)));
        assert!(!check_scan(Partition::SundayWeek, exact(), select(SERVICE_DATE, 2, 6)));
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

        assert_eq!(check_levels(&[by_day, by_age], Predicate::TRUE), rejection);
        assert_eq!(check_levels(&[by_day], age()), rejection);
        assert_eq!(check_levels(&[by_age], day()), rejection);
        assert_eq!(
            check_levels(&[], Predicate::or([Predicate::and([day(), age()]), female])),
            rejection
        );
        assert_eq!(check_levels(&[], Predicate::or([day(), age()])), Ok(()));
        // The band that starts at 110 is a single age.
        assert_eq!(check_levels(&[by_day, (AGE, Level::Bucket(10))], age().complement()), Ok(()));
        assert_eq!(check_levels(&[by_age], two_days), Ok(()));
    }

    #[test]
    fn rejects_a_filter_whose_values_the_grouping_separates() {
        let by_day_and_decade = [(SERVICE_DATE, Level::Exact), (AGE, Level::Bucket(10))];
        let select_ages = |start: i64, end: i64| {
            Predicate::In(AGE, ValueSet::range(start.into(), Some(end.into())))
        };
        assert_eq!(
            check_levels(&by_day_and_decade, select_ages(39, 41)),
            Err(DisclosureError::SingleDayAndAge)
        );
        assert_eq!(check_levels(&by_day_and_decade, select_ages(38, 42)), Ok(()));
    }

    #[test]
    fn rejects_sixth_dimension() {
        let dimensions: Vec<_> = (1..=6).map(|id| (AttributeId(id), Level::Exact)).collect();
        assert_eq!(check_levels(&dimensions[..5], Predicate::TRUE), Ok(()));
        assert_eq!(
            check_levels(&dimensions, Predicate::TRUE),
            Err(DisclosureError::TooManyDimensions { dimension_count: 6, max_dimensions: 5 })
        );
    }
}
