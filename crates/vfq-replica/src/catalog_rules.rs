//! The admission rules for attributes and the format version.
//!
//! A function that returns a [`Rejection`] leaves the catalog unchanged.

use std::collections::BTreeSet;

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::format_version::FormatVersion;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType, find_attribute};
use vfq_core::state::Catalog;

use crate::Rejection;
use crate::error::{check_limit, check_sequence};
use crate::legacy::view_rules::{
    push_attribute_with_views, remove_obsolete_views, remove_reading_views,
};

/// The most attributes of a network, retired ones included.
pub const MAX_ATTRIBUTES: u64 = 200_000;
const V1_MAX_ATTRIBUTES: u64 = 4_096;

/// Raises the format version to `version`, and removes the views that it does not have.
pub(crate) fn upgrade_format(
    catalog: &mut Catalog,
    version: FormatVersion,
) -> Result<(), Rejection> {
    let min_version = catalog.format_version() as u64 + 1;
    check_sequence("format version", min_version.min(version as u64), min_version)?;
    catalog.counters_mut().format_version = version;
    remove_obsolete_views(catalog);
    Ok(())
}

/// Returns the identifier of `attribute`, which is added if it is new.
pub(crate) fn adopt_attribute(
    catalog: &mut Catalog,
    attribute: &Attribute,
) -> Result<AttributeId, Rejection> {
    attribute.validate().map_err(|error| Rejection::Malformed(error.to_string()))?;
    if let Some(id) = find_attribute(catalog.attributes(), &attribute.name) {
        let existing = &catalog.attributes()[id.index()];
        if existing != attribute {
            let (existing, announced) = (existing.clone().into(), attribute.clone().into());
            return Err(Rejection::AttributeConflict { existing, announced });
        }
        return Ok(id);
    }
    if attribute.value_type == ValueType::PatientKey && catalog.format_version() < FormatVersion::V4
    {
        return Err(Rejection::Malformed("a patient key needs format version 4".into()));
    }
    let is_v1 = catalog.format_version() == FormatVersion::V1;
    let max_count = if is_v1 { V1_MAX_ATTRIBUTES } else { MAX_ATTRIBUTES };
    check_limit("attribute_count", catalog.attributes().len() as u64 + 1, max_count)?;
    push_attribute_with_views(catalog, attribute)
}

pub(crate) fn retire_attributes(
    catalog: &mut Catalog,
    ids: &[AttributeId],
) -> Result<(), Rejection> {
    let ids = BTreeSet::from_iter(ids.iter().copied());
    for id in &ids {
        match catalog.attributes().get(id.index()).filter(|attribute| !attribute.is_retired()) {
            None => {
                return Err(Rejection::Malformed(format!(
                    "attribute id {id} is unknown or retired"
                )));
            }
            Some(attribute) if id.index() < BASE_ATTRIBUTE_COUNT => {
                return Err(Rejection::BaseAttribute(attribute.name.clone()));
            }
            // A second patient key would share the slot of the first in every row commitment.
            Some(attribute) if attribute.value_type == ValueType::PatientKey => {
                return Err(Rejection::Malformed("the patient key cannot be retired".into()));
            }
            Some(_) => {}
        }
    }
    remove_reading_views(catalog, &ids);
    ids.into_iter().for_each(|id| catalog.retire_attribute(id));
    Ok(())
}
