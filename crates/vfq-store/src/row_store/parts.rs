//! The records that list the files of a load. They precede it, and count only while it exists.

use std::collections::HashMap;
use std::sync::Arc;

use vfq_files::FileError;

use super::RowStore;
use super::rewrite::RewrittenFile;
use crate::format::RowRecord;
use crate::load::LoadId;

impl RowStore {
    /// Returns the keyed identifiers of the files of each load that has several.
    pub(crate) fn get_part_ids(&self) -> Arc<HashMap<LoadId, Vec<LoadId>>> {
        self.index.part_ids.clone()
    }

    /// The load in progress must not have written a column yet.
    pub(crate) fn write_part_ids(
        &mut self,
        load_id: LoadId,
        part_ids: Vec<LoadId>,
    ) -> Result<(), FileError> {
        if self.index.part_ids.contains_key(&load_id) {
            return Ok(());
        }
        self.write_durably(&RowRecord::Parts { load_id, part_ids })
    }

    pub(super) fn copy_part_ids(&self, file: &mut RewrittenFile) -> Result<(), FileError> {
        self.index.part_ids.iter().try_for_each(|(&load_id, part_ids)| {
            file.write_record(&RowRecord::Parts { load_id, part_ids: part_ids.clone() })
        })
    }
}
