//! What the `rows` file records about announced attributes.
//!
//! Columns name an attribute by its identifier, and the log can lose both its definition (in a
//! disaster) and its first row (in a reset). So a copy of `rows` must hold them itself.

use std::collections::BTreeMap;
use std::path::Path;

use vfq_core::ids::AttributeId;
use vfq_core::schema::Attribute;
use vfq_core::state::{OwnerRecord, OwnerState};
use vfq_files::{FileError, FileFormat};

use super::RowStore;
use crate::format::{HeldAttribute, RowRecord};

/// The file in which earlier programs kept the definitions.
const LEGACY_FILE_NAME: &str = "attributes";
const LEGACY_FORMAT: FileFormat = FileFormat { magic: b"vfq-attributes\n", version: 1 };

/// Orders the sets of attributes that an owner's roots commit to.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct SchemaVersion {
    /// The number of resets before the root.
    pub reset_count: u32,
    /// The number of announced attributes that the root commits to.
    pub attribute_count: u32,
}

impl SchemaVersion {
    /// Returns the version of the logged root.
    pub fn from_record(record: &OwnerRecord) -> Self {
        let attribute_count = record.current_root().map_or(0, |root| root.attribute_count);
        Self { reset_count: record.reset_count, attribute_count }
    }
}

/// An attribute of the `rows` file that the log does not show the owner to hold.
pub struct UnloggedAttribute {
    /// The identifier that the columns use.
    pub id: AttributeId,
    /// `None` in a copy of `rows` that an earlier program wrote.
    pub definition: Option<Attribute>,
    /// Whether any stored row has a value.
    pub has_values: bool,
}

impl RowStore {
    /// Aborts the load in progress, and makes later ones wait for a logged root with `version`.
    pub fn require_schema_version(&mut self, version: SchemaVersion) {
        self.min_schema_version = self.min_schema_version.max(version);
        self.abort_load();
    }

    /// Makes loads wait for no more than `attribute_count` attributes.
    pub fn limit_required_attributes(&mut self, attribute_count: u32) {
        let required_count = &mut self.min_schema_version.attribute_count;
        *required_count = attribute_count.min(*required_count);
    }

    /// Returns the version that the logged root must have before a load begins. Missing rows can be
    /// reloaded under any root since the last reset.
    pub fn get_min_schema_version(&self) -> SchemaVersion {
        match self.loss() {
            Some(_) => SchemaVersion { attribute_count: 0, ..self.min_schema_version },
            None => self.min_schema_version,
        }
    }

    /// Records the attributes of `state`, except a definition that differs from that of stored
    /// values. Returns the attributes that `state` lacks, by ascending first row.
    pub fn record_attributes(
        &mut self,
        state: &OwnerState,
    ) -> Result<Vec<UnloggedAttribute>, FileError> {
        let stored = &self.index.attributes;
        let mut unlogged = BTreeMap::from_iter(
            (stored.keys().chain(self.index.loads_by_attribute.keys()))
                .map(|&id| (id, self.index.loads_by_attribute.contains_key(&id))),
        );
        let mut changes = Vec::new();
        for id in state.record().attributes.iter().map(|announced| announced.attribute) {
            let definition = state.catalog().attributes()[id.index()].to_announced();
            let previous = stored.get(&id).filter(|held| held.definition == definition);
            if previous.is_none() && stored.contains_key(&id) && unlogged[&id] {
                continue;
            }
            unlogged.remove(&id);
            // Only later rows show that a lost root has committed to the attribute.
            let lost_first_row = (state.record().find_confirmed_first_row(id))
                .filter(|&row| row < state.record().get_confirmed_row_count());
            let first_row_index = (state.record().find_first_row(id))
                .or(previous.and_then(|held| held.first_row_index))
                .or(lost_first_row);
            let held = HeldAttribute { definition, first_row_index };
            if previous != Some(&held) {
                changes.push((id, Some(held)));
            }
        }
        self.write_attributes(changes)?;
        let mut unlogged = Vec::from_iter(unlogged.into_iter().map(|(id, has_values)| {
            let definition = self.index.attributes.get(&id).map(|held| held.definition.clone());
            UnloggedAttribute { id, definition, has_values }
        }));
        unlogged.sort_by_key(|attribute| self.find_first_row(attribute.id).unwrap_or(u64::MAX));
        Ok(unlogged)
    }

    /// Records that the history source has values in `id` from its first row.
    pub fn hold_history_attribute(
        &mut self,
        id: AttributeId,
        definition: Attribute,
    ) -> Result<(), FileError> {
        let held = HeldAttribute { definition, first_row_index: Some(0) };
        let is_new = !self.index.attributes.contains_key(&id);
        self.write_attributes(Vec::from_iter(is_new.then_some((id, Some(held)))))
    }

    /// Removes the record of the attribute `id`, in which no stored row has a value.
    pub fn remove_attribute(&mut self, id: AttributeId) -> Result<(), FileError> {
        self.write_attributes(vec![(id, None)])
    }

    /// Returns the first row that could have a value in `id`, unless no load could use it yet.
    pub fn find_first_row(&self, id: AttributeId) -> Option<u64> {
        let recorded = self.index.attributes.get(&id).and_then(|held| held.first_row_index);
        let first_load = self.index.loads_by_attribute.get(&id).and_then(|loads| loads.first());
        recorded.into_iter().chain(first_load.copied()).min()
    }

    /// Moves the definitions from the file of earlier programs into the `rows` file.
    pub(super) fn import_attributes(&mut self, directory: &Path) -> Result<(), FileError> {
        let path = directory.join(LEGACY_FILE_NAME);
        let legacy: Vec<(AttributeId, Attribute, u64)> = match LEGACY_FORMAT.read(&path) {
            Err(error) if error.is_not_found() => return Ok(()),
            // Values without a definition are published only if the log has their announcement.
            Err(error @ FileError::Invalid { .. }) => {
                tracing::warn!(%error, "taking the attribute definitions from the log");
                Vec::new()
            }
            result => result?,
        };
        let missing = legacy.into_iter().filter(|(id, ..)| !self.index.attributes.contains_key(id));
        let changes = missing.map(|(id, definition, _)| {
            (id, Some(HeldAttribute { definition, first_row_index: None }))
        });
        self.write_attributes(changes.collect())?;
        std::fs::remove_file(&path).map_err(FileError::with_path(&path))
    }

    fn write_attributes(
        &mut self,
        changes: Vec<(AttributeId, Option<HeldAttribute>)>,
    ) -> Result<(), FileError> {
        if changes.is_empty() {
            return Ok(());
        }
        self.abort_load();
        self.write_durably(&RowRecord::Attributes(changes))
    }
}
