//! Opt-outs: the patients whose rows no load or undo may add.
//!
//! A *patient list* is a load that belongs to no source, and has a key entry for each of its patients.
//! Its mode is `delete`, or `upsert` if it lifts opt-outs. A patient's last active list decides.

use parking_lot::Mutex;
use vfq_core::ids::AttributeId;
use vfq_files::FileError;

use super::history::History;
use super::patient_keys::{PATIENT_KEY_BITS, PatientColumn, PatientKeys};
use crate::declaration::{LoadMode, NO_VERSION};
use crate::format::KeyStorage;
use crate::format::key_entry::{EncodedKeyBlock, KeyEntry, encode_key_blocks};
use crate::load_list::LoadEntry;

/// The patient key is in the high bits of an entry's key.
const KEY_SHIFT: u32 = u128::BITS - PATIENT_KEY_BITS;

impl History {
    pub fn has_patient_lists(&self) -> bool {
        self.list_active_loads().any(|(_, load)| load.is_patient_deletion())
    }

    /// Returns the patients that are opted out, without regard to the list at `ignored_index`.
    pub fn read_opt_outs(
        &self,
        attribute: Option<AttributeId>,
        ignored_index: Option<usize>,
    ) -> Result<PatientKeys, FileError> {
        let mut opt_outs = PatientKeys::default();
        for (index, load) in self.list_active_loads() {
            if load.is_patient_deletion() && Some(index) != ignored_index {
                let keys = self.read_listed_patients(attribute, index)?;
                match load.lifts_opt_outs() {
                    true => keys.iter().for_each(|key| _ = opt_outs.remove(key)),
                    false => opt_outs.extend(keys),
                }
            }
        }
        Ok(opt_outs)
    }

    /// Returns the patients of the list at `index`. A list of an earlier release has no entries, so
    /// only the rows that it has retracted tell its patients, until they are erased.
    pub fn read_listed_patients(
        &self,
        attribute: Option<AttributeId>,
        index: usize,
    ) -> Result<Vec<i64>, FileError> {
        let load = self.get_load(index);
        if load.header.key_storage == KeyStorage::Erased {
            return Ok(Vec::new());
        } else if !load.has_patient_entries() {
            let rows = self.live_rows.create_empty();
            rows.insert_ascending(load.retracted_rows.iter().copied());
            let keys = PatientColumn { rows: &self.stored, attribute }.collect_keys(&rows)?;
            return Ok(keys.into_iter().collect());
        }
        let keys = Mutex::new(Vec::new());
        self.visit_key_entries(&[index], None, |entries| {
            keys.lock().extend(entries.iter().map(|entry| (entry.key >> KEY_SHIFT) as i64));
            Ok(())
        })?;
        Ok(keys.into_inner())
    }
}

impl LoadEntry {
    pub fn lifts_opt_outs(&self) -> bool {
        self.is_patient_deletion()
            && self.get_declaration().is_some_and(|declared| declared.mode == LoadMode::Upsert)
    }

    /// Whether this patient list has readable entries.
    pub fn has_patient_entries(&self) -> bool {
        self.header.key_storage == KeyStorage::Own
            && self.get_declaration().is_some_and(|declared| declared.entry_count > 0)
    }
}

/// Encodes the entries of a patient list.
pub fn encode_patient_entries(keys: impl IntoIterator<Item = i64>) -> Vec<EncodedKeyBlock> {
    let build_entry =
        |key| KeyEntry { key: (key as u128) << KEY_SHIFT, tag: 0, version: NO_VERSION, row: None };
    let mut entries = Vec::from_iter(keys.into_iter().map(build_entry));
    entries.sort_unstable();
    encode_key_blocks(&entries)
}
