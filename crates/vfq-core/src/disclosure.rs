//! The limit on how finely a view may describe an owner's rows.
//!
//! The planner, the registry and each owner apply the same check.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::base_schema::AGE;
use crate::ids::AttributeId;
use crate::level::Level;
use crate::predicate::Predicate;
use crate::schema::{Attribute, Domain, ValueType};
use crate::value_set::ValueSet;
use crate::view::ViewDefinition;

/// Which views may be built.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct DisclosureLimit {
    /// The most dimensions of a view.
    pub max_dimensions: usize,
}

/// A view exceeds a [`DisclosureLimit`].
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[allow(missing_docs, reason = "the messages describe the variants and their fields")]
pub enum DisclosureError {
    #[error("dimension_count {dimension_count} exceeds the disclosure limit of {max_dimensions}")]
    TooManyDimensions { dimension_count: usize, max_dimensions: usize },
    #[error("the disclosure limit forbids narrowing to both a single day and a single year of age")]
    SingleDayAndAge,
}

impl Default for DisclosureLimit {
    fn default() -> Self {
        Self { max_dimensions: 5 }
    }
}

impl DisclosureLimit {
    /// Checks the dimension count, and that no alternative of the filter, together with the
    /// dimensions, determines both the day of a date attribute and the year of age.
    pub fn check(
        &self,
        definition: &ViewDefinition,
        schema: &[Attribute],
    ) -> Result<(), DisclosureError> {
        let (dimension_count, max_dimensions) = (definition.dimensions.len(), self.max_dimensions);
        if dimension_count > max_dimensions {
            return Err(DisclosureError::TooManyDimensions { dimension_count, max_dimensions });
        }
        if list_narrowings(definition, schema).contains(&(SINGLE_DAY | SINGLE_AGE)) {
            return Err(DisclosureError::SingleDayAndAge);
        }
        Ok(())
    }
}

/// The flag of a narrowing to one day of a date attribute.
pub const SINGLE_DAY: u8 = 1;
/// The flag of a narrowing to one year of age.
pub const SINGLE_AGE: u8 = 2;

/// Returns, as combinations of [`SINGLE_DAY`] and [`SINGLE_AGE`], what each alternative of the
/// filter determines together with the dimensions.
pub fn list_narrowings(definition: &ViewDefinition, schema: &[Attribute]) -> BTreeSet<u8> {
    let grouped_flags = (definition.dimensions.iter())
        .filter(|dimension| dimension.level == Level::Exact)
        .fold(0, |flags, dimension| flags | get_flag(dimension.attribute, schema));
    let alternatives = list_alternative_flags(&definition.filter, definition, schema);
    alternatives.into_iter().map(|flags| flags | grouped_flags).collect()
}

fn get_flag(attribute: AttributeId, schema: &[Attribute]) -> u8 {
    match schema.get(attribute.index()) {
        Some(Attribute { value_type: ValueType::Date, .. }) => SINGLE_DAY,
        Some(_) if attribute == AGE => SINGLE_AGE,
        _ => 0,
    }
}

/// Returns the distinct flags of the terms in the disjunctive normal form of `filter`.
fn list_alternative_flags(
    filter: &Predicate<AttributeId>,
    view: &ViewDefinition,
    schema: &[Attribute],
) -> BTreeSet<u8> {
    match filter {
        Predicate::In(attribute, set) => {
            let flag = get_flag(*attribute, schema);
            let level = view.find_dimension(*attribute).map(|index| view.dimensions[index].level);
            let is_narrow = flag != 0
                && has_one_value_per_cell(
                    set,
                    &schema[attribute.index()].value_type.domain(),
                    level,
                );
            [if is_narrow { flag } else { 0 }].into()
        }
        Predicate::Or(operands) => operands
            .iter()
            .flat_map(|operand| list_alternative_flags(operand, view, schema))
            .collect(),
        Predicate::And(operands) => operands.iter().fold([0].into(), |terms, operand| {
            let operand_terms = list_alternative_flags(operand, view, schema);
            terms
                .iter()
                .flat_map(|left| operand_terms.iter().map(move |right| left | right))
                .collect()
        }),
    }
}

/// Returns whether `set` has members, and a grouping at `level` separates all of them.
fn has_one_value_per_cell(set: &ValueSet, domain: &Domain, level: Option<Level>) -> bool {
    let &Domain::Integers { min, max } = domain else { return false };
    let members = set.intersection(&ValueSet::range(min.into(), Some((max + 1).into())));
    let ranges =
        members.ranges().filter_map(|(start, end)| Some(start.as_integer()?..end?.as_integer()?));
    let keys = ranges.flatten().map(|value| level.map(|level| level.apply_integer(value)));
    !members.is_empty() && keys.is_sorted_by(|left, right| left < right)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base_schema::{SERVICE_DATE, SEX, build_base_schema};
    use crate::view::Dimension;

    fn check_view(
        dimensions: &[(AttributeId, Level)],
        filter: Predicate<AttributeId>,
    ) -> Result<(), DisclosureError> {
        let dimensions = dimensions.iter().map(|&(id, level)| Dimension::new(id, level)).collect();
        let definition = ViewDefinition { dimensions, measures: Vec::new(), filter };
        DisclosureLimit::default().check(&definition, &build_base_schema())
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
