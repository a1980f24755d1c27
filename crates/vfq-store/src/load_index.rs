//! What is kept in memory about the `rows` file: the result of replaying its records.

use std::collections::{BTreeMap, BTreeSet, HashMap};
use std::path::Path;
use std::sync::Arc;

use vfq_core::base_schema::BASE_ATTRIBUTE_COUNT;
use vfq_core::encoding::decode;
use vfq_core::ids::AttributeId;
use vfq_files::FileError;
use vfq_files::record_log::{Extent, scan_readable_records};

use crate::format::block::Block;
use crate::format::{HeldAttribute, LoadRecord, LoadRole, RowRecord, Source, hash_column};
use crate::load::LoadId;
use crate::load_list::{DamagedLoad, LoadEntry, LoadList};
use crate::position::Position;

/// The sets hold the change indexes of loads that are not empty.
#[derive(Default)]
pub struct LoadIndex {
    /// The intact loads. Damaged ones leave gaps.
    pub loads: Arc<LoadList>,
    /// The loads that no checkpoint is known to include.
    pub unconfirmed: BTreeSet<u64>,
    /// The `unconfirmed` loads that [`Self::read`] found and that are no replacements. The file may
    /// have lost their confirmation, or be a copy from before it.
    pub possibly_confirmed: BTreeSet<u64>,
    /// The `unconfirmed` loads that fill a gap, and may have other rows than it had. Their files
    /// were not compared with the later loads, so they can repeat those, or they were read without
    /// later attributes.
    pub unverified_replacements: BTreeSet<u64>,
    pub secret_fingerprint: Option<u64>,
    /// The end of the last record that is not a column. Later bytes belong to no load.
    pub file_length: u64,
    /// The offset of the first column that only columns and confirmations follow.
    pub staged_offset: Option<u64>,
    /// The `change_count` of the last confirmation.
    pub confirmed_change_count: u64,
    /// The number of resets after which the loads are published. Earlier programs stored none.
    pub reset_count: Option<u32>,
    /// The latest epoch in which the log had a `reset_count` above 0.
    pub reset_epoch_number: u32,
    /// The content of the last [`RowRecord::LegacyRulesEnd`].
    pub legacy_change_count: u64,
    pub attributes: BTreeMap<AttributeId, HeldAttribute>,
    /// The records of patient spellings, in the order of the file.
    pub spelling_extents: Vec<Extent>,
    /// The content of each [`RowRecord::Parts`].
    pub part_ids: Arc<HashMap<LoadId, Vec<LoadId>>>,
    /// For each announced attribute that has values, the first rows of the loads with those.
    pub loads_by_attribute: BTreeMap<AttributeId, BTreeSet<u64>>,
}

impl LoadIndex {
    /// Reads the whole file, verifying every checksum.
    pub fn read(path: &Path) -> Result<Self, FileError> {
        let mut index = Self::default();
        let mut digests = HashMap::new();
        let unreadable_end = scan_readable_records(path, |extent, payload| {
            let record: RowRecord =
                decode(payload).map_err(|error| FileError::invalid(path, error))?;
            match record.into_load() {
                Ok(load) => index.replay_load(load, extent, &digests),
                Err(Some(record)) => {
                    if let RowRecord::Column(_) = record {
                        digests.insert(extent.byte_range().start, hash_column(extent, payload));
                    }
                    index.apply_record(&record, extent);
                }
                Err(None) => index.file_length = extent.byte_range().end,
            }
            Ok(())
        })?;
        if unreadable_end > index.file_length {
            (index.file_length, index.staged_offset) = (unreadable_end, None);
        } else if index.staged_offset < Some(unreadable_end) {
            index.staged_offset = None;
        }
        Ok(index)
    }

    /// Applies `load`, and removes what is damaged. `digests` has the intact columns, by offset.
    fn replay_load(&mut self, load: LoadRecord, extent: Extent, digests: &HashMap<u64, u64>) {
        let add_digest =
            |digest: u64, extent: Extent| Some(digest ^ digests.get(&extent.byte_range().start)?);
        let mut key_extents = load.key_blocks.iter().map(|block| block.extent);
        let has_intact_keys = key_extents.try_fold(0, add_digest) == Some(load.key_block_digest);
        let digest = (load.blocks.iter().flat_map(Block::list_extents))
            .chain(load.legacy.fingerprints.iter().copied())
            .try_fold(0, add_digest);
        let has_intact_rows =
            digest.is_some() && load.column_digest.is_none_or(|expected| digest == Some(expected));
        self.apply_load(&load, extent);
        let entry = LoadEntry::new(&load, extent);
        let change_index = entry.get_change_index();
        if entry.is_empty() {
            return;
        }
        if load.role == LoadRole::Original {
            self.possibly_confirmed.insert(change_index);
        }
        if !(has_intact_rows && has_intact_keys) {
            if !self.unverified_replacements.contains(&change_index) {
                let entry = self.loads.get_load(change_index).clone();
                let damaged = DamagedLoad { entry, row_log: load.row_log, has_intact_rows };
                Arc::make_mut(&mut self.loads).damaged.insert(change_index, damaged.into());
            }
            self.remove_load(change_index);
        }
    }

    pub fn apply_record(&mut self, record: &RowRecord, extent: Extent) {
        match record {
            RowRecord::Column(_) => {
                self.staged_offset.get_or_insert(extent.byte_range().start);
                return;
            }
            RowRecord::Load(load) => self.apply_load(load, extent),
            RowRecord::Attributes(changes) => {
                for (id, held) in changes {
                    self.attributes.remove(id);
                    self.attributes.extend(held.clone().map(|held| (*id, held)));
                }
            }
            &RowRecord::ResetCount { reset_count, epoch_number } => {
                (self.reset_count, self.reset_epoch_number) = (Some(reset_count), epoch_number);
            }
            &RowRecord::Confirm { change_count } => {
                let loads = &self.loads;
                self.unconfirmed
                    .retain(|&index| loads.get_load(index).end.count_changes() > change_count);
                self.unverified_replacements.retain(|index| self.unconfirmed.contains(index));
                self.possibly_confirmed.retain(|index| self.unconfirmed.contains(index));
                self.confirmed_change_count = change_count;
            }
            RowRecord::Discard { change_indexes } => {
                change_indexes.iter().for_each(|&index| self.discard_load(index));
            }
            RowRecord::MarkReplacement { change_index } => {
                self.possibly_confirmed.remove(change_index);
            }
            RowRecord::LegacyAssign { loads, source } => {
                let (references, list) =
                    (self.loads.list_references(), Arc::make_mut(&mut self.loads));
                let keys = loads.iter().map(|load| (load.id, load.first_row));
                list.legacy_assignments.extend(keys.map(|key| (key, source.clone())));
                for damaged in list.damaged.values_mut() {
                    let key = (damaged.entry.header.id, damaged.entry.start.appended_count);
                    if let Some(source) = list.legacy_assignments.get(&key) {
                        Arc::make_mut(damaged).entry.original_source =
                            Source::Named(source.clone());
                    }
                }
                list.update_loads(|index, load| {
                    if loads.contains(&references[index]) {
                        Arc::make_mut(load).original_source = Source::Named(source.clone());
                    }
                });
            }
            RowRecord::PatientSpellings(_) => self.spelling_extents.push(extent),
            RowRecord::Parts { load_id, part_ids } => {
                Arc::make_mut(&mut self.part_ids).insert(*load_id, part_ids.clone());
            }
            &RowRecord::LegacyRulesEnd { change_count } => self.legacy_change_count = change_count,
            _ => unreachable!("only `into_load` reads the records of earlier releases"),
        }
        self.file_length = extent.byte_range().end;
        if !matches!(record, RowRecord::Confirm { .. }) {
            self.staged_offset = None;
        }
    }

    fn apply_load(&mut self, load: &LoadRecord, extent: Extent) {
        (self.file_length, self.staged_offset) = (extent.byte_range().end, None);
        let entry = LoadEntry::new(load, extent);
        let changes = entry.get_changes();
        if load.legacy.is_legacy && !self.prepare_legacy_load(load, &entry) {
            return;
        }
        self.secret_fingerprint = load.secret_fingerprint.or(self.secret_fingerprint);
        self.reset_count = load.reset_count.or(self.reset_count);
        if !entry.is_empty() {
            // Loads overlap only if the record that discarded the earlier one is damaged.
            for change_index in self.loads.list_change_indexes(changes.clone()) {
                self.discard_load(change_index);
            }
            let damaged = &self.loads.damaged;
            let replaces_damaged =
                entry.is_replacement && damaged.range(changes.start..).next().is_some();
            let is_append = load.role != LoadRole::UnverifiedReplacement
                && !replaces_damaged
                && self.loads.list_change_indexes(changes.end..u64::MAX).is_empty();
            let is_repair = damaged.get(&changes.start).is_some_and(|damaged| {
                damaged.row_log == load.row_log
                    && damaged.entry.retracted_rows == entry.retracted_rows
                    && (!entry.header.is_rowless || damaged.entry.header.id == entry.header.id)
            });
            if load.legacy.moved_from.is_some() || is_append {
                Arc::make_mut(&mut self.loads).damaged.split_off(&changes.start);
            } else if !is_repair {
                self.unverified_replacements.insert(changes.start);
            }
            self.unconfirmed.insert(changes.start);
        }
        for &(id, _) in load.blocks.iter().flat_map(|block| &block.columns) {
            if id.index() >= BASE_ATTRIBUTE_COUNT {
                self.loads_by_attribute.entry(id).or_default().insert(entry.start.appended_count);
            }
        }
        Arc::make_mut(&mut self.loads).insert_load(entry);
    }

    /// Applies what only earlier releases did. Returns whether `load` is a further load.
    fn prepare_legacy_load(&mut self, load: &LoadRecord, entry: &LoadEntry) -> bool {
        let rows = load.row_log.rows();
        if rows.is_empty() {
            return true;
        }
        // They marked a replacement by repeating its record.
        if load.role == LoadRole::Replacement
            && let Some(stored) = self.loads.find_load(rows.start)
            && (stored.header.id, stored.end) == (entry.header.id, entry.end)
            && (load.blocks.iter().flat_map(Block::list_extents))
                .all(|extent| extent.byte_range().start < stored.extent.byte_range().start)
        {
            self.possibly_confirmed.remove(&rows.start);
            return false;
        }
        let moved_from = load.legacy.moved_from.unwrap_or(rows.start);
        if moved_from != rows.start {
            self.remove_load(moved_from);
            (self.attributes.values_mut().flat_map(|held| &mut held.first_row_index))
                .filter(|row_index| (rows.start..=moved_from).contains(row_index))
                .for_each(|row_index| *row_index = rows.start);
        }
        // An empty load that followed these row indexes may have repeated rows that are lost.
        let old_rows = rows.start + 1..=moved_from.saturating_add(rows.end - rows.start);
        let later_loads = self.loads.iter().rev();
        let mut later_loads =
            later_loads.take_while(|other| other.start.appended_count > rows.start);
        if later_loads
            .any(|other| other.is_empty() && old_rows.contains(&other.start.appended_count))
        {
            Arc::make_mut(&mut self.loads).update_loads(|_, other| {
                let row_index = other.start.appended_count;
                if other.is_empty() && old_rows.contains(&row_index) {
                    let other = Arc::make_mut(other);
                    let row_index = if row_index <= moved_from { rows.start } else { rows.end };
                    other.start = Position::from_appended_count(row_index);
                    (other.end, other.header.has_identity) = (other.start, false);
                }
            });
        }
        true
    }

    /// Removes a load, and the empty ones that were planned against it.
    fn discard_load(&mut self, change_index: u64) {
        let Some(load) = self.remove_load(change_index) else {
            Arc::make_mut(&mut self.loads).damaged.remove(&change_index);
            return;
        };
        let (changes, offset) = (load.get_changes(), load.extent.byte_range().start);
        Arc::make_mut(&mut self.loads).retain_loads(|other| {
            !other.is_empty()
                || !(changes.start + 1..=changes.end).contains(&other.get_change_index())
                || other.extent.byte_range().start < offset
        });
    }

    fn remove_load(&mut self, change_index: u64) -> Option<Arc<LoadEntry>> {
        self.unconfirmed.remove(&change_index);
        self.possibly_confirmed.remove(&change_index);
        self.unverified_replacements.remove(&change_index);
        let load = self.loads.find_load(change_index)?.clone();
        Arc::make_mut(&mut self.loads).retain_loads(|other| other.extent != load.extent);
        if !load.get_rows().is_empty() {
            self.loads_by_attribute.retain(|_, first_rows| {
                first_rows.remove(&load.start.appended_count);
                !first_rows.is_empty()
            });
        }
        Some(load)
    }
}
