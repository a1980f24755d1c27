//! Gives up the missing loads, as after a reset, and renumbers the rows of the others.
//!
//! The rows of a lost load are gone, and so are the copies that an undo has made of them. What its
//! last record says stays true: its retractions apply, and an undone load stays undone. Every other
//! load keeps its identity. Those that may have relied on a lost one are marked, and their keys
//! stop counting if they no longer match their `base_digest`.

use std::collections::{HashMap, HashSet};
use std::ops::Range;
use std::sync::Arc;

use vfq_files::FileError;
use vfq_files::record_log::RecordReader;
use vfq_rows::RowBatch;

use super::RowStore;
use super::rewrite::RewrittenFile;
use crate::format::block::{EncodedBlock, ErasedLeaves, MAX_BLOCK_ROWS};
use crate::format::key_entry::encode_key_blocks;
use crate::format::{KeyStorage, LOST_ROW, LoadHeader, LoadKind, LoadRecord, LoadReference};
use crate::load_list::{LoadEntry, LoadList};
use crate::position::Position;
use crate::row_log::RowHasher;
use crate::stored_rows::StoredRows;

/// What remains of a load.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Remainder {
    Everything,
    /// Its keys are damaged.
    Rows,
    /// Its last record, which has retractions or belongs to an undo or an undone load.
    Record,
    Nothing,
}

/// For each run of kept rows, its old row indexes and the new index of the first.
#[derive(Default)]
struct RowMap(Vec<(Range<u64>, u64)>);

/// Copies the remaining rows. Its row indexes are the old ones.
struct RowCopier {
    stored: StoredRows,
    reader: Arc<RecordReader>,
    hasher: RowHasher,
    file: RewrittenFile,
    row_map: RowMap,
    /// The rows that a remaining load retracts or restores, ascending.
    removed_rows: Vec<u32>,
    /// The erased rows that were copied, ascending.
    erased_rows: Vec<u32>,
    /// For each copy in a damaged undo, a row with the same values that can be read.
    originals: HashMap<u32, u32>,
}

impl RowMap {
    fn keep_rows(&mut self, rows: Range<u64>) {
        let first_row = self.locate_row(rows.start).0;
        match self.0.last_mut() {
            Some((last_rows, _)) if last_rows.end == rows.start => last_rows.end = rows.end,
            _ => self.0.push((rows, first_row)),
        }
    }

    /// Returns the number of kept rows before `row`, and whether `row` is kept.
    fn locate_row(&self, row: u64) -> (u64, bool) {
        let index = self.0.partition_point(|(rows, _)| rows.start <= row);
        self.0[..index].last().map_or((0, false), |(rows, first_row)| {
            (first_row + row.min(rows.end) - rows.start, row < rows.end)
        })
    }

    fn map_row(&self, row: u32) -> u32 {
        let (new_row, is_kept) = self.locate_row(row.into());
        if is_kept { new_row as u32 } else { LOST_ROW }
    }
}

impl RowCopier {
    /// Appends the remaining rows of `entry` to `load`, and returns the original of each copy.
    fn copy_rows(
        &mut self,
        entry: &LoadEntry,
        stored: &LoadRecord,
        load: &mut LoadRecord,
    ) -> Result<Vec<u32>, FileError> {
        let (mut first_row, mut originals) = (entry.start.appended_count as u32, Vec::new());
        if stored.blocks.is_empty() && !entry.get_rows().is_empty() {
            // The history is the first load, so it never moves.
            load.row_log = stored.row_log.clone();
            self.row_map.keep_rows(entry.get_rows());
        }
        for block in &stored.blocks {
            let old_leaves = block.read_erased_leaves(&self.reader)?;
            let (mut offsets, mut leaves) = (Vec::new(), ErasedLeaves::new());
            for (offset, row) in (0..block.row_count).zip(first_row..) {
                let leaf = old_leaves.get(&offset);
                let index = (u64::from(row) - entry.start.appended_count) as usize;
                let original = list_restored_rows(entry).get(index).copied();
                // An erased row has no values, so it must not return if its retraction is lost.
                if leaf.is_some() && self.removed_rows.binary_search(&row).is_err()
                    || original.is_some_and(|row| row != LOST_ROW && !self.is_kept(row))
                {
                    continue;
                }
                if let Some(&leaf) = leaf {
                    leaves.insert(offsets.len() as u32, leaf);
                    self.erased_rows.push(row);
                }
                self.row_map.keep_rows(row.into()..u64::from(row) + 1);
                offsets.push(offset);
                originals.extend(original);
            }
            first_row += block.row_count;
            if !offsets.is_empty() {
                let batch = block.read_rows(&self.reader, None)?.take_rows(&offsets);
                self.write_rows(load, &batch, &leaves)?;
            }
        }
        Ok(originals)
    }

    /// Like [`Self::copy_rows`] for a damaged undo, whose rows it copies from their originals.
    fn restore_rows(
        &mut self,
        entry: &LoadEntry,
        load: &mut LoadRecord,
    ) -> Result<Vec<u32>, FileError> {
        let (mut originals, mut readable_rows) = (Vec::new(), Vec::new());
        for (row, &original) in entry.get_rows().zip(list_restored_rows(entry)) {
            let readable_row = self.originals.get(&original).copied().unwrap_or(original);
            if self.is_kept(original) && self.erased_rows.binary_search(&readable_row).is_err() {
                self.row_map.keep_rows(row..row + 1);
                self.originals.insert(row as u32, readable_row);
                originals.push(original);
                readable_rows.push(u64::from(readable_row));
            }
        }
        for rows in readable_rows.chunks(MAX_BLOCK_ROWS) {
            let mut batches = Vec::new();
            self.stored.read_rows_at(rows, None, &mut |batch| batches.push(batch.clone()))?;
            self.write_rows(load, &RowBatch::concatenate(batches), &ErasedLeaves::new())?;
        }
        Ok(originals)
    }

    /// Returns whether any entry names a lost row.
    fn copy_keys(&mut self, stored: &LoadRecord, load: &mut LoadRecord) -> Result<bool, FileError> {
        let mut has_lost_rows = false;
        for block in &stored.key_blocks {
            let mut entries = block.read_entries(&self.reader, |_| true)?;
            for (_, row) in entries.iter_mut().flat_map(|entry| &mut entry.row) {
                has_lost_rows |= *row != LOST_ROW && !self.is_kept(*row);
                *row = self.row_map.map_row(*row);
            }
            for block in encode_key_blocks(&entries) {
                self.file.write_key_block(load, &block)?;
            }
        }
        Ok(has_lost_rows)
    }

    fn write_rows(
        &mut self,
        load: &mut LoadRecord,
        batch: &RowBatch,
        leaves: &ErasedLeaves,
    ) -> Result<(), FileError> {
        let first_row = load.row_log.rows().end;
        let block = EncodedBlock::with_erased_leaves(&self.hasher, first_row, batch, leaves);
        load.row_log.append(&block.row_log);
        self.file.write_block(load, &block)
    }

    fn is_kept(&self, row: u32) -> bool {
        self.row_map.map_row(row) != LOST_ROW
    }
}

impl RowStore {
    pub(super) fn has_gaps(&self) -> bool {
        let loads = &self.index.loads;
        let is_missing = |load: &LoadEntry| {
            self.is_committed(load.end) && loads.list_change_indexes(load.get_changes()).is_empty()
        };
        loads.get_chain().len() < loads.len()
            || loads.damaged.values().any(|damaged| is_missing(&damaged.entry))
    }

    /// Returns the loads whose last record is intact, and what remains of each.
    fn list_remainders(&self) -> (LoadList, Vec<Remainder>) {
        let mut loads = LoadList::clone(&self.index.loads);
        for damaged in self.index.loads.damaged.values() {
            if loads.list_change_indexes(damaged.entry.get_changes()).is_empty() {
                loads.insert_load(damaged.entry.clone());
            }
        }
        // An undo follows the loads that it reverts.
        let (mut undone_loads, mut remainders) = (HashSet::new(), Vec::new());
        for (load, reference) in loads.iter().zip(loads.list_references()).rev() {
            let damaged = loads.damaged.get(&load.get_change_index());
            let remainder = match damaged.filter(|damaged| damaged.entry.extent == load.extent) {
                None => Remainder::Everything,
                Some(_) if !self.is_committed(load.end) => Remainder::Nothing,
                Some(damaged) if damaged.has_intact_rows => Remainder::Rows,
                Some(_) if load.has_input() && load.retracted_rows.is_empty() => {
                    if undone_loads.contains(&reference) {
                        Remainder::Record
                    } else {
                        Remainder::Nothing
                    }
                }
                Some(_) => Remainder::Record,
            };
            if remainder != Remainder::Nothing {
                undone_loads.extend(list_undone_loads(load).iter().copied());
            }
            remainders.push(remainder);
        }
        remainders.reverse();
        (loads, remainders)
    }

    /// The new file has `reset_count`, so that a crash leaves either both changes or neither.
    pub(super) fn close_gaps(&mut self, reset_count: Option<u32>) -> Result<(), FileError> {
        let (loads, remainders) = self.list_remainders();
        let loads = Arc::new(loads);
        let remaining_loads = loads.iter().zip(&remainders);
        let remaining_loads =
            remaining_loads.filter(|(_, remainder)| **remainder != Remainder::Nothing);
        let (mut removed_rows, mut undone_loads) = (Vec::new(), HashSet::new());
        for (load, _) in remaining_loads {
            removed_rows.extend(load.retracted_rows.iter().chain(list_restored_rows(load)));
            undone_loads.extend(list_undone_loads(load).iter().copied());
        }
        removed_rows.sort_unstable();
        let mut copier = RowCopier {
            stored: StoredRows { loads: loads.clone(), ..self.create_snapshot() },
            reader: self.file.open()?,
            hasher: self.hasher,
            file: self.begin_rewrite()?,
            row_map: RowMap::default(),
            removed_rows,
            erased_rows: Vec::new(),
            originals: HashMap::new(),
        };
        (copier.file.reset_count, copier.file.legacy_change_count) = (reset_count, 0);

        let (mut position, mut retracted_rows) = (Position::default(), HashSet::new());
        let (mut references, mut repetitions) = (HashMap::new(), HashMap::new());
        let (mut added_rows, mut confirmed_change_count) = (HashMap::<_, Range<u32>>::new(), 0);
        // The sources that have lost rows. A load whose last record is lost can be of any.
        let (mut incomplete_sources, mut has_unknown_loss) = (HashSet::new(), false);
        for (index, (entry, reference)) in loads.iter().zip(loads.list_references()).enumerate() {
            let (remainder, source) = (remainders[index], entry.header.source.get_name());
            let is_lost = match remainder {
                Remainder::Record => entry.has_input() && !undone_loads.contains(&reference),
                _ => remainder == Remainder::Nothing,
            };
            has_unknown_loss |= index >= loads.get_chain().len() || is_lost && !entry.has_input();
            if is_lost {
                incomplete_sources.insert(source);
            }
            if remainder == Remainder::Nothing {
                continue;
            }
            let mut load = LoadRecord::new(entry.get_stored_header(), position);
            let mut has_lost_rows = entry.retracted_rows.iter().any(|&row| !copier.is_kept(row));
            let originals = if remainder == Remainder::Record {
                copier.restore_rows(entry, &mut load)?
            } else {
                let stored = LoadRecord::read(&copier.reader, entry.extent)?;
                let originals = copier.copy_rows(entry, &stored, &mut load)?;
                if remainder == Remainder::Everything {
                    has_lost_rows |= copier.copy_keys(&stored, &mut load)?;
                }
                originals
            };
            // Neither a restored row nor one of an undone load is live, even if the load that
            // retracted it is lost.
            let originals =
                Vec::from_iter(originals.iter().map(|&row| copier.row_map.map_row(row)));
            let rows = entry.retracted_rows.iter().map(|&row| copier.row_map.map_row(row));
            let undone_rows = list_undone_loads(entry).iter().flat_map(|load| added_rows.get(load));
            let rows = rows.chain(originals.iter().copied()).chain(undone_rows.cloned().flatten());
            load.retracted_rows =
                rows.filter(|&row| row != LOST_ROW && retracted_rows.insert(row)).collect();
            load.retracted_rows.sort_unstable();

            let header = &mut load.header;
            header.is_rowless = !entry.is_empty()
                && load.row_log.rows().is_empty()
                && load.retracted_rows.is_empty();
            if remainder != Remainder::Everything {
                header.key_storage = KeyStorage::Lost;
            }
            if is_lost {
                (header.kind, header.has_identity) = (LoadKind::Direct, false);
            } else if has_unknown_loss || incomplete_sources.contains(&source) {
                header.has_identity &= !can_be_incomplete(entry);
            }
            // A lost undo and its load leave the digest unchanged.
            if let LoadKind::Declared(declared) = &mut header.kind
                && has_lost_rows
            {
                declared.base_digest = u64::MAX;
            }
            update_references(header, &references, originals);
            let (id, first_row) = (header.id, position.appended_count);
            let repetition: &mut u32 = repetitions.entry((id, first_row)).or_default();
            references.insert(reference, LoadReference { id, first_row, repetition: *repetition });
            *repetition += 1;
            position = load.get_positions().end;
            added_rows.insert(reference, first_row as u32..position.appended_count as u32);
            if entry.end.count_changes() <= self.index.confirmed_change_count {
                confirmed_change_count = position.count_changes();
            }
            if entry.get_change_index() < self.index.legacy_change_count {
                copier.file.legacy_change_count = position.count_changes();
            }
            copier.file.write_load(load)?;
        }
        let RowCopier { file, row_map, .. } = copier;
        self.replace_file(file, confirmed_change_count, |row| row_map.locate_row(row).0)
    }
}

/// Whether [`LoadEntry::may_be_incomplete`] must hold for `load` if it follows a lost one.
fn can_be_incomplete(load: &LoadEntry) -> bool {
    match load.header.kind {
        LoadKind::Legacy { .. } if load.is_empty() => !load.is_independent(),
        LoadKind::Legacy { .. } | LoadKind::Declared(_) => {
            !load.is_empty() && load.header.source.get_name().is_some()
        }
        _ => false,
    }
}

fn update_references(
    header: &mut LoadHeader,
    references: &HashMap<LoadReference, LoadReference>,
    originals: Vec<u32>,
) {
    if let LoadKind::Undo { loads, .. } | LoadKind::Assignment { loads } = &mut header.kind {
        *loads = loads.iter().filter_map(|load| references.get(load).copied()).collect();
    }
    if let LoadKind::Undo { restored_rows, .. } = &mut header.kind {
        *restored_rows = originals;
    }
}

fn list_restored_rows(load: &LoadEntry) -> &[u32] {
    match &load.header.kind {
        LoadKind::Undo { restored_rows, .. } => restored_rows,
        _ => &[],
    }
}

fn list_undone_loads(load: &LoadEntry) -> &[LoadReference] {
    match &load.header.kind {
        LoadKind::Undo { loads, .. } => loads,
        _ => &[],
    }
}
