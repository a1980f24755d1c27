//! A file's columns: how their names are compared, and the attribute of a mapped one.

use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;

use crate::error::ColumnError;

/// An attribute and the name of the column that supplies it.
#[derive(Clone)]
pub(crate) struct MappedColumn {
    pub attribute_id: AttributeId,
    pub attribute: Attribute,
    pub name: String,
}

impl MappedColumn {
    /// Returns the index of this column in `names`.
    pub fn find_index(&self, names: &[String]) -> Result<Option<usize>, ColumnError> {
        find_index(names, &self.name)
    }
}

pub(crate) fn find_index(names: &[String], name: &str) -> Result<Option<usize>, ColumnError> {
    match find_matches(names, name)[..] {
        [] => Ok(None),
        [index] => Ok(Some(index)),
        _ => Err(ColumnError::Duplicate { column: name.into() }),
    }
}

/// Whether two names differ at most in case and word separators, as `Service Date`, `service-date`
/// and `ServiceDate` do. A leading underscore marks metadata, as in `_id` and FHIR's
/// `period._start`, so it is significant.
pub(crate) fn is_similar_name(left: &str, right: &str) -> bool {
    let is_metadata = |key: &str| key.starts_with('_');
    normalize_name(left).eq(normalize_name(right))
        && left.split('.').map(is_metadata).eq(right.split('.').map(is_metadata))
}

/// Returns the indexes of the `names` that equal `name`, or else of those that are similar to it.
pub(crate) fn find_matches(names: &[String], name: &str) -> Vec<usize> {
    let mut indexes: Vec<usize> =
        (0..names.len()).filter(|&index| is_similar_name(&names[index], name)).collect();
    if indexes.iter().any(|&index| names[index] == name) {
        indexes.retain(|&index| names[index] == name);
    }
    indexes
}

pub(crate) fn normalize_name(name: &str) -> impl Iterator<Item = char> {
    name.chars()
        .filter(|&character| !character.is_whitespace() && !matches!(character, '_' | '-'))
        .flat_map(char::to_lowercase)
}
