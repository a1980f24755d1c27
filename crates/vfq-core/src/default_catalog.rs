//! The standing views that a network starts with, and those that each new attribute gets.

use crate::base_schema::build_base_schema;
use crate::ids::AttributeId;
use crate::level::Level;
use crate::predicate::Predicate;
use crate::schema::Attribute;
use crate::state::{ATTRIBUTE_VIEW_SLOT, StandingView};
use crate::view::{Dimension, ViewDefinition};

/// Returns the standing views of a new network.
pub fn build_default_views() -> Vec<StandingView> {
    let attributes = (0..).map(AttributeId).zip(build_base_schema());
    attributes.flat_map(|(id, attribute)| build_attribute_views(id, &attribute)).collect()
}

/// Returns the standing views that the announcement of `attribute` creates.
pub fn build_attribute_views(id: AttributeId, _attribute: &Attribute) -> Vec<StandingView> {
    let dimensions = vec![Dimension::new(id, Level::Exact)];
    let definition = ViewDefinition { dimensions, measures: Vec::new(), filter: Predicate::TRUE };
    vec![StandingView { definition, slot: ATTRIBUTE_VIEW_SLOT, estimated_cell_count: 1_000 }]
}
