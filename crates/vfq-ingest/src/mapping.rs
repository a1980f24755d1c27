//! Assigns the columns of a file to attributes, by name.

use std::collections::BTreeSet;

use heck::ToSnakeCase;
use vfq_core::ids::AttributeId;
use vfq_core::schema::{Attribute, ValueType};

use crate::columns::{MappedColumn, find_index, find_matches, is_similar_name};
use crate::error::{ColumnError, IngestError};
use crate::key_secret::KeySecret;
use crate::options::{IngestOptions, LoadMode, Setting};
use crate::partition::Partition;
use crate::record_key::KeyReader;

/// The columns to look for.
#[derive(Clone)]
pub(crate) struct Mapping {
    pub columns: Vec<MappedColumn>,
    /// Whether the user listed the columns, so that each must exist.
    is_explicit: bool,
    /// Otherwise, the attributes whose columns must exist.
    required_attributes: BTreeSet<String>,
    pub keys: KeyReader,
    pub partition: Partition,
    /// Whether the checks apply that the jobs of earlier releases may fail.
    pub is_strict: bool,
}

impl Mapping {
    /// Resolves `mappings`. If there is none, each attribute is read from the column of its name.
    pub fn new(
        attributes: &[(AttributeId, Attribute)],
        options: &IngestOptions,
        partition: Partition,
        secret: KeySecret,
        is_strict: bool,
    ) -> Result<Self, IngestError> {
        options.check_declaration()?;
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
        if options.by_patient {
            let is_key = |attribute: &Attribute| attribute.value_type == ValueType::PatientKey;
            let key = attributes.iter().find(|entry| is_key(&entry.1));
            let key = key.ok_or(IngestError::MissingOption {
                option: "--by-patient",
                required: "patient keys: run vfq owner announce patient_id, and load them",
            })?;
            let mapped = columns.into_iter().find(|column| is_key(&column.attribute));
            columns = vec![mapped.unwrap_or_else(|| map_column(key, &key.1.name))];
        }
        columns.retain(|_| !options.lists_keys());
        Ok(Self {
            columns,
            is_explicit: is_explicit || options.mode == Some(LoadMode::Delete),
            required_attributes: options.required_attributes.clone(),
            keys: KeyReader::new(options, &partition, secret),
            partition,
            is_strict,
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
        self.check_presence(names, false)?;
        self.check_any_column(names)?;
        Ok(selected)
    }

    /// Returns the index in `names` of each column of `keys`.
    pub fn find_key_indexes(&self, names: &[String]) -> Result<Vec<Option<usize>>, ColumnError> {
        self.keys.names.iter().map(|name| find_index(names, name)).collect()
    }

    /// Returns the number of mapped and declared columns that `names` lacks.
    pub fn count_missing_columns(&self, names: &[String]) -> usize {
        let expected = self.columns.iter().map(|column| &column.name).chain(&self.keys.names);
        expected.filter(|name| find_matches(names, name).is_empty()).count()
    }

    /// Checks that the file itself has any column to read. Otherwise its header may be a record.
    pub fn check_any_column(&self, names: &[String]) -> Result<(), ColumnError> {
        if self.count_missing_columns(names) < self.columns.len() + self.keys.names.len() {
            return Ok(());
        }
        Err(self.report_no_match(names))
    }

    /// Checks that `names` and the partition have every listed column, or else any that is named like
    /// an attribute. With `has_optional_keys`, a column that only marks deletions can be absent.
    pub fn check_presence(
        &self,
        names: &[String],
        has_optional_keys: bool,
    ) -> Result<(), ColumnError> {
        let names = &self.partition.extend_names(names);
        let missing = self.list_missing_columns(names);
        let required =
            missing.iter().find(|column| self.required_attributes.contains(&column.name));
        let missing_key = self.keys.names.iter().enumerate().find(|&(index, name)| {
            find_matches(names, name).is_empty()
                && !(has_optional_keys && self.keys.is_optional_column(index))
        });
        match missing.first() {
            _ if let Some(column) = required => Err(ColumnError::MissingRequired {
                attribute: column.name.clone(),
                names: names.clone(),
            }),
            Some(column) if self.is_explicit => {
                Err(ColumnError::Missing { column: column.name.clone(), names: names.clone() })
            }
            Some(_) if missing.len() == self.columns.len() => Err(self.report_no_match(names)),
            _ if let Some((_, name)) = missing_key => {
                Err(ColumnError::Missing { column: name.clone(), names: names.clone() })
            }
            _ => self.check_unmapped_names(names),
        }
    }

    fn report_no_match(&self, names: &[String]) -> ColumnError {
        let known = self.columns.iter().map(|column| column.attribute.name.clone()).collect();
        ColumnError::NoMatch { names: names.into(), known }
    }

    /// Without a mapping, rejects an unmapped column whose name is related to exactly one
    /// attribute, if that has no column.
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

    /// Whether the columns to store are found by their names.
    pub fn is_detected(&self) -> bool {
        !self.is_explicit && (self.is_strict || self.required_attributes.is_empty())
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
        self.list_unmapped_indexes(names).into_iter().map(|index| names[index].as_str()).collect()
    }

    /// Whether the column called `name` can belong to the declared key, version or deletion flag.
    pub fn is_key_column(&self, name: &str) -> bool {
        self.keys.names.iter().any(|other| is_similar_name(other, name))
    }

    /// Whether the column called `name` is the whole key, a version or a deletion flag, which explains
    /// its values.
    pub fn is_explained_column(&self, name: &str) -> bool {
        let start = if self.keys.key_column_count == 1 { 0 } else { self.keys.key_column_count };
        self.keys.names[start..].iter().any(|other| is_similar_name(other, name))
    }

    /// Returns the index of each named column that supplies no attribute.
    pub fn list_unmapped_indexes(&self, names: &[String]) -> Vec<usize> {
        let mapped_indexes: Vec<usize> =
            self.columns.iter().flat_map(|column| find_matches(names, &column.name)).collect();
        let indexes = (0..names.len()).filter(|index| !mapped_indexes.contains(index));
        indexes.filter(|&index| !names[index].is_empty()).collect()
    }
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
