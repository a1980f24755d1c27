//! Assigns the columns of a file to attributes, by name.

use std::collections::BTreeSet;

use heck::ToSnakeCase;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType};

use crate::date::has_time_of_day;
use crate::error::{ColumnError, IngestError};
use crate::fingerprint::{
    ColumnUse, FieldHasher, KeyAttributes, KeyColumn, MAX_SHIFTED_DATE_COUNT, hash_names,
};
use crate::notation::Notation;
use crate::time_spelling::SpellingCollector;
use crate::time_zone::SiteZone;
use crate::{IngestOptions, Setting};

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
    /// Otherwise, the attributes whose columns must exist.
    required_attributes: BTreeSet<String>,
    /// The columns of the declared key.
    pub id_columns: Vec<String>,
    date_format: Option<String>,
    date_notation: Option<Notation>,
    zone: Option<SiteZone>,
    /// Covers the columns of the key or, without one, all hashed columns.
    pub time_spellings: SpellingCollector,
}

impl Mapping {
    /// Resolves `mappings`. If there is none, each attribute is read from the column of its name.
    pub fn new(
        attributes: &[(AttributeId, Attribute)],
        options: &IngestOptions,
    ) -> Result<Self, IngestError> {
        let find_attribute = |name: &String| {
            let entry = attributes.iter().find(|(_, known)| known.name.eq_ignore_ascii_case(name));
            entry.ok_or_else(|| IngestError::UnknownAttribute {
                attribute: name.clone(),
                known: attributes.iter().map(|(_, known)| known.name.clone()).collect(),
            })
        };
        options.list_attribute_names().try_for_each(|name| find_attribute(name).map(drop))?;
        let map_column =
            |(attribute_id, attribute): &(AttributeId, Attribute), name: &str| MappedColumn {
                attribute_id: *attribute_id,
                attribute: attribute.clone(),
                name: name.into(),
            };
        let mut columns: Vec<MappedColumn> = Vec::new();
        for Setting { attribute, value: column } in &options.mappings {
            let entry = find_attribute(attribute)?;
            if columns.iter().any(|column| column.attribute_id == entry.0) {
                return Err(IngestError::DuplicateMapping { attribute: attribute.clone() });
            }
            columns.push(map_column(entry, column));
        }
        let is_explicit = !columns.is_empty();
        if !is_explicit {
            columns.extend(attributes.iter().map(|entry| map_column(entry, &entry.1.name)));
        }
        for name in &options.required_attributes {
            let entry = find_attribute(name)?;
            if columns.iter().all(|column| column.attribute_id != entry.0) {
                columns.push(map_column(entry, &entry.1.name));
            }
        }
        Ok(Self {
            columns,
            is_explicit,
            required_attributes: options.required_attributes.clone(),
            id_columns: options.id_columns.clone(),
            date_format: options.date_format.clone(),
            date_notation: options.date_order.map(Notation::from),
            zone: options.find_time_zone()?,
            time_spellings: SpellingCollector::default(),
        })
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
        self.check_key_columns(names)?;
        self.check_presence(names)?;
        Ok(selected)
    }

    /// Checks that `names` has every listed column, or else any that is named like an attribute.
    pub fn check_presence(&self, names: &[String]) -> Result<(), ColumnError> {
        let missing = self.list_missing_columns(names);
        let required =
            missing.iter().find(|column| self.required_attributes.contains(&column.name));
        match missing.first() {
            _ if let Some(column) = required => Err(ColumnError::MissingRequired {
                attribute: column.name.clone(),
                names: names.into(),
            }),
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
                None => self.check_unmapped_names(names),
            },
        }
    }

    /// Without a mapping, rejects an unmapped column whose name is related to exactly one
    /// attribute, if that has no column. Stored rows cannot gain its values later.
    fn check_unmapped_names(&self, names: &[String]) -> Result<(), ColumnError> {
        if !self.is_detected() {
            return Ok(());
        }
        let unmapped_names = self.list_unmapped_names(names);
        for &name in unmapped_names.iter().filter(|name| !self.is_key_column(name)) {
            // Without its number, a name can be related to several attributes instead of one.
            for is_related in [contains_words, is_related_name] {
                let related = self.columns.iter().filter(|column| is_related(name, &column.name));
                if let [column] = Vec::from_iter(related)[..]
                    && find_matches(names, &column.name).is_empty()
                {
                    return Err(self.report_possible_attribute(name, column, names));
                }
            }
        }
        Ok(())
    }

    /// Whether neither `--map` nor a saved mapping says which columns to store.
    pub fn is_detected(&self) -> bool {
        !self.is_explicit && self.required_attributes.is_empty()
    }

    /// Reports that `name`, an unmapped one of `names`, may be the missing `column`.
    pub fn report_possible_attribute(
        &self,
        name: &str,
        column: &MappedColumn,
        names: &[String],
    ) -> ColumnError {
        let unmapped_names = self.list_unmapped_names(names);
        let is_mapped =
            |name: &&String| !name.is_empty() && !unmapped_names.contains(&name.as_str());
        ColumnError::PossibleAttribute {
            column: name.into(),
            attribute: column.name.clone(),
            mapped_names: names.iter().filter(is_mapped).cloned().collect(),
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

    /// Checks that no column of the key matches two different `names`.
    pub fn check_key_columns(&self, names: &[String]) -> Result<(), ColumnError> {
        let is_ambiguous = |column: &&String| {
            find_matches(names, column)
                .array_windows()
                .any(|&[left, right]| names[left] != names[right])
        };
        let column = self.id_columns.iter().find(is_ambiguous).cloned();
        column.map_or(Ok(()), |column| Err(ColumnError::Duplicate { column }))
    }

    /// Returns the attributes that the key's columns supply, in a file that has at least `names`.
    pub fn list_key_attributes(&self, names: &[String]) -> KeyAttributes {
        let columns = self.columns.iter().filter(|column| {
            self.id_columns.iter().any(|id_column| {
                is_similar_name(id_column, &column.name)
                    && find_matches(names, id_column) == find_matches(names, &column.name)
            })
        });
        let dates = columns.clone().filter(|column| column.attribute.value_type == ValueType::Date);
        KeyAttributes {
            mapped: columns.map(|column| column.attribute_id).collect(),
            dates: dates.map(|column| column.attribute_id).take(MAX_SHIFTED_DATE_COUNT).collect(),
        }
    }

    /// Whether the column called `name` can belong to the declared key.
    pub fn is_key_column(&self, name: &str) -> bool {
        self.id_columns.iter().any(|id_column| is_similar_name(id_column, name))
    }

    /// Whether the column called `name` is the whole key, and so an identifier.
    pub fn is_only_key_column(&self, name: &str) -> bool {
        self.id_columns.len() == 1 && self.is_key_column(name)
    }

    /// Returns the index and the hasher of each column that fingerprints or keys cover. Unnamed
    /// columns hold row numbers, so they are omitted.
    pub fn create_hashers(&self, names: &[String]) -> Vec<(usize, FieldHasher)> {
        let unmapped_names = self.list_unmapped_names(names);
        let date_indexes = (self.columns.iter())
            .filter(|column| column.attribute.value_type == ValueType::Date)
            .flat_map(|column| find_matches(names, &column.name));
        let date_indexes = Vec::from_iter(date_indexes);
        let key_indexes =
            Vec::from_iter(self.id_columns.iter().flat_map(|name| find_matches(names, name)));
        let key_attributes = self.list_key_attributes(names);
        let find_attribute = |index| {
            let columns = (self.columns.iter())
                .filter(|column| find_matches(names, &column.name).contains(&index));
            columns.map(|column| column.attribute_id).min()
        };
        let create_hasher = |(index, name): (usize, &String)| {
            let is_key =
                self.id_columns.iter().any(|id| normalize_name(id).eq(normalize_name(name)));
            let column_use = match unmapped_names.contains(&name.as_str()) {
                true => ColumnUse::Unmapped,
                false if date_indexes.contains(&index) => ColumnUse::Date,
                false => is_key.then_some(ColumnUse::Mapped)?,
            };
            let mut hasher = FieldHasher::new(name, column_use, is_key);
            hasher.has_time_format = self.date_format.as_deref().is_some_and(has_time_of_day);
            hasher.zone = self.zone.clone();
            hasher.key_column = key_indexes.contains(&index).then(|| KeyColumn {
                column_use,
                date_format: self.date_format.clone(),
                date_notation: self.date_notation,
                late_index: find_attribute(index).and_then(|id| key_attributes.find_late_index(id)),
                date_index: key_attributes
                    .dates
                    .iter()
                    .position(|&id| Some(id) == find_attribute(index)),
            });
            hasher.spelling_recorder = (self.id_columns.is_empty() || hasher.key_column.is_some())
                .then(|| self.time_spellings.create_recorder(hash_names([name])));
            Some((index, hasher))
        };
        names.iter().enumerate().filter_map(create_hasher).collect()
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
/// and `ServiceDate` do. A leading underscore marks metadata, as in `_id`, so it is significant.
pub(crate) fn is_similar_name(left: &str, right: &str) -> bool {
    left.starts_with('_') == right.starts_with('_')
        && normalize_name(left).eq(normalize_name(right))
}

/// Like [`contains_words`], but a number at the end of `column`, as in `DiagnosisCode1`, is ignored
/// unless `attribute` has a number too.
fn is_related_name(column: &str, attribute: &str) -> bool {
    let column = match attribute.contains(char::is_numeric) {
        true => column,
        false => column.trim_end_matches(char::is_numeric),
    };
    contains_words(column, attribute)
}

/// Whether one name is the other with further words before or after it, as `patient_age` is.
fn contains_words(column: &str, attribute: &str) -> bool {
    let [left, right] = [column, attribute].map(|name| format!("_{}_", name.to_snake_case()));
    left.contains(&right) || right.contains(&left)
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

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn names_with_different_numbers_are_not_related() {
        assert!(!is_related_name("flag_1", "flag_0"));
        assert!(!is_related_name("x2", "x1"));
        assert!(is_related_name("flag_1", "flag"));
    }
}
