//! The `GROUP BY` tables that owners committed to before format version 4. Old states hold them.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use crate::hash::{Hash, hash_value};
use crate::ids::{AttributeId, ViewId};
use crate::level::Level;
use crate::predicate::{MAX_PREDICATE_DEPTH, Predicate};
use crate::root::VIEW_SLOT_COUNT;
use crate::schema::{Attribute, Domain, ValueType};

/// The most dimensions that the format allows. Disclosure limits are lower.
pub const MAX_DIMENSIONS: usize = 8;
/// The most measures of one view.
pub const MAX_MEASURES: usize = 4;

/// One grouping column of a view.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct Dimension {
    /// The attribute. A view groups by each attribute at most once.
    pub attribute: AttributeId,
    /// The granularity of the keys.
    pub level: Level,
}

/// What a view aggregates.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct ViewDefinition {
    /// The grouping columns, in the order in which builders should split on them.
    pub dimensions: Vec<Dimension>,
    /// The integer and decimal attributes that are summed, ascending. Rows are always counted.
    pub measures: Vec<AttributeId>,
    /// The condition on raw values that selects the view's rows.
    pub filter: Predicate<AttributeId>,
}

/// A valid definition with everything that builders and verifiers need from the registry.
#[derive(Debug, Clone, PartialEq, Eq)]
#[non_exhaustive]
pub struct View {
    /// The registry's identifier.
    pub id: ViewId,
    /// The index into [`LegacyViews::slots`](crate::root::LegacyViews::slots).
    pub slot: u8,
    /// The definition.
    pub definition: ViewDefinition,
    /// The type of each dimension's attribute.
    pub dimension_types: Vec<ValueType>,
    /// The non-NULL keys of each dimension.
    pub domains: Vec<Domain>,
    /// The least and the greatest stored value of each measure.
    pub measure_ranges: Vec<(i64, i64)>,
    /// The hash of `id`, `definition`, `domains` and `measure_ranges`.
    pub digest: Hash,
}

/// The reason that a view definition is invalid.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum ViewError {
    /// The schema has no attribute with this identifier.
    #[error("attribute id {0} is not in the schema")]
    UnknownAttribute(AttributeId),
    /// The level does not apply to the named attribute.
    #[error("level {1:?} does not apply to attribute {0}")]
    InvalidLevel(String, Level),
    /// There are too many dimensions, or two on one attribute.
    #[error("a view has at most {MAX_DIMENSIONS} dimensions, each on a different attribute")]
    InvalidDimensions,
    /// There are too many measures, or they are unsorted or not numeric.
    #[error("a view has at most {MAX_MEASURES} measures: numeric attributes in ascending order")]
    InvalidMeasures,
    /// The filter is nested this deeply.
    #[error("filter depth {0} exceeds {MAX_PREDICATE_DEPTH}")]
    FilterTooDeep(usize),
    /// The slot does not exist.
    #[error("slot {0} is not below {VIEW_SLOT_COUNT}")]
    InvalidSlot(u8),
}

impl Dimension {
    /// Creates a dimension.
    pub const fn new(attribute: AttributeId, level: Level) -> Self {
        Self { attribute, level }
    }
}

impl ViewDefinition {
    /// Returns every attribute that the view reads.
    pub fn attributes(&self) -> BTreeSet<AttributeId> {
        let mut attributes = self.filter.columns();
        attributes.extend(self.dimensions.iter().map(|dimension| dimension.attribute));
        attributes.extend(&self.measures);
        attributes
    }

    /// Returns the index of the dimension on `attribute`.
    pub fn find_dimension(&self, attribute: AttributeId) -> Option<usize> {
        self.dimensions.iter().position(|dimension| dimension.attribute == attribute)
    }
}

impl View {
    /// Validates `definition` and resolves it against `schema`.
    pub fn new(
        id: ViewId,
        slot: u8,
        definition: ViewDefinition,
        schema: &[Attribute],
    ) -> Result<Self, ViewError> {
        let ViewDefinition { dimensions, measures, filter } = &definition;
        if usize::from(slot) >= VIEW_SLOT_COUNT {
            return Err(ViewError::InvalidSlot(slot));
        }
        if filter.depth() > MAX_PREDICATE_DEPTH {
            return Err(ViewError::FilterTooDeep(filter.depth()));
        }
        if let Some(&id) = definition.attributes().last().filter(|id| id.index() >= schema.len()) {
            return Err(ViewError::UnknownAttribute(id));
        }
        if measures.len() > MAX_MEASURES || !measures.is_sorted_by(|left, right| left < right) {
            return Err(ViewError::InvalidMeasures);
        }

        let (mut dimension_types, mut domains) = (Vec::new(), Vec::new());
        for (index, dimension) in dimensions.iter().enumerate() {
            let Attribute { name, value_type, .. } = &schema[dimension.attribute.index()];
            if index >= MAX_DIMENSIONS
                || definition.find_dimension(dimension.attribute) != Some(index)
            {
                return Err(ViewError::InvalidDimensions);
            }
            if !dimension.level.is_valid_for(value_type) {
                return Err(ViewError::InvalidLevel(name.clone(), dimension.level));
            }
            dimension_types.push(value_type.clone());
            domains.push(dimension.level.apply_domain(value_type.domain()));
        }
        let measure_ranges = measures
            .iter()
            .map(|measure| match schema[measure.index()].value_type {
                ValueType::Integer { min, max } | ValueType::Decimal { min, max, .. } => {
                    Ok((min, max))
                }
                _ => Err(ViewError::InvalidMeasures),
            })
            .collect::<Result<Vec<_>, _>>()?;

        let digest = hash_value("vfq/view/v1", &(id, &definition, &domains, &measure_ranges));
        Ok(Self { id, slot, definition, dimension_types, domains, measure_ranges, digest })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::base_schema::{AGE, SEX, build_base_schema};

    fn resolve_view(dimensions: &[Dimension], measures: &[AttributeId]) -> Result<View, ViewError> {
        let definition = ViewDefinition {
            dimensions: dimensions.to_vec(),
            measures: measures.to_vec(),
            filter: Predicate::TRUE,
        };
        View::new(ViewId(0), 0, definition, &build_base_schema())
    }

    #[test]
    fn resolves_domains_and_ranges() {
        let view = resolve_view(&[Dimension::new(AGE, Level::Bucket(10))], &[AGE]).unwrap();
        assert_eq!(view.domains, [Domain::Integers { min: 0, max: 11 }]);
        assert_eq!(view.measure_ranges, [(0, 110)]);
    }

    #[test]
    fn rejects_invalid_definitions() {
        let (sex, unknown) = (Dimension::new(SEX, Level::Exact), AttributeId(99));
        assert_eq!(resolve_view(&[sex, sex], &[]), Err(ViewError::InvalidDimensions));
        assert_eq!(resolve_view(&[], &[SEX]), Err(ViewError::InvalidMeasures));
        assert_eq!(resolve_view(&[], &[unknown]), Err(ViewError::UnknownAttribute(unknown)));
        assert_eq!(
            resolve_view(&[Dimension::new(AGE, Level::Bucket(0))], &[]),
            Err(ViewError::InvalidLevel("age".into(), Level::Bucket(0)))
        );
    }
}
