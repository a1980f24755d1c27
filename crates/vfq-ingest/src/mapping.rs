//! Assigns the columns of a file to attributes, by name.

use std::collections::HashMap;

use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType};

use crate::error::{ColumnError, IngestError};
use crate::fingerprint::{ColumnUse, FieldHasher};
use crate::identifiers::is_identifier_name;
use crate::{ColumnMapping, IngestOptions};

/// An attribute and the name of the column that supplies it.
#[derive(Clone)]
pub(crate) struct MappedColumn {
    pub attribute_id: AttributeId,
    pub attribute: Attribute,
    pub name: String,
}

/// The columns to look for.
#[derive(Clone)]
pub(crate) struct Mapping {
    pub columns: Vec<MappedColumn>,
    /// Whether the user listed the columns, so that each must exist.
    is_explicit: bool,
    /// The identifier columns that the user listed.
    pub id_columns: Vec<String>,
}

impl Mapping {
    /// Resolves `mappings`. If there is none, each attribute is read from the column of its name.
    pub fn new(
        attributes: &[(AttributeId, Attribute)],
        IngestOptions { mappings, id_columns, .. }: &IngestOptions,
    ) -> Result<Self, IngestError> {
        let id_columns = id_columns.clone();
        let map_column =
            |(attribute_id, attribute): &(AttributeId, Attribute), name: &str| MappedColumn {
                attribute_id: *attribute_id,
                attribute: attribute.clone(),
                name: name.into(),
            };
        if mappings.is_empty() {
            let columns = attributes.iter().map(|entry| map_column(entry, &entry.1.name));
            return Ok(Self { columns: columns.collect(), is_explicit: false, id_columns });
        }
        let mut columns: Vec<MappedColumn> = Vec::new();
        for ColumnMapping { attribute, column } in mappings {
            let entry = (attributes.iter())
                .find(|(_, known)| known.name.eq_ignore_ascii_case(attribute))
                .ok_or_else(|| IngestError::UnknownAttribute {
                    attribute: attribute.clone(),
                    known: attributes.iter().map(|(_, known)| known.name.clone()).collect(),
                })?;
            if columns.iter().any(|column| column.attribute_id == entry.0) {
                return Err(IngestError::DuplicateMapping { attribute: attribute.clone() });
            }
            columns.push(map_column(entry, column));
        }
        Ok(Self { columns, is_explicit: true, id_columns })
    }

    /// Returns the columns that a file with `names` supplies, each with its index in `names`.
    pub fn select_columns(
        &self,
        names: &[String],
    ) -> Result<Vec<(usize, MappedColumn)>, ColumnError> {
        let mut selected = Vec::new();
        for column in &self.columns {
            if let Some(index) = column.find_index(names)? {
                selected
                    .push((index, MappedColumn { name: names[index].clone(), ..column.clone() }));
            }
        }
        self.check_presence(names)?;
        Ok(selected)
    }

    /// Checks that `names` has every listed column, or else any that is named like an attribute.
    pub fn check_presence(&self, names: &[String]) -> Result<(), ColumnError> {
        let missing = self.list_missing_columns(names);
        match missing.first() {
            Some(column) if self.is_explicit => {
                Err(ColumnError::Missing { column: column.name.clone(), names: names.into() })
            }
            _ if missing.len() == self.columns.len() => {
                let known = missing.iter().map(|column| column.name.clone()).collect();
                Err(ColumnError::NoMatch { names: names.into(), known })
            }
            _ => match self.id_columns.iter().find(|name| find_matches(names, name).is_empty()) {
                Some(name) => {
                    Err(ColumnError::Missing { column: name.clone(), names: names.into() })
                }
                None => Ok(()),
            },
        }
    }

    /// Returns the columns that match none of `names`.
    pub fn list_missing_columns(&self, names: &[String]) -> Vec<&MappedColumn> {
        self.columns.iter().filter(|column| find_matches(names, &column.name).is_empty()).collect()
    }

    /// Returns the non-empty `names` that supply no attribute.
    pub fn list_unmapped_names<'a>(&self, names: &'a [String]) -> Vec<&'a str> {
        let mapped_indexes: Vec<usize> =
            self.columns.iter().flat_map(|column| find_matches(names, &column.name)).collect();
        let indexes = (0..names.len()).filter(|index| !mapped_indexes.contains(index));
        indexes.map(|index| names[index].as_str()).filter(|name| !name.is_empty()).collect()
    }

    /// Returns the `names` that the user listed as identifiers, or else the unmapped ones that are
    /// named like identifiers.
    pub fn list_identifier_names<'a>(&self, names: &'a [String]) -> Vec<&'a str> {
        if self.id_columns.is_empty() {
            let names = self.list_unmapped_names(names).into_iter();
            return names.filter(|name| is_identifier_name(name)).collect();
        }
        let is_listed = |name: &&str| self.id_columns.iter().any(|id| is_similar_name(id, name));
        names.iter().map(String::as_str).filter(is_listed).collect()
    }

    /// Returns the index and the hasher of each column that fingerprints cover. Unnamed columns hold
    /// row numbers, so they are omitted.
    pub fn create_hashers(&self, names: &[String]) -> Vec<(usize, FieldHasher)> {
        let (identifier_names, unmapped_names) =
            (self.list_identifier_names(names), self.list_unmapped_names(names));
        if identifier_names.is_empty() && unmapped_names.is_empty() {
            return Vec::new();
        }
        let date_names = (self.columns.iter())
            .filter(|column| column.attribute.value_type == ValueType::Date)
            .flat_map(|column| find_matches(names, &column.name))
            .map(|index| (names[index].as_str(), ColumnUse::Date));
        let mut uses = HashMap::<_, _>::from_iter(date_names);
        uses.extend(unmapped_names.into_iter().map(|name| (name, ColumnUse::Unmapped)));
        uses.extend(identifier_names.into_iter().map(|name| (name, ColumnUse::Identifier)));
        let create_hasher = |name: &str| Some(FieldHasher::new(name, *uses.get(name)?));
        (names.iter().enumerate())
            .filter_map(|(index, name)| Some((index, create_hasher(name)?)))
            .collect()
    }
}

impl MappedColumn {
    /// Returns the index of this column in `names`.
    pub fn find_index(&self, names: &[String]) -> Result<Option<usize>, ColumnError> {
        match find_matches(names, &self.name)[..] {
            [] => Ok(None),
            [index] => Ok(Some(index)),
            _ => Err(ColumnError::Duplicate { column: self.name.clone() }),
        }
    }
}

/// Whether two names differ at most in case and word separators, as `Service Date`, `service-date`
/// and `ServiceDate` do.
pub(crate) fn is_similar_name(left: &str, right: &str) -> bool {
    normalize_name(left).eq(normalize_name(right))
}

/// Returns the indexes of the `names` that equal `name`, or else of those that are similar to it.
fn find_matches(names: &[String], name: &str) -> Vec<usize> {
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
